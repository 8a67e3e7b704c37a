//! The present holder set.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{iter_acknowledging_ranges, merge_ranges, subtract_ranges};
use lumen_core::{AddressRange, PeerId, RingMap};

use crate::claim::{MAX_DEPARTED_COUNT, MAX_SHORT_OUTAGE};
use crate::{Holder, Neighbor, View};

/// How long a holder stays in the set after it has left the view. Peers that lose power together are
/// detected one by one, before a partition is suspected.
const DEPARTED_HOLDER_RETENTION: Duration = Duration::from_secs(10);

/// The peers that acknowledge writes, and the former ones that may have records which this store lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RecentHolders {
    /// The machine of each peer, and its addresses with the time since which it is no holder there.
    holders: BTreeMap<PeerId, (Arc<str>, RingMap<Option<Duration>>)>,
    /// The peers that have left the set and the view within [`MAX_SHORT_OUTAGE`], oldest first.
    departures: Vec<(PeerId, Duration)>,
}

impl RecentHolders {
    /// Notes `view`, and returns its holders and `own`. In `lagging_ranges`,
    /// no holder leaves the set.
    pub fn update_holders(
        &mut self,
        now: Duration,
        own: &Neighbor,
        view: &View,
        lagging_ranges: &[AddressRange],
    ) -> Vec<Holder> {
        for (_, end_times) in self.holders.values_mut() {
            end_times.update_range(AddressRange::FULL, |time| *time = time.or(Some(now)));
        }
        for peer in view.neighbors.iter().chain([own]) {
            // A withdrawal is no departure: the peer hands off what it has acknowledged.
            if let Some((_, end_times)) = self.holders.get_mut(&peer.peer_id) {
                let outside = vec![peer.slice.range().complement()];
                for range in subtract_ranges(outside, lagging_ranges.iter().copied()) {
                    end_times.remove(range);
                }
            }
            for range in iter_acknowledging_ranges(peer.slice.chunks()) {
                let new_entry = || (peer.machine_id.clone(), RingMap::default());
                let (_, end_times) = self.holders.entry(peer.peer_id).or_insert_with(new_entry);
                end_times.insert(range, None);
            }
        }
        // The peers beyond a suspected partition may still be taking writes.
        let is_recent = |end_time: Option<Duration>| {
            view.is_partition_suspected
                || end_time.is_none_or(|time| now - time < DEPARTED_HOLDER_RETENTION)
        };
        let min_end_time = self.find_min_retained_end_time();
        let mut holders = Vec::new();
        self.holders.retain(|&peer_id, (machine_id, end_times)| {
            let mut retained = RingMap::default();
            for (range, &time) in end_times.iter_range(AddressRange::FULL) {
                if is_recent(time) {
                    retained.insert(range, time);
                } else if time >= min_end_time {
                    let parts = lagging_ranges.iter().flat_map(|it| it.intersect(range));
                    parts.for_each(|part| retained.insert(part, time));
                }
            }
            *end_times = retained;
            let ranges = merge_ranges(end_times.iter_range(AddressRange::FULL).map(|it| it.0));
            holders.extend(ranges.iter().map(|&range| Holder {
                peer_id,
                machine_id: machine_id.clone(),
                range,
            }));
            self.departures
                .extend(ranges.is_empty().then_some((peer_id, now)));
            !ranges.is_empty()
        });
        self.departures.retain(|(peer_id, time)| {
            now - *time <= MAX_SHORT_OUTAGE && view.find_neighbor(*peer_id).is_none()
        });
        holders
    }

    /// Adds the parts of `holders` in `range` that the set lacks, as holders until `now`.
    pub fn add_stored_holders(&mut self, now: Duration, range: AddressRange, holders: &[Holder]) {
        for holder in holders {
            for part in holder.range.intersect(range) {
                let new_entry = || (holder.machine_id.clone(), RingMap::default());
                let (_, end_times) = self.holders.entry(holder.peer_id).or_insert_with(new_entry);
                for missing in Vec::from_iter(end_times.iter_gaps(part)) {
                    end_times.insert(missing, Some(now));
                }
            }
        }
    }

    /// Counts `holder` as a holder until `now`.
    pub fn renew_holder(&mut self, now: Duration, holder: &Holder) {
        let new_entry = || (holder.machine_id.clone(), RingMap::default());
        let (_, end_times) = self.holders.entry(holder.peer_id).or_insert_with(new_entry);
        end_times.insert(holder.range, Some(now));
    }

    /// The addresses at which the set has a peer that is no holder any more.
    pub fn iter_ranges_with_former_holders(&self) -> impl Iterator<Item = AddressRange> {
        self.iter_end_times().map(|(range, _)| range)
    }

    /// The value of [`Claim::departed_ids`](crate::Claim::departed_ids).
    pub fn list_departed_ids(&self) -> Arc<[PeerId]> {
        let newest = self.departures.iter().rev().take(MAX_DEPARTED_COUNT);
        newest.map(|(peer_id, _)| *peer_id).collect()
    }

    /// Bounds the set of a store that lags for weeks. `None` while it is within the bound.
    fn find_min_retained_end_time(&self) -> Option<Duration> {
        let mut times = Vec::from_iter(self.iter_end_times().map(|(_, time)| time));
        times.sort_unstable();
        times.dedup();
        times.into_iter().nth_back(MAX_DEPARTED_COUNT - 1)
    }

    fn iter_end_times(&self) -> impl Iterator<Item = (AddressRange, Duration)> {
        let parts = (self.holders.values()).flat_map(|(_, it)| it.iter_range(AddressRange::FULL));
        parts.filter_map(|(range, time)| Some((range, (*time)?)))
    }
}
