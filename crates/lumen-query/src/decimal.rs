//! Exact decimal numbers.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::number::{MAX_EXACT_DIGIT_COUNT, parse_number_with};
use crate::parse_finite_number;

/// The number `sign * 0.digits * 10^exponent`, within the range of an `f64`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Decimal {
    /// -1, 0 or 1.
    sign: i8,
    exponent: i64,
    /// Without leading and trailing zeros.
    digits: String,
    /// The nearest `f64`.
    pub rounded: f64,
}

impl Decimal {
    /// Accepts the spellings of [`parse_finite_number`]. A fraction that is a printed `f64`, such as
    /// `4.2999999999999998`, has the value of that float's shortest form.
    pub fn parse(text: &str) -> Option<Self> {
        parse_finite_number(text)?;
        let number = parse_number_with(&text.trim().replace('−', "-"), Self::parse_literal)?;
        let digit_count = number.digits.len();
        let is_fraction = digit_count as i64 > number.exponent;
        if digit_count > MAX_EXACT_DIGIT_COUNT && is_fraction && number.fits_float() {
            return Self::parse_literal(&format!("{:e}", number.rounded));
        }
        Some(number)
    }

    fn parse_literal(text: &str) -> Option<Self> {
        let rounded: f64 = text.parse().ok()?;
        let magnitude = text.trim_start_matches(['+', '-']);
        let (mantissa, exponent) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        let digits = digits.trim_start_matches('0');
        let shift = digits.len() as i64 - fraction.len() as i64;
        let (sign, exponent) = match digits {
            "" => (0, 0),
            _ => (
                rounded.signum() as i8,
                shift.checked_add(exponent.parse().ok()?)?,
            ),
        };
        let digits = digits.trim_end_matches('0').into();
        Some(Self {
            sign,
            exponent,
            digits,
            rounded,
        })
    }

    /// `None` for a fraction, or beyond the range of `i64`.
    pub fn to_integer(&self) -> Option<i64> {
        if self.sign == 0 {
            return Some(0);
        }
        let zero_count = self.exponent.checked_sub(self.digits.len() as i64)?;
        let scale = 10_i128.checked_pow(zero_count.try_into().ok()?)?;
        let magnitude = scale.checked_mul(self.digits.parse().ok()?)?;
        (magnitude * i128::from(self.sign)).try_into().ok()
    }

    /// The digits beyond those of the shortest form of any `f64`.
    pub fn count_excess_digits(&self) -> usize {
        self.digits.len().saturating_sub(MAX_EXACT_DIGIT_COUNT + 2)
    }

    /// Whether printing the nearest `f64` restores every digit.
    pub fn fits_float(&self) -> bool {
        let (rounded, precision) = (self.rounded, self.digits.len().saturating_sub(1));
        let is_equal = |text: String| Self::parse_literal(&text).as_ref() == Some(self);
        is_equal(format!("{rounded:e}"))
            || is_equal(format!(
                "{rounded:.0$e}",
                precision.min(MAX_FLOAT_DIGIT_COUNT)
            ))
    }
}

/// The significant digits of the longest decimal expansion of an `f64`.
const MAX_FLOAT_DIGIT_COUNT: usize = 767;

impl PartialOrd for Decimal {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let order = (self.exponent, &self.digits).cmp(&(other.exponent, &other.digits));
        let order = if self.sign < 0 {
            order.reverse()
        } else {
            order
        };
        Some(self.sign.cmp(&other.sign).then(order))
    }
}
