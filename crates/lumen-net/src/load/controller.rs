//! Decides when work may start and when a client's write is refused. No I/O.
//!
//! Each [`Priority`] has a token bucket. A unit of work takes one token and returns two when it ends
//! in time, so concurrency doubles per round trip. Time adds tokens too. Above the priority's target
//! delay, both gains and the burst size fall with the square of the delay.
//!
//! Writes react to the backlogs that other peers report, and background work also to every other delay.
//! Each is measured on messages that arrive, so unreachable peers are never taken for load.

use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::backlog::{MAX_NORMAL_BACKLOG, MIN_SHORTAGE_DELAY};
use super::queuing_delay::{ESTIMATE_LIFETIME, MAX_SAMPLE_AGE, QueuingDelayEstimator};

/// Divided by the units of work in progress, so that work without responses slows down by itself.
const TOKENS_PER_SECOND: f64 = 1.0;
const TOKENS_PER_COMPLETION: f64 = 2.0;
/// If the requests of all authors doubled per round trip, they would fill the queues before the first
/// late response.
const TOKENS_PER_REQUEST_COMPLETION: f64 = 1.3;
/// A unit of work that took longer returns proportionally fewer tokens.
const MAX_TIMELY_SECONDS: f64 = 1.5;
/// Added to that per token of its cost.
const TIMELY_SECONDS_PER_TOKEN: f64 = 0.001;
/// Requests have no such minimum, because a ring may save less than any fixed rate per author.
const MIN_SPEED: f64 = 0.1;
/// The time constant of every sum and peak, and of the tokens beyond the burst size.
const DECAY_SECONDS: f64 = 4.0;
/// A write waits for three fsyncs in sequence, so a service time counts three times.
const SERVICE_TIME_FACTOR: u32 = 3;
/// Bounds the effect of a disk that has become slow, until the baseline has followed it.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(500);
/// Subtracted from a service time per byte, because a large body takes long without any load.
const SERVICE_TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// After a backlog has slowed requests down, one that gets no token is refused for this long.
const SHEDDING_DURATION: Duration = Duration::from_secs(10);
/// A request needs no tokens only if no backlog has slowed requests for this long per record, up to
/// [`MAX_QUIET_TIME`]. Otherwise a large one would pass in a short gap of an overload.
const QUIET_TIME_PER_RECORD: Duration = Duration::from_millis(50);
const MAX_QUIET_TIME: Duration = Duration::from_secs(4);
/// Under a backlog, a request that has ended in time admits the next after this pause, divided by that
/// one's cost. So a client that sends one request at a time is slowed, and not refused.
const OVERLOAD_PAUSE: Duration = Duration::from_secs(5);
/// An earlier request shows nothing about the present capacity.
const MAX_COMPLETION_AGE: Duration = Duration::from_secs(20);
/// A request is refused behind records whose saves take longer: in an overload, and under another delay.
const MAX_OVERLOAD_QUEUE_SECONDS: f64 = 5.0;
const MAX_QUEUE_SECONDS: f64 = 25.0;
/// The saves per second that an author without recent saves assumes, in the same two cases.
const MIN_OVERLOAD_SAVE_RATE: f64 = 0.4;
const MIN_SAVE_RATE: f64 = 3.0;

/// The median of this many delays of a timer counts, so that a suspend does not.
const TIMER_DELAY_COUNT: usize = 5;
/// Timeouts and pauses are multiples of the queuing delay, and would otherwise last for minutes.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(400);
/// If the contacts report backlogs too, a round trip waits for the processor at both ends, and for several
/// turns of each process. Otherwise it waits only for this one.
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
            Self::Write => 0.25,
            Self::Poll | Self::CatchUp => 0.125,
            Self::Request => 0.065,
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

/// 1 if work of `cost` tokens has ended in time after `duration`, and otherwise less.
pub(super) fn compute_timeliness(cost: usize, duration: Duration) -> f64 {
    let timely_seconds = MAX_TIMELY_SECONDS + TIMELY_SECONDS_PER_TOKEN * cost as f64;
    (timely_seconds / duration.as_secs_f64()).min(1.0)
}

struct AdmissionBucket {
    token_count: f64,
    running_count: u32,
}

