//! Plans how a request reaches the other holders with few new connections.
//!
//! A peer sends to the holders to which it is connected, and delegates each other holder to the
//! one of those that is nearest to it on the ring. Each holder receives the request once.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{Address, IdPrefix, PeerId};

use super::eligibility::{can_acknowledge, select_covered_indices};
use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};
use crate::membership::PeerRecord;
use crate::membership::routing::get_ring_distance;

/// With push enabled, the coordinator reaches this many machines beyond the quorum directly, so
/// that one slow or offline holder does not delay the save.
const SPARE_MACHINE_COUNT: usize = 1;
/// The machines whose acknowledgements a coordinator needs. Two are spares.
const ACKNOWLEDGING_MACHINE_COUNT: usize = TARGET_MACHINE_COUNT + 2;

/// One outgoing request.
#[derive(Clone)]
pub(super) struct Forward {
    pub peer: Arc<PeerRecord>,
    /// The records in the peer's slice, ascending.
    pub indices: Vec<usize>,
    /// The holders to which the peer forwards in turn.
    pub delegated: Vec<Arc<PeerRecord>>,
    /// False if the coordinator asks enough other machines to acknowledge.
    pub needs_acknowledgement: bool,
}

/// The holders that only get a push, and can acknowledge instead of one that fails.
pub(super) struct Substitutes<'a> {
    candidates: Vec<&'a Forward>,
    asked_machine_ids: BTreeSet<&'a str>,
}

impl<'a> Substitutes<'a> {
    pub fn new(forwards: &'a [Forward]) -> Self {
        let (asked, candidates): (Vec<_>, _) = (forwards.iter())
            .partition(|forward| forward.needs_acknowledgement || !forward.delegated.is_empty());
        Self {
            candidates,
            asked_machine_ids: asked
                .iter()
                .map(|forward| &*forward.peer.machine_id)
                .collect(),
        }
    }

    /// A request to another holder on the machine of `failed_peer`, or else on an unasked machine.
    pub fn take_substitute(&mut self, failed_peer: &PeerRecord) -> Option<Forward> {
        let mut machine_ids = self
            .candidates
            .iter()
            .map(|forward| &*forward.peer.machine_id);
        let index = (machine_ids
            .clone()
            .position(|id| id == &*failed_peer.machine_id))
        .or_else(|| machine_ids.position(|id| !self.asked_machine_ids.contains(id)))?;
        let forward = self.candidates.remove(index);
        self.asked_machine_ids.insert(&forward.peer.machine_id);
        Some(Forward {
            needs_acknowledgement: true,
            ..forward.clone()
        })
    }
}

/// What the forwarding peer knows.
pub(super) struct ForwardingInput<'a> {
    pub own_record: &'a PeerRecord,
    pub ids: &'a [IdPrefix],
    /// In random order.
    pub targets: Vec<Arc<PeerRecord>>,
    /// The peers that the request reaches without a dial.
    pub connected: BTreeSet<PeerId>,
    /// The peers that get the request only if its quorum needs them.
    pub avoided: BTreeSet<PeerId>,
    /// `Some` at the coordinator, which must reach a quorum without delegation.
    pub author_machine_id: Option<&'a str>,
    pub is_push_enabled: bool,
}

pub(super) fn plan_forwards(input: ForwardingInput<'_>) -> Vec<Forward> {
    let ForwardingInput {
        own_record,
        ids,
        mut targets,
        connected,
        avoided,
        author_machine_id,
        is_push_enabled,
    } = input;
    let own_position = own_record.position();
    targets.sort_by_cached_key(|peer| {
        (
            avoided.contains(&peer.peer_id()),
            peer.allowance_bytes.is_some(),
            !connected.contains(&peer.peer_id()),
            // Without push, a fixed order would repeat a choice of holders that refuse.
            is_push_enabled.then(|| get_ring_distance(own_position, peer.position())),
        )
    });
    let mut quorum = DirectQuorum {
        ids,
        author_machine_id,
        machine_count: QUORUM_MACHINE_COUNT
            + if is_push_enabled {
                SPARE_MACHINE_COUNT
            } else {
                0
            },
        machines_by_record: vec![Vec::new(); ids.len()],
    };
    quorum.add_peer(own_record);
    let mut acknowledging = DirectQuorum {
        machine_count: ACKNOWLEDGING_MACHINE_COUNT,
        ..quorum.clone()
    };
    let mut forwards: Vec<(Address, Forward)> = Vec::new();
    for peer in &targets {
        let indices = select_covered_indices(peer, ids);
        if indices.is_empty() {
            continue;
        }
        let is_required = quorum.add_peer(peer);
        if !is_required && (!is_push_enabled || avoided.contains(&peer.peer_id())) {
            continue;
        }
        let position = peer.position();
        if !is_required && !connected.contains(&peer.peer_id()) {
            let own_distance = get_ring_distance(own_position, position);
            let nearest = forwards
                .iter_mut()
                .map(|(other_position, forward)| {
                    (get_ring_distance(*other_position, position), forward)
                })
                .filter(|(distance, forward)| {
                    let range = forward.peer.slice.range();
                    *distance < own_distance
                        && !avoided.contains(&forward.peer.peer_id())
                        && indices
                            .iter()
                            .all(|&index| range.contains(ids[index].address()))
                })
                .min_by_key(|(distance, _)| *distance);
            if let Some((_, forward)) = nearest {
                forward.delegated.push(peer.clone());
                continue;
            }
        }
        forwards.push((
            position,
            Forward {
                peer: peer.clone(),
                indices,
                delegated: Vec::new(),
                needs_acknowledgement: acknowledging.add_peer(peer) || author_machine_id.is_none(),
            },
        ));
    }
    forwards.into_iter().map(|(_, forward)| forward).collect()
}

