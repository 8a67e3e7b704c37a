//! Applies [`placement`](crate::placement) to the live neighborhood and store.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use lumen_core::{AddressRange, ChunkState};
use lumen_store::{OWN_RECORD_OVERHEAD_BYTES, REPLICA_OVERHEAD_BYTES};
use tokio::time::{Instant, sleep, timeout};

use super::manager::SliceState;
use super::merge_progress::MergeLevel;
use super::observations::persist_observations;
use super::protocol::request_density;
use crate::membership::Neighborhood;
use crate::node::Node;
use crate::placement::{Snapshot, compute_max_slice_length, round_outward};
use lumen_core::ranges::{iter_acknowledging_ranges, iter_complete_ranges};

/// Coalesces bursts of neighborhood changes.
const MIN_RESIZE_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the slice is unsettled or catching up.
const MIN_UNSETTLED_RESIZE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while the slice has yet to reach its required or target length.
const UNSETTLED_RESIZE_INTERVAL: Duration = Duration::from_secs(1);
const SETTLED_RESIZE_INTERVAL: Duration = Duration::from_secs(15);
/// How long after `max_slice_length` falls no history is withdrawn. Peers whose values fall at the
/// same time learn of each other within it.
const MAX_LENGTH_PROPAGATION_DELAY: Duration = Duration::from_secs(3);
const MIN_PERSISTENCE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the progress of the sizing timers that a crash loses.
const MAX_PERSISTENCE_INTERVAL: Duration = Duration::from_secs(600);
const DENSITY_SOURCE_COUNT: usize = 3;
const DENSITY_RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) async fn run_resizing_loop(node: Arc<Node>) {
    let mut neighborhood_changes = node.membership.watch_neighborhood();
    let mut resized_at: Option<Instant> = None;
    loop {
        update_max_slice_length(&node);
        let neighborhood = node.membership.get_neighborhood();
        let mut interval = SETTLED_RESIZE_INTERVAL;
        if neighborhood.is_known {
            if resized_at.is_none() {
                node.slice.lock_state().max_length_reduced_at = Instant::now();
            }
            let elapsed = resized_at
                .replace(Instant::now())
                .map_or(Duration::ZERO, |time| time.elapsed());
            let is_settled = resize_slice(&node, &neighborhood, elapsed);
            if !is_settled {
                interval = UNSETTLED_RESIZE_INTERVAL;
            }
            let is_syncing =
                get_lowest_state(&node.slice.lock_state()) == Some(ChunkState::Syncing);
            let delay = if is_settled && !is_syncing {
                MIN_RESIZE_INTERVAL
            } else {
                MIN_UNSETTLED_RESIZE_INTERVAL
            };
            sleep(delay).await;
        } else {
            resized_at = None;
        }
        let _ = timeout(interval, neighborhood_changes.changed()).await;
    }
}

pub(super) async fn run_persistence_loop(node: Arc<Node>) {
    let mut stored_times = node.slice.lock_state().observations.times.clone();
    loop {
        let _ = timeout(
            MAX_PERSISTENCE_INTERVAL,
            node.slice.persistence_request.notified(),
        )
        .await;
        if let Err(error) = node.slice.persist_state(&node.environment).await {
            tracing::warn!(%error, "the slice state was not stored");
        }
        let times = node.slice.lock_state().observations.times.clone();
        if times != stored_times {
            match persist_observations(&node.environment, times.clone()).await {
                Ok(()) => stored_times = times,
                Err(error) => tracing::warn!(%error, "the holder observations were not stored"),
            }
        }
        sleep(MIN_PERSISTENCE_INTERVAL).await;
    }
}

/// Asks complete neighbors for the record density, which a peer cannot measure before it has
/// caught up. Catch-up does not wait for the answer; the slice shrinks if it exceeds the quota.
pub(super) async fn fetch_initial_density(node: Arc<Node>) {
    let _ = node
        .slice
        .watch_slice()
        .wait_for(|slice| !slice.range().is_empty())
        .await;
    while iter_complete_ranges(node.slice.get_slice().chunks())
        .next()
        .is_none()
    {
        let neighborhood = node.membership.get_neighborhood();
        let complete = neighborhood
            .neighbors
            .iter()
            .filter(|peer| iter_complete_ranges(peer.slice.chunks()).next().is_some());
        let mut sources: Vec<_> = complete.collect();
        sources.sort_by_cached_key(|peer| !node.network.is_connected(&peer.peer_id()));
        let requests: Vec<_> = sources
            .iter()
            .take(DENSITY_SOURCE_COUNT)
            .map(|peer| request_density(&node, peer).boxed())
            .collect();
        if !requests.is_empty()
            && let Ok((density, _)) = select_ok(requests).await
        {
            node.slice.lock_state().persisted.bytes_per_address = density;
            return resize_now(&node);
        }
        sleep(DENSITY_RETRY_INTERVAL).await;
    }
}

