//! Distinguishes a note with a private mark, which is about other rows, from a private observation.

use itertools::Itertools;

use super::delimited::SEPARATORS;
use super::layout::Layout;
use super::row::Row;

use crate::privacy::has_annotation_mark;
use crate::vocabulary::{is_missing_value, is_numeric};

const MIN_WORDS_IN_SENTENCE: usize = 4;

/// What at least three quarters of the sampled rows without a mark have in common.
pub struct ObservationShape<'a> {
    /// Ends with the last column that has a value in those rows.
    is_column_numeric: Vec<bool>,
    first_values: Vec<&'a str>,
    rows: Vec<&'a Row>,
    header_width: usize,
}

impl<'a> ObservationShape<'a> {
    pub fn from_layout(layout: &'a Layout) -> Self {
        let mut rows = Vec::from_iter(&layout.sample);
        rows.retain(|row| row.get_width() > 1 && !row.iter_values().any(has_annotation_mark));
        let is_usual = |index: usize, predicate: fn(&str) -> bool| {
            let matches = rows.iter().filter(|row| predicate(row.get_text(index)));
            let match_count = matches.count();
            match_count > 0 && 4 * match_count >= 3 * rows.len()
        };
        let header_width = layout.header.get_width();
        let width = (0..header_width)
            .rfind(|&index| is_usual(index, |text| !text.trim().is_empty()))
            .map_or(0, |index| index + 1);
        let complete_rows = rows.iter().filter(|row| row.get_width() >= width);
        Self {
            is_column_numeric: Vec::from_iter((0..width).map(|index| is_usual(index, is_numeric))),
            first_values: complete_rows.map(|row| row.get_first_value()).collect(),
            rows,
            header_width,
        }
    }

    /// Whether nothing in `row` suggests a note, such as `Compiled by,Ann`.
    pub fn is_observation(&self, row: &Row) -> bool {
        self.has_known_first_value(row)
            || !self.is_truncated(row) && self.iter_misplaced_texts(row).all(has_annotation_mark)
    }

    /// Whether there are numeric columns, and `row` has a first cell and a number in each of them.
    pub fn has_all_numbers(&self, row: &Row) -> bool {
        self.is_column_numeric.contains(&true)
            && !row.is_blank_at(0)
            && self.iter_numeric_columns(row).all(is_numeric)
    }

    /// Whether the first cell of `row` is a whole observation with another separator.
    pub fn is_unsplit_observation(&self, row: &Row) -> bool {
        let is_observation = |separator: char| {
            let texts = row.get_text(0).split(separator);
            let mut cells = texts.clone().zip(&self.is_column_numeric);
            texts.count() == self.header_width
                && cells.all(|(text, &is_number)| !is_number || is_numeric(text))
        };
        self.is_column_numeric.contains(&true) && SEPARATORS.into_iter().any(is_observation)
    }

    /// Whether `row` has a mark, and is shaped like a sentence that was split at its commas, or like
    /// a label and its value.
    pub fn is_marked_note(&self, row: &Row) -> bool {
        let first_value = row.get_first_value();
        let is_marked_sentence = |text: &str| {
            text.split_whitespace().count() >= MIN_WORDS_IN_SENTENCE && has_annotation_mark(text)
        };
        let mut misplaced_texts = self.iter_misplaced_texts(row);
        let is_truncated = self.is_truncated(row);
        if row.has_numbers() {
            let is_label = is_truncated && row.get_width() == 2;
            (is_label || !misplaced_texts.all(has_annotation_mark))
                && has_annotation_mark(first_value)
        } else if is_truncated {
            row.iter_values().any(has_annotation_mark) && !self.has_known_first_value(row)
        } else if self.is_column_numeric.first() == Some(&true) && self.has_known_later_value(row) {
            // The mark replaces a number, as in `withheld,Owl`.
            false
        } else {
            is_marked_sentence(first_value)
                || misplaced_texts
                    .any(|text| has_annotation_mark(first_value) || is_marked_sentence(text))
                    && !self.has_known_first_value(row)
        }
    }

    /// Whether `row` has the usual width, and a number in each numeric column.
    pub fn is_complete(&self, row: &Row) -> bool {
        !self.is_truncated(row) && self.iter_numeric_columns(row).all(is_numeric)
    }

    fn has_known_first_value(&self, row: &Row) -> bool {
        self.first_values.contains(&row.get_first_value())
    }

    fn has_known_later_value(&self, row: &Row) -> bool {
        let mut cells = row.iter_cells().enumerate().skip(1);
        cells.any(|(index, (text, _))| {
            !is_missing_value(text) && self.rows.iter().any(|other| other.get_text(index) == text)
        })
    }

    fn is_truncated(&self, row: &Row) -> bool {
        row.get_width() < self.is_column_numeric.len()
    }

    fn iter_numeric_columns<'row>(&self, row: &'row Row) -> impl Iterator<Item = &'row str> {
        let indexes = self.is_column_numeric.iter().positions(|&flag| flag);
        indexes.map(|index| row.get_text(index))
    }

    fn iter_misplaced_texts<'row>(&self, row: &'row Row) -> impl Iterator<Item = &'row str> {
        self.iter_numeric_columns(row)
            .filter(|text| !is_numeric(text) && !is_missing_value(text))
    }
}
