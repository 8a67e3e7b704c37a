//! Collects the errors of single rows, and offers the options that resolve them.

use anyhow::ensure;

use super::locations::RowLocations;
use super::{ImportOptions, Question, QuestionKind, format_names};

/// The rows that a question names, unless they are invalid.
const MAX_NAMED_ROW_COUNT: usize = 5;
/// The validation ends at this many invalid rows, and a message names no more.
const MAX_ERROR_COUNT: usize = 10;
/// It ends at this many suspicious rows, so that one choice can cover all those of a long file.
const MAX_SUSPICIOUS_ROW_COUNT: usize = 500;

/// Counts rows of one kind, and describes the first of them.
#[derive(Default)]
pub struct RowExamples {
    pub count: usize,
    pub descriptions: Vec<String>,
}

impl RowExamples {
    pub fn add_row(&mut self, describe_row: impl FnOnce() -> String) {
        self.count += 1;
        (self.descriptions).extend((self.count <= MAX_NAMED_ROW_COUNT).then(describe_row));
    }
}

/// The error for a row that may not be an observation, which `--keep-lines` overrides.
#[derive(Debug, thiserror::Error)]
#[error("the row looks like {0}")]
pub struct SuspiciousRow(pub &'static str);

impl SuspiciousRow {
    /// Omitting only this row would merge two tables.
    pub const OTHER_HEADER: &'static str = "the header of another table";
    /// The surplus cell is blank, but the values before it may be in the wrong columns.
    pub const SURPLUS_CELL: &'static str =
        "one with an unquoted separator in a value, because it has more cells than other rows";
    pub const OTHER_SEPARATOR: &'static str = "one with another separator than the header";
    pub const MERGED_ROWS: &'static str = "two rows with ditto marks (see --quotes literal)";
    pub const SPLIT_ROW: &'static str =
        "the first part of a row with a line break in a cell without quotes";
    pub const TRUNCATED_ROW: &'static str =
        "the end of a truncated file, because it lacks cells and a line break";
    pub const MISSING_CELL: &'static str =
        "one with values in the wrong columns, because it has fewer cells than other rows";
    /// These describe a malformed observation, whose private mark applies to no other row.
    pub const SYNTAX_ERRORS: [&'static str; 6] = [
        Self::TRUNCATED_ROW,
        Self::MISSING_CELL,
        Self::SURPLUS_CELL,
        Self::OTHER_SEPARATOR,
        Self::MERGED_ROWS,
        Self::SPLIT_ROW,
    ];
    pub const NOTE: &'static str = "a footer, note or heading";
}

#[derive(Default)]
pub struct RowErrors {
    line_numbers: Vec<u64>,
    messages: Vec<String>,
    /// The errors that are no [`SuspiciousRow`].
    invalid_count: usize,
    other_header_line: Option<u64>,
}

impl RowErrors {
    pub fn is_empty(&self) -> bool {
        self.line_numbers.is_empty()
    }

    /// Fails if the validation should not continue.
    pub fn add_error(&mut self, line_number: u64, error: &anyhow::Error) -> anyhow::Result<()> {
        let suspicion = error.downcast_ref().map(|it: &SuspiciousRow| it.0);
        self.invalid_count += usize::from(suspicion.is_none());
        if suspicion == Some(SuspiciousRow::OTHER_HEADER) {
            self.other_header_line.get_or_insert(line_number);
        }
        self.line_numbers.push(line_number);
        if self.messages.len() < MAX_ERROR_COUNT {
            self.messages.push(format!("{error:#}"));
        }
        let error_count = self.line_numbers.len();
        ensure!(
            self.invalid_count < MAX_ERROR_COUNT && error_count < MAX_SUSPICIOUS_ROW_COUNT,
            "stopped after {error_count} errors"
        );
        Ok(())
    }

    /// There must be an error. `last_error` ended the validation. `has_lines` says whether the format has line numbers.
    pub fn into_question(
        self,
        last_error: Option<anyhow::Error>,
        options: &ImportOptions,
        locations: &RowLocations,
        has_lines: bool,
    ) -> Question {
        let (lines, mut messages) = (self.line_numbers, self.messages);
        if lines.len() > messages.len() {
            messages.push(format!("and {} more", lines.len() - messages.len()));
        }
        messages.extend(last_error.map(|error| Question::from_error(&error).message));
        if locations.has_several_tables {
            let names = format_names(locations.iter_tables().map(|(name, _)| name));
            let advice = "To skip or keep rows, import one table at a time with --table";
            messages.push(format!("{advice}: {names}"));
        }
        let mut question = QuestionKind::InvalidRows.ask(messages.join("\n"));
        if locations.has_several_tables || !has_lines {
            return question;
        }
        let first_valid_line = locations.line_numbers.first();
        // Omitting rows is no answer to an error that all of them may have.
        if self.other_header_line.is_none()
            && (self.invalid_count < MAX_ERROR_COUNT || first_valid_line.is_some())
        {
            let lines = [&options.skip_lines[..], &lines].concat();
            question = question.with_choice("Omit these rows", "skip_lines", lines);
        }
        if self.invalid_count == 0 {
            let lines = [&options.keep_lines[..], &lines].concat();
            question = question.with_choice("Publish them as observations", "keep_lines", lines);
        }
        if (self.invalid_count == 0 || self.other_header_line.is_some())
            && first_valid_line.is_some_and(|&line| line < lines[0])
        {
            let location = locations.describe_current_line(lines[0]);
            let label = format!("Omit everything from {location} on");
            question = question.with_choice(&label, "last_line", lines[0] - 1);
        }
        match self.other_header_line {
            Some(line) => question.with_choice("Import only the later table", "header_line", line),
            None => question,
        }
    }
}
