//! Admission control: delays or refuses client requests before they enter the outbox.
//!
//! Overload is usually spread over many authors, none of which has a long queue. So each author
//! limits itself, in two ways:
//!
//! - While the network has a queuing delay, a token bucket paces the records.
//! - A limit on concurrent requests holds back a surge until that delay has been measured.
//!
//! Only a queuing delay causes a refusal. It is measured on responses, so unreachable peers cause none.

use std::time::Duration;

use lumen_net::Network;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::WriteError;

/// A request that would wait longer for a token is refused at once.
const MAX_PACING_DELAY: Duration = Duration::from_secs(3);
/// A request at the concurrency limit is refused after this time if responses are late.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// A timely response this long after the start of the wait shows that congestion is not its cause.
const MIN_SUSPENSION_DELAY: Duration = Duration::from_secs(1);
/// So does this time without a late response.
const MAX_SUSPENSION_DELAY: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The delays, beyond the usual response time, of a timely and of a late response.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(200);
const MIN_LATE_DELAY: Duration = Duration::from_secs(1);
/// A request that follows a pause of this length and a timely response is not paced.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// A paced author may add one record per this many queuing delays to its reserved rate.
const QUEUING_DELAYS_PER_RECORD: f64 = 6.0;
/// A remembered queuing delay below this many seconds ends the pacing.
const MIN_QUEUING_SECONDS: f64 = 0.02;
/// A higher queuing delay counts as this many seconds, which bounds the recovery time.
const MAX_QUEUING_SECONDS: f64 = 2.0;
/// The reserved rate relative to the usual one. A short saturation therefore does not refuse a busy
/// author's normal load, and a long one lowers its rate gradually.
const RESERVED_RATE_FACTOR: f64 = 1.25;
/// A burst is this many records, plus [`BURST_SECONDS`] of the usual rate.
const MIN_BURST_SIZE: f64 = 1.0;
const BURST_SECONDS: f64 = 3.0;
/// A request with more records than tokens delays later ones by at most this many seconds.
const MAX_DEBT_SECONDS: f64 = 15.0;
/// A request of this size saturates the own uplink by itself, and the send window limits it instead.
const MIN_BULK_REQUEST_BYTES: usize = 256 << 10;

/// A value that decays exponentially with a time constant of `SECONDS`.
#[derive(Debug, Default)]
struct DecayingValue<const SECONDS: u32>(f64);

impl<const SECONDS: u32> DecayingValue<SECONDS> {
    fn apply_decay(&mut self, elapsed_seconds: f64) {
        self.0 *= (-elapsed_seconds / f64::from(SECONDS)).exp();
    }

