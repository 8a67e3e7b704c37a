//! Sends membership requests, and learns from every response.

use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::{NetError, PeerAddress, Service, Stream};
use tokio::time::timeout;

use super::Membership;
use super::message::{Contact, MAX_RESPONSE_BYTES, Request, Response};

impl Membership {
    pub(super) fn is_connected(&self, peer_id: PeerId) -> bool {
        self.network.get_round_trip_time(&peer_id).is_some()
    }

    /// Sends `request`, dialling if needed. A peer that fails leaves the routing table.
    pub(super) async fn send_request(
        &self,
        address: &PeerAddress,
        request: &Request,
        time_limit: Duration,
    ) -> Result<Response, NetError> {
        let needs_dial = !self.is_connected(address.peer_id);
        let exchange = Box::pin(async {
            let stream = self
                .network
                .open_stream(address, Service::Membership)
                .await?;
            self.exchange_messages(stream, address, request).await
        });
        // Saturation must not look like the failure of the remote peer.
        let result = timeout(time_limit + 4 * self.network.get_queuing_delay(), exchange)
            .await
            .unwrap_or(Err(NetError::Timeout));
        if is_remote_failure(&result) {
            self.update_state(|state| state.table.remove_route(address.peer_id.position()));
        } else if result.is_ok() && needs_dial {
            self.update_state(|state| state.contacts.add_reachable(address));
        }
        result
    }

    /// Sends `request` on a stream to `address`. The response also yields a clock sample, a
    /// round-trip time and a route.
    pub(super) async fn exchange_messages(
        &self,
        mut stream: Stream,
        address: &PeerAddress,
        request: &Request,
    ) -> Result<Response, NetError> {
        let sent_at = self.update_state(|state| state.now);
        stream.sender.send_message(request).await?;
        drop(stream.sender);
        let response: Response = stream.receiver.receive_message(MAX_RESPONSE_BYTES).await?;
        self.update_state(|state| {
            state.add_clock_sample(address.peer_id, response.machine, response.clock, sent_at);
            if !address.socket_addresses.is_empty() || !address.relay_urls.is_empty() {
                state.add_contact(Contact {
                    address: address.clone(),
                    age_seconds: 0,
                });
            }
            state.last_message_at = state.now;
        });
        self.network.record_response_time(sent_at.elapsed());
        let mut average = self.round_trip_time.lock();
        *average = (*average * 7 + sent_at.elapsed()) / 8;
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
