//! A limit on the bytes in flight that keeps the bottleneck's queue short.
//!
//! Several BBR connections together fill a home router's queue, and every write or read that shares
//! the link then waits in it or is dropped. `journal/source-latency.md` has the measurements.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use super::endpoint::PACKET_BYTES;

/// A usual result of [`compute_target_delay`], and the scale of the delays during startup.
const TARGET_DELAY: Duration = Duration::from_millis(20);
const TARGET_DELAY_SECONDS: RangeInclusive<f64> = 0.008..=0.025;
/// The highest rate with the longest target delay.
const LOW_BYTES_PER_SECOND: f64 = 400e3;
const TARGET_SECONDS_PER_DOUBLING: f64 = 0.010;
/// The growth per round trip while the delay is below a quarter of the target.
const EMPTY_QUEUE_GAIN: f64 = 0.5;
/// Added once per round trip, so that the connections of one link converge to equal shares.
const ADDITIVE_INCREASE_BYTES: f64 = PACKET_BYTES as f64;
const MIN_WINDOW_BYTES: f64 = 16.0 * PACKET_BYTES as f64;
/// A delay that outlasts this much time at the minimum window comes from other traffic or from a
/// longer route, and becomes part of the base round-trip time.
const MIN_WINDOW_TIMEOUT: Duration = Duration::from_secs(1);
/// A shorter train of acknowledgements gives no rate.
const MIN_TRAIN_DURATION: Duration = Duration::from_millis(10);
/// One acknowledgement for packets that were sent this far apart shows a stall, as when a TCP link
/// retransmits. Its delay comes from no queue.
const MIN_STALL_DURATION: Duration = Duration::from_millis(40);
/// For this long after a stall, only the lowest delay of the latest filter periods counts.
const STALL_MEMORY: Duration = Duration::from_secs(1);
const FILTER_PERIOD: Duration = Duration::from_millis(50);

/// The queuing delay at which the window neither grows nor shrinks. It falls with the rate: with one
/// target for all, an error of 1 ms in a base round-trip time would double a connection's share.
fn compute_target_delay(bytes_per_second: f64) -> Duration {
    let (min_seconds, max_seconds) = TARGET_DELAY_SECONDS.into_inner();
    let reduction = TARGET_SECONDS_PER_DOUBLING * (bytes_per_second / LOW_BYTES_PER_SECOND).log2();
    Duration::from_secs_f64((max_seconds - reduction).clamp(min_seconds, max_seconds))
}

/// Removes the delay of stalls from round-trip times.
#[derive(Clone, Copy, Debug)]
struct StallFilter {
    /// The lowest round-trip time of each period with a sample, newest first.
    minima: [Duration; 3],
    period_started_at: Instant,
    active_until: Instant,
}

impl StallFilter {
    fn filter_sample(&mut self, now: Instant, sample: AcknowledgementSample) -> Duration {
        if now - self.period_started_at >= FILTER_PERIOD {
            self.minima.rotate_right(1);
            (self.minima[0], self.period_started_at) = (Duration::MAX, now);
        }
        self.minima[0] = self.minima[0].min(sample.shortest_time);
        if sample.longest_time - sample.shortest_time >= MIN_STALL_DURATION {
            self.active_until = now + STALL_MEMORY;
        }
        let minima = self.minima.into_iter().filter(|_| now < self.active_until);
        minima.fold(sample.shortest_time, Duration::min)
    }
}

/// The bytes and the round-trip times of the packets of one acknowledgement.
#[derive(Clone, Copy, Debug)]
struct AcknowledgementSample {
    byte_count: u64,
    shortest_time: Duration,
    longest_time: Duration,
}

/// The acknowledgements since the queue was last empty or the sender paused. They arrive at the bottleneck's rate.
#[derive(Clone, Copy, Debug)]
struct Train {
    started_at: Instant,
    ended_at: Instant,
    byte_count: u64,
}

impl Train {
    fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            ended_at: now,
            byte_count: 0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct DelayLimit {
    window_bytes: f64,
    base_round_trip_time: Duration,
    /// When the window was last above its minimum.
    above_minimum_at: Instant,
    /// The acknowledgement that is being processed.
    sample: Option<AcknowledgementSample>,
    stall_filter: StallFilter,
    /// `Some` until the window has first reached the path's capacity.
    startup_train: Option<Train>,
}

impl DelayLimit {
    pub fn new(now: Instant, window_bytes: u64) -> Self {
        Self {
            window_bytes: window_bytes as f64,
            base_round_trip_time: Duration::MAX,
            above_minimum_at: now,
            sample: None,
            stall_filter: StallFilter {
                minima: [Duration::MAX; _],
                period_started_at: now,
                active_until: now,
            },
            startup_train: Some(Train::new(now)),
        }
    }

