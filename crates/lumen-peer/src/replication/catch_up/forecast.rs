//! Estimates when each source would deliver a further work unit. No I/O.
//!
//! A small difference is bound by round trips, so it goes to the sources that are connected first
//! and need no forwarder. A large one is bound by their uplinks, so it is spread evenly.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use lumen_sync::MAX_OPENING_DIFFERENCE;
use tokio::time::Instant;

use super::sources::{CatchUpSource, SourceConnection};
use crate::replication::monitor::RoundProgress;

/// An uplink's time for the initial congestion window, which doubles in each round trip.
const INITIAL_WINDOW_TIME: Duration = Duration::from_millis(64);
const MAX_SLOW_START_ROUND_TRIPS: f64 = 2.0;
/// A home uplink of 20 Mbit/s.
const UPLINK_BYTES_PER_SECOND: f64 = 2.4e6;
/// The part of it that each of 8 sources gets of a downlink of 100 Mbit/s.
const DOWNLINK_SHARE: f64 = 5.0 / 8.0;
/// From a source's first round until it sends at its full rate, per hop.
const START_DELAY: Duration = Duration::from_millis(250);
/// The compressed size of a record, until a batch has arrived.
const DEFAULT_RECORD_BYTES: f64 = 170.0;
/// Spreads units of negligible size over equal sources.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(2);
/// Before the first response. It reserves units for the public sources that are about to connect.
const DEFAULT_TRANSFER_TIME: Duration = Duration::from_millis(40);
/// Before this, a source's rate reflects its round trips rather than its link.
const MIN_RATE_DURATION: Duration = Duration::from_millis(2500);
/// Smaller differences come from the sources' shares of the downlink, which change when one finishes.
const MIN_SLOWDOWN: f64 = 2.0;
const MAX_SLOWDOWN: f64 = 64.0;

/// What rounds have shown of the difference. IDs are hashes, so it is spread evenly over the addresses.
#[derive(Clone, Default)]
pub(super) struct DifferenceSample {
    address_count: u64,
    pub missing_count: u64,
    pub received_count: u64,
    /// For each source, the start of its first round and the bytes of its batches.
    deliveries: BTreeMap<PeerId, (Instant, u64)>,
    /// The records that each unfinished round has left, oldest first.
    remainders: Vec<(AddressRange, u64)>,
}

impl DifferenceSample {
    pub fn add_round(
        &mut self,
        source_id: PeerId,
        range: AddressRange,
        started_at: Instant,
        progress: &RoundProgress,
    ) {
        let (first_started_at, byte_count) =
            self.deliveries.entry(source_id).or_insert((started_at, 0));
        *first_started_at = started_at.min(*first_started_at);
        *byte_count += progress.batch_bytes;
        if let Some(missing_count) = progress.missing_count {
            self.address_count += range.length();
            self.missing_count = self.missing_count.saturating_add(missing_count);
            self.received_count += progress.records_received;
        }
    }

    /// Adds a round that has ended before its last record.
    pub fn add_remainder(&mut self, range: AddressRange, progress: &RoundProgress) {
        let remaining_count = progress
            .missing_count
            .map(|count| count - progress.records_received);
        self.remainders
            .extend(remaining_count.map(|count| (range, count)));
    }

    pub fn has_source(&self, source_id: PeerId) -> bool {
        self.deliveries.contains_key(&source_id)
    }

    /// How many times slower than the median source `source_id` has been; 1 unless that is clear.
    fn measure_slowdown(&self, source_id: PeerId) -> f64 {
        let measure_rate = |&(started_at, byte_count): &(Instant, u64)| {
            let duration = Some(started_at.elapsed()).filter(|it| *it >= MIN_RATE_DURATION)?;
            Some((byte_count + 1) as f64 / duration.as_secs_f64())
        };
        let Some(rate) = self.deliveries.get(&source_id).and_then(measure_rate) else {
            return 1.0;
        };
        let mut rates = Vec::from_iter(self.deliveries.values().filter_map(measure_rate));
        rates.sort_unstable_by(f64::total_cmp);
        match rates[rates.len() / 2] / rate {
            ..MIN_SLOWDOWN => 1.0,
            slowdown => slowdown.min(MAX_SLOWDOWN),
        }
    }

