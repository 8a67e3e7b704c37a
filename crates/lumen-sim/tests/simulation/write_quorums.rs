//! Writes with dead voters or without a quorum: their copies, their traffic, and their save after a heal.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, VerifiedRecord};
use lumen_peer::writes::{PeerWriteStatus, WriteTimeout};
use lumen_sim::{
    Direction, LinkProfile, PacketFaults, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation,
};
use tokio::time::{Instant, sleep};

use crate::writes::{
    HEAL_TIMEOUT, encode_records, get_write_counts, wait_until_outbox_is_empty,
    write_replicated_records,
};

const MINUTE: Duration = Duration::from_secs(60);

/// Starts peers on home links, and lets their voters settle.
async fn start_ring(simulation: &Simulation, peer_count: usize) -> Vec<SimulatedPeer> {
    (simulation.network()).set_default_link_profile(LinkProfile::HOME);
    let peers = simulation.add_peers(peer_count).await;
    sleep(3 * MINUTE).await;
    peers
}

fn create_records_in_range(
    simulation: &Simulation,
    range: AddressRange,
    record_count: usize,
) -> Vec<VerifiedRecord> {
    let records = std::iter::repeat_with(|| simulation.create_records(1, 300).remove(0));
    let records = records.filter(|record| range.contains(record.address()));
    records.take(record_count).collect()
}

async fn measure_save(author: &SimulatedPeer, records: &[VerifiedRecord]) -> Duration {
    let started_at = Instant::now();
    author.save_records(records).await;
    started_at.elapsed()
}

#[test]
fn minority_keeps_its_writes_on_four_machines_cheaply_and_saves_them_after_the_heal() {
    for (record_count, is_restarted) in [(1, false), (2000, false), (2000, true)] {
        run_simulation(1, async |simulation| {
            let author = &start_ring(&simulation, 9).await[0];
            (simulation.network()).partition_machines(0..4, Direction::Both);
            let records = simulation.create_records(record_count, 1000);
            let results =
                write_replicated_records(&simulation, author, &records, WRITE_TIMEOUT).await;
            assert!(
                results
                    .iter()
                    .all(|it| it.status == PeerWriteStatus::Pending)
            );
            let result = author.peer().get_write_result(results[0].id).await;
            assert_eq!(result.unwrap().as_ref(), Some(&results[0]));
            if is_restarted {
                author.start().await;
            }
            sleep(MINUTE).await;
            let status = author.peer().get_status();
            assert_eq!(status.replicated_write_count, record_count as u64);
            assert!((status.problems.iter()).any(|it| it.code == "writes_await_quorum"));

            sleep(10 * MINUTE).await;
            let initial_counts = get_write_counts(&simulation);
            sleep(10 * MINUTE).await;
            // One body per record would take about 3 datagrams for its 3 copies.
            let datagram_count =
                get_write_counts(&simulation).datagram_count - initial_counts.datagram_count;
            assert!(
                datagram_count <= 12 + record_count as u64 / 2,
                "{datagram_count}"
            );

            simulation.network().heal_partitions();
            wait_until_outbox_is_empty(&simulation, author, HEAL_TIMEOUT).await;
            let status = author.peer().get_status();
            assert_eq!(status.replicated_write_count, 0);
            assert!((status.problems.iter()).all(|it| it.code != "writes_await_quorum"));
        });
    }
}

#[test]
fn pending_writes_in_one_part_of_the_ring_are_saved_at_the_first_poll_after_the_heal() {
    for delay_seconds in [0, 10, 20, 30] {
        run_simulation(1, async |simulation| {
            let author = &start_ring(&simulation, 9).await[0];
            (simulation.network()).partition_machines(0..4, Direction::Both);
            let records = create_records_in_range(&simulation, AddressRange::new(0, 1 << 30), 5);
            write_replicated_records(&simulation, author, &records, WRITE_TIMEOUT).await;
            sleep(MINUTE + Duration::from_secs(delay_seconds)).await;
            simulation.network().heal_partitions();
            let is_saved = || author.peer().get_status().pending_write_count == 0;
            simulation
                .wait_until("the writes are saved", Duration::from_secs(25), is_saved)
                .await;
        });
    }
}

