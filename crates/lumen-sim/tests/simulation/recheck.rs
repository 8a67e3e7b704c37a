//! Which saved records an author rechecks after a restart.

use std::time::Duration;

use futures::future::join_all;
use lumen_sim::{Direction, SimulatedPeer, run_simulation};
use tokio::time::sleep;

/// Long enough for the checkpoint to pass a finished save.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(1200);

#[test]
fn restart_omits_old_records_that_reached_eight_machines() {
    run_simulation(1, async |simulation| {
        let author = &simulation.add_peers(9).await[8];
        let records = simulation.create_records(2000, 20);
        author.save_records(&records).await;
        let measure_recheck_bytes = async || {
            let peer = author.start().await;
            sleep(Duration::from_secs(15)).await;
            let initial_bytes = peer.get_status().bytes_sent;
            sleep(Duration::from_secs(10)).await;
            peer.get_status().bytes_sent - initial_bytes
        };
        let id_bytes = 16 * records.len() as u64;
        assert!(measure_recheck_bytes().await > id_bytes);
        sleep(CHECKPOINT_DELAY).await;
        assert!(measure_recheck_bytes().await < id_bytes / 2);
    });
}

#[test]
fn restart_restores_an_old_record_that_never_reached_eight_machines() {
    run_simulation(2, async |simulation| {
        simulation.set_replication(5);
        for index in 0..28 {
            simulation.add_peer(index % 7).await;
            simulation.wait_until_complete().await;
        }
        let peers = simulation.get_peers();
        let (author, others) = peers.split_last().unwrap();
        sleep(Duration::from_secs(60)).await;
        let images = Vec::from_iter(others.iter().map(|peer| peer.disk().clone_image()));
        let mut records = simulation.create_records(20, 100);
        records.retain(|record| !author.peer().get_status().slice.contains(record.address()));
        let id = author.save_records(&records[..1]).await[0].id;
        sleep(CHECKPOINT_DELAY).await;

        author.kill();
        for (peer, image) in others.iter().zip(images) {
            peer.restore_disk(image);
        }
        join_all(peers.iter().map(|peer| peer.start())).await;
        let count_copies = || others.iter().filter(|peer| peer.has_record(id)).count();
        assert_eq!(count_copies(), 0);
        let is_restored = || count_copies() >= 5;
        simulation
            .wait_until(
                "the record is restored",
                Duration::from_secs(60),
                is_restored,
            )
            .await;
    });
}

/// The author saves 3 records in a group that stays cut off and no longer suspects that. It then
/// joins the others alone, saves `later_count` records, and restarts before any recheck.
fn check_saves_behind_later_ones(later_count: usize) {
    run_simulation(3, async |simulation| {
        simulation.set_replication(9);
        let peers = simulation.add_peers(44).await;
        let (main_ring, group, author) = (&peers[..24], &peers[24..], &peers[24]);
        let cut_off = |peers: &[SimulatedPeer]| {
            simulation.network().heal_partitions();
            (simulation.network())
                .partition_machines(peers.iter().map(SimulatedPeer::machine), Direction::Both);
        };
        sleep(Duration::from_secs(60)).await;
        cut_off(group);
        sleep(Duration::from_secs(3800)).await;
        let mut records = simulation.create_records(100, 100);
        records.retain(|record| !author.peer().get_status().slice.contains(record.address()));
        let records = &records[..3];
        author.save_records(records).await;
        sleep(CHECKPOINT_DELAY).await;

        cut_off(&group[1..]);
        author.start().await;
        author
            .save_records(&simulation.create_records(later_count, 100))
            .await;
        author.start().await;
        let has_converged =
            || (main_ring.iter()).all(|peer| peer.count_missing_records(records) == 0);
        let duration = simulation
            .wait_until(
                "the main ring has every record",
                Duration::from_secs(600),
                has_converged,
            )
            .await;
        println!("delivered after {duration:?}");
    });
}

#[test]
fn audit_finds_saves_of_a_partition_behind_some_later_ones() {
    check_saves_behind_later_ones(40);
}

#[test]
fn audit_finds_saves_of_a_partition_that_no_sample_reaches() {
    check_saves_behind_later_ones(5000);
}

#[test]
fn recheck_of_many_records_in_the_own_slice_sends_no_ids() {
    run_simulation(4, async |simulation| {
        let author = &simulation.add_peers(5).await[4];
        author
            .save_records(&simulation.create_records(10_000, 20))
            .await;
        let peer = author.start().await;
        sleep(Duration::from_secs(15)).await;
        let initial_bytes = peer.get_status().bytes_sent;
        sleep(Duration::from_secs(10)).await;
        let sent_bytes = peer.get_status().bytes_sent - initial_bytes;
        println!("the recheck sent {sent_bytes} bytes");
        assert!(sent_bytes < 16_000, "sent_bytes is {sent_bytes}");
    });
}
