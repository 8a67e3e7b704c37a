//! Estimates the queuing delay in a series of response times. No I/O.
//!
//! A queue delays every response, whereas a slow peer and lost packets delay only some. The estimate
//! is therefore the lower tercile, over distinct peers.

use std::collections::VecDeque;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

const MAX_SAMPLE_COUNT: usize = 9;
const MIN_SAMPLE_COUNT: usize = 3;
/// Beyond [`MIN_SAMPLE_COUNT`], older samples count only toward the baseline.
pub const MAX_SAMPLE_AGE: Duration = Duration::from_secs(3);
/// A smaller excess over the baseline can come from the distances of the contacts alone.
const MIN_QUEUING_DELAY: Duration = Duration::from_millis(250);
/// High enough that a satellite link or a slow disk does not start as saturated.
const INITIAL_BASELINE: Duration = Duration::from_millis(500);
/// Lets the baseline follow a move to a slower link. Growth per sample would hide a long
/// overload, which has many samples.
const BASELINE_GROWTH_PER_SECOND: Duration = Duration::from_micros(500);
pub const ESTIMATE_LIFETIME: Duration = Duration::from_secs(15);

struct DelaySample {
    added_at: Instant,
    peer_id: Option<PeerId>,
    response_time: Duration,
}

pub(super) struct QueuingDelayEstimator {
    /// Newest first.
    samples: VecDeque<DelaySample>,
    /// The lowest tercile so far.
    baseline: Duration,
    excess: Duration,
    updated_at: Instant,
}

impl QueuingDelayEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            samples: VecDeque::new(),
            baseline: INITIAL_BASELINE,
            excess: Duration::ZERO,
            updated_at: now,
        }
    }

    /// Replaces an earlier sample of the same `peer_id`.
    pub fn add_sample(&mut self, now: Instant, peer_id: Option<PeerId>, response_time: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(ESTIMATE_LIFETIME);
        (self.samples).retain(|sample| peer_id.is_none() || sample.peer_id != peer_id);
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(DelaySample {
            added_at: now,
            peer_id,
            response_time,
        });
        if self.samples.len() < MIN_SAMPLE_COUNT {
            return;
        }
        let growth = BASELINE_GROWTH_PER_SECOND.mul_f64(elapsed.as_secs_f64());
        self.baseline = (self.compute_tercile(self.samples.len())).min(self.baseline + growth);
        let recent_count =
            (self.samples).partition_point(|sample| now - sample.added_at < MAX_SAMPLE_AGE);
        let tercile = self.compute_tercile(recent_count.max(MIN_SAMPLE_COUNT));
        self.excess = tercile.saturating_sub(self.baseline);
    }

    /// Zero once the latest sample is `lifetime` old, and older than the wait for a retransmission.
    pub fn get_queuing_delay(&self, now: Instant, lifetime: Duration) -> Duration {
        if self.excess >= MIN_QUEUING_DELAY && now - self.updated_at < lifetime.max(2 * self.excess)
        {
            self.excess
        } else {
            Duration::ZERO
        }
    }

    fn compute_tercile(&self, sample_count: usize) -> Duration {
        let samples = self.samples.iter().take(sample_count);
        let mut times = Vec::from_iter(samples.map(|sample| sample.response_time));
        *times.select_nth_unstable((sample_count - 1) / 3).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a response time in milliseconds and its number of samples, one per `interval_ms`.
    /// The samples of a step come from its first `peer_count` peers in turn.
    fn estimate_delay_ms(interval_ms: u64, peer_count: usize, steps: &[(u64, usize)]) -> u128 {
        let mut now = Instant::now();
        let mut estimator = QueuingDelayEstimator::new(now);
        for (step, &(time_ms, sample_count)) in steps.iter().enumerate() {
            for index in 0..sample_count {
                now += Duration::from_millis(interval_ms);
                let number = if step == 0 {
                    index
                } else {
                    100 * step + index % peer_count
                };
                let peer_id = Some(PeerId([number as u8; 32]));
                estimator.add_sample(now, peer_id, Duration::from_millis(time_ms));
            }
        }
        estimator
            .get_queuing_delay(now, ESTIMATE_LIFETIME)
            .as_millis()
    }

    #[test]
    fn delay_needs_more_than_two_thirds_of_the_responses_to_be_late() {
        assert_eq!(estimate_delay_ms(100, 50, &[(80, 9), (3000, 6)]), 0);
        assert_eq!(estimate_delay_ms(100, 50, &[(80, 9), (1081, 7)]), 1000);
        assert_eq!(
            estimate_delay_ms(100, 50, &[(80, 9), (1081, 9), (80, 3)]),
            0
        );
    }

    #[test]
    fn idle_peer_needs_three_late_responses() {
        assert_eq!(estimate_delay_ms(2000, 50, &[(80, 9), (1080, 2)]), 0);
        assert_eq!(estimate_delay_ms(2000, 50, &[(80, 9), (1080, 3)]), 1000);
    }

    #[test]
    fn two_slow_peers_are_no_delay() {
        assert_eq!(estimate_delay_ms(500, 2, &[(80, 9), (3000, 100)]), 0);
    }

    #[test]
    fn constant_high_latency_is_no_delay() {
        assert_eq!(estimate_delay_ms(1000, 50, &[(700, 9)]), 0);
        assert_eq!(estimate_delay_ms(1000, 50, &[(20, 9), (700, 1000)]), 0);
    }
}
