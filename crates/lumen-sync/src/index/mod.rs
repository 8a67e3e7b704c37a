//! The in-memory index: a copy-on-write B+ tree in ID order whose branches carry fingerprints.

mod accumulator;
mod addresses;
mod leaf;
mod node;
mod query;
mod serialization;
mod shards;

use std::borrow::Cow;
use std::ops::Range;

use lumen_core::{AddressRange, IdPrefix, Timestamp};

use self::accumulator::{Accumulator, Fingerprints};
use self::leaf::EstimatedPosition;
pub(crate) use self::leaf::Leaf;
pub(crate) use self::node::MAX_LEAF_ENTRIES;
use self::node::{Insertion, Node, NodeContent};
use self::query::{LeafPart, Subtree};
use crate::lthash::LtHash;

/// This many leaves fit the first-level cache.
pub(crate) const PREFETCHED_LEAF_COUNT: usize = 16;

/// One record in the index. Packing keeps it at 34 bytes instead of 40.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed(2))]
pub struct IndexEntry {
    /// The record's ID, which starts with its address.
    pub id: IdPrefix,
    /// The record's signed timestamp.
    pub timestamp: Timestamp,
    /// Opaque to this crate. The store keeps the record's position and flags here.
    pub location: u64,
    /// Opaque to this crate. The store keeps a short hash of the record's author here.
    pub author_tag: u16,
}

/// A set of records, searchable by ID and by region, in about 43 B per record.
///
/// `clone` increments one reference count and gives a snapshot. While a snapshot exists, it retains
/// the old version of each leaf (up to 2 kB) that is updated.
#[derive(Clone, Default)]
pub struct RegionIndex {
    root: Option<Node>,
}

impl RegionIndex {
    /// Inserts entries. An entry whose ID is present, or earlier in `entries`, replaces that entry.
    /// Returns the previous entries of the IDs that were present, in ID order.
    pub fn insert_batch(&mut self, entries: &[IndexEntry]) -> Vec<IndexEntry> {
        if entries.is_empty() {
            return Vec::new();
        }
        let mut sorted = Cow::from(entries);
        if !entries.is_sorted_by(|left, right| left.id.to_u128() < right.id.to_u128()) {
            let sorted = sorted.to_mut();
            sorted.reverse();
            sorted.sort_by_key(|entry| entry.id.to_u128());
            sorted.dedup_by_key(|entry| entry.id);
        }
        let mut insertion = Insertion::default();
        let nodes = match self.root.take() {
            None => Node::build_leaves(&sorted).collect(),
            Some(mut root) => {
                let mut added = Fingerprints::EMPTY;
                let mut nodes = root.insert_entries(&sorted, &mut added, &mut insertion);
                nodes.insert(0, root);
                nodes
            }
        };
        self.root = Node::build_root(nodes);
        let mut replaced = insertion.replaced_entries;
        replaced.sort_unstable_by_key(|entry| entry.id.to_u128());
        replaced
    }

    /// Removes entries and returns those that were present, in ID order.
    pub fn remove_batch(&mut self, ids: &[IdPrefix]) -> Vec<IndexEntry> {
        let mut sorted = ids.to_vec();
        sorted.sort_unstable_by_key(|id| id.to_u128());
        let (mut removed, mut removed_fingerprints) = (Vec::new(), Fingerprints::EMPTY);
        let root = self.root.take();
        self.root = root
            .and_then(|root| root.remove_entries(&sorted, &mut removed, &mut removed_fingerprints));
        while let Some(NodeContent::Branch(branch)) = self.root.as_ref().map(|root| &root.content)
            && let [only_child] = &branch.children[..]
        {
            self.root = Some(only_child.clone());
        }
        removed.sort_unstable_by_key(|entry| entry.id.to_u128());
        removed
    }

    /// Looks up one entry.
    pub fn get(&self, id: &IdPrefix) -> Option<IndexEntry> {
        self.estimate_position(id)?.find_entry(id)
    }

    /// Gives the result of [`get`](Self::get) for each ID, with overlapping cache misses.
    pub fn get_batch(&self, ids: &[IdPrefix]) -> Vec<Option<IndexEntry>> {
        let mut entries = Vec::with_capacity(ids.len());
        for chunk in ids.chunks(PREFETCHED_LEAF_COUNT) {
            let positions: [_; PREFETCHED_LEAF_COUNT] =
                std::array::from_fn(|index| self.estimate_position(chunk.get(index)?));
            for position in positions.iter().flatten() {
                position.prefetch_entries();
            }
            let searches = chunk.iter().zip(positions);
            entries.extend(searches.map(|(id, position)| position?.find_entry(id)));
        }
        entries
    }

