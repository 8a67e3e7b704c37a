//! The author's audit of saved records.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::VerifiedRecord;
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::placement::replicate_records;

/// Long enough for the audit of a save to end.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(1200);

/// The longest interval between two audits.
const AUDIT_DELAY: Duration = Duration::from_mins(6);

/// Those of `candidate_count` new records that gossip cannot fetch from `author`.
pub fn create_records_outside_slice(
    simulation: &Simulation,
    author: &SimulatedPeer,
    candidate_count: usize,
) -> Vec<VerifiedRecord> {
    let mut records = simulation.create_records(candidate_count, 100);
    records.retain(|record| !author.peer().get_status().slice.contains(record.address()));
    records
}

/// Replaces any partition by one between `peers` and all others.
fn partition_peers(simulation: &Simulation, peers: &[SimulatedPeer]) {
    let network = simulation.network();
    network.heal_partitions();
    network.partition_machines(peers.iter().map(SimulatedPeer::machine), Direction::Both);
}

async fn partition_and_recover(simulation: &Simulation, peers: &[SimulatedPeer]) {
    partition_peers(simulation, peers);
    sleep(Duration::from_secs(60)).await;
    peers[0].force_recovery().await;
    sleep(Duration::from_secs(120)).await;
}

async fn wait_for_delivery(
    simulation: &Simulation,
    peers: &[SimulatedPeer],
    records: &[VerifiedRecord],
) {
    let is_delivered = || (peers.iter()).all(|peer| peer.count_missing_records(records) == 0);
    let duration = simulation
        .wait_until(
            "every holder has every record",
            Duration::from_secs(600),
            is_delivered,
        )
        .await;
    println!("delivered after {duration:?}");
}

#[test]
fn restart_verifies_recent_and_older_saves_with_one_offer_each() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let author = &simulation.add_peers(24).await[23];
        sleep(Duration::from_secs(60)).await;
        let measure_start_bytes = async || {
            let peer = author.start().await;
            sleep(Duration::from_secs(69)).await;
            peer.get_status().bytes_sent
        };
        let baseline_bytes = measure_start_bytes().await;
        let records = create_records_outside_slice(&simulation, author, 8000);
        author.save_records(&records).await;
        let measure_recheck_bytes = async || measure_start_bytes().await - baseline_bytes;
        let id_bytes = 16 * records.len() as u64;
        let recent_bytes = measure_recheck_bytes().await;
        assert!(
            (id_bytes..2 * id_bytes).contains(&recent_bytes),
            "{recent_bytes} for {id_bytes}"
        );
        sleep(CHECKPOINT_DELAY).await;
        let older_bytes = measure_recheck_bytes().await;
        assert!(
            (id_bytes..2 * id_bytes).contains(&older_bytes),
            "{older_bytes} for {id_bytes}"
        );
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
        let records = create_records_outside_slice(&simulation, author, 20);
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

#[test]
fn author_that_returns_after_days_restores_every_save_that_old_images_lack() {
    run_simulation(2, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(24).await;
        let author = peers.pop().unwrap();
        sleep(Duration::from_secs(60)).await;
        let images = Vec::from_iter(peers.iter().map(SimulatedPeer::take_image));
        let records = create_records_outside_slice(&simulation, &author, 100);
        author.save_records(&records).await;
        sleep(CHECKPOINT_DELAY).await;

        author.kill();
        for (peer, image) in peers.iter().zip(images) {
            peer.restore_image(image);
        }
        simulation.skip_time(Duration::from_hours(3 * 24));
        join_all(peers.iter().chain([&author]).map(|peer| peer.start())).await;
        let has_holder =
            |record: &VerifiedRecord| peers.iter().any(|peer| peer.has_record(record.id()));
        simulation
            .wait_until("a holder has each save", Duration::from_secs(120), || {
                records.iter().all(has_holder)
            })
            .await;
    });
}

#[test]
fn restarted_author_restores_a_record_whose_holders_are_all_lost() {
    run_simulation(10, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(24).await;
        sleep(Duration::from_secs(60)).await;
        let images: Vec<_> = peers.iter().map(|peer| peer.disk().clone_image()).collect();
        let author = &peers[23];
        let mut records = create_records_outside_slice(&simulation, author, 20);
        records.truncate(1);
        author.save_records(&records).await;
        sleep(Duration::from_secs(5)).await;

        let holders: Vec<_> = peers[..23]
            .iter()
            .filter(|peer| peer.has_record(records[0].id()))
            .collect();
        holders
            .iter()
            .for_each(|holder| holder.restore_disk(images[holder.index()].clone()));
        join_all(holders.iter().map(|holder| holder.start())).await;
        simulation.wait_until_complete().await;
        let count_copies = || {
            holders
                .iter()
                .filter(|holder| holder.has_record(records[0].id()))
                .count()
        };
        assert_eq!(count_copies(), 0);
        author.start().await;
        simulation
            .wait_until(
                "the holders have the record again",
                Duration::from_secs(60),
                || count_copies() >= 5,
            )
            .await;
        simulation.wait_until_complete().await;
    });
}

