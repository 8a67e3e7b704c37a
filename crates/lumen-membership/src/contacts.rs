//! The addresses that a peer remembers across restarts. No I/O.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use lumen_core::{Address, PeerId, Timestamp};
use lumen_net::{PeerAddress, Ticket};
use serde::{Deserialize, Serialize};

use crate::public_contacts::{FIRST_PUBLIC_SEEDS, PublicContacts};
use crate::record::truncate_address;
use crate::routing::get_ring_distance;

/// The neighbors that are stored beyond the online ones. After a long partition with much churn,
/// one of them can be the only address of the other ring.
const MAX_FORMER_NEIGHBORS: usize = 112;
/// Bounds the stored neighbors, and so the period in which each is probed.
const MAX_NEIGHBORS: usize = 128;
/// The newest ticket contacts are kept. Failures evict none.
const MAX_TICKET_CONTACTS: usize = 32;
const MAX_LOST_CONTACTS: usize = 24;
/// The most recently advertised relays are kept.
const MAX_RELAYS: usize = 8;
/// The nearest remembered neighbors are contacted first: they are the likely sources of a catch-up.
const FIRST_NEIGHBOR_SEEDS: usize = 26;
/// The contacts of the newest ticket.
pub(super) const FIRST_TICKET_SEEDS: usize = 4;
/// The seeds that discovery contacts at the same time.
pub(super) const SEED_BATCH_SIZE: usize =
    FIRST_NEIGHBOR_SEEDS + FIRST_TICKET_SEEDS + FIRST_PUBLIC_SEEDS;

/// The value of the contacts file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Contacts {
    /// The neighbors when the neighborhood was last known, nearest first, then earlier ones.
    pub neighbors: Vec<PeerAddress>,
    pub public: PublicContacts,
    /// The contacts of tickets, newest first. Failures never evict them.
    pub from_tickets: Vec<PeerAddress>,
    /// Neighbors that went offline without an announcement, newest first.
    pub lost: Vec<PeerAddress>,
    /// Neighbors of a mass loss. Ordinary churn does not evict them.
    pub partitioned: Vec<PeerAddress>,
    pub relay_urls: Vec<String>,
    /// The network time at which the neighborhood was last known.
    pub updated_at: Timestamp,
    /// The latest public socket address of this peer.
    pub own_socket_address: Option<SocketAddr>,
    /// The time online minus the time offline at that address, at `updated_at`.
    pub own_uptime_seconds: u32,
}

/// Puts `newest` before the other peers of `list`, and keeps the first `max_count`.
fn prepend_addresses(list: &mut Vec<PeerAddress>, newest: Vec<PeerAddress>, max_count: usize) {
    let older = std::mem::replace(list, newest);
    list.extend(older);
    let mut peer_ids = BTreeSet::new();
    list.retain(|address| peer_ids.insert(address.peer_id));
    list.truncate(max_count);
    list.shrink_to_fit();
}

impl Contacts {
    pub fn add_ticket(&mut self, ticket: &Ticket, own_id: PeerId) {
        // A later ticket can list an older address, so it does not replace the stored one.
        let addresses = (ticket.contacts.iter())
            .filter(|address| address.peer_id != own_id)
            .map(|address| {
                merge_addresses(address.clone(), self.find_ticket_contact(address.peer_id))
            })
            .collect();
        prepend_addresses(&mut self.from_tickets, addresses, MAX_TICKET_CONTACTS);
        let contact_urls = ticket
            .contacts
            .iter()
            .flat_map(|address| &address.relay_urls);
        self.prefer_relays(ticket.relay_urls.iter().chain(contact_urls));
    }

