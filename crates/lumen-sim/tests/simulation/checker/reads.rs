//! P3: wrong bytes, misses and the exception for partitions.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property, ReadOutcome};

use super::history::{History, SAVE_SECONDS, create_record, get_peer_id};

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
    // Nobody on the other side saw the partition begin, or was online long enough to store a holder.
    let create_stale_history = |ring: &[u8]| {
        let (peer_id, machine) = (get_peer_id(8), "8".into());
        create_history(&[8], ring)
            .add_event(30, Observation::PeerOffline { peer_id })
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
            .add_event(30, Observation::PeerOffline { peer_id })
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
fn unavailable_and_excused_reads_have_no_verdict() {
    let history = History::new()
        .add_partition(900, 4)
        .add_read(900, ReadOutcome::NotFound)
        .add_read(901, ReadOutcome::Unavailable);
    assert_eq!(history.count_peers(Property::Integrity), [0, 0, 1]);
    let bytes = history.record.bytes().to_vec();
    let history = history.add_read(902, ReadOutcome::Found(bytes));
    assert_eq!(history.count_peers(Property::Integrity), [0, 1, 0]);
}
