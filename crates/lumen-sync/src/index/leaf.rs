//! The entries of one leaf, in a shared allocation with a little spare capacity.

use std::ops::{Deref, Range};
use std::sync::Arc;

use lumen_core::IdPrefix;

use super::IndexEntry;
use super::node::MAX_LEAF_ENTRIES;

/// A leaf is reallocated once per this many inserts, which costs about 2.5 B per record.
const CAPACITY_STEP: usize = 8;
const ENTRIES_PER_CACHE_LINE: usize = 2;
/// IDs are hashes, so most lie within this many entries of their interpolated index.
const INTERPOLATION_ERROR: usize = 4;

/// A non-empty list of entries. `clone` is copy-on-write.
#[derive(Clone)]
pub(crate) struct Leaf {
    slots: Arc<[IndexEntry]>,
    length: usize,
}

impl Leaf {
    pub(super) fn new(entries: &[IndexEntry]) -> Self {
        let length = entries.len();
        // Two copies of a slice are several times faster than collecting its items.
        let mut slots = [entries[0]; MAX_LEAF_ENTRIES];
        slots[..length].copy_from_slice(entries);
        Self {
            slots: slots[..length.next_multiple_of(CAPACITY_STEP)].into(),
            length,
        }
    }

    /// Inserts `entry` in place. Returns false, without a change, if its ID is present, the
    /// allocation is full, or a snapshot shares it.
    pub(super) fn try_insert_entry(&mut self, entry: &IndexEntry) -> bool {
        if self.length < self.slots.len()
            && let Err(index) = self.search_from(self.length, &entry.id)
            && let Some(slots) = Arc::get_mut(&mut self.slots)
        {
            slots.copy_within(index..self.length, index + 1);
            slots[index] = *entry;
            self.length += 1;
            return true;
        }
        false
    }

    /// Gives the result of a binary search for `id`, by a linear search outward from `index`.
    fn search_from(&self, mut index: usize, id: &IdPrefix) -> Result<usize, usize> {
        let (entries, key) = (&**self, id.to_u128());
        while index > 0 && entries[index - 1].id.to_u128() >= key {
            index -= 1;
        }
        while index < entries.len() && entries[index].id.to_u128() < key {
            index += 1;
        }
        match entries.get(index) {
            Some(entry) if entry.id == *id => Ok(index),
            _ => Err(index),
        }
    }

    /// Loads the leaf into the cache.
    pub(crate) fn prefetch_entries(&self) {
        prefetch_entries(self);
    }
}

/// The allocations that leaves have outgrown in one insertion. Their reuse avoids most calls of
/// the allocator, for whose lock concurrent insertions contend.
#[derive(Default)]
pub(super) struct LeafPool([Vec<Leaf>; MAX_LEAF_ENTRIES / CAPACITY_STEP]);

impl LeafPool {
    pub fn create_leaf(&mut self, entries: &[IndexEntry]) -> Leaf {
        if let Some(mut leaf) = self.get_leaves(entries.len()).pop()
            && let Some(slots) = Arc::get_mut(&mut leaf.slots)
        {
            slots[..entries.len()].copy_from_slice(entries);
            leaf.length = entries.len();
            return leaf;
        }
        Leaf::new(entries)
    }

    pub fn release_leaf(&mut self, leaf: Leaf) {
        self.get_leaves(leaf.slots.len()).push(leaf);
    }

    /// The leaves whose capacity is the least that holds `length` entries.
    fn get_leaves(&mut self, length: usize) -> &mut Vec<Leaf> {
        &mut self.0[(length - 1) / CAPACITY_STEP]
    }
}

/// Reads every cache line. The cache misses of consecutive calls overlap, unlike those of searches.
fn prefetch_entries(entries: &[IndexEntry]) {
    let entries = entries.iter().step_by(ENTRIES_PER_CACHE_LINE);
    std::hint::black_box(entries.fold(0, |bits, entry| bits ^ entry.location));
}

/// The start of a search in a leaf, which is computed without reading the leaf.
#[derive(Clone, Copy)]
pub(super) struct EstimatedPosition<'a> {
    leaf: &'a Leaf,
    index: usize,
}

impl<'a> EstimatedPosition<'a> {
    /// Interpolates the index of `id` between the `bounds` of the leaf's IDs.
    pub fn new(leaf: &'a Leaf, bounds: Range<&IdPrefix>, id: &IdPrefix) -> Self {
        let get_distance =
            |id: &IdPrefix| (id.to_u128().saturating_sub(bounds.start.to_u128()) >> 64) as u64;
        let mean_gap = (get_distance(bounds.end) / leaf.length as u64).max(1);
        let index = (get_distance(id) / mean_gap).min(leaf.length as u64) as usize;
        Self { leaf, index }
    }

    pub fn prefetch_entries(self) {
        let end = self.leaf.length.min(self.index + INTERPOLATION_ERROR + 1);
        prefetch_entries(&self.leaf[self.index.saturating_sub(INTERPOLATION_ERROR)..end]);
    }

    pub fn find_entry(self, id: &IdPrefix) -> Option<IndexEntry> {
        Some(self.leaf[self.leaf.search_from(self.index, id).ok()?])
    }
}

impl Deref for Leaf {
    type Target = [IndexEntry];

    fn deref(&self) -> &[IndexEntry] {
        &self.slots[..self.length]
    }
}
