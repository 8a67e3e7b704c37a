//! True time, and a machine's wall clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use lumen_core::Timestamp;
use lumen_peer::Clock;
use tokio::time::Instant;

/// True time at the start of every simulation: 2027-01-01T00:00:00Z.
pub const START_TIME: Timestamp = Timestamp(1_798_761_600_000_000);

/// The monotonic clock plus the time for which it has been stopped. Clones share it.
#[derive(Clone)]
pub(crate) struct TrueClock {
    pub start: Instant,
    skipped_us: Arc<AtomicI64>,
}

impl TrueClock {
    pub fn start() -> Self {
        Self {
            start: Instant::now(),
            skipped_us: Arc::default(),
        }
    }

    pub fn get_time(&self) -> Timestamp {
        let skipped_us = self.skipped_us.load(Ordering::Relaxed);
        Timestamp(START_TIME.saturating_add(self.start.elapsed()).0 + skipped_us)
    }

    pub fn skip_time(&self, duration: Duration) {
        (self.skipped_us).fetch_add(duration.as_micros() as i64, Ordering::Relaxed);
    }
}

/// True time plus an offset that a test can step.
pub struct SimulatedClock {
    true_clock: TrueClock,
    offset_us: AtomicI64,
}

impl SimulatedClock {
    pub(crate) fn new(true_clock: TrueClock) -> Self {
        Self {
            true_clock,
            offset_us: AtomicI64::new(0),
        }
    }

    /// Steps the clock to true time plus `offset_us`.
    pub fn set_offset_us(&self, offset_us: i64) {
        self.offset_us.store(offset_us, Ordering::Relaxed);
    }

    /// The clock minus true time.
    pub fn get_offset_us(&self) -> i64 {
        self.offset_us.load(Ordering::Relaxed)
    }
}

impl Clock for SimulatedClock {
    fn get_time(&self) -> Timestamp {
        Timestamp(self.true_clock.get_time().0 + self.get_offset_us())
    }
}
