//! Crashes, suspensions and destroyed machines.

use std::time::Duration;

use futures::future::join_all;

use super::cluster::Cluster;
use super::workload;
use crate::{CrashKind, SimulatedPeer};

/// How long a scheduled crash may wait for its disk operation.
const CRASH_TIMEOUT: Duration = Duration::from_secs(20);

async fn restart_machine(cluster: &Cluster<'_>, peer: &SimulatedPeer) {
    cluster
        .start_peers(
            &cluster.simulation.get_machine_peers(peer.machine()),
            0.1..20.0,
        )
        .await;
}

pub(super) async fn crash_in_disk_operations(cluster: &Cluster<'_>) {
    let crash_repeatedly = async |peer: &SimulatedPeer| {
        // The later crashes are scheduled before the restart, so they hit recovery and catch-up.
        for _ in 0..cluster.draw_number(1..=3) {
            let kind = if cluster.draw_bool(0.5) {
                CrashKind::PowerLoss
            } else {
                CrashKind::ProcessKill
            };
            peer.schedule_crash(cluster.draw_number(0..40), kind);
            restart_machine(cluster, peer).await;
            cluster
                .simulation
                .try_wait_until(CRASH_TIMEOUT, || peer.is_stopped())
                .await;
            // A crash that is still scheduled can hit the final snapshot.
            peer.shut_down().await;
        }
        peer.disk().cancel_crash();
        restart_machine(cluster, peer).await;
    };
    let crash_peer = async |peer: SimulatedPeer| {
        // A departure that the crash interrupts puts handoff and compaction among the operations.
        let is_leaving = cluster.draw_bool(0.3);
        let leave_network =
            async { is_leaving && cluster.leave_network(&peer, CRASH_TIMEOUT).await };
        tokio::join!(biased; leave_network, crash_repeatedly(&peer));
    };
    cluster.repeat_on_random_peers(3, crash_peer).await;
}

pub(super) async fn crash_at_random_times(cluster: &Cluster<'_>) {
    let crash_peer = async |peer: SimulatedPeer| {
        // The crash falls into a write of the peer itself.
        tokio::join!(workload::write_ordinary_records(cluster, &peer, 2), async {
            cluster.sleep_randomly(0.001..0.5).await;
            if cluster.draw_bool(0.5) {
                cluster.simulation.cut_power(peer.machine());
            } else {
                peer.kill();
            }
        });
        restart_machine(cluster, &peer).await;
    };
    cluster.repeat_on_random_peers(3, crash_peer).await;
}

pub(super) async fn destroy_machine_pairs(cluster: &Cluster<'_>) {
    let destroy_pair = async |author: SimulatedPeer| {
        let machines = workload::write_ordinary_records(cluster, &author, 1).await;
        let pair = cluster.choose_items(Vec::from_iter(machines), 2);
        let new_peers: Vec<_> = pair
            .into_iter()
            .flat_map(|machine| cluster.replace_machine(machine))
            .collect();
        cluster.start_peers(&new_peers, 1.0..30.0).await;
        cluster.sleep_randomly(20.0..60.0).await;
    };
    cluster.repeat_on_random_peers(1, destroy_pair).await;
}

pub(super) async fn suspend_peers(cluster: &Cluster<'_>) {
    let suspend_peer = async |peer: SimulatedPeer| {
        peer.suspend();
        cluster.sleep_randomly(1.0..120.0).await;
        peer.resume();
    };
    cluster.repeat_on_random_peers(4, suspend_peer).await;
}

pub(super) async fn flap_peers(cluster: &Cluster<'_>) {
    let flap_peer = async |peer: SimulatedPeer| {
        loop {
            peer.kill();
            cluster.sleep_randomly(0.2..20.0).await;
            cluster.start_peer(&peer).await;
            cluster.sleep_randomly(0.05..20.0).await;
        }
    };
    let peers = cluster.choose_items(cluster.simulation.get_online_peers(), 3);
    let _: Vec<()> = join_all(peers.into_iter().map(flap_peer)).await;
}

pub(super) async fn restart_network(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(2.0..55.0).await;
    let peers = cluster.simulation.get_online_peers();
    for machine in cluster.get_machines() {
        cluster.simulation.cut_power(machine);
    }
    let max_delay_seconds = cluster.draw_number(1.0..60.0);
    cluster.start_peers(&peers, 0.5..max_delay_seconds).await;
}
