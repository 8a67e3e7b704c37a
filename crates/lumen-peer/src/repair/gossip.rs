//! The job inside the slice: compare every chunk with a randomly chosen holder.

use std::sync::Arc;

use lumen_core::ranges::{clip_chunks, merge_ranges, subtract_ranges};
use lumen_core::{AddressRange, ChunkState, MAX_RECORD_BYTES, PeerId};
use lumen_net::RetryClass;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Repair;
use super::queue::JobProgress;
use crate::membership::PeerRecord;
use crate::replication::{BackgroundRoundResult, RoundKind, run_background_round};

const MAX_ROUNDS_PER_JOB: usize = 16;
/// The share of rounds whose holder is drawn from all holders instead of those that need no dial.
/// They keep the holders mixing even if the open connections form separate groups.
const UNRESTRICTED_CHOICE_PROBABILITY: f64 = 0.125;

/// Runs one round at a time, and turns to another holder after a failure.
pub(super) async fn run_gossip_job(repair: &Repair) -> JobProgress {
    let mut progress = JobProgress::default();
    let mut compared_ranges = Vec::new();
    let mut failed_peers = Vec::new();
    for _ in 0..MAX_ROUNDS_PER_JOB {
        let Some((peer, range)) = choose_round(repair, &compared_ranges, &failed_peers) else {
            break;
        };
        let mut uncovered = vec![range];
        let round = run_background_round(&repair.replication, &peer, range, RoundKind::Gossip);
        if let BackgroundRoundResult::Finished(outcome) = round.await {
            progress.has_repaired |= outcome.report.records_sent > 0;
            uncovered = subtract_ranges(
                uncovered,
                outcome.remote_chunks.iter().map(|chunk| chunk.range),
            );
        } else if is_store_full(repair) {
            // A round with another holder would only find the same records that do not fit.
            uncovered.clear();
        }
        if !uncovered.is_empty() {
            failed_peers.push(peer.peer_id());
            let load = repair.services.network.load();
            load.wait_for_retry(RetryClass::Background, 1).await;
        }
        compared_ranges.extend(subtract_ranges(vec![range], uncovered));
    }
    progress
}

fn is_store_full(repair: &Repair) -> bool {
    repair.services.store.get_bulk_room_bytes() < MAX_RECORD_BYTES as u64
}

/// Draws a holder of an address that the job has not compared yet. The round covers their whole
/// overlap, which costs no more than a part of it.
fn choose_round(
    repair: &Repair,
    compared_ranges: &[AddressRange],
    failed_peers: &[PeerId],
) -> Option<(Arc<PeerRecord>, AddressRange)> {
    let slice = repair.slice.get_slice();
    let own_chunks = slice
        .chunks()
        .iter()
        .filter(|chunk| repair.replication.allows_gossip(chunk));
    let own_ranges = merge_ranges(own_chunks.map(|chunk| chunk.range));
    let remaining = subtract_ranges(own_ranges.clone(), compared_ranges.iter().copied());
    if remaining.is_empty() {
        return None;
    }
    let mut candidates = Vec::new();
    for peer in &repair.services.membership.get_neighborhood().neighbors {
        for chunk in clip_chunks(peer.slice.chunks(), &own_ranges) {
            if chunk.state > ChunkState::Syncing
                && !failed_peers.contains(&peer.peer_id())
                && remaining.iter().any(|range| range.overlaps(chunk.range))
            {
                candidates.push((peer.clone(), chunk.range));
            }
        }
    }
    let connected_peers = repair.services.network.get_connected_peers();
    let needs_no_dial = |(peer, _): &(Arc<PeerRecord>, _)| {
        connected_peers.contains(&peer.peer_id())
            || repair.services.network.has_datagram_path(&peer.address)
    };
    repair.services.environment.with_rng(|rng| {
        if candidates.iter().any(needs_no_dial) && !rng.random_bool(UNRESTRICTED_CHOICE_PROBABILITY)
        {
            candidates.retain(needs_no_dial);
        }
        candidates.choose(rng).cloned()
    })
}
