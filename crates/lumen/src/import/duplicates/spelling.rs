//! Hashes a cell so that the spellings which spreadsheets give to one value are equal.
//!
//! `outline_cache` stores these hashes, so a change to them needs a new `HASH_CONTEXT` there.

use std::borrow::Cow;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use lumen_query::parse_number;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use super::rounding::round_number;
use crate::import::DateOrder;
use crate::import::columns::{hash_characters, is_separator};
use crate::import::dates::parse_timestamp;

/// Larger numbers are identifiers, which an `f64` would round.
pub const MAX_EXACT_NUMBER: f64 = 1e15;
/// A spreadsheet's serial date counts days.
const UNIX_EPOCH_SERIAL_DATE: f64 = 25_569.0;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// How a cell is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Notation {
    /// It starts with its year, and has seconds or no time.
    IsoDate,
    /// The same with only hours and minutes.
    IsoMinute,
    /// Any other date or time. Its order of day and month, its century or its seconds may be unknown.
    LocalDate,
    /// As in `1,234`, with either a decimal mark or a thousands separator.
    AmbiguousNumber,
    /// At least 1,000, so it can be another spelling of the notations above.
    LargeNumber,
    OtherNumber,
    Text,
}

impl Notation {
    pub const DATES: [Self; 3] = [Self::IsoDate, Self::IsoMinute, Self::LocalDate];

    pub fn is_date(self) -> bool {
        Self::DATES.contains(&self)
    }

    pub fn is_number(self) -> bool {
        self != Self::Text && !self.is_date()
    }
}

/// The notation and the value of a cell.
#[derive(Clone, Copy)]
pub struct Spelling {
    pub notation: Notation,
    /// Covers a time to the minute, without its century and with day and month in either order, and
    /// other text by its letters, digits and symbols in any case and Unicode form. A large number has
    /// the hash of the serial date that it may be.
    pub loose_hash: u64,
    /// The same, but covers all of a date in ISO order, and the value of a number.
    pub strict_hash: u64,
}

impl Spelling {
    pub fn from_text(text: &str) -> Self {
        let text = normalize_unicode(text);
        let has_digits = text.contains(|character: char| character.is_ascii_digit());
        let number = has_digits
            .then(|| parse_number(&text))
            .flatten()
            .filter(|number| number.is_finite());
        let (notation, loose_hash, strict_hash) = match number {
            Some(number) if number.abs() >= MAX_EXACT_NUMBER => {
                (Notation::OtherNumber, 0, Some(hash_normalized_text(&text)))
            }
            Some(number) if number.abs() >= 1000.0 => {
                let second = ((number - UNIX_EPOCH_SERIAL_DATE) * SECONDS_PER_DAY).round();
                let hash =
                    Timestamp::from_second(second as i64).map_or(number.to_bits(), hash_minute);
                (Notation::LargeNumber, hash, Some(number.to_bits()))
            }
            Some(number) => match text.as_bytes() {
                [.., b',' | b'.', _, _, _] => {
                    (Notation::AmbiguousNumber, 0, Some(number.to_bits()))
                }
                _ => (Notation::OtherNumber, 0, Some(number.to_bits())),
            },
            None if has_digits && let Some(time) = parse_time(&text) => {
                let notation = match text.bytes().take_while(u8::is_ascii_digit).count() {
                    4 if text.matches(':').count() == 1 => Notation::IsoMinute,
                    4 => Notation::IsoDate,
                    _ => Notation::LocalDate,
                };
                (
                    notation,
                    hash_minute(time),
                    (notation != Notation::LocalDate).then(|| time.as_second() as u64),
                )
            }
            None => (Notation::Text, hash_normalized_text(&text), None),
        };
        Self {
            notation,
            loose_hash,
            strict_hash: strict_hash.unwrap_or(loose_hash),
        }
    }
}

/// Hashes the number `text` after rounding it to `decimal_count`. `column_notation` is its column's
/// entry in the mixed columns.
pub fn hash_number(
    text: &str,
    spelling: Spelling,
    decimal_count: Option<i8>,
    column_notation: Option<Notation>,
) -> u64 {
    let may_have_thousands =
        column_notation.is_some() && spelling.notation == Notation::AmbiguousNumber;
    let rounded = decimal_count
        .filter(|_| !may_have_thousands)
        .and_then(|count| round_number(text, count));
    let bits = rounded.map_or(spelling.strict_hash, f64::to_bits);
    match (column_notation, spelling.notation) {
        (Some(Notation::AmbiguousNumber), Notation::LargeNumber) => {
            (f64::from_bits(bits) / 1000.0).to_bits()
        }
        _ => bits,
    }
}

