//! Limits the datagrams of pushes and heartbeats. No I/O.
//!
//! A partition or a merge changes every view at once. A peer that waits sends more entries with
//! each push, and skips the links that the next change would replace.

use std::time::Duration;

use tokio::time::Instant;

/// 40 peers at this rate use a third of what a small machine can send.
const MIN_DATAGRAM_INTERVAL: Duration = Duration::from_millis(80);
/// Under saturation, a peer sends this many datagrams per queuing delay.
const MAX_QUEUED_DATAGRAMS: u32 = 4;
/// Unused allowance accumulates for this long, so that a single join or failure is not delayed.
const BURST_DURATION: Duration = Duration::from_secs(5);
/// A suspicion and its refutation must still travel within the suspicion timeout.
const MAX_DELAY: Duration = Duration::from_secs(1);
const MAX_SATURATION_DELAY: Duration = Duration::from_secs(3);

/// How much a `queuing_delay` extends [`MAX_DELAY`].
pub(super) fn compute_saturation_delay(queuing_delay: Duration) -> Duration {
    MAX_SATURATION_DELAY.min(3 * queuing_delay)
}

pub(super) struct Pacer {
    /// When the charged datagrams are paid for.
    settled_at: Instant,
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            settled_at: Instant::now(),
        }
    }

    /// Returns how long further datagrams must wait.
    pub fn charge_datagrams(&mut self, count: usize, queuing_delay: Duration) -> Duration {
        let now = Instant::now();
        let interval = MIN_DATAGRAM_INTERVAL.max(queuing_delay / MAX_QUEUED_DATAGRAMS);
        self.settled_at = (self.settled_at.max(now) + interval * count as u32)
            .min(now + BURST_DURATION + MAX_DELAY + compute_saturation_delay(queuing_delay));
        (self.settled_at - now).saturating_sub(BURST_DURATION)
    }
}
