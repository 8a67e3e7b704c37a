//! Applies [`placement`](crate::placement) to the live neighborhood and store.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use lumen_completeness::Event;
use lumen_core::{Address, AddressRange, ChunkState, MAX_RECORD_BYTES};
use tokio::time::{Instant, sleep, timeout};

use super::SliceManager;
use super::manager::SliceState;
use super::protocol::request_density;
use crate::membership::{Neighborhood, PeerRecord};
use crate::placement::{Snapshot, compute_max_slice_length, measure_length_through, round_outward};
use lumen_core::ranges::{iter_acknowledging_ranges, iter_complete_ranges};

/// Coalesces bursts of changes, and repeats the sizing while the slice has yet to reach its length.
/// A slice that is unsettled or catching up reacts 4 times as fast, and one under overload 4 times as slowly.
pub(super) const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const SETTLED_RESIZE_INTERVAL: Duration = Duration::from_secs(15);
/// How long after `max_slice_length` falls no range is withdrawn. Peers whose values fall at the
/// same time learn of each other within it.
const MAX_LENGTH_PROPAGATION_DELAY: Duration = Duration::from_secs(3);
/// The bytes that a restarted store is assumed to lack, per byte that it has.
const MISSING_BYTES_FACTOR: u64 = 4;
const MAX_CATCH_UP_STEP_COUNT: u64 = 32;
const DENSITY_SOURCE_COUNT: usize = 3;
/// Exceeds the intervals at which catch-up and gossip offer a missing record again.
pub(super) const ROOM_SHORTAGE_DURATION: Duration = Duration::from_mins(3);

pub(super) async fn run_resizing_loop(slice: Arc<SliceManager>) {
    let mut neighborhood_changes = slice.membership.watch_neighborhood();
    let mut resized_at: Option<Instant> = None;
    loop {
        update_max_slice_length(&slice);
        let neighborhood = slice.membership.get_neighborhood();
        let mut interval = SETTLED_RESIZE_INTERVAL;
        if neighborhood.is_known {
            if resized_at.is_none() {
                slice.lock_state().max_length_reduced_at = Instant::now();
            }
            let elapsed = resized_at
                .replace(Instant::now())
                .map_or(Duration::ZERO, |time| time.elapsed());
            let is_settled = resize_slice(&slice, &neighborhood, elapsed);
            if !is_settled {
                interval = UPDATE_INTERVAL;
            }
            let is_syncing = get_lowest_state(&slice.lock_state()) == Some(ChunkState::Syncing);
            let delay = if is_settled && !is_syncing {
                UPDATE_INTERVAL
            } else {
                UPDATE_INTERVAL / 4
            };
            let overload_delay = slice.network.get_overload_delay();
            sleep(overload_delay.map_or(delay, |_| 4 * UPDATE_INTERVAL)).await;
        } else {
            resized_at = None;
        }
        let _ = timeout(interval, neighborhood_changes.changed()).await;
    }
}

/// A complete peer renews its claims every 5 minutes, which also stores the sizing timers.
pub(super) async fn run_persistence_loop(slice: Arc<SliceManager>) {
    let mut is_failing = false;
    loop {
        slice.persistence_request.notified().await;
        let result = slice.persist_state().await;
        if let Err(error) = &result {
            if !is_failing {
                tracing::warn!(%error, "the slice state was not stored");
            }
            sleep(4 * UPDATE_INTERVAL).await;
            slice.persistence_request.notify_one();
        }
        is_failing = result.is_err();
        sleep(UPDATE_INTERVAL).await;
    }
}

/// Asks complete neighbors for the record density, which a peer cannot measure before it has caught up
/// or while it lacks room. Catch-up does not wait for the answer.
pub(super) async fn run_density_loop(slice: Arc<SliceManager>) {
    let _ = slice
        .watch_slice()
        .wait_for(|current| !current.range().is_empty())
        .await;
    let mut has_density = false;
    loop {
        has_density |= (iter_complete_ranges(slice.get_slice().chunks()).next()).is_some();
        if (!has_density || slice.has_room_shortage(ROOM_SHORTAGE_DURATION))
            && let Some(density) = fetch_density(&slice).await
        {
            has_density = true;
            raise_density(&mut slice.lock_state(), density);
            resize_now(&slice);
        }
        sleep(SETTLED_RESIZE_INTERVAL).await;
    }
}

