//! Selects the offered records that neither a push nor another round is about to deliver.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use lumen_core::IdPrefix;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::Session;
use crate::replication::frame::Purpose;

/// How long after the snapshots a gossip round lets pushes arrive before it requests a record.
const PUSH_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// How long a round waits at its end for records that other rounds requested.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(20);
/// Past this number, records are requested without a claim and can arrive twice.
const MAX_CLAIM_COUNT: usize = 1 << 16;
/// Pruning visits every claim, so it runs at most once per this many offered IDs.
const PRUNING_INTERVAL_ID_COUNT: usize = MAX_CLAIM_COUNT / 8;

/// The records that some session has requested, each with that session's number.
#[derive(Default)]
pub(super) struct Claims {
    owners: watch::Sender<BTreeMap<IdPrefix, u64>>,
    next_owner: AtomicU64,
    id_count_since_pruning: AtomicUsize,
}

/// Releases one session's claims when dropped.
struct ClaimOwner<'a> {
    claims: &'a Claims,
    number: u64,
}

impl<'a> ClaimOwner<'a> {
    fn new(claims: &'a Claims) -> Self {
        Self {
            claims,
            number: claims.next_owner.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Claims `ids`, and returns those that another session has claimed.
    fn claim_ids(
        &self,
        ids: &BTreeSet<IdPrefix>,
        is_stored: impl Fn(&IdPrefix) -> bool,
    ) -> BTreeSet<IdPrefix> {
        let mut foreign_ids = BTreeSet::new();
        self.claims.owners.send_if_modified(|owners| {
            let counter = &self.claims.id_count_since_pruning;
            let id_count = counter.fetch_add(ids.len(), Ordering::Relaxed);
            if owners.len() + ids.len() > MAX_CLAIM_COUNT && id_count >= PRUNING_INTERVAL_ID_COUNT {
                counter.store(0, Ordering::Relaxed);
                owners.retain(|id, _| !is_stored(id));
            }
            for id in ids {
                if owners.contains_key(id) {
                    foreign_ids.insert(*id);
                } else if owners.len() < MAX_CLAIM_COUNT {
                    owners.insert(*id, self.number);
                }
            }
            false
        });
        foreign_ids
    }
}

impl Drop for ClaimOwner<'_> {
    fn drop(&mut self) {
        self.claims
            .owners
            .send_modify(|owners| owners.retain(|_, owner| *owner != self.number));
    }
}

/// Answers offers until `offers` closes, then waits until the records that were received, or left
/// to other sessions, are durable. If one of the latter never arrives, the final digests differ.
pub(super) async fn answer_offers(session: &Session, mut offers: mpsc::Receiver<Vec<IdPrefix>>) {
    let grace_end = Instant::now() + PUSH_GRACE_PERIOD;
    let claims = &session.resources().claims;
    let owner = ClaimOwner::new(claims);
    let mut deferred_ids = BTreeSet::new();
    while let Some(ids) = offers.recv().await {
        let mut missing_ids: BTreeSet<IdPrefix> = ids.iter().copied().collect();
        remove_stored_ids(session, &mut missing_ids).await;
        if session.purpose == Purpose::Gossip
            && !missing_ids.is_empty()
            && Instant::now() < grace_end
        {
            sleep_until(grace_end).await;
            remove_stored_ids(session, &mut missing_ids).await;
        }
        if deferred_ids.len() >= MAX_CLAIM_COUNT {
            remove_stored_ids(session, &mut deferred_ids).await;
        }
        // A handoff has no digest that would reveal a record that another session failed to fetch.
        if session.purpose != Purpose::Handoff && deferred_ids.len() < MAX_CLAIM_COUNT {
            let foreign_ids = owner.claim_ids(&missing_ids, |id| {
                session.replication.store.contains_record(id)
            });
            missing_ids.retain(|id| !foreign_ids.contains(id));
            deferred_ids.extend(foreign_ids);
        }
        let flags: Vec<bool> = ids.iter().map(|id| missing_ids.contains(id)).collect();
        session.update_send_queue(|queue| queue.add_selection(&flags));
    }
    session.monitor.wait_for_ingest().await;
    // Two sessions can each wait for the other's claims, so release before waiting.
    drop(owner);
    if !deferred_ids.is_empty() {
        let mut owners = claims.owners.subscribe();
        let are_released =
            |owners: &BTreeMap<_, _>| !deferred_ids.iter().any(|id| owners.contains_key(id));
        let _ = timeout(CLAIM_TIMEOUT, owners.wait_for(are_released)).await;
        remove_stored_ids(session, &mut deferred_ids).await;
    }
}

/// Moves the IDs that the store holds from `ids` into the session's final digest.
async fn remove_stored_ids(session: &Session, ids: &mut BTreeSet<IdPrefix>) {
    let mut stored = Vec::new();
    let index = session.replication.store.get_index();
    ids.retain(|id| {
        index
            .get(id)
            .map(|entry| stored.push((entry.id, entry.timestamp)))
            .is_none()
    });
    drop(index);
    session.add_stored_records(stored).await;
}
