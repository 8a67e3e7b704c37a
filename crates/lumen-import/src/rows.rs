//! Takes the rows of every format, applies the options to them, and collects their payloads and errors.

use std::fs::File;
use std::io::{BufWriter, Seek};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use lumen_core::{MAX_PAYLOAD_BYTES, RecordError, Timestamp};
use lumen_query::{Members, encode_object};

use super::columns::{Column, MAX_COLUMN_COUNT, check_column_count, check_column_names};
use super::comparison::DroppedRow;
use super::coordinates::CoordinateFilter;
use super::datasets::{NamedLines, hash_texts};
use super::json_filter::{JsonFilter, Value};
use super::locations::RowLocations;
use super::privacy::{PrivacyFilter, RowFindings, find_row_mark, has_annotation_mark};
use super::row_errors::RowErrors;
use super::selection::Selection;
use super::timestamps::TimestampCollector;
use super::validation::{ColumnNames, MemberNames, PrivateCells};
use super::{
    FileSummary, ImportOptions, InvalidCoordinates, PrivateColumns, Question, SOURCE_COLUMN,
    TableSummary, ValidatedFile,
};
use lumen_client::record_file::write_entry;

/// The relation of the next row to others in a Darwin Core Archive, by the hash of a core row's ID.
#[derive(Clone, Copy)]
pub enum RowLink {
    Core(u64),
    Extension(u64),
}

