//! The layer beneath QUIC and exchanges, which delivers packets to a peer ID across NAT. No I/O.
//!
//! The protocol is specified in `docs/protocol/reachability.md`.

mod contacted_ips;
mod dial_backs;
mod direct_replies;
mod distance;
mod first_contact;
mod forwarding;
mod fragments;
mod gateways;
mod introducers;
mod links;
mod packet;
mod quic;
mod reachability;
mod receiving;
mod relay_url;
mod relays;
mod replays;
mod routes;
mod sending;
mod table;
mod tcp_fallback;
mod versions;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use self::contacted_ips::ContactedIps;
use self::first_contact::FirstContact;
use self::forwarding::Forwarder;
pub use self::forwarding::ForwardingLimits;
use self::fragments::Fragmentation;
use self::introducers::Introducers;
pub(crate) use self::links::AMPLIFICATION_FACTOR;
pub use self::links::Link;
use self::links::LinkTable;
pub use self::links::is_local_address;
#[cfg(feature = "sockets")]
pub(crate) use self::packet::is_full_quic_packet;
pub use self::packet::{
    Cipher, CipherContext, MAX_DATAGRAM_BYTES, MAX_PACKET_BYTES, NullCipher, PacketNonce,
    ShortPeerId, WIRE_VERSION,
};
use self::reachability::AddressMeasurement;
#[cfg(feature = "sockets")]
pub(crate) use self::relay_url::ED25519_SPKI_PREFIX;
pub use self::relay_url::RelayUrl;
use self::relays::Relays;
use self::routes::PeerRoutes;
pub use self::routes::Route;
use self::table::LruTable;
use crate::{Datagram, NetworkSecret, PeerAddress, Reachability, RetryBudget};

/// After this long without an answer, another route or peer is tried in addition.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(400);

/// The configuration of a [`Router`].
pub struct RouterOptions {
    /// The public key of `cipher`.
    pub peer_id: PeerId,
    /// Seals packets with the key of `peer_id`.
    pub cipher: Box<dyn Cipher>,
    /// The source of nonces, tokens and choices. It is secret and new for each process.
    pub seed: [u8; 32],
    /// The addresses of the bound socket.
    pub local_addresses: Vec<SocketAddr>,
    /// What this endpoint forwards for others.
    pub forwarding_limits: ForwardingLimits,
    /// A relay only introduces and forwards. Its secret is [`RelayUrl::derive_secret`].
    pub is_relay: bool,
}

/// A packet to send.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// Where it goes.
    pub link: Link,
    /// At most [`MAX_PACKET_BYTES`].
    pub packet: Vec<u8>,
}

/// What an accepted packet holds for the layers above.
#[derive(Debug)]
pub enum Received<'a> {
    /// Nothing: the router has consumed it.
    Control,
    /// A message outside any connection.
    Datagram(Datagram),
    /// A packet of a connection, which QUIC has yet to authenticate.
    Quic {
        /// The peer to which the packet's route belongs.
        sender_id: PeerId,
        /// The packet without the envelope of a forwarder.
        packet: &'a [u8],
    },
}

/// How a destination is known.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    /// From a peer address. Only packets that this peer originates go there.
    Advertised,
    /// As the source of a packet, which may be forged.
    Source,
}

/// Maps peer IDs to routes, measures reachability, maintains introducers and forwards for others.
///
/// After each call that takes `now`, the driver drains [`Self::poll_transmit`] and
/// [`Self::poll_host_lookup`], and calls [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct Router {
    local_id: PeerId,
    cipher: Box<dyn Cipher>,
    /// Until it is set, only packets to and from relays pass.
    secret: Option<NetworkSecret>,
    is_relay: bool,
    random: blake3::OutputReader,
    token_key: [u8; 32],
    nonce_key: [u8; 32],
    sealed_packet_count: u64,
    started_at: Instant,
    links: LinkTable,
    peers: LruTable<ShortPeerId, PeerRoutes>,
    copy_counts: replays::CopyCounts,
    /// When a download was last asked to take another forwarder.
    forwarder_moved_at: Instant,
    first_contact: FirstContact,
    measurement: AddressMeasurement,
    contacted_ips: ContactedIps,
    /// When the dial-backs for other peers are back within their rate.
    dial_backs_until: Instant,
    introducers: Introducers,
    relays: Relays,
    forwarder: Forwarder,
    fragmentation: Fragmentation,
    incompatible_members: versions::IncompatibleMembers,
    retry_budget: Arc<RetryBudget>,
    transmits: VecDeque<Transmit>,
    /// The bytes of all transmits, and of the second hops of the forwarded ones.
    caused_bytes: u64,
}

