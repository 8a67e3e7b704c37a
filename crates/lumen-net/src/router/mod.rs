//! The layer beneath QUIC and exchanges, which delivers packets to a peer ID across NAT. No I/O.
//!
//! The protocol is specified in `docs/protocol/reachability.md`.

mod first_contact;
mod forwarding;
mod introducers;
mod links;
mod packet;
mod reachability;
mod relay_url;
mod relays;
mod routes;
mod table;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use self::first_contact::FirstContact;
pub use self::forwarding::ForwardingLimits;
use self::forwarding::{Forwarder, compute_forward_proof};
use self::introducers::Introducers;
pub(crate) use self::links::AMPLIFICATION_FACTOR;
pub use self::links::Link;
use self::links::Links;
pub use self::packet::{
    Cipher, CipherContext, MAX_DATAGRAM_BYTES, MAX_PACKET_BYTES, Nonce, NullCipher, ShortId,
    WIRE_VERSION,
};
use self::packet::{
    FORWARDED_OVERHEAD_BYTES, Frame, HEADER_BYTES, Header, MAX_FRAMES_BYTES, Packet, Token,
    are_tokens_equal, decode_frames, encode_forward,
};
use self::reachability::Measurement;
#[cfg(feature = "sockets")]
pub(crate) use self::relay_url::ED25519_SPKI_PREFIX;
pub use self::relay_url::RelayUrl;
use self::relays::Relays;
use self::routes::Peer;
pub use self::routes::Route;
use self::table::Table;
use crate::{Datagram, NetworkSecret, PeerAddress, Reachability};

/// After this long without an answer, another route or peer is tried in addition.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(400);
/// How long [`Router::get_incompatible_version`] reports a packet.
const VERSION_REPORT_LIFETIME: Duration = Duration::from_secs(600);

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
    started_at: Instant,
    links: Links,
    peers: Table<ShortId, Peer>,
    first_contact: FirstContact,
    measurement: Measurement,
    introducers: Introducers,
    relays: Relays,
    forwarder: Forwarder,
    incompatible_version: Option<(u8, Instant)>,
    transmits: VecDeque<Transmit>,
    /// The bytes of all transmits, and of the second hops of the forwarded ones.
    caused_bytes: u64,
}

impl Router {
    /// Creates a router that knows no peer.
    pub fn new(now: Instant, options: RouterOptions) -> Self {
        let mut measurement = Measurement::default();
        measurement.local_addresses = options.local_addresses;
        Self {
            local_id: options.peer_id,
            cipher: options.cipher,
            secret: None,
            is_relay: options.is_relay,
            random: blake3::Hasher::new_keyed(&options.seed).finalize_xof(),
            token_key: blake3::derive_key("lumen ping token key v1", &options.seed),
            started_at: now,
            links: Links::new(),
            peers: Table::new(),
            first_contact: FirstContact::default(),
            measurement,
            introducers: Introducers::default(),
            relays: Relays::default(),
            forwarder: Forwarder::new(now, options.forwarding_limits),
            incompatible_version: None,
            transmits: VecDeque::new(),
            caused_bytes: 0,
        }
    }

    /// Admits the holders of `secret`.
    pub fn set_network_secret(&mut self, secret: NetworkSecret) {
        self.secret = Some(secret);
    }

    /// The address to advertise.
    pub fn get_local_address(&self) -> PeerAddress {
        // Until the first check, most peers whose address is not translated turn out to be public.
        let introducers = match self.links.is_udp_blocked() || self.measurement.is_behind_nat() {
            true => self.list_introducers(),
            false => Vec::new(),
        };
        PeerAddress {
            peer_id: self.local_id,
            socket_addresses: self.measurement.list_addresses(),
            relay_urls: self.relays.list_advertised_urls(&introducers),
            is_public: self.is_public(),
            introducers,
        }
    }

    /// The result of the latest measurement.
    pub fn get_reachability(&self) -> Reachability {
        match self.measurement.is_public {
            _ if self.links.is_udp_blocked() => Reachability::TcpOnly,
            Some(true) => Reachability::Public,
            _ if self.measurement.is_behind_nat() => Reachability::BehindNat,
            _ => Reachability::Unknown,
        }
    }

    fn is_public(&self) -> bool {
        self.get_reachability() == Reachability::Public
    }

