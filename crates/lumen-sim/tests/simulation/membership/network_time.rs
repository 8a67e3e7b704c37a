//! Network time under wrong, stepped and stopped clocks.

use std::time::Duration;

use lumen_core::Timestamp;
use lumen_sim::scale::{MembershipPeer, MembershipRing};
use lumen_sim::{Direction, LinkProfile};

use super::{DAY_US, create_ring, get_epoch, run_test, sleep_seconds};

#[track_caller]
fn assert_network_time(peer: &MembershipPeer, expected: Timestamp) {
    let error_us = peer.membership.get_network_time().0 - expected.0;
    assert!(error_us.abs() < 100_000, "the error is {error_us} us");
}

#[test]
fn peer_with_a_wrong_clock_has_network_time_once_its_neighborhood_is_known() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 10).await;
        let machine = simulation.allocate_machine();
        simulation.get_clock(machine).set_offset_us(DAY_US);
        let peer = ring.add_peer(machine).await;
        peer.wait_until_known().await;
        assert_network_time(&peer, simulation.get_true_time());
        sleep_seconds(5).await;
        simulation.get_clock(machine).set_offset_us(-DAY_US);
        ring.restart_peer(10).await.wait_until_known().await;
        for peer in &ring.peers {
            assert_network_time(peer, simulation.get_true_time());
        }
    });
}

#[test]
fn steps_of_the_own_clock_do_not_move_network_time() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 10).await;
        let peer = &ring.peers[4];
        for offset_us in [DAY_US, -DAY_US, 0, 15_000_000, 240_000_000] {
            simulation
                .get_clock(peer.setup.machine)
                .set_offset_us(offset_us);
            for _ in 0..30 {
                assert_network_time(peer, simulation.get_true_time());
                sleep_seconds(1).await;
            }
        }
    });
}

/// To a machine whose monotonic clock stopped for a day, every wall clock has jumped by a day.
#[test]
fn suspend_that_stops_the_monotonic_clock_starts_an_epoch_and_advances_network_time() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 10).await;
        for peer in &ring.peers {
            simulation
                .get_clock(peer.setup.machine)
                .set_offset_us(DAY_US);
        }
        assert_eq!(get_epoch(&ring.peers[4]), 1);
        sleep_seconds(1).await;
        assert_network_time(
            &ring.peers[4],
            Timestamp(simulation.get_true_time().0 + DAY_US),
        );
    });
}

#[test]
fn peers_on_one_machine_give_one_sample() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 3).await;
        let machine = simulation.allocate_machine();
        simulation.get_clock(machine).set_offset_us(DAY_US);
        for _ in 0..30 {
            ring.add_peer(machine).await;
        }
        sleep_seconds(10).await;
        for peer in &ring.peers {
            assert_network_time(peer, simulation.get_true_time());
        }
    });
}

#[test]
fn step_is_not_taken_for_a_suspend_when_another_clock_steps_too() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 18).await;
        sleep_seconds(200).await;
        // Most samples are now of machines that never replace them.
        ring.peers[6..].iter().for_each(|peer| peer.process.kill());
        sleep_seconds(60).await;
        let peer = &ring.peers[0];
        for other in &ring.peers[1..6] {
            for offset_us in [DAY_US, 0] {
                for machine in [peer.setup.machine, other.setup.machine] {
                    simulation.get_clock(machine).set_offset_us(offset_us);
                }
                sleep_seconds(2).await;
                assert_network_time(peer, simulation.get_true_time());
                sleep_seconds(20).await;
            }
        }
    });
}

/// The clocks are a minute apart, so a peer that lacks a few of them has another median.
#[test]
fn every_peer_has_the_median_of_all_clocks_also_after_steps() {
    const MINUTE_US: i64 = 60_000_000;
    run_test(async |simulation| {
        let mut ring = MembershipRing::new(&simulation, 12);
        for index in 0..19 {
            let machine = simulation.allocate_machine();
            let offset_us = (index * 7 % 19 - 9) * MINUTE_US;
            simulation.get_clock(machine).set_offset_us(offset_us);
            ring.add_peer(machine).await.wait_until_known().await;
        }
        let assert_median = async |offset_us: i64| {
            sleep_seconds(6).await;
            for peer in &ring.peers {
                peer.membership.wait_for_network_time().await;
                let expected_us = simulation.get_true_time().0 + offset_us;
                let error_us = peer.membership.get_network_time().0 - expected_us;
                assert!(error_us.abs() < 1_000_000, "the error is {error_us} us");
            }
        };
        assert_median(0).await;
        // These two were 5 and 7 minutes fast.
        for index in [2, 5] {
            let clock = simulation.get_clock(ring.peers[index].setup.machine);
            clock.set_offset_us(-DAY_US);
        }
        assert_median(-2 * MINUTE_US).await;
    });
}

