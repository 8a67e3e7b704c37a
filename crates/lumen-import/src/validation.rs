//! Reads and checks a whole file before anything is published, and describes what it would publish.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use indicatif::ProgressBar;
use lumen_core::Timestamp;
use lumen_query::Members;

use super::comparison::DroppedRow;
use super::datasets::NamedLines;
use super::formats::{open_seekable_file, read_file};
use super::locations::RowLocations;
use super::rows::RowCollector;
use super::submission::read_batch;
use super::{FileSummary, ImportFormat, ImportOptions, TableSummary, format_count};
use lumen_client::record_file::read_entry;

const PREVIEW_ROW_COUNT: usize = 5;

/// The name of each column, and whether a row has a value in it.
pub(super) type ColumnNames = indexmap::IndexMap<String, bool, foldhash::fast::RandomState>;

pub(super) type MemberNames = indexmap::IndexSet<String, foldhash::fast::RandomState>;

/// The content of a valid file. Later changes to the file do not affect it.
pub struct ValidatedFile {
    /// What the file contains, without the rows and table counts that [`Self::create_preview`] adds.
    pub summary: FileSummary,
    /// A temporary file with each row's payload, or with the records of a backup.
    pub(super) entries: File,
    /// Tells the file from another one with equal rows.
    pub(super) path: PathBuf,
    pub(super) columns: ColumnNames,
    pub(super) locations: RowLocations,
    /// The names of the JSON members that have a value and are not dropped, at any depth.
    pub(super) member_names: MemberNames,
    pub(super) named_lines: NamedLines,
    /// The ascending indexes of the rows that `--private-rows include` has kept.
    pub(super) private_indexes: Vec<usize>,
    pub(super) dropped_rows: Vec<DroppedRow>,
    /// Empty without a timestamp column. `None` is the signing time.
    pub(super) timestamps: Vec<Option<Timestamp>>,
}

impl ValidatedFile {
    /// Passes all entries to `visit_batch`, and rewinds them.
    pub fn read_batches(&self, mut visit_batch: impl FnMut(&[Bytes])) -> io::Result<()> {
        let mut reader = BufReader::new(&self.entries);
        loop {
            let mut batch = Vec::new();
            read_batch(&mut reader, &mut batch)?;
            if batch.is_empty() {
                return reader.rewind();
            }
            visit_batch(&batch);
        }
    }

    pub(super) fn read_payload(&self, row_index: usize) -> io::Result<Bytes> {
        let mut reader = BufReader::with_capacity(64 << 10, &self.entries);
        let mut payload = None;
        for _ in 0..=row_index {
            payload = read_entry(&mut reader)?;
        }
        reader.rewind()?;
        Ok(payload.unwrap_or_default())
    }

    /// `timestamp_offsets` are those of the plan, if the file was compared with the published rows.
    pub(super) fn create_preview(
        &self,
        timestamp_offsets: Option<&[Option<u32>]>,
    ) -> anyhow::Result<FileSummary> {
        let mut summary = self.summary.clone();
        if summary.format == ImportFormat::Records {
            return Ok(summary);
        }
        let get_offset =
            |row_index: usize| timestamp_offsets.map_or(Some(0), |offsets| offsets[row_index]);
        let iter_new_rows =
            |indexes: Range<usize>| indexes.filter(|&index| get_offset(index).is_some());
        let mut shown_indexes =
            Vec::from_iter(iter_new_rows(0..summary.row_count).take(PREVIEW_ROW_COUNT));
        for (table_index, (name, indexes)) in self.locations.iter_tables().enumerate() {
            shown_indexes.extend(iter_new_rows(indexes.clone()).next());
            let table = TableSummary {
                name: name.into(),
                row_count: Some(indexes.len()),
                new_count: timestamp_offsets.map(|_| iter_new_rows(indexes).count()),
                omission_cause: None,
            };
            summary.tables.insert(table_index, table);
        }
        summary
            .notes
            .splice(..0, summary.tables.iter().map(describe_table));
        let mut reader = BufReader::with_capacity(64 << 10, &self.entries);
        for row_index in 0..shown_indexes.iter().max().map_or(0, |index| index + 1) {
            let payload = read_entry(&mut reader)?.unwrap_or_default();
            if let Some(offset) =
                get_offset(row_index).filter(|_| shown_indexes.contains(&row_index))
            {
                summary.add_first_row(
                    &Members::from_payload(&payload).expect("a validated payload is a JSON object"),
                );
                summary
                    .first_row_locations
                    .push(self.locations.describe_row(row_index));
                let timestamp = self.timestamps.get(row_index).copied().flatten();
                let timestamp = timestamp
                    .map(|base| jiff::Timestamp::from_microsecond(base.0 + i64::from(offset)));
                summary
                    .first_row_timestamps
                    .push(timestamp.transpose()?.map(|time| time.to_string()));
            }
        }
        reader.rewind()?;
        Ok(summary)
    }
}

impl FileSummary {
    fn add_first_row(&mut self, members: &Members) {
        let mut row = vec![String::new(); self.columns.len()];
        for (name, text) in members.iter_cells() {
            match self.columns.iter().position(|column| column == name) {
                Some(column_index) => row[column_index] = text.into(),
                None => {
                    self.columns.push(name.into());
                    row.push(text.into());
                }
            }
        }
        self.first_rows.push(row);
    }
}

fn describe_table(table: &TableSummary) -> String {
    let row_count = table.row_count.map(|count| format_count(count, "row"));
    let new_count = table.new_count.map(|count| format!("{count} new"));
    let omission = table
        .omission_cause
        .as_ref()
        .map(|cause| format!("not published because {cause}"));
    let parts = Vec::from_iter([row_count, new_count, omission].into_iter().flatten());
    format!("Table {:?}: {}.", table.name, parts.join(", "))
}

/// Validates the file at `path`, or stdin for `-`. No timestamp may exceed `timestamp_limit`. Blocks.
pub fn validate_file(
    path: &Path,
    options: &ImportOptions,
    timestamp_limit: Timestamp,
    progress: &ProgressBar,
) -> anyhow::Result<ValidatedFile> {
    validate_open_file(
        open_seekable_file(path)?,
        path,
        options,
        timestamp_limit,
        progress,
    )
}

pub(super) fn validate_open_file(
    file: File,
    path: &Path,
    options: &ImportOptions,
    timestamp_limit: Timestamp,
    progress: &ProgressBar,
) -> anyhow::Result<ValidatedFile> {
    let mut collector = RowCollector::new(options)?;
    let read_result = read_file(file, path, timestamp_limit, progress, &mut collector);
    let path = options
        .file_name
        .clone()
        .or_else(|| path.canonicalize().ok());
    collector.finish_validation(read_result, timestamp_limit, path.unwrap_or_default())
}
