//! `leave` succeeds only once 4 other machines have confirmed every record, own ones included.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{ChunkState, VerifiedRecord};
use lumen_peer::reads::ReadError;
use lumen_peer::repair::LeaveProgress;
use lumen_peer::writes::{PeerWriteStatus, WriteError};
use lumen_sim::{Direction, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::own_records::add_saves;
use crate::placement::replicate_records;
use crate::recheck::create_records_outside_slice;

const TIMEOUT: Duration = Duration::from_secs(600);

/// Gives the leaving `peer` a replica to hand off, waits until it has withdrawn, and adds `record` as its
/// save. Until then, the other peers need working disks to take over its votes.
async fn add_save_after_handover(
    simulation: &Simulation,
    peer: &SimulatedPeer,
    record: &VerifiedRecord,
) {
    let get_slice = |peer: &SimulatedPeer| peer.peer().get_status().slice;
    let mut records = simulation.create_records(100, 100);
    records.retain(|record| get_slice(peer).contains(record.address()));
    let mut holders = simulation.get_online_peers();
    holders.retain(|holder| get_slice(holder).contains(records[0].address()));
    append_records(&holders, &records[..1]);
    while !get_slice(peer).is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    add_saves(
        simulation,
        peer,
        std::slice::from_ref(record),
        Duration::from_hours(100_000),
    );
}

fn count_copies(peers: &[SimulatedPeer], record: &VerifiedRecord) -> usize {
    let has_copy = |peer: &&SimulatedPeer| peer.is_online() && peer.has_record(record.id());
    peers.iter().filter(has_copy).count()
}

/// Returns one peer, and the 29 others.
async fn create_network(simulation: &Simulation) -> (SimulatedPeer, Vec<SimulatedPeer>) {
    simulation.set_replication(5);
    let mut others = simulation.add_peers(30).await;
    let author = others.pop().unwrap();
    sleep(Duration::from_secs(60)).await;
    (author, others)
}

/// Returns the author of one saved record outside its slice, and the 29 other peers.
async fn save_record_outside_slice(
    simulation: &Simulation,
) -> (SimulatedPeer, Vec<SimulatedPeer>, VerifiedRecord) {
    let (author, others) = create_network(simulation).await;
    let mut records = simulation.create_records(100, 100);
    records.retain(|record| !author.peer().get_status().slice.contains(record.address()));
    author.save_records(&records[..1]).await;
    sleep(Duration::from_secs(5)).await;
    (author, others, records.remove(0))
}

#[test]
fn author_with_the_last_copy_cannot_leave_a_larger_network() {
    run_simulation(5, async |simulation| {
        let (author, others, record) = save_record_outside_slice(&simulation).await;
        for holder in others.iter().filter(|peer| peer.has_record(record.id())) {
            holder.erase_disk();
        }
        let progress = author.peer().leave_network(TIMEOUT).await;
        assert!(progress != LeaveProgress::default() || count_copies(&others, &record) >= 4);
    });
}

#[test]
fn leave_waits_for_the_fourth_copy_of_an_own_record_of_any_age() {
    check_wait_for_fourth_copy(false);
}

/// Only 3 holders of the further record keep a working disk, so other peers must replace the rest.
#[test]
fn failing_holders_of_a_saved_record_do_not_block_a_departure() {
    check_wait_for_fourth_copy(true);
}

fn check_wait_for_fourth_copy(has_further_record: bool) {
    run_simulation(5, async |simulation| {
        let (author, others) = if has_further_record {
            let (author, others, _) = save_record_outside_slice(&simulation).await;
            (author, others)
        } else {
            create_network(&simulation).await
        };
        // A receipt without replicas stands for a save that no task remembers and no holder has.
        let slice = author.peer().get_status().slice;
        let mut records = simulation.create_records(100, 100);
        // The holders whose disks fail below must not be those that take over the author's slice.
        let opposite_range =
            lumen_core::AddressRange::new(slice.start().wrapping_add(1 << 31), slice.length());
        records.retain(|record| opposite_range.contains(record.address()));
        let record = &records[0];
        let is_holder =
            |peer: &&SimulatedPeer| peer.peer().get_status().slice.contains(record.address());
        let holders = Vec::from_iter(others.iter().filter(is_holder));
        // These would replace the failing holders.
        let substitutes = Vec::from_iter(others.iter().filter(|peer| !is_holder(peer)));
        let fail_disks = async {
            add_save_after_handover(&simulation, &author, &records[0]).await;
            for peer in holders[3..].iter().chain(&substitutes) {
                peer.disk().fail_syncs(0, u64::MAX);
            }
        };

        let handle = author.peer();
        let ((), progress) =
            tokio::join!(biased; fail_disks, handle.leave_network(Duration::from_secs(120)));
        assert_ne!(progress.pending_handoff_count, 0);
        assert_eq!(count_copies(&others, record), 3);
        assert!(has_further_record || !progress.is_slice_retained);
        (substitutes.iter()).for_each(|peer| peer.disk().fail_syncs(0, 0));
        // The failing holders are lost for good.
        holders[0].force_recovery().await;
        let progress = author.peer().leave_network(TIMEOUT).await;
        let states = others.iter().filter(is_holder).map(|peer| {
            let status = peer.peer().get_status();
            let codes = Vec::from_iter(status.problems.into_iter().map(|it| it.code));
            (
                peer.index(),
                status.state,
                peer.has_record(record.id()),
                codes,
            )
        });
        let states = Vec::from_iter(states);
        assert_eq!(progress, LeaveProgress::default(), "holders: {states:?}");
        assert!(count_copies(&others, record) >= 4);
    });
}

/// One record is handed off and then lost, so the store has as many records as were handed off.
#[test]
fn damage_to_a_handed_off_record_does_not_excuse_another_one() {
    run_simulation(5, async |simulation| {
        let (author, others, _) = save_record_outside_slice(&simulation).await;
        let records = create_records_outside_slice(&simulation, &author, 100);
        let damage_first_record = async {
            add_save_after_handover(&simulation, &author, &records[0]).await;
            // The holders still confirm the first record, which they have.
            (others.iter()).for_each(|peer| peer.disk().set_capacity(Some(0)));
            sleep(Duration::from_secs(90)).await;
            author.disk().flip_bits("records-0000000.log", 120, 1);
            assert_eq!(
                author
                    .peer()
                    .scrub_store()
                    .await
                    .unwrap()
                    .damaged_record_count,
                1
            );
            assert_eq!(author.peer().get_status().record_count, 1);
        };
        let handle = author.peer();
        let leave = handle.leave_network(Duration::from_secs(120));
        let ((), progress) = tokio::join!(biased; damage_first_record, leave);
        assert_eq!(count_copies(&others, &records[0]), 0);
        assert_eq!(progress.pending_handoff_count, 1);
    });
}

/// A slow disk delays the deletion, and also the driver that would cancel it.
#[test]
fn confirmed_replica_is_not_deleted_once_the_slice_has_grown_over_it() {
    let is_conclusive = |seed| {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(5);
            let peers = simulation.add_peers(16).await;
            sleep(Duration::from_secs(120)).await;
            let get_slice = |peer: &SimulatedPeer| peer.peer().get_status().slice;
            let peer = (peers.iter().min_by_key(|it| get_slice(it).length())).unwrap();
            let mut records = simulation.create_records(100, 100);
            records.retain(|record| !get_slice(peer).contains(record.address()));
            let record = &records[0];
            let is_holder = |it: &&SimulatedPeer| get_slice(it).contains(record.address());
            let stores = Vec::from_iter(peers.iter().filter(is_holder).chain([peer]).cloned());
            append_records(&stores, &records[..1]);

            // The handoff stores the slice state, and then the driver stores its checkpoint.
            for (latency_seconds, seconds) in [(1000, 45), (10_000_000, 360)] {
                (peer.process()).set_disk_latency(Duration::from_secs(latency_seconds));
                sleep(Duration::from_secs(seconds)).await;
            }
            peer.process().set_disk_latency(Duration::ZERO);
            let others = peers.iter().filter(|it| it.index() != peer.index());
            others.skip(2).for_each(SimulatedPeer::kill);
            let has_grown = || get_slice(peer).contains(record.address());
            // Growth without a quorum starts after 10 minutes.
            let growth_time = simulation
                .try_wait_until(TIMEOUT + TIMEOUT / 4, has_grown)
                .await;
            let had_record = growth_time.is_some() && peer.has_record(record.id());
            for _ in 0..2000 {
                sleep(Duration::from_secs(1)).await;
                assert!(!had_record || peer.has_record(record.id()));
            }
            had_record
        })
    };
    assert!((0..3).filter(|&seed| is_conclusive(seed)).count() > 0);
}

