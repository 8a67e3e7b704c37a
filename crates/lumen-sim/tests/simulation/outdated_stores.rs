//! Stores that were complete once, and return while the newer stores are offline.

use std::time::Duration;

use futures::future::join_all;
use lumen_peer::NetworkChoice;
use lumen_peer::reads::ReadError;
use lumen_sim::scenario::Step::*;
use lumen_sim::scenario::{Schedule, Step};
use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::sleep;

const WEEK_HOURS: u64 = 7 * 24;

#[test]
fn old_disk_images_do_not_count_toward_a_majority() {
    #[rustfmt::skip]
    Schedule::new(5, [
        Sleep(300), TakeImage(0..2), Sleep(1800), Kill(2..3), Save(4), Kill(0..5), Restore(0..2),
        Start(0..3), Sleep(660), Probe(0..3), Start(3..5), Sleep(60), ExpectQuorum(0..5),
    ]).assert_passes();
}

#[test]
fn four_of_five_restarted_voters_are_a_quorum_after_any_outage() {
    #[rustfmt::skip]
    Schedule::new(5, [
        Sleep(1800), Kill(0..5), Sleep(300), Start(0..4), Sleep(180), ExpectQuorum(0..4),
        Kill(0..5), SkipHours(48), Start(0..3), Sleep(180), Probe(0..3),
        Start(3..4), Sleep(10), ExpectQuorum(0..4),
    ]).assert_passes();
}

#[test]
fn one_operator_restores_the_quorum_after_the_loss_of_half_of_the_machines() {
    #[rustfmt::skip]
    Schedule::new(8, [
        Sleep(300), Retire(4..8), Sleep(4200), Probe(0..4), Recover(0), ExpectQuorum(0..4),
    ]).assert_passes();
}

/// The network moves from its first 3 peers to later ones, which save records and stop. Peers 0 and 1
/// have left and return. Peer 2 has an image in which the first 3 hold the whole ring. Then `steps`.
fn check_moved_network(steps: &[Step]) {
    #[rustfmt::skip]
    let move_steps = [
        Sleep(300), TakeImage(2..3), Join(4), WaitUntilComplete, Save(3), Sleep(1500), Leave(0..2),
        Save(3), Sleep(660), Restore(2..3), Kill(3..7), Start(0..2),
    ];
    let return_steps = [Probe(0..3), Start(3..7), Sleep(60), ExpectQuorum(0..3)];
    Schedule::new(3, [&move_steps, steps, &return_steps].concat()).assert_passes();
}

#[test]
fn old_disk_image_confirms_no_absence_in_a_range_that_has_moved() {
    check_moved_network(&[Start(2..3), Sleep(4200), Probe(0..3), Sleep(24 * 3600)]);
}

#[test]
fn old_disk_image_does_not_supply_a_missing_history() {
    check_moved_network(&[Sleep(25 * 3600), Start(2..3), Sleep(600)]);
}

/// Peers 0 to 2 stop long before the others. Peer 3 stops just before the last save, which peers 4 to
/// 7 have. Then they stop too, and `steps` follow.
fn check_stopped_network(steps: &[Step]) {
    #[rustfmt::skip]
    let stop_steps = [
        Sleep(600), ShutDownInTurn(0..1, 30), Join(3), WaitUntilComplete, Sleep(60), Kill(1..3), Sleep(4200),
        Kill(3..4), Save(4), Kill(4..8),
    ];
    Schedule::new(5, [&stop_steps, steps].concat()).assert_passes();
}

#[test]
fn outdated_stores_do_not_complete_a_newer_store() {
    #[rustfmt::skip]
    check_stopped_network(&[
        SkipHours(WEEK_HOURS), Start(0..3), Sleep(4200), Probe(0..3),
        Start(3..4), Sleep(60), Probe(0..4), Sleep(4200), Probe(0..4),
    ]);
    check_stopped_network(&[SkipHours(WEEK_HOURS), Start(0..4), Sleep(4200), Probe(0..4)]);
}

#[test]
fn store_completes_at_once_after_churn_replaced_all_voters_that_it_knew() {
    #[rustfmt::skip]
    check_stopped_network(&[
        Start(4..8), Sleep(300), Start(0..3), Join(1), Sleep(1200), ShutDownInTurn(4..8, 1200),
        Kill(0..9), SkipHours(WEEK_HOURS), Start(0..3), Start(8..9), Sleep(4200),
        Start(3..4), Sleep(3), ExpectQuorum(3..4),
    ]);
}

#[test]
fn founder_image_without_neighbors_does_not_complete_newer_stores() {
    #[rustfmt::skip]
    Schedule::new(1, [
        Sleep(360), TakeImage(0..1), Join(6), Sleep(600), Restore(0..1), Sleep(1800),
        Kill(1..3), Save(4), Kill(3..7), Sleep(660),
        Start(1..3), Sleep(60), Start(0..1), Sleep(60), Probe(0..3),
    ]).assert_passes();
}

