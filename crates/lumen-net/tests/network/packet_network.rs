//! Routers on an in-memory packet network with latency, loss and NAT.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{
    Datagram, DatagramSocket, ForwardingLimits, Link, NetworkSecret, NullCipher, PeerAddress,
    Received, RetryBudget, Route, Router, RouterOptions, Traffic, Transmit,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

/// The delay of a packet, and of a stream's first byte.
pub const LATENCY: Duration = Duration::from_millis(40);
const MAPPING_TIMEOUT: Duration = Duration::from_secs(30);
const PORT: u16 = 4711;
/// The source port that a gateway gives to a new incoming flow which collides with a stale one.
const REMAPPED_PORT: u16 = 4720;
const DEFAULT_SUBNET: [u8; 3] = [198, 18, 0];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HostKind {
    #[default]
    Public,
    /// Public, with a closed TCP port.
    PublicUdp,
    /// Admits every port of an IP address that it has contacted.
    AddressRestricted,
    /// The same without NAT.
    AddressRestrictedFirewall,
    /// Has no NAT, and admits new flows only from its own /24 subnet.
    SiteFirewall,
    PortRestricted,
    Symmetric,
    /// A symmetric NAT that forwards the listen port.
    SymmetricWithForward,
    TcpOnly,
    /// Has only [`HostOptions::second_ip`].
    WithoutGateway,
}

#[derive(Clone, Copy, Default)]
pub struct HostOptions {
    pub kind: HostKind,
    pub limits: ForwardingLimits,
    pub is_relay: bool,
    /// The first bytes of the public IP address, in place of [`DEFAULT_SUBNET`].
    pub subnet: Option<[u8; 3]>,
    /// The address in a second network without filters, such as a LAN or IPv6.
    pub second_ip: Option<IpAddr>,
}

#[derive(Clone)]
pub struct SentPacket {
    pub sender_id: PeerId,
    pub transmit: Transmit,
}

/// Returns the extra delay of the packet with an index, or `None` to drop it.
type Filter = Box<dyn FnMut(usize, &SentPacket) -> Option<Duration> + Send>;

#[derive(Default)]
pub struct PacketNetwork {
    /// By public IP address.
    hosts: Mutex<BTreeMap<Ipv4Addr, Weak<Host>>>,
    /// By [`HostOptions::second_ip`].
    second_network_hosts: Mutex<BTreeMap<IpAddr, Weak<Host>>>,
    packets: Mutex<Vec<SentPacket>>,
    filter: Mutex<Option<Filter>>,
}

impl PacketNetwork {
    /// Every packet sent so far.
    pub fn list_packets(&self) -> Vec<SentPacket> {
        self.packets.lock().clone()
    }

    pub fn count_bytes(&self) -> usize {
        let packets = self.packets.lock();
        packets.iter().map(|sent| sent.transmit.packet.len()).sum()
    }

    pub fn set_filter(
        &self,
        filter: impl FnMut(usize, &SentPacket) -> Option<Duration> + Send + 'static,
    ) {
        *self.filter.lock() = Some(Box::new(filter));
    }

    fn allocate_ip(&self, host: Weak<Host>, subnet: Option<[u8; 3]>) -> Ipv4Addr {
        let [first, second, third] = subnet.unwrap_or(DEFAULT_SUBNET);
        let mut hosts = self.hosts.lock();
        let ip =
            Ipv4Addr::from(u32::from(Ipv4Addr::new(first, second, third, 1)) + hosts.len() as u32);
        hosts.insert(ip, host);
        ip
    }

