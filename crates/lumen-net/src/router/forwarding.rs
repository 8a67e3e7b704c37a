//! The service of a public peer or a relay: it admits clients and forwards packets, within limits.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::introducers::RENEWAL_INTERVAL;
use super::packet::{
    RouterPacket, RouterToken, ShortPeerId, are_tokens_equal, compute_token, encode_forwarded,
};
use super::table::LruTable;
use super::{Link, Route, Router, Transmit};
use crate::{NetworkOptions, NetworkSecret};

const CLIENT_TIMEOUT: Duration = RENEWAL_INTERVAL.saturating_add(Duration::from_secs(5));
/// Further clients are asked to move. With one public peer in five, the average is 8.
const PREFERRED_MAX_CLIENTS: usize = 16;
const MAX_CLIENTS: usize = 512;
/// Under a forwarding limit, one client is admitted for each of these.
const CLIENT_BYTES_PER_SECOND: u64 = 200;
/// Unused allowance accumulates for this long.
const BURST_SECONDS: f64 = 0.25;
/// Holds a whole request and its response.
const MIN_BURST_BYTES: f64 = 16_384.0;

/// Limits on forwarded bytes. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default)]
pub struct ForwardingLimits {
    /// The limit for all senders together.
    pub total_bytes_per_second: Option<u64>,
    /// The limit for each sender.
    pub peer_bytes_per_second: Option<u64>,
}

impl From<&NetworkOptions> for ForwardingLimits {
    /// A quarter of the lower limit, which is the share that no service is guaranteed.
    fn from(options: &NetworkOptions) -> Self {
        let limits = [
            options.upload_bytes_per_second,
            options.download_bytes_per_second,
        ];
        Self {
            total_bytes_per_second: limits.into_iter().flatten().min().map(|rate| rate / 4),
            peer_bytes_per_second: None,
        }
    }
}

/// A token bucket, stored as the bytes that are not yet repaid.
#[derive(Clone, Copy)]
struct Debt {
    byte_count: f64,
    updated_at: Instant,
}

impl Debt {
    fn new(now: Instant) -> Self {
        Self {
            byte_count: 0.0,
            updated_at: now,
        }
    }

    /// QUIC packets may use only half of the burst, so that they do not displace exchanges.
    fn try_add_packet(
        &mut self,
        now: Instant,
        rate: u64,
        byte_count: usize,
        is_quic: bool,
    ) -> bool {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.byte_count = (self.byte_count - elapsed.as_secs_f64() * rate as f64).max(0.0);
        let burst_bytes = (BURST_SECONDS * rate as f64).max(MIN_BURST_BYTES);
        let is_admitted = self.byte_count < burst_bytes / if is_quic { 2.0 } else { 1.0 };
        if is_admitted {
            self.byte_count += byte_count as f64;
        }
        is_admitted
    }
}

struct ForwardingClient {
    registered_at: Instant,
    is_surplus: bool,
}

pub(super) struct Forwarder {
    limits: ForwardingLimits,
    total_debt: Debt,
    /// By sender, and by whether its link is validated. So replays from other addresses have their own debt.
    peer_debts: LruTable<(PeerId, bool), Debt>,
    clients: BTreeMap<PeerId, ForwardingClient>,
}

impl Forwarder {
    pub fn new(now: Instant, limits: ForwardingLimits) -> Self {
        Self {
            limits,
            total_debt: Debt::new(now),
            peer_debts: LruTable::new(),
            clients: BTreeMap::new(),
        }
    }

    /// Returns whether the client is surplus, or `None` if it is refused.
    fn register_client(&mut self, now: Instant, peer_id: PeerId) -> Option<bool> {
        (self.clients)
            .retain(|id, client| *id != peer_id && now - client.registered_at < CLIENT_TIMEOUT);
        let affordable_count = (self.limits.total_bytes_per_second)
            .map_or(usize::MAX, |rate| (rate / CLIENT_BYTES_PER_SECOND) as usize);
        if self.clients.len() >= MAX_CLIENTS.min(affordable_count) {
            return None;
        }
        let regular = self.clients.values().filter(|client| !client.is_surplus);
        let is_surplus = regular.count() >= PREFERRED_MAX_CLIENTS.min(affordable_count / 8);
        let client = ForwardingClient {
            registered_at: now,
            is_surplus,
        };
        self.clients.insert(peer_id, client);
        Some(is_surplus)
    }

