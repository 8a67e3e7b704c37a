//! P3: no read, listing or catch-up misses a record that was saved before it started.
//!
//! The rule compares two times. It is void only where the test itself has left the fault model.

use lumen_core::{Address, ChunkState, PeerId, RecordId, Timestamp};

use super::Report;
use super::timeline::{Interval, PeerTimeline, RecordTimeline, Timeline, count_distinct_machines};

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
            if is_abandoned(timeline, id, record, interval.end)
                || is_revert_bound_exceeded(timeline, id.address(), interval.end) =>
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

/// Whether a recovery that started by `time` could reach no holder with a copy of the record.
fn is_abandoned(
    timeline: &Timeline,
    id: &RecordId,
    record: &RecordTimeline,
    time: Timestamp,
) -> bool {
    timeline.recoveries.iter().any(|(operator_id, recovery)| {
        let since_submission = Interval::new(record.submitted_at, recovery.end);
        let original_ids = (record.save.iter())
            .filter(|save| save.time < recovery.start)
            .flat_map(|save| save.get_peer_ids())
            .filter(|peer_id| {
                !(timeline.get_peer(peer_id)).has_lost_data_during(since_submission)
                    && !timeline.has_deleted_copy(id, peer_id, recovery.end)
            });
        let is_reachable_holder = |peer_id: &PeerId| {
            let peer = timeline.get_peer(peer_id);
            peer.is_holder_throughout(id.address(), *recovery)
                && !timeline.are_separated(timeline.get_peer(operator_id), peer, *recovery)
        };
        let mut copy_ids = original_ids.chain(timeline.iter_intact_copies(id, *recovery));
        record.submitted_at <= recovery.end
            && recovery.start <= time
            && !copy_ids.any(is_reachable_holder)
    })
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