/// No disk fails: the author writes in a partitioned group, reconnects alone, and leaves.
#[test]
fn author_delivers_the_writes_of_a_partition_before_leaving() {
    run_simulation(14, async |simulation| {
        simulation.set_replication(9);
        let peers = simulation.add_peers(60).await;
        let (main_ring, group, author) = (&peers[..42], &peers[42..], &peers[42]);
        sleep(Duration::from_secs(60)).await;
        let network = simulation.network();
        network.partition_machines(group.iter().map(SimulatedPeer::machine), Direction::Both);
        sleep(Duration::from_secs(700)).await;
        let records = simulation.create_records(40, 100);
        replicate_records(author, &records).await;
        author.shut_down().await;
        network.heal_partitions();
        network.partition_machines(
            group[1..].iter().map(SimulatedPeer::machine),
            Direction::Both,
        );
        author.start().await;
        sleep(Duration::from_secs(5)).await;
        let progress = author.peer().leave_network(TIMEOUT).await;
        assert_eq!(progress, LeaveProgress::default());
        for record in &records {
            assert!(count_copies(main_ring, record) >= 4);
        }
    });
}

/// Returns one of 6 peers that all store the returned records. Its disk jobs take up to 4 s.
async fn add_peer_with_slow_disk(simulation: &Simulation) -> (SimulatedPeer, Vec<VerifiedRecord>) {
    let mut peers = simulation.add_peers(6).await;
    let records = simulation.create_records(20, 100);
    peers[0].save_records(&records).await;
    sleep(Duration::from_secs(60)).await;
    let peer = peers.remove(5);
    peer.process().set_disk_latency(Duration::from_secs(2));
    (peer, records)
}

