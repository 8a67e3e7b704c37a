//! The [`Transport`] on real sockets: QUIC and datagrams above one [`Router`](crate::Router).

mod cipher;
mod congestion;
mod connection;
mod delay_limit;
mod driver;
mod endpoint;
mod interface_monitor;
mod quic_socket;
mod readiness;
mod receive_window;
mod relay_server;
mod send_buffer;
mod source_addresses;
mod tcp;
mod tcp_bundle;
mod tcp_setup;
#[cfg(test)]
mod tests;
mod tls;
mod udp;

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::{PeerId, SecretKey};
use noq::{Endpoint, PathId, VarInt};
use tokio::sync::{Mutex, mpsc};
use tokio::time::timeout;

pub use self::cipher::PeerCipher;
use self::connection::{OverheadMeter, QuicConnection};
use self::driver::{RouterDriver, Sockets};
use self::endpoint::{accept_connections, create_endpoint};
use self::quic_socket::{QuicSocket, get_virtual_address};
use self::receive_window::WindowBudget;
pub use self::relay_server::{RelayOptions, RelayServer};
use self::send_buffer::SendBudget;
use self::tls::get_remote_id;
use crate::{
    Connection, Datagram, DatagramSocket, ForwardingLimits, Link, NetError, NetworkOptions,
    NetworkSecret, PeerAddress, Reachability, RelayUrl, RetryBudget, Route, Traffic, Transmit,
    Transport,
};

const ACCEPT_QUEUE_LENGTH: usize = 64;
/// How long a close waits for remote peers to confirm it.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(300);
/// Allows for the remote side's processing of a handshake.
const CONFIRMATION_MARGIN: Duration = Duration::from_millis(25);
/// TLS needs a name, which is neither sent nor checked.
const SERVER_NAME: &str = "lumen.invalid";

/// The configuration of a transport on real sockets.
#[derive(Clone, Debug)]
pub struct SocketOptions {
    /// The key that authenticates this endpoint.
    pub peer_key: SecretKey,
    /// The UDP and TCP address to bind. Port 0 picks a free port.
    pub listen_address: SocketAddr,
    /// An address at which the same port is reachable. It is advertised like a local one, and so
    /// before any peer has observed it.
    pub public_ip: Option<IpAddr>,
    /// Relay URLs as printed by [`RelayServer::url`]. An invalid one is an error.
    pub relay_urls: Vec<String>,
    /// The network's limits, which scale down forwarding and the flow-control window of each stream.
    pub limits: NetworkOptions,
    /// The previous run was [`Reachability::TcpOnly`], so TCP is tried without a delay.
    pub expects_blocked_udp: bool,
}

/// Binds an endpoint that contacts only the peers and relays that it is given. Its tasks run on
/// the current tokio runtime until the transport is closed or dropped.
pub async fn bind_socket_transport(options: SocketOptions) -> Result<Arc<dyn Transport>, NetError> {
    let relay_urls = options.relay_urls.iter().map(|text| text.parse());
    let relay_urls = relay_urls.collect::<Result<Vec<RelayUrl>, _>>()?;
    let sockets = Sockets::bind(options.listen_address, options.public_ip).await;
    let sockets = sockets.map_err(|error| NetError::Setup(error.to_string()))?;
    if let Err(error) = &sockets.listener {
        tracing::warn!(port = sockets.get_port(), %error, "cannot bind the TCP port: peers without UDP will reach this one through others");
    }
    let limits = ForwardingLimits::from(&options.limits);
    let (driver, receivers) = RouterDriver::start(sockets, &options.peer_key, limits, false);
    let datagram_socket = Arc::new(RoutedSocket {
        driver: driver.clone(),
        datagrams: receivers.datagrams.into(),
    });
    driver.with_router(|router, now| {
        (relay_urls.into_iter()).for_each(|url| router.add_relay(now, url, true));
        if options.expects_blocked_udp {
            router.expect_blocked_udp();
        }
        driver.publish_address(router);
    });
    let quic_socket = QuicSocket {
        driver: driver.clone(),
        segments: receivers.quic_segments,
    };
    let endpoint = create_endpoint(&options, quic_socket).map_err(|error| {
        driver.stop_tasks();
        NetError::Setup(error.to_string())
    })?;
    let (incoming_sender, incoming) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
    driver.spawn_task(accept_connections(
        endpoint.clone(),
        driver.clone(),
        incoming_sender,
    ));
    Ok(Arc::new(SocketTransport {
        driver,
        endpoint,
        datagram_socket,
        dialed_windows: WindowBudget::default(),
        accepted_windows: WindowBudget::default(),
        send_budget: SendBudget::default(),
        incoming: incoming.into(),
    }))
}

struct SocketTransport {
    driver: Arc<RouterDriver>,
    endpoint: Endpoint,
    datagram_socket: Arc<RoutedSocket>,
    /// Separate from `accepted_windows`, so that incoming connections cannot slow a catch-up.
    dialed_windows: WindowBudget,
    accepted_windows: WindowBudget,
    send_budget: SendBudget,
    incoming: Mutex<mpsc::Receiver<(PeerId, noq::Connection)>>,
}

impl Drop for SocketTransport {
    fn drop(&mut self) {
        self.driver.stop_tasks();
    }
}

#[async_trait]
impl Transport for SocketTransport {
    fn get_local_address(&self) -> PeerAddress {
        self.driver.local_address.borrow().clone()
    }

