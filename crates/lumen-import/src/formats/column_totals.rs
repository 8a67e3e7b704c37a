//! Recognizes a summary row by its numbers, whatever its label is.

use super::row::Row;

/// An observation often equals the sum of fewer numbers above it, as in 1, 2, 3.
const MIN_ADDEND_COUNT: usize = 4;
const RELATIVE_TOLERANCE: f64 = 1e-9;

#[derive(Clone, Copy, Default)]
struct Number {
    value: f64,
    /// The value of its last digit.
    precision: f64,
}

impl Number {
    /// Accepts a decimal comma, without the cost of an exact conversion.
    fn parse(text: &str) -> Option<Self> {
        let (mut digits, mut precision, mut is_fraction) = (None, 1.0, false);
        let text = text.trim_ascii();
        for byte in text.strip_prefix('-').unwrap_or(text).bytes() {
            match byte {
                b'0'..=b'9' => digits = Some(10.0 * digits.unwrap_or(0.0) + f64::from(byte - b'0')),
                b'.' | b',' if !is_fraction => is_fraction = true,
                _ => return None,
            }
            if is_fraction && byte.is_ascii_digit() {
                precision *= 0.1;
            }
        }
        let sign = if text.starts_with('-') { -1.0 } else { 1.0 };
        let value = sign * digits? * precision;
        Some(Self { value, precision })
    }
}

#[derive(Default)]
struct ColumnTotal {
    column_index: usize,
    sum: f64,
    count: usize,
    nonzero_count: usize,
    /// The last value, with the finest precision so far.
    last_number: Number,
    is_varying: bool,
}

impl ColumnTotal {
    fn add_number(&mut self, mut number: Number) {
        if self.count > 0 {
            self.is_varying |= number.value != self.last_number.value;
            number.precision = number.precision.min(self.last_number.precision);
        }
        self.sum += number.value;
        self.count += 1;
        self.nonzero_count += usize::from(number.value != 0.0);
        self.last_number = number;
    }

    fn is_sum(&self, number: Number, min_count: usize) -> bool {
        self.nonzero_count >= min_count && is_equal(number.value, self.sum)
    }

    /// The mean of few numbers, or a rounded one, counts only with more decimals than they have.
    fn is_mean(&self, number: Number, min_count: usize) -> bool {
        let mean = self.sum / self.count as f64;
        let is_rounded = number.precision < self.last_number.precision
            && (number.value - mean).abs() <= number.precision / 2.0;
        self.is_varying && (self.count >= min_count && is_equal(number.value, mean) || is_rounded)
    }
}

fn is_equal(left: f64, right: f64) -> bool {
    (left / right - 1.0).abs() < RELATIVE_TOLERANCE
}

/// The totals of the columns that have numbers.
pub struct ColumnTotals(Vec<ColumnTotal>);

impl ColumnTotals {
    pub fn new(sample: &[Row], width: usize) -> Self {
        let has_numbers = |&index: &usize| {
            let mut texts = sample.iter().map(|row| row.get_text(index));
            texts.any(|text| Number::parse(text).is_some())
        };
        let create_total = |column_index| ColumnTotal {
            column_index,
            ..ColumnTotal::default()
        };
        Self((0..width).filter(has_numbers).map(create_total).collect())
    }

    pub fn add_row(&mut self, row: &Row) {
        for total in &mut self.0 {
            if let Some(number) = Number::parse(row.get_text(total.column_index)) {
                total.add_number(number);
            }
        }
    }

    /// Whether the numbers of `row` are sums or means of the added rows, and chance does not explain
    /// that. `is_sparser` says that it has fewer values than they have.
    pub fn is_summary(&self, row: &Row, is_sparser: bool) -> bool {
        let min_count = if is_sparser { 2 } else { MIN_ADDEND_COUNT };
        let (mut has_evidence, mut has_other_number) = (false, false);
        for total in &self.0 {
            let text = row.get_text(total.column_index);
            let Some(number) = Number::parse(text) else {
                continue;
            };
            if total.is_sum(number, min_count) {
                return true;
            }
            let is_aggregate = total.is_sum(number, 2) || total.is_mean(number, min_count.min(3));
            let significant_text = text.trim_matches(['0', '.', ',', '-', ' ']);
            has_evidence |= is_aggregate && (is_sparser || significant_text.len() > 1);
            has_other_number |= !is_aggregate && number.value != total.last_number.value;
        }
        has_evidence && !has_other_number
    }
}
