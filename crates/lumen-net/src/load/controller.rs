//! Decides when work may start and when a client's write is refused. No I/O.
//!
//! Each [`Priority`] has a token bucket. A unit of work takes one token and returns two when it ends
//! in time, so concurrency doubles per round trip. Time adds tokens too. Above the priority's target
//! delay, both gains and the burst size fall with the square of the delay.
//!
//! Every delay is measured on messages that arrive, so unreachable peers are never taken for load.

use std::ops::Range;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::queuing_delay::{ESTIMATE_LIFETIME, MAX_SAMPLE_AGE, QueuingDelayEstimator};
use crate::Service;

/// Divided by the units of work in progress, so that work without responses slows down by itself.
const TOKENS_PER_SECOND: f64 = 1.0;
const TOKENS_PER_COMPLETION: f64 = 2.0;
/// Both gains for requests. If the requests of all authors doubled per round trip, they would fill the
/// queues before the first late response.
const TOKENS_PER_REQUEST_COMPLETION: f64 = 1.3;
const HIGH_DEMAND_TOKENS_PER_SECOND: f64 = 0.3;
/// A unit of work that took longer returns proportionally fewer tokens.
const MAX_TIMELY_SECONDS: f64 = 1.5;
/// Added to that per token of its cost.
const TIMELY_SECONDS_PER_TOKEN: f64 = 0.001;
const MIN_SPEED: f64 = 0.1;
/// The time constant of every sum and peak, and of the tokens beyond the burst size.
const DECAY_SECONDS: f64 = 4.0;
/// A write waits for three fsyncs in sequence, so a service time counts three times.
const SERVICE_TIME_FACTOR: u32 = 3;
/// Bounds the effect of a disk that has become slow, until the baseline has followed it.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(500);
/// Subtracted from a service time per byte, because a large body takes long without any load.
const SERVICE_TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// An overloaded author admits as many records as it can save in this time.
const MAX_BACKLOG_SECONDS: f64 = 5.0;
/// A shedding author assumes at least this many saves per second, and thus admits 2 records.
const MIN_SHEDDING_SAVE_RATE: f64 = 0.4;
/// Under a delay that other work causes, it admits what it can save within a client's usual timeout.
const MAX_DELAYED_BACKLOG_SECONDS: f64 = 25.0;
/// Writes cause none of a delay up to the first of these shares of the traffic, and all of it from the
/// second. On real processes, they were 2 to 40% after a mass restart and over 70% in an overload.
const WRITE_SHARE_RANGE: Range<f64> = 0.45..0.75;
/// Only an author with this many records per second sheds load.
const MIN_HIGH_DEMAND_RATE: f64 = 1.25;
/// One batch or burst is no sustained demand. So a request counts for at most this many records, and for
/// at most [`MAX_DEMAND_RATE`] per second since the previous one.
const MAX_DEMAND_PER_REQUEST: f64 = 3.0;
const MAX_DEMAND_RATE: f64 = 16.0;
/// An overload of writes causes other traffic, which must not hide it. So the attribution decays slowly.
const ATTRIBUTION_DECAY_SECONDS: f64 = 30.0;
/// Below this delay, which jitter can cause, an author that is not shedding ignores a request's size.
const MAX_JITTER_SECONDS: f64 = 0.75;
/// An overloaded author sheds load for [`SHEDDING_DURATION`] after this many requests have waited, or
/// after it has refused one behind others.
const MIN_SHEDDING_REQUEST_COUNT: usize = 3;
const SHEDDING_DURATION: Duration = Duration::from_secs(15);
/// Any other author admits this many records more, because jitter and slow disks also cause delays.
const EXEMPT_RECORD_COUNT: usize = 50;

/// The median of this many delays of a timer counts, so that a suspend does not.
const TIMER_DELAY_COUNT: usize = 5;
/// A shorter delay of a timer can come from one long job.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(100);
/// Timeouts and pauses are multiples of the queuing delay, and would otherwise last for minutes.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(400);
/// A round trip waits for the processor at both ends, and for several turns of a process with a backlog.
const TIMER_DELAY_FACTOR: u32 = 10;

/// The kinds of work that the controller paces, highest first. Heartbeats, reads and the requests of
/// other peers rank above all of them, and never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The look-up and the attempt for one group of admitted records.
    Write,
    /// A client's write request, from its admission until it lacks at most its quorum. It costs a token per record.
    Request,
    /// The poll for the quorum of one group of pending records.
    Poll,
    /// A round that the own slice needs to become complete.
    CatchUp,
    /// A join, a repair or gossip round, or a probe of an absent peer.
    Maintenance,
    /// A step of a client's listing.
    Listing,
}

