//! The tests of one value of a payload.

use std::cell::LazyCell;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use unicode_normalization::UnicodeNormalization;

use crate::decimal::Decimal;
use crate::inference::is_missing;
use crate::number::{is_code, is_json_number, parse_quantity};
use crate::{DateSpan, get_cell_text, parse_finite_number};

/// A value in the form in which equality compares it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ComparedValue {
    text: String,
    quantity: Option<Decimal>,
    /// Whether only normalization made `text` a number, as for `10²`.
    has_digit_symbol: bool,
}

impl ComparedValue {
    pub fn parse(value: &str) -> Self {
        let text = normalize_text(value);
        let is_digit_symbol = |character: char| {
            character.is_numeric() && !matches!(character, '0'..='9' | '０'..='９')
        };
        let has_digit_symbol =
            value.contains(is_digit_symbol) && parse_finite_number(&text).is_some();
        let is_quantity = !has_digit_symbol && !is_code(&text) && parse_quantity(&text).is_some();
        let quantity = is_quantity.then(|| Decimal::parse(&text)).flatten();
        Self {
            text,
            quantity,
            has_digit_symbol,
        }
    }
}

/// A test of one value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Predicate {
    /// The value is that text, or another spelling of that quantity.
    Equals(ComparedValue),
    /// The value is these normalized words, or continues after them with a space.
    StartsWithWords(String),
    /// The value is a number from `min` to `max`, inclusive.
    InRange { min: Decimal, max: Decimal },
    /// All days of the value are among these.
    InDateSpan(DateSpan),
}

impl Predicate {
    fn list_numbers(&self) -> Vec<&Decimal> {
        match self {
            Self::Equals(value) => value.quantity.iter().collect(),
            Self::InRange { min, max } => vec![min, max],
            _ => Vec::new(),
        }
    }

    /// What counts against the limit of a filter's bytes.
    pub fn count_text_bytes(&self) -> usize {
        let numbers = self.list_numbers().into_iter();
        let digit_count = numbers.map(Decimal::count_excess_digits).sum();
        match self {
            Self::Equals(ComparedValue { text, .. }) | Self::StartsWithWords(text) => {
                text.len().max(digit_count)
            }
            _ => digit_count,
        }
    }

    pub fn has_finite_numbers(&self) -> bool {
        self.list_numbers().iter().all(|it| it.rounded.is_finite())
    }
}

/// Whether `value` satisfies any of `predicates`; `None` if none can decide it.
pub(crate) fn evaluate_predicates(
    predicates: &[Predicate],
    value: &RawValue,
    parse_days: impl Fn(&str) -> Option<DateSpan>,
) -> Option<bool> {
    let text = get_cell_text(value);
    let cell = LazyCell::new(|| ComparedValue::parse(&text));
    let rounded = LazyCell::new(|| parse_finite_number(&text));
    let number = LazyCell::new(|| Decimal::parse(&text));
    let days = LazyCell::new(|| parse_days(&text));
    let is_present = LazyCell::new(|| !is_missing(&text));
    let decide = |matches: bool| (matches || *is_present).then_some(matches);
    let results = predicates.iter().map(|predicate| match predicate {
        Predicate::Equals(expected) => {
            let quantity = || match is_json_number(value) {
                true => &*number,
                false => &cell.quantity,
            };
            decide(
                (expected.quantity.is_some() && *quantity() == expected.quantity)
                    || (cell.has_digit_symbol == expected.has_digit_symbol
                        && cell.text == expected.text),
            )
        }
        Predicate::StartsWithWords(words) => {
            let remainder = cell.text.strip_prefix(words.as_str());
            decide(remainder.is_some_and(|it| it.is_empty() || it.starts_with(' ')))
        }
        // Rounding preserves the order, so only a number that rounds to a bound needs its digits.
        Predicate::InRange { min, max } => match (*rounded)? {
            rounded if rounded != min.rounded && rounded != max.rounded => {
                Some((min.rounded..max.rounded).contains(&rounded))
            }
            _ => Some((min..=max).contains(&number.as_ref()?)),
        },
        Predicate::InDateSpan(bounds) => days.as_ref()?.is_within(*bounds),
    });
    results.max().flatten()
}

/// Removes differences in case, in whitespace and in the encoding of accents.
pub(crate) fn normalize_text(text: &str) -> String {
    let text = text.trim();
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~')) && !text.contains("  ") {
        return text.to_ascii_lowercase();
    }
    // Some letters compose with an accent only in lowercase.
    let text: String = text.nfkc().flat_map(char::to_lowercase).nfc().collect();
    // These letters have the uppercase form of other lowercase letters.
    let text = text.replace('ß', "ss").replace('ς', "σ");
    Vec::from_iter(text.split_whitespace()).join(" ")
}
