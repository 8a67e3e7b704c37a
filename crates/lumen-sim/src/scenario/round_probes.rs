//! Requested rounds, whose cost the checker judges under P5.

use std::time::Duration;

use tokio::time::sleep;

use super::cluster::Cluster;
use crate::SimulatedPeer;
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
    let remote_peer = cluster.simulation.find_peer(report.peer_id);
    if stream_bytes.len() <= 1
        && !remote_peer.is_some_and(|remote| has_declined_records(cluster, [&peer, &remote]))
    {
        cluster.simulation.record_observation(Observation::Round {
            peer_id,
            record_count: report.records_sent + report.records_received,
            byte_count: report.bytes_sent + report.bytes_received,
        });
    }
}

/// Whether a peer with an impaired disk lacks a record that the other has in both slices. Their
/// round then moves no record although they do not agree.
fn has_declined_records(cluster: &Cluster<'_>, [first, second]: [&SimulatedPeer; 2]) -> bool {
    let lacks_records = |peer: &SimulatedPeer, source: &SimulatedPeer| {
        let [(slice, index), (source_slice, source_index)] = [peer, source].map(|peer| {
            (
                peer.peer().get_status().slice,
                peer.peer().store().get_index(),
            )
        });
        let mut entries =
            (slice.intersect(source_slice)).flat_map(|range| source_index.iter_range(range));
        cluster.is_disk_impaired(peer) && entries.any(|entry| index.get(&entry.id).is_none())
    };
    first.is_online()
        && second.is_online()
        && (lacks_records(first, second) || lacks_records(second, first))
}