    pub fn add_host(self: &Arc<Self>, peer_id: PeerId, options: HostOptions) -> Arc<Host> {
        let host = Arc::new_cyclic(|host| {
            let ip = self.allocate_ip(host.clone(), options.subnet);
            let local_ip = match options.kind {
                HostKind::Public
                | HostKind::PublicUdp
                | HostKind::AddressRestrictedFirewall
                | HostKind::SiteFirewall => ip,
                HostKind::WithoutGateway => Ipv4Addr::LOCALHOST,
                _ => Ipv4Addr::new(192, 168, 1, 2),
            };
            let local_ips = std::iter::once(local_ip.into()).chain(options.second_ip);
            (self.second_network_hosts.lock())
                .extend(options.second_ip.map(|ip| (ip, host.clone())));
            let router_options = RouterOptions {
                peer_id,
                cipher: Box::new(NullCipher),
                seed: blake3::hash(&ip.octets()).into(),
                local_addresses: local_ips.map(|ip| (ip, PORT).into()).collect(),
                forwarding_limits: options.limits,
                is_relay: options.is_relay,
            };
            let (datagram_sender, datagrams) = mpsc::unbounded_channel();
            Host {
                network: self.clone(),
                peer_id,
                second_ip: options.second_ip,
                router: Mutex::new(Router::new(Instant::now(), router_options)),
                gateway: Mutex::new(Gateway::new(options.kind, ip)),
                timer_change: Notify::new(),
                datagram_sender,
                datagrams: datagrams.into(),
                quic_packets: Mutex::default(),
                receive_delay: Mutex::default(),
                traffic: Arc::default(),
            }
        });
        tokio::spawn(host.clone().run_timers());
        host
    }
}

struct Gateway {
    kind: HostKind,
    /// `None` while the host is offline.
    ip: Option<Ipv4Addr>,
    /// For each remote address, the public port and its latest use.
    mappings: BTreeMap<SocketAddr, (u16, Instant)>,
    /// When each outgoing TCP connection is established.
    connections: BTreeMap<SocketAddr, Instant>,
    /// The remote addresses whose UDP flows keep a former IP address, so that their packets are lost.
    stale_flows: BTreeSet<SocketAddr>,
}

impl Gateway {
    fn new(kind: HostKind, ip: Ipv4Addr) -> Self {
        Self {
            kind,
            ip: (kind != HostKind::WithoutGateway).then_some(ip),
            mappings: BTreeMap::new(),
            connections: BTreeMap::new(),
            stale_flows: BTreeSet::new(),
        }
    }

    /// The link by which the receiver sees a packet, and the packet's arrival time.
    fn translate_link(&mut self, link: Link) -> Option<(Link, Instant)> {
        let (ip, now) = (self.ip?, Instant::now());
        let create_address = |port| SocketAddr::from((ip, port));
        let (source, departure) = match link {
            Link::Udp(_) | Link::SecondaryUdp(_) if self.kind == HostKind::TcpOnly => return None,
            Link::Udp(remote) if self.stale_flows.contains(&remote) => return None,
            Link::Udp(remote) => {
                let new_port = match self.kind {
                    HostKind::Symmetric | HostKind::SymmetricWithForward => {
                        10_000 + self.mappings.len() as u16
                    }
                    _ => PORT,
                };
                let mapping = self.mappings.entry(remote).or_insert((new_port, now));
                mapping.1 = now;
                (Link::Udp(create_address(mapping.0)), now)
            }
            Link::SecondaryUdp(_) => (Link::Udp(create_address(PORT + 1)), now),
            Link::TcpOutgoing(remote) => {
                let established_at = *self.connections.entry(remote).or_insert(now + 2 * LATENCY);
                (
                    Link::TcpIncoming(create_address(PORT + 2)),
                    now.max(established_at),
                )
            }
            Link::TcpIncoming(_) => (Link::TcpOutgoing(create_address(PORT)), now),
        };
        Some((source, departure + LATENCY))
    }

    fn admits_packet(&self, source: Link, destination: SocketAddr) -> bool {
        let mut mappings = self.mappings.iter().filter(|(_, (port, used_at))| {
            *port == destination.port() && used_at.elapsed() < MAPPING_TIMEOUT
        });
        let is_in_subnet = matches!((source.remote_address(), destination), (SocketAddr::V4(first), SocketAddr::V4(second)) if first.ip().octets()[..3] == second.ip().octets()[..3]);
        let is_forwarded =
            self.kind == HostKind::SymmetricWithForward && destination.port() == PORT;
        self.ip.map(Into::into) == Some(destination.ip())
            && match (source, self.kind) {
                (Link::TcpOutgoing(remote), _) => self.connections.contains_key(&remote),
                (_, HostKind::SiteFirewall) if is_in_subnet => true,
                _ if is_forwarded => true,
                (Link::TcpIncoming(_), kind) => kind == HostKind::Public,
                (_, HostKind::Public | HostKind::PublicUdp) => destination.port() == PORT,
                (_, HostKind::AddressRestricted | HostKind::AddressRestrictedFirewall) => {
                    mappings.any(|(remote, _)| remote.ip() == source.remote_address().ip())
                }
                _ => mappings.any(|(remote, _)| *remote == source.remote_address()),
            }
    }

