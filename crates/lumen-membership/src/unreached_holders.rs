//! Finds the fellow holders that a departing peer cannot reach.
//!
//! A departure passes the bridge of a partition, possibly before the other side has detected that
//! partition. It names those holders, so that they do not take it for churn.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::Address;
use tokio::time::{Instant, timeout};

use crate::timing::{EVENT_LIFETIME, REQUEST_TIMEOUT};
use crate::{Membership, Neighborhood, PeerRecord};

/// This many fit in a signed record beside the largest slice.
const MAX_POSITION_COUNT: usize = 512;
/// Saturation extends the timeout of a ping, and thereby the shutdown, at most to this.
const MAX_PING_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(2);

#[derive(Default)]
pub(super) struct AcknowledgementState {
    /// When this peer last acknowledged a write.
    acknowledged_at: Option<Instant>,
    is_departing: bool,
}

impl Membership {
    /// Notes that this peer is about to acknowledge a write, and returns whether it may. After the
    /// start of a shutdown, the write could be beyond a partition that the departure does not name.
    pub fn record_acknowledgement(&self) -> bool {
        let mut state = self.acknowledgement_state.lock();
        state.acknowledged_at = Some(Instant::now());
        !state.is_departing
    }

    /// Empty without a recent write. This peer acknowledges no further one.
    pub(super) async fn list_unreached_positions(&self) -> Vec<Address> {
        let acknowledged_at = {
            let mut state = self.acknowledgement_state.lock();
            state.is_departing = true;
            state.acknowledged_at
        };
        if acknowledged_at.is_none_or(|time| time.elapsed() > EVENT_LIFETIME) {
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
            result = timeout(MAX_PING_TIMEOUT, self.ping_peer(peer)) => result != Ok(true),
        }
    }
}
