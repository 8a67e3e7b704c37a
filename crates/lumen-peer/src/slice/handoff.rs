//! Moves replicas outside the slice to their present holders, then deletes them.
//!
//! What is pending follows from the index and the slice alone, so a restart cannot orphan a record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, ChunkState, IdPrefix, RING_LENGTH, Timestamp};
use lumen_store::{Origin, Store, StoreError};
use lumen_sync::{IndexEntry, RegionIndex};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::resizing::resize_now;
use crate::membership::{Freshness, PeerRecord};
use crate::node::Node;
use crate::placement::HANDOFF_MACHINE_COUNT;
use crate::replication::{RoundKind, run_round};
use lumen_completeness::Version;
use lumen_core::RingMap;

const HANDOFF_INTERVAL: Duration = Duration::from_secs(20);
/// Lets a withdrawal reach the neighbors, and coalesces slice changes, before a pass starts.
const SETTLING_DELAY: Duration = Duration::from_secs(1);
/// The parts of the ring that are handed off side by side. A peer of a small cut-off group holds
/// replicas for the whole ring, which nobody else can read until they are delivered.
const CONCURRENT_ARC_COUNT: u64 = 8;
const MAX_BATCH_RECORD_COUNT: usize = 16_384;
const LEAVE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What remains before a peer can leave. Both counts are zero once it can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaveProgress {
    /// Own records that are not yet saved.
    pub pending_write_count: u64,
    /// Replicas that 4 other machines have not yet confirmed. Until the slice is withdrawn, saved
    /// own records count too.
    pub pending_handoff_count: u64,
}

pub(crate) async fn run_handoff_loop(node: Arc<Node>) {
    let mut slice_changes = node.slice.watch_slice();
    loop {
        let _ = timeout(HANDOFF_INTERVAL, slice_changes.changed()).await;
        sleep(SETTLING_DELAY).await;
        let (is_sized, version, outside) = {
            let state = node.slice.lock_state();
            (
                state.is_sized,
                state.completeness.get_version(),
                state.completeness.range().complement(),
            )
        };
        if is_sized
            && node.membership.get_neighborhood().is_known
            && node.store.get_index().count_range(outside) > 0
        {
            let arc_length = RING_LENGTH / CONCURRENT_ARC_COUNT;
            let arcs = (0..CONCURRENT_ARC_COUNT)
                .map(|index| AddressRange::new((index * arc_length) as u32, arc_length));
            let ranges = arcs.flat_map(|arc| arc.intersect(outside));
            join_all(ranges.map(|range| hand_off_range(&node, range, version))).await;
        }
    }
}

/// A replica beyond `admission_limit` would fail the round of its whole batch.
fn is_deliverable_replica(entry: &IndexEntry, admission_limit: Timestamp) -> bool {
    Store::get_origin(entry) == Origin::Replica && entry.timestamp <= admission_limit
}

/// Makes one pass over `remaining`, which does not wrap and was outside the slice at `version`.
async fn hand_off_range(node: &Arc<Node>, mut remaining: AddressRange, version: Version) {
    while !node
        .slice
        .lock_state()
        .completeness
        .has_grown_since(version)
    {
        let index = node.store.get_index();
        let admission_limit = node.membership.get_admission_limit();
        let list_replicas = move || {
            let replicas = index
                .iter_range(remaining)
                .filter(|entry| is_deliverable_replica(entry, admission_limit));
            replicas.take(MAX_BATCH_RECORD_COUNT).collect()
        };
        let mut entries: Vec<IndexEntry> = node.executor().run_compute_job(list_replicas).await;
        let Some(first_address) = entries.first().map(|entry| entry.id.address()) else {
            return;
        };
        let holders = node
            .membership
            .find_holders(first_address, Freshness::Fresh)
            .await
            .ok();
        let holder_range = holders
            .as_ref()
            .map_or(AddressRange::EMPTY, |holders| holders.range);
        let batch_length = 1 + entries[1..]
            .iter()
            .take_while(|entry| holder_range.contains(entry.id.address()))
            .count();
        entries.truncate(batch_length);
        let last_address = entries[batch_length - 1].id.address();
        if let Some(holders) = holders {
            let range =
                AddressRange::new(first_address, u64::from(last_address - first_address) + 1);
            let confirmed_ids =
                collect_confirmations(node, range, entries, holders.peers.clone()).await;
            if let Err(error) = delete_replicas(node, confirmed_ids, version).await {
                tracing::warn!(%error, "handed-off records were not deleted");
            }
        }
        let passed_length = u64::from(last_address - remaining.start()) + 1;
        remaining = AddressRange::new(
            last_address.wrapping_add(1),
            remaining.length() - passed_length,
        );
    }
}

