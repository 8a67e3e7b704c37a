//! Each predicate of the checker, on a small history with one change.

mod absence;
mod admission;
mod availability;
mod catch_up;
mod convergence;
mod durability;
mod history;
mod leave;
mod listings;
mod reads;
mod recovery;
mod retractions;

use lumen_sim::checker::{Observation, Property, check_history, read_history, write_history};

use self::history::{History, get_peer_id};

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
fn history_without_an_agreeing_round_fails() {
    let mut history = History::new();
    (history.events).retain(|event| !matches!(event.observation, Observation::Round { .. }));
    history.assert_violations(&[Property::RoundCost]);
}
