//! A withdrawn record reads as itself or as withdrawn, leaves every disk, and does not return.
//!
//! The other predicates judge a history in which an author's retraction counts as a copy of its target.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lumen_core::{IdPrefix, PeerId, RecordId, Timestamp, VerifiedRecord};

use super::absence::{AbsenceVerdict, judge_misses};
use super::timeline::{Interval, Timeline};
use super::{
    CONVERGENCE_DEADLINE, Event, Observation, Property, ReadOutcome, Report, WriteOutcome,
};

const RETRACTION_VERSION: u8 = 0x81;

/// The target of a valid record, if it is a retraction.
pub(super) fn read_target(record: &VerifiedRecord) -> Option<RecordId> {
    let id = record.payload().first_chunk().copied().map(RecordId);
    id.filter(|_| record.bytes()[0] == RETRACTION_VERSION)
}

fn is_withdrawn(outcome: &WriteOutcome) -> bool {
    matches!(outcome, WriteOutcome::Refused(code) if code == "withdrawn")
}

/// A submitted retraction.
struct Submission {
    id: RecordId,
    started_at: Timestamp,
    /// Whether the target was submitted too, with the same author and timestamp, and is no retraction.
    is_effective: bool,
}

/// The submitted retractions, by their targets.
#[derive(Default)]
pub(super) struct Retractions(BTreeMap<RecordId, Vec<Submission>>);

impl Retractions {
    pub fn from_events(events: &[Event]) -> Self {
        let writes = events.iter().filter_map(|event| match &event.observation {
            Observation::Write {
                started_at,
                record,
                outcome,
                ..
            } => (is_withdrawn(outcome) || !matches!(outcome, WriteOutcome::Refused(_)))
                .then_some((record, *started_at)),
            _ => None,
        });
        let mut retractions = Self::default();
        if !(writes.clone()).any(|(record, _)| record.first() == Some(&RETRACTION_VERSION)) {
            return retractions;
        }
        let writes = Vec::from_iter(writes.filter_map(|(record, started_at)| {
            Some((
                VerifiedRecord::verify(Bytes::copy_from_slice(record)).ok()?,
                started_at,
            ))
        }));
        let records = BTreeMap::from_iter(writes.iter().map(|(record, _)| (record.id(), record)));
        for (record, started_at) in &writes {
            let Some(target_id) = read_target(record) else {
                continue;
            };
            let is_effective = records.get(&target_id).is_some_and(|target| {
                read_target(target).is_none()
                    && (target.author(), target.timestamp())
                        == (record.author(), record.timestamp())
            });
            retractions
                .0
                .entry(target_id)
                .or_default()
                .push(Submission {
                    id: record.id(),
                    started_at: *started_at,
                    is_effective,
                });
        }
        retractions
    }

    fn iter_submissions(&self, target_id: &RecordId) -> impl Iterator<Item = &Submission> + Clone {
        self.0.get(target_id).into_iter().flatten()
    }

    fn iter_effective(&self, target_id: &RecordId) -> impl Iterator<Item = &Submission> + Clone {
        self.iter_submissions(target_id)
            .filter(|it| it.is_effective)
    }

    /// Whether the author of `target_id` had submitted its retraction by `time`.
    pub fn is_submitted(&self, target_id: &RecordId, time: Timestamp) -> bool {
        self.iter_effective(target_id)
            .any(|it| it.started_at <= time)
    }

    /// The records for which a store with `contains_id` has the author's retraction.
    fn list_targets(&self, contains_id: impl Fn(&RecordId) -> bool) -> Vec<RecordId> {
        let has_retraction = |id: &RecordId| self.iter_effective(id).any(|it| contains_id(&it.id));
        self.0.keys().copied().filter(has_retraction).collect()
    }

    /// Adds each target to the stores that have its retraction, and cancels the writes that were rightly
    /// reported as withdrawn.
    pub fn substitute_targets<'a>(&self, events: &'a [Event]) -> Cow<'a, [Event]> {
        if self.0.is_empty() {
            return events.into();
        }
        let mut events = events.to_vec();
        events.sort_by_key(|event| event.time);
        let mut indexes = BTreeMap::<PeerId, [BTreeSet<IdPrefix>; 2]>::new();
        for event in &mut events {
            match &mut event.observation {
                Observation::DiskInspected { inventory, .. } => {
                    let ids = &mut inventory.valid_ids;
                    ids.extend(self.list_targets(|id| ids.contains(id)));
                }
                Observation::CaughtUp { stored_ids, .. } => {
                    let targets = self.list_targets(|id| stored_ids.contains(&id.prefix()));
                    stored_ids.extend(targets.iter().map(RecordId::prefix));
                }
                Observation::IndexChanged {
                    peer_id,
                    added_ids,
                    removed_ids,
                } => {
                    let [index, previous] = indexes.entry(*peer_id).or_default();
                    index.extend(&*added_ids);
                    index.retain(|id| !removed_ids.contains(id));
                    let targets = self.list_targets(|id| index.contains(&id.prefix()));
                    let current = &*index | &targets.iter().map(RecordId::prefix).collect();
                    *added_ids = current.difference(previous).copied().collect();
                    *removed_ids = previous.difference(&current).copied().collect();
                    *previous = current;
                }
                _ => {}
            }
        }
        let mut withdrawn_writes = BTreeSet::new();
        for Event { time, observation } in events.iter_mut().rev() {
            let (write, outcome) = match observation {
                Observation::Write {
                    peer_id,
                    record,
                    outcome,
                    ..
                } => ((*peer_id, RecordId::from_record_bytes(record)), outcome),
                Observation::WriteQueried {
                    peer_id,
                    id,
                    outcome,
                } => ((*peer_id, *id), outcome),
                _ => continue,
            };
            if is_withdrawn(outcome) && self.is_submitted(&write.1, *time)
                || matches!(outcome, WriteOutcome::Pending(_)) && withdrawn_writes.contains(&write)
            {
                withdrawn_writes.insert(write);
                *outcome = WriteOutcome::Canceled;
            }
        }
        events.into()
    }
}

