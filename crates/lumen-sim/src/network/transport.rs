//! The transport interface of an endpoint: its address, dialing and accepting.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{
    Connection, DatagramSocket, NetError, PeerAddress, Reachability, Traffic, Transport,
};
use rand::RngExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::connection::SimulatedConnection;
use super::endpoint::Endpoint;
use super::link::{CLIENT, SERVER, SimulatedLink};
use super::processor::TRANSPORT_CLASS;
use super::routing::QuicPacket;
use crate::executor::RunState;

/// The waits after each unanswered first flight.
const DIAL_RETRY_DELAYS_MS: [u64; 5] = [450, 900, 1800, 3600, 8250];

pub(crate) struct SimulatedTransport(pub Arc<Endpoint>);

#[async_trait]
impl Transport for SimulatedTransport {
    fn get_local_address(&self) -> PeerAddress {
        self.0.router.lock().get_local_address()
    }

    async fn wait_for_address_change(&self, known_address: &PeerAddress) {
        loop {
            let change = self.0.address_notify.notified();
            if self.get_local_address() != *known_address {
                return;
            }
            change.await;
        }
    }

    fn get_reachability(&self) -> Reachability {
        self.0.router.lock().get_reachability()
    }

    fn is_forwarded(&self, peer_id: PeerId) -> bool {
        self.0.router.lock().is_forwarded(Instant::now(), peer_id)
    }

    fn offer_introducers(&self, candidates: &[PeerAddress]) {
        (self.0).update_router(|router, now| router.offer_introducers(now, candidates));
    }

    fn list_incompatible_members(&self) -> Vec<(PeerId, u8)> {
        self.0.router.lock().list_incompatible_members()
    }

    async fn connect(&self, address: &PeerAddress) -> Result<Arc<dyn Connection>, NetError> {
        let client = &self.0;
        client.check_open()?;
        let has_route = address.has_route()
            || client
                .router
                .lock()
                .get_route(Instant::now(), address.peer_id)
                .is_some();
        if !has_route || address.peer_id == client.peer_id {
            return Err(NetError::Unreachable(
                "the address names no remote socket".into(),
            ));
        }
        let (dial_id, (sender, receiver)) = (client.shard.rng.lock().random(), oneshot::channel());
        {
            let dials = &mut client.state.lock().dials;
            dials.retain(|_, sender| !sender.is_closed());
            dials.insert(dial_id, sender);
        }
        client.call_router(TRANSPORT_CLASS, |router, now| {
            router.prepare_dial(now, address)
        });
        let mut answer = pin!(receiver);
        for delay in DIAL_RETRY_DELAYS_MS.map(Duration::from_millis) {
            client.send_quic_packet(address.peer_id, QuicPacket::Initial { dial_id });
            let result = timeout(delay, &mut answer).await;
            client.check_open()?;
            if let Ok(server_address) = result {
                let server = (server_address.ok())
                    .and_then(|server_address| client.network.find_endpoint(server_address))
                    .filter(|server| server.peer_id == address.peer_id)
                    .ok_or(NetError::Closed)?;
                let link = SimulatedLink::establish([client.clone(), server]);
                return Ok(SimulatedConnection::create(link, CLIENT));
            }
        }
        Err(NetError::Unreachable("the handshake timed out".into()))
    }

    async fn accept(&self) -> Option<Arc<dyn Connection>> {
        loop {
            self.0.check_open().ok()?;
            if let Some(link) = self.0.state.lock().incoming_links.pop_front() {
                return Some(SimulatedConnection::create(link, SERVER));
            }
            self.0.accept_notify.notified().await;
        }
    }

    fn get_datagram_socket(&self) -> Arc<dyn DatagramSocket> {
        Arc::new(Self(self.0.clone()))
    }

    fn get_traffic(&self) -> Traffic {
        self.0.state.lock().traffic
    }

    async fn add_relays(&self, _relay_urls: &[String]) {}

    async fn rebind(&self) {
        self.0.handle_network_change();
    }

    fn set_paused(&self, is_paused: bool) {
        let was_paused = std::mem::replace(&mut self.0.state.lock().is_paused, is_paused);
        if was_paused && !is_paused {
            self.0.handle_network_change();
        }
    }

    async fn close(&self) {
        for (link, side) in self.0.get_links() {
            link.close(side);
        }
        self.0.set_run_state(RunState::Killed);
    }
}
