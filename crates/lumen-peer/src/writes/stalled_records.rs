//! Copies the records that have lacked their copies for long to any peers that respond.
//!
//! After a partition, look-ups and attempts wait for one dead peer after another, and under saturation
//! also for the load controller. So this uses no look-up, no holder and no permit.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use lumen_core::{AddressRange, IdPrefix};
use lumen_net::{RetryClass, align_deadline, sleep_aligned};
use lumen_store::Store;
use rand::seq::IndexedRandom;
use tokio::time::{sleep_until, timeout};

use super::Writes;
use super::dispatch::{RETRY_PAGE_RECORD_COUNT, run_attempt};
use super::eligibility::{has_enough_machines, retain_temporary_holders};
use super::grouping::{OutgoingRecord, choose_batch_size, split_by_size};
use super::timing::{SLOW_SAVE_LATENCY, TARGET_SAVE_LATENCY};
use crate::membership::{Holders, PeerRecord};
use crate::placement::REPLICA_COUNT;

const CHECK_INTERVAL: Duration = SLOW_SAVE_LATENCY;
/// A neighbor counts as responsive for this long after its latest datagram.
const MAX_SILENCE: Duration = Duration::from_secs(6);
/// The number of neighbors that are pinged if too few are responsive.
const PING_COUNT: usize = 12;
/// One check lists about this many records at most.
const MAX_RECORD_COUNT: usize = 1 << 14;
const MAX_CONCURRENT_BATCH_COUNT: usize = 8;

/// Copies the records of recent requests at their deadlines.
pub(super) async fn run_deadline_loop(writes: Arc<Writes>) {
    let deadlines = &writes.copy_deadlines;
    loop {
        let deadline = loop {
            let changed = writes.queue_changed.notified();
            match deadlines.get_next_deadline() {
                Some(deadline) => break deadline,
                None => changed.await,
            }
        };
        sleep_until(align_deadline(deadline)).await;
        let is_overloaded = writes.services.network.load().is_overloaded();
        let records = deadlines.take_due_records(is_overloaded, |id| lacks_copies(&writes, id));
        if !records.is_empty() && is_online(&writes) {
            let task_writes = writes.clone();
            (writes.services.executor())
                .spawn_detached(async move { copy_records(&task_writes, records).await });
        }
    }
}

/// Copies any other record that lacks its copies at two consecutive checks, if at most half of the
/// known peers respond.
pub(super) async fn run_minority_loop(writes: Arc<Writes>) {
    let mut previous = Vec::new();
    loop {
        if previous.is_empty() {
            (writes.wait_for_queue(|queue| (queue.get_record_count() > 0).then_some(()))).await;
        }
        sleep_aligned(CHECK_INTERVAL - lumen_net::TICK / 2).await;
        let mut records = list_unreplicated_records(&writes);
        let scheduled_ids = writes.copy_deadlines.list_ids();
        records.retain(|record| !scheduled_ids.contains(&record.id));
        let is_stalled = records.iter().any(|it| previous.binary_search(it).is_ok());
        previous = records;
        if is_stalled
            && is_online(&writes)
            && !writes.services.network.is_saturated()
            && writes.services.membership.is_in_minority().await
        {
            copy_records(&writes, list_unreplicated_records(&writes)).await;
        }
    }
}

pub(super) fn is_online(writes: &Writes) -> bool {
    writes.services.membership.get_neighborhood().is_known && !writes.services.network.is_paused()
}

fn lacks_copies(writes: &Writes, id: &IdPrefix) -> bool {
    writes.services.store.is_write_pending(id)
        && writes.queue.lock().copies.get_replicas(id).len() < REPLICA_COUNT
}

/// The pending records that lack copies and that other peers would accept, in ID order.
fn list_unreplicated_records(writes: &Writes) -> Vec<OutgoingRecord> {
    let timestamp_limit = writes.services.membership.get_timestamp_limit();
    let (mut records, mut cursor) = (Vec::new(), None);
    while records.len() < MAX_RECORD_COUNT {
        let entries = (writes.services.store).list_pending_writes(cursor, RETRY_PAGE_RECORD_COUNT);
        let Some(last_entry) = entries.last() else {
            break;
        };
        cursor = Some(last_entry.id);
        let copies = &writes.queue.lock().copies;
        let entries = entries.iter().filter(|entry| {
            let (id, timestamp) = (entry.id, entry.timestamp);
            timestamp <= timestamp_limit && copies.get_replicas(&id).len() < REPLICA_COUNT
        });
        records.extend(entries.map(|entry| OutgoingRecord {
            id: entry.id,
            byte_count: Store::get_size_bound(entry),
        }));
    }
    records
}

/// The peers to copy to. The neighbors that have just sent a datagram are first, and cost no ping.
async fn find_recipients(writes: &Writes) -> Vec<Arc<PeerRecord>> {
    let mut peers = writes
        .services
        .membership
        .get_neighborhood()
        .neighbors
        .clone();
    let get_arrival_time =
        |peer: &PeerRecord| writes.services.network.get_arrival_time(&peer.peer_id());
    let are_responsive = |peers: &[Arc<PeerRecord>]| {
        let responsive = (peers.iter())
            .filter(|peer| get_arrival_time(peer).is_some_and(|it| it.elapsed() <= MAX_SILENCE));
        has_enough_machines(&writes.services, responsive.cloned())
    };
    if !are_responsive(&peers) {
        let sample = (writes.services.environment)
            .with_rng(|rng| Vec::from_iter(peers.sample(rng, PING_COUNT)));
        let pings = join_all(
            sample
                .into_iter()
                .map(|it| writes.services.membership.ping_peer(it)),
        );
        let _ = timeout(TARGET_SAVE_LATENCY, pings).await;
    }
    if !are_responsive(&peers) && !writes.services.network.is_saturated() {
        return writes.services.membership.find_responsive_peers().await;
    }
    let load = writes.services.network.load();
    peers.sort_by_cached_key(|peer| {
        let is_busy = load.is_peer_busy(&peer.peer_id());
        (is_busy, Reverse(get_arrival_time(peer)))
    });
    peers
}

async fn copy_records(writes: &Arc<Writes>, records: Vec<OutgoingRecord>) {
    let mut peers = find_recipients(writes).await;
    retain_temporary_holders(&mut peers);
    if !has_enough_machines(&writes.services, peers.iter().cloned()) {
        return;
    }
    let holders = &Holders {
        range: AddressRange::EMPTY,
        peers: Vec::new(),
    };
    let peers = &peers;
    let send_batch = |records: Vec<OutgoingRecord>| async move {
        let mut ids = Vec::from_iter(records.iter().map(|record| record.id));
        ids.retain(|id| lacks_copies(writes, id));
        if !ids.is_empty() {
            // An admitted record must get its copies, so an empty budget holds back only other retries.
            (writes.services.network.load()).try_retry(RetryClass::Foreground, REPLICA_COUNT);
            run_attempt(writes, holders, peers.clone(), ids).await;
        }
    };
    let max_batch_bytes = choose_batch_size(&records);
    stream::iter(split_by_size(records, max_batch_bytes))
        .for_each_concurrent(MAX_CONCURRENT_BATCH_COUNT, send_batch)
        .await;
}
