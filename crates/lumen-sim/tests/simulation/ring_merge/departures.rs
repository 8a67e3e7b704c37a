//! Shutdowns, joins and returns beside a partition. Most schedules run with the writers on the smaller
//! side, whose writes stay pending, and on the larger, whose writes are saved.

use lumen_sim::scenario::Step::*;
use lumen_sim::scenario::{Schedule, Step};

/// 11 peers with short slices. Peer 10 bridges every partition, and peer 9 is the reader.
fn check_bridged_network(steps: &[Step]) {
    let steps = [&[Sleep(600), Bridge(10)], steps, &[Probe(9..10)]].concat();
    Schedule {
        replication: 5,
        ..Schedule::new(11, steps)
    }
    .assert_passes();
}

#[test]
fn shutdowns_beyond_a_bridged_partition_hide_no_save() {
    for writers in [0..5, 0..7] {
        #[rustfmt::skip]
        let write_steps = [Partition(writers.clone()), Sleep(20), Write(0, 100, 100), Sleep(60)];
        let stop_steps = [ShutDownInTurn(writers.clone(), 2), Sleep(35)];
        check_bridged_network(&[&write_steps[..], &stop_steps].concat());
        let heal_steps = [Heal, Sleep(180), ExpectQuorum(9..10)];
        check_bridged_network(&[&write_steps[..], &heal_steps, &stop_steps].concat());
    }
}

#[test]
fn shutdowns_at_the_start_of_a_bridged_partition_hide_no_save() {
    for (writer_count, pause_seconds) in [(4, 0), (5, 0), (7, 0), (4, 3), (4, 12), (7, 12)] {
        let stop_step = match pause_seconds {
            0 => ShutDown(0..writer_count),
            _ => ShutDownInTurn(0..writer_count, pause_seconds),
        };
        let partition_step = Partition(0..writer_count);
        check_bridged_network(&[partition_step, Write(0, 100, 100), stop_step, Sleep(660)]);
    }
}

#[test]
fn saturated_shutdowns_beyond_a_bridged_partition_hide_no_save() {
    for (slow_peers, seconds) in [(0..4, 4), (0..10, 4), (0..4, 30)] {
        #[rustfmt::skip]
        check_bridged_network(&[
            Partition(0..4), Write(0, 100, 100), Delay(slow_peers, 600),
            Concurrently(vec![vec![Probe(9..10)], vec![Sleep(seconds), ShutDown(0..4)]]), Sleep(660),
        ]);
    }
}

#[test]
fn bridged_partition_during_the_shutdowns_hides_no_save() {
    let write_steps = vec![Partition(1..5), Submit(4), ShutDown(4..5)];
    let concurrent_step = Concurrently(vec![vec![ShutDown(1..4)], write_steps]);
    check_bridged_network(&[Kill(0..1), concurrent_step, Sleep(660)]);
}

#[test]
fn clean_shutdowns_hand_over_their_votes() {
    let steps = [
        Sleep(60),
        Kill(5..6),
        ShutDownInTurn(6..11, 2),
        Sleep(60),
        ExpectQuorum(0..5),
    ];
    Schedule::new(11, steps).assert_passes();
}

#[test]
fn simultaneous_shutdowns_hide_no_save() {
    let steps = [Sleep(60), ShutDown(6..30), Sleep(60), ExpectQuorum(0..6)];
    Schedule {
        replication: 40,
        ..Schedule::new(30, steps)
    }
    .assert_passes();
}

#[test]
fn shutdown_of_returned_holders_during_their_transfer_hides_no_save() {
    for (writers, online_seconds) in [(6..10, 8), (6..10, 600), (4..10, 8), (4..10, 600)] {
        #[rustfmt::skip]
        Schedule::new(10, [
            Sleep(60), Partition(writers.clone()), Sleep(60), Write(9, 100, 20_000), Kill(writers), Heal,
            LimitUpload(6..8, 50_000), Start(6..8), Sleep(online_seconds), ShutDownInTurn(6..8, 2),
            Sleep(35), Probe(0..4),
        ]).assert_passes();
    }
}

#[test]
fn smaller_side_denies_nothing_after_the_peers_that_saw_the_partition_have_stopped() {
    #[rustfmt::skip]
    Schedule::new(11, [
        Sleep(60), ShutDownInTurn(0..1, 35), Partition(4..11), Sleep(60), Save(4), ShutDown(1..2),
        Sleep(4200), Start(0..2), Sleep(60), ShutDownInTurn(2..4, 2), Sleep(35), Probe(0..2),
        Heal, Sleep(60), ExpectQuorum(0..2),
    ]).assert_passes();
}

#[test]
fn peers_that_join_during_a_partition_deny_nothing() {
    for writers in [8..12, 4..12] {
        #[rustfmt::skip]
        Schedule::new(12, [
            Sleep(60), Partition(writers.clone()), Sleep(60), Write(11, 20, 10), Kill(writers.clone()),
            Sleep(1200), Join(1), Sleep(30), Join(1), Sleep(30), Join(1), Sleep(30), Join(1), Sleep(30),
            ShutDownInTurn(0..writers.start, 2), Sleep(35), Probe(12..16), Sleep(2280), Probe(12..16),
        ]).assert_passes();
    }
}

#[test]
fn peers_that_return_during_a_partition_deny_nothing() {
    #[rustfmt::skip]
    Schedule::new(8, [
        Sleep(60), ShutDownInTurn(4..8, 2), Sleep(35), Join(6), Sleep(60),
        Partition(8..14), Sleep(60), Write(8, 20, 10), Start(4..8), Sleep(60), ShutDownInTurn(0..4, 2),
        Sleep(600), Probe(4..8),
    ]).assert_passes();
}

