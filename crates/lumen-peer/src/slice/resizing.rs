//! Applies [`placement`](crate::placement) to the live neighborhood and store.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use lumen_core::ranges::{iter_complete_ranges, merge_ranges};
use lumen_core::{Address, AddressRange, ChunkState, MAX_RECORD_BYTES, Problem, RING_LENGTH};
use lumen_net::{sleep_aligned, sleep_until_tick};
use tokio::time::{Instant, sleep_until};

use super::SliceManager;
use super::manager::SliceState;
use super::protocol::request_density;
use crate::membership::{Neighborhood, PeerRecord};
use crate::neighborhood_changes::has_relevant_change;
use crate::placement::{
    NeighborhoodSnapshot, compute_covering_length, compute_max_slice_length, may_need_relief,
    round_outward,
};

/// Coalesces bursts of changes, and repeats the sizing while the slice has yet to reach its length.
/// A slice that is unsettled or catching up reacts 4 times as fast, and one under overload 4 times as slowly.
pub(super) const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const SETTLED_RESIZE_INTERVAL: Duration = Duration::from_secs(16);
/// How long after `max_slice_length` falls no range is withdrawn. Peers whose values fall at the
/// same time learn of each other within it.
const MAX_LENGTH_PROPAGATION_DELAY: Duration = Duration::from_secs(3);
/// How long catch-up omits a range that is withdrawn as soon as its votes are handed over.
const MAX_WITHDRAWAL_WAIT: Duration = Duration::from_mins(1);
/// How long after a heal catch-up omits what the slice has gained without a quorum. The returning
/// holders appear meanwhile, and the slice usually shrinks again.
const HEAL_SETTLING_DELAY: Duration = Duration::from_secs(3);
/// The headroom usually lets the nearest holders catch up within this time.
const DEADLOCK_TIMEOUT: Duration = Duration::from_mins(3);
/// The bytes that a restarted store is assumed to lack, per byte that it has.
const MISSING_BYTES_FACTOR: u64 = 4;
const MAX_CATCH_UP_STEP_COUNT: u64 = 32;
const DENSITY_SOURCE_COUNT: usize = 3;
/// Exceeds the intervals at which catch-up and gossip offer a missing record again.
pub(crate) const ROOM_SHORTAGE_DURATION: Duration = Duration::from_mins(3);

/// What a sizing leaves to do.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SizingState {
    /// The slice is waiting to grow or to shrink.
    Unsettled,
    Settled,
    /// Like `Settled`, and only the peers within this range or full ones can soon change that.
    Sufficient(AddressRange),
}

pub(super) async fn run_resizing_loop(slice: Arc<SliceManager>) {
    let mut neighborhood_changes = slice.services.membership.watch_neighborhood();
    let mut history_changes = slice.services.voting.watch_changes();
    let mut resized_at: Option<Instant> = None;
    loop {
        update_max_slice_length(&slice);
        let neighborhood = slice.services.membership.get_neighborhood();
        let (mut interval, mut next_resize_at) = (SETTLED_RESIZE_INTERVAL, Instant::now());
        let mut sizing_state = SizingState::Unsettled;
        if neighborhood.is_known {
            if resized_at.is_none() {
                slice.lock_state().max_length_reduced_at = Instant::now();
            }
            let elapsed = resized_at
                .replace(Instant::now())
                .map_or(Duration::ZERO, |time| time.elapsed());
            sizing_state = resize_slice(&slice, &neighborhood, elapsed);
            let is_settled = sizing_state != SizingState::Unsettled;
            if !is_settled {
                interval = UPDATE_INTERVAL;
            }
            let is_syncing =
                !(slice.lock_state().table.list_ranges(ChunkState::Syncing)).is_empty();
            let delay = if is_settled && !is_syncing {
                UPDATE_INTERVAL
            } else {
                UPDATE_INTERVAL / 4
            };
            let overload_delay = slice.services.network.get_overload_delay();
            next_resize_at += overload_delay.map_or(delay, |_| 4 * UPDATE_INTERVAL);
        } else {
            resized_at = None;
        }
        let is_relevant = |current: &Arc<Neighborhood>| match sizing_state {
            SizingState::Sufficient(range) => has_relevant_change(&neighborhood, current, |peer| {
                range.contains(peer.position()) || may_need_relief(peer)
            }),
            _ => !Arc::ptr_eq(&neighborhood, current),
        };
        tokio::select! {
            biased;
            _ = neighborhood_changes.wait_for(is_relevant) => {}
            _ = history_changes.changed() => {}
            () = sleep_until_tick(interval) => {}
        }
        sleep_until(next_resize_at).await;
        history_changes.mark_unchanged();
    }
}