impl Priority {
    pub(super) const ALL: [Self; 6] = [
        Self::Write,
        Self::Request,
        Self::Poll,
        Self::CatchUp,
        Self::Maintenance,
        Self::Listing,
    ];

    /// The delay above which this work slows down.
    fn get_target_seconds(self) -> f64 {
        match self {
            Self::Write | Self::Request => 0.25,
            Self::Poll | Self::CatchUp => 0.125,
            Self::Maintenance | Self::Listing => 0.0625,
        }
    }

    /// The units of work that an idle peer may start at once. A peer's share of a small machine is
    /// about one write per second, so all authors together saturate it with very few.
    fn get_burst_size(self) -> f64 {
        match self {
            Self::Write => 2.0,
            Self::Request => 1.0,
            Self::CatchUp => 32.0,
            Self::Poll | Self::Maintenance | Self::Listing => 16.0,
        }
    }
}

struct AdmissionBucket {
    token_count: f64,
    running_count: u32,
}

/// Call [`Self::advance_time`] before every other method.
pub(super) struct LoadController {
    now: Instant,
    buckets: [AdmissionBucket; Priority::ALL.len()],
    round_trips: QueuingDelayEstimator,
    /// Round trips miss an overload of batches, because the scheduler favors a thread that only
    /// answers a datagram. Every holder, however, stores its share of all writes.
    service_times: QueuingDelayEstimator,
    /// How late the latest timers have fired. The fastest responses hide a shortage of processor time,
    /// because they come from the processes without a backlog.
    timer_delays: [Duration; TIMER_DELAY_COUNT],
    /// The peak of both estimates. It and the following sums decay with [`DECAY_SECONDS`].
    peak_seconds: f64,
    /// The same without the constant part of the round trips, which fewer writes would not reduce.
    variable_peak_seconds: f64,
    /// The peak of the round trips' delay while a listing ran, which that may have caused.
    listing_peak_seconds: f64,
    write_bytes: f64,
    total_bytes: f64,
    saved_record_count: f64,
    /// The submitted records, within [`MAX_DEMAND_PER_REQUEST`].
    demand: f64,
    submitted_at: Instant,
    /// Whether a request has waited behind others during the present high demand.
    has_excess_demand: bool,
    /// The part of the delay that writes cause, from 0 to 1.
    write_attribution: f64,
    shedding_until: Instant,
}

impl LoadController {
    pub fn new(now: Instant) -> Self {
        Self {
            now,
            buckets: Priority::ALL.map(|priority| AdmissionBucket {
                token_count: priority.get_burst_size(),
                running_count: 0,
            }),
            round_trips: QueuingDelayEstimator::new(now),
            service_times: QueuingDelayEstimator::new(now),
            timer_delays: Default::default(),
            peak_seconds: 0.0,
            variable_peak_seconds: 0.0,
            listing_peak_seconds: 0.0,
            write_bytes: 0.0,
            total_bytes: 0.0,
            saved_record_count: 0.0,
            demand: 0.0,
            submitted_at: now,
            has_excess_demand: false,
            write_attribution: 0.0,
            shedding_until: now,
        }
    }

    pub fn advance_time(&mut self, now: Instant) {
        let seconds = (now - std::mem::replace(&mut self.now, now)).as_secs_f64();
        let decay = (-seconds / DECAY_SECONDS).exp();
        self.demand *= decay;
        self.has_excess_demand &= self.has_high_demand();
        // An overload of writes gives every holder many service times.
        let service_delay = self.service_times.get_queuing_delay(now, MAX_SAMPLE_AGE);
        let delay = service_delay.max(self.get_queuing_delay());
        self.peak_seconds = delay.as_secs_f64().max(self.peak_seconds * decay);
        self.listing_peak_seconds *= decay;
        if self.buckets[Priority::Listing as usize].running_count > 0 {
            let delay_seconds = self.get_queuing_delay().as_secs_f64();
            self.listing_peak_seconds = self.listing_peak_seconds.max(delay_seconds);
        }
        let constant_delay = self.round_trips.get_constant_delay();
        let mut variable_delay =
            service_delay.max(self.get_queuing_delay().saturating_sub(constant_delay));
        // The slowest machines saturate first, and a quorum does not wait for them.
        if self.has_excess_demand {
            variable_delay = variable_delay.max(self.round_trips.get_partial_delay(now));
        }
        self.variable_peak_seconds =
            (variable_delay.as_secs_f64()).max(self.variable_peak_seconds * decay);
        self.write_bytes *= decay;
        self.total_bytes *= decay;
        self.saved_record_count *= decay;
        self.write_attribution *= (-seconds / ATTRIBUTION_DECAY_SECONDS).exp();
        if !delay.is_zero() {
            let Range { start, end } = WRITE_SHARE_RANGE;
            let share = self.write_bytes / self.total_bytes.max(1.0);
            let attribution = ((share - start) / (end - start)).min(1.0);
            self.write_attribution = self.write_attribution.max(attribution);
        }
        for priority in Priority::ALL {
            let (speed, rate) = (self.get_speed(priority), self.get_token_rate(priority));
            let burst_size = (priority.get_burst_size() * speed).max(1.0);
            let count = &mut self.buckets[priority as usize].token_count;
            *count = if *count > burst_size {
                burst_size + (*count - burst_size) * decay.powf(1.0 / speed)
            } else {
                burst_size.min(*count + rate * seconds)
            };
        }
    }

