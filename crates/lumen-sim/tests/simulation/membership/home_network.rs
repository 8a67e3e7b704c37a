//! Membership among peers that are mostly behind NAT.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_sim::scale::{MembershipPeer, MembershipRing, ReturnOptions, measure_returns};
use lumen_sim::{Direction, HostKind, Simulation};

use super::{REPLICATION, create_ring, get_epoch, run_test, sleep_seconds};

async fn create_home_ring(simulation: &Simulation, peer_count: usize) -> MembershipRing {
    let mut ring = MembershipRing::new(simulation, REPLICATION);
    ring.is_home_network = true;
    ring.add_peers(peer_count, Duration::from_secs(10)).await;
    sleep_seconds(60).await;
    ring.wait_until_exact(Duration::from_secs(20)).await;
    ring
}

fn is_public(peer: &MembershipPeer) -> bool {
    peer.membership.get_own_record().address.is_public
}

fn kill_half_of_public_peers(ring: &MembershipRing) -> Vec<lumen_core::PeerId> {
    let public = ring.peers.iter().filter(|peer| is_public(peer));
    Vec::from_iter(public.step_by(2).map(|peer| {
        peer.process.kill();
        peer.peer_id()
    }))
}

/// The mean bytes per second that the online peers send in 5 minutes: public ones, and the others.
async fn measure_idle_rates(ring: &MembershipRing) -> [u64; 2] {
    let sum_bytes = |expects_public| {
        let mut peers = ring.list_online_peers();
        peers.retain(|peer| is_public(peer) == expects_public);
        let traffic = peers
            .iter()
            .map(|peer| peer.network.transport().get_traffic());
        traffic.map(|traffic| traffic.bytes_sent).sum::<u64>() / peers.len() as u64
    };
    let before = [true, false].map(sum_bytes);
    sleep_seconds(300).await;
    let after = [true, false].map(sum_bytes);
    [0, 1].map(|index| (after[index] - before[index]) / 300)
}

#[test]
fn peers_rejoin_without_a_ticket_after_nearly_all_others_were_replaced() {
    run_test(async |simulation| {
        let options = ReturnOptions {
            peers: 150,
            returns: 20,
            survival_divisor: 5,
            dead_percent: 0,
            replication: REPLICATION,
            seed: 1,
        };
        for times in measure_returns(&simulation, &options).await {
            let max_ms = if times.kind == HostKind::NoUdp {
                1400
            } else {
                700
            };
            assert!(times.connected < Duration::from_millis(max_ms), "{times:?}");
        }
    });
}

#[test]
fn offline_peers_in_referrals_cost_a_return_no_timeout_each() {
    run_test(async |simulation| {
        let options = ReturnOptions {
            peers: 200,
            returns: 10,
            survival_divisor: 10,
            dead_percent: 60,
            replication: REPLICATION,
            seed: 1,
        };
        let times = measure_returns(&simulation, &options).await;
        let max_time = times.iter().map(|times| times.known).max().unwrap();
        assert!(max_time < Duration::from_millis(1400), "{times:?}");
    });
}

#[test]
fn idle_traffic_is_within_its_limits_and_hardly_grows_with_dead_peers() {
    run_test(async |simulation| {
        let ring = create_home_ring(&simulation, 80).await;
        let before = measure_idle_rates(&ring).await;
        (ring.peers.iter().skip(1).step_by(9)).for_each(|peer| peer.process.kill());
        sleep_seconds(120).await;
        let after = measure_idle_rates(&ring).await;
        assert!(after[0] < 5000 && after[1] < 1000, "{after:?}");
        assert!(
            after[1] < before[1] * 11 / 10,
            "{before:?} became {after:?}"
        );
    });
}

#[test]
fn new_introducers_are_known_within_ten_seconds_after_half_of_the_public_peers_die() {
    run_test(async |simulation| {
        let ring = create_home_ring(&simulation, 100).await;
        let dead_ids = kill_half_of_public_peers(&ring);
        let has_only_live_routes = |peer: &&MembershipPeer| {
            (peer.membership.get_neighborhood().neighbors.iter()).all(|neighbor| {
                let mut introducers = neighbor.address.introducers.iter();
                neighbor.address.is_public
                    || introducers.any(|introducer| !dead_ids.contains(&introducer.peer_id))
            })
        };
        let is_repaired = || ring.list_online_peers().iter().all(has_only_live_routes);
        simulation
            .wait_until(
                "every neighbor has a live route",
                Duration::from_secs(10),
                is_repaired,
            )
            .await;
        ring.wait_until_exact(Duration::from_secs(40)).await;
        assert!(
            ring.list_online_peers()
                .iter()
                .all(|peer| get_epoch(peer) == 0)
        );
    });
}

