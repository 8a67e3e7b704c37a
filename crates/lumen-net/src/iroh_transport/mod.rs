//! The [`Transport`] over iroh's QUIC endpoint, and the relay server.

mod congestion;
mod connection;
mod datagram_socket;
mod delay_limit;
mod endpoint;
mod receive_window;
mod relay_address;
mod relay_server;
mod relay_table;
mod send_buffer;
mod supervisor;
mod tls;
mod version;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use iroh::endpoint::{ConnectError, ConnectOptions, QuicTransportConfig};
use iroh::{Endpoint, EndpointAddr, EndpointId, TransportAddr};
use lumen_core::SecretKey;
use tokio::sync::{Mutex, Notify, mpsc, watch};

use self::connection::IrohConnection;
use self::datagram_socket::UdpDatagramSocket;
pub use self::datagram_socket::toggle_datagram_port;
use self::endpoint::{bind_endpoint, create_direct_dial_config, read_traffic};
use self::receive_window::WindowBudget;
pub use self::relay_server::{RelayOptions, RelayServer};
use self::relay_table::RelayTable;
use self::send_buffer::SendBudget;
use self::supervisor::Supervisor;
use self::version::{ALPN, VersionChecker};
use crate::{Connection, DatagramSocket, NetError, PeerAddress, Traffic, Transport};

/// How often port 0 picks another port because the matching datagram port is in use.
const MAX_BIND_RETRIES: usize = 16;
const ACCEPT_QUEUE_LENGTH: usize = 64;
/// The bound on the socket addresses that a peer advertises or that one dial contacts.
const MAX_SOCKET_ADDRESSES: usize = 8;
/// A dial starts with the peer's home relay, and adds others after [`RELAY_FALLBACK_DELAY`].
const MAX_RELAYS_PER_DIAL: usize = 8;
const RELAY_FALLBACK_DELAY: Duration = Duration::from_millis(1500);

/// The configuration of an iroh transport.
#[derive(Clone, Debug)]
pub struct IrohOptions {
    /// The key that authenticates this endpoint.
    pub peer_key: SecretKey,
    /// The UDP address to bind. Port 0 picks a free port.
    pub listen_address: SocketAddr,
    /// Relay URLs as printed by [`RelayServer::url`]. An invalid one is an error.
    pub relay_urls: Vec<String>,
    /// The network's download limit, which scales down the flow-control window of each stream.
    pub download_bytes_per_second: Option<u64>,
}

/// Binds an endpoint that contacts only the peers and relays that it is given. Its tasks run on
/// the current tokio runtime until the transport is closed or dropped.
pub async fn bind_iroh_transport(mut options: IrohOptions) -> Result<Arc<dyn Transport>, NetError> {
    let relays = Arc::new(RelayTable::new(&options.relay_urls)?);
    let (endpoint, datagram_socket) = bind_sockets(&options, &relays).await?;
    if let Some(bound_address) = endpoint.bound_sockets().first() {
        options.listen_address.set_port(bound_address.port());
    }
    let (binding_sender, binding) = watch::channel(Binding {
        endpoint: Some(endpoint.clone()),
        earlier_traffic: Traffic::default(),
    });
    let (mode, mode_receiver) = watch::channel(Mode::Running);
    let (incoming_sender, incoming) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
    let transport = IrohTransport {
        last_address: describe_address(&endpoint, &relays).into(),
        direct_dial_config: create_direct_dial_config(&options),
        datagram_socket: Arc::new(datagram_socket),
        dialed_windows: WindowBudget::default(),
        accepted_windows: WindowBudget::default(),
        send_budget: SendBudget::default(),
        binding,
        mode,
        relays: relays.clone(),
        rebind_request: Arc::default(),
        version_checker: Arc::default(),
        incoming: incoming.into(),
    };
    let supervisor = Supervisor {
        options,
        binding: binding_sender,
        mode: mode_receiver,
        relays,
        rebind_request: transport.rebind_request.clone(),
        version_checker: transport.version_checker.clone(),
        incoming: incoming_sender,
    };
    tokio::spawn(supervisor.run_endpoints(endpoint));
    Ok(Arc::new(transport))
}

