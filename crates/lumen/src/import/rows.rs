//! Takes the rows of every format, applies the options to them, and collects their payloads and errors.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Seek};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use lumen_core::{MAX_PAYLOAD_BYTES, RecordError, Timestamp};

use super::columns::{Column, check_column_count, check_column_names};
use super::json_filter::{JsonFilter, Value};
use super::locations::RowLocations;
use super::privacy::{PrivacyFilter, RowFindings};
use super::timestamps::TimestampCollector;
use super::{
    FileSummary, ImportOptions, Question, QuestionKind, SOURCE_COLUMN, TableSummary, ValidatedFile,
    format_count, format_names,
};
use crate::payload::{Members, encode_object};
use crate::record_file::write_entry;

/// The validation ends at this many invalid rows, and a message names no more.
const MAX_ERROR_COUNT: usize = 10;
/// It ends at this many suspicious rows, so that one choice can cover all those of a long file.
const MAX_SUSPICIOUS_ROW_COUNT: usize = 500;

/// The error for a row that may not be an observation, which `--keep-lines` overrides.
#[derive(Debug, thiserror::Error)]
#[error("the row looks like {0}")]
pub struct SuspiciousRow(pub &'static str);

impl SuspiciousRow {
    /// Omitting only this row would merge two tables.
    pub const OTHER_HEADER: &'static str = "the header of another table";
}

/// The relation of the next row to others in a Darwin Core Archive, by the hash of a core row's ID.
#[derive(Clone, Copy)]
pub enum RowLink {
    Core(u64),
    Extension(u64),
}

struct RowError {
    line_number: u64,
    message: String,
    /// The description of a [`SuspiciousRow`].
    suspicion: Option<&'static str>,
}

pub struct RowCollector<'a> {
    pub options: &'a ImportOptions,
    pub summary: FileSummary,
    pub locations: RowLocations,
    pub privacy: PrivacyFilter<'a>,
    pub timestamps: TimestampCollector<'a>,
    /// Why all rows of the current table are private.
    pub table_mark: Option<String>,
    /// Why the next row is private, apart from its cells.
    pub row_mark: Option<String>,
    pub row_link: Option<RowLink>,
    /// What extension rows inherit: the text of the timestamp, and whether the row is private.
    core_rows: foldhash::HashMap<u64, (Box<str>, bool)>,
    /// The values of `--skip-lines` and `--keep-lines` that no row has matched yet.
    unmatched_lines: BTreeSet<u64>,
    skipped_row_count: usize,
    /// The values of `--table` that have matched.
    matched_tables: Vec<String>,
    entries: BufWriter<File>,
    /// The columns with a value. One without any is compared as if it were removed.
    column_names: foldhash::HashSet<String>,
    cell_count: u64,
    errors: Vec<RowError>,
}

impl<'a> RowCollector<'a> {
    pub fn new(options: &'a ImportOptions) -> anyhow::Result<Self> {
        let entries = tempfile::tempfile().context("cannot create a temporary file in TMPDIR")?;
        Ok(Self {
            options,
            summary: FileSummary::default(),
            locations: RowLocations::new(),
            privacy: PrivacyFilter::new(options),
            timestamps: TimestampCollector::new(options)?,
            table_mark: None,
            row_mark: None,
            row_link: None,
            core_rows: Default::default(),
            unmatched_lines: options
                .skip_lines
                .iter()
                .chain(&options.keep_lines)
                .copied()
                .collect(),
            skipped_row_count: 0,
            matched_tables: Vec::new(),
            entries: BufWriter::with_capacity(64 << 10, entries),
            column_names: Default::default(),
            cell_count: 0,
            errors: Vec::new(),
        })
    }

    /// Returns those of `names` that `--table` selects.
    pub fn find_selected_tables(&mut self, names: &[String]) -> Vec<String> {
        let is_selected = |name: &&String| self.options.table.contains(name);
        let selected_names = Vec::from_iter(names.iter().filter(is_selected).cloned());
        self.matched_tables.extend(selected_names.iter().cloned());
        selected_names
    }

    pub fn get_matched_tables(&self) -> &[String] {
        &self.matched_tables
    }

    /// Reverts [`Self::find_selected_tables`], so that a choice replaces those names.
    pub fn unselect_tables(&mut self, names: &[String]) {
        self.matched_tables.retain(|name| !names.contains(name));
    }