/// Offers `entries` to one holder after another, and returns those that enough machines confirmed.
/// Holders that are not complete receive the records too, but their confirmations do not count.
async fn collect_confirmations(
    node: &Arc<Node>,
    range: AddressRange,
    mut entries: Vec<IndexEntry>,
    mut holders: Vec<Arc<PeerRecord>>,
) -> Vec<IdPrefix> {
    holders.retain(|peer| peer.peer_id() != node.identity.peer_key.peer_id());
    node.environment.with_rng(|rng| holders.shuffle(rng));
    holders.sort_by_cached_key(|peer| !node.network.is_connected(&peer.peer_id()));
    let mut confirming_machines: RingMap<BTreeSet<Arc<str>>> = RingMap::default();
    confirming_machines.insert(range, BTreeSet::new());
    let mut confirmed_ids = Vec::new();
    let mut delivered_ranges = Vec::new();
    for peer in holders {
        let peer_range = peer.slice.range();
        let offered: Vec<_> = entries
            .iter()
            .copied()
            .filter(|entry| peer_range.contains(entry.id.address()))
            .collect();
        if offered.is_empty() {
            continue;
        }
        let mut snapshot = RegionIndex::default();
        snapshot.insert_batch(&offered);
        let Ok(outcome) = run_round(
            &node.replication,
            &peer,
            range,
            RoundKind::Handoff(snapshot),
        )
        .await
        else {
            continue;
        };
        if !outcome.declined_ids.is_empty() {
            continue;
        }
        let counted = outcome.remote_chunks.iter().filter(|chunk| {
            chunk.state == ChunkState::Complete && peer.machine_id != node.config.machine_id
        });
        for confirmed_range in counted.flat_map(|chunk| chunk.range.intersect(peer_range)) {
            delivered_ranges.extend(confirmed_range.intersect(range));
            confirming_machines.update_range(confirmed_range, |machines| {
                machines.insert(peer.machine_id.clone());
            });
        }
        let is_confirmed = |entry: &mut IndexEntry| {
            confirming_machines
                .get(entry.id.address())
                .is_some_and(|machines| machines.len() >= HANDOFF_MACHINE_COUNT)
        };
        confirmed_ids.extend(entries.extract_if(.., is_confirmed).map(|entry| entry.id));
    }
    let undelivered_ranges = &mut node.slice.lock_state().undelivered_ranges;
    for delivered_range in delivered_ranges {
        undelivered_ranges.remove(delivered_range);
    }
    confirmed_ids
}

/// Deletes nothing if the slice grew after `version`: this peer may then have confirmed the same
/// records to a peer that it relies on.
async fn delete_replicas(
    node: &Node,
    ids: Vec<IdPrefix>,
    version: Version,
) -> Result<(), StoreError> {
    if ids.is_empty() {
        return Ok(());
    }
    // After a crash, the stored history must not claim a range whose records are gone.
    node.slice.persist_state().await?;
    {
        let mut state = node.slice.lock_state();
        if state.completeness.has_grown_since(version) {
            return Ok(());
        }
        state.running_deletion_count += 1;
    }
    let result = node
        .run_store_job(move |store| store.delete_records(&ids))
        .await;
    node.slice.lock_state().running_deletion_count -= 1;
    let deleted_count = result?;
    tracing::debug!(deleted_count, "handed off");
    Ok(())
}

/// Restores the slice unless the departure finished, also if the caller cancels it.
struct Departure<'a> {
    node: &'a Node,
    is_finished: bool,
}

impl Drop for Departure<'_> {
    fn drop(&mut self) {
        if !self.is_finished {
            let mut state = self.node.slice.lock_state();
            state.is_leaving = false;
            state.sizing.sizer = Default::default();
            drop(state);
            resize_now(&self.node.slice);
        }
    }
}

/// Advertises a reach of 0, so that the neighbors grow and the whole slice is handed off.
pub(crate) async fn leave_network(node: &Arc<Node>, timeout: Duration) -> LeaveProgress {
    let started_at = Instant::now();
    let mut departure = Departure {
        node,
        is_finished: false,
    };
    loop {
        node.slice.lock_state().is_leaving = true;
        resize_now(&node.slice);
        let is_withdrawn = {
            let state = node.slice.lock_state();
            state.is_sized && state.completeness.range().is_empty()
        };
        let statistics = node.store.get_statistics();
        // Only the withdrawal shows that other holders of the own records still exist.
        let retained_count = if is_withdrawn {
            statistics.own_record_count
        } else {
            statistics.pending_write_count
        };
        let progress = LeaveProgress {
            pending_write_count: statistics.pending_write_count,
            pending_handoff_count: statistics.record_count - retained_count,
        };
        departure.is_finished = progress == LeaveProgress::default();
        if departure.is_finished || started_at.elapsed() >= timeout {
            return progress;
        }
        sleep(LEAVE_POLL_INTERVAL).await;
    }
}
