//! Tells a standing queue of received datagrams from a burst or a single stall. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// A queue stands if no datagram has passed it without a delay for this long.
const WINDOW: Duration = Duration::from_secs(1);
/// With a standing delay of half of this, requests that have waited longer are refused.
const MAX_REQUEST_DELAY: Duration = Duration::from_millis(500);

pub(super) struct BacklogEstimator {
    window_started_at: Instant,
    window_min_delay: Duration,
    /// The least delay of the previous window.
    standing_delay: Duration,
}

impl BacklogEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            window_started_at: now,
            window_min_delay: Duration::ZERO,
            standing_delay: Duration::ZERO,
        }
    }

    /// Adds a datagram that has waited for `delay`.
    pub fn add_sample(&mut self, now: Instant, delay: Duration) {
        self.window_min_delay = self.window_min_delay.min(delay);
        if now - self.window_started_at >= WINDOW {
            self.window_started_at = now;
            self.standing_delay = std::mem::replace(&mut self.window_min_delay, delay);
        }
    }

    /// Whether a request that has waited for `delay` is refused, so that later ones wait less.
    pub fn should_refuse_request(&self, delay: Duration) -> bool {
        delay > MAX_REQUEST_DELAY && self.standing_delay > MAX_REQUEST_DELAY / 2
    }
}
