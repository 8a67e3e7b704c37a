//! Takes the rows of every format, applies the options to them, and collects their payloads and errors.

use std::fs::Metadata;
use std::io::{BufWriter, Seek};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use lumen_core::{MAX_PAYLOAD_BYTES, RecordError, Timestamp};
use lumen_query::{Members, encode_object};

use super::columns::{
    MAX_COLUMN_COUNT, check_column_count, check_column_names, get_column_role, hash_column_name,
};
use super::comparison::{DoubtfulRow, DroppedRow, RowIdentity, hash_source, list_key_columns};
use super::coordinates::CoordinateFilter;
use super::datasets::{RowHashes, WithholdingReason, hash_texts};
use super::formats::{InputFile, check_repeated_cells};
use super::json_filter::{JsonFilter, Value, visit_cells};
use super::locations::RowLocations;
use super::privacy::{PrivacyFilter, RowFindings, RowMark, find_row_mark, has_annotation_mark};
use super::row_errors::RowErrors;
use super::selection::Selection;
use super::timestamps::TimestampCollector;
use super::validation::{OmittedRow, RowDetails};
use super::{
    FileSummary, ImportFormat, ImportOptions, Inclusion, InvalidCoordinates, Question,
    SOURCE_COLUMN, TableSummary, ValidatedFile,
};
use crate::row_file::RowFile;
use lumen_client::record_file::write_entry;

/// In a Darwin Core Archive: the hash of a core row's ID, and whether the row is that one or extends it.
pub type RowLink = (u64, bool);

pub struct RowCollector<'a> {
    pub options: &'a ImportOptions,
    pub summary: FileSummary,
    pub locations: RowLocations,
    pub details: RowDetails,
    pub selection: Selection<'a>,
    pub privacy: PrivacyFilter<'a>,
    pub timestamps: TimestampCollector<'a>,
    coordinates: CoordinateFilter,
    /// Why all rows of the current table are private.
    pub table_mark: Option<String>,
    /// Why the next row is private, apart from its cells.
    pub row_mark: Option<RowMark>,
    pub row_link: Option<RowLink>,
    /// Whether the next row, if it is omitted, looks like an observation. `None` if its reader cannot tell.
    pub is_observation: Option<bool>,
    /// Whether the header of the current table has a name twice.
    pub has_repeated_names: bool,
    /// What extension rows inherit: the text of the timestamp, and for a private row whether its mark is certain.
    core_rows: foldhash::HashMap<u64, (Box<str>, Option<bool>)>,
    /// The core rows that `--invalid-coordinates skip` omits, and the number of their extension rows.
    skipped_core_ids: foldhash::HashSet<u64>,
    skipped_extension_count: usize,
    /// The hashes of the names of the columns that only other tables publish.
    withheld_keys: Vec<u64>,
    /// Has a value while an omitted row is read, which is only hashed.
    omitted_hashes: Option<RowHashes>,
    entries: BufWriter<RowFile>,
    errors: RowErrors,
}

impl<'a> RowCollector<'a> {
    pub fn new(options: &'a ImportOptions) -> anyhow::Result<Self> {
        let entries = RowFile::new().context("cannot create a temporary file in TMPDIR")?;
        Ok(Self {
            options,
            summary: FileSummary::default(),
            locations: RowLocations::default(),
            details: RowDetails::default(),
            privacy: PrivacyFilter::new(options),
            timestamps: TimestampCollector::new(options)?,
            coordinates: CoordinateFilter::default(),
            table_mark: None,
            row_mark: None,
            row_link: None,
            is_observation: None,
            has_repeated_names: false,
            core_rows: Default::default(),
            skipped_core_ids: Default::default(),
            skipped_extension_count: 0,
            withheld_keys: options.withheld_columns.list_table_keys(None),
            omitted_hashes: None,
            selection: Selection::new(options),
            entries: BufWriter::with_capacity(64 << 10, entries),
            errors: RowErrors::default(),
        })
    }

