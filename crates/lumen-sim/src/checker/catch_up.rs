//! P3: a range becomes `complete` only with every record that was saved before its catch-up started.

use lumen_core::Timestamp;

use super::absence::{AbsenceVerdict, judge_misses};
use super::timeline::{INDEX_SAMPLING_INTERVAL, Interval, Timeline, iter_items_in_range};
use super::{Observation, Property, Report};

pub(super) fn check_catch_ups(timeline: &Timeline, report: &mut Report) {
    let saved_records = Vec::from_iter(timeline.get_saved_records());
    for event in &timeline.events {
        let Observation::CaughtUp {
            peer_id,
            started_at,
            range,
            stored_ids,
        } = &event.observation
        else {
            continue;
        };
        report.catch_up_count += 1;
        let missing_ids = iter_items_in_range(&saved_records, *range, |(id, ..)| id.address())
            .map(|(id, ..)| *id)
            .filter(|id| !stored_ids.contains(&id.prefix()));
        let interval = Interval::new(*started_at, event.time);
        let miss = judge_misses(timeline, missing_ids, interval, report);
        let is_judged = !matches!(miss, Some((AbsenceVerdict::OutsideFaultModel, _)));
        report.add_case(Property::CatchUp, *peer_id, is_judged);
        if let Some((AbsenceVerdict::Wrong, id)) = miss {
            let message = format!("peer {peer_id:?} completed {range:?} without record {id:?}");
            report.add_violation(Property::CatchUp, event.time, message);
        }
    }
}

/// A peer keeps every record of its slice unless its disk was lost or damaged. Otherwise a catch-up
/// could count a record as present that is about to be deleted.
pub(super) fn check_retention(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        if let Observation::IndexChanged {
            peer_id,
            removed_ids,
            ..
        } = &event.observation
            && let peer = timeline.get_peer(peer_id)
            && let interval = Interval::from_end(event.time, INDEX_SAMPLING_INTERVAL)
            && !peer.has_lost_data_during(Interval::new(Timestamp::MIN, event.time))
            && let Some(id) =
                (removed_ids.iter()).find(|id| peer.is_holder_throughout(id.address(), interval))
        {
            let message = format!("peer {peer_id:?} deleted record {id:?} of its slice");
            report.add_violation(Property::CatchUp, event.time, message);
        }
    }
}
