//! Keeps the routing table fresh, and one connection open into each arc of the ring.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, PeerId};
use lumen_net::{NetError, PeerAddress};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{Instant, sleep};

use super::Membership;
use super::message::{Reply, Request};
use super::record::create_connected_address;
use super::routing::{
    ARC_COUNT, MAX_SAMPLE_CONTACTS, get_arc_index, get_ring_distance, select_nearest,
};
use super::search::QUERY_TIMEOUT;

/// The first refresh waits this long, so that it does not compete with a catch-up.
const INITIAL_DELAY: Duration = Duration::from_secs(3);
/// Shorter than the time after which the connection pool closes an unused connection.
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// One sector is refreshed in each interval.
const SECTOR_INTERVAL: Duration = Duration::from_secs(60);
/// A sample comes from one of this many peers nearest to the middle of the sector.
const SAMPLE_SOURCE_COUNT: usize = 4;

pub(super) async fn run_refresh_loop(membership: Arc<Membership>) {
    // The epoch and the known length at the last refresh of all sectors.
    let mut last_full_refresh: Option<(u64, u64)> = None;
    let mut next_sector_at = Instant::now();
    let mut sector_index = 0;
    membership.wait_until_known().await;
    sleep(INITIAL_DELAY).await;
    loop {
        let neighborhood = membership.wait_until_known().await;
        let (epoch, known_range) = (neighborhood.epoch, neighborhood.known_range);
        drop(neighborhood);
        membership.cache.lock().expire_results();
        let sectors = membership.update_state(|state| {
            state.table.expire_routes(state.get_uptime_seconds());
            state.table.list_sectors()
        });
        if known_range != AddressRange::FULL && !sectors.is_empty() {
            // The table is outdated as a whole once the density of peers has changed by half.
            let is_table_current = last_full_refresh.is_some_and(|(last_epoch, length)| {
                last_epoch == epoch
                    && (length * 2 / 3..length * 3 / 2).contains(&known_range.length())
            });
            if !is_table_current {
                last_full_refresh = Some((epoch, known_range.length()));
                for &sector in &sectors {
                    refresh_sector(&membership, sector).await;
                }
            } else if Instant::now() >= next_sector_at {
                next_sector_at = Instant::now() + SECTOR_INTERVAL;
                sector_index = (sector_index + 1) % sectors.len();
                refresh_sector(&membership, sectors[sector_index]).await;
            }
            join_all((0..ARC_COUNT).map(|arc_index| ping_arc(&membership, arc_index))).await;
        }
        sleep(PING_INTERVAL).await;
    }
}

/// Fetches contacts in `sector` from a peer near its middle, whose table is finer there.
async fn refresh_sector(membership: &Membership, sector: AddressRange) {
    let middle = sector.start().wrapping_add((sector.length() / 2) as u32);
    let is_central = |peer_id: &PeerId| {
        u64::from(get_ring_distance(peer_id.position(), middle)) < sector.length() / 4
    };
    let connected_id = membership
        .network
        .get_connected_peers()
        .into_iter()
        .find(is_central);
    let routed_addresses: Vec<PeerAddress> = membership.update_state(|state| {
        let routes = select_nearest(state.iter_routes(), middle, SAMPLE_SOURCE_COUNT);
        let chosen = membership.environment.with_rng(|rng| routes.sample(rng, 2));
        chosen.map(|route| route.address.clone()).collect()
    });
    for address in connected_id
        .map(create_connected_address)
        .into_iter()
        .chain(routed_addresses)
    {
        let result = membership
            .send_request(&address, &Request::Sample(sector), QUERY_TIMEOUT)
            .await;
        if let Ok(Reply::Sample(contacts)) = result.map(|response| response.reply) {
            return membership.update_state(|state| {
                for contact in contacts.into_iter().take(MAX_SAMPLE_CONTACTS) {
                    if sector.contains(contact.address.peer_id.position()) {
                        state.add_contact(contact);
                    }
                }
            });
        }
    }
}

/// Uses or opens a connection into one arc, so that the first hop of a look-up needs no handshake.
async fn ping_arc(membership: &Membership, arc_index: u32) {
    let own_position = membership.get_own_record().position();
    if get_arc_index(own_position) == arc_index {
        return;
    }
    // The order is the same at both ends, so two peers tend to choose the same connection.
    let connected_id = (membership.network.get_connected_peers().into_iter())
        .filter(|peer_id| get_arc_index(peer_id.position()) == arc_index)
        .min_by_key(|peer_id| (peer_id.position() ^ own_position).reverse_bits());
    let address = connected_id.map(create_connected_address).or_else(|| {
        membership.update_state(|state| {
            let routes = state
                .iter_routes()
                .filter(|route| get_arc_index(route.position) == arc_index);
            let route = membership.environment.with_rng(|rng| routes.choose(rng))?;
            Some(route.address.clone())
        })
    });
    if let Some(address) = address
        && let Err(NetError::Timeout) = membership
            .send_request(&address, &Request::Ping, QUERY_TIMEOUT)
            .await
    {
        membership.report_unreachable(address.peer_id);
    }
}
