//! Measures how long this process has run since its last pause. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// A running process calls [`UptimeTracker::record_activity`] at least this often.
pub(super) const ACTIVITY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct UptimeTracker {
    resumed_at: Instant,
    active_at: Instant,
}

impl UptimeTracker {
    pub fn new(now: Instant) -> Self {
        Self {
            resumed_at: now,
            active_at: now,
        }
    }

    /// Returns the time since the start, or since the last gap of over twice [`ACTIVITY_INTERVAL`].
    pub fn record_activity(&mut self, now: Instant) -> Duration {
        if now - std::mem::replace(&mut self.active_at, now) > 2 * ACTIVITY_INTERVAL {
            self.resumed_at = now;
        }
        now - self.resumed_at
    }
}
