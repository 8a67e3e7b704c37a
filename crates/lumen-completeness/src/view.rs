//! The peers around this one, as membership reports them.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{AddressRange, PeerId, Slice};

use crate::Holder;

/// An online peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Neighbor {
    /// The peer.
    pub peer_id: PeerId,
    /// Its machine.
    pub machine_id: Arc<str>,
    /// What it advertises.
    pub slice: Slice,
    /// It has failed a probe. It still counts as a holder, but delays no step short of `complete`.
    pub is_suspected: bool,
}

impl Neighbor {
    pub(crate) fn to_holder(&self, range: AddressRange) -> Holder {
        Holder {
            peer_id: self.peer_id,
            machine_id: self.machine_id.clone(),
            range,
        }
    }
}

/// A snapshot of the neighborhood.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct View {
    /// Increases whenever this peer may have missed writes while it kept running.
    pub epoch: u64,
    /// `neighbors` has every online holder of these addresses. Empty until the first look-up.
    pub known_range: AddressRange,
    /// Excludes this peer.
    pub neighbors: Vec<Neighbor>,
    /// More machines were lost at once than churn explains, and have not returned.
    pub is_partition_suspected: bool,
    /// Members with an incompatible wire version are running, and form a ring of their own.
    pub has_version_conflict: bool,
    /// The number of merges with another ring.
    pub merge_count: u64,
    /// Peers of another ring are still appearing.
    pub is_merging: bool,
    /// For each recent merge, the peers from the other ring.
    pub merged_rings: Vec<BTreeSet<PeerId>>,
}

impl View {
    /// Requires that `neighbors` is sorted by peer ID.
    pub(crate) fn find_neighbor(&self, peer_id: PeerId) -> Option<&Neighbor> {
        let index = self
            .neighbors
            .binary_search_by_key(&peer_id, |peer| peer.peer_id);
        Some(&self.neighbors[index.ok()?])
    }
}

impl Default for View {
    fn default() -> Self {
        Self {
            epoch: 0,
            known_range: AddressRange::EMPTY,
            neighbors: Vec::new(),
            is_partition_suspected: false,
            has_version_conflict: false,
            merge_count: 0,
            is_merging: false,
            merged_rings: Vec::new(),
        }
    }
}
