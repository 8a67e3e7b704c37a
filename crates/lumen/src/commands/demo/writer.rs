//! The demo's client, which saves generated observations and keeps its own list of them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use lumen_core::{AddressRange, RecordId, Timestamp};
use lumen_peer::Clock;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use crate::api::WriteStatus;
use crate::client::{Client, retry_while_overloaded};
use crate::runtime::SystemClock;
use crate::workload::Workload;

const BULK_BATCH_RECORDS: usize = 4000;
/// Up to 1,000 records per second continue during the catch-up.
const LIVE_BATCH_RECORDS: usize = 20;
const LIVE_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The promised convergence time. Every wait of the demo fails after it.
pub(super) const TIMEOUT: Duration = Duration::from_mins(10);

/// A record that the network reported as saved.
pub(super) struct SavedRecord {
    pub id: RecordId,
    pub byte_count: u64,
}

pub(super) fn filter_by_slice(
    records: &[SavedRecord],
    slice: AddressRange,
) -> impl Iterator<Item = &SavedRecord> {
    records
        .iter()
        .filter(move |record| slice.contains(record.id.address()))
}

pub(super) struct DemoWriter {
    clients: Vec<Client>,
    workload: Arc<Workload>,
    next_record_index: u64,
}

impl DemoWriter {
    pub fn new(clients: Vec<Client>) -> Self {
        Self {
            clients,
            workload: Arc::new(Workload::new(rand::random())),
            next_record_index: 0,
        }
    }

    /// Saves `count` records whose arrivals are spread over `period`, as fast as the peers allow.
    pub async fn save_period(
        &mut self,
        count: usize,
        period: Range<Timestamp>,
    ) -> anyhow::Result<Vec<SavedRecord>> {
        let indexes = self.allocate_indexes(count);
        let progress = create_progress_bar(count);
        let starts = indexes.clone().step_by(BULK_BATCH_RECORDS);
        let batches = starts
            .zip(self.clients.iter().cycle())
            .map(|(start, client)| {
                let end = indexes.end.min(start + BULK_BATCH_RECORDS as u64);
                self.save_batch(client, start..end, period.clone())
            });
        futures::stream::iter(batches)
            .buffered(self.clients.len())
            .inspect_ok(|saved| progress.inc(saved.len() as u64))
            .try_concat()
            .await
    }

    /// Saves current records at a steady rate until `stop` is cancelled.
    pub async fn save_until_cancelled(
        &mut self,
        stop: &CancellationToken,
    ) -> anyhow::Result<Vec<SavedRecord>> {
        let mut interval = tokio::time::interval(LIVE_BATCH_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut saved = Vec::new();
        while stop.run_until_cancelled(interval.tick()).await.is_some() {
            let (indexes, now) = (
                self.allocate_indexes(LIVE_BATCH_RECORDS),
                get_current_time(),
            );
            saved.extend(self.save_batch(&self.clients[0], indexes, now..now).await?);
        }
        Ok(saved)
    }

    fn allocate_indexes(&mut self, count: usize) -> Range<u64> {
        let start = self.next_record_index;
        self.next_record_index += count as u64;
        start..self.next_record_index
    }

    async fn save_batch(
        &self,
        client: &Client,
        indexes: Range<u64>,
        period: Range<Timestamp>,
    ) -> anyhow::Result<Vec<SavedRecord>> {
        let workload = self.workload.clone();
        let records =
            tokio::task::spawn_blocking(move || workload.generate_records(indexes, period)).await?;
        let encoded_records: Vec<_> = records
            .iter()
            .map(|record| record.bytes().clone())
            .collect();
        for result in
            retry_while_overloaded(|| client.write_records(&encoded_records, TIMEOUT)).await?
        {
            ensure!(
                result.status == WriteStatus::Saved,
                "a write was not saved: {result:?}"
            );
        }
        let saved = records.iter().map(|record| SavedRecord {
            id: record.id(),
            byte_count: record.bytes().len() as u64,
        });
        Ok(saved.collect())
    }
}

pub(super) fn get_current_time() -> Timestamp {
    SystemClock::default().get_time()
}

/// Creates a bar on stderr that counts records and disappears when dropped.
pub(super) fn create_progress_bar(record_count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("      {bar:40} {human_pos}/{human_len} records");
    ProgressBar::new(record_count as u64).with_style(style.expect("the template is valid"))
}
