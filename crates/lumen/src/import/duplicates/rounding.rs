//! Compares numbers that one side has rounded, by rounding both sides to the lower precision.

use lumen_query::parse_number;

use super::spelling::MAX_EXACT_NUMBER;

/// Further numbers of a row share these slots.
const SLOT_COUNT: usize = 16;

/// The decimals of each number of a row, in the order of the columns' hashes. `1.2E+5` has -4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Precision([i8; SLOT_COUNT]);

impl Precision {
    pub fn add_number(&mut self, number_index: usize, decimal_count: i8) {
        let slot = &mut self.0[number_index % SLOT_COUNT];
        if number_index < SLOT_COUNT || decimal_count > *slot {
            *slot = decimal_count;
        }
    }

    pub fn get_decimal_count(self, number_index: usize) -> i8 {
        self.0[number_index % SLOT_COUNT]
    }

    /// The precision at which two groups of rows can be compared, unless that changes no number.
    /// A group's highest count applies, because spreadsheets omit trailing zeros.
    pub fn find_common(
        left: impl Iterator<Item = Self>,
        right: impl Iterator<Item = Self>,
    ) -> Option<Self> {
        let select_higher = |left: Self, right| left.combine_slots(right, i8::max);
        let (left, right) = (left.reduce(select_higher)?, right.reduce(select_higher)?);
        (left != right).then(|| left.combine_slots(right, i8::min))
    }

    fn combine_slots(self, other: Self, combine: fn(i8, i8) -> i8) -> Self {
        Self(std::array::from_fn(|index| {
            combine(self.0[index], other.0[index])
        }))
    }
}

/// The decimals of the number `text`, minus its exponent.
pub fn count_decimals(text: &str) -> i8 {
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

/// Rounds the decimal digits, with ties away from zero, as spreadsheets do. `None` for a number
/// with too many digits for that, such as a long identifier.
pub fn round_number(text: &str, decimal_count: i8) -> Option<f64> {
    let scale = 10f64.powi(decimal_count.into());
    let units = parse_number(text)? * scale;
    // 15 digits hide the binary error, by which 2.675 would be below the tie.
    let units: f64 = format!("{units:.14e}").parse().ok()?;
    // The addition turns -0 into 0.
    (units.abs() < MAX_EXACT_NUMBER).then(|| units.round() / scale + 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rounded_form_equals_a_number_at_the_lower_precision() {
        for (precise, rounded, expected) in [
            ("51.123456789", "51,12345679", true),
            ("-2.675", "-2.68", true),
            ("9.996", "10.00", true),
            ("-0.0004", "0.00", true),
            ("1234567.4", "1,234,567", true),
            ("0.0000123456", "1.23E-05", true),
            ("12345678901234567890", "1.23457E+19", true),
            ("3.54", "3.50", false),
            ("2.674", "2.68", false),
            ("-2.68", "2.7", false),
            ("1e-300", "1", false),
        ] {
            let [left, right] =
                [precise, rounded].map(|text| round_number(text, count_decimals(rounded)).unwrap());
            assert_eq!(left == right, expected, "{precise} and {rounded}");
        }
        assert_eq!(round_number("12345678901234567890", 0), None);
    }
}
