//! Each predicate of the checker, on a small history with one change.

use lumen_core::{AddressRange, ChunkState, PeerId, SecretKey, Slice, Timestamp, VerifiedRecord};
use lumen_sim::checker::{
    Event, Inventory, Observation, Property, ReadOutcome, WriteOutcome, check_history,
    read_history, write_history,
};

const PEER_COUNT: u8 = 10;
const SAVE_SECONDS: i64 = 1000;
const LOAD_END_SECONDS: i64 = 3000;

fn get_peer_id(index: u8) -> PeerId {
    PeerId([index; 32])
}

fn create_record(seconds: i64) -> VerifiedRecord {
    VerifiedRecord::sign(
        &SecretKey::from_bytes([1; 32]),
        Timestamp(seconds * 1_000_000),
        b"payload",
    )
    .unwrap()
}

/// Ten complete peers on their own machines. Peer 0 saved `record` at peers 1 to 3, and all have it.
struct History {
    events: Vec<Event>,
    record: VerifiedRecord,
}

impl History {
    fn new() -> Self {
        let record = create_record(SAVE_SECONDS);
        let mut history = Self {
            events: Vec::new(),
            record: record.clone(),
        }
        .add_write(
            record.bytes(),
            WriteOutcome::Saved([1, 2, 3].map(get_peer_id).into()),
        )
        .add_event(
            LOAD_END_SECONDS,
            Observation::Round {
                peer_id: get_peer_id(0),
                record_count: 0,
                byte_count: 300,
            },
        )
        .add_event(LOAD_END_SECONDS, Observation::LoadEnded);
        for index in 0..PEER_COUNT {
            history = history
                .add_event(
                    0,
                    Observation::PeerOnline {
                        peer_id: get_peer_id(index),
                        machine: index.to_string(),
                    },
                )
                .add_slice(0, index, AddressRange::FULL, ChunkState::Complete)
                .add_inventory(10, index, &[&record]);
        }
        history
    }

    fn add_event(mut self, seconds: i64, observation: Observation) -> Self {
        self.events.push(Event {
            time: Timestamp(seconds * 1_000_000),
            observation,
        });
        self
    }

    fn add_slice(self, seconds: i64, index: u8, range: AddressRange, state: ChunkState) -> Self {
        self.add_event(
            seconds,
            Observation::SliceChanged {
                peer_id: get_peer_id(index),
                slice: Slice::with_state(range, state),
            },
        )
    }

    fn add_write(self, record: &[u8], outcome: WriteOutcome) -> Self {
        let (peer_id, started_at) = (get_peer_id(0), Timestamp(SAVE_SECONDS * 1_000_000));
        self.add_event(
            SAVE_SECONDS,
            Observation::Write {
                peer_id,
                started_at,
                record: record.into(),
                outcome,
            },
        )
    }

    fn add_read(self, age_seconds: i64, outcome: ReadOutcome) -> Self {
        let (seconds, id) = (SAVE_SECONDS + age_seconds, self.record.id());
        self.add_event(
            seconds,
            Observation::Read {
                peer_id: get_peer_id(9),
                started_at: Timestamp(seconds * 1_000_000),
                id,
                outcome,
            },
        )
    }

    fn add_partition(self, seconds: i64, machine_count: u8) -> Self {
        self.add_event(
            seconds,
            Observation::Partitioned {
                machines: (0..machine_count).map(|index| index.to_string()).collect(),
            },
        )
    }

    /// The peers in `indexes` form one ring, and the others a second.
    fn add_rings(self, seconds: i64, indexes: &[u8]) -> Self {
        let (first, second) = (0..PEER_COUNT)
            .map(get_peer_id)
            .partition(|peer_id| indexes.contains(&peer_id.0[0]));
        let rings = vec![first, second];
        self.add_event(seconds, Observation::RingsChanged { rings })
    }

    fn add_inventory(
        self,
        seconds_after_load: i64,
        index: u8,
        records: &[&VerifiedRecord],
    ) -> Self {
        let inventory = Inventory {
            valid_ids: records.iter().map(|record| record.id()).collect(),
            ..Inventory::default()
        };
        self.add_event(
            LOAD_END_SECONDS + seconds_after_load,
            Observation::DiskInspected {
                peer_id: get_peer_id(index),
                inventory,
            },
        )
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Property]) {
        let violations = check_history(&self.events).violations;
        let mut properties: Vec<_> = violations
            .iter()
            .map(|violation| violation.property)
            .collect();
        properties.dedup();
        assert_eq!(properties, expected, "{violations:#?}");
    }
}

#[test]
fn correct_history_passes_and_survives_serialization() {
    let history = History::new();
    history.assert_violations(&[]);
    assert_eq!(
        check_history(&history.events)
            .convergence_time
            .unwrap()
            .as_secs(),
        10
    );
    let mut lines = Vec::new();
    write_history(&mut lines, &history.events).unwrap();
    assert_eq!(read_history(lines.as_slice()).unwrap(), history.events);
}