/// The machines that the coordinator reaches directly and that can acknowledge each record.
#[derive(Clone)]
struct DirectQuorum<'a> {
    ids: &'a [IdPrefix],
    author_machine_id: Option<&'a str>,
    machine_count: usize,
    machines_by_record: Vec<Vec<&'a str>>,
}

impl<'a> DirectQuorum<'a> {
    /// Returns whether some record needs `peer` to reach `machine_count` machines.
    fn add_peer(&mut self, peer: &'a PeerRecord) -> bool {
        let machine_id = &*peer.machine_id;
        if self
            .author_machine_id
            .is_none_or(|author| author == machine_id)
        {
            return false;
        }
        let mut is_required = false;
        for (id, machines) in self.ids.iter().zip(&mut self.machines_by_record) {
            if machines.len() < self.machine_count
                && can_acknowledge(peer, id)
                && !machines.contains(&machine_id)
            {
                machines.push(machine_id);
                is_required = true;
            }
        }
        is_required
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::{AddressRange, ChunkState, Slice};
    use lumen_net::PeerAddress;

    use super::*;

    /// 20 peers that cover the whole ring, 2 per machine. Peer 0 forwards for machine "1".
    fn plan_for_connections(connected_numbers: &[u8], is_push_enabled: bool) -> Vec<Forward> {
        let create_peer = |number: u8| {
            Arc::new(PeerRecord {
                address: PeerAddress::new(PeerId([number; 32]), Vec::new()),
                machine_id: (number / 2).to_string().into(),
                version: 1,
                max_slice_length: 1 << 32,
                wire_revision: 0,
                allowance_bytes: None,
                target_range: lumen_core::AddressRange::EMPTY,
                incarnation: 0,
                started_at: lumen_core::Timestamp(0),
                slice: Slice::with_state(AddressRange::FULL, ChunkState::Complete),
            })
        };
        plan_forwards(ForwardingInput {
            own_record: &create_peer(0),
            ids: &[IdPrefix([0; 16])],
            targets: (1..20).map(create_peer).collect(),
            connected: connected_numbers
                .iter()
                .map(|&number| PeerId([number; 32]))
                .collect(),
            avoided: BTreeSet::new(),
            author_machine_id: Some("1"),
            is_push_enabled,
        })
    }

    #[test]
    fn every_holder_is_reached_once_and_most_without_a_dial() {
        let forwards = plan_for_connections(&[4, 8, 12, 16], true);
        let direct = forwards.iter().map(|forward| forward.peer.peer_id());
        let delegated = forwards
            .iter()
            .flat_map(|forward| &forward.delegated)
            .map(|peer| peer.peer_id());
        let mut numbers: Vec<u8> = direct
            .chain(delegated)
            .map(|peer_id| peer_id.0[0])
            .collect();
        numbers.sort();
        assert_eq!(numbers, Vec::from_iter(1..20));
        assert!(
            forwards.len() <= 6,
            "only the 2 adjacent peers may be dialed"
        );
    }

    #[test]
    fn only_distinct_machines_other_than_the_authors_acknowledge() {
        let mut forwards = plan_for_connections(&Vec::from_iter(1..20), true);
        assert_eq!(forwards.len(), 19);
        forwards.retain(|forward| forward.needs_acknowledgement);
        let mut machine_ids =
            Vec::from_iter(forwards.iter().map(|forward| &*forward.peer.machine_id));
        machine_ids.sort();
        assert_eq!(machine_ids, ["3", "4", "5", "6", "8", "9"]);
    }

    #[test]
    fn without_push_only_the_quorum_is_reached() {
        let forwards = plan_for_connections(&[1, 2, 3, 4, 5, 6], false);
        let mut machine_ids: Vec<&str> = forwards
            .iter()
            .map(|forward| &*forward.peer.machine_id)
            .collect();
        machine_ids.sort();
        assert_eq!(machine_ids, ["2", "3"]);
        assert!(forwards.iter().all(|forward| forward.delegated.is_empty()));
    }
}
