//! Recognizes coordinates, so that a position is not taken for a flag, nor published by another column.

use lumen_query::dates::{has_date_shape, is_date};

/// Fewer decimals are no exact position, and occur in other numbers by chance.
const MIN_DECIMAL_COUNT: usize = 4;
/// Bounds the work for a row with a track or a polygon.
const MAX_COORDINATE_COUNT: usize = 256;
/// A spreadsheet's serial date has five.
const MIN_GRID_DIGIT_COUNT: usize = 6;

/// Whether `text` has only coordinates, in degrees or in a grid, and is no date and no code.
pub fn is_position(text: &str) -> bool {
    let is_coordinate = |number: &str| match number.split_once(['.', ',']) {
        Some((integer, decimals)) => !integer.is_empty() && decimals.contains(|it| it > '0'),
        None => number.len() >= MIN_GRID_DIGIT_COUNT,
    };
    let mut letters = text.chars().filter(|it| it.is_alphabetic());
    letters.all(|letter| "NSEWO".contains(letter))
        && (text.contains('°') || split_numbers(text).any(is_coordinate))
        && !is_date(text)
        && (!has_date_shape(text) || text.contains([' ', ',']))
}

/// The runs of digits, points and commas. A time is none.
fn split_numbers(text: &str) -> impl Iterator<Item = &str> {
    let has_decimal_point = text.contains('.');
    let is_part =
        move |it: char| it.is_ascii_digit() || ".:".contains(it) || it == ',' && !has_decimal_point;
    let numbers = text.split(move |character| !is_part(character));
    numbers
        .map(|it| it.trim_matches(['.', ',', ':']))
        .filter(|it| !it.contains(':'))
}

/// The magnitude of each exact coordinate in `text`, and the unit of its last digit.
fn iter_coordinates(text: &str) -> impl Iterator<Item = (f64, f64)> {
    split_numbers(text).filter_map(|number| {
        let (integer, decimals) = number.split_once(['.', ','])?;
        if decimals.len() < MIN_DECIMAL_COUNT {
            return None;
        }
        let value: f64 = format!("{integer}.{decimals}").parse().ok()?;
        (value <= 180.0).then(|| (value, 0.1_f64.powi(decimals.len() as i32)))
    })
}

/// The exact coordinates in some cells of one row.
#[derive(Default)]
pub struct CoordinateSet(Vec<(f64, f64)>);

impl CoordinateSet {
    pub fn add_text(&mut self, text: &str) {
        let free_count = MAX_COORDINATE_COUNT - self.0.len();
        self.0.extend(iter_coordinates(text).take(free_count));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `text` has one of the coordinates, also rounded or truncated to an exact one.
    pub fn is_repeated_in(&self, text: &str) -> bool {
        let is_listed = |(value, unit): (f64, f64)| {
            (self.0.iter()).any(|other| (other.0 - value).abs() < other.1.max(unit) * 0.999)
        };
        !self.is_empty() && iter_coordinates(text).any(is_listed)
    }
}
