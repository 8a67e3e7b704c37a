//! A withdrawn record is in no confirmed answer, leaves every disk, and does not return.
//!
//! A retraction by another key is never matched, and no read returns it. The other predicates judge a history
//! in which the matched form of an author's retraction counts as a copy of its target.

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
pub(crate) const UNMATCHED_RETRACTION_VERSION: u8 = 0x82;
const RETRACTION_VERSIONS: [u8; 2] = [RETRACTION_VERSION, UNMATCHED_RETRACTION_VERSION];

/// The target of a valid record, if it is a retraction.
pub(super) fn read_target(record: &VerifiedRecord) -> Option<RecordId> {
    let id = record.payload().first_chunk().copied().map(RecordId);
    id.filter(|_| is_retraction(record.bytes()))
}

fn is_retraction(record: &[u8]) -> bool {
    (record.first()).is_some_and(|version| RETRACTION_VERSIONS.contains(version))
}

/// The form of `record` with `version`, if it is a retraction.
pub(crate) fn convert_retraction(record: &[u8], version: u8) -> Option<Bytes> {
    is_retraction(record).then(|| [&[version], &record[1..]].concat().into())
}

fn is_withdrawn(outcome: &WriteOutcome) -> bool {
    matches!(outcome, WriteOutcome::Refused(code) if code == "withdrawn")
}

/// A submitted retraction.
struct Submission {
    /// The ID of the matched form.
    id: RecordId,
    unmatched_id: RecordId,
    started_at: Timestamp,
    /// Whether the target was submitted too, with the same author and timestamp, and is no retraction.
    is_effective: bool,
}