/// Asks complete neighbors for the record density, which a peer cannot measure before it has caught up
/// or while it lacks room. Catch-up does not wait for the answer.
pub(super) async fn run_density_loop(slice: Arc<SliceManager>) {
    let _ = (slice
        .services
        .membership
        .watch_neighborhood()
        .wait_for(|it| it.is_known))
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
        sleep_aligned(SETTLED_RESIZE_INTERVAL).await;
    }
}

/// Prefers neighbors with room, then connected ones, and then those with the largest sample.
async fn fetch_density(slice: &SliceManager) -> Option<f64> {
    let sum_complete_lengths = |peer: &PeerRecord| -> u64 {
        let ranges = iter_complete_ranges(peer.slice.chunks());
        ranges.map(|range| range.length()).sum()
    };
    let neighborhood = slice.services.membership.get_neighborhood();
    let neighbors = neighborhood.neighbors.iter();
    let mut sources = Vec::from_iter(neighbors.filter(|peer| sum_complete_lengths(peer) > 0));
    if sources.is_empty() {
        return None;
    }
    sources.sort_by_cached_key(|peer| {
        let needs_dial = !slice.services.network.is_connected(&peer.peer_id());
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
    state.persisted.sizing.bytes_per_address =
        state.persisted.sizing.bytes_per_address.max(min_density);
}

impl SliceManager {
    /// Reports that missing records, among them those at `addresses`, exceed `room_bytes`. The slice then
    /// needs more than its stored bytes plus `room_bytes`, whatever the neighbors' density is.
    pub fn report_room_shortage(&self, addresses: &[Address], room_bytes: u64) {
        let mut state = self.lock_state();
        let range = state.table.range();
        if !self.services.store.has_disk_failed() && addresses.iter().any(|it| range.contains(*it))
        {
            let min_bytes = self.services.store.estimate_range_bytes(range) + room_bytes as f64;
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

    pub fn find_problem(&self) -> Option<Problem> {
        let message = "This peer lacks records of its slice, because they do not fit its quota or disk. \
            It shortens the slice once 4 other machines hold the rest. If this lasts, raise \
            `--disk-quota`, free disk space or add peers.";
        (self.has_room_shortage(ROOM_SHORTAGE_DURATION))
            .then(|| Problem::new("slice_too_large", message.to_owned()))
    }
}

/// Applies a changed density or `is_leaving` without waiting for the resizing loop.
pub(super) fn resize_now(slice: &SliceManager) {
    update_max_slice_length(slice);
    let neighborhood = slice.services.membership.get_neighborhood();
    if neighborhood.is_known {
        resize_slice(slice, &neighborhood, Duration::ZERO);
    }
}

/// The disk bytes per address. An incomplete slice gives only a lower bound, so it can raise the
/// previous estimate but not lower it. A complete one lowers it only beyond its sampling error, or a
/// slice with few records would grow over the dense range that it has just withdrawn.
pub(super) fn estimate_density(slice: &SliceManager, state: &SliceState) -> f64 {
    let range = state.table.range();
    let record_count = slice.services.store.get_index().count_range(range) as f64;
    let stored_bytes = slice.services.store.estimate_range_bytes(range);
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
        true => state
            .persisted
            .sizing
            .bytes_per_address
            .clamp(density, max_density),
        false => density.max(state.persisted.sizing.bytes_per_address),
    }
}

/// A range that has declined records is still advertised as `complete`, but not reported so.
fn has_all_records(state: &SliceState) -> bool {
    let slice = state.table.build_reported_slice();
    slice.get_lowest_state(state.table.range()) == Some(ChunkState::Complete)
}

/// An empty store that has been complete may have lost records, unless it has caught up since its latest reset.
pub(super) fn has_nothing_to_hand_off(slice: &SliceManager, state: &SliceState) -> bool {
    slice.services.store.get_index().is_empty()
        && (state.persisted.sizing.stored_length == 0 || state.table.has_been_complete())
}

fn update_max_slice_length(slice: &SliceManager) {
    let mut state = slice.lock_state();
    state.persisted.sizing.bytes_per_address = estimate_density(slice, &state);
    // With 0, the neighbors' placement does not count this peer as a holder.
    let max_slice_length = if state.is_leaving || slice.services.store.has_disk_failed() {
        0
    } else if state.needs_successors {
        // The same for placement, but the peer returns with its records, so it can stay a voter.
        1
    } else {
        // Rounding can lengthen a slice by a quarter, to 7/8 of the unreserved bytes.
        compute_max_slice_length(
            slice.services.store.get_capacity_bytes(),
            slice.services.store.estimate_permanent_bytes()
                + slice.services.store.get_headroom_bytes() / 7 * 8,
            state.persisted.sizing.bytes_per_address,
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
        slice.publish_slice(&mut state);
    }
}

/// The ranges that catch-up omits until nearer ones are done. A peer that fills up can shrink
/// only if others are complete. If none are, each spends its room on the nearest addresses.
fn list_ranges_beyond_room(
    slice: &SliceManager,
    state: &SliceState,
    snapshot: &NeighborhoodSnapshot,
) -> Vec<AddressRange> {
    let (range, position) = (state.table.range(), snapshot.position);
    let unfetched_ranges = state.table.list_unfetched_ranges();
    let get_offset = |part: &AddressRange| match part.contains(position) {
        true => 0,
        false => u64::from(part.start().wrapping_sub(position)),
    };
    let Some(first_offset) = unfetched_ranges.iter().map(get_offset).min() else {
        return Vec::new();
    };
    let missing_bytes =
        MISSING_BYTES_FACTOR * slice.services.store.estimate_range_bytes(range) as u64;
    let room_bytes = slice.services.store.get_bulk_room_bytes();
    let lacks_room =
        (state.room_shortage_at).is_some_and(|time| time.elapsed() < ROOM_SHORTAGE_DURATION);
    if room_bytes >= missing_bytes || !(lacks_room || snapshot.awaits_complete_holders(range)) {
        return Vec::new();
    }
    let step_count = (room_bytes * MAX_CATCH_UP_STEP_COUNT / missing_bytes).max(1);
    let step_length = step_count * range.length().div_ceil(MAX_CATCH_UP_STEP_COUNT);
    let end_offset = (first_offset + 1).next_multiple_of(step_length);
    let allowed_range = AddressRange::new(position, end_offset.min(RING_LENGTH));
    (unfetched_ranges
        .iter()
        .flat_map(|part| part.subtract(allowed_range)))
    .collect()
}

/// If no holder has the room to catch up, none can confirm a handoff, which is what makes room. After
/// [`DEADLOCK_TIMEOUT`], this peer is lagging where it was complete before its restart, as it would be without one.
fn end_catch_up_deadlock(
    slice: &SliceManager,
    state: &mut SliceState,
    snapshot: &NeighborhoodSnapshot,
) {
    let is_blocked = slice.services.store.get_bulk_room_bytes() < MAX_RECORD_BYTES as u64
        && (state.room_shortage_at).is_some_and(|time| time.elapsed() < ROOM_SHORTAGE_DURATION)
        && !state.table.list_unfetched_ranges().is_empty()
        && snapshot.awaits_complete_holders(state.table.range());
    state.blocked_since = is_blocked.then(|| state.blocked_since.unwrap_or_else(Instant::now));
    if (state.blocked_since).is_some_and(|time| time.elapsed() >= DEADLOCK_TIMEOUT) {
        (state.table).promote_as_lagging(round_outward(snapshot.position, snapshot.stored_length));
    }
}

fn resize_slice(
    slice: &SliceManager,
    neighborhood: &Neighborhood,
    elapsed: Duration,
) -> SizingState {
    let state = &mut *slice.lock_state();
    if state.persisted.is_lone_founder && !neighborhood.neighbors.is_empty() {
        state.persisted.is_lone_founder = false;
        slice.persistence_request.notify_one();
    }
    state.is_sized = true;
    if (state.max_slice_length == 0 || state.needs_successors) && !state.is_leaving {
        // A failed disk cannot store a withdrawal, and readers find its replicas by the slice.
        slice.publish_slice(state);
        return SizingState::Unsettled;
    }
    let sizing = &mut state.persisted.sizing;
    let snapshot = NeighborhoodSnapshot {
        position: slice.get_position(),
        machine_id: &slice.services.config.machine_id,
        replication: slice.services.membership.replication(),
        neighborhood,
        is_saturated: slice.services.network.is_saturated(),
        has_recent_recovery: slice.services.voting.has_recent_recovery(),
        slice: &state.table.build_slice(),
        length: sizing.length,
        stored_length: sizing.stored_length,
        max_slice_length: state.max_slice_length,
    };
    let mut target = snapshot.compute_target(&mut sizing.sizer, elapsed);
    let room_length = slice.services.store.get_bulk_room_bytes() as f64 / sizing.bytes_per_address;
    let relief_length = snapshot.compute_relief_length(room_length as u64);
    target.length = target.length.max(relief_length);
    state.target_range = round_outward(snapshot.position, target.voting_length.max(relief_length));
    state.essential_range = round_outward(
        snapshot.position,
        target.essential_length.max(relief_length),
    );
    let snapshot = NeighborhoodSnapshot {
        max_slice_length: snapshot.max_slice_length.max(relief_length),
        ..snapshot
    };
    let (length, range, due_range) = plan_range(slice, state, &snapshot, target.length);
    slice.set_range(state, length, range);
    end_catch_up_deadlock(slice, state, &snapshot);
    state.postponed_ranges = list_ranges_beyond_room(slice, state, &snapshot);
    if state.persisted.sizing.sizer.has_grown && state.table.is_any_quorum_missing() {
        state.quorum_missed_at = Some(Instant::now());
    }
    if (state.quorum_missed_at).is_some_and(|time| time.elapsed() < HEAL_SETTLING_DELAY) {
        let stored_range = round_outward(snapshot.position, snapshot.stored_length);
        let partial_ranges = state.table.list_ranges(ChunkState::Partial);
        (state.postponed_ranges).extend(
            partial_ranges
                .iter()
                .flat_map(|it| it.subtract(stored_range)),
        );
    }
    if due_range.contains_range(state.table.range()) {
        state.withdrawal_due_at = None;
    } else if (state.withdrawal_due_at.get_or_insert_with(Instant::now)).elapsed()
        < MAX_WITHDRAWAL_WAIT
    {
        state.postponed_ranges.push(due_range.complement());
    }
    slice.publish_slice(state);
    if state.persisted.sizing.length != target.length || target.is_growth_pending {
        SizingState::Unsettled
    } else if target.is_sufficient && state.withdrawal_due_at.is_none() && has_all_records(state) {
        SizingState::Sufficient(state.table.range())
    } else {
        SizingState::Settled
    }
}

/// The length and the range that the slice can have now, on its way to `target_length`, and the range
/// that it will have once its votes are handed over.
fn plan_range(
    slice: &SliceManager,
    state: &SliceState,
    snapshot: &NeighborhoodSnapshot,
    target_length: u64,
) -> (u64, AddressRange, AddressRange) {
    let mut source_ranges = Vec::new();
    if !(state.is_leaving && has_nothing_to_hand_off(slice, state)) {
        source_ranges.push(round_outward(snapshot.position, snapshot.stored_length));
        source_ranges.extend(iter_complete_ranges(snapshot.slice.chunks()));
    }
    let source_ranges = merge_ranges(
        source_ranges
            .iter()
            .flat_map(|it| it.intersect(snapshot.slice.range())),
    );
    let is_source = |range| source_ranges.iter().any(|it| it.overlaps(range));
    let has_other_sources = |range| {
        (source_ranges.iter().flat_map(|it| it.intersect(range)))
            .all(|it| snapshot.is_held_by_others(it))
    };
    let due_length = snapshot.compute_next_length(target_length, has_other_sources);
    let due_range = snapshot.compute_range(due_length, has_other_sources);
    if due_range.contains_range(snapshot.slice.range()) {
        return (due_length, due_range, due_range);
    }
    let named_ranges = slice.services.voting.list_named_ranges();
    let is_propagated = state.max_length_reduced_at.elapsed() >= MAX_LENGTH_PROPAGATION_DELAY;
    let can_withdraw = |range| {
        (is_propagated || !is_source(range))
            && !named_ranges.iter().any(|it| it.overlaps(range))
            && has_other_sources(range)
    };
    // A range beyond the largest view is exempt from `can_withdraw`, but not from the voter histories.
    let length = (snapshot.compute_next_length(due_length, can_withdraw))
        .max(compute_covering_length(snapshot.position, &named_ranges));
    (
        length,
        snapshot.compute_range(length, can_withdraw),
        due_range,
    )
}