#[test]
fn founder_image_with_new_invitees_does_not_complete_a_newer_store() {
    #[rustfmt::skip]
    Schedule::new(1, [
        Sleep(360), TakeImage(0..1), Join(5), Sleep(1800), Restore(0..1), Kill(1..2), Save(2), Kill(2..6),
        Start(0..1), Join(2), Sleep(660), Start(1..2), Sleep(60), Probe(1..2), Sleep(4200), Probe(1..2),
        Suspend(1..2), Probe(0..1), Resume(1..2),
    ]).assert_passes();
}

/// Peer 0 saves records with the peers 3 to 5, after the peers 1 and 2 have stopped. Then it returns
/// with them, on an image from before the save.
fn check_recent_image(stop_step: Step, restore_steps: &[Step]) {
    #[rustfmt::skip]
    let save_steps = [
        Sleep(360), TakeImage(0..1), Save(0), Sleep(180), stop_step, Write(0, 60, 100), Kill(0..6),
    ];
    #[rustfmt::skip]
    let return_steps = [Start(1..3), Sleep(660), Probe(0..3), Start(3..6), Sleep(60), ExpectQuorum(0..3)];
    Schedule {
        log_file_bytes: 10_000,
        ..Schedule::new(6, [&save_steps, restore_steps, &return_steps].concat())
    }
    .assert_passes();
}

#[test]
fn recent_image_does_not_count_toward_a_majority() {
    for stop_step in [ShutDown(1..3), Kill(1..3)] {
        check_recent_image(stop_step.clone(), &[Start(0..1)]);
        check_recent_image(stop_step, &[Restore(0..1), Start(0..1)]);
    }
}

#[test]
fn backup_that_is_copied_over_later_log_files_does_not_count_toward_a_majority() {
    check_recent_image(ShutDown(1..3), &[RestoreOverFiles(0..1), Start(0..1)]);
}

#[test]
fn image_does_not_count_toward_a_majority_after_own_writes_and_a_restart() {
    let steps = [
        Restore(0..1),
        Start(0..1),
        Submit(0),
        ShutDown(0..1),
        Start(0..1),
    ];
    check_recent_image(ShutDown(1..3), &steps[..3]);
    check_recent_image(ShutDown(1..3), &steps);
}

/// The last `writer_count` peers write records that take minutes to upload beyond a partition, and stop.
fn list_partitioned_write_steps(peer_count: usize, writer_count: usize) -> [Step; 6] {
    let writers = peer_count - writer_count..peer_count;
    [
        Partition(writers.clone()),
        Sleep(60),
        Write(peer_count - 1, 100, 20_000),
        Kill(writers.clone()),
        Heal,
        LimitUpload(writers, 25_000),
    ]
}

#[test]
fn recent_images_hide_no_record_from_beyond_a_partition() {
    // Only a majority saves, and 7 or 8 voters tolerate one image. With 3 readers, it is a majority of 7.
    for (peer_count, writer_count, images) in [(8, 4, 4..6), (8, 5, 4..5), (7, 4, 4..5)] {
        let writers = peer_count - writer_count..peer_count;
        #[rustfmt::skip]
        let return_steps = [
            Start(writers.clone()), Sleep(5), ShutDown(writers), Sleep(30), Restore(images.clone()), Start(images),
            Sleep(660), Probe(0..3),
        ];
        let write_steps = list_partitioned_write_steps(peer_count, writer_count);
        let steps = [
            &[Sleep(300), TakeImage(4..6)][..],
            &write_steps,
            &return_steps,
        ];
        Schedule::new(peer_count, steps.concat()).assert_passes();
    }
}

#[test]
fn restart_during_a_brief_return_confirms_no_absence() {
    for writer_count in [4, 6] {
        let readers = 0..10 - writer_count;
        #[rustfmt::skip]
        let return_steps = [
            Start(8..10), Sleep(80), Kill(0..10), Start(readers.clone()), Sleep(660), Probe(readers),
        ];
        let write_steps = list_partitioned_write_steps(10, writer_count);
        let steps = [&[Sleep(300)][..], &write_steps, &return_steps];
        Schedule::new(10, steps.concat()).assert_passes();
    }
}

/// Only the voters 0 to 4 acknowledge the save. Without the discount of 2, the other 4 voters and the
/// 2 images would be a quorum.
#[test]
fn two_images_among_nine_voters_hide_no_save() {
    #[rustfmt::skip]
    Schedule::new(9, [
        Sleep(300), Join(1), WaitUntilComplete, TakeImage(0..2), Partition(5..9), Save(9),
        Kill(0..5), Kill(9..10), Restore(0..2), Heal, Start(0..2), Sleep(660), Probe(0..2), Probe(5..9),
        Start(2..5), Start(9..10), Sleep(60), ExpectQuorum(0..10),
    ]).assert_passes();
}

