//! Where each row of a file starts, for messages and the preview.

use std::ops::Range;

pub struct RowLocations {
    /// What the numbers count: `line`, `row` or `item`.
    pub unit: &'static str,
    line_numbers: Vec<u64>,
    /// The first row index and the name of each table that was read.
    tables: Vec<(usize, String)>,
    /// Whether a location names its table.
    pub has_several_tables: bool,
}

impl RowLocations {
    pub fn new() -> Self {
        Self {
            unit: "line",
            line_numbers: Vec::new(),
            tables: Vec::new(),
            has_several_tables: false,
        }
    }

    pub fn start_table(&mut self, name: &str) {
        self.tables.push((self.line_numbers.len(), name.into()));
    }

    pub fn add_row(&mut self, line_number: u64) {
        self.line_numbers.push(line_number);
    }

    pub fn has_row_before(&self, line_number: u64) -> bool {
        self.line_numbers
            .first()
            .is_some_and(|&first_line| first_line < line_number)
    }

    /// Each table's name and row indexes.
    pub fn iter_tables(&self) -> impl Iterator<Item = (&str, Range<usize>)> {
        let end_indexes = self
            .tables
            .iter()
            .skip(1)
            .map(|(first_index, _)| *first_index);
        std::iter::zip(&self.tables, end_indexes.chain([self.line_numbers.len()]))
            .map(|((first_index, name), end_index)| (name.as_str(), *first_index..end_index))
    }

    pub fn describe_row(&self, row_index: usize) -> String {
        self.describe_line(row_index, self.line_numbers[row_index])
    }

    /// Describes a line of the table that is being read.
    pub fn describe_current_line(&self, line_number: u64) -> String {
        self.describe_line(usize::MAX, line_number)
    }

    fn describe_line(&self, row_index: usize, line_number: u64) -> String {
        match self
            .tables
            .iter()
            .rfind(|(first_index, _)| *first_index <= row_index)
        {
            Some((_, name)) if self.has_several_tables => {
                format!("{} {line_number} of {name:?}", self.unit)
            }
            _ => format!("{} {line_number}", self.unit),
        }
    }
}
