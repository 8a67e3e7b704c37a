//! Compares two cells by the values that each can mean, because spreadsheets respell values.
//!
//! `outline_cache` stores their keys, so a change to them needs a new `HASH_CONTEXT` there.

use std::borrow::Cow;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use unicode_normalization::UnicodeNormalization;

use super::rounding::{NumberReading, list_number_readings};
use super::time_readings::{TimeReading, list_partial_date_keys, list_time_readings};
use crate::DateOrder;
use crate::booleans::parse_boolean;
use crate::columns::{hash_characters, is_separator};

/// How two cells can state one value. The closest is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Agreement {
    Equal,
    Rounded,
    /// One cell displays the other in some format, but often means another value, as `1/2` does.
    Ambiguous,
}

/// The readings of a cell.
pub struct Spelling {
    /// Covers the letters, digits and symbols in any case and Unicode form. A boolean has that of its English word.
    text_hash: u64,
    /// The hash of a boolean's word in another language.
    local_boolean_hash: Option<u64>,
    pub numbers: Vec<NumberReading>,
    times: Vec<TimeReading>,
    partial_date_keys: Box<[u64]>,
}

impl Spelling {
    /// Without `date_order`, a date has a reading in each order.
    pub fn from_text(text: &str, date_order: Option<DateOrder>) -> Self {
        let text = normalize_unicode(text.trim().trim_matches('"'));
        let (mut numbers, mut times) = (Vec::new(), Vec::new());
        if text.contains(|character: char| character.is_ascii_digit()) {
            numbers = list_number_readings(&text);
            times = list_time_readings(
                &text,
                numbers.first().filter(|number| !number.is_ambiguous()),
                date_order,
            );
        }
        let literal_hash = hash_normalized_text(&text);
        let text_hash = parse_boolean(&text).map_or(literal_hash, |value| {
            hash_normalized_text(if value { "true" } else { "false" })
        });
        Self {
            text_hash,
            local_boolean_hash: (literal_hash != text_hash).then_some(literal_hash),
            numbers,
            times,
            partial_date_keys: list_partial_date_keys(&text).into(),
        }
    }

    pub fn is_date(&self) -> bool {
        self.times.iter().any(|time| time.is_date())
    }

    /// A date and a partial date agree if a key of one is the bitwise complement of a key of the other.
    pub fn iter_date_part_keys(&self) -> impl Iterator<Item = u64> {
        (self
            .times
            .iter()
            .flat_map(|time| time.iter_partial_date_keys()))
        .chain(self.partial_date_keys.iter().map(|key| !key))
    }

    fn is_part_of_date(&self, other: &Self) -> bool {
        (self.partial_date_keys.iter()).any(|&key| {
            other
                .iter_date_part_keys()
                .any(|other_key| other_key == key)
        })
    }

    /// Two cells that agree share a key, unless they agree as numbers or one is a part of a date.
    pub fn iter_keys(&self) -> impl Iterator<Item = u64> {
        self.times
            .iter()
            .map(|time| time.key)
            .chain([self.text_hash])
    }

    /// Like [`Self::iter_keys`], but a day shares a key with its times.
    pub fn iter_coarse_keys(&self) -> impl Iterator<Item = u64> {
        (self.times.iter().map(|time| time.get_coarse_key())).chain([self.text_hash])
    }

    /// The coarse key of a text, or of a time with one reading.
    pub fn get_required_key(&self) -> Option<u64> {
        self.iter_coarse_keys().next().filter(|_| {
            self.numbers.is_empty() && self.times.len() <= 1 && self.partial_date_keys.is_empty()
        })
    }

