//! Writes that can be saved are saved, so that refusing all work does not pass the other predicates.

use std::collections::BTreeSet;

use lumen_core::{Address, ChunkState, PeerId, RecordId, Timestamp};

use super::admission::get_timestamp_limit_bounds;
use super::timeline::{Interval, PeerTimeline, Timeline, count_distinct_machines};
use super::{Observation, Property, REQUIRED_MACHINE_COUNT, ReadOutcome, Report, WriteOutcome};

const MIN_SAVED_PERCENT: u64 = 99;

/// A write of a valid record that every peer must accept.
struct AdmissibleWrite<'a> {
    id: RecordId,
    author_id: PeerId,
    author: &'a PeerTimeline<'a>,
    interval: Interval,
    outcome: &'a WriteOutcome,
}

fn get_admissible_writes<'a>(timeline: &'a Timeline) -> impl Iterator<Item = AdmissibleWrite<'a>> {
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

/// At least 99% of the savable writes are saved within their timeout.
pub(super) fn check_timely_saves(timeline: &Timeline, report: &mut Report) {
    let mut first_late_write = None;
    let departures =
        Vec::from_iter(
            timeline
                .events
                .iter()
                .filter_map(|event| match &event.observation {
                    Observation::Left { peer_id, .. } => Some((*peer_id, event.time)),
                    _ => None,
                }),
        );
    for write in get_admissible_writes(timeline) {
        // Between a successful `leave` and its exit, a peer must store no further write.
        let is_fenced = *write.outcome == WriteOutcome::Failed
            && departures.iter().any(|&(peer_id, left_at)| {
                peer_id == write.author_id
                    && left_at <= write.interval.end
                    && (write.author)
                        .is_online_throughout(Interval::new(left_at, write.interval.end))
            });
        let mut is_judged =
            !is_fenced && is_savable(timeline, write.author, write.id.address(), write.interval);
        if is_judged
            && (write.author.isolation_times.iter())
                .any(|time| write.interval.overlaps(Interval::from_instant(*time)))
        {
            report.isolated_write_count += 1;
            is_judged = false;
        }
        report.add_case(Property::Availability, write.author_id, is_judged);
        if is_judged {
            report.savable_write_count += 1;
            if !matches!(write.outcome, WriteOutcome::Saved(_)) {
                report.late_write_count += 1;
                first_late_write.get_or_insert(write);
            }
        }
    }
    let (savable_count, late_count) = (report.savable_write_count, report.late_write_count);
    if let Some(write) = first_late_write
        && 100 * (savable_count - late_count) < MIN_SAVED_PERCENT * savable_count
    {
        let message = format!(
            "{late_count} of {savable_count} savable writes were not saved in time, such as {:?} on {} ({:?})",
            write.id, write.author.machine, write.outcome
        );
        report.add_violation(Property::Availability, write.interval.end, message);
    }
}

/// Whether `author` has ever had a slice, or its tickets lead to such a peer through peers that are
/// online throughout `interval`. Otherwise it has no address that could reach a holder.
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
        for contact in contacts.filter(|contact| contact.is_online_throughout(interval)) {
            unvisited.push(contact);
        }
    }
    false
}

/// Whether, throughout `interval`, there is no partition, a public peer is online, the author can join, and it and
/// acknowledging holders on 3 other machines are online with working disks and links.
fn is_savable(
    timeline: &Timeline,
    author: &PeerTimeline,
    address: Address,
    interval: Interval,
) -> bool {
    let is_usable = |peer: &PeerTimeline| {
        peer.is_healthy_throughout(interval)
            && (peer.slow_link.get_values(interval)).all(|is_slow| !is_slow)
    };
    let is_usable_holder = |peer: &PeerTimeline| {
        peer.get_states(address, interval)
            .all(|state| state >= Some(ChunkState::Partial))
            && peer.machine != author.machine
            && is_usable(peer)
    };
    let holders = timeline.iter_possible_holders(address);
    is_usable(author)
        && !timeline.is_partitioned_during(interval)
        && timeline.has_public_member(author, interval)
        && can_join(timeline, author, interval)
        && 1 + count_distinct_machines(holders.filter(|peer| is_usable_holder(peer)))
            >= REQUIRED_MACHINE_COUNT
}

/// Every pending write is saved by the end, if its author ends online with an intact disk.
pub(super) fn check_pending_writes(timeline: &Timeline, report: &mut Report) {
    let Some(load_ended_at) = timeline.load_ended_at else {
        return;
    };
    for write in get_admissible_writes(timeline) {
        if *write.outcome == WriteOutcome::Pending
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
            outcome: ReadOutcome::Unavailable,
        } = &event.observation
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
            let message =
                format!("record {id:?} is unavailable through peer {peer_id:?} after convergence");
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