impl Router {
    /// Creates a router that knows no peer.
    pub fn new(now: Instant, options: RouterOptions) -> Self {
        let mut measurement = AddressMeasurement::default();
        measurement.local_addresses = options.local_addresses;
        Self {
            local_id: options.peer_id,
            cipher: options.cipher,
            secret: None,
            is_relay: options.is_relay,
            random: blake3::Hasher::new_keyed(&options.seed).finalize_xof(),
            token_key: blake3::derive_key("lumen ping token key v1", &options.seed),
            nonce_key: blake3::derive_key("lumen nonce key v1", &options.seed),
            sealed_packet_count: 0,
            started_at: now,
            links: LinkTable::new(),
            peers: LruTable::new(),
            copy_counts: replays::CopyCounts::new(now),
            forwarder_moved_at: now,
            first_contact: FirstContact::default(),
            measurement,
            contacted_ips: ContactedIps::new(now),
            dial_backs_until: now,
            introducers: Introducers::default(),
            relays: Relays::default(),
            forwarder: Forwarder::new(now, options.forwarding_limits),
            fragmentation: Fragmentation::default(),
            incompatible_members: Default::default(),
            retry_budget: Arc::new(RetryBudget::new(now)),
            transmits: VecDeque::new(),
            caused_bytes: 0,
        }
    }

    /// Admits the holders of `secret`.
    pub fn set_network_secret(&mut self, secret: NetworkSecret) {
        self.secret = Some(secret);
    }

    /// The budget that the router's retries share with those of the layers above.
    pub fn get_retry_budget(&self) -> Arc<RetryBudget> {
        self.retry_budget.clone()
    }

    /// Repeats packets over TCP at once, until a datagram arrives. If UDP works, it still wins,
    /// because it needs no handshake.
    pub fn expect_blocked_udp(&mut self) {
        self.links.expects_blocked_udp = true;
    }

    /// The address to advertise.
    pub fn get_local_address(&self) -> PeerAddress {
        // Until the first check, most peers whose address is not translated turn out to be public.
        let introducers = match self.get_reachability() {
            Reachability::BehindNat | Reachability::TcpOnly => self.list_introducers(),
            Reachability::Public | Reachability::Unknown => Vec::new(),
        };
        // Each change is advertised, so the observed address waits for the introducers or the check.
        let socket_addresses = match introducers.is_empty() && self.measurement.is_public.is_none()
        {
            true => self.measurement.list_addresses(None),
            false => self
                .measurement
                .list_addresses(self.measurement.get_observed_address()),
        };
        PeerAddress {
            peer_id: self.local_id,
            socket_addresses,
            relay_urls: self.relays.list_advertised_urls(&introducers),
            is_public: self.is_public(),
            introducers,
        }
    }

    /// The result of the latest measurement.
    pub fn get_reachability(&self) -> Reachability {
        match self.measurement.is_public {
            _ if self.links.is_udp_blocked() => Reachability::TcpOnly,
            Some(true) if self.has_required_introducer() => Reachability::BehindNat,
            Some(true) => Reachability::Public,
            // The port may be open only for UDP. Then this peer may be the network's only possible introducer.
            Some(false)
                if self.measurement.has_udp_dial_back() && !self.has_required_introducer() =>
            {
                Reachability::Public
            }
            _ if self.measurement.is_behind_nat() => Reachability::BehindNat,
            _ => Reachability::Unknown,
        }
    }

    fn is_public(&self) -> bool {
        self.get_reachability() == Reachability::Public
    }

    /// Replaces the addresses of the bound socket. The loss of one counts as a change of network.
    pub fn set_local_addresses(&mut self, now: Instant, addresses: Vec<SocketAddr>) {
        let previous = std::mem::replace(&mut self.measurement.local_addresses, addresses);
        if (previous.iter()).any(|address| !self.measurement.local_addresses.contains(address)) {
            self.handle_network_change(now);
        }
    }

    /// Renews all routes, registrations and measurements, as is needed after a suspend.
    pub fn handle_network_change(&mut self, now: Instant) {
        self.peers
            .values_mut()
            .for_each(|peer| peer.reset_route_if(|_| true));
        self.links.handle_network_change();
        self.measurement.handle_network_change();
        self.restart_registrations(now);
    }

    /// The next packet to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    /// When [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let times = [
            self.links.get_next_timeout(),
            self.links.tcp_fallbacks.get_next_timeout(),
            self.first_contact.get_next_timeout(),
            self.measurement.next_request_at,
            self.introducers.next_maintenance_at,
            self.relays.get_next_timeout(),
            self.incompatible_members.next_check_at,
        ];
        times.into_iter().flatten().min()
    }

    /// Performs the work that is due.
    pub fn handle_timeout(&mut self, now: Instant) {
        let is_due = |time: Option<Instant>| time.is_some_and(|time| now >= time);
        self.send_fallback_packets(now);
        self.send_fallback_pings(now);
        if is_due(self.first_contact.get_next_timeout()) {
            self.end_exemption(now);
        }
        if is_due(self.measurement.next_request_at) {
            self.continue_check(now);
        }
        if is_due(self.introducers.next_maintenance_at) {
            self.maintain_introducers(now);
        }
        if is_due(self.incompatible_members.next_check_at) {
            self.check_incompatible_members(now);
        }
        self.query_relays(now);
    }

    /// Whether this endpoint and `peer_id` belong to one network, which a relay does not.
    fn is_member(&self, peer_id: PeerId) -> bool {
        !self.is_relay && self.relays.get_secret(peer_id).is_none()
    }

    fn get_secret(&self, peer_id: PeerId) -> Option<NetworkSecret> {
        self.relays.get_secret(peer_id).or(self.secret)
    }

    fn generate_random<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.random.fill(&mut bytes);
        bytes
    }
}
