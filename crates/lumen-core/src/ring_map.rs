//! A map from address ranges to values.

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::{Address, AddressRange};

/// Assigns at most one value to each address. Adjacent ranges with equal values merge, except
/// across address 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RingMap<V: Clone + Eq>(RangeMap<u64, V>);

impl<V: Clone + Eq> Default for RingMap<V> {
    fn default() -> Self {
        Self(RangeMap::new())
    }
}

impl<V: Clone + Eq> FromIterator<(AddressRange, V)> for RingMap<V> {
    fn from_iter<I: IntoIterator<Item = (AddressRange, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        for (range, value) in entries {
            map.insert(range, value);
        }
        map
    }
}

impl<V: Clone + Eq> RingMap<V> {
    /// The value at `address`.
    pub fn get(&self, address: Address) -> Option<&V> {
        self.0.get(&address.into())
    }

    /// Assigns `value` to every address of `range`.
    pub fn insert(&mut self, range: AddressRange, value: V) {
        range
            .iter_intervals()
            .for_each(|interval| self.0.insert(interval, value.clone()));
    }

    /// Removes the values in `range`.
    pub fn remove(&mut self, range: AddressRange) {
        range
            .iter_intervals()
            .for_each(|interval| self.0.remove(interval));
    }

    /// Iterates clockwise over the entries, clipped to `range`.
    pub fn iter_range(&self, range: AddressRange) -> impl Iterator<Item = (AddressRange, &V)> {
        range.iter_intervals().flat_map(|bounds| {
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

    /// Iterates clockwise over the parts of `range` without a value.
    pub fn iter_gaps(&self, range: AddressRange) -> impl Iterator<Item = AddressRange> {
        range
            .iter_intervals()
            .flat_map(|bounds| Vec::from_iter(self.0.gaps(&bounds)))
            .map(|gap| AddressRange::new(gap.start as Address, gap.end - gap.start))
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
