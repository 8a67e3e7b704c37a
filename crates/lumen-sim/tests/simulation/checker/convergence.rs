//! P2, the coverage of the ring and the completeness of catch-ups.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property};

use super::history::{
    History, LOAD_END_SECONDS, PEER_COUNT, SAVE_SECONDS, create_record, get_peer_id,
};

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
fn peer_that_is_syncing_or_without_a_slice_at_the_deadline_fails() {
    for range in [AddressRange::FULL, AddressRange::EMPTY] {
        History::new()
            .add_slice(2000, 5, range, ChunkState::Syncing)
            .add_inventory(600, 5, &[&create_record(SAVE_SECONDS)])
            .assert_violations(&[Property::Convergence]);
    }
}

#[test]
fn truncated_run_fails_a_peer_that_is_stalled_for_its_last_minute() {
    for range in [AddressRange::FULL, AddressRange::EMPTY] {
        let create_history = |stall_seconds: i64| {
            History::new()
                .add_slice(
                    LOAD_END_SECONDS + 100 - stall_seconds,
                    5,
                    range,
                    ChunkState::Syncing,
                )
                .add_inventory(100, 5, &[&create_record(SAVE_SECONDS)])
        };
        let truncate_run = |history: History| history.add_event(0, Observation::RunTruncated);
        for history in [create_history(61), truncate_run(create_history(59))] {
            history.assert_violations(&[]);
            assert_eq!(history.count_peers(Property::Convergence), [9, 0, 1]);
        }
        let history = truncate_run(create_history(61));
        history.assert_violations(&[Property::Convergence]);
        assert_eq!(history.count_peers(Property::Convergence), [10, 0, 0]);
    }
}

#[test]
fn last_complete_holder_may_not_withdraw() {
    let is_withdrawal_wrong = |peer_count| {
        let withdraw_briefly =
            |history: History, index| {
                (history.add_slice(2000, index, AddressRange::EMPTY, ChunkState::Syncing))
                    .add_slice(2100, index, AddressRange::FULL, ChunkState::Complete)
            };
        ((0..peer_count).fold(History::new(), withdraw_briefly)).has_violation(Property::Coverage)
    };
    assert!(is_withdrawal_wrong(10));
    assert!(!is_withdrawal_wrong(9));
}

#[test]
fn only_a_lone_first_image_may_withdraw_as_the_last_holder() {
    let is_withdrawal_wrong = |image_seconds| {
        History::new()
            .stop_peers(1500, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9])
            .restore_disk(1501, 0, image_seconds)
            .start_peers(1600, &[0])
            .add_slice(2000, 0, AddressRange::EMPTY, ChunkState::Syncing)
            .add_slice(2100, 0, AddressRange::FULL, ChunkState::Complete)
            .start_peers(2100, &[1, 2, 3, 4, 5, 6, 7, 8, 9])
            .has_violation(Property::Coverage)
    };
    assert!(!is_withdrawal_wrong(-1));
    assert!(is_withdrawal_wrong(10));
}

#[test]
fn record_is_due_if_only_its_author_has_it_outside_its_slice() {
    let is_absence_wrong = |copy_index: u8| {
        let history = History::new();
        let range = AddressRange::new(history.record.id().address(), 1).complement();
        let others = (0..PEER_COUNT).filter(|index| *index != copy_index);
        others
            .fold(history, |history, index| {
                history.add_inventory(600, index, &[])
            })
            .add_slice(2000, copy_index, range, ChunkState::Complete)
            .has_violation(Property::Convergence)
    };
    assert!(is_absence_wrong(0));
    assert!(is_absence_wrong(1));
}
