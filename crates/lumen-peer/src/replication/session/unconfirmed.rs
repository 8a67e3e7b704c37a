//! The addresses at which a round gives no vote. No I/O.

use std::collections::BTreeSet;

use lumen_core::ranges::RangeSet;
use lumen_core::{Address, AddressRange};

/// Bounds the ranges in a summary, and the fragments of a ballot.
const MAX_FAILED_SEGMENT_COUNT: usize = 32;
/// Future records stay until their timestamps pass, and different voters have different ones. Wider
/// segments would cost all of those voters their votes at the same addresses.
const MAX_FUTURE_SEGMENT_COUNT: usize = 1 << 14;

/// The addresses of the records that a round has not transferred, by cause.
#[derive(Default)]
pub(super) struct UnconfirmedAddresses {
    /// The record was unreadable, declined or not stored.
    pub failed: SegmentSet<MAX_FAILED_SEGMENT_COUNT>,
    /// The record is after the initiator's timestamp limit.
    pub future: SegmentSet<MAX_FUTURE_SEGMENT_COUNT>,
}

impl UnconfirmedAddresses {
    pub fn list_ranges(&self) -> Vec<AddressRange> {
        RangeSet::from_iter(self.failed.iter().chain(self.future.iter())).list_ranges()
    }
}

/// A superset of the added addresses: the shortest aligned segments of which `MAX_COUNT` suffice.
#[derive(Default)]
pub(super) struct SegmentSet<const MAX_COUNT: usize> {
    /// A segment has 2 to this power addresses.
    level: u32,
    segment_indices: BTreeSet<Address>,
}

impl<const MAX_COUNT: usize> SegmentSet<MAX_COUNT> {
    pub fn add_address(&mut self, address: Address) {
        self.segment_indices.insert(address >> self.level);
        while self.segment_indices.len() > MAX_COUNT {
            self.level += 1;
            self.segment_indices = self.segment_indices.iter().map(|it| it / 2).collect();
        }
    }

    fn iter(&self) -> impl Iterator<Item = AddressRange> {
        let create_range = |index| AddressRange::new(index << self.level, 1 << self.level);
        self.segment_indices.iter().map(create_range)
    }
}

#[test]
fn ranges_are_exact_for_few_addresses_and_cover_many() {
    let addresses = Vec::from_iter((1..=1000u32).map(|it| it.wrapping_mul(0x9e37_79b9) >> 4));
    let mut unconfirmed = UnconfirmedAddresses::default();
    for (index, address) in addresses.iter().enumerate() {
        unconfirmed.failed.add_address(*address);
        let ranges = unconfirmed.list_ranges();
        let length: u64 = ranges.iter().map(|range| range.length()).sum();
        assert!(index >= MAX_FAILED_SEGMENT_COUNT || length == index as u64 + 1);
        assert!(ranges.len() <= MAX_FAILED_SEGMENT_COUNT && length <= 1 << 28);
        let is_covered = |address| ranges.iter().any(|range| range.contains(address));
        assert!(addresses[..=index].iter().copied().all(is_covered));
    }
}
