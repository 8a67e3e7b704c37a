//! Counts the machines that have confirmed each record of a batch. It performs no I/O.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, Chunk, ChunkState, IdPrefix};
use lumen_quorum::{HistoryMap, Voter};
use lumen_sync::IndexEntry;
use tokio::time::Instant;

/// The age up to which confirmations count. Their holders can have lost the records since.
const CONFIRMATION_LIFETIME: Duration = Duration::from_mins(5);

/// When a round started, or when its confirmations are used.
#[derive(Clone, Copy, Debug)]
pub(super) struct EpochTime {
    /// The membership epoch, which also advances after a suspend that stops the monotonic clock.
    pub epoch: u64,
    pub monotonic_time: Instant,
}

impl EpochTime {
    /// Whether a confirmation from this time is too old at `now`.
    pub fn has_expired(self, now: Self) -> bool {
        self.epoch != now.epoch || now.monotonic_time > self.monotonic_time + CONFIRMATION_LIFETIME
    }
}

pub(super) struct Confirmations {
    own_machine_id: Arc<str>,
    /// The lowest chunk state in which a confirmation counts.
    min_state: ChunkState,
    /// The number of other machines that must confirm a record.
    pub required_count: usize,
    /// A record also needs a majority of the machines of each configuration at its address.
    pub required_voters: HistoryMap,
    /// The earliest start of a round in which a confirmation has counted.
    pub first_round_time: Option<EpochTime>,
    /// In ID order.
    records: Vec<(IndexEntry, BTreeSet<Arc<str>>)>,
}

impl Confirmations {
    pub fn new(
        entries: Vec<IndexEntry>,
        own_machine_id: Arc<str>,
        min_state: ChunkState,
        required_count: usize,
    ) -> Self {
        Self {
            own_machine_id,
            min_state,
            required_count,
            required_voters: HistoryMap::default(),
            first_round_time: None,
            records: (entries.into_iter().map(|entry| (entry, BTreeSet::new()))).collect(),
        }
    }

    /// The records in `range` that need further confirmations.
    pub fn list_unconfirmed(&self, range: AddressRange) -> Vec<IndexEntry> {
        let unconfirmed = self.records.iter().filter(|(entry, machine_ids)| {
            range.contains(entry.id.address()) && !self.is_confirmed(entry, machine_ids)
        });
        unconfirmed.map(|(entry, _)| *entry).collect()
    }

    pub fn iter_confirmed(&self) -> impl Iterator<Item = &IndexEntry> {
        (self.records.iter())
            .filter(|(entry, machine_ids)| self.is_confirmed(entry, machine_ids))
            .map(|(entry, _)| entry)
    }

    fn is_confirmed(&self, entry: &IndexEntry, machine_ids: &BTreeSet<Arc<str>>) -> bool {
        // A voter on this machine gives no confirmation.
        let has_confirmed = |it: &Voter| {
            machine_ids.contains(&it.machine_id) || it.machine_id == self.own_machine_id
        };
        let mut configurations = self
            .required_voters
            .get(entry.id.address())
            .iter_configurations();
        machine_ids.len() >= self.required_count
            && configurations
                .all(|it| it.has_quorum(|voter| has_confirmed(voter).then_some(voter.incarnation)))
    }

    /// Whether a confirmation is too old at `now` to justify a deletion or a departure.
    pub fn has_expired(&self, now: EpochTime) -> bool {
        self.first_round_time
            .is_some_and(|time| time.has_expired(now))
    }

    /// Counts a successful round in which a holder on `machine_id` had the states of `chunks`, and was
    /// offered the `offered` entries, which are in ID order.
    pub fn add_round(
        &mut self,
        started_at: EpochTime,
        machine_id: &Arc<str>,
        offered: &[IndexEntry],
        chunks: &[Chunk],
        declined_ids: &[IdPrefix],
    ) {
        if *machine_id == self.own_machine_id {
            return;
        }
        let declined_ids = BTreeSet::from_iter(declined_ids);
        for (entry, machine_ids) in &mut self.records {
            let is_counted = |chunk: &Chunk| {
                chunk.state >= self.min_state && chunk.range.contains(entry.id.address())
            };
            if chunks.iter().any(is_counted)
                && (offered.binary_search_by_key(&entry.id, |other| other.id)).is_ok()
                && !declined_ids.contains(&entry.id)
            {
                machine_ids.insert(machine_id.clone());
                let times = self.first_round_time.into_iter().chain([started_at]);
                self.first_round_time = times.min_by_key(|time| (time.epoch, time.monotonic_time));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::Timestamp;

    use super::*;

    #[test]
    fn only_offered_and_accepted_records_count_once_per_other_complete_machine() {
        let entries = [10u128, 20, 30, 40].map(|address| IndexEntry {
            id: IdPrefix::from_u128(address << 96),
            timestamp: Timestamp(0),
            location: 0,
            author_tag: 0,
        });
        let start_time = Instant::now();
        let create_time = |epoch, minutes| EpochTime {
            epoch,
            monotonic_time: start_time + Duration::from_mins(minutes),
        };
        let range = AddressRange::new(0, 50);
        let mut confirmations =
            Confirmations::new(entries.to_vec(), "own".into(), ChunkState::Complete, 2);
        let mut add_round = |machine_id: &str, state, offered_count, declined_ids: &[IdPrefix]| {
            let (offered, chunks) = (&entries[..offered_count], [Chunk { range, state }]);
            confirmations.add_round(
                create_time(1, 0),
                &machine_id.into(),
                offered,
                &chunks,
                declined_ids,
            );
        };
        add_round("own", ChunkState::Complete, 4, &[]);
        add_round("a", ChunkState::Partial, 4, &[]);
        add_round("b", ChunkState::Complete, 3, &[entries[1].id]);
        add_round("b", ChunkState::Complete, 3, &[entries[1].id]);
        add_round("c", ChunkState::Complete, 1, &[]);
        assert_eq!(
            Vec::from_iter(confirmations.iter_confirmed()),
            [&entries[0]]
        );
        assert!(!confirmations.has_expired(create_time(1, 5)));
        assert!(confirmations.has_expired(create_time(1, 6)));
        assert!(confirmations.has_expired(create_time(2, 0)));
        assert_eq!(confirmations.list_unconfirmed(range), entries[1..]);
    }
}
