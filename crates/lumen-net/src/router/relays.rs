//! The known relays. A relay is an introducer outside the network, which its URL identifies.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::encode_relay_query;
use super::relay_url::compute_pin;
use super::routes::{AttemptBackoff, MAX_SOCKET_ADDRESSES};
use super::{Link, RelayUrl, Router, Transmit};
use crate::{Introducer, NetworkSecret, PeerAddress};

/// The bound on the relays that were learned from tickets and other peers.
const MAX_LEARNED_RELAYS: usize = 16;
const MAX_RELAYS_PER_ADDRESS: usize = 4;
const QUERY_RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct Relay {
    url: RelayUrl,
    secret: NetworkSecret,
    is_configured: bool,
    /// Where the latest query went.
    socket_addresses: Vec<SocketAddr>,
    /// What the host name has resolved to at other peers, newest first.
    advertised_addresses: Vec<SocketAddr>,
    /// The key that the relay has proved, and where it answers. Until then, the URL may pin a peer's key.
    introducer: Option<Introducer>,
    /// `None` once the relay has answered.
    query_backoff: Option<AttemptBackoff>,
}

#[derive(Default)]
pub(super) struct Relays {
    /// Oldest first.
    relays: Vec<Relay>,
    host_lookups: VecDeque<String>,
}

fn compute_query_proof(secret: &NetworkSecret, sender_id: PeerId) -> blake3::Hash {
    blake3::keyed_hash(
        &secret.0,
        &[&b"lumen-relay-query-v1"[..], &sender_id.0].concat(),
    )
}

fn create_query_backoff(now: Instant) -> Option<AttemptBackoff> {
    Some(AttemptBackoff {
        attempt_count: 0,
        next_attempt_at: Some(now),
    })
}

impl Relays {
    fn insert_relay(&mut self, now: Instant, url: RelayUrl, is_configured: bool) {
        if self.relays.iter().any(|relay| relay.url == url) {
            return;
        }
        let learned = (self.relays.iter().enumerate()).filter(|(_, relay)| !relay.is_configured);
        if learned.clone().count() >= MAX_LEARNED_RELAYS
            && let Some((index, _)) = learned.min_by_key(|(_, relay)| relay.query_backoff.is_none())
        {
            self.relays.remove(index);
        }
        self.relays.push(Relay {
            secret: url.derive_secret(),
            url,
            is_configured,
            socket_addresses: Vec::new(),
            advertised_addresses: Vec::new(),
            introducer: None,
            query_backoff: create_query_backoff(now),
        });
    }

    fn record_advertised_address(&mut self, url: &RelayUrl, address: SocketAddr) {
        if url.authority().parse::<SocketAddr>().is_err()
            && let Some(relay) = self.relays.iter_mut().find(|relay| relay.url == *url)
        {
            relay.advertised_addresses.retain(|other| *other != address);
            relay.advertised_addresses.insert(0, address);
            relay.advertised_addresses.truncate(MAX_SOCKET_ADDRESSES);
        }
    }

    pub fn is_configured_address(&self, address: SocketAddr) -> bool {
        self.relays
            .iter()
            .filter(|relay| relay.is_configured)
            .any(|relay| {
                relay.socket_addresses.contains(&address)
                    || relay
                        .introducer
                        .is_some_and(|own| own.socket_address == address)
            })
    }

    fn find_relay(&self, peer_id: PeerId) -> Option<&Relay> {
        (self.relays.iter())
            .find(|relay| relay.introducer.is_some_and(|own| own.peer_id == peer_id))
    }

    /// `None` unless `peer_id` is a relay.
    pub fn get_secret(&self, peer_id: PeerId) -> Option<NetworkSecret> {
        Some(self.find_relay(peer_id)?.secret)
    }

    /// The secrets of the URLs that pin `peer_id`.
    pub fn iter_pinned_secrets(&self, peer_id: PeerId) -> impl Iterator<Item = NetworkSecret> {
        let pin = (!self.relays.is_empty()).then(|| compute_pin(peer_id));
        let relays =
            (self.relays.iter()).filter(move |relay| Some(relay.url.public_key_pin) == pin);
        relays.map(|relay| relay.secret)
    }

    pub fn find_introducers(&self, relay_urls: &[String]) -> Vec<Introducer> {
        let find_introducer = |text: &String| {
            let url: RelayUrl = text.parse().ok()?;
            self.relays
                .iter()
                .find(|relay| relay.url == url)?
                .introducer
        };
        let relay_urls = relay_urls.iter().take(MAX_RELAYS_PER_ADDRESS);
        relay_urls.filter_map(find_introducer).collect()
    }

    /// The URLs of the relays among `introducers`, then of the configured ones.
    pub fn list_advertised_urls(&self, introducers: &[Introducer]) -> Vec<String> {
        // A relay that has moved has several URLs with one key.
        let used = introducers.iter().filter_map(|introducer| {
            (self.relays.iter())
                .find(|relay| relay.introducer == Some(*introducer))
                .or_else(|| self.find_relay(introducer.peer_id))
        });
        let mut urls = Vec::new();
        for relay in used.chain(self.relays.iter().filter(|relay| relay.is_configured)) {
            let url = relay.url.to_string();
            if !urls.contains(&url) {
                urls.push(url);
            }
        }
        urls
    }

