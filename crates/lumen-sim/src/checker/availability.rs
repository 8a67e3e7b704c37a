//! A1: a write reaches 4 machines with or without a quorum, so that refusing all work does not pass.

use std::collections::BTreeSet;

use lumen_core::{PeerId, RecordId, Timestamp};

use super::admission::get_timestamp_limit_bounds;
use super::recovery::RECOVERY_DEADLINE;
use super::timeline::{Interval, PeerTimeline, Timeline, count_distinct_machines};
use super::{Observation, Property, REQUIRED_MACHINE_COUNT, Report, WriteOutcome};

/// The share of the writes that admission control may refuse, or that a fault may delay.
const MAX_FAILED_PERCENT: u64 = 1;

/// A write of a valid record that every peer must accept.
pub(super) struct AdmissibleWrite<'a> {
    pub id: RecordId,
    pub author_id: PeerId,
    author: &'a PeerTimeline<'a>,
    pub interval: Interval,
    pub outcome: &'a WriteOutcome,
}

pub(super) fn get_admissible_writes<'a>(
    timeline: &'a Timeline,
) -> impl Iterator<Item = AdmissibleWrite<'a>> {
    timeline.events.iter().filter_map(|event| {
        let Observation::Write {
            peer_id,
            started_at,
            record,
            outcome,
        } = &event.observation
        else {
            return None;
        };
        let (id, author) = (
            RecordId::from_record_bytes(record),
            timeline.get_peer(peer_id),
        );
        let timestamp = *timeline.records[&id].verification.as_ref().ok()?;
        // A clock that is set back before the verdict can make P4 require the refusal.
        let decided_at = match outcome {
            WriteOutcome::Refused(_) => event.time,
            _ => *started_at,
        };
        let bounds =
            get_timestamp_limit_bounds(timeline, author, Interval::new(*started_at, decided_at));
        (timestamp <= bounds.start && *outcome != WriteOutcome::Canceled).then_some(
            AdmissibleWrite {
                id,
                author_id: *peer_id,
                author,
                interval: Interval::new(*started_at, event.time),
                outcome,
            },
        )
    })
}

/// A write whose author reaches 3 other machines with room lists them within its timeout.
pub(super) fn check_replication(timeline: &Timeline, report: &mut Report) {
    let mut failed_writes = Vec::new();
    for write in get_admissible_writes(timeline) {
        let is_judged = is_author_usable(timeline, &write)
            && stays_admissible(timeline, &write)
            && are_replicas_reachable(timeline, &write);
        report.add_case(Property::Availability, write.author_id, is_judged);
        report.replicable_write_count += u64::from(is_judged);
        match write.outcome {
            _ if !is_judged => {}
            WriteOutcome::Saved(_) => {}
            WriteOutcome::Pending(replica_ids) => {
                let peer_ids = replica_ids.iter().chain([&write.author_id]);
                let machine_count =
                    count_distinct_machines(peer_ids.filter_map(|id| timeline.peers.get(id)));
                if machine_count < REQUIRED_MACHINE_COUNT {
                    report.underreplicated_write_count += 1;
                    let message = format!(
                        "pending record {:?} of peer {:?} is on {machine_count} machines, although 3 others have room",
                        write.id, write.author_id
                    );
                    report.add_violation(Property::Availability, write.interval.end, message);
                }
            }
            _ => failed_writes.push(write),
        }
    }
    let (write_count, failed_count) = (report.replicable_write_count, failed_writes.len() as u64);
    report.underreplicated_write_count += failed_count;
    if 100 * failed_count > MAX_FAILED_PERCENT * write_count {
        let write = &failed_writes[0];
        let message = format!(
            "{failed_count} of {write_count} replicable writes failed, such as {:?} on {} ({:?})",
            write.id, write.author.machine, write.outcome
        );
        report.add_violation(Property::Availability, write.interval.end, message);
    }
}

/// Beside any one failed holder, under any packet faults and clocks, 99% of the writes are saved.
pub(super) fn check_timely_saves(timeline: &Timeline, report: &mut Report) {
    let writes = get_admissible_writes(timeline)
        .filter(|write| is_author_usable(timeline, write) && is_savable(timeline, write));
    let (saved_writes, late_writes): (Vec<_>, Vec<_>) =
        writes.partition(|write| matches!(write.outcome, WriteOutcome::Saved(_)));
    let write_count = (saved_writes.len() + late_writes.len()) as u64;
    if 100 * late_writes.len() as u64 > MAX_FAILED_PERCENT * write_count.max(100) {
        let write = &late_writes[0];
        let message = format!(
            "{} of {write_count} writes with at most one failed holder were not saved, such as {:?} at peer {:?} ({:?})",
            late_writes.len(),
            write.id,
            write.author_id,
            write.outcome
        );
        report.add_violation(Property::Availability, write.interval.end, message);
    }
}

/// Whether there is no recent partition, 4 other machines hold the address, and of all machines that
/// have held it, at most one has failed recently or has ever lost data.
fn is_savable(timeline: &Timeline, write: &AdmissibleWrite) -> bool {
    let (address, past) = (
        write.id.address(),
        Interval::new(Timestamp::MIN, write.interval.end),
    );
    let recent = write.interval.extend_backward(RECOVERY_DEADLINE);
    let (failed_peers, working_peers): (Vec<_>, Vec<_>) = (timeline.iter_possible_holders(address))
        .filter(|peer| peer.get_states(address, past).any(|state| state.is_some()))
        .partition(|peer| !is_usable(peer, recent) || peer.has_lost_data_during(past));
    let holders = (working_peers.into_iter()).filter(|peer| {
        peer.machine != write.author.machine && peer.is_holder_throughout(address, write.interval)
    });
    !timeline.is_partitioned_during(recent)
        && count_distinct_machines(failed_peers.into_iter()) <= 1
        && count_distinct_machines(holders) >= REQUIRED_MACHINE_COUNT
}

