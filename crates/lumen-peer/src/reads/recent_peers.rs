//! What reads and listings remember about holders.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::sync::watch;
use tokio::time::Instant;

/// The time in which holders converge.
const LIFETIME: Duration = Duration::from_secs(600);

/// The peers that were inserted in the last 10 minutes.
#[derive(Default)]
pub(super) struct RecentPeers(watch::Sender<BTreeMap<PeerId, Instant>>);

impl RecentPeers {
    pub fn insert(&self, peer_id: PeerId) {
        self.0.send_modify(|times| {
            times.retain(|_, time| time.elapsed() < LIFETIME);
            times.insert(peer_id, Instant::now());
        });
    }

    /// Returns once `peer_id` is inserted after the first poll.
    pub async fn wait_for_insertion(&self, peer_id: PeerId) {
        let mut changes = self.0.subscribe();
        let initial_time = changes.borrow().get(&peer_id).copied();
        let is_inserted =
            |times: &BTreeMap<_, Instant>| times.get(&peer_id).copied() > initial_time;
        let _ = changes.wait_for(is_inserted).await;
    }

    pub fn contains(&self, peer_id: PeerId) -> bool {
        (self.0.borrow().get(&peer_id)).is_some_and(|time| time.elapsed() < LIFETIME)
    }
}