    /// Asks which of `names` to import.
    pub fn ask_for_table(&self, message: String, names: &[String]) -> Question {
        names.iter().fold(
            Question::new(QuestionKind::Layout, message),
            |question, name| {
                let value = Vec::from_iter(self.matched_tables.iter().chain([name]).cloned());
                question.with_choice(&format!("Import {name:?}"), "table", value)
            },
        )
    }

    /// Announces how many tables will be read. Line numbers are ambiguous with several.
    pub fn set_table_count(&mut self, table_count: usize) -> Result<(), Question> {
        self.locations.has_several_tables = table_count > 1;
        match self.options.iter_line_options().next() {
            Some(option) if table_count > 1 => Err(Question::for_inapplicable_option(
                option,
                format!(
                    "--{} applies to one table, but {table_count} are imported. Import them one at a time with --table",
                    option.replace('_', "-")
                ),
            )),
            _ => Ok(()),
        }
    }

    pub fn start_table(&mut self, name: &str) {
        self.locations.start_table(name);
        self.table_mark = Column::from_name(name)
            .role
            .is_private()
            .then(|| format!("its table is named {name:?}"));
    }

    pub fn omit_table(&mut self, name: &str, row_count: Option<usize>, cause: &str) {
        self.summary.tables.push(TableSummary {
            name: name.into(),
            row_count,
            new_count: None,
            omission_cause: Some(cause.into()),
        });
    }

    /// Declares that the lines from `first_line` to `last_line` are blank or not part of a row, so
    /// that skipping them is redundant.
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

    /// Runs `add_row` unless the line is skipped, and records its error. `blank_line_count` lines
    /// precede the row. Fails if the validation should not continue.
    pub fn check_row(
        &mut self,
        line_number: u64,
        blank_line_count: u64,
        add_row: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.match_lines(line_number - blank_line_count, line_number);
        if self.options.skip_lines.contains(&line_number) {
            self.skipped_row_count += 1;
            return Ok(());
        }
        match add_row(self).with_context(|| self.locations.describe_current_line(line_number)) {
            Err(error) if !error.is::<Question>() && !error.is::<std::io::Error>() => {
                self.errors.push(RowError {
                    line_number,
                    message: format!("{error:#}"),
                    suspicion: error
                        .downcast_ref()
                        .map(|SuspiciousRow(description)| *description),
                });
                let invalid_count = self
                    .errors
                    .iter()
                    .filter(|error| error.suspicion.is_none())
                    .count();
                let is_within_limits =
                    invalid_count < MAX_ERROR_COUNT && self.errors.len() < MAX_SUSPICIOUS_ROW_COUNT;
                ensure!(
                    is_within_limits,
                    "stopped after {} errors",
                    self.errors.len()
                );
                Ok(())
            }
            result => result,
        }
    }

    /// Adds a row of column names and texts.
    pub fn add_table_row(
        &mut self,
        line_number: u64,
        mut cells: Vec<(&str, &str)>,
    ) -> anyhow::Result<()> {
        let mut findings = RowFindings::default();
        cells.retain(|(name, text)| {
            self.privacy
                .filter_cell(&mut findings, name, Value::Text(text))
        });
        self.add_payload(
            line_number,
            findings,
            &cells,
            encode_object(cells.iter().copied()),
        )
    }

    /// Adds a JSON object. Its text is the payload, so that numbers keep their spelling.
    pub fn add_json_row(
        &mut self,
        line_number: u64,
        json: &str,
        members: &Members,
    ) -> anyhow::Result<()> {
        check_column_names(&Vec::from_iter(
            members.0.iter().map(|(name, _)| name.as_ref()),
        ))?;
        let mut findings = RowFindings::default();
        let mut filter = JsonFilter {
            keep_member: |name: &str, value: Value| {
                self.privacy.filter_cell(&mut findings, name, value)
            },
            is_compacting: json.contains('\n'),
        };
        let (replacement, filtered_members);
        let (json, members) = match filter.filter_members(members)? {
            None => (json, members),
            Some(filtered_json) => {
                replacement = filtered_json;
                filtered_members = serde_json::from_str(replacement.get())?;
                (replacement.get(), &filtered_members)
            }
        };
        let texts = Vec::from_iter(members.iter_cells());
        let cells = Vec::from_iter(texts.iter().map(|(name, text)| (*name, text.as_ref())));
        self.add_payload(line_number, findings, &cells, json.into())
    }

