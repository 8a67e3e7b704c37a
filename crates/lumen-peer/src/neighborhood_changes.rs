//! Compares two neighborhoods, so that a loop can ignore the changes that do not concern it.

use std::sync::Arc;

use crate::membership::{Neighborhood, PeerRecord};

/// Whether the epoch differs, or the presence, record or suspicion of a peer that satisfies `is_relevant`.
/// It reads only the changed records, because the others are not in the processor's cache.
pub(crate) fn has_relevant_change(
    old: &Neighborhood,
    new: &Neighborhood,
    is_relevant: impl Fn(&PeerRecord) -> bool,
) -> bool {
    let has_relevant_addition = |base: &Neighborhood, other: &Neighborhood| {
        let is_added = |peer| !base.neighbors.iter().any(|it| Arc::ptr_eq(it, peer));
        let find_record = |id| other.neighbors.iter().find(|it| it.peer_id() == id);
        let suspected_ids = other.suspected_ids.difference(&base.suspected_ids);
        (other.neighbors.iter().filter(|peer| is_added(peer)))
            .chain(suspected_ids.copied().filter_map(find_record))
            .any(|peer| is_relevant(peer))
    };
    (old.epoch, old.is_known) != (new.epoch, new.is_known)
        || has_relevant_addition(old, new)
        || has_relevant_addition(new, old)
}
