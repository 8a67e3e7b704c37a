//! Selects the contacts of a ticket.

use std::cmp::Reverse;

use lumen_net::{PeerAddress, Ticket};
use rand::seq::SliceRandom;

use crate::Membership;
use crate::public_contacts::FIRST_PUBLIC_SEEDS;
use crate::record::truncate_address;
use crate::view::Liveness;

impl Membership {
    /// A ticket of under 300 characters. It lists this peer, unless that is behind NAT and public
    /// peers are known, and online public peers with a long uptime, the first of them a neighbor, and after many departures all of them; or else any other contacts.
    pub fn create_ticket(&self) -> Ticket {
        let own_address = truncate_address(self.network.transport().get_local_address());
        self.update_state(|state| {
            let mut routes = Vec::from_iter(state.iter_routes());
            self.environment.with_rng(|rng| {
                routes.shuffle(rng);
                // Uptimes within a factor of 2 are equal, which spreads the joins.
                routes.sort_by_key(|route| {
                    Reverse(route.public_uptime_seconds.map(u32::checked_ilog2))
                });
            });
            // Nothing monitors the routes outside the view, so all of them may be offline.
            let mut neighbors = Vec::from_iter(routes.iter().filter_map(|route| {
                (state.view.get_member(route.address.peer_id))
                    .filter(|it| it.liveness == Liveness::Alive)
            }));
            // A peer that leaves or stops has an empty `target_range`.
            neighbors.sort_by_key(|it| it.signed.record.target_range.is_empty());
            // If a fifth of the view has recently gone offline, so have many routes.
            let offline_members = state
                .view
                .iter()
                .filter(|it| it.liveness == Liveness::Offline);
            if 4 * offline_members.count() < neighbors.len() {
                neighbors.truncate(1);
            }
            routes.sort_by_cached_key(|route| {
                (neighbors
                    .iter()
                    .position(|it| it.position == route.position))
                .unwrap_or(usize::MAX)
            });
            let mut others = Vec::from_iter(routes.iter().map(|route| route.address.clone()));
            others.extend(
                state
                    .contacts
                    .list_seeds(state.own.position, FIRST_PUBLIC_SEEDS),
            );
            // A peer without a ring knows only other such peers, so its ticket's contacts come first.
            others.rotate_left(if state.is_discovered { 0 } else { routes.len() });
            others.sort_by_key(|address| !address.is_public);
            let own_index = match own_address.introducers.is_empty() {
                true => 0,
                false => others.partition_point(|address| address.is_public),
            };
            others.iter_mut().for_each(remove_local_addresses);
            state.contacts.prefer_relays(&own_address.relay_urls);
            others.insert(own_index, own_address);
            let relay_url = state.contacts.relay_urls.first().cloned();
            Ticket::from_candidates(
                self.config.secret,
                self.config.replication,
                others,
                relay_url,
            )
        })
    }
}

/// Reduces a public address to its measured socket address, and one for peers without IPv6.
fn remove_local_addresses(address: &mut PeerAddress) {
    if address.is_public {
        let (mut has_ipv4, mut is_first) = (false, true);
        address.socket_addresses.retain(|socket| {
            let is_kept = std::mem::take(&mut is_first) || (socket.is_ipv4() && !has_ipv4);
            has_ipv4 |= socket.is_ipv4();
            is_kept
        });
        address.relay_urls.clear();
    }
}