#[test]
fn departure_that_ends_during_a_deletion_leaves_no_complete_slice_without_records() {
    for timeout_seconds in 4..12 {
        run_simulation(timeout_seconds, async |simulation| {
            let (peer, records) = add_peer_with_slow_disk(&simulation).await;
            (peer
                .peer()
                .leave_network(Duration::from_secs(timeout_seconds)))
            .await;
            for _ in 0..300 {
                sleep(Duration::from_millis(100)).await;
                let is_complete = peer.peer().get_status().state == ChunkState::Complete;
                assert!(!is_complete || peer.count_missing_records(&records) == 0);
            }
        });
    }
}

/// After a crash, the peer would otherwise hold a range whose records are gone.
#[test]
fn withdrawal_is_stored_before_its_records_are_deleted() {
    for seed in 0..8 {
        run_simulation(seed, async |simulation| {
            let (peer, records) = add_peer_with_slow_disk(&simulation).await;
            // The length of the slice follows the 2 bytes of the version, as a varint.
            let is_withdrawal_stored =
                || peer.disk().clone_image().read_files()["slice.state"][2] == 0;
            assert!(!is_withdrawal_stored());
            let check_first_deletion = async {
                while records.iter().all(|record| peer.has_record(record.id())) {
                    sleep(Duration::from_millis(10)).await;
                }
                assert!(is_withdrawal_stored());
            };
            let handle = peer.peer();
            tokio::join!(handle.leave_network(TIMEOUT), check_first_deletion);
        });
    }
}

#[test]
fn peer_without_records_stops_acknowledging_before_it_leaves() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let progress = peers[3].peer().leave_network(TIMEOUT).await;
        assert_eq!(progress, LeaveProgress::default());
        let records = vec![simulation.create_records(1, 100)[0].bytes().clone()];
        let author = peers[0].peer();
        let results = author.write_records(records, Duration::from_secs(30)).await;
        assert_eq!(results.unwrap()[0].status, PeerWriteStatus::Pending);
    });
}

#[test]
fn peers_that_have_left_block_no_miss() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(12).await;
        let records = simulation.create_records(120, 100);
        let (absent_records, saved_records) = records.split_at(20);
        peers[0].save_records(saved_records).await;
        sleep(Duration::from_secs(60)).await;
        for peer in &peers[9..] {
            peer.start().await;
            simulation.wait_until_complete().await;
            let progress = peer.peer().leave_network(TIMEOUT).await;
            assert_eq!(progress, LeaveProgress::default());
            peer.erase_disk();
        }
        sleep(Duration::from_secs(40)).await;
        for record in absent_records {
            let result = peers[0].peer().read_record(record.id()).await;
            assert_eq!(result, Err(ReadError::NotFound));
        }
    });
}

#[test]
fn every_write_that_a_leaving_peer_accepts_is_handed_off() {
    run_simulation(1, async |simulation| {
        let mut others = simulation.add_peers(6).await;
        let author = others.remove(5);
        author.process().set_disk_latency(Duration::from_secs(1));
        let (handle, records) = (author.peer(), simulation.create_records(2, 100));
        let write_record = |index: usize| {
            handle.write_records(vec![records[index].bytes().clone()], Duration::ZERO)
        };
        // The store is still empty when the departure starts.
        let leave = async {
            sleep(Duration::from_millis(20)).await;
            assert!(!author.has_record(records[0].id()));
            assert_eq!(
                handle.leave_network(TIMEOUT).await,
                LeaveProgress::default()
            );
            assert!(count_copies(&others, &records[0]) >= 4);
        };
        let (result, ()) = tokio::join!(biased; write_record(0), leave);
        assert_eq!(result.unwrap()[0].status, PeerWriteStatus::Pending);
        assert!(matches!(write_record(1).await, Err(WriteError::PeerLeft)));
        assert!(!author.has_record(records[1].id()));
    });
}

