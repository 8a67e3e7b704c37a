//! Sends queued records, stores their receipts, and retries the outbox.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::{ChunkState, IdPrefix};
use lumen_store::{Store, StoreError};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::attempt::Attempt;
use super::coverage::{can_acknowledge, count_holder_machines};
use super::grouping::{Group, OutgoingRecord, group_by_holders, read_batch};
use super::message::MAX_SHORT_BATCH_BYTES;
use super::queue::TARGET_SAVE_LATENCY;
use super::{MAX_ATTEMPT_COUNT, QUORUM_MACHINE_COUNT, recheck};
use crate::holder_selection::get_saturation_margin;
use crate::membership::{Freshness, Holders};
use crate::node::Node;

const MAX_PAGE_COUNT: usize = 256;
/// The pause after a page, for each earlier page still in flight. An idle peer sends at once; a
/// busy one collects concurrent writes into one request.
const BATCHING_DELAY_PER_PAGE: Duration = Duration::from_millis(4);
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(100);
/// How often the holders are looked up again while a small write lacks its quorum.
const HOLDER_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// The number of outbox entries that the retry loop lists at once.
const RETRY_PAGE_RECORD_COUNT: usize = 1024;

pub(super) async fn run_dispatch_loop(node: Arc<Node>) {
    let page_permits = Arc::new(Semaphore::new(MAX_PAGE_COUNT));
    while let Ok(permit) = page_permits.clone().acquire_owned().await {
        let page = node
            .writes
            .wait_for_queue(|queue| Some(queue.take_page()).filter(|page| !page.is_empty()))
            .await;
        let earlier_page_count = MAX_PAGE_COUNT - 1 - page_permits.available_permits();
        let page_node = node.clone();
        node.executor().spawn_detached(async move {
            save_page(&page_node, page).await;
            drop(permit);
        });
        if earlier_page_count > 0 {
            sleep((BATCHING_DELAY_PER_PAGE * earlier_page_count as u32).min(MAX_BATCHING_DELAY))
                .await;
        }
    }
}

async fn save_page(node: &Arc<Node>, mut unsaved: Vec<OutgoingRecord>) {
    for freshness in [Freshness::Cached, Freshness::Fresh] {
        let started_at = Instant::now();
        unsaved = group_by_holders(node, unsaved, freshness)
            .map(|group| save_group(node, group, started_at))
            .buffer_unordered(MAX_ATTEMPT_COUNT)
            .concat()
            .await;
        if unsaved.is_empty() {
            return;
        }
        unsaved.sort();
        if node.network.is_saturated() {
            sleep(get_saturation_margin(node).min(MAX_RETRY_INTERVAL)).await;
        }
    }
    node.writes.update_queue(|queue| {
        unsaved
            .iter()
            .for_each(|record| queue.release_record(&record.id))
    });
    node.writes.retry_needed.notify_one();
}

/// Returns the records that remain unsaved.
async fn save_group(node: &Arc<Node>, group: Group, started_at: Instant) -> Vec<OutgoingRecord> {
    let Group {
        holders: Some(holders),
        mut records,
    } = group
    else {
        return group.records;
    };
    let can_reach_quorum = |id: &IdPrefix| {
        count_holder_machines(node, &holders, id, ChunkState::Partial) >= QUORUM_MACHINE_COUNT
    };
    let ids: Vec<IdPrefix> = records
        .iter()
        .map(|record| record.id)
        .filter(can_reach_quorum)
        .collect();
    if ids.is_empty() {
        return records;
    }
    let mut saved_ids = BTreeSet::new();
    if let Err(error) = run_attempt(node, holders, ids, &mut saved_ids).await {
        tracing::warn!(%error, "writes stay pending because the store failed");
    }
    let byte_count: usize = records.iter().map(|record| record.byte_count).sum();
    records.retain(|record| !saved_ids.contains(&record.id));
    tracing::trace!(byte_count, unsaved_count = records.len(), latency = ?started_at.elapsed(), "attempt ended");
    let unsaved_bytes: usize = records.iter().map(|record| record.byte_count).sum();
    (node.writes.admission).add_saved_bytes(&node.network, byte_count - unsaved_bytes);
    let (latency, is_saturated) = (started_at.elapsed(), node.network.is_saturated());
    node.writes.update_queue(|queue| {
        // Without saturation, a short batch is slow because of offline peers and not of the link.
        if is_saturated || byte_count > MAX_SHORT_BATCH_BYTES || latency < TARGET_SAVE_LATENCY {
            queue.adjust_window(byte_count, latency, records.is_empty());
        }
        queue.adjust_retry_budget(saved_ids.len(), latency, is_saturated);
    });
    records
}

