//! Peers that return after a restart or a suspend.

use std::time::Duration;

use lumen_sim::scale::{MembershipPeer, wait_until_exact};
use lumen_sim::{Direction, Simulation, run_simulation};

use super::{DAY_US, create_ring, get_epoch, run_test, sleep_seconds};

#[test]
fn neighborhood_is_known_in_five_round_trips_with_half_the_contacts_gone() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 120).await;
        ring.peers[..60].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(700).await;
        for index in 0..10 {
            let peer = ring.restart_peer(index).await;
            let duration = peer.wait_until_known().await;
            assert!(duration < Duration::from_millis(450), "took {duration:?}");
            assert!(peer.network.get_connected_peers().len() >= 4);
            ring.wait_until_exact(Duration::from_secs(2)).await;
        }
    });
}

#[test]
fn new_record_supersedes_despite_an_earlier_clock_and_a_new_address() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 60).await;
        // The neighbors hold the old record as alive, as suspected, as a tombstone, and not at all.
        for (day_count, downtime_seconds) in [(1, 0), (2, 18), (3, 60), (4, 400)] {
            ring.peers[9].process.kill();
            sleep_seconds(downtime_seconds).await;
            let setup = &mut ring.peers[9].setup;
            setup.address = simulation.network().allocate_address();
            simulation
                .get_clock(setup.machine)
                .set_offset_us(-day_count * DAY_US);
            ring.restart_peer(9).await;
            ring.wait_until_exact(Duration::from_secs(3)).await;
        }
        assert!(ring.peers.iter().all(|peer| get_epoch(peer) == 0));
    });
}

#[test]
fn only_a_long_suspend_starts_an_epoch() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 30).await;
        let (peer, others) = ring.peers.split_last().unwrap();
        for (duration_seconds, expected_epoch) in [(5, 0), (16, 0), (25, 1), (600, 2)] {
            peer.process.suspend();
            sleep_seconds(duration_seconds).await;
            peer.process.resume();
            assert_eq!(get_epoch(peer), expected_epoch);
            ring.wait_until_exact(Duration::from_secs(3)).await;
            sleep_seconds(30).await;
        }
        assert!(others.iter().all(|peer| get_epoch(peer) == 0));
    });
}

#[test]
fn whole_network_restarts_without_its_founder() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 150).await;
        ring.peers.iter().for_each(|peer| peer.process.kill());
        sleep_seconds(60).await;
        ring.restart_peer(1).await;
        sleep_seconds(100).await;
        assert!(!ring.peers[1].membership.get_neighborhood().is_known);
        for index in 2..150 {
            ring.restart_peer(index).await;
        }
        ring.wait_until_exact(Duration::from_secs(30)).await;
    });
}

#[test]
fn stale_peers_that_first_see_only_each_other_find_the_ring() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 30).await;
        ring.peers[20..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(4000).await;
        let machines = ring.peers[20..].iter().map(|peer| peer.setup.machine);
        simulation
            .network()
            .partition_machines(machines, Direction::Both);
        for index in 20..30 {
            ring.restart_peer(index).await;
        }
        wait_until_exact(&ring.list_online_peers()[20..], Duration::from_secs(30)).await;
        sleep_seconds(60).await;
        simulation.network().heal_partitions();
        ring.wait_until_exact(Duration::from_secs(120)).await;
    });
}

#[test]
fn peer_that_has_reached_nobody_repairs_its_contacts_file() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 3).await;
        let machine = simulation.allocate_machine();
        simulation
            .network()
            .partition_machines([machine], Direction::Both);
        let disk = ring.add_peer(machine).await.setup.disk;
        sleep_seconds(1).await;
        for offset in 0..disk.read_files()["contacts.state"].len() {
            disk.flip_bits("contacts.state", offset as u64, 1);
        }
        sleep_seconds(60).await;
        ring.restart_peer(3).await;
        simulation.network().heal_partitions();
        ring.wait_until_exact(Duration::from_secs(10)).await;
    });
}

