//! Finds the peers that respond right after a partition, while views and look-ups still list the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lumen_core::{AddressRange, PeerId};
use lumen_net::PeerAddress;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::message::{MembershipReply, MembershipRequest, PeerQuery, QueryScope};
use super::record::{create_connected_address, is_address_bounded};
use super::routing::MAX_SAMPLE_CONTACTS;
use super::timing::{REQUEST_TIMEOUT, SLOW_ROUND_TRIP, TYPICAL_ROUND_TRIP};
use super::{Membership, PeerRecord};

/// The number of known peers whose pings decide whether this peer is in a minority.
const SAMPLE_SIZE: usize = 8;
/// The most peers that one search returns.
const MAX_RESPONDER_COUNT: usize = 8;
const WAVE_INTERVAL: Duration = TYPICAL_ROUND_TRIP.saturating_mul(2);

impl Membership {
    /// Whether at most half of a random sample of the view and the routes responds. Stored contacts
    /// do not count, because most of them may have been offline for long.
    pub async fn is_in_minority(&self) -> bool {
        let mut addresses = self
            .update_state(|state| Vec::from_iter(state.iter_routes().map(|it| it.address.clone())));
        self.environment.with_rng(|rng| addresses.shuffle(rng));
        addresses.truncate(SAMPLE_SIZE);
        let majority_count = addresses.len() / 2 + 1;
        !addresses.is_empty()
            && self.ping_addresses(addresses, majority_count).await.len() < majority_count
    }

    /// Pings the known peers until a few respond, and then those that the responders know. Returns the records of a few
    /// responders.
    pub async fn find_responsive_peers(&self) -> Vec<Arc<PeerRecord>> {
        let mut known = self.list_known_addresses();
        let mut addresses = Vec::from_iter(known.values().cloned());
        addresses.sort_by_key(|it| !self.network.is_recent_peer(&it.peer_id));
        let mut responders = self.ping_addresses(addresses, MAX_RESPONDER_COUNT).await;
        if responders.len() < MAX_RESPONDER_COUNT {
            let samples = join_all(responders.iter().map(|it| self.fetch_sample(it))).await;
            let mut addresses = samples.concat();
            let own_id = self.get_own_record().peer_id();
            addresses.retain(|it| {
                it.peer_id != own_id && known.insert(it.peer_id, it.clone()).is_none()
            });
            let max_count = MAX_RESPONDER_COUNT - responders.len();
            responders.extend(self.ping_addresses(addresses, max_count).await);
        }
        let records = join_all(responders.iter().map(|it| self.fetch_record(it))).await;
        records.into_iter().flatten().collect()
    }

    /// The recent peers, the stored contacts, the routes and the view.
    fn list_known_addresses(&self) -> BTreeMap<PeerId, PeerAddress> {
        let recent_ids = self.network.get_recent_peers();
        self.update_state(|state| {
            // A later address of a peer replaces an earlier one.
            let addresses = (recent_ids.into_iter().map(create_connected_address))
                .chain(state.contacts.list_seeds(state.own.position, usize::MAX))
                .chain(state.iter_routes().map(|route| route.address.clone()));
            addresses.map(|it| (it.peer_id, it)).collect()
        })
    }

    /// The first `max_count` of `addresses` that respond. The pings start in waves of doubling size,
    /// and the last has two slow round trips.
    async fn ping_addresses(
        &self,
        addresses: Vec<PeerAddress>,
        max_count: usize,
    ) -> Vec<PeerAddress> {
        let get_delay = |index: usize| WAVE_INTERVAL * (index / SAMPLE_SIZE + 1).ilog2();
        let timeout = get_delay(addresses.len().saturating_sub(1)) + 2 * SLOW_ROUND_TRIP;
        let pings = addresses.into_iter().enumerate();
        let pings = FuturesUnordered::from_iter(pings.map(|(index, address)| async move {
            sleep(get_delay(index)).await;
            let result =
                (self.send_request(&address, &MembershipRequest::Ping, REQUEST_TIMEOUT)).await;
            result.is_ok().then_some(address)
        }));
        let responders = pings.filter_map(std::future::ready).take(max_count);
        (responders.take_until(sleep(timeout)).collect()).await
    }

    async fn fetch_sample(&self, address: &PeerAddress) -> Vec<PeerAddress> {
        let request = MembershipRequest::Sample(AddressRange::FULL);
        let response = self.send_request(address, &request, REQUEST_TIMEOUT).await;
        let Ok(MembershipReply::Contacts(contacts)) = response.map(|response| response.reply)
        else {
            return Vec::new();
        };
        let contacts = contacts.into_iter().take(MAX_SAMPLE_CONTACTS);
        (contacts.map(|it| it.address).filter(is_address_bounded)).collect()
    }

    /// Asks the peer at `address` for its own record.
    async fn fetch_record(&self, address: &PeerAddress) -> Option<Arc<PeerRecord>> {
        let request = MembershipRequest::Query(PeerQuery {
            target: address.peer_id.position(),
            scope: QueryScope::Holders,
        });
        let response = self.send_request(address, &request, REQUEST_TIMEOUT).await;
        let records = match response.ok()?.reply {
            MembershipReply::Holders { records, .. } => {
                Vec::from_iter(records.0.iter().map(|content| content.record.clone()))
            }
            MembershipReply::Referral { responder, .. } => vec![responder.signed.record.clone()],
            _ => return None,
        };
        (records.into_iter()).find(|it| it.peer_id() == address.peer_id && it.is_bounded())
    }
}