    fn try_charge(
        &mut self,
        now: Instant,
        source: (PeerId, bool),
        bytes: usize,
        is_quic: bool,
    ) -> bool {
        let is_within_peer_limit = self.limits.peer_bytes_per_second.is_none_or(|rate| {
            let debt = (self.peer_debts).get_or_insert(now, source, || Debt::new(now));
            debt.try_add_packet(now, rate, bytes, is_quic)
        });
        is_within_peer_limit
            && (self.limits.total_bytes_per_second)
                .is_none_or(|rate| self.total_debt.try_add_packet(now, rate, bytes, is_quic))
    }
}

pub(super) fn compute_forward_proof(
    secret: &NetworkSecret,
    [sender_id, forwarder_id]: [PeerId; 2],
    target: ShortPeerId,
    inner: &[u8],
) -> RouterToken {
    let purpose = b"lumen-forward-proof-v1";
    compute_token(
        &secret.0,
        &[purpose, &sender_id.0, &forwarder_id.0, &target.0, inner],
    )
}

impl Router {
    /// Returns whether this introducer is crowded, or `None` if it refuses. A relay always counts
    /// as crowded, so that its load does not grow with a network that has public peers. So does a
    /// peer that may be behind an address-restricted NAT, or that only nearby peers may reach.
    pub(super) fn register_client(&mut self, now: Instant, peer_id: PeerId) -> Option<bool> {
        if self.is_relay {
            return Some(true);
        }
        let is_private = self.measurement.is_public == Some(false);
        // Without an introducer of its own, this peer may be the only one that the client reaches.
        if is_private && !self.measurement.has_udp_dial_back() && self.has_required_introducer() {
            return None;
        }
        let is_last_resort = is_private || self.links.tcp_fallbacks.is_blocked_beyond_site();
        (self.forwarder.register_client(now, peer_id))
            .map(|is_crowded| is_crowded || is_last_resort)
    }

    /// Passes `inner` on, only between two holders of the secret and never with more bytes than
    /// arrived. `None` if the packet does not prove the secret, or is a replay.
    pub(super) fn forward_packet(
        &mut self,
        now: Instant,
        (link, byte_count): (Link, usize),
        (target, proof): (ShortPeerId, RouterToken),
        inner: &[u8],
    ) -> Option<()> {
        let (sender_id, is_quic) = match RouterPacket::decode(inner)? {
            RouterPacket::Sealed { header, .. } => (header.sender_id, false),
            RouterPacket::Quic => (self.links.get_peer_id(link)?, true),
            _ => return None,
        };
        let peer_ids = [sender_id, self.local_id];
        let expected = compute_forward_proof(&self.secret?, peer_ids, target, inner);
        are_tokens_equal(proof, expected).then_some(())?;
        self.admit_copy(now, sender_id, link, proof)?;
        self.record_link_arrival(now, link, sender_id, byte_count);
        let source = (sender_id, self.links.is_validated(link));
        self.record_arrival(now, sender_id, Route::Direct(link));
        if is_quic {
            self.challenge_link(now, link);
        }
        for route in self.list_current_routes(now, target) {
            let packet = encode_forwarded(sender_id.into(), inner);
            if let Route::Direct(link) = route
                && self
                    .forwarder
                    .try_charge(now, source, packet.len(), is_quic)
            {
                self.send_to_source(now, Transmit { link, packet });
            }
        }
        Some(())
    }

    /// Pings a public peer for `client_id`. Packets to it wait until it has answered.
    pub(super) fn handle_introduction(
        &mut self,
        now: Instant,
        client_id: PeerId,
        peer_id: PeerId,
        address: SocketAddr,
    ) {
        let link = Link::Udp(address);
        if self.links.is_available_to(link, peer_id)
            && !self.is_relay
            && self.get_route(now, peer_id).is_none()
            && self.admit_introduction(now, client_id)
        {
            self.links.insert_link(now, link, peer_id, 0);
            self.record_arrival(now, peer_id, Route::Direct(link));
            self.challenge_link(now, link);
        }
    }
}
