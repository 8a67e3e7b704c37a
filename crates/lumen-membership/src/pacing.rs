//! The budgets of datagrams for heartbeats and for the spread of changes. No I/O.

use std::time::Duration;

use tokio::time::Instant;

use crate::timing::SLOW_ROUND_TRIP;

/// How much a `queuing_delay` extends the time in which a change passes one link.
pub(super) fn compute_saturation_delay(queuing_delay: Duration) -> Duration {
    3 * queuing_delay.min(SLOW_ROUND_TRIP)
}

/// A token bucket, stored as the datagrams that are not yet repaid.
#[derive(Default)]
pub(super) struct Budget {
    debt: f64,
    updated_at: Option<Instant>,
    /// The time in which one datagram is repaid.
    interval: Duration,
}

impl Budget {
    pub fn advance_time(&mut self, now: Instant, interval: Duration) {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        self.debt = (self.debt - elapsed.div_duration_f64(interval)).max(0.0);
        self.interval = interval;
    }

    /// Charges `count` datagrams, unless the debt would then exceed `max_debt`.
    pub fn try_charge(&mut self, count: usize, max_debt: usize) -> bool {
        let is_affordable = self.get_delay(count, max_debt).is_zero();
        if is_affordable {
            self.debt += count as f64;
        }
        is_affordable
    }

    pub fn raise_debt(&mut self, min_debt: usize) {
        self.debt = self.debt.max(min_debt as f64);
    }

    /// The time until [`Self::try_charge`] succeeds.
    pub fn get_delay(&self, count: usize, max_debt: usize) -> Duration {
        (self.interval).mul_f64((self.debt + count as f64 - max_debt as f64).max(0.0))
    }
}
