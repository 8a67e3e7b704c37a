//! Which addresses have been reconciled with the other ring since a merge.
//!
//! The holders of each ring agree among themselves, so a few of them stand for the whole ring.

use std::collections::{BTreeMap, BTreeSet};

use lumen_core::ranges::{iter_acknowledging_ranges, split_at_boundaries, subtract_ranges};
use lumen_core::{AddressRange, Chunk, PeerId, RingMap};

use crate::View;

/// The holders from the other ring with which each address is reconciled. The second one covers
/// for a holder that missed a push, or that was only suspected wrongly.
const MERGED_HOLDER_COUNT: usize = 2;

/// What a round with a holder from the other ring achieves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MergeLevel {
    /// The holder has this peer's records, so the range may be withdrawn.
    Uploaded,
    /// This peer has the holder's records, so it may confirm absence.
    Downloaded,
    /// Both `Uploaded` and `Downloaded`.
    Reconciled,
}

impl MergeLevel {
    fn union(self, other: Self) -> Self {
        if self == other {
            self
        } else {
            Self::Reconciled
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct MergeProgress(BTreeMap<PeerId, RingMap<MergeLevel>>);

impl MergeProgress {
    /// Records a successful round, if `peer_id` is from another ring.
    pub fn record_round(
        &mut self,
        view: &View,
        peer_id: PeerId,
        chunks: &[Chunk],
        level: MergeLevel,
    ) {
        if view.merged_rings.iter().any(|ring| ring.contains(&peer_id)) {
            let levels = self.0.entry(peer_id).or_default();
            for range in iter_acknowledging_ranges(chunks) {
                levels.update_range(range, |reached| *reached = level.union(*reached));
                for gap in Vec::from_iter(levels.iter_gaps(range)) {
                    levels.insert(gap, level);
                }
            }
        }
    }

    /// Keeps the rounds with the peers of the merged rings of `view`, unless they have arrived again
    /// since `previous`.
    pub fn discard_outdated_rounds(&mut self, previous: &View, view: &View) {
        let new_count = view.merge_count.abs_diff(previous.merge_count) as usize;
        self.0.retain(|peer_id, _| {
            let find_index =
                |view: &View| (view.merged_rings.iter()).position(|ring| ring.contains(peer_id));
            // After several merges, `view` may lack one in which the peer has arrived again.
            new_count <= 1
                && find_index(previous).is_some_and(|it| find_index(view) == Some(it + new_count))
        });
    }

    /// Whether `range` needs no further round to reach `level`.
    pub fn has_reached_level(&self, view: &View, range: AddressRange, level: MergeLevel) -> bool {
        !view.is_merging && self.list_due_rounds(view, range, level).is_empty()
    }

    /// The holders from another ring, each with a part of `range` that it can bring nearer to `level`.
    pub fn list_due_rounds(
        &self,
        view: &View,
        range: AddressRange,
        level: MergeLevel,
    ) -> Vec<(PeerId, AddressRange)> {
        (view.merged_rings.iter())
            .flat_map(|ring| self.list_ring_rounds(view, ring, range, level))
            .collect()
    }

    pub fn list_ring_rounds(
        &self,
        view: &View,
        ring: &BTreeSet<PeerId>,
        range: AddressRange,
        level: MergeLevel,
    ) -> Vec<(PeerId, AddressRange)> {
        let finished: Vec<(PeerId, AddressRange)> = (self.0.iter())
            .filter(|(peer_id, _)| ring.contains(peer_id))
            .flat_map(|(peer_id, levels)| {
                let parts = levels.iter_range(range);
                parts.filter_map(|(part, reached)| {
                    (reached.union(level) == *reached).then_some((*peer_id, part))
                })
            })
            .collect();
        let mut satisfied = split_at_boundaries(range, finished.iter().map(|(_, part)| *part));
        satisfied.retain(|part| {
            let rounds = finished.iter().filter(|(_, other)| other.overlaps(*part));
            rounds.count() >= MERGED_HOLDER_COUNT
        });
        let mut rounds = Vec::new();
        for peer in (view.neighbors.iter()).filter(|peer| ring.contains(&peer.peer_id)) {
            let overlaps = iter_acknowledging_ranges(peer.slice.chunks())
                .flat_map(|held| held.intersect(range));
            let finished_with_peer = (finished.iter())
                .filter_map(|(peer_id, part)| (*peer_id == peer.peer_id).then_some(part));
            let due = subtract_ranges(
                overlaps.collect(),
                finished_with_peer.chain(&satisfied).copied(),
            );
            rounds.extend(due.into_iter().map(|part| (peer.peer_id, part)));
        }
        rounds
    }
}
