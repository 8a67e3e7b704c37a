//! Copies stalled records to any peers that respond, while the author is cut off from most of a large ring.
//!
//! Look-ups and attempts then wait for one dead peer after another, so this uses no look-up and no holder.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use lumen_core::AddressRange;
use lumen_store::Store;
use tokio::time::sleep;

use super::dispatch::{RETRY_PAGE_RECORD_COUNT, run_attempt};
use super::eligibility::{accepts_temporary_records, has_enough_machines};
use super::grouping::{MAX_GROUP_BYTES, OutgoingRecord, split_by_size};
use super::timing::SLOW_SAVE_LATENCY;
use super::{REPLICA_COUNT, Writes};
use crate::membership::Holders;

/// A record is stalled if it lacks its copies at two consecutive checks.
const CHECK_INTERVAL: Duration = SLOW_SAVE_LATENCY;
/// One check lists about this many records at most.
const MAX_RECORD_COUNT: usize = 1 << 14;
const MAX_CONCURRENT_BATCH_COUNT: usize = 8;

pub(super) async fn run_minority_loop(writes: Arc<Writes>) {
    let mut previous = Vec::new();
    loop {
        if previous.is_empty() {
            (writes.wait_for_queue(|queue| (queue.get_record_count() > 0).then_some(()))).await;
        }
        sleep(CHECK_INTERVAL).await;
        let records = list_unreplicated_records(&writes);
        let is_stalled = records.iter().any(|it| previous.binary_search(it).is_ok());
        previous = records;
        if is_stalled
            && writes.membership.get_neighborhood().is_known
            && !writes.network.is_paused()
            && !writes.network.is_saturated()
            && writes.membership.is_in_minority().await
        {
            copy_to_responsive_peers(&writes).await;
        }
    }
}

/// The pending records that lack copies and that other peers would accept, in ID order.
fn list_unreplicated_records(writes: &Writes) -> Vec<OutgoingRecord> {
    let timestamp_limit = writes.membership.get_timestamp_limit();
    let (mut records, mut cursor) = (Vec::new(), None);
    while records.len() < MAX_RECORD_COUNT {
        let entries = (writes.store).list_pending_writes(cursor, RETRY_PAGE_RECORD_COUNT);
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

async fn copy_to_responsive_peers(writes: &Arc<Writes>) {
    let mut peers = writes.membership.find_responsive_peers().await;
    peers.retain(|peer| accepts_temporary_records(peer));
    if !has_enough_machines(writes, peers.iter().cloned()) {
        return;
    }
    let holders = &Holders {
        range: AddressRange::EMPTY,
        peers: Vec::new(),
    };
    let peers = &peers;
    let send_batch = |records: Vec<OutgoingRecord>| async move {
        let mut ids = Vec::from_iter(records.iter().map(|record| record.id));
        ids.retain(|id| writes.store.is_write_pending(id));
        if !ids.is_empty() {
            run_attempt(writes, holders, peers.clone(), ids).await;
        }
    };
    stream::iter(split_by_size(
        list_unreplicated_records(writes),
        MAX_GROUP_BYTES,
    ))
    .for_each_concurrent(MAX_CONCURRENT_BATCH_COUNT, send_batch)
    .await;
}
