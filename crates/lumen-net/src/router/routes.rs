//! The route to each peer: its selection, hole punching, and the search for another one.

use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::links::is_local_address;
use super::packet::{FORWARD_OVERHEAD_BYTES, FORWARDED_OVERHEAD_BYTES, Frame, ShortId};
use super::{Link, RESPONSE_TIMEOUT, Router, Trust};
use crate::{Introducer, PeerAddress, Traffic};

/// NATs and firewalls keep an idle UDP mapping for 30 s.
const ROUTE_LIFETIME: Duration = Duration::from_secs(25);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// The bound on the socket addresses of one peer that are contacted.
pub(super) const MAX_SOCKET_ADDRESSES: usize = 8;

/// A way to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// The link ends at the peer.
    Direct(Link),
    /// The link ends at a public peer or a relay, which passes packets on.
    Forwarded {
        /// The peer at the end of `link`.
        forwarder_id: PeerId,
        /// The first hop.
        link: Link,
    },
}

impl Route {
    /// The first hop.
    pub fn link(self) -> Link {
        match self {
            Self::Direct(link) | Self::Forwarded { link, .. } => link,
        }
    }

    /// The peer at the end of the first hop of this route to `peer_id`.
    pub(super) fn get_hop_id(self, peer_id: PeerId) -> PeerId {
        match self {
            Self::Direct(_) => peer_id,
            Self::Forwarded { forwarder_id, .. } => forwarder_id,
        }
    }

    /// The UDP payload of a packet of `byte_count` on all hops.
    pub(super) fn count_wire_bytes(self, byte_count: usize) -> u64 {
        match self {
            Self::Direct(_) => byte_count as u64,
            _ => (2 * byte_count + FORWARD_OVERHEAD_BYTES + FORWARDED_OVERHEAD_BYTES) as u64,
        }
    }

    /// Lower is better.
    fn get_cost(self) -> (bool, bool) {
        (!matches!(self, Self::Direct(_)), !self.link().is_udp())
    }

    fn is_direct_udp(self) -> bool {
        matches!(self, Self::Direct(Link::Udp(_)))
    }
}

/// Spaces attempts at doubling intervals.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff {
    pub attempt_count: u32,
    pub next_attempt_at: Option<Instant>,
}

impl Backoff {
    pub fn is_due(self, now: Instant) -> bool {
        self.next_attempt_at.is_none_or(|time| now >= time)
    }

    /// Counts an attempt if one is due.
    pub fn try_start_attempt(&mut self, now: Instant, first_interval: Duration) -> bool {
        let is_due = self.is_due(now);
        if is_due {
            let interval = first_interval.saturating_mul(2u32.saturating_pow(self.attempt_count));
            self.next_attempt_at = Some(now + interval.min(MAX_PROBE_INTERVAL));
            self.attempt_count += 1;
        }
        is_due
    }
}

pub(super) struct Peer {
    /// The latest address that the peer was contacted with. It may hold only the ID.
    address: PeerAddress,
    /// The route in use, and when it last delivered a packet.
    selection: Option<(Route, Instant)>,
    /// A route that will replace the silent `selection` once it is validated. It gets copies meanwhile.
    successor: Option<Route>,
    /// Which of the advertised routes comes first. It is random, which spreads the forwarding load.
    route_offset: u32,
    /// Whether a QUIC packet was sent since the selected route last delivered a packet.
    has_unanswered_packet: bool,
    /// Pings on all routes while QUIC packets stay unanswered. The first attempt only starts the timer.
    probe_backoff: Backoff,
    punch_backoff: Backoff,
    /// When the peer's next request for hole punching is served.
    next_requested_punch_at: Instant,
    /// The bytes of hole punching that are not yet attributed to a datagram; `None` outside one.
    pub traversal_bytes: Option<u64>,
    /// What forwarding and probing have added to the bytes of QUIC packets.
    pub quic_overhead: Traffic,
}