/// Call [`Self::advance_time`] before every other method.
pub(super) struct LoadController {
    now: Instant,
    buckets: [AdmissionBucket; Priority::ALL.len()],
    ring_backlog: Duration,
    round_trips: QueuingDelayEstimator,
    /// How long this peer, as a holder, takes to verify and store a write.
    service_times: QueuingDelayEstimator,
    /// How late the latest timers have fired. The fastest responses hide a shortage of processor time,
    /// because they come from the processes without a backlog.
    timer_delays: [Duration; TIMER_DELAY_COUNT],
    /// The peak of all delays. It and the following values decay with [`DECAY_SECONDS`].
    peak_seconds: f64,
    /// The peak of the queuing delay while a listing ran, which that may have caused.
    listing_peak_seconds: f64,
    /// The peak of the backlog of most contacts.
    backlog_peak_seconds: f64,
    saved_record_count: f64,
    /// The end and the cost of the latest request, if it ended in time.
    timely_request: Option<(Instant, usize)>,
    /// When a backlog of most contacts last slowed requests down. That of a minority paces concurrent
    /// requests too, but refuses only those behind a full queue, because a quorum can omit it.
    slowed_at: Option<Instant>,
}

impl LoadController {
    pub fn new(now: Instant) -> Self {
        Self {
            now,
            buckets: Priority::ALL.map(|priority| AdmissionBucket {
                token_count: priority.get_burst_size(),
                running_count: 0,
            }),
            ring_backlog: Duration::ZERO,
            round_trips: QueuingDelayEstimator::new(now),
            service_times: QueuingDelayEstimator::new(now),
            timer_delays: Default::default(),
            peak_seconds: 0.0,
            listing_peak_seconds: 0.0,
            backlog_peak_seconds: 0.0,
            saved_record_count: 0.0,
            timely_request: None,
            slowed_at: None,
        }
    }