#[test]
fn request_with_a_quorum_timeout_ends_once_its_records_are_on_four_machines() {
    run_simulation(7, async |simulation| {
        let peer = start_ring(&simulation, 9).await[0].peer();
        let timeout = WriteTimeout {
            total: 10 * MINUTE,
            without_quorum: Duration::ZERO,
        };
        for expected in [PeerWriteStatus::Saved, PeerWriteStatus::Pending] {
            let records = encode_records(&simulation.create_records(5000, 300));
            let started_at = Instant::now();
            for result in peer.write_records(records, timeout).await.unwrap() {
                assert_eq!((&result.status, result.replicas.len()), (&expected, 3));
            }
            assert!(started_at.elapsed() < Duration::from_secs(10));
            (simulation.network()).partition_machines(0..4, Direction::Both);
            sleep(MINUTE).await;
        }
    });
}

#[test]
fn pending_write_gets_another_copy_after_a_replica_has_failed() {
    run_simulation(2, async |simulation| {
        let mut peers = start_ring(&simulation, 9).await;
        peers.push(simulation.add_peers(1).await.remove(0));
        // The last peer is no voter, so 4 of 9 voters remain.
        peers.drain(4..9).for_each(|peer| peer.kill());
        let (author, records) = (&peers[0], simulation.create_records(1, 100));
        let results = write_replicated_records(&simulation, author, &records, WRITE_TIMEOUT).await;
        assert_eq!(results[0].status, PeerWriteStatus::Pending);
        let failed_id = results[0].replicas[0].peer_id;
        simulation.find_peer(failed_id).unwrap().kill();
        sleep(6 * MINUTE).await;
        let result = author.peer().get_write_result(records[0].id()).await;
        let replicas = result.unwrap().unwrap().replicas;
        assert_eq!(replicas.len(), 3);
        assert!(replicas.iter().all(|it| it.peer_id != failed_id));
    });
}

#[test]
fn write_without_a_reachable_holder_goes_to_other_peers_which_hand_it_off() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let peers = start_ring(&simulation, 40).await;
        let records = simulation.create_records(1, 300);
        let (holders, others): (Vec<_>, Vec<_>) = (peers.iter())
            .partition(|peer| (peer.peer().get_status().slice).contains(records[0].address()));
        let machines = holders.iter().map(|peer| peer.machine());
        (simulation.network()).partition_machines(machines, Direction::Both);
        let (author, others) = others.split_first().unwrap();
        let results = write_replicated_records(&simulation, author, &records, WRITE_TIMEOUT).await;
        assert_eq!(results[0].status, PeerWriteStatus::Pending);

        author.kill();
        simulation.network().heal_partitions();
        let is_handed_off = || {
            let is_held = |peer: &&SimulatedPeer| {
                let is_holder = (peer.peer().get_status().slice).contains(records[0].address());
                peer.has_record(records[0].id()) == is_holder
            };
            holders.iter().chain(others).all(is_held)
        };
        (simulation.wait_until("only holders have it", 10 * MINUTE, is_handed_off)).await;
    });
}

#[test]
fn four_peers_cut_off_from_a_large_ring_replicate_a_batch_within_the_timeout() {
    // In the second ring, the author's view has none of the other 3.
    for (seed, peer_count) in [(5, 48), (3, 150)] {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(5);
            let author = &start_ring(&simulation, peer_count).await[0];
            (simulation.network()).partition_machines(0..4, Direction::Both);
            let records = simulation.create_records(300, 300);
            write_replicated_records(&simulation, author, &records, WRITE_TIMEOUT).await;
            simulation.network().heal_partitions();
            wait_until_outbox_is_empty(&simulation, author, HEAL_TIMEOUT).await;
        });
    }
}

#[test]
fn single_writes_reach_four_machines_if_a_partition_coincides_with_a_queuing_delay() {
    run_simulation(6, async |simulation| {
        simulation.set_replication(5);
        let peers = start_ring(&simulation, 40).await;
        let (simulation, authors) = (&simulation, &peers[..20]);
        (simulation.network()).set_packet_faults(PacketFaults {
            jitter: Duration::from_secs(2),
            ..PacketFaults::default()
        });
        sleep(Duration::from_secs(20)).await;
        (simulation.network()).partition_machines(0..20, Direction::Both);
        let write_record = async |index: usize| {
            sleep(Duration::from_millis(250) * index as u32).await;
            let (author, records) = (&authors[index % 20], simulation.create_records(1, 300));
            write_replicated_records(simulation, author, &records, WRITE_TIMEOUT).await;
        };
        join_all((0..40).map(write_record)).await;
    });
}

