//! Partitions, packet faults and address changes.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::cluster::Cluster;
use crate::{Direction, PacketFaults, SimulatedPeer};

/// Cuts off a random `fraction` of the machines, and at least one.
pub(super) fn partition_fraction(
    cluster: &Cluster<'_>,
    fraction: RangeInclusive<f64>,
    direction: Direction,
) {
    let machines = cluster.get_machines();
    let machine_count = (machines.len() as f64 * cluster.draw_number(fraction)) as usize;
    cluster.partition_machines(
        &cluster.choose_items(machines, machine_count.max(1)),
        direction,
    );
}

async fn repeat_partitions(
    cluster: &Cluster<'_>,
    fraction: RangeInclusive<f64>,
    directions: [Direction; 2],
) {
    loop {
        cluster.sleep_randomly(1.0..30.0).await;
        partition_fraction(
            cluster,
            fraction.clone(),
            directions[cluster.draw_number(0..2)],
        );
        cluster.sleep_randomly(8.0..400.0).await;
        cluster.heal_partitions();
    }
}

pub(super) async fn partition_evenly(cluster: &Cluster<'_>) {
    repeat_partitions(cluster, 0.5..=0.5, [Direction::Both; 2]).await;
}

pub(super) async fn partition_unevenly(cluster: &Cluster<'_>) {
    repeat_partitions(cluster, 0.0..=0.25, [Direction::Both; 2]).await;
}

pub(super) async fn partition_one_way(cluster: &Cluster<'_>) {
    repeat_partitions(
        cluster,
        0.0..=0.5,
        [Direction::Outgoing, Direction::Incoming],
    )
    .await;
}

pub(super) async fn partition_until_end(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(5.0..50.0).await;
    partition_fraction(cluster, 0.1..=0.55, Direction::Both);
}

pub(super) async fn disturb_packets(cluster: &Cluster<'_>) {
    loop {
        cluster
            .simulation
            .network()
            .set_packet_faults(PacketFaults {
                loss_probability: cluster.draw_number(0.0..0.15),
                duplication_probability: cluster.draw_number(0.0..0.15),
                jitter: Duration::from_millis(cluster.draw_number(0..300)),
            });
        cluster.sleep_randomly(10.0..100.0).await;
    }
}

pub(super) async fn change_addresses(cluster: &Cluster<'_>) {
    let change_address = async |peer: SimulatedPeer| {
        if cluster.draw_bool(0.5) {
            peer.kill();
        }
        peer.change_address();
        cluster.start_peers(&[peer], 0.5..60.0).await;
    };
    cluster.repeat_on_random_peers(2, change_address).await;
}