impl Peer {
    pub fn peer_id(&self) -> PeerId {
        self.address.peer_id
    }

    pub fn get_route(&self, now: Instant) -> Option<Route> {
        let (route, received_at) = self.selection?;
        (now - received_at < ROUTE_LIFETIME).then_some(route)
    }

    /// Forgets a route that may have ended with the previous network, unless it is the only one.
    pub fn reset_route_if(&mut self, is_suspect: impl FnOnce(Route) -> bool) {
        (self.selection).take_if(|(route, _)| is_suspect(*route) && self.address.has_route());
        (self.probe_backoff, self.punch_backoff) = Default::default();
    }
}

impl Router {
    pub(super) fn get_peer(&mut self, now: Instant, peer_id: PeerId) -> &mut Peer {
        let route_offset = match self.peers.get(&peer_id.into()) {
            Some(peer) if peer.peer_id() == peer_id => 0,
            _ => {
                self.peers.remove(&peer_id.into());
                u32::from(self.generate_random::<1>()[0])
            }
        };
        self.peers.get_or_insert(now, peer_id.into(), || Peer {
            address: PeerAddress::new(peer_id, Vec::new()),
            selection: None,
            successor: None,
            route_offset,
            has_unanswered_packet: false,
            probe_backoff: Backoff::default(),
            punch_backoff: Backoff::default(),
            next_requested_punch_at: now,
            traversal_bytes: None,
            quic_overhead: Traffic::default(),
        })
    }

    /// The route on which packets to `peer` travel; `None` unless one has recently arrived.
    pub fn get_route(&self, now: Instant, peer: impl Into<ShortId>) -> Option<Route> {
        self.peers.get(&peer.into())?.get_route(now)
    }

    /// The selected route to `peer` and its successor.
    pub(super) fn list_current_routes(
        &self,
        now: Instant,
        peer: ShortId,
    ) -> impl Iterator<Item = Route> + use<> {
        let routes = self
            .peers
            .get(&peer)
            .and_then(|peer| Some([Some(peer.get_route(now)?), peer.successor]));
        routes.into_iter().flatten().flatten()
    }

    /// Records a packet on `route`, which replaces the selected one if that is worse or silent.
    /// Only a validated route does, so a replay from a forged source diverts nothing.
    pub(super) fn record_arrival(&mut self, now: Instant, peer_id: PeerId, route: Route) {
        let is_validated = self.links.is_validated(route.link());
        let peer = self.get_peer(now, peer_id);
        if let Some((selected, received_at)) = peer.selection
            && selected != route
            && now - received_at < ROUTE_LIFETIME
        {
            if route.get_cost() >= selected.get_cost() && now - received_at < RESPONSE_TIMEOUT {
                return;
            }
            if !is_validated {
                peer.successor = (now - received_at >= RESPONSE_TIMEOUT).then_some(route);
                return self.challenge_link(now, route.link());
            }
        }
        if route.is_direct_udp() {
            peer.punch_backoff = Backoff::default();
        }
        (peer.selection, peer.successor) = (Some((route, now)), None);
        (peer.has_unanswered_packet, peer.probe_backoff) = Default::default();
    }

    /// Forgets the routes over a TCP connection that has closed or could not be established.
    pub fn handle_link_closed(&mut self, link: Link) {
        if self.links.remove_link(link).is_some() {
            for peer in self.peers.values_mut() {
                peer.selection.take_if(|(route, _)| route.link() == link);
            }
        }
    }

    fn record_address(&mut self, now: Instant, address: &PeerAddress) {
        if self.get_peer(now, address.peer_id).address != *address && address.has_route() {
            self.get_peer(now, address.peer_id).address = address.clone();
            self.learn_relays(now, address);
            self.offer_introducers(now, std::slice::from_ref(address));
        }
    }

