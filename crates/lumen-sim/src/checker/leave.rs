//! `leave` succeeds only once 4 other machines have confirmed every record of the peer.

use std::time::Duration;

use super::timeline::{Interval, Timeline, count_distinct_machines};
use super::{Observation, Property, REQUIRED_MACHINE_COUNT, Report};

/// A handoff that began this long before a `leave` or a deletion may supply its confirmations.
pub(super) const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(60);

/// A machine counts if it was reachable during the `leave`, and had an intact copy then or at its end.
/// [`check_inspections`](super::durability::check_inspections) judges the replicas that the peer
/// has deleted.
pub(super) fn check_departures(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::Left {
            peer_id,
            started_at,
            copies,
        } = &event.observation
        else {
            continue;
        };
        report.leave_count += 1;
        report.add_case(Property::Leave, *peer_id, true);
        let peer = timeline.get_peer(peer_id);
        let interval = Interval::new(*started_at, event.time).extend_backward(MAX_CONFIRMATION_AGE);
        let underreplicated = copies.iter().find_map(|(id, durable_peer_ids)| {
            let former_copies = (timeline.get_indexed_copies(id).iter())
                .filter(|(other_id, indexed)| {
                    let other = timeline.get_peer(other_id);
                    // An index entry can outlive its copy. Damage before `interval` excuses nothing.
                    let earlier = Interval::new(indexed.start.min(interval.start), interval.start);
                    indexed.overlaps(interval)
                        && (other.has_lost_data_during(interval)
                            || !other.has_lost_data_during(earlier))
                })
                .map(|(other_id, _)| other_id);
            let others = (durable_peer_ids.iter().chain(former_copies))
                .map(|other_id| timeline.get_peer(other_id))
                .filter(|other| {
                    other.machine != peer.machine
                        && other.is_online_during(interval)
                        && !timeline.are_separated_throughout(peer, other, interval)
                });
            let machine_count = count_distinct_machines(others);
            (machine_count < REQUIRED_MACHINE_COUNT).then_some((id, machine_count))
        });
        if let Some((id, machine_count)) = underreplicated {
            let message = format!(
                "peer {peer_id:?} left while record {id:?} was on {machine_count} other reachable machines"
            );
            report.add_violation(Property::Leave, event.time, message);
        }
    }
}
