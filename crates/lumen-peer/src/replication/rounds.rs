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

/// What the caller of a background round learns of it.
pub(crate) enum BackgroundRoundResult {
    Finished(RoundOutcome),
    /// Running rounds of either side do the same work, or the round is slow and continues by itself.
    Postponed,
    /// The round failed, or the remote peer was silent.
    Failed,
}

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

/// Like [`run_round`], for callers that can turn to another holder.
pub(crate) async fn run_background_round(
    replication: &Arc<Replication>,
    peer: &Arc<PeerRecord>,
    range: AddressRange,
    kind: RoundKind,
) -> BackgroundRoundResult {
    let peer_id = peer.peer_id();
    let round_key = (peer_id, matches!(kind, RoundKind::Download));
    let is_redundant = match kind {
        RoundKind::Gossip | RoundKind::Full => {
            replication.running_rounds.is_redundant(peer_id, range)
        }
        RoundKind::Download => replication.running_rounds.has_download_backlog(range),
        RoundKind::Handoff(_) | RoundKind::Audit(_) => false,
    };
    if is_redundant || replication.detached_rounds.lock().contains(&round_key) {
        return BackgroundRoundResult::Postponed;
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
        result = &mut round => return match result {
            Ok(outcome) => BackgroundRoundResult::Finished(outcome),
            Err(SyncError::Refused(Refusal::Busy)) => BackgroundRoundResult::Postponed,
            Err(_) => BackgroundRoundResult::Failed,
        },
        () = monitor.wait_for_remote_stall(stall_timeout) => {
            replication.membership.report_unreachable(peer_id);
            // The records of an accepted round may be queued on a slow link.
            if monitor.get_received_bytes() == 0 {
                return BackgroundRoundResult::Failed;
            }
        }
        () = sleep(MAX_BACKGROUND_ROUND_WAIT) => {}
    }
    replication.detached_rounds.lock().insert(round_key);
    let task_replication = replication.clone();
    replication.executor().spawn_detached(async move {
        drop(round.await);
        task_replication.detached_rounds.lock().remove(&round_key);
    });
    BackgroundRoundResult::Postponed
}

/// Returns once the round is slow and still has records to fetch.
async fn wait_for_slow_download(monitor: &RoundMonitor) {
    loop {
        sleep(MAX_BACKGROUND_ROUND_WAIT).await;
        if monitor.has_download_backlog() {
            return;
        }
    }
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
    if matches!(kind, RoundKind::Download) {
        // Its offers have no window, so a slow source would keep other rounds from fetching the records.
        return tokio::select! {
            biased;
            result = round => result,
            () = wait_for_slow_download(monitor) => Err(Refusal::Busy.into()),
        };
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
        RoundKind::Download => {
            replication.membership.wait_for_network_time().await;
            let max_arrival_age = Duration::ZERO;
            (Purpose::CrossCheck { max_arrival_age }, None)
        }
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
    let mut outcome = match probed_outcome {
        Some(outcome) => outcome,
        None => initiator.run_round(handoff_snapshot).await?,
    };
    if matches!(kind, RoundKind::Download) {
        // Claims are evidence only in the rounds of catch-up, which have their own time bound.
        outcome.remote_claims.clear();
        replication.report_round(version, Some(MergeLevel::Downloaded), &outcome);
    } else if handoff_snapshot.is_none() || outcome.declined_ids.is_empty() {
        // A handoff proves only that the remote peer has this peer's records.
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