    pub fn window_bytes(&self) -> u64 {
        self.window_bytes as u64
    }

    /// The round-trip time without a queue; `None` before the first sample.
    pub fn get_base_time(&self) -> Option<Duration> {
        Some(self.base_round_trip_time).filter(|time| *time < Duration::MAX)
    }

    /// Keeps the base round-trip time.
    pub fn reset_window(&mut self, now: Instant, window_bytes: u64) {
        self.startup_train = Some(Train::new(now));
        self.window_bytes = window_bytes as f64;
    }

    /// A lost burst shows by how much the window exceeds the path and its queue.
    pub fn remove_lost_bytes(&mut self, byte_count: u64) {
        self.window_bytes = MIN_WINDOW_BYTES.max(self.window_bytes - byte_count as f64);
        self.startup_train = None;
    }

    pub fn add_acknowledged_packet(&mut self, bytes: u64, round_trip_time: Duration) {
        let sample = self.sample.get_or_insert(AcknowledgementSample {
            byte_count: 0,
            shortest_time: round_trip_time,
            longest_time: round_trip_time,
        });
        sample.byte_count += bytes;
        sample.shortest_time = sample.shortest_time.min(round_trip_time);
        sample.longest_time = sample.longest_time.max(round_trip_time);
    }

    /// Returns whether the window is still below the path's capacity. The first windows leave as
    /// bursts, so their delay does not show that, but the rate of their acknowledgements does.
    fn update_startup(
        &mut self,
        now: Instant,
        bytes: u64,
        delay: Duration,
        is_window_used: bool,
    ) -> bool {
        let Some(train) = &mut self.startup_train else {
            return false;
        };
        train.byte_count += bytes;
        let gap = now - std::mem::replace(&mut train.ended_at, now);
        if delay < TARGET_DELAY / 4 || gap > TARGET_DELAY {
            *train = Train::new(now);
        }
        let duration = now - train.started_at;
        let capacity_bytes = train.byte_count as f64
            * (self.base_round_trip_time + TARGET_DELAY / 2).div_duration_f64(duration);
        let is_below_capacity = match duration < MIN_TRAIN_DURATION {
            true => delay < 2 * TARGET_DELAY,
            false => self.window_bytes < capacity_bytes,
        };
        self.startup_train
            .take_if(|_| !is_below_capacity && is_window_used);
        is_below_capacity
    }

