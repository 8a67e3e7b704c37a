//! The holders that may have saved records beyond a partition, until a round has fetched those.
//!
//! Their return ends a suspicion before any record has moved, and a merge awaits only online peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{
    iter_acknowledging_ranges, iter_complete_ranges, merge_ranges, split_at_boundaries,
    subtract_ranges,
};
use lumen_core::{AddressRange, PeerId, RingMap};

use crate::claim::MAX_SHORT_OUTAGE;
use crate::quorum::has_quorum;
use crate::{Claim, Holder, Neighbor, View};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct SeparatedHolder {
    machine_id: Arc<str>,
    /// The addresses that it held, and that have had no round with it since.
    ranges: RingMap<()>,
    has_returned: bool,
    /// Whether a source has named it.
    is_inherited: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SeparatedHolders {
    holders: BTreeMap<PeerId, SeparatedHolder>,
    /// When the holders that have not returned are forgotten. A suspicion ends before the last ones return.
    return_deadline: Duration,
}

impl SeparatedHolders {
    /// Adds the holders in `claims` that a suspected partition hides, and those of a merged ring.
    pub fn record_view_change(
        &mut self,
        now: Duration,
        previous: &View,
        view: &View,
        claims: &RingMap<Claim>,
        slice_range: AddressRange,
    ) {
        if view.is_partition_suspected {
            for (range, claim) in claims.iter_range(slice_range) {
                let holders = claim.last_holders.holders.iter();
                for holder in holders.filter(|it| view.find_neighbor(it.peer_id).is_none()) {
                    self.add_ranges(
                        holder.peer_id,
                        &holder.machine_id,
                        holder.range.intersect(range),
                    );
                }
            }
        }
        let was_merged = |peer_id| {
            previous.merge_count == view.merge_count
                && previous
                    .merged_rings
                    .iter()
                    .any(|ring| ring.contains(peer_id))
        };
        let merged_ids = view.merged_rings.first().into_iter().flatten();
        for peer in
            (merged_ids.filter(|id| !was_merged(*id))).filter_map(|id| view.find_neighbor(*id))
        {
            let ranges = iter_acknowledging_ranges(peer.slice.chunks());
            self.add_ranges(peer.peer_id, &peer.machine_id, ranges);
        }
        let was_round_due = (self.holders.keys()).any(|id| previous.find_neighbor(*id).is_some());
        if previous.is_partition_suspected || view.is_partition_suspected || was_round_due {
            self.return_deadline = now + MAX_SHORT_OUTAGE;
        }
        self.holders.retain(|peer_id, holder| {
            holder.ranges.remove(slice_range.complement());
            if let Some(peer) = view.find_neighbor(*peer_id) {
                holder.has_returned = true;
                // A peer announces and hands off what it withdraws.
                holder.ranges.remove(peer.slice.range().complement());
            }
            holder.ranges != RingMap::default()
                && (holder.has_returned || now < self.return_deadline)
        });
    }

    /// Adds a holder beyond a partition that a third peer bridges, so that it stays in the view.
    pub fn add_unreachable(&mut self, peer: &Neighbor, slice_range: AddressRange) {
        for range in iter_acknowledging_ranges(peer.slice.chunks()) {
            if range.overlaps(slice_range) {
                self.add_ranges(peer.peer_id, &peer.machine_id, range.intersect(slice_range));
            }
        }
        (self.holders.entry(peer.peer_id)).and_modify(|holder| holder.has_returned = true);
    }

    /// Adds a holder that a source of this store awaits in `range`.
    pub fn inherit_holder(
        &mut self,
        now: Duration,
        holder: &Holder,
        range: AddressRange,
        view: &View,
    ) {
        if holder.range.overlaps(range) {
            self.add_ranges(
                holder.peer_id,
                &holder.machine_id,
                holder.range.intersect(range),
            );
            (self.holders.entry(holder.peer_id)).and_modify(|it| {
                it.is_inherited = true;
                it.has_returned |= view.find_neighbor(holder.peer_id).is_some();
            });
            self.return_deadline = now + MAX_SHORT_OUTAGE;
        }
    }

    pub fn is_inherited(&self, peer_id: PeerId) -> bool {
        self.holders.get(&peer_id).is_some_and(|it| it.is_inherited)
    }

    /// One entry per holder and contiguous part of `range`.
    pub fn iter_holders(&self, range: AddressRange) -> impl Iterator<Item = Holder> {
        self.holders.iter().flat_map(move |(&peer_id, holder)| {
            holder
                .ranges
                .iter_range(range)
                .map(move |(range, ())| Holder {
                    peer_id,
                    machine_id: holder.machine_id.clone(),
                    range,
                })
        })
    }

    pub fn remove_holders(&mut self, peer_ids: &[PeerId]) {
        self.holders
            .retain(|peer_id, _| !peer_ids.contains(peer_id));
    }

    pub fn overlaps_range(&self, range: AddressRange) -> bool {
        (self.holders.values()).any(|holder| holder.ranges.iter_range(range).next().is_some())
    }

    /// The holders with which a round would count, if all of them together form a write quorum.
    pub fn list_due_ids(&self, view: &View) -> Vec<PeerId> {
        if !has_quorum(self.holders.values().map(|holder| &*holder.machine_id)) {
            return Vec::new();
        }
        let is_due = |peer: &&Neighbor| {
            self.holders.get(&peer.peer_id).is_some_and(|holder| {
                iter_complete_ranges(peer.slice.chunks())
                    .any(|range| holder.ranges.iter_range(range).next().is_some())
            })
        };
        Vec::from_iter(view.neighbors.iter().filter(is_due).map(|it| it.peer_id))
    }

    /// The holders that `next_view` lacks, if one of them is in `view`.
    pub fn list_unmerged(&self, view: &View, next_view: &View) -> Vec<(PeerId, Arc<str>)> {
        let is_offline = |peer_id: PeerId| {
            next_view.known_range.contains(peer_id.position())
                && next_view.neighbors.iter().all(|it| it.peer_id != peer_id)
        };
        let offline = self.holders.iter().filter(|(id, _)| is_offline(**id));
        let holders = Vec::from_iter(offline.map(|(id, it)| (*id, it.machine_id.clone())));
        match (holders.iter()).any(|(id, _)| view.find_neighbor(*id).is_some()) {
            true => holders,
            false => Vec::new(),
        }
    }

    fn add_ranges(
        &mut self,
        peer_id: PeerId,
        machine_id: &Arc<str>,
        ranges: impl Iterator<Item = AddressRange>,
    ) {
        let holder = self.holders.entry(peer_id).or_default();
        holder.machine_id = machine_id.clone();
        ranges.for_each(|range| holder.ranges.insert(range, ()));
    }

    /// Notes that this store has the records of `peer_id`, which is complete in `range`. The other
    /// holders may have been in another group, so they remain wherever they form a write quorum.
    pub fn record_round(&mut self, peer_id: PeerId, range: AddressRange) {
        let parts =
            (self.holders.get(&peer_id).into_iter()).flat_map(|it| it.ranges.iter_range(range));
        for part in Vec::from_iter(parts.map(|(part, ())| part)) {
            self.remove_range_if(part, |id, _| id == peer_id);
            let awaited_ranges = self.select_ranges_with_quorum(part, |_, _| true);
            for finished_range in subtract_ranges(vec![part], awaited_ranges) {
                self.remove_range_if(finished_range, |_, _| true);
            }
        }
    }

    /// Notes that checks have completed `range`. They cover neither the holders that have yet to
    /// return nor `omitted_ids`, which remain wherever they form a write quorum together.
    pub fn record_completion(&mut self, range: AddressRange, omitted_ids: &[PeerId]) {
        self.remove_range_if(range, |peer_id, holder| {
            holder.has_returned && !omitted_ids.contains(&peer_id)
        });
        let awaited_ranges = self.select_ranges_with_quorum(range, |_, _| true);
        for finished_range in subtract_ranges(vec![range], awaited_ranges) {
            self.remove_range_if(finished_range, |_, holder| holder.has_returned);
        }
    }

    /// The holders of the parts of `range` in which they form a write quorum, and one of them is in
    /// `view`, but too few have returned to make the store lag. That return may have ended the suspicion.
    pub fn list_holders_with_due_round(&self, range: AddressRange, view: &View) -> Vec<Holder> {
        let online =
            (self.iter_holders(range)).filter(|it| view.find_neighbor(it.peer_id).is_some());
        let lagging_ranges = self.list_ranges_with_quorum(range, |_| true);
        subtract_ranges(merge_ranges(online.map(|it| it.range)), lagging_ranges)
            .into_iter()
            .flat_map(|part| self.select_ranges_with_quorum(part, |_, _| true))
            .flat_map(|part| self.iter_holders(part))
            .collect()
    }

    fn remove_range_if(
        &mut self,
        range: AddressRange,
        predicate: impl Fn(PeerId, &SeparatedHolder) -> bool,
    ) {
        self.holders.retain(|peer_id, holder| {
            if predicate(*peer_id, holder) {
                holder.ranges.remove(range);
            }
            holder.ranges != RingMap::default()
        });
    }

    /// The parts of `range` in which the returned holders that satisfy `is_counted` form a write quorum.
    pub fn list_ranges_with_quorum(
        &self,
        range: AddressRange,
        is_counted: impl Fn(PeerId) -> bool,
    ) -> Vec<AddressRange> {
        self.select_ranges_with_quorum(range, |id, holder| holder.has_returned && is_counted(id))
    }

    fn select_ranges_with_quorum(
        &self,
        range: AddressRange,
        predicate: impl Fn(PeerId, &SeparatedHolder) -> bool,
    ) -> Vec<AddressRange> {
        let counted = (self.holders.iter()).filter(|(id, holder)| predicate(**id, holder));
        let held = Vec::from_iter(counted.flat_map(|(_, holder)| {
            (holder.ranges.iter_range(range)).map(|(part, ())| (part, &*holder.machine_id))
        }));
        if held.is_empty() {
            return Vec::new();
        }
        let parts = split_at_boundaries(range, held.iter().map(|(part, _)| *part));
        merge_ranges(parts.into_iter().filter(|part| {
            has_quorum(
                held.iter()
                    .filter(|(it, _)| it.overlaps(*part))
                    .map(|(_, id)| *id),
            )
        }))
    }
}
