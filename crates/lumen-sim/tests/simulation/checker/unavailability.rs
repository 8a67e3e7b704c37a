//! The bounds on `unavailable`.

use lumen_core::{AddressRange, RecordId};
use lumen_sim::checker::{Observation, Property, ReadOutcome};

use super::history::{History, SAVE_SECONDS, get_peer_id, get_time};
use super::listings::WHOLE_RING;

/// The faults end at the time of the save.
fn create_history() -> History {
    History::new().add_event(SAVE_SECONDS, Observation::FaultsEnded)
}

/// Adds reads of `read_count` records that were never written, each at its own address.
fn add_misses(
    history: History,
    age_seconds: i64,
    outcome: ReadOutcome,
    read_count: u32,
) -> History {
    (0..read_count).fold(history, |history, index| {
        let observation = Observation::Read {
            peer_id: get_peer_id(9),
            started_at: get_time(SAVE_SECONDS + age_seconds),
            id: RecordId::from_record_bytes(&index.to_le_bytes()),
            outcome: outcome.clone(),
        };
        history.add_event(SAVE_SECONDS + age_seconds, observation)
    })
}

#[test]
fn at_most_one_in_1000_misses_is_unavailable_under_churn_alone() {
    let fails = |history, age_seconds, unavailable_count, not_found_count| {
        let history = add_misses(
            history,
            age_seconds,
            ReadOutcome::Unavailable,
            unavailable_count,
        );
        add_misses(history, 200, ReadOutcome::NotFound, not_found_count)
            .has_violation(Property::Availability)
    };
    assert!(!fails(create_history(), 200, 5, 4995));
    assert!(fails(create_history(), 200, 6, 4995));
    assert!(!fails(create_history(), 200, 3, 0));
    assert!(fails(create_history(), 200, 4, 0));
    assert!(!fails(create_history(), 179, 4, 0));
    assert!(!fails(History::new(), 200, 4, 0));
}

#[test]
fn unavailable_ends_within_3_minutes_after_the_lost_machines_return() {
    let add_read = |history, seconds| add_misses(history, seconds, ReadOutcome::Unavailable, 1);
    let add_listing = |history: History, seconds| {
        history.add_listing(seconds, &WHOLE_RING, &[], &[AddressRange::FULL])
    };
    let requests: [&dyn Fn(History, i64) -> History; 2] = [&add_read, &add_listing];
    for add_request in requests {
        let fails = |history, times: [i64; 2]| {
            times
                .into_iter()
                .fold(history, add_request)
                .has_violation(Property::Availability)
        };
        assert!(fails(create_history(), [180, 210]));
        assert!(!fails(create_history(), [179, 210]));
        assert!(!fails(create_history(), [180, 200]));
        // Churn took a holder before the deadline.
        assert!(!fails(
            create_history().stop_peers(SAVE_SECONDS + 100, &[5]),
            [180, 210]
        ));
    }
}
