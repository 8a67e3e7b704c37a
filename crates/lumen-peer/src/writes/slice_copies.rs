//! Counts the copies of records in the own slice by sync rounds.
//!
//! A round in agreement proves in one round trip that a holder has every record of the overlap,
//! whereas a check sends 16 bytes per record to each holder.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use lumen_core::AddressRange;
use lumen_sync::IndexEntry;

use crate::membership::{Holders, PeerRecord};
use crate::node::Node;
use crate::replication::{RoundKind, RoundOutcome, run_background_round};
use lumen_core::ranges::iter_acknowledging_ranges;

const MAX_CONCURRENT_ROUND_COUNT: usize = 4;

/// What one round with each holder proved about the records that were stored before it.
pub(super) struct SliceCopies {
    /// The own slice and its other holders.
    pub holders: Holders,
    outcomes: Vec<(Arc<PeerRecord>, RoundOutcome)>,
}

impl SliceCopies {
    /// Runs a round over `range` with each holder that acknowledges writes there.
    pub async fn reconcile_range(node: &Arc<Node>, range: AddressRange) -> Self {
        let mut peers = node.membership.get_neighborhood().neighbors.clone();
        peers.retain(|peer| peer.slice.range().overlaps(range));
        let mut rounds = Vec::new();
        for peer in peers.iter().cloned() {
            if iter_acknowledging_ranges(peer.slice.chunks()).any(|chunk| chunk.overlaps(range)) {
                rounds.push(async move {
                    let round = Box::pin(run_background_round(
                        &node.replication,
                        &peer,
                        range,
                        RoundKind::Full,
                    ));
                    round.await.map(|outcome| (peer.clone(), outcome))
                });
            }
        }
        let outcomes = stream::iter(rounds)
            .buffer_unordered(MAX_CONCURRENT_ROUND_COUNT)
            .filter_map(std::future::ready)
            .collect()
            .await;
        Self {
            holders: Holders { range, peers },
            outcomes,
        }
    }

    /// The number of machines, other than `author_machine_id`, that would acknowledge `entry`.
    pub fn count_machines(&self, entry: &IndexEntry, author_machine_id: &str) -> usize {
        let has_record = |outcome: &RoundOutcome| {
            entry.timestamp <= outcome.time_bound
                && iter_acknowledging_ranges(&outcome.remote_chunks)
                    .any(|range| range.contains(entry.id.address()))
        };
        let machine_ids = (self.outcomes.iter())
            .filter(|(peer, outcome)| *peer.machine_id != *author_machine_id && has_record(outcome))
            .map(|(peer, _)| &peer.machine_id);
        BTreeSet::from_iter(machine_ids).len()
    }
}
