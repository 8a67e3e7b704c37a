//! Sends membership requests, and learns from every response.

use std::time::Duration;

use lumen_net::{Delivery, NetError, PeerAddress, Service};

use super::Membership;
use super::message::{Contact, MembershipReply, MembershipRequest, MembershipResponse};

impl Membership {
    pub(super) async fn send_request(
        &self,
        address: &PeerAddress,
        request: &MembershipRequest,
        time_limit: Duration,
    ) -> Result<MembershipResponse, NetError> {
        // Saturation must not look like the failure of the remote peer.
        let time_limit = time_limit + 4 * self.network.get_queuing_delay();
        (self.exchange_messages(address, request, time_limit, Delivery::DatagramsOrStream)).await
    }

    /// Sends `request`. The response also yields a clock sample, a round-trip time and a route. A
    /// peer that fails leaves the routing table.
    pub(super) async fn exchange_messages(
        &self,
        address: &PeerAddress,
        request: &MembershipRequest,
        time_limit: Duration,
        delivery: Delivery<'_>,
    ) -> Result<MembershipResponse, NetError> {
        let is_direct = self.network.has_direct_path(address);
        let (sent_at, known_length) =
            self.update_state(|state| (state.now, state.view.known_range().length()));
        let expected_bytes = request.estimate_response_bytes(address.peer_id, known_length);
        let result = (self.network)
            .exchange_messages(
                address,
                Service::Membership,
                request,
                expected_bytes,
                time_limit,
                delivery,
            )
            .await;
        if is_remote_failure(&result) {
            self.update_state(|state| state.table.remove_route(address.peer_id.position()));
        }
        let response: MembershipResponse = result?;
        tracing::trace!(peer_id = ?address.peer_id, address.is_public, duration = ?sent_at.elapsed(), expected_bytes, "received a membership response");
        self.update_state(|state| {
            state.add_clock_sample(address.peer_id, response.machine, response.clock, sent_at);
            if address.has_route() {
                state.add_contact(Contact {
                    address: address.clone(),
                    age_seconds: 0,
                    uptime_seconds: 0,
                });
            }
            state.last_message_at = state.now;
        });
        if is_direct {
            let is_lookup = matches!(response.reply, MembershipReply::Holders { .. });
            (self.response_times.lock()).add_sample(sent_at.elapsed(), is_lookup);
        }
        Ok(response)
    }
}

/// Whether `result` is an error that the remote peer or the path to it caused.
pub(super) fn is_remote_failure<T>(result: &Result<T, NetError>) -> bool {
    !matches!(
        result,
        Ok(_) | Err(NetError::Paused | NetError::Overloaded(_))
    )
}