    /// The average rate per second at which the value was increased.
    fn get_rate(&self) -> f64 {
        self.0 / f64::from(SECONDS)
    }
}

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
    /// The tokens missing from a full bucket, at one per record.
    used_token_count: f64,
    latest_request_at: Option<Instant>,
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
        if self.bulk_request_count == 0 {
            self.latest_response = network.get_latest_response_delay();
            let current_seconds = network
                .get_queuing_delay()
                .as_secs_f64()
                .min(MAX_QUEUING_SECONDS);
            self.queuing_seconds.0 = self.queuing_seconds.0.max(current_seconds);
        } else {
            self.latest_response = Some((now, Duration::ZERO));
        }
        self.is_limit_suspended &= !self.is_congested() && !self.is_below_concurrency_limit();
        self.used_token_count = self.get_paced_rate().map_or(0.0, |rate| {
            (self.used_token_count - rate * seconds)
                .clamp(0.0, self.get_burst_size() + rate * MAX_DEBT_SECONDS)
        });
    }

    /// In records per second; `None` without a recent queuing delay.
    fn get_paced_rate(&self) -> Option<f64> {
        (self.queuing_seconds.0 >= MIN_QUEUING_SECONDS).then(|| {
            RESERVED_RATE_FACTOR * self.usual_save_count.get_rate()
                + 1.0 / (QUEUING_DELAYS_PER_RECORD * self.queuing_seconds.0)
        })
    }

    fn get_burst_size(&self) -> f64 {
        MIN_BURST_SIZE + BURST_SECONDS * self.usual_save_count.get_rate()
    }

    /// Returns the delay until the first token is available, unless it exceeds `max_delay`.
    fn reserve_tokens(
        &mut self,
        record_count: usize,
        max_delay: Duration,
    ) -> Result<Duration, WriteError> {
        let previous_request_at = self.latest_request_at.replace(Instant::now());
        let is_after_pause = previous_request_at.is_none_or(|time| time.elapsed() >= MIN_PAUSE);
        let Some(rate) = self.get_paced_rate() else {
            return Ok(Duration::ZERO);
        };
        // The queuing delay is a median and lags, so it may have ended.
        if is_after_pause && self.request_count == 0 && self.get_timely_response_time().is_some() {
            return Ok(Duration::ZERO);
        }
        let missing_count = (self.used_token_count + 1.0 - self.get_burst_size()).max(0.0);
        let delay = Duration::from_secs_f64(missing_count / rate);
        if delay > max_delay {
            return Err(self.create_refusal());
        }
        self.used_token_count += record_count as f64;
        Ok(delay)
    }

    fn create_refusal(&self) -> WriteError {
        tracing::debug!(state = ?self, "write refused by admission control");
        WriteError::Overloaded
    }

    fn is_below_concurrency_limit(&self) -> bool {
        (self.request_count + 1) as f64 <= self.get_burst_size() + self.recent_save_count.0
    }

    fn has_capacity(&self) -> bool {
        self.is_limit_suspended || self.is_below_concurrency_limit()
    }

    /// The arrival time of the latest response, if it was timely.
    fn get_timely_response_time(&self) -> Option<Instant> {
        let (time, delay) = self.latest_response?;
        (delay <= MAX_TIMELY_DELAY).then_some(time)
    }

    fn is_congested(&self) -> bool {
        let is_late = |(time, delay): (Instant, _)| {
            delay >= MIN_LATE_DELAY && time.elapsed() < MAX_SUSPENSION_DELAY
        };
        self.get_paced_rate().is_some() || self.latest_response.is_some_and(is_late)
    }
}

/// Decides when client requests may enter the outbox.
#[derive(Default)]
pub(super) struct Admission {
    state: Mutex<State>,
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
        let is_bulk = byte_count >= MIN_BULK_REQUEST_BYTES;
        if is_bulk {
            self.state.lock().bulk_request_count += 1;
        } else {
            let pacing_delay = self
                .lock_state(network)
                .reserve_tokens(record_count, max_delay.min(MAX_PACING_DELAY))?;
            if !pacing_delay.is_zero() {
                sleep(pacing_delay).await;
            }
            self.add_request(network, max_delay - pacing_delay).await?;
        }
        Ok(AdmissionPermit {
            admission: self,
            network,
            is_bulk,
            is_saved: false,
        })
    }

    /// Counts a request once the concurrency limit allows it, or after `max_delay` without congestion.
    async fn add_request(&self, network: &Network, max_delay: Duration) -> Result<(), WriteError> {
        let started_at = Instant::now();
        loop {
            let delay = started_at.elapsed();
            {
                let mut state = self.lock_state(network);
                let is_congested = state.is_congested();
                state.is_limit_suspended |= !is_congested
                    && !state.has_capacity()
                    && (delay >= MAX_SUSPENSION_DELAY
                        || state.get_timely_response_time()
                            >= Some(started_at + MIN_SUSPENSION_DELAY));
                if state.has_capacity() || (!is_congested && delay >= max_delay) {
                    state.request_count += 1;
                    if state.has_capacity() {
                        self.capacity_available.notify_one();
                    }
                    return Ok(());
                }
                if is_congested && delay >= max_delay.min(REFUSAL_DELAY) {
                    return Err(state.create_refusal());
                }
            }
            let wait = POLL_INTERVAL.min(max_delay - delay);
            let _ = timeout(wait, self.capacity_available.notified()).await;
        }
    }

    fn lock_state(&self, network: &Network) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.advance_time(network);
        state
    }
}

/// Counts a request as in progress until it is dropped.
pub(super) struct AdmissionPermit<'a> {
    admission: &'a Admission,
    network: &'a Network,
    is_bulk: bool,
    /// Whether the request's records were saved.
    pub is_saved: bool,
}

impl Drop for AdmissionPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.admission.lock_state(self.network);
        if self.is_bulk {
            state.bulk_request_count -= 1;
            return;
        }
        state.request_count -= 1;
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
