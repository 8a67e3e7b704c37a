//! Writes the network's records to a file or a stream, in ID order.

mod csv_table;
mod cursor_file;
mod darwin_core;
mod encoding;
mod geojson;
mod manifest;
mod output_files;
mod output_receipt;
mod page_source;
mod parquet_table;
mod partial_file;
mod portable_json;
mod query;
mod report;
mod resumed_output;
mod table;
mod table_formats;
mod unsaved_ids;
mod withdrawals;

use std::io::{BufWriter, Write};
use std::path::Path;

use fs_err::File;
use indicatif::ProgressBar;
use lumen_core::{AddressRange, RING_LENGTH, Record};
use lumen_net::Ticket;
use lumen_query::Columns;
use lumen_store::add_path_to_error;

use self::cursor_file::CursorFile;
pub(crate) use self::encoding::write_json_line;
use self::manifest::NewManifest;
use self::output_files::read_from_start;
pub(crate) use self::output_files::{rename_without_replacing, sync_parent_directory};
use self::page_source::PageSource;
use self::partial_file::{PartialFile, check_output_is_absent};
pub use self::query::{ExportFormat, ExportQuery, ExportSelection};
pub use self::report::ExportReport;
use self::resumed_output::{read_ids, read_records};
use self::table::ExportTable;
pub(crate) use self::table_formats::encode_parquet_page;
use self::withdrawals::Withdrawals;
pub use self::withdrawals::get_withdrawal_path;
use crate::client::Client;
use crate::client::types::RecordPage;
use crate::record_file::write_entry;
use crate::ring_walk::merge_ids;

/// Exports to `output`. Writes block.
pub async fn export_to_stream(
    client: &Client,
    query: &ExportQuery,
    output: impl Write + Send,
    progress: &ProgressBar,
) -> anyhow::Result<ExportReport> {
    query.refuse_cursor()?;
    let (query, source_manifest) = &mut query.apply_source_manifest()?;
    let columns = query.parse_columns()?;
    let mut manifest = NewManifest::start(query, &fetch_network_id(client).await?)?;
    let mut output = BufWriter::new(output);
    output.write_all(&query.format.encode_header())?;
    let mut table = ExportTable::new(query.format, columns.clone())
        .map(|table| create_temporary_file().map(|file| (table, file)))
        .transpose()?;
    let mut report = ExportReport::new(source_manifest.as_ref());
    let mut source = PageSource::start(client, query, source_manifest.take(), None).await?;
    while let Some(mut page) = source.read_page(&mut report).await? {
        let content = encode_page(&page, query.format, columns.as_ref(), &mut report, progress)?;
        page.records.retain(|record| record.retraction().is_none());
        if let Some(manifest) = &mut manifest {
            page.records
                .iter()
                .for_each(|record| manifest.add_id(record.id()));
        }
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
    }
    report_unfitting_values(table.as_ref().map(|it| &it.0), &mut report);
    output.write_all(&query.encode_footer(&report))?;
    output.flush()?;
    manifest.map(|it| it.commit(&report)).transpose()?;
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
    let (query, source_manifest) = &mut query.apply_source_manifest()?;
    let columns = query.parse_columns()?;
    query.check_paths(path)?;
    let network_id = fetch_network_id(client).await?;
    let mut manifest = NewManifest::start(query, &network_id)?;
    // Opening the cursor can commit an interrupted update, which a refused run must not do.
    check_output_is_absent(&std::path::absolute(path)?, query)?;
    let cursor_file = (query.cursor_path.as_ref())
        .map(|path| CursorFile::open(path, &query.selection))
        .transpose()?;
    let mut file = PartialFile::open(path, query, network_id)?;
    let mut table = ExportTable::new(query.format, columns.clone());
    let mut report = ExportReport::new(source_manifest.as_ref());
    let mut source =
        PageSource::start(client, query, source_manifest.take(), cursor_file.as_ref()).await?;
    let resumed_ids = file.start_resumption(cursor_file.as_ref())?;
    let is_resumed = resumed_ids.is_some();
    source.skip_known_ids(resumed_ids.into_iter().flatten());
    if let Some(cursor_file) = &cursor_file {
        source.skip_known_ids(cursor_file.read_ids()?);
    }
    let mut withdrawals = Withdrawals::default();
    while let Some(mut page) = source.read_page(&mut report).await? {
        let content = encode_page(&page, query.format, columns.as_ref(), &mut report, progress)?;
        let retractions = page.records.extract_if(.., |it| it.retraction().is_some());
        let retractions = Vec::from_iter(retractions.filter(|it| !it.is_unmatched_retraction()));
        if cursor_file.is_some() {
            withdrawals.add_retractions(&retractions);
        }
        if let Some(table) = table.as_mut().filter(|_| !is_resumed) {
            page.records
                .iter()
                .for_each(|record| table.add_record(record));
        }
        file.omit_withdrawn_records(&retractions);
        report.record_count += file.append_page(&content, page.next_cursor)?;
    }
    if let Some(table) = table.as_mut().filter(|_| is_resumed) {
        table.add_stream(read_from_start(&file.file)?)?;
    }
    if let Some(cursor_file) = &cursor_file {
        let ids = read_ids(&file.file, query.format)?;
        withdrawals.retain_known_targets(cursor_file)?;
        cursor_file.prepare_update(merge_ids(
            ids,
            withdrawals.list_cursor_ids().into_iter().map(Ok),
        ))?;
        (cursor_file.unsaved_ids).append_ids(read_ids(&file.file, query.format)?)?;
        report.withdrawn_count = withdrawals.write_list(&get_withdrawal_path(path))?;
    }
    if let Some(manifest) = &mut manifest {
        for entry in read_records(read_from_start(&file.file)?, query.format) {
            manifest.add_id(entry?.id);
        }
    }
    file.finish_output(table.as_ref(), &report, cursor_file.as_ref())?;
    manifest.map(|it| it.commit(&report)).transpose()?;
    cursor_file.map(CursorFile::commit_update).transpose()?;
    report_unfitting_values(table.as_ref(), &mut report);
    Ok(report)
}

