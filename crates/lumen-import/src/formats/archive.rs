//! Reads the tables of a Darwin Core Archive.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, bail, ensure};
use encoding_rs::{UTF_16BE, UTF_16LE};
use itertools::Itertools;
use zip::ZipArchive;

use super::annotations::check_omitted_note;
use super::delimited::check_merged_rows;
use super::descriptor::{
    DESCRIPTOR_NAME, DescriptorField, DescriptorTable, ROW_TYPE_NAME, read_descriptor,
};
use super::layout::{SAMPLE_ROW_COUNT, infer_cell_count};
use super::lines::LineReader;
use super::row::Row;
use super::table_file::TableFile;
use super::zip_content::{get_file_name, hash_entry, list_entries, resolve_path};
use super::{InputFile, check_file_size, read_prefix};
use crate::columns::get_column_role;
use crate::privacy::{RowMark, find_row_mark};
use crate::row_errors::SuspiciousRow;
use crate::rows::{RowCollector, RowLink};
use crate::stable_hash::hash_sequence;
use crate::{CORE_ID_COLUMN, Inclusion, QuestionKind, Quotes};

struct ZipReader<'a> {
    zip: ZipArchive<&'a File>,
    paths: Vec<String>,
    descriptor_path: String,
    input: &'a InputFile<'a>,
}

impl ZipReader<'_> {
    /// Finds the entry at `location`, which is relative to the descriptor.
    fn resolve_location(&self, location: &str) -> anyhow::Result<String> {
        ensure!(
            !location.contains("://"),
            "{DESCRIPTOR_NAME} refers to the URL {location:?}, which is not downloaded. Add that file to the archive, and its name to <location>"
        );
        let expected_path = resolve_path(&self.descriptor_path, &format!("../{location}"));
        let is_expected = |path: &&String| resolve_path("", path) == expected_path;
        let path = self.paths.iter().find(is_expected).cloned();
        path.with_context(|| {
            format!("{DESCRIPTOR_NAME} refers to {location:?}, which is not in the archive")
        })
    }

    fn open_file<'a>(
        &'a mut self,
        table: &'a DescriptorTable,
        location: &str,
    ) -> anyhow::Result<TableFile<'a>> {
        let path = self.resolve_location(location)?;
        // The name UTF-16 has no byte order. That shows in the first character, which is usually ASCII.
        let is_big_endian =
            table.encoding == UTF_16LE && read_prefix(self.zip.by_name(&path)?)?.starts_with(&[0]);
        let encoding = if is_big_endian {
            UTF_16BE
        } else {
            table.encoding
        };
        let mut terminator = Some(table.line_terminator);
        // With another terminator than the declared one, the header would extend over data rows.
        if table.header_line_count > 0 && table.line_terminator.trim().is_empty() {
            let mut lines = LineReader::new(self.zip.by_name(&path)?, encoding, None);
            let header = lines.read_line().context(describe_entry(location))?;
            terminator
                .take_if(|text| header.is_none_or(|(_, line)| !line.ends_with(text.as_str())));
        }
        let entry = self.zip.by_name(&path)?;
        check_file_size(entry.size())?;
        let source = self.input.track_entry(entry.size(), entry);
        TableFile::new(LineReader::new(source, encoding, terminator), table)
    }

    /// Whether `extension` has values, and its core rows have each of them under the same name.
    fn repeats_core_rows(
        &mut self,
        extension: &DescriptorTable,
        core: &DescriptorTable,
    ) -> anyhow::Result<bool> {
        let hasher = RandomState::new();
        let hash_values = |table: &DescriptorTable, row: &Row| {
            let id = table.key_index.map(|index| row.get_text(index));
            let mut cells = name_cells(&table.fields, row);
            cells.retain(|(name, text)| {
                !text.is_empty() && ![CORE_ID_COLUMN, ROW_TYPE_NAME].contains(name)
            });
            Vec::from_iter(cells.iter().map(|cell| hasher.hash_one((id, cell))))
        };
        let mut unmatched_hashes = foldhash::HashSet::default();
        self.scan_table(extension, |row, _| {
            unmatched_hashes.extend(hash_values(extension, row));
            Ok(())
        })?;
        if unmatched_hashes.is_empty() {
            return Ok(false);
        }
        self.scan_table(core, |row, _| {
            for hash in hash_values(core, row) {
                unmatched_hashes.remove(&hash);
            }
            Ok(())
        })?;
        Ok(unmatched_hashes.is_empty())
    }

    /// Passes each row of an omitted table to `visit_row`, with the mark that its header reveals, and
    /// counts them.
    fn scan_table(
        &mut self,
        table: &DescriptorTable,
        mut visit_row: impl FnMut(&Row, Option<RowMark>) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let mut row_count = 0;
        for location in &table.locations {
            let mut file = self.open_file(table, location)?;
            let privacy_columns = file.list_privacy_columns();
            while let Some(row) = file.read_row()? {
                visit_row(&row, find_header_mark(&privacy_columns, &row))?;
                row_count += 1;
            }
        }
        Ok(row_count)
    }
}

