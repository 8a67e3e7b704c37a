//! A2 to A4: `unavailable`, `partial` and `pending` end soon after the faults, are rare under churn,
//! and need an operator only after a loss for good.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, AddressRange, ChunkState, PeerId, Timestamp};
use serde::Serialize;

use super::admission::get_timestamp_limit_bounds;
use super::availability::{get_admissible_writes, is_author_usable};
use super::timeline::{Interval, PeerTimeline, Timeline, count_distinct_machines};
use super::{Observation, Property, ReadOutcome, Report, WriteOutcome};

/// A3: answers are normal within this time after a heal or a return.
pub const RECOVERY_DEADLINE: Duration = Duration::from_secs(60);
/// The same on saturated machines.
pub const SATURATED_RECOVERY_DEADLINE: Duration = Duration::from_secs(180);
/// A4: an address that has been on this many machines at once survives the loss of 2.
const RESILIENT_MACHINE_COUNT: usize = 8;
const REQUESTS_PER_FAILURE: u64 = 1000;
/// A smaller sample counts as this many requests, because it cannot resolve the rate.
const MIN_SAMPLE_REQUEST_COUNT: u64 = 3000;

/// Requests of one kind under churn alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct FailureRate {
    /// All of them.
    pub request_count: u64,
    /// Those that were not saved, or `unavailable`.
    pub failure_count: u64,
}

impl FailureRate {
    /// Whether over 0.1% of the requests, and over 3, have failed.
    pub fn exceeds_bound(self) -> bool {
        self.failure_count * REQUESTS_PER_FAILURE > self.request_count.max(MIN_SAMPLE_REQUEST_COUNT)
    }
}

impl std::iter::Sum for FailureRate {
    fn sum<I: Iterator<Item = Self>>(rates: I) -> Self {
        rates.fold(Self::default(), |sum, rate| Self {
            request_count: sum.request_count + rate.request_count,
            failure_count: sum.failure_count + rate.failure_count,
        })
    }
}

/// A request under churn alone, after the deadline of the last fault.
struct RecoveryRequestSample {
    peer_id: PeerId,
    interval: Interval,
    /// Where it was not saved, `unavailable`, unconfirmed or uncovered.
    failed_ranges: Vec<AddressRange>,
}

/// A2 and A3 for reads and listings.
pub(super) fn check_misses(timeline: &Timeline, report: &mut Report) {
    let (mut misses, mut hits, mut listings) = (Vec::new(), Vec::new(), Vec::new());
    for event in &timeline.events {
        let (requests, peer_id, started_at, failed_ranges) = match &event.observation {
            Observation::Read {
                peer_id,
                started_at,
                id,
                outcome,
            } => {
                let requests = match outcome {
                    ReadOutcome::NotFound | ReadOutcome::Unavailable => &mut misses,
                    _ => &mut hits,
                };
                let failed_range =
                    (outcome.lacks_quorum()).then(|| AddressRange::new(id.address(), 1));
                (requests, peer_id, started_at, Vec::from_iter(failed_range))
            }
            Observation::Listing {
                peer_id,
                started_at,
                uncovered_ranges,
                ..
            } => (&mut listings, peer_id, started_at, uncovered_ranges.clone()),
            _ => continue,
        };
        let interval = Interval::new(*started_at, event.time);
        if timeline.find_recovery_deadline(interval).is_some()
            && timeline.get_peer(peer_id).is_online_throughout(interval)
        {
            requests.push(RecoveryRequestSample {
                peer_id: *peer_id,
                interval,
                failed_ranges,
            });
        }
    }
    report.churn_misses = check_requests(timeline, "misses are unavailable", &misses, report);
    check_requests(timeline, "hits are unconfirmed", &hits, report);
    check_requests(timeline, "listings are uncovered", &listings, report);
}

