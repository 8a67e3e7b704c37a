//! Joins, heals and failure detection on machines with a limited datagram rate.

use std::time::Duration;

use futures::future::join_all;
use lumen_peer::membership::Freshness;
use lumen_sim::scale::{MembershipPeer, MembershipRing, PeerSetup};
use lumen_sim::{Direction, Simulation};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::{create_ring, get_epoch, run_test, sleep_seconds};

/// Sent plus received, on a one-core machine.
const MACHINE_DATAGRAMS_PER_SECOND: f64 = 3000.0;
/// The share of one of 40 peers on such a machine.
const PEER_DATAGRAMS_PER_SECOND: f64 = MACHINE_DATAGRAMS_PER_SECOND / 40.0;

fn limit_peers(simulation: &Simulation, ring: &MembershipRing) {
    for peer in &ring.peers {
        (simulation.network()).set_machine_capacity(peer.setup.machine, PEER_DATAGRAMS_PER_SECOND);
    }
}

#[test]
fn one_ticket_contact_serves_100_joins_per_second() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 1).await;
        let (network, contact) = (simulation.network(), ring.peers[0].setup.machine);
        network.set_machine_capacity(contact, MACHINE_DATAGRAMS_PER_SECOND / 3.0);
        let mut join_peers = async || {
            let (earlier_count, _) = network.get_machine_load(contact);
            ring.add_peers(150, Duration::from_millis(1500)).await;
            let durations = join_all(ring.peers.iter().map(|peer| peer.wait_until_known())).await;
            assert!(durations.into_iter().max() < Some(Duration::from_secs(3)));
            let datagram_count = network.get_machine_load(contact).0 - earlier_count;
            ring.wait_until_exact(Duration::from_secs(30)).await;
            datagram_count / 150
        };
        // At first the contact is a neighbor of every peer.
        join_peers().await;
        // This includes the contact's own links, and the views of the peers that join next to it.
        let datagrams_per_join = join_peers().await;
        assert!(datagrams_per_join < 10, "{datagrams_per_join}");
        assert_eq!(network.get_handshake_count(), 0);
    });
}

#[test]
fn ticket_contact_with_an_upload_limit_admits_every_waiting_peer() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 12).await;
        ring.peers[0].setup.network_options.upload_bytes_per_second = Some(20_000);
        ring.restart_peer(0).await;
        sleep_seconds(20).await;
        ring.add_peers(150, Duration::from_secs(5)).await;
        let durations = join_all(ring.peers.iter().map(|peer| peer.wait_until_known())).await;
        let max_duration = durations.into_iter().max().unwrap();
        assert!(max_duration < Duration::from_secs(35), "{max_duration:?}");
        ring.wait_until_exact(Duration::from_secs(60)).await;
    });
}

#[test]
fn new_peer_keeps_the_contacts_of_a_referral_and_claims_no_gap() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 100).await;
        let (network, founder) = (simulation.network(), ring.peers[0].clone());
        let known_range = founder.membership.get_neighborhood().known_range;
        let key = std::iter::repeat_with(|| simulation.create_key())
            .find(|key| !known_range.contains(key.peer_id().position()))
            .unwrap();
        let setup = PeerSetup {
            key,
            machine: simulation.allocate_machine(),
            address: network.allocate_address(),
            disk: simulation.create_disk(),
            ..founder.setup.clone()
        };
        // The first search fails, and the second reaches only the founder.
        network.partition_machines([setup.machine], Direction::Both);
        let peer =
            MembershipPeer::start(&simulation, setup, Vec::from_iter(ring.ticket.clone())).await;
        sleep_seconds(4).await;
        network.heal_partitions();
        network.partition_machines([peer.setup.machine, founder.setup.machine], Direction::Both);
        sleep_seconds(9).await;
        founder.process.kill();
        sleep_seconds(10).await;
        assert!(!peer.membership.get_neighborhood().is_known);
        network.heal_partitions();
        ring.peers.push(peer);
        ring.wait_until_exact(Duration::from_secs(40)).await;
    });
}

#[test]
fn partition_heals_within_the_datagram_limit() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 120).await;
        limit_peers(&simulation, &ring);
        let machines = ring.peers.iter().map(|peer| peer.setup.machine);
        let network = simulation.network();
        // The short partition ends while the tombstones still need refutations.
        for partition_seconds in [25, 90] {
            network.partition_machines(machines.clone().take(60), Direction::Both);
            sleep_seconds(partition_seconds).await;
            network.heal_partitions();
            ring.wait_until_exact(Duration::from_secs(60)).await;
            sleep_seconds(60).await;
            for machine in machines.clone() {
                assert!(network.get_machine_load(machine).1 < Duration::from_millis(250));
            }
        }
    });
}

#[test]
fn saturation_removes_no_neighbor() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 80).await;
        limit_peers(&simulation, &ring);
        let end = Instant::now() + Duration::from_secs(60);
        let lookups = ring.peers.iter().cycle().take(80 * 30).map(async |peer| {
            while Instant::now() < end {
                let address = simulation.with_rng(|rng| rng.random());
                let _ = peer
                    .membership
                    .find_holders(address, Freshness::Fresh)
                    .await;
                sleep(Duration::from_millis(10)).await;
            }
        });
        let checks = async {
            let mut max_delay = Duration::ZERO;
            let count_neighbors = || {
                Vec::from_iter(
                    ring.peers
                        .iter()
                        .map(|peer| peer.membership.get_neighborhood().neighbors.len()),
                )
            };
            let expected_counts = count_neighbors();
            for _ in 0..100 {
                sleep_seconds(1).await;
                assert_eq!(count_neighbors(), expected_counts);
                let machine = ring.peers[0].setup.machine;
                max_delay = max_delay.max(simulation.network().get_machine_load(machine).1);
            }
            assert!(max_delay > Duration::from_millis(500), "{max_delay:?}");
        };
        tokio::join!(join_all(lookups), checks);
        assert!(ring.peers.iter().all(|peer| get_epoch(peer) == 0));
    });
}
