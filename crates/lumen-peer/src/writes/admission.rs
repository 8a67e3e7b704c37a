//! Admission control: delays or refuses client requests before they enter the outbox.
//!
//! Overload is usually spread over many authors, none of which has a long queue. So each author
//! limits itself, in two ways:
//!
//! - While the network has a queuing delay, a token bucket paces the records.
//! - A limit on concurrent requests holds back a surge until that delay has been measured.
//!
//! A refusal needs a queuing delay or, for a large batch, an excessive [`ServiceTime`]. Both are
//! measured on messages that arrive, so unreachable peers cause neither.

use std::time::Duration;

use lumen_net::Network;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::WriteError;
use super::decaying_value::DecayingValue;
use super::service_time::ServiceTime;

/// Demand is sustained once this many bursts have arrived since the queue was last empty, or the
/// requests in progress have this many records beyond the bucket size. Requests within
/// [`BURST_INTERVAL`] are one burst.
const SUSTAINED_BURST_COUNT: usize = 8;
const SUSTAINED_RECORD_COUNT: f64 = 48.0;
const BURST_INTERVAL: Duration = Duration::from_millis(100);
/// Without sustained demand, congestion delays a request by at most this time.
const MAX_BURST_DELAY: Duration = Duration::from_secs(5);
/// With it, a request is refused after this wait, or if this many are already waiting.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);
const MAX_WAITING_COUNT: f64 = 8.0;
/// No request waits longer.
const MAX_DELAY: Duration = Duration::from_secs(15);
/// An author sheds load for this long after a refusal, and while the queuing delay exceeds what
/// jitter causes. It then keeps almost no queue.
const SHEDDING_DURATION: Duration = Duration::from_secs(3);
const MIN_SHEDDING_QUEUING_SECONDS: f64 = 0.75;
/// While shedding, a request may have this many records beyond the bucket size.
const MAX_SHEDDING_RECORD_COUNT: f64 = 4.0;
/// For this long after a refusal amid other requests, a batch may be the backlog of an overload.
const BACKLOG_DURATION: Duration = Duration::from_secs(30);
/// With at most this many waiting requests and no refusal, a paced author may exceed its bucket size
/// and its concurrency limit by as many. Jitter or a short saturation then delays no write.
const LOW_DEMAND_COUNT: usize = 3;
/// A timely response this long after the start of the wait shows that congestion is not its cause.
const MIN_SUSPENSION_DELAY: Duration = Duration::from_secs(1);
/// So does this time without a late response.
const MAX_SUSPENSION_DELAY: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The delays, beyond the usual response time, of a timely and of a late response.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(200);
const MIN_LATE_DELAY: Duration = Duration::from_secs(1);
/// A paced author may add one record per this many queuing delays to its reserved rate.
const QUEUING_DELAYS_PER_RECORD: f64 = 6.0;
/// A remembered queuing delay below this many seconds ends the pacing.
const MIN_QUEUING_SECONDS: f64 = 0.02;
/// A higher queuing delay counts as this many seconds, which bounds the recovery time.
const MAX_QUEUING_SECONDS: f64 = 2.0;
/// The reserved rate relative to the usual one. A short saturation therefore does not refuse a busy
/// author's normal load, and a long one lowers its rate gradually.
const RESERVED_RATE_FACTOR: f64 = 1.25;
/// The bucket holds this many tokens, plus [`BUCKET_SECONDS`] of the usual rate.
const MIN_BUCKET_SIZE: f64 = 1.0;
const BUCKET_SECONDS: f64 = 3.0;
/// The records of a request beyond its first delay later requests by at most this many seconds.
const MAX_DEBT_SECONDS: f64 = 3.0;
/// A request of this size saturates the own uplink by itself, and the send window limits it instead.
const MIN_BULK_REQUEST_BYTES: usize = 256 << 10;
/// Below this rate of saves, a bulk request is not what delays the responses.
const MIN_BULK_BYTES_PER_SECOND: f64 = 16_000.0;

