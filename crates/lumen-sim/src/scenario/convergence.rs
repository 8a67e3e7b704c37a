//! The last phase: faults end, churn continues, and each disk is inspected once it looks converged.
//!
//! What peers report here decides only when to inspect. The checker judges the inspections.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, ChunkState, PeerId, RecordId};
use lumen_peer::PeerStatus;
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use super::{Fault, contacts, workload};
use crate::SimulatedPeer;
use crate::checker::{CONVERGENCE_DEADLINE, Observation, REQUIRED_MACHINE_COUNT};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FINAL_READ_COUNT: usize = 20;
const FINAL_ROUND_COUNT: usize = 8;

type OnlinePeers = Vec<(SimulatedPeer, PeerStatus)>;

pub(super) async fn run_convergence_phase(cluster: &Cluster<'_>) {
    cluster.remove_faults().await;
    contacts::reconnect_groups(cluster).await;
    inspect_until_converged(cluster).await;
}

pub(super) async fn inspect_until_converged(cluster: &Cluster<'_>) {
    // The checker counts a peer as online throughout only if it started before `LoadEnded`.
    sleep(Duration::from_millis(1)).await;
    cluster
        .simulation
        .record_observation(Observation::LoadEnded);
    let churn = if cluster.scenario.faults.contains(&Fault::FastChurn) {
        Fault::FastChurn
    } else {
        Fault::SlowChurn
    };
    let mut converged_ids = BTreeSet::new();
    let result = tokio::select! {
        biased;
        result = timeout(CONVERGENCE_DEADLINE, wait_until_settled(cluster, &mut converged_ids)) => result,
        () = churn.inject(cluster) => unreachable!("churn does not end"),
    };
    if result.is_err() {
        for peer in cluster.simulation.get_online_peers() {
            let PeerStatus {
                peer_id,
                neighbor_count,
                chunks,
                pending_write_count,
                ..
            } = peer.peer().get_status();
            tracing::info!(
                peer = peer.index(),
                ?peer_id,
                neighbor_count,
                pending_write_count,
                ?chunks,
                "unsettled at the deadline"
            );
        }
        inspect_all_disks(cluster);
    }
    send_final_requests(cluster).await;
    // Peers, ranges and saves that came after the end of the load have later deadlines.
    let _ = timeout(
        CONVERGENCE_DEADLINE,
        wait_until_settled(cluster, &mut converged_ids),
    )
    .await;
    inspect_all_disks(cluster);
}

/// Waits until no write is pending, the ring is covered, and every online peer has reconciled its
/// slice and has its records.
async fn wait_until_settled(cluster: &Cluster<'_>, converged_ids: &mut BTreeSet<PeerId>) {
    loop {
        let pending_count = workload::query_unresolved_writes(cluster).await;
        let add_status = |peer: SimulatedPeer| (peer.clone(), peer.peer().get_status());
        let peers: OnlinePeers = cluster
            .simulation
            .get_online_peers()
            .into_iter()
            .map(add_status)
            .collect();
        let mut saved_ids = Vec::from_iter(
            cluster
                .ledger
                .borrow()
                .saved_writes
                .iter()
                .map(|(id, _)| *id),
        );
        saved_ids.sort_unstable_by_key(|id| id.address());
        let mut is_settled = pending_count == 0;
        for (peer, status) in &peers {
            let was_converged = converged_ids.contains(&status.peer_id);
            if was_converged && !is_settled {
                continue;
            }
            let index = peer.peer().store().get_index();
            if status.state == ChunkState::Syncing
                || !has_all_records(cluster, &saved_ids, status.slice, |id| {
                    index.get(&id.prefix()).is_some()
                })
            {
                is_settled = false;
            } else if !was_converged {
                let inventory = cluster.observer.take_inventory(peer);
                if has_all_records(cluster, &saved_ids, status.slice, |id| {
                    inventory.valid_ids.contains(id)
                }) {
                    converged_ids.insert(status.peer_id);
                    cluster
                        .simulation
                        .record_observation(Observation::DiskInspected {
                            peer_id: status.peer_id,
                            inventory,
                        });
                } else {
                    is_settled = false;
                }
            }
        }
        if is_settled && is_ring_covered(cluster, &peers) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether `has_record` holds for every saved record in `slice` of which a copy is online.
/// `saved_ids` are in address order.
fn has_all_records(
    cluster: &Cluster<'_>,
    saved_ids: &[RecordId],
    slice: AddressRange,
    has_record: impl Fn(&RecordId) -> bool,
) -> bool {
    let (head, tail) =
        saved_ids.split_at(saved_ids.partition_point(|id| id.address() < slice.start()));
    let mut slice_ids = tail
        .iter()
        .chain(head)
        .take_while(|id| slice.contains(id.address()));
    slice_ids.all(|id| {
        has_record(id)
            || !cluster
                .simulation
                .iter_predecessors(id.address())
                .any(|peer| peer.is_online() && peer.has_record(*id))
    })
}

fn is_ring_covered(cluster: &Cluster<'_>, peers: &OnlinePeers) -> bool {
    peers.iter().all(|(_, status)| {
        let (address, mut machines) = (status.slice.end(), BTreeSet::new());
        cluster
            .simulation
            .iter_predecessors(address)
            .filter(|peer| {
                peer.is_online() && peer.peer().watch_slice().borrow().range().contains(address)
            })
            .any(|peer| machines.insert(peer.machine()) && machines.len() >= REQUIRED_MACHINE_COUNT)
    })
}

async fn send_final_requests(cluster: &Cluster<'_>) {
    let peers = cluster.choose_items(cluster.simulation.get_online_peers(), FINAL_READ_COUNT);
    join_all(
        peers
            .iter()
            .map(|peer| workload::read_random_record(cluster, peer)),
    )
    .await;
    let network = cluster.simulation.network();
    for peer in peers.iter().take(FINAL_ROUND_COUNT) {
        network.start_stream_trace();
        if let Some(Ok(report)) = peer
            .call_peer(async |peer| peer.sync_with_peer(None).await)
            .await
        {
            // The report counts the whole connection, so it measures the round only if that was alone.
            let stream_bytes = network.finish_stream_trace([peer.peer_id(), report.peer_id]);
            tracing::info!(?report, ?stream_bytes, "requested round");
            if stream_bytes.len() > 1 {
                continue;
            }
            cluster.simulation.record_observation(Observation::Round {
                peer_id: peer.peer_id(),
                record_count: report.records_sent + report.records_received,
                byte_count: report.bytes_sent + report.bytes_received,
            });
        }
    }
}

fn inspect_all_disks(cluster: &Cluster<'_>) {
    cluster.observer.sample_peers();
    for peer in cluster.simulation.get_peers() {
        if let Some(peer_id) = peer.get_last_peer_id() {
            let inventory = cluster.observer.take_inventory(&peer);
            cluster
                .simulation
                .record_observation(Observation::DiskInspected { peer_id, inventory });
        }
    }
}