fn describe_entry(location: &str) -> String {
    format!("{location:?} in the archive")
}

pub fn read_archive(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let mut zip = ZipArchive::new(&input.file)?;
    let (paths, options) = (list_entries(&zip)?, collector.options);
    let is_descriptor = |path: &&String| get_file_name(path) == DESCRIPTOR_NAME;
    let descriptor_paths = Vec::from_iter(paths.iter().filter(is_descriptor).cloned());
    let (count, descriptor_path) = (descriptor_paths.len(), descriptor_paths.concat());
    ensure!(
        count == 1,
        "a Darwin Core Archive has one {DESCRIPTOR_NAME}, but this ZIP archive has {count}"
    );
    let mut tables = read_descriptor(zip.by_name(&descriptor_path)?).context(DESCRIPTOR_NAME)?;
    for DescriptorTable { dialect, .. } in &mut tables {
        match options.quotes {
            Some(Quotes::Enclosing) => dialect.quote = dialect.quote.or(Some('"')),
            Some(Quotes::Literal) => dialect.quote = None,
            None => {}
        }
    }
    let mut archive = ZipReader {
        zip,
        paths,
        descriptor_path,
        input,
    };
    // The entries that the descriptor lists count under the names of their tables.
    let locations = tables.iter().flat_map(|table| &table.locations);
    for path in locations.flat_map(|location| archive.resolve_location(location)) {
        collector.selection.unread_tables.remove(&path);
    }
    let names = Vec::from_iter(tables.iter().map(|table| table.locations[0].clone()));
    let selected_names = collector.selection.find_selected_tables(&names);
    let (mut omission_causes, mut file_count, mut total_bytes) = (Vec::new(), 0, 0_u64);
    for (table, name) in tables.iter().zip(&names) {
        let cause = if !selected_names.is_empty() {
            (!selected_names.contains(name)).then_some("--table does not name it")
        } else if table.is_core || options.core_only {
            (!table.is_core).then_some("of --core-only")
        } else {
            // A table that cannot be compared stays selected, so that reading it reports the error.
            let is_repeat = table.is_verbatim_version(&tables)
                || table.may_repeat_core(&tables[0])
                    && matches!(archive.repeats_core_rows(table, &tables[0]), Ok(true));
            is_repeat.then_some("it repeats the rows of another table. --table can select it")
        };
        omission_causes.push(cause);
        // Without `--table`, an omitted table only repeats or describes the rows that are read.
        let locations = table
            .locations
            .iter()
            .filter(|_| !selected_names.is_empty());
        let paths = Vec::from_iter(locations.flat_map(|it| archive.resolve_location(it)));
        let hash = hash_sequence(paths.iter().map(|path| hash_entry(&mut archive.zip, path)));
        collector.selection.unread_tables.insert(name.clone(), hash);
        file_count += cause.map_or(table.locations.len(), |_| 0);
        for location in &table.locations {
            if let Ok(path) = archive.resolve_location(location)
                && (table.is_core || !options.core_only)
            {
                let entry_bytes = archive.zip.by_name(&path).map_or(0, |entry| entry.size());
                total_bytes = total_bytes.saturating_add(entry_bytes);
                check_file_size(total_bytes)?;
            }
        }
    }
    collector.set_table_count(file_count)?;
    let id_hasher = RandomState::new();
    let hash_id = |table: &DescriptorTable, row: &Row| {
        Some(id_hasher.hash_one(row.get_text(table.key_index?).trim()))
    };
    // A mark in any extension, published or not, concerns the location in its core row.
    let mut row_counts = vec![None; tables.len()];
    let mut has_links = omission_causes[1..].contains(&None);
    let mut scan_failure = None;
    for (table, row_count) in tables.iter().zip(&mut row_counts).skip(1) {
        let result = archive.scan_table(table, |row, mark| {
            let marks = [mark, find_row_mark(name_cells(&table.fields, row))];
            if let Some(mark) = RowMark::select_strongest(marks) {
                let id = hash_id(table, row).context("a marked row has no <coreid>")?;
                collector.mark_core_row(id, &mark);
                has_links = true;
            }
            Ok(())
        });
        let is_present = |location: &String| archive.resolve_location(location).is_ok();
        match result {
            Ok(count) => *row_count = Some(count),
            Err(error) if table.locations.iter().any(is_present) => {
                scan_failure = Some((&table.locations[0], error));
            }
            // An absent table has no marks.
            Err(_) => {}
        }
    }
    let get_link = |table: &DescriptorTable, row: &Row| {
        Some((hash_id(table, row).filter(|_| has_links)?, table.is_core))
    };
    for ((table, mut row_count), cause) in tables.iter().zip(row_counts).zip(omission_causes) {
        collector.timestamps.date_format =
            (table.date_format.clone()).or(tables[0].date_format.clone());
        if let Some(cause) = cause {
            if table.is_core {
                row_count = Some(archive.scan_table(table, |row, mark| {
                    (collector.row_mark, collector.row_link) = (mark, get_link(table, row));
                    collector.add_omitted_core_row(name_cells(&table.fields, row))
                })?);
            }
            collector.omit_table(&table.locations[0], row_count, cause);
            continue;
        }
        for location in &table.locations {
            let file = archive.open_file(table, location)?;
            ensure!(
                table.is_core || table.key_index.is_some(),
                "{DESCRIPTOR_NAME} has no <coreid> for {location:?}, so its rows would lose their link to the core. Add it, or pass --core-only"
            );
            collector.start_table(location);
            read_table_file(file, table, &tables, |row| get_link(table, row), collector)
                .with_context(|| describe_entry(location))?;
        }
    }
    // Reading a selected table has reported its own errors.
    if let Some((name, error)) = scan_failure
        && collector.options.private_rows != Some(Inclusion::Include)
    {
        bail!(QuestionKind::PrivateData
            .ask(format!("{name:?} in the archive cannot be searched for private marks on the core rows: {error:#}"))
            .with_choice("Publish every row, private or not", "private_rows", "include"));
    }
    Ok(())
}

