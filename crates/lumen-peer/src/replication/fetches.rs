//! The records that the concurrent probes of one peer are fetching.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use lumen_core::IdPrefix;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

/// The last records of each batch that are compared with the tags of a sketch before the index is scanned.
const LATEST_IDS_PER_BATCH: usize = 16;
const MAX_LATEST_ID_COUNT: usize = 1024;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FetchState {
    /// Another voter is asked at `hedge_time`, and is then allowed twice as long.
    Requested {
        hedge_time: Instant,
        hedge_count: u32,
    },
    Storing,
    Stored(IdPrefix),
    /// Only a round can transfer the record, or else withhold its vote.
    Refused,
}

/// By tag.
pub(super) type Fetches = watch::Sender<BTreeMap<u32, FetchState>>;

/// The fetches of the concurrent collects, so that each record comes from one voter.
#[derive(Default)]
pub(super) struct SharedFetches {
    fetches: Mutex<Weak<Fetches>>,
    /// A scan of the index takes 10 ms per million records, so it looks for the tags of all collects.
    pub(super) unsearched_tags: Mutex<BTreeSet<u32>>,
    pub(super) search_lock: tokio::sync::Mutex<()>,
    /// A source sends its latest arrivals last, and those are the records that a voter usually lacks.
    pub(super) latest_ids: Mutex<VecDeque<IdPrefix>>,
}

impl SharedFetches {
    pub fn get_fetches(&self) -> Arc<Fetches> {
        let mut shared = self.fetches.lock();
        let fetches = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&fetches);
        fetches
    }

    /// The records that the running collects have fetched or identified.
    pub(super) fn list_stored_ids(&self) -> Vec<IdPrefix> {
        let get_id = |state: &FetchState| match state {
            FetchState::Stored(id) => Some(*id),
            _ => None,
        };
        self.get_fetches()
            .borrow()
            .values()
            .filter_map(get_id)
            .collect()
    }

    pub fn add_received_batch(&self, ids: &[IdPrefix]) {
        let mut latest_ids = self.latest_ids.lock();
        (ids.iter().rev().take(LATEST_IDS_PER_BATCH)).for_each(|id| latest_ids.push_front(*id));
        latest_ids.truncate(MAX_LATEST_ID_COUNT);
    }
}
