//! Passing faults do not reduce the number of machines that a ring can lose.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::AddressRange;
use lumen_peer::reads::ReadError;
use lumen_sim::{Direction, HostKind, SimulatedPeer, Simulation, run_simulation};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use super::{
    SETTLING_DURATION, assert_exact_reads, assert_majorities_online, assert_settled, get_histories,
    iter_seeds, list_voters, read_record, start_ring,
};

async fn has_all_quorums(peer: &SimulatedPeer) -> bool {
    let missing_quorums = peer.call_peer(async |peer| peer.find_missing_quorums().await);
    missing_quorums.await.unwrap().is_empty()
}

fn count_fewest_voters(simulation: &Simulation) -> usize {
    let histories = get_histories(simulation);
    let configurations = histories.iter().flat_map(|it| it.1.iter_configurations());
    configurations.map(|it| it.voters().len()).min().unwrap()
}

/// Shuts down, kills, starts or cuts off some machines of `machines`.
async fn apply_passing_fault(
    simulation: &Simulation,
    machines: &[Vec<SimulatedPeer>],
    rng: &mut ChaCha8Rng,
) {
    let machine_count = rng.random_range(1..=machines.len() / 3);
    let peers = Vec::from_iter(machines.sample(rng, machine_count).flatten());
    let (online_peers, offline_peers): (Vec<_>, Vec<_>) =
        peers.into_iter().partition(|it| it.is_online());
    match rng.random_range(0..8) {
        0..3 => drop(join_all(online_peers.into_iter().map(SimulatedPeer::shut_down)).await),
        3 => online_peers.into_iter().for_each(SimulatedPeer::kill),
        4 => {
            let machines = online_peers.into_iter().map(SimulatedPeer::machine);
            (simulation.network()).partition_machines(machines, Direction::Both);
        }
        5 => simulation.network().heal_partitions(),
        _ => drop(join_all(offline_peers.into_iter().map(SimulatedPeer::start)).await),
    }
    sleep(Duration::from_secs(*[1, 5, 40].choose(rng).unwrap())).await;
}

/// After random passing faults, all peers restart, except those of `lost_count` machines.
fn assert_losses_are_tolerated(
    seed: u64,
    machine_count: usize,
    peers_per_machine: usize,
    lost_count: usize,
) {
    run_simulation(seed, async |simulation| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut machines = vec![Vec::new(); machine_count];
        for peers in &mut machines {
            let machine = simulation.allocate_machine();
            for _ in 0..peers_per_machine {
                peers.push(simulation.add_peer(machine).await);
            }
        }
        let context = format!("seed {seed}, {machine_count} machines");
        sleep(SETTLING_DURATION).await;
        let records = simulation.create_records(30, 100);
        machines[0][0].save_records(&records).await;
        for _ in 0..16 {
            apply_passing_fault(&simulation, &machines, &mut rng).await;
        }
        machines.shuffle(&mut rng);
        for peers in &machines {
            let online_peers = peers.iter().filter(|it| it.is_online());
            join_all(online_peers.map(SimulatedPeer::shut_down)).await;
            sleep(Duration::from_secs(2)).await;
        }
        simulation.network().heal_partitions();

        // The machines that stopped last are the likeliest to be voters.
        let returning_peers = machines[..machine_count - lost_count].concat();
        join_all(returning_peers.iter().map(SimulatedPeer::start)).await;
        sleep(SETTLING_DURATION).await;
        let peer = &returning_peers[0];
        let missing_quorums = peer.call_peer(async |peer| peer.find_missing_quorums().await);
        assert_eq!(missing_quorums.await, Some(Vec::new()), "{context}");
        assert_exact_reads(&simulation, peer, &records).await;
    });
}

#[test]
fn one_of_four_machines_can_be_lost_after_passing_faults() {
    iter_seeds().for_each(|seed| assert_losses_are_tolerated(seed, 4, 2, 1));
}

#[test]
fn one_of_five_machines_can_be_lost_after_passing_faults() {
    iter_seeds().for_each(|seed| assert_losses_are_tolerated(seed, 5, 1, 1));
}

#[test]
fn two_of_eight_machines_can_be_lost_after_passing_faults() {
    iter_seeds().for_each(|seed| assert_losses_are_tolerated(seed, 8, 1, 2));
}

#[test]
fn two_of_24_machines_can_be_lost_after_passing_faults() {
    iter_seeds().for_each(|seed| assert_losses_are_tolerated(seed, 24, 1, 2));
}

