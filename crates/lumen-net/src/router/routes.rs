//! The route to each peer: its selection, hole punching, and the search for another one.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::links::is_local_address;
use super::packet::{FORWARD_OVERHEAD_BYTES, FORWARDED_OVERHEAD_BYTES, RouterFrame, ShortPeerId};
use super::{Link, RESPONSE_TIMEOUT, Router, Transmit, Trust};
use crate::{Introducer, PeerAddress, RetryBudget, RetryClass, Traffic};

/// NATs and firewalls keep an idle UDP mapping for 30 s.
pub(super) const ROUTE_LIFETIME: Duration = Duration::from_secs(25);
/// Hole punching repeats at intervals that double up to this.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// The hole in the own NAT stays open, so a silent peer is pinged only this often.
const SILENT_PUNCH_INTERVAL: Duration = Duration::from_secs(10);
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
pub(super) struct AttemptBackoff {
    pub attempt_count: u32,
    pub next_attempt_at: Option<Instant>,
}

impl AttemptBackoff {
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

    /// The same, but each attempt after the first needs a token of `budget`.
    pub fn try_start_budgeted_attempt(
        &mut self,
        now: Instant,
        first_interval: Duration,
        (budget, class): (&RetryBudget, RetryClass),
    ) -> bool {
        self.is_due(now)
            && (self.attempt_count == 0 || budget.try_spend(now, class, 1))
            && self.try_start_attempt(now, first_interval)
    }
}

pub(super) struct PeerRoutes {
    /// The latest address that the peer was contacted with. It may hold only the ID.
    pub address: PeerAddress,
    /// The route in use, and when it last delivered a packet.
    pub selection: Option<(Route, Instant)>,
    /// When `selection` last changed to another route.
    selected_at: Instant,
    /// A route that will replace the silent `selection` once it is validated. It gets copies meanwhile.
    pub successor: Option<Route>,
    /// The latest routes that have delivered a sealed packet, newest first.
    pub known_routes: [Option<Route>; 4],
    /// The first hop of the latest dial or QUIC packet, and its time.
    pub quic_hop: Option<(PeerId, Instant)>,
    /// The received bytes of `quic_overhead` when the loads of the peer's introducers were last compared.
    pub reselected_at_bytes: u64,
    /// The QUIC bytes of the latest dial that need not wait for the validation of an advertised link.
    pub dial_allowance_bytes: usize,
    /// The latest handshake packet of a running dial, and the QUIC packets that followed it.
    pub dial_packets: Option<Vec<Vec<u8>>>,
    /// Which of the advertised routes comes first. It is random, which spreads the forwarding load.
    pub route_offset: u32,
    /// Whether a QUIC packet was sent since the selected route last delivered a packet.
    pub has_unanswered_packet: bool,
    /// Pings on all routes while QUIC packets stay unanswered. The first attempt only starts the timer.
    pub probe_backoff: AttemptBackoff,
    punch_backoff: AttemptBackoff,
    /// When the own NAT was last opened toward the peer, unless a packet of it has arrived since.
    punched_at: Option<Instant>,
    /// The forwarded bytes of the peer's datagrams since its latest offer of a route.
    pub forwarded_bytes: usize,
    /// After the peer's offer of a route: what its pong adds to the count of punched holes.
    pub unconfirmed_hole_count: Option<u8>,
    /// When the peer's next request for hole punching is served.
    next_requested_punch_at: Instant,
    /// When the introductions that the peer has requested are back within their rate.
    pub introductions_until: Instant,
    /// The bytes of hole punching that are not yet attributed to a datagram; `None` outside one.
    pub traversal_bytes: Option<u64>,
    /// What forwarding and probing have added to the bytes of QUIC packets.
    pub quic_overhead: Traffic,
}

impl PeerRoutes {
    pub fn peer_id(&self) -> PeerId {
        self.address.peer_id
    }

    pub fn get_route(&self, now: Instant) -> Option<Route> {
        let (route, received_at) = self.selection?;
        (now - received_at < ROUTE_LIFETIME).then_some(route)
    }

