//! When a change of the slice enters the own peer record.
//!
//! Every neighbor receives each new record from several links. A slow catch-up promotes dozens of
//! ranges one by one, and after a mass restart those records would be most of all traffic.

use std::sync::Arc;

use lumen_core::{AddressRange, ChunkState, Slice};
use tokio::time::sleep;

use super::SliceManager;
use super::disk_health::DiskDuties;
use super::manager::SliceState;
use super::resizing::UPDATE_INTERVAL;
use crate::placement::STALLED_MAX_SLICE_LENGTH;

/// Whether `current` keeps the range and the lowest state of `advertised`, and returns nothing to `Syncing`.
/// Neighbors can learn of that late, because every round and handoff reports the current states.
fn is_partial_change(advertised: &Slice, current: &Slice) -> bool {
    let range = current.range();
    advertised.range() == range
        && advertised.get_lowest_state(range) == current.get_lowest_state(range)
        && (advertised.chunks().iter()).all(|chunk| {
            current.get_lowest_state(chunk.range) >= Some(chunk.state.min(ChunkState::Partial))
        })
}

impl SliceManager {
    /// Advertises `slice`, unless it is a partial change, and the limits of `state`.
    pub(super) fn advertise_urgent_changes(&self, state: &SliceState, slice: &Slice) {
        let advertised = &self.services.membership.get_own_record().slice;
        match is_partial_change(advertised, slice) {
            true => self.advertise_slice(state, advertised.clone()),
            false => self.advertise_slice(state, slice.clone()),
        }
    }

    fn advertise_slice(&self, state: &SliceState, slice: Slice) {
        let disk_duties = state.get_disk_duties();
        let cannot_write = disk_duties != DiskDuties::All;
        let target_range = match state.is_leaving || state.is_stopping || cannot_write {
            true => AddressRange::EMPTY,
            false => state.target_range,
        };
        let max_slice_length = match disk_duties {
            DiskDuties::None if state.has_disk_failed => 0,
            // Placement replaces this holder too, but its votes are valid, so it can stay a reserve.
            DiskDuties::None => state.max_slice_length.min(STALLED_MAX_SLICE_LENGTH),
            _ => state.max_slice_length,
        };
        (self.services.membership).advertise_slice(slice, max_slice_length);
        if self.services.membership.get_own_record().target_range != target_range {
            (self.services.membership).advertise_target_range(target_range);
            self.services.voting.target_range_changed.notify_one();
        }
    }
}

/// Advertises the partial changes together. The delay lets a usual catch-up finish first.
pub(super) async fn run_advertisement_loop(slice: Arc<SliceManager>) {
    let mut changes = slice.watch_slice();
    while changes.changed().await.is_ok() {
        sleep(4 * UPDATE_INTERVAL + 8 * slice.services.network.get_queuing_delay()).await;
        let state = slice.lock_state();
        let current = changes.borrow_and_update().clone();
        slice.advertise_slice(&state, current);
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::Chunk;
    use lumen_core::ChunkState::{Complete, Partial, Syncing};

    use super::*;

    fn create_slice(states: &[ChunkState]) -> Slice {
        Slice::from_chunks((0..).zip(states).map(|(index, &state)| Chunk {
            range: AddressRange::new(10 * index, 10),
            state,
        }))
    }

    #[test]
    fn only_a_change_that_keeps_the_range_and_the_lowest_state_is_partial() {
        let advertised = create_slice(&[Syncing, Syncing, Complete]);
        let is_partial = |states: &[_]| is_partial_change(&advertised, &create_slice(states));
        assert!(is_partial(&[Syncing, Complete, Complete]));
        assert!(!is_partial(&[Partial, Complete, Complete]));
        assert!(is_partial(&[Syncing, Complete, Partial]));
        assert!(!is_partial(&[Syncing, Complete, Syncing]));
        assert!(!is_partial(&[Syncing, Complete]));
    }
}