    /// Looks up and queries every relay again, because it may have moved or returned.
    pub fn restart_queries(&mut self, now: Instant) {
        for relay in &mut self.relays {
            relay.query_backoff = create_query_backoff(now);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        let backoffs = self.relays.iter().filter_map(|relay| relay.query_backoff);
        backoffs.filter_map(|backoff| backoff.next_attempt_at).min()
    }
}

impl Router {
    /// Adds a relay. A configured one is advertised, so that other peers learn it, and never evicted.
    pub fn add_relay(&mut self, now: Instant, url: RelayUrl, is_configured: bool) {
        self.measurement.has_configured_relay |= is_configured;
        self.relays.insert_relay(now, url, is_configured);
    }

    pub(super) fn learn_relays(&mut self, now: Instant, address: &PeerAddress) {
        let texts = address.relay_urls.iter().take(MAX_RELAYS_PER_ADDRESS);
        let urls = Vec::from_iter(texts.filter_map(|text| text.parse::<RelayUrl>().ok()));
        for url in &urls {
            self.relays.insert_relay(now, url.clone(), false);
        }
        for introducer in address
            .introducers
            .iter()
            .take(PeerAddress::MAX_INTRODUCERS)
        {
            let is_pinned = |url: &&RelayUrl| url.public_key_pin == compute_pin(introducer.peer_id);
            if let Some(url) = urls.iter().find(is_pinned) {
                (self.relays).record_advertised_address(url, introducer.socket_address);
            }
        }
    }

    /// The next `HOST:PORT` to resolve for [`Self::handle_host_lookup`].
    pub fn poll_host_lookup(&mut self) -> Option<String> {
        self.relays.host_lookups.pop_front()
    }

    /// Queries the relays at `authority`, which has resolved to `socket_addresses`.
    pub fn handle_host_lookup(&mut self, now: Instant, authority: &str, addresses: &[SocketAddr]) {
        for index in 0..self.relays.relays.len() {
            let relay = &mut self.relays.relays[index];
            if relay.url.authority() != authority {
                continue;
            }
            relay.socket_addresses = addresses
                .iter()
                .copied()
                .take(MAX_SOCKET_ADDRESSES)
                .collect();
            for address in relay.socket_addresses.clone() {
                self.send_relay_query(now, index, address);
            }
        }
    }

    fn send_relay_query(&mut self, now: Instant, relay_index: usize, address: SocketAddr) {
        let proof = compute_query_proof(&self.relays.relays[relay_index].secret, self.local_id);
        let packet = encode_relay_query(proof.into(), self.local_id);
        let link = self.links.select_link(address);
        let unanswered_count = (self.relays.relays[relay_index].query_backoff)
            .map_or(0, |backoff| backoff.attempt_count.saturating_sub(1));
        let fallback_link = (self.start_silence_probe(now, link, unanswered_count))
            .then_some(Link::TcpOutgoing(address));
        for link in std::iter::once(link).chain(fallback_link) {
            let packet = packet.clone();
            self.send_to_advertised(now, Transmit { link, packet }, false);
        }
    }

    pub(super) fn query_relays(&mut self, now: Instant) {
        for index in 0..self.relays.relays.len() {
            let relay = &mut self.relays.relays[index];
            if (relay.query_backoff.as_mut())
                .is_some_and(|backoff| backoff.try_start_attempt(now, QUERY_RETRY_INTERVAL))
            {
                let authority = relay.url.authority().to_owned();
                // The first attempt got no answer, so the name server may have failed.
                if (relay.query_backoff).is_some_and(|backoff| backoff.attempt_count > 1) {
                    for address in relay.advertised_addresses.clone() {
                        self.send_relay_query(now, index, address);
                    }
                }
                match authority.parse() {
                    Ok(address) => self.handle_host_lookup(now, &authority, &[address]),
                    Err(_) if self.relays.host_lookups.contains(&authority) => {}
                    Err(_) => self.relays.host_lookups.push_back(authority),
                }
            }
        }
    }

    pub(super) fn answer_relay_query(
        &mut self,
        link: Link,
        proof: [u8; 32],
        sender_id: PeerId,
    ) -> Option<()> {
        (self.is_relay && compute_query_proof(&self.secret?, sender_id) == proof).then_some(())?;
        let packet = self.seal_frames(sender_id, Vec::new())?;
        self.queue_transmit(Transmit { link, packet });
        Some(())
    }

    /// Records that `peer_id` has sealed a packet with the `secret` of a URL that pins it.
    pub(super) fn confirm_relay(
        &mut self,
        now: Instant,
        link: Link,
        peer_id: PeerId,
        secret: NetworkSecret,
    ) {
        let socket_address = link.remote_address();
        let Some(relay) = self.relays.relays.iter_mut().find(|relay| {
            (relay.socket_addresses.contains(&socket_address)
                || (relay.query_backoff.is_some()
                    && relay.advertised_addresses.contains(&socket_address)))
                && relay.secret == secret
                && relay.url.public_key_pin == compute_pin(peer_id)
        }) else {
            return;
        };
        // More peers have IPv4, so its answer replaces that of IPv6.
        (relay.socket_addresses).retain(|other| socket_address.is_ipv6() && other.is_ipv4());
        let introducer = Introducer {
            peer_id,
            socket_address,
        };
        (relay.introducer, relay.query_backoff) = (Some(introducer), None);
        self.introducers.remove_candidate(peer_id);
        self.offer_candidate(now, introducer);
    }
}
