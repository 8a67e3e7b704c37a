//! The records that one side compares in a round, and the queries on their regions.

mod splitting;

use std::ops::Range;

use lumen_core::{AddressRange, IdPrefix, Timestamp};

use crate::index::{Leaf, MAX_LEAF_ENTRIES, PREFETCHED_LEAF_COUNT};
use crate::lthash::LtHash;
use crate::region::{Region, RegionMembers, TimeSpan, to_quantum};
use crate::sketch::{merge_sketch, toggle_tags};
use crate::tag::{TagSet, compute_salted_tag, to_unsalted_tag};
use crate::{IndexEntry, RegionIndex};

pub(crate) const FINGERPRINT_BITS: u32 = 24;
const RECORDS_PER_TIME_SAMPLE: usize = 256;
const MIN_TIME_SAMPLE_COUNT: usize = 1024;
const TAG_BUFFER_LENGTH: usize = 1024;

/// The first 8 bytes of `id`, by which a recent arrival is excluded.
pub(crate) fn to_short_id(id: &IdPrefix) -> u64 {
    (id.to_u128() >> 64) as u64
}

pub(crate) struct IndexSnapshot {
    index: RegionIndex,
    pub ranges: Vec<AddressRange>,
    pub time_bound: Timestamp,
    pub salt: u64,
    pub is_fallback: bool,
    /// Sorted short IDs.
    excluded: Vec<u64>,
    /// A handle is an index into this table times `MAX_LEAF_ENTRIES`, plus an index into the leaf.
    leaves: Vec<Leaf>,
}

impl IndexSnapshot {
    pub fn new(index: RegionIndex, range: AddressRange, time_bound: Timestamp) -> Self {
        Self {
            index,
            ranges: vec![range],
            time_bound,
            salt: 0,
            is_fallback: false,
            excluded: Vec::new(),
            leaves: Vec::new(),
        }
    }

    /// Restricts the snapshot to the overlap of the two sides' ranges, and releases the rest.
    pub fn restrict_ranges(
        &mut self,
        initiator_range: AddressRange,
        responder_range: AddressRange,
    ) {
        self.ranges = initiator_range.intersect(responder_range).collect();
        self.index = self.index.clone_range(initiator_range);
    }

    /// Removes every record with one of `short_ids`, and returns those within the round's bounds.
    pub fn exclude_records(&mut self, short_ids: &[u64]) -> Vec<IndexEntry> {
        let ids: Vec<_> = short_ids
            .iter()
            .flat_map(|&short_id| {
                let address = short_id >> 32;
                let entries = self.index.iter_interval(address..address + 1);
                entries.filter(move |entry| to_short_id(&entry.id) == short_id)
            })
            .filter(|entry| self.covers_record(&entry.id, entry.timestamp))
            .map(|entry| entry.id)
            .collect();
        self.excluded.extend_from_slice(short_ids);
        self.excluded.sort_unstable();
        self.index.remove_batch(&ids)
    }

    /// Whether the round compares this record.
    pub fn covers_record(&self, id: &IdPrefix, timestamp: Timestamp) -> bool {
        timestamp <= self.time_bound
            && self.ranges.iter().any(|range| range.contains(id.address()))
            && self.excluded.binary_search(&to_short_id(id)).is_err()
    }

    /// Whether the snapshot has this record and the round compares it.
    pub fn contains_record(&self, id: &IdPrefix) -> bool {
        (self.index.get(id)).is_some_and(|entry| self.covers_record(id, entry.timestamp))
    }

    /// Stops retaining old versions of leaves, all of which a large transfer replaces.
    pub fn release_records(&mut self) {
        self.index = RegionIndex::default();
        self.leaves = Vec::new();
    }

    pub fn compute_hash(&self) -> LtHash {
        let mut hash = LtHash::EMPTY;
        for interval in self
            .ranges
            .iter()
            .copied()
            .flat_map(AddressRange::iter_intervals)
        {
            self.index
                .accumulate_entries(&interval, self.time_bound, &mut hash);
        }
        hash
    }

    pub fn create_root_region(&self) -> Region {
        let offsets = 0..self.ranges.iter().map(|range| range.length()).sum();
        Region {
            members: RegionMembers::Indexed {
                time_span: TimeSpan {
                    bound: self.time_bound,
                    gap: None,
                },
                count: self.count_entries(&offsets),
                excluded: Vec::new(),
            },
            offsets,
            depth: 0,
            sketch_count: None,
            is_filtered: false,
            segment_id: 0,
            group_id: 0,
        }
    }

    /// The number of the round's records at `offsets`.
    fn count_entries(&self, offsets: &Range<u64>) -> usize {
        self.map_offsets(offsets.clone())
            .map(|interval| self.index.count_interval(&interval, self.time_bound))
            .sum()
    }

    /// The address intervals at `offsets`.
    fn map_offsets(&self, mut offsets: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.ranges.iter().flat_map(move |range| {
            let start = range.start().wrapping_add(offsets.start as u32);
            let length = offsets
                .end
                .min(range.length())
                .saturating_sub(offsets.start);
            offsets = offsets.start.saturating_sub(range.length())
                ..offsets.end.saturating_sub(range.length());
            AddressRange::new(start, length).iter_intervals()
        })
    }