#[test]
fn history_without_a_final_inspection_fails() {
    History::new()
        .add_event(
            0,
            Observation::PeerOnline {
                peer_id: get_peer_id(99),
                machine: "99".into(),
            },
        )
        .assert_violations(&[Property::Completeness]);
    assert!(!check_history(&[]).violations.is_empty());
}

#[test]
fn replica_on_the_machine_of_the_author_or_of_another_replica_fails() {
    for machine in ["0", "2"] {
        History::new()
            .add_event(
                0,
                Observation::PeerOnline {
                    peer_id: get_peer_id(1),
                    machine: machine.into(),
                },
            )
            .assert_violations(&[Property::Durability]);
    }
}

#[test]
fn three_fsynced_copies_fail_unless_the_fourth_disk_was_lost() {
    let (id, durable_peer_ids) = (
        History::new().record.id(),
        Vec::from([0, 1, 2].map(get_peer_id)),
    );
    let inspections = [
        Observation::SaveInspected {
            id,
            durable_peer_ids: durable_peer_ids.clone(),
        },
        Observation::DeletionInspected {
            peer_id: get_peer_id(5),
            id,
            durable_peer_ids,
        },
    ];
    for inspection in inspections {
        let history = History::new().add_event(SAVE_SECONDS, inspection);
        history.assert_violations(&[Property::Durability]);
        history
            .add_event(
                SAVE_SECONDS,
                Observation::DiskLost {
                    peer_id: get_peer_id(3),
                },
            )
            .assert_violations(&[]);
    }
}

#[test]
fn record_lost_with_two_disks_fails() {
    let mut history = History::new();
    for index in 0..PEER_COUNT {
        history = history.add_inventory(20, index, &[]).add_event(
            2000,
            Observation::DiskLost {
                peer_id: get_peer_id(index % 2),
            },
        );
    }
    history.assert_violations(&[Property::Durability]);
}

#[test]
fn missing_record_fails_until_a_restart_renews_the_deadline() {
    let history = History::new().add_inventory(600, 5, &[]);
    history.assert_violations(&[Property::Convergence]);
    let peer_id = get_peer_id(5);
    let history = history
        .add_event(LOAD_END_SECONDS + 50, Observation::PeerOffline { peer_id })
        .add_event(
            LOAD_END_SECONDS + 60,
            Observation::PeerOnline {
                peer_id,
                machine: "5".into(),
            },
        );
    history.assert_violations(&[]);
    history
        .add_inventory(661, 5, &[])
        .assert_violations(&[Property::Convergence]);
}

#[test]
fn one_address_with_three_holders_fails() {
    let shrink_slices = |peer_count| {
        let range = AddressRange::new(77, 1).complement();
        (0..peer_count).fold(History::new(), |history, index| {
            history.add_slice(2000, index, range, ChunkState::Complete)
        })
    };
    shrink_slices(6).assert_violations(&[]);
    shrink_slices(7).assert_violations(&[Property::Coverage]);
}

#[test]
fn wrong_bytes_and_a_missed_old_record_fail() {
    History::new()
        .add_read(1, ReadOutcome::Found(create_record(1).bytes().to_vec()))
        .assert_violations(&[Property::Integrity]);
    History::new()
        .add_read(601, ReadOutcome::NotFound)
        .assert_violations(&[Property::Integrity]);
    History::new()
        .add_read(599, ReadOutcome::NotFound)
        .add_read(601, ReadOutcome::Unavailable)
        .assert_violations(&[]);
}

#[test]
fn only_a_partition_that_resembles_churn_excuses_a_miss() {
    let create_history = |seconds, machine_count| {
        History::new()
            .add_partition(seconds, machine_count)
            .add_read(900, ReadOutcome::NotFound)
    };
    create_history(900, 4).assert_violations(&[]);
    // A replica is reachable.
    create_history(900, 3).assert_violations(&[Property::Integrity]);
    // The reader saw half of the machines disappear.
    create_history(900, 5).assert_violations(&[Property::Integrity]);
    // The record had 10 minutes to spread before the partition.
    create_history(1700, 4).assert_violations(&[Property::Integrity]);
}

#[test]
fn admission_limit_is_exact_without_clock_offsets() {
    let refusal = WriteOutcome::Refused("future_timestamp".into());
    let [admissible, future] = [299, 301].map(|seconds| create_record(SAVE_SECONDS + seconds));
    History::new()
        .add_write(admissible.bytes(), refusal.clone())
        .assert_violations(&[Property::Admission, Property::Availability]);
    History::new()
        .add_write(future.bytes(), WriteOutcome::Pending)
        .assert_violations(&[Property::Admission]);
    let history = History::new().add_write(future.bytes(), refusal);
    history.assert_violations(&[]);
    history
        .add_inventory(5, 5, &[&future])
        .assert_violations(&[Property::Admission]);
}

