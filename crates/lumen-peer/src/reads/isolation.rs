//! Lets all steps of a listing share one timeout after this peer has lost its network.

use std::time::Duration;

use lumen_net::Network;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Longer than the timeout of a request, and than the interval of every heartbeat.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(16);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After a longer time without a check, no listing has run, or the process was paused.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// A period in which listings have run, and the count of received bytes has stayed `byte_count`.
struct Silence {
    byte_count: u64,
    started_at: Instant,
    checked_at: Instant,
}

#[derive(Default)]
pub(super) struct IsolationDetector(Mutex<Option<Silence>>);

impl IsolationDetector {
    /// Whether listings have waited for [`ISOLATION_TIMEOUT`] without a quorum, and without a byte of any peer.
    pub fn check_isolation(&self, network: &Network) -> bool {
        let (byte_count, now) = (
            network.transport().get_traffic().bytes_received,
            Instant::now(),
        );
        let mut silence = self.0.lock();
        let started_at = (silence.as_ref())
            .filter(|it| it.byte_count == byte_count && now - it.checked_at <= MAX_CHECK_INTERVAL)
            .map_or(now, |it| it.started_at);
        *silence = Some(Silence {
            byte_count,
            started_at,
            checked_at: now,
        });
        now - started_at >= ISOLATION_TIMEOUT
    }

    pub async fn wait_for_isolation(&self, network: &Network) {
        while !self.check_isolation(network) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Records that a step has had its quorum. A sole voter needs no network for that.
    pub fn record_quorum(&self) {
        *self.0.lock() = None;
    }
}