    /// The offset of an entry of the round.
    pub fn get_offset(&self, entry: &IndexEntry) -> u64 {
        let mut offset = 0;
        for range in &self.ranges {
            if range.contains(entry.id.address()) {
                return offset + u64::from(entry.id.address().wrapping_sub(range.start()));
            }
            offset += range.length();
        }
        offset
    }

    fn get_entry(&self, handle: u32) -> &IndexEntry {
        &self.leaves[handle as usize / MAX_LEAF_ENTRIES][handle as usize % MAX_LEAF_ENTRIES]
    }

    /// Iterates over the region's entries in offset order.
    pub fn iter_entries<'a>(&'a self, region: &'a Region) -> impl Iterator<Item = &'a IndexEntry> {
        self.iter_candidates(region, |_| true)
    }

    /// Like `iter_entries`, but may skip the entries of address intervals that are not relevant.
    fn iter_candidates<'a>(
        &'a self,
        region: &'a Region,
        is_relevant: impl Fn(Range<u64>) -> bool + Copy,
    ) -> impl Iterator<Item = &'a IndexEntry> {
        let (offsets, time_span, handles) = match &region.members {
            RegionMembers::Indexed { time_span, .. } => {
                (region.offsets.clone(), Some(*time_span), &[][..])
            }
            RegionMembers::Segment(handles) => (0..0, None, &handles[..]),
        };
        self.map_offsets(offsets)
            .flat_map(move |interval| {
                prefetch_leaves(
                    self.index
                        .iter_leaves(interval, move |addresses, _| is_relevant(addresses)),
                )
            })
            .flat_map(|(leaf, indexes)| &leaf[indexes])
            .filter(move |entry| time_span.is_some_and(|span| span.contains(entry.timestamp)))
            .chain(handles.iter().map(|handle| self.get_entry(*handle)))
    }

    pub fn compute_tag(&self, entry: &IndexEntry) -> u32 {
        if self.is_fallback {
            compute_salted_tag(&entry.id, self.salt)
        } else {
            to_unsalted_tag(&entry.id)
        }
    }

    /// It is independent of the sketch's tag, so a list resolves that tag's collisions.
    pub fn compute_list_tag(&self, entry: &IndexEntry) -> u32 {
        compute_salted_tag(&entry.id, !self.salt)
    }

    pub fn compute_fingerprint(&self, region: &Region) -> u32 {
        self.compute_sketch(region, 1)[0] % (1 << FINGERPRINT_BITS)
    }

    pub fn compute_sketch(&self, region: &Region, capacity: usize) -> Vec<u32> {
        let mut sums = vec![0; capacity];
        let (mut stored_sums, mut tags) = (sums.clone(), Vec::with_capacity(TAG_BUFFER_LENGTH));
        let toggle_entry = |entry| {
            tags.push(self.compute_tag(entry));
            if tags.len() == TAG_BUFFER_LENGTH {
                toggle_tags(&mut sums, &tags);
                tags.clear();
            }
        };
        if let RegionMembers::Indexed { excluded, .. } = &region.members
            && !self.is_fallback
        {
            for interval in self.map_offsets(region.offsets.clone()) {
                self.index
                    .accumulate_entries(&interval, self.time_bound, &mut stored_sums[..]);
            }
            excluded
                .iter()
                .map(|handle| self.get_entry(*handle))
                .for_each(toggle_entry);
        } else {
            self.iter_entries(region).for_each(toggle_entry);
        }
        toggle_tags(&mut sums, &tags);
        merge_sketch(&mut sums, &stored_sums);
        sums
    }

    /// The region's entries that have one of `tags`.
    pub fn find_tags(&self, region: &Region, tags: &[u32]) -> Vec<IndexEntry> {
        let (tags, mut entries) = (TagSet::new(tags), Vec::new());
        self.iter_candidates(region, |addresses| {
            self.is_fallback || tags.can_occur_in(addresses)
        })
        .filter(|entry| tags.contains(self.compute_tag(entry)))
        .for_each(|entry| entries.push(*entry));
        entries
    }

    /// A quantum after all of the round's records, and the sorted quanta of the first records of
    /// `region`, which are a random sample because IDs are hashes.
    pub fn sample_quanta(&self, region: &Region) -> (i64, Vec<i64>) {
        let entries = self
            .iter_entries(region)
            .take(MIN_TIME_SAMPLE_COUNT.max(region.count() / RECORDS_PER_TIME_SAMPLE));
        let mut quanta: Vec<_> = entries.map(|entry| to_quantum(entry.timestamp)).collect();
        quanta.sort_unstable();
        (
            to_quantum(self.index.latest_timestamp().min(self.time_bound)) + 1,
            quanta,
        )
    }
}

/// Reads each group of leaves once before yielding it, so that its cache misses overlap.
fn prefetch_leaves<'a>(
    mut leaves: impl Iterator<Item = (&'a Leaf, Range<usize>)>,
) -> impl Iterator<Item = (&'a Leaf, Range<usize>)> {
    let read_group = move || {
        let group: Vec<_> = leaves.by_ref().take(PREFETCHED_LEAF_COUNT).collect();
        group.iter().for_each(|(leaf, _)| leaf.prefetch_entries());
        (!group.is_empty()).then_some(group)
    };
    std::iter::from_fn(read_group).flatten()
}
