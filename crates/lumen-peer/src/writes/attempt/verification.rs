//! Reads records back from holders that run 0.2.0, which acknowledge a duplicate from their index.
//!
//! The author cannot know whether a record is new to a holder, because another peer may have sent it.

use std::sync::Arc;

use futures::future::join_all;
use futures::{Stream, StreamExt};

use super::BatchSender;
use crate::membership::PeerRecord;
use crate::reads::has_intact_copy;
use crate::writes::QUORUM_MACHINE_COUNT;

/// From this wire revision on, a holder verifies its stored copy before it acknowledges a record.
pub(super) const MIN_VERIFYING_REVISION: u16 = 1;
/// With one more than a quorum, a slow holder delays no save.
const CONCURRENT_HOLDER_COUNT: usize = QUORUM_MACHINE_COUNT + 1;
const CONCURRENT_READS_PER_HOLDER: usize = 16;

/// A holder, and the indices of the records that it has acknowledged.
pub(super) type UnverifiedAcknowledgement = (Arc<PeerRecord>, Vec<usize>);

impl BatchSender {
    /// Counts the copies that the holders return, for the records that lack a quorum.
    pub(super) async fn verify_acknowledgements(
        &self,
        acknowledgements: impl Stream<Item = UnverifiedAcknowledgement>,
    ) {
        acknowledgements
            .for_each_concurrent(CONCURRENT_HOLDER_COUNT, |it| self.verify_copies(it))
            .await;
    }

    async fn verify_copies(&self, (holder, indices): UnverifiedAcknowledgement) {
        for chunk in indices.chunks(CONCURRENT_READS_PER_HOLDER) {
            let holder = &holder;
            let reads = chunk.iter().map(|&index| async move {
                let is_saved = self.verified_tally.lock().has_quorum(index);
                (!is_saved
                    && has_intact_copy(&self.writes, holder, &self.batch.records[index]).await)
                    .then_some(index)
            });
            let intact_indices = Vec::from_iter(join_all(reads).await.into_iter().flatten());
            if !intact_indices.is_empty() && self.is_current() {
                self.count_intact_copies(holder, &intact_indices);
            }
        }
    }
}
