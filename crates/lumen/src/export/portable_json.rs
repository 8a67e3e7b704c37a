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

/// Whether `value` is a string that GDAL takes for a date or a time, but that Python cannot represent, such as
/// `2024-02-30`. GDAL checks each number separately, and pyogrio then fails on the whole file.
pub(super) fn is_impossible_date(value: &RawValue) -> bool {
    let is_candidate = value.get().starts_with('"') && value.get().contains(['-', '/', ':', '\\']);
    let Some(Ok(text)) = is_candidate.then(|| serde_json::from_str::<String>(value.get())) else {
        return false;
    };
    let text = text.trim();
    if !text
        .chars()
        .all(|it| it.is_ascii_digit() || "-/:.+ TZ".contains(it))
    {
        return false;
    }
    let seconds = text.split(':').nth(2).unwrap_or_default();
    // GDAL rounds to milliseconds.
    let has_leap_second = seconds.starts_with("60") || ("59.9995".."59:").contains(&seconds);
    let is_impossible = || {
        let year_length = 1 + text.get(1..)?.find(['-', '/'])?;
        let (year, remainder) = text.split_at(year_length);
        let parse_part = |offset: usize, max| {
            let digits = remainder
                .get(offset..offset + 3)?
                .strip_prefix(['-', '/'])?;
            digits.parse().ok().filter(|it| (1..=max).contains(it))
        };
        let (month, day) = (parse_part(0, 12)?, parse_part(3, 31)?);
        let has_longer_day = remainder[6..].starts_with(|it: char| it.is_ascii_digit());
        let year = match year.parse::<i16>().ok()? {
            year @ 0.. if year_length <= 2 => year + 2000,
            year => year,
        };
        Some(!has_longer_day && (year < 1 || jiff::civil::Date::new(year, month, day).is_err()))
    };
    has_leap_second || is_impossible() == Some(true)
}

#[test]
fn only_dates_that_break_pyogrio_are_impossible() {
    let impossible = "2024-02-30|2023/02/29| 2024-04-31 10:00|24-02-30|0000-01-01|-002024-01-01T00:00:00Z|12024-01-01|2016-12-31T23:59:60Z|23:59:60|2023-02-30Z|-1-01-01|10:00:59.9999";
    let others = "2024-02-29|00-02-29|2024-13-01|1987-06-00|2024-2-30|2024-02-30 am|31-12-2024|30-02-3024|10:00:59|10:00:59Z|10:60|-4|";
    for (texts, expected) in [(impossible, true), (others, false)] {
        for text in texts.split('|') {
            assert_eq!(
                is_impossible_date(&to_raw_value(text).unwrap()),
                expected,
                "{text}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "pyogrio refuses the file")]
fn known_issue_impossible_date_with_a_zone_name_is_not_quoted() {
    let value = to_raw_value("2024-02-30 10:00 UTC").unwrap();
    assert!(is_impossible_date(&value), "pyogrio refuses the file");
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
