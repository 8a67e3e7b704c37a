//! Runs the rounds that a ring merge makes due, one at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::merge_progress::MergeLevel;
use crate::membership::PeerRecord;
use crate::node::Node;
use crate::replication::{RoundKind, run_background_round};
use lumen_core::ranges::{iter_acknowledging_ranges, iter_complete_ranges};

/// The pause before a pass. It doubles while rounds fail.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(4);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(32);
/// A saturated peer pauses for this many queuing delays after each round.
const PACING_QUEUING_DELAY_FACTOR: u32 = 4;

pub(super) async fn run_merge_round_loop(node: Arc<Node>) {
    let mut neighborhood_changes = node.membership.watch_neighborhood();
    let mut interval = MIN_PASS_INTERVAL;
    loop {
        let _ = neighborhood_changes
            .wait_for(|neighborhood| !neighborhood.merged_rings.is_empty())
            .await;
        let jitter = node.environment.with_rng(|rng| rng.random_range(0.5..1.5));
        sleep(interval.mul_f64(jitter)).await;
        let mut failed_peer_ids = BTreeSet::new();
        while let Some((peer, range, level)) = choose_round(&node, &failed_peer_ids) {
            if !run_merge_round(&node, &peer, range, level).await {
                failed_peer_ids.insert(peer.peer_id());
            }
            sleep(PACING_QUEUING_DELAY_FACTOR * node.network.get_queuing_delay()).await;
        }
        interval = if failed_peer_ids.is_empty() {
            MIN_PASS_INTERVAL
        } else {
            MAX_PASS_INTERVAL.min(2 * interval)
        };
    }
}

/// Chooses the longest due round. A range that waits for its withdrawal is only uploaded, and a
/// retained one below `Complete` is left to catch-up and recovery.
fn choose_round(
    node: &Node,
    failed_peer_ids: &BTreeSet<PeerId>,
) -> Option<(Arc<PeerRecord>, AddressRange, MergeLevel)> {
    let (slice, neighborhood) = (node.slice.get_slice(), node.membership.get_neighborhood());
    if neighborhood.is_merging {
        return None;
    }
    let state = node.slice.lock_state();
    let retained = iter_complete_ranges(slice.chunks())
        .flat_map(|range| range.subtract(state.surplus_range))
        .map(|range| (range, MergeLevel::Reconciled));
    let surplus = iter_acknowledging_ranges(slice.chunks())
        .flat_map(|range| range.intersect(state.surplus_range))
        .map(|range| (range, MergeLevel::Uploaded));
    let mut rounds = Vec::new();
    for (range, level) in retained.chain(surplus) {
        let due = (state.merge_progress).list_due_rounds(&neighborhood, range, level);
        rounds.extend(due.into_iter().map(|(peer, part)| (peer, part, level)));
    }
    // A much longer slice belongs to a small group, which may itself be about to withdraw.
    let max_usual_length = 2 * state.surplus_range.complement().length();
    drop(state);
    rounds.retain(|(peer, ..)| !failed_peer_ids.contains(&peer.peer_id()));
    node.environment.with_rng(|rng| rounds.shuffle(rng));
    rounds.into_iter().max_by_key(|(peer, range, _)| {
        (
            peer.slice.range().length() <= max_usual_length,
            range.length(),
        )
    })
}

/// Returns whether no part of `range` is still due with `peer`.
async fn run_merge_round(
    node: &Arc<Node>,
    peer: &PeerRecord,
    range: AddressRange,
    level: MergeLevel,
) -> bool {
    let kind = match level {
        MergeLevel::Uploaded => RoundKind::Handoff(node.store.get_index()),
        MergeLevel::Reconciled => RoundKind::Full,
    };
    run_background_round(&node.replication, peer, range, kind).await;
    let neighborhood = node.membership.get_neighborhood();
    let due = (node.slice.lock_state().merge_progress).list_due_rounds(&neighborhood, range, level);
    due.iter()
        .all(|(other, _)| other.peer_id() != peer.peer_id())
}
