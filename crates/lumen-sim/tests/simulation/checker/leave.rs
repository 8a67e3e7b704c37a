//! A `leave` that succeeds too early.

use lumen_sim::checker::{Observation, Property};

use super::history::{History, SAVE_SECONDS, get_peer_id, get_time};

/// The author leaves 100 s after the save, while `copy_indexes` have the record on disk.
fn add_departure(history: History, copy_indexes: &[u8]) -> History {
    let copy_ids = copy_indexes.iter().copied().map(get_peer_id).collect();
    let observation = Observation::Left {
        peer_id: get_peer_id(0),
        started_at: get_time(SAVE_SECONDS + 100),
        copies: vec![(history.record.id(), copy_ids)],
    };
    history.add_event(SAVE_SECONDS + 110, observation)
}

#[test]
fn departure_needs_each_record_on_4_other_machines() {
    add_departure(History::new(), &[0, 1, 2, 3, 4]).assert_violations(&[]);
    add_departure(History::new(), &[0, 1, 2, 3]).assert_violations(&[Property::Leave]);
    for machine in ["0", "3"].map(String::from) {
        let peer_id = get_peer_id(4);
        let history = History::new().add_event(1, Observation::PeerOnline { peer_id, machine });
        add_departure(history, &[0, 1, 2, 3, 4]).assert_violations(&[Property::Leave]);
    }
}

#[test]
fn copy_counts_only_if_it_could_have_been_confirmed() {
    let stop_copy =
        |seconds| add_departure(History::new().stop_peers(seconds, &[4]), &[1, 2, 3, 4]);
    stop_copy(SAVE_SECONDS + 105).assert_violations(&[]);
    stop_copy(SAVE_SECONDS + 10).assert_violations(&[Property::Leave]);
    let history = History::new().add_partition(SAVE_SECONDS + 10, 4);
    add_departure(history, &[1, 2, 3, 4]).assert_violations(&[Property::Leave]);
}

#[test]
fn copy_that_is_destroyed_during_the_departure_counts() {
    let history = History::new()
        .add_copies(SAVE_SECONDS + 101, &[4])
        .stop_peers(SAVE_SECONDS + 105, &[4]);
    add_departure(history, &[1, 2, 3]).assert_violations(&[]);
}

#[test]
fn indexed_copy_that_was_damaged_before_the_departure_does_not_count() {
    let peer_id = get_peer_id(4);
    let history = History::new()
        .add_copies(SAVE_SECONDS, &[4])
        .add_event(SAVE_SECONDS + 10, Observation::DiskDamaged { peer_id });
    assert!(add_departure(history, &[1, 2, 3]).has_violation(Property::Leave));
}
