//! Which holders store and acknowledge a record, according to their advertised slices.

use std::collections::BTreeSet;

use lumen_core::{ChunkState, IdPrefix, RING_LENGTH};

use super::obstacles::Obstacle;
use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};
use crate::membership::{Holders, PeerRecord};
use crate::services::Services;

/// Whether `peer` advertises a state in which it acknowledges the record `id`.
pub(super) fn can_acknowledge(peer: &PeerRecord, id: &IdPrefix) -> bool {
    !peer.is_full() && peer.slice.get_state_at(id.address()) >= Some(ChunkState::Partial)
}

/// The indices of the `ids` that `peer` stores: those in its slice, or none if it is full.
pub(super) fn select_covered_indices(peer: &PeerRecord, ids: &[IdPrefix]) -> Vec<usize> {
    let range = peer.slice.range();
    (0..ids.len())
        .filter(|&index| !peer.is_full() && range.contains(ids[index].address()))
        .collect()
}

/// Why too few of `holders` can acknowledge `id`; `None` if they can form a quorum. A nearly full
/// holder counts only if this author's records in its slice are within its allowance.
pub(super) fn find_obstacle(
    services: &Services,
    holders: &Holders,
    id: &IdPrefix,
) -> Option<Obstacle> {
    let has_room = |peer: &PeerRecord| {
        peer.allowance_bytes.is_none_or(|allowance_bytes| {
            let slice_fraction = peer.slice.range().length() as f64 / RING_LENGTH as f64;
            let own_bytes = services.store.get_statistics().own_record_bytes;
            own_bytes as f64 * slice_fraction <= allowance_bytes as f64
        })
    };
    let is_usable = |peer: &PeerRecord| can_acknowledge(peer, id) && has_room(peer);
    if count_machines(services, holders, is_usable) >= QUORUM_MACHINE_COUNT {
        return None;
    }
    // Full peers also shorten their slices, so those nearby count too.
    if count_machines(services, holders, |peer| !has_room(peer)) > 0 {
        return Some(Obstacle::FullHolders);
    }
    Some(Obstacle::UnavailableHolders)
}

fn count_machines(
    services: &Services,
    holders: &Holders,
    is_counted: impl Fn(&PeerRecord) -> bool,
) -> usize {
    let mut machine_ids = BTreeSet::from([&services.config.machine_id]);
    (holders.peers.iter())
        .filter(|peer| is_counted(peer) && machine_ids.insert(&peer.machine_id))
        .take(TARGET_MACHINE_COUNT)
        .count()
}
