//! A map from address ranges to values.

use std::ops::Range;

use lumen_core::{Address, AddressRange};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

/// Assigns at most one value to each address. Adjacent ranges with equal values merge, except
/// across address 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RingMap<V: Clone + Eq>(RangeMap<u64, V>);

impl<V: Clone + Eq> Default for RingMap<V> {
    fn default() -> Self {
        Self(RangeMap::new())
    }
}

fn to_intervals(range: AddressRange) -> impl Iterator<Item = Range<u64>> {
    range
        .split_at_zero()
        .map(|part| u64::from(part.start())..u64::from(part.start()) + part.length())
}

impl<V: Clone + Eq> RingMap<V> {
    pub fn get(&self, address: Address) -> Option<&V> {
        self.0.get(&address.into())
    }

    pub fn insert(&mut self, range: AddressRange, value: V) {
        to_intervals(range).for_each(|interval| self.0.insert(interval, value.clone()));
    }

    pub fn remove(&mut self, range: AddressRange) {
        to_intervals(range).for_each(|interval| self.0.remove(interval));
    }

    /// Iterates clockwise over the entries, clipped to `range`.
    pub fn iter_range(&self, range: AddressRange) -> impl Iterator<Item = (AddressRange, &V)> {
        to_intervals(range).flat_map(|bounds| {
            self.0
                .overlapping(bounds.clone())
                .map(move |(interval, value)| {
                    let start = interval.start.max(bounds.start);
                    (
                        AddressRange::new(start as Address, interval.end.min(bounds.end) - start),
                        value,
                    )
                })
        })
    }

    /// Applies `update` to the values in `range`.
    pub fn update_range(&mut self, range: AddressRange, update: impl Fn(&mut V)) {
        let entries: Vec<_> = self
            .iter_range(range)
            .map(|(part, value)| (part, value.clone()))
            .collect();
        for (part, mut value) in entries {
            update(&mut value);
            self.insert(part, value);
        }
    }
}

/// Splits `range` so that each part lies wholly inside or outside each of `others`.
pub(crate) fn split_at_boundaries(
    range: AddressRange,
    others: impl IntoIterator<Item = AddressRange>,
) -> Vec<AddressRange> {
    let mut offsets: Vec<u64> = others
        .into_iter()
        .flat_map(|other| [other.start(), other.end()])
        .map(|boundary| u64::from(boundary.wrapping_sub(range.start())))
        .filter(|&offset| offset < range.length())
        .chain([0, range.length()])
        .collect();
    offsets.sort_unstable();
    offsets.dedup();
    let to_part = |pair: &[u64]| {
        AddressRange::new(
            range.start().wrapping_add(pair[0] as u32),
            pair[1] - pair[0],
        )
    };
    offsets.windows(2).map(to_part).collect()
}
