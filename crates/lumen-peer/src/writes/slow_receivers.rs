//! The holders that were recently slow to receive a large body. No I/O.
//!
//! Such a holder answers short requests at once, so nothing else tells it from a fast one.

use std::collections::VecDeque;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

/// Trying a slow holder again delays one batch by seconds.
const ENTRY_LIFETIME: Duration = Duration::from_mins(10);
const MAX_PEER_COUNT: usize = 256;

/// Newest first.
#[derive(Default)]
pub(super) struct SlowReceivers(VecDeque<(PeerId, Instant)>);

impl SlowReceivers {
    pub fn add_peer(&mut self, peer_id: PeerId) {
        self.0.retain(|(id, _)| *id != peer_id);
        self.0.truncate(MAX_PEER_COUNT - 1);
        self.0.push_front((peer_id, Instant::now()));
    }

    /// When `peer_id` was last slow. As a sort key, it rotates the holders if all are slow.
    pub fn get_slow_time(&self, peer_id: PeerId) -> Option<Instant> {
        let (_, time) = self.0.iter().find(|(id, _)| *id == peer_id)?;
        (time.elapsed() < ENTRY_LIFETIME).then_some(*time)
    }
}