#[test]
fn writes_are_saved_once_four_of_six_laptops_have_returned() {
    run_simulation(40, async |simulation| {
        start_ring(&simulation, 8).await;
        let peers = simulation.get_peers();
        for laptop in &peers[2..] {
            laptop.shut_down().await;
            sleep(Duration::from_secs(10)).await;
        }
        join_all(peers[2..6].iter().map(SimulatedPeer::start)).await;
        sleep(SETTLING_DURATION).await;
        assert_settled(&simulation, 6);
        peers[0]
            .save_records(&simulation.create_records(10, 100))
            .await;
    });
}

#[test]
fn voters_that_stay_offline_for_a_week_are_dropped() {
    run_simulation(41, async |simulation| {
        let records = start_ring(&simulation, 6).await;
        let peers = simulation.get_peers();
        peers[4..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_hours(7 * 24 - 1)).await;
        assert_eq!(count_fewest_voters(&simulation), 6);
        sleep(Duration::from_hours(2)).await;
        assert_settled(&simulation, 4);
        peers[3].kill();
        assert_exact_reads(&simulation, &peers[0], &records).await;
    });
}

#[test]
fn offline_voters_are_dropped_after_a_week_in_which_all_holders_restart() {
    run_simulation(50, async |simulation| {
        start_ring(&simulation, 6).await;
        let peers = simulation.get_peers();
        peers[4..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_hours(4 * 24)).await;
        join_all(peers[..4].iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_hours(3 * 24 - 2)).await;
        assert_eq!(count_fewest_voters(&simulation), 6);
        sleep(Duration::from_hours(4)).await;
        assert_settled(&simulation, 4);
    });
}

/// Starts a ring with replication 5. Returns the 5 nearest voters of the address with the fewest, after
/// its other voters have shut down.
async fn start_ring_with_five_voters(simulation: &Simulation) -> Vec<SimulatedPeer> {
    simulation.set_replication(5);
    start_ring(simulation, 20).await;
    let addresses = (0..256).map(|index| index << 24);
    let address = addresses.min_by_key(|it| list_voters(simulation, *it).len());
    let mut voters = list_voters(simulation, address.unwrap());
    voters.sort_by_key(|it| address.unwrap().wrapping_sub(it.peer_id().position()));
    join_all(voters.split_off(5).iter().map(SimulatedPeer::shut_down)).await;
    sleep(Duration::from_secs(5)).await;
    voters
}

#[test]
fn failures_that_are_20_s_apart_end_no_quorum_with_replication_5() {
    // In seed 17, membership takes over 20 s to confirm the first failure.
    for seed in [1, 2, 3, 4, 17] {
        run_simulation(seed, async |simulation| {
            for voter in &start_ring_with_five_voters(&simulation).await[..3] {
                voter.kill();
                sleep(Duration::from_secs(20)).await;
            }
            assert_majorities_online(&simulation);
        });
    }
}

/// Placement counts that holder, so no slice grows either.
#[test]
#[should_panic(expected = "5 holders have only 4 voters")]
fn known_issue_holder_beyond_its_target_range_is_no_fifth_voter() {
    run_simulation(23, async |simulation| {
        start_ring_with_five_voters(&simulation).await[0].kill();
        sleep(2 * SETTLING_DURATION).await;
        assert!(
            count_fewest_voters(&simulation) >= 5,
            "5 holders have only 4 voters"
        );
    });
}

#[test]
fn status_shows_the_missing_quorum_of_a_peer_without_neighbors() {
    run_simulation(42, async |simulation| {
        start_ring(&simulation, 5).await;
        let peers = simulation.get_peers();
        peers[1..].iter().for_each(SimulatedPeer::kill);
        for _ in 0..2 {
            sleep(SETTLING_DURATION).await;
            let missing_quorums = peers[0].peer().get_status().ranges_without_quorum;
            let length: u64 = missing_quorums.iter().map(|it| it.range.length()).sum();
            assert_eq!(length, AddressRange::FULL.length());
            assert_eq!(missing_quorums[0].missing_machines.len(), 4);
            peers[0].kill();
            peers[0].start().await;
        }
    });
}

#[test]
fn status_shows_the_missing_quorum_of_voters_with_failed_disks() {
    run_simulation(43, async |simulation| {
        start_ring(&simulation, 6).await;
        let peers = simulation.get_peers();
        (peers[3..].iter()).for_each(|peer| peer.disk().fail_syncs(0, u64::MAX));
        for _ in 0..6 {
            let records = simulation.create_records(10, 100);
            for peer in &peers[3..] {
                (peer
                    .peer()
                    .store()
                    .append_records(&records, lumen_store::Origin::Replica))
                .unwrap_err();
            }
            sleep(SETTLING_DURATION / 6).await;
        }
        assert!(
            !peers[0]
                .peer()
                .get_status()
                .ranges_without_quorum
                .is_empty()
        );
    });
}

