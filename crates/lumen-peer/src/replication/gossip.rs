//! Background repair: each cycle compares the whole slice with randomly chosen holders.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, PeerId};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::RoundKind;
use super::frame::Purpose;
use super::initiator::Initiator;
use super::monitor::RoundMonitor;
use super::ranges::{clip_chunks, merge_ranges, subtract_ranges};
use crate::membership::PeerRecord;
use crate::node::Node;

/// The interval between cycles doubles from the minimum, to which a transferred record resets it.
const MIN_CYCLE_INTERVAL: Duration = Duration::from_secs(3);
const MAX_CYCLE_INTERVAL: Duration = Duration::from_secs(20);
const INTERVAL_JITTER: Range<f64> = 0.75..1.25;
const MAX_ROUNDS_PER_CYCLE: usize = 16;
/// The share of rounds whose holder is drawn from all holders instead of the connected ones. They
/// keep the holders mixing even if the open connections form separate groups.
const UNRESTRICTED_CHOICE_PROBABILITY: f64 = 0.125;
/// A cycle moves on to another holder after this long without a frame.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);
/// A longer round would delay the other chunks. The next cycle resumes its transfer.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(30);

pub(super) async fn run_gossip_loop(node: Arc<Node>) {
    let mut interval = MIN_CYCLE_INTERVAL;
    let mut received_count = 0;
    loop {
        let jitter = node
            .environment
            .with_rng(|rng| rng.random_range(INTERVAL_JITTER));
        sleep(interval.mul_f64(jitter)).await;
        let has_sent = run_cycle(&node).await;
        let previous_count = std::mem::replace(
            &mut received_count,
            node.replication.get_status().records_received,
        );
        let has_transferred = has_sent || received_count > previous_count;
        interval = if has_transferred && !node.network.is_saturated() {
            MIN_CYCLE_INTERVAL
        } else {
            MAX_CYCLE_INTERVAL.min(2 * interval)
        };
    }
}

/// Compares every chunk with a holder, one round at a time. Returns whether a holder lacked a record.
async fn run_cycle(node: &Arc<Node>) -> bool {
    let mut compared_ranges = Vec::new();
    let mut failed_peers = Vec::new();
    let mut has_sent = false;
    for _ in 0..MAX_ROUNDS_PER_CYCLE {
        let Some((peer, range)) = choose_round(node, &compared_ranges, &failed_peers) else {
            break;
        };
        let version = node.slice.get_version();
        let monitor = RoundMonitor::new();
        let initiator = Initiator {
            node,
            peer: &peer,
            range,
            purpose: Purpose::Gossip,
            monitor: &monitor,
        };
        let outcome = tokio::select! {
            biased;
            result = initiator.run_round(None) => result.ok(),
            () = monitor.wait_for_stall(RESPONSE_TIMEOUT) => {
                node.membership.report_unreachable(peer.peer_id());
                None
            }
            () = sleep(MAX_ROUND_DURATION) => None,
        };

        match outcome.filter(|outcome| !outcome.remote_chunks.is_empty()) {
            Some(outcome) => {
                has_sent |= outcome.report.records_sent > 0;
                node.slice
                    .record_round(version, peer.peer_id(), &RoundKind::Gossip, &outcome);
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
    node: &Node,
    compared_ranges: &[AddressRange],
    failed_peers: &[PeerId],
) -> Option<(Arc<PeerRecord>, AddressRange)> {
    let slice = node.slice.get_slice();
    let own_chunks = slice
        .chunks()
        .iter()
        .filter(|chunk| node.replication.allows_gossip(chunk));
    let own_ranges = merge_ranges(own_chunks.map(|chunk| chunk.range));
    let remaining = subtract_ranges(own_ranges.clone(), compared_ranges.iter().copied());
    if remaining.is_empty() {
        return None;
    }
    let mut candidates = Vec::new();
    for peer in &node.membership.get_neighborhood().neighbors {
        for chunk in clip_chunks(peer.slice.chunks(), &own_ranges) {
            if chunk.state > ChunkState::Syncing
                && !failed_peers.contains(&peer.peer_id())
                && remaining.iter().any(|range| range.overlaps(chunk.range))
            {
                candidates.push((peer.clone(), chunk.range));
            }
        }
    }
    let connected_peers = node.network.get_connected_peers();
    let is_connected = |(peer, _): &(Arc<PeerRecord>, _)| connected_peers.contains(&peer.peer_id());
    node.environment.with_rng(|rng| {
        if candidates.iter().any(is_connected) && !rng.random_bool(UNRESTRICTED_CHOICE_PROBABILITY)
        {
            candidates.retain(is_connected);
        }
        candidates.choose(rng).cloned()
    })
}
