//! Finds the fellow holders that a departing peer cannot reach.
//!
//! A departure passes the bridge of a partition, possibly before the other side has detected that
//! partition. It names those holders, so that they do not take it for churn.

use std::sync::Arc;

use futures::future::join_all;
use lumen_core::Address;
use tokio::time::Instant;

use crate::timing::EVENT_LIFETIME;
use crate::{Membership, Neighborhood, PeerRecord};

/// This many fit in a signed record beside the largest slice.
const MAX_POSITION_COUNT: usize = 512;

impl Membership {
    /// Notes that this peer is about to acknowledge a write.
    pub fn record_acknowledgement(&self) {
        *self.acknowledged_at.lock() = Some(Instant::now());
    }

    /// Empty without a recent write, and under saturation, which makes pings time out.
    pub(super) async fn list_unreached_positions(&self) -> Vec<Address> {
        let acknowledged_at = *self.acknowledged_at.lock();
        if acknowledged_at.is_none_or(|time| time.elapsed() > EVENT_LIFETIME)
            || self.network.is_saturated()
        {
            return Vec::new();
        }
        let (range, neighborhood) = (self.get_own_record().slice.range(), self.get_neighborhood());
        let mut pings = Vec::new();
        for peer in &neighborhood.neighbors {
            if peer.slice.range().overlaps(range) {
                pings.push(async { self.is_unreachable(peer).await.then(|| peer.position()) });
            }
        }
        let positions = join_all(pings).await.into_iter().flatten();
        positions.take(MAX_POSITION_COUNT).collect()
    }

    /// Whether `peer` stays in the view without answering a ping.
    async fn is_unreachable(&self, peer: &PeerRecord) -> bool {
        let mut changes = self.watch_neighborhood();
        let is_offline = |neighborhood: &Arc<Neighborhood>| {
            (neighborhood.neighbors.iter()).all(|it| it.peer_id() != peer.peer_id())
        };
        tokio::select! {
            biased;
            () = async { drop(changes.wait_for(is_offline).await) } => false,
            has_answered = self.ping_peer(peer) => !has_answered,
        }
    }
}