    /// Takes from a core row that is not published what its extension rows inherit.
    pub fn add_omitted_core_row(&mut self, cells: Vec<(&str, &str)>) -> anyhow::Result<()> {
        let mut findings = RowFindings::default();
        let is_mark = |(name, text): &(&str, &str)| Column::from_name(name).role.marks_row(text);
        findings.mark = cells.iter().any(is_mark).then(String::new);
        self.link_row(&mut findings, &cells).map(drop)
    }

    /// Adds the marks from outside the row to `findings`, and returns the text of its timestamp.
    fn link_row(
        &mut self,
        findings: &mut RowFindings,
        cells: &[(&str, &str)],
    ) -> anyhow::Result<String> {
        let timestamp_text = self.timestamps.join_cells(cells)?;
        findings.mark = findings
            .mark
            .take()
            .or(self.row_mark.take())
            .or_else(|| self.table_mark.clone());
        match self.row_link.take() {
            Some(RowLink::Core(id)) if findings.mark.is_some() || !timestamp_text.is_empty() => {
                let core_row = self.core_rows.entry(id).or_default();
                *core_row = (
                    timestamp_text.as_str().into(),
                    core_row.1 || findings.mark.is_some(),
                );
            }
            Some(RowLink::Extension(id))
                if let Some((core_text, is_private)) = self.core_rows.get(&id) =>
            {
                if *is_private {
                    findings.mark = Some("its core row is private".into());
                }
                if timestamp_text.is_empty() {
                    return Ok(core_text.to_string());
                }
            }
            _ => {}
        }
        Ok(timestamp_text)
    }

    /// Adds `payload`, which encodes `cells`, unless every cell is blank or the options drop the row.
    fn add_payload(
        &mut self,
        line_number: u64,
        mut findings: RowFindings,
        cells: &[(&str, &str)],
        mut payload: Vec<u8>,
    ) -> anyhow::Result<()> {
        let timestamp_text = self.link_row(&mut findings, cells)?;
        let describe_row = || self.locations.describe_current_line(line_number);
        let values = cells.iter().filter(|(_, text)| !text.trim().is_empty());
        if !self.privacy.filter_row(findings, describe_row) || values.clone().next().is_none() {
            return Ok(());
        }
        if let Some(source) = self.options.source.as_deref() {
            ensure!(
                cells.iter().all(|(name, _)| *name != SOURCE_COLUMN),
                "--source adds the column {SOURCE_COLUMN:?}, which the file already has"
            );
            // Joins the members of both objects, so that the spelling of `payload` stays.
            payload.pop();
            payload.push(b',');
            payload.extend(&encode_object([(SOURCE_COLUMN, source)])[1..]);
        }
        ensure!(
            payload.len() <= MAX_PAYLOAD_BYTES,
            RecordError::PayloadTooLarge(payload.len())
        );
        if !self.timestamps.add_row(&timestamp_text, describe_row)? {
            return Ok(());
        }
        let source_column = self.options.source.as_ref().map(|_| SOURCE_COLUMN);
        for name in values.map(|(name, _)| *name).chain(source_column) {
            self.cell_count += 1;
            if !self.column_names.contains(name) {
                self.column_names.insert(name.into());
            }
        }
        check_column_count(self.column_names.len())?;
        self.locations.add_row(line_number);
        self.add_entry(&payload)
    }

    /// Adds a payload, or a signed record of a backup.
    pub fn add_entry(&mut self, entry: &[u8]) -> anyhow::Result<()> {
        self.summary.row_count += 1;
        write_entry(&mut self.entries, entry).context("cannot write a temporary file in TMPDIR")
    }

