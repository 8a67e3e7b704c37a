//! Forwards a request to other holders: to the voters with a response, and to the rest as a push.
//!
//! A push needs few new connections. A peer sends to the holders to which it is connected, and delegates
//! each other holder to the one of those that is nearest to it on the ring.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::channel::mpsc;
use futures::future::join_all;
use lumen_core::{IdPrefix, PeerId};
use rand::seq::SliceRandom;

use super::Writes;
use super::client::{Request, is_avoided};
use super::eligibility::can_store;
use super::message::{Acknowledgement, Batch, MAX_TARGET_COUNT, RequestHeader, Response, Role};
use super::tally::BatchTally;
use crate::holder_selection::report_failure;
use crate::membership::PeerRecord;
use crate::membership::routing::get_ring_distance;

/// One outgoing request.
pub(super) struct Forward {
    peer: Arc<PeerRecord>,
    /// The records in the peer's slice, ascending.
    indices: Vec<usize>,
    /// The holders to which the peer pushes in turn.
    delegated: Vec<PeerId>,
    needs_acknowledgement: bool,
}

/// `tally` is `Some` at the coordinator, which forwards to every holder but the sender. Any other peer
/// forwards to those that `role` delegates to it.
pub(super) fn select_forwards(
    writes: &Writes,
    sender_id: PeerId,
    role: &Role,
    tally: Option<&BatchTally>,
    batch: &Batch,
) -> Vec<Forward> {
    let delegated = BTreeSet::from_iter(role.get_delegated_ids().iter().copied());
    if tally.is_none() && delegated.is_empty() {
        return Vec::new();
    }
    let neighborhood = writes.membership.get_neighborhood();
    let targets = neighborhood.neighbors.iter().filter(|peer| {
        let peer_id = peer.peer_id();
        peer_id != sender_id && !peer.is_full() && (tally.is_some() || delegated.contains(&peer_id))
    });
    let mut targets = Vec::from_iter(targets.take(MAX_TARGET_COUNT).cloned());
    let mut connected = BTreeSet::from_iter(writes.network.get_connected_peers());
    if batch.is_short() {
        let reachable = (targets.iter()).filter(|it| writes.network.has_datagram_path(&it.address));
        connected.extend(reachable.map(|peer| peer.peer_id()));
    }
    // Gossip delivers the omitted copies later. For a short batch it would cost more.
    let is_push_enabled =
        writes.config.is_push_enabled && (batch.is_short() || !writes.network.is_saturated());
    let is_spare = |peer: &PeerRecord| is_push_enabled && !is_avoided(writes, peer);
    let own_record = writes.membership.get_own_record();
    writes.environment.with_rng(|rng| targets.shuffle(rng));
    targets.sort_by_cached_key(|peer| {
        (
            is_avoided(writes, peer),
            peer.allowance_bytes.is_some(),
            !connected.contains(&peer.peer_id()),
            // Without push, a fixed order would repeat a choice of holders that refuse.
            is_push_enabled.then(|| get_ring_distance(own_record.position(), peer.position())),
        )
    });
    let (indices, awaited) = (Vec::from_iter(0..batch.ids.len()), [own_record.clone()]);
    let asked = tally.map(|tally| tally.select_holders(&indices, &mut targets, &awaited, is_spare));
    targets.retain(|peer| is_spare(peer));
    let asked = asked.unwrap_or_default();
    plan_forwards(&own_record, &batch.ids, &asked, &targets, &connected)
}

