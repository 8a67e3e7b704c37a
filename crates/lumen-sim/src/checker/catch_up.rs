//! A range becomes `complete` only with every earlier saved record whose replicas are reachable.

use std::time::Duration;

use lumen_core::{PeerId, RecordId, Timestamp};

use super::admission::get_timestamp_limit_bounds;
use super::timeline::{
    INDEX_SAMPLING_INTERVAL, Interval, PeerTimeline, Timeline, count_distinct_machines,
    iter_items_in_range,
};
use super::{CONVERGENCE_DEADLINE, Observation, Property, REQUIRED_MACHINE_COUNT, Report};

/// The time in which the start of a peer, or a change of its slice or address, reaches its neighbors.
const ANNOUNCEMENT_TIME: Duration = Duration::from_secs(5);

pub(super) fn check_catch_ups(timeline: &Timeline, report: &mut Report) {
    let saved_records = Vec::from_iter(timeline.get_saved_records());
    for event in &timeline.events {
        let Observation::CaughtUp {
            peer_id,
            started_at,
            range,
            neighbor_ids,
            stored_ids,
        } = &event.observation
        else {
            continue;
        };
        let peer = timeline.get_peer(peer_id);
        let interval = Interval::new(*started_at, event.time);
        let missing_ids: Vec<_> =
            iter_items_in_range(&saved_records, *range, |(id, ..)| id.address())
                .filter(|(id, _, save)| {
                    save.time < *started_at && !stored_ids.contains(&id.prefix())
                })
                .map(|(id, ..)| *id)
                .collect();
        let is_partitioned = timeline.is_partitioned_during(interval);
        if !is_partitioned {
            report.catch_up_count += 1;
            report.incomplete_catch_up_count += u64::from(!missing_ids.is_empty());
        }
        // A side of a partition can consist of several rings that have no address of each other.
        let can_find_others = !is_partitioned
            && timeline.has_introducer(peer, Interval::from_instant(interval.start));
        // A peer that is complete without any neighbor must be a founder's image.
        let may_be_in_own_ring =
            !neighbor_ids.is_empty() || timeline.has_old_image_before(event.time);
        let is_in_ring = |id: &PeerId| {
            neighbor_ids.contains(id)
                || can_find_others
                    && !(may_be_in_own_ring
                        && peer.is_disconnected_from(timeline.get_peer(id), interval))
        };
        let due_id = (missing_ids.iter())
            .find(|id| is_record_obtainable(timeline, peer, id, interval, is_in_ring));
        let is_judged = missing_ids.is_empty() || due_id.is_some();
        report.add_case(Property::CatchUp, *peer_id, is_judged);
        if let Some(id) = due_id {
            let message = format!("peer {peer_id:?} completed {range:?} without record {id:?}");
            report.add_violation(Property::CatchUp, event.time, message);
        }
    }
}

/// A peer keeps every record of its slice unless its disk was lost or damaged. Otherwise a catch-up
/// could count a record as present that is about to be deleted.
pub(super) fn check_retention(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        if let Observation::IndexChanged {
            peer_id,
            removed_ids,
            ..
        } = &event.observation
            && let peer = timeline.get_peer(peer_id)
            && let interval = Interval::from_end(event.time, INDEX_SAMPLING_INTERVAL)
            && !peer.has_lost_data_during(Interval::new(Timestamp::MIN, event.time))
            && let Some(id) =
                (removed_ids.iter()).find(|id| peer.is_holder_throughout(id.address(), interval))
        {
            let message = format!("peer {peer_id:?} deleted record {id:?} of its slice");
            report.add_violation(Property::CatchUp, event.time, message);
        }
    }
}

/// Whether `peer` must accept the saved record `id`, and can reach enough of its copies throughout
/// `interval`: a write quorum, or one that has had 10 minutes to spread. A record with fewer copies
/// cannot be found without waiting for every dead holder. The speed of a link is irrelevant.
pub(super) fn is_record_obtainable(
    timeline: &Timeline,
    peer: &PeerTimeline,
    id: &RecordId,
    interval: Interval,
    is_in_ring: impl Fn(&PeerId) -> bool,
) -> bool {
    let record = &timeline.records[id];
    let count_reachable_machines = |peer_ids: &mut dyn Iterator<Item = &PeerId>, interval| {
        let holders = peer_ids
            .filter(|id| is_in_ring(id))
            .map(|id| timeline.get_peer(id));
        count_distinct_machines(holders.filter(|holder| {
            holder.is_holder_throughout(id.address(), interval)
                && holder.is_healthy_throughout(interval)
                && !timeline.are_separated(peer, holder, interval)
        }))
    };
    let since_write = Interval::new(record.submitted_at, interval.end);
    let mut copies = (record.save.iter().flat_map(|save| save.replica_ids))
        .filter(|replica_id| {
            !timeline
                .get_peer(replica_id)
                .has_lost_data_during(since_write)
        })
        .chain(timeline.iter_intact_copies(id, interval));
    let long_interval = interval.extend_backward(CONVERGENCE_DEADLINE);
    let mut old_copies = timeline.iter_intact_copies(id, long_interval);
    (count_reachable_machines(&mut copies, interval.extend_backward(ANNOUNCEMENT_TIME))
        >= REQUIRED_MACHINE_COUNT - 1
        || count_reachable_machines(&mut old_copies, long_interval) > 0)
        && !peer.has_lost_data_during(interval)
        && (record.verification.as_ref()).is_ok_and(|timestamp| {
            *timestamp <= get_timestamp_limit_bounds(timeline, peer, interval).start
        })
}