    /// Reports the invalid rows, and after them the error of `read_result`.
    fn check_errors(&self, read_result: anyhow::Result<()>) -> anyhow::Result<()> {
        let Some(first_error) = self.errors.first() else {
            return read_result;
        };
        let last_message = read_result
            .err()
            .map(|error| Question::from_error(&error).message);
        let messages = self
            .errors
            .iter()
            .take(MAX_ERROR_COUNT)
            .map(|error| error.message.clone())
            .chain(
                (self.errors.len() > MAX_ERROR_COUNT)
                    .then(|| format!("and {} more", self.errors.len() - MAX_ERROR_COUNT)),
            )
            .chain(last_message);
        let mut question = Question::new(
            QuestionKind::InvalidRows,
            Vec::from_iter(messages).join("\n"),
        );
        if self.locations.has_several_tables || !self.summary.format.has_lines() {
            if self.errors.iter().any(|error| error.suspicion.is_some()) {
                let names = Vec::from_iter(
                    self.locations
                        .iter_tables()
                        .map(|(name, _)| name.to_owned()),
                );
                question.message.push_str(&format!(
                    "\nTo skip or keep rows, import one table at a time with --table: {}",
                    format_names(&names)
                ));
            }
            bail!(question);
        }
        let add_lines = |lines: &[u64]| {
            Vec::from_iter(
                lines
                    .iter()
                    .copied()
                    .chain(self.errors.iter().map(|error| error.line_number)),
            )
        };
        let other_header = self
            .errors
            .iter()
            .find(|error| error.suspicion == Some(SuspiciousRow::OTHER_HEADER));
        // Omitting rows is no answer to an error that all of them may have.
        if other_header.is_none()
            && (self.errors.len() < MAX_ERROR_COUNT || self.summary.row_count > 0)
        {
            question = question.with_choice(
                "Omit these rows",
                "skip_lines",
                add_lines(&self.options.skip_lines),
            );
        }
        if self.errors.iter().all(|error| error.suspicion.is_some()) {
            question = question.with_choice(
                "Publish them as observations",
                "keep_lines",
                add_lines(&self.options.keep_lines),
            );
        }
        if first_error.suspicion.is_some() && self.locations.has_row_before(first_error.line_number)
        {
            let label = format!(
                "Omit everything from {} on",
                self.locations
                    .describe_current_line(first_error.line_number)
            );
            question = question.with_choice(&label, "last_line", first_error.line_number - 1);
        }
        if let Some(RowError { line_number, .. }) = other_header {
            question =
                question.with_choice("Import only the later table", "header_line", *line_number);
        }
        bail!(question)
    }

    /// Refuses a line number or table name that matched nothing, because the user meant another one.
    fn check_unmatched_options(&mut self) -> Result<(), Question> {
        let options = self.options;
        if let Some(name) = options
            .table
            .iter()
            .find(|name| !self.matched_tables.contains(name))
        {
            let tables = self.locations.iter_tables().map(|(name, _)| name);
            let names = Vec::from_iter(
                tables.chain(self.summary.tables.iter().map(|table| table.name.as_str())),
            );
            let message = match names.is_empty() {
                true => format!("--table names {name:?}, but the file has no named tables"),
                false => format!(
                    "--table names {name:?}, but the tables are {}",
                    format_names(names)
                ),
            };
            return Err(Question::for_inapplicable_option("table", message));
        }
        match self.unmatched_lines.first() {
            Some(&line_number) if !self.is_past_end(line_number) => {
                let option = if options.skip_lines.contains(&line_number) {
                    "skip_lines"
                } else {
                    "keep_lines"
                };
                let message = format!(
                    "--{} names line {line_number}, but no row starts there",
                    option.replace('_', "-")
                );
                Err(Question::for_inapplicable_option(option, message))
            }
            _ => Ok(()),
        }
    }

    pub fn finish_validation(
        mut self,
        read_result: anyhow::Result<()>,
        admission_limit: Timestamp,
        path: PathBuf,
    ) -> anyhow::Result<ValidatedFile> {
        self.check_errors(read_result)?;
        self.check_unmatched_options()?;
        let notes = &mut self.summary.notes;
        if self.skipped_row_count > 0 {
            notes.push(format!(
                "Skipped by line number: {}.",
                format_count(self.skipped_row_count, "row")
            ));
        }
        if let Some(last_line) = self.options.last_line {
            notes.push(format!(
                "Everything after {} is omitted.",
                self.locations.describe_current_line(last_line)
            ));
        }
        notes.extend(self.privacy.check_choices()?);
        self.summary.dropped_columns = Vec::from_iter(self.privacy.dropped_columns);
        if self.summary.format != super::ImportFormat::Records {
            notes.push(self.timestamps.describe_source());
        }
        let timestamps = self
            .timestamps
            .into_timestamps(admission_limit, &self.locations)?;
        ensure!(
            self.summary.row_count > 0,
            "the file has no data rows{}",
            if self.skipped_row_count > 0
                || self.options.private_rows.is_some()
                || self.options.undated_rows.is_some()
            {
                " that the options keep"
            } else {
                ""
            }
        );
        let mut entries = self.entries.into_inner()?;
        entries.rewind()?;
        Ok(ValidatedFile {
            summary: self.summary,
            entries,
            path,
            columns: self
                .column_names
                .iter()
                .map(|name| Column::from_name(name).key)
                .collect(),
            cell_count: self.cell_count,
            locations: self.locations,
            timestamps,
        })
    }
}
