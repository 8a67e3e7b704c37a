//! Requested rounds, whose cost the checker judges under P5.

use std::time::Duration;

use tokio::time::sleep;

use super::cluster::Cluster;
use crate::checker::Observation;

const PROBE_COUNT_UNDER_LOAD: u32 = 8;
const FINAL_PROBE_COUNT: usize = 8;

/// Probes rounds at even intervals within `duration`. Never returns.
pub(super) async fn probe_rounds_under_load(cluster: &Cluster<'_>, duration: Duration) {
    for _ in 0..PROBE_COUNT_UNDER_LOAD {
        sleep(duration / (PROBE_COUNT_UNDER_LOAD + 1)).await;
        probe_round(cluster).await;
    }
    std::future::pending().await
}

pub(super) async fn probe_final_rounds(cluster: &Cluster<'_>) {
    for _ in 0..FINAL_PROBE_COUNT {
        probe_round(cluster).await;
    }
}

async fn probe_round(cluster: &Cluster<'_>) {
    let (peer, network) = (
        cluster.choose_online_peer().await,
        cluster.simulation.network(),
    );
    let peer_id = peer.peer_id();
    network.start_stream_trace();
    let round = peer.call_peer(async |peer| peer.sync_with_peer(None).await);
    let Some(Ok(report)) = round.await else {
        return;
    };
    // The report counts the whole connection, so it measures the round only if that was alone.
    let stream_bytes = network.finish_stream_trace([peer_id, report.peer_id]);
    tracing::info!(?report, ?stream_bytes, "requested round");
    if stream_bytes.len() <= 1 {
        cluster.simulation.record_observation(Observation::Round {
            peer_id,
            record_count: report.records_sent + report.records_received,
            byte_count: report.bytes_sent + report.bytes_received,
        });
    }
}
