//! When a change of the slice enters the own peer record.
//!
//! Every neighbor receives each new record from several links. A slow catch-up promotes dozens of
//! ranges one by one, and after a mass restart those records would be most of all traffic.

use std::sync::Arc;

use lumen_core::{AddressRange, Chunk, ChunkState, RING_LENGTH, Slice};
use tokio::time::sleep;

use super::SliceManager;
use super::resizing::UPDATE_INTERVAL;

/// Whether `current` only promotes some ranges of `advertised`. Neighbors that learn of it late rely
/// on this peer less than they could, which is safe.
pub(super) fn is_partial_promotion(advertised: &Slice, current: &Slice) -> bool {
    let range = current.range();
    advertised.range() == range
        && advertised.get_lowest_state(range) == current.get_lowest_state(range)
        && (advertised.chunks().iter())
            .all(|chunk| current.get_lowest_state(chunk.range) >= Some(chunk.state))
}

/// Adds the rest of `range` to `slice` as `syncing`, if `range` contains it. Readers ask a holder in any state.
pub(super) fn extend_slice(slice: &Slice, range: AddressRange) -> Slice {
    let inner = slice.range();
    if inner.is_empty() {
        return Slice::with_state(range, ChunkState::Syncing);
    } else if !range.contains_range(inner) {
        return slice.clone();
    }
    let start = if range.length() == RING_LENGTH {
        inner.start()
    } else {
        range.start()
    };
    let prefix = AddressRange::new(start, inner.start().wrapping_sub(start).into());
    let suffix = AddressRange::new(
        inner.end(),
        range.length() - prefix.length() - inner.length(),
    );
    let [prefix, suffix] = [prefix, suffix].map(|range| Chunk {
        range,
        state: ChunkState::Syncing,
    });
    Slice::from_chunks([&[prefix], slice.chunks(), &[suffix]].concat())
}

/// Advertises the partial promotions together. The delay lets a usual catch-up finish first.
pub(super) async fn run_advertisement_loop(slice: Arc<SliceManager>) {
    let mut changes = slice.watch_slice();
    while changes.changed().await.is_ok() {
        sleep(4 * UPDATE_INTERVAL + 8 * slice.network.get_queuing_delay()).await;
        let state = slice.lock_state();
        let current = changes.borrow_and_update().clone();
        if state.is_sized {
            (slice.membership).advertise_slice(
                extend_slice(&current, state.unannounced_range),
                state.max_slice_length,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::ChunkState::{Complete, Partial, Syncing};

    use super::*;

    fn create_slice(states: &[ChunkState]) -> Slice {
        Slice::from_chunks((0..).zip(states).map(|(index, &state)| Chunk {
            range: AddressRange::new(10 * index, 10),
            state,
        }))
    }

    #[test]
    fn unannounced_range_is_advertised_as_syncing() {
        let slice = Slice::with_state(AddressRange::new(10, 10), Complete);
        let range = AddressRange::new(0, 30);
        assert_eq!(
            extend_slice(&slice, range),
            create_slice(&[Syncing, Complete, Syncing])
        );
        assert_eq!(
            extend_slice(&Slice::default(), range),
            create_slice(&[Syncing; 3])
        );
        assert_eq!(extend_slice(&slice, AddressRange::EMPTY), slice);
        assert_eq!(
            extend_slice(&slice, AddressRange::FULL).range().length(),
            RING_LENGTH
        );
    }

    #[test]
    fn only_a_promotion_that_keeps_the_range_and_the_lowest_state_is_partial() {
        let advertised = create_slice(&[Syncing, Syncing, Complete]);
        let is_partial = |states: &[_]| is_partial_promotion(&advertised, &create_slice(states));
        assert!(is_partial(&[Syncing, Complete, Complete]));
        assert!(!is_partial(&[Partial, Complete, Complete]));
        assert!(!is_partial(&[Syncing, Complete, Partial]));
        assert!(!is_partial(&[Syncing, Complete]));
    }
}
