//! The entries of one leaf, in a shared allocation with a little spare capacity.

use std::ops::Deref;
use std::sync::Arc;

use super::IndexEntry;

/// A leaf is reallocated once per this many inserts, which costs about 2.5 B per record.
const CAPACITY_STEP: usize = 8;
const ENTRIES_PER_CACHE_LINE: usize = 2;

/// A non-empty list of entries. `clone` is copy-on-write.
#[derive(Clone)]
pub(crate) struct Leaf {
    slots: Arc<[IndexEntry]>,
    length: usize,
}

impl Leaf {
    pub(super) fn new(entries: &[IndexEntry]) -> Self {
        let length = entries.len();
        let spare_slots =
            std::iter::repeat_n(entries[0], length.next_multiple_of(CAPACITY_STEP) - length);
        Self {
            slots: entries.iter().copied().chain(spare_slots).collect(),
            length,
        }
    }

    /// Reuses the allocation if it has room and no snapshot shares it.
    pub(super) fn replace_entries(&mut self, entries: &[IndexEntry]) {
        match Arc::get_mut(&mut self.slots).and_then(|slots| slots.get_mut(..entries.len())) {
            Some(slots) => {
                slots.copy_from_slice(entries);
                self.length = entries.len();
            }
            None => *self = Self::new(entries),
        }
    }

    /// Reads every cache line. The cache misses of consecutive calls overlap, unlike those of searches.
    pub(crate) fn prefetch_entries(&self) {
        let entries = self.iter().step_by(ENTRIES_PER_CACHE_LINE);
        std::hint::black_box(entries.fold(0, |bits, entry| bits ^ entry.location));
    }
}

impl Deref for Leaf {
    type Target = [IndexEntry];

    fn deref(&self) -> &[IndexEntry] {
        &self.slots[..self.length]
    }
}
