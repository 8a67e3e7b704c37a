//! Routes for a peer that cannot use an advertised address, because it lacks UDP, IPv4 or NAT hairpinning.
//!
//! Its gateway is one of its own introducers, which it asks to contact the other peer and to forward.

use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::RouterFrame;
use super::reachability::has_wider_scope;
use super::routes::PeerRoutes;
use super::{Link, Route, Router, Trust};
use crate::{Introducer, PeerAddress};

/// Each introduction costs a key derivation and packets to addresses that its client names, so each
/// client gets one per interval. The burst covers the contact of a whole neighborhood after a start.
const INTRODUCTION_INTERVAL: Duration = Duration::from_millis(50);
const INTRODUCTION_BURST: Duration = INTRODUCTION_INTERVAL.saturating_mul(128);

impl Router {
    /// Counts an introduction for `client_id`, unless that is over its limit.
    pub(super) fn admit_introduction(&mut self, now: Instant, client_id: PeerId) -> bool {
        let busy_until = &mut self.get_peer(now, client_id).introductions_until;
        let is_admitted = *busy_until < now + INTRODUCTION_BURST;
        if is_admitted {
            *busy_until = now.max(*busy_until) + INTRODUCTION_INTERVAL;
        }
        is_admitted
    }

    pub(super) fn can_send_to(&self, address: SocketAddr) -> bool {
        self.measurement.has_family(address)
            && !(address.is_ipv4() && self.measurement.is_ipv6_only())
    }

    /// The working link to `introducer` within the own site or over IPv6. Answers on it do not verify
    /// the introducer's advertised address, so that must be the one in its latest known peer address.
    pub(super) fn find_alternative_link(
        &self,
        now: Instant,
        introducer: Introducer,
    ) -> Option<Link> {
        let peer = self.peers.get(&introducer.peer_id.into())?;
        let Route::Direct(link @ Link::Udp(address)) = peer.get_route(now)? else {
            return None;
        };
        (has_wider_scope(introducer.socket_address, address)
            && (self.links.is_validated(link) || peer.address.socket_addresses.contains(&address))
            && peer
                .address
                .socket_addresses
                .contains(&introducer.socket_address))
        .then_some(link)
    }

    pub(super) fn select_introducer_link(&self, now: Instant, introducer: Introducer) -> Link {
        (self.find_alternative_link(now, introducer))
            .unwrap_or_else(|| self.links.select_link(introducer.socket_address))
    }

    /// The gateway to `address`. `None` if this endpoint has both UDP and IPv4.
    pub(super) fn find_gateway(&self, address: &PeerAddress) -> Option<Introducer> {
        let is_limited = self.links.is_udp_blocked()
            || (self.measurement.get_observed_address()).is_some_and(|own| own.is_ipv6());
        (is_limited && address.has_route()).then_some(())?;
        (self.list_introducers().into_iter())
            .find(|own| own.peer_id != address.peer_id && self.is_member(own.peer_id))
    }

    /// Adds `route` to the `groups` of `peer`, without delaying the turn of a usable introducer.
    pub(super) fn add_gateway_route(
        &self,
        now: Instant,
        peer: &PeerRoutes,
        route: Route,
        groups: &mut Vec<Vec<Route>>,
    ) {
        groups.retain(|group| {
            (group.iter()).any(|other| self.can_send_to(other.link().remote_address()))
        });
        if groups.iter().flatten().any(|other| *other == route) {
            return;
        }
        if peer.address.introducers.is_empty() || groups.len() < 2 {
            groups.push(vec![route]);
        } else if peer.get_route(now).is_none() {
            groups[1..].iter_mut().for_each(|group| group.push(route));
        }
    }

    /// Sends `frames` on `route`. If that passes the gateway, the gateway first contacts the peer.
    pub(super) fn send_with_introduction(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        (route, trust): (Route, Trust),
        frames: &[RouterFrame],
    ) {
        if let Route::Forwarded { forwarder_id, link } = route
            && let Some(address) = self.peers.get(&peer_id.into()).map(|peer| &peer.address)
            && self.find_gateway(address).is_some()
        {
            if let ([], [socket_address, ..]) = (&*address.introducers, &*address.socket_addresses)
            {
                let frames = [RouterFrame::Introduce {
                    peer_id,
                    socket_address: *socket_address,
                }];
                self.send_frames(now, forwarder_id, Route::Direct(link), trust, &frames);
            } else if !(address.introducers.iter()).any(|other| other.peer_id == forwarder_id) {
                self.request_client_introduction(now, peer_id);
            }
        }
        self.send_frames(now, peer_id, route, trust, frames);
    }

    /// Asks the gateway to open a route to a peer behind NAT, unless this endpoint has one.
    pub(super) fn request_client_introduction(&mut self, now: Instant, peer_id: PeerId) {
        if let Some(peer) = self.peers.get(&peer_id.into())
            && peer.get_route(now).is_none()
            && !peer.address.introducers.is_empty()
            && let Some(gateway) = self.find_gateway(&peer.address)
            && !peer.address.introducers.contains(&gateway)
        {
            let frames = [RouterFrame::IntroduceClient {
                peer_id,
                introducers: peer.address.introducers.clone(),
            }];
            let route = Route::Direct(self.select_introducer_link(now, gateway));
            self.send_frames(now, gateway.peer_id, route, Trust::Advertised, &frames);
        }
    }

    /// Asks `peer_id` for a ping, which opens a direct route through any NAT.
    pub(super) fn handle_client_introduction(
        &mut self,
        now: Instant,
        client_id: PeerId,
        peer_id: PeerId,
        introducers: &[Introducer],
    ) {
        if matches!(self.get_route(now, peer_id), Some(Route::Direct(_)))
            || !self.is_requested_punch_due(now, peer_id)
            || !self.admit_introduction(now, client_id)
            || !self.start_requested_punch(now, peer_id)
        {
            return;
        }
        let Some(socket_address) = self.measurement.get_observed_address() else {
            return;
        };
        let socket_addresses = vec![socket_address];
        let frames = [
            RouterFrame::Punch { socket_addresses },
            RouterFrame::RequestTcpPing { socket_address },
        ];
        for introducer in introducers.iter().take(PeerAddress::MAX_INTRODUCERS) {
            let route = Route::Forwarded {
                forwarder_id: introducer.peer_id,
                link: self.select_introducer_link(now, *introducer),
            };
            self.send_frames(now, peer_id, route, Trust::Advertised, &frames);
        }
    }
}
