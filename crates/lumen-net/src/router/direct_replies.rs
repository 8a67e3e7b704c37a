//! Hole punching by a request and its reply, which costs no more packets than forwarding both.
//!
//! The requester opens its NAT and offers the direct route in its forwarded request. A reply that is lost
//! on that route costs a retransmission, so the responder accepts only while its own hole punching works.

use std::net::SocketAddr;

use lumen_core::PeerId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::links::is_local_address;
use super::packet::RouterFrame;
use super::{Link, Route, Router};

/// A peer behind NAT replies directly to another once this many of its pings have passed both NATs.
const MIN_PUNCHED_HOLES: u8 = 3;

/// Tells the receiver of a forwarded request that its reply can go directly.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RouteOffer {
    /// The address at which every peer observes the requester.
    source: SocketAddr,
    /// The responder's address, toward which the requester has opened its NAT or firewall.
    pub destination: SocketAddr,
    /// Whether `source` also admits other addresses.
    is_public: bool,
}

impl Router {
    /// `None` unless the own address is predictable, and the internet lies between it and `destination`.
    pub(super) fn create_route_offer(&self, destination: SocketAddr) -> Option<RouteOffer> {
        let (source, is_public) = (self.measurement.get_observed_address()?, self.is_public());
        let is_usable = (is_public || self.measurement.is_mapping_shared == Some(true))
            && source.is_ipv4() == destination.is_ipv4()
            && source.ip() != destination.ip()
            && !is_local_address(source)
            && !is_local_address(destination);
        is_usable.then_some(RouteOffer {
            source,
            destination,
            is_public,
        })
    }

    /// Handles the `frames` of a forwarded datagram of `byte_count`. Returns the route of the reply if
    /// they have an acceptable offer. That route gets the allowance of a packet's source.
    pub(super) fn select_direct_reply_route(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        frames: &[RouterFrame],
        byte_count: usize,
    ) -> Option<Route> {
        // Only the last fragment of a request has room for an offer.
        self.peers.get_mut(&peer_id.into())?.forwarded_bytes += byte_count;
        let &[_, RouterFrame::OfferRoute(offer), ..] = frames else {
            return None;
        };
        let (link, measurement) = (Link::Udp(offer.source), &self.measurement);
        let is_hole_open = measurement.get_observed_address() == Some(offer.destination)
            && measurement.is_mapping_shared != Some(false);
        ((offer.is_public || is_hole_open)
            && !self.links.is_udp_blocked()
            && !is_local_address(offer.source)
            && self.can_send_to(offer.source)
            && self.links.is_available_to(link, peer_id))
        .then_some(())?;
        let is_accepted = match offer.is_public {
            true => self.links.has_received_datagram(),
            false => measurement.punched_hole_count >= MIN_PUNCHED_HOLES,
        };
        let peer = self.peers.get_mut(&peer_id.into())?;
        let byte_count = std::mem::take(&mut peer.forwarded_bytes);
        if !offer.is_public {
            (peer.unconfirmed_hole_count).get_or_insert(u8::from(!is_accepted));
        }
        if is_accepted {
            // The segments of a short stream take the selected route.
            peer.replace_forwarded_route(now, Route::Direct(link));
            self.links.grant_allowance(now, link, peer_id, byte_count);
            return Some(Route::Direct(link));
        }
        if !self.retry_budget.is_overloaded(now) && self.start_requested_punch(now, peer_id) {
            self.send_direct_ping(now, peer_id, link);
        }
        None
    }

    /// Called when `peer_id` asks for hole punching. If that follows its offer, the direct route may have
    /// failed, so direct replies pause until a ping on it is answered.
    pub(super) fn suspend_direct_replies(&mut self, peer_id: PeerId) {
        if let Some(peer) = self.peers.get_mut(&peer_id.into())
            && let Some(hole_count) = &mut peer.unconfirmed_hole_count
        {
            *hole_count = std::mem::take(&mut self.measurement.punched_hole_count).max(*hole_count);
        }
    }

    /// Called when `peer_id` has answered a ping on a direct route.
    pub(super) fn confirm_punched_hole(&mut self, peer_id: PeerId) {
        if let Some(peer) = self.peers.get_mut(&peer_id.into())
            && let Some(hole_count) = peer.unconfirmed_hole_count.take()
        {
            let total_count = &mut self.measurement.punched_hole_count;
            *total_count = MIN_PUNCHED_HOLES.min(*total_count + hole_count);
        }
    }
}
