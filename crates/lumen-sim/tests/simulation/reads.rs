//! Reads, the listing and the coverage walk.

pub mod pending_writes;
pub mod silent_holders;
pub mod slow_links;

use std::time::Duration;

use lumen_core::{AddressRange, RING_LENGTH, RecordId, VerifiedRecord};
use lumen_peer::NetworkChoice;
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{
    Direction, LinkProfile, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages,
    run_simulation,
};
use tokio::time::{Instant, sleep};

use self::pending_writes::write_to_four_machines;

pub const UNKNOWN_ID: RecordId = RecordId([0x77; 32]);

pub fn get_sorted_ids(records: &[VerifiedRecord]) -> Vec<RecordId> {
    let mut ids: Vec<_> = records.iter().map(|record| record.id()).collect();
    ids.sort();
    ids
}

/// Waits until each of at most 9 online peers is a voter of the whole ring. With 6 of them, every
/// quorum has one of any 3, so a record on 3 must be found like a saved one.
pub async fn wait_until_all_vote(simulation: &Simulation) {
    let peers = simulation.get_online_peers();
    let knows_all_voters = |peer: &SimulatedPeer| {
        let histories = peer.peer().get_voter_histories();
        (histories.iter_parts(AddressRange::FULL)).all(|(_, history)| {
            let voter_counts = history.iter_configurations().map(|it| it.voters().len());
            voter_counts.eq([peers.len()])
        })
    };
    let condition = || peers.iter().all(knows_all_voters);
    (simulation.wait_until("all peers vote", Duration::from_secs(60), condition)).await;
}

/// Adds `peer_count` peers that all vote.
pub async fn add_voters(simulation: &Simulation, peer_count: usize) -> Vec<SimulatedPeer> {
    let peers = simulation.add_peers(peer_count).await;
    wait_until_all_vote(simulation).await;
    peers
}

#[test]
fn reads_listing_and_coverage_span_the_ring() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(60).await;
        sleep(Duration::from_secs(60)).await;
        let earlier = simulation.create_records(300, 100);
        peers[3].save_records(&earlier).await;
        let later = simulation.create_records(40, 65_536);
        peers[4].save_records(&later).await;

        let reader = &peers[59];
        let all_ids = get_sorted_ids(&[earlier.clone(), later.clone()].concat());
        assert_eq!(
            list_all_pages(reader, UNFILTERED_QUERY).await,
            (all_ids.clone(), Vec::new())
        );
        let boundary = Some(later[0].timestamp());
        for (query, expected) in [
            (
                ListQuery {
                    since: boundary,
                    ..UNFILTERED_QUERY
                },
                get_sorted_ids(&later),
            ),
            (
                ListQuery {
                    until: boundary,
                    ..UNFILTERED_QUERY
                },
                get_sorted_ids(&earlier),
            ),
            (
                ListQuery {
                    author: Some(later[0].author()),
                    max_record_count: 1,
                    ..UNFILTERED_QUERY
                },
                get_sorted_ids(&later),
            ),
            (
                ListQuery {
                    cursor: all_ids[10].prefix(),
                    last_address: all_ids[99].address(),
                    ..UNFILTERED_QUERY
                },
                all_ids[10..100].to_vec(),
            ),
        ] {
            assert_eq!(list_all_pages(reader, query).await, (expected, Vec::new()));
        }

        for (peer, record) in peers.iter().zip(later.iter().chain(&earlier)) {
            assert_eq!(
                peer.peer().read_record(record.id()).await.unwrap().bytes(),
                record.bytes()
            );
            assert_eq!(
                peer.peer().read_record(UNKNOWN_ID).await,
                Err(ReadError::NotFound)
            );
        }

        let coverage = reader.peer().measure_coverage().await;
        assert_eq!(
            coverage.iter().map(|part| part.range.length()).sum::<u64>(),
            RING_LENGTH
        );
        let slices: Vec<_> = peers
            .iter()
            .map(|peer| peer.peer().get_status().slice)
            .collect();
        for part in coverage {
            let expected_count = slices
                .iter()
                .filter(|slice| slice.contains(part.range.start()))
                .count();
            assert_eq!(part.complete_machine_count, expected_count, "{part:?}");
        }
    });
}

