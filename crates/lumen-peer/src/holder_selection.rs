//! The order in which writes and reads try holders, and when they try the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, PeerId};
use lumen_net::NetError;
use lumen_quorum::rate_seniority;
use rand::seq::SliceRandom;

use crate::membership::{Holders, PeerRecord};
use crate::services::Services;
use crate::timeouts::compute_saturation_margin;

/// The hedge delay for a peer that must be dialed: 5 round trips of a home link.
const DIAL_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Added to two round trips on an open connection, for scheduling and a disk read.
const HEDGE_MARGIN: Duration = Duration::from_millis(150);

/// A requester that starts with a quorum and one spare asks the remaining voters after this.
/// A forwarded request takes 2 round trips.
pub(crate) const REMAINING_VOTER_DELAY: Duration = Duration::from_millis(250);

/// The holders other than this peer: connected ones first, then those that recently sent a
/// datagram, otherwise in random order.
pub(crate) fn rank_holders(services: &Services, holders: &Holders) -> Vec<Arc<PeerRecord>> {
    let own_id = services.identity.peer_key.peer_id();
    let mut ranked = holders.peers.clone();
    ranked.retain(|peer| peer.peer_id() != own_id);
    services.environment.with_rng(|rng| ranked.shuffle(rng));
    let connected = BTreeSet::from_iter(services.network.get_connected_peers());
    ranked.sort_by_cached_key(|peer| {
        (
            !connected.contains(&peer.peer_id()),
            !services.network.is_recent_peer(&peer.peer_id()),
        )
    });
    ranked
}

/// Orders the holders of `address` by how likely they are to be its voters.
pub(crate) fn sort_by_seniority(holders: &mut [Arc<PeerRecord>], address: Address) {
    holders.sort_by_key(|peer| {
        (
            !peer.target_range.contains(address),
            rate_seniority(peer.started_at, peer.address.is_public, peer.peer_id()),
        )
    });
}

/// How long to wait for a peer's first response before also asking another.
pub(crate) fn get_hedge_delay(services: &Services, peer_id: PeerId) -> Duration {
    let round_trip_time = services.network.get_round_trip_time(&peer_id);
    round_trip_time.map_or(DIAL_HEDGE_DELAY, |time| 2 * time + HEDGE_MARGIN)
        + get_saturation_margin(services)
}

/// See [`compute_saturation_margin`].
pub(crate) fn get_saturation_margin(services: &Services) -> Duration {
    compute_saturation_margin(&services.network)
}

/// Logs a failed request, and tells membership if the peer may be offline.
pub(crate) fn report_failure(services: &Services, peer_id: PeerId, error: &NetError) {
    tracing::debug!(?peer_id, %error, "request to a holder failed");
    if matches!(error, NetError::Unreachable(_) | NetError::Timeout) {
        services.membership.report_slow_peer(peer_id);
    }
}
