//! Verifies a store that restarted without contacts. It belongs to a founder before its first
//! neighbor, or is an old image of one, and only another peer can tell which.

use lumen_core::{AddressRange, PeerId};
use lumen_net::NetError;

use super::protocol::request_history;
use crate::membership::create_connected_address;
use crate::node::Node;

/// Ends the provisional state with the history of `requester_id`. If that peer knows of any holder,
/// the network has continued without this store, so every chunk returns to `syncing`. After an error
/// the store is still provisional, and the request must not be served.
pub(crate) async fn verify_provisional_store(
    node: &Node,
    requester_id: PeerId,
) -> Result<(), NetError> {
    let address = create_connected_address(requester_id);
    let (history, mut times) = request_history(node, &address, &[AddressRange::FULL]).await?;
    for (range, holder_set) in history.iter_range(AddressRange::FULL) {
        times.insert(range, holder_set.recorded_at);
    }
    let network_time = node.membership.get_network_time();
    let mut state = node.slice.lock_state();
    state.is_provisional = false;
    if times != Default::default() {
        tracing::info!(?requester_id, "the network continued without this store");
        // Recovery needs these times even if its round with the requester fails.
        for (range, held_at) in times.iter_range(AddressRange::FULL) {
            (state.observations.times).insert(range, network_time.min(*held_at));
        }
        state.chunks.reset_range(AddressRange::FULL);
        node.slice.publish_slice(&state);
        node.slice.persistence_request.notify_one();
    }
    Ok(())
}
