//! P4, and P3 on the write path: invalid and future records are refused and leave no trace.

use std::time::Duration;

use lumen_core::{MAX_FUTURE_OFFSET, RecordId, Timestamp};

use super::timeline::{Interval, PeerTimeline, RING_MERGE_TIME, Timeline};
use super::{Observation, Property, Report, WriteOutcome};

/// A clock further off than this is an outlier, which the median of a connected peer ignores.
const MAX_ORDINARY_OFFSET_US: i64 = MAX_FUTURE_OFFSET.as_micros() as i64;
/// How long a peer must be online before it is sure to have sampled other clocks.
const CLOCK_SAMPLING_TIME: Duration = Duration::from_secs(60);
/// Outliers are ignored if the machines that stay online outnumber them by more than this factor.
const MIN_MACHINES_PER_OUTLIER: usize = 4;

/// The lowest and highest timestamp limit that `peer` can have during `interval`. Network time is a
/// median, so it lies between the offsets that the test has set. Without offsets the bounds are exact.
pub(super) fn get_timestamp_limit_bounds(
    timeline: &Timeline,
    peer: &PeerTimeline,
    interval: Interval,
) -> Interval {
    let past = Interval::new(Timestamp::MIN, interval.end);
    let recent = Interval::new(
        interval.start.saturating_sub(CLOCK_SAMPLING_TIME),
        interval.end,
    );
    let is_outlier = |offset_us: &i64| offset_us.abs() > MAX_ORDINARY_OFFSET_US;
    let outlier_count = timeline
        .clock_offsets
        .values()
        .filter(|offsets| offsets.get_values(past).any(is_outlier))
        .count();
    let are_outliers_ignored = outlier_count > 0
        && peer.is_online_throughout(recent)
        && !timeline.is_partitioned_during(recent.extend_backward(RING_MERGE_TIME))
        && timeline.has_introducer(peer, recent)
        && timeline.count_machines(|_, other| {
            other.is_online_throughout(recent) && !peer.is_disconnected_from(other, interval)
        }) > MIN_MACHINES_PER_OUTLIER * outlier_count;
    let (lowest_offset_us, highest_offset_us) = timeline
        .clock_offsets
        .values()
        .flat_map(|offsets| offsets.get_values(past))
        .filter(|offset_us| !(are_outliers_ignored && is_outlier(offset_us)))
        .fold((0, 0), |(lowest, highest), &offset_us| {
            (offset_us.min(lowest), offset_us.max(highest))
        });
    let get_limit = |time: Timestamp, offset_us| {
        Timestamp(time.0.saturating_add(offset_us)).saturating_add(MAX_FUTURE_OFFSET)
    };
    Interval::new(
        get_limit(interval.start, lowest_offset_us),
        get_limit(interval.end, highest_offset_us),
    )
}

/// Whether `id` is the author's retraction of a record that a peer has accepted, maybe under a fast clock.
fn withdraws_accepted_record(timeline: &Timeline, id: &RecordId) -> bool {
    let get_content = |id: &RecordId| {
        let record = timeline.records.get(id).filter(|it| !it.is_always_refused);
        record?.content.as_ref()
    };
    get_content(id).is_some_and(|record| {
        let target = record.retraction().and_then(|it| get_content(&it.target));
        target.is_some_and(|target| record.withdraws(target))
    })
}

/// A write is refused if and only if its record is invalid, in the future or finds no space, with the right code.
pub(super) fn check_write_outcomes(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::Write {
            peer_id,
            started_at,
            record,
            outcome,
        } = &event.observation
        else {
            continue;
        };
        let id = RecordId::from_record_bytes(record);
        let verification = &timeline.records[&id].verification;
        let bounds = get_timestamp_limit_bounds(
            timeline,
            timeline.get_peer(peer_id),
            Interval::new(*started_at, event.time),
        );
        report.add_case(
            Property::Admission,
            *peer_id,
            !matches!(outcome, WriteOutcome::Failed | WriteOutcome::Canceled),
        );
        let property = match (verification, outcome) {
            (_, WriteOutcome::Failed | WriteOutcome::Canceled) => continue,
            (Err(error), WriteOutcome::Refused(code)) if code == error.code() => continue,
            (Err(_), _) => Property::Integrity,
            // Like a failed request, but `check_stored_records` also requires that no disk has it.
            (Ok(_), WriteOutcome::Refused(code)) if code == "disk_full" => continue,
            (Ok(timestamp), WriteOutcome::Refused(code))
                if code == "future_timestamp" && *timestamp > bounds.start =>
            {
                continue;
            }
            (Ok(timestamp), WriteOutcome::Saved(_) | WriteOutcome::Pending(_))
                if *timestamp <= bounds.end =>
            {
                continue;
            }
            (Ok(_), WriteOutcome::Pending(_)) if withdraws_accepted_record(timeline, &id) => {
                continue;
            }
            (Ok(_), _) => Property::Admission,
        };
        let description = match verification {
            Ok(timestamp) => format!(
                "{} s ahead of true time",
                timestamp.0.saturating_sub(started_at.0) as f64 / 1e6
            ),
            Err(error) => error.code().into(),
        };
        report.add_violation(
            property,
            event.time,
            format!("peer {peer_id:?} answered {outcome:?} to record {id:?} ({description})"),
        );
    }
}

/// No disk has a forged record, a refused one, or one beyond its peer's timestamp limit.
pub(super) fn check_stored_records(timeline: &Timeline, report: &mut Report) {
    for (peer_id, peer) in &timeline.peers {
        for &(time, inventory) in &peer.inventories {
            for id in &inventory.forged_ids {
                report.add_violation(
                    Property::Integrity,
                    time,
                    format!("peer {peer_id:?} stores forged record {id:?}"),
                );
            }
            for (id, record) in inventory
                .valid_ids
                .iter()
                .filter_map(|id| timeline.records.get_key_value(id))
            {
                let is_in_future = record.verification.as_ref().is_ok_and(|timestamp| {
                    *timestamp > time
                        && *timestamp
                            > get_timestamp_limit_bounds(
                                timeline,
                                peer,
                                Interval::new(record.submitted_at, time),
                            )
                            .end
                });
                let is_own_retraction = || {
                    record.writes.iter().any(|it| it.0 == *peer_id)
                        && withdraws_accepted_record(timeline, id)
                };
                if record.is_always_refused || is_in_future && !is_own_retraction() {
                    report.add_violation(
                        Property::Admission,
                        time,
                        format!("peer {peer_id:?} stores refused or future record {id:?}"),
                    );
                }
            }
        }
    }
}
