//! Starts the rounds outside catch-up, and reports their outcomes to the slice manager.

use std::sync::Arc;
use std::time::Duration;

use lumen_completeness::MergeLevel;
use lumen_core::{AddressRange, PeerId};
use lumen_net::Priority;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::frame::{Purpose, Refusal};
use super::initiator::{Initiator, MAX_PROBE_RECORD_COUNT};
use super::monitor::{RoundMonitor, STALL_TIMEOUT};
use super::{RoundKind, RoundOutcome, SyncError, SyncReport};
use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::services::REQUEST_TIMEOUT;

/// A background round is canceled after [`REQUEST_TIMEOUT`] without a frame, plus this many queuing delays.
const STALL_QUEUING_DELAY_FACTOR: u32 = 8;
/// A longer wait for a background round would delay the other ranges and holders.
const MAX_BACKGROUND_ROUND_WAIT: Duration = Duration::from_secs(30);

/// Reconciles the part of `range` that `peer` covers, with the salted fallback if needed. A probe
/// comes first, so that agreement and small differences need no connection. Reports success to the slice state.
pub(crate) async fn run_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: RoundKind,
) -> Result<RoundOutcome, SyncError> {
    run_monitored_round(replication, peer, range, kind, &RoundMonitor::new()).await
}

/// Like [`run_round`], for callers that can turn to another holder. `None` after a short silence, if
/// running rounds do the same work, or if the round is slow. An accepted round then continues by itself.
pub(crate) async fn run_background_round(
    replication: &Arc<Replication>,
    peer: &Arc<PeerRecord>,
    range: AddressRange,
    kind: RoundKind,
) -> Option<RoundOutcome> {
    let peer_id = peer.peer_id();
    if replication.detached_peer_ids.lock().contains(&peer_id)
        || matches!(kind, RoundKind::Gossip | RoundKind::Full)
            && replication.running_rounds.is_redundant(peer_id, range)
    {
        return None;
    }
    let load = replication.network.load();
    let _permit = load.acquire_permit(Priority::Maintenance).await;
    let monitor = RoundMonitor::new();
    let stall_timeout =
        REQUEST_TIMEOUT + STALL_QUEUING_DELAY_FACTOR * replication.network.get_queuing_delay();
    let mut round = Box::pin({
        let (replication, peer, monitor) = (replication.clone(), peer.clone(), monitor.clone());
        async move { run_monitored_round(&replication, &peer, range, kind, &monitor).await }
    });
    tokio::select! {
        biased;
        result = &mut round => return result.ok(),
        () = monitor.wait_for_remote_stall(stall_timeout) => {
            replication.membership.report_unreachable(peer_id);
            // The records of an accepted round may be queued on a slow link.
            if monitor.get_received_bytes() == 0 {
                return None;
            }
        }
        () = sleep(MAX_BACKGROUND_ROUND_WAIT) => {}
    }
    replication.detached_peer_ids.lock().insert(peer_id);
    let task_replication = replication.clone();
    replication.executor().spawn_detached(async move {
        drop(round.await);
        task_replication.detached_peer_ids.lock().remove(&peer_id);
    });
    None
}

/// Lists the round among the running ones, which can replace it if it is gossip.
async fn run_monitored_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: RoundKind,
    monitor: &Arc<RoundMonitor>,
) -> Result<RoundOutcome, SyncError> {
    let round = run_and_report_round(replication, peer, range, &kind, monitor);
    if matches!(kind, RoundKind::Handoff(_) | RoundKind::Audit(_)) {
        return round.await;
    }
    let registration = (replication.running_rounds).register_round(peer.peer_id(), range, monitor);
    tokio::select! {
        biased;
        result = round => result,
        () = registration.wait_for_replacement(), if matches!(kind, RoundKind::Gossip) => {
            Err(Refusal::Busy.into())
        }
    }
}

async fn run_and_report_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: &RoundKind,
    monitor: &Arc<RoundMonitor>,
) -> Result<RoundOutcome, SyncError> {
    let version = replication.slice.get_version();
    let (purpose, handoff_snapshot) = match kind {
        RoundKind::Gossip => (Purpose::Gossip, None),
        RoundKind::Full => (Purpose::Full, None),
        RoundKind::Handoff(snapshot) | RoundKind::Audit(snapshot) => {
            (Purpose::Handoff, Some(snapshot))
        }
    };
    let initiator = Initiator {
        replication,
        peer,
        range,
        purpose,
        is_audit: matches!(kind, RoundKind::Audit(_)),
        time_bound: None,
        monitor,
    };
    let has_path = replication.network.has_datagram_path(&peer.address);
    let probed_outcome = match handoff_snapshot {
        _ if !has_path => None,
        None => Some(initiator.probe_and_reconcile().await?),
        Some(snapshot) if snapshot.count_range(range) <= MAX_PROBE_RECORD_COUNT => {
            let entries = Vec::from_iter(snapshot.iter_range(range));
            Box::pin(initiator.probe_offer(&entries)).await?
        }
        _ => None,
    };
    let outcome = match probed_outcome {
        Some(outcome) => outcome,
        None => initiator.run_round(handoff_snapshot).await?,
    };
    // A handoff proves only that the remote peer has this peer's records.
    if handoff_snapshot.is_none() || outcome.declined_ids.is_empty() {
        let level = handoff_snapshot.map_or(MergeLevel::Reconciled, |_| MergeLevel::Uploaded);
        replication.report_round(version, Some(level), &outcome);
    }
    Ok(outcome)
}

/// Runs a `Full` round over the slice with `peer_id`, or else a random overlapping neighbor.
pub(crate) async fn sync_with_peer(
    replication: &Arc<Replication>,
    peer_id: Option<PeerId>,
) -> Result<SyncReport, SyncError> {
    let range = replication.slice.get_slice().range();
    let peer = match peer_id {
        Some(peer_id) if peer_id == replication.identity.peer_key.peer_id() => None,
        Some(peer_id) => replication.membership.find_peer(peer_id).await,
        None => {
            let neighborhood = replication.membership.get_neighborhood();
            let overlapping = neighborhood
                .neighbors
                .iter()
                .filter(|peer| peer.slice.range().overlaps(range));
            replication
                .environment
                .with_rng(|rng| overlapping.choose(rng))
                .cloned()
        }
    };
    let peer = peer.ok_or(SyncError::UnknownPeer)?;
    let monitor = RoundMonitor::new();
    let round = run_monitored_round(replication, &peer, range, RoundKind::Full, &monitor);
    // The round's deadline waits for the batches that are being stored.
    let round = replication.ingest.disk.limit_stall(STALL_TIMEOUT, round);
    Ok(round.await?.report)
}
