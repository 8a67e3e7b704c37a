//! The voters follow joins, departures, restarts, damage and recoveries.

#[path = "voters/after_recovery.rs"]
mod after_recovery;
#[path = "voters/damaged_tails.rs"]
mod damaged_tails;
#[path = "voters/fault_tolerance.rs"]
mod fault_tolerance;
#[path = "voters/repeated_recoveries.rs"]
mod repeated_recoveries;

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, AddressRange, ChunkState, PeerId, VerifiedRecord};
use lumen_peer::PeerConfig;
use lumen_peer::reads::ReadError;
use lumen_peer::ring_recovery::RecoveryOptions;
use lumen_quorum::HistoryMap;
use lumen_sim::disk::CrashKind;
use lumen_sim::{Direction, LinkProfile, SimulatedPeer, Simulation, run_simulation};
use tokio::time::sleep;

const SETTLING_DURATION: Duration = Duration::from_secs(60);

/// The seeds of a test that must pass with any. `LUMEN_SEED_COUNT` selects more.
fn iter_seeds() -> impl Iterator<Item = u64> {
    1..=std::env::var("LUMEN_SEED_COUNT").map_or(4, |count| count.parse().unwrap())
}

/// The merge of the online peers' histories.
fn get_histories(simulation: &Simulation) -> HistoryMap {
    let mut histories = HistoryMap::default();
    for peer in simulation.get_online_peers() {
        histories.merge_map(&peer.peer().get_voter_histories());
    }
    histories
}

fn list_voter_ids(simulation: &Simulation) -> BTreeSet<PeerId> {
    let histories = get_histories(simulation);
    let configurations = histories.iter().flat_map(|it| it.1.iter_configurations());
    let voters = configurations.flat_map(|it| it.voters());
    voters.map(|voter| voter.peer_id).collect()
}

fn list_voters(simulation: &Simulation, address: Address) -> Vec<SimulatedPeer> {
    let histories = get_histories(simulation);
    let installed = histories.get(address).iter_installed().max().unwrap();
    let voters = installed.voters().iter();
    Vec::from_iter(voters.map(|voter| simulation.find_peer(voter.peer_id).unwrap()))
}

/// Asserts that each address has one configuration, whose `voter_count` voters are running holders.
fn assert_settled(simulation: &Simulation, voter_count: usize) {
    let peers = Vec::from_iter(simulation.get_online_peers().iter().map(|it| it.peer()));
    let records = Vec::from_iter(peers.iter().flat_map(|peer| peer.get_neighbors()));
    for (range, history) in get_histories(simulation).iter_parts(AddressRange::FULL) {
        let configurations = BTreeSet::from_iter(history.iter_configurations());
        assert_eq!(configurations.len(), 1, "{range:?}: {history:?}");
        let voters = configurations.first().unwrap().voters();
        let machine_ids = BTreeSet::from_iter(voters.iter().map(|it| &it.machine_id));
        assert_eq!(machine_ids.len(), voter_count, "{range:?}: {voters:?}");
        for voter in voters {
            let record = records.iter().find(|it| it.peer_id() == voter.peer_id);
            let record = record.unwrap_or_else(|| panic!("{voter:?} of {range:?} is offline"));
            assert_eq!(record.incarnation, voter.incarnation, "{range:?}");
            assert!(record.slice.range().contains_range(range), "{range:?}");
        }
    }
}

async fn read_record(peer: &SimulatedPeer, record: &VerifiedRecord) -> Result<(), ReadError> {
    let id = record.id();
    let read = peer.call_peer(async move |peer| peer.read_record(id).await);
    read.await.unwrap().map(drop)
}

/// Asserts that `peer` reads all of `records`, and gets `not_found` for others.
async fn assert_exact_reads(
    simulation: &Simulation,
    peer: &SimulatedPeer,
    records: &[VerifiedRecord],
) {
    for record in records {
        read_record(peer, record).await.unwrap();
    }
    for record in &simulation.create_records(20, 10) {
        let result = read_record(peer, record).await;
        assert!(matches!(result, Err(ReadError::NotFound)), "{result:?}");
    }
}

async fn start_ring(simulation: &Simulation, peer_count: usize) -> Vec<VerifiedRecord> {
    let peers = simulation.add_peers(peer_count).await;
    sleep(SETTLING_DURATION).await;
    let records = simulation.create_records(60, 100);
    peers[0].save_records(&records).await;
    records
}

