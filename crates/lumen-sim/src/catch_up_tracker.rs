//! Records what a peer stores at the instant at which a range becomes `complete`.

use std::sync::{Arc, Weak};

use lumen_core::{AddressRange, ChunkState, PeerId, Slice, Timestamp};
use lumen_peer::Peer;
use lumen_store::Store;

use crate::checker::Observation;

/// Follows the slice of one process.
pub(crate) struct CatchUpTracker {
    peer_id: PeerId,
    store: Weak<Store>,
    /// The start of the process, until it has a slice.
    started_at: Option<Timestamp>,
    slice: Slice,
    /// The ranges that are not complete, each with the start of its catch-up.
    pending_ranges: Vec<(AddressRange, Timestamp)>,
}

impl CatchUpTracker {
    pub fn new(peer_id: PeerId, peer: &Peer, started_at: Timestamp) -> Self {
        Self {
            peer_id,
            store: Arc::downgrade(peer.store()),
            started_at: Some(started_at),
            slice: Slice::default(),
            pending_ranges: Vec::new(),
        }
    }

    /// Returns an [`Observation::CaughtUp`] for each range that `slice` completes.
    pub fn observe_slice(&mut self, slice: &Slice, time: Timestamp) -> Vec<Observation> {
        let Some(store) = self.store.upgrade() else {
            return Vec::new();
        };
        let previous_slice = std::mem::replace(&mut self.slice, slice.clone());
        // After a resume or the loss of its quorum, a complete range catches up again.
        for previous_chunk in previous_slice.chunks() {
            for chunk in slice.chunks() {
                if previous_chunk.state == ChunkState::Complete
                    && chunk.state < ChunkState::Complete
                {
                    let ranges = chunk.range.intersect(previous_chunk.range);
                    self.pending_ranges
                        .extend(ranges.map(|range| (range, time)));
                }
            }
        }
        for range in slice.range().subtract(previous_slice.range()) {
            let started_at = self.started_at.take().unwrap_or(time);
            self.pending_ranges.push((range, started_at));
        }
        let mut observations = Vec::new();
        for (pending_range, started_at) in std::mem::take(&mut self.pending_ranges) {
            for chunk in slice.chunks() {
                for range in chunk.range.intersect(pending_range) {
                    if chunk.state < ChunkState::Complete {
                        self.pending_ranges.push((range, started_at));
                        continue;
                    }
                    let index = store.get_index();
                    observations.push(Observation::CaughtUp {
                        peer_id: self.peer_id,
                        started_at,
                        range,
                        stored_ids: index.iter_range(range).map(|entry| entry.id).collect(),
                    });
                }
            }
        }
        observations
    }
}
