//! Divides a region's records among its children.

use std::ops::Range;

use lumen_core::Timestamp;

use super::{IndexSnapshot, prefetch_leaves};
use crate::IndexEntry;
use crate::index::MAX_LEAF_ENTRIES;
use crate::region::{
    HASH_FANOUT, Region, RegionMembers, Split, TimeSpan, is_in_gap, list_time_boundaries,
    to_timestamp,
};
use crate::tag::{TagSet, compute_salted_tag};

/// Each split of an indexed region by time adds its leaves to the table of handles, so deeper splits
/// leave no child indexed.
const MAX_INDEXED_SPLIT_DEPTH: usize = 3;

impl IndexSnapshot {
    pub fn split_region(&mut self, region: Region, split: &Split) -> Vec<Region> {
        let members = match *split {
            Split::Address { fanout } => return self.split_by_address(&region, fanout),
            Split::Time {
                end,
                exponent,
                boundary_count,
            } => {
                let quanta = list_time_boundaries(end, exponent, boundary_count);
                let boundaries: Vec<_> = quanta.into_iter().map(to_timestamp).collect();
                self.split_by_time(&region, &boundaries)
            }
            Split::Gap(gap) => self.split_at_gap(&region, gap).into(),
            Split::Tags(ref tags) => self.split_by_tags(&region, tags).into(),
            Split::Hash => self.split_by_hash(&region),
        };
        let create_child = |members| region.create_child(region.offsets.clone(), members);
        members.into_iter().map(create_child).collect()
    }

    /// The record counts of `part_count` equal address parts of `region`.
    pub fn count_parts(&self, region: &Region, part_count: usize) -> Vec<usize> {
        self.iter_parts(region, part_count)
            .map(|(_, count, _)| count)
            .collect()
    }

    /// Removes from `region`, and returns, the entries at the ascending `indexes` of its offset
    /// order. Indexes beyond its count select nothing.
    pub fn extract_entries(&mut self, region: &mut Region, indexes: &[usize]) -> Vec<IndexEntry> {
        let mut entries = Vec::with_capacity(indexes.len());
        let mut handles = Vec::with_capacity(region.count().saturating_sub(indexes.len()));
        self.visit_handles(region, Timestamp::MIN, |handle, entry| {
            if indexes.get(entries.len()) == Some(&(entries.len() + handles.len())) {
                entries.push(*entry);
            } else {
                handles.push(handle);
            }
        });
        region.members = RegionMembers::Segment(handles);
        entries
    }