    pub fn add_round_trip(&mut self, peer_id: PeerId, duration: Duration) {
        (self.round_trips).add_sample(self.now, Some(peer_id), duration);
    }

    pub fn reset_round_trips(&mut self) {
        self.round_trips = QueuingDelayEstimator::new(self.now);
    }

    pub fn add_service_time(&mut self, duration: Duration, byte_count: usize) {
        let excess = duration.saturating_sub(SERVICE_TIME_PER_BYTE * byte_count as u32);
        let sample = SERVICE_TIME_FACTOR * excess.min(MAX_SERVICE_TIME);
        self.service_times.add_sample(self.now, None, sample);
    }

    pub fn add_timer_delay(&mut self, delay: Duration) {
        self.timer_delays.rotate_right(1);
        self.timer_delays[0] = delay;
    }

    pub fn add_traffic(&mut self, service: Service, byte_count: usize) {
        self.total_bytes += byte_count as f64;
        if service == Service::Write {
            self.write_bytes += byte_count as f64;
        }
    }

    pub fn add_submitted_records(&mut self, record_count: usize) {
        let interval = self.now - std::mem::replace(&mut self.submitted_at, self.now);
        let max_demand = MAX_DEMAND_PER_REQUEST.min(MAX_DEMAND_RATE * interval.as_secs_f64());
        self.demand += max_demand.min(record_count as f64);
    }

    fn has_high_demand(&self) -> bool {
        self.demand / DECAY_SECONDS >= MIN_HIGH_DEMAND_RATE
    }

    pub fn add_saved_records(&mut self, record_count: usize) {
        self.saved_record_count += record_count as f64;
    }

    pub fn get_queuing_delay(&self) -> Duration {
        let mut timer_delays = self.timer_delays;
        let timer_delay = *timer_delays.select_nth_unstable(TIMER_DELAY_COUNT / 2).1;
        let delay = self
            .round_trips
            .get_queuing_delay(self.now, ESTIMATE_LIFETIME);
        match timer_delay >= MIN_TIMER_DELAY {
            true => delay.max(TIMER_DELAY_FACTOR * timer_delay.min(MAX_TIMER_DELAY)),
            false => delay,
        }
    }

    pub fn get_last_queuing_delay(&self) -> Duration {
        self.round_trips.get_queuing_delay(self.now, Duration::MAX)
    }

    /// Takes `cost` tokens if there is at least one, or returns the time until there is. One write at a
    /// time needs none: its latency paces it, and unlike the delay, that falls as soon as an overload ends.
    /// A shedding author's small requests do, because one per author is more than a small machine saves.
    pub fn try_start_work(&mut self, priority: Priority, cost: usize) -> Result<(), Duration> {
        let rate = self.get_token_rate(priority);
        let allows_one = match priority {
            Priority::Request => !self.is_shedding() || cost > EXEMPT_RECORD_COUNT,
            _ => priority == Priority::Write,
        };
        let bucket = &mut self.buckets[priority as usize];
        if bucket.token_count < 1.0 && !(allows_one && bucket.running_count == 0) {
            return Err(Duration::from_secs_f64((1.0 - bucket.token_count) / rate));
        }
        bucket.token_count -= cost as f64;
        bucket.running_count += 1;
        Ok(())
    }

    /// Also cancels a debt, so a large batch holds back other work only while it runs.
    pub fn finish_work(&mut self, priority: Priority, cost: usize, duration: Duration) {
        let timely_seconds = MAX_TIMELY_SECONDS + TIMELY_SECONDS_PER_TOKEN * cost as f64;
        let timeliness = (timely_seconds / duration.as_secs_f64()).min(1.0);
        let max_gain = match priority {
            Priority::Request => TOKENS_PER_REQUEST_COMPLETION,
            _ => TOKENS_PER_COMPLETION,
        };
        let gain = max_gain * cost as f64 * timeliness * self.get_speed(priority);
        let bucket = &mut self.buckets[priority as usize];
        bucket.token_count = (bucket.token_count + gain).max(0.0);
        bucket.running_count -= 1;
    }

