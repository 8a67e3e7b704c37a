//! Applies the sizing rules to the live neighborhood and store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use lumen_core::{Address, AddressRange, ChunkState, PeerId, RING_LENGTH};
use lumen_store::{OWN_RECORD_OVERHEAD_BYTES, REPLICA_OVERHEAD_BYTES};
use tokio::time::{Instant, sleep, timeout};

use super::HANDOFF_MACHINE_COUNT;
use super::manager::SliceState;
use super::merge_progress::MergeLevel;
use super::observations::persist_observations;
use super::protocol::request_density;
use super::sizing::{
    MIN_WRITABLE_MACHINE_COUNT, SizingInput, Successor, compute_chunk_length, compute_grace_period,
    compute_reach, compute_repair_length, compute_repair_threshold, compute_required_length,
    round_outward,
};
use crate::membership::{MAX_REQUIRED_PEERS, Neighborhood, PeerRecord};
use crate::node::Node;
use crate::ranges::{iter_acknowledging_ranges, iter_complete_ranges, split_at_boundaries};

/// Coalesces bursts of neighborhood changes.
const MIN_RESIZE_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the slice is unsettled or catching up.
const MIN_UNSETTLED_RESIZE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while the slice has yet to reach its required or target length.
const UNSETTLED_RESIZE_INTERVAL: Duration = Duration::from_secs(1);
const SETTLED_RESIZE_INTERVAL: Duration = Duration::from_secs(15);
/// How long after a reach falls no history is withdrawn. Peers whose reaches fall at the same time
/// learn of each other within it.
const REACH_PROPAGATION_DELAY: Duration = Duration::from_secs(3);
const MIN_PERSISTENCE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the progress of the sizing timers that a crash loses.
const MAX_PERSISTENCE_INTERVAL: Duration = Duration::from_secs(600);
const DENSITY_SOURCE_COUNT: usize = 3;
const DENSITY_RETRY_INTERVAL: Duration = Duration::from_secs(5);
static NO_PEERS: BTreeSet<PeerId> = BTreeSet::new();

