//! The identity of a row, by which an import recognizes it among published records.

use std::borrow::Cow;
use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use jiff::tz::TimeZone;
use unicode_normalization::UnicodeNormalization;

use super::DateOrder;
use super::columns::{is_private_column, normalize_name};
use super::dates::parse_timestamp;
use crate::payload::Members;

/// Larger numbers are identifiers, which an `f64` would round.
const MAX_EXACT_NUMBER: f64 = 1e15;

/// Results of [`hash_column_name`].
pub(super) type ColumnSet = HashSet<u64>;

/// Identifies a row within one process. Both parts ignore the column order, the case and punctuation
/// of column names, blank cells, and whitespace around values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowDigest {
    /// Also ignores the spelling of values, private columns, and a few added or removed columns.
    pub approximate: u64,
    pub exact: u64,
}

impl RowDigest {
    /// `None` unless `payload` is a JSON object. If `other_columns`, those of the rows to compare
    /// with, include two thirds of its cells, `approximate` covers only these, and the result lists them.
    pub fn from_payload(payload: &[u8], other_columns: &ColumnSet) -> Option<(Self, Vec<u64>)> {
        let mut exact = 0u64;
        let members = Members::from_payload(payload)?;
        let mut cells = Vec::with_capacity(members.0.len());
        for (name, text) in members.iter_cells() {
            let text = text.trim();
            if text.is_empty() {
                continue;
            }
            let column = hash_column_name(name);
            exact = exact.wrapping_add(hash_value((column, text)));
            if !is_private_column(name) {
                cells.push((column, hash_approximately(text)));
            }
        }
        let is_shared = |(column, _): &&(u64, u64)| other_columns.contains(column);
        let is_comparable = 3 * cells.iter().filter(is_shared).count() >= 2 * cells.len();
        cells.retain(|cell| !is_comparable || is_shared(&cell));
        let approximate = cells.iter().map(hash_value).fold(0, u64::wrapping_add);
        let shared_columns = cells
            .iter()
            .filter(|_| is_comparable)
            .map(|(column, _)| *column);
        Some((Self { approximate, exact }, shared_columns.collect()))
    }
}

pub(super) fn hash_column_name(name: &str) -> u64 {
    hash_normalized_text(name)
}

/// Does not allocate, because all cores would contend for the allocator.
fn hash_normalized_text(text: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    if text.is_ascii() {
        let letters = text.bytes().filter(u8::is_ascii_alphanumeric);
        letters.for_each(|byte| char::from(byte.to_ascii_lowercase()).hash(&mut hasher));
    } else {
        normalize_name(text).for_each(|character| character.hash(&mut hasher));
    }
    hasher.finish()
}

fn hash_value(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Hashes a number by its value, a time by its minute with day and month in either order, and other
/// text by its letters and digits in any case and Unicode form.
fn hash_approximately(text: &str) -> u64 {
    let text: Cow<str> = if text.is_ascii() {
        text.into()
    } else {
        text.nfkc().collect()
    };
    if !text.contains(|character: char| character.is_ascii_digit()) {
        return hash_normalized_text(&text);
    }
    if let Ok(number) = text
        .parse::<f64>()
        .or_else(|_| text.replace(',', ".").parse())
        && number.abs() < MAX_EXACT_NUMBER
    {
        return number.to_bits();
    }
    let orders = [DateOrder::DayFirst, DateOrder::MonthFirst];
    if let Some(timestamp) = orders
        .into_iter()
        .find_map(|order| parse_timestamp(&text, order, &TimeZone::UTC))
    {
        let time = TimeZone::UTC.to_datetime(timestamp);
        let (month, day) = (time.month(), time.day());
        return hash_value((
            time.year(),
            month.min(day),
            month.max(day),
            time.hour(),
            time.minute(),
        ));
    }
    hash_normalized_text(&text)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn are_similar(left: &Value, right: &Value) -> bool {
        let compute_digest = |row: &Value, other: &Value| {
            let columns = other
                .as_object()
                .unwrap()
                .keys()
                .map(|name| hash_column_name(name))
                .collect();
            RowDigest::from_payload(row.to_string().as_bytes(), &columns)
                .unwrap()
                .0
        };
        let (left, right) = (compute_digest(left, right), compute_digest(right, left));
        assert_ne!(left.exact, right.exact);
        left.approximate == right.approximate
    }

    #[test]
    fn only_other_spellings_of_a_value_are_similar() {
        for (left, right, expected) in [
            ("2024-02-01", "2/1/2024", true),
            ("2024-01-31T00:00:00Z", "31 Jan 2024", true),
            ("3,50", "3.5", true),
            ("007", "7", true),
            ("MÖWE", "Mo\u{308}we", true),
            ("2024-02-01", "2024-02-02", false),
            ("10", "1", false),
            ("-1", "1", false),
        ] {
            assert_eq!(
                are_similar(&json!({"a": left}), &json!({"a": right})),
                expected,
                "{left} and {right}"
            );
        }
    }

    #[test]
    fn rows_must_share_most_columns_to_be_similar() {
        assert!(are_similar(
            &json!({"a": 1, "b": 2}),
            &json!({"a": 1, "b": 2, "c": 3})
        ));
        assert!(are_similar(
            &json!({"a": 1}),
            &json!({"a": 1, "private_x": 2})
        ));
        assert!(!are_similar(
            &json!({"a": 1, "b": 2}),
            &json!({"a": 1, "c": 3})
        ));
    }
}