#[test]
fn clock_step_excuses_a_refusal_only_if_it_precedes_the_response() {
    let create_history = |step_seconds| {
        let write = Observation::Write {
            peer_id: get_peer_id(0),
            started_at: Timestamp(SAVE_SECONDS * 1_000_000),
            record: create_record(SAVE_SECONDS + 299).bytes().to_vec(),
            outcome: WriteOutcome::Refused("future_timestamp".into()),
        };
        let (machine, offset_us) = ("0".into(), -240_000_000);
        History::new()
            .add_event(SAVE_SECONDS + 2, write)
            .add_event(step_seconds, Observation::ClockSet { machine, offset_us })
    };
    create_history(SAVE_SECONDS + 1).assert_violations(&[]);
    create_history(SAVE_SECONDS + 3)
        .assert_violations(&[Property::Admission, Property::Availability]);
}

#[test]
fn peer_that_is_syncing_or_without_a_slice_at_the_deadline_fails() {
    for range in [AddressRange::FULL, AddressRange::EMPTY] {
        History::new()
            .add_slice(2000, 5, range, ChunkState::Syncing)
            .add_inventory(600, 5, &[&create_record(SAVE_SECONDS)])
            .assert_violations(&[Property::Convergence]);
    }
}

#[test]
fn unavailable_record_fails_after_convergence() {
    History::new()
        .add_read(LOAD_END_SECONDS, ReadOutcome::Unavailable)
        .assert_violations(&[Property::Availability]);
}

#[test]
fn accepted_forgery_fails() {
    let mut forged = create_record(1).bytes().to_vec();
    forged[45] ^= 1;
    History::new()
        .add_write(&forged, WriteOutcome::Pending)
        .assert_violations(&[Property::Integrity]);
}

#[test]
fn expensive_round_fails_only_if_it_moved_no_record() {
    let create_round = |record_count| Observation::Round {
        peer_id: get_peer_id(0),
        record_count,
        byte_count: 16_000,
    };
    History::new()
        .add_event(0, create_round(1))
        .assert_violations(&[]);
    History::new()
        .add_event(0, create_round(0))
        .assert_violations(&[Property::RoundCost]);
}

#[test]
fn write_is_savable_only_if_its_author_can_join() {
    // Peers 10 and 11 have no slice. Peer 10 has a ticket of 11, and 11 has one of 0.
    let count_late_writes = |author_index, offline_index| {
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
            outcome: WriteOutcome::Pending,
        };
        let peer_id = get_peer_id(offline_index);
        let history = history
            .add_event(1, Observation::PeerOffline { peer_id })
            .add_event(SAVE_SECONDS + 30, write);
        check_history(&history.events).late_write_count
    };
    assert_eq!(count_late_writes(10, 9), 1);
    assert_eq!(count_late_writes(10, 11), 0);
    assert_eq!(count_late_writes(10, 0), 0);
    // A peer that has joined does not depend on its ticket.
    assert_eq!(count_late_writes(1, 0), 1);
}