#[test]
fn single_peer_confirms_absence_and_lists_its_records() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(1).await;
        let records = simulation.create_records(50, 65_536);
        crate::writes::assert_writes_stay_pending(&peers[0], &records).await;
        assert_eq!(
            peers[0].peer().read_record(UNKNOWN_ID).await,
            Err(ReadError::NotFound)
        );
        assert_eq!(
            list_all_pages(&peers[0], UNFILTERED_QUERY).await,
            (get_sorted_ids(&records), Vec::new())
        );
    });
}

#[test]
fn returning_peer_reads_missed_records_at_once() {
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(6).await;
        peers[5].kill();
        let records = simulation.create_records(10, 100);
        peers[0].save_records(&records).await;
        sleep(Duration::from_secs(700)).await;
        let record = peers[5].start().await.read_record(records[0].id()).await;
        assert_eq!(record.unwrap().bytes(), records[0].bytes());
    });
}

#[test]
fn miss_waits_for_no_dead_holder() {
    run_simulation(7, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(8).await;
        sleep(Duration::from_secs(110)).await;
        let new_peers = simulation.add_peers(1).await;
        sleep(Duration::from_secs(5)).await;
        for holder in [&peers[1], &new_peers[0]] {
            holder.kill();
            let started_at = Instant::now();
            assert_eq!(
                peers[0].peer().read_record(UNKNOWN_ID).await,
                Err(ReadError::NotFound)
            );
            let seconds = started_at.elapsed().as_secs_f64();
            assert!(seconds < 1.0, "seconds is {seconds}");
        }
    });
}

#[test]
fn isolated_peer_reports_unavailable_and_uncovered_ranges() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let records = simulation.create_records(10, 100);
        peers[5].save_records(&records).await;
        simulation
            .network()
            .partition_machines([peers[5].machine()], Direction::Both);
        for _ in 0..10 {
            let started_at = Instant::now();
            assert_eq!(
                peers[5].peer().read_record(UNKNOWN_ID).await,
                Err(ReadError::Unavailable)
            );
            assert!(started_at.elapsed() < Duration::from_secs(9));
            sleep(Duration::from_secs(20)).await;
        }
        let listing = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(
            listing,
            (get_sorted_ids(&records), vec![AddressRange::FULL])
        );
    });
}

#[test]
fn saved_record_of_the_other_side_is_never_not_found_during_or_after_a_partition() {
    run_simulation(5, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(40).await;
        sleep(Duration::from_secs(60)).await;
        let (first_side, second_side) = peers.split_at(16);
        simulation.network().partition_machines(
            first_side.iter().map(SimulatedPeer::machine),
            Direction::Both,
        );
        sleep(Duration::from_secs(600)).await;
        let records = simulation.create_records(40, 100);
        write_to_four_machines(&first_side[0], &records[..20]).await;
        write_to_four_machines(&second_side[0], &records[20..]).await;
        sleep(Duration::from_secs(600)).await;

        let mut reads = Vec::new();
        let mut saved_ids = Vec::new();
        for (index, record) in records.iter().enumerate() {
            let author = [&first_side[0], &second_side[0]][index / 20].peer();
            let result = author.get_write_result(record.id()).await.unwrap().unwrap();
            saved_ids.extend((result.status == PeerWriteStatus::Saved).then_some(record.id()));
        }
        assert!((5..35).contains(&saved_ids.len()), "{saved_ids:?}");
        let get_id = |index: usize| records[(index + index / 40) % 40].id();
        for index in 0..1500 {
            if index == 80 {
                simulation.network().heal_partitions();
            }
            let id = get_id(index);
            reads.push(peers[index % 40].call_peer(async move |peer| peer.read_record(id).await));
            sleep(Duration::from_millis(100)).await;
        }
        let results = futures::future::join_all(reads).await;
        for (index, result) in results.iter().enumerate() {
            // A pending write is saved within 60 s after the heal.
            let is_saved = saved_ids.contains(&get_id(index)) || index > 80 + 600;
            let is_denied = *result == Some(Err(ReadError::NotFound));
            assert!(!(is_saved && is_denied), "index is {index}");
        }
        assert!(
            results[1460..]
                .iter()
                .all(|result| matches!(result, Some(Ok(_))))
        );
        sleep(Duration::from_secs(300)).await;
        assert_eq!(
            peers[0].peer().read_record(UNKNOWN_ID).await,
            Err(ReadError::NotFound)
        );
    });
}