    async fn wait_for_address_change(&self, known_address: &PeerAddress) {
        let mut addresses = self.driver.local_address.subscribe();
        (addresses.wait_for(|address| address != known_address).await).ok();
    }

    fn get_reachability(&self) -> Reachability {
        self.driver
            .with_router(|router, _| router.get_reachability())
    }

    fn is_forwarded(&self, peer_id: PeerId) -> bool {
        (self.driver).with_router(|router, now| router.is_forwarded(now, peer_id))
    }

    fn offer_introducers(&self, candidates: &[PeerAddress]) {
        (self.driver).with_router(|router, now| router.offer_introducers(now, candidates));
    }

    fn list_incompatible_members(&self) -> Vec<(PeerId, u8)> {
        (self.driver).with_router(|router, _| router.list_incompatible_members())
    }

    async fn connect(&self, address: &PeerAddress) -> Result<Arc<dyn Connection>, NetError> {
        let peer_id = address.peer_id;
        let overhead = OverheadMeter::new(&self.driver, peer_id);
        let describe_failure =
            |error: &dyn std::fmt::Display| NetError::Unreachable(error.to_string());
        if !self
            .driver
            .with_router(|router, now| router.prepare_dial(now, address))
        {
            return Err(describe_failure(&"its address names no route"));
        }
        let connecting = self
            .endpoint
            .connect(get_virtual_address(peer_id), SERVER_NAME);
        let connecting = connecting.map_err(|_| NetError::Closed)?;
        let quic = connecting.await.map_err(|error| describe_failure(&error))?;
        if get_remote_id(&quic) != Some(peer_id) {
            return Err(describe_failure(&"the remote side has another key"));
        }
        let confirmation = confirm_handshake(self.driver.clone(), quic.clone(), peer_id);
        self.driver.spawn_task(confirmation);
        Ok(QuicConnection::new(
            overhead,
            quic,
            &self.dialed_windows,
            &self.send_budget,
        ))
    }

    async fn accept(&self) -> Option<Arc<dyn Connection>> {
        let (peer_id, quic) = self.incoming.lock().await.recv().await?;
        Some(QuicConnection::new(
            OverheadMeter::new(&self.driver, peer_id),
            quic,
            &self.accepted_windows,
            &self.send_budget,
        ))
    }

    fn get_datagram_socket(&self) -> Arc<dyn DatagramSocket> {
        self.datagram_socket.clone()
    }

    fn get_traffic(&self) -> Traffic {
        self.driver.get_traffic()
    }

    async fn add_relays(&self, relay_urls: &[String]) {
        self.driver.with_router(|router, now| {
            for url in relay_urls.iter().filter_map(|text| text.parse().ok()) {
                router.add_relay(now, url, false);
            }
        });
    }

    async fn rebind(&self) {
        if !self.driver.is_paused() {
            self.driver.handle_network_change();
        }
    }

    fn set_paused(&self, is_paused: bool) {
        self.driver.set_paused(is_paused);
    }

    async fn close(&self) {
        self.endpoint.close(VarInt::from_u32(0), b"");
        timeout(CLOSE_TIMEOUT, self.endpoint.wait_idle()).await.ok();
        self.driver.close().await;
    }
}

/// Sends the end of a handshake and the first requests again if the answer is late. The remote side
/// discards requests that it cannot decrypt yet, and QUIC repeats those only after 9 round trips.
async fn confirm_handshake(driver: Arc<RouterDriver>, quic: noq::Connection, peer_id: PeerId) {
    let delay = quic.rtt(PathId::ZERO).unwrap_or_default() * 5 / 4 + CONFIRMATION_MARGIN;
    let is_late = timeout(delay, quic.handshake_confirmed()).await.is_err();
    let packets = driver.with_router(|router, _| router.finish_dial(peer_id));
    for packet in packets.iter().filter(|_| is_late) {
        let destination =
            driver.with_router(|router, now| router.send_quic(now, peer_id, [&packet[..]]));
        if let Some(address) = destination {
            driver.send_transmit(Transmit {
                link: Link::Udp(address),
                packet: packet.clone(),
            });
        }
    }
}

struct RoutedSocket {
    driver: Arc<RouterDriver>,
    datagrams: parking_lot::Mutex<mpsc::Receiver<Datagram>>,
}

#[async_trait]
impl DatagramSocket for RoutedSocket {
    fn generate_random_key(&self) -> [u8; 32] {
        rand::random()
    }

    fn set_network_secret(&self, secret: NetworkSecret) {
        (self.driver).with_router(|router, _| router.set_network_secret(secret));
    }

    fn get_retry_budget(&self) -> Arc<RetryBudget> {
        (self.driver).with_router(|router, _| router.get_retry_budget())
    }

    fn send_request(&self, address: &PeerAddress, attempt: u32, payload: &[u8]) -> u64 {
        (self.driver).with_router(|router, now| router.send_request(now, address, attempt, payload))
    }

    fn send_notification(&self, address: &PeerAddress, payload: &[u8]) {
        (self.driver).with_router(|router, now| router.send_notification(now, address, payload));
    }

    fn send_reply(&self, remote_id: PeerId, route: Route, payload: &[u8]) {
        (self.driver).with_router(|router, now| router.send_reply(now, remote_id, route, payload));
    }

    async fn receive_datagram(&self) -> Option<Datagram> {
        poll_fn(|context| self.datagrams.lock().poll_recv(context)).await
    }
}
