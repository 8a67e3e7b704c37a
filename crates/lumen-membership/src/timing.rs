//! The durations from which every timer of membership derives.

use std::time::Duration;

/// The assumed round trip until one is measured, and the shortest wait for a response.
pub(super) const TYPICAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The longest wait for a response that is optional, or that another peer can give instead.
pub(super) const SLOW_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The longest time between two runs of the maintenance loop, and the shortest between two writes of
/// the contacts file.
pub(super) const TICK_INTERVAL: Duration = Duration::from_secs(2);
/// The timeout of a request, which allows five transmissions.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// The heartbeat interval of the nearest alive peer on each side, which detects failures.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// The time in which a change reaches every view and the reaction returns. A suspected peer has this
/// long to sign a newer record.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that is silent for this long may be offline in its neighbors' views.
pub(super) const DETECTION_TIME: Duration = SUSPICION_TIMEOUT.saturating_mul(2);
/// The interval at which knowledge is renewed that no change invalidates: routes and clock samples.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// How long an event counts as recent: a loss, a tombstone, or a write of the contacts file.
pub(super) const EVENT_LIFETIME: Duration = Duration::from_secs(300);
/// How long an unconfirmed assumption holds, such as a route.
pub(super) const ASSUMPTION_LIFETIME: Duration = Duration::from_secs(3600);
