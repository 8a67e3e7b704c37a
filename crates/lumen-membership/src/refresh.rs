//! Keeps the routing table fresh.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use lumen_net::PeerAddress;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep};

use super::Membership;
use super::message::{Reply, Request};
use super::record::create_connected_address;
use super::routing::{MAX_SAMPLE_CONTACTS, get_ring_distance, select_nearest};
use super::search::QUERY_TIMEOUT;

/// The first refresh waits this long, so that it does not compete with a catch-up.
const INITIAL_DELAY: Duration = Duration::from_secs(3);
/// How often the loop checks whether a refresh is due.
const CHECK_INTERVAL: Duration = Duration::from_secs(20);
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
        }
        sleep(CHECK_INTERVAL).await;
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
        if let Ok(Reply::Sample(mut contacts)) = result.map(|response| response.reply) {
            contacts.truncate(MAX_SAMPLE_CONTACTS);
            // In their given order, every table would keep the last peer of each cell.
            membership.environment.with_rng(|rng| contacts.shuffle(rng));
            return membership.update_state(|state| {
                for contact in contacts {
                    if sector.contains(contact.address.peer_id.position()) {
                        state.add_contact(contact);
                    }
                }
            });
        }
    }
}