    /// Lets the next packet select another forwarder.
    pub fn forget_forwarder(&mut self) {
        (self.selection).take_if(|(route, _)| matches!(route, Route::Forwarded { .. }));
    }

    /// Selects `route` in place of a forwarded one, although it has not delivered a packet.
    pub fn replace_forwarded_route(&mut self, now: Instant, route: Route) {
        if matches!(self.selection, Some((Route::Forwarded { .. }, _))) {
            (self.selection, self.selected_at) = (Some((route, now)), now);
        }
    }

    /// Forgets a route that may have ended with the previous network, unless it is the only one.
    pub fn reset_route_if(&mut self, is_suspect: impl FnOnce(Route) -> bool) {
        (self.selection).take_if(|(route, _)| is_suspect(*route) && self.address.has_route());
        (self.probe_backoff, self.punch_backoff) = Default::default();
    }
}

impl Router {
    /// The `attempt` of [`Self::send_request`] that uses every known route at once.
    pub const ALL_ROUTES_ATTEMPT: u32 = u32::MAX;

    pub(super) fn get_peer(&mut self, now: Instant, peer_id: PeerId) -> &mut PeerRoutes {
        let short_id = ShortPeerId::from(peer_id);
        let route_offset = match self.peers.get(&short_id) {
            Some(peer) if peer.peer_id() == peer_id => 0,
            _ => {
                self.peers.remove(&short_id);
                u32::from(self.generate_random::<1>()[0])
            }
        };
        self.peers.get_or_insert(now, short_id, || PeerRoutes {
            address: PeerAddress::new(peer_id, Vec::new()),
            selection: None,
            selected_at: now,
            successor: None,
            known_routes: Default::default(),
            quic_hop: None,
            reselected_at_bytes: 0,
            dial_allowance_bytes: 0,
            dial_packets: None,
            route_offset,
            has_unanswered_packet: false,
            probe_backoff: AttemptBackoff::default(),
            punch_backoff: AttemptBackoff::default(),
            punched_at: None,
            forwarded_bytes: 0,
            unconfirmed_hole_count: None,
            next_requested_punch_at: now,
            introductions_until: now,
            traversal_bytes: None,
            quic_overhead: Traffic::default(),
        })
    }

    /// The route on which packets to `peer` travel; `None` unless one has recently arrived.
    pub fn get_route(&self, now: Instant, peer: impl Into<ShortPeerId>) -> Option<Route> {
        self.peers.get(&peer.into())?.get_route(now)
    }

    /// See [`Transport::is_forwarded`](crate::Transport::is_forwarded).
    pub fn is_forwarded(&self, now: Instant, peer_id: PeerId) -> bool {
        matches!(self.get_route(now, peer_id), Some(Route::Forwarded { .. }))
    }

    /// The selected route to `peer` and its successor.
    pub(super) fn list_current_routes(
        &self,
        now: Instant,
        peer: ShortPeerId,
    ) -> impl Iterator<Item = Route> + use<> {
        let routes = self
            .peers
            .get(&peer)
            .and_then(|peer| Some([Some(peer.get_route(now)?), peer.successor]));
        routes.into_iter().flatten().flatten()
    }

    /// Records a packet on `route`, which replaces the selected one if that is worse, silent or not
    /// validated. Only a validated route does, so a replay from another source diverts nothing.
    pub(super) fn record_arrival(&mut self, now: Instant, peer_id: PeerId, route: Route) {
        self.links.add_route(route.link(), peer_id);
        let other_selection = (self.get_route(now, peer_id)).filter(|selected| *selected != route);
        let [is_validated, is_selection_validated] = other_selection
            .map_or([false; 2], |selected| {
                [route, selected].map(|route| self.links.is_validated(route.link()))
            });
        let peer = self.get_peer(now, peer_id);
        peer.punched_at = None;
        if !peer.known_routes.contains(&Some(route)) {
            peer.known_routes.rotate_right(1);
            peer.known_routes[0] = Some(route);
        }
        if let Some((selected, received_at)) = peer.selection
            && selected != route
            && now - received_at < ROUTE_LIFETIME
        {
            // After hole punching, the forwarded response overtakes the validation of the direct route.
            if (is_selection_validated || now - peer.selected_at < RESPONSE_TIMEOUT)
                && route.get_cost() >= selected.get_cost()
                && now - received_at < RESPONSE_TIMEOUT
            {
                return;
            }
            if !is_validated {
                peer.successor = (now - received_at >= RESPONSE_TIMEOUT).then_some(route);
                return self.challenge_link(now, route.link());
            }
        }
        if route.is_direct_udp() {
            peer.punch_backoff = AttemptBackoff::default();
        }
        if peer.selection.is_none_or(|(selected, _)| selected != route) {
            peer.selected_at = now;
        }
        (peer.selection, peer.successor) = (Some((route, now)), None);
        (peer.has_unanswered_packet, peer.probe_backoff) = Default::default();
    }

