//! P1: a saved record is fsynced at its author and at holders on 3 other machines, and survives.

use lumen_core::{PeerId, RecordId, Timestamp};

use super::leave::MAX_CONFIRMATION_AGE;
use super::timeline::{Interval, Save, Timeline, count_distinct_machines};
use super::{Observation, Property, REQUIRED_MACHINE_COUNT, Report, WriteOutcome};

/// The machines whose loss a saved record survives.
const MAX_FAILED_MACHINE_COUNT: usize = 2;

/// Every `saved` response names replicas on 3 machines other than the author's.
pub(super) fn check_acknowledgements(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        if let Observation::Write {
            peer_id: author_id,
            outcome,
            ..
        }
        | Observation::WriteQueried {
            peer_id: author_id,
            outcome,
            ..
        } = &event.observation
            && let WriteOutcome::Saved(replica_ids) = outcome
        {
            let machine_count = count_distinct_machines(
                replica_ids
                    .iter()
                    .chain([author_id])
                    .filter_map(|peer_id| timeline.peers.get(peer_id)),
            );
            if machine_count < REQUIRED_MACHINE_COUNT {
                let message = format!(
                    "author {author_id:?} and replicas {replica_ids:?} of a saved write are on {machine_count} machines"
                );
                report.add_violation(Property::Durability, event.time, message);
            }
        }
    }
}

/// A record is fsynced on 4 machines when it is reported as saved, and whenever a peer deletes it.
/// Only an intact copy counts, or a disk that was lost or damaged after it may have confirmed one.
pub(super) fn check_inspections(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let (Observation::SaveInspected {
            id,
            durable_peer_ids,
        }
        | Observation::DeletionInspected {
            id,
            durable_peer_ids,
            ..
        }) = &event.observation
        else {
            continue;
        };
        let Some((record, save)) = timeline
            .records
            .get(id)
            .and_then(|record| Some((record, record.save.as_ref()?)))
        else {
            continue;
        };
        let earliest_confirmation = match &event.observation {
            // A deletion is inspected at the peer's next sample, which may follow a restart. A
            // damaged copy also leaves the index, without any confirmation.
            Observation::DeletionInspected { peer_id, .. } => {
                let recent =
                    Interval::from_instant(event.time).extend_backward(MAX_CONFIRMATION_AGE);
                let peer = timeline.get_peer(peer_id);
                let since_submission = Interval::new(record.submitted_at, event.time);
                match peer.is_online_throughout(recent)
                    && !peer.has_lost_data_during(since_submission)
                {
                    true => recent.start.max(record.submitted_at),
                    false => record.submitted_at,
                }
            }
            _ => record.submitted_at,
        };
        let interval = Interval::new(earliest_confirmation, event.time);
        let has_copy = |peer_id: &PeerId| {
            durable_peer_ids.contains(peer_id)
                || timeline.get_peer(peer_id).has_lost_data_during(interval)
        };
        let message = if let Observation::DeletionInspected { peer_id, .. } = &event.observation {
            report.deletion_count += 1;
            let durable_peers = durable_peer_ids
                .iter()
                .filter_map(|peer_id| timeline.peers.get(peer_id));
            if count_distinct_machines(durable_peers) >= REQUIRED_MACHINE_COUNT {
                continue;
            }
            let machine_count = timeline.count_machines(|peer_id, _| has_copy(peer_id));
            (machine_count < REQUIRED_MACHINE_COUNT).then(|| {
                format!(
                    "peer {peer_id:?} deleted record {id:?}, leaving it on {machine_count} machines"
                )
            })
        } else {
            find_invalid_acknowledgement(timeline, id, save, interval, has_copy)
        };
        if let Some(message) = message {
            report.add_violation(Property::Durability, event.time, message);
        }
    }
}

/// A1: the record of a pending write that lists 3 replicas is fsynced on 4 machines.
pub(super) fn check_pending_inspections(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        if let Observation::PendingWriteInspected {
            id,
            durable_peer_ids,
        } = &event.observation
            && let Some(record) = timeline.records.get(id)
            && let interval = Interval::new(record.submitted_at, event.time)
            && let machine_count = timeline.count_machines(|peer_id, peer| {
                durable_peer_ids.contains(peer_id) || peer.has_lost_data_during(interval)
            })
            && machine_count < REQUIRED_MACHINE_COUNT
        {
            let message = format!(
                "pending record {id:?} lists 3 replicas, but is on {machine_count} machines"
            );
            report.add_violation(Property::Durability, event.time, message);
        }
    }
}

/// A replica may lack the record only if the address has left its slice since the submission; the
/// inspection of that deletion then applies.
fn find_invalid_acknowledgement(
    timeline: &Timeline,
    id: &RecordId,
    save: &Save,
    interval: Interval,
    has_copy: impl Fn(&PeerId) -> bool,
) -> Option<String> {
    if !has_copy(&save.author_id) {
        return Some(format!(
            "saved record {id:?} is not fsynced at its author {:?}",
            save.author_id
        ));
    }
    save.replica_ids.iter().find_map(|peer_id| {
        let peer = timeline.get_peer(peer_id);
        let mut states = peer.get_states(id.address(), interval);
        if !states.any(|state| state.is_some()) {
            Some(format!(
                "saved record {id:?} is outside the slice of its replica {peer_id:?}"
            ))
        } else if !has_copy(peer_id) && states.all(|state| state.is_some()) {
            Some(format!(
                "saved record {id:?} is not fsynced at its replica {peer_id:?}"
            ))
        } else {
            None
        }
    })
}

/// An intact author keeps its record, and some disk has it unless faults hit every known copy
/// and over 2 machines.
pub(super) fn check_survival(timeline: &Timeline, report: &mut Report) {
    for (id, record, save) in timeline.get_saved_records() {
        let is_intact = |peer_id| {
            !timeline
                .get_peer(peer_id)
                .has_lost_data_since(record.submitted_at)
        };
        // The inspection of its deletion judges a replica that was handed off.
        let mut kept_ids = (save.get_peer_ids())
            .filter(|peer_id| !timeline.has_deleted_copy(id, peer_id, Timestamp::MAX));
        let mut later_ids = timeline
            .get_indexed_copies(id)
            .iter()
            .filter(|(_, indexed)| indexed.end == Timestamp::MAX)
            .map(|(peer_id, _)| peer_id);
        let has_intact_copy = kept_ids.any(is_intact) || later_ids.any(is_intact);
        let copy_ids = timeline
            .get_indexed_copies(id)
            .iter()
            .map(|(peer_id, _)| peer_id);
        let failed_peers = (save.get_peer_ids().chain(copy_ids))
            .filter(|peer_id| !is_intact(peer_id))
            .map(|peer_id| timeline.get_peer(peer_id));
        let must_survive =
            has_intact_copy || count_distinct_machines(failed_peers) <= MAX_FAILED_MACHINE_COUNT;
        let message = if must_survive && timeline.get_final_copies(id).is_empty() {
            format!("saved record {id:?} is on no disk")
        } else if is_intact(&save.author_id)
            && !timeline.get_peer(&save.author_id).has_record_at_end(id)
        {
            format!(
                "saved record {id:?} is not on the intact disk of its author {:?}",
                save.author_id
            )
        } else {
            continue;
        };
        report.add_violation(Property::Durability, save.time, message);
    }
}
