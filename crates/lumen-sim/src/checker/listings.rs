//! P3: a listing or an export has every saved record outside the ranges that it names as uncovered.
//! An incremental one has exactly those that its earlier runs have not returned. A retraction by its
//! author can replace a record, and must if it was saved before.

use lumen_core::RecordId;

use super::absence::{AbsenceVerdict, judge_misses};
use super::retractions::{is_withdrawal_missed, read_target};
use super::timeline::{Interval, RecordTimeline, Timeline};
use super::{ListingScope, Observation, Property, Report};

pub(super) fn check_listings(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::Listing {
            peer_id,
            started_at,
            scope,
            ids,
            uncovered_ranges,
        } = &event.observation
        else {
            continue;
        };
        report.listing_count += 1;
        report.uncovered_listing_count += u64::from(!uncovered_ranges.is_empty());
        let is_covered =
            |id: &RecordId| !(uncovered_ranges.iter()).any(|range| range.contains(id.address()));
        let is_accounted_for = |id: &RecordId| {
            ids.binary_search(id).is_ok() || scope.known_ids.binary_search(&id.prefix()).is_ok()
        };
        let omitted_ids = (timeline.get_saved_records())
            .filter(|(id, record, _)| {
                is_in_scope(scope, id, record)
                    && ids.binary_search(id).is_err()
                    && !timeline.retractions.is_replaced(id, is_accounted_for)
                    && is_covered(id)
            })
            .map(|(id, ..)| id);
        let interval = Interval::new(*started_at, event.time);
        let miss = judge_misses(timeline, omitted_ids, interval, report);
        let is_judged = uncovered_ranges.is_empty()
            && !matches!(miss, Some((AbsenceVerdict::OutsideFaultModel, _)));
        report.add_case(Property::Listing, *peer_id, is_judged);
        let description = describe_invalid_ids(timeline, scope, ids).or(match miss {
            Some((AbsenceVerdict::Wrong, id)) => Some(format!("omits saved record {id:?}")),
            _ => None,
        });
        let description = description.or_else(|| {
            let mut confirmed_ids = ids.iter().filter(|id| is_covered(id));
            let id = confirmed_ids.find(|id| is_withdrawal_missed(timeline, id, interval, report));
            Some(format!("has withdrawn record {:?}", id?))
        });
        if let Some(description) = description {
            let message = format!("a listing through peer {peer_id:?} {description}");
            report.add_violation(Property::Listing, event.time, message);
        }
    }
}

/// Whether `record` is valid and matches `scope`.
fn is_in_scope(scope: &ListingScope, id: &RecordId, record: &RecordTimeline) -> bool {
    scope.first_id <= id.prefix()
        && scope.end_id.is_none_or(|end_id| id.prefix() < end_id)
        && scope.known_ids.binary_search(&id.prefix()).is_err()
        && record.content.as_ref().is_some_and(|record| {
            scope.since.is_none_or(|since| since <= record.timestamp())
                && scope.until.is_none_or(|until| record.timestamp() < until)
                && scope.author.is_none_or(|author| author == record.author())
                && (read_target(record).is_some()
                    || (record.payload()).starts_with(scope.payload_prefix.as_bytes()))
        })
}

fn describe_invalid_ids(
    timeline: &Timeline,
    scope: &ListingScope,
    ids: &[RecordId],
) -> Option<String> {
    if !ids.is_sorted_by(|id, next_id| id < next_id) {
        return Some("repeats a record or is not in ID order".into());
    }
    let is_expected = |id| {
        (timeline.records.get(id))
            .is_some_and(|record| !record.is_always_refused && is_in_scope(scope, id, record))
    };
    let id = ids.iter().find(|id| !is_expected(id))?;
    Some(format!(
        "has record {id:?}, which is forged, refused, already known or outside {scope:?}"
    ))
}
