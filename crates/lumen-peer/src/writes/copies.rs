//! The known copies of pending records. No I/O.
//!
//! A record that is on 3 other machines is **parked**: it is not sent again until its voters have a
//! quorum. The table lives in memory. After a restart, the first attempt finds the copies again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::IdPrefix;
use lumen_store::Replica;
use tokio::time::Instant;

use super::tally::Receipt;
use super::timing::{ATTEMPT_TIMEOUT, HEDGE_DELAY, MAX_RETRY_INTERVAL};
use crate::placement::REPLICA_COUNT;

/// After this time a parked record gets an attempt in any case, which replaces lost copies.
const MAX_PARKING_DURATION: Duration = Duration::from_mins(5);
const MAX_POLL_PAUSE: Duration = Duration::from_secs(5);
/// The least time between two offers of a record to full holders, which may have got it in a round.
const FULL_HOLDERS_RETRY_INTERVAL: Duration = Duration::from_mins(3);

struct CopyEntry {
    replicas: Arc<[Replica]>,
    created_at: Instant,
    parked_at: Option<Instant>,
    /// How often the record has been parked since its last overdue attempt.
    parking_count: u8,
    /// When a poll for a waiting client last found no quorum.
    polled_at: Option<Instant>,
    offered_to_full_holders_at: Option<Instant>,
}

impl CopyEntry {
    fn new() -> Self {
        Self {
            replicas: Arc::default(),
            created_at: Instant::now(),
            parked_at: None,
            parking_count: 0,
            polled_at: None,
            offered_to_full_holders_at: None,
        }
    }
}

#[derive(Default)]
pub(super) struct Copies(BTreeMap<IdPrefix, CopyEntry>);

impl Copies {
    /// Adds what an attempt has found so far. It replaces earlier replicas only if there are too many.
    pub fn add_replicas(&mut self, (ids, replicas): &Receipt) {
        let mut merged: Arc<[Replica]> = replicas.as_slice().into();
        let mut previous: Arc<[Replica]> = Arc::default();
        for id in ids.iter().filter(|_| !replicas.is_empty()) {
            let entry = self.0.entry(*id).or_insert_with(CopyEntry::new);
            // Adjacent records usually have equal replicas, and then share one list.
            if entry.replicas != previous {
                previous = entry.replicas.clone();
                let mut machine_ids = BTreeSet::new();
                merged = (replicas.iter().chain(&*previous))
                    .filter(|replica| machine_ids.insert(&replica.machine_id))
                    .take(REPLICA_COUNT)
                    .cloned()
                    .collect();
            }
            entry.replicas = merged.clone();
        }
    }

    pub fn get_replicas(&self, id: &IdPrefix) -> &[Replica] {
        self.0.get(id).map_or(&[], |entry| &entry.replicas)
    }

    pub fn remove_record(&mut self, id: &IdPrefix) {
        self.0.remove(id);
    }

    pub fn retain_records(&mut self, is_kept: impl Fn(&IdPrefix) -> bool) {
        self.0.retain(|id, _| is_kept(id));
    }

    pub fn park_record(&mut self, id: &IdPrefix) {
        if let Some(entry) = self.0.get_mut(id) {
            entry.parked_at = Some(Instant::now());
            entry.parking_count = entry.parking_count.saturating_add(1);
        }
    }

    /// Returns whether the record was parked.
    pub fn unpark_record(&mut self, id: &IdPrefix) -> bool {
        let is_overdue = self.is_overdue(id);
        self.0.get_mut(id).is_some_and(|entry| {
            // No poll has found a quorum, so the attempt is no reason to prolong the delay of `is_due`.
            if is_overdue {
                entry.parking_count = 1;
            }
            entry.parked_at.take().is_some()
        })
    }

    pub fn is_parked(&self, id: &IdPrefix) -> bool {
        (self.0.get(id)).is_some_and(|entry| entry.parked_at.is_some())
    }

    /// Whether an attempt has replicated the record, and not saved it.
    pub fn lacks_only_quorum(&self, id: &IdPrefix) -> bool {
        self.0.get(id).is_some_and(|entry| entry.parking_count > 0)
    }

