//! Recognizes a summary row by its numbers, whatever its label is.

use super::row::Row;

/// An observation often equals the sum of fewer numbers above it, as in 1, 2, 3.
const MIN_ADDEND_COUNT: usize = 4;
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// Returns the value and the number of its decimals. Accepts a decimal comma, without the cost of an
/// exact conversion.
fn parse_number(text: &str) -> Option<(f64, usize)> {
    let text = text.trim_ascii();
    let (sign, digits) = text.strip_prefix('-').map_or((1.0, text), |it| (-1.0, it));
    let (integer, decimals) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
    let add_digit = |sum: f64, it: char| Some(10.0 * sum + f64::from(it.to_digit(10)?));
    let value = (integer.chars().chain(decimals.chars())).try_fold(0.0, add_digit)?;
    let value = sign * value / 10_f64.powi(decimals.len() as i32);
    (integer.len() + decimals.len() > 0).then_some((value, decimals.len()))
}

#[derive(Default)]
struct ColumnTotal {
    sum: f64,
    count: usize,
    nonzero_count: usize,
    last_value: f64,
    max_decimal_count: usize,
    is_varying: bool,
}

impl ColumnTotal {
    fn add_number(&mut self, (value, decimal_count): (f64, usize)) {
        self.is_varying |= self.count > 0 && value != self.last_value;
        self.max_decimal_count = self.max_decimal_count.max(decimal_count);
        (self.sum, self.count, self.last_value) = (self.sum + value, self.count + 1, value);
        self.nonzero_count += usize::from(value != 0.0);
    }

    fn is_sum(&self, value: f64, min_count: usize) -> bool {
        self.nonzero_count >= min_count && is_equal(value, self.sum)
    }

    /// The mean of few numbers, or a rounded one, counts only with more decimals than they have.
    fn is_mean(&self, value: f64, decimal_count: usize, min_count: usize) -> bool {
        let mean = self.sum / self.count as f64;
        let is_rounded = decimal_count > self.max_decimal_count
            && (value - mean).abs() <= 0.1_f64.powi(decimal_count as i32) / 2.0;
        self.is_varying && (self.count >= min_count && is_equal(value, mean) || is_rounded)
    }
}

fn is_equal(left: f64, right: f64) -> bool {
    (left / right - 1.0).abs() < RELATIVE_TOLERANCE
}

/// The index and the total of each column that has numbers.
pub struct ColumnTotals(Vec<(usize, ColumnTotal)>);

impl ColumnTotals {
    pub fn new(sample: &[Row], width: usize) -> Self {
        let has_number = |row: &Row, index| parse_number(row.get_text(index)).is_some();
        let indexes = (0..width).filter(|&index| sample.iter().any(|row| has_number(row, index)));
        Self(indexes.map(|it| (it, ColumnTotal::default())).collect())
    }

    pub fn add_row(&mut self, row: &Row) {
        for (index, total) in &mut self.0 {
            parse_number(row.get_text(*index)).inspect(|&number| total.add_number(number));
        }
    }

    /// Whether the numbers of `row` are sums or means of the added rows, and chance does not explain
    /// that. `is_sparser` says that it has fewer values than they have.
    pub fn is_summary(&self, row: &Row, is_sparser: bool) -> bool {
        let min_count = if is_sparser { 2 } else { MIN_ADDEND_COUNT };
        let (mut has_evidence, mut has_other_number) = (false, false);
        for (index, total) in &self.0 {
            let text = row.get_text(*index);
            let Some((value, decimal_count)) = parse_number(text) else {
                continue;
            };
            if total.is_sum(value, min_count) {
                return true;
            }
            let is_aggregate =
                total.is_sum(value, 2) || total.is_mean(value, decimal_count, min_count.min(3));
            let significant_text = text.trim_matches(['0', '.', ',', '-', ' ']);
            has_evidence |= is_aggregate && (is_sparser || significant_text.len() > 1);
            has_other_number |= !is_aggregate && value != total.last_value;
        }
        has_evidence && !has_other_number
    }
}