    /// The addresses to which this endpoint may be able to send.
    fn list_usable_addresses(&self, socket_addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let usable = (socket_addresses.iter().take(MAX_SOCKET_ADDRESSES))
            .filter(|address| self.measurement.has_family(**address));
        usable.copied().collect()
    }

    /// The advertised routes of a peer, in groups that one attempt uses together.
    fn list_route_groups(&self, peer: &Peer) -> Vec<Vec<Route>> {
        let address = &peer.address;
        let create_group = |introducer: &Introducer| {
            vec![Route::Forwarded {
                forwarder_id: introducer.peer_id,
                link: self.links.select_link(introducer.socket_address),
            }]
        };
        let introducers = (address
            .introducers
            .iter()
            .take(PeerAddress::MAX_INTRODUCERS))
        .filter(|introducer| introducer.peer_id != self.local_id);
        let mut groups = Vec::from_iter(introducers.map(create_group));
        let direct_routes = (self
            .list_usable_addresses(&address.socket_addresses)
            .into_iter())
        .map(|address| Route::Direct(self.links.select_link(address)));
        let direct_routes = Vec::from_iter(direct_routes);
        if !groups.is_empty() {
            let offset = peer.route_offset as usize % groups.len();
            groups.rotate_left(offset);
        } else if !direct_routes.is_empty() {
            if address.is_public && direct_routes.len() > 1 {
                groups.push(vec![direct_routes[0]]);
            }
            groups.push(direct_routes);
            if self.links.is_udp_blocked() {
                groups.extend(self.list_introducers().first().map(create_group));
            }
        }
        // The peer may have moved to another relay, with no way to announce that.
        let own_relays = (self.list_introducers().into_iter())
            .filter(|introducer| !self.is_member(introducer.peer_id));
        for relay in (self
            .relays
            .find_introducers(&address.relay_urls)
            .into_iter())
        .chain(own_relays)
        {
            let group = create_group(&relay);
            if !address.is_public && address.has_route() && !groups.contains(&group) {
                groups.push(group);
            }
        }
        groups
    }

    fn list_peer_route_groups(&self, peer_id: PeerId) -> Vec<Vec<Route>> {
        let peer = self.peers.get(&peer_id.into());
        peer.map_or_else(Vec::new, |peer| self.list_route_groups(peer))
    }

    /// The routes of transmission `attempt`: in turn the selected one and each advertised group.
    fn select_routes(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        attempt: u32,
    ) -> Vec<(Route, Trust)> {
        let peer = self.get_peer(now, peer_id);
        let selected = peer.get_route(now).map(|route| {
            let remote_address = route.link().remote_address();
            let is_advertised = peer.address.socket_addresses.contains(&remote_address)
                || (peer.address.introducers.iter())
                    .any(|introducer| introducer.socket_address == remote_address);
            match is_advertised {
                true => (route, Trust::Advertised),
                false => (route, Trust::Source),
            }
        });
        if selected.is_some() && attempt == 0 {
            let successor = peer.successor.map(|route| (route, Trust::Source));
            return selected.into_iter().chain(successor).collect();
        }
        let expired = peer.selection.map(|(route, _)| (route, Trust::Source));
        let advertised = self
            .list_peer_route_groups(peer_id)
            .into_iter()
            .map(|group| Vec::from_iter(group.into_iter().map(|route| (route, Trust::Advertised))));
        let mut groups = Vec::from_iter(selected.map(|route| vec![route]));
        groups.extend(advertised.filter(|group| *group != Vec::from_iter(selected)));
        match groups.len() {
            0 => Vec::from_iter(expired),
            count => groups.swap_remove(attempt as usize % count),
        }
    }

