//! A machine's wall clock.

use std::sync::atomic::{AtomicI64, Ordering};

use lumen_core::Timestamp;
use lumen_peer::Clock;
use tokio::time::Instant;

/// True time at the start of every simulation: 2027-01-01T00:00:00Z.
pub const START_TIME: Timestamp = Timestamp(1_798_761_600_000_000);

/// True time plus an offset that a test can step.
pub struct SimulatedClock {
    start: Instant,
    offset_us: AtomicI64,
}

impl SimulatedClock {
    pub(crate) fn new(start: Instant) -> Self {
        Self {
            start,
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
        Timestamp(START_TIME.saturating_add(self.start.elapsed()).0 + self.get_offset_us())
    }
}
