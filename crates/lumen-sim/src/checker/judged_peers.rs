//! Records on which peers each property reached a verdict, so that a vacuous pass is visible.

use std::collections::BTreeMap;

use lumen_core::PeerId;
use serde::{Serialize, Serializer};

use super::Property;

/// How many of a peer's cases had a verdict. A case is one request, catch-up, copy or final state.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Extent {
    All,
    Some,
    None,
}

/// The numbers of peers with at least one case of a property.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct PeerCounts {
    /// Peers with a verdict on every case.
    pub judged: usize,
    /// Peers with a verdict on some cases.
    pub partly_judged: usize,
    /// Peers with a verdict on no case.
    pub unjudged: usize,
}

/// The peers that each property judged or could not judge. It serializes as [`PeerCounts`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JudgedPeers(BTreeMap<(Property, PeerId), Extent>);

impl JudgedPeers {
    /// Adds a case of the peer, which passed or failed if `is_judged`.
    pub fn add_case(&mut self, property: Property, peer_id: PeerId, is_judged: bool) {
        let extent = if is_judged { Extent::All } else { Extent::None };
        self.add_extent((property, peer_id), extent);
    }

    /// Adds the cases of `other`, which covers another part of the same run.
    pub fn add_cases(&mut self, other: &Self) {
        for (key, extent) in &other.0 {
            self.add_extent(*key, *extent);
        }
    }

    /// Counts the peers of each property that had a case.
    pub fn count_peers(&self) -> BTreeMap<Property, PeerCounts> {
        let mut counts_by_property = BTreeMap::<_, PeerCounts>::new();
        for ((property, _), extent) in &self.0 {
            let counts = counts_by_property.entry(*property).or_default();
            match extent {
                Extent::All => counts.judged += 1,
                Extent::Some => counts.partly_judged += 1,
                Extent::None => counts.unjudged += 1,
            }
        }
        counts_by_property
    }

    /// The peers with a case of `property` that had no verdict.
    pub fn iter_peers_without_verdict(&self, property: Property) -> impl Iterator<Item = PeerId> {
        (self.0.iter())
            .filter(move |(key, extent)| key.0 == property && **extent != Extent::All)
            .map(|((_, peer_id), _)| *peer_id)
    }

    fn add_extent(&mut self, key: (Property, PeerId), extent: Extent) {
        let total_extent = self.0.entry(key).or_insert(extent);
        if *total_extent != extent {
            *total_extent = Extent::Some;
        }
    }
}

impl Serialize for JudgedPeers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.count_peers().serialize(serializer)
    }
}