#[test]
fn packet_loss_leaves_six_voters_and_then_nine() {
    for seed in iter_seeds() {
        run_simulation(seed, async |simulation| {
            start_ring(&simulation, 12).await;
            let peers = simulation.get_peers();
            let machines = peers[9..].iter().map(SimulatedPeer::machine);
            (simulation.network()).partition_machines(machines, Direction::Both);
            simulation
                .network()
                .set_packet_faults(lumen_sim::PacketFaults {
                    loss_probability: 0.25,
                    ..Default::default()
                });
            for _ in 0..300 {
                sleep(Duration::from_secs(1)).await;
                assert!(count_fewest_voters(&simulation) >= 6, "seed {seed}");
            }
            simulation.network().set_packet_faults(Default::default());
            simulation.network().heal_partitions();
            sleep(2 * SETTLING_DURATION).await;
            assert_settled(&simulation, 9);
        });
    }
}

#[test]
#[should_panic(expected = "most voters were public")]
fn known_issue_loss_of_half_of_the_public_peers_ends_a_quorum() {
    run_simulation(44, async |simulation| {
        for index in 0..60 {
            let machine = simulation.allocate_machine();
            if index >= 18 {
                (simulation.network()).set_host_kind(machine, HostKind::PortRestricted);
            }
            simulation.add_peer(machine).await;
        }
        sleep(2 * SETTLING_DURATION).await;
        let list_public_voters = |index: u32| {
            let mut voters = list_voters(&simulation, index << 24);
            voters.retain(SimulatedPeer::is_public);
            voters
        };
        let public_voters = (0..256).map(list_public_voters).max_by_key(Vec::len);
        // There are 18 public peers.
        (public_voters.unwrap().iter()).for_each(SimulatedPeer::kill);
        sleep(2 * SETTLING_DURATION).await;
        let peer = simulation.get_online_peers().remove(0);
        assert!(has_all_quorums(&peer).await, "most voters were public");
    });
}

#[test]
#[should_panic(expected = "3 of 6 voters are no quorum")]
fn known_issue_three_staying_machines_have_no_quorum() {
    run_simulation(45, async |simulation| {
        start_ring(&simulation, 8).await;
        let peers = simulation.get_peers();
        for laptop in &peers[3..] {
            laptop.shut_down().await;
            sleep(Duration::from_secs(10)).await;
        }
        assert!(
            has_all_quorums(&peers[0]).await,
            "3 of 6 voters are no quorum"
        );
    });
}

#[test]
#[should_panic(expected = "the restarted voters are discounted")]
fn known_issue_three_losses_beside_two_restarts_end_a_quorum() {
    run_simulation(46, async |simulation| {
        start_ring(&simulation, 9).await;
        let peers = simulation.get_peers();
        peers[4..].iter().for_each(SimulatedPeer::kill);
        join_all(peers[4..6].iter().map(SimulatedPeer::start)).await;
        sleep(SETTLING_DURATION).await;
        assert!(
            has_all_quorums(&peers[0]).await,
            "the restarted voters are discounted"
        );
    });
}

#[test]
#[should_panic(expected = "the successors were too slow")]
fn known_issue_shutdown_does_not_wait_for_slow_successors() {
    run_simulation(47, async |simulation| {
        let peers = simulation.add_peers(4).await;
        sleep(SETTLING_DURATION).await;
        peers[0]
            .save_records(&simulation.create_records(200, 10_000))
            .await;
        for _ in 0..2 {
            let successor = simulation.create_peer(simulation.allocate_machine());
            successor.configure(|config| config.limits.download_bytes_per_second = Some(10_000));
            successor.start().await;
        }
        sleep(Duration::from_secs(5)).await;
        join_all(peers[2..].iter().map(SimulatedPeer::shut_down)).await;
        assert!(
            has_all_quorums(&peers[0]).await,
            "the successors were too slow"
        );
    });
}

#[test]
fn two_of_seven_machines_can_be_lost_after_three_disks_have_stalled() {
    for stall_seconds in [25, 90] {
        run_simulation(41, async |simulation| {
            start_ring(&simulation, 7).await;
            let peers = simulation.get_peers();
            let set_disk_latency = |latency| {
                (peers[..3].iter()).for_each(|peer| peer.process().set_disk_latency(latency));
            };
            let stall_duration = Duration::from_secs(stall_seconds);
            set_disk_latency(stall_duration);
            let records = simulation.create_records(16, 100);
            tokio::join!(biased; peers[3].save_records(&records), sleep(stall_duration));
            set_disk_latency(Duration::from_millis(2));
            assert_eq!(count_fewest_voters(&simulation), 6, "{stall_duration:?}");
            sleep(Duration::from_secs(12)).await;
            peers[5..].iter().for_each(SimulatedPeer::kill);
            sleep(2 * SETTLING_DURATION).await;
            assert_exact_reads(&simulation, &peers[3], &records).await;
        });
    }
}

