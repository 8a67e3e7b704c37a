//! Joins, changes and failures reach the neighborhood in time.

use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, RING_LENGTH, Slice};
use lumen_sim::Direction;
use lumen_sim::PacketFaults;
use lumen_sim::scale::MembershipRing;

use super::{REPLICATION, create_ring, get_epoch, run_test, sleep_seconds};

#[test]
fn join_and_departure_are_known_within_two_seconds() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 100).await;
        let peer = ring.add_peer(simulation.allocate_machine()).await;
        ring.wait_until_exact(Duration::from_secs(2)).await;
        peer.membership.announce_departure().await;
        peer.process.kill();
        ring.wait_until_exact(Duration::from_secs(2)).await;
        assert!(ring.peers.iter().all(|peer| get_epoch(peer) == 0));
    });
}

#[test]
fn failure_is_known_within_thirty_seconds() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 100).await;
        ring.peers[7].process.kill();
        ring.wait_until_exact(Duration::from_secs(30)).await;
        for peer in ring.list_online_peers() {
            assert_eq!(get_epoch(peer), 0);
        }
    });
}

#[test]
fn ring_closes_a_gap_wider_than_a_known_range() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 150).await;
        let gap = AddressRange::new(0, RING_LENGTH / 3);
        let failed = ring
            .peers
            .iter()
            .filter(|peer| gap.contains(peer.peer_id().position()));
        failed.for_each(|peer| peer.process.kill());
        ring.wait_until_exact(Duration::from_secs(90)).await;
    });
}

#[test]
fn slice_over_the_whole_ring_is_known_everywhere() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 120).await;
        let peer = &ring.peers[3];
        peer.stop_slice_updates();
        let slice = Slice::with_state(AddressRange::FULL, ChunkState::Partial);
        peer.membership.advertise_slice(slice, RING_LENGTH);
        sleep_seconds(3).await;
        ring.wait_until_exact(Duration::ZERO).await;
        assert_eq!(peer.membership.get_neighborhood().neighbors.len(), 119);
        ring.peers[10..14]
            .iter()
            .for_each(|peer| peer.process.kill());
        ring.wait_until_exact(Duration::from_secs(35)).await;
        peer.membership.advertise_slice(Slice::default(), 0);
        ring.wait_until_exact(Duration::from_secs(3)).await;
    });
}

#[test]
fn known_range_counts_machines_instead_of_peers() {
    run_test(async |simulation| {
        let mut ring = MembershipRing::new(&simulation, REPLICATION);
        for index in 0..80 {
            ring.add_peer(index % 4).await;
        }
        ring.wait_until_exact(Duration::from_secs(20)).await;
        for peer in &ring.peers {
            assert_eq!(peer.membership.get_neighborhood().neighbors.len(), 79);
        }
    });
}

#[test]
fn packet_loss_removes_no_peer() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 20).await;
        simulation.network().set_packet_faults(PacketFaults {
            loss_probability: 0.15,
            duplication_probability: 0.05,
            jitter: Duration::from_millis(200),
        });
        for _ in 0..600 {
            sleep_seconds(1).await;
            for peer in &ring.peers {
                let neighborhood = peer.membership.get_neighborhood();
                assert_eq!((neighborhood.epoch, neighborhood.neighbors.len()), (0, 19));
            }
        }
    });
}

#[test]
fn address_change_reaches_the_neighbors() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 30).await;
        let address = simulation.network().allocate_address();
        ring.peers[5].process.change_address(address);
        sleep_seconds(3).await;
        assert_eq!(
            ring.peers[5]
                .membership
                .get_own_record()
                .address
                .socket_addresses,
            [address]
        );
        ring.wait_until_exact(Duration::from_secs(20)).await;
    });
}

#[test]
fn changed_slice_reaches_every_view_with_few_duplicates() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 100).await;
        let count_datagrams = || simulation.network().get_message_counts()[0].datagram_count;
        sleep_seconds(120).await;
        let initial_count = count_datagrams();
        sleep_seconds(60).await;
        let (middle_count, mut view_count) = (count_datagrams(), 0);
        for peer in &ring.peers[..30] {
            let slice = peer.membership.get_own_record().slice.clone();
            peer.membership.advertise_slice(slice, 1);
            sleep_seconds(2).await;
            ring.wait_until_exact(Duration::ZERO).await;
            view_count += peer.membership.get_neighborhood().neighbors.len();
        }
        let added_count = count_datagrams() - middle_count - (middle_count - initial_count);
        let copy_count = added_count as f64 / view_count as f64;
        assert!(copy_count < 2.7, "{copy_count} datagrams per view");
    });
}

#[test]
fn short_outage_of_the_own_link_causes_no_suspicion() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 60).await;
        let list_versions = || {
            Vec::from_iter((ring.peers.iter()).map(|peer| peer.membership.get_own_record().version))
        };
        let expected_versions = list_versions();
        for peer in &ring.peers[..10] {
            (simulation.network()).partition_machines([peer.setup.machine], Direction::Both);
            sleep_seconds(6).await;
            simulation.network().heal_partitions();
            sleep_seconds(11).await;
        }
        assert_eq!(list_versions(), expected_versions);
    });
}

#[test]
fn changed_slice_costs_few_datagrams_in_a_new_ring() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 100).await;
        simulation.network().take_packet_kinds();
        let mut view_count = 0;
        for peer in &ring.peers[..20] {
            sleep_seconds(2).await;
            let slice = peer.membership.get_own_record().slice.clone();
            peer.membership.advertise_slice(slice, 1);
            sleep_seconds(2).await;
            ring.wait_until_exact(Duration::ZERO).await;
            view_count += peer.membership.get_neighborhood().neighbors.len() as u64;
        }
        let kinds = simulation.network().take_packet_kinds();
        let [comparison_count, push_count] = ["membership#2", "membership#3"]
            .map(|kind| kinds.get(kind).into_iter().flatten().sum::<u64>());
        let copy_count = (comparison_count + push_count) as f64 / view_count as f64;
        assert!(copy_count < 1.7, "{copy_count} datagrams per view");
    });
}
