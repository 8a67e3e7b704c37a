//! Which holders store and acknowledge a record, according to their advertised slices.

use std::collections::BTreeSet;

use lumen_core::{ChunkState, IdPrefix};

use super::TARGET_MACHINE_COUNT;
use crate::membership::{Holders, PeerRecord};
use crate::services::Services;

/// Whether `peer` advertises a state in which it acknowledges the record `id`.
pub(super) fn can_acknowledge(peer: &PeerRecord, id: &IdPrefix) -> bool {
    peer.slice.get_state_at(id.address()) >= Some(ChunkState::Partial)
}

/// The indices of the `ids` in the slice of `peer`.
pub(super) fn select_covered_indices(peer: &PeerRecord, ids: &[IdPrefix]) -> Vec<usize> {
    let range = peer.slice.range();
    (0..ids.len())
        .filter(|&index| range.contains(ids[index].address()))
        .collect()
}

/// Counts the other machines that advertise at least `state` for `id`, up to
/// [`TARGET_MACHINE_COUNT`].
pub(super) fn count_holder_machines(
    services: &Services,
    holders: &Holders,
    id: &IdPrefix,
    state: ChunkState,
) -> usize {
    let mut machine_ids = BTreeSet::new();
    let covering = holders
        .peers
        .iter()
        .filter(|peer| peer.slice.get_state_at(id.address()) >= Some(state));
    covering
        .filter(|peer| {
            peer.machine_id != services.config.machine_id && machine_ids.insert(&peer.machine_id)
        })
        .take(TARGET_MACHINE_COUNT)
        .count()
}
