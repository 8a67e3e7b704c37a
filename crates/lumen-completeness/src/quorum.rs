//! Quorum arithmetic.

use std::collections::BTreeSet;

/// The machines, other than the author's, on which a saved record has a replica.
pub const WRITE_QUORUM: usize = 3;

/// The number of distinct `machine_ids`.
pub(crate) fn count_machines<'a>(machine_ids: impl IntoIterator<Item = &'a str>) -> usize {
    BTreeSet::from_iter(machine_ids).len()
}

/// Whether `machine_ids` has as many distinct values as a write quorum.
pub(crate) fn has_quorum<'a>(machine_ids: impl IntoIterator<Item = &'a str>) -> bool {
    let mut distinct = BTreeSet::new();
    (machine_ids.into_iter())
        .any(|machine_id| distinct.insert(machine_id) && distinct.len() == WRITE_QUORUM)
}

/// Whether the holders that remain without those on `omitted_machine_ids` include a replica of
/// every saved record.
pub fn intersects_every_quorum<'a>(omitted_machine_ids: impl IntoIterator<Item = &'a str>) -> bool {
    !has_quorum(omitted_machine_ids)
}