#[test]
fn write_that_stays_pending_after_a_partition_fails() {
    let record = create_record(1);
    let history = History::new()
        .add_partition(900, 1)
        .add_write(record.bytes(), WriteOutcome::Pending);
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
fn history_without_an_agreeing_round_fails() {
    let mut history = History::new();
    (history.events).retain(|event| !matches!(event.observation, Observation::Round { .. }));
    history.assert_violations(&[Property::RoundCost]);
}

#[test]
fn partition_excuses_no_miss_once_the_reader_and_a_replica_have_reconnected() {
    let add_reconnection = |history: History, index| {
        let peer_id = get_peer_id(index);
        history.add_event(SAVE_SECONDS + 895, Observation::Reconnected { peer_id })
    };
    let history = History::new()
        .add_partition(900, 4)
        .add_event(SAVE_SECONDS + 890, Observation::Healed)
        .add_read(900, ReadOutcome::NotFound);
    let history = add_reconnection(history.add_rings(SAVE_SECONDS + 895, &[]), 9);
    history.assert_violations(&[]);
    add_reconnection(history, 2).assert_violations(&[Property::Integrity]);
}

#[test]
fn neighbors_from_the_other_side_end_the_exception_only_in_a_shared_ring() {
    let mut history = History::new()
        .add_partition(900, 4)
        .add_event(SAVE_SECONDS + 890, Observation::Healed)
        .add_rings(SAVE_SECONDS + 891, &[0, 1, 2, 3, 4])
        .add_rings(SAVE_SECONDS + 898, &[])
        .add_read(900, ReadOutcome::NotFound);
    for peer_id in [2, 9].map(get_peer_id) {
        history = history.add_event(SAVE_SECONDS + 891, Observation::Reconnected { peer_id });
    }
    history.assert_violations(&[]);
    (history.add_rings(SAVE_SECONDS + 896, &[])).assert_violations(&[Property::Integrity]);
}

#[test]
fn reader_that_joined_the_ring_of_the_other_side_is_judged_like_its_members() {
    let create_history = |other_side: &[u8], ring: &[u8]| {
        let machines = other_side.iter().map(u8::to_string).collect();
        History::new()
            .add_event(900, Observation::Partitioned { machines })
            .add_event(SAVE_SECONDS + 890, Observation::Healed)
            .add_rings(SAVE_SECONDS + 891, ring)
            .add_read(900, ReadOutcome::NotFound)
    };
    // Nobody on the other side was online to see the partition begin.
    let create_stale_history = |ring: &[u8]| {
        let (peer_id, machine) = (get_peer_id(8), "8".into());
        create_history(&[8], ring)
            .add_event(100, Observation::PeerOffline { peer_id })
            .add_event(950, Observation::PeerOnline { peer_id, machine })
    };
    create_stale_history(&[8, 9]).assert_violations(&[]);
    // Peer 8 and replica 1 find each other at `merge_seconds`; the read starts at 900.
    let create_join_history = |join_seconds, merge_seconds| {
        let mut history = create_stale_history(&[8])
            .add_slice(
                SAVE_SECONDS + 880,
                9,
                AddressRange::EMPTY,
                ChunkState::Syncing,
            )
            .add_slice(
                SAVE_SECONDS + join_seconds,
                9,
                AddressRange::FULL,
                ChunkState::Complete,
            )
            .add_rings(SAVE_SECONDS + merge_seconds, &[]);
        for peer_id in [1, 8].map(get_peer_id) {
            history = history.add_event(
                SAVE_SECONDS + merge_seconds,
                Observation::Reconnected { peer_id },
            );
        }
        history
    };
    create_join_history(899, 899).assert_violations(&[]);
    create_join_history(896, 899).assert_violations(&[Property::Integrity]);
    create_join_history(899, 896).assert_violations(&[Property::Integrity]);
    for ring in [&[8][..], &[9], &[1, 8, 9]] {
        create_stale_history(ring).assert_violations(&[Property::Integrity]);
    }
    create_stale_history(&[8, 9])
        .add_rings(SAVE_SECONDS + 896, &[])
        .assert_violations(&[Property::Integrity]);
    // The other side saw most machines disappear.
    create_history(&[7, 8], &[7, 8, 9]).assert_violations(&[Property::Integrity]);
}

#[test]
fn merged_ring_excuses_no_miss_although_the_first_replicas_are_offline() {
    let create_history = |ring: &[u8]| {
        let (peer_id, machine, machines) = (get_peer_id(8), "8".into(), ["8".into()].into());
        let mut history = History::new()
            .add_event(100, Observation::PeerOffline { peer_id })
            .add_event(SAVE_SECONDS + 700, Observation::Partitioned { machines })
            .add_event(
                SAVE_SECONDS + 750,
                Observation::PeerOnline { peer_id, machine },
            )
            .add_event(SAVE_SECONDS + 890, Observation::Healed)
            .add_rings(SAVE_SECONDS + 891, ring)
            .add_read(900, ReadOutcome::NotFound);
        for peer_id in [0, 1, 2, 3].map(get_peer_id) {
            history = history.add_event(SAVE_SECONDS + 880, Observation::PeerOffline { peer_id });
        }
        history
    };
    create_history(&[8, 9]).assert_violations(&[]);
    create_history(&[4, 5, 6, 7, 8, 9]).assert_violations(&[Property::Integrity]);
}

#[test]
fn catch_up_without_an_earlier_record_fails_if_its_replicas_were_online() {
    let create_history = |start_seconds: i64| {
        let observation = Observation::CaughtUp {
            peer_id: get_peer_id(9),
            started_at: Timestamp(start_seconds * 1_000_000),
            range: AddressRange::FULL,
            neighbor_ids: Vec::new(),
            stored_ids: [].into(),
        };
        History::new()
            .add_slice(SAVE_SECONDS + 1, 2, AddressRange::FULL, ChunkState::Syncing)
            .add_event(SAVE_SECONDS + 10, observation)
    };
    create_history(SAVE_SECONDS - 1).assert_violations(&[]);
    let history = create_history(SAVE_SECONDS + 1);
    history.assert_violations(&[Property::CatchUp]);
    let peer_id = get_peer_id(2);
    history
        .add_event(SAVE_SECONDS + 5, Observation::PeerOffline { peer_id })
        .assert_violations(&[]);
}