async fn run_attempt(
    node: &Arc<Node>,
    holders: Arc<Holders>,
    ids: Vec<IdPrefix>,
    saved_ids: &mut BTreeSet<IdPrefix>,
) -> Result<(), StoreError> {
    let _permit = node.writes.attempt_permits.acquire().await;
    let batch = read_batch(node, ids).await?;
    let record_count = batch.ids.len();
    // A large body may be late because it is still being transmitted.
    let watched_id = batch.ids.first().copied().filter(|_| batch.is_short());
    let mut new_holder = Box::pin(wait_for_new_holder(node, holders.clone(), watched_id));
    let mut attempt = Attempt::start(node, &holders, batch);
    while saved_ids.len() < record_count {
        let receipts = tokio::select! {
            biased;
            receipts = attempt.receive_receipts() => receipts,
            () = &mut new_holder => None,
        };
        let Some(receipts) = receipts else { break };
        let saved_at = node.membership.get_network_time();
        let receipts = node
            .run_store_job(move |store| store.mark_saved(&receipts, saved_at).map(|()| receipts))
            .await?;
        node.writes.update_queue(|queue| {
            for receipt in &receipts {
                queue.notify_waiters(receipt);
                receipt.0.iter().for_each(|id| queue.release_record(id));
            }
        });
        saved_ids.extend(receipts.into_iter().flat_map(|(ids, _)| ids));
    }
    node.executor()
        .spawn_detached(recheck::schedule_rechecks(node.clone(), holders, attempt));
    Ok(())
}

/// Returns once a peer can acknowledge `id` that could not according to `holders`. An attempt that
/// waits for offline holders is then repeated before its timeout.
async fn wait_for_new_holder(node: &Node, holders: Arc<Holders>, id: Option<IdPrefix>) {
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
        sleep(HOLDER_REFRESH_INTERVAL).await;
        if !node.network.is_saturated()
            && let Ok(current) =
                Box::pin(node.membership.find_holders(id.address(), Freshness::Fresh)).await
            && !list_acknowledging_peers(&current).is_subset(&list_acknowledging_peers(&holders))
        {
            return;
        }
    }
}

/// Queues the whole outbox after the start and after failures: with exponential backoff, or
/// sooner when the neighborhood changes.
pub(super) async fn run_retry_loop(node: Arc<Node>) {
    let mut neighborhood = node.membership.watch_neighborhood();
    let mut interval = MIN_RETRY_INTERVAL;
    loop {
        let _ = neighborhood
            .wait_for(|current| current.neighbors.len() >= QUORUM_MACHINE_COUNT)
            .await;
        enqueue_outbox(&node).await;
        // The timeout covers an append that finishes after its request was cancelled.
        interval = match timeout(MAX_RETRY_INTERVAL, node.writes.retry_needed.notified()).await {
            Ok(()) => (2 * interval).min(MAX_RETRY_INTERVAL),
            Err(_) => MIN_RETRY_INTERVAL,
        };
        sleep(MIN_RETRY_INTERVAL).await;
        let _ = timeout(interval - MIN_RETRY_INTERVAL, neighborhood.changed()).await;
    }
}

async fn enqueue_outbox(node: &Node) {
    let mut cursor = None;
    loop {
        // Listing under the queue's lock cannot return a record that was saved and released.
        let listing = node.writes.wait_for_queue(|queue| {
            queue.has_capacity_for_retries().then(|| {
                let entries = node
                    .store
                    .list_pending_writes(cursor, RETRY_PAGE_RECORD_COUNT);
                for entry in &entries {
                    if queue.has_capacity_for_retries() {
                        queue.enqueue_retry(OutgoingRecord {
                            id: entry.id,
                            byte_count: Store::get_size_bound(entry),
                        });
                        cursor = Some(entry.id);
                    }
                }
                entries.len()
            })
        });
        if listing.await == 0 {
            return;
        }
        node.writes.queue_changed.notify_waiters();
    }
}
