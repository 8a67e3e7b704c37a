//! The addresses that a peer remembers across restarts.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, PeerId, Timestamp};
use lumen_net::{PeerAddress, Ticket};
use serde::{Deserialize, Serialize};

use super::partition::{MachinePositions, Suspicion};
use super::record::truncate_address;
use super::routing::get_ring_distance;

pub(super) const MAX_DISTANT_CONTACTS: usize = 24;
const MAX_NEIGHBOR_CONTACTS: usize = 64;
const MAX_EVICTED_CONTACTS: usize = 64;
const MAX_TICKET_CONTACTS: usize = 32;
const MAX_PUBLIC_CONTACTS: usize = 8;
const MAX_LOST_CONTACTS: usize = 24;
const MAX_RELAYS: usize = 8;
/// The nearest remembered neighbors are dialed first: they are the likely sources of a catch-up.
const FIRST_NEIGHBOR_SEEDS: usize = 26;
const FIRST_TICKET_SEEDS: usize = 4;
const FIRST_DISTANT_SEEDS: usize = 2;
/// The seeds that discovery dials at the same time.
pub(super) const SEED_BATCH_SIZE: usize =
    FIRST_NEIGHBOR_SEEDS + FIRST_TICKET_SEEDS + FIRST_DISTANT_SEEDS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Contacts {
    /// The neighbors when the neighborhood was last known, nearest first, then earlier ones.
    pub neighbors: Vec<PeerAddress>,
    /// The peers that `neighbors` has evicted, newest first. After a long partition with much churn,
    /// one of them can be the only address of the other ring.
    #[serde(skip)]
    pub evicted: Vec<PeerAddress>,
    /// A sample of the routing table.
    pub distant: Vec<PeerAddress>,
    /// The contacts of tickets, newest first. Failures never evict them.
    pub from_tickets: Vec<PeerAddress>,
    /// The first peers that accepted a dial from this one. Failures never evict them.
    pub public: Vec<PeerAddress>,
    /// Neighbors that went offline without an announcement, newest first.
    pub lost: Vec<PeerAddress>,
    /// Neighbors lost in a suspected partition. Ordinary churn does not evict them.
    pub partitioned: Vec<PeerAddress>,
    pub relay_urls: Vec<String>,
    /// The machines that were neighbors at `updated_at`.
    /// Each is expected in every known range that contains its position.
    pub expected_machines: MachinePositions,
    /// A suspected partition, with its remaining lifetime at `updated_at`.
    pub suspicion: Option<(Suspicion, Duration)>,
    /// The network time at which the neighborhood was last known.
    pub updated_at: Timestamp,
}

/// Puts `newest` before the other peers of `list`, and keeps the first `max_count`.
fn prepend_addresses(list: &mut Vec<PeerAddress>, newest: Vec<PeerAddress>, max_count: usize) {
    let older = std::mem::replace(list, newest);
    list.extend(older);
    remove_duplicates(list);
    list.truncate(max_count);
    list.shrink_to_fit();
}

fn remove_duplicates(list: &mut Vec<PeerAddress>) {
    let mut peer_ids = BTreeSet::new();
    list.retain(|address| peer_ids.insert(address.peer_id));
}