    /// Tracks the flow of an admitted packet. Returns the link on which the host sees it.
    fn accept_packet(&mut self, source: Link, destination: SocketAddr) -> Link {
        let Link::Udp(remote) = source else {
            return source;
        };
        if self.kind == HostKind::SymmetricWithForward && destination.port() == PORT {
            self.mappings.insert(remote, (PORT, Instant::now()));
        }
        match self.stale_flows.contains(&remote) {
            true => Link::Udp((remote.ip(), REMAPPED_PORT).into()),
            false => source,
        }
    }
}

pub struct Host {
    network: Arc<PacketNetwork>,
    pub peer_id: PeerId,
    second_ip: Option<IpAddr>,
    router: Mutex<Router>,
    gateway: Mutex<Gateway>,
    timer_change: Notify,
    datagram_sender: mpsc::UnboundedSender<Datagram>,
    datagrams: tokio::sync::Mutex<mpsc::UnboundedReceiver<Datagram>>,
    pub quic_packets: Mutex<Vec<(PeerId, Vec<u8>)>>,
    /// How long each datagram waits before it is delivered.
    pub receive_delay: Mutex<Duration>,
    pub traffic: Arc<Mutex<Traffic>>,
}

impl Host {
    pub fn with_router<T>(&self, call: impl FnOnce(&mut Router, Instant) -> T) -> T {
        let mut router = self.router.lock();
        let timeout = router.poll_timeout();
        let result = call(&mut router, Instant::now());
        while let Some(transmit) = router.poll_transmit() {
            self.send_packet(transmit);
        }
        if router.poll_timeout() != timeout {
            self.timer_change.notify_one();
        }
        result
    }

    pub fn get_address(&self) -> PeerAddress {
        self.router.lock().get_local_address()
    }

    pub fn disconnect(&self) {
        self.gateway.lock().ip = None;
    }

    /// Keeps the address of a public host.
    pub fn close_tcp_port(&self) {
        self.gateway.lock().kind = HostKind::PublicUdp;
    }

    /// Moves the host behind another gateway, without notice to its router. Returns its new address.
    pub fn change_gateway(self: &Arc<Self>, kind: HostKind) -> SocketAddr {
        let ip = self.network.allocate_ip(Arc::downgrade(self), None);
        *self.gateway.lock() = Gateway::new(kind, ip);
        (ip, PORT).into()
    }

    /// Like [`Self::change_gateway`] for a forwarded port, but the router keeps its tracked UDP flows, as Linux does.
    pub fn change_ip_without_flush(self: &Arc<Self>) -> SocketAddr {
        let stale_flows = self.gateway.lock().mappings.keys().copied().collect();
        let address = self.change_gateway(HostKind::Public);
        self.gateway.lock().stale_flows = stale_flows;
        address
    }

    pub fn send_quic(&self, receiver_id: PeerId, packet: &[u8]) {
        // Packet numbers make QUIC packets distinct.
        let mut packet = packet.to_vec();
        *packet.last_chunk_mut().unwrap() = self.network.packets.lock().len().to_le_bytes();
        let destination =
            self.with_router(|router, now| router.send_quic(now, receiver_id, [&packet[..]]));
        if let Some(destination) = destination {
            let link = Link::Udp(destination);
            self.send_packet(Transmit { link, packet });
        }
    }

