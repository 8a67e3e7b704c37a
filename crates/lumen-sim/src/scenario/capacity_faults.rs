//! Links and quotas that are too small for the records.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::RecordId;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::listings::probe_records;
use super::workload::write_large_records;
use crate::SimulatedPeer;
use crate::checker::CONVERGENCE_DEADLINE;

const SLOW_PEER_COUNT: usize = 3;
const BATCH_COUNT: usize = 12;
const BATCH_RECORD_COUNT: usize = 20;
/// Lets every peer of the growth phase become complete.
const SETTLING_TIME: Duration = Duration::from_secs(20);
/// The time for all stages of [`fill_quotas`].
pub(super) const FULL_QUOTAS_DURATION: Duration = Duration::from_mins(15);

/// Peers miss 0.5 to 2 MB of records, and return behind a link or a rate limit of 5 to 50 kB/s.
pub(super) async fn limit_links(cluster: &Cluster<'_>) {
    sleep(SETTLING_TIME).await;
    let peers = cluster.simulation.get_online_peers();
    let peers = cluster.choose_items(peers, SLOW_PEER_COUNT);
    peers.iter().for_each(SimulatedPeer::kill);
    let payload_bytes = cluster.draw_number(2000..8000);
    let write_batch = async |_| {
        let author = cluster.choose_online_peer().await;
        write_large_records(cluster, &author, BATCH_RECORD_COUNT, payload_bytes).await
    };
    join_all((0..BATCH_COUNT).map(write_batch)).await;
    let return_slowly = async |peer: &SimulatedPeer| {
        let bytes_per_second = cluster.draw_number(5_000_f64.ln()..50_000_f64.ln()).exp() as u64;
        cluster.limit_link(peer, bytes_per_second);
        cluster
            .start_peers(std::slice::from_ref(peer), 0.01..2.0)
            .await;
    };
    join_all(peers.iter().map(return_slowly)).await;
}

/// All peers but one author get a small quota, and it writes more than they can hold. After 10
/// minutes, up to 2 holders of the records with the fewest replicas stop.
pub(super) async fn fill_quotas(cluster: &Cluster<'_>) {
    sleep(SETTLING_TIME).await;
    let author = cluster.choose_online_peer().await;
    let quota_bytes: u64 = cluster.draw_number(300_000..500_000);
    let mut peers = cluster.simulation.get_online_peers();
    peers.retain(|peer| peer.index() != author.index());
    for peer in &peers {
        cluster.mark_space_limited(peer);
        cluster.set_quota(peer, quota_bytes * cluster.draw_number(80..120) / 100);
        cluster
            .start_peers(std::slice::from_ref(peer), 0.5..2.0)
            .await;
    }
    let total_bytes = quota_bytes as usize * peers.len() * cluster.draw_number(8..20) / 100;
    let payload_bytes = total_bytes / (BATCH_COUNT * BATCH_RECORD_COUNT);
    let write_batch = async |index| {
        sleep(Duration::from_secs(index as u64) / 2).await;
        write_large_records(cluster, &author, BATCH_RECORD_COUNT, payload_bytes).await
    };
    join_all((0..BATCH_COUNT).map(write_batch)).await;
    let saved_writes = cluster.client_state.borrow().saved_writes.clone();
    sleep(CONVERGENCE_DEADLINE).await;

    let list_holders_with_copy = |id: &RecordId| {
        let mut holders = cluster.simulation.get_online_peers();
        holders.retain(|peer| {
            peer.has_record(*id) && peer.peer().get_status().slice.contains(id.address())
        });
        holders
    };
    let mut ids = Vec::from_iter(saved_writes.into_iter().map(|(id, _)| id));
    ids.sort_by_cached_key(|id| list_holders_with_copy(id).len());
    ids.truncate(BATCH_RECORD_COUNT);
    for peer in ids.iter().flat_map(list_holders_with_copy).take(2) {
        peer.kill();
    }
    loop {
        cluster.sleep_randomly(20.0..60.0).await;
        probe_records(cluster, &ids).await;
    }
}