    /// Scales the window by about (base + target) / round-trip time in each round trip.
    pub fn finish_acknowledgement(&mut self, now: Instant, in_flight_bytes: u64) {
        let Some(sample) = self.sample.take() else {
            return;
        };
        let (bytes, round_trip_time) = (
            sample.byte_count,
            self.stall_filter.filter_sample(now, sample),
        );
        self.base_round_trip_time = self.base_round_trip_time.min(round_trip_time);
        let delay = round_trip_time - self.base_round_trip_time;
        // A window that is not in use says nothing about a larger one.
        let is_window_used = (in_flight_bytes + bytes) as f64 >= 0.75 * self.window_bytes;
        let delay_gain = if self.update_startup(
            now,
            bytes,
            sample.shortest_time - self.base_round_trip_time,
            is_window_used,
        ) {
            1.0
        } else if delay < TARGET_DELAY / 4 {
            EMPTY_QUEUE_GAIN
        } else {
            let target = compute_target_delay(self.window_bytes / round_trip_time.as_secs_f64());
            ((self.base_round_trip_time + target).div_duration_f64(round_trip_time) - 1.0)
                .min(EMPTY_QUEUE_GAIN)
        };
        let gain = delay_gain + ADDITIVE_INCREASE_BYTES / self.window_bytes;
        if gain < 0.0 || is_window_used {
            self.window_bytes = MIN_WINDOW_BYTES.max(self.window_bytes + gain * bytes as f64);
        }
        if self.window_bytes > 1.25 * MIN_WINDOW_BYTES {
            self.above_minimum_at = now;
        } else if now - self.above_minimum_at > MIN_WINDOW_TIMEOUT {
            (self.base_round_trip_time, self.above_minimum_at) = (round_trip_time, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_TIME: Duration = Duration::from_millis(80);
    const LINK_BYTES_PER_SECOND: f64 = 2.5e6;

    /// Sends full windows through one link for 100 round trips. Returns the time that the link
    /// needs for the last windows, which equals the round-trip time if the link is saturated.
    fn run_connections(
        limits: &mut [DelayLimit],
        now: &mut Instant,
        path_time: Duration,
    ) -> Duration {
        let mut link_time = Duration::ZERO;
        for _ in 0..100 {
            let round_trip_time = link_time.max(path_time);
            *now += round_trip_time;
            for limit in &mut *limits {
                limit.add_acknowledged_packet(limit.window_bytes(), round_trip_time);
                limit.finish_acknowledgement(*now, 0);
            }
            let total_bytes: u64 = limits.iter().map(DelayLimit::window_bytes).sum();
            link_time = Duration::from_secs_f64(total_bytes as f64 / LINK_BYTES_PER_SECOND);
        }
        link_time
    }

    #[test]
    fn connections_saturate_a_link_with_a_short_queue() {
        for connection_count in [1, 4, 8] {
            let mut now = Instant::now();
            let mut limits = vec![DelayLimit::new(now, 76_800); connection_count];
            let link_time = run_connections(&mut limits, &mut now, BASE_TIME);
            assert!(
                (BASE_TIME..BASE_TIME + TARGET_DELAY * 3 / 2).contains(&link_time),
                "link_time = {link_time:?}"
            );
        }
    }

    #[test]
    fn error_in_the_base_time_changes_a_share_little() {
        let mut now = Instant::now();
        let mut limits = [DelayLimit::new(now, 76_800); 3];
        run_connections(&mut limits, &mut now, BASE_TIME);
        limits[0].base_round_trip_time += Duration::from_millis(3);
        run_connections(&mut limits, &mut now, BASE_TIME);
        assert!(limits[0].window_bytes < 1.3 * limits[1].window_bytes);
    }

    /// The window after a burst of the initial one has passed a link of `bytes_per_second`.
    fn measure_second_window(bytes_per_second: f64) -> u64 {
        let (mut now, initial_bytes) = (Instant::now(), 64 * PACKET_BYTES);
        let mut limit = DelayLimit::new(now, initial_bytes);
        limit.add_acknowledged_packet(100, BASE_TIME);
        limit.finish_acknowledgement(now, 0);
        now += 2 * BASE_TIME;
        for byte_count in (1..=32).map(|index| index * 2 * PACKET_BYTES) {
            let delay = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
            limit.add_acknowledged_packet(2 * PACKET_BYTES, BASE_TIME + delay);
            limit.finish_acknowledgement(now + delay, limit.window_bytes());
        }
        limit.window_bytes()
    }

    #[test]
    fn initial_window_doubles_only_on_a_link_that_has_room_for_it() {
        assert!(measure_second_window(LINK_BYTES_PER_SECOND) >= 128 * PACKET_BYTES);
        for bytes_per_second in [250e3, 25e3] {
            assert!(measure_second_window(bytes_per_second) < 64 * PACKET_BYTES);
        }
    }

    #[test]
    fn stalls_do_not_shrink_the_window() {
        let mut now = Instant::now();
        let mut limits = [DelayLimit::new(now, 76_800)];
        run_connections(&mut limits, &mut now, BASE_TIME);
        let [mut limit] = limits;
        let initial_bytes = limit.window_bytes();
        // Each stall holds the packets of 100 ms, which two acknowledgements then cover.
        for _ in 0..20 {
            now += Duration::from_millis(100);
            for delays_ms in [[100, 50], [50, 0]] {
                for delay in delays_ms.map(Duration::from_millis) {
                    limit.add_acknowledged_packet(initial_bytes / 4, BASE_TIME + delay);
                }
                limit.finish_acknowledgement(now, 0);
            }
        }
        assert!(limit.window_bytes() >= initial_bytes * 3 / 4);
    }

    #[test]
    fn window_recovers_after_the_path_becomes_longer() {
        let mut now = Instant::now();
        let mut limits = [DelayLimit::new(now, 76_800)];
        run_connections(&mut limits, &mut now, BASE_TIME);
        assert!(run_connections(&mut limits, &mut now, 3 * BASE_TIME) >= 3 * BASE_TIME);
    }
}