/// Binds the listen port and its datagram port.
async fn bind_sockets(
    options: &IrohOptions,
    relays: &Arc<RelayTable>,
) -> Result<(Endpoint, UdpDatagramSocket), NetError> {
    let mut retries = 0..MAX_BIND_RETRIES;
    loop {
        let endpoint = bind_endpoint(options, relays).await?;
        let bound_address = endpoint.bound_sockets().first().copied();
        let mut address = toggle_datagram_port(bound_address.unwrap_or(options.listen_address));
        let result = match UdpDatagramSocket::bind(address, &options.peer_key) {
            Err(_) if options.listen_address.port() == 0 && retries.next().is_some() => {
                endpoint.close().await;
                continue;
            }
            Err(error) => {
                tracing::warn!(%address, %error, "cannot bind the datagram port: first requests of other peers will be slower");
                address.set_port(0);
                UdpDatagramSocket::bind(address, &options.peer_key)
            }
            result => result,
        };
        let socket = result.map_err(|error| NetError::Setup(error.to_string()))?;
        return Ok((endpoint, socket));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Running,
    Paused,
    Closed,
}

struct Binding {
    /// `None` while the endpoint is being replaced, and after closing.
    endpoint: Option<Endpoint>,
    /// The traffic of replaced endpoints.
    earlier_traffic: Traffic,
}

impl Binding {
    fn get_traffic(&self) -> Traffic {
        let current = self.endpoint.as_ref().map(read_traffic).unwrap_or_default();
        self.earlier_traffic + current
    }
}

struct IrohTransport {
    datagram_socket: Arc<UdpDatagramSocket>,
    direct_dial_config: QuicTransportConfig,
    /// Separate from `accepted_windows`, so that incoming connections cannot slow a catch-up.
    dialed_windows: WindowBudget,
    accepted_windows: WindowBudget,
    send_budget: SendBudget,
    binding: watch::Receiver<Binding>,
    last_address: parking_lot::Mutex<PeerAddress>,
    mode: watch::Sender<Mode>,
    relays: Arc<RelayTable>,
    rebind_request: Arc<Notify>,
    version_checker: Arc<VersionChecker>,
    incoming: Mutex<mpsc::Receiver<iroh::endpoint::Connection>>,
}

impl IrohTransport {
    async fn wait_for_endpoint(&self) -> Result<Endpoint, NetError> {
        let mut receiver = self.binding.clone();
        let binding = receiver
            .wait_for(|binding| binding.endpoint.is_some())
            .await;
        binding
            .ok()
            .and_then(|binding| binding.endpoint.clone())
            .ok_or(NetError::Closed)
    }
}

#[async_trait]
impl Transport for IrohTransport {
    fn get_local_address(&self) -> PeerAddress {
        let mut address = self.last_address.lock();
        if let Some(endpoint) = &self.binding.borrow().endpoint {
            *address = describe_address(endpoint, &self.relays);
        }
        address.clone()
    }

    async fn connect(&self, address: &PeerAddress) -> Result<Arc<dyn Connection>, NetError> {
        let endpoint_id = EndpointId::from_bytes(&address.peer_id.0).map_err(|_| {
            NetError::Unreachable(format!("peer ID {} is not a public key", address.peer_id))
        })?;
        let endpoint = self.wait_for_endpoint().await?;
        // iroh takes a relay's access token from the relay map.
        self.relays
            .learn_relays(address.relay_urls.iter().take(MAX_RELAYS_PER_DIAL));
        self.relays.update_endpoint(&endpoint).await;
        let relay_urls = self.relays.rank_relays(&address.relay_urls);
        let dial_through = async |relay_count: usize| {
            let socket_addresses = address.socket_addresses.iter().take(MAX_SOCKET_ADDRESSES);
            let relay_urls = relay_urls.iter().take(relay_count).cloned();
            let destinations = socket_addresses
                .copied()
                .map(TransportAddr::Ip)
                .chain(relay_urls.map(TransportAddr::Relay));
            let destination = EndpointAddr::from_parts(endpoint_id, destinations);
            let mut options = ConnectOptions::new();
            if destination.relay_urls().next().is_none() {
                options = options.with_transport_config(self.direct_dial_config.clone());
            }
            let connecting = endpoint
                .connect_with_opts(destination, ALPN.as_bytes(), options)
                .await?;
            Ok::<_, ConnectError>(connecting.await?)
        };
        // A peer that changed relays may have had no way to announce that.
        let fallback_dial = async {
            tokio::time::sleep(RELAY_FALLBACK_DELAY).await;
            dial_through(MAX_RELAYS_PER_DIAL).await
        };
        let dial = async {
            tokio::select! {
                result = dial_through(1) => result,
                result = fallback_dial, if relay_urls.len() > 1 => result,
            }
        };
        match endpoint.closed().run_until(dial).await {
            Some(Ok(connection)) => Ok(IrohConnection::new(
                connection,
                &self.dialed_windows,
                &self.send_budget,
            )),
            Some(Err(error)) => {
                if let ConnectError::Connecting { source, .. } = &error {
                    self.version_checker.check_handshake_error(source)?;
                }
                Err(NetError::Unreachable(format!("{error:#}")))
            }
            None => Err(NetError::Closed),
        }
    }

    async fn accept(&self) -> Option<Arc<dyn Connection>> {
        let connection = self.incoming.lock().await.recv().await?;
        Some(IrohConnection::new(
            connection,
            &self.accepted_windows,
            &self.send_budget,
        ))
    }

    fn get_datagram_socket(&self) -> Arc<dyn DatagramSocket> {
        self.datagram_socket.clone()
    }

    fn get_traffic(&self) -> Traffic {
        self.binding.borrow().get_traffic() + self.datagram_socket.get_traffic()
    }

    async fn add_relays(&self, relay_urls: &[String]) {
        self.relays.learn_relays(relay_urls);
        let endpoint = self.binding.borrow().endpoint.clone();
        if let Some(endpoint) = endpoint {
            self.relays.update_endpoint(&endpoint).await;
        }
    }

    async fn rebind(&self) {
        self.rebind_request.notify_one();
    }

    fn set_paused(&self, is_paused: bool) {
        self.mode.send_modify(|mode| {
            if *mode != Mode::Closed {
                *mode = if is_paused {
                    Mode::Paused
                } else {
                    Mode::Running
                };
            }
        });
    }

    async fn close(&self) {
        self.mode.send_replace(Mode::Closed);
        self.mode.closed().await;
        self.datagram_socket.close().await;
    }
}

fn describe_address(endpoint: &Endpoint, relays: &RelayTable) -> PeerAddress {
    let address = endpoint.addr();
    let mut socket_addresses: Vec<SocketAddr> = address.ip_addrs().copied().collect();
    // On a host with many virtual interfaces, truncation must not drop the public address.
    socket_addresses.sort_by_key(
        |address| matches!(address, SocketAddr::V4(address) if address.ip().is_private()),
    );
    socket_addresses.truncate(MAX_SOCKET_ADDRESSES);
    PeerAddress {
        relay_urls: relays.get_advertised_urls(address.relay_urls().next()),
        ..PeerAddress::new(lumen_core::PeerId(*address.id.as_bytes()), socket_addresses)
    }
}