#[test]
fn ring_finds_a_returning_peer_whose_contacts_have_all_moved() {
    for seed in 1..=6 {
        run_simulation(seed, return_after_all_contacts_have_moved);
    }
}

async fn return_after_all_contacts_have_moved(simulation: Simulation) {
    let mut ring = create_ring(&simulation, 20).await;
    // A late joiner that announces its departure is neither a permanent contact nor a lost one.
    let peer = ring.add_peer(simulation.allocate_machine()).await;
    sleep_seconds(310).await;
    peer.membership.announce_departure().await;
    peer.process.kill();
    for other in ring.list_online_peers() {
        let address = simulation.network().allocate_address();
        other.process.change_address(address);
        sleep_seconds(20).await;
    }
    ring.wait_until_exact(Duration::from_secs(30)).await;
    // With few remaining peers, the wait for a probe approaches the period of the sweep.
    for other in &ring.peers[2..20] {
        other.membership.announce_departure().await;
        other.process.kill();
        sleep_seconds(5).await;
    }
    ring.restart_peer(20).await;
    ring.wait_until_exact(Duration::from_secs(125)).await;
}

#[test]
fn peer_restarts_at_a_new_address_soon_after_its_neighbors_have_moved() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 6).await;
        for other in &ring.peers[1..] {
            let address = simulation.network().allocate_address();
            other.process.change_address(address);
            sleep_seconds(30).await;
        }
        ring.peers[0].setup.address = simulation.network().allocate_address();
        ring.restart_peer(0).await;
        ring.wait_until_exact(Duration::from_secs(10)).await;
    });
}

#[test]
fn fallback_from_a_blocked_datagram_port_is_not_saturation() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 20).await;
        let machine = ring.peers[5].setup.machine;
        simulation.network().block_datagrams(machine);
        let peer = ring.restart_peer(5).await;
        let is_saturated = || peer.network.is_saturated();
        let result = simulation.try_wait_until(Duration::from_secs(30), is_saturated);
        assert_eq!(result.await, None);
        assert!(peer.membership.get_neighborhood().is_known);
    });
}

#[test]
fn firewalled_peer_dials_its_ticket_after_all_its_neighbors_have_left() {
    run_test(async |simulation| {
        let former_ring = create_ring(&simulation, 20).await;
        let mut ring = create_ring(&simulation, 6).await;
        (former_ring.peers.iter()).for_each(|peer| peer.process.kill());
        let setup = former_ring.peers[5].setup.clone();
        simulation.network().block_datagrams(setup.machine);
        let tickets = vec![ring.peers[0].membership.create_ticket()];
        let peer = MembershipPeer::start(&simulation, setup, tickets).await;
        let duration = peer.wait_until_known().await;
        assert!(duration < Duration::from_secs(5), "took {duration:?}");
        ring.peers.push(peer);
        ring.wait_until_exact(Duration::from_secs(10)).await;
    });
}

async fn depart_peers(peers: &[MembershipPeer]) {
    for peer in peers {
        peer.membership.announce_departure().await;
        peer.process.kill();
    }
}

#[test]
fn two_peers_form_a_ring_after_departures_and_a_crash() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 7).await;
        depart_peers(&ring.peers[2..]).await;
        sleep_seconds(5).await;
        ring.peers.iter().for_each(|peer| peer.process.kill());
        for index in 0..2 {
            ring.restart_peer(index).await;
        }
        ring.wait_until_exact(Duration::from_secs(30)).await;
    });
}

/// Under overload, a seed's small response arrives while its view does not.
#[test]
fn response_of_a_ring_prevents_a_claim_although_its_view_is_lost() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        depart_peers(&ring.peers[10..]).await;
        let peers = [ring.restart_peer(10).await, ring.restart_peer(11).await];
        tokio::time::sleep(Duration::from_millis(100)).await;
        let machines = peers.iter().map(|peer| peer.setup.machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        sleep_seconds(9).await;
        assert!(!(peers.iter()).any(|peer| peer.membership.get_neighborhood().is_known));
        simulation.network().heal_partitions();
        ring.wait_until_exact(Duration::from_secs(5)).await;
    });
}