#[test]
fn listing_in_a_partition_names_the_ranges_of_the_records_that_it_lacks() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(12).await;
        sleep(Duration::from_secs(60)).await;
        simulation.network().partition_machines(
            peers[..6].iter().map(SimulatedPeer::machine),
            Direction::Both,
        );
        sleep(Duration::from_secs(120)).await;
        let records = simulation.create_records(20, 100);
        let mut saved = write_to_four_machines(&peers[0], &records).await;
        saved.retain(|result| result.status == PeerWriteStatus::Saved);
        assert!(!saved.is_empty());
        sleep(Duration::from_secs(660)).await;
        // A peer that joins now has lost no neighbor.
        let new_peer = simulation.create_peer(simulation.allocate_machine());
        let ticket = peers[6].peer().create_ticket();
        new_peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
        new_peer.start().await;
        sleep(Duration::from_secs(60)).await;
        for reader in [&peers[6], &new_peer] {
            let (ids, uncovered_ranges) = list_all_pages(reader, UNFILTERED_QUERY).await;
            assert_eq!(ids, []);
            for address in saved.iter().map(|result| result.id.address()) {
                assert!(uncovered_ranges.iter().any(|range| range.contains(address)));
            }
        }
        simulation.network().heal_partitions();
        sleep(Duration::from_secs(300)).await;
        assert_eq!(
            list_all_pages(&new_peer, UNFILTERED_QUERY).await,
            (get_sorted_ids(&records), Vec::new())
        );
    });
}

#[test]
fn listing_right_after_a_save_is_exact_or_names_the_range() {
    run_simulation(5, async |simulation| {
        let peers = simulation
            .add_configured_peers(12, |config| config.is_push_enabled = false)
            .await;
        let mut records = Vec::new();
        for _ in 0..40 {
            records.extend(simulation.create_records(1, 100));
            peers[0].save_records(&records[records.len() - 1..]).await;
            assert_eq!(
                list_all_pages(&peers[11], UNFILTERED_QUERY).await,
                (get_sorted_ids(&records), Vec::new())
            );
        }
        peers[1..3].iter().for_each(SimulatedPeer::suspend);
        assert_eq!(
            list_all_pages(&peers[11], UNFILTERED_QUERY).await,
            (get_sorted_ids(&records), Vec::new())
        );
        // Fewer than 5 of any 9 voters remain.
        peers[3..8].iter().for_each(SimulatedPeer::suspend);
        assert!(
            !list_all_pages(&peers[11], UNFILTERED_QUERY)
                .await
                .1
                .is_empty()
        );
    });
}

#[test]
fn reads_are_answered_when_every_response_is_late() {
    run_simulation(6, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(20).await;
        sleep(Duration::from_secs(60)).await;
        let (reader, records) = (peers[19].peer(), simulation.create_records(10, 100));
        peers[0].save_records(&records).await;
        let slow_link = LinkProfile {
            latency: Duration::from_millis(700),
            ..LinkProfile::HOME
        };
        (simulation.network()).set_link_profile(peers[19].machine(), slow_link);
        for record in &records {
            assert_eq!(
                reader.read_record(UNKNOWN_ID).await,
                Err(ReadError::NotFound)
            );
            assert_eq!(
                reader.read_record(record.id()).await.unwrap().bytes(),
                record.bytes()
            );
        }
    });
}

