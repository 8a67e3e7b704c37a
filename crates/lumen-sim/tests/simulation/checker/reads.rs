//! P3: wrong bytes, and reads without a verdict.

use lumen_sim::checker::{Property, ReadOutcome};

use super::history::{History, create_record};

#[test]
fn wrong_bytes_fail() {
    History::new()
        .add_read(1, ReadOutcome::Found(create_record(1).bytes().to_vec()))
        .assert_violations(&[Property::Integrity]);
}

#[test]
fn unavailable_read_has_no_verdict() {
    let history = History::new().add_read(901, ReadOutcome::Unavailable);
    history.assert_violations(&[]);
    assert_eq!(history.count_peers(Property::Integrity), [0, 0, 1]);
    let bytes = history.record.bytes().to_vec();
    let history = history.add_read(902, ReadOutcome::Found(bytes));
    assert_eq!(history.count_peers(Property::Integrity), [0, 1, 0]);
}
