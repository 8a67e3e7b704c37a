//! P2: every online peer gets every saved record of its slice. The slices cover the ring.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, ChunkState, PeerId, RecordId, Timestamp};

use super::timeline::{
    Interval, PeerTimeline, Timeline, count_distinct_machines, iter_items_in_range,
};
use super::{CONVERGENCE_DEADLINE, Inventory, Property, REQUIRED_MACHINE_COUNT, Report};

/// How long a peer may have been `syncing` or without a slice at the end of a truncated run.
const MAX_FINAL_STALL_TIME: Duration = Duration::from_secs(60);

/// A record is due at a peer that was online and covered its address throughout the last 10 minutes
/// or, before the deadline, since the load ended. Each peer needs one inventory by the deadline that
/// has all due records, and every inventory from the deadline on must have them.
pub(super) fn check_convergence(timeline: &Timeline, report: &mut Report) {
    let Some(load_ended_at) = timeline.load_ended_at else {
        return;
    };
    report.has_final_heal =
        timeline.is_partitioned_during(Interval::from_end(load_ended_at, Duration::from_secs(1)));
    let deadline = load_ended_at.saturating_add(CONVERGENCE_DEADLINE);
    let obtainable_records: Vec<_> = timeline
        .get_saved_records()
        .filter(|(id, ..)| is_copy_online(timeline, id))
        .map(|(id, _, save)| (*id, save.time))
        .collect();
    for (peer_id, peer) in &timeline.peers {
        let initial_violation_count = report.violations.len();
        let mut converged_at = None;
        let mut inventories = peer
            .inventories
            .iter()
            .filter(|(time, _)| *time >= load_ended_at)
            .peekable();
        while let Some(&(time, inventory)) = inventories.next() {
            let interval = Interval::new(
                load_ended_at.max(time.saturating_sub(CONVERGENCE_DEADLINE)),
                time,
            );
            if !peer.is_online_throughout(interval) {
                continue;
            }
            let missing_ids = find_missing_records(peer, inventory, &obtainable_records, interval);
            let elapsed = time.saturating_duration_since(load_ended_at);
            if missing_ids.is_empty() {
                converged_at.get_or_insert(time);
            } else if time >= deadline || inventories.peek().is_none() {
                let message = format!(
                    "peer {peer_id:?} lacks {} records of its slice after {elapsed:.0?}, such as {:?}",
                    missing_ids.len(),
                    missing_ids[0]
                );
                report.add_violation(Property::Convergence, time, message);
            }
            if time >= deadline
                && let Some(description) = describe_stall(peer, interval)
            {
                let message = format!("peer {peer_id:?} {description} after {elapsed:.0?}");
                report.add_violation(Property::Convergence, time, message);
            }
        }
        if let Some(time) = converged_at
            && peer.is_online_throughout(Interval::new(load_ended_at, time))
        {
            let elapsed = time.saturating_duration_since(load_ended_at);
            report.convergence_time = report.convergence_time.max(Some(elapsed));
            if time > deadline {
                let message = format!(
                    "peer {peer_id:?} was first seen with all its records after {elapsed:.0?}"
                );
                report.add_violation(Property::Convergence, time, message);
            }
        }
        let has_failed = report.violations.len() > initial_violation_count;
        if has_failed || peer.is_online_at_end() {
            let is_judged =
                has_failed || check_final_state(timeline, peer_id, &obtainable_records, report);
            report.add_case(Property::Convergence, *peer_id, is_judged);
        }
    }
}

/// Returns whether the peer's last inspection gives a verdict on its whole slice and all `records`.
/// It gives none if the peer is still catching up on something whose deadline has not passed.
fn check_final_state(
    timeline: &Timeline,
    peer_id: &PeerId,
    records: &[(RecordId, Timestamp)],
    report: &mut Report,
) -> bool {
    let peer = timeline.get_peer(peer_id);
    let Some(&(time, inventory)) = peer.inventories.last() else {
        return false;
    };
    let interval = Interval::new(time.saturating_sub(MAX_FINAL_STALL_TIME), time);
    if timeline.is_truncated
        && peer.is_online_throughout(interval)
        && let Some(description) = describe_stall(peer, interval)
    {
        let message = format!(
            "peer {peer_id:?} on {} {description} at the end, after over {MAX_FINAL_STALL_TIME:?}",
            peer.machine
        );
        report.add_violation(Property::Convergence, time, message);
        return true;
    }
    let instant = Interval::from_instant(time);
    peer.is_online_during(instant)
        && describe_stall(peer, instant).is_none()
        && find_missing_records(peer, inventory, records, instant).is_empty()
}

/// Describes a peer that has no slice, or is syncing one address, throughout `interval`.
fn describe_stall(peer: &PeerTimeline, interval: Interval) -> Option<String> {
    if (peer.slices.get_values(interval)).all(|slice| slice.range().is_empty()) {
        return Some("still has no slice".into());
    }
    let address = peer.find_address_always_in(ChunkState::Syncing, interval)?;
    Some(format!("is still syncing address {address:08x}"))
}

/// `records` are in ID order.
fn find_missing_records(
    peer: &PeerTimeline,
    inventory: &Inventory,
    records: &[(RecordId, Timestamp)],
    interval: Interval,
) -> Vec<RecordId> {
    let is_missing = |(id, saved_at): &&(RecordId, Timestamp)| {
        *saved_at <= interval.start
            && peer
                .get_states(id.address(), interval)
                .all(|state| state.is_some())
            && !inventory.valid_ids.contains(id)
    };
    let first_slice = peer.slices.get_values(interval).take(1);
    first_slice
        .flat_map(|slice| iter_items_in_range(records, slice.range(), |(id, _)| id.address()))
        .filter(is_missing)
        .map(|(id, _)| *id)
        .collect()
}

/// Whether the record ends online: in a slice, pending handoff, or at its author.
fn is_copy_online(timeline: &Timeline, id: &RecordId) -> bool {
    (timeline.get_final_copies(id).iter())
        .any(|peer_id| timeline.get_peer(peer_id).is_online_at_end())
}

fn get_final_state(peer: &PeerTimeline, address: Address) -> Option<ChunkState> {
    peer.get_states(address, Interval::from_instant(Timestamp::MAX))
        .next()?
}

/// Every address ends with online holders on 4 machines that acknowledge writes.
pub(super) fn check_coverage(timeline: &Timeline, report: &mut Report) {
    let final_slices = timeline.peers.values().flat_map(|peer| {
        peer.slices
            .get_values(Interval::from_instant(Timestamp::MAX))
    });
    // The number of holders decreases only at the end of a chunk.
    let addresses: BTreeSet<_> = final_slices
        .flat_map(|slice| slice.chunks())
        .map(|chunk| chunk.range.end())
        .chain([0])
        .collect();
    for address in addresses {
        let machine_count =
            count_distinct_machines(timeline.iter_possible_holders(address).filter(|peer| {
                get_final_state(peer, address) >= Some(ChunkState::Partial)
                    && peer.is_online_at_end()
            }));
        if machine_count < REQUIRED_MACHINE_COUNT {
            let time = timeline
                .events
                .last()
                .map(|event| event.time)
                .unwrap_or_default();
            let message =
                format!("address {address:08x} ends with holders on {machine_count} machines");
            return report.add_violation(Property::Coverage, time, message);
        }
    }
}
