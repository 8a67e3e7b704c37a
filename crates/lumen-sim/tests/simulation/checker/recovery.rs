//! A2 to A4: the bounds on `unavailable`, `partial`, `pending` and `lumen recover`.

use lumen_core::{AddressRange, ChunkState, RecordId};
use lumen_sim::checker::{Observation, Property, ReadOutcome, WriteOutcome};

use super::history::{
    History, LOAD_END_SECONDS, SAVE_SECONDS, create_pending_outcome, create_record, get_peer_id,
    get_time,
};
use super::listings::WHOLE_RING;

/// The faults end at the time of the save. The author, peer 0, stops before the end of the load.
fn create_history(is_saturated: bool) -> History {
    (History::new().stop_peers(2000, &[0]))
        .add_event(SAVE_SECONDS, Observation::FaultsEnded { is_saturated })
}

/// Adds a read of a record that was never written.
fn add_miss(history: History, age_seconds: i64, has_failed: bool) -> History {
    let observation = Observation::Read {
        peer_id: get_peer_id(9),
        started_at: get_time(SAVE_SECONDS + age_seconds),
        id: RecordId([1; 32]),
        outcome: match has_failed {
            true => ReadOutcome::Unavailable,
            false => ReadOutcome::NotFound,
        },
    };
    history.add_event(SAVE_SECONDS + age_seconds, observation)
}

fn add_hit(history: History, age_seconds: i64, has_failed: bool) -> History {
    let bytes = history.record.bytes().to_vec();
    let observation = Observation::Read {
        peer_id: get_peer_id(9),
        started_at: get_time(SAVE_SECONDS + age_seconds),
        id: history.record.id(),
        outcome: match has_failed {
            true => ReadOutcome::Unconfirmed(bytes),
            false => ReadOutcome::Found(bytes),
        },
    };
    history.add_event(SAVE_SECONDS + age_seconds, observation)
}

fn add_write(history: History, age_seconds: i64, has_failed: bool) -> History {
    let observation = Observation::Write {
        peer_id: get_peer_id(0),
        started_at: get_time(SAVE_SECONDS + age_seconds),
        record: history.record.bytes().to_vec(),
        outcome: match has_failed {
            true => create_pending_outcome(&[1, 2, 3]),
            false => WriteOutcome::Saved([1, 2, 3].map(get_peer_id).into()),
        },
    };
    history.add_event(SAVE_SECONDS + age_seconds, observation)
}

fn add_listing(history: History, age_seconds: i64, has_failed: bool) -> History {
    let (ids, range) = (
        [history.record.id()],
        has_failed.then_some(AddressRange::FULL),
    );
    history.add_listing(age_seconds, &WHOLE_RING, &ids, range.as_slice())
}

/// Adds a query for a write that was submitted when the faults ended.
fn add_pending_query(history: History, age_seconds: i64, _: bool) -> History {
    let (record, outcome) = (create_record(1), create_pending_outcome(&[1, 2, 3]));
    let query = Observation::WriteQueried {
        peer_id: get_peer_id(0),
        id: record.id(),
        outcome: outcome.clone(),
    };
    (history.add_write(record.bytes(), outcome)).add_event(SAVE_SECONDS + age_seconds, query)
}

#[test]
fn no_request_fails_after_the_deadline_unless_churn_has_just_taken_a_holder() {
    for add_request in [add_miss, add_hit, add_write, add_listing, add_pending_query] {
        let is_failure_wrong = |history, age_seconds| {
            add_request(history, age_seconds, true).has_violation(Property::Availability)
        };
        assert!(!is_failure_wrong(create_history(false), 59));
        assert!(is_failure_wrong(create_history(false), 61));
        assert!(!is_failure_wrong(create_history(true), 179));
        assert!(is_failure_wrong(create_history(true), 181));
        let stop_holder = || create_history(false).stop_peers(SAVE_SECONDS + 100, &[5]);
        assert!(!is_failure_wrong(stop_holder(), 159));
        assert!(is_failure_wrong(stop_holder(), 161));
        let history =
            create_history(false).add_event(SAVE_SECONDS + 70, Observation::FaultsResumed);
        assert!(!is_failure_wrong(history, 200));
    }
}

#[test]
fn write_may_stay_pending_while_a_clock_makes_it_a_future_record() {
    for (offset_seconds, is_wrong) in [(0, true), (-240, false)] {
        let (record, outcome) = (
            create_record(SAVE_SECONDS + 299),
            create_pending_outcome(&[1, 2, 3]),
        );
        let (machine, offset_us) = ("5".into(), offset_seconds * 1_000_000);
        let query = Observation::WriteQueried {
            peer_id: get_peer_id(0),
            id: record.id(),
            outcome: outcome.clone(),
        };
        let history = create_history(false)
            .add_event(0, Observation::ClockSet { machine, offset_us })
            .add_write(record.bytes(), outcome)
            .add_event(SAVE_SECONDS + 100, query);
        assert_eq!(history.has_violation(Property::Availability), is_wrong);
    }
}

#[test]
fn churn_fails_at_most_one_request_in_1000() {
    for add_request in [add_miss, add_write, add_listing] {
        let is_rate_wrong = |failure_count, request_count| {
            let history = create_history(false).stop_peers(SAVE_SECONDS + 190, &[4, 5]);
            (0..request_count)
                .fold(history, |history, index| {
                    add_request(history, 200, index < failure_count)
                })
                .has_violation(Property::Availability)
        };
        assert!(!is_rate_wrong(5, 5000));
        assert!(is_rate_wrong(6, 5000));
        assert!(!is_rate_wrong(3, 3));
        assert!(is_rate_wrong(4, 4));
    }
}

#[test]
fn chunk_does_not_end_partial_for_longer_than_the_deadline() {
    for (partial_seconds, expected) in [(59, &[][..]), (61, &[Property::Availability])] {
        let seconds = LOAD_END_SECONDS + 10 - partial_seconds;
        (create_history(false).add_slice(seconds, 5, AddressRange::FULL, ChunkState::Partial))
            .assert_violations(expected);
    }
}

#[test]
fn recovery_follows_a_loss_succeeds_and_is_not_repeated() {
    let expected = [Property::Availability];
    History::new()
        .add_recovery(2000, None)
        .assert_violations(&expected);
    let lose_peer = || History::new().stop_peers(1500, &[4, 5]);
    (lose_peer().start_peers(1600, &[5]).add_recovery(2000, None)).assert_violations(&expected);
    lose_peer().add_recovery(2000, None).assert_violations(&[]);
    lose_peer()
        .add_recovery(2000, Some("timeout"))
        .assert_violations(&expected);
    (lose_peer()
        .add_recovery(2000, None)
        .add_recovery(2100, None))
    .assert_violations(&expected);
}

#[test]
fn two_of_eight_holders_permit_no_recovery_with_the_default_replication() {
    let lose_peers = |indexes| {
        (History::new().add_event(0, Observation::DefaultReplicationUsed))
            .stop_peers(1500, indexes)
            .add_recovery(2000, None)
    };
    lose_peers(&[4, 5]).assert_violations(&[Property::Availability]);
    lose_peers(&[4, 5, 6]).assert_violations(&[]);
}

#[test]
fn damaged_disks_permit_no_recovery() {
    let damage_disk = |history: History, index| {
        let peer_id = get_peer_id(index);
        history.add_event(1500, Observation::DiskDamaged { peer_id })
    };
    let history = [4, 5].into_iter().fold(History::new(), damage_disk);
    (history.add_recovery(2000, None)).assert_violations(&[Property::Availability]);
}