#[test]
fn new_introducers_are_announced_although_every_link_has_lost_its_own() {
    lumen_sim::run_simulation(20, async |simulation| {
        let ring = create_home_ring(&simulation, 100).await;
        let dead_ids = kill_half_of_public_peers(&ring);
        sleep_seconds(10).await;
        let mut stale_view_counts = BTreeMap::<_, usize>::new();
        for peer in ring.list_online_peers() {
            for neighbor in &peer.membership.get_neighborhood().neighbors {
                let mut introducers = neighbor.address.introducers.iter();
                if !neighbor.address.is_public
                    && introducers.all(|it| dead_ids.contains(&it.peer_id))
                {
                    *stale_view_counts.entry(neighbor.peer_id()).or_default() += 1;
                }
            }
        }
        assert!(
            stale_view_counts.values().all(|count| *count < 10),
            "{stale_view_counts:?}"
        );
    });
}

#[test]
fn peer_that_wakes_on_another_network_is_known_within_two_seconds() {
    run_test(async |simulation| {
        let ring = create_home_ring(&simulation, 60).await;
        for (peer, suspend_seconds) in ring.peers[1..].iter().zip([2, 15, 60].repeat(7)) {
            peer.process.suspend();
            sleep_seconds(suspend_seconds).await;
            peer.process
                .change_address(simulation.network().allocate_address());
            peer.process.resume();
            let previous = peer.membership.get_own_record();
            let kind = simulation.network().get_host_kind(peer.setup.machine);
            let has_new_record = || {
                let address = &peer.membership.get_own_record().address;
                // Nobody observes the address of a peer without UDP.
                (kind == HostKind::NoUdp
                    || address.socket_addresses != previous.address.socket_addresses)
                    && (address.is_public || !address.introducers.is_empty())
            };
            let timeout = Duration::from_secs(2);
            let elapsed = simulation.try_wait_until(timeout, has_new_record).await;
            ring.wait_until_exact(timeout - elapsed.expect("the peer has a new record"))
                .await;
            sleep_seconds(10).await;
        }
    });
}

#[test]
fn ticket_of_a_peer_behind_nat_lists_the_public_peers_with_the_longest_uptimes() {
    run_test(async |simulation| {
        let mut ring = create_home_ring(&simulation, 18).await;
        sleep_seconds(600).await;
        // A restart at the same address keeps the uptime.
        ring.peers[0].membership.announce_departure().await;
        ring.restart_peer(0).await;
        ring.add_peers(10, Duration::from_secs(1)).await;
        sleep_seconds(10).await;
        let peer = ring.peers.iter().rfind(|peer| !is_public(peer)).unwrap();
        let ticket = peer.membership.create_ticket();
        let mut listed_ids = Vec::from_iter(ticket.contacts.iter().map(|contact| contact.peer_id));
        let oldest = ring.peers[..18].iter().filter(|peer| is_public(peer));
        let mut expected_ids = Vec::from_iter(oldest.map(MembershipPeer::peer_id));
        listed_ids.sort();
        expected_ids.sort();
        assert_eq!(listed_ids, expected_ids);
        assert!(ticket.to_string().len() < 300);
    });
}

#[test]
fn ticket_of_a_peer_that_has_not_joined_keeps_its_public_contact() {
    run_test(async |simulation| {
        let mut ring = create_home_ring(&simulation, 2).await;
        let founder = ring.peers[0].clone();
        ring.ticket = Some(founder.membership.create_ticket());
        founder.process.suspend();
        for _ in 0..8 {
            let peer = ring.add_peer(simulation.allocate_machine()).await;
            sleep_seconds(3).await;
            let mut ticket = peer.membership.create_ticket();
            let mut contacts = ticket.contacts.iter();
            assert!(contacts.any(|contact| contact.peer_id == founder.peer_id()));
            // The next peer also learns routes to all the others that wait.
            let waiting = ring.peers[2..].iter();
            (ticket.contacts)
                .extend(waiting.map(|peer| peer.network.transport().get_local_address()));
            ticket
                .contacts
                .sort_by_key(|contact| contact.peer_id != founder.peer_id());
            ring.ticket = Some(ticket);
        }
    });
}

