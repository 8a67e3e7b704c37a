//! The clients and the operator after the last fault: they probe A3, and follow A4 after a loss.

use std::time::Duration;

use lumen_core::{MAX_FUTURE_OFFSET, PeerId, RecordId, Timestamp};
use lumen_peer::ring_recovery::RecoveryOptions;
use tokio::time::{Instant, sleep, sleep_until};

use super::clock_faults::MAX_SKEW_US;
use super::cluster::Cluster;
use super::{listings, workload};
use crate::SimulatedPeer;
use crate::checker::{Observation, RECOVERY_DEADLINE, SATURATED_RECOVERY_DEADLINE};

const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Churn can make a probe inconclusive, so this many more follow the deadline.
const LATE_PROBE_COUNT: u32 = 12;

/// Returns once answers are normal, or have not been for long after the deadline of A3.
/// If they are not normal at the deadline after a loss for good, it runs `lumen recover` once.
pub(super) async fn restore_availability(cluster: &Cluster<'_>) {
    let deadline = match cluster.is_saturated {
        true => SATURATED_RECOVERY_DEADLINE,
        false => RECOVERY_DEADLINE,
    };
    if !cluster.have_all_machines_returned() {
        (cluster.simulation).record_observation(Observation::FaultsResumed);
        let started_at = cluster.simulation.get_true_time();
        if !probe_until_normal(cluster, deadline, 0).await
            && !are_only_future_writes_pending(cluster, started_at).await
        {
            recover_ring(cluster, &cluster.choose_online_peer().await).await;
        }
    }
    cluster.record_end_of_faults();
    probe_until_normal(cluster, deadline, LATE_PROBE_COUNT).await;
}

/// Whether answers are definite, and voters with slow clocks have had to refuse each pending write since
/// `started_at`. No recovery helps those, and the checker judges them once they are admissible.
async fn are_only_future_writes_pending(cluster: &Cluster<'_>, started_at: Timestamp) -> bool {
    let limit = Timestamp(started_at.0 - MAX_SKEW_US).saturating_add(MAX_FUTURE_OFFSET);
    let writes = cluster.client_state.borrow().unresolved_writes.clone();
    let is_future = |(id, peer_id): (RecordId, PeerId)| {
        let author = cluster.simulation.find_peer(peer_id);
        let index = author
            .filter(SimulatedPeer::is_online)
            .map(|it| it.peer().store().get_index());
        (index.and_then(|it| it.get(&id.prefix()))).map(|entry| { entry.timestamp } > limit)
    };
    let verdicts = Vec::from_iter(writes.into_iter().filter_map(is_future));
    !verdicts.is_empty()
        && !verdicts.contains(&false)
        && listings::are_answers_definite(cluster).await
}

/// Probes until no write is pending and no answer is `unavailable`. Gives up after a probe just
/// beyond `timeout`, and `late_probe_count` more.
async fn probe_until_normal(
    cluster: &Cluster<'_>,
    timeout: Duration,
    late_probe_count: u32,
) -> bool {
    let deadline = Instant::now() + timeout + Duration::from_millis(1);
    let probe = async |is_late| {
        let pending_count = workload::query_unresolved_writes(cluster, is_late).await;
        listings::are_answers_definite(cluster).await && pending_count == 0
    };
    let probe_early = async {
        while !probe(false).await {
            sleep(PROBE_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = probe_early => return true,
        () = sleep_until(deadline) => {}
    }
    for _ in 0..=late_probe_count {
        if probe(true).await {
            return true;
        }
        sleep(PROBE_INTERVAL).await;
    }
    false
}

/// Runs `lumen recover` at `peer`.
pub(super) async fn recover_ring(cluster: &Cluster<'_>, peer: &SimulatedPeer) {
    let (peer_id, started_at) = (peer.peer_id(), cluster.simulation.get_true_time());
    cluster.recovering_peer_index.set(Some(peer.index()));
    let options = RecoveryOptions {
        is_dry_run: false,
        is_forced: true,
    };
    let result = (peer.call_peer(async move |peer| peer.recover_ring(options).await)).await;
    let error = match result {
        Some(Ok(report)) => report.failures.first().map(|it| format!("{it:?}")),
        Some(Err(error)) => Some(error.to_string()),
        None => Some("the peer has stopped".into()),
    };
    cluster.recovering_peer_index.set(None);
    (cluster.simulation).record_observation(Observation::Recovered {
        peer_id,
        started_at,
        error,
    });
}
