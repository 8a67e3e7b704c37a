//! The holders that gossip does not reach. A write quorum of them can save records that the
//! remaining holders lack, so rounds among the remaining ones do not show that a store is current.

use lumen_core::ranges::{iter_acknowledging_ranges, split_at_boundaries};
use lumen_core::{AddressRange, PeerId};

use crate::View;
use crate::quorum::has_quorum;

/// The peers, in the order of their latest failures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct GossipFailures(Vec<PeerId>);

impl GossipFailures {
    pub fn record_failure(&mut self, peer_id: PeerId) {
        self.0.retain(|it| *it != peer_id);
        self.0.push(peer_id);
    }

    /// One of the failed peers passes on the records of the others.
    pub fn record_success(&mut self, peer_id: PeerId) {
        if self.0.contains(&peer_id) {
            self.0.clear();
        }
    }

    pub fn retain_peers(&mut self, predicate: impl Fn(&PeerId) -> bool) {
        self.0.retain(predicate);
    }

    pub fn peer_ids(&self) -> &[PeerId] {
        &self.0
    }

    /// The ranges in which the failed peers are a write quorum.
    pub fn list_ranges_with_quorum(&self, view: &View) -> Vec<AddressRange> {
        let peers = self.0.iter().filter_map(|it| view.find_neighbor(*it));
        let holders = Vec::from_iter(peers.flat_map(|peer| {
            iter_acknowledging_ranges(peer.slice.chunks()).map(|range| peer.to_holder(range))
        }));
        let parts = split_at_boundaries(AddressRange::FULL, holders.iter().map(|it| it.range));
        Vec::from_iter(parts.into_iter().filter(|part| {
            let holders = holders.iter().filter(|it| it.range.contains(part.start()));
            has_quorum(holders.map(|holder| &*holder.machine_id))
        }))
    }
}