pub fn hash_value(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Ignores separators, except that `1.5 m` is not `15 m`, and `-5 m` is not `5 m`. Does not allocate,
/// because all cores would contend for the allocator.
fn hash_normalized_text(text: &str) -> u64 {
    let (mut previous, mut follows_digit, mut mark) = (' ', false, None);
    hash_characters(
        text.chars()
            .flat_map(|character| {
                let is_minus = character == '-' && !previous.is_alphanumeric();
                previous = character;
                if is_separator(character) {
                    mark = if follows_digit && !is_minus {
                        Some(' ')
                    } else {
                        is_minus.then_some('-')
                    };
                    return [None, None];
                }
                follows_digit = character.is_ascii_digit();
                [mark.take().filter(|_| follows_digit), Some(character)]
            })
            .flatten(),
    )
}

pub fn normalize_unicode(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        text.into()
    } else {
        text.nfkc().collect()
    }
}

/// Omits the century, which a two-digit year lacks.
fn hash_minute(timestamp: Timestamp) -> u64 {
    let time = TimeZone::UTC.to_datetime(timestamp);
    let (month, day) = (time.month(), time.day());
    hash_value((
        time.year() % 100,
        month.min(day),
        month.max(day),
        time.hour(),
        time.minute(),
    ))
}

/// Also accepts a time without a date, and a date that ends with a two-digit year.
fn parse_time(text: &str) -> Option<Timestamp> {
    let parse_any_order = |text: &str| {
        [DateOrder::DayFirst, DateOrder::MonthFirst]
            .into_iter()
            .find_map(|order| parse_timestamp(text, order, &TimeZone::UTC).ok())
    };
    parse_any_order(text).or_else(|| {
        let first_word = text.split(' ').next()?;
        if !first_word.starts_with(|character: char| character.is_ascii_digit()) {
            return None;
        }
        if first_word.contains(':') {
            return parse_any_order(&format!("2000-01-01 {text}"));
        }
        let (day_and_month, year_and_time) = text.split_at(first_word.rfind(['-', '/', '.'])? + 1);
        parse_any_order(&format!("{day_and_month}20{year_and_time}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_spellings_of_a_value_have_its_hash() {
        let [date, ambiguous] = [Notation::LocalDate, Notation::AmbiguousNumber].map(Some);
        for (left, right, column_notation, expected) in [
            ("2024-02-01", "2/1/2024", date, true),
            ("2024-01-31T00:00:00Z", "31 Jan 2024", date, true),
            ("1994-01-31T06:30:12", "1/31/94 6:30", date, true),
            ("2024-01-31", "31-Jan-24", date, true),
            ("18:30", "6:30:00 PM", None, true),
            ("2024-01-31", "45322", date, true),
            ("2024-01-31 06:30", "45322,27083", date, true),
            ("3,50", "3.5", None, true),
            ("007", "7", None, true),
            ("1234567.5", "1.234.567,50", None, true),
            ("-1234.5", "-1,234.50", None, true),
            ("12’345", "12\u{202f}345", None, true),
            ("12500", "12,500", ambiguous, true),
            ("12.5", "12,500", ambiguous, true),
            ("MÖWE", "Mo\u{308}we", None, true),
            ("2024-02-01", "2024-02-02", None, false),
            ("2024-01-31", "45323", date, false),
            // As serial dates, these are 2 January and 1 February.
            ("45293", "45323", None, false),
            ("2024-01-02", "2024-02-01", None, false),
            ("1924-01-02", "2024-01-02", None, false),
            ("2024-01-02T06:30:10", "2024-01-02T06:30:20", None, false),
            ("♂", "♀", None, false),
            ("1.5 m", "15 m", None, false),
            ("-5 m", "5 m", None, false),
            ("[-4.5,51.2]", "[4.5,51.2]", None, false),
            ("[-4.5,-51.2]", "[ -4.5, -51.2 ]", None, true),
            ("Plot-1: 3,5 m", "plot 1 3.5m", None, true),
            ("6:30", "6:31", None, false),
            ("1000", "1", None, false),
            ("10", "1", None, false),
            ("-1", "1", None, false),
        ] {
            let hashes = [left, right].map(|text| {
                match (Spelling::from_text(text), column_notation == date) {
                    (spelling, true) => spelling.loose_hash,
                    (spelling, false) => hash_number(text, spelling, None, column_notation),
                }
            });
            assert_eq!(hashes[0] == hashes[1], expected, "{left} and {right}");
        }
    }
}
