//! A range that becomes `complete` without an earlier record.

use lumen_core::{AddressRange, ChunkState, Timestamp};
use lumen_sim::checker::{Observation, Property};

use super::history::{History, PEER_COUNT, SAVE_SECONDS, get_peer_id, get_time};

/// Peer 9 starts `age_seconds` after the save, and is complete without the record 5 minutes later.
fn add_empty_catch_up(history: History, age_seconds: i64) -> History {
    let observation = Observation::CaughtUp {
        peer_id: get_peer_id(9),
        started_at: get_time(SAVE_SECONDS + age_seconds),
        range: AddressRange::FULL,
        neighbor_ids: vec![get_peer_id(8)],
        stored_ids: [].into(),
    };
    history.add_event(SAVE_SECONDS + age_seconds + 300, observation)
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

#[test]
fn slow_link_is_no_exemption() {
    for peer_id in [9, 1].map(get_peer_id) {
        let is_impaired = true;
        let history = History::new().add_event(
            0,
            Observation::LinkImpaired {
                peer_id,
                is_impaired,
            },
        );
        add_empty_catch_up(history, 1).assert_violations(&[Property::CatchUp]);
    }
}

#[test]
fn later_copies_count_if_they_are_a_quorum_or_10_minutes_old() {
    let create_history = |copy_indexes: &[u8], age_seconds| {
        let history = History::new()
            .add_copies(SAVE_SECONDS + 10, copy_indexes)
            .stop_peers(SAVE_SECONDS + 20, &[0, 1, 2, 3]);
        add_empty_catch_up(history, age_seconds)
    };
    create_history(&[4, 5, 6], 30).assert_violations(&[Property::CatchUp]);
    create_history(&[4, 5], 30).assert_violations(&[]);
    create_history(&[4], 609).assert_violations(&[]);
    create_history(&[4], 611).assert_violations(&[Property::CatchUp]);
    let peer_id = get_peer_id(4);
    (create_history(&[4], 611).add_event(SAVE_SECONDS + 50, Observation::DiskDamaged { peer_id }))
        .assert_violations(&[]);
}

#[test]
fn group_without_an_address_is_no_source_until_2_minutes_after_it_gets_one() {
    let create_history = |other_group: &[u8], age_seconds| {
        let history = History::new()
            .add_unreachable_peers(SAVE_SECONDS - 100, &[8, 9], other_group)
            .add_unreachable_peers(SAVE_SECONDS, &[8, 9], &[]);
        add_empty_catch_up(history, age_seconds)
    };
    create_history(&[1, 2, 3], 119).assert_violations(&[]);
    create_history(&[1, 2, 3], 121).assert_violations(&[Property::CatchUp]);
    create_history(&[4, 5, 6], 119).assert_violations(&[Property::CatchUp]);
}

#[test]
fn neighbors_are_sources_also_without_a_public_peer() {
    let is_catch_up_wrong = |neighbor_indexes: &[u8]| {
        let mut history = History::new();
        for machine in (0..PEER_COUNT).map(|index| index.to_string()) {
            let is_behind_nat = true;
            history = history.add_event(
                0,
                Observation::NatChanged {
                    machine,
                    is_behind_nat,
                },
            );
        }
        let observation = Observation::CaughtUp {
            peer_id: get_peer_id(9),
            started_at: get_time(SAVE_SECONDS + 10),
            range: AddressRange::FULL,
            neighbor_ids: neighbor_indexes.iter().copied().map(get_peer_id).collect(),
            stored_ids: [].into(),
        };
        (history.add_event(SAVE_SECONDS + 20, observation)).has_violation(Property::CatchUp)
    };
    assert!(is_catch_up_wrong(&[1, 2, 3]));
    assert!(!is_catch_up_wrong(&[4, 5, 6]));
}

#[test]
fn deletion_fails_only_inside_the_slice() {
    let delete_record = |history: History| {
        let observation = Observation::IndexChanged {
            peer_id: get_peer_id(9),
            added_ids: Vec::new(),
            removed_ids: vec![history.record.id().prefix()],
        };
        history.add_event(SAVE_SECONDS + 20, observation)
    };
    delete_record(History::new()).assert_violations(&[Property::CatchUp]);
    let history = History::new().add_slice(
        SAVE_SECONDS + 10,
        9,
        AddressRange::EMPTY,
        ChunkState::Syncing,
    );
    delete_record(history).assert_violations(&[]);
}
