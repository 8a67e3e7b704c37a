//! Sends queued records, stores their receipts, and retries the outbox.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::{AddressRange, IdPrefix, RETRACTION_BYTES};
use lumen_net::{Priority, RetryClass, align_deadline};
use lumen_store::{Store, StoreError};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::attempt::WriteAttempt;
use super::eligibility::{can_replicate, find_obstacle, list_temporary_holders};
use super::grouping::{
    HolderGroup, MAX_GROUP_BYTES, OutgoingRecord, choose_batch_size, group_by_holders, read_batch,
};
use super::message::MAX_SHORT_BATCH_BYTES;
use super::obstacles::Obstacle;
use super::stalled_records::is_online;
use super::tally::Receipt;
use super::timing::{HEDGE_DELAY, MAX_RETRY_INTERVAL, ROUND_TRIP_TIME, TARGET_SAVE_LATENCY};
use super::{MAX_ATTEMPT_COUNT, Writes};
use crate::membership::{Freshness, Holders, PeerRecord};
use crate::placement::REPLICA_COUNT;

const MAX_PAGE_COUNT: usize = 256;
/// The pause after a page, for each earlier page still in flight. An idle peer sends at once; a
/// busy one collects concurrent writes into one request.
const BATCHING_DELAY_PER_PAGE: Duration = Duration::from_millis(4);
/// What a repeated attempt takes from the retry budget: a look-up and a request.
const RETRY_REQUEST_COUNT: usize = 2;
/// The number of outbox entries that the retry loop lists at once.
pub(super) const RETRY_PAGE_RECORD_COUNT: usize = 1024;

pub(super) async fn run_dispatch_loop(writes: Arc<Writes>) {
    let page_permits = Arc::new(Semaphore::new(MAX_PAGE_COUNT));
    while let Ok(permit) = page_permits.clone().acquire_owned().await {
        let page = writes
            .wait_for_queue(|queue| Some(queue.take_page()).filter(|page| !page.is_empty()))
            .await;
        let earlier_page_count = MAX_PAGE_COUNT - 1 - page_permits.available_permits();
        let page_writes = writes.clone();
        writes.services.executor().spawn_detached(async move {
            save_page(&page_writes, page).await;
            drop(permit);
        });
        if earlier_page_count > 0 {
            sleep((BATCHING_DELAY_PER_PAGE * earlier_page_count as u32).min(ROUND_TRIP_TIME)).await;
        }
    }
}

async fn save_page(writes: &Arc<Writes>, mut unsaved: Vec<OutgoingRecord>) {
    let max_group_bytes = match writes.is_busy() {
        true => choose_batch_size(&unsaved),
        false => MAX_GROUP_BYTES,
    };
    for freshness in [Freshness::Cached, Freshness::Fresh] {
        unsaved = group_by_holders(
            &writes.services,
            unsaved,
            (freshness, Priority::Write),
            max_group_bytes,
        )
        .map(|group| save_group(writes, group, freshness))
        .buffer_unordered(MAX_ATTEMPT_COUNT)
        .concat()
        .await;
        // `stalled_records` may have parked a record meanwhile, which a poll retries at less cost.
        writes.update_queue(|queue| {
            let parked =
                Vec::from_iter(unsaved.extract_if(.., |it| queue.copies.is_parked(&it.id)));
            parked.iter().for_each(|it| queue.release_record(&it.id));
        });
        if unsaved.is_empty() {
            return;
        }
        unsaved.sort();
        if freshness == Freshness::Cached && is_online(writes) {
            let is_new = (unsaved.iter()).any(|it| !writes.queue.lock().is_retried(&it.id));
            wait_for_retry(writes, is_new, RETRY_REQUEST_COUNT).await;
        }
    }
    writes.update_queue(|queue| {
        unsaved
            .iter()
            .for_each(|record| queue.release_record(&record.id))
    });
    writes.retry_needed.notify_one();
}

/// Waits for the retry budget. A write that a client waits for, as `is_urgent` states, waits only briefly:
/// its backoff bounds its retries, and otherwise new writes would be admitted in its place.
pub(super) async fn wait_for_retry(writes: &Writes, is_urgent: bool, request_count: usize) {
    let load = writes.services.network.load();
    match is_urgent {
        true => {
            let waiting = load.wait_for_retry(RetryClass::Foreground, request_count);
            let _ = timeout(TARGET_SAVE_LATENCY, waiting).await;
        }
        false => (load.wait_for_retry(RetryClass::Background, request_count)).await,
    }
}

