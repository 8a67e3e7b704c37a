//! When the records that lack their copies go to any peers that respond.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::IdPrefix;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::grouping::OutgoingRecord;
use super::message::MAX_SMALL_BODY_BYTES;

/// The ages at which a record of a small request is copied. The last leaves a saturated round trip until 30 s.
const COPY_AGES: [Duration; 3] = [
    Duration::from_secs(10),
    Duration::from_secs(16),
    Duration::from_secs(22),
];

/// The records of recent small requests, with each of their [`COPY_AGES`] as a time. A large request has
/// none, because it is more likely to wait for the own uplink.
#[derive(Default)]
pub(super) struct CopyDeadlines(Mutex<BTreeSet<(Instant, OutgoingRecord)>>);

impl CopyDeadlines {
    pub fn has_requests(&self) -> bool {
        !self.0.lock().is_empty()
    }

    pub fn add_request(&self, started_at: Instant, records: Vec<OutgoingRecord>) {
        if records.iter().map(|it| it.byte_count).sum::<usize>() <= MAX_SMALL_BODY_BYTES {
            let list_deadlines = |record| COPY_AGES.map(|age| (started_at + age, record));
            (self.0.lock()).extend(records.into_iter().flat_map(list_deadlines));
        }
    }

    /// Removes the deadlines of the records that fail `is_kept`, and those that passed `delay` ago.
    /// Returns the kept records of the latter.
    pub(super) fn take_due_records(
        &self,
        delay: Duration,
        is_kept: impl Fn(&IdPrefix) -> bool,
    ) -> Vec<OutgoingRecord> {
        let (deadlines, now) = (&mut *self.0.lock(), Instant::now());
        deadlines.retain(|(_, record)| is_kept(&record.id));
        let due = deadlines.extract_if(.., |(time, _)| *time + delay <= now);
        Vec::from_iter(BTreeSet::from_iter(due.map(|(_, record)| record)))
    }

    pub(super) fn list_ids(&self) -> BTreeSet<IdPrefix> {
        self.0.lock().iter().map(|(_, record)| record.id).collect()
    }
}