    /// 0 before the first response.
    pub fn estimate_missing_count(&self, range: AddressRange) -> usize {
        let remainder = self
            .remainders
            .iter()
            .rfind(|it| it.0.contains_range(range));
        let (address_count, missing_count) = remainder
            .map_or((self.address_count, self.missing_count), |it| {
                (it.0.length(), it.1)
            });
        (missing_count as f64 * range.length() as f64 / address_count.max(1) as f64) as usize
    }

    /// The mean compressed size.
    pub fn get_record_bytes(&self) -> f64 {
        let byte_count: u64 = self.deliveries.values().map(|it| it.1).sum();
        match self.received_count {
            0 => DEFAULT_RECORD_BYTES,
            count => byte_count as f64 / count as f64,
        }
    }

    /// The bytes per second that `source` delivers beside the others.
    pub fn estimate_rate(&self, source: &CatchUpSource) -> f64 {
        let measure_rate = |&(started_at, byte_count): &(Instant, u64)| {
            let duration = started_at
                .elapsed()
                .checked_sub(START_DELAY * source.hop_count)?;
            (duration >= START_DELAY && byte_count > 0)
                .then(|| byte_count as f64 / duration.as_secs_f64())
        };
        let measured_rate = self.deliveries.get(&source.peer.peer_id());
        measured_rate.and_then(measure_rate).unwrap_or_else(|| {
            let rates = self.deliveries.values().filter_map(measure_rate);
            // Forwarded sources share the uplinks of their forwarders.
            rates
                .reduce(f64::max)
                .unwrap_or(UPLINK_BYTES_PER_SECOND * DOWNLINK_SHARE)
                / f64::from(source.hop_count.pow(2))
        })
    }

    /// For a new round.
    pub fn estimate_work(&self, range: AddressRange, received_count: u64) -> Work {
        Work {
            transfer_time: self.estimate_transfer_time(range, received_count),
            is_found_at_once: self.address_count > 0
                && self.estimate_missing_count(range) <= MAX_OPENING_DIFFERENCE,
        }
    }

    /// The time that an uplink needs for the rest of `range`, of which `received_count` records have arrived.
    pub fn estimate_transfer_time(&self, range: AddressRange, received_count: u64) -> Duration {
        if self.address_count == 0 {
            return DEFAULT_TRANSFER_TIME;
        }
        let record_count =
            (self.estimate_missing_count(range) as u64).saturating_sub(received_count);
        let seconds = record_count as f64 * self.get_record_bytes() / UPLINK_BYTES_PER_SECOND;
        // A source can declare any count.
        MIN_TRANSFER_TIME.max(Duration::from_secs_f64(seconds.min(1e6)))
    }
}

/// What a round has yet to do.
#[derive(Clone, Copy)]
pub(super) struct Work {
    pub transfer_time: Duration,
    /// Whether the sketches in its request are sized for its difference, which saves a round trip.
    pub is_found_at_once: bool,
}

/// All times count from now.
struct SourceTimes {
    /// When a new round could deliver its first records, if it needs no second round trip to find them.
    ready_time: Duration,
    /// When the records of its rounds would have arrived at the uplink's rate.
    idle_time: Duration,
    /// The sum of their transfer times.
    backlog: Duration,
    round_trip_time: Duration,
    /// Multiplies transfer times.
    slowdown: f64,
    penalty: u32,
}

impl SourceTimes {
    fn get_ready_time(&self, work: Work) -> Duration {
        self.ready_time + self.round_trip_time * u32::from(!work.is_found_at_once)
    }