    /// `broad_backlog` is `ring_backlog` without a slow minority.
    pub fn advance_time(&mut self, now: Instant, ring_backlog: Duration, broad_backlog: Duration) {
        let seconds = (now - std::mem::replace(&mut self.now, now)).as_secs_f64();
        let decay = (-seconds / DECAY_SECONDS).exp();
        self.ring_backlog = ring_backlog;
        self.peak_seconds = self
            .get_present_delay_seconds()
            .max(self.peak_seconds * decay);
        self.backlog_peak_seconds =
            (self.backlog_peak_seconds * decay).max(broad_backlog.as_secs_f64());
        self.listing_peak_seconds *= decay;
        if self.buckets[Priority::Listing as usize].running_count > 0 {
            let delay_seconds = self.get_queuing_delay().as_secs_f64();
            self.listing_peak_seconds = self.listing_peak_seconds.max(delay_seconds);
        }
        self.saved_record_count *= decay;
        if broad_backlog.as_secs_f64() > Priority::Request.get_target_seconds() {
            self.slowed_at = Some(now);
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

    pub fn add_saved_records(&mut self, record_count: usize) {
        self.saved_record_count += record_count as f64;
    }

    /// Whether the contacts have more work than they can do.
    pub fn is_overloaded(&self) -> bool {
        self.ring_backlog > MAX_NORMAL_BACKLOG
    }

    pub fn get_queuing_delay(&self) -> Duration {
        let mut timer_delays = self.timer_delays;
        let timer_delay = *timer_delays.select_nth_unstable(TIMER_DELAY_COUNT / 2).1;
        let mut delay = (self.round_trips).get_queuing_delay(self.now, ESTIMATE_LIFETIME);
        if timer_delay >= MIN_SHORTAGE_DELAY {
            let factor = match self.is_ring_busy() {
                true => TIMER_DELAY_FACTOR,
                false => 1,
            };
            delay = delay.max(factor * timer_delay.min(MAX_TIMER_DELAY));
        }
        if self.is_overloaded() {
            delay = delay.max(self.ring_backlog);
        }
        delay
    }

    pub fn get_peak_backlog(&self) -> Duration {
        Duration::from_secs_f64(self.backlog_peak_seconds)
    }

    /// Whether a backlog of most contacts has slowed requests down in the last seconds.
    pub fn is_ring_busy(&self) -> bool {
        self.was_slowed_within(SHEDDING_DURATION)
    }

    pub fn get_last_queuing_delay(&self) -> Duration {
        self.round_trips.get_queuing_delay(self.now, Duration::MAX)
    }

    /// Takes `cost` tokens, or returns the time until it may. Without a recent backlog one token
    /// suffices, and the rest is a debt.
    pub fn try_start_work(&mut self, priority: Priority, cost: usize) -> Result<(), Duration> {
        let required_count = match self.has_recent_backlog(cost) {
            true => cost as f64,
            false => 1.0,
        };
        let missing_count = required_count - self.buckets[priority as usize].token_count;
        if missing_count > 0.0 && !self.can_start_without_tokens(priority, cost) {
            return Err(Duration::from_secs_f64(
                missing_count / self.get_token_rate(priority),
            ));
        }
        let bucket = &mut self.buckets[priority as usize];
        bucket.token_count -= cost as f64;
        bucket.running_count += 1;
        Ok(())
    }

    /// One write at a time is paced by its latency. Under a backlog that does not suffice for requests,
    /// because one per author is more than a small machine saves.
    fn can_start_without_tokens(&self, priority: Priority, cost: usize) -> bool {
        let follows_timely_request = |(ended_at, previous_cost): (Instant, usize)| {
            let pause = OVERLOAD_PAUSE.div_f64(cost.max(1) as f64);
            cost <= 2 * previous_cost
                && (pause..MAX_COMPLETION_AGE).contains(&(self.now - ended_at))
        };
        self.buckets[priority as usize].running_count == 0
            && match priority {
                Priority::Write => true,
                Priority::Request => {
                    !self.has_recent_backlog(cost)
                        || self.timely_request.is_some_and(follows_timely_request)
                }
                _ => false,
            }
    }

    /// Also cancels a debt, so a large batch holds back other work only while it runs.
    pub fn finish_work(&mut self, priority: Priority, cost: usize, duration: Duration) {
        let timeliness = compute_timeliness(cost, duration);
        let mut max_gain = TOKENS_PER_COMPLETION;
        if priority == Priority::Request {
            max_gain = TOKENS_PER_REQUEST_COMPLETION;
            self.timely_request = (timeliness == 1.0).then_some((self.now, cost));
        }
        let gain = max_gain * cost as f64 * timeliness * self.get_speed(priority);
        let bucket = &mut self.buckets[priority as usize];
        bucket.token_count = (bucket.token_count + gain).max(0.0);
        bucket.running_count -= 1;
    }

    /// Admits a request behind `unsaved_count` records, or returns the time after which to retry. If no
    /// backlog has kept it from its permit, the requests before it wait for holders that are offline.
    pub fn admit_request(&self, has_permit: bool, unsaved_count: usize) -> Result<(), Duration> {
        let (min_rate, max_seconds) = match self.is_overloaded() {
            true => (MIN_OVERLOAD_SAVE_RATE, MAX_OVERLOAD_QUEUE_SECONDS),
            false => (MIN_SAVE_RATE, MAX_QUEUE_SECONDS),
        };
        let rate = (self.saved_record_count / DECAY_SECONDS).max(min_rate);
        let is_queue_full = unsaved_count as f64 / rate > max_seconds
            && self.peak_seconds > MAX_NORMAL_BACKLOG.as_secs_f64();
        match is_queue_full || !has_permit && self.is_ring_busy() {
            true => Err(OVERLOAD_PAUSE),
            false => Ok(()),
        }
    }

    fn has_recent_backlog(&self, cost: usize) -> bool {
        let quiet_time = QUIET_TIME_PER_RECORD.mul_f64(cost.saturating_sub(1) as f64);
        self.was_slowed_within(quiet_time.min(MAX_QUIET_TIME))
    }

    fn was_slowed_within(&self, duration: Duration) -> bool {
        (self.slowed_at).is_some_and(|time| self.now - time <= duration)
    }

    fn get_token_rate(&self, priority: Priority) -> f64 {
        let running_count = self.buckets[priority as usize].running_count;
        let mut speed = self.get_speed(priority);
        // One step per delay builds no queue, and the delay may be that of a longer path.
        if priority == Priority::Listing && running_count == 0 {
            speed = speed.max(1.0 / self.get_delay_seconds(priority).max(1.0));
        }
        TOKENS_PER_SECOND * speed / f64::from(running_count.max(1))
    }

    /// Above 0, and at most 1.
    fn get_speed(&self, priority: Priority) -> f64 {
        let ratio = priority.get_target_seconds() / self.get_delay_seconds(priority);
        match priority {
            Priority::Request => ratio.powi(2).min(1.0),
            _ => ratio.powi(2).clamp(MIN_SPEED, 1.0),
        }
    }

    /// The delay to which `priority` reacts.
    fn get_delay_seconds(&self, priority: Priority) -> f64 {
        match priority {
            Priority::Write | Priority::Request => self.ring_backlog.as_secs_f64(),
            // A transfer keeps the disk and the link busy by design, and its checks follow at once.
            Priority::Poll | Priority::CatchUp => self
                .get_queuing_delay()
                .as_secs_f64()
                .max(self.backlog_peak_seconds),
            Priority::Maintenance => self.peak_seconds,
            // A client waits, so the peak of other work that has ended does not count.
            Priority::Listing => self
                .get_present_delay_seconds()
                .max(self.listing_peak_seconds),
        }
    }

    /// The longest of all delays.
    fn get_present_delay_seconds(&self) -> f64 {
        let service_delay = (self.service_times).get_queuing_delay(self.now, MAX_SAMPLE_AGE);
        let delay = service_delay.max(self.get_queuing_delay());
        delay.max(self.ring_backlog).as_secs_f64()
    }
}

#[cfg(test)]
mod tests;
