//! The fallback to TCP for single destinations, while other destinations answer over UDP.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::distance::Distance;
use super::links::UDP_SILENCE_TIMEOUT;
use super::routes::AttemptBackoff;
use super::table::LruTable;
use super::{Link, RESPONSE_TIMEOUT, Route, Router, Trust};

/// A destination is probed after this many unanswered transmissions. A single one is more likely a lost packet.
const MIN_UNANSWERED_COUNT: u32 = 2;
/// It is not probed while its latest datagram is younger than this.
const DESTINATION_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval of the probes of one destination doubles from this value.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A site counts as blocked only while TCP arrives from outside, because the block may have been that
/// of the only outside peer. It covers several heartbeats.
const BLOCK_LIFETIME: Duration = Duration::from_secs(30);

/// A destination that has sent no datagram since its first probe.
#[derive(Default)]
struct SilentDestination {
    probe_backoff: AttemptBackoff,
    has_answered_tcp: bool,
}

pub(super) struct TcpFallbacks {
    destinations: LruTable<SocketAddr, SilentDestination>,
    /// When each probed hop is pinged over TCP unless a datagram of it arrives first, oldest first.
    pending_pings: VecDeque<(Instant, PeerId, SocketAddr)>,
    /// The observed address, from which distances count.
    pub own_address: Option<SocketAddr>,
    /// The time of the latest datagram, by the distance of its source.
    received_at: [Option<Instant>; Distance::COUNT],
    /// A destination at this distance has answered only over TCP, and datagrams come only from
    /// nearer ones. So a firewall around the own site blocks UDP.
    blocked_distance: Option<Distance>,
    /// The latest arrival over TCP from that far.
    block_confirmed_at: Option<Instant>,
}

impl TcpFallbacks {
    pub fn new(own_address: Option<SocketAddr>) -> Self {
        Self {
            destinations: LruTable::new(),
            pending_pings: VecDeque::new(),
            own_address,
            received_at: Default::default(),
            blocked_distance: None,
            block_confirmed_at: None,
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.pending_pings.front().map(|(time, ..)| *time)
    }

    fn get_distance(&self, address: SocketAddr) -> Distance {
        (self.own_address).map_or(Distance::ZERO, |own| Distance::between(own, address))
    }

    pub fn is_blocked_beyond_site(&self) -> bool {
        self.blocked_distance.is_some()
    }

    pub fn needs_tcp(&self, address: SocketAddr) -> bool {
        (self.blocked_distance).is_some_and(|distance| self.get_distance(address) >= distance)
            || (self.destinations.get(&address)).is_some_and(|entry| entry.has_answered_tcp)
    }

    pub fn record_datagram(&mut self, now: Instant, source: SocketAddr) {
        let distance = self.get_distance(source);
        self.destinations.remove(&source);
        self.received_at[distance.to_index()] = Some(now);
        let has_expired = (self.block_confirmed_at).is_none_or(|time| now - time > BLOCK_LIFETIME);
        (self.blocked_distance)
            .take_if(|blocked_distance| has_expired || distance >= *blocked_distance);
    }

    /// Returns whether `address` was probed, and so has fallen back to TCP.
    pub fn record_tcp_answer(&mut self, now: Instant, address: SocketAddr) -> bool {
        let distance = self.get_distance(address);
        if self.blocked_distance.is_none_or(|it| distance >= it) {
            self.block_confirmed_at = Some(now);
        }
        let Some(entry) = self.destinations.get_mut(&address) else {
            return false;
        };
        entry.has_answered_tcp = true;
        let is_recent =
            |time: &Option<Instant>| time.is_some_and(|time| now - time < UDP_SILENCE_TIMEOUT);
        let (nearer, others) = self.received_at.split_at(distance.to_index());
        if nearer.iter().any(is_recent) && !others.iter().any(is_recent) {
            self.blocked_distance = Some(distance.min(self.blocked_distance.unwrap_or(distance)));
        }
        true
    }

    /// The next contact of `address` starts with UDP again.
    pub fn record_closed_connection(&mut self, address: SocketAddr) {
        if (self.destinations.get(&address)).is_some_and(|entry| entry.has_answered_tcp) {
            self.destinations.remove(&address);
        }
    }

    fn try_start_probe(&mut self, now: Instant, address: SocketAddr) -> bool {
        let entry = (self.destinations).get_or_insert(now, address, Default::default);
        (entry.probe_backoff).try_start_attempt(now, MIN_PROBE_INTERVAL)
    }
}

impl Router {
    /// Whether the advertised `link` is probed now, after `unanswered_count` transmissions. In an
    /// overload, silence more likely means a queue.
    pub(super) fn start_silence_probe(
        &mut self,
        now: Instant,
        link: Link,
        unanswered_count: u32,
    ) -> bool {
        let address = link.remote_address();
        link.is_udp()
            && !address.ip().is_loopback()
            && unanswered_count >= MIN_UNANSWERED_COUNT
            && !self.links.is_udp_in_doubt(now, address)
            && (self.links.get_arrival_time(link))
                .is_none_or(|time| now - time >= DESTINATION_SILENCE_TIMEOUT)
            && !self.retry_budget.is_overloaded(now)
            && self.links.tcp_fallbacks.try_start_probe(now, address)
    }

    /// Pings a silent hop over UDP and then over TCP, so that a forwarder of a dead peer gets no connection.
    pub(super) fn probe_silent_hop(
        &mut self,
        now: Instant,
        hop_id: PeerId,
        link: Link,
        unanswered_count: u32,
    ) {
        if self.start_silence_probe(now, link, unanswered_count) {
            self.send_direct_ping(now, hop_id, link);
            let ping = (now + RESPONSE_TIMEOUT, hop_id, link.remote_address());
            self.links.tcp_fallbacks.pending_pings.push_back(ping);
        }
    }

    pub(super) fn send_fallback_pings(&mut self, now: Instant) {
        while let Some((_, hop_id, address)) =
            (self.links.tcp_fallbacks.pending_pings).pop_front_if(|(time, ..)| now >= *time)
        {
            if self
                .links
                .tcp_fallbacks
                .destinations
                .get(&address)
                .is_some()
            {
                self.send_direct_ping(now, hop_id, Link::TcpOutgoing(address));
            }
        }
    }

    /// Probes the first hops of `routes` that are silent, and tests UDP to those that use TCP.
    pub(super) fn probe_first_hops(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        unanswered_count: u32,
        routes: &[(Route, Trust)],
    ) {
        for (route, _) in routes
            .iter()
            .filter(|(_, trust)| *trust == Trust::Advertised)
        {
            let hop_id = route.get_hop_id(peer_id);
            if let Link::TcpOutgoing(address) = route.link() {
                let fallbacks = &mut self.links.tcp_fallbacks;
                if fallbacks.needs_tcp(address) && fallbacks.try_start_probe(now, address) {
                    self.send_direct_ping(now, hop_id, Link::Udp(address));
                }
            } else if unanswered_count >= MIN_UNANSWERED_COUNT
                && self.has_primary_hop(peer_id, *route)
            {
                self.probe_silent_hop(now, hop_id, route.link(), unanswered_count);
            }
        }
    }

    /// Whether `route` starts at a forwarder, or at the first socket address of `peer_id`. The other
    /// addresses are mostly those of another LAN.
    fn has_primary_hop(&self, peer_id: PeerId, route: Route) -> bool {
        matches!(route, Route::Forwarded { .. })
            || self.peers.get(&peer_id.into()).is_some_and(|peer| {
                peer.address.socket_addresses.first() == Some(&route.link().remote_address())
            })
    }
}