    /// Sends `frame` on `route`. If there may be a better one, the same packet starts hole punching.
    fn send_with_traversal(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        (route, trust): (Route, Trust),
        frame: Frame,
    ) {
        let mut frames = vec![frame];
        frames.extend(self.start_traversal(now, peer_id, route));
        if let Route::Forwarded { forwarder_id, link } = route
            && self.links.is_udp_blocked()
            && let address = &self.get_peer(now, peer_id).address
            && let ([], [socket_address, ..]) = (&*address.introducers, &*address.socket_addresses)
        {
            let introduction = Frame::Introduce {
                peer_id,
                socket_address: *socket_address,
            };
            self.send_frames(
                now,
                forwarder_id,
                Route::Direct(link),
                trust,
                &[introduction],
            );
        }
        self.send_frames(now, peer_id, route, trust, &frames);
    }

    /// Opens the own NAT toward the peer, and returns the frame that asks it to do the same.
    fn start_traversal(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
    ) -> Option<Frame<'static>> {
        if route.is_direct_udp() || self.links.is_udp_blocked() {
            return None;
        }
        let peer = self.get_peer(now, peer_id);
        if !peer.punch_backoff.try_start_attempt(now, RESPONSE_TIMEOUT) {
            return None;
        }
        peer.traversal_bytes = Some(0);
        let socket_addresses = peer.address.socket_addresses.clone();
        self.punch_holes(now, peer_id, &socket_addresses);
        matches!(route, Route::Forwarded { .. }).then(|| Frame::Punch {
            socket_addresses: self.measurement.list_addresses(),
        })
    }

    /// Limits the rate of the pings that a peer, or a replay of its packet, can direct elsewhere.
    pub(super) fn start_requested_punch(&mut self, now: Instant, peer_id: PeerId) -> bool {
        let next_punch_at = &mut self.get_peer(now, peer_id).next_requested_punch_at;
        let is_due = now >= *next_punch_at;
        if is_due {
            *next_punch_at = now + RESPONSE_TIMEOUT / 2;
        }
        is_due
    }

    /// Pings `socket_addresses`. The local ones are of use only behind the same public address.
    pub(super) fn punch_holes(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        socket_addresses: &[SocketAddr],
    ) {
        let own_ip = self.measurement.get_observed_address().map(|own| own.ip());
        let is_same_site =
            (socket_addresses.first()).is_some_and(|first| Some(first.ip()) == own_ip);
        for address in self.list_usable_addresses(socket_addresses) {
            if address == socket_addresses[0] || is_same_site || !is_local_address(address) {
                self.send_direct_ping(now, peer_id, Link::Udp(address));
            }
        }
    }

    /// Sends `payload`, which the peer may answer. `attempt` counts the earlier transmissions that
    /// it left unanswered. Returns the UDP payload bytes that this causes on all hops.
    pub fn send_request(
        &mut self,
        now: Instant,
        address: &PeerAddress,
        attempt: u32,
        payload: &[u8],
    ) -> u64 {
        let peer_id = address.peer_id;
        self.first_contact.record_request(now, peer_id);
        self.record_address(now, address);
        if attempt == 1 && self.get_route(now, peer_id).is_some() {
            self.verify_introducers(now);
        }
        let initial_bytes = self.caused_bytes;
        for route in self.select_routes(now, peer_id, attempt) {
            self.send_with_traversal(now, peer_id, route, Frame::Datagram(payload));
        }
        self.caused_bytes - initial_bytes
    }

    /// Sends `payload` on the route by which a datagram of `peer_id` has arrived.
    pub fn send_reply(&mut self, now: Instant, peer_id: PeerId, route: Route, payload: &[u8]) {
        let frames = [Frame::Datagram(payload)];
        self.send_frames(now, peer_id, route, Trust::Source, &frames);
    }

    /// Precedes the first QUIC packet of a connection. A peer accepts QUIC packets only from the
    /// sender of a sealed one. Returns whether a route to it is known or may become known.
    pub fn prepare_dial(&mut self, now: Instant, address: &PeerAddress) -> bool {
        self.record_address(now, address);
        let peer = self.get_peer(now, address.peer_id);
        (peer.has_unanswered_packet, peer.probe_backoff) = (true, Backoff::default());
        peer.traversal_bytes = Some(0);
        let initial_bytes = self.caused_bytes;
        for route in self.select_routes(now, address.peer_id, 0) {
            let ping = self.create_ping(now, address.peer_id, route.0);
            self.send_with_traversal(now, address.peer_id, route, ping);
        }
        self.count_quic_overhead(address.peer_id, initial_bytes);
        let peer = self.get_peer(now, address.peer_id);
        (peer.selection.is_some() || peer.address.has_route()) && address.peer_id != self.local_id
    }

    /// What forwarding and probing have added to the bytes of the QUIC packets of `peer_id`.
    pub fn get_quic_overhead(&self, peer_id: PeerId) -> Traffic {
        (self.peers.get(&peer_id.into())).map_or(Traffic::default(), |peer| peer.quic_overhead)
    }

    fn count_quic_overhead(&mut self, peer_id: PeerId, initial_bytes: u64) {
        if let Some(peer) = self.peers.get_mut(&peer_id.into()) {
            peer.quic_overhead.bytes_sent += self.caused_bytes.saturating_sub(initial_bytes);
        }
    }

    /// Counts a QUIC packet, and searches for a better route or for one that answers.
    fn maintain_route(&mut self, now: Instant, peer_id: PeerId) {
        let peer = self.get_peer(now, peer_id);
        let selected = peer.get_route(now);
        // A single packet may be an acknowledgement, which gets no answer.
        let is_silent = std::mem::replace(&mut peer.has_unanswered_packet, true)
            && peer.probe_backoff.try_start_attempt(now, RESPONSE_TIMEOUT)
            && peer.probe_backoff.attempt_count > 1;
        if is_silent {
            self.verify_introducers(now);
            let advertised = self.list_peer_route_groups(peer_id).concat().into_iter();
            let mut routes = Vec::from_iter(selected.map(|route| (route, Trust::Source)));
            for route in advertised {
                routes.retain(|(other, _)| *other != route);
                routes.push((route, Trust::Advertised));
            }
            for route in routes {
                let ping = self.create_ping(now, peer_id, route.0);
                self.send_with_traversal(now, peer_id, route, ping);
            }
        } else if let Some(route) = selected
            && let Some(punch) = self.start_traversal(now, peer_id, route)
        {
            self.send_frames(now, peer_id, route, Trust::Source, &[punch]);
        }
    }

    /// Sends QUIC `packets`, unless they can go unchanged to the UDP address that is returned.
    pub fn send_quic<'a>(
        &mut self,
        now: Instant,
        receiver: impl Into<ShortId>,
        packets: impl IntoIterator<Item = &'a [u8]>,
    ) -> Option<SocketAddr> {
        let peer_id = self.peers.get(&receiver.into())?.peer_id();
        let mut initial_bytes = self.caused_bytes;
        self.maintain_route(now, peer_id);
        let peer = self.get_peer(now, peer_id);
        let attempt = peer.probe_backoff.attempt_count.saturating_sub(1);
        let has_successor = peer.successor.is_some();
        let routes = match peer.get_route(now) {
            Some(Route::Direct(link @ Link::Udp(address)))
                if self.links.is_validated(link) && !has_successor =>
            {
                self.count_quic_overhead(peer_id, initial_bytes);
                return Some(address);
            }
            Some(route) => {
                self.challenge_link(now, route.link());
                let routes = self.list_current_routes(now, peer_id.into());
                routes.map(|route| (route, Trust::Source)).collect()
            }
            None => self.select_routes(now, peer_id, attempt),
        };
        for packet in packets {
            initial_bytes += packet.len() as u64;
            for (route, trust) in &routes {
                self.send_on_route(now, peer_id, *route, *trust, packet.to_vec());
            }
        }
        self.count_quic_overhead(peer_id, initial_bytes);
        None
    }
}
