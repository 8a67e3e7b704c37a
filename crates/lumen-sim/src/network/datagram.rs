//! Datagrams outside connections, and their traffic classes.

use std::sync::Arc;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{Datagram, DatagramSocket, NetworkSecret, PeerAddress, RetryBudget, Route};
use rand::RngExt;

use super::SimulatedTransport;
use super::endpoint::{Endpoint, EndpointState};
use super::processor::TRANSPORT_CLASS;

const MAX_RECENT_EXCHANGE_COUNT: usize = 64;

#[async_trait]
impl DatagramSocket for SimulatedTransport {
    fn generate_random_key(&self) -> [u8; 32] {
        self.0.shard.rng.lock().random()
    }

    fn set_network_secret(&self, secret: NetworkSecret) {
        self.0.router.lock().set_network_secret(secret);
    }

    fn get_retry_budget(&self) -> Arc<RetryBudget> {
        self.0.router.lock().get_retry_budget()
    }

    fn send_request(&self, address: &PeerAddress, attempt: u32, payload: &[u8]) -> u64 {
        let class = self.0.state.lock().classify_datagram(payload);
        (self.0).call_router(class, |router, now| {
            router.send_request(now, address, attempt, payload)
        })
    }

    fn send_notification(&self, address: &PeerAddress, payload: &[u8]) {
        let class = self.0.state.lock().classify_datagram(payload);
        (self.0).call_router(class, |router, now| {
            router.send_notification(now, address, payload)
        });
    }

    fn send_reply(&self, remote_id: PeerId, route: Route, payload: &[u8]) {
        let class = self.0.state.lock().classify_datagram(payload);
        (self.0).call_router(class, |router, now| {
            router.send_reply(now, remote_id, route, payload)
        });
    }

    async fn receive_datagram(&self) -> Option<Datagram> {
        loop {
            self.0.check_open().ok()?;
            if let Some(datagram) = self.0.state.lock().incoming_datagrams.pop_front() {
                return Some(datagram);
            }
            self.0.datagram_notify.notified().await;
        }
    }
}

impl Endpoint {
    pub(super) fn deliver_datagram(&self, datagram: Datagram) {
        let mut state = self.state.lock();
        state.classify_datagram(&datagram.payload);
        state.incoming_datagrams.push_back(datagram);
        self.datagram_notify.notify_waiters();
    }
}

impl EndpointState {
    /// Returns the traffic class of `payload`. A request names it, and a reply names its request.
    fn classify_datagram(&mut self, payload: &[u8]) -> usize {
        match payload.split_first_chunk() {
            Some((exchange_id, [_, _, _, _, 0, code, ..])) => {
                let class = usize::from(*code).min(TRANSPORT_CLASS);
                self.recent_exchanges
                    .truncate(MAX_RECENT_EXCHANGE_COUNT - 1);
                self.recent_exchanges.push_front((*exchange_id, class));
                class
            }
            Some((exchange_id, _)) => self
                .recent_exchanges
                .iter()
                .find(|(id, _)| id == exchange_id)
                .map_or(TRANSPORT_CLASS, |(_, class)| *class),
            None => TRANSPORT_CLASS,
        }
    }
}
