//! The author's saves that too few machines have acknowledged. It performs no I/O.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, IdPrefix};

/// Further unconfirmed saves are left to an audit.
const MAX_UNCONFIRMED_COUNT: usize = 1 << 16;

pub(super) struct Saves {
    /// The work of `Task::Recheck`.
    unconfirmed_ids: BTreeSet<IdPrefix>,
    slice_range: AddressRange,
}

impl Default for Saves {
    fn default() -> Self {
        Self {
            unconfirmed_ids: BTreeSet::new(),
            slice_range: AddressRange::EMPTY,
        }
    }
}

/// The lowest ID at the start of `range`.
pub(super) fn get_first_id(range: AddressRange) -> u128 {
    u128::from(range.start()) << 96
}

impl Saves {
    /// Forgets the saves in the slice, which gossip spreads.
    pub fn set_slice(&mut self, slice_range: AddressRange) {
        if self.slice_range != slice_range {
            (self.unconfirmed_ids).retain(|id| !slice_range.contains(id.address()));
        }
        self.slice_range = slice_range;
    }

    /// Adds as many of the `ids` outside the slice as fit.
    pub fn add_ids(&mut self, ids: impl Iterator<Item = IdPrefix>) {
        let free_count = MAX_UNCONFIRMED_COUNT - self.unconfirmed_ids.len();
        let ids = ids.filter(|id| !self.slice_range.contains(id.address()));
        self.unconfirmed_ids.extend(ids.take(free_count));
    }

    pub fn remove_id(&mut self, id: &IdPrefix) {
        self.unconfirmed_ids.remove(id);
    }

    /// The unconfirmed saves in `range`, which does not cross address 0, in ID order.
    pub fn iter_unconfirmed_ids(&self, range: AddressRange) -> impl Iterator<Item = IdPrefix> {
        let later = (self.unconfirmed_ids).range(IdPrefix::from_u128(get_first_id(range))..);
        (later.copied()).take_while(move |id| range.contains(id.address()))
    }

    pub fn get_unconfirmed_count(&self) -> usize {
        self.unconfirmed_ids.len()
    }
}

#[test]
fn unconfirmed_saves_are_bounded() {
    let mut saves = Saves::default();
    saves.add_ids((0..=MAX_UNCONFIRMED_COUNT as u128).map(IdPrefix::from_u128));
    assert_eq!(saves.get_unconfirmed_count(), MAX_UNCONFIRMED_COUNT);
}
