//! Starts the rounds of gossip, handoffs and `lumen sync`.

use std::sync::Arc;
use std::time::Duration;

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
use crate::timeouts::REQUEST_TIMEOUT;

/// A remote peer is silent after [`REQUEST_TIMEOUT`] without a frame, plus this many queuing delays.
const STALL_QUEUING_DELAY_FACTOR: u32 = 8;
/// A longer wait for a background round would delay the other ranges and holders.
const MAX_BACKGROUND_ROUND_WAIT: Duration = Duration::from_secs(30);

/// What the caller of a background round learns of it.
pub(crate) enum BackgroundRoundResult {
    Finished(Box<RoundOutcome>),
    /// Running rounds of either side do the same work, or the round is slow and continues by itself.
    Postponed,
    /// The round failed, or the remote peer was silent.
    Failed,
}

/// Reconciles the part of `range` that `peer` covers, with the salted fallback if needed. A probe
/// comes first, so that agreement and small differences need no connection.
pub(crate) async fn run_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: RoundKind,
) -> Result<RoundOutcome, SyncError> {
    run_monitored_round(replication, peer, range, kind, &RoundMonitor::new()).await
}

/// Like [`run_round`], for callers that can turn to another holder.
pub(crate) async fn run_background_round(
    replication: &Arc<Replication>,
    peer: &Arc<PeerRecord>,
    range: AddressRange,
    kind: RoundKind,
) -> BackgroundRoundResult {
    let peer_id = peer.peer_id();
    let is_redundant = !matches!(kind, RoundKind::Handoff(_))
        && replication.running_rounds.is_redundant(peer_id, range);
    if is_redundant || replication.detached_rounds.lock().contains(&peer_id) {
        return BackgroundRoundResult::Postponed;
    }
    let load = replication.services.network.load();
    let _permit = load.acquire_permit(Priority::Maintenance).await;
    let monitor = RoundMonitor::new();
    let stall_timeout = compute_silence_timeout(replication);
    let mut round = Box::pin({
        let (replication, peer, monitor) = (replication.clone(), peer.clone(), monitor.clone());
        async move { run_monitored_round(&replication, &peer, range, kind, &monitor).await }
    });
    tokio::select! {
        biased;
        result = &mut round => return match result {
            Ok(outcome) => BackgroundRoundResult::Finished(Box::new(outcome)),
            Err(SyncError::Refused(Refusal::Busy)) => BackgroundRoundResult::Postponed,
            Err(_) => BackgroundRoundResult::Failed,
        },
        () = monitor.wait_for_remote_stall(stall_timeout) => {
            replication.services.membership.report_unreachable(peer_id);
            // The records of an accepted round may be queued on a slow link.
            if monitor.get_received_bytes() == 0 {
                return BackgroundRoundResult::Failed;
            }
        }
        () = sleep(MAX_BACKGROUND_ROUND_WAIT) => {}
    }
    replication.detached_rounds.lock().insert(peer_id);
    let task_replication = replication.clone();
    replication.services.executor().spawn_detached(async move {
        drop(round.await);
        task_replication.detached_rounds.lock().remove(&peer_id);
    });
    BackgroundRoundResult::Postponed
}

pub(super) fn compute_silence_timeout(replication: &Replication) -> Duration {
    REQUEST_TIMEOUT + STALL_QUEUING_DELAY_FACTOR * replication.services.network.get_queuing_delay()
}

/// Lists the round among the running ones, which can replace it if it is gossip.
async fn run_monitored_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: RoundKind,
    monitor: &Arc<RoundMonitor>,
) -> Result<RoundOutcome, SyncError> {
    let round = probe_and_run_round(replication, peer, range, &kind, monitor);
    if matches!(kind, RoundKind::Handoff(_)) {
        return round.await;
    }
    let registration = (replication.running_rounds).register_round(peer.peer_id(), range, monitor);
    tokio::select! {
        biased;
        result = round => result,
        () = registration.wait_for_replacement(&replication.slice), if matches!(kind, RoundKind::Gossip) => {
            Err(Refusal::Busy.into())
        }
    }
}

async fn probe_and_run_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    kind: &RoundKind,
    monitor: &Arc<RoundMonitor>,
) -> Result<RoundOutcome, SyncError> {
    let (purpose, handoff_snapshot) = match kind {
        RoundKind::Gossip => (Purpose::Gossip, None),
        RoundKind::Full => (Purpose::Full, None),
        RoundKind::Handoff(snapshot) => (Purpose::Handoff, Some(snapshot)),
    };
    let initiator = Initiator {
        replication,
        peer,
        range,
        purpose,
        ballot_request: None,
        monitor,
        expected_missing_count: None,
    };
    let has_path = replication
        .services
        .network
        .has_datagram_path(&peer.address);
    let probed_outcome = match handoff_snapshot {
        _ if !has_path => None,
        None => Some(initiator.probe_and_reconcile().await?),
        Some(snapshot) if snapshot.count_range(range) <= MAX_PROBE_RECORD_COUNT => {
            let entries = Vec::from_iter(snapshot.iter_range(range));
            Box::pin(initiator.probe_offer(&entries)).await?
        }
        _ => None,
    };
    match probed_outcome {
        Some(outcome) => Ok(outcome),
        None => initiator.run_round(handoff_snapshot).await,
    }
}

/// Runs a `Full` round over the slice with `peer_id`, or else a random overlapping neighbor.
pub(crate) async fn sync_with_peer(
    replication: &Arc<Replication>,
    peer_id: Option<PeerId>,
) -> Result<SyncReport, SyncError> {
    let range = replication.slice.get_slice().range();
    let peer = match peer_id {
        Some(peer_id) if peer_id == replication.services.identity.peer_key.peer_id() => None,
        Some(peer_id) => replication.services.membership.find_peer(peer_id).await,
        None => {
            let neighborhood = replication.services.membership.get_neighborhood();
            let overlapping = neighborhood
                .neighbors
                .iter()
                .filter(|peer| peer.slice.range().overlaps(range));
            replication
                .services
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
