//! Requested rounds, whose cost the checker judges under P5.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_sync::RegionIndex;
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::SimulatedPeer;
use crate::checker::Observation;

const PROBE_COUNT_UNDER_LOAD: u32 = 8;
const FINAL_PROBE_COUNT: usize = 8;
/// Peers that differ by more at the start of a round do not agree, also if those records then arrive
/// from elsewhere.
const MAX_IN_FLIGHT_RECORD_COUNT: usize = 48;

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
    let indexes = BTreeMap::from_iter(
        (cluster.simulation.get_online_peers().iter())
            .map(|peer| (peer.peer_id(), peer.peer().store().get_index())),
    );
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
        && !remote_peer.is_some_and(|remote| {
            has_declined_records(cluster, [&peer, &remote])
                || count_differences(&indexes, [&peer, &remote]) > MAX_IN_FLIGHT_RECORD_COUNT
        })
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

/// The records in both slices that only one of the peers has in `indexes`.
fn count_differences(indexes: &BTreeMap<PeerId, RegionIndex>, peers: [&SimulatedPeer; 2]) -> usize {
    let get_state = |peer: &SimulatedPeer| {
        let index = indexes.get(&peer.peer_id()).filter(|_| peer.is_online())?;
        Some((peer.peer().get_status().slice, index))
    };
    let [Some((first_slice, first)), Some((second_slice, second))] = peers.map(get_state) else {
        return 0;
    };
    let count_missing = |index: &RegionIndex, source: &RegionIndex| {
        (first_slice.intersect(second_slice))
            .flat_map(|range| source.iter_range(range))
            .filter(|entry| index.get(&entry.id).is_none())
            .count()
    };
    count_missing(first, second) + count_missing(second, first)
}
