//! The results of look-ups, and their cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId};
use tokio::time::Instant;

use crate::PeerRecord;
use crate::timing::REFRESH_INTERVAL;

pub(super) const MAX_RECENT_AGE: Duration = Duration::from_secs(10);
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

type SearchLock = tokio::sync::Mutex<()>;

#[derive(Default)]
pub(super) struct HolderCache {
    /// The epoch in which the results were received.
    epoch: u64,
    /// Results with the times of their arrival, newest first.
    pub(super) results: VecDeque<(Instant, Arc<Holders>)>,
    /// Keyed by the first address of a cell.
    search_locks: BTreeMap<Address, Weak<SearchLock>>,
}

impl HolderCache {
    /// The newest result for `address`, if it arrived after `min_time`.
    pub(super) fn get_result(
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

    pub(super) fn insert_result(&mut self, holders: Arc<Holders>) {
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

    pub(super) fn get_search_lock(
        &mut self,
        address: Address,
        known_length: u64,
    ) -> Arc<SearchLock> {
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