#[test]
fn small_rings_never_have_two_voters() {
    run_simulation(1, async |simulation| {
        for voter_count in [1, 1, 3, 4, 5] {
            simulation.add_peers(1).await;
            sleep(SETTLING_DURATION / 4).await;
            let histories = get_histories(&simulation);
            for (_, history) in histories.iter_parts(AddressRange::FULL) {
                let counts = history.iter_configurations().map(|it| it.voters().len());
                assert_eq!(Vec::from_iter(counts), [voter_count]);
            }
            let status = simulation.get_peers()[0].peer().get_status();
            assert_eq!(status.min_voter_count, voter_count);
        }
    });
}

#[test]
fn settled_voters_do_not_change() {
    run_simulation(2, async |simulation| {
        start_ring(&simulation, 40).await;
        assert_settled(&simulation, 9);
        let histories = get_histories(&simulation);
        sleep(Duration::from_mins(10)).await;
        assert_eq!(get_histories(&simulation), histories);
    });
}

#[test]
fn killed_voter_is_replaced_within_45_seconds() {
    run_simulation(3, async |simulation| {
        start_ring(&simulation, 24).await;
        let voter = list_voters(&simulation, 0).remove(0);
        voter.kill();
        sleep(Duration::from_secs(45)).await;
        assert!(!list_voter_ids(&simulation).contains(&voter.peer_id()));
    });
}

#[test]
fn clean_shutdown_hands_its_votes_over() {
    run_simulation(4, async |simulation| {
        start_ring(&simulation, 24).await;
        let voter = list_voters(&simulation, 0).remove(0);
        voter.shut_down().await;
        assert!(!list_voter_ids(&simulation).contains(&voter.peer_id()));
    });
}

/// Other holders withdraw once they know an install, so it must not be lost with the proposer.
#[test]
fn install_reaches_a_majority_of_the_new_voters_before_other_holders() {
    run_simulation(15, async |simulation| {
        start_ring(&simulation, 13).await;
        let voters = list_voters(&simulation, 0);
        for voter in &voters {
            let link = LinkProfile {
                latency: Duration::from_millis(100),
                ..LinkProfile::default()
            };
            (simulation.network()).set_link_profile(voter.machine(), link);
        }
        voters[0].kill();
        let peers = simulation.get_online_peers();
        let mut informed_count = 0;
        while informed_count < peers.len() {
            sleep(Duration::from_millis(10)).await;
            let next_voters = list_voters(&simulation, 0);
            let next_ids = BTreeSet::from_iter(next_voters.iter().map(SimulatedPeer::peer_id));
            let is_informed = |peer: &&SimulatedPeer| {
                let histories = peer.peer().get_voter_histories();
                let mut named = histories.get(0).iter_installed().flat_map(|it| it.voters());
                named.all(|it| it.peer_id != voters[0].peer_id())
            };
            let informed = Vec::from_iter(peers.iter().filter(is_informed));
            let voter_count = (informed
                .iter()
                .filter(|it| next_ids.contains(&it.peer_id())))
            .count();
            informed_count = informed.len();
            // The proposer need not be a voter.
            assert!(
                voter_count >= 5 || informed_count - voter_count <= 1,
                "{voter_count} of {informed_count}"
            );
        }
    });
}

#[test]
fn clean_shutdown_does_not_shrink_a_configuration() {
    run_simulation(5, async |simulation| {
        start_ring(&simulation, 6).await;
        simulation.get_peers()[2].shut_down().await;
        assert_eq!(list_voter_ids(&simulation).len(), 6);
    });
}

#[test]
fn half_of_the_voters_can_shut_down_one_after_another() {
    run_simulation(5, async |simulation| {
        let records = start_ring(&simulation, 8).await;
        let peers = simulation.get_peers();
        for peer in &peers[4..] {
            peer.shut_down().await;
        }
        assert_exact_reads(&simulation, &peers[0], &records).await;
    });
}

/// Three voters would have no quorum then.
#[test]
fn unfinished_departures_leave_enough_voters_for_a_loss_and_a_restart() {
    run_simulation(5, async |simulation| {
        let records = start_ring(&simulation, 5).await;
        let peers = simulation.get_peers();
        let departures = peers[3..].iter().map(|peer| {
            peer.call_peer(async |peer| peer.leave_network(Duration::from_secs(20)).await)
        });
        let lose_and_restart = async {
            sleep(Duration::from_secs(15)).await;
            peers[..2].iter().for_each(SimulatedPeer::kill);
            peers[1].start().await;
        };
        tokio::join!(biased; futures::future::join_all(departures), lose_and_restart);
        sleep(SETTLING_DURATION).await;
        assert_exact_reads(&simulation, &peers[2], &records).await;
    });
}