#[derive(Debug, Default)]
struct State {
    updated_at: Option<Instant>,
    /// The recent maximum. Its decay raises the rate gradually after the delay has ended.
    queuing_seconds: DecayingValue<6>,
    /// Requests saved without saturation. Each raises the concurrency limit, which thus doubles per
    /// round trip.
    recent_save_count: DecayingValue<3>,
    /// The same over a longer time, which gives the usual rate.
    usual_save_count: DecayingValue<20>,
    saved_bytes: DecayingValue<10>,
    service_time: ServiceTime,
    /// The tokens missing from a full bucket, at one per record.
    used_token_count: f64,
    refused_at: Option<Instant>,
    /// The latest refusal while other requests were in progress.
    backlog_refused_at: Option<Instant>,
    /// The requests in any phase.
    permit_count: usize,
    waiting_count: usize,
    /// The records of the waiting and admitted requests, other than bulk ones.
    record_count: usize,
    /// The bursts since the queue was last empty, and the start of the latest.
    burst_count: usize,
    burst_started_at: Option<Instant>,
    request_count: usize,
    bulk_request_count: usize,
    /// Whether the requests in progress wait for unreachable holders, and so do not count.
    is_limit_suspended: bool,
    /// The arrival time and the delay of the latest response.
    latest_response: Option<(Instant, Duration)>,
}

impl State {
    fn advance_time(&mut self, network: &Network) {
        let now = Instant::now();
        let seconds = (now - self.updated_at.replace(now).unwrap_or(now)).as_secs_f64();
        self.queuing_seconds.apply_decay(seconds);
        self.recent_save_count.apply_decay(seconds);
        self.usual_save_count.apply_decay(seconds);
        self.saved_bytes.apply_decay(seconds);
        self.service_time.advance_time(now);
        if self.bulk_request_count == 0 || !self.is_saving_in_bulk() {
            self.latest_response = network.get_latest_response_delay();
            let current_seconds = network
                .get_queuing_delay()
                .as_secs_f64()
                .min(MAX_QUEUING_SECONDS);
            self.queuing_seconds.0 = self.queuing_seconds.0.max(current_seconds);
        } else {
            self.latest_response = Some((now, Duration::ZERO));
            self.queuing_seconds.0 = 0.0;
        }
        self.is_limit_suspended &= !self.is_congested() && !self.is_below_concurrency_limit(0.0);
        self.used_token_count = self.get_paced_rate().map_or(0.0, |rate| {
            (self.used_token_count - rate * seconds).max(0.0)
        });
    }

    /// In records per second; `None` without a recent queuing delay.
    fn get_paced_rate(&self) -> Option<f64> {
        (self.queuing_seconds.0 >= MIN_QUEUING_SECONDS).then(|| {
            RESERVED_RATE_FACTOR * self.usual_save_count.get_rate()
                + 1.0 / (QUEUING_DELAYS_PER_RECORD * self.queuing_seconds.0)
        })
    }

    fn get_bucket_size(&self) -> f64 {
        MIN_BUCKET_SIZE + BUCKET_SECONDS * self.usual_save_count.get_rate()
    }

    fn add_waiting_request(&mut self, record_count: usize) {
        self.record_count += record_count;
        if self.waiting_count == 0 {
            self.burst_count = 0;
        }
        if self
            .burst_started_at
            .is_none_or(|time| time.elapsed() >= BURST_INTERVAL)
        {
            self.burst_started_at = Some(Instant::now());
            self.burst_count += 1;
        }
        self.waiting_count += 1;
    }

    /// Whether congestion meets sustained demand, which is the condition for any refusal.
    fn is_overloaded(&self) -> bool {
        self.is_congested()
            && (self.is_shedding()
                || self.burst_count >= SUSTAINED_BURST_COUNT
                || self.record_count as f64 >= self.get_max_record_count())
    }

    fn has_concurrent_requests(&self) -> bool {
        self.permit_count > 1
    }

    /// Whether one request is all of the demand.
    fn is_isolated_request(&self) -> bool {
        !self.has_concurrent_requests()
            && (self.backlog_refused_at).is_none_or(|time| time.elapsed() >= BACKLOG_DURATION)
    }

    /// The records that may be in progress under congestion. An isolated request gets the next
    /// higher limit, because an idle author's few samples may stem from jitter or an ended stall.
    fn get_max_record_count(&self) -> f64 {
        let exceeds_jitter =
            self.has_high_delay() || self.has_late_response() || self.service_time.is_excessive();
        let extra_count = match self.is_isolated_request() {
            false if self.is_shedding() => MAX_SHEDDING_RECORD_COUNT,
            true if !exceeds_jitter => f64::INFINITY,
            _ => SUSTAINED_RECORD_COUNT,
        };
        self.get_bucket_size() + extra_count
    }

    fn is_saving_in_bulk(&self) -> bool {
        self.saved_bytes.get_rate() >= MIN_BULK_BYTES_PER_SECOND
    }

    fn is_shedding(&self) -> bool {
        self.refused_at
            .is_some_and(|time| time.elapsed() < SHEDDING_DURATION)
            || self.has_high_delay()
    }