/// Call this after the rows of `table` are written.
fn report_unfitting_values(table: Option<&ExportTable>, report: &mut ExportReport) {
    for name in table.into_iter().flat_map(ExportTable::iter_blank_columns) {
        tracing::warn!("no exported record has a value for the column {name:?}");
    }
    report.unfitting_count += table.map_or(0, ExportTable::get_unfitting_row_count);
    if report.unfitting_count > 0 {
        tracing::warn!(
            "records with a field that this format shows only as JSON text, or with a timestamp that it omits: {}",
            report.unfitting_count
        );
    }
}

/// The file has no name, so its errors name its directory.
fn create_temporary_file() -> std::io::Result<File> {
    let directory = tempfile::env::temp_dir();
    let file = tempfile::tempfile()
        .map_err(|error| add_path_to_error(error, "create a temporary file in", &directory))?;
    Ok(File::from_parts(file, directory))
}

/// A hash that identifies the peer's network and does not reveal its secret.
async fn fetch_network_id(client: &Client) -> anyhow::Result<String> {
    let ticket: Ticket = client.create_ticket().await?.parse()?;
    let hash = blake3::derive_key("lumen export checkpoint network ID", &ticket.secret.0);
    Ok(blake3::Hash::from(hash).to_string())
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
            ExportFormat::Backup if record.retraction().is_some() => report.retraction_count += 1,
            _ if record.retraction().is_some() => continue,
            _ => report.record_count += 1,
        }
        match format {
            ExportFormat::Jsonl => {
                report.unfitting_count +=
                    u64::from(!write_json_line(&mut content, record, columns)?);
            }
            _ => write_entry(&mut content, record.bytes())?,
        }
    }
    page.add_missing_counts(&mut report.missing_counts);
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
