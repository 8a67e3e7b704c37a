//! Where each row of a file starts, for error messages.

#[derive(Default)]
pub(super) struct RowLocations {
    line_numbers: Vec<u64>,
    /// In an archive with several tables, the first row index and the name of each of its files.
    tables: Vec<(usize, String)>,
}

impl RowLocations {
    pub fn start_table(&mut self, name: &str) {
        self.tables.push((self.line_numbers.len(), name.into()));
    }

    pub fn add_row(&mut self, line_number: u64) {
        self.line_numbers.push(line_number);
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
            Some((_, name)) => format!("line {line_number} of {name:?}"),
            None => format!("line {line_number}"),
        }
    }
}
