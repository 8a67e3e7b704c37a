//! What the repair queue asks of the slice state, and reports to it.

use std::sync::Arc;

use lumen_completeness::{Event, MergeLevel, Version};
use lumen_core::{AddressRange, ChunkState, IdPrefix, PeerId, Timestamp};
use lumen_store::{Origin, Store, StoreError};
use lumen_sync::IndexEntry;

use super::SliceManager;
use super::manager::SliceState;
use super::resizing::resize_now;

/// A replica beyond `timestamp_limit` would fail the round of its whole batch.
pub(crate) fn is_deliverable_replica(entry: &IndexEntry, timestamp_limit: Timestamp) -> bool {
    Store::get_origin(entry) == Origin::Replica && { entry.timestamp } <= timestamp_limit
}

/// Whether a part of the slice has been complete and is not. If damage has emptied the store, its claim
/// may be the only evidence that the range has records.
fn may_have_lost_records(state: &SliceState) -> bool {
    let slice = state.completeness.build_slice();
    let range = match state.is_sized {
        true => slice.range(),
        false => AddressRange::FULL,
    };
    (state.completeness.iter_stored_ranges(range))
        .any(|stored| slice.get_lowest_state(stored) != Some(ChunkState::Complete))
}

impl SliceManager {
    /// The addresses of the slice, and its version. `None` until the slice is first sized.
    pub fn get_sized_range(&self) -> Option<(AddressRange, Version)> {
        let state = self.lock_state();
        (state.is_sized).then(|| (state.completeness.range(), state.completeness.get_version()))
    }

    /// The addresses that are withdrawn as soon as that is safe, and possibly uncovered ones.
    pub fn get_surplus_range(&self) -> AddressRange {
        self.lock_state().surplus_range
    }

    /// The part of the slice that rounds fetch records for. After a merge, it omits a surplus that is
    /// withdrawn as soon as it is uploaded: an isolated group covers the whole ring.
    pub fn get_retained_range(&self) -> AddressRange {
        let state = self.lock_state();
        let range = state.completeness.range();
        let mut surplus = range.intersect(state.surplus_range);
        if surplus.all(|part| state.completeness.is_uploaded(part)) {
            range
        } else {
            state.surplus_range.complement()
        }
    }

    /// Withdraws what a merge round has uploaded, before another round fetches records for it.
    pub fn withdraw_uploaded_ranges(&self) {
        resize_now(self);
    }

    /// The rounds that a ring merge makes due.
    pub fn list_merge_rounds(&self) -> Vec<(PeerId, AddressRange, MergeLevel)> {
        let state = self.lock_state();
        state.completeness.list_merge_rounds(state.surplus_range)
    }

    /// Records that complete holders on 3 other machines have each replica of `ranges`.
    pub fn record_delivery(&self, ranges: &[AddressRange]) {
        let undelivered_ranges = &mut self.lock_state().undelivered_ranges;
        (ranges.iter()).for_each(|range| undelivered_ranges.remove(*range));
    }

    /// Deletes replicas that were outside the slice at `version`, and returns their number. Deletes
    /// nothing if the slice has grown since: this peer may then have confirmed the same records to a
    /// peer that it relies on. `confirmed_ranges` have complete holders, and contain all `ids`.
    /// Deletes nothing either if `has_expired` returns true when the disk job starts.
    pub async fn delete_replicas(
        self: &Arc<Self>,
        ids: Vec<IdPrefix>,
        confirmed_ranges: &[AddressRange],
        version: Version,
        has_expired: impl FnOnce(&Self) -> bool + Send + 'static,
    ) -> Result<usize, StoreError> {
        // After a crash, the stored state must not claim a range whose records are gone.
        for range in confirmed_ranges {
            self.handle_event(Event::DeletionStarted(*range));
        }
        self.persist_state().await?;
        {
            let mut state = self.lock_state();
            if state.completeness.has_grown_since(version) {
                return Ok(0);
            }
            state.running_deletion_count += 1;
        }
        // The job also runs if the caller is canceled.
        let manager = self.clone();
        let delete_records = move |store: &Store| {
            let result = match has_expired(&manager) {
                true => Ok(0),
                false => store.delete_records(&ids),
            };
            manager.lock_state().running_deletion_count -= 1;
            result
        };
        self.run_store_job(delete_records).await
    }

    /// Whether the peer acknowledges no write, and waits for no other holder to take over a range.
    pub fn is_withdrawn(&self) -> bool {
        let state = self.lock_state();
        state.completeness.range().is_empty() && !may_have_lost_records(&state)
    }

    /// A leaving peer advertises a `max_slice_length` of 0, so that its neighbors grow and it can
    /// withdraw the whole slice. A peer that stops leaving joins anew. Each call resizes the slice.
    pub fn set_leaving(&self, is_leaving: bool) {
        let mut state = self.lock_state();
        if std::mem::replace(&mut state.is_leaving, is_leaving) && !is_leaving {
            state.sizing.sizer = Default::default();
        }
        // An empty store waits for no other holder, but must stop acknowledging writes.
        if is_leaving
            && state.is_sized
            && self.store.get_index().is_empty()
            && !may_have_lost_records(&state)
        {
            self.set_length(&mut state, 0);
        }
        drop(state);
        resize_now(self);
    }
}