/// Applies a changed density or `is_leaving` without waiting for the resizing loop.
pub(super) fn resize_now(node: &Node) {
    update_max_slice_length(node);
    let neighborhood = node.membership.get_neighborhood();
    if neighborhood.is_known {
        resize_slice(node, &neighborhood, Duration::ZERO);
    }
}

/// The disk bytes per address. An incomplete slice gives only a lower bound, so it can raise the
/// previous estimate but not lower it.
pub(super) fn estimate_density(node: &Node, state: &SliceState) -> f64 {
    let statistics = node.store.get_statistics();
    let bytes_per_record =
        statistics.record_bytes / statistics.record_count.max(1) + REPLICA_OVERHEAD_BYTES;
    let record_count = node.store.get_index().count_range(state.range) as u64;
    let density = (record_count * bytes_per_record) as f64 / state.range.length().max(1) as f64;
    match get_lowest_state(state) {
        Some(ChunkState::Complete) => density,
        _ => density.max(state.persisted.bytes_per_address),
    }
}

fn get_lowest_state(state: &SliceState) -> Option<ChunkState> {
    state
        .chunks
        .build_slice(state.range)
        .get_lowest_state(state.range)
}

fn update_max_slice_length(node: &Node) {
    let mut state = node.slice.lock_state();
    state.persisted.bytes_per_address = estimate_density(node, &state);
    let statistics = node.store.get_statistics();
    let own_bytes =
        statistics.own_record_bytes + statistics.own_record_count * OWN_RECORD_OVERHEAD_BYTES;
    let max_slice_length = if state.is_leaving {
        0
    } else {
        compute_max_slice_length(
            node.store.get_capacity_bytes(),
            own_bytes,
            state.persisted.bytes_per_address,
        )
    };
    if max_slice_length < state.max_slice_length {
        state.max_length_reduced_at = Instant::now();
    }
    // Ignoring small increases keeps sampling noise from moving the end of the slice back and forth.
    if max_slice_length < state.max_slice_length
        || max_slice_length > state.max_slice_length + state.max_slice_length / 8
    {
        state.max_slice_length = max_slice_length;
        node.slice.publish_slice(&state);
    }
}

/// Returns whether the slice is settled: neither waiting to grow nor to shrink.
fn resize_slice(node: &Node, neighborhood: &Neighborhood, elapsed: Duration) -> bool {
    let mut state = node.slice.lock_state();
    let snapshot = Snapshot {
        position: node.identity.peer_key.peer_id().position(),
        machine_id: &node.config.machine_id,
        replication: node.membership.replication(),
        neighborhood,
        is_saturated: node.network.is_saturated(),
        slice: &state.chunks.build_slice(state.range),
        length: state.persisted.length,
        max_slice_length: state.max_slice_length,
    };
    let target = snapshot.compute_target(&mut state.persisted.sizer, elapsed);
    state.surplus_range = round_outward(snapshot.position, target.length).complement();
    // Until then, a reader would find these records at no holder.
    let is_uploaded_to_merged_ring = |range: AddressRange| {
        iter_acknowledging_ranges(snapshot.slice.chunks())
            .flat_map(|held| held.intersect(range))
            .all(|held| {
                (state.merge_progress).has_reached_level(neighborhood, held, MergeLevel::Uploaded)
            })
    };
    // Without a complete holder of the history, the successors would have no source.
    let has_other_sources = |range: AddressRange| {
        state.persisted.history.iter_range(range).all(|(held, _)| {
            state.max_length_reduced_at.elapsed() >= MAX_LENGTH_PROPAGATION_DELAY
                && snapshot.is_held_by_others(held)
        })
    };
    let mut new_length = snapshot.compute_next_length(target.length, |range| {
        is_uploaded_to_merged_ring(range) && has_other_sources(range)
    });
    if state.running_deletion_count > 0 {
        new_length = new_length.min(snapshot.length);
    }
    node.slice.set_length(&mut state, new_length);
    node.slice.publish_slice(&state);
    node.slice.record_holder_set(&mut state);
    new_length == target.length && new_length >= target.repair_length
}
