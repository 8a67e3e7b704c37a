//! Sends queued records, stores their receipts, and retries the outbox.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::IdPrefix;
use lumen_store::{Store, StoreError};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::Writes;
use super::attempt::Attempt;
use super::eligibility::{can_acknowledge, find_obstacle};
use super::grouping::{Group, OutgoingRecord, group_by_holders, read_batch};
use super::message::MAX_SHORT_BATCH_BYTES;
use super::obstacles::Obstacle;
use super::resubmission::save_at_full_holders;
use super::tally::Receipt;
use super::timing::{
    ATTEMPT_TIMEOUT, HEDGE_DELAY, MAX_RETRY_INTERVAL, ROUND_TRIP_TIME, SLOW_SAVE_LATENCY,
    TARGET_SAVE_LATENCY,
};
use super::{MAX_ATTEMPT_COUNT, QUORUM_MACHINE_COUNT};
use crate::holder_selection::get_saturation_margin;
use crate::membership::{Freshness, Holders};

const MAX_PAGE_COUNT: usize = 256;
/// The pause after a page, for each earlier page still in flight. An idle peer sends at once; a
/// busy one collects concurrent writes into one request.
const BATCHING_DELAY_PER_PAGE: Duration = Duration::from_millis(4);
/// The number of outbox entries that the retry loop lists at once.
const RETRY_PAGE_RECORD_COUNT: usize = 1024;

pub(super) async fn run_dispatch_loop(writes: Arc<Writes>) {
    let page_permits = Arc::new(Semaphore::new(MAX_PAGE_COUNT));
    while let Ok(permit) = page_permits.clone().acquire_owned().await {
        let page = writes
            .wait_for_queue(|queue| Some(queue.take_page()).filter(|page| !page.is_empty()))
            .await;
        let earlier_page_count = MAX_PAGE_COUNT - 1 - page_permits.available_permits();
        let page_writes = writes.clone();
        writes.executor().spawn_detached(async move {
            save_page(&page_writes, page).await;
            drop(permit);
        });
        if earlier_page_count > 0 {
            sleep((BATCHING_DELAY_PER_PAGE * earlier_page_count as u32).min(ROUND_TRIP_TIME)).await;
        }
    }
}

async fn save_page(writes: &Arc<Writes>, mut unsaved: Vec<OutgoingRecord>) {
    let started_at = Instant::now();
    for freshness in [Freshness::Cached, Freshness::Fresh] {
        let follows_timeout = started_at.elapsed() >= ATTEMPT_TIMEOUT;
        unsaved = group_by_holders(writes, unsaved, freshness)
            .map(async |group| {
                let holders = group.holders.clone();
                let unsaved = save_group(writes, group, follows_timeout).await;
                if let Some(&OutgoingRecord { id, .. }) = unsaved.first() {
                    let obstacle = (holders
                        .and_then(|holders| find_obstacle(writes, &holders, &id)))
                    .unwrap_or(Obstacle::UnavailableHolders);
                    let ids = Vec::from_iter(unsaved.iter().map(|record| record.id));
                    (writes.obstacles.lock()).add_failure(&writes.store, obstacle, &ids);
                }
                unsaved
            })
            .buffer_unordered(MAX_ATTEMPT_COUNT)
            .concat()
            .await;
        if unsaved.is_empty() {
            return;
        }
        unsaved.sort();
        if writes.network.is_saturated() {
            sleep(get_saturation_margin(writes).min(MAX_RETRY_INTERVAL)).await;
        }
    }
    writes.update_queue(|queue| {
        unsaved
            .iter()
            .for_each(|record| queue.release_record(&record.id))
    });
    writes.retry_needed.notify_one();
}

/// Returns the records that remain unsaved.
async fn save_group(
    writes: &Arc<Writes>,
    group: Group,
    follows_timeout: bool,
) -> Vec<OutgoingRecord> {
    let Group {
        holders: Some(holders),
        mut records,
        started_at,
        _permit,
    } = group
    else {
        return group.records;
    };
    let resubmitted_ids = Vec::from_iter(records.iter().map(|record| record.id).filter(|id| {
        writes.store.was_write_saved(id)
            && find_obstacle(writes, &holders, id) == Some(Obstacle::FullHolders)
    }));
    if !resubmitted_ids.is_empty() {
        let saved_ids = Box::pin(save_at_full_holders(writes, &holders, resubmitted_ids)).await;
        records.retain(|record| !saved_ids.contains(&record.id));
    }
    let ids: Vec<IdPrefix> = records
        .iter()
        .map(|record| record.id)
        .filter(|id| find_obstacle(writes, &holders, id).is_none())
        .collect();
    if ids.is_empty() {
        return records;
    }
    let (sent_count, mut saved_ids) = (ids.len(), BTreeSet::new());
    if let Err(error) = run_attempt(writes, holders, ids, follows_timeout, &mut saved_ids).await {
        tracing::warn!(%error, "writes stay pending because the store failed");
    }
    let byte_count: usize = records.iter().map(|record| record.byte_count).sum();
    records.retain(|record| !saved_ids.contains(&record.id));
    tracing::trace!(byte_count, unsaved_count = records.len(), latency = ?started_at.elapsed(), "attempt ended");
    writes.network.load().add_saved_records(saved_ids.len());
    let (latency, is_saturated) = (started_at.elapsed(), writes.network.is_saturated());
    writes.update_queue(|queue| {
        // Without saturation, a short batch is slow because of offline peers and not of the link.
        if is_saturated || byte_count > MAX_SHORT_BATCH_BYTES || latency < TARGET_SAVE_LATENCY {
            queue.adjust_window(byte_count, latency, records.is_empty());
        }
        let counts = (saved_ids.len(), sent_count - saved_ids.len());
        queue.adjust_retry_budget(counts, latency, is_saturated);
    });
    records
}

