//! A range becomes `complete` only with every earlier saved record whose replicas are reachable.

use std::time::Duration;

use lumen_core::{PeerId, RecordId};

use super::admission::get_admission_bounds;
use super::timeline::{Interval, PeerTimeline, Timeline, iter_items_in_range};
use super::{Observation, Property, Report};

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
        let is_in_ring = |id: &PeerId| !is_partitioned || neighbor_ids.contains(id);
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

/// Whether `peer` must admit the saved record `id`, and can reach all its replicas throughout
/// `interval`. A record with fewer copies cannot be found without waiting for every dead holder.
fn is_record_obtainable(
    timeline: &Timeline,
    peer: &PeerTimeline,
    id: &RecordId,
    interval: Interval,
    is_in_ring: impl Fn(&PeerId) -> bool,
) -> bool {
    let record = &timeline.records[id];
    let mut replica_ids = record.save.iter().flat_map(|save| save.replica_ids);
    replica_ids.all(|replica_id| {
        is_in_ring(replica_id)
            && is_replica_reachable(timeline, peer, timeline.get_peer(replica_id), id, interval)
    }) && !peer.has_lost_data_during(interval)
        && (record.verification.as_ref()).is_ok_and(|timestamp| {
            *timestamp <= get_admission_bounds(timeline, peer, interval).start
        })
}

/// Whether `replica` is an intact holder of `id`, in any chunk state, that `peer` can know and dial.
fn is_replica_reachable(
    timeline: &Timeline,
    peer: &PeerTimeline,
    replica: &PeerTimeline,
    id: &RecordId,
    interval: Interval,
) -> bool {
    let interval = Interval::new(
        interval.start.saturating_sub(ANNOUNCEMENT_TIME),
        interval.end,
    );
    let since_write = Interval::new(timeline.records[id].submitted_at, interval.end);
    replica.is_healthy_throughout(interval)
        && !replica.has_lost_data_during(since_write)
        && (replica.get_states(id.address(), interval)).all(|state| state.is_some())
        && !(timeline.get_partitions(interval)).any(|partition| partition.separates(peer, replica))
}