#[test]
fn peer_without_records_leaves_a_ring_without_a_successor() {
    for peer_count in [3, 4] {
        run_simulation(5, async |simulation| {
            let peers = simulation.add_peers(peer_count).await;
            sleep(SETTLING_DURATION).await;
            let departure =
                peers[1].call_peer(async |peer| peer.leave_network(Duration::from_secs(5)).await);
            assert_eq!(departure.await, Some(Default::default()));
            // It tells the others of its install in the background.
            sleep(Duration::from_secs(1)).await;
            assert!(!list_voter_ids(&simulation).contains(&peers[1].peer_id()));
        });
    }
}

#[test]
#[should_panic(expected = "the voter waits for a quorum")]
fn known_issue_peer_without_records_cannot_leave_without_a_quorum() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(4).await;
        sleep(SETTLING_DURATION).await;
        peers[2..].iter().for_each(SimulatedPeer::kill);
        let departure =
            peers[1].call_peer(async |peer| peer.leave_network(SETTLING_DURATION).await);
        assert_eq!(
            departure.await,
            Some(Default::default()),
            "the voter waits for a quorum"
        );
    });
}

#[test]
fn peers_without_records_leave_at_once() {
    for (peer_count, leaving_count) in [(4, 2), (5, 3), (6, 4), (5, 4)] {
        run_simulation(5, async |simulation| {
            let peers = simulation.add_peers(peer_count).await;
            sleep(SETTLING_DURATION).await;
            let departures = peers[..leaving_count].iter().map(|peer| {
                peer.call_peer(async |peer| peer.leave_network(Duration::from_secs(30)).await)
            });
            for progress in futures::future::join_all(departures).await {
                assert_eq!(
                    progress,
                    Some(Default::default()),
                    "{leaving_count} of {peer_count}"
                );
            }
        });
    }
}

/// The voter that proposes last is cut off between the spread and the install.
#[test]
fn voter_that_has_missed_an_install_learns_it_within_20_seconds() {
    for seed in 1..=3 {
        run_simulation(seed, async |simulation| {
            start_ring(&simulation, 8).await;
            let voter = list_voters(&simulation, 0).pop().unwrap();
            let get_voter_count = |peer: &SimulatedPeer| peer.peer().get_status().min_voter_count;
            let joiner = simulation.add_peer(simulation.allocate_machine()).await;
            let has_proposal = || {
                let histories = voter.peer().get_voter_histories();
                (histories.iter()).any(|it| it.1.find_greatest_proposal().is_some())
            };
            while !has_proposal() {
                sleep(Duration::from_millis(1)).await;
            }
            (simulation.network()).partition_machines([voter.machine()], Direction::Both);
            sleep(Duration::from_secs(8)).await;
            simulation.network().heal_partitions();
            sleep(Duration::from_secs(12)).await;
            assert_eq!(
                [&joiner, &voter].map(get_voter_count),
                [9, 9],
                "seed {seed}"
            );
        });
    }
}

#[test]
fn restarted_voters_are_named_anew() {
    run_simulation(6, async |simulation| {
        let records = start_ring(&simulation, 24).await;
        let peers = simulation.get_peers();
        peers.iter().for_each(SimulatedPeer::kill);
        for peer in &peers {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 9);
        assert_exact_reads(&simulation, &peers[1], &records).await;
    });
}

#[test]
fn fast_churn_keeps_every_quorum_and_few_ranges() {
    run_simulation(7, async |simulation| {
        let records = start_ring(&simulation, 24).await;
        for _ in 0..60 {
            simulation.get_online_peers()[0].kill();
            simulation.add_peer(simulation.allocate_machine()).await;
            sleep(Duration::from_secs(6)).await;
        }
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 9);
        assert!(get_histories(&simulation).iter().count() < 4 * 24);
        assert_exact_reads(&simulation, &simulation.get_online_peers()[0], &records).await;
    });
}

/// Asserts that the online peers are a majority of every configuration.
fn assert_majorities_online(simulation: &Simulation) {
    let online_ids = Vec::from_iter(
        simulation
            .get_online_peers()
            .iter()
            .map(SimulatedPeer::peer_id),
    );
    for (range, history) in get_histories(simulation).iter() {
        for voters in history.iter_configurations().map(|it| it.voters()) {
            let online_count = voters
                .iter()
                .filter(|it| online_ids.contains(&it.peer_id))
                .count();
            assert!(2 * online_count > voters.len(), "{range:?}: {voters:?}");
        }
    }
}