    fn has_high_delay(&self) -> bool {
        self.queuing_seconds.0 >= MIN_SHEDDING_QUEUING_SECONDS
    }

    fn refuse_request(&mut self) -> WriteError {
        tracing::debug!(state = ?self, "write refused by admission control");
        self.refused_at = Some(Instant::now());
        if self.has_concurrent_requests() {
            self.backlog_refused_at = self.refused_at;
        }
        WriteError::Overloaded
    }

    fn get_max_congestion_delay(&self) -> Duration {
        if self.is_overloaded() {
            REFUSAL_DELAY
        } else {
            MAX_BURST_DELAY
        }
    }

    /// A client whose requests are slow may combine its records into ever larger ones.
    fn is_request_too_large(&self, record_count: usize) -> bool {
        (self.is_congested() || self.service_time.is_excessive())
            && !self.is_saving_in_bulk()
            && record_count as f64 > self.get_max_record_count()
    }

    fn is_queue_full(&self) -> bool {
        let base_count = if self.is_shedding() {
            0.0
        } else {
            MAX_WAITING_COUNT
        };
        self.is_overloaded() && self.waiting_count as f64 >= base_count + self.get_bucket_size()
    }

    /// Zero if a request may proceed now, and otherwise the time until the next check.
    fn compute_wait(&self) -> Duration {
        let Some(rate) = self.get_paced_rate() else {
            let has_capacity = self.is_limit_suspended || self.is_below_concurrency_limit(0.0);
            return if has_capacity {
                Duration::ZERO
            } else {
                POLL_INTERVAL
            };
        };
        let is_demand_low = self.waiting_count <= LOW_DEMAND_COUNT && !self.is_shedding();
        let margin = if is_demand_low {
            LOW_DEMAND_COUNT as f64
        } else {
            0.0
        };
        if !self.is_below_concurrency_limit(margin) {
            return POLL_INTERVAL;
        }
        let missing_count = self.used_token_count + 1.0 - self.get_bucket_size() - margin;
        Duration::from_secs_f64(missing_count.max(0.0) / rate).min(POLL_INTERVAL)
    }

    fn start_request(&mut self, record_count: usize) {
        self.waiting_count -= 1;
        self.request_count += 1;
        if let Some(rate) = self.get_paced_rate() {
            self.used_token_count += (record_count as f64).min(1.0 + rate * MAX_DEBT_SECONDS);
        }
    }

    fn is_below_concurrency_limit(&self, margin: f64) -> bool {
        (self.request_count + 1) as f64
            <= self.get_bucket_size() + self.recent_save_count.0 + margin
    }

    /// The arrival time of the latest response, if it was timely.
    fn get_timely_response_time(&self) -> Option<Instant> {
        let (time, delay) = self.latest_response?;
        (delay <= MAX_TIMELY_DELAY).then_some(time)
    }

    fn has_late_response(&self) -> bool {
        self.latest_response.is_some_and(|(time, delay)| {
            delay >= MIN_LATE_DELAY && time.elapsed() < MAX_SUSPENSION_DELAY
        })
    }

    fn is_congested(&self) -> bool {
        self.get_paced_rate().is_some() || self.has_late_response()
    }
}

/// Decides when client requests may enter the outbox.
#[derive(Default)]
pub(super) struct Admission {
    state: Mutex<State>,
    /// Held by the oldest waiting request.
    queue_lock: tokio::sync::Mutex<()>,
    capacity_available: Notify,
}