    /// Whether this author has recently had more demand than capacity while writes caused a delay.
    pub fn is_shedding(&self) -> bool {
        self.shedding_until > self.now && self.has_high_demand()
    }

    /// Admits a request of `record_count` records behind `waiting_count` requests and `backlog_count`
    /// unsaved records, or returns the time after which to retry.
    pub fn admit_request(
        &mut self,
        waiting_count: usize,
        backlog_count: usize,
        record_count: usize,
    ) -> Result<(), Duration> {
        let target_seconds = Priority::Request.get_target_seconds();
        self.has_excess_demand |= waiting_count > 0 && self.has_high_demand();
        if self.peak_seconds.max(self.variable_peak_seconds) <= target_seconds {
            return Ok(());
        }
        let delay_seconds = self.get_delay_seconds(Priority::Request);
        let is_overloaded = delay_seconds > target_seconds;
        if is_overloaded && waiting_count >= MIN_SHEDDING_REQUEST_COUNT {
            self.shedding_until = self.now + SHEDDING_DURATION;
        }
        let mut unsaved_count = waiting_count + backlog_count;
        if self.is_shedding() || delay_seconds >= MAX_JITTER_SECONDS {
            unsaved_count += record_count;
        }
        if !self.is_shedding() {
            unsaved_count = unsaved_count.saturating_sub(EXEMPT_RECORD_COUNT);
        }
        let max_seconds = if is_overloaded || self.is_shedding() {
            MAX_BACKLOG_SECONDS
        } else {
            MAX_DELAYED_BACKLOG_SECONDS
        };
        let min_rate = match self.is_shedding() {
            true => MIN_SHEDDING_SAVE_RATE,
            false => TOKENS_PER_SECOND,
        };
        let rate = (self.saved_record_count / DECAY_SECONDS).max(min_rate);
        let excess_seconds = unsaved_count as f64 / rate - max_seconds;
        if excess_seconds <= 0.0 {
            return Ok(());
        }
        if waiting_count + backlog_count > 0 && is_overloaded {
            self.shedding_until = self.now + SHEDDING_DURATION;
        }
        Err(Duration::from_secs_f64(
            excess_seconds.min(MAX_BACKLOG_SECONDS),
        ))
    }

    fn get_token_rate(&self, priority: Priority) -> f64 {
        let running_count = self.buckets[priority as usize].running_count;
        let mut speed = self.get_speed(priority);
        // One step per delay builds no queue, and the delay may be that of a longer path.
        if priority == Priority::Listing && running_count == 0 {
            speed = speed.max(1.0 / self.get_delay_seconds(priority).max(1.0));
        }
        let max_rate = match priority {
            Priority::Request if self.has_high_demand() => HIGH_DEMAND_TOKENS_PER_SECOND,
            _ => TOKENS_PER_SECOND,
        };
        max_rate * speed / f64::from(running_count.max(1))
    }

    /// From [`MIN_SPEED`] to 1.
    fn get_speed(&self, priority: Priority) -> f64 {
        let ratio = priority.get_target_seconds() / self.get_delay_seconds(priority);
        ratio.powi(2).clamp(MIN_SPEED, 1.0)
    }

    /// The delay to which `priority` reacts.
    fn get_delay_seconds(&self, priority: Priority) -> f64 {
        match priority {
            // The look-ups of a large ring keep the share of writes low even in their overload.
            Priority::Write | Priority::Request if self.has_excess_demand => {
                self.variable_peak_seconds
            }
            Priority::Write | Priority::Request => {
                self.variable_peak_seconds * self.write_attribution
            }
            // A transfer keeps the disk and the link busy by design, and its checks follow at once.
            Priority::Poll | Priority::CatchUp => self.get_queuing_delay().as_secs_f64(),
            Priority::Maintenance => self.peak_seconds,
            // A client waits, so the peak of other work that has ended does not count.
            Priority::Listing => {
                let delay = (self.service_times).get_queuing_delay(self.now, MAX_SAMPLE_AGE);
                let delay_seconds = delay.max(self.get_queuing_delay()).as_secs_f64();
                delay_seconds.max(self.listing_peak_seconds)
            }
        }
    }
}

#[cfg(test)]
mod tests;