/// Five voters die within the time that membership needs to confirm one failure.
#[test]
fn one_dead_voter_in_each_4500_ms_ends_no_quorum() {
    for seed in [2, 7, 9, 21, 96] {
        run_simulation(seed, async |simulation| {
            start_ring(&simulation, 24).await;
            for _ in 0..12 {
                simulation.get_online_peers()[0].kill();
                simulation.add_peer(simulation.allocate_machine()).await;
                assert_majorities_online(&simulation);
                sleep(Duration::from_millis(4500)).await;
            }
        });
    }
}

#[test]
fn most_voters_with_slow_disks_can_shut_down_at_once() {
    for seed in [1, 2, 4] {
        run_simulation(seed, async |simulation| {
            start_ring(&simulation, 26).await;
            for peer in simulation.get_peers() {
                peer.process().set_disk_latency(Duration::from_millis(1200));
            }
            let voters = list_voters(&simulation, 0);
            futures::future::join_all(voters[..8].iter().map(SimulatedPeer::shut_down)).await;
            assert_majorities_online(&simulation);
        });
    }
}

/// Too few holders remain for 4 voters, while other peers of the ring stay.
#[test]
fn most_or_all_holders_of_an_address_can_shut_down_at_once() {
    for (seed, replication, staying_count) in
        [(1, 5, 2), (2, 5, 2), (3, 12, 2), (1, 5, 1), (2, 5, 0)]
    {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(replication);
            start_ring(&simulation, 40).await;
            let mut holders = simulation.get_peers();
            holders.retain(|peer| peer.peer().get_status().slice.contains(0));
            holders.sort_by_key(|peer| peer.peer_id().position().wrapping_neg());
            futures::future::join_all(
                holders[staying_count..]
                    .iter()
                    .map(SimulatedPeer::shut_down),
            )
            .await;
            let voters = list_voters(&simulation, 0);
            let online_count = voters.iter().filter(|it| it.is_online()).count();
            assert!(
                2 * online_count > voters.len(),
                "{online_count} of {}",
                voters.len()
            );
        });
    }
}

/// A heartbeat that waits for the own limit must not make a neighbor suspected, which adds to the backlog.
#[test]
fn ring_with_the_lowest_upload_limit_forms_within_a_minute() {
    for seed in 1..=3 {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(5);
            let limit_upload =
                |config: &mut PeerConfig| config.limits.upload_bytes_per_second = Some(10_000);
            simulation.add_configured_peers(20, limit_upload).await;
            let duration = simulation.get_elapsed_time();
            assert!(duration < Duration::from_secs(60), "{duration:?}");
        });
    }
}

/// Each attempt costs its voters 3 writes of the ledger. One attempt per holder would take 850 fsyncs.
#[test]
fn ranges_of_a_dead_voter_change_in_few_attempts() {
    run_simulation(8, async |simulation| {
        start_ring(&simulation, 60).await;
        let voters = list_voters(&simulation, 0);
        let count_fsyncs = || -> u64 {
            let peers = simulation.get_peers().into_iter();
            peers.map(|peer| peer.disk().get_sync_count()).sum()
        };
        let initial_count = count_fsyncs();
        sleep(Duration::from_secs(45)).await;
        let idle_count = count_fsyncs() - initial_count;
        voters[0].kill();
        sleep(Duration::from_secs(45)).await;
        assert!(!list_voter_ids(&simulation).contains(&voters[0].peer_id()));
        let fsync_count = count_fsyncs() - initial_count - idle_count;
        assert!(fsync_count < 450, "{fsync_count}, {idle_count}");
    });
}

fn flip_record_byte(peer: &SimulatedPeer, record: &VerifiedRecord) {
    let files = peer.disk().read_files();
    let (name, content) = files.iter().find(|it| it.0.ends_with(".log")).unwrap();
    let suffix = record.bytes().last_chunk::<32>().unwrap();
    let offset = content.windows(32).position(|it| it == suffix);
    peer.disk().flip_bits(name, offset.unwrap() as u64, 1);
}

/// Damages one record at each of the first 8 of 9 voters, and expects all votes and records back.
fn assert_damage_is_repaired(seed: u64, get_record_index: fn(usize) -> usize) {
    run_simulation(seed, async |simulation| {
        let records = start_ring(&simulation, 9).await;
        sleep(SETTLING_DURATION).await;
        let peers = simulation.get_peers();
        for (peer_index, peer) in peers[1..].iter().enumerate() {
            flip_record_byte(peer, &records[get_record_index(peer_index)]);
        }
        let scrubs = peers[1..].iter().map(|peer| {
            peer.call_peer(async |peer| peer.scrub_store().await.unwrap().damaged_record_count)
        });
        assert_eq!(futures::future::join_all(scrubs).await, [Some(1); 8]);
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 9);
        for peer in peers {
            assert_eq!(peer.count_missing_records(&records), 0);
            assert!(peer.peer().find_missing_quorums().await.is_empty());
        }
    });
}

