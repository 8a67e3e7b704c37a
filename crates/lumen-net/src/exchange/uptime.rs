//! Measures how long this process has run since its last pause. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// A running process calls [`UptimeTracker::record_activity`] at about this interval.
pub(super) const ACTIVITY_INTERVAL: Duration = Duration::from_secs(2);
/// A longer gap between two calls is a pause.
const MAX_ACTIVITY_GAP: Duration = Duration::from_secs(3);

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

    /// Returns the time since the start, or since the last gap of over [`MAX_ACTIVITY_GAP`].
    pub fn record_activity(&mut self, now: Instant) -> Duration {
        if now - std::mem::replace(&mut self.active_at, now) > MAX_ACTIVITY_GAP {
            self.resumed_at = now;
        }
        now - self.resumed_at
    }
}
