//! Fills the routing table with samples of other tables, and renews it.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::AddressRange;
use lumen_net::{PeerAddress, Priority, sleep_aligned};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use crate::Membership;
use crate::message::{MembershipReply, MembershipRequest};
use crate::public_contacts::SHARED_CONTACT_COUNT;
use crate::routing::MAX_SAMPLE_CONTACTS;
use crate::state::Neighborhood;
use crate::timing::{REFRESH_INTERVAL, REQUEST_TIMEOUT, TICK_INTERVAL};

/// A sample comes from one of this many peers nearest to the middle of the sector.
const SAMPLE_SOURCE_COUNT: usize = 4;
/// Every sector is renewed within this time. A route passes about 4 tables, and expires after an hour.
const REFRESH_CYCLE: Duration = REFRESH_INTERVAL.saturating_mul(10);

pub(super) async fn run_refresh_loop(membership: Arc<Membership>) {
    let mut changes = membership.watch_neighborhood();
    loop {
        let has_sectors =
            |it: &Arc<Neighborhood>| it.is_known && it.known_range != AddressRange::FULL;
        let Ok(epoch) = changes.wait_for(has_sectors).await.map(|it| it.epoch) else {
            return;
        };
        tokio::select! {
            biased;
            _ = changes.wait_for(|it| !has_sectors(it) || it.epoch != epoch) => {}
            () = refresh_routes(&membership) => {}
        }
    }
}

/// Fills the sparse sectors, and renews one sector after another. Never returns.
async fn refresh_routes(membership: &Membership) {
    // The first sample waits, so that it does not compete with a catch-up.
    sleep(TICK_INTERVAL).await;
    let (mut fill_delay, mut sector_index) = (TICK_INTERVAL, 0);
    loop {
        let sectors = membership.update_state(|state| {
            state.table.expire_routes(state.get_elapsed_seconds());
            state.table.list_sectors()
        });
        let interval = REFRESH_INTERVAL.min(REFRESH_CYCLE / sectors.len().max(1) as u32);
        let (filled_count, is_full) = fill_sectors(membership, &sectors).await;
        if filled_count > 0 {
            membership.refresh_signal.notify_one();
            fill_delay = TICK_INTERVAL;
        }
        if !is_full && fill_delay < interval {
            sleep(fill_delay).await;
            fill_delay *= 2;
            continue;
        }
        sleep_aligned(interval).await;
        sector_index = (sector_index + 1) % sectors.len().max(1);
        if let Some(&sector) = sectors.get(sector_index) {
            refresh_sector(membership, sector).await;
        }
    }
}

/// Samples the sparse `sectors` until one stays sparse: after a restart of all peers, the source of a
/// distant sector must first fill its own near ones. Returns the number filled, and whether none is left.
async fn fill_sectors(membership: &Membership, sectors: &[AddressRange]) -> (usize, bool) {
    let is_sparse = |sector| {
        membership.update_state(|state| state.table.is_sparse(sector, state.view.known_range()))
    };
    let mut filled_count = 0;
    for &sector in sectors.iter().filter(|sector| is_sparse(**sector)) {
        refresh_sector(membership, sector).await;
        if is_sparse(sector) {
            return (filled_count, false);
        }
        filled_count += 1;
    }
    (filled_count, true)
}

/// Fetches contacts in `sector` from a peer near its middle, whose table is finer there.
async fn refresh_sector(membership: &Membership, sector: AddressRange) {
    let load = membership.network.load();
    let _permit = load.acquire_permit(Priority::Maintenance).await;
    let middle = sector.start().wrapping_add((sector.length() / 2) as u32);
    let routed_addresses: Vec<PeerAddress> = membership.update_state(|state| {
        let routes = state.list_nearest_routes(middle, SAMPLE_SOURCE_COUNT, |_| true);
        let chosen = membership.environment.with_rng(|rng| routes.sample(rng, 2));
        chosen.map(|route| route.address.clone()).collect()
    });
    let request = MembershipRequest::Sample(sector);
    for address in routed_addresses {
        let result = (membership.send_request(&address, &request, REQUEST_TIMEOUT)).await;
        if let Ok(MembershipReply::Contacts(mut contacts)) = result.map(|response| response.reply) {
            contacts.truncate(MAX_SAMPLE_CONTACTS + SHARED_CONTACT_COUNT);
            contacts.retain(|contact| sector.contains(contact.address.peer_id.position()));
            // In their given order, every table would keep the last peer of each cell.
            membership.environment.with_rng(|rng| contacts.shuffle(rng));
            return membership.update_state(|state| {
                state.store_public_contacts(contacts.clone());
                contacts
                    .into_iter()
                    .for_each(|contact| state.add_contact(contact));
            });
        }
    }
}