#[test]
fn last_holder_whose_store_damage_has_emptied_cannot_leave() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(5).await;
        peers[0]
            .save_records(&simulation.create_records(1, 100))
            .await;
        sleep(Duration::from_secs(60)).await;
        peers[..4].iter().for_each(SimulatedPeer::kill);
        peers[4].disk().flip_bits("records-0000000.log", 120, 1);
        let handle = peers[4].peer();
        handle.scrub_store().await.unwrap();
        assert_eq!(handle.get_status().record_count, 0);
        let progress = handle.leave_network(Duration::from_secs(2)).await;
        assert!(progress.is_slice_retained);
        let progress = peers[4]
            .start()
            .await
            .leave_network(Duration::from_secs(60))
            .await;
        assert!(progress.is_slice_retained);
    });
}

/// The disk delays the deletion until after the suspend.
#[test]
fn confirmations_from_before_a_suspend_delete_no_replica() {
    let is_conclusive = |seed| {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(5);
            let mut others = simulation.add_peers(16).await;
            let source = others.remove(15);
            sleep(Duration::from_secs(60)).await;
            let mut records = simulation.create_records(20, 100);
            records.retain(|record| !source.peer().get_status().slice.contains(record.address()));
            append_records(std::slice::from_ref(&source), &records[..1]);
            source.process().set_disk_latency(Duration::from_secs(3));
            while count_copies(&others, &records[0]) < 4 {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(500)).await;
            source.suspend();
            let had_record = source.has_record(records[0].id());
            others.iter().for_each(SimulatedPeer::erase_disk);
            sleep(Duration::from_secs(60)).await;
            source.resume();
            sleep(Duration::from_secs(60)).await;
            assert_eq!(source.has_record(records[0].id()), had_record);
            had_record
        })
    };
    assert!((0..8).filter(|&seed| is_conclusive(seed)).count() >= 4);
}

/// Holders restart with the machine ID of the source, during a suspend of its job that starts no epoch.
#[test]
fn confirmation_counts_for_the_machine_that_gave_it() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let mut holders = simulation.add_peers(16).await;
        let source = holders.remove(15);
        sleep(Duration::from_secs(60)).await;
        let status = source.peer().get_status();
        let mut records = simulation.create_records(20, 100);
        records.retain(|record| !status.slice.contains(record.address()));
        let id = records[0].id();
        holders.retain(|peer| peer.peer().get_status().slice.contains(id.address()));
        append_records(std::slice::from_ref(&source), &records[..1]);
        while count_copies(&holders, &records[0]) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        source.suspend();
        holders.retain(|peer| !peer.has_record(id));
        for holder in &holders {
            holder.configure(|config| config.machine_id = status.machine_id.clone());
            holder.start().await;
        }
        sleep(Duration::from_secs(4)).await;
        source.resume();
        // Other peers grow, because the address has too few machines.
        (simulation.wait_until("the deletion", TIMEOUT, || !source.has_record(id))).await;
        let peers = simulation.get_online_peers();
        let copies = peers.iter().filter(|peer| peer.has_record(id));
        let mut machine_ids =
            BTreeSet::from_iter(copies.map(|peer| peer.peer().get_status().machine_id));
        machine_ids.remove(&status.machine_id);
        assert!(machine_ids.len() >= 4, "{machine_ids:?}");
    });
}

#[test]
fn empty_peer_without_a_vote_leaves_while_its_slice_has_no_quorum() {
    run_simulation(1, async |simulation| {
        let voters = simulation.add_peers(9).await;
        sleep(Duration::from_mins(1)).await;
        let peer = simulation.add_peers(1).await.remove(0).peer();
        voters[..5].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_mins(1)).await;
        assert_eq!(peer.get_status().state, ChunkState::Partial);
        let progress = peer.leave_network(Duration::from_mins(1)).await;
        assert_eq!(progress, Default::default());
    });
}

#[test]
fn leave_hands_off_an_address_with_more_records_than_a_job() {
    run_simulation(1, async |simulation| {
        let peers = crate::reads::add_voters(&simulation, 6).await;
        let key = simulation.create_key();
        let records = simulation.create_records(17_001, 16);
        let sign_retraction = |successor: &VerifiedRecord| {
            let retraction = lumen_core::Retraction {
                target: records[0].id(),
                successor: Some(successor.id()),
            };
            VerifiedRecord::sign_retraction(&key, records[0].timestamp(), retraction)
        };
        let retractions = Vec::from_iter(records[1..].iter().map(sign_retraction));
        append_records(&peers, &retractions);
        let progress = peers[5].peer().leave_network(Duration::from_secs(90)).await;
        assert_eq!(progress, LeaveProgress::default());
    });
}
