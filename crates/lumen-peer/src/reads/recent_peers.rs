//! What reads and listings remember about holders.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The time in which holders converge.
const LIFETIME: Duration = Duration::from_secs(600);

/// The peers that were inserted in the last 10 minutes.
#[derive(Default)]
pub(super) struct RecentPeers(Mutex<BTreeMap<PeerId, Instant>>);

impl RecentPeers {
    pub fn insert(&self, peer_id: PeerId) {
        let mut times = self.0.lock();
        times.retain(|_, time| time.elapsed() < LIFETIME);
        times.insert(peer_id, Instant::now());
    }

    pub fn contains(&self, peer_id: PeerId) -> bool {
        (self.0.lock().get(&peer_id)).is_some_and(|time| time.elapsed() < LIFETIME)
    }
}
