//! Recursive routing over finger connections.

use std::sync::Arc;

use lumen_core::{Address, RING_LENGTH};
use lumen_net::NetError;

use super::Membership;
use super::message::{Query, Request, Response, Scope};
use super::record::create_connected_address;
use super::routing::{get_ring_distance, select_nearest};
use super::search::QUERY_TIMEOUT;

/// The fingers that a peer dials. As many again are incoming.
pub(super) const FINGER_COUNT: usize = 4;

/// Sends the query to the connected peer nearest to `target`, if that is nearer than this peer.
pub(super) async fn forward_query(
    membership: &Membership,
    target: Address,
) -> Result<Response, NetError> {
    let own_distance = get_ring_distance(membership.get_own_record().position(), target);
    let mut peer_ids = membership.network.get_connected_peers();
    peer_ids.retain(|peer_id| get_ring_distance(peer_id.position(), target) < own_distance);
    peer_ids.sort_by_cached_key(|peer_id| get_ring_distance(peer_id.position(), target));
    let request = Request::Forward(Query {
        target,
        scope: Scope::Holders,
    });
    for peer_id in peer_ids.into_iter().take(2) {
        if let Ok(response) = membership
            .send_request(
                &create_connected_address(peer_id),
                &request,
                QUERY_TIMEOUT / 2,
            )
            .await
        {
            return Ok(response);
        }
    }
    Err(NetError::Timeout)
}

/// Keeps a connection to a peer at a distance that is fixed for this peer and `finger_index`.
pub(super) async fn ping_finger(
    membership: &Arc<Membership>,
    finger_index: usize,
    finger: &mut Option<lumen_net::PeerAddress>,
) {
    if finger.is_none() {
        *finger = membership.update_state(|state| {
            let random_byte = state.own.peer_id().0[finger_index];
            let exponent =
                (finger_index as f64 + f64::from(random_byte) / 256.0) / FINGER_COUNT as f64;
            let min_distance = state.view.known_range().length() as f64 / 2.0;
            let distance =
                (min_distance * (RING_LENGTH as f64 / 2.0 / min_distance).powf(exponent)) as u32;
            let offset = if random_byte % 2 == 0 {
                distance
            } else {
                distance.wrapping_neg()
            };
            let route = select_nearest(
                state.iter_routes(),
                state.own.position.wrapping_add(offset),
                1,
            )
            .pop()?;
            Some(route.address.clone())
        });
    }
    if let Some(address) = finger
        && membership
            .send_request(address, &Request::Ping, QUERY_TIMEOUT)
            .await
            .is_err()
    {
        *finger = None;
    }
}