impl Admission {
    /// Waits, for at most `max_delay`, until a request may proceed.
    pub async fn admit_request<'a>(
        &'a self,
        network: &'a Network,
        record_count: usize,
        byte_count: usize,
        max_delay: Duration,
    ) -> Result<AdmissionPermit<'a>, WriteError> {
        let mut permit = AdmissionPermit {
            admission: self,
            network,
            phase: Phase::Arrived,
            record_count,
            is_saved: false,
        };
        permit.phase = {
            let mut state = self.lock_state(network);
            state.permit_count += 1;
            if state.is_request_too_large(record_count) {
                return Err(state.refuse_request());
            } else if byte_count >= MIN_BULK_REQUEST_BYTES {
                state.bulk_request_count += 1;
                Phase::Bulk
            } else if state.is_queue_full() {
                return Err(state.refuse_request());
            } else {
                state.add_waiting_request(record_count);
                Phase::Waiting
            }
        };
        if permit.phase == Phase::Waiting {
            let wait = timeout(max_delay.min(MAX_DELAY), self.wait_for_capacity(network));
            let queue_guard = wait.await.ok().flatten();
            let mut state = self.lock_state(network);
            if (queue_guard.is_none() && state.is_overloaded())
                || state.is_request_too_large(record_count)
            {
                return Err(state.refuse_request());
            }
            // A request that was admitted because of its wait leaves no debt to later ones.
            state.start_request(queue_guard.as_ref().map_or(0, |_| record_count));
            permit.phase = Phase::Admitted;
        }
        Ok(permit)
    }

    /// Reports records that were saved, also before their request ends.
    pub fn add_saved_bytes(&self, network: &Network, byte_count: usize) {
        self.lock_state(network).saved_bytes.0 += byte_count as f64;
    }

    /// Reports how long this peer, as a holder, took to verify and store a request.
    pub fn add_service_time(&self, duration: Duration, byte_count: usize) {
        self.state
            .lock()
            .service_time
            .add_sample(duration, byte_count, Instant::now());
    }

    /// Returns the guard of `queue_lock`, or `None` if the wait is too long under congestion.
    async fn wait_for_capacity(
        &self,
        network: &Network,
    ) -> Option<tokio::sync::MutexGuard<'_, ()>> {
        let started_at = Instant::now();
        let queue_guard = self.queue_lock.lock().await;
        // Only a wait at the head of the queue shows that the admitted requests make no progress.
        let blocked_at = Instant::now();
        loop {
            let wait = {
                let mut state = self.lock_state(network);
                if !state.is_congested() {
                    state.is_limit_suspended |= blocked_at.elapsed() >= MAX_SUSPENSION_DELAY
                        || state.get_timely_response_time()
                            >= Some(blocked_at + MIN_SUSPENSION_DELAY);
                } else if started_at.elapsed() >= state.get_max_congestion_delay() {
                    return None;
                }
                state.compute_wait()
            };
            if wait.is_zero() {
                return Some(queue_guard);
            }
            let _ = timeout(wait, self.capacity_available.notified()).await;
        }
    }

    fn lock_state(&self, network: &Network) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.advance_time(network);
        state
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Arrived,
    Waiting,
    Admitted,
    Bulk,
}

/// Counts a request until it is dropped.
pub(super) struct AdmissionPermit<'a> {
    admission: &'a Admission,
    network: &'a Network,
    phase: Phase,
    record_count: usize,
    /// Whether the request's records were saved.
    pub is_saved: bool,
}

impl Drop for AdmissionPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.admission.lock_state(self.network);
        state.permit_count -= 1;
        match self.phase {
            Phase::Arrived => return,
            Phase::Waiting => state.waiting_count -= 1,
            Phase::Admitted => state.request_count -= 1,
            Phase::Bulk => state.bulk_request_count -= 1,
        }
        if self.phase != Phase::Bulk {
            state.record_count -= self.record_count;
        }
        if self.is_saved
            && !self.network.is_saturated()
            && state.get_timely_response_time().is_some()
        {
            state.recent_save_count.0 += 1.0;
            state.usual_save_count.0 += 1.0;
        }
        self.admission.capacity_available.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size limit for the only request of an author with a delay of 1.4 s.
    fn find_size_limit(modify_state: impl FnOnce(&mut State)) -> Option<usize> {
        let mut state = State {
            queuing_seconds: DecayingValue(1.4),
            permit_count: 1,
            ..State::default()
        };
        modify_state(&mut state);
        (0..10_000).find(|record_count| state.is_request_too_large(record_count + 1))
    }

    #[test]
    fn excessive_service_time_limits_the_size_without_a_queuing_delay() {
        for (saved_bytes, expected_limit) in [(0.0, Some(49)), (1e6, None)] {
            let limit = find_size_limit(|state| {
                state.queuing_seconds.0 = 0.0;
                state.saved_bytes.0 = saved_bytes;
                for _ in 0..6 {
                    (state.service_time).add_sample(
                        Duration::from_millis(300),
                        400,
                        Instant::now(),
                    );
                }
            });
            assert_eq!(limit, expected_limit);
        }
    }

    #[test]
    fn isolated_request_gets_the_next_higher_size_limit() {
        assert_eq!(find_size_limit(|_| {}), Some(49));
        assert_eq!(find_size_limit(|state| state.permit_count = 2), Some(5));
        assert_eq!(
            find_size_limit(|state| state.backlog_refused_at = Some(Instant::now())),
            Some(5)
        );
        for (permit_count, expected_limit) in [(1, None), (2, Some(49))] {
            let limit = find_size_limit(|state| {
                state.queuing_seconds.0 = 0.5;
                state.permit_count = permit_count;
            });
            assert_eq!(limit, expected_limit);
        }
    }
}