    /// `None` if no reading of this cell is one of `other`.
    pub fn compare_value(&self, other: &Self) -> Option<Agreement> {
        // Words of two languages, such as `Sand` and `Vero`, are more often two names.
        if (self.local_boolean_hash.zip(other.local_boolean_hash))
            .is_some_and(|(left, right)| left != right)
        {
            return None;
        }
        if self.text_hash == other.text_hash
            && (self.numbers.iter().chain(&other.numbers)).all(|number| number.is_ambiguous())
        {
            return Some(Agreement::Equal);
        }
        if self.is_part_of_date(other) || other.is_part_of_date(self) {
            return Some(Agreement::Rounded);
        }
        let time_agreements = (self.times.iter()).flat_map(|left| {
            other
                .times
                .iter()
                .filter_map(|right| left.compare_reading(*right))
        });
        let pairs = (self.numbers.iter())
            .flat_map(|left| other.numbers.iter().map(move |right| (left, right)));
        pairs
            .filter_map(|(left, right)| {
                let is_equal = left.value == right.value;
                let agreement = if left.is_ambiguous() || right.is_ambiguous() {
                    Agreement::Ambiguous
                } else if is_equal {
                    Agreement::Equal
                } else {
                    Agreement::Rounded
                };
                (left.matches_reading(*right) || is_equal && self.text_hash == other.text_hash)
                    .then_some(agreement)
            })
            .chain(time_agreements)
            .min()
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

fn normalize_unicode(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        text.into()
    } else {
        text.nfkc().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn display_with_another_common_meaning_is_ambiguous() {
        for pair in [
            ["-3.25", "(3.25)"],
            ["-1234.5", "($1,234.50)"],
            ["-3.25", "$ (3.25)"],
            ["-25%", "(25%)"],
            ["0.5", "1/2"],
            ["0.3", "2/7"],
            ["-2.75", "-2 3/4"],
            ["2024-05-17 06:30", "2024-05-17"],
            ["2024-05-17 23:30:10", "5/17/24"],
            ["2024-10-17", "17 listopada 2024"],
            ["2024-11-17", "17 listopada 2024"],
        ] {
            let [left, right] = pair.map(|text| Spelling::from_text(text, None));
            for agreement in [left.compare_value(&right), right.compare_value(&left)] {
                assert_eq!(agreement, Some(Agreement::Ambiguous), "{pair:?}");
            }
        }
    }

    #[test]
    fn month_names_of_many_languages_are_read() {
        let date = Spelling::from_text("2024-05-17", None);
        for text in [
            "17 maja 2024",
            "17. května 2024",
            "17. toukokuuta 2024",
            "2024. május 17.",
            "17 мая 2024 г.",
            "17 Μαΐου 2024",
            "17 Mayıs 2024 Cuma",
            "viernes, 17 de mayo de 2024",
            "2024 m. gegužės 17 d.",
            "2024년 5월 17일",
            "2024年05月17日（金曜日）",
            "17 tháng 5 2024",
            "17 मई 2024",
            "17 مايو 2024",
            "17-kvě-24",
            "vrijdag 17 mei 2024",
            "May 17th, 2024",
        ] {
            let agreement = Spelling::from_text(text, None).compare_value(&date);
            assert_eq!(agreement, Some(Agreement::Equal), "{text}");
        }
    }

    #[test]
    fn only_other_spellings_of_a_value_agree_with_it() {
        for (left, right, expected) in [
            ("2024-02-01", "2/1/2024", true),
            ("2024-01-31T00:00:00Z", "31 Jan 2024", true),
            ("1994-01-31T06:30:12", "1/31/94 6:30", true),
            ("2024-01-31", "31-Jan-24", true),
            ("18:30", "6:30:00 PM", true),
            ("2024-01-31", "45322", true),
            ("2024-01-31 06:30", "45322,27083", true),
            ("3,50", "3.5", true),
            ("007", "7", true),
            ("1234567.5", "1.234.567,50", true),
            ("-1234.5", "-1,234.50", true),
            ("12’345", "12\u{202f}345", true),
            ("12500", "12,500", true),
            ("12.5", "12,500", true),
            ("MÖWE", "Mo\u{308}we", true),
            ("2024-02-01", "2024-02-02", false),
            ("2024-01-31", "45323", false),
            // As serial dates, these are 2 January and 1 February.
            ("45293", "45323", false),
            ("2024-01-02", "2024-02-01", false),
            ("1924-01-02", "2024-01-02", false),
            ("2024-01-02T06:30:10", "2024-01-02T06:30:20", false),
            ("♂", "♀", false),
            ("1.5 m", "15 m", false),
            ("-5 m", "5 m", false),
            ("[-4.5,51.2]", "[4.5,51.2]", false),
            ("[-4.5,-51.2]", "[ -4.5, -51.2 ]", true),
            ("Plot-1: 3,5 m", "plot 1 3.5m", true),
            ("6:30", "6:31", false),
            ("1000", "1", false),
            ("10", "1", false),
            ("-1", "1", false),
            ("51.123456789", "51,12345679", true),
            ("-2.675", "-2.68", true),
            ("0.125", "0.12", true),
            ("9.996", "10.00", true),
            ("-0.0004", "0.00", true),
            ("1234567.4", "1,234,567", true),
            ("0.0000123456", "1.23E-05", true),
            ("12345678901234567890", "1.23457E+19", true),
            ("25%", "25.00%", true),
            ("1234.6", "1,235", true),
            ("00:02:30", "02:30", true),
            ("25:30", "25:30:00", true),
            ("123456789012345678", "123456789012346000", true),
            ("2024-05-17", "17 May 24", true),
            ("2024-05-17", "17 mei 2024", true),
            ("2024-05-17", "20240517", true),
            ("06:30", "06.30", true),
            ("51.25", "51.25°", true),
            ("06:30:45.123456", "06:30:45.123", true),
            ("06:30:45.16", "06:30:45.2", true),
            ("2024-05-17T23:59:59.9996Z", "2024-05-18 00:00:00.000", true),
            ("2024-05-17T06:30:45", "45429.2714", true),
            ("2024-05-17T06:31:01", "45429.2715", true),
            ("2024-05-17T06:30:20", "45429.2714", false),
            ("06:30:45.100", "06:30:45.123", false),
            ("06:30:45.1", "06:30:45.2", false),
            ("06:30:45.123456", "06:30:45.125", false),
            ("3.54", "3.50", false),
            ("2.674", "2.68", false),
            ("-2.68", "2.7", false),
            ("1e-300", "1", false),
            ("12345678901234567890", "12345678901234567891", false),
            ("2024-04-14 06:30:10", "14/04/2024 06:30:50", false),
            ("1924-04-14", "14/04/2024", false),
            ("2024-03-17", "17 mei 2024", false),
            ("00:02", "02:30", false),
            ("2024-05-17", "Fri, May 17, 24", true),
            ("2024-05-17", "24-05-17", true),
            ("17-05-24", "24-05-17", false),
            ("2024-05-17", "17-May", true),
            ("2024-05-17", "May-24", true),
            ("2024-05-18", "17-May", false),
            ("2017-05-18", "17-May", false),
            ("2023-05-17", "May-24", false),
            ("06:30", "0630", true),
            ("06:31", "0630", false),
            ("00:02:30", "02:30.0", true),
            ("00:02:30.400", "02:30.7", false),
            ("17", "17g", true),
            ("17", "17 m²", true),
            ("17 m³", "17 m²", false),
            ("-3.25", "-$3.25", true),
            ("3.25", "-$3.25", false),
            ("5", "5a", false),
            ("5", ".5", false),
            ("5 m", "5 km", false),
            ("TRUE", "WAAR", true),
            ("false", "ЛОЖЬ", true),
            ("TRUE", "ONWAAR", false),
            ("SAND", "Sand", true),
            ("Sand", "Vero", false),
            ("18:45", "6:45 nachm.", true),
            ("2024-05-17 18:45", "17/05/2024 6:45 p. m.", true),
            ("06:45", "6:45 nachm.", false),
            ("2024-08-17", "17 VIII. 2024", true),
            ("2024-08-17", "17 8月 2024", true),
            ("2024-05-17", "V 17", false),
            ("3.25", "(3.25)", false),
            ("(3,25)", "(3.25)", true),
            ("(3.2)", "(3.25)", false),
            ("1/2", "2/4", false),
            ("1/2", "1-2", true),
            ("1/2", "1", false),
            ("1/2", "0.6", false),
            ("3/2", "1.5", false),
            ("2024-05-17 06:30", "17 mei 2024 6:30", true),
            ("2024-05-17 06:30", "2024-05-18", false),
            ("2024-05-17 06:30", "1924-05-17", false),
            ("2024-05-17 06:30", "2024-05-17 00:00", false),
            ("2024-05-17", "before 17 maja 2024", false),
        ] {
            let [first, second] = [left, right].map(|text| Spelling::from_text(text, None));
            for agreement in [first.compare_value(&second), second.compare_value(&first)] {
                assert_eq!(agreement.is_some(), expected, "{left} and {right}");
            }
        }
    }
}
