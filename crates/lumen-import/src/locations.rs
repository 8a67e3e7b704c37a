//! Where each row of a file starts, for messages and the preview.

use std::ops::Range;

#[derive(Default)]
pub struct RowLocations {
    /// What the numbers count, unless those are lines: `row` or `item`.
    pub unit: Option<&'static str>,
    /// By row index.
    pub line_numbers: Vec<u64>,
    /// The first row index and the name of each table that was read.
    tables: Vec<(usize, String)>,
    /// Whether a location names its table.
    pub has_several_tables: bool,
}

impl RowLocations {
    pub fn start_table(&mut self, name: &str) {
        self.tables.push((self.line_numbers.len(), name.into()));
    }

    /// Each table's name and row indexes.
    pub fn iter_tables(&self) -> impl Iterator<Item = (&str, Range<usize>)> {
        let end_indexes = self.tables.iter().skip(1).map(|table| table.0);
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
        let unit = self.unit.unwrap_or("line");
        match self.tables.iter().rfind(|table| table.0 <= row_index) {
            Some((_, name)) if self.has_several_tables => {
                format!("{unit} {line_number} of {name:?}")
            }
            _ => format!("{unit} {line_number}"),
        }
    }
}
