//! Volunteers who run `lumen leave`.

use std::time::Duration;

use futures::future::join_all;

use super::cluster::Cluster;
use super::network_faults::partition_fraction;
use super::workload::write_ordinary_records;
use crate::checker::REQUIRED_MACHINE_COUNT;
use crate::{Direction, SimulatedPeer};

/// Peers leave only while this many machines remain.
const MIN_REMAINING_MACHINE_COUNT: usize = 6;

/// An author leaves soon after a write. Before that, up to 2 of the write's other machines are
/// destroyed or cut off in half of the cases. A new peer replaces the author.
pub(super) async fn leave_and_delete_directories(cluster: &Cluster<'_>) {
    let leave_network = async |author: SimulatedPeer| {
        if cluster.get_online_machines().len() <= MIN_REMAINING_MACHINE_COUNT {
            return;
        }
        let mut machines =
            write_ordinary_records(cluster, &author, cluster.draw_number(1..4)).await;
        machines.remove(&author.machine());
        let machines = cluster.choose_items(Vec::from_iter(machines), cluster.draw_number(1..=2));
        let mut new_peers = Vec::new();
        let is_partitioned = cluster.draw_bool(0.25);
        if is_partitioned {
            cluster.partition_machines(&machines, Direction::Both);
        } else if cluster.draw_bool(1.0 / 3.0) {
            new_peers.extend(
                machines
                    .iter()
                    .flat_map(|machine| cluster.replace_machine(*machine)),
            );
        }
        cluster.sleep_randomly(0.01..20.0).await;
        let timeout = Duration::from_secs(cluster.draw_number(10..90));
        if cluster.leave_network(&author, timeout).await {
            author.erase_disk();
            cluster.retire_peer(&author);
            new_peers.push(cluster.create_peer(cluster.create_machine()));
        }
        if is_partitioned {
            cluster.heal_partitions();
        }
        cluster.start_peers(&new_peers, 1.0..10.0).await;
    };
    cluster.repeat_on_random_peers(1, leave_network).await;
}

/// The timeout falls between the withdrawal and the last deletion, so the slice grows again while
/// disk jobs are pending.
pub(super) async fn cancel_departures(cluster: &Cluster<'_>) {
    let cancel_departure = async |peer: SimulatedPeer| {
        let disk_latency = Duration::from_millis(cluster.draw_number(500..4000));
        cluster.mark_disk_impaired(&peer);
        peer.process().set_disk_latency(disk_latency);
        let timeout = Duration::from_secs(4) + disk_latency.mul_f64(cluster.draw_number(0.0..4.0));
        cluster.leave_network(&peer, timeout).await;
        cluster.sleep_randomly(5.0..20.0).await;
        cluster.repair_disk(&peer);
        cluster.start_peer(&peer).await;
    };
    cluster.repeat_on_random_peers(2, cancel_departure).await;
}

/// A second peer on the author's machine is the only possible fourth confirmation of its last write.
pub(super) async fn leave_shared_machine(cluster: &Cluster<'_>) {
    let author = cluster.choose_online_peer().await;
    cluster.add_peer(author.machine()).await;
    cluster.sleep_randomly(15.0..30.0).await;
    let mut machines = cluster.get_online_machines();
    machines.retain(|machine| *machine != author.machine());
    let failing_count = machines.len().saturating_sub(REQUIRED_MACHINE_COUNT - 1);
    let machines = cluster.choose_items(machines, failing_count);
    let mut failing_peers = cluster.simulation.get_online_peers();
    failing_peers.retain(|peer| machines.contains(&peer.machine()));
    for peer in &failing_peers {
        cluster.mark_disk_impaired(peer);
        peer.disk().fail_syncs(0, u64::MAX);
    }
    write_ordinary_records(cluster, &author, 1).await;
    cluster
        .leave_network(&author, Duration::from_secs(20))
        .await;
    (failing_peers.iter()).for_each(|peer| cluster.repair_disk(peer));
}

/// Each side still lists the holders of the other, so all of them may withdraw.
pub(super) async fn leave_in_new_partition(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(5.0..20.0).await;
    partition_fraction(cluster, 0.5..=0.5, Direction::Both);
    cluster.sleep_randomly(0.01..3.0).await;
    let address = cluster.draw_number(0..=u32::MAX);
    let mut holders = cluster.simulation.get_online_peers();
    holders.retain(|peer| peer.peer().get_status().slice.contains(address));
    let timeout = Duration::from_secs(cluster.draw_number(20..60));
    let departures = (holders.iter()).map(|peer| cluster.leave_network(peer, timeout));
    tokio::join!(join_all(departures), async {
        cluster.sleep_randomly(5.0..40.0).await;
        cluster.heal_partitions();
    });
}
