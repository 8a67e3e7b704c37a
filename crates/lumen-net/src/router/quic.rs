//! The routes of QUIC packets: the choice of a forwarder for a dial, and probing while none is answered.

use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::{QUIC_LONG_HEADER_BIT, RouterFrame};
use super::routes::AttemptBackoff;
use super::{Link, RESPONSE_TIMEOUT, Route, Router, ShortPeerId, Trust};
use crate::{PeerAddress, RetryClass, Traffic};

/// A connection loads its first hop for this long after its latest packet.
const QUIC_ACTIVITY_PERIOD: Duration = Duration::from_millis(300);
/// A connection reconsiders its forwarder once it has received this much through one, because it is
/// unknown at the dial which connections will carry much.
const RESELECTION_BYTES: u64 = 64 << 10;
/// Lets one move show in the loads before the next.
const MIN_MOVE_INTERVAL: Duration = Duration::from_millis(300);
/// Holds the end of a handshake and the first requests, and is less than one request of an exchange.
const DIAL_ALLOWANCE_BYTES: usize = 4 << 10;
const MAX_DIAL_PACKETS: usize = 8;

impl Router {
    /// The route through the peer's other introducer, if fewer active connections of this peer share
    /// that one's uplink than the current one's.
    fn find_better_forwarder(&self, now: Instant, peer_id: PeerId) -> Option<Route> {
        let count_connections = |route: &Route| {
            let others = (self.peers.iter()).filter(|(_, peer)| peer.peer_id() != peer_id);
            let hops = others.filter_map(|(_, peer)| peer.quic_hop);
            let hop_id = route.get_hop_id(peer_id);
            hops.filter(|(id, time)| *id == hop_id && now - *time < QUIC_ACTIVITY_PERIOD)
                .count()
        };
        let routes = self.list_peer_route_groups(now, peer_id).concat();
        let introducers = &self.peers.get(&peer_id.into())?.address.introducers;
        let ([first, second, ..], [_, _]) = (&routes[..], &introducers[..]) else {
            return None;
        };
        let current = self.get_route(now, peer_id).unwrap_or(*first);
        let other = if current == *first { second } else { first };
        let is_better = matches!(current, Route::Forwarded { .. })
            && !self.has_silent_forwarder(*other)
            && count_connections(other) < count_connections(&current);
        is_better.then_some(*other)
    }

    /// Moves a dial to the better forwarder. Returns whether that is a change.
    fn select_forwarder(&mut self, now: Instant, peer_id: PeerId) -> bool {
        let Some(route) = self.find_better_forwarder(now, peer_id) else {
            return false;
        };
        let is_first = self.list_peer_route_groups(now, peer_id)[0] == [route];
        let peer = self.get_peer(now, peer_id);
        peer.route_offset += u32::from(!is_first);
        peer.forget_forwarder();
        true
    }

    /// Asks the sender of a download to take the better forwarder. Its answer moves this side, so a
    /// dead forwarder costs no packet.
    fn reselect_forwarder(&mut self, now: Instant, peer_id: PeerId) {
        let may_move = now - self.forwarder_moved_at >= MIN_MOVE_INTERVAL;
        let peer = self.get_peer(now, peer_id);
        let forwarded_bytes = peer.quic_overhead.bytes_received;
        if may_move && forwarded_bytes - peer.reselected_at_bytes >= RESELECTION_BYTES {
            peer.reselected_at_bytes = forwarded_bytes;
            if let Some(route) = self.find_better_forwarder(now, peer_id) {
                self.forwarder_moved_at = now;
                let frames = [
                    self.create_ping(now, peer_id, route),
                    RouterFrame::SelectForwarder,
                ];
                self.send_frames(now, peer_id, route, Trust::Advertised, &frames);
            }
        }
    }

    /// Precedes the first QUIC packet of a connection. A peer accepts QUIC packets only from the
    /// sender of a sealed one. Returns whether a route to it is known or may become known.
    pub fn prepare_dial(&mut self, now: Instant, address: &PeerAddress) -> bool {
        self.record_address(now, address);
        let peer = self.get_peer(now, address.peer_id);
        (peer.has_unanswered_packet, peer.probe_backoff) = (true, AttemptBackoff::default());
        (peer.traversal_bytes, peer.dial_allowance_bytes) = (Some(0), DIAL_ALLOWANCE_BYTES);
        peer.dial_packets = Some(Vec::new());
        let initial_bytes = self.caused_bytes;
        let has_moved = self.select_forwarder(now, address.peer_id);
        for route in self.select_routes(now, address.peer_id, 0) {
            let hop_id = route.0.get_hop_id(address.peer_id);
            self.get_peer(now, address.peer_id).quic_hop = Some((hop_id, now));
            let mut frames = vec![self.create_ping(now, address.peer_id, route.0)];
            frames.extend(has_moved.then_some(RouterFrame::SelectForwarder));
            self.send_with_traversal(now, address.peer_id, route, frames);
        }
        self.count_quic_overhead(address.peer_id, initial_bytes);
        let peer = self.get_peer(now, address.peer_id);
        (peer.selection.is_some() || peer.address.has_route()) && address.peer_id != self.local_id
    }

