//! P3: no read, listing or catch-up misses a record that was saved before it started.
//!
//! The rule compares two times. It is void only where the test itself has left the fault model.

use std::time::Duration;

use lumen_core::{Address, ChunkState, RecordId, Timestamp};

use super::timeline::{Interval, PeerTimeline, RecordTimeline, Timeline, count_distinct_machines};
use super::{CONVERGENCE_DEADLINE, Report};

/// A network with fewer machines has a sole voter, and tolerates no reverted disk.
const MIN_REPLICATED_MACHINE_COUNT: usize = 3;

/// An address with complete holders on this many machines tolerates two reverted ones instead of one.
const MAX_VOTER_MACHINE_COUNT: usize = 9;

/// What the miss of a record means.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AbsenceVerdict {
    /// The record was not saved before the request started.
    Correct,
    /// The test has left the fault model at the record's address.
    OutsideFaultModel,
    Wrong,
}

/// Judges a request that ran during `interval` and missed the record `id`.
pub(super) fn judge_miss(
    timeline: &Timeline,
    id: &RecordId,
    interval: Interval,
    report: &mut Report,
) -> AbsenceVerdict {
    let is_saved = |record: &&RecordTimeline| {
        (record.save.as_ref()).is_some_and(|it| it.time < interval.start)
    };
    match timeline.records.get(id).filter(is_saved) {
        None => AbsenceVerdict::Correct,
        Some(record)
            if is_abandoned(timeline, id, record, interval)
                || is_hidden_by_reverts(timeline, id, record, interval) =>
        {
            report.unjudged_miss_count += 1;
            AbsenceVerdict::OutsideFaultModel
        }
        Some(_) => AbsenceVerdict::Wrong,
    }
}

/// Judges a request that missed all of `ids`. Returns its worst verdict, with the record.
pub(super) fn judge_misses<'a>(
    timeline: &Timeline,
    ids: impl Iterator<Item = &'a RecordId>,
    interval: Interval,
    report: &mut Report,
) -> Option<(AbsenceVerdict, &'a RecordId)> {
    let mut unjudged_miss = None;
    for id in ids {
        match judge_miss(timeline, id, interval, report) {
            AbsenceVerdict::Correct => {}
            AbsenceVerdict::OutsideFaultModel => {
                unjudged_miss = Some((AbsenceVerdict::OutsideFaultModel, id))
            }
            AbsenceVerdict::Wrong => return Some((AbsenceVerdict::Wrong, id)),
        }
    }
    unjudged_miss
}

/// The peers that have the record throughout `interval`.
fn iter_copies<'a>(
    timeline: &'a Timeline,
    id: &'a RecordId,
    record: &'a RecordTimeline,
    interval: Interval,
) -> impl Iterator<Item = &'a PeerTimeline<'a>> {
    let since_submission = Interval::new(record.submitted_at, interval.end);
    let original_ids = (record.save.iter())
        .filter(move |save| save.time < interval.start)
        .flat_map(|save| save.get_peer_ids())
        .filter(move |peer_id| {
            !(timeline.get_peer(peer_id)).has_lost_data_during(since_submission)
                && !timeline.has_deleted_copy(id, peer_id, interval.end)
        });
    let copy_ids = original_ids.chain(timeline.iter_intact_copies(id, interval));
    copy_ids.map(|peer_id| timeline.get_peer(peer_id))
}

/// Whether `peer` works, and can reach all others, throughout `interval`.
fn is_connected(timeline: &Timeline, peer: &PeerTimeline, interval: Interval) -> bool {
    peer.is_healthy_throughout(interval)
        && !timeline.is_partitioned_during(interval)
        && !(timeline.peers.values()).any(|other| peer.is_disconnected_from(other, interval))
}

/// Whether P2 has given the record to all holders between `start` and `end`.
fn has_converged(
    timeline: &Timeline,
    id: &RecordId,
    record: &RecordTimeline,
    start: Timestamp,
    end: Timestamp,
) -> bool {
    let interval = Interval::from_end(end, CONVERGENCE_DEADLINE);
    start <= interval.start
        && iter_copies(timeline, id, record, interval)
            .any(|peer| is_connected(timeline, peer, interval))
}