fn read_table_file(
    mut file: TableFile,
    table: &DescriptorTable,
    tables: &[DescriptorTable],
    get_link: impl Fn(&Row) -> Option<RowLink>,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let results = std::iter::from_fn(|| file.read_row().transpose()).take(SAMPLE_ROW_COUNT);
    let mut sample = Vec::from_iter(results.take_while_inclusive(Result::is_ok));
    let sampled_rows = sample.iter().flatten();
    let Some(first_row) = sampled_rows.clone().next() else {
        return sample.pop().transpose().map(drop);
    };
    if collector.options.quotes.is_none() {
        (file.check_quotes(&file.header)).and(file.check_quotes(first_row))?;
    }
    // The text guide gives header lines no meaning, so an archive can be valid despite them.
    if !collector.options.ignore_headers {
        file.check_header(first_row, tables).map_err(|error| {
            let label = format!("{DESCRIPTOR_NAME} is right");
            (QuestionKind::Layout.ask(error.to_string())).with_choice(
                &label,
                "ignore_headers",
                true,
            )
        })?;
    }
    for row in file.ignored_rows.iter().filter(|row| row.get_width() == 1) {
        collector.check_title(row.get_text(0));
    }
    let privacy_columns = file.list_privacy_columns();
    let has_private_name = |name: &str| get_column_role(name).is_private();
    let is_private = |field: &&DescriptorField| {
        let header_name = file.header.get_text(field.index.unwrap_or(usize::MAX));
        has_private_name(header_name) && !has_private_name(&field.name)
    };
    let private_fields = table.fields.iter().filter(is_private);
    collector.privacy.hidden_columns = private_fields.map(|field| field.name.clone()).collect();
    let indexes = table.fields.iter().filter_map(|field| field.index);
    let mapped_count = indexes.max().unwrap_or(0).saturating_add(1);
    // The file may have more columns than the descriptor maps.
    let has_header = file.header.get_cell_count() > 1;
    let column_count =
        mapped_count.max(if has_header { &file.header } else { first_row }.get_cell_count());
    let min_cell_count = mapped_count.max(usize::from(has_header) * column_count);
    let cell_count = infer_cell_count(sampled_rows, min_cell_count);
    let describe_row = |row: &Row, next_row: Option<&Row>, cells: &[(&str, &str)]| {
        let is_name = |(name, text): &&(&str, &str)| name.eq_ignore_ascii_case(text.trim());
        let has_unquoted = |characters: &[char]| {
            row.iter_cells()
                .any(|(text, is_quoted)| !is_quoted && text.contains(characters))
        };
        if row.get_cell_count() == 1 && column_count > 1 {
            Some("a fragment, or has another separator than fieldsTerminatedBy")
        } else if next_row.is_some_and(|next_row| row.is_continued_by(next_row, column_count)) {
            Some(SuspiciousRow::SPLIT_ROW)
        } else if 2 * cells.iter().filter(is_name).count() >= row.get_cell_count() {
            Some("a header that ignoreHeaderLines does not cover")
        } else if row.get_cell_count() > cell_count {
            Some(SuspiciousRow::SURPLUS_CELL)
        } else if (column_count == 1 || !has_header && row.get_cell_count() > mapped_count)
            && has_unquoted(&['\r', '\n'])
        {
            Some("several rows with another terminator than linesTerminatedBy")
        } else if table.dialect.separator == ' ' && has_unquoted(&['\t']) {
            Some("one with another separator than fieldsTerminatedBy")
        } else {
            None
        }
    };
    let later_rows = std::iter::from_fn(|| file.read_row().transpose());
    let mut rows = sample.into_iter().chain(later_rows).peekable();
    collector.selection.match_lines(0, table.header_line_count);
    let mut is_past_end = false;
    // What follows the last line need not be valid.
    while let Some(row) = rows
        .next_if(|row| row.is_ok() || !is_past_end)
        .transpose()?
    {
        if row.get_width() == 1 && !is_past_end {
            check_omitted_note(row.line_number, row.get_text(0), collector);
        }
        is_past_end = collector.options.is_past_end(row.line_number);
        let next_row = rows.peek().and_then(|result| result.as_ref().ok());
        let texts = row.iter_texts();
        collector.check_row(row.line_number, row.blank_line_count, texts, |collector| {
            ensure!(
                row.get_width() <= column_count,
                "the row has {} cells, but the table has {column_count} columns",
                row.get_width()
            );
            let cells = name_cells(&table.fields, &row);
            if !collector.options.keep_lines.contains(&row.line_number) {
                if let Some(description) = describe_row(&row, next_row, &cells) {
                    bail!(SuspiciousRow(description));
                } else if collector.options.quotes.is_none() {
                    check_merged_rows(&row, table.dialect, column_count)?;
                }
            }
            collector.row_mark = find_header_mark(&privacy_columns, &row);
            collector.row_link = get_link(&row);
            collector.add_table_row(row.line_number, cells)
        })?;
    }
    Ok(())
}

/// `columns` is the result of [`TableFile::list_privacy_columns`].
fn find_header_mark(columns: &[(usize, String)], row: &Row) -> Option<RowMark> {
    let columns = columns.iter();
    find_row_mark(columns.map(|(index, name)| (name.as_str(), row.get_text(*index))))
}

fn name_cells<'a>(fields: &'a [DescriptorField], row: &'a Row) -> Vec<(&'a str, &'a str)> {
    let name_cell =
        |field: &'a DescriptorField| match row.get_text(field.index.unwrap_or(usize::MAX)) {
            "" => (&*field.name, &*field.default),
            text => (&*field.name, text),
        };
    fields.iter().map(name_cell).collect()
}
