//! Groups rows by their day. A table that has lost its times keeps its number of rows per day, unlike
//! a table of daily values or of visits.

use foldhash::HashMap;
use jiff::civil::Time;
use lumen_query::parse_number;

use super::comparable_row::ComparableRow;
use super::spelling::{Spelling, hash_value};
use crate::dates::split_time;

/// One of fewer rows of a day is more often an extract than a daily value.
const MIN_READING_COUNT: u32 = 3;

/// The groups of one row in [`DayGroups`].
#[derive(Clone, Copy, Default)]
pub struct RowDay {
    pub day_key: u64,
    series_key: u64,
    /// The number of cells that have a date and a time.
    pub time_count: u32,
    pub cell_count: usize,
    has_fraction: bool,
}

/// The rows of one day that differ only in times and measurements.
struct Series {
    row_count: u32,
    /// One byte of the hash of each measurement of the first row.
    fingerprint: u64,
    /// The bits of `fingerprint` that differ in any row.
    varying_bits: u64,
    first_time: Option<Time>,
    has_several_times: bool,
}

#[derive(Default)]
pub struct DayGroups {
    /// By [`RowDay::day_key`].
    row_counts: HashMap<u64, usize>,
    series: HashMap<u64, Series>,
}

impl DayGroups {
    /// Rows with different values of `table_key` share no day.
    pub fn add_row(&mut self, row: &ComparableRow, table_key: u64) -> RowDay {
        let texts = row.cells.iter().map(|cell| cell.text.trim());
        let number_count = texts.clone().filter_map(parse_number).count();
        let (mut day, mut first_date, mut fingerprint) = (RowDay::default(), None, 0_u64);
        let mut first_time = None;
        for (cell, mut text) in row.cells.iter().zip(texts) {
            if parse_number(text).is_some() {
                let has_fraction = text.contains(['.', ',']);
                day.has_fraction |= has_fraction;
                // An integer beside other numbers can identify a plot or a logger.
                if has_fraction || number_count == 1 {
                    fingerprint = fingerprint.rotate_left(8) ^ (hash_value(text) & 0xff);
                    text = "";
                }
            } else if text.contains(|character: char| character.is_ascii_digit())
                && Spelling::from_text(text, None).is_date()
            {
                if let Some((date_text, Some(time), _)) = split_time(text) {
                    day.time_count += 1;
                    first_time.get_or_insert(time);
                    text = date_text;
                }
                first_date.get_or_insert(text);
            }
            day.series_key = hash_value((day.series_key, cell.column, text));
        }
        day.cell_count = row.cells.len();
        day.day_key = hash_value((table_key, first_date));
        *self.row_counts.entry(day.day_key).or_default() += 1;
        let series = self.series.entry(day.series_key).or_insert(Series {
            row_count: 0,
            fingerprint,
            varying_bits: 0,
            first_time,
            has_several_times: false,
        });
        series.row_count += 1;
        series.has_several_times |= series.first_time != first_time;
        series.varying_bits |= series.fingerprint ^ fingerprint;
        day
    }

    pub fn get_row_count(&self, day: RowDay) -> usize {
        self.row_counts[&day.day_key]
    }

    /// Whether `day` is the only row of its series, and lacks the time by which `reading` differs from
    /// other rows of its series in `readings`.
    pub fn is_daily_row(&self, day: RowDay, readings: &Self, reading: RowDay) -> bool {
        let series = &readings.series[&reading.series_key];
        day.time_count < reading.time_count
            && self.series[&day.series_key].row_count == 1
            && series.row_count >= MIN_READING_COUNT
            && series.has_several_times
    }

    /// Also requires that one measurement varies. Two can be the coordinates of separate sites.
    pub fn is_daily_value(&self, day: RowDay, readings: &Self, reading: RowDay) -> bool {
        let varying_bytes = readings.series[&reading.series_key]
            .varying_bits
            .to_le_bytes();
        self.is_daily_row(day, readings, reading)
            && (day.has_fraction || reading.has_fraction)
            && varying_bytes.iter().filter(|&&byte| byte != 0).count() == 1
    }
}