#[test]
fn minority_losses_in_turn_keep_the_quorum() {
    #[rustfmt::skip]
    Schedule::new(12, [
        Sleep(60), Kill(10..12), Sleep(40), Join(1), Sleep(30), Kill(8..10), Sleep(40), ExpectQuorum(12..13),
    ]).assert_passes();
    #[rustfmt::skip]
    Schedule::new(9, [
        Sleep(60), Kill(6..9), Sleep(60), ShutDown(4..5), Sleep(320), Start(4..5), Sleep(60),
        ExpectQuorum(0..6), Kill(5..6), Sleep(120), ExpectQuorum(0..5),
    ]).assert_passes();
    #[rustfmt::skip]
    Schedule::new(10, [
        Sleep(60), Kill(7..10), Sleep(60), Start(0..4), Sleep(30), ExpectQuorum(0..7),
        Kill(4..7), Sleep(60), ExpectQuorum(0..4),
    ]).assert_passes();
}

/// Peer 4 is offline from 60 s to 500 s. 3 machines fail at the first time, and one at the second.
#[test]
fn losses_during_the_downtime_of_a_peer_keep_the_quorum() {
    for (first_seconds, second_seconds) in [(0, 100), (0, 400), (80, 440), (80, 560), (400, 560)] {
        #[rustfmt::skip]
        Schedule::new(9, [
            Sleep(60),
            Concurrently(vec![
                vec![Sleep(first_seconds), Kill(6..9), Sleep(second_seconds - first_seconds), Kill(5..6)],
                vec![Sleep(60), ShutDown(4..5), Sleep(440), Start(4..5)],
            ]),
            Sleep(60), ExpectQuorum(0..5),
        ]).assert_passes();
    }
}

#[test]
fn peer_that_was_offline_learns_of_a_recovery() {
    for seconds in [60, 0] {
        #[rustfmt::skip]
        Schedule::new(10, [
            Sleep(60), Retire(5..10), Sleep(seconds), ShutDown(4..5), Sleep(37), Recover(0),
            // No process that took part in the recovery remains.
            Start(0..1), Sleep(40), Start(1..2), Sleep(40), Start(2..3), Sleep(40), Start(3..4), Sleep(40),
            Start(4..5), Sleep(40), Join(1), Sleep(30), ExpectQuorum(10..11),
        ]).assert_passes();
    }
}

/// Peers 0 and 1 take part in a recovery, and miss the return and the second loss of the abandoned peers.
#[test]
fn recovery_does_not_apply_to_a_later_loss_of_the_same_machines() {
    for restarted_peers in [2..2, 2..5] {
        #[rustfmt::skip]
        Schedule::new(11, [
            Sleep(60), Kill(5..11), Sleep(60), Recover(0), ShutDownInTurn(0..2, 2), Sleep(35),
            Start(5..11), Sleep(120), Save(5), Kill(5..11), Sleep(60), Start(restarted_peers),
            Partition(0..2), Start(0..2), Sleep(60), Probe(0..5), Heal, Sleep(300), Probe(0..5),
        ]).assert_passes();
    }
}

#[test]
fn peers_beyond_a_partition_learn_of_departures() {
    // A shutdown without a successor keeps its vote until the others have noticed it.
    for (departure_step, read_step) in [
        (Leave(0..4), ExpectQuorum(8..10)),
        (ShutDownInTurn(0..4, 10), ExpectQuorum(8..10)),
        (ShutDownInTurn(0..4, 2), Probe(8..10)),
    ] {
        #[rustfmt::skip]
        Schedule::new(10, [
            Sleep(60), Partition(8..10), Sleep(60), departure_step, Sleep(35), Heal, Sleep(60), read_step,
        ]).assert_passes();
    }
}

#[test]
fn returning_peer_learns_of_leaves_after_a_restart_of_all_others() {
    #[rustfmt::skip]
    Schedule::new(9, [
        Sleep(60), ShutDown(8..9), Leave(0..4), Sleep(20), ShutDown(4..8), Start(4..8), Sleep(30),
        Start(8..9), Sleep(30), ExpectQuorum(8..9),
    ]).assert_passes();
}

#[test]
fn two_parts_of_the_smaller_side_deny_nothing_after_they_merge() {
    #[rustfmt::skip]
    Schedule::new(17, [
        Sleep(60), Partition(0..6), Sleep(60), Write(16, 20, 10), Partition(0..3), Sleep(90),
        Heal, Partition(0..6), ShutDownInTurn(9..17, 2), Sleep(4200), Probe(0..9), Heal, Sleep(60), Probe(0..9),
    ]).assert_passes();
}

#[test]
fn simultaneous_shutdowns_after_a_crash_keep_the_quorum() {
    #[rustfmt::skip]
    Schedule::new(11, [
        Sleep(60), Save(0), Kill(5..6), ShutDown(6..11), Sleep(60), ExpectQuorum(0..5),
    ]).assert_passes();
}

#[test]
fn shutdowns_after_the_heal_of_a_bridged_partition_keep_the_quorum() {
    #[rustfmt::skip]
    check_bridged_network(&[
        Partition(0..5), Sleep(20), Write(0, 100, 100), Sleep(60), Heal, Sleep(180),
        ShutDownInTurn(0..5, 2), Sleep(35), ExpectQuorum(9..10),
    ]);
}

/// The authors still list the peers beyond the partition, and most of those that they ask are silent.
#[test]
fn write_reaches_4_machines_of_a_small_side_in_a_new_partition() {
    let write_steps = (0..5).map(|index| vec![Write(index, 1, 100)]).collect();
    let steps = [Sleep(30), Partition(0..5), Concurrently(write_steps), Heal];
    Schedule {
        replication: 5,
        ..Schedule::new(48, steps)
    }
    .assert_passes();
}