#[test]
fn slow_own_disk_with_the_only_copy_gives_no_absence() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let reader = simulation.add_peers(16).await.remove(15);
        sleep(Duration::from_secs(60)).await;
        let mut records = simulation.create_records(20, 100);
        records.retain(|record| !reader.peer().get_status().slice.contains(record.address()));
        reader.process().set_disk_latency(Duration::from_secs(60));
        crate::catch_up::append_records(std::slice::from_ref(&reader), &records);
        // The latency of each disk job is random, so a few finish before the read's timeout.
        let mut unavailable_count = 0;
        for record in &records[..4] {
            match reader.peer().read_record(record.id()).await {
                Err(ReadError::Unavailable) => unavailable_count += 1,
                result => assert_eq!(result.unwrap().bytes(), record.bytes()),
            }
        }
        assert!(unavailable_count > 0);
    });
}

#[test]
fn miss_with_cached_holders_takes_two_round_trips_and_a_dead_holder_delays_a_read_briefly() {
    run_simulation(12, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(60).await;
        sleep(Duration::from_secs(60)).await;
        let reader = peers[0].peer();
        let known_range = reader.watch_neighborhood().borrow().known_range;
        let mut records = simulation.create_records(100, 100);
        records.retain(|record| !known_range.contains(record.id().address()));
        let id = records[0].id();
        let time_read = async |expected| {
            let started_at = Instant::now();
            assert_eq!(reader.read_record(id).await.map(drop), expected);
            started_at.elapsed()
        };
        time_read(Err(ReadError::NotFound)).await;
        assert!(time_read(Err(ReadError::NotFound)).await < Duration::from_millis(200));

        peers[1].save_records(&records[..1]).await;
        sleep(Duration::from_secs(2)).await;
        let holders = peers[2..].iter().filter(|peer| peer.has_record(id));
        holders.take(1).for_each(SimulatedPeer::kill);
        let durations = futures::future::join_all((0..60).map(|_| time_read(Ok(())))).await;
        let max_duration = durations.into_iter().max().unwrap();
        assert!(max_duration.as_millis() < 400, "{max_duration:?}");
    });
}

#[test]
fn coverage_does_not_count_a_holder_without_room_as_complete() {
    run_simulation(13, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let small_peers = simulation
            .add_configured_peers(1, |config| config.store.quota_bytes = 1_000_000)
            .await;
        peers[0]
            .save_records(&simulation.create_records(300, 10_000))
            .await;
        for peer in &peers[2..] {
            peer.shut_down().await;
        }
        sleep(Duration::from_secs(25)).await;
        let status = small_peers[0].peer().get_status();
        assert_eq!(status.state, lumen_core::ChunkState::Partial);
        for reader in [&peers[0], &small_peers[0]] {
            let coverage = reader.peer().measure_coverage().await;
            let mut counts =
                (coverage.iter()).map(|part| (part.holder_count, part.complete_machine_count));
            assert!(counts.any(|counts| counts == (3, 2)), "{coverage:?}");
        }
    });
}

/// Each peer is the reader in turn, so that it is a voter, another holder, or no holder.
#[test]
fn read_asks_only_a_quorum_of_voters() {
    run_simulation(14, async |simulation| {
        let peers = simulation.add_peers(40).await;
        sleep(Duration::from_secs(150)).await;
        let records = simulation.create_records(10 * peers.len(), 100);
        let (saved, absent) = records.split_at(records.len() / 2);
        peers[0].save_records(saved).await;
        sleep(Duration::from_secs(30)).await;
        let count_packets = || {
            let machines = peers.iter().map(SimulatedPeer::machine);
            let loads = machines.map(|it| simulation.network().get_machine_load(it));
            loads.map(|(count, _)| count).sum::<u64>() / 2
        };
        for (records, expected) in [(saved, Ok(())), (absent, Err(ReadError::NotFound))] {
            let initial_count = count_packets();
            let reads = (peers.iter().cycle().zip(records)).map(async |(peer, record)| {
                let result = peer.peer().read_record(record.id()).await;
                assert_eq!(result.map(drop), expected);
            });
            futures::future::join_all(reads).await;
            let mean_count = (count_packets() - initial_count) as f64 / records.len() as f64;
            assert!(mean_count < 10.5, "mean_count = {mean_count}");
        }
    });
}
