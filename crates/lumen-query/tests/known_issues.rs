//! Open bugs. Each test asserts the correct behavior, and expects the message of that assertion.

use lumen_query::{Columns, FilterOptions};

#[test]
#[should_panic(expected = "x=STRASSE does not match Straße")]
fn known_issue_upper_case_value_does_not_match_a_sharp_s() {
    for (value, cell) in [("Straße", "STRASSE"), ("STRASSE", "Straße")] {
        let options = FilterOptions {
            equalities: vec![format!("x={value}")],
            ..FilterOptions::default()
        };
        let filter = options.build_exact_filter().unwrap().unwrap();
        let payload = format!(r#"{{"x":"{cell}"}}"#).into_bytes();
        assert!(
            filter.get_holder_filter().matches_payload(&payload)
                && filter.matches_payload(&payload),
            "x={value} does not match {cell}"
        );
    }
}

/// The manual promises the first value that is not blank, and null if it does not fit the type.
#[test]
#[should_panic(expected = r#"the projection is {"a":7}"#)]
fn known_issue_typed_column_replaces_a_misfit_with_its_next_alternative() {
    let columns = Columns::parse(&["a|b:integer".into()]).unwrap().unwrap();
    let projection = String::from_utf8(columns.project_payload(br#"{"a":2.5,"b":7}"#)).unwrap();
    assert_eq!(
        projection, r#"{"a":null}"#,
        "the projection is {projection}"
    );
}

#[test]
#[should_panic(expected = "x=4.3 does not match the same double")]
fn known_issue_value_does_not_match_its_double_with_17_digits() {
    let options = FilterOptions {
        equalities: vec!["x=4.3".into()],
        ..FilterOptions::default()
    };
    let filter = options.build_exact_filter().unwrap().unwrap();
    assert!(
        filter.matches_payload(br#"{"x":4.2999999999999998}"#),
        "x=4.3 does not match the same double"
    );
}
