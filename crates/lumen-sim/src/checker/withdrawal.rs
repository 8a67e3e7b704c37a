//! A range keeps a complete holder, and a replica is deleted only after complete holders have it.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::ranges::iter_complete_ranges;
use lumen_core::{Address, ChunkState, Timestamp};

use super::absence::is_revert_bound_exceeded;
use super::timeline::{
    Interval, MAX_SAMPLING_DELAY, PeerTimeline, Timeline, count_distinct_machines,
};
use super::{Observation, Property, REQUIRED_MACHINE_COUNT, Report};

/// For this long, a peer may still count on a holder that has failed.
const MAX_VIEW_AGE: Duration = Duration::from_secs(60);
/// How long a holder with a full disk tries to catch up before it confirms handoffs without that.
const MIN_BLOCKED_DURATION: Duration = Duration::from_mins(3);
/// How long a confirmation counts.
const MAX_CONFIRMATION_SECONDS: u64 = 300;

/// Whether, at a time in the last 5 minutes of `interval`, `peer` had held `address` for
/// [`MIN_BLOCKED_DURATION`] with a disk that the test had made full, and was online and `partial` there.
fn was_blocked(peer: &PeerTimeline, address: Address, interval: Interval) -> bool {
    let has_limited_space = |interval| peer.limited_space.get_values(interval).any(|it| *it);
    let is_blocked_at = |time| {
        let instant = Interval::from_instant(time);
        let blocked_interval = instant.extend_backward(MIN_BLOCKED_DURATION);
        has_limited_space(Interval::from_instant(blocked_interval.start))
            && has_limited_space(instant)
            && (peer.get_states(address, blocked_interval)).all(|it| it.is_some())
            && peer.is_online_throughout(instant)
            && (peer.get_states(address, instant)).all(|it| it == Some(ChunkState::Partial))
    };
    let times = (0..=MAX_CONFIRMATION_SECONDS)
        .map(|seconds| interval.end.saturating_sub(Duration::from_secs(seconds)));
    has_limited_space(interval)
        && (times.take_while(|time| *time >= interval.start)).any(is_blocked_at)
}

/// Whether other peers saw `address` as complete at some time in `interval`. A complete holder that
/// has refused a record reports `partial` only to its users, and so does one that cannot catch up.
fn was_complete(peer: &PeerTimeline, address: Address, interval: Interval) -> bool {
    let past = Interval::new(Timestamp::MIN, interval.start);
    let earlier_state = (peer.get_states(address, past))
        .filter(|state| *state != Some(ChunkState::Partial))
        .last();
    peer.is_online_during(interval)
        && (earlier_state
            .into_iter()
            .chain(peer.get_states(address, interval)))
        .any(|state| state == Some(ChunkState::Complete))
        || was_blocked(peer, address, interval)
}

/// Holders on 4 other machines were complete between a replica's withdrawal and its deletion.
pub(super) fn check_confirmations(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::DeletionInspected { peer_id, id, .. } = &event.observation else {
            continue;
        };
        let (peer, address) = (timeline.get_peer(peer_id), id.address());
        let sampling_interval = Interval::from_end(event.time, MAX_SAMPLING_DELAY);
        if peer.has_lost_data_during(Interval::new(Timestamp::MIN, event.time))
            || !peer.is_online_throughout(sampling_interval)
        {
            continue;
        }
        let withdrawn_at = peer.find_withdrawal_time(address, sampling_interval.start);
        let interval = Interval::new(withdrawn_at, event.time);
        let holders = (timeline.iter_possible_holders(address)).filter(|other| {
            other.machine != peer.machine && was_complete(other, address, interval)
        });
        let machine_count = count_distinct_machines(holders);
        if machine_count < REQUIRED_MACHINE_COUNT {
            let message = format!(
                "peer {peer_id:?} deleted record {id:?} with complete holders on {machine_count} other machines"
            );
            report.add_violation(Property::Durability, event.time, message);
        }
    }
}

/// The complete holders of an address do not all withdraw it.
pub(super) fn check_withdrawals(timeline: &Timeline, report: &mut Report) {
    let mut slices = BTreeMap::new();
    for event in &timeline.events {
        let Observation::SliceChanged { peer_id, slice } = &event.observation else {
            continue;
        };
        let Some(previous_slice) = slices.insert(peer_id, slice) else {
            continue;
        };
        let interval = Interval::from_end(event.time, MAX_VIEW_AGE);
        let have_all_withdrawn = |address: &Address| {
            let instant = Interval::from_instant(event.time);
            (timeline.iter_possible_holders(*address))
                .filter(|peer| was_complete(peer, *address, interval))
                .all(|peer| {
                    peer.iter_offline_times(interval).next().is_none()
                        && peer.get_states(*address, instant).last() == Some(None)
                })
        };
        let mut addresses = iter_complete_ranges(previous_slice.chunks())
            .flat_map(|range| range.subtract(slice.range()))
            .map(|range| range.start());
        if !timeline.is_truncated
            && timeline
                .get_peer(peer_id)
                .is_online_throughout(Interval::from_end(event.time, MAX_SAMPLING_DELAY))
            && let Some(address) = addresses.find(have_all_withdrawn)
            && !is_revert_bound_exceeded(timeline, address, event.time)
        {
            let message =
                format!("peer {peer_id:?} withdrew {address:08x} as its last complete holder");
            report.add_violation(Property::Coverage, event.time, message);
        }
    }
}