    /// The offsets, the record count and the member or excluded handles of each address part.
    fn iter_parts<'a>(
        &'a self,
        region: &'a Region,
        part_count: usize,
    ) -> impl Iterator<Item = (Range<u64>, usize, &'a [u32])> {
        let (RegionMembers::Indexed {
            excluded: handles, ..
        }
        | RegionMembers::Segment(handles)) = &region.members;
        let mut remaining = &handles[..];
        (0..part_count).map(move |index| {
            let offsets = region.get_part_offsets(index, part_count);
            let is_inside = |handle: &u32| self.get_offset(self.get_entry(*handle)) < offsets.end;
            let part;
            (part, remaining) = remaining.split_at(remaining.partition_point(is_inside));
            let count = match region.members {
                RegionMembers::Indexed { .. } => self.count_entries(&offsets) - part.len(),
                RegionMembers::Segment(_) => part.len(),
            };
            (offsets, count, part)
        })
    }

    fn split_by_address(&self, region: &Region, fanout: usize) -> Vec<Region> {
        let create_child = |(offsets, count, handles): (_, _, &[u32])| {
            let members = match region.members {
                RegionMembers::Indexed { time_span, .. } => RegionMembers::Indexed {
                    time_span,
                    count,
                    excluded: handles.to_vec(),
                },
                RegionMembers::Segment(_) => RegionMembers::Segment(handles.to_vec()),
            };
            region.create_child(offsets, members)
        };
        self.iter_parts(region, fanout).map(create_child).collect()
    }

    fn split_by_time(&mut self, region: &Region, boundaries: &[Timestamp]) -> Vec<RegionMembers> {
        // If the earliest child has most records, it needs no handles.
        let is_earliest_indexed = can_stay_indexed(region) && {
            let sample = self.iter_entries(region).take(super::MIN_TIME_SAMPLE_COUNT);
            sample
                .map(|entry| {
                    if { entry.timestamp } < boundaries[0] {
                        1
                    } else {
                        -1
                    }
                })
                .sum::<i32>()
                > 0
        };
        let earliest = if is_earliest_indexed {
            boundaries[0]
        } else {
            Timestamp::MIN
        };
        let (mut segments, mut excluded) = (vec![Vec::new(); boundaries.len() + 1], Vec::new());
        self.visit_handles(region, earliest, |handle, entry| {
            let index = boundaries.partition_point(|boundary| *boundary <= { entry.timestamp });
            segments[index].push(handle);
            excluded.extend(is_earliest_indexed.then_some(handle));
        });
        let mut members: Vec<_> = segments.into_iter().map(create_segment).collect();
        if is_earliest_indexed {
            members[0] = self.exclude_handles(region, excluded, |span| {
                span.bound = span.bound.min(Timestamp(earliest.0 - 1));
            });
        }
        members
    }

    fn split_at_gap(&mut self, region: &Region, gap: [Timestamp; 2]) -> [RegionMembers; 2] {
        let is_outside_indexed = can_stay_indexed(region);
        let (mut outside, mut inside) = (Vec::new(), Vec::new());
        self.visit_handles(region, Timestamp::MIN, |handle, entry| {
            if is_in_gap(gap, entry.timestamp) {
                inside.push(handle);
            } else if !is_outside_indexed {
                outside.push(handle);
            }
        });
        let outside = if is_outside_indexed {
            self.exclude_handles(region, inside.clone(), |span| span.gap = Some(gap))
        } else {
            create_segment(outside)
        };
        [outside, create_segment(inside)]
    }

    fn split_by_tags(&mut self, region: &Region, tags: &[u32]) -> [RegionMembers; 2] {
        let (tags, mut handles) = (TagSet::new(tags), Vec::with_capacity(region.count()));
        self.visit_handles(region, Timestamp::MIN, |handle, _| handles.push(handle));
        let is_selected =
            |handle: &mut u32| tags.contains(self.compute_tag(self.get_entry(*handle)));
        let selected = handles.extract_if(.., is_selected).collect();
        [handles, selected].map(create_segment)
    }

    fn split_by_hash(&mut self, region: &Region) -> Vec<RegionMembers> {
        let (salt, mut parts) = (
            self.salt ^ region.depth as u64,
            vec![Vec::new(); HASH_FANOUT],
        );
        self.visit_handles(region, Timestamp::MIN, |handle, entry| {
            parts[compute_salted_tag(&entry.id, salt) as usize % HASH_FANOUT].push(handle)
        });
        parts.into_iter().map(create_segment).collect()
    }

    /// The members of the indexed `region` without `handles`, which `narrow_span` leaves out.
    fn exclude_handles(
        &self,
        region: &Region,
        mut handles: Vec<u32>,
        narrow_span: impl FnOnce(&mut TimeSpan),
    ) -> RegionMembers {
        let mut members = region.members.clone();
        if let RegionMembers::Indexed {
            time_span,
            count,
            excluded,
        } = &mut members
        {
            narrow_span(time_span);
            *count -= handles.len();
            if !excluded.is_empty() {
                handles.append(excluded);
                handles.sort_by_cached_key(|handle| self.get_offset(self.get_entry(*handle)));
            }
            handles.shrink_to_fit();
            *excluded = handles;
        }
        members
    }

    /// Visits the region's entries from the timestamp `earliest` on, in offset order.
    fn visit_handles(
        &mut self,
        region: &Region,
        earliest: Timestamp,
        mut visit: impl FnMut(u32, &IndexEntry),
    ) {
        let time_span = match &region.members {
            RegionMembers::Indexed { time_span, .. } => *time_span,
            RegionMembers::Segment(handles) => {
                for &handle in handles {
                    let entry = self.get_entry(handle);
                    if { entry.timestamp } >= earliest {
                        visit(handle, entry);
                    }
                }
                return;
            }
        };
        for interval in self.map_offsets(region.offsets.clone()).collect::<Vec<_>>() {
            let leaves = self
                .index
                .iter_leaves(interval, |_, latest| latest >= earliest);
            for (leaf, indexes) in prefetch_leaves(leaves) {
                let first_handle = self.leaves.len() * MAX_LEAF_ENTRIES + indexes.start;
                for (entry, handle) in leaf[indexes].iter().zip(first_handle as u32..) {
                    if { entry.timestamp } >= earliest && time_span.contains(entry.timestamp) {
                        visit(handle, entry);
                    }
                }
                self.leaves.push(leaf.clone());
            }
        }
    }
}

fn can_stay_indexed(region: &Region) -> bool {
    region.depth <= MAX_INDEXED_SPLIT_DEPTH
        && matches!(region.members, RegionMembers::Indexed { time_span, .. } if time_span.gap.is_none())
}

fn create_segment(mut handles: Vec<u32>) -> RegionMembers {
    handles.shrink_to_fit();
    RegionMembers::Segment(handles)
}
