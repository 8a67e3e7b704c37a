//! Wrong and stepping wall clocks.

use super::cluster::Cluster;

const MINUTE_US: i64 = 60_000_000;
pub(super) const MAX_SKEW_US: i64 = 4 * MINUTE_US;
const HOUR_US: i64 = 60 * MINUTE_US;
const DAY_US: i64 = 24 * HOUR_US;

fn draw_signed_offset(cluster: &Cluster<'_>, magnitudes_us: &[i64]) -> i64 {
    let sign = if cluster.draw_bool(0.5) { 1 } else { -1 };
    sign * cluster.choose_item(magnitudes_us).unwrap_or_default()
}

pub(super) async fn skew_clocks(cluster: &Cluster<'_>) {
    for machine in cluster.get_machines() {
        let magnitudes_us = [MAX_SKEW_US, cluster.draw_number(0..MAX_SKEW_US)];
        cluster.set_clock_offset(machine, draw_signed_offset(cluster, &magnitudes_us));
    }
}

pub(super) async fn set_wrong_clocks(cluster: &Cluster<'_>) {
    for machine in cluster.choose_items(cluster.get_machines(), cluster.scenario.machine_count / 8)
    {
        cluster.set_clock_offset(machine, draw_signed_offset(cluster, &[HOUR_US, DAY_US]));
    }
}

pub(super) async fn step_clocks(cluster: &Cluster<'_>) {
    let peers = cluster.choose_items(
        cluster.simulation.get_online_peers(),
        cluster.scenario.machine_count / 8,
    );
    while let Some(peer) = cluster.choose_item(&peers) {
        drop(peer.call_peer(async |peer| peer.sync_with_peer(None).await));
        cluster.sleep_randomly(0.01..0.3).await;
        cluster.set_clock_offset(
            peer.machine(),
            draw_signed_offset(cluster, &[0, MAX_SKEW_US, HOUR_US, DAY_US]),
        );
        cluster.sleep_randomly(2.0..30.0).await;
    }
}
