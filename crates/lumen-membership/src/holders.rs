//! Look-ups of the holders of an address, and their cache.

use std::sync::Arc;

use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::NetError;
use tokio::time::{Instant, timeout};

use super::message::{PeerQuery, QueryScope};
use super::search::Search;
use super::server::restrict_to_radius;
use super::timing::REQUEST_TIMEOUT;
use super::{Membership, PeerRecord};
use crate::holder_cache::{Holders, MAX_RECENT_AGE};

const MAX_QUERY_COUNT: usize = 32;

/// Whether a look-up may use the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// A cached result is acceptable.
    Cached,
    /// A result of the last 10 s is acceptable.
    Recent,
    /// Bypass the cache, as after a refusal by a cached holder.
    Fresh,
}

impl Membership {
    /// Finds the holders of `address`, within 8 s. Concurrent look-ups of one range share work.
    pub async fn find_holders(
        self: &Arc<Self>,
        address: Address,
        freshness: Freshness,
    ) -> Result<Arc<Holders>, NetError> {
        if self.network.is_paused() {
            return Err(NetError::Paused);
        }
        let lookup = timeout(
            2 * REQUEST_TIMEOUT,
            self.look_up_holders(address, freshness),
        );
        lookup.await.map_err(|_| NetError::Timeout)?
    }

    async fn look_up_holders(
        &self,
        address: Address,
        freshness: Freshness,
    ) -> Result<Arc<Holders>, NetError> {
        let min_time = match freshness {
            Freshness::Cached => None,
            Freshness::Recent => Instant::now().checked_sub(MAX_RECENT_AGE),
            Freshness::Fresh => Some(Instant::now()),
        };
        let neighborhood = self.wait_until_known().await;
        if neighborhood.known_range.contains(address) {
            let own_record = self.get_own_record();
            let records = neighborhood.neighbors.iter().chain([&own_record]);
            return Ok(Holders::from_records(neighborhood.known_range, records));
        }
        let get_cached = || {
            self.cache
                .lock()
                .get_result(address, neighborhood.epoch, min_time)
        };
        if let Some(holders) = get_cached() {
            return Ok(holders);
        }
        let search_lock = self
            .cache
            .lock()
            .get_search_lock(address, neighborhood.known_range.length());
        let _guard = search_lock.lock().await;
        let _permit = self.search_permits.acquire().await;
        if let Some(holders) = get_cached() {
            return Ok(holders);
        }
        let (range, records) = Box::pin(self.search_records(address)).await?;
        // Bounds the part of the ring that one wrong reply can affect through the cache.
        let range = restrict_to_radius(range, address, neighborhood.known_range.length() / 2);
        let holders = Holders::from_records(range, records.iter());
        self.cache.lock().insert_result(holders.clone());
        Ok(holders)
    }

    /// Drops the cached look-ups of `address`, which have turned out to lack a holder.
    pub fn invalidate_holders(&self, address: Address) {
        (self.cache.lock().results).retain(|(_, holders)| !holders.range.contains(address));
    }

    /// Finds the record of an online peer, within 8 s.
    pub async fn find_peer(self: &Arc<Self>, peer_id: PeerId) -> Option<Arc<PeerRecord>> {
        self.try_find_peer(peer_id).await.ok()?
    }

    /// Like [`Self::find_peer`], but distinguishes an offline peer from a failed look-up.
    pub async fn try_find_peer(
        self: &Arc<Self>,
        peer_id: PeerId,
    ) -> Result<Option<Arc<PeerRecord>>, NetError> {
        let lookup = async {
            let neighborhood = self.wait_until_known().await;
            let is_neighbor = neighborhood
                .neighbors
                .iter()
                .any(|peer| peer.peer_id() == peer_id);
            if is_neighbor || neighborhood.known_range.contains(peer_id.position()) {
                return Ok(neighborhood.neighbors.clone());
            }
            Ok::<_, NetError>(self.search_records(peer_id.position()).await?.1)
        };
        let records = timeout(2 * REQUEST_TIMEOUT, lookup).await??;
        Ok((records.into_iter()).find(|record| record.peer_id() == peer_id))
    }

    /// Asks the network for a range around `target` and the records relevant to it.
    pub(super) async fn search_records(
        &self,
        target: Address,
    ) -> Result<(AddressRange, Vec<Arc<PeerRecord>>), NetError> {
        let mut search = Search::new(
            self,
            PeerQuery {
                target,
                scope: QueryScope::Holders,
            },
            MAX_QUERY_COUNT,
        );
        search.add_local_candidates();
        let create_error =
            || NetError::Unreachable(format!("no reachable peer knows address {target:08x}"));
        let answer = search.find_answer().await.ok_or_else(create_error)?;
        Ok((answer.range, answer.records))
    }
}
