//! The durations from which the timers of the write path derive.

use std::time::Duration;

/// The round trip between two home links, rounded up.
pub(super) const ROUND_TRIP_TIME: Duration = Duration::from_millis(100);
/// A response that is this late is probably lost, so another holder is asked too.
pub(super) const HEDGE_DELAY: Duration = ROUND_TRIP_TIME.saturating_mul(4);
/// The send window grows after a faster save.
pub(super) const TARGET_SAVE_LATENCY: Duration = Duration::from_millis(1500);
/// The send window shrinks after a slower save.
pub(super) const SLOW_SAVE_LATENCY: Duration = TARGET_SAVE_LATENCY.saturating_mul(2);
/// Ends an attempt with a short batch, and a holder's work on any request.
pub(super) const ATTEMPT_TIMEOUT: Duration = SLOW_SAVE_LATENCY.saturating_mul(4);
/// Ends an attempt with any other batch, which the author may have to upload to one voter after another.
pub(super) const LONG_ATTEMPT_TIMEOUT: Duration = ATTEMPT_TIMEOUT.saturating_mul(4);
/// Within the time for which a holder recognizes a retransmission, so that it stores a body once.
pub(super) const SHORT_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// Longer than membership needs to remove a failed peer.
pub(super) const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);