/// Whether no clock was set back during the request so far that P4 lets the holders refuse the record.
fn stays_admissible(timeline: &Timeline, write: &AdmissibleWrite) -> bool {
    let bounds = get_timestamp_limit_bounds(timeline, write.author, write.interval);
    (timeline.records[&write.id].verification.as_ref()).is_ok_and(|it| *it <= bounds.start)
}

/// Whether the peer is online with a working disk and link throughout `interval`.
fn is_usable(peer: &PeerTimeline, interval: Interval) -> bool {
    peer.is_healthy_throughout(interval)
        && (peer.slow_link.get_values(interval)).all(|is_slow| !is_slow)
}

/// Whether the author works, has not left, and has an address that leads to the network.
pub(super) fn is_author_usable(timeline: &Timeline, write: &AdmissibleWrite) -> bool {
    let (author, interval) = (write.author, write.interval);
    // Between a successful `leave` and its exit, a peer must store no further write.
    let is_fenced = *write.outcome == WriteOutcome::Failed
        && author.departure_times.iter().any(|left_at| {
            *left_at <= interval.end
                && author.is_online_throughout(Interval::new(*left_at, interval.end))
        });
    let is_isolated = (author.isolation_times.iter())
        .any(|time| interval.overlaps(Interval::from_instant(*time)));
    is_usable(author, interval)
        && !is_fenced
        && !is_isolated
        && timeline.has_public_member(author, interval)
        && can_join(timeline, author, interval)
}

/// Whether members on 3 other machines work, on the author's side of each recent partition.
fn are_replicas_reachable(timeline: &Timeline, write: &AdmissibleWrite) -> bool {
    let (author, interval) = (write.author, write.interval);
    let recent = interval.extend_backward(RECOVERY_DEADLINE);
    let mut machines = BTreeSet::from([author.machine]);
    let neighbor_ids = (author.kept_neighbors.get(&interval.end))
        .filter(|_| timeline.is_partitioned_during(recent));
    timeline.peers.iter().any(|(peer_id, peer)| {
        is_usable(peer, interval)
            && neighbor_ids.is_none_or(|ids| ids.contains(peer_id))
            && (peer.slices.get_values(interval)).all(|slice| !slice.range().is_empty())
            && !timeline.are_separated(author, peer, recent)
            && !author.is_disconnected_from(peer, interval)
            && machines.insert(peer.machine)
            && machines.len() >= REQUIRED_MACHINE_COUNT
    })
}

/// Whether `author` has ever had a slice, or its tickets lead to such a peer through peers that it can
/// reach throughout `interval`. Otherwise it has no address that could reach a holder.
fn can_join(timeline: &Timeline, author: &PeerTimeline, interval: Interval) -> bool {
    let past = Interval::new(Timestamp::MIN, interval.end);
    let (mut unvisited, mut seen_ids) = (vec![author], BTreeSet::new());
    while let Some(peer) = unvisited.pop() {
        let contact_ids = Vec::from_iter(peer.ticket_contacts.get_values(past).copied().flatten());
        if contact_ids.is_empty()
            || peer
                .slices
                .get_values(past)
                .any(|slice| !slice.range().is_empty())
        {
            return true;
        }
        let new_ids = contact_ids.into_iter().filter(|id| seen_ids.insert(**id));
        let contacts = new_ids.map(|id| timeline.get_peer(id));
        unvisited.extend(contacts.filter(|contact| {
            let recent = interval.extend_backward(RECOVERY_DEADLINE);
            contact.is_online_throughout(interval)
                && !timeline.are_separated(author, contact, recent)
        }));
    }
    false
}

/// Every pending write is saved by the end, if its author ends online with an intact disk.
pub(super) fn check_final_writes(timeline: &Timeline, report: &mut Report) {
    let Some(load_ended_at) = timeline.load_ended_at else {
        return;
    };
    for write in get_admissible_writes(timeline) {
        if matches!(write.outcome, WriteOutcome::Pending(_))
            && timeline.records[&write.id].save.is_none()
            && write
                .author
                .is_online_throughout(Interval::from_start(load_ended_at))
            && !write.author.has_lost_data_since(write.interval.start)
        {
            let message = format!(
                "pending record {:?} on {} was never saved",
                write.id, write.author.machine
            );
            report.add_violation(Property::Availability, write.interval.end, message);
        }
    }
}

/// Once all peers have converged, a read returns every record that an online holder has.
pub(super) fn check_final_reads(timeline: &Timeline, report: &mut Report) {
    let (Some(load_ended_at), Some(convergence_time)) =
        (timeline.load_ended_at, report.convergence_time)
    else {
        return;
    };
    let interval = Interval::from_start(load_ended_at);
    for event in &timeline.events {
        if let Observation::Read {
            peer_id,
            started_at,
            id,
            outcome,
        } = &event.observation
            && outcome.lacks_quorum()
            && *started_at >= load_ended_at.saturating_add(convergence_time)
            && timeline.get_peer(peer_id).is_online_throughout(interval)
            && timeline.iter_possible_holders(id.address()).any(|peer| {
                peer.is_online_throughout(interval)
                    && peer.has_record_at_end(id)
                    && peer
                        .get_states(id.address(), interval)
                        .all(|state| state.is_some())
            })
        {
            let message = format!(
                "record {id:?} is unavailable or unconfirmed through peer {peer_id:?} after convergence"
            );
            report.add_violation(Property::Availability, event.time, message);
        }
    }
}

pub(super) fn check_peer_failures(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        if let Observation::PeerFailed { message } = &event.observation {
            report.add_violation(Property::Availability, event.time, message.clone());
        }
    }
}
