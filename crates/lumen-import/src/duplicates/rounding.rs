//! The numbers that a cell can mean, and whether one is a rounded form of another.

use lumen_query::parse_number;

use crate::columns::hash_characters;
use crate::vocabulary::is_listed;

/// Larger numbers are identifiers, which an `f64` would round.
const MAX_EXACT_NUMBER: f64 = 1e15;
/// A spreadsheet replaces further digits by zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// The suffixes that are units even without a space. NFKC turns `m²` into `m2`.
const UNITS: &str = "mg g kg mm cm m km ml l ha min cm2 m2 km2 cm3 m3";
const CURRENCY_SYMBOLS: [char; 4] = ['$', '€', '£', '¥'];
/// Half of the largest gap between two fractions with denominators of one digit.
const MAX_FRACTION_ERROR: f64 = 1.0 / 36.0;

#[derive(Clone, Copy, PartialEq)]
enum Notation {
    Decimal,
    /// A negative number, as in accounting.
    Parentheses,
    Fraction,
}

#[derive(Clone, Copy)]
pub struct NumberReading {
    pub value: f64,
    /// `1.2E+5` has -4.
    pub decimal_count: i8,
    /// The hash of the text after the last digit.
    pub unit: Option<u64>,
    /// True for `5 m`, `5g` and `5°`, which a number format makes of 5, but not for `5a`, `5+` or `5%`.
    is_unit_optional: bool,
    /// Reads the mark in `1,234` as a thousands separator.
    is_alternative: bool,
    notation: Notation,
}

impl NumberReading {
    /// In field data, parentheses often mark doubt, and `1/2` often counts two sexes.
    pub fn is_ambiguous(self) -> bool {
        self.notation != Notation::Decimal
    }

    /// The maximum difference from another form of this number that has `decimal_count` decimals.
    /// It includes both results of a tie.
    pub fn compute_tolerance(self, decimal_count: i8) -> f64 {
        let binary_error = self.value.abs() * f64::EPSILON * 2.0;
        if decimal_count == self.decimal_count {
            return binary_error;
        }
        0.5 / 10f64.powi(decimal_count.min(self.decimal_count).into()) + binary_error
    }

    pub fn matches_reading(self, other: Self) -> bool {
        let has_same_unit = match (self.unit, other.unit) {
            (Some(left), Some(right)) => left == right,
            _ => self.is_unit_optional && other.is_unit_optional,
        };
        let has_fraction = [self.notation, other.notation].contains(&Notation::Fraction);
        has_same_unit
            && !(self.is_ambiguous() && other.is_ambiguous())
            && (!has_fraction || (self.value - other.value).abs() <= MAX_FRACTION_ERROR)
            && !(self.is_alternative && other.is_alternative)
            && (self.value.abs() < MAX_EXACT_NUMBER || self.decimal_count != other.decimal_count)
            && (self.value - other.value).abs() <= self.compute_tolerance(other.decimal_count)
    }
}

pub fn list_number_readings(text: &str) -> Vec<NumberReading> {
    let amount = text.trim_start_matches(CURRENCY_SYMBOLS).trim_start();
    if let Some(amount) = amount
        .strip_prefix('(')
        .and_then(|text| text.strip_suffix(')'))
    {
        let negate_reading = |reading: NumberReading| NumberReading {
            value: -reading.value.abs(),
            notation: Notation::Parentheses,
            ..reading
        };
        return list_decimal_readings(amount)
            .into_iter()
            .map(negate_reading)
            .collect();
    }
    parse_fraction(text).map_or_else(|| list_decimal_readings(text), |reading| vec![reading])
}

/// Reads a proper fraction with an optional whole part, as in `-2 3/4`.
fn parse_fraction(text: &str) -> Option<NumberReading> {
    let (sign, text) = text
        .strip_prefix('-')
        .map_or((1.0, text), |text| (-1.0, text));
    let (prefix, denominator) = text.split_once('/')?;
    let (whole, numerator) = prefix.trim().split_once(' ').unwrap_or(("0", prefix));
    let parse_part = |part: &str| part.trim().parse::<u32>().ok().map(f64::from);
    let fraction = parse_part(numerator)? / parse_part(denominator)?;
    (0.0 < fraction && fraction < 1.0).then_some(NumberReading {
        value: sign * (parse_part(whole)? + fraction),
        decimal_count: 0,
        unit: None,
        is_unit_optional: true,
        is_alternative: false,
        notation: Notation::Fraction,
    })
}

fn list_decimal_readings(text: &str) -> Vec<NumberReading> {
    let without_exponent = (text.strip_suffix(['2', '3'])).filter(|prefix| prefix.ends_with('m'));
    let digits = without_exponent
        .unwrap_or(text)
        .trim_end_matches(|character: char| !character.is_ascii_digit());
    let suffix = text[digits.len()..].trim_end_matches('.');
    let (sign, digits) = match digits.strip_prefix('-') {
        Some(amount) if amount.starts_with(CURRENCY_SYMBOLS) => (-1.0, amount),
        _ => (1.0, digits),
    };
    let digits = digits
        .trim_start()
        .trim_start_matches(CURRENCY_SYMBOLS)
        .trim_start();
    let Some(value) = parse_number(digits).filter(|value| value.is_finite()) else {
        return Vec::new();
    };
    let reading = NumberReading {
        value: sign * value,
        decimal_count: count_decimals(digits),
        unit: (!suffix.is_empty()).then(|| hash_characters(suffix.trim().chars())),
        is_unit_optional: suffix.is_empty()
            || is_listed(UNITS, suffix)
            || suffix.trim().starts_with('°')
            || suffix.starts_with(' ') && !suffix.contains(['%', '?', '+']),
        is_alternative: false,
        notation: Notation::Decimal,
    };
    let mut readings = vec![reading];
    if (1.0..1000.0).contains(&value.abs())
        && reading.decimal_count == 3
        && matches!(digits.as_bytes(), [.., b',' | b'.', _, _, _])
    {
        readings.push(NumberReading {
            value: (reading.value * 1000.0).round(),
            decimal_count: 0,
            is_alternative: true,
            ..reading
        });
    }
    readings
}

/// The decimals of the number `text`, minus its exponent or the zeros that end a long integer.
fn count_decimals(text: &str) -> i8 {
    if text.bytes().all(|byte| byte.is_ascii_digit())
        && let Some(tail) = text.get(SPREADSHEET_DIGIT_COUNT..)
        && tail.bytes().all(|byte| byte == b'0')
    {
        return -i8::try_from(tail.len()).unwrap_or(i8::MAX);
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let digit_count = mantissa
        .rfind(['.', ','])
        // A repeated mark separates thousands.
        .filter(|&index| !mantissa[..index].contains(&mantissa[index..=index]))
        .map_or(0, |index| mantissa.len() - index - 1);
    i8::try_from(digit_count)
        .unwrap_or(i8::MAX)
        .saturating_sub(exponent.parse().unwrap_or(0))
}