impl Submission {
    fn get_ids(&self) -> [RecordId; 2] {
        [self.id, self.unmatched_id]
    }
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
        if !(writes.clone()).any(|(record, _)| is_retraction(record)) {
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
            let [id, unmatched_id] = RETRACTION_VERSIONS.map(|version| {
                let bytes = convert_retraction(record.bytes(), version);
                RecordId::from_record_bytes(&bytes.expect("it has a target"))
            });
            retractions
                .0
                .entry(target_id)
                .or_default()
                .push(Submission {
                    id,
                    unmatched_id,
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

    /// Whether `contains_id` holds for the matched form of a retraction of `target_id` by its author.
    pub fn is_replaced(
        &self,
        target_id: &RecordId,
        contains_id: impl Fn(&RecordId) -> bool,
    ) -> bool {
        self.iter_effective(target_id).any(|it| contains_id(&it.id))
    }

    /// The records for which a store with `contains_id` has the author's retraction in its matched form.
    fn list_targets(&self, contains_id: impl Fn(&RecordId) -> bool) -> Vec<RecordId> {
        let has_retraction = |id: &RecordId| self.is_replaced(id, &contains_id);
        self.0.keys().copied().filter(has_retraction).collect()
    }

    /// Adds each target to the stores that have its retraction, cancels the writes that were rightly
    /// reported as withdrawn, and adds a canceled write of each form of a retraction, which peers may derive.
    pub fn substitute_targets<'a>(&self, events: &'a [Event]) -> Cow<'a, [Event]> {
        if self.0.is_empty() {
            return events.into();
        }
        let derived_writes = events.iter().flat_map(|event| {
            RETRACTION_VERSIONS.map(|version| create_derived_write(event, version))
        });
        let mut events = Vec::from_iter(events.iter().cloned().chain(derived_writes.flatten()));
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

/// A canceled write of the form with `version`, if `event` is an accepted write of the other form.
fn create_derived_write(event: &Event, version: u8) -> Option<Event> {
    let mut derived = event.clone();
    let Observation::Write {
        record, outcome, ..
    } = &mut derived.observation
    else {
        return None;
    };
    if record.first() == Some(&version) || matches!(outcome, WriteOutcome::Refused(_)) {
        return None;
    }
    (*record, *outcome) = (
        convert_retraction(record, version)?.into(),
        WriteOutcome::Canceled,
    );
    Some(derived)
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
            Observation::DiskInspected {
                peer_id, inventory, ..
            } => {
                let mut submissions = timeline.retractions.0.values().flatten();
                let foreign =
                    submissions.find(|it| !it.is_effective && inventory.valid_ids.contains(&it.id));
                let describe =
                    |it: &Submission| format!("has matched foreign retraction {:?}", it.id);
                (peer_id, foreign.map(describe))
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

/// Whether a confirmed answer during `interval` is wrong to have the record `id`, because a retraction by
/// its author, in either form, was saved before.
pub(super) fn is_withdrawal_missed(
    timeline: &Timeline,
    id: &RecordId,
    interval: Interval,
    report: &mut Report,
) -> bool {
    let ids = (timeline.retractions.iter_effective(id)).flat_map(|it| [&it.id, &it.unmatched_id]);
    let miss = judge_misses(timeline, ids, interval, report);
    matches!(miss, Some((AbsenceVerdict::Wrong, _)))
}

/// A miss names only the author's retractions, and among them each that was saved in its matched form.
fn describe_wrong_read(
    timeline: &Timeline,
    id: &RecordId,
    outcome: &ReadOutcome,
    interval: Interval,
    report: &mut Report,
) -> Option<String> {
    let returned_ids = match outcome {
        ReadOutcome::Withdrawn(ids) | ReadOutcome::UnconfirmedWithdrawal(ids) if ids.is_empty() => {
            return Some(format!("gave no retraction of {id:?}"));
        }
        ReadOutcome::Withdrawn(ids) | ReadOutcome::UnconfirmedWithdrawal(ids) => &ids[..],
        ReadOutcome::NotFound => &[],
        ReadOutcome::Found(_) => {
            return is_withdrawal_missed(timeline, id, interval, report)
                .then(|| format!("confirmed withdrawn record {id:?}"));
        }
        ReadOutcome::Unconfirmed(_) | ReadOutcome::Unavailable => return None,
    };
    let submissions =
        (timeline.retractions.iter_effective(id)).filter(|it| it.started_at <= interval.end);
    if let Some(other_id) =
        (returned_ids.iter()).find(|id| !submissions.clone().any(|it| it.id == **id))
    {
        return Some(format!(
            "gave {other_id:?}, which is no retraction of {id:?} by its author"
        ));
    }
    if matches!(outcome, ReadOutcome::UnconfirmedWithdrawal(_)) {
        return None;
    }
    let missed_ids = submissions
        .map(|it| &it.id)
        .filter(|id| !returned_ids.contains(id));
    match judge_misses(timeline, missed_ids, interval, report) {
        Some((AbsenceVerdict::Wrong, missed_id)) => Some(format!(
            "missed saved record {missed_id:?} in a read of {id:?}"
        )),
        _ => None,
    }
}

/// Whether the peer had an intact retraction of `id` by its author, in either form, throughout `interval`.
fn has_retraction(
    timeline: &Timeline,
    peer_id: &PeerId,
    id: &RecordId,
    interval: Interval,
) -> bool {
    (timeline.retractions.iter_effective(id))
        .flat_map(Submission::get_ids)
        .any(|id| (timeline.iter_intact_copies(&id, interval)).any(|it| it == peer_id))
}

/// The bytes are gone once a working peer has had the retraction for 10 minutes, and at every peer 10
/// minutes after the load and the save.
fn is_erasure_due(timeline: &Timeline, peer_id: &PeerId, id: &RecordId, time: Timestamp) -> bool {
    let (peer, interval) = (
        timeline.get_peer(peer_id),
        Interval::from_end(time, CONVERGENCE_DEADLINE),
    );
    let is_known = |retraction_id: RecordId| {
        let Some(save) = (timeline.records.get(&retraction_id)).and_then(|it| it.save.as_ref())
        else {
            return false;
        };
        let is_online = |id| timeline.get_peer(id).is_online_throughout(interval);
        save.time <= interval.start
            && timeline
                .get_final_copies(&retraction_id)
                .iter()
                .any(is_online)
    };
    peer.is_healthy_throughout(interval)
        && !peer.has_lost_data_during(interval)
        && (has_retraction(timeline, peer_id, id, interval)
            || timeline
                .load_ended_at
                .is_some_and(|it| it <= interval.start)
                && (timeline.retractions.iter_effective(id))
                    .flat_map(Submission::get_ids)
                    .any(is_known))
}
