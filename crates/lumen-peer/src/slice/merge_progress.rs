//! Which addresses have been reconciled with the other ring since a merge. No I/O.
//!
//! The holders of each ring agree among themselves, so a few of them stand for the whole ring.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::{AddressRange, Chunk, PeerId};
use tokio::time::Instant;

use crate::membership::{Neighborhood, PeerRecord};
use lumen_core::RingMap;
use lumen_core::ranges::{iter_acknowledging_ranges, split_at_boundaries, subtract_ranges};

/// The holders from the other ring with which each address is reconciled. The second one covers
/// for a holder that missed a push, or that was only suspected wrongly.
const MERGED_HOLDER_COUNT: usize = 2;

/// What a round with a holder from the other ring achieves. Each level includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MergeLevel {
    /// The holder has this peer's records, so the range may be withdrawn.
    Uploaded,
    /// This peer also has the holder's records, so it may confirm absence.
    Reconciled,
}

#[derive(Default)]
pub(super) struct MergeProgress {
    merge_count: u64,
    levels: BTreeMap<PeerId, RingMap<MergeLevel>>,
    /// When a round was last recorded. An earlier look-up in the store may have missed its records.
    pub advanced_at: Option<Instant>,
}

impl MergeProgress {
    /// Discards the rounds of an earlier or expired merge.
    pub fn apply_neighborhood(&mut self, neighborhood: &Neighborhood) {
        if self.merge_count != neighborhood.merge_count || neighborhood.merged_rings.is_empty() {
            self.merge_count = neighborhood.merge_count;
            self.levels.clear();
        }
    }

    /// Records a successful round with a peer from the other ring.
    pub fn record_round(&mut self, peer_id: PeerId, remote_chunks: &[Chunk], level: MergeLevel) {
        self.advanced_at = Some(Instant::now());
        let levels = self.levels.entry(peer_id).or_default();
        iter_acknowledging_ranges(remote_chunks).for_each(|range| levels.insert(range, level));
    }

    /// Whether `range` needs no further round to reach `level`.
    pub fn has_reached_level(
        &self,
        neighborhood: &Neighborhood,
        range: AddressRange,
        level: MergeLevel,
    ) -> bool {
        !neighborhood.is_merging && self.list_due_rounds(neighborhood, range, level).is_empty()
    }

    /// The holders from the other ring, each with a part of `range` that it can bring nearer to
    /// `level`.
    pub fn list_due_rounds(
        &self,
        neighborhood: &Neighborhood,
        range: AddressRange,
        level: MergeLevel,
    ) -> Vec<(Arc<PeerRecord>, AddressRange)> {
        (neighborhood.merged_rings.iter())
            .flat_map(|ring| self.list_ring_rounds(neighborhood, ring, range, level))
            .collect()
    }

    fn list_ring_rounds(
        &self,
        neighborhood: &Neighborhood,
        ring: &BTreeSet<PeerId>,
        range: AddressRange,
        level: MergeLevel,
    ) -> Vec<(Arc<PeerRecord>, AddressRange)> {
        let finished: Vec<(PeerId, AddressRange)> = (self.levels.iter())
            .filter(|(peer_id, _)| ring.contains(peer_id))
            .flat_map(|(peer_id, levels)| {
                let parts = levels.iter_range(range);
                parts.filter_map(|(part, reached)| (*reached >= level).then_some((*peer_id, part)))
            })
            .collect();
        let mut satisfied = split_at_boundaries(range, finished.iter().map(|(_, part)| *part));
        satisfied.retain(|part| {
            let rounds = finished.iter().filter(|(_, other)| other.overlaps(*part));
            rounds.count() >= MERGED_HOLDER_COUNT
        });
        let mut rounds = Vec::new();
        for peer in &neighborhood.neighbors {
            if !ring.contains(&peer.peer_id()) {
                continue;
            }
            let overlaps = iter_acknowledging_ranges(peer.slice.chunks())
                .flat_map(|held| held.intersect(range));
            let finished_with_peer = (finished.iter())
                .filter_map(|(peer_id, part)| (*peer_id == peer.peer_id()).then_some(part));
            let due = subtract_ranges(
                overlaps.collect(),
                finished_with_peer.chain(&satisfied).copied(),
            );
            rounds.extend(due.into_iter().map(|part| (peer.clone(), part)));
        }
        rounds
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::{ChunkState, Slice};
    use lumen_net::PeerAddress;

    use super::*;

    #[test]
    fn each_address_needs_two_holders_from_the_other_ring_or_all_of_them() {
        let create_holder = |number: u8, length| {
            Arc::new(PeerRecord {
                address: PeerAddress::new(PeerId([number; 32]), Vec::new()),
                machine_id: number.to_string().into(),
                version: 1,
                max_slice_length: length,
                wire_revision: 0,
                is_full: false,
                slice: Slice::with_state(AddressRange::new(0, length), ChunkState::Complete),
            })
        };
        let neighborhood = Neighborhood {
            epoch: 0,
            merge_count: 1,
            is_merging: false,
            merged_rings: vec![(0..3).map(|number| PeerId([number; 32])).collect()],
            is_known: true,
            known_range: AddressRange::FULL,
            neighbors: (0..)
                .zip([20, 10, 10, 30])
                .map(|(number, length)| create_holder(number, length))
                .collect(),
            suspected_ids: Default::default(),
            is_partition_suspected: false,
        };
        let mut progress = MergeProgress::default();
        // Returns whether the addresses with 3, 1 and 0 holders from the other ring are reconciled.
        let mut record_round = |index: usize, level| {
            let peer = &neighborhood.neighbors[index];
            progress.record_round(peer.peer_id(), peer.slice.chunks(), level);
            [5, 15, 25].map(|address| {
                progress.has_reached_level(
                    &neighborhood,
                    AddressRange::new(address, 1),
                    MergeLevel::Reconciled,
                )
            })
        };
        assert_eq!(record_round(0, MergeLevel::Uploaded), [false, false, true]);
        assert_eq!(record_round(0, MergeLevel::Reconciled), [false, true, true]);
        assert_eq!(record_round(0, MergeLevel::Reconciled), [false, true, true]);
        assert_eq!(record_round(2, MergeLevel::Reconciled), [true, true, true]);
    }
}
