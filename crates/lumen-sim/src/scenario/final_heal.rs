//! Tests P3 in the time between the final heal and the end of the ring merge.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::contacts::{collect_peer_ids, find_rings};
use super::workload::{ARCHIVE_RECORD_COUNT, read_record};
use crate::checker::{CONVERGENCE_DEADLINE, Observation};
use crate::{MachineIndex, SimulatedPeer};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const READ_INTERVAL: Duration = Duration::from_millis(200);
const READ_COUNT: u32 = 600;

/// Follows the heal of the `partitions`, each of which is one side's machines. Never returns.
pub(super) async fn observe_heal(cluster: &Cluster<'_>, partitions: &[BTreeSet<MachineIndex>]) {
    // After a shorter time, P3 does not bind for any record that a partition has hidden.
    if !partitions.is_empty() && cluster.scenario.fault_duration >= CONVERGENCE_DEADLINE {
        tokio::join!(
            record_reconnections(cluster, partitions),
            read_early_records(cluster)
        );
    }
    std::future::pending().await
}

async fn record_reconnections(cluster: &Cluster<'_>, partitions: &[BTreeSet<MachineIndex>]) {
    let simulation = cluster.simulation;
    let has_neighbor_across = |peer: &SimulatedPeer, side: &BTreeSet<MachineIndex>| {
        (peer.peer().get_neighbors().iter())
            .filter_map(|neighbor| simulation.find_peer(neighbor.peer_id()))
            .any(|neighbor| side.contains(&neighbor.machine()) != side.contains(&peer.machine()))
    };
    let is_reconnected = |peer: &mut SimulatedPeer| {
        peer.is_online()
            && partitions
                .iter()
                .all(|side| has_neighbor_across(peer, side))
    };
    let mut peers = simulation.get_online_peers();
    let mut previous_rings = Vec::new();
    while !peers.is_empty() || previous_rings.len() != 1 {
        sleep(POLL_INTERVAL).await;
        let rings = Vec::from_iter(
            find_rings(cluster)
                .iter()
                .map(|ring| collect_peer_ids(ring)),
        );
        if rings != std::mem::replace(&mut previous_rings, rings.clone()) {
            simulation.record_observation(Observation::RingsChanged { rings });
        }
        for peer in peers.extract_if(.., is_reconnected) {
            let peer_id = peer.peer_id();
            simulation.record_observation(Observation::Reconnected { peer_id });
        }
    }
}

/// Reads the first third of the records that were saved under load.
async fn read_early_records(cluster: &Cluster<'_>) {
    let saved_writes = cluster.client_state.borrow().saved_writes.clone();
    let saved_writes = saved_writes.get(ARCHIVE_RECORD_COUNT..).unwrap_or_default();
    let send_read = async |index| {
        sleep(READ_INTERVAL * index).await;
        if let Some((id, _)) = cluster.choose_item(&saved_writes[..saved_writes.len() / 3]) {
            read_record(cluster, &cluster.choose_online_peer().await, id).await;
        }
    };
    join_all((0..READ_COUNT).map(send_read)).await;
}
