//! Checks the rows of every format, and collects their payloads and errors.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Seek};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use lumen_core::{MAX_PAYLOAD_BYTES, RecordError, Timestamp};

use super::columns::{ColumnError, MAX_COLUMN_COUNT, is_private_column, normalize_name};
use super::dates::TimestampColumn;
use super::digest::hash_column_name;
use super::locations::RowLocations;
use super::{
    FileSummary, ImportFormat, ImportOptions, PrivateColumns, SOURCE_COLUMN, ValidatedFile,
};
use crate::payload::encode_object;
use crate::record_file::write_entry;

/// The validation ends at this many invalid rows.
const MAX_ERROR_COUNT: usize = 10;
const PREVIEW_ROW_COUNT: usize = 5;

pub(super) struct RowCollector<'a> {
    pub options: &'a ImportOptions,
    pub summary: FileSummary,
    /// Replaces an absent or blank timestamp cell in the next rows.
    pub inherited_timestamp: Option<String>,
    entries: BufWriter<File>,
    /// Whether each column has a value. A column without any is compared as if it were removed.
    column_names: HashMap<String, bool>,
    cell_count: u64,
    pub locations: RowLocations,
    timestamp_column: TimestampColumn,
    errors: Vec<String>,
}

impl<'a> RowCollector<'a> {
    pub fn new(options: &'a ImportOptions, format: ImportFormat) -> anyhow::Result<Self> {
        Ok(Self {
            options,
            summary: FileSummary {
                format,
                ..FileSummary::default()
            },
            entries: BufWriter::new(
                tempfile::tempfile().context("cannot create a temporary file in TMPDIR")?,
            ),
            inherited_timestamp: None,
            column_names: HashMap::new(),
            cell_count: 0,
            locations: RowLocations::default(),
            timestamp_column: TimestampColumn::new(options)?,
            errors: Vec::new(),
        })
    }