/// Prefers neighbors with room, then connected ones, and then those with the largest sample.
async fn fetch_density(slice: &SliceManager) -> Option<f64> {
    let sum_complete_lengths = |peer: &PeerRecord| -> u64 {
        let ranges = iter_complete_ranges(peer.slice.chunks());
        ranges.map(|range| range.length()).sum()
    };
    let neighborhood = slice.membership.get_neighborhood();
    let neighbors = neighborhood.neighbors.iter();
    let mut sources = Vec::from_iter(neighbors.filter(|peer| sum_complete_lengths(peer) > 0));
    if sources.is_empty() {
        return None;
    }
    sources.sort_by_cached_key(|peer| {
        let needs_dial = !slice.network.is_connected(&peer.peer_id());
        let lacks_room = peer.allowance_bytes.is_some();
        (lacks_room, needs_dial, Reverse(sum_complete_lengths(peer)))
    });
    sources.truncate(DENSITY_SOURCE_COUNT);
    let requests = Vec::from_iter(
        sources
            .iter()
            .map(|peer| request_density(slice, peer).boxed()),
    );
    Some(select_ok(requests).await.ok()?.0)
}

fn raise_density(state: &mut SliceState, min_density: f64) {
    state.sizing.bytes_per_address = state.sizing.bytes_per_address.max(min_density);
}

impl SliceManager {
    /// Reports that missing records, among them those at `addresses`, exceed `room_bytes`. The slice then
    /// needs more than its stored bytes plus `room_bytes`, whatever the neighbors' density is.
    pub fn report_room_shortage(&self, addresses: &[Address], room_bytes: u64) {
        let mut state = self.lock_state();
        let range = state.completeness.range();
        if !self.store.has_disk_failed() && addresses.iter().any(|it| range.contains(*it)) {
            let min_bytes = self.store.estimate_range_bytes(range) + room_bytes as f64;
            raise_density(&mut state, min_bytes / range.length() as f64);
            state.room_shortage_at = Some(Instant::now());
        }
    }

    /// Whether the slice lacks records, and one of them did not fit within the last `max_age`.
    pub fn has_room_shortage(&self, max_age: Duration) -> bool {
        let state = self.lock_state();
        (state.room_shortage_at).is_some_and(|time| time.elapsed() < max_age)
            && !has_all_records(&state)
    }
}

/// Applies a changed density or `is_leaving` without waiting for the resizing loop.
pub(super) fn resize_now(slice: &SliceManager) {
    update_max_slice_length(slice);
    let neighborhood = slice.membership.get_neighborhood();
    if neighborhood.is_known {
        resize_slice(slice, &neighborhood, Duration::ZERO);
    }
}

/// The disk bytes per address. An incomplete slice gives only a lower bound, so it can raise the
/// previous estimate but not lower it. A complete one lowers it only beyond its sampling error, or a
/// slice with few records would grow over the dense range that it has just withdrawn.
pub(super) fn estimate_density(slice: &SliceManager, state: &SliceState) -> f64 {
    let range = state.completeness.range();
    let record_count = slice.store.get_index().count_range(range) as f64;
    let stored_bytes = slice.store.estimate_range_bytes(range);
    let max_bytes = if record_count > 0.0 {
        // Three standard deviations of a Poisson count.
        stored_bytes * (record_count.sqrt() + 1.5).powi(2) / record_count
    } else {
        // The same bound for a count of 0, which shows no record size.
        stored_bytes + 2.25 * MAX_RECORD_BYTES as f64
    };
    let [density, max_density] =
        [stored_bytes, max_bytes].map(|bytes| bytes / range.length().max(1) as f64);
    match has_all_records(state) {
        true => state.sizing.bytes_per_address.clamp(density, max_density),
        false => density.max(state.sizing.bytes_per_address),
    }
}

/// A range that has declined records is still advertised as `complete`, but not reported so.
fn has_all_records(state: &SliceState) -> bool {
    let slice = state.completeness.build_reported_slice();
    slice.get_lowest_state(state.completeness.range()) == Some(ChunkState::Complete)
}

fn get_lowest_state(state: &SliceState) -> Option<ChunkState> {
    state
        .completeness
        .build_slice()
        .get_lowest_state(state.completeness.range())
}