    fn estimate_position(&self, id: &IdPrefix) -> Option<EstimatedPosition<'_>> {
        let mut node = self.root.as_ref()?;
        let mut next_id = None;
        loop {
            match &node.content {
                NodeContent::Branch(branch) => {
                    let index = branch.find_child(id);
                    let next_child = branch.children.get(index + 1);
                    next_id = next_child.map(|child| &child.first_id).or(next_id);
                    node = &branch.children[index];
                }
                NodeContent::Leaf(leaf) => {
                    let end_id = next_id.unwrap_or_else(|| &leaf[leaf.len() - 1].id);
                    return Some(EstimatedPosition::new(leaf, &node.first_id..end_id, id));
                }
            }
        }
    }

    /// The number of entries.
    pub fn len(&self) -> usize {
        self.root.as_ref().map_or(0, |root| root.entry_count)
    }

    /// Whether the index has no entry.
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// Counts the entries in `range` without a scan.
    pub fn count_range(&self, range: AddressRange) -> usize {
        range
            .iter_intervals()
            .map(|interval| self.count_interval(&interval, Timestamp::MAX))
            .sum()
    }

    /// Iterates over `range` in ID order, clockwise from its start.
    pub fn iter_range(&self, range: AddressRange) -> impl Iterator<Item = IndexEntry> + '_ {
        range
            .iter_intervals()
            .flat_map(|interval| self.iter_interval(interval))
            .copied()
    }

    /// Iterates over the entries of `range` with timestamps after `time`, without a scan of the others.
    pub fn iter_later_entries(
        &self,
        range: AddressRange,
        time: Timestamp,
    ) -> impl Iterator<Item = &IndexEntry> {
        (range.iter_intervals())
            .flat_map(move |interval| self.iter_leaves(interval, move |_, latest| latest > time))
            .flat_map(|(leaf, indexes)| &leaf[indexes])
            .filter(move |entry| { entry.timestamp } > time)
    }

    /// The salted digest of the IDs in `range` with timestamps up to `time_bound`, inclusive.
    /// Equal digests prove equal sets. It needs no scan.
    pub fn compute_digest(
        &self,
        range: AddressRange,
        time_bound: Timestamp,
        salt: u64,
    ) -> [u8; 16] {
        let mut hash = LtHash::EMPTY;
        for interval in range.iter_intervals() {
            self.accumulate_entries(&interval, time_bound, &mut hash);
        }
        hash.compute_digest(salt)
    }

    /// A snapshot with every entry of `range` and at most a few thousand others. Unlike a clone, it
    /// retains no memory when the index changes elsewhere.
    pub fn clone_range(&self, range: AddressRange) -> Self {
        let intervals: Vec<_> = range.iter_intervals().collect();
        Self {
            root: self
                .subtree()
                .and_then(|root| root.prune_branches(&intervals)),
        }
    }

    pub(crate) fn count_interval(&self, interval: &Range<u64>, time_bound: Timestamp) -> usize {
        self.subtree()
            .map_or(0, |root| root.count_entries(interval, time_bound))
    }

    pub(crate) fn iter_leaves(
        &self,
        interval: Range<u64>,
        is_relevant: impl Fn(Range<u64>, Timestamp) -> bool,
    ) -> impl Iterator<Item = LeafPart<'_>> {
        self.subtree()
            .map(|root| root.iter_leaves(interval, is_relevant))
            .into_iter()
            .flatten()
    }

    pub(crate) fn iter_interval(&self, interval: Range<u64>) -> impl Iterator<Item = &IndexEntry> {
        self.iter_leaves(interval, |_, _| true)
            .flat_map(|(leaf, indexes)| &leaf[indexes])
    }

    pub(crate) fn accumulate_entries(
        &self,
        interval: &Range<u64>,
        time_bound: Timestamp,
        accumulator: &mut (impl Accumulator + ?Sized),
    ) {
        if let Some(root) = self.subtree() {
            root.accumulate_entries(interval, time_bound, false, accumulator);
        }
    }

    pub(crate) fn latest_timestamp(&self) -> Timestamp {
        self.root
            .as_ref()
            .map_or(Timestamp::MIN, |root| root.latest_timestamp)
    }

    fn subtree(&self) -> Option<Subtree<'_>> {
        self.root.as_ref().map(Subtree::from_root)
    }
}