#[test]
fn damage_to_different_records_at_most_voters_ends_no_quorum() {
    assert_damage_is_repaired(8, |peer_index| peer_index);
}

#[test]
fn voters_that_refetch_one_damaged_record_have_their_votes_back() {
    assert_damage_is_repaired(8, |_| 0);
}

#[test]
fn killed_voters_with_a_flipped_byte_after_their_snapshots_need_no_recovery() {
    for (damaged_count, record_count) in [(4, 4), (7, 1)] {
        run_simulation(13, async |simulation| {
            let records = start_ring(&simulation, 8).await;
            sleep(SETTLING_DURATION / 2).await;
            let peers = simulation.get_peers();
            for (index, peer) in peers[..damaged_count].iter().enumerate() {
                peer.kill();
                peer.disk().mount().remove_file("index.snapshot").ok();
                flip_record_byte(peer, &records[index % record_count]);
            }
            futures::future::join_all(peers[..damaged_count].iter().map(SimulatedPeer::start))
                .await;
            sleep(SETTLING_DURATION).await;
            assert_settled(&simulation, 8);
            assert_exact_reads(&simulation, &peers[0], &records).await;
        });
    }
}

#[test]
fn voter_with_a_lost_or_damaged_state_file_votes_only_once_it_is_named_anew() {
    let remove_file: fn(&SimulatedPeer) = |peer| {
        let file_system = peer.disk().mount();
        file_system.remove_file("voters.state").unwrap();
        file_system.sync_directory().unwrap();
    };
    let damage_both_copies: fn(&SimulatedPeer) = |peer| {
        let content = &peer.disk().read_files()["voters.state"];
        for offset in (0..content.len()).filter(|it| content[*it..].starts_with(&peer.peer_id().0))
        {
            peer.disk().flip_bits("voters.state", offset as u64, 1);
        }
    };
    for apply_fault in [remove_file, damage_both_copies] {
        run_simulation(14, async |simulation| {
            let mut records = start_ring(&simulation, 5).await;
            let peers = simulation.get_peers();
            let (writers, others) = peers.split_at(4);
            others.iter().for_each(SimulatedPeer::kill);
            sleep(SETTLING_DURATION).await;
            let new_records = simulation.create_records(20, 100);
            writers[3].save_records(&new_records).await;
            writers.iter().for_each(SimulatedPeer::kill);
            apply_fault(&writers[0]);
            for peer in others.iter().chain(&writers[..3]) {
                peer.start().await;
            }
            sleep(SETTLING_DURATION).await;
            // Two restarted voters of 4 are no quorum, and the third has lost its vote.
            let result = read_record(&others[0], &simulation.create_records(1, 100)[0]).await;
            assert_eq!(result, Err(ReadError::Unavailable));

            writers[3].start().await;
            sleep(SETTLING_DURATION).await;
            assert_settled(&simulation, 5);
            records.extend(new_records);
            for peer in [&writers[0], &others[0]] {
                assert_exact_reads(&simulation, peer, &records).await;
            }
        });
    }
}

/// Kills `peer`, and removes all files but its state files.
fn wipe_log(peer: &SimulatedPeer) {
    peer.kill();
    let file_system = peer.disk().mount();
    for name in file_system.list_files().unwrap() {
        if !name.ends_with(".state") {
            file_system.remove_file(&name).unwrap();
        }
    }
    file_system.sync_directory().unwrap();
}

#[test]
fn wiped_voters_have_no_vote_after_a_crash_during_their_next_start() {
    for operation_count in 0..40 {
        run_simulation(11, async |simulation| {
            let records = start_ring(&simulation, 5).await;
            let peers = simulation.get_peers();
            peers.iter().for_each(wipe_log);
            for peer in &peers {
                peer.schedule_crash(operation_count, CrashKind::ProcessKill);
                let _ = peer.try_start().await;
                peer.kill();
                peer.disk().cancel_crash();
            }
            for peer in &peers {
                peer.start().await;
            }
            sleep(SETTLING_DURATION / 4).await;
            let result = read_record(&peers[1], &records[0]).await;
            assert_eq!(
                result,
                Err(ReadError::Unavailable),
                "operation_count is {operation_count}"
            );
        });
    }
}

