//! P3's bounds on `unavailable`: it is rare under churn alone, and it ends after an outage.

use std::time::Duration;

use lumen_core::{Address, AddressRange};
use serde::Serialize;

use super::timeline::{Interval, Timeline};
use super::{Observation, Property, ReadOutcome, Report};

/// `unavailable` ends within this time after the lost machines have returned.
pub(crate) const RECOVERY_DEADLINE: Duration = Duration::from_secs(180);
/// An address that is unavailable twice, this long to twice as long apart, is not so through churn.
pub(crate) const MIN_PERSISTENCE_TIME: Duration = Duration::from_secs(30);
const MISSES_PER_UNAVAILABLE_READ: u64 = 1000;
/// A smaller sample counts as this many misses, because it cannot resolve the rate.
const MIN_SAMPLE_MISS_COUNT: u64 = 3000;

/// The reads that returned no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct MissCounts {
    /// Both `not_found` and `unavailable`.
    pub miss_count: u64,
    /// Only `unavailable`.
    pub unavailable_count: u64,
}

impl MissCounts {
    /// Whether over 0.1% of the misses, and over 3, are `unavailable`.
    pub fn exceeds_bound(self) -> bool {
        self.unavailable_count * MISSES_PER_UNAVAILABLE_READ
            > self.miss_count.max(MIN_SAMPLE_MISS_COUNT)
    }
}

/// Whether `unavailable` must have ended at `address` by the start of `interval`. That needs its
/// former holders, so churn must not have taken one of them before the deadline.
fn is_recovery_due(timeline: &Timeline, address: Address, interval: Interval) -> bool {
    timeline.faults_ended_at.is_some_and(|time| {
        let recovery = Interval::from_instant(time).extend_forward(RECOVERY_DEADLINE);
        interval.start >= recovery.end
            && (timeline.iter_possible_holders(address))
                .all(|peer| peer.iter_offline_times(recovery).next().is_none())
    })
}

pub(super) fn check_rate(timeline: &Timeline, report: &mut Report) {
    let mut first_unavailable_read = None;
    for event in &timeline.events {
        if let Observation::Read {
            peer_id,
            started_at,
            id,
            outcome: outcome @ (ReadOutcome::NotFound | ReadOutcome::Unavailable),
        } = &event.observation
            && let interval = Interval::new(*started_at, event.time)
            && is_recovery_due(timeline, id.address(), interval)
            && timeline.get_peer(peer_id).is_online_throughout(interval)
        {
            report.churn_misses.miss_count += 1;
            if *outcome == ReadOutcome::Unavailable {
                report.churn_misses.unavailable_count += 1;
                first_unavailable_read.get_or_insert((event.time, peer_id, id));
            }
        }
    }
    if let Some((time, peer_id, id)) = first_unavailable_read
        && report.churn_misses.exceeds_bound()
    {
        let message = format!(
            "{:?} under churn alone, such as record {id:?} through peer {peer_id:?}",
            report.churn_misses
        );
        report.add_violation(Property::Availability, time, message);
    }
}

pub(super) fn check_recovery(timeline: &Timeline, report: &mut Report) {
    let mut earlier_failures: Vec<(Interval, AddressRange)> = Vec::new();
    for event in &timeline.events {
        let (peer_id, started_at, ranges) = match &event.observation {
            Observation::Read {
                peer_id,
                started_at,
                id,
                outcome: ReadOutcome::Unavailable,
            } => (
                peer_id,
                started_at,
                vec![AddressRange::new(id.address(), 1)],
            ),
            Observation::Listing {
                peer_id,
                started_at,
                uncovered_ranges,
                ..
            } => (peer_id, started_at, uncovered_ranges.clone()),
            _ => continue,
        };
        let interval = Interval::new(*started_at, event.time);
        if !timeline.get_peer(peer_id).is_online_throughout(interval) {
            continue;
        }
        let get_delay = |earlier: &Interval| started_at.saturating_duration_since(earlier.end);
        earlier_failures.retain(|(earlier, _)| get_delay(earlier) < 2 * MIN_PERSISTENCE_TIME);
        for range in ranges {
            let persistent_range = (earlier_failures.iter())
                .filter(|(earlier, _)| get_delay(earlier) >= MIN_PERSISTENCE_TIME)
                .find_map(|(earlier, earlier_range)| {
                    (range.intersect(*earlier_range))
                        .find(|overlap| is_recovery_due(timeline, overlap.start(), *earlier))
                });
            if let Some(range) = persistent_range {
                let message = format!(
                    "{range:?} stays unavailable through peer {peer_id:?}, over {RECOVERY_DEADLINE:?} after the lost machines returned"
                );
                return report.add_violation(Property::Availability, event.time, message);
            }
            if timeline
                .faults_ended_at
                .is_some_and(|time| time <= *started_at)
            {
                earlier_failures.push((interval, range));
            }
        }
    }
}