/// Returns the records that remain in flight: those that are neither saved nor parked.
async fn save_group(
    writes: &Arc<Writes>,
    group: HolderGroup,
    freshness: Freshness,
) -> Vec<OutgoingRecord> {
    let HolderGroup {
        holders,
        mut records,
        started_at,
        _permit,
    } = group;
    let holders = holders.unwrap_or_else(|| {
        let (range, peers) = (AddressRange::EMPTY, Vec::new());
        Arc::new(Holders { range, peers })
    });
    // Only a fresh look-up shows that the holders are too few.
    let allows_temporary_holders = freshness == Freshness::Fresh;
    // The copies for `stalled_records` may have saved it.
    records.retain(|record| writes.queue.lock().is_in_flight(&record.id));
    let due_records = (records.iter()).filter(|record| needs_attempt(writes, &holders, record));
    let ids = Vec::from_iter(due_records.map(|record| record.id));
    if !ids.is_empty()
        && !writes.services.network.is_paused()
        && (allows_temporary_holders || !holders.peers.is_empty())
    {
        let temporary_holders = match allows_temporary_holders {
            true => list_temporary_holders(&writes.services, &holders, ids[0].address()),
            false => Vec::new(),
        };
        let sent_count = ids.len();
        let finished_ids = run_attempt(writes, &holders, temporary_holders, ids).await;
        let byte_count: usize = records.iter().map(|record| record.byte_count).sum();
        records.retain(|record| !finished_ids.contains(&record.id));
        let (latency, is_saturated) =
            (started_at.elapsed(), writes.services.network.is_saturated());
        let unfinished_count = sent_count - finished_ids.len();
        tracing::trace!(byte_count, unfinished_count, ?latency, "attempt ended");
        writes
            .services
            .network
            .load()
            .add_saved_records(finished_ids.len());
        writes.update_queue(|queue| {
            finished_ids.iter().for_each(|id| queue.release_record(id));
            // Without saturation, a short batch is slow because of offline peers and not of the link.
            if is_saturated || byte_count > MAX_SHORT_BATCH_BYTES || latency < TARGET_SAVE_LATENCY {
                queue.adjust_window(byte_count, latency, records.is_empty());
            }
            queue.adjust_retry_budget(
                (finished_ids.len(), unfinished_count),
                latency,
                is_saturated,
            );
        });
    }
    if let Some(record) = records.first() {
        let obstacle = find_obstacle(&writes.services, &holders, record.id.address());
        let ids = Vec::from_iter(records.iter().map(|record| record.id));
        (writes.obstacles.lock()).set_obstacle(&writes.services.store, Some(obstacle), &ids);
    }
    records
}

/// Whether an attempt can add a replica or a vote to `record`.
fn needs_attempt(writes: &Writes, holders: &Holders, record: &OutgoingRecord) -> bool {
    let (id, may_be_retraction) = (&record.id, RETRACTION_BYTES.contains(&record.byte_count));
    let can_replicate = can_replicate(&writes.services, holders, id.address());
    let has_copies = writes.has_copies(id);
    if !has_copies && (can_replicate || !may_be_retraction) {
        return can_replicate;
    }
    let has_full_holders =
        find_obstacle(&writes.services, holders, id.address()) == Obstacle::FullHolders;
    let copies = &mut writes.queue.lock().copies;
    if !has_full_holders {
        return has_copies;
    }
    can_replicate && !copies.lacks_only_quorum(id)
        || copies.try_offer_to_full_holders(id, may_be_retraction)
}

/// Returns the records that the attempt has saved or parked.
pub(super) async fn run_attempt(
    writes: &Arc<Writes>,
    holders: &Holders,
    temporary_holders: Vec<Arc<PeerRecord>>,
    ids: Vec<IdPrefix>,
) -> BTreeSet<IdPrefix> {
    let mut finished_ids = BTreeSet::new();
    let attempt = try_run_attempt(writes, holders, temporary_holders, ids, &mut finished_ids);
    if let Err(error) = attempt.await {
        tracing::warn!(%error, "writes stay pending because the store failed");
    }
    finished_ids
}