    /// See [`Transport::get_incompatible_version`](crate::Transport::get_incompatible_version).
    pub fn get_incompatible_version(&self, now: Instant) -> Option<u8> {
        let (version, received_at) = self.incompatible_version?;
        (now - received_at < VERSION_REPORT_LIFETIME).then_some(version)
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
        self.links.suspect_udp();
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
            self.first_contact.get_next_timeout(),
            self.measurement.next_request_at,
            self.introducers.next_maintenance_at,
            self.relays.get_next_timeout(),
        ];
        times.into_iter().flatten().min()
    }

    /// Performs the work that is due.
    pub fn handle_timeout(&mut self, now: Instant) {
        let is_due = |time: Option<Instant>| time.is_some_and(|time| now >= time);
        self.send_fallback_packets(now);
        if is_due(self.first_contact.get_next_timeout()) {
            self.end_exemption(now);
        }
        if is_due(self.measurement.next_request_at) {
            self.continue_check(now);
        }
        if is_due(self.introducers.next_maintenance_at) {
            self.maintain_introducers(now);
        }
        self.query_relays(now);
    }

    /// Handles a packet from `link`. `None` if it is malformed or its sender is not admitted, and
    /// then nothing is sent or stored.
    pub fn handle_packet<'a>(
        &mut self,
        now: Instant,
        link: Link,
        bytes: &'a [u8],
    ) -> Option<Received<'a>> {
        if bytes.len() > MAX_PACKET_BYTES {
            return None;
        }
        let was_udp_blocked = self.links.is_udp_blocked();
        let arrival = (Route::Direct(link), bytes.len());
        let received = match Packet::decode(bytes)? {
            Packet::Quic => self.handle_quic(now, arrival, self.links.get_peer_id(link)?, bytes),
            Packet::Sealed { .. } => self.handle_sealed(now, arrival, bytes),
            Packet::Forwarded { sender, inner } => {
                let forwarder_id = self.links.get_peer_id(link)?;
                let arrival = (Route::Forwarded { forwarder_id, link }, bytes.len());
                match Packet::decode(inner)? {
                    Packet::Quic => {
                        self.handle_quic(now, arrival, self.peers.get(&sender)?.peer_id(), inner)
                    }
                    _ => self.handle_sealed(now, arrival, inner),
                }
            }
            Packet::Forward {
                target,
                proof,
                inner,
            } => (self.forward_packet(now, (link, bytes.len()), (target, proof), inner))
                .map(|()| Received::Control),
            Packet::RelayQuery { proof } => {
                (self.answer_relay_query(link, proof)).map(|()| Received::Control)
            }
            Packet::RelayIdentity { peer_id } => {
                (self.handle_relay_identity(now, link, peer_id)).map(|()| Received::Control)
            }
        };
        if self.links.is_udp_blocked() != was_udp_blocked {
            self.peers
                .values_mut()
                .for_each(|peer| peer.reset_route_if(|route| route.link() != link));
            self.restart_registrations(now);
        }
        received
    }

    /// Whether this endpoint and `peer_id` belong to one network, which a relay does not.
    fn is_member(&self, peer_id: PeerId) -> bool {
        !self.is_relay && self.relays.get_secret(peer_id).is_none()
    }

    fn get_secret(&self, peer_id: PeerId) -> Option<NetworkSecret> {
        self.relays.get_secret(peer_id).or(self.secret)
    }

    fn record_link_arrival(&mut self, now: Instant, link: Link, peer_id: PeerId, bytes: usize) {
        self.links.insert_link(now, link, peer_id, bytes);
        self.links.record_activity(now, link);
        self.first_contact.record_arrival(now);
    }

    fn handle_quic<'a>(
        &mut self,
        now: Instant,
        (route, byte_count): (Route, usize),
        sender_id: PeerId,
        packet: &'a [u8],
    ) -> Option<Received<'a>> {
        self.is_member(sender_id).then_some(())?;
        self.record_link_arrival(now, route.link(), route.get_hop_id(sender_id), byte_count);
        self.record_arrival(now, sender_id, route);
        let peer = self.get_peer(now, sender_id);
        let forwarding_bytes = route.count_wire_bytes(packet.len()) - packet.len() as u64;
        peer.quic_overhead.bytes_received +=
            forwarding_bytes + peer.traversal_bytes.take().unwrap_or(0);
        Some(Received::Quic { sender_id, packet })
    }

    fn handle_sealed(
        &mut self,
        now: Instant,
        (route, byte_count): (Route, usize),
        bytes: &[u8],
    ) -> Option<Received<'static>> {
        let Packet::Sealed { header, ciphertext } = Packet::decode(bytes)? else {
            return None;
        };
        let (sender_id, secret) = (header.sender_id, self.get_secret(header.sender_id)?);
        let expected_proof = header.compute_proof(&secret, self.local_id);
        if !are_tokens_equal(header.proof, expected_proof) || sender_id == self.local_id {
            return None;
        }
        if header.version != WIRE_VERSION {
            self.handle_incompatible_packet(now, route, header, ciphertext);
            return Some(Received::Control);
        }
        let context = CipherContext {
            remote_id: sender_id,
            secret,
            nonce: header.nonce,
            header: &bytes[..HEADER_BYTES],
        };
        let mut plaintext = ciphertext.to_vec();
        self.cipher.open(&context, &mut plaintext)?;
        let frames = decode_frames(&plaintext);
        if let [
            Frame::DialBack {
                token,
                socket_address,
            },
            ..,
        ] = frames[..]
        {
            // Its source only sends, so it is no route.
            self.measurement
                .handle_dial_back(now, token, socket_address);
            return Some(Received::Control);
        }
        self.record_link_arrival(now, route.link(), route.get_hop_id(sender_id), byte_count);
        let initial_bytes = self.caused_bytes;
        let payload = self.handle_frames(now, sender_id, route, &frames);
        let wire_bytes = route.count_wire_bytes(bytes.len()) + self.caused_bytes - initial_bytes;
        let traversal_bytes = &mut self.get_peer(now, sender_id).traversal_bytes;
        let Some(payload) = payload else {
            *traversal_bytes = traversal_bytes.map(|total| total + wire_bytes);
            return Some(Received::Control);
        };
        Some(Received::Datagram(Datagram {
            remote_id: sender_id,
            route,
            payload: payload.to_vec(),
            wire_bytes: wire_bytes + traversal_bytes.take().unwrap_or(0),
        }))
    }

    /// Tells the own version. A version is reported only with an echo of a recent own token, so
    /// that a replay reports none. The body is a token to echo, empty, or a longer ciphertext.
    fn handle_incompatible_packet(
        &mut self,
        now: Instant,
        route: Route,
        header: Header,
        body: &[u8],
    ) {
        let peer_id = header.sender_id;
        let is_fresh = self.is_recent_token(now, peer_id, route, header.nonce.as_chunks().0[0]);
        if is_fresh
            && self.is_member(peer_id)
            && Some(header.version) >= self.get_incompatible_version(now)
        {
            self.incompatible_version = Some((header.version, now));
        }
        let mut nonce = Nonce::default();
        if body.len() == size_of::<Token>() {
            nonce[..body.len()].copy_from_slice(body);
        }
        if body.len() >= size_of::<Token>()
            && let Some(mut answer) = self.encode_header(peer_id, nonce)
        {
            answer.extend(
                (!is_fresh)
                    .then(|| self.create_token(now, peer_id, route))
                    .iter()
                    .flatten(),
            );
            if let Some(transmit) = self.wrap_packet(peer_id, route, answer) {
                self.queue_transmit(transmit);
            }
        }
    }

    /// Acts on the frames of one packet, of each kind at most once, and returns its datagram.
    fn handle_frames<'a>(
        &mut self,
        now: Instant,
        sender_id: PeerId,
        route: Route,
        frames: &[Frame<'a>],
    ) -> Option<&'a [u8]> {
        let is_member = self.is_member(sender_id);
        let udp_source = match route {
            Route::Direct(Link::Udp(source)) => Some(source),
            _ => None,
        };
        let (mut payload, mut answers, mut kinds) = (None, Vec::new(), Vec::new());
        let mut is_fresh = false;
        for frame in frames {
            let kind = std::mem::discriminant(frame);
            if kinds.contains(&kind) {
                continue;
            }
            kinds.push(kind);
            match (frame, route) {
                (Frame::Datagram(bytes), _) if is_member => payload = Some(*bytes),
                (&Frame::Ping { token }, _) => answers.push(Frame::Pong {
                    token,
                    observed_address: udp_source,
                }),
                (
                    &Frame::Pong {
                        token,
                        observed_address,
                    },
                    Route::Direct(link),
                ) => {
                    is_fresh = self.validate_link(now, sender_id, link, token);
                    if is_fresh && let Some((source, report)) = udp_source.zip(observed_address) {
                        self.handle_observation(now, (sender_id, source), report);
                    }
                }
                (Frame::Punch { socket_addresses }, _)
                    if is_member
                        && !self.links.is_udp_blocked()
                        && self.start_requested_punch(now, sender_id) =>
                {
                    self.punch_holes(now, sender_id, socket_addresses);
                }
                (Frame::Register, Route::Direct(_)) => {
                    let result = self.register_client(now, sender_id);
                    answers.extend(result.map(|is_crowded| Frame::Registered { is_crowded }));
                }
                (&Frame::Registered { is_crowded }, _) if is_fresh => {
                    self.handle_acceptance(now, sender_id, is_crowded);
                }
                (&Frame::RequestDialBack { token }, Route::Direct(Link::Udp(source))) => {
                    self.handle_dial_back_request(now, (sender_id, source), token);
                }
                (
                    &Frame::DelegateDialBack {
                        token,
                        peer_id,
                        socket_address,
                    },
                    _,
                ) if is_member => {
                    self.send_dial_back(peer_id, socket_address, token);
                }
                (
                    &Frame::Introduce {
                        peer_id,
                        socket_address,
                    },
                    _,
                ) if is_member => {
                    self.handle_introduction(now, peer_id, socket_address);
                }
                _ => {}
            }
        }
        if let Some(source) = udp_source
            && !self.first_contact.is_exempt(sender_id)
            && ((!answers.is_empty() && self.start_challenge(now, route.link()))
                || self.start_observation(now, source))
        {
            answers.push(self.create_ping(now, sender_id, route));
        }
        self.record_arrival(now, sender_id, route);
        self.send_frames(now, sender_id, route, Trust::Source, &answers);
        payload
    }

    fn generate_random<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.random.fill(&mut bytes);
        bytes
    }

    fn encode_header(&self, peer_id: PeerId, nonce: Nonce) -> Option<Vec<u8>> {
        let mut header = Header {
            version: WIRE_VERSION,
            sender_id: self.local_id,
            nonce,
            proof: Default::default(),
        };
        header.proof = header.compute_proof(&self.get_secret(peer_id)?, peer_id);
        postcard::to_vec(&header).ok()
    }

    fn seal_frames(&mut self, peer_id: PeerId, mut frames: Vec<u8>) -> Option<Vec<u8>> {
        let nonce = self.generate_random();
        let header = self.encode_header(peer_id, nonce)?;
        let context = CipherContext {
            remote_id: peer_id,
            secret: self.get_secret(peer_id)?,
            nonce,
            header: &header,
        };
        self.cipher.seal(&context, &mut frames)?;
        Some([header, frames].concat())
    }

    /// Sends `frames` in as few packets as hold them.
    fn send_frames(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
        trust: Trust,
        frames: &[Frame],
    ) {
        let mut frames = frames.iter().map(Frame::encode).peekable();
        while let Some(mut bytes) = frames.next() {
            while let Some(next) =
                frames.next_if(|next| bytes.len() + next.len() <= MAX_FRAMES_BYTES)
            {
                bytes.extend(next);
            }
            if let Some(packet) = self.seal_frames(peer_id, bytes) {
                self.send_on_route(now, peer_id, route, trust, packet);
            }
        }
    }

    fn send_on_route(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
        trust: Trust,
        packet: Vec<u8>,
    ) {
        match (self.wrap_packet(peer_id, route, packet), trust) {
            (Some(transmit), Trust::Advertised) => {
                // A forwarder's answers carry no ID of its own.
                if let Route::Forwarded { forwarder_id, link } = route {
                    let fallback_link = Link::TcpOutgoing(link.remote_address());
                    self.links.insert_link(now, link, forwarder_id, 0);
                    self.links.insert_link(now, fallback_link, forwarder_id, 0);
                }
                self.send_to_advertised(now, transmit, self.first_contact.is_exempt(peer_id));
            }
            (Some(transmit), Trust::Source) => self.send_to_source(now, transmit),
            (None, _) => {}
        }
    }

    /// Puts `packet` in the envelope that `route` needs.
    fn wrap_packet(
        &mut self,
        peer_id: PeerId,
        route: Route,
        mut packet: Vec<u8>,
    ) -> Option<Transmit> {
        if let Route::Forwarded { forwarder_id, .. } = route {
            let (secret, target) = (self.get_secret(forwarder_id)?, peer_id.into());
            let proof =
                compute_forward_proof(&secret, [self.local_id, forwarder_id], target, &packet);
            self.caused_bytes += (FORWARDED_OVERHEAD_BYTES + packet.len()) as u64;
            packet = encode_forward(target, proof, &packet);
        }
        let link = route.link();
        Some(Transmit { link, packet })
    }

    fn queue_transmit(&mut self, transmit: Transmit) {
        self.caused_bytes += transmit.packet.len() as u64;
        self.transmits.push_back(transmit);
    }
}
