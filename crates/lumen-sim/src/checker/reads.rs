//! P3: a read returns the exact record, and denies no record that was saved before it started.

use bytes::Bytes;
use lumen_core::{RecordId, VerifiedRecord};

use super::absence::{AbsenceVerdict, judge_miss};
use super::timeline::{Interval, Timeline};
use super::{Observation, Property, ReadOutcome, Report};

pub(super) fn check_reads(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::Read {
            peer_id,
            started_at,
            id,
            outcome,
        } = &event.observation
        else {
            continue;
        };
        let mut is_judged = *outcome != ReadOutcome::Unavailable;
        match outcome {
            ReadOutcome::Unavailable => report.unavailable_read_count += 1,
            ReadOutcome::Withdrawn(_) | ReadOutcome::UnconfirmedWithdrawal(_) => {
                report.withdrawn_read_count += 1
            }
            ReadOutcome::Found(bytes) | ReadOutcome::Unconfirmed(bytes) => {
                report.found_read_count += 1;
                if !is_valid_record(timeline, id, bytes) {
                    let message = format!(
                        "peer {peer_id:?} returned corrupt or forged bytes for record {id:?}"
                    );
                    report.add_violation(Property::Integrity, event.time, message);
                }
            }
            ReadOutcome::NotFound => {
                report.not_found_read_count += 1;
                let interval = Interval::new(*started_at, event.time);
                match judge_miss(timeline, id, interval, report) {
                    AbsenceVerdict::Correct => {}
                    AbsenceVerdict::OutsideFaultModel => is_judged = false,
                    AbsenceVerdict::Wrong => {
                        let message =
                            format!("peer {peer_id:?} reported not_found for saved record {id:?}");
                        report.add_violation(Property::Integrity, event.time, message);
                    }
                }
            }
        }
        report.add_case(Property::Integrity, *peer_id, is_judged);
    }
}

fn is_valid_record(timeline: &Timeline, id: &RecordId, bytes: &[u8]) -> bool {
    RecordId::from_record_bytes(bytes) == *id
        && match timeline.records.get(id) {
            Some(record) => record.verification.is_ok(),
            None => VerifiedRecord::verify(Bytes::copy_from_slice(bytes)).is_ok(),
        }
}
