//! Partitions, their suspicion, and ring merges.

use std::time::Duration;

use lumen_sim::Direction;
use lumen_sim::scale::{MembershipPeer, wait_until_exact};

use super::{
    create_ring, get_epoch, get_merge_count, is_partition_suspected, run_test, sleep_seconds,
};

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
        assert!(minority.iter().all(|peer| is_partition_suspected(peer)));
        wait_until_exact(majority, MERGE_TIMEOUT).await;
        wait_until_exact(minority, MERGE_TIMEOUT).await;
        sleep_seconds(duration_seconds).await;
        let merge_counts: Vec<_> = minority.iter().map(|peer| get_merge_count(peer)).collect();
        simulation.network().heal_partitions();
        ring.wait_until_exact(MERGE_TIMEOUT).await;
        assert!(
            minority
                .iter()
                .zip(merge_counts)
                .all(|(peer, count)| get_merge_count(peer) > count)
        );
        assert!(!ring.peers.iter().any(is_partition_suspected));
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
fn suspicion_survives_a_restart_and_ends_after_an_hour() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        ring.peers[7..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(60).await;
        ring.restart_peer(2).await.wait_until_known().await;
        sleep_seconds(3000).await;
        ring.restart_peer(2).await.wait_until_known().await;
        assert!(ring.peers[..7].iter().all(is_partition_suspected));
        sleep_seconds(700).await;
        assert!(!ring.peers[..7].iter().any(is_partition_suspected));
    });
}

#[test]
fn loss_of_half_of_the_machines_stays_suspected_until_it_is_dismissed() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        ring.peers[6..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(2 * 3600).await;
        ring.restart_peer(2).await.wait_until_known().await;
        assert!(ring.peers[..6].iter().all(is_partition_suspected));
        ring.peers[2].membership.dismiss_suspicion().await;
        assert!(!is_partition_suspected(&ring.peers[2]));
        ring.restart_peer(2).await.wait_until_known().await;
        assert!(!is_partition_suspected(&ring.peers[2]));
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
        assert_eq!(
            (get_epoch(isolated), is_partition_suspected(isolated)),
            (1, false)
        );
        assert!(
            others
                .iter()
                .all(|peer| (get_epoch(peer), get_merge_count(peer)) == (0, 0))
        );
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
fn repeated_short_partitions_are_merges_and_start_no_epoch() {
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
        assert!(
            ring.peers
                .iter()
                .all(|peer| (get_epoch(peer), get_merge_count(peer)) == (0, 3))
        );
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
fn suspicion_outlasts_a_contact_sweep_if_only_new_peers_appear_on_the_lost_machines() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        ring.peers[6..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(60).await;
        for index in 6..12 {
            ring.add_peer(ring.peers[index].setup.machine).await;
        }
        ring.wait_until_exact(Duration::from_secs(10)).await;
        tokio::time::sleep(MERGE_TIMEOUT).await;
        assert!(ring.peers[..6].iter().all(is_partition_suspected));
        sleep_seconds(40).await;
        assert!(!ring.peers[..6].iter().any(is_partition_suspected));
    });
}

#[test]
fn suspicion_outlasts_joins_on_the_own_side_and_ends_with_the_heal() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 15).await;
        let machines = ring.peers[10..].iter().map(|peer| peer.setup.machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep_seconds(60).await;
        let other_side = ring.peers.split_off(10);
        ring.add_peers(120, Duration::from_secs(30)).await;
        ring.wait_until_exact(MERGE_TIMEOUT).await;
        assert!(ring.peers[..10].iter().all(is_partition_suspected));

        simulation.network().heal_partitions();
        ring.peers.extend(other_side);
        let is_resolved = || !ring.peers.iter().any(is_partition_suspected);
        (simulation.wait_until("no suspicion", Duration::from_mins(3), is_resolved)).await;
    });
}

#[test]
fn peers_that_return_under_other_machine_ids_are_not_missing() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        ring.peers[3..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(60).await;
        assert!(ring.peers[..3].iter().all(is_partition_suspected));
        for index in 3..12 {
            let setup = &mut ring.peers[index].setup;
            setup.machine = simulation.allocate_machine();
            setup.address = simulation.network().allocate_address();
            ring.restart_peer(index).await;
        }
        ring.wait_until_exact(MERGE_TIMEOUT).await;
        assert!(!ring.peers.iter().any(is_partition_suspected));
    });
}