async fn run_attempt(
    writes: &Arc<Writes>,
    holders: Arc<Holders>,
    ids: Vec<IdPrefix>,
    follows_timeout: bool,
    saved_ids: &mut BTreeSet<IdPrefix>,
) -> Result<(), StoreError> {
    let _permit = writes.attempt_permits.acquire().await;
    let batch = read_batch(writes, ids).await?;
    let record_count = batch.ids.len();
    // A large body may be late because it is still being transmitted.
    let watched_id = batch.ids.first().copied().filter(|_| batch.is_short());
    let mut new_holder = Box::pin(wait_for_new_holder(writes, holders.clone(), watched_id));
    let mut attempt = Attempt::start(writes, &holders, batch, follows_timeout);
    while saved_ids.len() < record_count {
        let receipts = tokio::select! {
            biased;
            receipts = attempt.receive_receipts() => receipts,
            () = &mut new_holder => None,
        };
        let Some(receipts) = receipts else { break };
        store_receipts(writes, receipts, saved_ids).await?;
    }
    writes
        .executor()
        .spawn_detached(report_saves(writes.clone(), attempt));
    Ok(())
}

/// Completes the writes in `receipts`, and adds them to `saved_ids`.
pub(super) async fn store_receipts(
    writes: &Writes,
    receipts: Vec<Receipt>,
    saved_ids: &mut BTreeSet<IdPrefix>,
) -> Result<(), StoreError> {
    let saved_at = writes.membership.get_network_time();
    let receipts = (writes.ingest.disk)
        .run_write(writes, move |store| {
            store.mark_saved(&receipts, saved_at)?;
            Ok::<_, StoreError>(receipts)
        })
        .await?;
    writes.update_queue(|queue| {
        for receipt in &receipts {
            queue.notify_waiters(receipt);
            receipt.0.iter().for_each(|id| queue.release_record(id));
        }
    });
    saved_ids.extend(receipts.into_iter().flat_map(|(ids, _)| ids));
    Ok(())
}

/// Collects the late acknowledgements of a save, which normally make a recheck unnecessary.
async fn report_saves(writes: Arc<Writes>, attempt: Attempt) {
    let max_wait = SLOW_SAVE_LATENCY + get_saturation_margin(&writes);
    let mut counts = attempt.collect_machine_counts(max_wait).await;
    counts.retain(|(_, count)| *count >= QUORUM_MACHINE_COUNT);
    writes.repair.report_saves(counts);
}

/// Returns once a peer can acknowledge `id` that could not according to `holders`. An attempt that
/// waits for offline holders is then repeated before its timeout.
async fn wait_for_new_holder(writes: &Writes, holders: Arc<Holders>, id: Option<IdPrefix>) {
    let Some(id) = id else {
        return std::future::pending().await;
    };
    let list_acknowledging_peers = |holders: &Holders| {
        let peers = holders
            .peers
            .iter()
            .filter(|peer| can_acknowledge(peer, &id));
        BTreeSet::from_iter(peers.map(|peer| peer.peer_id()))
    };
    loop {
        sleep(TARGET_SAVE_LATENCY).await;
        if !writes.network.is_saturated()
            && let Ok(current) = Box::pin(
                writes
                    .membership
                    .find_holders(id.address(), Freshness::Fresh),
            )
            .await
            && !list_acknowledging_peers(&current).is_subset(&list_acknowledging_peers(&holders))
        {
            return;
        }
    }
}

/// Queues the whole outbox after the start and after failures: with exponential backoff, or
/// sooner when the neighborhood changes.
pub(super) async fn run_retry_loop(writes: Arc<Writes>) {
    let mut neighborhood = writes.membership.watch_neighborhood();
    let mut interval = HEDGE_DELAY;
    loop {
        let _ = neighborhood
            .wait_for(|current| current.neighbors.len() >= QUORUM_MACHINE_COUNT)
            .await;
        enqueue_outbox(&writes).await;
        // The timeout covers an append that finishes after its request was cancelled.
        interval = match timeout(MAX_RETRY_INTERVAL, writes.retry_needed.notified()).await {
            Ok(()) => (2 * interval).min(MAX_RETRY_INTERVAL),
            Err(_) => HEDGE_DELAY,
        };
        sleep(HEDGE_DELAY).await;
        let _ = timeout(interval - HEDGE_DELAY, neighborhood.changed()).await;
    }
}

async fn enqueue_outbox(writes: &Writes) {
    let mut cursor = None;
    loop {
        let timestamp_limit = writes.membership.get_timestamp_limit();
        // Listing under the queue's lock cannot return a record that was saved and released.
        let listing = writes.wait_for_queue(|queue| {
            queue.has_capacity_for_retries().then(|| {
                let entries = writes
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
