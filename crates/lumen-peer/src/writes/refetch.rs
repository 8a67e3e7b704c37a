//! Fetches the own records that damage has removed. Catch-up does that only within the slice.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use lumen_core::{IdPrefix, VerifiedRecord};
use lumen_store::{Store, StoreError};
use tokio::time::{Instant, sleep};

use crate::ingest::{Ingest, IngestSource};
use crate::reads::{ListQuery, Reads, list_records};

/// The bounds on the interval between passes, which doubles while the missing records stay the same.
const MIN_INTERVAL: Duration = Duration::from_secs(4);
const MAX_INTERVAL: Duration = Duration::from_secs(128);
const CONCURRENT_FETCH_COUNT: usize = 16;
const RECORDS_PER_APPEND: usize = 256;

pub(crate) async fn run_refetch_loop(reads: Arc<Reads>, ingest: Arc<Ingest>) {
    let (mut previous_counts, mut interval, mut ended_at) = (None, MIN_INTERVAL, Instant::now());
    loop {
        sleep(MIN_INTERVAL).await;
        let store = ingest.store.get_statistics();
        let missing_count = store.missing_saved_record_count + store.missing_pending_record_count;
        if missing_count == 0 || ingest.network.is_paused() {
            continue;
        }
        let counts = (missing_count, store.damaged_record_count);
        if previous_counts.replace(counts) != Some(counts) {
            interval = MIN_INTERVAL;
        }
        if ended_at.elapsed() >= interval {
            if let Err(error) = Box::pin(fetch_missing_records(&reads, &ingest)).await {
                tracing::warn!(%error, "damaged own records were fetched, but not stored");
            }
            (interval, ended_at) = ((2 * interval).min(MAX_INTERVAL), Instant::now());
        }
    }
}

async fn fetch_missing_records(reads: &Reads, ingest: &Ingest) -> Result<(), StoreError> {
    let ids = ingest.run_store_job(Store::list_missing_own_records).await;
    for ids in ids.chunks(RECORDS_PER_APPEND) {
        let fetches = stream::iter(ids.to_vec()).map(|id| fetch_record(reads, id));
        let records: Vec<_> = fetches.buffered(CONCURRENT_FETCH_COUNT).collect().await;
        let records = records.into_iter().flatten().map(Ok).collect();
        ingest.accept_records(records, IngestSource::Client).await?;
    }
    Ok(())
}

/// Uses a listing, because a read needs the whole ID, of which the store keeps only the prefix.
async fn fetch_record(reads: &Reads, id: IdPrefix) -> Option<VerifiedRecord> {
    if reads.store.contains_record(&id) {
        return None;
    }
    let query = ListQuery {
        since: None,
        until: None,
        author: None,
        filter: None,
        known_ids: Vec::new(),
        cursor: id,
        last_address: id.address(),
        max_record_count: 1,
    };
    let mut page = list_records(reads, query).await.ok()?;
    page.records
        .pop()
        .filter(|record| record.id().prefix() == id)
}
