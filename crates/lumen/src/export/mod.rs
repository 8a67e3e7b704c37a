//! Writes the network's records to a file or a stream, in ID order.

mod encoding;
mod partial_file;
mod table;

use std::io::{BufWriter, Write};
use std::path::Path;

use indicatif::ProgressBar;
use lumen_core::{AddressRange, IdPrefix, PublicKey, RING_LENGTH, Record};
use serde::{Deserialize, Serialize};

pub(crate) use self::encoding::JSON_METADATA_NAMES;
use self::encoding::write_json_line;
use self::partial_file::PartialFile;
pub(crate) use self::table::CSV_METADATA_COLUMNS;
use self::table::CsvColumns;
use crate::api::{ListParameters, RecordPage};
use crate::client::Client;
use crate::record_file::write_entry;
use crate::ring_walk::{Listing, RingWalk};

/// The format of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ExportFormat {
    /// One JSON object per record
    Jsonl,
    /// A table with one column per payload field
    Csv,
    /// The signed records: an exact backup that `import` restores
    Records,
}

/// What to export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportQuery {
    /// The earliest timestamp, inclusive.
    pub since_us: Option<i64>,
    /// The latest timestamp, exclusive.
    pub until_us: Option<i64>,
    /// The only author to export.
    pub author: Option<PublicKey>,
    /// The format of the output.
    pub format: ExportFormat,
}

impl ExportQuery {
    fn start_walk(&self, client: &Client, cursor: Option<IdPrefix>) -> RingWalk {
        let Self {
            since_us,
            until_us,
            author,
            ..
        } = *self;
        RingWalk::new(
            client,
            Listing::Network(ListParameters {
                since_us,
                until_us,
                author,
                cursor,
                ..ListParameters::default()
            }),
        )
    }
}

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
    query: ExportQuery,
    output: impl Write,
    progress: &ProgressBar,
) -> anyhow::Result<ExportReport> {
    let mut output = BufWriter::new(output);
    let mut csv_records = (query.format == ExportFormat::Csv)
        .then(tempfile::tempfile)
        .transpose()?;
    let (mut report, mut columns) = (ExportReport::default(), CsvColumns::default());
    let mut walk = query.start_walk(client, None);
    while let Some(page) = walk.read_page().await? {
        let content = encode_page(&page, query.format, &mut report, progress)?;
        match &mut csv_records {
            Some(file) => {
                columns.add_records(&page.records);
                file.write_all(&content)?;
            }
            None => output.write_all(&content)?,
        }
    }
    if let Some(file) = &csv_records {
        columns.write_table(file, &mut output)?;
    }
    output.flush()?;
    Ok(report)
}

/// Exports to a file that appears at `path` when it is finished, resuming an interrupted export of
/// the same `query`. Writes block.
pub async fn export_to_file(
    client: &Client,
    query: ExportQuery,
    path: &Path,
    progress: &ProgressBar,
) -> anyhow::Result<ExportReport> {
    let (mut file, cursor, mut report) = PartialFile::open(path, query)?;
    let mut columns = (query.format == ExportFormat::Csv)
        .then(|| CsvColumns::from_file(&file.file))
        .transpose()?;
    let mut walk = query.start_walk(client, cursor);
    while let Some(page) = walk.read_page().await? {
        if let Some(columns) = &mut columns {
            columns.add_records(&page.records);
        }
        file.append_content(&encode_page(&page, query.format, &mut report, progress)?)?;
        // A resumed export starts before the first uncovered range, and so tries it again.
        if let Some(cursor) = page
            .next_cursor
            .filter(|_| report.uncovered_ranges.is_empty())
        {
            file.save_checkpoint_if_due(cursor, report.record_count)?;
        }
    }
    file.finish_output(columns)?;
    Ok(report)
}

/// Counts and encodes `page`. CSV starts as a record stream, because its header needs all records.
fn encode_page(
    page: &RecordPage<Record>,
    format: ExportFormat,
    report: &mut ExportReport,
    progress: &ProgressBar,
) -> anyhow::Result<Vec<u8>> {
    let mut content = Vec::new();
    for record in &page.records {
        match format {
            ExportFormat::Jsonl => write_json_line(&mut content, record)?,
            ExportFormat::Csv | ExportFormat::Records => write_entry(&mut content, record.bytes())?,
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
