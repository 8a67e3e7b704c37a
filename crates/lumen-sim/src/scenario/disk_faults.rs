//! Lost, damaged, full, slow and failing disks.

use std::time::Duration;

use lumen_core::ChunkState;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::workload::write_large_records;
use crate::SimulatedPeer;
use crate::checker::Observation;

/// The fault model allows one reverted disk at a time, or two among 9 voters. A disk counts until its
/// peer is complete.
pub(super) async fn restore_old_disks(cluster: &Cluster<'_>) {
    let has_9_voters = cluster.scenario.replication >= 9;
    let revert_permits = Semaphore::new(1 + usize::from(has_9_voters));
    let restore_disk = async |peer: SimulatedPeer| {
        let image = peer.take_image();
        cluster.sleep_randomly(10.0..90.0).await;
        let _permit = revert_permits.acquire().await;
        if peer.is_online() {
            cluster.restore_image(&peer, image);
            (cluster.start_peers(std::slice::from_ref(&peer), 0.1..30.0)).await;
            let is_complete =
                || peer.is_online() && peer.peer().get_status().state == ChunkState::Complete;
            (cluster
                .simulation
                .try_wait_until(Duration::MAX, is_complete))
            .await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    cluster.repeat_on_random_peers(3, restore_disk).await;
}

pub(super) async fn erase_disks(cluster: &Cluster<'_>) {
    let erase_disk = async |peer: SimulatedPeer| {
        peer.erase_disk();
        cluster.start_peers(&[peer], 0.1..30.0).await;
    };
    cluster.repeat_on_random_peers(1, erase_disk).await;
}

pub(super) async fn erase_replicas(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(90.0..150.0).await;
    let author = cluster.choose_online_peer().await;
    let id = write_large_records(cluster, &author, 1, 100).await[0];
    let mut replicas = cluster.simulation.get_online_peers();
    replicas.retain(|peer| peer.index() != author.index() && peer.has_record(id));
    replicas.iter().for_each(SimulatedPeer::erase_disk);
    cluster.start_peers(&replicas, 0.1..30.0).await;
}

/// Damages each peer at most once: one bit of any file, or up to 4 bytes of the largest.
pub(super) async fn flip_bits(cluster: &Cluster<'_>) {
    for peer in cluster.choose_items(cluster.simulation.get_online_peers(), usize::MAX) {
        cluster.sleep_randomly(1.0..20.0).await;
        // A clean shutdown adds an index snapshot to the files.
        if cluster.draw_bool(0.3) {
            peer.shut_down().await;
        }
        cluster
            .simulation
            .record_observation(Observation::DiskDamaged {
                peer_id: peer.peer_id(),
            });
        let disk = peer.disk();
        let largest_file = disk
            .read_files()
            .into_iter()
            .map(|(name, content)| (content.len() as u64, name))
            .max();
        match largest_file.filter(|(length, _)| *length > 0 && cluster.draw_bool(0.5)) {
            Some((length, name)) => {
                for _ in 0..cluster.draw_number(1..=4) {
                    let offset = cluster.draw_number(0..length);
                    disk.flip_bits(&name, offset, cluster.draw_number(1..=u8::MAX));
                    tracing::info!(peer = peer.index(), name, offset, "flipped bits");
                }
            }
            None => {
                let location = disk.flip_random_bit();
                tracing::info!(peer = peer.index(), ?location, "flipped a bit");
            }
        }
        if cluster.draw_bool(0.3) {
            peer.kill();
        }
        cluster.start_peer(&peer).await;
    }
}

/// Applies `impair` to random peers for a while. Some of them restart before the repair.
async fn impair_disks(cluster: &Cluster<'_>, impair: impl Fn(&SimulatedPeer)) {
    let impair_disk = async |peer: SimulatedPeer| {
        cluster.mark_disk_impaired(&peer);
        impair(&peer);
        cluster.sleep_randomly(5.0..100.0).await;
        if cluster.draw_bool(0.2) {
            peer.kill();
            cluster.start_peer(&peer).await;
            cluster.sleep_randomly(1.0..20.0).await;
        }
        cluster.repair_disk(&peer);
        cluster.start_peer(&peer).await;
    };
    cluster.repeat_on_random_peers(3, impair_disk).await;
}

pub(super) async fn fill_disks(cluster: &Cluster<'_>) {
    impair_disks(cluster, |peer| {
        cluster.mark_space_limited(peer);
        peer.disk().set_capacity(Some(
            peer.disk().get_used_bytes() + cluster.draw_number(0..2000),
        ))
    })
    .await;
}

pub(super) async fn slow_disks(cluster: &Cluster<'_>) {
    impair_disks(cluster, |peer| {
        peer.process()
            .set_disk_latency(Duration::from_millis(cluster.draw_number(100..5000)))
    })
    .await;
}

pub(super) async fn fail_syncs(cluster: &Cluster<'_>) {
    impair_disks(cluster, |peer| {
        peer.disk()
            .fail_syncs(cluster.draw_number(0..5), cluster.draw_number(1..10))
    })
    .await;
}
