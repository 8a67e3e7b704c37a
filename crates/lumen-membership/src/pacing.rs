//! Limits the datagrams of pushes and heartbeats. No I/O.
//!
//! A partition or a merge changes every view at once. A peer that waits sends more entries with
//! each push, and skips the links that the next change would replace.

use std::time::Duration;

use tokio::time::Instant;

use crate::timing::{HEARTBEAT_INTERVAL, SLOW_ROUND_TRIP};

/// 40 peers at this rate use a third of what a small machine can send.
const MIN_DATAGRAM_INTERVAL: Duration = Duration::from_millis(80);
/// Under saturation, a peer sends this many datagrams per queuing delay.
const MAX_QUEUED_DATAGRAMS: u32 = 4;
/// How much a `queuing_delay` extends the longest pacing delay.
pub(super) fn compute_saturation_delay(queuing_delay: Duration) -> Duration {
    3 * queuing_delay.min(SLOW_ROUND_TRIP)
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

    /// Returns how long further datagrams must wait. Unused allowance accumulates for a
    /// [`HEARTBEAT_INTERVAL`], so that a single join or failure is not delayed. The result is bounded,
    /// because a suspicion and its refutation must still travel within the suspicion timeout.
    pub fn charge_datagrams(&mut self, count: usize, queuing_delay: Duration) -> Duration {
        let now = Instant::now();
        let interval = MIN_DATAGRAM_INTERVAL.max(queuing_delay / MAX_QUEUED_DATAGRAMS);
        self.settled_at = (self.settled_at.max(now) + interval * count as u32).min(
            now + HEARTBEAT_INTERVAL + SLOW_ROUND_TRIP + compute_saturation_delay(queuing_delay),
        );
        (self.settled_at - now).saturating_sub(HEARTBEAT_INTERVAL)
    }
}