#[test]
fn author_restores_a_lost_quorum_with_push_disabled() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation
            .add_configured_peers(30, |config| config.is_push_enabled = false)
            .await;
        let author = &peers[29];
        let mut records = create_records_outside_slice(&simulation, author, 100);
        records.truncate(1);
        for replica in &author.save_records(&records).await[0].replicas {
            simulation.find_peer(replica.peer_id).unwrap().erase_disk();
        }
        let has_converged = || {
            simulation
                .get_online_peers()
                .iter()
                .all(|peer| peer.count_missing_records(&records) == 0)
        };
        simulation
            .wait_until(
                "every holder has the record",
                Duration::from_secs(600),
                has_converged,
            )
            .await;
    });
}

/// The author saves records in a group of 18 that stays cut off and is recovered by mistake. It then
/// joins the others alone.
fn check_author_leaving_a_partition(restarts: bool) {
    run_simulation(14, async |simulation| {
        simulation.set_replication(9);
        let peers = simulation.add_peers(60).await;
        let (main_ring, group, author) = (&peers[..42], &peers[42..], &peers[42]);
        sleep(Duration::from_secs(60)).await;
        partition_and_recover(&simulation, group).await;
        let records = simulation.create_records(40, 100);
        author.save_records(&records).await;
        sleep(AUDIT_DELAY).await;
        partition_peers(&simulation, &group[1..]);
        if restarts {
            author.start().await;
        }
        wait_for_delivery(&simulation, main_ring, &records).await;
    });
}

#[test]
fn author_delivers_its_saves_after_leaving_a_recovered_partition() {
    check_author_leaving_a_partition(false);
}

#[test]
fn restarted_author_delivers_its_saves_after_leaving_a_recovered_partition() {
    check_author_leaving_a_partition(true);
}

/// The author saves 3 records in a group that stays cut off and is recovered by mistake. It then
/// joins the others alone, writes `later_count` records, and restarts.
fn check_saves_behind_later_ones(later_count: usize) {
    run_simulation(3, async |simulation| {
        simulation.set_replication(9);
        let peers = simulation.add_peers(44).await;
        let (main_ring, group, author) = (&peers[..24], &peers[24..], &peers[24]);
        sleep(Duration::from_secs(60)).await;
        partition_and_recover(&simulation, group).await;
        let records = create_records_outside_slice(&simulation, author, 100);
        let records = &records[..3];
        author.save_records(records).await;
        sleep(AUDIT_DELAY).await;

        partition_peers(&simulation, &group[1..]);
        author.start().await;
        replicate_records(author, &simulation.create_records(later_count, 100)).await;
        author.start().await;
        wait_for_delivery(&simulation, main_ring, records).await;
    });
}

#[test]
fn audit_finds_saves_of_a_partition_behind_some_later_ones() {
    check_saves_behind_later_ones(40);
}

#[test]
fn audit_finds_saves_of_a_partition_behind_thousands_of_later_ones() {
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

#[test]
fn audit_finds_the_few_of_many_older_saves_that_the_ring_lacks() {
    run_simulation(2, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(24).await;
        let author = peers.pop().unwrap();
        sleep(CHECKPOINT_DELAY).await;
        let records = create_records_outside_slice(&simulation, &author, 12_000);
        let (latest_records, older_records) = records.split_at(8);
        let store = author.peer().store().clone();
        store.append_records(&records, Origin::Own).unwrap();
        let batches = latest_records.chunks(1).chain([older_records]);
        for (minutes, batch) in (60..).zip(batches) {
            let ids = batch.iter().map(|record| record.id().prefix()).collect();
            let saved_at =
                (simulation.get_true_time()).saturating_sub(Duration::from_mins(minutes));
            store.mark_saved(&[(ids, Vec::new())], saved_at).unwrap();
        }
        for peer in &peers {
            let (slice, mut held) = (peer.peer().get_status().slice, older_records.to_vec());
            held.retain(|record| slice.contains(record.address()));
            append_records(std::slice::from_ref(peer), &held);
        }
        drop(store);

        author.start().await;
        let has_holder =
            |record: &VerifiedRecord| peers.iter().any(|peer| peer.has_record(record.id()));
        sleep(Duration::from_secs(105)).await;
        assert!(latest_records.iter().all(has_holder));
    });
}
