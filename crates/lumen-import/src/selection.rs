//! Applies the options that name tables and lines. A name or number that matches nothing is an
//! error, because the user meant another one.

use std::collections::{BTreeMap, BTreeSet};

use super::{ImportOptions, Question, QuestionKind, format_count, format_flag, format_names};

pub struct Selection<'a> {
    options: &'a ImportOptions,
    /// The values of `--table` that have matched.
    pub matched_tables: Vec<String>,
    /// The tables that the file is known to have, without those that were read, and the hash of each one's content.
    pub unread_tables: BTreeMap<String, u64>,
    /// The values of `--skip-lines` and `--keep-lines` that have not matched yet.
    unmatched_lines: BTreeSet<u64>,
    skipped_row_count: usize,
}

impl<'a> Selection<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        let lines = options.skip_lines.iter().chain(&options.keep_lines);
        Self {
            options,
            matched_tables: Vec::new(),
            unread_tables: BTreeMap::new(),
            unmatched_lines: lines.copied().collect(),
            skipped_row_count: 0,
        }
    }

    /// Returns those of `names` that `--table` selects. Each of `names` is unread until its reader starts it.
    pub fn find_selected_tables(&mut self, names: &[String]) -> Vec<String> {
        for name in names {
            // Until its reader hashes it, the table differs from that of every earlier import.
            (self.unread_tables.entry(name.clone())).or_insert_with(rand::random);
        }
        let mut names = names.to_vec();
        names.retain(|name| self.options.table.contains(name));
        self.matched_tables.extend_from_slice(&names);
        names
    }

    /// Asks which of `names` to import. A choice keeps the selection of an enclosing archive.
    pub fn ask_for_table(&self, message: String, names: &[String]) -> Question {
        let mut outer_names = self.matched_tables.clone();
        outer_names.retain(|name| !names.contains(name));
        let add_choice = |question: Question, name: &String| {
            let value = Vec::from_iter(outer_names.iter().chain([name]).cloned());
            question.with_choice(&format!("Import {name:?}"), "table", value)
        };
        let question = QuestionKind::Layout.ask(message);
        names.iter().fold(question, add_choice)
    }

    /// Declares that each line from `first_line` to `last_line` starts a row or is ignored anyway.
    pub fn match_lines(&mut self, first_line: u64, last_line: u64) {
        while let Some(&line_number) = self.unmatched_lines.range(first_line..=last_line).next() {
            self.unmatched_lines.remove(&line_number);
        }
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
        let is_unmatched = |name: &&String| !self.matched_tables.contains(name);
        if let Some(name) = options.table.iter().find(is_unmatched) {
            let cause = match table_names.is_empty() {
                true => "the file has no such table".into(),
                false => format!("the tables are {}", format_names(table_names)),
            };
            let message = format!("--table names {name:?}, but {cause}");
            let question = QuestionKind::InapplicableOption.ask(message);
            return Err(question.with_value_removal("table", &options.table, name));
        }
        if let Some(&line) = self.unmatched_lines.first()
            && !options.is_past_end(line)
        {
            let (option, values) = match options.skip_lines.contains(&line) {
                true => ("skip_lines", &options.skip_lines),
                false => ("keep_lines", &options.keep_lines),
            };
            let flag = format_flag(option);
            let message = format!("{flag} names line {line}, but no row starts there");
            let question = QuestionKind::InapplicableOption.ask(message);
            return Err(question.with_value_removal(option, values, &line));
        }
        let mut notes = Vec::new();
        if self.skipped_row_count > 0 {
            let rows = format_count(self.skipped_row_count, "row");
            notes.push(format!("Skipped by line number: {rows}."));
        }
        if let Some(line) = options.last_line {
            notes.push(format!("Everything after line {line} is omitted."));
        }
        Ok(notes)
    }
}