pub(super) async fn run_resizing_loop(node: Arc<Node>) {
    let mut neighborhood_changes = node.membership.watch_neighborhood();
    let mut resized_at: Option<Instant> = None;
    loop {
        update_reach(&node);
        let neighborhood = node.membership.get_neighborhood();
        let mut interval = SETTLED_RESIZE_INTERVAL;
        if neighborhood.is_known {
            if resized_at.is_none() {
                node.slice.lock_state().reach_reduced_at = Instant::now();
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
    update_reach(node);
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

fn update_reach(node: &Node) {
    let mut state = node.slice.lock_state();
    state.persisted.bytes_per_address = estimate_density(node, &state);
    let statistics = node.store.get_statistics();
    let own_bytes =
        statistics.own_record_bytes + statistics.own_record_count * OWN_RECORD_OVERHEAD_BYTES;
    let reach = if state.is_leaving {
        0
    } else {
        compute_reach(
            node.store.get_capacity_bytes(),
            own_bytes,
            state.persisted.bytes_per_address,
        )
    };
    if reach < state.reach {
        state.reach_reduced_at = Instant::now();
    }
    // Ignoring small increases keeps sampling noise from moving the end of the slice back and forth.
    if reach < state.reach || reach > state.reach + state.reach / 8 {
        state.reach = reach;
        node.slice.publish_slice(&state);
    }
}

/// Returns whether the slice is settled: neither waiting to grow nor to shrink.
fn resize_slice(node: &Node, neighborhood: &Neighborhood, elapsed: Duration) -> bool {
    let position = node.identity.peer_key.peer_id().position();
    let others: Vec<&PeerRecord> = neighborhood
        .neighbors
        .iter()
        .map(Arc::as_ref)
        .filter(|peer| peer.machine_id != node.config.machine_id)
        .collect();
    let known_length = match neighborhood.known_range {
        AddressRange::FULL => RING_LENGTH,
        range => range.end().wrapping_sub(position).into(),
    };
    let mut state = node.slice.lock_state();
    let (length, reach) = (state.persisted.length, state.reach);
    let compute_length = |machine_count: u8, excluded_ids: &BTreeSet<PeerId>| {
        let successors = (others.iter())
            .filter(|peer| !excluded_ids.contains(&peer.peer_id()))
            .map(|peer| create_successor(position, peer));
        compute_required_length(successors, machine_count, reach.min(known_length))
    };
    let replication = node.membership.replication();
    let mut required_length = compute_length(replication, &NO_PEERS);
    if required_length == known_length {
        // The true value lies beyond the known range, which is no reason to shrink.
        required_length = required_length.max(length.min(reach));
    }
    // The nearest machines cover an address whoever else does, because `can_withdraw` needs them.
    // Writes that lack a quorum do not wait for suspicions to expire.
    let failed_ids = get_credible_suspicions(node, neighborhood);
    let quorum_length = compute_length(MIN_WRITABLE_MACHINE_COUNT as u8, failed_ids);
    required_length = required_length.max(quorum_length);
    let own_range = state.range;
    let count_machines_outside_slice = |range: AddressRange| {
        range
            .subtract(own_range)
            .flat_map(|missing| count_acknowledging_machines(missing, neighborhood, failed_ids))
    };
    let threshold = compute_repair_threshold(replication);
    let repairable_range = AddressRange::new(position, compute_length(threshold, &NO_PEERS));
    let machine_counts = count_machines_outside_slice(repairable_range);
    let repair_length =
        compute_repair_length(position, machine_counts, threshold).max(quorum_length);
    let is_syncing = get_lowest_state(&state) == Some(ChunkState::Syncing);
    let machine_count = count_machines_outside_slice(round_outward(position, repair_length))
        .map(|(_, machine_count)| machine_count)
        .min();
    let grace_period = compute_grace_period(
        position,
        machine_count.unwrap_or(usize::MAX),
        neighborhood.is_partition_suspected,
    );
    let mut target_length = state.persisted.sizer.compute_target_length(SizingInput {
        elapsed,
        length,
        required_length,
        repair_length,
        reach,
        grace_period,
        is_syncing,
    });
    // Holders that joined during a partition do not suspect it. Without this peer among them, they
    // would confirm the absence of the other side's records.
    if neighborhood.is_partition_suspected && neighborhood.merged_rings.is_empty() {
        target_length = target_length.max(length.min(reach));
    }
    state.surplus_range = round_outward(position, target_length).complement();
    let slice = state.chunks.build_slice(state.range);
    // Until then, a reader would find these records at no holder.
    let is_uploaded_to_merged_ring = |range: AddressRange| {
        iter_acknowledging_ranges(slice.chunks())
            .flat_map(|held| held.intersect(range))
            .all(|held| {
                (state.merge_progress).has_reached_level(neighborhood, held, MergeLevel::Uploaded)
            })
    };
    let mut new_length = if state.running_deletion_count > 0 {
        length
    } else {
        length.max(target_length)
    };
    // A view of the maximum size never extends to the holders beyond it, so waiting for them would
    // keep the slice forever. Handoff still deletes nothing before they have confirmed it.
    let successor_count = (neighborhood.neighbors.iter())
        .filter(|peer| u64::from(peer.position().wrapping_sub(position)) < known_length)
        .count();
    let observable_range = if successor_count >= MAX_REQUIRED_PEERS {
        neighborhood.known_range
    } else {
        AddressRange::FULL
    };
    while new_length > target_length {
        let shorter_length = target_length.max(new_length - compute_chunk_length(new_length));
        let mut released = round_outward(position, new_length)
            .subtract(round_outward(position, shorter_length))
            .flat_map(|range| range.intersect(observable_range));
        if !released.all(|range| {
            is_uploaded_to_merged_ring(range) && can_withdraw(&state, position, range, &others)
        }) {
            break;
        }
        new_length = shorter_length;
    }
    node.slice.set_length(&mut state, new_length);
    node.slice.publish_slice(&state);
    node.slice.record_holder_set(&mut state);
    new_length == target_length && new_length >= repair_length
}

/// The suspected neighbors, unless overload or another ring's tombstones may be the cause.
fn get_credible_suspicions<'a>(
    node: &Node,
    neighborhood: &'a Neighborhood,
) -> &'a BTreeSet<PeerId> {
    let may_be_merging =
        neighborhood.is_partition_suspected || !neighborhood.merged_rings.is_empty();
    if may_be_merging || node.network.is_saturated() {
        &NO_PEERS
    } else {
        &neighborhood.suspected_ids
    }
}

fn create_successor(position: Address, peer: &PeerRecord) -> Successor<&str> {
    Successor {
        distance: peer.position().wrapping_sub(position),
        reach: peer.reach,
        machine: &peer.machine_id,
    }
}

/// Splits `range` into parts, each with the number of machines on which a neighbor outside
/// `failed_ids` acknowledges writes within its reach.
fn count_acknowledging_machines(
    range: AddressRange,
    neighborhood: &Neighborhood,
    failed_ids: &BTreeSet<PeerId>,
) -> Vec<(AddressRange, usize)> {
    let mut held_ranges = Vec::new();
    for peer in &neighborhood.neighbors {
        if failed_ids.contains(&peer.peer_id()) {
            continue;
        }
        let reachable_range = round_outward(peer.position(), peer.reach.min(RING_LENGTH));
        let parts = iter_acknowledging_ranges(peer.slice.chunks())
            .flat_map(|held| held.intersect(reachable_range))
            .filter(|held| held.overlaps(range));
        held_ranges.extend(parts.map(|held| (held, &peer.machine_id)));
    }
    let count_machines = |part: AddressRange| {
        let holders = held_ranges.iter().filter(|(held, _)| held.overlaps(part));
        let machine_ids = BTreeSet::from_iter(holders.map(|(_, machine_id)| machine_id));
        (part, machine_ids.len())
    };
    let parts = split_at_boundaries(range, held_ranges.iter().map(|(held, _)| *held));
    parts.into_iter().map(count_machines).collect()
}

/// A range whose history this store holds is withdrawn only once enough other machines are
/// complete there, or their successors would have no complete source. Only machines with a
/// stronger obligation count, so peers that shrink at the same time never count each other.
fn can_withdraw(
    state: &SliceState,
    position: Address,
    range: AddressRange,
    others: &[&PeerRecord],
) -> bool {
    // The distance from a peer to an address within its reach. A lower value obliges more.
    let compute_rank = |position: Address, reach: u64, address: Address| {
        let is_reachable = round_outward(position, reach.min(RING_LENGTH)).contains(address);
        if is_reachable {
            u64::from(address.wrapping_sub(position))
        } else {
            u64::MAX
        }
    };
    let is_held_by_others = |part: AddressRange| {
        let address = part.start();
        let own_rank = compute_rank(position, state.reach, address);
        let holders = others.iter().filter(|peer| {
            peer.slice.get_state_at(address) == Some(ChunkState::Complete)
                && compute_rank(peer.position(), peer.reach, address) < own_rank
        });
        holders
            .map(|peer| &peer.machine_id)
            .collect::<BTreeSet<_>>()
            .len()
            >= HANDOFF_MACHINE_COUNT
    };
    state.persisted.history.iter_range(range).all(|(held, _)| {
        let complete_ranges = others
            .iter()
            .flat_map(|peer| iter_complete_ranges(peer.slice.chunks()));
        state.reach_reduced_at.elapsed() >= REACH_PROPAGATION_DELAY
            && split_at_boundaries(held, complete_ranges)
                .into_iter()
                .all(is_held_by_others)
    })
}