    pub fn send_packet(&self, transmit: Transmit) {
        assert!(
            transmit.packet.len() <= 1280 - 40 - 8,
            "over the minimum MTU of IPv6"
        );
        if let (Link::Udp(destination), Some(ip)) = (transmit.link, self.second_ip)
            && let Some(receiver) = (self
                .network
                .second_network_hosts
                .lock()
                .get(&destination.ip()))
            .and_then(Weak::upgrade)
        {
            let timer = sleep(LATENCY);
            tokio::spawn(async move {
                timer.await;
                receiver.receive_packet(Link::Udp((ip, PORT).into()), &transmit.packet);
            });
            return;
        }
        let Some((source, arrival)) = self.gateway.lock().translate_link(transmit.link) else {
            return;
        };
        let (mut destination, packet) = (transmit.link.remote_address(), transmit.packet.clone());
        if destination.port() == REMAPPED_PORT {
            destination.set_port(PORT);
        }
        self.traffic.lock().bytes_sent += packet.len() as u64;
        let sent = SentPacket {
            sender_id: self.peer_id,
            transmit,
        };
        let mut history = self.network.packets.lock();
        let delay = match &mut *self.network.filter.lock() {
            Some(filter) => filter(history.len(), &sent),
            None => Some(Duration::ZERO),
        };
        history.push(sent);
        let receiver = match destination {
            SocketAddr::V4(address) => self.network.hosts.lock().get(address.ip()).cloned(),
            SocketAddr::V6(_) => None,
        };
        if let Some((receiver, delay)) = receiver.and_then(|host| host.upgrade()).zip(delay) {
            // Unlike a task, a timer that is created now keeps the order of packets.
            let timer = sleep_until(arrival + delay);
            tokio::spawn(async move {
                timer.await;
                if receiver.gateway.lock().admits_packet(source, destination) {
                    let link = receiver.gateway.lock().accept_packet(source, destination);
                    receiver.receive_packet(link, &packet);
                }
            });
        }
    }

    fn receive_packet(&self, link: Link, packet: &[u8]) {
        self.traffic.lock().bytes_received += packet.len() as u64;
        let reassembled = self.router.lock().reassemble_packet(link, packet);
        let packet = reassembled.as_deref().unwrap_or(packet);
        match self.with_router(|router, now| router.handle_packet(now, link, packet)) {
            Some(Received::Datagram(datagram)) => self.datagram_sender.send(datagram).unwrap(),
            Some(Received::Quic { sender_id, packet }) => {
                self.quic_packets.lock().push((sender_id, packet.to_vec()));
            }
            _ => {}
        }
    }

    async fn run_timers(self: Arc<Self>) {
        loop {
            self.with_router(|router, now| router.handle_timeout(now));
            let deadline = self.router.lock().poll_timeout();
            assert!(deadline.is_none_or(|time| time > Instant::now()));
            let timer = deadline.map_or_else(|| sleep(Duration::from_secs(3600)), sleep_until);
            tokio::select! {
                biased;
                () = timer => {}
                () = self.timer_change.notified() => {}
            }
        }
    }
}

#[async_trait]
impl DatagramSocket for Host {
    fn generate_random_key(&self) -> [u8; 32] {
        rand::random()
    }

    fn set_network_secret(&self, secret: NetworkSecret) {
        self.router.lock().set_network_secret(secret);
    }

    fn get_retry_budget(&self) -> Arc<RetryBudget> {
        self.router.lock().get_retry_budget()
    }

    fn send_request(&self, address: &PeerAddress, attempt: u32, payload: &[u8]) -> u64 {
        self.with_router(|router, now| router.send_request(now, address, attempt, payload))
    }

    fn send_notification(&self, address: &PeerAddress, payload: &[u8]) {
        self.with_router(|router, now| router.send_notification(now, address, payload));
    }

    fn send_reply(&self, remote_id: PeerId, route: Route, payload: &[u8]) {
        self.with_router(|router, now| router.send_reply(now, remote_id, route, payload));
    }

    async fn receive_datagram(&self) -> Option<Datagram> {
        let datagram = self.datagrams.lock().await.recv().await?;
        let due_at = datagram.received_at + *self.receive_delay.lock();
        if due_at > Instant::now() {
            sleep_until(due_at).await;
        }
        Some(datagram)
    }
}
