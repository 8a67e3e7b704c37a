//! Reads, the listing and the coverage walk.

pub mod silent_holders;
mod slow_links;

use std::time::Duration;

use lumen_core::{AddressRange, RING_LENGTH, RecordId, VerifiedRecord};
use lumen_peer::NetworkChoice;
use lumen_peer::reads::{ListQuery, ReadError};
use lumen_sim::{
    Direction, LinkProfile, SimulatedPeer, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::{Instant, sleep};

pub const UNKNOWN_ID: RecordId = RecordId([0x77; 32]);

pub fn get_sorted_ids(records: &[VerifiedRecord]) -> Vec<RecordId> {
    let mut ids: Vec<_> = records.iter().map(|record| record.id()).collect();
    ids.sort();
    ids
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
fn miss_waits_longer_for_a_silent_holder_that_is_new() {
    run_simulation(7, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(8).await;
        sleep(Duration::from_secs(110)).await;
        let new_peers = simulation.add_peers(1).await;
        sleep(Duration::from_secs(5)).await;
        for (holder, expected_seconds) in [(&peers[1], 0.5..1.5), (&new_peers[0], 2.0..3.5)] {
            holder.kill();
            let started_at = Instant::now();
            assert_eq!(
                peers[0].peer().read_record(UNKNOWN_ID).await,
                Err(ReadError::NotFound)
            );
            let seconds = started_at.elapsed().as_secs_f64();
            assert!(expected_seconds.contains(&seconds), "seconds is {seconds}");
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
fn record_of_the_other_side_is_never_not_found_during_or_after_a_partition() {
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
        first_side[0].save_records(&records[..20]).await;
        second_side[0].save_records(&records[20..]).await;
        sleep(Duration::from_secs(600)).await;

        let mut reads = Vec::new();
        for index in 0..1500 {
            if index == 80 {
                simulation.network().heal_partitions();
            }
            let id = records[(index + index / 40) % 40].id();
            reads.push(peers[index % 40].call_peer(async move |peer| peer.read_record(id).await));
            sleep(Duration::from_millis(100)).await;
        }
        let results = futures::future::join_all(reads).await;
        assert_eq!(
            results
                .iter()
                .position(|result| *result == Some(Err(ReadError::NotFound))),
            None
        );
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
        peers[0].save_records(&records).await;
        sleep(Duration::from_secs(660)).await;
        // A peer that joins now has lost no neighbor, so only the others suspect the partition.
        let new_peer = simulation.create_peer(simulation.allocate_machine());
        let ticket = peers[6].peer().create_ticket();
        new_peer.configure(|config| config.network = NetworkChoice::Join(vec![ticket]));
        new_peer.start().await;
        sleep(Duration::from_secs(60)).await;
        for reader in [&peers[6], &new_peer] {
            assert_eq!(
                list_all_pages(reader, UNFILTERED_QUERY).await,
                (Vec::new(), vec![AddressRange::FULL])
            );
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
        peers[3..6].iter().for_each(SimulatedPeer::suspend);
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
        assert!(
            (200..400).contains(&max_duration.as_millis()),
            "{max_duration:?}"
        );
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
