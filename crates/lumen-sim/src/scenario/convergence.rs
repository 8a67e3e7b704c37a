//! The last phase: faults end, churn continues, and each disk is inspected once it looks converged.
//!
//! What peers report here decides only when to inspect. The checker judges the inspections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use lumen_core::{AddressRange, ChunkState, PeerId, RecordId};
use lumen_peer::PeerStatus;
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use super::{Fault, contacts, recovery, retractions, round_probes, workload};
use crate::SimulatedPeer;
use crate::checker::{CONVERGENCE_DEADLINE, Observation, REQUIRED_MACHINE_COUNT};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FINAL_READ_COUNT: usize = 20;

type OnlinePeers = Vec<(SimulatedPeer, PeerStatus)>;

pub(super) async fn run_convergence_phase(cluster: &Cluster<'_>) {
    cluster.remove_faults().await;
    contacts::reconnect_groups(cluster).await;
    tokio::select! {
        biased;
        () = inspect_until_converged(cluster) => {}
        () = contacts::reconnect_groups_after_departures(cluster) => {}
    }
}

/// Follows the removal of all faults.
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
    let mut missing_counts = BTreeMap::new();
    let convergence = wait_for_convergence(cluster, &mut missing_counts);
    tokio::select! {
        biased;
        _ = join(convergence, recovery::restore_availability(cluster)) => {}
        () = churn.inject(cluster) => unreachable!("churn does not end"),
    }
    send_final_requests(cluster).await;
    // Peers, ranges and saves that came after the end of the load have later deadlines.
    let _ = timeout(
        CONVERGENCE_DEADLINE,
        wait_until_settled(cluster, &mut missing_counts),
    )
    .await;
    retractions::wait_for_erasure(cluster).await;
    workload::query_unresolved_writes(cluster, true).await;
    inspect_all_disks(cluster);
}

/// Inspects every disk at the deadline of P2, unless the peers settle earlier.
async fn wait_for_convergence(cluster: &Cluster<'_>, missing_counts: &mut BTreeMap<PeerId, usize>) {
    let result = timeout(
        CONVERGENCE_DEADLINE,
        wait_until_settled(cluster, missing_counts),
    )
    .await;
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
}

/// Waits until no write is pending, the ring is covered, and every online peer is complete
/// and has its records. `missing_counts` has, for each inspected peer, how many saved records
/// it lacked then. A peer is inspected again when it lacks fewer.
async fn wait_until_settled(cluster: &Cluster<'_>, missing_counts: &mut BTreeMap<PeerId, usize>) {
    loop {
        let pending_count = workload::query_unresolved_writes(cluster, false).await;
        let add_status = |peer: SimulatedPeer| (peer.clone(), peer.peer().get_status());
        let peers: OnlinePeers = cluster
            .simulation
            .get_online_peers()
            .into_iter()
            .map(add_status)
            .collect();
        let mut saved_writes = cluster.client_state.borrow().saved_writes.clone();
        saved_writes.sort_unstable_by_key(|(id, _)| id.address());
        let mut is_settled = pending_count == 0;
        for (peer, status) in &peers {
            let inspected_count = missing_counts.get(&status.peer_id).copied();
            if inspected_count == Some(0) && !is_settled {
                continue;
            }
            let index = peer.peer().store().get_index();
            let missing_writes = list_missing_writes(&saved_writes, status.slice, |id| {
                cluster
                    .observer
                    .has_copy(id, |id| index.get(&id.prefix()).is_some())
            });
            if status.state == ChunkState::Syncing || has_online_replica(cluster, &missing_writes) {
                is_settled = false;
                continue;
            }
            is_settled &= status.state == ChunkState::Complete;
            if inspected_count.is_some_and(|count| count <= missing_writes.len()) {
                continue;
            }
            let (peer_id, inventory) = (status.peer_id, cluster.observer.take_inventory(peer));
            let is_on_disk = |id: &RecordId| {
                cluster
                    .observer
                    .has_copy(id, |id| inventory.valid_ids.contains(id))
            };
            if has_online_replica(
                cluster,
                &list_missing_writes(&saved_writes, status.slice, is_on_disk),
            ) {
                is_settled = false;
                continue;
            }
            missing_counts.insert(peer_id, missing_writes.len());
            (cluster.simulation)
                .record_observation(Observation::DiskInspected { peer_id, inventory });
        }
        if is_settled && is_ring_covered(cluster, &peers) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The `saved_writes` in `slice` for which `has_record` is false. They are in address order.
fn list_missing_writes(
    saved_writes: &[(RecordId, PeerId)],
    slice: AddressRange,
    has_record: impl Fn(&RecordId) -> bool,
) -> Vec<(RecordId, PeerId)> {
    let (head, tail) =
        saved_writes.split_at(saved_writes.partition_point(|(id, _)| id.address() < slice.start()));
    (tail.iter().chain(head).copied())
        .take_while(|(id, _)| slice.contains(id.address()))
        .filter(|(id, _)| !has_record(id))
        .collect()
}

fn iter_online_copies(cluster: &Cluster<'_>, id: RecordId) -> impl Iterator<Item = SimulatedPeer> {
    (cluster.simulation.iter_predecessors(id.address())).filter(move |peer| {
        peer.is_online() && cluster.observer.has_copy(&id, |id| peer.has_record(*id))
    })
}

/// Whether any of `writes` has an online copy other than one outside the slice of its author.
fn has_online_replica(cluster: &Cluster<'_>, writes: &[(RecordId, PeerId)]) -> bool {
    writes.iter().any(|(id, author_id)| {
        iter_online_copies(cluster, *id).any(|peer| {
            peer.peer_id() != *author_id || peer.peer().get_status().slice.contains(id.address())
        })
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
    round_probes::probe_final_rounds(cluster).await;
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
