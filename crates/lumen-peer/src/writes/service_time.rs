//! Detects an overload from the time that this peer takes to store other authors' writes. No I/O.
//!
//! Round trips miss an overload of batches: the scheduler favors a thread that only answers a
//! datagram, and an idle author measures few. Every holder, however, serves its share of all writes.

use std::time::Duration;

use tokio::time::Instant;

use super::decaying_value::DecayingValue;

/// The peer is overloaded while the mean exceeds its baseline by this many seconds.
const MIN_EXCESS_SECONDS: f64 = 0.1;
/// With this many recent requests, each capped at [`MAX_SAMPLE_SECONDS`], one stalled request
/// cannot cause that excess.
const MIN_REQUEST_COUNT: f64 = 5.0;
const MAX_SAMPLE_SECONDS: f64 = MIN_REQUEST_COUNT * MIN_EXCESS_SECONDS;
/// Subtracted from each sample, because a large body takes long without any overload.
const SECONDS_PER_BYTE: f64 = 1e-6;
/// Lets the baseline follow a permanently slow disk or CPU.
const BASELINE_GROWTH_PER_SECOND: f64 = 0.001;

#[derive(Debug, Default)]
pub(super) struct ServiceTime {
    updated_at: Option<Instant>,
    request_count: DecayingValue<5>,
    total_seconds: DecayingValue<5>,
    /// The lowest mean so far, plus its growth since.
    baseline_seconds: f64,
}

impl ServiceTime {
    pub fn add_sample(&mut self, duration: Duration, byte_count: usize, now: Instant) {
        self.advance_time(now);
        self.request_count.0 += 1.0;
        let seconds = duration.as_secs_f64() - SECONDS_PER_BYTE * byte_count as f64;
        self.total_seconds.0 += seconds.clamp(0.0, MAX_SAMPLE_SECONDS);
    }

    pub fn advance_time(&mut self, now: Instant) {
        let seconds = (now - self.updated_at.replace(now).unwrap_or(now)).as_secs_f64();
        self.baseline_seconds = (self.get_mean_seconds())
            .min(self.baseline_seconds + BASELINE_GROWTH_PER_SECOND * seconds);
        self.request_count.apply_decay(seconds);
        self.total_seconds.apply_decay(seconds);
    }

    pub fn is_excessive(&self) -> bool {
        self.request_count.0 >= MIN_REQUEST_COUNT
            && self.get_mean_seconds() > self.baseline_seconds + MIN_EXCESS_SECONDS
    }

    fn get_mean_seconds(&self) -> f64 {
        self.total_seconds.0 / self.request_count.0.max(f64::MIN_POSITIVE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a service time in milliseconds and its number of requests, 2 per second.
    fn is_excessive_after(steps: &[(u64, usize)]) -> bool {
        let (mut service_time, mut now) = (ServiceTime::default(), Instant::now());
        for &(time_ms, request_count) in steps {
            for _ in 0..request_count {
                now += Duration::from_millis(500);
                service_time.add_sample(Duration::from_millis(time_ms), 400, now);
            }
        }
        service_time.is_excessive()
    }

    #[test]
    fn excess_begins_and_ends_with_slow_requests() {
        assert!(is_excessive_after(&[(5, 100), (300, 6)]));
        assert!(is_excessive_after(&[(5, 100), (300, 120)]));
        assert!(!is_excessive_after(&[(5, 100), (300, 120), (5, 12)]));
    }

    #[test]
    fn large_bodies_may_take_longer() {
        let mut service_time = ServiceTime::default();
        for _ in 0..20 {
            service_time.add_sample(Duration::from_millis(500), 512 << 10, Instant::now());
        }
        assert!(!service_time.is_excessive());
    }

    #[test]
    fn single_stall_and_permanently_slow_disk_are_no_excess() {
        assert!(!is_excessive_after(&[(60_000, 1)]));
        assert!(!is_excessive_after(&[(5, 100), (60_000, 1)]));
        assert!(!is_excessive_after(&[(2000, 900)]));
    }
}
