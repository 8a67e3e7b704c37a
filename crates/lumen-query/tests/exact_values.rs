//! Values that rounding or normalization must not change.

use lumen_query::{Cell, ColumnType, Columns, FilterOptions, TypeHint, TypeInference};
use serde_json::value::RawValue;

#[track_caller]
fn assert_matches(options: serde_json::Value, matching: &[&str], others: &[&str]) {
    let mut fields = serde_json::json!(FilterOptions::default());
    fields
        .as_object_mut()
        .unwrap()
        .extend(options.as_object().unwrap().clone());
    let options: FilterOptions = serde_json::from_value(fields).unwrap();
    let filter = options.build_filter().unwrap().unwrap();
    for payload in matching {
        assert!(filter.matches_payload(payload.as_bytes(), 0), "{payload}");
    }
    for payload in others {
        assert!(!filter.matches_payload(payload.as_bytes(), 0), "{payload}");
    }
}

#[test]
fn numbers_are_compared_exactly() {
    assert_matches(
        serde_json::json!({"ranges": ["n=-1700000000000000000..0.1"]}),
        &[
            r#"{"n":-1.7e18}"#,
            r#"{"n":"0,10"}"#,
            r#"{"n":-0.0}"#,
            r#"{"n":0.09}"#,
        ],
        &[
            r#"{"n":-1700000000000000001}"#,
            r#"{"n":0.100000000000000000001}"#,
        ],
    );
    assert_matches(
        serde_json::json!({"equalities": ["n=102", "n=100000"]}),
        &[r#"{"n":1e5}"#, r#"{"n":"１０２"}"#],
        &[
            r#"{"n":"1e5"}"#,
            r#"{"n":"10²"}"#,
            r#"{"n":102.000000000000000001}"#,
        ],
    );
}

#[test]
fn filter_at_the_value_limit_keeps_every_match() {
    let equalities = Vec::from_iter((0..256).map(|value| format!("n={value}")));
    assert_matches(
        serde_json::json!({"equalities": equalities}),
        &[r#"{"n":2e2}"#],
        &[r#"{"n":256}"#],
    );
}

#[test]
fn area_does_not_mix_the_axes_of_a_line() {
    assert_matches(
        serde_json::json!({"area": "2.5,49.5,6.4,51.5"}),
        &[r#"{"geometry":{"coordinates":[4,50.5]}}"#],
        &[r#"{"geometry":{"coordinates":[[50.5,4],[50.5,4]]}}"#],
    );
}

#[test]
fn equality_ignores_the_case_of_a_final_sigma() {
    for equality in ["n=Λέσβος", "n=ΛΈΣΒΟΣ"] {
        assert_matches(
            serde_json::json!({"equalities": [equality]}),
            &[r#"{"n":"Λέσβος"}"#, r#"{"n":"ΛΈΣΒΟΣ"}"#],
            &[],
        );
    }
}

#[test]
fn spellings_of_a_field_are_alternatives_unless_both_are_members() {
    assert_matches(
        serde_json::json!({"equalities": ["aB=1", "a_b=2"]}),
        &[r#"{"aB":1}"#, r#"{"aB":2}"#, r#"{"aB":1,"a_b":2}"#],
        &[r#"{"aB":3}"#, r#"{"aB":1,"a_b":3}"#],
    );
    assert_matches(
        serde_json::json!({"ranges": ["n=1..", "N=..3"]}),
        &[r#"{"n":2}"#],
        &[r#"{"n":4}"#],
    );
}

#[test]
fn inference_changes_no_value() {
    for (values, expected_type, expected_hint) in [
        (
            "[1.5,2e+16,1e5,0.0,0.30000000000000004,0.10000000000000001]",
            ColumnType::Number,
            None,
        ),
        (r#"["+32470123456"]"#, ColumnType::Text, None),
        (r#"["-007"]"#, ColumnType::Text, None),
        (r#"["+3",-4,"NA"]"#, ColumnType::Integer, None),
        (r#"["123456789012.123456789"]"#, ColumnType::Text, None),
        ("[1e-400]", ColumnType::Text, None),
        (
            r#"["−1,250","+123,456"]"#,
            ColumnType::Text,
            Some(TypeHint::AmbiguousComma),
        ),
        (
            r#"["2,5"]"#,
            ColumnType::Number,
            Some(TypeHint::DecimalComma),
        ),
        (
            r#"["NA",""]"#,
            ColumnType::Text,
            Some(TypeHint::MissingValues),
        ),
    ] {
        let mut inference = TypeInference::default();
        for value in serde_json::from_str::<Vec<&RawValue>>(values).unwrap() {
            inference.add_value(value);
        }
        assert_eq!(
            (inference.get_type(), inference.get_hint()),
            (Some(expected_type), expected_hint),
            "{values}"
        );
    }
}

#[test]
fn integer_conversion_does_not_round() {
    for (text, expected) in [
        ("4503599627370497.5", None),
        ("1e-400", None),
        ("9223372036854775808", None),
        ("9007199254740993.0", Some(9_007_199_254_740_993)),
        ("−1.200,00", Some(-1200)),
        ("0.0", Some(0)),
    ] {
        assert_eq!(
            ColumnType::Integer.parse_cell(text.into()),
            expected.map(Cell::Integer),
            "{text}"
        );
    }
}

#[test]
fn printed_doubles_equal_their_shortest_form() {
    for options in [
        serde_json::json!({"equalities": ["x=4.3"]}),
        serde_json::json!({"equalities": ["x=4.2999999999999998"]}),
        serde_json::json!({"ranges": ["x=4.3..51.2"]}),
    ] {
        assert_matches(
            options,
            &[r#"{"x":4.2999999999999998}"#, r#"{"x":"4,3"}"#],
            &[r#"{"x":4.2999999999999997}"#, r#"{"x":4.2999999999999989}"#],
        );
    }
}

#[test]
fn letter_that_composes_only_in_lowercase_matches_in_both_cases() {
    assert_matches(
        serde_json::json!({"equalities": ["x=H\u{331}ula"]}),
        &[r#"{"x":"H\u0331ula"}"#, r#"{"x":"h\u0331ula"}"#],
        &[r#"{"x":"Hula"}"#],
    );
}

#[test]
fn sharp_s_matches_its_uppercase_form() {
    assert_matches(
        serde_json::json!({"equalities": ["x=SCHLOSSSTRASSE"]}),
        &[r#"{"x":"Schloßstraße"}"#, r#"{"x":"Schlossstraße"}"#],
        &[r#"{"x":"Schloßtraße"}"#],
    );
    assert_matches(
        serde_json::json!({"equalities": [format!("x={}", "MASS ".repeat(40))]}),
        &[&format!(r#"{{"x":"{}"}}"#, "Maß ".repeat(40))],
        &[r#"{"x":"Maß"}"#],
    );
}

#[test]
fn misfit_of_a_typed_column_is_null_despite_an_alternative() {
    let columns = Columns::parse(&["a|b:integer".into()]).unwrap().unwrap();
    for (payload, expected) in [
        (r#"{"a":2.5,"b":7}"#, r#"{"a":null}"#),
        (r#"{"a":" ","b":7}"#, r#"{"a":7}"#),
    ] {
        assert_eq!(
            columns.project_payload(payload.as_bytes(), 0),
            expected.as_bytes()
        );
    }
}

#[test]
fn typographic_spaces_group_digits() {
    for space in ['\u{a0}', '\u{2007}', '\u{2009}', '\u{202f}'] {
        assert_matches(
            serde_json::json!({"ranges": ["n=500..2000"]}),
            &[&format!(r#"{{"n":"1{space}250,5"}}"#)],
            &[
                &format!(r#"{{"n":"2{space}250"}}"#),
                &format!(r#"{{"n":"12{space}50"}}"#),
            ],
        );
        let cell = ColumnType::Integer.parse_cell(format!("1{space}250").into());
        assert!(matches!(cell, Some(Cell::Integer(1250))));
    }
}

#[test]
fn escaped_comma_is_part_of_a_column_name() {
    let columns = Columns::parse(&[r"Length\, mm:integer,n".into()])
        .unwrap()
        .unwrap();
    let payload = columns.project_payload(br#"{"n":1,"Length, mm":"7"}"#, 0);
    assert_eq!(payload, br#"{"Length, mm":7,"n":1}"#);
}