#[test]
fn one_machine_can_be_lost_right_after_the_recovery_from_a_mass_loss() {
    for seed in iter_seeds() {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(5);
            start_ring(&simulation, 20).await;
            let mut peers = simulation.get_peers();
            peers.sort_by_key(|peer| peer.peer_id().position());
            peers.drain(..13).for_each(|peer| peer.kill());
            sleep(Duration::from_secs(22)).await;
            peers[0].force_recovery().await;
            let voter_count = count_fewest_voters(&simulation);
            assert!(voter_count >= 4, "seed {seed}: {voter_count} voters");
            // The last peer before the gap was its only holder.
            peers.pop().unwrap().kill();
            sleep(SETTLING_DURATION).await;
            assert!(has_all_quorums(&peers[0]).await, "seed {seed}");
        });
    }
}

/// Starts 6 machines with room and one with a small quota, and shuts down 3 of the 6.
/// Returns a staying peer and the duration of the last shutdown.
async fn shut_down_beside_small_quota(simulation: &Simulation) -> (SimulatedPeer, Duration) {
    let peers = simulation.add_peers(6).await;
    (peers[0].save_records(&simulation.create_records(400, 10_000))).await;
    (simulation.add_configured_peers(1, |config| config.store.quota_bytes = 2_000_000)).await;
    sleep(SETTLING_DURATION).await;
    let mut shutdown_duration = Duration::ZERO;
    for peer in &peers[3..] {
        let started_at = Instant::now();
        peer.shut_down().await;
        shutdown_duration = started_at.elapsed();
        sleep(Duration::from_secs(10)).await;
    }
    (peers[0].clone(), shutdown_duration)
}

#[test]
fn shutdown_does_not_wait_for_a_successor_whose_quota_is_too_small() {
    run_simulation(48, async |simulation| {
        let (_, duration) = shut_down_beside_small_quota(&simulation).await;
        assert!(duration < Duration::from_secs(10), "{duration:?}");
    });
}

#[test]
#[should_panic(expected = "3 staying holders are no quorum")]
fn known_issue_fourth_staying_machine_with_a_small_quota_gives_no_quorum() {
    run_simulation(48, async |simulation| {
        let (peer, _) = shut_down_beside_small_quota(&simulation).await;
        sleep(SETTLING_DURATION).await;
        assert!(
            has_all_quorums(&peer).await,
            "3 staying holders are no quorum"
        );
    });
}

#[test]
#[should_panic(expected = "the retired machines have kept their votes")]
fn known_issue_machines_retired_without_leave_use_up_the_spare_votes() {
    run_simulation(49, async |simulation| {
        start_ring(&simulation, 6).await;
        let peers = simulation.get_peers();
        for peer in &peers[4..] {
            peer.shut_down().await;
            sleep(SETTLING_DURATION).await;
        }
        peers[3].kill();
        simulation
            .create_peer(simulation.allocate_machine())
            .start()
            .await;
        sleep(SETTLING_DURATION).await;
        assert!(
            has_all_quorums(&peers[0]).await,
            "the retired machines have kept their votes"
        );
    });
}

#[test]
fn second_shutdown_among_six_holders_leaves_a_spare_vote() {
    for seed in iter_seeds() {
        run_simulation(seed, async |simulation| {
            simulation.set_replication(6);
            start_ring(&simulation, 24).await;
            let addresses = (0..256).map(|index| index << 24);
            let address = addresses.min_by_key(|it| list_voters(&simulation, *it).len());
            let mut holders = simulation.get_peers();
            holders.retain(|peer| peer.peer().get_status().slice.contains(address.unwrap()));
            holders.sort_by_key(|peer| address.unwrap().wrapping_sub(peer.peer_id().position()));
            for peer in holders[4..].iter().rev() {
                peer.shut_down().await;
                sleep(Duration::from_secs(3)).await;
            }
            holders[3].kill();
            sleep(SETTLING_DURATION).await;
            assert!(has_all_quorums(&holders[0]).await, "seed {seed}");
        });
    }
}

#[test]
#[should_panic(expected = "the status lists no range without a quorum")]
fn known_issue_founder_that_restarts_alone_reports_no_missing_quorum() {
    run_simulation(51, async |simulation| {
        let peers = simulation.add_peers(2).await;
        sleep(SETTLING_DURATION).await;
        peers.iter().for_each(SimulatedPeer::kill);
        peers[0].start().await;
        sleep(SETTLING_DURATION / 2).await;
        let result = read_record(&peers[0], &simulation.create_records(1, 10)[0]).await;
        assert!(
            result == Err(ReadError::NotFound)
                || !peers[0]
                    .peer()
                    .get_status()
                    .ranges_without_quorum
                    .is_empty(),
            "the status lists no range without a quorum"
        );
    });
}