impl Contacts {
    pub fn add_ticket(&mut self, ticket: &Ticket, own_id: PeerId) {
        let others = ticket
            .contacts
            .iter()
            .filter(|address| address.peer_id != own_id);
        // A later ticket can list an older address, so it does not replace the stored one.
        let addresses = others
            .map(|address| {
                let stored = self.find_ticket_contact(address.peer_id).unwrap_or(address);
                merge_addresses(stored.clone(), Some(address))
            })
            .collect();
        prepend_addresses(&mut self.from_tickets, addresses, MAX_TICKET_CONTACTS);
        self.prefer_relays(&ticket.relay_urls);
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

    /// Records a successful dial. A peer that needs no relay replaces one that has one.
    pub fn add_reachable(&mut self, address: &PeerAddress) {
        let is_listed = self
            .public
            .iter()
            .any(|known| known.peer_id == address.peer_id);
        if is_listed || address.socket_addresses.is_empty() {
            return;
        }
        if self.public.len() < MAX_PUBLIC_CONTACTS {
            self.public.push(address.clone());
        } else if address.relay_urls.is_empty()
            && let Some(relayed) = self
                .public
                .iter_mut()
                .find(|known| !known.relay_urls.is_empty())
        {
            *relayed = address.clone();
        }
    }

    pub fn add_lost(&mut self, addresses: Vec<PeerAddress>, is_mass_loss: bool) {
        prepend_addresses(&mut self.lost, addresses, MAX_LOST_CONTACTS);
        if is_mass_loss {
            // Half of the list remains for an earlier partition that has not healed.
            let newest = self
                .lost
                .iter()
                .take(MAX_LOST_CONTACTS / 2)
                .cloned()
                .collect();
            prepend_addresses(&mut self.partitioned, newest, MAX_LOST_CONTACTS);
        }
    }

    /// At most [`MAX_LOST_CONTACTS`] lost neighbors, those of the latest suspected partition first.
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
        for known in self.from_tickets.iter_mut().chain(&mut self.public) {
            if known.peer_id == address.peer_id {
                known.clone_from(address);
            }
        }
    }

    /// Records the current neighbors and distant peers, and the relays that they use.
    pub fn set_online_peers(
        &mut self,
        own_position: Address,
        mut neighbors: Vec<PeerAddress>,
        distant: Vec<PeerAddress>,
    ) {
        neighbors.sort_by_cached_key(|address| {
            get_ring_distance(own_position, address.peer_id.position())
        });
        self.prefer_relays(neighbors.iter().flat_map(|address| &address.relay_urls));
        let online_count = neighbors.len();
        prepend_addresses(&mut self.neighbors, neighbors, usize::MAX);
        let evicted = (self.neighbors.iter()).skip(online_count.max(MAX_NEIGHBOR_CONTACTS));
        prepend_addresses(
            &mut self.evicted,
            evicted.cloned().collect(),
            MAX_EVICTED_CONTACTS,
        );
        self.neighbors.truncate(MAX_NEIGHBOR_CONTACTS);
        self.neighbors.shrink_to_fit();
        prepend_addresses(&mut self.distant, distant, MAX_DISTANT_CONTACTS);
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

    /// Every contact, in the order in which discovery dials them.
    pub fn list_seeds(&self) -> Vec<PeerAddress> {
        let lists = [
            &self.from_tickets,
            &self.public,
            &self.neighbors,
            &self.distant,
            &self.partitioned,
            &self.lost,
        ];
        let mut seeds: Vec<_> = (self.neighbors.iter().take(FIRST_NEIGHBOR_SEEDS))
            .chain(self.from_tickets.iter().take(FIRST_TICKET_SEEDS))
            .chain(self.distant.iter().take(FIRST_DISTANT_SEEDS))
            .chain(lists.into_iter().flatten())
            .cloned()
            .collect();
        remove_duplicates(&mut seeds);
        seeds
            .into_iter()
            .map(|seed| self.add_ticket_addresses(seed))
            .collect()
    }

    /// Adds what a ticket says about the same peer, because either source can be the newer one.
    fn add_ticket_addresses(&self, seed: PeerAddress) -> PeerAddress {
        let preferred = self.find_ticket_contact(seed.peer_id);
        merge_addresses(seed, preferred)
    }

    fn find_ticket_contact(&self, peer_id: PeerId) -> Option<&PeerAddress> {
        (self.from_tickets.iter()).find(|contact| contact.peer_id == peer_id)
    }
}

/// Puts the socket addresses and relays of `preferred` before those of `address`.
fn merge_addresses(mut address: PeerAddress, preferred: Option<&PeerAddress>) -> PeerAddress {
    if let Some(preferred) = preferred {
        (address.socket_addresses).retain(|socket| !preferred.socket_addresses.contains(socket));
        (address.socket_addresses).splice(..0, preferred.socket_addresses.iter().copied());
        (address.relay_urls).retain(|url| !preferred.relay_urls.contains(url));
        (address.relay_urls).splice(..0, preferred.relay_urls.iter().cloned());
    }
    truncate_address(address)
}
