//! Look-ups of the holders of an address, and their cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::NetError;
use tokio::time::{Instant, timeout};

use super::message::{PeerQuery, QueryScope};
use super::search::Search;
use super::server::restrict_to_radius;
use super::timing::{REFRESH_INTERVAL, REQUEST_TIMEOUT};
use super::{Membership, PeerRecord};

const MAX_QUERY_COUNT: usize = 32;
const MAX_RECENT_AGE: Duration = Duration::from_secs(10);
/// The bound on the peer records in the cache, about 3 MB.
const MAX_CACHED_RECORDS: usize = 12_000;
/// Look-ups share one search if their addresses lie in the same cell of about this fraction of the
/// known range, which the range of a reply usually covers.
const CELLS_PER_KNOWN_RANGE: u64 = 8;

/// The result of a look-up.
#[derive(Clone, Debug)]
pub struct Holders {
    /// A range that contains the address. `peers` has every online holder of each of its addresses.
    pub range: AddressRange,
    /// Peers whose slices overlap `range`, this peer included. Filter by `slice.get_state_at`.
    pub peers: Vec<Arc<PeerRecord>>,
}

impl Holders {
    pub(super) fn from_records<'a>(
        range: AddressRange,
        records: impl Iterator<Item = &'a Arc<PeerRecord>>,
    ) -> Arc<Self> {
        let peers = records
            .filter(|record| record.slice.range().overlaps(range))
            .cloned()
            .collect();
        Arc::new(Self { range, peers })
    }
}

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

type SearchLock = tokio::sync::Mutex<()>;

#[derive(Default)]
pub(super) struct HolderCache {
    /// The epoch in which the results were received.
    epoch: u64,
    /// Results with the times of their arrival, newest first.
    results: VecDeque<(Instant, Arc<Holders>)>,
    /// Keyed by the first address of a cell.
    search_locks: BTreeMap<Address, Weak<SearchLock>>,
}

impl HolderCache {
    /// The newest result for `address`, if it arrived after `min_time`.
    fn get_result(
        &mut self,
        address: Address,
        epoch: u64,
        min_time: Option<Instant>,
    ) -> Option<Arc<Holders>> {
        if self.epoch < epoch {
            self.epoch = epoch;
            self.results.clear();
        }
        self.expire_results();
        let mut results = self.results.iter();
        let (received_at, holders) =
            results.find(|(_, holders)| holders.range.contains(address))?;
        (Some(*received_at) > min_time).then(|| holders.clone())
    }

    pub fn expire_results(&mut self) {
        while self
            .results
            .pop_back_if(|(time, _)| time.elapsed() > 2 * REFRESH_INTERVAL)
            .is_some()
        {}
    }

    fn insert_result(&mut self, holders: Arc<Holders>) {
        self.results.push_front((Instant::now(), holders));
        let mut record_count = 0;
        self.results.retain(|(_, holders)| {
            record_count += holders.peers.len() + 1;
            record_count <= MAX_CACHED_RECORDS
        });
    }

    /// Drops the results that list `peer_id`. Removing only the peer would leave a result that
    /// claims to have every holder and may not.
    pub fn remove_peer(&mut self, peer_id: PeerId) {
        self.results
            .retain(|(_, holders)| holders.peers.iter().all(|peer| peer.peer_id() != peer_id));
    }

    fn get_search_lock(&mut self, address: Address, known_length: u64) -> Arc<SearchLock> {
        let cell_bits = (known_length / CELLS_PER_KNOWN_RANGE).max(1).ilog2();
        self.search_locks.retain(|_, lock| lock.strong_count() > 0);
        let slot = self
            .search_locks
            .entry(address >> cell_bits << cell_bits)
            .or_default();
        let lock = slot.upgrade().unwrap_or_default();
        *slot = Arc::downgrade(&lock);
        lock
    }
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
