//! P4, and forged records on the write path.

use lumen_core::Timestamp;
use lumen_sim::checker::{Observation, Property, WriteOutcome};

use super::history::{History, PEER_COUNT, SAVE_SECONDS, create_record, get_peer_id};

#[test]
fn timestamp_limit_is_exact_without_clock_offsets() {
    let refusal = WriteOutcome::Refused("future_timestamp".into());
    let [admissible, future] = [299, 301].map(|seconds| create_record(SAVE_SECONDS + seconds));
    History::new()
        .add_write(admissible.bytes(), refusal.clone())
        .assert_violations(&[Property::Admission, Property::Availability]);
    History::new()
        .add_write(future.bytes(), WriteOutcome::Pending(Vec::new()))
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
fn accepted_forgery_fails() {
    let mut forged = create_record(1).bytes().to_vec();
    forged[45] ^= 1;
    History::new()
        .add_write(&forged, WriteOutcome::Pending(Vec::new()))
        .assert_violations(&[Property::Integrity]);
}

#[test]
fn wrong_own_clock_counts_only_for_a_peer_without_any_address() {
    let is_refusal_wrong = |isolated_index| {
        let (machine, offset_us) = ("0".into(), -3_600_000_000);
        let others = Vec::from_iter((0..PEER_COUNT).filter(|index| *index != isolated_index));
        let refusal = WriteOutcome::Refused("future_timestamp".into());
        History::new()
            .add_event(1, Observation::ClockSet { machine, offset_us })
            .add_unreachable_peers(1, &[isolated_index], &others)
            .add_write(create_record(SAVE_SECONDS - 1).bytes(), refusal)
            .has_violation(Property::Admission)
    };
    assert!(!is_refusal_wrong(0));
    assert!(is_refusal_wrong(1));
}
