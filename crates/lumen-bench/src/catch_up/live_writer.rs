//! The writes that continue during catch-up, and the list of everything written.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use lumen::api::WriteStatus;
use lumen::client::Client;
use lumen::workload::Workload;
use lumen_core::{RecordId, VerifiedRecord};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::plan::get_true_time;

const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Higher write rates are reached with larger batches.
const MAX_REQUESTS_PER_SECOND: f64 = 100.0;
const MAX_CONCURRENT_REQUESTS: usize = 512;

/// What the benchmark itself knows to have been written.
#[derive(Default)]
pub struct WriteHistory {
    pub submitted_ids: HashSet<RecordId>,
    /// In the order of their acknowledgements.
    pub saved_ids: Vec<RecordId>,
    pub saved_bytes: u64,
    /// The first failure of a background write.
    pub error: Option<anyhow::Error>,
    latencies_ms: Vec<f64>,
}

impl WriteHistory {
    pub fn add_saved_records(&mut self, records: &[VerifiedRecord]) {
        for record in records {
            self.saved_ids.push(record.id());
            self.saved_bytes += record.bytes().len() as u64;
        }
    }
}

/// Writes through one peer and records its writes.
#[derive(Clone)]
pub struct LiveWriter {
    client: Client,
    pub write_history: Arc<Mutex<WriteHistory>>,
}

impl LiveWriter {
    pub fn new(client: Client, write_history: WriteHistory) -> Self {
        Self {
            client,
            write_history: Arc::new(write_history.into()),
        }
    }

    async fn save_records(&self, records: Vec<VerifiedRecord>) -> anyhow::Result<()> {
        let ids = records.iter().map(|record| record.id());
        self.write_history.lock().submitted_ids.extend(ids);
        let encoded: Vec<_> = records
            .iter()
            .map(|record| record.bytes().clone())
            .collect();
        let started_at = Instant::now();
        let results = loop {
            match self.client.write_records(&encoded, WRITE_TIMEOUT).await {
                Err(error)
                    if error.code() == Some("overloaded")
                        && started_at.elapsed() < WRITE_TIMEOUT =>
                {
                    tokio::time::sleep(OVERLOAD_RETRY_DELAY).await
                }
                results => break results?,
            }
        };
        if let Some(result) = results
            .iter()
            .find(|result| result.status != WriteStatus::Saved)
        {
            bail!("a write was not saved: {result:?}");
        }
        let mut write_history = self.write_history.lock();
        write_history.add_saved_records(&records);
        write_history
            .latencies_ms
            .push(started_at.elapsed().as_secs_f64() * 1e3);
        Ok(())
    }

    /// Returns and clears the latencies of the requests that finished since the previous call.
    pub fn take_latencies_ms(&self) -> Vec<f64> {
        std::mem::take(&mut self.write_history.lock().latencies_ms)
    }

    /// Writes new records at `records_per_second` until the future is dropped.
    pub async fn write_continuously(self, seed: u64, records_per_second: f64) {
        let workload = Workload::new(!seed);
        let batch_size = (records_per_second / MAX_REQUESTS_PER_SECOND).ceil() as u64;
        let mut interval = tokio::time::interval(Duration::from_secs_f64(
            batch_size as f64 / records_per_second,
        ));
        let mut requests = JoinSet::new();
        for first_index in (0..).step_by(batch_size as usize) {
            interval.tick().await;
            if requests.len() >= MAX_CONCURRENT_REQUESTS {
                requests.join_next().await;
            }
            let records = (first_index..first_index + batch_size)
                .map(|index| workload.generate_record(index, get_true_time()))
                .collect();
            let writer = self.clone();
            requests.spawn(async move {
                if let Err(error) = writer.save_records(records).await {
                    writer.write_history.lock().error.get_or_insert(error);
                }
            });
        }
    }
}
