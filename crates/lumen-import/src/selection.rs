//! Applies the options that name tables and lines. A name or number that matches nothing is an
//! error, because the user meant another one.

use std::collections::BTreeSet;

use super::{ImportOptions, Question, QuestionKind, format_count, format_names};

pub struct Selection<'a> {
    options: &'a ImportOptions,
    /// The values of `--table` that have matched.
    pub matched_tables: Vec<String>,
    /// The values of `--skip-lines` and `--keep-lines` that have not matched yet.
    unmatched_lines: BTreeSet<u64>,
    skipped_row_count: usize,
}

impl<'a> Selection<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        Self {
            options,
            matched_tables: Vec::new(),
            unmatched_lines: options
                .skip_lines
                .iter()
                .chain(&options.keep_lines)
                .copied()
                .collect(),
            skipped_row_count: 0,
        }
    }

    /// Returns those of `names` that `--table` selects.
    pub fn find_selected_tables(&mut self, names: &[String]) -> Vec<String> {
        let selected_names = Vec::from_iter(
            names
                .iter()
                .filter(|name| self.options.table.contains(name))
                .cloned(),
        );
        self.matched_tables.extend(selected_names.iter().cloned());
        selected_names
    }

    /// Asks which of `names` to import. A choice keeps the selection of an enclosing archive.
    pub fn ask_for_table(&self, message: String, names: &[String]) -> Question {
        let outer_names = self
            .matched_tables
            .iter()
            .filter(|name| !names.contains(name));
        names.iter().fold(
            Question::new(QuestionKind::Layout, message),
            |question, name| {
                question.with_choice(
                    &format!("Import {name:?}"),
                    "table",
                    Vec::from_iter(outer_names.clone().chain([name]).cloned()),
                )
            },
        )
    }

    /// Declares that each line from `first_line` to `last_line` starts a row or is ignored anyway.
    pub fn match_lines(&mut self, first_line: u64, last_line: u64) {
        while let Some(&line_number) = self.unmatched_lines.range(first_line..=last_line).next() {
            self.unmatched_lines.remove(&line_number);
        }
    }

    /// Whether `line_number` is beyond `--last-line`.
    pub fn is_past_end(&self, line_number: u64) -> bool {
        self.options
            .last_line
            .is_some_and(|last_line| line_number > last_line)
    }

    /// Returns whether the row on `line_number`, which follows `blank_line_count` blank lines, stays.
    pub fn select_row(&mut self, line_number: u64, blank_line_count: u64) -> bool {
        self.match_lines(line_number - blank_line_count, line_number);
        let is_skipped = self.options.skip_lines.contains(&line_number);
        self.skipped_row_count += usize::from(is_skipped);
        !is_skipped
    }

    /// Refuses what has not matched, and otherwise returns the notes for the preview.
    pub fn check_matches(&self, table_names: &[&str]) -> Result<Vec<String>, Question> {
        let options = self.options;
        if let Some(name) = options
            .table
            .iter()
            .find(|name| !self.matched_tables.contains(name))
        {
            let message = match table_names.is_empty() {
                true => format!("--table names {name:?}, but the file has no such table"),
                false => format!(
                    "--table names {name:?}, but the tables are {}",
                    format_names(table_names)
                ),
            };
            return Err(Question::new(QuestionKind::InapplicableOption, message)
                .with_value_removal("table", &options.table, name));
        }
        if let Some(line_number) = self
            .unmatched_lines
            .first()
            .filter(|&&line_number| !self.is_past_end(line_number))
        {
            let (option, values) = if options.skip_lines.contains(line_number) {
                ("skip_lines", &options.skip_lines)
            } else {
                ("keep_lines", &options.keep_lines)
            };
            let message = format!(
                "--{} names line {line_number}, but no row starts there",
                option.replace('_', "-")
            );
            return Err(Question::new(QuestionKind::InapplicableOption, message)
                .with_value_removal(option, values, line_number));
        }
        let skipped_rows = format_count(self.skipped_row_count, "row");
        let notes = [
            (self.skipped_row_count > 0)
                .then(|| format!("Skipped by line number: {skipped_rows}.")),
            options
                .last_line
                .map(|last_line| format!("Everything after line {last_line} is omitted.")),
        ];
        Ok(notes.into_iter().flatten().collect())
    }
}
