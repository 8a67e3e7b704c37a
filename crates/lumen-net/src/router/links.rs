//! Links, the single hops of routes: the validation of source addresses, and the fallback to TCP.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use lumen_core::PeerId;
use serde::Serialize;
use tokio::time::Instant;

use super::fragments::MtuState;
use super::packet::{RouterFrame, RouterToken, are_tokens_equal, compute_token};
use super::routes::{AttemptBackoff, ROUTE_LIFETIME};
use super::table::LruTable;
use super::tcp_fallback::TcpFallbacks;
use super::{RESPONSE_TIMEOUT, Route, Router, Transmit};
use crate::RetryClass;

/// A source address may be forged, so it receives at most this multiple of the bytes that it sent,
/// plus one ping, until it answers a ping. QUIC has the same limit.
pub(crate) const AMPLIFICATION_FACTOR: usize = 3;
/// A token is valid in its period and the next, because its pong may wait as long as a route lasts.
const TOKEN_PERIOD_SECONDS: u64 = ROUTE_LIFETIME.as_secs();
/// The interval of the challenges of a link starts at this value, and doubles [`MAX_CHALLENGE_DOUBLINGS`] times.
const MIN_CHALLENGE_INTERVAL: Duration = RESPONSE_TIMEOUT.checked_div(2).unwrap();
const MAX_CHALLENGE_DOUBLINGS: u32 = 5;
/// The bound on each queue of postponed packets.
const MAX_POSTPONED_PACKETS: usize = 2048;
/// How long a packet waits for the validation of its link.
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long without an incoming datagram, UDP may be blocked.
pub(super) const UDP_SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// While UDP may be blocked, a packet is repeated over TCP after this long without any datagram.
const TCP_FALLBACK_DELAY: Duration = Duration::from_millis(150);
/// The same for the first contact, whose silence alone more likely means that it is overloaded.
const FIRST_CONTACT_FALLBACK_DELAY: Duration = Duration::from_secs(1);

/// One hop to or from a remote socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Link {
    /// The endpoint's UDP socket.
    Udp(SocketAddr),
    /// A UDP socket with another port, which only sends.
    SecondaryUdp(SocketAddr),
    /// A TCP connection that is dialed on demand.
    TcpOutgoing(SocketAddr),
    /// An accepted TCP connection. Packets are dropped once it is closed.
    TcpIncoming(SocketAddr),
}

impl Link {
    /// The address of the remote socket.
    pub fn remote_address(self) -> SocketAddr {
        match self {
            Self::Udp(address)
            | Self::SecondaryUdp(address)
            | Self::TcpOutgoing(address)
            | Self::TcpIncoming(address) => address,
        }
    }

    pub(super) fn is_udp(self) -> bool {
        matches!(self, Self::Udp(_))
    }
}

