//! Which own pending writes a vote may leave out.
//!
//! No other peer accepts a write that was signed under a fast clock, so it would cost its author the
//! vote at that address. An author votes for its own write only once other peers have accepted it,
//! and for the same record in another peer's write or in a spread. Network time can then fall behind the
//! record. So the ledger has a bound on the timestamps of those records.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{IdPrefix, Timestamp};
use lumen_store::{Origin, Store};

use super::Voting;

/// The bound is raised by this much more than needed, so that the next vote finds it stored.
const BOUND_MARGIN: Duration = Duration::from_mins(2);

impl Voting {
    /// The timestamp after which work under `timestamp_limit` leaves out own pending writes.
    pub fn get_omission_time(&self, timestamp_limit: Timestamp) -> Timestamp {
        timestamp_limit.max(self.read_state(|state| state.ledger().timestamp_bound()))
    }

    /// Call this before a vote for the records up to `timestamp`. Returns whether the ledger has changed.
    pub fn raise_timestamp_bound(&self, timestamp: Timestamp) -> bool {
        let state = &mut self.lock_state().voter;
        let is_raised = timestamp > state.ledger().timestamp_bound();
        if is_raised {
            state.raise_timestamp_bound(timestamp.saturating_add(BOUND_MARGIN));
            self.report_change();
        }
        is_raised
    }

    /// Raises the bound over the own records among `ids`, which get this store's vote.
    pub async fn cover_own_records(self: &Arc<Self>, ids: impl Iterator<Item = IdPrefix>) {
        let latest_timestamp = (ids.filter_map(|id| self.store.get_index_entry(&id)))
            .filter(|entry| Store::get_origin(entry) == Origin::Own)
            .map(|entry| entry.timestamp)
            .max();
        if latest_timestamp.is_some_and(|timestamp| self.raise_timestamp_bound(timestamp)) {
            // The persistence loop retries, and a failed disk gives no vote.
            let _ = self.persist_state().await;
        }
    }
}