/// Whether a recovery could reach no peer with a copy of the record, and no such peer has spread it before `request`.
fn is_abandoned(
    timeline: &Timeline,
    id: &RecordId,
    record: &RecordTimeline,
    request: Interval,
) -> bool {
    timeline.recoveries.iter().any(|(operator_id, recovery)| {
        let is_reachable = |peer: &PeerTimeline| {
            let operator = timeline.get_peer(operator_id);
            peer.is_online_throughout(*recovery)
                && !timeline.are_separated(operator, peer, *recovery)
                && (peer.is_holder_throughout(id.address(), *recovery)
                    || !operator.is_disconnected_from(peer, *recovery))
        };
        // A holder that starts after the recovery spreads its records before it is complete.
        let has_returned = || {
            let since_recovery = Interval::new(recovery.end, request.start);
            iter_copies(timeline, id, record, since_recovery).any(|peer| {
                let start_time = peer.iter_start_times(since_recovery).last();
                start_time.is_some_and(|time| {
                    let completion_time = peer.find_completion_time(time);
                    completion_time < request.start
                        && peer.is_holder_throughout(
                            id.address(),
                            Interval::from_instant(completion_time),
                        )
                        && is_connected(
                            timeline,
                            peer,
                            Interval::new(
                                time.saturating_add(Duration::from_micros(1)),
                                completion_time,
                            ),
                        )
                })
            })
        };
        record.submitted_at <= recovery.end
            && recovery.start <= request.end
            && !iter_copies(timeline, id, record, *recovery).any(is_reachable)
            && !(recovery.end < request.start && has_returned())
            && !has_converged(timeline, id, record, recovery.end, request.start)
    })
}

/// Whether too many disks were reverted, and the holders have not converged since.
fn is_hidden_by_reverts(
    timeline: &Timeline,
    id: &RecordId,
    record: &RecordTimeline,
    request: Interval,
) -> bool {
    let revert_times = (timeline.rollbacks.iter()).map(|(_, rollback)| rollback.end);
    let latest_time = revert_times.filter(|time| *time <= request.end).max();
    is_revert_bound_exceeded(timeline, id.address(), request.end)
        && !latest_time.is_some_and(|time| has_converged(timeline, id, record, time, request.start))
}

/// Whether, by `time`, more machines that held `address` were reverted at once than it tolerates.
/// A disk counts as reverted until its peer is complete again.
pub(super) fn is_revert_bound_exceeded(
    timeline: &Timeline,
    address: Address,
    time: Timestamp,
) -> bool {
    let reverts: Vec<(&PeerTimeline, Interval)> = (timeline.rollbacks.iter())
        .map(|(peer_id, rollback)| (timeline.get_peer(peer_id), *rollback))
        .filter(|(peer, rollback)| {
            rollback.end <= time && (peer.get_states(address, *rollback)).any(|it| it.is_some())
        })
        .collect();
    reverts.iter().any(|(_, latest_rollback)| {
        let concurrent = reverts.iter().filter(|(peer, rollback)| {
            (rollback.end..=peer.find_completion_time(rollback.end)).contains(&latest_rollback.end)
        });
        let machine_count = count_distinct_machines(concurrent.clone().map(|(peer, _)| *peer));
        (concurrent.map(|(_, rollback)| compute_revert_bound(timeline, address, rollback.start)))
            .any(|bound| machine_count > bound)
    })
}

/// How many machines may be reverted, if one of them returns to `image_time`.
fn compute_revert_bound(timeline: &Timeline, address: Address, image_time: Timestamp) -> usize {
    let (past, instant) = (
        Interval::new(Timestamp::MIN, image_time),
        Interval::from_instant(image_time),
    );
    let holder_count = timeline.count_machines(|_, peer| {
        peer.is_online_throughout(instant)
            && (peer.get_states(address, instant)).all(|it| it == Some(ChunkState::Complete))
    });
    match timeline.count_machines(|_, peer| peer.is_online_during(past)) {
        ..MIN_REPLICATED_MACHINE_COUNT => 0,
        _ if holder_count < MAX_VOTER_MACHINE_COUNT => 1,
        _ => 2,
    }
}
