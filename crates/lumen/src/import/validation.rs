//! Reads and checks a whole file before anything is published.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use lumen_core::{RECORD_VERSION, Timestamp, verify_batch};
use rayon::prelude::*;

use super::digest::ColumnSet;
use super::lines::LineReader;
use super::locations::RowLocations;
use super::rows::RowCollector;
use super::submission::read_batch;
use super::{
    FileSummary, ImportFormat, ImportOptions, PrivateColumns, archive, json_lines, start_phase,
    table,
};

/// The largest file of rows, after decompression. A backup has no limit.
const MAX_FILE_BYTES: u64 = 4 << 30;
const RECORDS_PER_VERIFICATION_JOB: usize = 512;

impl FileSummary {
    pub(super) fn add_preview_row(&mut self, cells: &[(&str, impl AsRef<str>)]) {
        let mut row = vec![String::new(); self.columns.len()];
        for (name, text) in cells {
            match self.columns.iter().position(|column| column == name) {
                Some(column_index) => row[column_index] = text.as_ref().into(),
                None => {
                    self.columns.push(name.to_string());
                    row.push(text.as_ref().into());
                }
            }
        }
        self.first_rows.push(row);
    }
}

/// The content of a valid file. Later changes to the file do not affect it.
pub struct ValidatedFile {
    /// What the file contains.
    pub summary: FileSummary,
    /// A temporary file with each row's payload, or with the records of a backup.
    pub(super) entries: File,
    /// Tells the file from another one with equal rows.
    pub(super) path: PathBuf,
    pub(super) columns: ColumnSet,
    /// The cells of all rows that are not blank.
    pub(super) cell_count: u64,
    pub(super) locations: RowLocations,
    /// Empty without a timestamp column.
    pub(super) timestamps: Vec<Timestamp>,
}

impl ValidatedFile {
    /// Passes all entries to `visit_batch`, and rewinds them.
    pub(super) fn read_batches(&self, mut visit_batch: impl FnMut(&[Bytes])) -> io::Result<()> {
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
}

/// A file that can be read repeatedly.
pub(super) struct InputFile<'a> {
    pub file: File,
    pub progress: &'a ProgressBar,
}

impl InputFile<'_> {
    fn read_from_start(&self) -> io::Result<impl Read> {
        let mut reader = self.progress.wrap_read(&self.file);
        reader.rewind()?;
        Ok(reader)
    }

    /// Invalidates all earlier readers, because they share the file's offset.
    pub fn read_lines_from(&self, line_number: u64) -> anyhow::Result<LineReader<'_>> {
        let mut lines = LineReader::new(self.read_from_start()?, encoding_rs::UTF_8);
        for _ in 1..line_number {
            if lines.read_line()?.is_none() {
                break;
            }
        }
        Ok(lines)
    }
}

/// Validates the file at `path`, or stdin for `-`. No timestamp may exceed `admission_limit`. Blocks.
pub fn validate_file(
    path: &Path,
    options: &ImportOptions,
    admission_limit: Timestamp,
    progress: &ProgressBar,
) -> anyhow::Result<ValidatedFile> {
    let input = InputFile {
        file: open_seekable_file(path)?,
        progress,
    };
    let file_bytes = input.file.metadata()?.len();
    start_phase(progress, "Validating", file_bytes);
    let format = options
        .format
        .map_or_else(|| infer_format(&input, file_bytes), Ok)?;
    if format != ImportFormat::Records {
        check_file_size(file_bytes)?;
    }
    let mut collector = RowCollector::new(options, format)?;
    let read_result = match format {
        ImportFormat::Csv => table::read_table(&input, &mut collector),
        ImportFormat::Dwca => archive::read_archive(&input, &mut collector),
        ImportFormat::Jsonl => json_lines::read_json_lines(&input, &mut collector),
        ImportFormat::Records => read_backup(&input, admission_limit, &mut collector),
    };
    let path = options
        .file_name
        .clone()
        .or_else(|| path.canonicalize().ok());
    collector.finish_validation(read_result, admission_limit, path.unwrap_or_default())
}

pub(super) fn check_file_size(file_bytes: u64) -> anyhow::Result<()> {
    ensure!(
        file_bytes <= MAX_FILE_BYTES,
        "the input exceeds the maximum of {} GiB. Split it into several files",
        MAX_FILE_BYTES >> 30
    );
    Ok(())
}

/// Copies a pipe to a temporary file.
fn open_seekable_file(path: &Path) -> anyhow::Result<File> {
    let source: Box<dyn Read> = if path == "-" {
        Box::new(io::stdin())
    } else {
        let file = File::open(path)?;
        if file.metadata()?.is_file() {
            return Ok(file);
        }
        Box::new(file)
    };
    let mut copy = tempfile::tempfile()?;
    check_file_size(io::copy(&mut source.take(MAX_FILE_BYTES + 1), &mut copy)?)?;
    Ok(copy)
}

/// Uses the content, because extensions are unreliable: GBIF's `.csv` files are tab-separated.
fn infer_format(input: &InputFile, file_bytes: u64) -> anyhow::Result<ImportFormat> {
    let mut prefix = Vec::new();
    input.read_from_start()?.take(5).read_to_end(&mut prefix)?;
    match prefix[..] {
        [b'P', b'K', 3, 4, _] => return Ok(ImportFormat::Dwca),
        [0, 0 | 1, _, _, RECORD_VERSION] => return Ok(ImportFormat::Records),
        _ => check_file_size(file_bytes)?,
    }
    let mut lines = input.read_lines_from(1)?;
    while let Some((line_number, line)) = lines.read_line()? {
        ensure!(
            !line.contains('\0'),
            "line {line_number} has NUL bytes, so it is not text: save the file as CSV in UTF-8"
        );
        let line = line.trim();
        if line.starts_with('{') || line.starts_with("[{") || line == "[" {
            return Ok(ImportFormat::Jsonl);
        } else if !line.is_empty() && !line.starts_with(['`', '#', '/']) {
            break;
        }
    }
    Ok(ImportFormat::Csv)
}

fn read_backup(
    input: &InputFile,
    admission_limit: Timestamp,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let options = collector.options;
    ensure!(
        options.timestamp_column.is_none()
            && options.source.is_none()
            && options.private_columns != Some(PrivateColumns::Drop),
        "signed records cannot be changed, so --timestamp-column, --source and --private-columns drop do not apply"
    );
    let mut reader = BufReader::new(input.read_from_start()?);
    loop {
        let mut batch = Vec::new();
        let read_result = read_batch(&mut reader, &mut batch);
        let jobs = batch.par_chunks(RECORDS_PER_VERIFICATION_JOB);
        let results: Vec<_> = jobs
            .flat_map_iter(|records| verify_batch(records.to_vec()))
            .collect();
        for result in results {
            let result =
                result.and_then(|record| record.check_admission(admission_limit).map(|()| record));
            let record =
                result.with_context(|| format!("record {}", collector.summary.row_count + 1))?;
            collector.add_entry(record.bytes())?;
        }
        read_result.with_context(|| format!("record {}", collector.summary.row_count + 1))?;
        if batch.is_empty() {
            return Ok(());
        }
    }
}