    /// Puts `relay_urls` before the other relays, and keeps the first [`MAX_RELAYS`].
    pub fn prefer_relays<'a>(&mut self, relay_urls: impl IntoIterator<Item = &'a String>) {
        let earlier_urls = std::mem::take(&mut self.relay_urls);
        for url in relay_urls.into_iter().cloned().chain(earlier_urls) {
            if self.relay_urls.len() < MAX_RELAYS && !self.relay_urls.contains(&url) {
                self.relay_urls.push(url);
            }
        }
    }

    pub fn add_lost(&mut self, addresses: Vec<PeerAddress>, is_mass_loss: bool) {
        prepend_addresses(&mut self.lost, addresses, MAX_LOST_CONTACTS);
        if is_mass_loss {
            // Half of the list remains for an earlier partition that has not healed.
            let newest = self.lost.iter().take(MAX_LOST_CONTACTS / 2).cloned();
            prepend_addresses(&mut self.partitioned, newest.collect(), MAX_LOST_CONTACTS);
        }
    }

    /// At most [`MAX_LOST_CONTACTS`] lost neighbors, those of the latest mass loss first.
    pub fn list_lost(&self) -> Vec<PeerAddress> {
        let mut addresses = [&self.lost[..], &self.partitioned[..]].concat();
        let newest = self.partitioned.iter().take(MAX_LOST_CONTACTS / 2);
        prepend_addresses(&mut addresses, newest.cloned().collect(), MAX_LOST_CONTACTS);
        addresses
    }

    /// Adds another peer's lost neighbors, without evicting an own one.
    pub fn append_lost(&mut self, addresses: Vec<PeerAddress>) {
        let addresses = addresses.into_iter().take(MAX_LOST_CONTACTS);
        let own = std::mem::replace(&mut self.lost, addresses.map(truncate_address).collect());
        prepend_addresses(&mut self.lost, own, MAX_LOST_CONTACTS);
    }

    pub fn remove_lost(&mut self, peer_id: PeerId) {
        self.lost.retain(|lost| lost.peer_id != peer_id);
        self.partitioned.retain(|lost| lost.peer_id != peer_id);
    }

    /// Records that a peer is online in the own ring at `address`.
    pub fn record_return(&mut self, address: &PeerAddress) {
        self.remove_lost(address.peer_id);
        if let Some(known) =
            (self.from_tickets.iter_mut()).find(|known| known.peer_id == address.peer_id)
        {
            known.clone_from(address);
        }
    }

    /// Records the current neighbors, and the relays that they use.
    pub fn set_neighbors(&mut self, own_position: Address, mut neighbors: Vec<PeerAddress>) {
        neighbors.sort_by_cached_key(|address| {
            get_ring_distance(own_position, address.peer_id.position())
        });
        self.prefer_relays(neighbors.iter().flat_map(|address| &address.relay_urls));
        let max_count = MAX_NEIGHBORS.min(neighbors.len() + MAX_FORMER_NEIGHBORS);
        prepend_addresses(&mut self.neighbors, neighbors, max_count);
    }

    pub fn is_empty(&self) -> bool {
        self.neighbors.is_empty() && self.from_tickets.is_empty()
    }

    /// Whether this peer remembers a neighbor. False after the loss of the contacts file.
    pub fn has_joined(&self) -> bool {
        !self.neighbors.is_empty()
    }

    /// Whether this peer has a ticket and has never had a neighbor.
    pub fn is_first_join_pending(&self) -> bool {
        !self.has_joined() && !self.from_tickets.is_empty()
    }

    /// Whether `peer_id` is one of the nearest remembered neighbors.
    pub fn is_likely_source(&self, peer_id: PeerId) -> bool {
        (self.neighbors.iter().take(FIRST_NEIGHBOR_SEEDS)).any(|address| address.peer_id == peer_id)
    }

    /// The contacts in the order in which discovery asks them. `max_public_count` limits those that
    /// are only in the list of public peers.
    pub fn list_seeds(&self, own_position: Address, max_public_count: usize) -> Vec<PeerAddress> {
        let mut peer_ids = BTreeSet::new();
        let mut seeds = Vec::new();
        let mut add_seeds = |addresses: &mut dyn Iterator<Item = &PeerAddress>, max_count| {
            let unlisted = addresses.filter(|address| peer_ids.insert(address.peer_id));
            // Either the ticket or the stored contact can be the newer source.
            seeds.extend(unlisted.take(max_count).map(|address| {
                let from_ticket = self.find_ticket_contact(address.peer_id);
                merge_addresses(from_ticket.unwrap_or(address).clone(), Some(address))
            }));
        };
        let mut public = self.public.iter_seeds(own_position);
        let first_public_count = max_public_count.min(FIRST_PUBLIC_SEEDS);
        add_seeds(&mut self.neighbors.iter(), FIRST_NEIGHBOR_SEEDS);
        add_seeds(&mut self.from_tickets.iter(), FIRST_TICKET_SEEDS);
        add_seeds(&mut public, first_public_count);
        for list in [
            &self.from_tickets,
            &self.partitioned,
            &self.neighbors,
            &self.lost,
        ] {
            add_seeds(&mut list.iter(), usize::MAX);
        }
        add_seeds(&mut public, max_public_count - first_public_count);
        seeds
    }

    pub fn find_ticket_contact(&self, peer_id: PeerId) -> Option<&PeerAddress> {
        (self.from_tickets.iter()).find(|contact| contact.peer_id == peer_id)
    }
}

/// Appends the routes of `other` that `address` lacks.
fn merge_addresses(mut address: PeerAddress, other: Option<&PeerAddress>) -> PeerAddress {
    fn append_missing<T: Clone + PartialEq>(list: &mut Vec<T>, others: &[T]) {
        let missing = Vec::from_iter(others.iter().filter(|item| !list.contains(item)).cloned());
        list.extend(missing);
    }
    if let Some(other) = other {
        append_missing(&mut address.socket_addresses, &other.socket_addresses);
        append_missing(&mut address.relay_urls, &other.relay_urls);
        append_missing(&mut address.introducers, &other.introducers);
    }
    truncate_address(address)
}
