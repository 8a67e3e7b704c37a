//! The end of a lifetime that a suspend of the machine does not extend.

use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

/// No timer fires for the time of a suspend, so a wait checks the system clock this often.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The monotonic clock stops in a suspend, and the system clock can be set back, so either one ends it.
pub(super) struct Expiry {
    instant: Instant,
    system_time: SystemTime,
}

impl Expiry {
    pub fn new(lifetime: Duration) -> Self {
        Self {
            instant: Instant::now() + lifetime,
            system_time: SystemTime::now() + lifetime,
        }
    }

    pub fn has_passed(&self) -> bool {
        Instant::now() >= self.instant || SystemTime::now() >= self.system_time
    }

    pub async fn wait_until_passed(self) {
        while !self.has_passed() {
            sleep(CHECK_INTERVAL.min(self.instant - Instant::now())).await;
        }
    }
}