/// Judges the reads, the writes and the disks. `events` are those before the substitution.
pub(super) fn check_retractions(events: &[Event], timeline: &Timeline, report: &mut Report) {
    for Event { time, observation } in events {
        let (peer_id, description) = match observation {
            Observation::Read {
                peer_id,
                started_at,
                id,
                outcome,
            } => {
                let interval = Interval::new(*started_at, *time);
                (
                    peer_id,
                    describe_wrong_read(timeline, id, outcome, interval, report),
                )
            }
            Observation::WriteQueried {
                peer_id,
                id,
                outcome,
            } => {
                let is_wrong =
                    is_withdrawn(outcome) && !timeline.retractions.is_submitted(id, *time);
                (
                    peer_id,
                    is_wrong.then(|| format!("reported write {id:?} as withdrawn")),
                )
            }
            Observation::Write {
                peer_id,
                started_at,
                record,
                outcome: WriteOutcome::Saved(_) | WriteOutcome::Pending(_),
            } => {
                let id = RecordId::from_record_bytes(record);
                let is_wrong =
                    has_retraction(timeline, peer_id, &id, Interval::new(*started_at, *time));
                (
                    peer_id,
                    is_wrong.then(|| format!("took withdrawn record {id:?} from a client")),
                )
            }
            Observation::IndexChanged {
                peer_id, added_ids, ..
            } => {
                let mut ids = timeline.retractions.0.keys();
                // The retraction and its target can arrive within one sample.
                let interval = Interval::from_end(*time, super::INDEX_SAMPLING_INTERVAL);
                let id = ids.find(|id| {
                    added_ids.contains(&id.prefix())
                        && has_retraction(timeline, peer_id, id, interval)
                });
                (
                    peer_id,
                    id.map(|id| format!("took withdrawn record {id:?} again")),
                )
            }
            Observation::BytesFound { peer_id, ids } => {
                let id = ids
                    .iter()
                    .find(|id| is_erasure_due(timeline, peer_id, id, *time));
                (
                    peer_id,
                    id.map(|id| format!("has not erased withdrawn record {id:?}")),
                )
            }
            _ => continue,
        };
        if let Some(description) = description {
            report.add_violation(
                Property::Retraction,
                *time,
                format!("peer {peer_id:?} {description}"),
            );
        }
    }
}

/// A miss names every saved retraction and nothing else, and the author's if the record was saved.
fn describe_wrong_read(
    timeline: &Timeline,
    id: &RecordId,
    outcome: &ReadOutcome,
    interval: Interval,
    report: &mut Report,
) -> Option<String> {
    let returned_ids = match outcome {
        ReadOutcome::Withdrawn(ids) if ids.is_empty() => {
            return Some(format!("gave no retraction of {id:?}"));
        }
        ReadOutcome::Withdrawn(ids) => &ids[..],
        ReadOutcome::NotFound => &[],
        ReadOutcome::Found(_) | ReadOutcome::Unavailable => return None,
    };
    let submissions =
        (timeline.retractions.iter_submissions(id)).filter(|it| it.started_at <= interval.end);
    if let Some(other_id) =
        (returned_ids.iter()).find(|id| !submissions.clone().any(|it| it.id == **id))
    {
        return Some(format!(
            "gave {other_id:?}, which is no retraction of {id:?}"
        ));
    }
    let lacks_author = !returned_ids.is_empty()
        && !(submissions.clone()).any(|it| it.is_effective && returned_ids.contains(&it.id));
    let missed_ids = submissions
        .map(|it| &it.id)
        .filter(|id| !returned_ids.contains(id));
    match judge_misses(
        timeline,
        missed_ids.chain(lacks_author.then_some(id)),
        interval,
        report,
    ) {
        Some((AbsenceVerdict::Wrong, missed_id)) => Some(format!(
            "missed saved record {missed_id:?} in a read of {id:?}"
        )),
        _ => None,
    }
}

/// Whether the peer had an intact retraction of `id` by its author throughout `interval`.
fn has_retraction(
    timeline: &Timeline,
    peer_id: &PeerId,
    id: &RecordId,
    interval: Interval,
) -> bool {
    (timeline.retractions.iter_effective(id))
        .any(|it| (timeline.iter_intact_copies(&it.id, interval)).any(|it| it == peer_id))
}

/// The bytes are gone once a working peer has had the retraction for 10 minutes, and at every peer 10
/// minutes after the load and the save.
fn is_erasure_due(timeline: &Timeline, peer_id: &PeerId, id: &RecordId, time: Timestamp) -> bool {
    let (peer, interval) = (
        timeline.get_peer(peer_id),
        Interval::from_end(time, CONVERGENCE_DEADLINE),
    );
    let is_known = |submission: &Submission| {
        let Some(save) = &timeline.records[&submission.id].save else {
            return false;
        };
        let is_online = |id| timeline.get_peer(id).is_online_throughout(interval);
        save.time <= interval.start
            && timeline
                .get_final_copies(&submission.id)
                .iter()
                .any(is_online)
    };
    peer.is_healthy_throughout(interval)
        && !peer.has_lost_data_during(interval)
        && (has_retraction(timeline, peer_id, id, interval)
            || timeline
                .load_ended_at
                .is_some_and(|it| it <= interval.start)
                && timeline.retractions.iter_effective(id).any(is_known))
}