async fn try_run_attempt(
    writes: &Arc<Writes>,
    holders: &Holders,
    temporary_holders: Vec<Arc<PeerRecord>>,
    ids: Vec<IdPrefix>,
    finished_ids: &mut BTreeSet<IdPrefix>,
) -> Result<(), StoreError> {
    let _permit = writes.attempt_permits.acquire().await;
    let batch = read_batch(writes, ids).await?;
    let record_count = batch.ids.len();
    let mut attempt = WriteAttempt::start(writes, holders, temporary_holders, batch);
    let publish_replicas = |attempt: &WriteAttempt| {
        let unsaved = attempt.list_unsaved_records();
        let copies = &mut writes.queue.lock().copies;
        unsaved.iter().for_each(|it| copies.add_replicas(it));
        unsaved
    };
    while finished_ids.len() < record_count {
        let result = timeout(HEDGE_DELAY, attempt.receive_receipts()).await;
        if !attempt.fetch_retractions().await {
            break;
        }
        match result {
            Ok(Some(receipts)) => finished_ids.extend(store_receipts(writes, receipts).await?),
            Ok(None) => break,
            // A client's timeout can end before the attempt.
            Err(_) => drop(publish_replicas(&attempt)),
        }
    }
    for (ids, replicas) in publish_replicas(&attempt) {
        if replicas.len() == REPLICA_COUNT {
            // Full voters keep a replicated record from its quorum.
            let obstacle = Some(find_obstacle(&writes.services, holders, ids[0].address()));
            let obstacle = obstacle.filter(|it| *it == Obstacle::FullHolders);
            (writes.obstacles.lock()).set_obstacle(&writes.services.store, obstacle, &ids);
            writes.update_queue(|queue| ids.iter().for_each(|id| queue.copies.park_record(id)));
            finished_ids.extend(ids);
        }
    }
    attempt.finish_attempt();
    Ok(())
}

/// Completes the writes in `receipts`, and returns their IDs.
async fn store_receipts(
    writes: &Writes,
    receipts: Vec<Receipt>,
) -> Result<impl Iterator<Item = IdPrefix>, StoreError> {
    let saved_at = writes.services.membership.get_network_time();
    let receipts = (writes.ingest.disk)
        .run_write(&writes.services, move |store| {
            store.mark_saved(&receipts, saved_at)?;
            Ok::<_, StoreError>(receipts)
        })
        .await?;
    writes.update_queue(|queue| receipts.iter().for_each(|it| queue.complete_records(it)));
    Ok(receipts.into_iter().flat_map(|(ids, _)| ids))
}

/// Queues the whole outbox after the start and after failures: with exponential backoff, or
/// sooner when the neighborhood changes.
pub(super) async fn run_retry_loop(writes: Arc<Writes>) {
    let mut neighborhood = writes.services.membership.watch_neighborhood();
    let mut interval = HEDGE_DELAY;
    loop {
        let _ = neighborhood
            .wait_for(|current| current.neighbors.len() >= REPLICA_COUNT)
            .await;
        enqueue_outbox(&writes).await;
        // The timeout covers an append that finishes after its request was cancelled.
        let deadline = align_deadline(Instant::now() + MAX_RETRY_INTERVAL);
        if (timeout_at(deadline, writes.retry_needed.notified()).await).is_err() {
            interval = HEDGE_DELAY;
            continue;
        }
        interval = (2 * interval).min(MAX_RETRY_INTERVAL);
        sleep(HEDGE_DELAY).await;
        let _ = timeout(interval - HEDGE_DELAY, neighborhood.changed()).await;
    }
}

/// Queues each adopted retraction at once. The backoff of [`run_retry_loop`] is for records that have failed.
pub(super) async fn run_adoption_loop(writes: Arc<Writes>) {
    let store = &writes.services.store;
    loop {
        let ids = writes.ingest.adopted_retractions.take_ids().await;
        let timestamp_limit = writes.services.membership.get_timestamp_limit();
        let entries = {
            let index = store.get_index();
            Vec::from_iter(ids.iter().filter_map(|id| index.get(id)))
        };
        for entry in (entries.iter()).filter(|entry| timestamp_limit >= { entry.timestamp }) {
            let enqueuing = writes.wait_for_queue(|queue| {
                queue.has_capacity_for_retries().then(|| {
                    if store.is_write_pending(&entry.id) {
                        queue.enqueue_retry(OutgoingRecord {
                            id: entry.id,
                            byte_count: Store::get_size_bound(entry),
                        });
                    }
                })
            });
            enqueuing.await;
            writes.queue_changed.notify_waiters();
        }
    }
}

async fn enqueue_outbox(writes: &Writes) {
    let mut cursor = None;
    loop {
        let timestamp_limit = writes.services.membership.get_timestamp_limit();
        // Listing under the queue's lock cannot return a record that was saved and released.
        let listing = writes.wait_for_queue(|queue| {
            queue.has_capacity_for_retries().then(|| {
                let entries = writes
                    .services
                    .store
                    .list_pending_writes(cursor, RETRY_PAGE_RECORD_COUNT);
                for entry in &entries {
                    if { entry.timestamp } > timestamp_limit {
                        writes
                            .obstacles
                            .lock()
                            .add_future_timestamp(entry.timestamp);
                    } else if queue.has_capacity_for_retries() {
                        queue.enqueue_retry(OutgoingRecord {
                            id: entry.id,
                            byte_count: Store::get_size_bound(entry),
                        });
                    } else {
                        break;
                    }
                    cursor = Some(entry.id);
                }
                entries.len()
            })
        });
        if listing.await == 0 {
            return;
        }
        writes.queue_changed.notify_waiters();
    }
}
