//! What the repair queue asks of the slice.

use std::sync::Arc;

use lumen_core::{AddressRange, IdPrefix};
use lumen_store::{Store, StoreError};

use super::resizing::{has_nothing_to_hand_off, resize_now};
use super::{SliceManager, SliceVersion};

impl SliceManager {
    /// The addresses of the slice. `None` until placement has sized it in this membership epoch.
    pub fn get_sized_range(&self) -> Option<AddressRange> {
        let state = self.lock_state();
        state.is_sized.then(|| state.table.range())
    }

    /// Deletes replicas that were outside the slice at `version`, and returns their number. Deletes
    /// nothing if the slice has grown since: this peer may then have voted with the same records, or
    /// confirmed them to a peer that it relies on. Deletes nothing either if `has_expired` returns
    /// true when the disk job starts.
    pub async fn delete_replicas(
        self: &Arc<Self>,
        ids: Vec<IdPrefix>,
        version: SliceVersion,
        has_expired: impl FnOnce(&Self) -> bool + Send + 'static,
    ) -> Result<usize, StoreError> {
        // After a crash, no stored voter history may name this peer where its records are gone.
        self.services.voting.persist_state().await?;
        self.persist_state().await?;
        // The job also finishes if the caller is canceled.
        let manager = self.clone();
        let delete_records = move |store: &Store| {
            {
                let mut state = manager.lock_state();
                if state.table.has_grown_since(version) || has_expired(&manager) {
                    return Ok(0);
                }
                state.running_deletion_count += 1;
            }
            let result = store.delete_records(&ids);
            let mut state = manager.lock_state();
            state.running_deletion_count -= 1;
            manager.cover_named_ranges(&mut state);
            result
        };
        self.services.run_store_job(delete_records).await
    }

    /// Whether this peer has no vote and no range that another holder must take over.
    pub fn is_withdrawn(&self) -> bool {
        let state = self.lock_state();
        state.table.range().is_empty()
            || state.persisted.is_lone_founder && has_nothing_to_hand_off(self, &state)
    }

    /// Whether this peer is leaving, and needs no other holder for that.
    pub fn is_leaving_without_records(&self) -> bool {
        let state = self.lock_state();
        state.is_leaving && has_nothing_to_hand_off(self, &state)
    }

    /// Has the neighbors grow their slices as if this stopping peer were gone. It keeps its own.
    pub fn request_successors(&self) {
        if !std::mem::replace(&mut self.lock_state().needs_successors, true) {
            resize_now(self);
        }
    }

    /// A leaving peer advertises an empty target range and a `max_slice_length` of 0, so that its
    /// neighbors take over its votes and its slice. A peer that stops leaving joins anew. Each call
    /// resizes the slice.
    pub fn set_leaving(&self, is_leaving: bool) {
        let mut state = self.lock_state();
        if std::mem::replace(&mut state.is_leaving, is_leaving) && !is_leaving {
            state.persisted.sizing.sizer = Default::default();
        }
        drop(state);
        resize_now(self);
    }
}
