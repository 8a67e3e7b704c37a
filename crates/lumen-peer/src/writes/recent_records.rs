//! The own records of running short requests, so that their first attempt needs no disk job. No I/O.

use std::collections::BTreeMap;

use lumen_core::{IdPrefix, Record};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::message::MAX_SHORT_BATCH_BYTES;
use super::timing::TARGET_SAVE_LATENCY;

/// Each record with the time of its append.
#[derive(Default)]
pub(super) struct RecentRecords(Mutex<BTreeMap<IdPrefix, (Record, Instant)>>);

/// Removes the records of one request when it is dropped.
pub(super) struct RecentRecordsGuard<'a>(&'a RecentRecords, Vec<IdPrefix>);

impl Drop for RecentRecordsGuard<'_> {
    fn drop(&mut self) {
        let mut entries = self.0.0.lock();
        self.1.iter().for_each(|id| drop(entries.remove(id)));
    }
}

impl RecentRecords {
    /// Adds the `records` that a request has just made durable, if they are a short batch.
    pub fn add_request<'a>(
        &self,
        records: impl Iterator<Item = &'a Record> + Clone,
    ) -> Option<RecentRecordsGuard<'_>> {
        let byte_count: usize = records.clone().map(|record| record.bytes().len()).sum();
        (byte_count <= MAX_SHORT_BATCH_BYTES).then(|| {
            let add_record = |record: &Record| {
                let id = record.id().prefix();
                self.0.lock().insert(id, (record.clone(), Instant::now()));
                id
            };
            RecentRecordsGuard(self, records.map(add_record).collect())
        })
    }

    /// Removes and returns the records with `ids`, unless one is missing. An attempt that has waited
    /// reads the disk, which shows whether the own copy is still intact.
    pub fn take_records(&self, ids: &[IdPrefix]) -> Option<Vec<Record>> {
        let mut entries = self.0.lock();
        let take_record = |id| {
            let (record, appended_at) = entries.remove(id)?;
            (appended_at.elapsed() < TARGET_SAVE_LATENCY).then_some(record)
        };
        ids.iter().map(take_record).collect()
    }
}