pub struct RowCollector<'a> {
    pub options: &'a ImportOptions,
    pub summary: FileSummary,
    pub locations: RowLocations,
    pub selection: Selection<'a>,
    pub privacy: PrivacyFilter<'a>,
    pub timestamps: TimestampCollector<'a>,
    coordinates: CoordinateFilter,
    /// Why all rows of the current table are private.
    pub table_mark: Option<String>,
    /// Why the next row is private, apart from its cells.
    pub row_mark: Option<String>,
    pub row_link: Option<RowLink>,
    pub named_lines: NamedLines,
    dropped_rows: Vec<DroppedRow>,
    private_indexes: Vec<usize>,
    private_cells: PrivateCells,
    /// What extension rows inherit: the text of the timestamp, and whether the row is private.
    core_rows: foldhash::HashMap<u64, (Box<str>, bool)>,
    entries: BufWriter<File>,
    columns: ColumnNames,
    member_names: MemberNames,
    errors: RowErrors,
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
            coordinates: CoordinateFilter::default(),
            table_mark: None,
            row_mark: None,
            row_link: None,
            named_lines: NamedLines::default(),
            dropped_rows: Vec::new(),
            private_indexes: Vec::new(),
            private_cells: PrivateCells::new(),
            core_rows: Default::default(),
            selection: Selection::new(options),
            entries: BufWriter::with_capacity(64 << 10, entries),
            columns: Default::default(),
            member_names: Default::default(),
            errors: RowErrors::default(),
        })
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
        let is_marked = Column::from_name(name).role.is_private() || has_annotation_mark(name);
        self.table_mark = is_marked.then(|| format!("its table is named {name:?}"));
    }

    /// Makes all rows of the table private if `title`, a text above its header, has a mark.
    pub fn check_title(&mut self, title: &str) {
        if has_annotation_mark(title) {
            self.table_mark = Some(format!("a title is {:?}", title.trim()));
        }
    }

    pub fn omit_table(&mut self, name: &str, row_count: Option<usize>, cause: &str) {
        self.summary.tables.push(TableSummary {
            name: name.into(),
            row_count,
            new_count: None,
            omission_cause: Some(cause.into()),
        });
    }

    /// Runs `add_row` unless the line is skipped, and records its error. `blank_line_count` lines
    /// precede the row, whose cells are `texts`. Fails if the validation should not continue.
    pub fn check_row<'t>(
        &mut self,
        line_number: u64,
        blank_line_count: u64,
        texts: impl IntoIterator<Item = &'t str> + Clone,
        add_row: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let is_selected = self.selection.select_row(line_number, blank_line_count);
        let is_named = !is_selected || self.options.keep_lines.contains(&line_number);
        if !self
            .named_lines
            .add_row(line_number, texts.clone(), is_named)
            || !is_selected
        {
            return Ok(());
        }
        let (row_index, foreign_rows) =
            (self.summary.row_count, &self.options.foreign_skipped_rows);
        let dropped_index = self.dropped_rows.len();
        let result = add_row(self);
        if let Some(row) = self.dropped_rows.get_mut(dropped_index) {
            row.content_hash = hash_texts(texts.clone());
        }
        if self.summary.row_count > row_index
            && !is_named
            && !foreign_rows.is_empty()
            && foreign_rows.contains(&hash_texts(texts))
        {
            self.named_lines.foreign_indexes.push(row_index);
        }
        match result.with_context(|| self.locations.describe_current_line(line_number)) {
            Err(error) if !error.is::<Question>() && !error.is::<std::io::Error>() => {
                self.errors.add_error(line_number, &error)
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
        let mut findings = RowFindings::from_texts(cells.iter().map(|(_, text)| *text));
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
        let mut findings = RowFindings::from_texts([json.trim_start()]);
        let mut filter = JsonFilter {
            keep_member: |name: &str, value: Value| {
                let is_kept = self.privacy.filter_cell(&mut findings, name, value);
                if is_kept
                    && !matches!(value, Value::Text(""))
                    && self.member_names.len() < MAX_COLUMN_COUNT
                    && !self.member_names.contains(name)
                {
                    self.member_names.insert(name.into());
                }
                is_kept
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

    /// Makes the core row with the hash `id`, and so all its extension rows, private.
    pub fn mark_core_row(&mut self, id: u64) {
        self.core_rows.entry(id).or_default().1 = true;
    }

    /// Takes from a core row that is not published what its extension rows inherit.
    pub fn add_omitted_core_row(&mut self, cells: Vec<(&str, &str)>) -> anyhow::Result<()> {
        let mut findings = RowFindings::default();
        findings.mark = find_row_mark(cells.iter().copied());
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
        let link = self.row_link.take();
        let (Some(RowLink::Core(id)) | Some(RowLink::Extension(id))) = link else {
            return Ok(timestamp_text);
        };
        let (core_text, is_private) = self
            .core_rows
            .get(&id)
            .map_or(("", false), |row| (&row.0, row.1));
        if is_private {
            findings.mark.get_or_insert_with(|| {
                "its core row or one of that row's extension rows is private".into()
            });
        }
        match link {
            Some(RowLink::Extension(_)) if timestamp_text.is_empty() => return Ok(core_text.into()),
            Some(RowLink::Core(_)) if findings.mark.is_some() || !timestamp_text.is_empty() => {
                self.core_rows.insert(
                    id,
                    (timestamp_text.as_str().into(), findings.mark.is_some()),
                );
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
        self.privacy.resolve_marks(&mut findings);
        let timestamp_text = self.link_row(&mut findings, cells)?;
        let describe_row = || self.locations.describe_current_line(line_number);
        let is_private = findings.mark.is_some();
        if !self.privacy.filter_row(&findings, describe_row) {
            self.dropped_rows.extend(DroppedRow::from_payload(
                &payload,
                describe_row(),
                self.options,
            ));
            return Ok(());
        }
        if cells.iter().all(|(_, text)| text.trim().is_empty()) {
            return Ok(());
        }
        if !self.coordinates.check_row(cells, describe_row)
            && self.options.invalid_coordinates == Some(InvalidCoordinates::Skip)
        {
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
        let source_cell = self
            .options
            .source
            .as_deref()
            .map(|source| (SOURCE_COLUMN, source));
        for (name, text) in cells.iter().copied().chain(source_cell) {
            let has_value = !text.trim().is_empty();
            match self.columns.get_mut(name) {
                Some(had_value) => *had_value |= has_value,
                None => drop(self.columns.insert(name.into(), has_value)),
            }
        }
        check_column_count(self.columns.len())?;
        self.locations.add_row(line_number);
        self.private_indexes
            .extend(is_private.then_some(self.summary.row_count));
        if self.options.private_columns == Some(PrivateColumns::Include) {
            for column in findings.private_cells {
                let indexes = self.private_cells.entry(column).or_default();
                indexes.push(self.summary.row_count);
            }
        }
        self.add_entry(&payload)
    }

    /// Adds a payload, or a signed record of a backup.
    pub fn add_entry(&mut self, entry: &[u8]) -> anyhow::Result<()> {
        self.summary.row_count += 1;
        write_entry(&mut self.entries, entry).context("cannot write a temporary file in TMPDIR")
    }

    pub fn finish_validation(
        mut self,
        read_result: anyhow::Result<()>,
        timestamp_limit: Timestamp,
        path: PathBuf,
    ) -> anyhow::Result<ValidatedFile> {
        if !self.errors.is_empty() {
            let has_lines = self.summary.format.has_lines();
            bail!(self.errors.into_question(
                read_result.err(),
                self.options,
                &self.locations,
                has_lines
            ));
        }
        read_result?;
        let omitted_names = self.summary.tables.iter().map(|table| table.name.as_str());
        let table_names = Vec::from_iter(
            self.locations
                .iter_tables()
                .map(|(name, _)| name)
                .chain(omitted_names),
        );
        let notes = &mut self.summary.notes;
        notes.extend(self.selection.check_matches(&table_names)?);
        notes.extend(self.privacy.check_choices()?);
        notes.extend(
            self.coordinates
                .check_choice(self.options.invalid_coordinates)?,
        );
        self.summary.dropped_columns = Vec::from_iter(self.privacy.dropped_columns);
        if self.summary.format != super::ImportFormat::Records {
            notes.push(self.timestamps.describe_source());
        }
        let timestamps = self
            .timestamps
            .into_timestamps(timestamp_limit, &self.locations)?;
        ensure!(
            self.summary.row_count > 0 || self.summary.format == super::ImportFormat::Records,
            "the file has no data rows, or the options omit all of them"
        );
        if self.privacy.footer_mark.is_some() {
            self.private_indexes = Vec::from_iter(0..self.summary.row_count);
        }
        let mut entries = self.entries.into_inner()?;
        entries.rewind()?;
        Ok(ValidatedFile {
            summary: self.summary,
            entries,
            path,
            modified_at: None,
            columns: self.columns,
            locations: self.locations,
            member_names: self.member_names,
            named_lines: self.named_lines,
            private_indexes: self.private_indexes,
            private_cells: self.private_cells,
            dropped_rows: self.dropped_rows,
            timestamps,
        })
    }
}