/// A2 and A3 for new writes.
pub(super) fn check_writes(timeline: &Timeline, report: &mut Report) {
    let writes = get_admissible_writes(timeline)
        .filter(|write| timeline.find_recovery_deadline(write.interval).is_some())
        .filter(|write| is_author_usable(timeline, write))
        .map(|write| RecoveryRequestSample {
            peer_id: write.author_id,
            interval: write.interval,
            failed_ranges: match write.outcome {
                WriteOutcome::Saved(_) => Vec::new(),
                _ => vec![AddressRange::new(write.id.address(), 1)],
            },
        });
    let writes = Vec::from_iter(writes);
    report.churn_writes = check_requests(timeline, "writes are not saved", &writes, report);
}

/// A failure violates A3 unless churn has just affected it. The others are subject to A2's rate.
fn check_requests(
    timeline: &Timeline,
    description: &str,
    requests: &[RecoveryRequestSample],
    report: &mut Report,
) -> FailureRate {
    let failures = Vec::from_iter(
        (requests.iter())
            .flat_map(|request| (request.failed_ranges.first()).map(|range| (request, *range))),
    );
    let rate = FailureRate {
        request_count: requests.len() as u64,
        failure_count: failures.len() as u64,
    };
    let unexplained_failure = (failures.iter()).find_map(|(request, _)| {
        (request.failed_ranges.iter())
            .find(|range| is_stable(timeline, &request.peer_id, **range, request.interval))
            .map(|range| (*request, *range, "without churn"))
    });
    let excessive_failure = (failures.first())
        .filter(|_| rate.exceeds_bound())
        .map(|(request, range)| (*request, *range, "under churn alone"));
    if let Some((request, range, condition)) = unexplained_failure.or(excessive_failure) {
        let message = format!(
            "{} of {} {description} after the faults, such as {range:?} through peer {:?} {condition}",
            rate.failure_count, rate.request_count, request.peer_id
        );
        report.add_violation(Property::Availability, request.interval.end, message);
    }
    rate
}

/// Whether, from one deadline before `interval` until its end, the only fault is churn, the peer is
/// online, and no holder in `range` goes offline.
fn is_stable(
    timeline: &Timeline,
    peer_id: &PeerId,
    range: AddressRange,
    interval: Interval,
) -> bool {
    (timeline.find_recovery_deadline(interval)).is_some_and(|deadline| {
        let interval = interval.extend_backward(deadline);
        timeline.get_peer(peer_id).is_online_throughout(interval)
            && !timeline.peers.values().any(|peer| {
                peer.iter_offline_times(interval).next().is_some()
                    && (peer.slices.get_values(interval)).any(|it| it.range().overlaps(range))
            })
    })
}

/// A3: an earlier write is no longer pending, unless P4 may still require a voter to refuse it.
pub(super) fn check_pending_writes(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        if let Observation::WriteQueried {
            peer_id,
            id,
            outcome: WriteOutcome::Pending(_),
        } = &event.observation
            && let instant = Interval::from_instant(event.time)
            && is_stable(
                timeline,
                peer_id,
                AddressRange::new(id.address(), 1),
                instant,
            )
            && let Some(record) = timeline.records.get(id)
            && let Some(deadline) = timeline.find_recovery_deadline(instant)
            && let interval = instant.extend_backward(deadline)
            && record.submitted_at <= interval.start
            && let limit =
                get_timestamp_limit_bounds(timeline, timeline.get_peer(peer_id), interval)
            && record
                .verification
                .as_ref()
                .is_ok_and(|it| *it <= limit.start)
        {
            let message = format!(
                "record {id:?} is pending at peer {peer_id:?} over {deadline:?} after the faults"
            );
            return report.add_violation(Property::Availability, event.time, message);
        }
    }
}

