//! Detects saturation of this peer's CPU or link, or of most of its contacts', from response times.
//!
//! Saturation makes requests time out, and their hedges and retries add dials, which cost far more
//! than the requests. An offline peer yields no response time, so mass failure is not saturation.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The median of this many response times ignores a few slow peers and lost packets.
const SAMPLE_COUNT: usize = 9;
/// A smaller excess over the baseline can come from the distances of the contacts alone.
const MIN_QUEUING_DELAY: Duration = Duration::from_millis(250);
/// High enough that a satellite link does not start as saturated.
const INITIAL_BASELINE: Duration = Duration::from_millis(500);
/// Lets the baseline follow a move to a slower link. Growth per sample would hide a long
/// overload, which has many samples.
const BASELINE_GROWTH_PER_SECOND: Duration = Duration::from_micros(500);
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(15);

pub(crate) struct QueuingDelayEstimator {
    samples: VecDeque<Duration>,
    /// The lowest median so far.
    baseline: Duration,
    excess: Duration,
    updated_at: Instant,
}

impl Default for QueuingDelayEstimator {
    fn default() -> Self {
        Self {
            samples: VecDeque::new(),
            baseline: INITIAL_BASELINE,
            excess: Duration::ZERO,
            updated_at: Instant::now(),
        }
    }
}

impl QueuingDelayEstimator {
    pub fn add_sample(&mut self, response_time: Duration) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(response_time);
        if self.samples.len() == SAMPLE_COUNT {
            let mut samples = Vec::from(self.samples.clone());
            let median = *samples.select_nth_unstable(SAMPLE_COUNT / 2).1;
            let seconds = self
                .updated_at
                .elapsed()
                .min(ESTIMATE_LIFETIME)
                .as_secs_f64();
            self.baseline = median.min(self.baseline + BASELINE_GROWTH_PER_SECOND.mul_f64(seconds));
            self.excess = median - self.baseline;
        }
        self.updated_at = Instant::now();
    }

    pub fn get_latest_delay(&self) -> Option<(Instant, Duration)> {
        let delay = self.samples.front()?.saturating_sub(self.baseline);
        Some((self.updated_at, delay))
    }

    pub fn get_queuing_delay(&self) -> Duration {
        if self.excess >= MIN_QUEUING_DELAY && self.updated_at.elapsed() < ESTIMATE_LIFETIME {
            self.excess
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a response time in milliseconds and its number of samples, one per second.
    async fn estimate_delay_ms(steps: &[(u64, usize)]) -> u128 {
        let mut estimator = QueuingDelayEstimator::default();
        for &(time_ms, sample_count) in steps {
            for _ in 0..sample_count {
                tokio::time::advance(Duration::from_secs(1)).await;
                estimator.add_sample(Duration::from_millis(time_ms));
            }
        }
        estimator.get_queuing_delay().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn delay_follows_the_majority_of_responses() {
        assert_eq!(estimate_delay_ms(&[(80, 9), (3000, 4)]).await, 0);
        assert_eq!(estimate_delay_ms(&[(80, 9), (1081, 5)]).await, 1000);
        assert_eq!(estimate_delay_ms(&[(80, 9), (1081, 50), (80, 5)]).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn constant_high_latency_is_not_saturation() {
        assert_eq!(estimate_delay_ms(&[(700, 9)]).await, 0);
        assert_eq!(estimate_delay_ms(&[(20, 9), (700, 1000)]).await, 0);
    }
}
