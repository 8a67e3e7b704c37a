//! Reads and checks a whole file before anything is published, and describes what it would publish.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use indexmap::{IndexMap, IndexSet};
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_core::Timestamp;
use lumen_query::Members;
use rayon::prelude::*;

use super::comparison::{DoubtfulRow, DroppedRow};
use super::datasets::{NamedLines, RowHashes, WithholdingReason};
use super::formats::InputFile;
use super::locations::RowLocations;
use super::submission::iter_batches;
use super::{
    FileSummary, ImportFormat, ImportOptions, MIN_ROWS_PER_JOB, TableSummary, format_count,
};
use lumen_client::record_file::read_entry;

const PREVIEW_ROW_COUNT: usize = 5;

/// What the comparison needs to know of the rows, apart from their payloads.
#[derive(Default)]
pub(super) struct RowDetails {
    /// The name of each column, and whether a row has a value in it.
    pub columns: IndexMap<String, bool, foldhash::fast::RandomState>,
    /// The names of the JSON members that have a value and are not dropped, at any depth.
    pub member_names: IndexSet<String, foldhash::fast::RandomState>,
    pub named_lines: NamedLines,
    /// The ascending indexes of the rows that `--private-rows include` has kept.
    pub private_indexes: Vec<usize>,
    /// Those that have an included private value, by its column and whether that is private as a whole.
    pub private_cells: IndexMap<(String, bool), Vec<usize>>,
    pub dropped_rows: Vec<DroppedRow>,
    /// Every omitted row that has no certain mark, and that no option names by its line.
    pub doubtful_rows: Vec<DoubtfulRow>,
    /// The names of the sheets, JSON arrays and archive entries that may have rows, and are not read.
    /// Each has the hash of its content.
    pub unread_tables: std::collections::BTreeMap<String, u64>,
    /// The dropped rows, the skipped ones, and the observations after `--last-line`.
    pub omitted_rows: Vec<OmittedRow>,
    /// By row index, the [`RowHashes::content`]. Empty unless this import or an earlier one omits rows.
    pub content_hashes: Vec<u64>,
}

pub(super) struct OmittedRow {
    pub line_number: u64,
    pub reason: WithholdingReason,
    pub hashes: RowHashes,
}

/// The content of a valid file. Later changes to the file do not affect it.
pub struct ValidatedFile {
    /// What the file contains, without the rows and table counts that [`Self::create_preview`] adds.
    pub summary: FileSummary,
    /// A temporary file with each row's payload, or with the records of a backup.
    pub(super) entries: File,
    /// Tells the file from another one with equal rows.
    pub(super) path: PathBuf,
    pub(super) modified_at: Option<Timestamp>,
    pub(super) locations: RowLocations,
    pub(super) details: RowDetails,
    /// Empty without a timestamp column. `None` is the signing time.
    pub(super) timestamps: Vec<Option<Timestamp>>,
}

impl ValidatedFile {
    /// Passes all entries to `visit_batch`, and rewinds them.
    pub fn read_batches(&self, mut visit_batch: impl FnMut(&[Bytes])) -> io::Result<()> {
        for batch in iter_batches(BufReader::new(&self.entries)) {
            visit_batch(&batch?);
        }
        (&self.entries).rewind()
    }

    /// Applies `convert` in parallel to the index and the cells of each row whose index is selected.
    pub(super) fn map_rows<T: Send>(
        &self,
        is_selected: impl Fn(usize) -> bool + Sync,
        convert: impl Fn(usize, &Members) -> Option<T> + Sync,
    ) -> io::Result<Vec<T>> {
        let (mut results, mut end_index) = (Vec::new(), 0);
        self.read_batches(|payloads| {
            let indexes = end_index..end_index + payloads.len();
            end_index = indexes.end;
            let rows = indexes
                .into_par_iter()
                .zip(payloads)
                .with_min_len(MIN_ROWS_PER_JOB);
            results.par_extend(
                rows.filter(|row| is_selected(row.0))
                    .filter_map(|(index, row)| {
                        convert(
                            index,
                            &Members::from_payload(row).expect("the payload is validated"),
                        )
                    }),
            );
        })?;
        Ok(results)
    }

    /// `row_indexes` are ascending.
    pub(super) fn read_payloads(&self, row_indexes: &[usize]) -> io::Result<Vec<Bytes>> {
        let mut reader = BufReader::with_capacity(64 << 10, &self.entries);
        let mut payloads = Vec::new();
        for row_index in 0..row_indexes.last().map_or(0, |index| index + 1) {
            payloads.extend(read_entry(&mut reader)?.filter(|_| row_indexes.contains(&row_index)));
        }
        reader.rewind()?;
        Ok(payloads)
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
        let table_notes = summary.tables.iter().map(describe_table);
        summary.notes.splice(..0, table_notes);
        let row_indexes = shown_indexes.into_iter().sorted().dedup().collect_vec();
        for (&row_index, payload) in row_indexes.iter().zip(self.read_payloads(&row_indexes)?) {
            let members = Members::from_payload(&payload).expect("the payload is validated");
            let location = self.locations.describe_row(row_index);
            let offset_us = i64::from(get_offset(row_index).unwrap_or(0));
            let base = self.timestamps.get(row_index).copied().flatten();
            let timestamp = base.map(|base| jiff::Timestamp::from_microsecond(base.0 + offset_us));
            let timestamp = timestamp.transpose()?.map(|time| time.to_string());
            summary.add_first_row(&members);
            summary.first_row_locations.push(location);
            summary.first_row_timestamps.push(timestamp);
        }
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
    let cause = table.omission_cause.as_ref();
    let omission = cause.map(|cause| format!("not published because {cause}"));
    let parts = [row_count, new_count, omission].iter().flatten().join(", ");
    format!("Table {:?}: {parts}.", table.name)
}

/// Validates the file at `path`, or stdin for `-`. No timestamp may exceed `timestamp_limit`. Blocks.
pub fn validate_file(
    path: &Path,
    options: &ImportOptions,
    timestamp_limit: Timestamp,
    progress: &ProgressBar,
) -> anyhow::Result<ValidatedFile> {
    InputFile::open(path, timestamp_limit, progress)?.validate(options)
}
