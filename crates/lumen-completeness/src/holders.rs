//! The present holder set.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::iter_acknowledging_ranges;
use lumen_core::{AddressRange, PeerId, RingMap};

use crate::{Holder, Neighbor, View};

/// How long a holder stays in the set after it has left the view. Peers that lose power together are
/// detected one by one, before a partition is suspected.
const DEPARTED_HOLDER_RETENTION: Duration = Duration::from_secs(10);

/// The peers that acknowledge writes or recently did, with the time of their departure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RecentHolders(BTreeMap<PeerId, (Arc<str>, RingMap<Option<Duration>>)>);

impl RecentHolders {
    /// Notes `view`, and returns the holders that overlap the slice of `own`.
    pub fn update_holders(&mut self, now: Duration, own: &Neighbor, view: &View) -> Vec<Holder> {
        for (_, departures) in self.0.values_mut() {
            departures.update_range(AddressRange::FULL, |time| *time = time.or(Some(now)));
        }
        for peer in view.neighbors.iter().chain([own]) {
            // A withdrawal is no departure: the peer hands off what it has acknowledged.
            if let Some((_, departures)) = self.0.get_mut(&peer.peer_id) {
                departures.remove(peer.slice.range().complement());
            }
            let ranges = iter_acknowledging_ranges(peer.slice.chunks());
            for range in ranges.filter(|range| range.overlaps(own.slice.range())) {
                let new_entry = || (peer.machine_id.clone(), RingMap::default());
                let (_, departures) = self.0.entry(peer.peer_id).or_insert_with(new_entry);
                departures.insert(range, None);
            }
        }
        // The peers beyond a suspected partition may still be taking writes.
        let is_retained = |departed_at: &Option<Duration>| {
            view.is_partition_suspected
                || departed_at.is_none_or(|time| now - time < DEPARTED_HOLDER_RETENTION)
        };
        let mut holders = Vec::new();
        self.0.retain(|&peer_id, (machine_id, departures)| {
            let parts = departures.iter_range(AddressRange::FULL);
            let retained = parts.filter(|(_, time)| is_retained(time));
            *departures = retained.map(|(range, time)| (range, *time)).collect();
            let ranges = departures.iter_range(AddressRange::FULL);
            let ranges = lumen_core::ranges::merge_ranges(ranges.map(|(range, _)| range));
            holders.extend(ranges.iter().map(|&range| Holder {
                peer_id,
                machine_id: machine_id.clone(),
                range,
            }));
            !ranges.is_empty()
        });
        holders
    }
}
