//! The division of address ranges into work units.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::ranges::subtract_ranges;
use lumen_core::{Address, AddressRange};

use crate::replication::Replication;

/// A slice starts as half to all of this many aligned units, plus one if it is unaligned.
const INITIAL_UNIT_COUNT: u64 = 16;
/// How often running rounds are checked for slow and stalled sources.
pub(super) const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(25);

/// The boundaries between work units: an aligned grid, refined where a unit was split.
#[derive(Default)]
pub(super) struct UnitBoundaries {
    split_addresses: BTreeSet<Address>,
    preempted_ranges: Vec<AddressRange>,
}

impl UnitBoundaries {
    /// The unit at the start of `range`, in a slice of `slice_length` addresses.
    pub fn get_first_unit(&self, range: AddressRange, slice_length: u64) -> AddressRange {
        let start = range.start();
        let grid_length = slice_length
            .div_ceil(INITIAL_UNIT_COUNT)
            .next_power_of_two();
        let grid_distance = grid_length - u64::from(start) % grid_length;
        let next_split = self
            .split_addresses
            .range(start..)
            .find(|address| **address > start);
        let split_distance = next_split.map_or(u64::MAX, |address| u64::from(address - start));
        AddressRange::new(start, range.length().min(grid_distance).min(split_distance))
    }

    /// Divides a preempted unit into `part_count` equal parts.
    pub fn split_unit(&mut self, unit: AddressRange, part_count: u64) {
        let offsets = (1..part_count).map(|index| (unit.length() * index / part_count) as u32);
        self.split_addresses
            .extend(offsets.map(|offset| unit.start().wrapping_add(offset)));
        self.preempted_ranges.push(unit);
    }

    pub fn has_preemptions(&self) -> bool {
        !self.preempted_ranges.is_empty()
    }

    /// How often `unit`, or a unit that contained it, was preempted.
    pub fn count_preemptions(&self, unit: AddressRange) -> u32 {
        self.preempted_ranges
            .iter()
            .filter(|range| range.contains(unit.start()))
            .count() as u32
    }
}

/// The ranges that need an attempt, without `excluded_ranges`.
pub(super) fn list_due_ranges(
    replication: &Replication,
    excluded_ranges: &[AddressRange],
) -> Vec<AddressRange> {
    subtract_ranges(
        replication.slice.list_catch_up_ranges(),
        excluded_ranges.iter().copied(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_end_at_the_grid_a_split_or_the_range_end() {
        let mut boundaries = UnitBoundaries::default();
        boundaries.split_unit(AddressRange::new(64, 64), 4);
        let get_length = |start, length| {
            boundaries
                .get_first_unit(AddressRange::new(start, length), 1000)
                .length()
        };
        assert_eq!(get_length(u32::MAX - 9, 500), 10);
        assert_eq!(get_length(0, 500), 64);
        assert_eq!(get_length(80, 500), 16);
        assert_eq!(get_length(128, 5), 5);
        assert_eq!(boundaries.count_preemptions(AddressRange::new(80, 16)), 1);
    }
}
