//! Partitions and ring merges.

use std::time::Duration;

use lumen_sim::Direction;
use lumen_sim::scale::{MembershipPeer, MembershipRing, wait_until_exact};

use super::{REPLICATION, create_ring, get_epoch, run_test, sleep_seconds};

const MERGE_TIMEOUT: Duration = Duration::from_secs(120);

/// Separates the last `minority_count` of `peer_count` peers for `duration_seconds`.
fn check_partition(
    peer_count: usize,
    minority_count: usize,
    direction: Direction,
    duration_seconds: u64,
) {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, peer_count).await;
        let peers = ring.list_online_peers();
        let (majority, minority) = peers.split_at(peer_count - minority_count);
        let machines = minority.iter().map(|peer| peer.setup.machine);
        simulation.network().partition_machines(machines, direction);
        sleep_seconds(60).await;
        wait_until_exact(majority, MERGE_TIMEOUT).await;
        wait_until_exact(minority, MERGE_TIMEOUT).await;
        sleep_seconds(duration_seconds).await;
        simulation.network().heal_partitions();
        ring.wait_until_exact(MERGE_TIMEOUT).await;
    });
}

#[test]
fn rings_merge_after_an_even_partition() {
    check_partition(140, 70, Direction::Both, 60);
}

#[test]
fn rings_merge_after_an_uneven_one_way_partition() {
    check_partition(140, 12, Direction::Outgoing, 60);
}

#[test]
fn rings_merge_after_a_partition_longer_than_every_timeout() {
    check_partition(24, 10, Direction::Incoming, 2 * 3600);
}

#[test]
fn known_ranges_grow_only_after_the_first_minute_of_a_partition() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 140).await;
        let peers = &ring.list_online_peers()[..70];
        let sum_lengths = || {
            let ranges = (peers.iter()).map(|peer| peer.membership.get_neighborhood().known_range);
            ranges.map(|range| range.length()).sum::<u64>() as f64
        };
        let initial_length = sum_lengths();
        let machines = peers.iter().map(|peer| peer.setup.machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep_seconds(60).await;
        let growth_factor = sum_lengths() / initial_length;
        assert!(growth_factor < 1.25, "{growth_factor}");
        sleep_seconds(100).await;
        wait_until_exact(peers, Duration::ZERO).await;
    });
}

/// Each side has one machine less than the 2 x `REPLICATION` that usually end a known range.
#[test]
fn partition_of_few_machines_keeps_the_views_small() {
    run_test(async |simulation| {
        let machines = [(); 4 * REPLICATION as usize].map(|()| simulation.allocate_machine());
        let mut ring = MembershipRing::new(&simulation, REPLICATION);
        for index in 0..200 {
            ring.add_peer(machines[index % machines.len()]).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        ring.wait_until_exact(MERGE_TIMEOUT).await;
        let cut_machines = &machines[..machines.len() / 2];
        (simulation.network()).partition_machines(cut_machines.iter().copied(), Direction::Both);
        sleep_seconds(60).await;
        let mut peers = ring.list_online_peers();
        peers.retain(|peer| cut_machines.contains(&peer.setup.machine));
        wait_until_exact(&peers, MERGE_TIMEOUT).await;
        let view_sizes = (peers.iter()).map(|it| it.membership.get_neighborhood().neighbors.len());
        let mean_size = view_sizes.sum::<usize>() / peers.len();
        assert!(mean_size < 80, "a view has {mean_size} of 100 peers");
    });
}

#[test]
fn isolated_peer_starts_an_epoch_and_its_neighbors_do_not() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 60).await;
        let (isolated, others) = ring.peers.split_last().unwrap();
        simulation
            .network()
            .partition_machines([isolated.setup.machine], Direction::Both);
        sleep_seconds(50).await;
        assert!(!isolated.membership.get_neighborhood().is_known);
        assert_eq!(isolated.membership.create_ticket().contacts.len(), 4);
        sleep_seconds(400).await;
        simulation.network().heal_partitions();
        ring.wait_until_exact(Duration::from_secs(45)).await;
        assert_eq!(get_epoch(isolated), 1);
        assert!(others.iter().all(|peer| get_epoch(peer) == 0));
    });
}

#[test]
fn one_ticket_merges_two_rings_that_never_met() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 70).await;
        let other_ring = create_ring(&simulation, 70).await;
        ring.peers[9].process.kill();
        let tickets = vec![other_ring.peers[0].membership.create_ticket()];
        ring.peers[9] =
            MembershipPeer::start(&simulation, ring.peers[9].setup.clone(), tickets).await;
        ring.peers.extend(other_ring.peers);
        ring.wait_until_exact(MERGE_TIMEOUT).await;
    });
}

#[test]
fn repeated_short_partitions_start_no_epoch() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 16).await;
        for _ in 0..3 {
            let machines = ring.peers[8..].iter().map(|peer| peer.setup.machine);
            simulation
                .network()
                .partition_machines(machines, Direction::Both);
            sleep_seconds(120).await;
            simulation.network().heal_partitions();
            ring.wait_until_exact(MERGE_TIMEOUT).await;
        }
        assert!(ring.peers.iter().all(|peer| get_epoch(peer) == 0));
    });
}

#[test]
fn ticket_merges_the_former_ring_although_the_new_ring_answers_first() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 3).await;
        let other_ring = create_ring(&simulation, 6).await;
        ring.peers[2].membership.announce_departure().await;
        ring.peers[2].process.kill();
        sleep_seconds(1).await;
        let former_neighbors = ring.peers[..2].to_vec();
        (former_neighbors.iter()).for_each(|peer| peer.process.suspend());
        let tickets = vec![other_ring.peers[0].membership.create_ticket()];
        ring.peers[2] =
            MembershipPeer::start(&simulation, ring.peers[2].setup.clone(), tickets).await;
        ring.peers[2].wait_until_known().await;
        (former_neighbors.iter()).for_each(|peer| peer.process.resume());
        ring.peers.extend(other_ring.peers);
        // The timeout ends before the next periodic probe of a former neighbor.
        ring.wait_until_exact(Duration::from_secs(2)).await;
    });
}

#[test]
fn rings_merge_after_many_joins_on_one_side() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 15).await;
        let machines = ring.peers[10..].iter().map(|peer| peer.setup.machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep_seconds(60).await;
        let other_side = ring.peers.split_off(10);
        ring.add_peers(120, Duration::from_secs(30)).await;
        ring.wait_until_exact(MERGE_TIMEOUT).await;

        simulation.network().heal_partitions();
        ring.peers.extend(other_side);
        ring.wait_until_exact(Duration::from_mins(3)).await;
    });
}

#[test]
fn peers_that_return_under_other_machine_ids_are_listed() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        ring.peers[3..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(60).await;
        for index in 3..12 {
            let setup = &mut ring.peers[index].setup;
            setup.machine = simulation.allocate_machine();
            setup.address = simulation.network().allocate_address();
            ring.restart_peer(index).await;
        }
        ring.wait_until_exact(MERGE_TIMEOUT).await;
    });
}
