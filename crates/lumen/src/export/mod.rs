//! Writes the network's records to a file or a stream, in ID order.

mod csv_table;
mod cursor_file;
mod encoding;
mod parquet_table;
mod partial_file;
mod query;
mod table;

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::path::Path;

use indicatif::ProgressBar;
use lumen_core::{AddressRange, IdPrefix, RING_LENGTH, Record, RecordId};
use lumen_query::Columns;
use serde::{Deserialize, Serialize};

use self::cursor_file::CursorFile;
use self::encoding::parse_line_id;
pub(crate) use self::encoding::{JSON_METADATA_NAMES, write_json_line};
use self::partial_file::PartialFile;
pub use self::query::{ExportFormat, ExportQuery, ExportSelection};
use self::table::Table;
pub(crate) use self::table::{METADATA_COLUMNS, encode_parquet_page};
use crate::api::RecordPage;
use crate::client::Client;
use crate::record_file::{read_entry, write_entry};

/// The result of an export.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportReport {
    /// The number of records in the output.
    pub record_count: u64,
    /// The ranges in which records may be missing.
    pub uncovered_ranges: Vec<AddressRange>,
}

/// Exports to `output`. Writes block.
pub async fn export_to_stream(
    client: &Client,
    query: &ExportQuery,
    output: impl Write + Send,
    progress: &ProgressBar,
) -> anyhow::Result<ExportReport> {
    anyhow::ensure!(
        query.cursor_path.is_none(),
        "--cursor needs --output FILE, because the reader of a pipe may lose records that the cursor then skips"
    );
    let columns = query.parse_columns()?;
    let mut output = BufWriter::new(output);
    let mut table = Table::new(query.format, columns.clone())
        .map(|table| tempfile::tempfile().map(|file| (table, file)))
        .transpose()?;
    let mut report = ExportReport::default();
    let mut walk = query.selection.start_walk(client, None);
    while let Some(page) = walk.read_page().await? {
        let content = encode_page(&page, query.format, columns.as_ref(), &mut report, progress)?;
        match &mut table {
            Some((table, file)) => {
                page.records
                    .iter()
                    .for_each(|record| table.add_record(record));
                file.write_all(&content)?;
            }
            None => output.write_all(&content)?,
        }
    }
    if let Some((table, file)) = &table {
        table.write_rows(read_from_start(file)?, &mut output)?;
        warn_of_blank_columns(table);
    }
    output.flush()?;
    Ok(report)
}

/// Exports to a file that appears at `path` when it is finished, resuming an interrupted export of
/// the same `query`. The cursor advances only after that file is durable. Writes block.
pub async fn export_to_file(
    client: &Client,
    query: &ExportQuery,
    path: &Path,
    progress: &ProgressBar,
) -> anyhow::Result<ExportReport> {
    let columns = query.parse_columns()?;
    query.check_cursor_path(path)?;
    let cursor_file = (query.cursor_path.as_ref())
        .map(|path| CursorFile::open(path, &query.selection))
        .transpose()?;
    let (mut file, first_id, mut report) = PartialFile::open(path, query)?;
    let mut table = Table::new(query.format, columns.clone());
    if let Some(table) = &mut table {
        table.add_stream(read_from_start(&file.file)?)?;
    }
    let mut walk = query.selection.start_walk(client, first_id);
    if let Some(cursor_file) = &cursor_file {
        walk.skip_known_ids(cursor_file.read_ids()?);
    }
    while let Some(page) = walk.read_page().await? {
        if let Some(table) = &mut table {
            page.records
                .iter()
                .for_each(|record| table.add_record(record));
        }
        let content = encode_page(&page, query.format, columns.as_ref(), &mut report, progress)?;
        file.append_content(&content)?;
        // A resumed export starts before the first uncovered range, and so tries it again.
        if let Some(next_id) = page
            .next_cursor
            .filter(|_| report.uncovered_ranges.is_empty())
        {
            file.save_checkpoint_if_due(next_id, report.record_count)?;
        }
    }
    if let Some(cursor_file) = &cursor_file {
        cursor_file.prepare_update(read_written_ids(&file.file, query.format)?)?;
    }
    file.finish_output(table.as_ref())?;
    cursor_file.map(CursorFile::commit_update).transpose()?;
    table.iter().for_each(warn_of_blank_columns);
    Ok(report)
}

fn warn_of_blank_columns(table: &Table) {
    for name in table.iter_blank_columns() {
        tracing::warn!("no exported record has a value for the column {name:?}");
    }
}

fn read_from_start(mut file: &File) -> std::io::Result<impl BufRead> {
    file.rewind()?;
    Ok(BufReader::with_capacity(table::JOB_BYTES, file))
}

/// Reads the IDs back from the results of [`encode_page`], which include those of an interrupted run.
fn read_written_ids(
    file: &File,
    format: ExportFormat,
) -> anyhow::Result<Box<dyn Iterator<Item = anyhow::Result<IdPrefix>> + '_>> {
    let mut reader = read_from_start(file)?;
    if format == ExportFormat::Jsonl {
        return Ok(Box::new(reader.lines().map(|line| parse_line_id(&line?))));
    }
    let entries = std::iter::from_fn(move || read_entry(&mut reader).transpose());
    Ok(Box::new(entries.map(|entry| {
        Ok(RecordId::from_record_bytes(&entry?).prefix())
    })))
}

/// Counts and encodes `page`. A table starts as a record stream, because its header needs all records.
fn encode_page(
    page: &RecordPage<Record>,
    format: ExportFormat,
    columns: Option<&Columns>,
    report: &mut ExportReport,
    progress: &ProgressBar,
) -> anyhow::Result<Vec<u8>> {
    let mut content = Vec::new();
    for record in &page.records {
        match format {
            ExportFormat::Jsonl => write_json_line(&mut content, record, columns)?,
            _ => write_entry(&mut content, record.bytes())?,
        }
    }
    report.record_count += page.records.len() as u64;
    for &range in &page.uncovered_ranges {
        let adjacent = report
            .uncovered_ranges
            .pop_if(|last| last.end() == range.start() || last.contains(range.start()));
        let start = adjacent.unwrap_or(range).start();
        report.uncovered_ranges.push(AddressRange::new(
            start,
            u64::from(range.start() - start) + range.length(),
        ));
    }
    progress.set_position(
        page.next_cursor
            .map_or(RING_LENGTH, |cursor| cursor.address().into()),
    );
    progress.set_message(format!("{} records", report.record_count));
    Ok(content)
}