#[test]
fn move_to_a_link_with_a_long_round_trip_is_no_overload() {
    run_test(async |simulation| {
        let ring = create_home_ring(&simulation, 20).await;
        let peer = ring.peers.iter().find(|peer| is_public(peer)).unwrap();
        let profile = lumen_sim::LinkProfile {
            latency: Duration::from_millis(550),
            ..Default::default()
        };
        simulation
            .network()
            .set_link_profile(peer.setup.machine, profile);
        peer.process
            .change_address(simulation.network().allocate_address());
        sleep_seconds(120).await;
        let delay = peer.network.get_queuing_delay();
        assert!(
            delay < Duration::from_millis(750),
            "the queuing delay is {delay:?}"
        );
    });
}

fn count_datagrams(simulation: &Simulation) -> u64 {
    let classes = simulation.network().get_message_counts();
    classes.iter().map(|counts| counts.datagram_count).sum()
}

#[test]
fn partition_and_heal_stay_within_the_datagram_budget() {
    run_test(async |simulation| {
        let mut ring = MembershipRing::new(&simulation, 12);
        ring.is_home_network = true;
        ring.add_peers(120, Duration::from_secs(10)).await;
        sleep_seconds(60).await;
        let machines = ring.peers.iter().step_by(2).map(|peer| peer.setup.machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        let mut rates = Vec::new();
        for window_index in 0..8 {
            if window_index == 6 {
                simulation.network().heal_partitions();
            }
            let initial_count = count_datagrams(&simulation);
            sleep_seconds(10).await;
            rates.push((count_datagrams(&simulation) - initial_count) / 1200);
        }
        ring.wait_until_exact(Duration::ZERO).await;
        assert!(rates.iter().all(|rate| *rate < 26), "{rates:?}");
    });
}

#[test]
fn restart_of_all_peers_asks_few_peers_beyond_the_former_neighbors() {
    run_test(async |simulation| {
        let mut ring = MembershipRing::new(&simulation, REPLICATION);
        ring.add_peers(200, Duration::from_secs(10)).await;
        sleep_seconds(40).await;
        ring.peers.iter().for_each(|peer| peer.process.kill());
        simulation.network().take_packet_kinds();
        for index in 0..200 {
            ring.restart_peer(index).await;
        }
        ring.wait_until_exact(Duration::from_secs(30)).await;
        let [nearest_count, ..] = simulation.network().take_packet_kinds()["membership#8"];
        assert!(nearest_count / 200 < 100, "{nearest_count} requests");
    });
}

#[test]
fn ticket_has_an_online_contact_after_the_oldest_peers_have_left() {
    run_test(async |simulation| {
        let mut ring = create_home_ring(&simulation, 80).await;
        sleep_seconds(200).await;
        ring.add_peers(80, Duration::from_secs(10)).await;
        sleep_seconds(20).await;
        for peer in &ring.peers[..80] {
            peer.membership.announce_departure().await;
            peer.process.kill();
        }
        sleep_seconds(10).await;
        let online_peers = ring.list_online_peers();
        for peer in &online_peers {
            let ticket = peer.membership.create_ticket();
            let is_online = |peer_id| online_peers.iter().any(|it| it.peer_id() == peer_id);
            assert!(ticket.contacts.iter().any(|it| is_online(it.peer_id)));
        }
    });
}

#[test]
fn ticket_lists_only_online_peers_after_many_departures() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 300).await;
        for peer in ring.peers.iter().step_by(2) {
            peer.membership.announce_departure().await;
            peer.process.kill();
        }
        sleep_seconds(30).await;
        let peers = ring.list_online_peers();
        for peer in &peers {
            for contact in peer.membership.create_ticket().contacts {
                assert!(peers.iter().any(|it| it.peer_id() == contact.peer_id));
            }
        }
    });
}
