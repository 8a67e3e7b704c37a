//! Limits the trial requests, which look for a faster holder during a slow response.

use std::time::Duration;

use parking_lot::Mutex;

/// On a slower link, the buffered bytes of a canceled response make other responses look silent.
const MIN_TRIAL_BYTES_PER_SECOND: f64 = 100_000.0;
/// A shorter response does not measure the link.
const MIN_MEASURED_BYTES: u64 = 16 << 10;

/// Allows a peer one trial request at a time, and only if its own link has spare capacity.
#[derive(Default)]
pub(super) struct TrialLimiter {
    pub(super) trial_lock: tokio::sync::Mutex<()>,
    /// The rate of the last fast response, unless a trial has failed since.
    pub(super) link_bytes_per_second: Mutex<Option<f64>>,
}

impl TrialLimiter {
    /// Notes a request that transferred `byte_count` bytes, and ended after `duration`.
    pub fn record_transfer(&self, byte_count: u64, duration: Duration) {
        let rate = byte_count as f64 / duration.as_secs_f64();
        if byte_count >= MIN_MEASURED_BYTES && rate >= MIN_TRIAL_BYTES_PER_SECOND {
            *self.link_bytes_per_second.lock() = Some(rate);
        }
    }
}