/// Whether `address` is meaningful only within one machine or site.
pub fn is_local_address(address: SocketAddr) -> bool {
    match address.ip() {
        // Carrier-grade NAT and VPNs use 100.64.0.0/10.
        IpAddr::V4(ip) if ip.to_bits() >> 22 == 0x6440_0000 >> 22 => true,
        IpAddr::V4(ip) => ip.is_loopback() || ip.is_private() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}

struct LinkState {
    /// The sender of the latest authenticated packet.
    peer_id: PeerId,
    is_validated: bool,
    /// The time of the latest authenticated packet.
    received_at: Option<Instant>,
    /// Whether packets of other peers than `peer_id` have arrived, whose routes may use the link.
    is_shared: bool,
    /// The bytes that may be sent before validation.
    allowance_bytes: i64,
    challenge_backoff: AttemptBackoff,
    /// The token of a ping that came with a datagram. The next datagram carries its pong.
    unanswered_token: Option<RouterToken>,
    mtu: MtuState,
}

/// What is known about UDP to local addresses, or to all others.
#[derive(Clone, Copy, Default)]
struct UdpState {
    received_at: Option<Instant>,
    /// A packet was repeated over TCP, and no datagram has arrived since.
    is_suspected: bool,
    /// In addition, a packet has arrived over TCP.
    is_blocked: bool,
}

pub(super) struct LinkTable {
    states: LruTable<Link, LinkState>,
    /// Packets beyond the allowance of their link, oldest first.
    unvalidated_packets: VecDeque<(Instant, Transmit)>,
    /// Packets to repeat over TCP unless a datagram arrives first, ordered by when they are due.
    fallback_packets: VecDeque<(Instant, Transmit)>,
    /// Indexed by [`is_local_address`].
    udp_states: [UdpState; 2],
    pub tcp_fallbacks: TcpFallbacks,
    /// The previous process found UDP blocked, and no datagram has arrived since.
    pub expects_blocked_udp: bool,
}

fn postpone_packet(queue: &mut VecDeque<(Instant, Transmit)>, time: Instant, transmit: Transmit) {
    if queue.len() >= MAX_POSTPONED_PACKETS {
        queue.pop_front();
    }
    let index = queue.partition_point(|(other, _)| *other <= time);
    queue.insert(index, (time, transmit));
}

impl LinkTable {
    pub fn new() -> Self {
        Self {
            states: LruTable::new(),
            unvalidated_packets: VecDeque::new(),
            fallback_packets: VecDeque::new(),
            udp_states: Default::default(),
            tcp_fallbacks: TcpFallbacks::new(None),
            expects_blocked_udp: false,
        }
    }

    pub fn get_peer_id(&self, link: Link) -> Option<PeerId> {
        Some(self.states.get(&link)?.peer_id)
    }

    pub fn is_validated(&self, link: Link) -> bool {
        (self.states.get(&link)).is_some_and(|state| state.is_validated)
    }

    pub fn has_received_packet(&self, link: Link) -> bool {
        self.get_arrival_time(link).is_some()
    }

    pub fn get_arrival_time(&self, link: Link) -> Option<Instant> {
        self.states.get(&link)?.received_at
    }

    pub fn get_mtu_state(&mut self, link: Link) -> Option<&mut MtuState> {
        Some(&mut self.states.get_mut(&link)?.mtu)
    }

    /// The validated links, the most recently active first.
    pub fn iter_validated(&self) -> impl Iterator<Item = (Link, PeerId)> {
        (self.states.iter())
            .filter(|(_, state)| state.is_validated)
            .map(|(link, state)| (*link, state.peer_id))
    }

    /// Whether no other peer than `peer_id` has used `link`.
    pub fn is_available_to(&self, link: Link, peer_id: PeerId) -> bool {
        self.get_peer_id(link)
            .is_none_or(|other_id| other_id == peer_id)
    }

    pub fn postpone_pong(&mut self, link: Link, token: RouterToken) {
        if let Some(state) = self.states.get_mut(&link) {
            state.unanswered_token = Some(token);
        }
    }

    /// Lets `link` carry a multiple of `byte_count` before its validation.
    pub fn grant_allowance(
        &mut self,
        now: Instant,
        link: Link,
        peer_id: PeerId,
        byte_count: usize,
    ) {
        self.get_or_insert(now, link, peer_id).allowance_bytes +=
            (AMPLIFICATION_FACTOR * byte_count) as i64;
    }

    /// Records `byte_count` bytes from `link`, which may be none.
    pub fn insert_link(&mut self, now: Instant, link: Link, peer_id: PeerId, byte_count: usize) {
        let state = self.get_or_insert(now, link, peer_id);
        state.received_at = (byte_count > 0).then_some(now).or(state.received_at);
        state.allowance_bytes += (AMPLIFICATION_FACTOR * byte_count) as i64;
    }

    fn get_or_insert(&mut self, now: Instant, link: Link, peer_id: PeerId) -> &mut LinkState {
        let create_state = || LinkState {
            peer_id,
            // Anyone can replay a packet over a new incoming connection.
            is_validated: matches!(link, Link::TcpOutgoing(_)),
            received_at: None,
            is_shared: false,
            allowance_bytes: 0,
            challenge_backoff: AttemptBackoff::default(),
            unanswered_token: None,
            mtu: MtuState::default(),
        };
        if self.states.is_full() && self.states.get(&link).is_none() {
            let oldest = self.states.iter().rfind(|(_, state)| !state.is_validated);
            if let Some((&unvalidated_link, _)) = oldest {
                self.states.remove(&unvalidated_link);
            }
        }
        let state = self.states.get_or_insert(now, link, create_state);
        if state.peer_id != peer_id {
            *state = create_state();
        }
        state
    }

    /// Records that a route to `peer_id` may use `link`.
    pub fn add_route(&mut self, link: Link, peer_id: PeerId) {
        if let Some(state) = self.states.get_mut(&link) {
            state.is_shared |= state.peer_id != peer_id;
        }
    }

    /// Returns the link's peer, and whether routes to others may use it too.
    pub fn remove_link(&mut self, link: Link) -> Option<(PeerId, bool)> {
        if let Link::TcpOutgoing(address) = link {
            self.tcp_fallbacks.record_closed_connection(address);
        }
        (self.states.remove(&link)).map(|state| (state.peer_id, state.is_shared))
    }

    /// Records that `link` delivered a packet of a peer or a relay.
    pub fn record_activity(&mut self, now: Instant, link: Link) {
        let state = self.get_udp_state(link.remote_address());
        match link {
            Link::Udp(_) => {
                *state = UdpState {
                    received_at: Some(now),
                    ..UdpState::default()
                };
                let is_local = is_local_address(link.remote_address());
                self.expects_blocked_udp &= is_local;
                (self.fallback_packets)
                    .retain(|(_, other)| is_local_address(other.link.remote_address()) != is_local);
                (self.tcp_fallbacks).record_datagram(now, link.remote_address());
            }
            Link::TcpOutgoing(address) => {
                state.is_blocked |= state.is_suspected;
                // Such a destination gets no more datagrams whose repetition would raise the suspicion.
                if self.tcp_fallbacks.record_tcp_answer(now, address)
                    && self.is_udp_in_doubt(now, address)
                {
                    self.get_udp_state(address).is_blocked = true;
                }
            }
            _ => {}
        }
    }

    fn get_udp_state(&mut self, address: SocketAddr) -> &mut UdpState {
        &mut self.udp_states[usize::from(is_local_address(address))]
    }

    /// Repeats packets over TCP until the next datagram arrives.
    pub fn suspect_udp(&mut self) {
        for state in &mut self.udp_states {
            state.received_at = None;
        }
    }

    /// Forgets which destinations lack UDP, and probes the MTU of each link again.
    pub fn handle_network_change(&mut self) {
        self.suspect_udp();
        self.tcp_fallbacks = TcpFallbacks::new(self.tcp_fallbacks.own_address);
        (self.states.values_mut()).for_each(|state| state.mtu.expire_result());
    }

    /// Whether no address like `address`, local or global, has recently sent a datagram.
    pub fn is_udp_in_doubt(&self, now: Instant, address: SocketAddr) -> bool {
        (self.udp_states[usize::from(is_local_address(address))].received_at)
            .is_none_or(|time| now - time >= UDP_SILENCE_TIMEOUT)
    }

    /// Whether a datagram from outside the own site has arrived since UDP was last in doubt.
    pub fn has_received_datagram(&self) -> bool {
        self.udp_states[0].received_at.is_some()
    }

    pub fn is_udp_blocked(&self) -> bool {
        let [global, local] = self.udp_states;
        global.is_blocked
            || self.tcp_fallbacks.is_blocked_beyond_site()
            || (local.is_blocked && global.received_at.is_none())
    }

    /// The link on which to contact a public peer or a relay.
    pub fn select_link(&self, address: SocketAddr) -> Link {
        match self.udp_states[usize::from(is_local_address(address))].is_blocked
            || self.tcp_fallbacks.needs_tcp(address)
        {
            true => Link::TcpOutgoing(address),
            false => Link::Udp(address),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        Some(self.fallback_packets.front()?.0)
    }
}

impl Router {
    /// Sends to an address that a peer advertises or that a ticket or an option names.
    pub(super) fn send_to_advertised(
        &mut self,
        now: Instant,
        transmit: Transmit,
        is_first_contact: bool,
    ) {
        if let Link::Udp(address) = transmit.link
            && self.links.is_udp_in_doubt(now, address)
        {
            let copy = Transmit {
                link: Link::TcpOutgoing(address),
                packet: transmit.packet.clone(),
            };
            let delay = match is_first_contact {
                _ if self.links.expects_blocked_udp => Duration::ZERO,
                true => FIRST_CONTACT_FALLBACK_DELAY,
                false => TCP_FALLBACK_DELAY,
            };
            postpone_packet(&mut self.links.fallback_packets, now + delay, copy);
        }
        self.queue_transmit(transmit);
    }

    pub(super) fn send_fallback_packets(&mut self, now: Instant) {
        while let Some((_, transmit)) =
            (self.links.fallback_packets).pop_front_if(|(time, _)| now >= *time)
        {
            self.links
                .get_udp_state(transmit.link.remote_address())
                .is_suspected = true;
            self.queue_transmit(transmit);
        }
    }

    /// Sends to the source of an earlier packet. Beyond its allowance, `transmit` waits until the
    /// link is validated.
    pub(super) fn send_to_source(&mut self, now: Instant, transmit: Transmit) {
        let (link, byte_count) = (transmit.link, transmit.packet.len() as i64);
        let Some(state) = self.links.states.get_mut(&link) else {
            return;
        };
        if state.is_validated || !link.is_udp() || byte_count <= state.allowance_bytes {
            state.allowance_bytes -= byte_count;
            return self.queue_transmit(transmit);
        }
        let queue = &mut self.links.unvalidated_packets;
        while (queue.pop_front_if(|(time, _)| now - *time >= VALIDATION_TIMEOUT)).is_some() {}
        postpone_packet(queue, now, transmit);
        self.challenge_link(now, link);
    }

    /// Whether `link` needs a ping for its validation now. If so, the caller sends one.
    pub(super) fn start_challenge(&mut self, now: Instant, link: Link) -> bool {
        self.links.states.get_mut(&link).is_some_and(|state| {
            let backoff = &mut state.challenge_backoff;
            backoff.attempt_count = backoff.attempt_count.min(MAX_CHALLENGE_DOUBLINGS);
            let budget = (&*self.retry_budget, RetryClass::Foreground);
            !state.is_validated
                && (state.allowance_bytes >= 0 || !link.is_udp())
                && backoff.try_start_budgeted_attempt(now, MIN_CHALLENGE_INTERVAL, budget)
        })
    }

    pub(super) fn challenge_link(&mut self, now: Instant, link: Link) {
        if self.start_challenge(now, link)
            && let Some(peer_id) = self.links.get_peer_id(link)
            && let Some(byte_count) = self.send_direct_ping(now, peer_id, link)
            && let Some(state) = self.links.states.get_mut(&link)
        {
            state.allowance_bytes -= byte_count as i64;
        }
    }

    /// The pong and the ping with which a datagram to `peer_id` at `address` validates that link.
    /// There are none unless the link's allowance has `required_bytes`, because they must not delay it.
    pub(super) fn take_validation_frames(
        &mut self,
        now: Instant,
        (peer_id, address): (PeerId, SocketAddr),
        required_bytes: Option<usize>,
    ) -> [Option<RouterFrame<'static>>; 2] {
        let link = Link::Udp(address);
        let state = (self.links.states.get_mut(&link)).filter(|state| state.peer_id == peer_id);
        if let Some((state, byte_count)) = state.as_ref().zip(required_bytes)
            && !state.is_validated
            && state.allowance_bytes < byte_count as i64
        {
            return [None, None];
        }
        let (token, is_validated) = state.map_or((None, false), |state| {
            (state.unanswered_token.take(), state.is_validated)
        });
        let needs_ping = !is_validated && !self.first_contact.is_exempt(peer_id);
        [
            token.map(|token| RouterFrame::Pong {
                token,
                observed_address: Some(address),
            }),
            needs_ping.then(|| self.create_ping(now, peer_id, Route::Direct(link))),
        ]
    }

    /// Sends a ping without a limit and without the fallback to TCP. Returns its length.
    pub(super) fn send_direct_ping(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        link: Link,
    ) -> Option<usize> {
        let ping = self.create_ping(now, peer_id, Route::Direct(link));
        let packet = self.seal_frames(peer_id, ping.encode())?;
        let byte_count = packet.len();
        self.queue_transmit(Transmit { link, packet });
        Some(byte_count)
    }

    fn compute_ping_token(&self, period: u64, peer_id: PeerId, route: Route) -> RouterToken {
        // A ping may be repeated over TCP, so only the address of the link counts.
        let is_direct = matches!(route, Route::Direct(_));
        let subject = (period, peer_id, is_direct, route.link().remote_address());
        let mut buffer = [0; 64];
        let subject = postcard::to_slice(&subject, &mut buffer).expect("it has at most 63 bytes");
        compute_token(&self.token_key, &[subject])
    }

    fn get_token_period(&self, now: Instant) -> u64 {
        (now - self.started_at).as_secs() / TOKEN_PERIOD_SECONDS + 1
    }

    pub(super) fn create_token(&self, now: Instant, peer_id: PeerId, route: Route) -> RouterToken {
        self.compute_ping_token(self.get_token_period(now), peer_id, route)
    }

    pub(super) fn is_recent_token(
        &self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
        token: RouterToken,
    ) -> bool {
        let period = self.get_token_period(now);
        let mut expected = [period, period - 1].into_iter();
        expected
            .any(|period| are_tokens_equal(token, self.compute_ping_token(period, peer_id, route)))
    }

    pub(super) fn create_ping(
        &self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
    ) -> RouterFrame<'static> {
        let token = self.create_token(now, peer_id, route);
        RouterFrame::Ping { token }
    }

    /// Whether `token` is from a recent ping on `link`. If so, the link is validated. A late pong
    /// causes no challenge, whose pong would be as late.
    pub(super) fn validate_link(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        link: Link,
        token: RouterToken,
    ) -> bool {
        let is_valid = self.is_recent_token(now, peer_id, Route::Direct(link), token);
        let Some(state) = self.links.states.get_mut(&link) else {
            return is_valid;
        };
        if !is_valid {
            let next_attempt_at = &mut state.challenge_backoff.next_attempt_at;
            *next_attempt_at = Some(now + MIN_CHALLENGE_INTERVAL).max(*next_attempt_at);
        } else if !std::mem::replace(&mut state.is_validated, true) {
            for (time, transmit) in std::mem::take(&mut self.links.unvalidated_packets) {
                match transmit.link == link {
                    _ if now - time >= VALIDATION_TIMEOUT => {}
                    true => self.queue_transmit(transmit),
                    false => self.links.unvalidated_packets.push_back((time, transmit)),
                }
            }
        }
        is_valid
    }
}
