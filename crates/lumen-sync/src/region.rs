//! Regions of addresses and time, and the ways to split them.

use std::ops::Range;

use lumen_core::Timestamp;

/// A quantum, the smallest time segment, is 2^28 microseconds (268 s).
const QUANTUM_BITS: u32 = 28;
/// The quanta of all `i64` timestamps.
pub(crate) const ALL_QUANTA: Range<i64> = i64::MIN >> QUANTUM_BITS..(i64::MAX >> QUANTUM_BITS) + 1;
/// A segment of 2^36 quanta is as long as all time.
pub(crate) const MAX_TIME_EXPONENT: u32 = i64::BITS - QUANTUM_BITS;
pub(crate) const MAX_TIME_BOUNDARIES: usize = 40;
pub(crate) const MAX_FANOUT: usize = 4096;
pub(crate) const HASH_FANOUT: usize = 16;

pub(crate) fn to_quantum(timestamp: Timestamp) -> i64 {
    timestamp.0 >> QUANTUM_BITS
}

/// The first timestamp of `quantum`, saturated.
pub(crate) fn to_timestamp(quantum: i64) -> Timestamp {
    Timestamp(quantum.saturating_mul(1 << QUANTUM_BITS))
}

/// A region with this side's records in it.
pub(crate) struct Region {
    /// Offsets into the concatenation of the round's address ranges. Never empty.
    pub offsets: Range<u64>,
    /// The number of actions on the region and its ancestors.
    pub depth: usize,
    /// The number of sketches, sent or received, of the region and its ancestors since their last
    /// summary. `None` before the first summary.
    pub sketch_count: Option<usize>,
    /// Whether a filter has removed records from the region or an ancestor. Another filter would
    /// repeat its false matches.
    pub is_filtered: bool,
    /// Identifies the time segment, over whose addresses differences are spread evenly.
    pub segment_id: usize,
    /// Equal for the children of one split by time, and for the address parts of one segment.
    pub group_id: usize,
    pub members: RegionMembers,
}

#[derive(Clone)]
pub(crate) enum RegionMembers {
    /// The region spans most of time, so it uses the index's stored counts and sketches, minus the
    /// `excluded` handles. These are in offset order, and have no timestamp in `time_span`.
    Indexed {
        time_span: TimeSpan,
        count: usize,
        excluded: Vec<u32>,
    },
    /// A time segment, or what remains after a filter. These handles, in offset order, refer to its
    /// entries.
    Segment(Vec<u32>),
}

/// The timestamps up to `bound`, except those in the half-open interval `gap`.
#[derive(Clone, Copy)]
pub(crate) struct TimeSpan {
    pub bound: Timestamp,
    pub gap: Option<[Timestamp; 2]>,
}

impl TimeSpan {
    pub fn contains(self, timestamp: Timestamp) -> bool {
        timestamp <= self.bound && self.gap.is_none_or(|gap| !is_in_gap(gap, timestamp))
    }
}

/// One comparison, because a scan cannot predict on which side of the gap a timestamp lies.
pub(crate) fn is_in_gap([start, end]: [Timestamp; 2], timestamp: Timestamp) -> bool {
    (timestamp.0.wrapping_sub(start.0) as u64) < end.0.wrapping_sub(start.0) as u64
}

impl RegionMembers {
    pub fn count(&self) -> usize {
        match self {
            RegionMembers::Indexed { count, .. } => *count,
            RegionMembers::Segment(handles) => handles.len(),
        }
    }
}

impl Region {
    pub fn count(&self) -> usize {
        self.members.count()
    }

    /// Whether the latest sketch was the first after a summary, and so was sized from counts.
    pub fn has_estimated_capacity(&self) -> bool {
        self.sketch_count == Some(1)
    }

    pub fn create_child(&self, offsets: Range<u64>, members: RegionMembers) -> Self {
        Self {
            offsets,
            members,
            ..*self
        }
    }

    pub fn address_count(&self) -> u64 {
        self.offsets.end - self.offsets.start
    }

    /// The offsets of part `index` out of `part_count` equal parts.
    pub fn get_part_offsets(&self, index: usize, part_count: usize) -> Range<u64> {
        let get_start = |index: usize| {
            self.offsets.start + (self.address_count() * index as u64).div_ceil(part_count as u64)
        };
        get_start(index)..get_start(index + 1)
    }

    /// The index of the bucket, out of `bucket_count` equal ones, of the position `offset` plus
    /// `fraction` / 256. The fraction fills the buckets evenly if they outnumber the addresses.
    pub fn find_bucket(&self, offset: u64, fraction: u8, bucket_count: usize) -> u32 {
        let position = (offset - self.offsets.start) << u8::BITS | u64::from(fraction);
        (position * bucket_count as u64 / (self.address_count() << u8::BITS)) as u32
    }
}

/// A partition of a region into children.
#[derive(Clone, Debug)]
pub(crate) enum Split {
    /// Equal parts of the addresses.
    Address { fanout: usize },
    /// Aligned time segments that end at quantum `end`, and one child each for all earlier and all
    /// later time. The segments have 2^`exponent` quanta, or telescope if it is `None`.
    Time {
        end: i64,
        exponent: Option<u32>,
        boundary_count: usize,
    },
    /// The time outside a half-open interval, and the interval.
    Gap([Timestamp; 2]),
    /// The records with none of these tags, and the others.
    Tags(Vec<u32>),
    /// [`HASH_FANOUT`] parts by a hash of the ID, which divides the records of one address.
    Hash,
}

/// The first quanta of all children of a [`Split::Time`] but the earliest, in ascending order.
pub(crate) fn list_time_boundaries(end: i64, exponent: Option<u32>, count: usize) -> Vec<i64> {
    let mut boundaries = vec![end; count];
    for (step, index) in (1..count).rev().enumerate() {
        let exponent = exponent.unwrap_or(step as u32 + 1);
        boundaries[index - 1] = (boundaries[index] - 1) >> exponent << exponent;
    }
    boundaries
}