#[test]
fn problem_names_the_online_voters_that_have_lost_their_records() {
    run_simulation(12, async |simulation| {
        let records = start_ring(&simulation, 5).await;
        let peers = simulation.get_peers();
        peers[2..].iter().for_each(wipe_log);
        for peer in &peers[2..] {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        let problems = peers[0].peer().get_status().problems;
        let problem = problems
            .iter()
            .find(|it| it.code == "possible_loss")
            .unwrap();
        assert!(problem.message.contains("3 machines"), "{problem:?}");
        assert!(problem.message.contains("are online") && !problem.message.contains("come back"));
        peers[0].force_recovery().await;
        assert_exact_reads(&simulation, &peers[4], &records).await;
    });
}

#[test]
fn abandoned_voters_that_return_bring_their_records_back() {
    run_simulation(9, async |simulation| {
        let mut records = start_ring(&simulation, 12).await;
        let peers = simulation.get_peers();
        let (survivors, lost) = peers.split_at(4);
        survivors.iter().for_each(SimulatedPeer::kill);
        sleep(SETTLING_DURATION).await;
        let hidden_records = simulation.create_records(30, 100);
        lost[0].save_records(&hidden_records).await;
        lost.iter().for_each(SimulatedPeer::kill);
        for peer in survivors {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        let result = read_record(&survivors[0], &hidden_records[0]).await;
        assert!(matches!(result, Err(ReadError::Unavailable)), "{result:?}");

        survivors[1].force_recovery().await;
        let later_records = simulation.create_records(30, 100);
        survivors[2].save_records(&later_records).await;
        records.extend(later_records);
        assert_exact_reads(&simulation, &survivors[3], &records).await;

        // One stale peer blocks nothing.
        lost[0].start().await;
        sleep(SETTLING_DURATION).await;
        assert_exact_reads(&simulation, &lost[0], &records).await;

        for peer in &lost[1..] {
            peer.start().await;
        }
        sleep(3 * SETTLING_DURATION).await;
        records.extend(hidden_records);
        for peer in &peers {
            assert_exact_reads(&simulation, peer, &records).await;
        }
    });
}

#[test]
fn mistaken_recovery_of_a_small_side_overwrites_nothing() {
    run_simulation(10, async |simulation| {
        let mut records = start_ring(&simulation, 24).await;
        let peers = simulation.get_peers();
        let (small_side, large_side) = peers.split_at(4);
        let machines = small_side.iter().map(SimulatedPeer::machine);
        simulation
            .network()
            .partition_machines(machines, Direction::Both);
        sleep(2 * SETTLING_DURATION).await;
        small_side[0].force_recovery().await;
        sleep(SETTLING_DURATION).await;
        let [small_records, large_records] = [0; 2].map(|_| simulation.create_records(30, 100));
        small_side[1].save_records(&small_records).await;
        large_side[1].save_records(&large_records).await;
        records.extend(large_records);

        simulation.network().heal_partitions();
        for record in records.iter().cycle().take(120) {
            let result = read_record(&large_side[2], record).await;
            assert!(!matches!(result, Err(ReadError::NotFound)));
            sleep(Duration::from_secs(1)).await;
        }
        sleep(SETTLING_DURATION).await;
        records.extend(small_records);
        for peer in [&small_side[2], &large_side[3]] {
            assert_exact_reads(&simulation, peer, &records).await;
        }
        assert_settled(&simulation, 9);
    });
}

/// Starts `peer`, and returns at the moment at which it reports `complete`.
async fn start_until_complete(peer: &SimulatedPeer) {
    peer.start().await;
    let completion = async {
        while peer.peer().get_status().state != ChunkState::Complete {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(SETTLING_DURATION, completion)
        .await
        .unwrap();
}

/// Asserts that there are many `records`, and that the latest voters of each cannot deny it.
fn assert_majorities_have(
    simulation: &Simulation,
    witnesses: &[SimulatedPeer],
    records: &[VerifiedRecord],
) {
    assert!(records.len() >= 10, "{} records", records.len());
    let mut histories = HistoryMap::default();
    (witnesses.iter()).for_each(|it| histories.merge_map(&it.peer().get_voter_histories()));
    for id in records.iter().map(|it| it.id()) {
        let voters = histories
            .get(id.address())
            .iter_installed()
            .max()
            .unwrap()
            .voters();
        let peers = voters
            .iter()
            .map(|it| simulation.find_peer(it.peer_id).unwrap());
        let copy_count = peers.filter(|it| it.has_record(id)).count();
        assert!(
            2 * copy_count > voters.len(),
            "{copy_count} of {} voters have {id:?}",
            voters.len()
        );
    }
}

#[test]
fn holder_that_returns_after_a_recovery_spreads_its_records_before_it_is_complete() {
    for has_lost_ledger in [false, true] {
        run_simulation(31, async |simulation| {
            start_ring(&simulation, 7).await;
            let peers = simulation.get_peers();
            let (survivors, lost) = peers.split_at(2);
            survivors.iter().for_each(SimulatedPeer::kill);
            let hidden_records = simulation.create_records(30, 100);
            lost[0].save_records(&hidden_records).await;
            sleep(SETTLING_DURATION).await;
            lost.iter().for_each(SimulatedPeer::kill);
            for peer in survivors {
                peer.start().await;
            }
            sleep(SETTLING_DURATION).await;
            survivors[0].force_recovery().await;
            let new_peers = simulation.add_peers(8).await;
            sleep(SETTLING_DURATION).await;
            if has_lost_ledger {
                let file_system = lost[1].disk().mount();
                file_system.remove_file("voters.state").unwrap();
                file_system.sync_directory().unwrap();
            }
            start_until_complete(&lost[1]).await;
            assert_majorities_have(&simulation, &new_peers, &hidden_records);
        });
    }
}

/// Saves records outside their author's slice, kills every peer with a copy, and recovers their range
/// with 9 voters. Returns the offline author, the records and the online peers.
async fn abandon_saved_records(
    simulation: &Simulation,
) -> (SimulatedPeer, Vec<VerifiedRecord>, Vec<SimulatedPeer>) {
    let peers = simulation.add_peers(48).await;
    sleep(SETTLING_DURATION).await;
    let author = peers[1].clone();
    let slice_range = author.peer().get_status().slice;
    let range = AddressRange::new(slice_range.end().wrapping_add(1 << 30), 1 << 26);
    let mut records = simulation.create_records(1500, 10);
    records.retain(|it| range.contains(it.id().address()));
    author.save_records(&records).await;
    sleep(SETTLING_DURATION).await;
    let has_copy = |peer: &&SimulatedPeer| records.iter().any(|it| peer.has_record(it.id()));
    Vec::from_iter(peers.iter().filter(has_copy))
        .into_iter()
        .for_each(SimulatedPeer::kill);
    sleep(SETTLING_DURATION).await;
    simulation.get_online_peers()[0].force_recovery().await;
    // Among fewer voters, the 4 holders of an ordinary delivery are in every quorum.
    for _ in 0..8 {
        if list_voters(simulation, range.start()).len() < 9 {
            simulation.add_peers(8).await;
            sleep(2 * SETTLING_DURATION).await;
        }
    }
    let witnesses = simulation.get_online_peers();
    assert_eq!(list_voters(simulation, range.start()).len(), 9);
    (author, records, witnesses)
}

#[test]
fn author_that_returns_after_a_recovery_gives_its_records_to_a_quorum() {
    run_simulation(32, async |simulation| {
        let (author, records, witnesses) = abandon_saved_records(&simulation).await;
        start_until_complete(&author).await;
        while author.peer().get_status().repair.is_auditing {
            sleep(Duration::from_millis(10)).await;
        }
        assert_majorities_have(&simulation, &witnesses, &records);
    });
}

#[test]
fn abandoned_voters_do_not_replace_the_recovered_ones() {
    run_simulation(33, async |simulation| {
        start_ring(&simulation, 4).await;
        let peers = simulation.get_peers();
        let (survivors, lost) = peers.split_at(2);
        lost.iter().for_each(SimulatedPeer::kill);
        sleep(SETTLING_DURATION).await;
        survivors[0].force_recovery().await;
        let new_peers = simulation.add_peers(4).await;
        sleep(SETTLING_DURATION).await;
        survivors[0].kill();
        let records = simulation.create_records(10, 100);
        new_peers[0].save_records(&records).await;
        simulation
            .get_online_peers()
            .iter()
            .for_each(SimulatedPeer::kill);
        for peer in lost.iter().chain(&survivors[..1]) {
            peer.start().await;
        }
        for record in &records {
            let result = read_record(&survivors[0], record).await;
            assert_eq!(result, Err(ReadError::Unavailable));
            sleep(SETTLING_DURATION / 10).await;
        }
        for peer in new_peers.iter().chain(&survivors[1..]) {
            peer.start().await;
        }
        sleep(2 * SETTLING_DURATION).await;
        assert_exact_reads(&simulation, &lost[0], &records).await;
    });
}

#[test]
fn two_survivors_both_vote_and_may_restart() {
    run_simulation(34, async |simulation| {
        let records = start_ring(&simulation, 5).await;
        let peers = simulation.get_peers();
        peers[..3].iter().for_each(SimulatedPeer::kill);
        sleep(SETTLING_DURATION).await;
        peers[3].force_recovery().await;
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 2);
        peers[3..].iter().for_each(SimulatedPeer::kill);
        for peer in &peers[3..] {
            peer.start().await;
        }
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 2);
        assert_exact_reads(&simulation, &peers[4], &records).await;
    });
}

/// With two machines, each peer's network time is its own clock.
#[test]
fn recovery_abandons_no_record_that_a_slow_clock_takes_for_a_future_one() {
    // Only with few such records does it restart the other addresses.
    for record_count in [6, 200] {
        run_simulation(35, async |simulation| {
            let peers = simulation.add_peers(6).await;
            sleep(SETTLING_DURATION).await;
            let (slow_peer, holder) = (&peers[4], &peers[5]);
            slow_peer.kill();
            let records = simulation.create_records(record_count, 100);
            holder.save_records(&records).await;
            peers[..4].iter().for_each(SimulatedPeer::kill);
            let clock = simulation.get_clock(slow_peer.machine());
            clock.set_offset_us(-36_000_000_000);
            slow_peer.start().await;
            sleep(SETTLING_DURATION).await;
            let options = RecoveryOptions {
                is_dry_run: false,
                is_forced: true,
            };
            // A holder that is leaving becomes no voter, so only the collect can get its records.
            let departure =
                holder.call_peer(async |peer| peer.leave_network(2 * SETTLING_DURATION).await);
            let recovery = async {
                sleep(Duration::from_secs(5)).await;
                slow_peer
                    .call_peer(async move |peer| peer.recover_ring(options).await)
                    .await
            };
            let (_, report) = tokio::join!(departure, recovery);
            for record in records.iter().take(30) {
                assert_ne!(
                    read_record(slow_peer, record).await,
                    Err(ReadError::NotFound)
                );
            }
            let failures = report.unwrap().unwrap().failures;
            assert!(
                failures
                    .iter()
                    .any(|it| it.message.contains("dated in the future")),
                "{failures:?}"
            );
            slow_peer.kill();
            clock.set_offset_us(0);
            slow_peer.start().await;
            sleep(SETTLING_DURATION).await;
            holder.force_recovery().await;
            assert_exact_reads(&simulation, slow_peer, &records).await;
        });
    }
}

#[test]
fn founder_hands_its_vote_to_no_single_peer_at_a_shutdown() {
    for machines in [&[0, 0][..], &[0, 1], &[0, 0, 1]] {
        run_simulation(36, async |simulation| {
            let mut peers = Vec::new();
            for machine in machines {
                peers.push(simulation.add_peer(*machine).await);
            }
            sleep(SETTLING_DURATION).await;
            let started_at = tokio::time::Instant::now();
            peers[0].shut_down().await;
            assert!(
                started_at.elapsed() < Duration::from_secs(5),
                "{machines:?}"
            );
            if peers.len() == 3 {
                assert_exact_reads(&simulation, &peers[2], &[]).await;
            }
            for peer in &peers[1..] {
                peer.shut_down().await;
            }
            for peer in &peers {
                peer.start().await;
            }
            sleep(SETTLING_DURATION).await;
            assert_exact_reads(&simulation, &peers[1], &[]).await;
        });
    }
}

#[test]
fn founder_waits_for_no_successors_on_its_own_machine() {
    run_simulation(36, async |simulation| {
        let founder = simulation.add_peer(0).await;
        for _ in 0..4 {
            simulation.add_peer(0).await;
        }
        sleep(SETTLING_DURATION).await;
        let started_at = tokio::time::Instant::now();
        founder.shut_down().await;
        let duration = started_at.elapsed();
        assert!(duration.as_secs() < 5, "the founder waits for successors");
    });
}

#[test]
fn one_recovery_ends_the_block_by_a_mistaken_one_whose_voter_is_gone() {
    for operator_index in [0, 6] {
        run_simulation(37, async |simulation| {
            let records = start_ring(&simulation, 8).await;
            let peers = simulation.get_peers();
            let machines = peers[6..].iter().map(SimulatedPeer::machine);
            (simulation.network()).partition_machines(machines, Direction::Both);
            sleep(SETTLING_DURATION).await;
            peers[6].force_recovery().await;
            peers[7].kill();
            simulation.network().heal_partitions();
            while peers[6]
                .peer()
                .get_neighbors()
                .iter()
                .filter(|it| it.peer_id() != peers[7].peer_id())
                .count()
                < 6
                || peers[0].peer().get_neighbors().len() < 6
            {
                sleep(Duration::from_millis(100)).await;
            }
            peers[operator_index].force_recovery().await;
            sleep(SETTLING_DURATION).await;
            for peer in &peers[..7] {
                assert_eq!(peer.peer().get_status().state, ChunkState::Complete);
            }
            assert_exact_reads(&simulation, &peers[6], &records).await;
        });
    }
}