/// A3: at the last inspection of a peer, no chunk has been `partial` since before the deadline.
pub(super) fn check_partial_chunks(timeline: &Timeline, report: &mut Report) {
    for (peer_id, peer) in &timeline.peers {
        let Some(&(time, _)) = peer.inventories.last() else {
            continue;
        };
        let instant = Interval::from_instant(time);
        if let Some(deadline) = timeline.find_recovery_deadline(instant)
            && let interval = instant.extend_backward(deadline)
            && let Some(address) = peer.find_address_always_in(ChunkState::Partial, interval)
            && is_stable(timeline, peer_id, AddressRange::new(address, 1), instant)
        {
            let message = format!(
                "peer {peer_id:?} is partial at {address:08x} over {deadline:?} after the faults"
            );
            return report.add_violation(Property::Availability, time, message);
        }
    }
}

/// A4: `lumen recover` runs at most once, succeeds, and follows a loss that a quorum need not survive.
pub(super) fn check_recoveries(timeline: &Timeline, report: &mut Report) {
    let mut is_first = true;
    for event in &timeline.events {
        let Observation::Recovered {
            peer_id,
            started_at,
            error,
        } = &event.observation
        else {
            continue;
        };
        let has_loss = has_lost_too_many_holders(timeline, *started_at);
        let description = match error {
            _ if !std::mem::take(&mut is_first) => "was needed a second time".into(),
            _ if !has_loss => {
                "was needed although no address lost too many machines for good".into()
            }
            Some(error) => format!("failed: {error}"),
            None => continue,
        };
        let message = format!("`lumen recover` at peer {peer_id:?} {description}");
        report.add_violation(Property::Availability, event.time, message);
    }
}

/// Whether too many machines that have held a common address are offline at `time`, or have lost their
/// disks: 3 if it is resilient, and otherwise 2. Damage to a disk is no loss for good.
fn has_lost_too_many_holders(timeline: &Timeline, time: Timestamp) -> bool {
    let past = Interval::new(Timestamp::MIN, time);
    let lost_peers = Vec::from_iter(timeline.peers.values().filter(|peer| {
        !peer.is_online_during(Interval::from_instant(time))
            || peer.disk_lost_at.is_some_and(|it| it <= time)
    }));
    let slices = (timeline.peers.values()).flat_map(|peer| peer.slices.get_values(past));
    let addresses =
        BTreeSet::from_iter(slices.flat_map(|it| [it.range().start(), it.range().end()]));
    addresses.into_iter().any(|address| {
        let lost_holders = (lost_peers.iter().copied()).filter(|it| has_held(it, address, past));
        match count_distinct_machines(lost_holders) {
            0 | 1 => false,
            2 => !is_resilient(timeline, address, past),
            _ => true,
        }
    })
}

fn has_held(peer: &PeerTimeline, address: Address, interval: Interval) -> bool {
    peer.get_states(address, interval).any(|it| it.is_some())
}

/// Whether `address` was complete on [`RESILIENT_MACHINE_COUNT`] machines throughout the [`RECOVERY_DEADLINE`]
/// before a holder went offline in `interval`. Full or failing disks and `leave` can use up that margin.
fn is_resilient(timeline: &Timeline, address: Address, interval: Interval) -> bool {
    let holders =
        Vec::from_iter((timeline.peers.values()).filter(|it| has_held(it, address, interval)));
    let had_enough_holders = |time| {
        let interval = Interval::from_end(time, RECOVERY_DEADLINE);
        let complete_holders = holders.iter().copied().filter(|peer| {
            peer.is_online_throughout(Interval::new(interval.start, Timestamp(time.0 - 1)))
                && (peer.get_states(address, interval)).all(|it| it == Some(ChunkState::Complete))
        });
        count_distinct_machines(complete_holders) >= RESILIENT_MACHINE_COUNT
    };
    timeline.has_default_replication
        && (holders.iter())
            .all(|it| !it.is_impaired_during(interval) && it.departure_times.is_empty())
        && (holders
            .iter()
            .flat_map(|it| it.iter_offline_times(interval)))
        .any(had_enough_holders)
}
