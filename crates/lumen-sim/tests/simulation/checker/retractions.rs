//! False and missed retractions, bytes that stay, and records that return.

use lumen_core::{AddressRange, RecordId, Retraction, SecretKey, VerifiedRecord};
use lumen_sim::checker::{Observation, Property, ReadOutcome, WriteOutcome};

use super::history::{History, LOAD_END_SECONDS, PEER_COUNT, SAVE_SECONDS, get_peer_id};
use super::listings::WHOLE_RING;

/// Adds a saved retraction, which every disk has at the end. Key seed 1 is the author's, and only
/// its retraction is matched.
fn add_retraction(key_seed: u8, keeps_target: bool) -> (History, VerifiedRecord) {
    let history = History::new();
    let (key, target) = (
        SecretKey::from_bytes([key_seed; 32]),
        history.record.clone(),
    );
    let retraction = Retraction {
        target: target.id(),
        successor: None,
    };
    let record = VerifiedRecord::sign_retraction(&key, target.timestamp(), retraction);
    let record = if key_seed == 1 {
        record
    } else {
        record.to_unmatched_form()
    };
    let outcome = WriteOutcome::Saved([1, 2, 3].map(get_peer_id).into());
    let mut history = history.add_write(record.bytes(), outcome);
    (history.events).retain(|it| !matches!(it.observation, Observation::DiskInspected { .. }));
    for index in 0..PEER_COUNT {
        history = history.add_inventory(10, index, &[&record, &target][..=keeps_target.into()]);
    }
    (history, record)
}

fn add_to_index(history: History, seconds: i64, record: &VerifiedRecord) -> History {
    let observation = Observation::IndexChanged {
        peer_id: get_peer_id(0),
        added_ids: vec![record.id().prefix()],
        removed_ids: Vec::new(),
    };
    history.add_event(seconds, observation)
}

#[test]
fn only_a_retraction_by_the_author_replaces_a_saved_record() {
    let (history, retraction) = add_retraction(1, false);
    let outcome = ReadOutcome::Withdrawn(vec![retraction.id()]);
    history.add_read(1, outcome).assert_violations(&[]);
    assert!(
        add_retraction(2, false)
            .0
            .has_violation(Property::Durability)
    );
    let (history, retraction) = add_retraction(2, true);
    history.assert_violations(&[]);
    let outcome = ReadOutcome::Withdrawn(vec![retraction.id()]);
    (history.add_read(1, outcome)).assert_violations(&[Property::Retraction]);
    let (history, _) = add_retraction(2, true);
    let (record, outcome) = (
        history.record.clone(),
        WriteOutcome::Refused("withdrawn".into()),
    );
    assert!((history.add_write(record.bytes(), outcome)).has_violation(Property::Admission));
}

#[test]
fn foreign_retraction_fails_in_a_read_and_as_a_matched_record() {
    for is_target_known in [false, true] {
        let (history, real) = add_retraction(1, false);
        let retraction = Retraction {
            target: if is_target_known {
                history.record.id()
            } else {
                RecordId([7; 32])
            },
            successor: Some(RecordId([8; 32])),
        };
        let key = SecretKey::from_bytes([2; 32]);
        let foreign = VerifiedRecord::sign_retraction(&key, real.timestamp(), retraction);
        let add_foreign = || {
            let bytes = foreign.to_unmatched_form().bytes().clone();
            add_retraction(1, false)
                .0
                .add_write(&bytes, WriteOutcome::Canceled)
        };
        add_foreign().assert_violations(&[]);
        let ids = Vec::from_iter(
            is_target_known
                .then(|| real.id())
                .into_iter()
                .chain([foreign.id()]),
        );
        let read = Observation::Read {
            peer_id: get_peer_id(1),
            started_at: history.events.last().unwrap().time,
            id: retraction.target,
            outcome: ReadOutcome::Withdrawn(ids),
        };
        (add_foreign().add_event(LOAD_END_SECONDS, read))
            .assert_violations(&[Property::Retraction]);
        (add_foreign().add_inventory(10, 0, &[&real, &foreign]))
            .assert_violations(&[Property::Retraction]);
    }
}

#[test]
fn miss_without_the_saved_retraction_fails() {
    let record_id = History::new().record.id();
    for outcome in [
        ReadOutcome::NotFound,
        ReadOutcome::Withdrawn(vec![record_id]),
        ReadOutcome::UnconfirmedWithdrawal(vec![record_id]),
    ] {
        assert!(
            (add_retraction(1, false).0.add_read(1, outcome)).has_violation(Property::Retraction)
        );
    }
}

#[test]
fn bytes_fail_after_10_minutes_with_the_retraction_or_without_load() {
    for (start_seconds, is_indexed) in [(SAVE_SECONDS + 10, true), (LOAD_END_SECONDS, false)] {
        for (age_seconds, expected) in [(599, &[][..]), (601, &[Property::Retraction])] {
            let (mut history, retraction) = add_retraction(1, false);
            if is_indexed {
                history = add_to_index(history, start_seconds, &retraction);
            }
            let (peer_id, ids) = (get_peer_id(0), vec![history.record.id()]);
            (history.add_event(
                start_seconds + age_seconds,
                Observation::BytesFound { peer_id, ids },
            ))
            .assert_violations(expected);
        }
    }
}

#[test]
fn target_must_not_enter_an_index_with_its_retraction() {
    let (history, retraction) = add_retraction(1, false);
    (add_to_index(history, SAVE_SECONDS + 10, &retraction).add_copies(SAVE_SECONDS + 20, &[0]))
        .assert_violations(&[Property::Retraction]);
}

#[test]
fn withdrawn_record_fails_only_in_a_confirmed_read_after_the_save() {
    let bytes = History::new().record.bytes().to_vec();
    let add_read = |key_seed, age_seconds, outcome| {
        (add_retraction(key_seed, key_seed != 1).0).add_read(age_seconds, outcome)
    };
    add_read(1, 1, ReadOutcome::Found(bytes.clone())).assert_violations(&[Property::Retraction]);
    add_read(1, 1, ReadOutcome::Unconfirmed(bytes.clone())).assert_violations(&[]);
    add_read(1, -1, ReadOutcome::Found(bytes.clone())).assert_violations(&[]);
    add_read(2, 1, ReadOutcome::Found(bytes)).assert_violations(&[]);
}

#[test]
fn listing_fails_with_a_withdrawn_record_outside_its_uncovered_ranges() {
    let (history, retraction) = add_retraction(1, false);
    let mut ids = [history.record.id(), retraction.id()];
    ids.sort();
    let add_listing = |ids: &[RecordId], ranges: &[AddressRange]| {
        (add_retraction(1, false).0).add_listing(1, &WHOLE_RING, ids, ranges)
    };
    add_listing(&[retraction.id()], &[]).assert_violations(&[]);
    add_listing(&ids, &[]).assert_violations(&[Property::Listing]);
    add_listing(&ids, &[AddressRange::FULL]).assert_violations(&[]);
}

#[test]
fn listing_fails_with_neither_a_record_nor_its_pending_retraction() {
    let (history, retraction) = add_retraction(1, false);
    let add_listing = |ids: &[RecordId]| {
        let history = History::new().add_write(retraction.bytes(), WriteOutcome::Canceled);
        history.add_listing(1, &WHOLE_RING, ids, &[])
    };
    add_listing(&[history.record.id()]).assert_violations(&[]);
    add_listing(&[retraction.id()]).assert_violations(&[]);
    add_listing(&[]).assert_violations(&[Property::Listing]);
}
