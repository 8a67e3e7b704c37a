//! Runs the rounds that a ring merge makes due, one at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::replication::{RoundKind, run_background_round};
use lumen_completeness::MergeLevel;

/// The pause before a pass. It doubles while rounds fail.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(4);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(32);
/// A saturated peer pauses for this many queuing delays after each round.
const PACING_QUEUING_DELAY_FACTOR: u32 = 4;

pub(crate) async fn run_merge_round_loop(replication: Arc<Replication>) {
    let mut neighborhood_changes = replication.membership.watch_neighborhood();
    let mut interval = MIN_PASS_INTERVAL;
    loop {
        let _ = neighborhood_changes
            .wait_for(|neighborhood| !neighborhood.merged_rings.is_empty())
            .await;
        let jitter = replication
            .environment
            .with_rng(|rng| rng.random_range(0.5..1.5));
        sleep(interval.mul_f64(jitter)).await;
        let mut failed_peer_ids = BTreeSet::new();
        while let Some((peer, range, level)) = choose_round(&replication, &failed_peer_ids) {
            if !run_merge_round(&replication, &peer, range, level).await {
                failed_peer_ids.insert(peer.peer_id());
            }
            sleep(PACING_QUEUING_DELAY_FACTOR * replication.network.get_queuing_delay()).await;
        }
        interval = if failed_peer_ids.is_empty() {
            MIN_PASS_INTERVAL
        } else {
            MAX_PASS_INTERVAL.min(2 * interval)
        };
    }
}

/// Chooses the longest due round.
fn choose_round(
    replication: &Replication,
    failed_peer_ids: &BTreeSet<PeerId>,
) -> Option<(Arc<PeerRecord>, AddressRange, MergeLevel)> {
    let neighborhood = replication.membership.get_neighborhood();
    if neighborhood.is_merging {
        return None;
    }
    let state = replication.slice.lock_state();
    let find_peer = |(peer_id, range, level)| {
        let peer = neighborhood
            .neighbors
            .iter()
            .find(|peer| peer.peer_id() == peer_id)?;
        Some((peer.clone(), range, level))
    };
    let rounds = state.completeness.list_merge_rounds(state.surplus_range);
    let mut rounds = Vec::from_iter(rounds.into_iter().filter_map(find_peer));
    // A much longer slice belongs to a small group, which may itself be about to withdraw.
    let max_usual_length = 2 * state.surplus_range.complement().length();
    drop(state);
    rounds.retain(|(peer, ..)| !failed_peer_ids.contains(&peer.peer_id()));
    replication.environment.with_rng(|rng| rounds.shuffle(rng));
    rounds.into_iter().max_by_key(|(peer, range, _)| {
        (
            peer.slice.range().length() <= max_usual_length,
            range.length(),
        )
    })
}

/// Returns whether no part of `range` is still due with `peer`.
async fn run_merge_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    level: MergeLevel,
) -> bool {
    let kind = match level {
        MergeLevel::Uploaded => RoundKind::Handoff(replication.store.get_index()),
        MergeLevel::Reconciled => RoundKind::Full,
    };
    run_background_round(replication, peer, range, kind).await;
    let state = replication.slice.lock_state();
    let due = state.completeness.list_merge_rounds(state.surplus_range);
    !(due.iter()).any(|(peer_id, part, _)| *peer_id == peer.peer_id() && part.overlaps(range))
}
