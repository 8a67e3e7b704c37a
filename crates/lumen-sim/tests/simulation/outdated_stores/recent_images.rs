//! Restarts and images that are too recent for the times of their claims to show a loss.

use lumen_sim::Direction;

use super::*;
use crate::catch_up::append_records;

/// Leaves `writers` stopped, with records that take minutes to upload.
async fn save_beyond_partition(
    simulation: &Simulation,
    writers: &[SimulatedPeer],
) -> Vec<VerifiedRecord> {
    let network = simulation.network();
    network.partition_machines(writers.iter().map(SimulatedPeer::machine), Direction::Both);
    sleep(Duration::from_secs(60)).await;
    let records = simulation.create_records(400, 20_000);
    append_records(writers, &records);
    writers.iter().for_each(SimulatedPeer::kill);
    network.heal_partitions();
    for peer in writers {
        peer.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
    }
    records
}

fn find_missing_record<'a>(
    peers: &[SimulatedPeer],
    records: &'a [VerifiedRecord],
) -> &'a VerifiedRecord {
    let is_missing = |record: &&VerifiedRecord| !peers.iter().any(|it| it.has_record(record.id()));
    records.iter().find(is_missing).unwrap()
}

#[test]
fn recent_images_do_not_end_the_wait_for_writers_from_beyond_a_partition() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(8).await;
        sleep(Duration::from_mins(5)).await;
        let (readers, writers) = peers.split_at(4);
        let images = [0, 1].map(|index| writers[index].disk().clone_image());
        let records = save_beyond_partition(&simulation, writers).await;
        start_peers(writers).await;
        sleep(Duration::from_secs(5)).await;
        join_all(writers.iter().map(SimulatedPeer::shut_down)).await;
        sleep(Duration::from_secs(30)).await;
        for (peer, image) in writers.iter().zip(images) {
            peer.restore_disk(image);
            peer.start().await;
        }
        sleep(Duration::from_mins(11)).await;
        let record = find_missing_record(readers, &records);
        assert_read_error(readers, record.id(), ReadError::Unavailable).await;
        assert_recovery(readers, &writers[2..], record).await;
    });
}

/// Peer 0 saves a record with the peers 3 and 4, after the peers 1 and 2 have seen its log grow.
#[test]
fn recent_image_does_not_count_toward_a_majority() {
    for is_restored in [false, true] {
        run_simulation(1, async |simulation| {
            let peers = simulation.add_peers(5).await;
            sleep(Duration::from_mins(5)).await;
            let image = peers[0].disk().clone_image();
            append_records(&peers, &simulation.create_records(1, 100));
            sleep(Duration::from_mins(3)).await;
            join_all(peers[1..3].iter().map(SimulatedPeer::shut_down)).await;
            let replicas = [0, 3, 4].map(|index| peers[index].clone());
            let records = simulation.create_records(1, 100);
            append_records(&replicas, &records);
            replicas.iter().for_each(SimulatedPeer::kill);
            if is_restored {
                peers[0].restore_disk(image);
            }
            start_peers(&peers[..3]).await;
            sleep(Duration::from_mins(11)).await;
            let missing_peers = if is_restored { &peers[3..] } else { &[] };
            if is_restored {
                assert_read_error(&peers[..3], records[0].id(), ReadError::Unavailable).await;
            }
            assert_recovery(&peers[..3], missing_peers, &records[0]).await;
        });
    }
}

/// 2 of 4 writers return from a partition, which ends the suspicion, and stop after the readers.
#[test]
fn restart_during_a_brief_return_confirms_no_absence() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(10).await;
        sleep(Duration::from_mins(5)).await;
        let (readers, writers) = peers.split_at(6);
        let records = save_beyond_partition(&simulation, writers).await;
        start_peers(&writers[..2]).await;
        sleep(Duration::from_secs(80)).await;
        peers.iter().for_each(SimulatedPeer::kill);
        start_peers(readers).await;
        sleep(Duration::from_mins(11)).await;
        let record = find_missing_record(readers, &records);
        assert_read_error(readers, record.id(), ReadError::Unavailable).await;
        assert_recovery(readers, writers, record).await;
    });
}