    /// Ends the dial of [`Self::prepare_dial`]. Returns its latest handshake packet and the next few.
    pub fn finish_dial(&mut self, peer_id: PeerId) -> Vec<Vec<u8>> {
        let peer = self.peers.get_mut(&peer_id.into());
        (peer.and_then(|peer| peer.dial_packets.take())).unwrap_or_default()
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
        if is_silent && (self.retry_budget).try_spend(now, RetryClass::Foreground, 1) {
            self.verify_introducers(now);
            let advertised = self
                .list_peer_route_groups(now, peer_id)
                .concat()
                .into_iter();
            let mut routes = Vec::from_iter(selected.map(|route| (route, Trust::Source)));
            for route in advertised {
                routes.retain(|(other, _)| *other != route);
                routes.push((route, Trust::Advertised));
            }
            let unanswered_count = self.get_peer(now, peer_id).probe_backoff.attempt_count - 1;
            self.probe_first_hops(now, peer_id, unanswered_count, &routes);
            self.report_silence(now, peer_id, unanswered_count);
            for route in routes {
                let ping = self.create_ping(now, peer_id, route.0);
                self.send_with_traversal(now, peer_id, route, vec![ping]);
            }
        } else if let Some(route) = selected
            && let Some(punch) = self.start_traversal(now, peer_id, route)
        {
            self.send_frames(now, peer_id, route, Trust::Source, &[punch]);
        }
    }

    /// Whether a packet of `byte_count` may precede the validation of `link`. After hole punching,
    /// that validation ends half a round trip after the handshake.
    fn use_dial_allowance(&mut self, peer_id: PeerId, link: Link, byte_count: usize) -> bool {
        !self.links.is_validated(link)
            && self.is_advertised(peer_id, link)
            && self.peers.get_mut(&peer_id.into()).is_some_and(|peer| {
                peer.dial_allowance_bytes = peer.dial_allowance_bytes.saturating_sub(byte_count);
                peer.dial_allowance_bytes > 0
            })
    }

    /// Sends QUIC `packets`, unless they can go unchanged to the UDP address that is returned.
    /// None of them is longer than the first.
    pub fn send_quic<'a>(
        &mut self,
        now: Instant,
        receiver: impl Into<ShortPeerId>,
        packets: impl IntoIterator<Item = &'a [u8], IntoIter: Clone>,
    ) -> Option<SocketAddr> {
        let peer_id = self.peers.get(&receiver.into())?.peer_id();
        let mut initial_bytes = self.caused_bytes;
        self.reselect_forwarder(now, peer_id);
        self.maintain_route(now, peer_id);
        let peer = self.get_peer(now, peer_id);
        let attempt = peer.probe_backoff.attempt_count.saturating_sub(1);
        if let Some(route) = peer.get_route(now) {
            peer.quic_hop = Some((route.get_hop_id(peer_id), now));
        }
        let mut packets = packets.into_iter().peekable();
        if let Some(dial_packets) = &mut peer.dial_packets {
            for packet in packets.clone() {
                if packet
                    .first()
                    .is_some_and(|byte| byte & QUIC_LONG_HEADER_BIT != 0)
                {
                    dial_packets.clear();
                }
                dial_packets
                    .extend((dial_packets.len() < MAX_DIAL_PACKETS).then(|| packet.to_vec()));
            }
        }
        let max_packet_bytes = packets.peek().map_or(0, |first| first.len());
        let has_successor = peer.successor.is_some();
        let routes = match peer.get_route(now) {
            Some(Route::Direct(link @ Link::Udp(address)))
                if self.links.is_validated(link)
                    && !has_successor
                    && self.admit_whole_packet(link, max_packet_bytes) =>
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
                let trust = match *trust {
                    Trust::Source
                        if self.use_dial_allowance(peer_id, route.link(), packet.len()) =>
                    {
                        Trust::Advertised
                    }
                    trust => trust,
                };
                self.send_on_route(now, peer_id, *route, trust, packet.to_vec());
            }
        }
        self.count_quic_overhead(peer_id, initial_bytes);
        None
    }
}
