//! The records that one side compares in a round, and the queries on their regions.

use std::ops::{Range, RangeInclusive};

use lumen_core::{AddressRange, IdPrefix, Timestamp};

use crate::index::{Leaf, MAX_LEAF_ENTRIES, to_intervals};
use crate::lthash::LtHash;
use crate::region::{Members, Region, Split, list_time_boundaries, to_quantum, to_timestamp};
use crate::sketch::toggle_tags;
use crate::tag::{TagSet, compute_salted_tag, to_unsalted_tag};
use crate::{IndexEntry, RegionIndex};

pub(crate) const FINGERPRINT_BITS: u32 = 24;
const RECORDS_PER_TIME_SAMPLE: usize = 256;
const MIN_TIME_SAMPLE_COUNT: usize = 1024;
const TAG_BUFFER_LENGTH: usize = 1024;

/// The first 8 bytes of `id`, by which a recent arrival is excluded.
pub(crate) fn to_short_id(id: &IdPrefix) -> u64 {
    (u128::from_be_bytes(id.0) >> 64) as u64
}

pub(crate) struct Snapshot {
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

impl Snapshot {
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

    /// Stops retaining old versions of leaves, all of which a large transfer replaces.
    pub fn release_records(&mut self) {
        self.index = RegionIndex::default();
        self.leaves = Vec::new();
    }

    pub fn compute_hash(&self) -> LtHash {
        let mut hash = LtHash::EMPTY;
        for interval in self.ranges.iter().copied().flat_map(to_intervals) {
            self.index
                .accumulate_entries(&interval, self.time_bound, &mut hash);
        }
        hash
    }

    pub fn create_root_region(&self) -> Region {
        let offsets = 0..self.ranges.iter().map(|range| range.length()).sum();
        Region {
            members: self.count_members(&offsets, self.time_bound),
            offsets,
            depth: 0,
            sketch_count: None,
            segment_id: 0,
            group_id: 0,
        }
    }

    fn count_members(&self, offsets: &Range<u64>, time_bound: Timestamp) -> Members {
        let counts = self
            .map_offsets(offsets.clone())
            .map(|interval| self.index.count_interval(&interval, time_bound));
        Members::Indexed {
            time_bound,
            count: counts.sum(),
        }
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
            to_intervals(AddressRange::new(start, length))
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
        let (offsets, time_bound, handles) = match &region.members {
            Members::Indexed { time_bound, .. } => (region.offsets.clone(), *time_bound, &[][..]),
            Members::Segment(handles) => (0..0, self.time_bound, &handles[..]),
        };
        self.map_offsets(offsets)
            .flat_map(move |interval| {
                self.index
                    .iter_leaves(interval, move |addresses, _| is_relevant(addresses))
            })
            .flat_map(|(leaf, indexes)| &leaf[indexes])
            .filter(move |entry| entry.timestamp <= time_bound)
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
        if let Members::Indexed { time_bound, .. } = region.members
            && !self.is_fallback
        {
            for interval in self.map_offsets(region.offsets.clone()) {
                self.index
                    .accumulate_entries(&interval, time_bound, &mut sums[..]);
            }
        } else {
            let mut tags = Vec::with_capacity(TAG_BUFFER_LENGTH);
            self.iter_entries(region).for_each(|entry| {
                tags.push(self.compute_tag(entry));
                if tags.len() == TAG_BUFFER_LENGTH {
                    toggle_tags(&mut sums, &tags);
                    tags.clear();
                }
            });
            toggle_tags(&mut sums, &tags);
        }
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

    pub fn split_region(&mut self, region: Region, split: Split) -> Vec<Region> {
        match split {
            Split::Address { fanout } => self.split_by_address(&region, fanout),
            Split::Time {
                end,
                exponent,
                boundary_count,
            } => self.split_by_time(
                &region,
                &list_time_boundaries(end, exponent, boundary_count),
            ),
        }
    }

    fn split_by_address(&self, region: &Region, fanout: usize) -> Vec<Region> {
        let mut start = 0;
        let create_child = |index| {
            let offsets = region.get_part_offsets(index, fanout);
            let members = match &region.members {
                Members::Indexed { time_bound, .. } => self.count_members(&offsets, *time_bound),
                Members::Segment(handles) => {
                    let count = handles[start..].partition_point(|handle| {
                        self.get_offset(self.get_entry(*handle)) < offsets.end
                    });
                    start += count;
                    Members::Segment(handles[start - count..start].to_vec())
                }
            };
            region.create_child(offsets, members)
        };
        (0..fanout).map(create_child).collect()
    }

    fn split_by_time(&mut self, region: &Region, boundaries: &[i64]) -> Vec<Region> {
        let mut segments = vec![Vec::new(); boundaries.len() + 1];
        let mut add_entry = |handle: u32, entry: &IndexEntry| {
            let quantum = to_quantum(entry.timestamp);
            segments[boundaries.partition_point(|boundary| *boundary <= quantum)].push(handle);
        };
        let mut indexed_members = None;
        match &region.members {
            Members::Segment(handles) => handles
                .iter()
                .for_each(|handle| add_entry(*handle, self.get_entry(*handle))),
            &Members::Indexed { time_bound, count } if to_quantum(time_bound) < boundaries[0] => {
                indexed_members = Some(Members::Indexed { time_bound, count });
            }
            &Members::Indexed { time_bound, count } => {
                // If the root's earliest child has most records, it needs no handles. Below the
                // root, repeated splits of this kind would grow `leaves` without bound.
                let first_boundary = to_timestamp(boundaries[0]);
                indexed_members = first_boundary
                    .0
                    .checked_sub(1)
                    .map(|bound| self.count_members(&region.offsets, Timestamp(bound)))
                    .filter(|members| region.depth == 1 && members.count() > count / 2);
                let earliest = if indexed_members.is_some() {
                    first_boundary
                } else {
                    Timestamp::MIN
                };
                self.create_handles(&region.offsets, earliest..=time_bound, add_entry);
            }
        }
        let create_child = |mut handles: Vec<u32>| {
            handles.shrink_to_fit();
            region.create_child(
                region.offsets.clone(),
                indexed_members.take().unwrap_or(Members::Segment(handles)),
            )
        };
        segments.into_iter().map(create_child).collect()
    }

    fn create_handles(
        &mut self,
        offsets: &Range<u64>,
        timestamps: RangeInclusive<Timestamp>,
        mut add_entry: impl FnMut(u32, &IndexEntry),
    ) {
        for interval in self.map_offsets(offsets.clone()).collect::<Vec<_>>() {
            for (leaf, indexes) in self
                .index
                .iter_leaves(interval, |_, latest| latest >= *timestamps.start())
            {
                let first_handle = self.leaves.len() * MAX_LEAF_ENTRIES;
                for index in indexes.filter(|index| timestamps.contains(&leaf[*index].timestamp)) {
                    add_entry((first_handle + index) as u32, &leaf[index]);
                }
                self.leaves.push(leaf.clone());
            }
        }
    }
}