    fn estimate_slow_start_delay(&self, further_backlog: Duration) -> Duration {
        let window_count = (self.backlog + further_backlog).div_duration_f64(INITIAL_WINDOW_TIME);
        (self.round_trip_time).mul_f64(window_count.log2().clamp(0.0, MAX_SLOW_START_ROUND_TRIPS))
    }
}

/// Has the connected sources, and those whose dial is worth waiting for.
pub(super) struct Forecast(BTreeMap<PeerId, SourceTimes>);

impl Forecast {
    /// A dial older than `max_dial_age` is not awaited.
    pub fn new(
        sources: &[CatchUpSource],
        sample: &DifferenceSample,
        max_dial_age: Duration,
    ) -> Self {
        // A handshake through a forwarder doubles the measured time, also if hole punching succeeds.
        let get_hop_time = |source: &CatchUpSource| match source.link {
            SourceConnection::Connected { round_trip_time } => {
                Some(round_trip_time / source.hop_count)
            }
            SourceConnection::Dialing { .. } => None,
        };
        let hop_time = (sources.iter().filter_map(get_hop_time).min()).unwrap_or_default();
        let is_size_unknown = sample.address_count == 0;
        let create_times = |source: &CatchUpSource| {
            let dial_time = match source.link {
                SourceConnection::Connected { .. } => Duration::ZERO,
                // The first responses arrive before it connects, and may show that it is not needed.
                SourceConnection::Dialing { .. }
                    if is_size_unknown && !source.peer.address.is_public =>
                {
                    return None;
                }
                SourceConnection::Dialing { started_at } => {
                    let age = Some(started_at.elapsed()).filter(|age| *age < max_dial_age)?;
                    let hop_count = 2 - u32::from(source.peer.address.is_public);
                    // A dial that is late is expected to be as late again.
                    (hop_time * hop_count).abs_diff(age)
                }
            };
            let round_trip_time = source.hop_count * hop_time;
            let times = SourceTimes {
                ready_time: dial_time + round_trip_time,
                backlog: Duration::ZERO,
                round_trip_time,
                idle_time: Duration::ZERO,
                slowdown: sample.measure_slowdown(source.peer.peer_id()),
                penalty: source.penalty,
            };
            Some((source.peer.peer_id(), times))
        };
        Self(sources.iter().filter_map(create_times).collect())
    }

    /// Adds a round that started `age` ago.
    pub fn add_round(&mut self, peer_id: PeerId, age: Duration, work: Work) {
        if let Some(times) = self.0.get_mut(&peer_id) {
            let (start_time, transfer_time) = (
                times.get_ready_time(work).saturating_sub(age),
                work.transfer_time,
            );
            times.idle_time =
                times.idle_time.max(start_time) + transfer_time.mul_f64(times.slowdown);
            times.backlog += transfer_time;
        }
    }

    pub fn remove_round(&mut self, peer_id: PeerId, transfer_time: Duration) {
        if let Some(times) = self.0.get_mut(&peer_id) {
            times.idle_time = times
                .idle_time
                .saturating_sub(transfer_time.mul_f64(times.slowdown));
            times.backlog = times.backlog.saturating_sub(transfer_time);
        }
    }

    /// When a further round would end. Each point of a source's penalty counts as one more such round.
    pub fn estimate_end_time(&self, peer_id: PeerId, work: Work) -> Option<Duration> {
        let times = self.0.get(&peer_id)?;
        let (ready_time, transfer_time) = (times.get_ready_time(work), work.transfer_time);
        let start_time = times.idle_time.max(ready_time);
        let delay = (ready_time + transfer_time) * times.penalty
            + times.estimate_slow_start_delay(transfer_time);
        Some(start_time + transfer_time.mul_f64(times.slowdown) + delay)
    }

    /// When the source's present rounds will have ended.
    pub fn get_idle_time(&self, peer_id: PeerId) -> Duration {
        (self.0.get(&peer_id)).map_or(Duration::ZERO, |times| {
            times.idle_time + times.estimate_slow_start_delay(Duration::ZERO)
        })
    }
}
