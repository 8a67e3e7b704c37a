//! A1, and requests that still fail at the end.

use lumen_core::Timestamp;
use lumen_sim::checker::{Observation, Property, ReadOutcome, WriteOutcome, check_history};

use super::history::{
    History, LOAD_END_SECONDS, SAVE_SECONDS, create_pending_outcome, create_record, get_peer_id,
};

#[test]
fn unavailable_record_fails_after_convergence() {
    History::new()
        .add_read(LOAD_END_SECONDS, ReadOutcome::Unavailable)
        .assert_violations(&[Property::Availability]);
}

#[test]
fn pending_write_lists_3_replicas_if_its_side_of_a_partition_has_them() {
    let is_write_wrong = |side_machine_count, replica_indexes: &[u8]| {
        let outcome = create_pending_outcome(replica_indexes);
        // The author stops, so the write need not be saved by the end.
        (History::new().add_partition(900, side_machine_count))
            .add_write(create_record(1).bytes(), outcome)
            .stop_peers(2000, &[0])
            .has_violation(Property::Availability)
    };
    assert!(!is_write_wrong(4, &[1, 2, 3]));
    assert!(is_write_wrong(4, &[1, 2]));
    assert!(is_write_wrong(4, &[1, 2, 2]));
    assert!(!is_write_wrong(3, &[1, 2]));
}

#[test]
fn author_that_has_lost_its_neighbors_needs_no_replicas_only_beside_a_partition() {
    let count_underreplicated_writes = |history: History, neighbor_indexes: &[u8]| {
        let neighbors = Observation::NeighborsKept {
            peer_id: get_peer_id(0),
            neighbor_ids: neighbor_indexes.iter().copied().map(get_peer_id).collect(),
        };
        let history = (history.add_event(SAVE_SECONDS, neighbors))
            .add_write(create_record(1).bytes(), create_pending_outcome(&[1]));
        check_history(&history.events).underreplicated_write_count
    };
    let create_partition = || History::new().add_partition(900, 5);
    assert_eq!(count_underreplicated_writes(create_partition(), &[1, 2]), 0);
    assert_eq!(
        count_underreplicated_writes(create_partition(), &[1, 2, 3]),
        1
    );
    assert_eq!(count_underreplicated_writes(History::new(), &[1, 2]), 1);
}

#[test]
fn writes_are_saved_beside_one_failed_holder() {
    let is_delay_wrong = |failed_indexes: &[u8]| {
        let history = (History::new().stop_peers(500, failed_indexes)).stop_peers(2000, &[0]);
        (1..=2)
            .fold(history, |history, seconds| {
                history.add_write(
                    create_record(seconds).bytes(),
                    create_pending_outcome(&[1, 2, 3]),
                )
            })
            .has_violation(Property::Availability)
    };
    assert!(is_delay_wrong(&[8]));
    assert!(!is_delay_wrong(&[7, 8]));
}

#[test]
fn over_1_percent_of_the_replicable_writes_may_not_fail() {
    let is_failure_wrong = |saved_count| {
        let outcome = WriteOutcome::Saved([1, 2, 3].map(get_peer_id).into());
        let record = History::new().record;
        (1..saved_count)
            .fold(History::new(), |history, _| {
                history.add_write(record.bytes(), outcome.clone())
            })
            .add_write(create_record(1).bytes(), WriteOutcome::Failed)
            .has_violation(Property::Availability)
    };
    assert!(is_failure_wrong(98));
    assert!(!is_failure_wrong(99));
}

#[test]
fn write_is_replicable_only_if_its_author_can_join() {
    // Peers 10 and 11 have no slice. Peer 10 has a ticket of 11, and 11 has one of 0.
    let count_underreplicated_writes = |author_index, offline_index| {
        let mut history = History::new();
        for (index, contact_index) in [(10, 11), (11, 0), (1, 0)] {
            let (peer_id, contact_ids) = (get_peer_id(index), vec![get_peer_id(contact_index)]);
            let machine = index.to_string();
            history = history
                .add_event(
                    0,
                    Observation::TicketUsed {
                        peer_id,
                        contact_ids,
                    },
                )
                .add_event(0, Observation::PeerOnline { peer_id, machine });
        }
        let write = Observation::Write {
            peer_id: get_peer_id(author_index),
            started_at: Timestamp(SAVE_SECONDS * 1_000_000),
            record: create_record(1).bytes().to_vec(),
            outcome: create_pending_outcome(&[]),
        };
        let peer_id = get_peer_id(offline_index);
        let history = history
            .add_event(1, Observation::PeerOffline { peer_id })
            .add_event(SAVE_SECONDS + 30, write);
        check_history(&history.events).underreplicated_write_count
    };
    assert_eq!(count_underreplicated_writes(10, 9), 1);
    assert_eq!(count_underreplicated_writes(10, 11), 0);
    assert_eq!(count_underreplicated_writes(10, 0), 0);
    // A peer that has joined does not depend on its ticket.
    assert_eq!(count_underreplicated_writes(1, 0), 1);
}

