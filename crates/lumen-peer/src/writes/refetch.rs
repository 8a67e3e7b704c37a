//! Fetches the own records that damage has removed. Catch-up does that only within the slice.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use lumen_core::{IdPrefix, Record, VerifiedRecord};
use lumen_net::sleep_until_tick;
use lumen_store::{Store, StoreError};
use tokio::time::Instant;

use crate::ingest::{Ingest, IngestSource};
use crate::reads::{ListQuery, Reads, list_records};

/// The bounds on the interval between passes, which doubles while the missing records stay the same.
const MIN_INTERVAL: Duration = Duration::from_secs(4);
const MAX_INTERVAL: Duration = Duration::from_secs(128);
const CONCURRENT_FETCH_COUNT: usize = 16;
const RECORDS_PER_APPEND: usize = 256;
/// Bounds the traffic for records that probably exist nowhere.
const ABSENT_IDS_PER_PASS: usize = 16;

enum FetchResult {
    Found(VerifiedRecord),
    /// The network lacks the record, and has this retraction of it.
    Withdrawn(VerifiedRecord),
    /// The holders' answers prove that the network lacks the record.
    Absent,
    Inconclusive,
}

pub(crate) async fn run_refetch_loop(reads: Arc<Reads>, ingest: Arc<Ingest>) {
    let mut absent_ids = VecDeque::new();
    let (mut previous_counts, mut interval, mut ended_at) = (None, MIN_INTERVAL, Instant::now());
    loop {
        sleep_until_tick(MIN_INTERVAL).await;
        let store = ingest.services.store.get_statistics();
        let missing_count = store.missing_saved_record_count + store.missing_pending_record_count;
        if missing_count == 0 || ingest.services.network.is_paused() {
            continue;
        }
        let counts = (missing_count, store.damaged_record_count);
        if previous_counts.replace(counts) != Some(counts) {
            interval = MIN_INTERVAL;
        }
        if ended_at.elapsed() >= interval {
            let ids = select_missing_ids(&ingest, &mut absent_ids).await;
            let pass = fetch_missing_records(&reads, &ingest, ids, &mut absent_ids);
            if let Err(error) = Box::pin(pass).await {
                tracing::warn!(%error, "damaged own records were fetched, but not stored");
            }
            (interval, ended_at) = ((2 * interval).min(MAX_INTERVAL), Instant::now());
        }
    }
}

/// The IDs for one pass: the next few of `absent_ids`, and all other missing ones. Dismissed lost
/// writes join `absent_ids` without a request.
async fn select_missing_ids(ingest: &Ingest, absent_ids: &mut VecDeque<IdPrefix>) -> Vec<IdPrefix> {
    let mut ids = BTreeSet::from_iter(
        ingest
            .services
            .run_store_job(Store::list_missing_own_records)
            .await,
    );
    absent_ids.retain(|id| ids.remove(id));
    absent_ids.extend(ids.extract_if(.., |id| ingest.services.store.is_write_dismissed(id)));
    let retry_count = absent_ids.len().min(ABSENT_IDS_PER_PASS);
    ids.extend(absent_ids.iter().take(retry_count));
    absent_ids.rotate_left(retry_count);
    Vec::from_iter(ids)
}

async fn fetch_missing_records(
    reads: &Reads,
    ingest: &Ingest,
    ids: Vec<IdPrefix>,
    absent_ids: &mut VecDeque<IdPrefix>,
) -> Result<(), StoreError> {
    let retried_ids = Vec::from_iter(absent_ids.iter().rev().take(ABSENT_IDS_PER_PASS).copied());
    for ids in ids.chunks(RECORDS_PER_APPEND) {
        let fetches = stream::iter(ids.to_vec()).map(|id| fetch_record(reads, id));
        let results: Vec<_> = fetches.buffered(CONCURRENT_FETCH_COUNT).collect().await;
        let (mut records, mut withdrawn_ids) = (Vec::new(), Vec::new());
        for (id, result) in ids.iter().zip(results) {
            match result {
                FetchResult::Found(record) => {
                    // A holder has returned, and may have the other absent records too.
                    if retried_ids.contains(id) {
                        absent_ids.clear();
                    }
                    records.push(Ok(record));
                }
                FetchResult::Withdrawn(retraction) => {
                    records.push(Ok(retraction));
                    withdrawn_ids.push(*id);
                }
                FetchResult::Absent if !retried_ids.contains(id) => absent_ids.push_back(*id),
                FetchResult::Absent | FetchResult::Inconclusive => {}
            }
        }
        ingest.accept_records(records, IngestSource::Client).await?;
        if !withdrawn_ids.is_empty() {
            (ingest
                .services
                .run_store_job(|store| store.mark_withdrawn(withdrawn_ids)))
            .await?;
        }
    }
    Ok(())
}

/// Lists the address, because a read needs the whole ID, of which the store keeps only the prefix.
async fn fetch_record(reads: &Reads, id: IdPrefix) -> FetchResult {
    if reads.services.store.is_own_record(&id) {
        return FetchResult::Inconclusive;
    }
    let author = reads.services.identity.author_key.public_key();
    // Only a record that has reached another peer can have a matched retraction.
    let is_withdrawal = |record: &Record| {
        (record.retraction()).is_some_and(|it| it.target.prefix() == id)
            && (!record.is_unmatched_retraction() || record.author() == author)
    };
    let mut next_cursor = Some(IdPrefix::from_u128(u128::from(id.address()) << 96));
    let mut result = FetchResult::Absent;
    while let Some(cursor) = next_cursor {
        let query = ListQuery {
            cursor,
            last_address: id.address(),
            ..ListQuery::new(RECORDS_PER_APPEND)
        };
        let Ok(page) = list_records(reads, query).await else {
            return FetchResult::Inconclusive;
        };
        for record in [page.records, page.retractions, page.unmatched_retractions].concat() {
            if record.id().prefix() == id {
                return FetchResult::Found(record);
            } else if is_withdrawal(&record) {
                result = FetchResult::Withdrawn(record);
            }
        }
        if !page.uncovered_ranges.is_empty() || page.next_cursor == next_cursor {
            return FetchResult::Inconclusive;
        }
        next_cursor = page.next_cursor;
    }
    result
}