    /// Returns whether the record may be offered to full holders now, and if so records that. They may
    /// accept a retraction, so its interval doubles from 0.
    pub fn try_offer_to_full_holders(&mut self, id: &IdPrefix, may_be_retraction: bool) -> bool {
        if !may_be_retraction && !self.0.contains_key(id) {
            return true;
        }
        let entry = self.0.entry(*id).or_insert_with(CopyEntry::new);
        let offered_at = &mut entry.offered_to_full_holders_at;
        let is_due = offered_at.is_none_or(|time| {
            time.elapsed() >= FULL_HOLDERS_RETRY_INTERVAL
                || may_be_retraction && time.elapsed() >= time - entry.created_at
        });
        if is_due {
            *offered_at = Some(Instant::now());
        }
        is_due
    }

    pub fn has_parked_record(&self) -> bool {
        self.0.values().any(|entry| entry.parked_at.is_some())
    }

    /// Whether a quorum should start an attempt for the record. The delay starts at 0 and doubles
    /// each time, because the voters may refuse the record.
    pub fn is_due(&self, id: &IdPrefix) -> bool {
        self.0.get(id).is_some_and(|entry| {
            let delay = HEDGE_DELAY * ((1 << entry.parking_count.clamp(1, 8)) / 2 - 1);
            (entry.parked_at).is_some_and(|time| time.elapsed() >= delay.min(MAX_RETRY_INTERVAL))
        })
    }

    /// Whether the record may be polled for a waiting client. The pause is half of its age.
    pub fn is_poll_due(&self, id: &IdPrefix) -> bool {
        self.0.get(id).is_some_and(|entry| {
            entry.polled_at.is_none_or(|time| {
                time.elapsed() >= MAX_POLL_PAUSE.min((time - entry.created_at) / 2)
            })
        })
    }

    pub fn mark_polled(&mut self, id: &IdPrefix) {
        if let Some(entry) = self.0.get_mut(id) {
            entry.polled_at = Some(Instant::now());
        }
    }

    /// Whether the record needs an attempt even without a quorum.
    pub fn is_overdue(&self, id: &IdPrefix) -> bool {
        self.is_parked_for(id, MAX_PARKING_DURATION)
    }

    pub fn is_parked_for(&self, id: &IdPrefix, duration: Duration) -> bool {
        let parked_at = self.0.get(id).and_then(|entry| entry.parked_at);
        parked_at.is_some_and(|time| time.elapsed() >= duration)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = IdPrefix> {
        self.0.keys().copied()
    }

    /// The records that are on [`REPLICA_COUNT`] other machines.
    pub fn count_replicated_records(&self) -> usize {
        self.iter_replicated_entries().count()
    }

    /// Whether a record has lacked only its quorum for longer than a change of the voters takes.
    pub fn is_quorum_missing(&self) -> bool {
        (self.iter_replicated_entries())
            .any(|entry| entry.parking_count > 0 && entry.created_at.elapsed() > ATTEMPT_TIMEOUT)
    }

    fn iter_replicated_entries(&self) -> impl Iterator<Item = &CopyEntry> {
        (self.0.values()).filter(|entry| entry.replicas.len() == REPLICA_COUNT)
    }
}

#[tokio::test(start_paused = true)]
async fn attempts_without_a_quorum_do_not_prolong_the_delay_after_a_heal() {
    let (mut copies, id) = (Copies::default(), IdPrefix([1; 16]));
    copies.0.insert(id, CopyEntry::new());
    let mut is_due_after_attempts = async |interval| {
        for _ in 0..10 {
            tokio::time::sleep(interval).await;
            copies.unpark_record(&id);
            copies.park_record(&id);
        }
        tokio::time::sleep(HEDGE_DELAY).await;
        copies.is_due(&id)
    };
    assert!(!is_due_after_attempts(MAX_RETRY_INTERVAL).await);
    assert!(is_due_after_attempts(MAX_PARKING_DURATION).await);
}
