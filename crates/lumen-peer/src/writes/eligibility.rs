//! Which peers can store a record, according to what they advertise.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{Address, RING_LENGTH, Record};

use super::obstacles::Obstacle;
use crate::membership::get_ring_distance;
use crate::membership::{Holders, PeerRecord};
use crate::placement::REPLICA_COUNT;
use crate::services::Services;

/// Whether a holder of `record` may accept it. One without room accepts a retraction if it has the target,
/// which only its store knows.
pub(super) fn may_accept(record: &Record, has_room: bool) -> bool {
    has_room || record.retraction().is_some()
}

/// Whether `record` is in the slice of `peer`, which [`may_accept`] it.
pub(super) fn can_store(peer: &PeerRecord, record: &Record) -> bool {
    may_accept(record, !peer.is_full()) && peer.slice.range().contains(record.address())
}

/// A nearly full `peer` has room only if this author's records in its slice are within its allowance.
pub(super) fn has_room(services: &Services, peer: &PeerRecord) -> bool {
    peer.allowance_bytes.is_none_or(|allowance_bytes| {
        let slice_fraction = peer.slice.range().length() as f64 / RING_LENGTH as f64;
        let own_bytes = services.store.get_statistics().own_record_bytes;
        own_bytes as f64 * slice_fraction <= allowance_bytes as f64
    })
}

/// Retains the `peers` that have room for a record outside their slices. Those that leave, or whose
/// disks fail, go last.
pub(super) fn retain_temporary_holders(peers: &mut Vec<Arc<PeerRecord>>) {
    peers.retain(|peer| peer.allowance_bytes.is_none());
    peers.sort_by_key(|peer| peer.target_range.is_empty());
}

/// The known peers that would keep a record outside their slices, nearest to `address` first.
pub(super) fn list_temporary_holders(
    services: &Services,
    holders: &Holders,
    address: Address,
) -> Vec<Arc<PeerRecord>> {
    let neighborhood = services.membership.get_neighborhood();
    let mut peer_ids = BTreeSet::from([services.identity.peer_key.peer_id()]);
    let peers = (holders.peers.iter().chain(&neighborhood.neighbors))
        .filter(|peer| peer_ids.insert(peer.peer_id()));
    let mut peers = Vec::from_iter(peers.cloned());
    peers.sort_by_key(|peer| get_ring_distance(address, peer.position()));
    retain_temporary_holders(&mut peers);
    peers
}

/// Whether [`REPLICA_COUNT`] other machines, holders or not, would take a record at `address`.
pub(super) fn can_replicate(services: &Services, holders: &Holders, address: Address) -> bool {
    let usable = || iter_usable_holders(services, holders, address);
    has_enough_machines(services, usable()) || {
        let temporary_holders = list_temporary_holders(services, holders, address);
        has_enough_machines(services, usable().chain(temporary_holders))
    }
}

/// Why a record at `address` has not reached [`REPLICA_COUNT`] other machines.
pub(super) fn find_obstacle(services: &Services, holders: &Holders, address: Address) -> Obstacle {
    // Full peers also shorten their slices, so those nearby count too.
    if !has_enough_machines(services, iter_usable_holders(services, holders, address))
        && (holders.peers.iter())
            .any(|peer| peer.machine_id != services.config.machine_id && !has_room(services, peer))
    {
        return Obstacle::FullHolders;
    }
    Obstacle::UnavailableHolders
}

fn iter_usable_holders(
    services: &Services,
    holders: &Holders,
    address: Address,
) -> impl Iterator<Item = Arc<PeerRecord>> {
    (holders.peers.iter())
        .filter(move |peer| peer.slice.range().contains(address) && has_room(services, peer))
        .cloned()
}

pub(super) fn has_enough_machines(
    services: &Services,
    peers: impl Iterator<Item = Arc<PeerRecord>>,
) -> bool {
    let mut machine_ids = BTreeSet::from([services.config.machine_id.clone()]);
    let mut peers = peers.filter(|peer| machine_ids.insert(peer.machine_id.clone()));
    peers.nth(REPLICA_COUNT - 1).is_some()
}