/// Reaches each of `asked` itself, and each of `pushed` once. `connected` needs no dial.
fn plan_forwards(
    own_record: &PeerRecord,
    ids: &[IdPrefix],
    asked: &[Arc<PeerRecord>],
    pushed: &[Arc<PeerRecord>],
    connected: &BTreeSet<PeerId>,
) -> Vec<Forward> {
    let mut forwards: Vec<Forward> = Vec::new();
    for (rank, peer) in asked.iter().chain(pushed).enumerate() {
        let indices = Vec::from_iter((0..ids.len()).filter(|&index| can_store(peer, &ids[index])));
        if indices.is_empty() {
            continue;
        }
        let needs_acknowledgement = rank < asked.len();
        let get_distance =
            |other: &PeerRecord| get_ring_distance(other.position(), peer.position());
        let delegates = forwards.iter_mut().filter(|forward| {
            !needs_acknowledgement
                && !connected.contains(&peer.peer_id())
                && get_distance(&forward.peer) < get_distance(own_record)
                && (indices.iter()).all(|&index| can_store(&forward.peer, &ids[index]))
        });
        match delegates.min_by_key(|forward| get_distance(&forward.peer)) {
            Some(delegate) => delegate.delegated.push(peer.peer_id()),
            None => forwards.push(Forward {
                peer: peer.clone(),
                indices,
                delegated: Vec::new(),
                needs_acknowledgement,
            }),
        }
    }
    forwards
}

/// Sends `forwards`. `acknowledgements` closes once those that need one have ended; it is bounded by
/// the limit on each request's responses.
pub(super) async fn forward_batch(
    writes: &Writes,
    header: &RequestHeader,
    batch: Batch,
    forwards: Vec<Forward>,
    acknowledgements: mpsc::UnboundedSender<Acknowledgement>,
) {
    let selections = forwards.iter().map(|forward| &*forward.indices).collect();
    let bodies = batch.encode_bodies(writes, selections).await;
    let requests = join_all(forwards.iter().filter_map(|forward| {
        let (peer_id, body) = (forward.peer.peer_id(), bodies[&*forward.indices].clone());
        let reservation = (writes.forwarding_budget).try_reserve(peer_id, body.frame.len())?;
        let mut sender = (forward.needs_acknowledgement).then(|| acknowledgements.clone());
        let relay_response = move |response: Response| {
            if let Some(acknowledgement) = response.into_acknowledgements().pop()
                && let Some(sender) = sender.take()
            {
                let _ = sender.unbounded_send(acknowledgement.renumber_bitmap(&forward.indices));
            }
        };
        let request = Request {
            services: writes,
            peer: &forward.peer,
            nonce: header.nonce,
            known: header.known.clone(),
            role: Role::Holder {
                needs_acknowledgement: forward.needs_acknowledgement,
                delegated: forward.delegated.clone(),
            },
        };
        Some(async move {
            if let Err(error) = request.send_body(body, relay_response).await {
                report_failure(writes, peer_id, &error);
            }
            drop(reservation);
        })
    }));
    // A large body must be freed with its reservation.
    drop((batch, bodies, acknowledgements));
    requests.await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::writes::tally::tests::create_peer;

    #[test]
    fn every_holder_is_reached_once_and_most_pushes_need_no_dial() {
        let voter_numbers = [3, 7, 11, 15];
        let pushed = (1..20).filter(|number| !voter_numbers.contains(number));
        let forwards = plan_forwards(
            &create_peer(0),
            &[IdPrefix([0; 16])],
            &voter_numbers.map(create_peer),
            &Vec::from_iter(pushed.map(create_peer)),
            &BTreeSet::from([create_peer(19).peer_id()]),
        );
        let get_number = |forward: &Forward| forward.peer.peer_id().0[0];
        let asked = forwards.iter().filter(|it| it.needs_acknowledgement);
        assert_eq!(Vec::from_iter(asked.map(get_number)), voter_numbers);
        let mut numbers = Vec::from_iter(forwards.iter().map(get_number));
        assert!(numbers.contains(&19), "a connected peer is not delegated");
        assert!(
            numbers.len() <= 7,
            "only the 2 adjacent peers may be dialed too"
        );
        numbers.extend((forwards.iter().flat_map(|it| &it.delegated)).map(|id| id.0[0]));
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(1..20));
    }
}
