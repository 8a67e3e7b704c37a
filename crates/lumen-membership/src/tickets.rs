//! Selects the contacts of a ticket.

use std::cmp::Reverse;
use std::net::SocketAddr;

use lumen_net::{PeerAddress, Ticket, is_local_address};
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
            remove_local_addresses(&mut others);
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

/// Reduces each public address to its measured socket address, and one for peers without IPv6. The first
/// that has a global IPv6 address keeps it too, and moves to the second index at most, so that it fits.
fn remove_local_addresses(addresses: &mut [PeerAddress]) {
    let is_global_ipv6 = |socket: &SocketAddr| socket.is_ipv6() && !is_local_address(*socket);
    let ipv6_index = (addresses.iter())
        .position(|it| it.is_public && it.socket_addresses.iter().any(is_global_ipv6));
    for (index, address) in (addresses.iter_mut().enumerate()).filter(|it| it.1.is_public) {
        let sockets = &address.socket_addresses;
        let ipv6_socket =
            (sockets.iter().copied().find(is_global_ipv6)).filter(|_| ipv6_index == Some(index));
        let ipv4_socket = sockets.iter().copied().find(SocketAddr::is_ipv4);
        let kept_sockets = [sockets.first().copied(), ipv4_socket, ipv6_socket];
        (address.socket_addresses).retain(|socket| kept_sockets.contains(&Some(*socket)));
        address.relay_urls.clear();
    }
    if let Some(index) = ipv6_index.filter(|index| *index > 1) {
        addresses[1..=index].rotate_right(1);
    }
}