#[test]
fn leaving_peers_keep_copies_if_too_few_others_are_reachable() {
    run_simulation(8, async |simulation| {
        simulation.set_replication(5);
        let peers = start_ring(&simulation, 20).await;
        peers[0]
            .save_records(&simulation.create_records(200, 300))
            .await;
        (simulation.network()).partition_machines(0..4, Direction::Both);
        let leave = |index: usize| {
            peers[index].call_peer(async |peer| peer.leave_network(5 * MINUTE).await)
        };
        let write_records = async {
            sleep(MINUTE).await;
            let records = simulation.create_records(20, 300);
            write_replicated_records(&simulation, &peers[0], &records, WRITE_TIMEOUT).await;
        };
        tokio::join!(biased; leave(1), leave(2), write_records);
    });
}

#[test]
fn busy_public_holder_saves_its_own_write_in_one_round_trip() {
    run_simulation(9, async |simulation| {
        let peers = start_ring(&simulation, 9).await;
        for index in 0..40 {
            let author = &peers[index % peers.len()];
            let latency = measure_save(author, &simulation.create_records(1, 300)).await;
            assert!(latency < Duration::from_millis(120), "{index}: {latency:?}");
        }
    });
}

#[test]
fn look_up_from_a_partition_delays_no_write_for_long_after_the_heal() {
    run_simulation(10, async |simulation| {
        simulation.set_replication(5);
        let author = &start_ring(&simulation, 90).await[0];
        (simulation.network()).partition_machines(0..45, Direction::Both);
        sleep(MINUTE).await;
        let records = simulation.create_records(60, 300);
        let read_record = |id| author.call_peer(async move |peer| drop(peer.read_record(id).await));
        join_all(records.iter().map(|record| read_record(record.id()))).await;
        simulation.network().heal_partitions();
        sleep(MINUTE * 2 / 3).await;
        for record in records.chunks(1) {
            let latency = measure_save(author, record).await;
            assert!(latency < Duration::from_secs(3), "{latency:?}");
        }
    });
}

#[test]
fn dead_voters_delay_no_small_write_and_no_large_one_for_long() {
    run_simulation(4, async |simulation| {
        let peers = start_ring(&simulation, 9).await;
        peers[6..].iter().for_each(SimulatedPeer::kill);
        let latency = measure_save(&peers[0], &simulation.create_records(1, 300)).await;
        assert!(latency < Duration::from_millis(120), "{latency:?}");
        // Each dead coordinator takes up to 0.8 s.
        let latency = measure_save(&peers[1], &simulation.create_records(1, 30_000)).await;
        assert!(latency < Duration::from_secs(3), "{latency:?}");
    });
}

#[test]
fn author_without_a_current_history_saves_in_one_round_trip_with_one_datagram_per_request() {
    run_simulation(5, async |simulation| {
        let peers = start_ring(&simulation, 40).await;
        // These addresses are outside the author's slice, and need no look-up.
        let slice = peers[0].peer().get_status().slice;
        let range = AddressRange::new(slice.start().wrapping_sub(1 << 27), 1 << 26);
        let record = create_records_in_range(&simulation, range, 1).remove(0);
        let histories = peers[0].peer().get_voter_histories();
        assert!(histories.get(record.address()).is_empty());
        let initial_count = get_write_counts(&simulation).datagram_count;
        let latency = measure_save(&peers[0], std::slice::from_ref(&record)).await;
        assert!(latency < Duration::from_millis(120), "{latency:?}");
        sleep(Duration::from_secs(2)).await;
        let holder_count = peers[1..].iter().filter(|it| it.has_record(record.id()));
        let response_count = get_write_counts(&simulation).datagram_count
            - initial_count
            - holder_count.count() as u64;
        // The voters, and those that an outdated history names.
        assert!((9..=13).contains(&response_count), "{response_count}");
    });
}

#[test]
fn writes_are_saved_while_every_voter_is_replaced() {
    run_simulation(6, async |simulation| {
        let mut peers = start_ring(&simulation, 10).await;
        let author = peers.pop().unwrap();
        let replace_voters = async {
            for voter in &peers {
                simulation.add_peers(1).await;
                voter.shut_down().await;
            }
        };
        let write_records = async {
            for record_count in [1, 20].into_iter().cycle() {
                let latency =
                    measure_save(&author, &simulation.create_records(record_count, 300)).await;
                assert!(latency < Duration::from_secs(3), "{latency:?}");
            }
        };
        tokio::select! {
            biased;
            () = replace_voters => {}
            () = write_records => {}
        }
    });
}
