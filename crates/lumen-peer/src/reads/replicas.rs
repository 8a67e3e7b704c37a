//! Finds the peers that can have a write which is pending because its range has no quorum.

use std::sync::Arc;

use lumen_core::Address;

use super::Reads;
use crate::membership::{Freshness, PeerRecord};

/// An author without 3 holders uses the nearest peers. This allows for those that have joined since.
const NEAREST_PEER_COUNT: usize = 8;

/// The holders of `address`, and the other peers that are nearest to it. Empty if the look-up fails.
pub(super) async fn find_possible_replicas(
    reads: &Reads,
    address: Address,
) -> Vec<Arc<PeerRecord>> {
    let found = reads
        .services
        .membership
        .find_holders(address, Freshness::Fresh)
        .await;
    let (mut holders, mut others): (Vec<_>, Vec<_>) = (found.iter())
        .flat_map(|found| found.peers.iter().cloned())
        .partition(|peer| peer.slice.range().contains(address));
    others.sort_by_key(|peer| {
        let offset = peer.peer_id().position().wrapping_sub(address);
        offset.min(offset.wrapping_neg())
    });
    holders.extend(others.into_iter().take(NEAREST_PEER_COUNT));
    holders
}