fn update_max_slice_length(slice: &SliceManager) {
    let mut state = slice.lock_state();
    state.sizing.bytes_per_address = estimate_density(slice, &state);
    // With 0, the neighbors' placement does not count this peer as a holder.
    let max_slice_length = if state.is_leaving || slice.store.has_disk_failed() {
        0
    } else {
        // Rounding can lengthen a slice by a quarter, to 7/8 of the unreserved bytes.
        compute_max_slice_length(
            slice.store.get_capacity_bytes(),
            slice.store.estimate_permanent_bytes() + slice.store.get_headroom_bytes() / 7 * 8,
            state.sizing.bytes_per_address,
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
        slice.publish_slice(&state);
    }
}

/// How many addresses of `range` catch-up may fetch at a time; `None` for all. A peer that fills up
/// can shrink only if others are complete. If none are, each spends its room on the nearest addresses.
fn compute_catch_up_length(
    slice: &SliceManager,
    state: &SliceState,
    snapshot: &Snapshot,
    range: AddressRange,
) -> Option<u64> {
    if snapshot.slice.get_lowest_state(range) > Some(ChunkState::Syncing) {
        return None;
    }
    let missing_bytes = MISSING_BYTES_FACTOR * slice.store.estimate_range_bytes(range) as u64;
    let room_bytes = slice.store.get_bulk_room_bytes();
    let lacks_room =
        (state.room_shortage_at).is_some_and(|time| time.elapsed() < ROOM_SHORTAGE_DURATION);
    if room_bytes >= missing_bytes || !(lacks_room || snapshot.awaits_complete_holders(range)) {
        return None;
    }
    // A check that fails for lack of room would cancel those of the `Partial` ranges.
    if lacks_room
        && (snapshot.slice.chunks().iter()).any(|chunk| chunk.state == ChunkState::Partial)
    {
        return Some(0);
    }
    let step_count = (room_bytes * MAX_CATCH_UP_STEP_COUNT / missing_bytes).max(1);
    Some(step_count * range.length().div_ceil(MAX_CATCH_UP_STEP_COUNT))
}

/// Returns whether the slice is settled: neither waiting to grow nor to shrink.
fn resize_slice(slice: &SliceManager, neighborhood: &Neighborhood, elapsed: Duration) -> bool {
    let mut state = slice.lock_state();
    if state.is_sized && state.max_slice_length == 0 && !state.is_leaving {
        // A failed disk cannot store a withdrawal, and readers find its replicas by the slice.
        slice.apply_event(&mut state, Event::Tick);
        return false;
    }
    let position = slice.identity.peer_key.peer_id().position();
    let owned_range = AddressRange::new(position, state.sizing.length);
    let stored_ranges = state.completeness.iter_stored_ranges(owned_range);
    let stored_length = stored_ranges
        .map(|range| measure_length_through(position, range))
        .max();
    let snapshot = Snapshot {
        position,
        stored_length: stored_length.unwrap_or(0),
        machine_id: &slice.config.machine_id,
        replication: slice.membership.replication(),
        neighborhood,
        is_saturated: slice.network.is_saturated(),
        slice: &state.completeness.build_slice(),
        length: state.sizing.length,
        max_slice_length: state.max_slice_length,
    };
    let mut target = snapshot.compute_target(&mut state.sizing.sizer, elapsed);
    let room_length = slice.store.get_bulk_room_bytes() as f64 / state.sizing.bytes_per_address;
    let relief_length = snapshot.compute_relief_length(room_length as u64);
    target.length = target.length.max(relief_length);
    state.surplus_range = round_outward(snapshot.position, target.length).complement();
    // Otherwise the successors could lack a source of old records, or of the acknowledged writes.
    let has_other_sources = |range: AddressRange| {
        let acknowledging_ranges = iter_acknowledging_ranges(snapshot.slice.chunks())
            .flat_map(|held| held.intersect(range));
        let mut held_ranges = state
            .completeness
            .iter_stored_ranges(range)
            .chain(acknowledging_ranges);
        held_ranges.all(|held| {
            state.max_length_reduced_at.elapsed() >= MAX_LENGTH_PROPAGATION_DELAY
                && snapshot.is_held_by_others(held)
        })
    };
    // If both rings of a merge are full, no upload succeeds until a handoff within a ring frees room.
    let is_full = slice.store.get_bulk_room_bytes() < MAX_RECORD_BYTES as u64;
    let is_in_own_ring =
        |peer: &PeerRecord| !state.completeness.may_be_from_other_ring(peer.peer_id());
    let can_withdraw = |range| {
        (state.completeness.is_uploaded(range)
            || is_full && snapshot.is_held_by_peers(range, is_in_own_ring))
            && has_other_sources(range)
    };
    let mut new_length = snapshot.compute_next_length(target.length, can_withdraw);
    if state.running_deletion_count > 0 {
        new_length = new_length.min(snapshot.length);
    }
    let old_range = state.completeness.range();
    let max_slice_length = snapshot.max_slice_length.max(relief_length);
    let extended = Snapshot {
        max_slice_length,
        ..snapshot
    };
    let new_range = extended.compute_range(new_length, |range| {
        state.is_sized && !old_range.overlaps(range) || can_withdraw(range)
    });
    let catch_up_length = compute_catch_up_length(slice, &state, &snapshot, new_range);
    slice.apply_event(&mut state, Event::CatchUpLimited(catch_up_length));
    if state.running_deletion_count == 0 || old_range.contains_range(new_range) {
        slice.set_range(&mut state, new_length, new_range);
    }
    slice.apply_event(&mut state, Event::Tick);
    new_length == target.length && new_length >= target.repair_length
}