    /// Runs `add_row` and records its error. Fails if the validation should not continue.
    pub fn check_row(
        &mut self,
        line_number: u64,
        add_row: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        match add_row(self).with_context(|| self.locations.describe_current_line(line_number)) {
            Err(error) if !error.is::<ColumnError>() && !error.is::<std::io::Error>() => {
                self.errors.push(format!("{error:#}"));
                ensure!(
                    self.errors.len() < MAX_ERROR_COUNT,
                    "stopped after {MAX_ERROR_COUNT} errors"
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
        match self.options.private_columns {
            Some(PrivateColumns::Include) => {}
            Some(PrivateColumns::Drop) => cells.retain(|(name, _)| !is_private_column(name)),
            None => {
                if let Some((name, _)) = cells
                    .iter()
                    .find(|(name, text)| is_private_column(name) && !text.trim().is_empty())
                {
                    bail!(ColumnError::Private(name.to_string()));
                }
            }
        }
        self.add_payload(line_number, &cells, &encode_object(cells.iter().copied()))
    }

    /// Adds `payload`, which encodes `cells`, unless every cell is blank.
    pub fn add_payload(
        &mut self,
        line_number: u64,
        cells: &[(&str, impl AsRef<str>)],
        payload: &[u8],
    ) -> anyhow::Result<()> {
        if cells
            .iter()
            .all(|(_, text)| text.as_ref().trim().is_empty())
        {
            return Ok(());
        }
        let Some(source) = self.options.source.as_deref() else {
            return self.collect_row(line_number, cells, payload);
        };
        ensure!(
            cells.iter().all(|(name, _)| *name != SOURCE_COLUMN),
            "--source adds the column {SOURCE_COLUMN:?}, which the file already has"
        );
        let cells = cells.iter().map(|(name, text)| (*name, text.as_ref()));
        let cells = Vec::from_iter(cells.chain([(SOURCE_COLUMN, source)]));
        // Joins the members of both objects, so that the spelling of `payload` stays.
        let source_object = encode_object([(SOURCE_COLUMN, source)]);
        let payload = [&payload[..payload.len() - 1], &source_object[1..]].join(&b',');
        self.collect_row(line_number, &cells, &payload)
    }

    fn collect_row(
        &mut self,
        line_number: u64,
        cells: &[(&str, impl AsRef<str>)],
        payload: &[u8],
    ) -> anyhow::Result<()> {
        ensure!(
            payload.len() <= MAX_PAYLOAD_BYTES,
            RecordError::PayloadTooLarge(payload.len())
        );
        if let Some(name) = &self.options.timestamp_column {
            let cell = find_timestamp_cell(cells, name).map(|(name, text)| (*name, text.as_ref()));
            let (name, text) = match &self.inherited_timestamp {
                Some(text) if !cell.as_ref().is_ok_and(|cell| !cell.1.trim().is_empty()) => {
                    (name.as_str(), text.as_str())
                }
                _ => cell?,
            };
            self.timestamp_column.add_cell(line_number, name, text)?;
        }
        if self.summary.first_rows.len() < PREVIEW_ROW_COUNT {
            self.summary.add_preview_row(cells);
        }
        for (name, text) in cells {
            let is_value = !text.as_ref().trim().is_empty();
            self.cell_count += u64::from(is_value);
            if let Some(has_value) = self.column_names.get_mut(*name) {
                *has_value |= is_value;
            } else {
                self.column_names.insert(name.to_string(), is_value);
            }
        }
        ensure!(
            self.column_names.len() <= MAX_COLUMN_COUNT,
            "the file exceeds the maximum of {MAX_COLUMN_COUNT} columns"
        );
        self.locations.add_row(line_number);
        self.add_entry(payload)
    }

    /// Adds a payload, or a signed record of a backup.
    pub fn add_entry(&mut self, entry: &[u8]) -> anyhow::Result<()> {
        self.summary.row_count += 1;
        write_entry(&mut self.entries, entry).context("cannot write a temporary file in TMPDIR")
    }

    /// Reports all errors, the last of which is that of `read_result`.
    pub fn finish_validation(
        mut self,
        read_result: anyhow::Result<()>,
        admission_limit: Timestamp,
        path: PathBuf,
    ) -> anyhow::Result<ValidatedFile> {
        self.errors
            .extend(read_result.err().map(|error| format!("{error:#}")));
        ensure!(self.errors.is_empty(), "{}", self.errors.join("\n"));
        ensure!(self.summary.row_count > 0, "the file has no data rows");
        let timestamps = self.timestamp_column.into_timestamps()?;
        if let Some(row_index) = timestamps
            .iter()
            .position(|&timestamp| timestamp > admission_limit)
        {
            bail!(
                "{}: column {:?}: {} is more than 5 minutes in the future. Correct it, or pass --time-zone for local times",
                self.locations.describe_row(row_index),
                self.options.timestamp_column.as_deref().unwrap_or_default(),
                jiff::Timestamp::from_microsecond(timestamps[row_index].0)?
            );
        }
        let mut entries = self.entries.into_inner()?;
        entries.rewind()?;
        Ok(ValidatedFile {
            summary: self.summary,
            entries,
            path,
            columns: self
                .column_names
                .iter()
                .filter(|(_, has_value)| **has_value)
                .map(|(name, _)| hash_column_name(name))
                .collect(),
            cell_count: self.cell_count,
            locations: self.locations,
            timestamps,
        })
    }
}

/// Finds the column `name`, or else the only one that differs from it in case or punctuation.
pub(super) fn find_timestamp_cell<'a, T>(
    cells: &'a [(&'a str, T)],
    name: &str,
) -> Result<&'a (&'a str, T), ColumnError> {
    let mut similar_cells = cells
        .iter()
        .filter(|cell| normalize_name(cell.0).eq(normalize_name(name)));
    let exact_cell = cells.iter().find(|cell| cell.0 == name);
    exact_cell
        .or_else(|| {
            similar_cells
                .next()
                .filter(|_| similar_cells.next().is_none())
        })
        .ok_or_else(|| ColumnError::UnknownTimestampColumn {
            name: name.into(),
            columns: cells.iter().map(|cell| cell.0.into()).collect(),
        })
}
