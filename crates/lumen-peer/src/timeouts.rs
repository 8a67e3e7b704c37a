//! The parts of request timeouts that all modules share.

use std::time::Duration;

use lumen_net::Network;

/// Bounds a short request, and the wait for the first frame of a stream.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Added to timeouts and hedge delays, because a retry that saturation causes adds to the saturation.
pub(crate) fn compute_saturation_margin(network: &Network) -> Duration {
    5 * network.get_queuing_delay()
}