    /// Announces how many tables will be read. Line numbers are ambiguous with several.
    pub fn set_table_count(&mut self, table_count: usize) -> Result<(), Question> {
        self.locations.has_several_tables = table_count > 1;
        let cause = format!(
            "applies to one table, but {table_count} are imported. Import them one at a time with --table"
        );
        let options = self.options.to_map();
        match options.keys().find(|name| name.contains("_line")) {
            Some(name) if table_count > 1 => Err(Question::for_inapplicable_option(name, &cause)),
            _ => Ok(()),
        }
    }

    pub fn start_table(&mut self, name: &str) {
        self.locations.start_table(name);
        self.selection.unread_tables.remove(name);
        self.withheld_keys = self.options.withheld_columns.list_table_keys(Some(name));
        let is_marked = get_column_role(name).is_private() || has_annotation_mark(name);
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

    /// Runs `add_row`, and records its error. A row that is skipped or after `--last-line` is only hashed. `blank_line_count` lines
    /// precede the row, whose cells are `texts`. Fails if the validation should not continue.
    pub fn check_row<'t>(
        &mut self,
        line_number: u64,
        blank_line_count: u64,
        texts: impl IntoIterator<Item = &'t str> + Clone,
        add_row: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let options = self.options;
        let is_past_end = options.is_past_end(line_number);
        let is_selected = !is_past_end && self.selection.select_row(line_number, blank_line_count);
        let is_kept = options.keep_lines.contains(&line_number);
        if !is_past_end && !(self.details.named_lines).add_row(line_number, texts.clone(), is_kept)
        {
            return Ok(());
        } else if !is_selected {
            self.omitted_hashes = Some(RowHashes::default());
            // An omitted row need not be valid.
            let _ = add_row(self);
            (self.row_mark, self.row_link) = (None, None);
            let hashes = self.omitted_hashes.take().unwrap_or_default();
            let reason = match (is_past_end, self.is_observation.take()) {
                (true, None | Some(false)) if hashes.is_unknown() => return Ok(()),
                (true, Some(false)) => WithholdingReason::Footer,
                (true, _) => WithholdingReason::PastLastLine,
                (false, Some(false)) => WithholdingReason::Summary,
                (false, _) => WithholdingReason::Skipped,
            };
            self.add_omitted_row(line_number, reason, hashes, texts);
            return Ok(());
        }
        let (row_index, dropped_index) = (self.summary.row_count, self.details.dropped_rows.len());
        let result = add_row(self);
        if let Some(row) = self.details.dropped_rows.get(dropped_index) {
            // Its digest already lacks the source.
            let hashes = RowHashes::from_identity(&RowIdentity {
                source: 0,
                ..row.identity
            });
            self.add_omitted_row(line_number, WithholdingReason::Private, hashes, texts);
        } else if self.summary.row_count > row_index
            && (options.needs_content_hashes || !options.skip_lines.is_empty())
        {
            self.details.content_hashes.push(hash_texts(texts));
        }
        match result.with_context(|| self.locations.describe_current_line(line_number)) {
            Err(error) if !error.is::<Question>() && !error.is::<std::io::Error>() => {
                self.errors.add_error(line_number, &error)
            }
            result => result,
        }
    }