    /// Forgets the routes over a TCP connection that has closed or could not be established.
    pub fn handle_link_closed(&mut self, link: Link) {
        let forget_route = |peer: &mut PeerRoutes| {
            peer.selection.take_if(|(route, _)| route.link() == link);
        };
        // A busy peer closes thousands of links per second, and its table has thousands of peers.
        match self.links.remove_link(link) {
            Some((_, true)) => self.peers.values_mut().for_each(forget_route),
            Some((peer_id, false)) => {
                (self.peers.get_mut(&peer_id.into()).into_iter()).for_each(forget_route)
            }
            None => {}
        }
    }

    pub(super) fn record_address(&mut self, now: Instant, address: &PeerAddress) {
        let peer = self.get_peer(now, address.peer_id);
        if peer.address != *address && address.has_route() {
            // Earlier attempts may have gone to a socket that the peer no longer has.
            if peer.address.socket_addresses != address.socket_addresses {
                peer.punch_backoff = AttemptBackoff::default();
            }
            if let Some((Route::Forwarded { forwarder_id, .. }, _)) = peer.selection
                && (address.introducers.iter()).any(|introducer| {
                    introducer.peer_id == forwarder_id
                        && !peer.address.introducers.contains(introducer)
                })
                && (peer.address.introducers.iter()).any(|former| former.peer_id == forwarder_id)
            {
                // The forwarder has moved.
                peer.forget_forwarder();
            }
            peer.address = address.clone();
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

    /// Whether a dial to the forwarder of `route` has had no answer so far.
    pub(super) fn has_silent_forwarder(&self, route: Route) -> bool {
        let Route::Forwarded { forwarder_id, .. } = route else {
            return false;
        };
        (self.peers.get(&forwarder_id.into()))
            .is_some_and(|peer| peer.has_unanswered_packet && peer.selection.is_none())
    }

    /// The advertised routes of a peer, in groups that one attempt uses together.
    fn list_route_groups(&self, now: Instant, peer: &PeerRoutes) -> Vec<Vec<Route>> {
        let address = &peer.address;
        let create_group = |introducer: &Introducer| {
            vec![Route::Forwarded {
                forwarder_id: introducer.peer_id,
                link: self.select_introducer_link(now, *introducer),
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
            groups.sort_by_key(|group| self.has_silent_forwarder(group[0]));
            // The peer may have become public, which hole punching cannot find out without UDP.
            if !self.links.has_received_datagram() {
                groups.extend(direct_routes.first().map(|route| vec![*route]));
            }
        } else if !direct_routes.is_empty() {
            if address.is_public && direct_routes.len() > 1 {
                groups.push(vec![direct_routes[0]]);
            }
            groups.push(direct_routes);
        }
        if let Some(gateway) = self.find_gateway(address) {
            self.add_gateway_route(now, peer, create_group(&gateway)[0], &mut groups);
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
            let mut group = create_group(&relay);
            if address.has_route() && !groups.iter().any(|other| other.contains(&group[0])) {
                // `is_public` may be stale, but packet loss is the likelier cause of a retransmission.
                if address.is_public {
                    group.extend(groups.first().map(|first| first[0]));
                }
                groups.push(group);
            }
        }
        groups
    }

    pub(super) fn list_peer_route_groups(&self, now: Instant, peer_id: PeerId) -> Vec<Vec<Route>> {
        let peer = self.peers.get(&peer_id.into());
        peer.map_or_else(Vec::new, |peer| self.list_route_groups(now, peer))
    }

    /// Whether the address of `peer_id` names the end of `link`, as a socket or an introducer.
    pub(super) fn is_advertised(&self, peer_id: PeerId, link: Link) -> bool {
        self.peers.get(&peer_id.into()).is_some_and(|peer| {
            let introducers = peer
                .address
                .introducers
                .iter()
                .map(|other| &other.socket_address);
            (peer.address.socket_addresses.iter().chain(introducers))
                .any(|address| *address == link.remote_address())
        })
    }

    /// The routes of transmission `attempt`: in turn the selected one and each advertised group.
    pub(super) fn select_routes(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        attempt: u32,
    ) -> Vec<(Route, Trust)> {
        let selected = self.get_peer(now, peer_id).get_route(now).map(|route| {
            match self.is_advertised(peer_id, route.link()) {
                true => (route, Trust::Advertised),
                false => (route, Trust::Source),
            }
        });
        let peer = self.get_peer(now, peer_id);
        if selected.is_some() && attempt == 0 {
            let successor = peer.successor.map(|route| (route, Trust::Source));
            return selected.into_iter().chain(successor).collect();
        }
        let expired = peer.selection.map(|(route, _)| (route, Trust::Source));
        let advertised = self
            .list_peer_route_groups(now, peer_id)
            .into_iter()
            .map(|group| Vec::from_iter(group.into_iter().map(|route| (route, Trust::Advertised))));
        let mut groups = Vec::from_iter(selected.map(|route| vec![route]));
        groups.extend(advertised.filter(|group| *group != Vec::from_iter(selected)));
        match groups.len() {
            0 => Vec::from_iter(expired),
            _ if attempt == Self::ALL_ROUTES_ATTEMPT => {
                let mut routes = Vec::new();
                for route in groups.concat() {
                    if !routes.contains(&route) {
                        routes.push(route);
                    }
                }
                routes
            }
            count => groups.swap_remove(attempt as usize % count),
        }
    }

    /// Sends `frame` on `route`. If there may be a better one, the same packet starts hole punching.
    pub(super) fn send_with_traversal(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        (route, trust): (Route, Trust),
        mut frames: Vec<RouterFrame>,
    ) {
        frames.extend(self.start_traversal(now, peer_id, route));
        self.send_with_introduction(now, peer_id, (route, trust), &frames);
    }

    /// Like [`Self::start_traversal`], for the first transmission of a request. Its first attempt offers
    /// a route where possible, and so do further requests until that attempt has timed out.
    fn start_request_traversal(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
    ) -> Option<RouterFrame<'static>> {
        let peer = self.peers.get(&peer_id.into())?;
        let (selected, backoff) = (peer.get_route(now), peer.punch_backoff);
        let is_first_attempt = backoff.attempt_count <= u32::from(!backoff.is_due(now));
        if !matches!(route, Route::Forwarded { .. }) || !is_first_attempt {
            return self.start_traversal(now, peer_id, route);
        }
        let destination = peer.address.socket_addresses.first();
        let offer = destination.and_then(|address| self.create_route_offer(*address));
        match offer {
            Some(offer) if !self.links.is_udp_blocked() => {
                let peer = self.peers.get_mut(&peer_id.into())?;
                if peer.punch_backoff.try_start_attempt(now, RESPONSE_TIMEOUT) {
                    (peer.traversal_bytes, peer.punched_at) = (Some(0), Some(now));
                    // Unlike a ping, this causes no packet if it arrives.
                    let (link, packet) = (
                        Link::Udp(offer.destination),
                        self.seal_frames(peer_id, Vec::new())?,
                    );
                    self.queue_transmit(Transmit { link, packet });
                }
                Some(RouterFrame::OfferRoute(offer))
            }
            // Hole punching seldom passes a symmetric NAT, and there may be no second request.
            _ if selected.is_none() && self.measurement.is_mapping_shared == Some(false) => None,
            _ => self.start_traversal(now, peer_id, route),
        }
    }

    /// Opens the own NAT toward the peer, and returns the frame that asks it to do the same.
    pub(super) fn start_traversal(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
    ) -> Option<RouterFrame<'static>> {
        if route.is_direct_udp() || self.links.is_udp_blocked() {
            return None;
        }
        let peer = self.peers.get_mut(&peer_id.into())?;
        let budget = (&*self.retry_budget, RetryClass::Background);
        // A retransmission to a busy peer passes a forwarder although the direct route is open.
        if peer.get_route(now).is_some_and(Route::is_direct_udp)
            || !(peer.punch_backoff).try_start_budgeted_attempt(now, RESPONSE_TIMEOUT, budget)
        {
            return None;
        }
        peer.traversal_bytes = Some(0);
        if peer.punch_backoff.attempt_count == 1
            || (peer.punched_at).is_none_or(|time| now - time >= SILENT_PUNCH_INTERVAL)
        {
            peer.punched_at = Some(now);
            let socket_addresses = peer.address.socket_addresses.clone();
            self.punch_holes(now, peer_id, &socket_addresses);
        }
        matches!(route, Route::Forwarded { .. }).then(|| RouterFrame::Punch {
            socket_addresses: self
                .measurement
                .list_addresses(self.measurement.get_observed_address()),
        })
    }

    /// Whether [`Self::start_requested_punch`] would succeed.
    pub(super) fn is_requested_punch_due(&self, now: Instant, peer_id: PeerId) -> bool {
        (self.peers.get(&peer_id.into())).is_none_or(|peer| now >= peer.next_requested_punch_at)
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
        let mut pinged_ips = BTreeSet::new();
        for address in self.list_usable_addresses(socket_addresses) {
            if (address == socket_addresses[0] || is_same_site || !is_local_address(address))
                && pinged_ips.insert(address.ip())
            {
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
        // A retransmission has an older address than any request or dial that started meanwhile.
        let latest_address = &self.get_peer(now, peer_id).address;
        let newer_address =
            (attempt > 0 && latest_address.has_route() && latest_address != address)
                .then(|| latest_address.clone());
        self.record_address(now, address);
        if attempt == 1 && self.get_route(now, peer_id).is_some() {
            self.verify_introducers(now);
        }
        let initial_bytes = self.caused_bytes;
        if attempt > 0 {
            self.request_client_introduction(now, peer_id);
        }
        let routes = self.select_routes(now, peer_id, attempt);
        // A request on all routes is a single transmission, mostly to a peer that has left.
        if attempt != Self::ALL_ROUTES_ATTEMPT {
            self.probe_first_hops(now, peer_id, attempt, &routes);
            self.report_silence(now, peer_id, attempt);
        }
        for route in routes {
            let traversal = match attempt {
                0 => self.start_request_traversal(now, peer_id, route.0),
                _ => self.start_traversal(now, peer_id, route.0),
            };
            let datagram = RouterFrame::Datagram(payload);
            match traversal {
                Some(frame) => self.send_with_introduction(now, peer_id, route, &[datagram, frame]),
                None => self.send_with_introduction(now, peer_id, route, &[datagram]),
            }
        }
        if let Some(newer_address) = newer_address {
            self.record_address(now, &newer_address);
        }
        self.caused_bytes - initial_bytes
    }

    /// Sends `payload`, which has no answer. It starts no hole punching, which would cost more packets
    /// than forwarding it does.
    pub fn send_notification(&mut self, now: Instant, address: &PeerAddress, payload: &[u8]) {
        self.record_address(now, address);
        for route in self.select_routes(now, address.peer_id, 0) {
            self.send_with_introduction(
                now,
                address.peer_id,
                route,
                &[RouterFrame::Datagram(payload)],
            );
        }
    }

    /// Sends `payload` on the [`route`](crate::Datagram::route) of a datagram of `peer_id`.
    pub fn send_reply(&mut self, now: Instant, peer_id: PeerId, route: Route, payload: &[u8]) {
        let frames = [RouterFrame::Datagram(payload)];
        self.send_frames(now, peer_id, route, Trust::Source, &frames);
    }
}