/// The witness holds no range any more, and is the only online peer of the earlier network.
#[test]
fn withdrawn_witness_exposes_a_founder_image_also_after_its_departure() {
    run_simulation(3, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        sleep(Duration::from_mins(6)).await;
        let image = founder.disk().clone_image();
        let mut holders = simulation.add_peers(5).await;
        let witness = holders.remove(0);
        sleep(Duration::from_mins(20)).await;
        let progress = witness.peer().leave_network(Duration::from_mins(1)).await;
        assert_eq!(progress, Default::default());
        founder.kill();
        founder.restore_disk(image);
        let id = holders[0]
            .save_records(&simulation.create_records(1, 100))
            .await[0]
            .id;
        for holder in &holders {
            holder.shut_down().await;
        }
        sleep(Duration::from_mins(11)).await;

        founder.start().await;
        let readers =
            Vec::from_iter((0..3).map(|_| simulation.create_peer(simulation.allocate_machine())));
        join_all(readers.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_mins(5)).await;
        witness.shut_down().await;
        sleep(Duration::from_mins(1)).await;
        for reader in &readers {
            assert_eq!(
                reader.peer().read_record(id).await,
                Err(ReadError::Unavailable)
            );
        }
        join_all(holders.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_mins(10)).await;
        assert!(readers[0].peer().read_record(id).await.is_ok());
    });
}

/// How the only online peer of the founder's later network has stopped.
#[derive(Clone, Copy, PartialEq)]
enum WitnessStop {
    Shutdown,
    Departure,
}

/// The founder's first image gets `reader_count` new peers. The witness has held a small part of the ring.
fn check_founder_image_exposure(reader_count: usize, stop: WitnessStop) {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let founder = simulation.add_peers(1).await.remove(0);
        sleep(Duration::from_mins(1)).await;
        let image = founder.disk().clone_image();
        let mut holders = simulation.add_peers(19).await;
        sleep(Duration::from_mins(1)).await;
        let witness = simulation.add_peers(1).await.remove(0);
        sleep(Duration::from_mins(1)).await;
        let records = simulation.create_records(40, 100);
        holders[0].save_records(&records).await;
        let held_range = witness.peer().get_status().slice;
        assert!(records.iter().any(|it| !held_range.contains(it.address())));
        if stop == WitnessStop::Departure {
            let progress = witness.peer().leave_network(Duration::from_mins(3)).await;
            assert_eq!(progress, Default::default());
        }
        holders.push(witness.clone());
        holders.iter().for_each(SimulatedPeer::kill);
        founder.kill();
        founder.restore_disk(image);
        founder.start().await;
        let mut readers = simulation.add_peers(reader_count).await;
        readers.push(founder.clone());
        sleep(Duration::from_mins(1)).await;

        let ticket = founder.peer().create_ticket();
        witness.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
        witness.start().await;
        let has_neighbor = || !witness.peer().get_neighbors().is_empty();
        (simulation.wait_until("the witness joins", Duration::from_mins(2), has_neighbor)).await;
        let held_records = records
            .iter()
            .filter(|it| held_range.contains(it.address()));
        let own_reads = held_records.map(async |it| witness.peer().read_record(it.id()).await);
        let (own_results, ()) = tokio::join!(join_all(own_reads), sleep(Duration::from_secs(5)));
        assert!(!own_results.is_empty() && !own_results.contains(&Err(ReadError::NotFound)));
        witness.kill();
        let reads = (records.iter().zip(readers.iter().cycle()))
            .map(async |(record, reader)| reader.peer().read_record(record.id()).await);
        let results = join_all(reads).await;
        let denials = results.iter().filter(|it| **it == Err(ReadError::NotFound));
        assert_eq!(denials.count(), 0);

        join_all(holders.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_mins(3)).await;
        for (record, reader) in records.iter().zip(readers.iter().cycle()) {
            assert!(reader.peer().read_record(record.id()).await.is_ok());
        }
        for record in simulation.create_records(40, 100) {
            let result = founder.peer().read_record(record.id()).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
    });
}

#[test]
fn returned_holder_ends_the_denials_of_a_founder_image_in_the_whole_ring() {
    check_founder_image_exposure(16, WitnessStop::Shutdown);
}

#[test]
fn rejoined_peer_ends_the_denials_of_a_founder_image_in_the_whole_ring() {
    check_founder_image_exposure(16, WitnessStop::Departure);
}

#[test]
fn former_holder_ends_all_denials_of_a_founder_image_without_new_voters() {
    check_founder_image_exposure(0, WitnessStop::Shutdown);
    check_founder_image_exposure(0, WitnessStop::Departure);
}
