//! The persisted record of which peers held a range completely.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId, Slice, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::membership::{Neighborhood, PeerRecord};
use lumen_core::RingMap;
use lumen_core::ranges::iter_complete_ranges;

/// How long a departed holder stays in the set, so that a network that shuts down peer by peer
/// does not end with a set of one.
const DEPARTED_HOLDER_RETENTION: Duration = Duration::from_secs(120);
/// An unchanged holder set is recorded again after this time, so that it dates the store.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// How far the holder set of a complete peer can lag another peer's evidence of it: by
/// [`REFRESH_INTERVAL`], [`DEPARTED_HOLDER_RETENTION`] and 8 minutes between two network times.
const MAX_RECORDING_LAG: Duration = Duration::from_secs(900);

/// For each address at which this store has been complete, the latest holder set.
pub(super) type HolderHistory = RingMap<Arc<HolderSet>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Holder {
    pub peer_id: PeerId,
    pub machine_id: Arc<str>,
    pub complete_range: AddressRange,
}

/// The complete holders that one peer knew at one time, itself included.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HolderSet {
    pub recorded_at: Timestamp,
    pub holders: Vec<Holder>,
}

impl HolderSet {
    /// Whether the store with this set was no longer complete at the network time `held_at`.
    pub fn is_outdated(&self, held_at: Timestamp) -> bool {
        held_at.saturating_duration_since(self.recorded_at) > MAX_RECORDING_LAG
    }

    /// Whether `other` has the same holders and a time within [`REFRESH_INTERVAL`].
    pub fn is_equivalent_to(&self, other: &Self) -> bool {
        let difference = Duration::from_micros(self.recorded_at.0.abs_diff(other.recorded_at.0));
        difference < REFRESH_INTERVAL && self.holders == other.holders
    }

    pub fn iter_holders_at(&self, address: Address) -> impl Iterator<Item = &Holder> {
        self.holders
            .iter()
            .filter(move |holder| holder.complete_range.contains(address))
    }

    pub fn count_machines_at(&self, address: Address) -> usize {
        self.iter_holders_at(address)
            .map(|holder| &holder.machine_id)
            .collect::<BTreeSet<_>>()
            .len()
    }
}

/// The neighbors that are or recently were complete somewhere.
#[derive(Default)]
pub(super) struct RecentHolders(BTreeMap<PeerId, (Arc<str>, RingMap<Instant>)>);

impl RecentHolders {
    /// Notes the current neighborhood and returns the holders that overlap the own slice.
    pub fn update_holders(
        &mut self,
        own_record: &Arc<PeerRecord>,
        own_slice: &Slice,
        neighborhood: &Neighborhood,
    ) -> Vec<Holder> {
        let now = Instant::now();
        let neighbors = neighborhood
            .neighbors
            .iter()
            .map(|record| (record, &record.slice));
        for (record, slice) in neighbors.chain([(own_record, own_slice)]) {
            for range in iter_complete_ranges(slice.chunks())
                .filter(|range| range.overlaps(own_slice.range()))
            {
                let (_, complete_at) = self
                    .0
                    .entry(record.peer_id())
                    .or_insert_with(|| (record.machine_id.clone(), RingMap::default()));
                complete_at.insert(range, now);
            }
        }
        let mut holders = Vec::new();
        self.0.retain(|&peer_id, (machine_id, complete_at)| {
            let previous_count = holders.len();
            // The peers beyond a suspected partition may still be taking writes.
            let retained = complete_at
                .iter_range(AddressRange::FULL)
                .filter(|&(_, &time)| {
                    neighborhood.is_partition_suspected || now - time < DEPARTED_HOLDER_RETENTION
                });
            holders.extend(retained.map(|(complete_range, _)| Holder {
                peer_id,
                machine_id: machine_id.clone(),
                complete_range,
            }));
            holders.len() > previous_count
        });
        holders
    }
}