/// Otherwise the faster side saves records that P4 forbids to everybody for minutes after the heal.
#[test]
fn both_sides_of_a_long_partition_keep_the_median_of_all_clocks() {
    const SLOW_US: i64 = -240_000_000;
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 14).await;
        let machines = Vec::from_iter(ring.peers.iter().map(|peer| peer.setup.machine));
        // The first 7 machines, which are cut off, have 2 of the 8 slow clocks.
        for machine in &machines[5..13] {
            simulation.get_clock(*machine).set_offset_us(SLOW_US);
        }
        sleep_seconds(60).await;
        (simulation.network()).partition_machines(machines[..7].to_vec(), Direction::Both);
        for _ in 0..60 {
            sleep_seconds(30).await;
            let expected_us = simulation.get_true_time().0 + SLOW_US;
            for peer in &ring.peers {
                let error_us = peer.membership.get_network_time().0 - expected_us;
                assert!(error_us.abs() < 1_000_000, "the error is {error_us} us");
            }
        }
    });
}

#[test]
fn peer_with_a_wrong_clock_has_network_time_over_a_long_round_trip() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 6).await;
        for (latency_ms, offset_us) in [(550, -DAY_US), (1100, -DAY_US), (1100, DAY_US)] {
            let machine = simulation.allocate_machine();
            simulation.get_clock(machine).set_offset_us(offset_us);
            let profile = LinkProfile {
                latency: Duration::from_millis(latency_ms),
                ..LinkProfile::default()
            };
            simulation.network().set_link_profile(machine, profile);
            let peer = ring.add_peer(machine).await;
            peer.wait_until_known().await;
            assert_network_time(&peer, simulation.get_true_time());
            peer.process.kill();
            sleep_seconds(60).await;
        }
    });
}

#[test]
fn short_suspends_add_up_to_an_epoch() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 6).await;
        for expected_epoch in [0, 0, 1] {
            simulation.skip_time(Duration::from_secs(8));
            sleep_seconds(3).await;
            assert_eq!(get_epoch(&ring.peers[0]), expected_epoch);
        }
    });
}

#[test]
fn departed_machines_have_no_vote() {
    for (offset_us, is_announced) in [(DAY_US, true), (-DAY_US, true), (DAY_US, false)] {
        run_test(async |simulation| {
            let mut ring = create_ring(&simulation, 4).await;
            for _ in 0..10 {
                let machine = simulation.allocate_machine();
                simulation.get_clock(machine).set_offset_us(offset_us);
                let peer = ring.add_peer(machine).await;
                sleep_seconds(8).await;
                if is_announced {
                    peer.membership.announce_departure().await;
                }
                peer.process.kill();
                sleep_seconds(if is_announced { 0 } else { 25 }).await;
                for peer in &ring.peers[..4] {
                    assert_network_time(peer, simulation.get_true_time());
                }
            }
        });
    }
}

#[test]
fn isolated_peer_with_a_wrong_clock_continues_network_time() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 8).await;
        let machine = ring.peers[0].setup.machine;
        simulation.get_clock(machine).set_offset_us(DAY_US);
        sleep_seconds(60).await;
        (simulation.network()).partition_machines([machine], Direction::Both);
        sleep_seconds(1800).await;
        assert_network_time(&ring.peers[0], simulation.get_true_time());
    });
}

#[test]
fn holdover_spans_a_partition_and_its_heal_but_at_most_an_hour() {
    for offset_us in [DAY_US, -DAY_US] {
        run_test(async |simulation| {
            let ring = create_ring(&simulation, 8).await;
            let machines = Vec::from_iter(ring.peers.iter().map(|peer| peer.setup.machine));
            for machine in &machines[5..] {
                simulation.get_clock(*machine).set_offset_us(offset_us);
            }
            let assert_true_time = async |duration_seconds| {
                for _ in 0..duration_seconds {
                    sleep_seconds(1).await;
                    for peer in &ring.peers {
                        let error_us =
                            peer.membership.get_network_time().0 - simulation.get_true_time().0;
                        assert!(error_us.abs() < 1_000_000, "the error is {error_us} us");
                    }
                }
            };
            sleep_seconds(120).await;
            (simulation.network()).partition_machines(machines[4..].to_vec(), Direction::Both);
            assert_true_time(600).await;
            simulation.network().heal_partitions();
            assert_true_time(180).await;
            (simulation.network()).partition_machines(machines[4..].to_vec(), Direction::Both);
            assert_true_time(3500).await;
            sleep_seconds(200).await;
            let expected = Timestamp(simulation.get_true_time().0 + offset_us);
            assert_network_time(&ring.peers[4], expected);
        });
    }
}

#[test]
#[should_panic(expected = "the error is")]
fn known_issue_wrong_majority_sets_network_time_after_it_has_crashed() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 4).await;
        for _ in 0..7 {
            let machine = simulation.allocate_machine();
            simulation.get_clock(machine).set_offset_us(DAY_US);
            ring.add_peer(machine).await;
        }
        sleep_seconds(120).await;
        (ring.peers[4..].iter()).for_each(|peer| peer.process.kill());
        sleep_seconds(600).await;
        assert_network_time(&ring.peers[0], simulation.get_true_time());
    });
}

/// Both clocks of a paused virtual machine stop, so only its next samples show the pause.
#[test]
#[should_panic(expected = "the error is -")]
fn known_issue_network_time_is_early_after_the_pause_of_a_virtual_machine() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 6).await;
        simulation.skip_time(Duration::from_hours(24));
        let clock = simulation.get_clock(ring.peers[0].setup.machine);
        clock.set_offset_us(-DAY_US);
        assert_network_time(&ring.peers[0], simulation.get_true_time());
    });
}
