//! Which own pending writes a vote may leave out.
//!
//! No other peer accepts a write that was signed under a fast clock, so it would cost its author the
//! vote at that address. But the same record can be saved through another peer, with this store's vote,
//! before network time falls behind it. So the ledger bounds the timestamps that the store has voted for.

use std::time::Duration;

use futures::FutureExt;
use lumen_core::{AddressRange, Timestamp};
use lumen_store::{Origin, Store};

use super::Voting;

/// The bound is raised by this much once the timestamp limit is within half of it.
const BOUND_MARGIN: Duration = Duration::from_mins(10);

impl Voting {
    /// The timestamp after which a round or a listing leaves out own pending writes. `remote_limit`
    /// is the timestamp limit of the other side of a round.
    pub fn get_omission_time(&self, remote_limit: Option<Timestamp>) -> Timestamp {
        let own_limit = self.membership.get_timestamp_limit();
        let limit = remote_limit.map_or(own_limit, |it| it.max(own_limit));
        let has_network_time = self.membership.get_neighborhood().is_known
            && self.membership.wait_for_network_time().now_or_never().is_some();
        let state = &mut self.lock_state().voter;
        if limit.saturating_add(BOUND_MARGIN / 2) > state.ledger().timestamp_bound()
            && (has_network_time || remote_limit.is_some())
            && !state.ledger().is_founding()
        {
            state.raise_timestamp_bound(limit.saturating_add(BOUND_MARGIN));
            self.changes.send_replace(());
        }
        state.ledger().timestamp_bound().max(limit)
    }

    /// Whether work can have included an own record that the next process would leave out.
    pub(super) fn has_record_beyond_stored_bound(&self) -> bool {
        let omission_time = self.get_omission_time(None);
        let (stored_bound, is_founding) =
            self.read_state(|it| (it.stored_ledger().timestamp_bound(), it.ledger().is_founding()));
        // A founder that is the sole voter saves nothing.
        stored_bound < omission_time
            && !is_founding
            && (self.store.get_index().iter_later_entries(AddressRange::FULL, stored_bound))
                .any(|it| Store::get_origin(it) == Origin::Own && { it.timestamp } <= omission_time)
    }
}