    fn add_omitted_row<'t>(
        &mut self,
        line_number: u64,
        reason: WithholdingReason,
        hashes: RowHashes,
        texts: impl IntoIterator<Item = &'t str>,
    ) {
        let hashes = RowHashes {
            content: hash_texts(texts),
            source: hash_source(self.options.source.as_deref()),
            ..hashes
        };
        self.details.omitted_rows.push(OmittedRow {
            line_number,
            reason,
            hashes,
        });
    }

    /// Adds a row of column names and texts.
    pub fn add_table_row(&mut self, line: u64, mut cells: Vec<(&str, &str)>) -> anyhow::Result<()> {
        let mut findings = RowFindings::from_texts(cells.iter().map(|(_, text)| *text));
        cells.retain(|(name, text)| self.filter_cell(&mut findings, name, Value::Text(text)));
        if findings.has_withheld_position() {
            let privacy = &self.privacy;
            cells
                .retain(|(name, text)| privacy.filter_copy(&mut findings, name, Value::Text(text)));
        }
        if self.has_repeated_names {
            check_repeated_cells(&cells, &self.options.drop_columns)?;
        }
        self.add_payload(line, findings, &cells, encode_object(cells.iter().copied()))
    }

    /// Returns whether the cell stays.
    fn filter_cell(&mut self, findings: &mut RowFindings, name: &str, value: Value) -> bool {
        let is_kept = self.privacy.filter_cell(findings, name, value);
        if !self.withheld_keys.is_empty() && self.withheld_keys.contains(&hash_column_name(name)) {
            findings.private_cells.retain(|cell| cell.0 != name);
            findings.add_dropped_value(value);
            self.privacy.dropped_columns.insert(name.into());
            return false;
        }
        is_kept
    }

    /// Adds a JSON object. Its text is the payload, so that numbers keep their spelling.
    pub fn add_json_row(&mut self, line: u64, json: &str, members: &Members) -> anyhow::Result<()> {
        check_column_names(&members.0.iter().map(|(name, _)| &**name).collect_vec())?;
        let mut findings = RowFindings::from_texts([json.trim_start()]);
        let keep_member = |name: &str, value: Value| {
            let is_kept = self.filter_cell(&mut findings, name, value);
            let names = &mut self.details.member_names;
            let has_value =
                is_kept && self.omitted_hashes.is_none() && !matches!(value, Value::Text(""));
            if has_value && names.len() < MAX_COLUMN_COUNT && !names.contains(name) {
                names.insert(name.into());
            }
            is_kept
        };
        let mut filter = JsonFilter {
            keep_member,
            is_compacting: json.contains('\n'),
        };
        let mut replacement = filter.filter_members(members)?;
        if findings.has_withheld_position() {
            let json = replacement.as_ref().map_or(json, |json| json.get());
            let keep_member =
                |name: &str, value: Value| self.privacy.filter_copy(&mut findings, name, value);
            let mut filter = JsonFilter {
                keep_member,
                is_compacting: false,
            };
            replacement = filter.filter_value("", json.trim(), 0)?.or(replacement);
        }
        let json = replacement.as_ref().map_or(json, |json| json.get());
        let members = match replacement {
            Some(_) => &serde_json::from_str(json)?,
            None => members,
        };
        visit_cells(members, |cells| {
            self.add_payload(line, findings, cells, json.into())
        })
    }

    /// Makes the core row with the hash `id`, and so all its extension rows, private because of `mark`.
    pub fn mark_core_row(&mut self, id: u64, mark: &RowMark) {
        let certainty = &mut self.core_rows.entry(id).or_default().1;
        *certainty = Some(mark.is_certain).max(*certainty);
    }

    /// Takes from a core row that is not published what its extension rows inherit.
    pub fn add_omitted_core_row(&mut self, cells: Vec<(&str, &str)>) -> anyhow::Result<()> {
        let mut mark = find_row_mark(cells.iter().copied());
        self.link_row(&mut mark, &cells).map(drop)
    }

    /// Adds the marks from outside the row to `mark`, and returns the text of its timestamp.
    fn link_row(
        &mut self,
        mark: &mut Option<RowMark>,
        cells: &[(&str, &str)],
    ) -> anyhow::Result<String> {
        let text = self.timestamps.join_cells(cells)?;
        // A title or a note can be about something else than the rows.
        let table_mark = self.table_mark.as_ref().map(RowMark::new_doubtful);
        *mark = RowMark::select_strongest([mark.take(), self.row_mark.take(), table_mark]);
        let Some((id, is_core)) = self.row_link.take() else {
            return Ok(text);
        };
        let core_row = self.core_rows.get(&id);
        let core_mark = core_row.and_then(|row| row.1).map(|is_certain| RowMark {
            description: "its core row or one of that row's extension rows is private".into(),
            is_certain,
        });
        *mark = RowMark::select_strongest([mark.take(), core_mark]);
        if let Some((core_text, _)) = core_row.filter(|_| !is_core && text.is_empty()) {
            return Ok(core_text.to_string());
        } else if is_core && (mark.is_some() || !text.is_empty()) {
            let certainty = mark.as_ref().map(|mark| mark.is_certain);
            self.core_rows.insert(id, (text[..].into(), certainty));
        }
        Ok(text)
    }

    /// Adds `payload`, which encodes `cells`, unless every cell is blank or the options drop the row.
    fn add_payload(
        &mut self,
        line_number: u64,
        mut findings: RowFindings,
        cells: &[(&str, &str)],
        mut payload: Vec<u8>,
    ) -> anyhow::Result<()> {
        if let Some(hashes) = &mut self.omitted_hashes {
            let members = Members::from_payload(&payload).context("the row is no object")?;
            let identity =
                RowIdentity::from_members(&members, &list_key_columns(self.options), &[]);
            *hashes = RowHashes::from_identity(&identity);
            return Ok(());
        }
        self.privacy.resolve_marks(&mut findings);
        let row_link = self.row_link;
        let timestamp_text = self.link_row(&mut findings.mark, cells)?;
        let (options, details) = (self.options, &mut self.details);
        let describe_row = || self.locations.describe_current_line(line_number);
        let mut add_doubt = |cause: &str, dropped_index| {
            details.doubtful_rows.push(DoubtfulRow {
                content_hash: hash_texts(cells.iter().map(|(_, text)| *text)),
                location: describe_row(),
                cause: cause.into(),
                dropped_index,
            })
        };
        if !self.privacy.filter_row(&findings, describe_row) {
            if let Some(mark) = findings.mark.filter(|mark| !mark.is_certain) {
                add_doubt(&mark.description, Some(details.dropped_rows.len() as u32));
            }
            let row = DroppedRow::from_payload(&payload, describe_row(), options);
            details.dropped_rows.extend(row);
            return Ok(());
        }
        if cells.iter().all(|(_, text)| text.trim().is_empty()) {
            return Ok(());
        } else if !self.coordinates.check_row(cells, describe_row)
            && options.invalid_coordinates == Some(InvalidCoordinates::Skip)
        {
            self.skipped_core_ids
                .extend(row_link.and_then(|(id, is_core)| is_core.then_some(id)));
            add_doubt("its coordinates are invalid", None);
            return Ok(());
        } else if let Some((id, false)) = row_link
            && self.skipped_core_ids.contains(&id)
        {
            self.skipped_extension_count += 1;
            add_doubt("the coordinates of its core row are invalid", None);
            return Ok(());
        }
        let source_cell = options.source.as_deref().map(|name| (SOURCE_COLUMN, name));
        if let Some(cell) = source_cell {
            ensure!(
                cells.iter().all(|(name, _)| *name != SOURCE_COLUMN),
                "--source adds the column {SOURCE_COLUMN:?}, which the file already has"
            );
            // Joins the members of both objects, so that the spelling of `payload` stays.
            payload.pop();
            payload.push(b',');
            payload.extend(&encode_object([cell])[1..]);
        }
        ensure!(
            payload.len() <= MAX_PAYLOAD_BYTES,
            RecordError::PayloadTooLarge(payload.len())
        );
        if !self.timestamps.add_row(&timestamp_text, describe_row)? {
            add_doubt("it has no date", None);
            return Ok(());
        }
        for (name, text) in cells.iter().copied().chain(source_cell) {
            let has_value = !text.trim().is_empty();
            match details.columns.get_mut(name) {
                Some(had_value) => *had_value |= has_value,
                None => drop(details.columns.insert(name.into(), has_value)),
            }
        }
        check_column_count(details.columns.len())?;
        self.locations.line_numbers.push(line_number);
        let row_index = self.summary.row_count;
        (details.private_indexes).extend(findings.mark.map(|_| row_index));
        if options.private_columns == Some(Inclusion::Include) {
            for column in findings.private_cells {
                let indexes = details.private_cells.entry(column).or_default();
                indexes.push(row_index);
            }
        }
        self.add_entry(&payload)
    }

    /// Adds a payload, or a signed record of a backup.
    pub fn add_entry(&mut self, entry: &[u8]) -> anyhow::Result<()> {
        self.summary.row_count += 1;
        write_entry(&mut self.entries, entry).context("cannot write a temporary file in TMPDIR")
    }

    /// `read_result` is the result of the reader of `input`.
    pub fn finish_validation(
        mut self,
        read_result: anyhow::Result<()>,
        input: &InputFile,
    ) -> anyhow::Result<ValidatedFile> {
        let (path, limit) = (input.path, input.timestamp_limit);
        let (options, locations, summary) = (self.options, self.locations, &mut self.summary);
        if !self.errors.is_empty() {
            let (error, has_lines) = (read_result.err(), summary.format.has_lines());
            let question = (self.errors).into_question(error, options, &locations, has_lines);
            bail!(question);
        }
        read_result?;
        let mut table_names = locations.iter_tables().map(|(name, _)| name).collect_vec();
        table_names.extend(summary.tables.iter().map(|table| table.name.as_str()));
        let (notes, has_rows) = (&mut summary.notes, summary.format != ImportFormat::Records);
        notes.extend(self.selection.check_matches(&table_names)?);
        notes.extend(self.privacy.check_choices()?);
        notes.extend(self.coordinates.check_choice(options.invalid_coordinates)?);
        if self.skipped_extension_count > 0 {
            let rows = crate::format_count(self.skipped_extension_count, "extension row");
            notes.push(format!("Skipped with their core rows: {rows}."));
        }
        notes.extend(has_rows.then(|| self.timestamps.describe_source()));
        summary.dropped_columns = Vec::from_iter(self.privacy.dropped_columns);
        let timestamps = self.timestamps.into_timestamps(limit, &locations)?;
        let has_private_rows = !self.details.dropped_rows.is_empty();
        if summary.row_count == 0 && has_rows && !(has_private_rows && options.replace) {
            let message = "the file has no data rows, or the options omit all of them";
            ensure!(has_private_rows, message);
            bail!(
                "{message}. Any that are published stay public until --replace or `lumen withdraw` withdraws them"
            );
        }
        if self.privacy.footer_mark.is_some() {
            self.details.private_indexes = Vec::from_iter(0..summary.row_count);
        }
        self.details.unread_tables = self.selection.unread_tables;
        let mut entries = self
            .entries
            .into_inner()
            .map_err(|error| error.into_error())?
            .into_file();
        entries.rewind()?;
        let name = options.file_name.clone().or(path.canonicalize().ok());
        Ok(ValidatedFile {
            summary: self.summary,
            entries,
            path: name.unwrap_or_default(),
            modified_at: find_modification_time(path, options),
            locations,
            details: self.details,
            timestamps,
        })
    }
}

/// `None` for a pipe.
fn find_modification_time(path: &Path, options: &ImportOptions) -> Option<Timestamp> {
    if options.file_name.is_some() {
        return Some(Timestamp(options.file_modified_ms?.saturating_mul(1000)));
    }
    let metadata = path.metadata().ok().filter(Metadata::is_file)?;
    let time = jiff::Timestamp::try_from(metadata.modified().ok()?).ok()?;
    Some(Timestamp(time.as_microsecond()))
}
