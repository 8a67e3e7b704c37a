//! Volunteers who run `lumen leave` and then delete their data directory.

use std::time::Duration;

use super::cluster::Cluster;
use super::workload::write_ordinary_records;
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
