//! Background repair: each cycle compares the whole slice with randomly chosen holders.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, PeerId};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::{RoundKind, run_background_round};
use crate::membership::PeerRecord;
use crate::replication::Replication;
use lumen_core::ranges::{clip_chunks, merge_ranges, subtract_ranges};

/// The interval between cycles grows from the minimum, to which a repaired record resets it.
const MIN_CYCLE_INTERVAL: Duration = Duration::from_secs(4);
const MAX_CYCLE_INTERVAL: Duration = Duration::from_secs(40);
const INTERVAL_GROWTH_FACTOR: u32 = 3;
const INTERVAL_JITTER: Range<f64> = 0.75..1.25;
const MAX_ROUNDS_PER_CYCLE: usize = 16;
/// The share of rounds whose holder is drawn from all holders instead of those that need no dial.
/// They keep the holders mixing even if the open connections form separate groups.
const UNRESTRICTED_CHOICE_PROBABILITY: f64 = 0.125;

pub(super) async fn run_gossip_loop(replication: Arc<Replication>) {
    let mut interval = MIN_CYCLE_INTERVAL;
    loop {
        let jitter = replication
            .environment
            .with_rng(|rng| rng.random_range(INTERVAL_JITTER));
        // Other holders may lack the same record, so a repair starts the next cycle early.
        let wait_for_repair = async {
            replication.repair_signal.notified().await;
            sleep(MIN_CYCLE_INTERVAL.mul_f64(jitter)).await;
            if replication.network.is_saturated() {
                std::future::pending().await
            }
        };
        let has_received = timeout(interval.mul_f64(jitter), wait_for_repair)
            .await
            .is_ok();
        let has_sent = run_cycle(&replication).await;
        interval = if replication.network.is_saturated() {
            MAX_CYCLE_INTERVAL
        } else if has_sent {
            MIN_CYCLE_INTERVAL
        } else if has_received {
            INTERVAL_GROWTH_FACTOR * MIN_CYCLE_INTERVAL
        } else {
            MAX_CYCLE_INTERVAL.min(INTERVAL_GROWTH_FACTOR * interval)
        };
    }
}

/// Compares every chunk with a holder, one round at a time. Returns whether a holder lacked a record.
async fn run_cycle(replication: &Arc<Replication>) -> bool {
    let mut compared_ranges = Vec::new();
    let mut failed_peers = Vec::new();
    let mut has_sent = false;
    for _ in 0..MAX_ROUNDS_PER_CYCLE {
        let Some((peer, range)) = choose_round(replication, &compared_ranges, &failed_peers) else {
            break;
        };
        let outcome = run_background_round(replication, &peer, range, RoundKind::Gossip).await;
        match outcome.filter(|outcome| !outcome.remote_chunks.is_empty()) {
            Some(outcome) => {
                has_sent |= outcome.report.records_sent > 0;
                let uncovered = subtract_ranges(
                    vec![range],
                    outcome.remote_chunks.iter().map(|chunk| chunk.range),
                );
                if !uncovered.is_empty() {
                    failed_peers.push(peer.peer_id());
                }
                compared_ranges.extend(subtract_ranges(vec![range], uncovered));
            }
            None => failed_peers.push(peer.peer_id()),
        }
    }
    has_sent
}

/// Draws a holder of an address that the cycle has not compared yet. The round covers their whole
/// overlap, which costs no more than a part of it.
fn choose_round(
    replication: &Replication,
    compared_ranges: &[AddressRange],
    failed_peers: &[PeerId],
) -> Option<(Arc<PeerRecord>, AddressRange)> {
    let slice = replication.slice.get_slice();
    let own_chunks = slice
        .chunks()
        .iter()
        .filter(|chunk| replication.allows_gossip(chunk));
    let own_ranges = merge_ranges(own_chunks.map(|chunk| chunk.range));
    let remaining = subtract_ranges(own_ranges.clone(), compared_ranges.iter().copied());
    if remaining.is_empty() {
        return None;
    }
    let mut candidates = Vec::new();
    for peer in &replication.membership.get_neighborhood().neighbors {
        for chunk in clip_chunks(peer.slice.chunks(), &own_ranges) {
            if chunk.state > ChunkState::Syncing
                && !failed_peers.contains(&peer.peer_id())
                && remaining.iter().any(|range| range.overlaps(chunk.range))
            {
                candidates.push((peer.clone(), chunk.range));
            }
        }
    }
    let connected_peers = replication.network.get_connected_peers();
    let needs_no_dial = |(peer, _): &(Arc<PeerRecord>, _)| {
        connected_peers.contains(&peer.peer_id())
            || replication.network.has_datagram_path(&peer.address)
    };
    replication.environment.with_rng(|rng| {
        if candidates.iter().any(needs_no_dial) && !rng.random_bool(UNRESTRICTED_CHOICE_PROBABILITY)
        {
            candidates.retain(needs_no_dial);
        }
        candidates.choose(rng).cloned()
    })
}