#[test]
fn write_that_stays_pending_after_a_partition_fails() {
    let record = create_record(1);
    let history = History::new()
        .add_partition(900, 1)
        .add_write(record.bytes(), create_pending_outcome(&[]));
    history.assert_violations(&[Property::Availability]);
    let outcome = WriteOutcome::Saved([1, 2, 3].map(get_peer_id).into());
    history
        .add_event(
            LOAD_END_SECONDS + 1,
            Observation::WriteQueried {
                peer_id: get_peer_id(0),
                id: record.id(),
                outcome,
            },
        )
        .add_inventory(20, 0, &[&record, &create_record(SAVE_SECONDS)])
        .assert_violations(&[]);
}

#[test]
fn unreachable_ring_excuses_only_the_delay_of_a_concurrent_write_of_that_peer() {
    for (index, seconds, expected_count) in [(0, 30, 0), (0, -1, 1), (0, 31, 1), (1, 30, 1)] {
        let write = Observation::Write {
            peer_id: get_peer_id(0),
            started_at: Timestamp(SAVE_SECONDS * 1_000_000),
            record: create_record(1).bytes().to_vec(),
            outcome: create_pending_outcome(&[]),
        };
        let peer_id = get_peer_id(index);
        let history = History::new()
            .add_event(
                SAVE_SECONDS + seconds,
                Observation::RingUnreachable { peer_id },
            )
            .add_event(SAVE_SECONDS + 30, write);
        let report = check_history(&history.events);
        assert_eq!(report.underreplicated_write_count, expected_count);
        // The write stays pending until the end.
        history.assert_violations(&[Property::Availability]);
    }
}

#[test]
fn write_is_replicable_only_while_a_public_peer_is_online() {
    let count_underreplicated_writes = |offline_index| {
        let mut history = History::new().stop_peers(500, &[offline_index]);
        for machine in (0..9).map(|index: u8| index.to_string()) {
            let is_behind_nat = true;
            history = history.add_event(
                0,
                Observation::NatChanged {
                    machine,
                    is_behind_nat,
                },
            );
        }
        let history = history.add_write(create_record(1).bytes(), create_pending_outcome(&[]));
        check_history(&history.events).underreplicated_write_count
    };
    assert_eq!(count_underreplicated_writes(8), 1);
    assert_eq!(count_underreplicated_writes(9), 0);
}

#[test]
fn failed_write_counts_unless_its_author_has_left_and_not_restarted() {
    let count_underreplicated_writes = |left_index, is_restarted, outcome| {
        let peer_id = get_peer_id(left_index);
        let (started_at, copies) = (Timestamp(0), Vec::new());
        let mut history = History::new().add_event(
            1,
            Observation::Left {
                peer_id,
                started_at,
                copies,
            },
        );
        if is_restarted {
            let machine = left_index.to_string();
            history = history
                .add_event(2, Observation::PeerOffline { peer_id })
                .add_event(3, Observation::PeerOnline { peer_id, machine });
        }
        let write = Observation::Write {
            peer_id: get_peer_id(1),
            started_at: Timestamp(SAVE_SECONDS * 1_000_000),
            record: create_record(1).bytes().to_vec(),
            outcome,
        };
        check_history(&history.add_event(SAVE_SECONDS + 1, write).events)
            .underreplicated_write_count
    };
    assert_eq!(
        count_underreplicated_writes(1, false, WriteOutcome::Failed),
        0
    );
    assert_eq!(
        count_underreplicated_writes(1, false, create_pending_outcome(&[])),
        1
    );
    assert_eq!(
        count_underreplicated_writes(1, true, WriteOutcome::Failed),
        1
    );
    assert_eq!(
        count_underreplicated_writes(2, false, WriteOutcome::Failed),
        1
    );
}

#[test]
fn write_needs_no_replicas_if_a_clock_step_during_its_request_makes_it_a_future_one() {
    let count_underreplicated_writes = |record_lead_seconds: i64, step_seconds: i64| {
        let write = Observation::Write {
            peer_id: get_peer_id(0),
            started_at: Timestamp(SAVE_SECONDS * 1_000_000),
            record: (create_record(SAVE_SECONDS + record_lead_seconds).bytes()).to_vec(),
            outcome: create_pending_outcome(&[]),
        };
        let step = Observation::ClockSet {
            machine: "1".into(),
            offset_us: -240_000_000,
        };
        let history = (History::new().add_event(SAVE_SECONDS + step_seconds, step))
            .add_event(SAVE_SECONDS + 30, write);
        check_history(&history.events).underreplicated_write_count
    };
    assert_eq!(count_underreplicated_writes(299, 1), 0);
    assert_eq!(count_underreplicated_writes(59, 1), 1);
    assert_eq!(count_underreplicated_writes(299, 31), 1);
}
