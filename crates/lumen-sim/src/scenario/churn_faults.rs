//! Departures and returns of many peers.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::workload;
use crate::checker::{RECOVERY_DEADLINE, REQUIRED_MACHINE_COUNT};
use crate::{Direction, SimulatedPeer};

/// Peers are gone for good only while this many machines remain.
const MIN_REMAINING_MACHINE_COUNT: usize = 6;
const LEAVE_TIMEOUT: Duration = Duration::from_secs(60);

fn get_stale_peers(cluster: &Cluster<'_>) -> Vec<SimulatedPeer> {
    cluster
        .stale_machines
        .borrow()
        .iter()
        .flat_map(|machine| cluster.simulation.get_machine_peers(*machine))
        .collect()
}

pub(super) async fn prepare_stale_group(cluster: &Cluster<'_>) {
    for _ in 0..cluster.draw_number(3..=8) {
        let machine = cluster.create_machine();
        cluster.stale_machines.borrow_mut().push(machine);
        cluster.add_peer(machine).await;
    }
    cluster.simulation.wait_until_complete().await;
    cluster.sleep_randomly(10.0..90.0).await;
    get_stale_peers(cluster)
        .iter()
        .for_each(SimulatedPeer::kill);
}

pub(super) async fn start_stale_group(cluster: &Cluster<'_>) {
    cluster.partition_machines(&cluster.stale_machines.borrow(), Direction::Both);
    cluster
        .start_peers(&get_stale_peers(cluster), 0.1..5.0)
        .await;
}

pub(super) async fn destroy_founder(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(0.1..30.0).await;
    cluster
        .start_peers(&cluster.replace_machine(0), 1.0..30.0)
        .await;
}

/// The checker bounds failed requests from [`RECOVERY_DEADLINE`] on, so the loss comes later.
pub(super) async fn destroy_few_machines(cluster: &Cluster<'_>) {
    sleep(RECOVERY_DEADLINE).await;
    cluster.sleep_randomly(1.0..60.0).await;
    let machines = cluster.get_online_machines();
    let machine_count = (machines.len() / 20).max(1);
    let machines = cluster.choose_items(machines, machine_count);
    let new_peers = (machines.into_iter()).flat_map(|machine| cluster.replace_machine(machine));
    (cluster.start_peers(&Vec::from_iter(new_peers), 1.0..30.0)).await;
}

pub(super) async fn run_slow_churn(cluster: &Cluster<'_>) {
    run_churn(cluster, 0.2).await;
}

pub(super) async fn run_fast_churn(cluster: &Cluster<'_>) {
    run_churn(cluster, 1.0).await;
}

/// Replaces `hourly_fraction` of the peers per hour, as a Poisson process, by new or earlier peers.
async fn run_churn(cluster: &Cluster<'_>, hourly_fraction: f64) {
    let mean_interval =
        Duration::from_secs(3600).div_f64(hourly_fraction * cluster.scenario.peer_count as f64);
    let mut departed_peers: Vec<SimulatedPeer> = Vec::new();
    loop {
        sleep(mean_interval.mul_f64(-cluster.draw_number(f64::EPSILON..1.0).ln())).await;
        let peer = cluster.choose_online_peer().await;
        if cluster.recovering_peer_index.get() == Some(peer.index()) {
            continue;
        }
        if cluster.draw_bool(0.5) {
            peer.shut_down().await;
        }
        peer.kill();
        departed_peers.retain(SimulatedPeer::is_stopped);
        match cluster
            .choose_item(&departed_peers)
            .filter(|_| cluster.draw_bool(0.5))
        {
            Some(returning_peer) => cluster.start_peer(&returning_peer).await,
            None => cluster.add_peer(cluster.create_machine()).await,
        }
        departed_peers.push(peer);
    }
}

pub(super) async fn stop_half_of_the_peers(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(2.0..55.0).await;
    let (peers, is_permanent) = (
        cluster.simulation.get_online_peers(),
        cluster.draw_bool(0.5),
    );
    let half_count = peers.len() / 2;
    for peer in cluster.choose_items(peers, half_count) {
        peer.kill();
        if is_permanent && cluster.get_machines().len() > MIN_REMAINING_MACHINE_COUNT {
            cluster.retire_peer(&peer);
        }
    }
}

pub(super) async fn shrink_all_holders(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(2.0..30.0).await;
    let address = cluster.draw_number(0..=u32::MAX);
    let mut holders = cluster.simulation.get_online_peers();
    holders.retain(|peer| peer.peer().get_status().slice.contains(address));
    let is_leaving = cluster.draw_bool(0.5);
    join_all(holders.iter().map(async |peer| {
        if is_leaving {
            cluster.leave_network(peer, LEAVE_TIMEOUT).await;
        } else {
            // A store above its quota refuses records like a full disk.
            cluster.mark_space_limited(peer);
            cluster.set_quota(
                peer,
                peer.disk().get_used_bytes() * cluster.draw_number(30..100) / 100,
            );
            cluster.start_peer(peer).await;
        }
    }))
    .await;
    withhold_handoff_confirmations(cluster).await;
}

/// Records are saved while only 4 peers can sync their disks. Then the 3 replicas leave, and the
/// other holders, which are still complete, can confirm nothing.
async fn withhold_handoff_confirmations(cluster: &Cluster<'_>) {
    let address = cluster.draw_number(0..=u32::MAX);
    let mut peers = cluster.simulation.get_online_peers();
    peers.retain(|peer| !cluster.is_disk_impaired(peer));
    peers.sort_by_cached_key(|peer| address.wrapping_sub(peer.peer_id().position()));
    let Some(([author, replicas @ ..], others)) =
        peers.split_first_chunk::<REQUIRED_MACHINE_COUNT>()
    else {
        return;
    };
    for peer in others {
        cluster.mark_disk_impaired(peer);
        peer.disk().fail_syncs(0, u64::MAX);
    }
    let leave_network = async |peer| {
        cluster.sleep_randomly(2.0..4.0).await;
        cluster.leave_network(peer, LEAVE_TIMEOUT / 4).await;
    };
    // Separate writes, because a batch is reported only once its last record is saved.
    let writes = (0..16).map(|_| workload::write_ordinary_records(cluster, author, 1));
    tokio::join!(join_all(writes), async {
        join_all(replicas.iter().map(leave_network)).await;
        others.iter().for_each(|peer| cluster.repair_disk(peer));
    });
}
