//! JSON allows values that make common readers refuse a whole file. One such record must not keep a
//! researcher from reading the others, so an export writes those values as their JSON text.

use std::borrow::Cow;
use std::collections::HashSet;

use lumen_query::Members;
use serde_json::value::{RawValue, to_raw_value};

/// The most levels of an imported row. Python and GDAL recurse, and fail at about 1,000.
const MAX_DEPTH: usize = 32;

/// `value` itself if pandas, DuckDB and GDAL read it, and otherwise a string with its JSON text.
pub(super) fn convert_to_portable(value: &RawValue) -> Cow<'_, RawValue> {
    match is_portable(value, MAX_DEPTH) {
        true => Cow::Borrowed(value),
        false => Cow::Owned(to_raw_value(value.get()).expect("a text is JSON")),
    }
}

pub(super) fn has_distinct_names(members: &Members) -> bool {
    let hasher = foldhash::fast::RandomState::default();
    let mut names = HashSet::with_capacity_and_hasher(members.0.len(), hasher);
    members.0.iter().all(|(name, _)| names.insert(name))
}

fn is_portable(value: &RawValue, max_depth: usize) -> bool {
    let text = value.get();
    let is_element_portable = |element: &RawValue| is_portable(element, max_depth - 1);
    match text.as_bytes()[0] {
        b'[' | b'{' if max_depth == 0 => false,
        b'[' => serde_json::from_str::<Vec<&RawValue>>(text)
            .is_ok_and(|elements| elements.into_iter().all(is_element_portable)),
        b'{' => Members::from_payload(text.as_bytes()).is_some_and(|members| {
            has_distinct_names(&members) && members.0.iter().all(|it| is_element_portable(it.1))
        }),
        // An escape can be half of a surrogate pair.
        b'"' => !text.contains('\\') || serde_json::from_str::<String>(text).is_ok(),
        b't' | b'f' | b'n' => true,
        _ => is_portable_number(text),
    }
}

/// pandas reads the digits before the point into 64 bits. GDAL refuses an overflow and an underflow.
fn is_portable_number(text: &str) -> bool {
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let whole = mantissa.split('.').next().unwrap_or(text);
    let is_zero = || !mantissa.contains(|digit| matches!(digit, '1'..='9'));
    (whole.parse::<i64>().is_ok() || whole.parse::<u64>().is_ok())
        && (text.parse().is_ok_and(f64::is_normal) || is_zero())
}

#[test]
fn only_values_that_break_a_reader_become_text() {
    let nest = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let portable = r#"1e99 -0.0 0e-999 18446744073709551615 "\ud83d\ude00\n" [1,{"a":null}] true"#;
    let others = r#"1e999 1e-999 18446744073709551616 [-9223372036854775809.5] "\udc00" {"a":1,"a":2} {"\ud800":1}"#;
    for (texts, depth, expected) in [(portable, 32, true), (others, 33, false)] {
        for text in texts.split(' ').chain([&*nest(depth)]) {
            let value: &RawValue = serde_json::from_str(text).unwrap();
            let expected_text = match expected {
                true => text.to_owned(),
                false => serde_json::to_string(text).unwrap(),
            };
            assert_eq!(convert_to_portable(value).get(), expected_text);
        }
    }
}
