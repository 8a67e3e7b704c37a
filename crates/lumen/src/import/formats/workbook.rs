//! Reads the sheets of an XLSX workbook as the text that a CSV file of them would have.

use std::collections::HashMap;
use std::fs::File;
use std::io::BufReader;

use anyhow::{Context, bail, ensure};
use calamine::{DataRef, ExcelDateTime, Reader, SheetType, SheetVisible, Xlsx, XlsxCellReader};
use zip::ZipArchive;

use super::comments::find_marked_comments;
use super::layout::{Layout, SAMPLE_ROW_COUNT};
use super::lines::MAX_ROW_BYTES;
use super::row::Row;
use super::sheet_scan::{SheetScan, find_sheet_paths, scan_sheet};
use super::table::{ROW_LABEL_COLUMN, read_table};
use super::{InputFile, check_file_size};
use crate::import::columns::MAX_COLUMN_COUNT;
use crate::import::format_names;
use crate::import::rows::RowCollector;

pub const WORKBOOK_PATH: &str = "xl/workbook.xml";
/// The cell reader keeps the shared strings, the styles and the list of sheets in memory.
const MAX_SHARED_STRING_BYTES: u64 = 128 << 20;
const MAX_METADATA_BYTES: u64 = 8 << 20;
/// Spreadsheets show no more, so that 0.1 + 0.2 is 0.3.
const SIGNIFICANT_DIGIT_COUNT: usize = 15;

type Source<'a> = BufReader<&'a File>;

pub fn read_workbook(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let mut archive = ZipArchive::new(&input.file)?;
    check_entry_sizes(&mut archive)?;
    let paths = find_sheet_paths(&mut archive).context("the workbook is damaged")?;
    // Both readers share the file's offset, so all scans precede the cell reader.
    let mut scans = HashMap::new();
    for (name, path) in paths {
        let comments = find_marked_comments(&mut archive, &path);
        let entry = archive.by_name(&path).context("the workbook is damaged")?;
        input.progress.set_length(entry.size());
        input.progress.set_position(0);
        let comments = comments.context("cannot read its comments");
        let source = input.progress.wrap_read(entry);
        scans.insert(
            name,
            comments.and_then(|comments| scan_sheet(source, comments)),
        );
    }
    let mut workbook = Xlsx::new(BufReader::new(&input.file)).context("the workbook is damaged")?;
    let sheets = workbook.sheets_metadata().to_vec();
    let (mut names, mut visible_names) = (Vec::new(), Vec::new());
    for sheet in sheets
        .into_iter()
        .filter(|sheet| sheet.typ == SheetType::WorkSheet)
    {
        if scans
            .get(&sheet.name)
            .is_some_and(|scan| !scan.as_ref().is_ok_and(|scan| !scan.has_values))
        {
            visible_names
                .extend((sheet.visible == SheetVisible::Visible).then(|| sheet.name.clone()));
            names.push(sheet.name);
        }
    }
    let is_table = |name: &&String| {
        !scans[*name]
            .as_ref()
            .is_ok_and(|scan| scan.table_row_count < 2)
    };
    let table_names = Vec::from_iter(visible_names.iter().filter(is_table).cloned());
    let default_names = if table_names.is_empty() {
        &visible_names
    } else {
        &table_names
    };
    let selected_names = select_sheets(&names, default_names, collector)?;
    collector.set_table_count(selected_names.len())?;
    collector.locations.unit = "row";
    for name in &names {
        if !selected_names.contains(name) {
            let cause = match (visible_names.contains(name), default_names.contains(name)) {
                (false, _) => "it is hidden",
                (true, false) => "it has no table with several columns. --table can select it",
                (true, true) => "--table does not name it",
            };
            collector.omit_table(name, None, cause);
            continue;
        }
        let describe_sheet = || format!("sheet {name:?}");
        let scan = scans
            .remove(name)
            .context("two sheets have one name")?
            .with_context(describe_sheet)?;
        collector.start_table(name);
        if !visible_names.contains(name) {
            collector.table_mark = Some("its sheet is hidden".into());
        }
        let rows = SheetReader {
            cells: workbook.worksheet_cells_reader(name)?,
            scan: &scan,
            next_cell: None,
            is_at_end: false,
            merged_cells: HashMap::new(),
            previous_row_number: 0,
        };
        read_sheet(rows, collector).with_context(describe_sheet)?;
    }
    Ok(())
}

/// The ZIP reader refuses an entry that exceeds its declared size.
fn check_entry_sizes(archive: &mut ZipArchive<&File>) -> anyhow::Result<()> {
    let mut total_bytes = 0u64;
    for index in 0..archive.len() {
        let entry = archive.by_index(index)?;
        let path = entry.name()?.to_lowercase();
        let max_bytes = match path.rsplit('/').next().unwrap_or_default() {
            "sharedstrings.xml" => MAX_SHARED_STRING_BYTES,
            name if ["styles", "workbook", "theme", ".rels"]
                .iter()
                .any(|prefix| name.starts_with(prefix)) =>
            {
                MAX_METADATA_BYTES
            }
            _ => u64::MAX,
        };
        ensure!(
            entry.size() <= max_bytes,
            "{path:?} in the workbook exceeds the maximum of {} MiB. Save the sheet as CSV",
            max_bytes >> 20
        );
        total_bytes = total_bytes.saturating_add(entry.size());
    }
    check_file_size(total_bytes)
}

fn select_sheets(
    names: &[String],
    default_names: &[String],
    collector: &mut RowCollector,
) -> anyhow::Result<Vec<String>> {
    let selected_names = collector.selection.find_selected_tables(names);
    ensure!(!names.is_empty(), "the workbook has no rows");
    if !selected_names.is_empty() {
        return Ok(selected_names);
    } else if default_names.len() == 1 {
        return Ok(default_names.into());
    }
    let mut question = collector.selection.ask_for_table(
        format!("the workbook has the sheets {}", format_names(names)),
        names,
    );
    if default_names.len() > 1 {
        question = question.with_choice(
            "Import all visible tables",
            "table",
            [&collector.selection.matched_tables[..], default_names].concat(),
        );
    }
    bail!(question)
}

fn read_sheet(mut reader: SheetReader, collector: &mut RowCollector) -> anyhow::Result<()> {
    let (options, scan) = (collector.options, reader.scan);
    let mut rows = std::iter::from_fn(|| reader.read_row().transpose());
    let mut sample = Vec::new();
    while sample.len() < SAMPLE_ROW_COUNT
        && let Some(row) = rows.next().transpose()?
    {
        if row.line_number < options.header_line.unwrap_or(0) {
            row.iter_values()
                .for_each(|title| collector.check_title(title));
        } else if collector.selection.is_past_end(row.line_number) {
            break;
        } else {
            sample.push(row);
        }
    }
    let layout = Layout::from_rows(sample, options)?;
    layout
        .titles
        .iter()
        .flat_map(Row::iter_values)
        .for_each(|title| collector.check_title(title));
    let header_index = layout.header.line_number as u32 - 1;
    // A comment that is on no row of data and on no name of a column is about the whole table.
    for (&(row_index, column_index), mark) in &scan.marked_comments {
        let has_no_name = layout
            .header
            .get_text(column_index as usize)
            .trim()
            .is_empty();
        if row_index < header_index
            || row_index == header_index && has_no_name
            || scan.blank_marked_rows.contains(&row_index)
        {
            collector.table_mark = Some(mark.clone());
        }
    }
    let is_hidden = |&index: &usize| {
        let index = index as u32;
        scan.hidden_columns
            .iter()
            .any(|range| range.contains(&index))
            || scan.marked_comments.contains_key(&(header_index, index))
    };
    let get_name = |index| match layout.header.get_text(index).trim() {
        "" if index == 0 => ROW_LABEL_COLUMN.into(),
        name => name.to_owned(),
    };
    collector.privacy.hidden_columns = (0..layout.header.get_width())
        .filter(is_hidden)
        .map(get_name)
        .collect();
    let rows = layout.sample.iter().cloned().map(Ok).chain(rows);
    let get_row_mark = |row_number: u64| {
        let index = row_number as u32 - 1;
        let mut comments = scan.marked_comments.range((index, 0)..=(index, u32::MAX));
        (scan.hidden_rows.contains(&index))
            .then(|| "it is hidden".into())
            .or_else(|| comments.next().map(|(_, mark)| mark.clone()))
    };
    read_table(&layout, None, rows, get_row_mark, collector)
}

struct SheetReader<'a, 'file> {
    cells: XlsxCellReader<'a, Source<'file>>,
    scan: &'a SheetScan,
    /// The row index, column index and text of the first cell of the next row.
    next_cell: Option<(u32, u32, String)>,
    is_at_end: bool,
    /// By column, the last row index and the text of a cell that is merged with those below it.
    merged_cells: HashMap<u32, (u32, String)>,
    previous_row_number: u64,
}

impl SheetReader<'_, '_> {
    /// Reads the next row that is not blank. A merged cell has its value in each of its rows.
    fn read_row(&mut self) -> anyhow::Result<Option<Row>> {
        let Some(first_cell) = self.read_cell()? else {
            return Ok(None);
        };
        let row_index = first_cell.0;
        let mut row = Row::with_capacity(u64::from(row_index) + 1, 256);
        ensure!(
            row.line_number > self.previous_row_number,
            "the rows are not in order"
        );
        row.blank_line_count =
            row.line_number - std::mem::replace(&mut self.previous_row_number, row.line_number) - 1;
        self.merged_cells
            .retain(|_, (last_row_index, _)| *last_row_index >= row_index);
        self.next_cell = Some(first_cell);
        while let Some(cell) = self.read_cell()? {
            if cell.0 != row_index {
                self.next_cell = Some(cell);
                break;
            }
            let (_, column_index, text) = cell;
            ensure!(
                (row.get_cell_count()..MAX_COLUMN_COUNT).contains(&(column_index as usize)),
                "row {} has cells out of order, or beyond the maximum of {MAX_COLUMN_COUNT} columns",
                row.line_number
            );
            self.pad_row(&mut row, column_index);
            row.text.push_str(&text);
            row.end_cell(false);
            ensure!(
                row.text.len() <= MAX_ROW_BYTES,
                "row {} exceeds the maximum of {MAX_ROW_BYTES} bytes",
                row.line_number
            );
            if let Some(&last_row_index) = self.scan.vertical_merges.get(&(row_index, column_index))
            {
                self.merged_cells
                    .insert(column_index, (last_row_index, text));
            }
        }
        self.pad_row(
            &mut row,
            self.merged_cells.keys().max().map_or(0, |index| index + 1),
        );
        Ok(Some(row))
    }

    fn pad_row(&self, row: &mut Row, cell_count: u32) {
        for column_index in row.get_cell_count() as u32..cell_count {
            row.text.push_str(
                self.merged_cells
                    .get(&column_index)
                    .map_or("", |(_, text)| text),
            );
            row.end_cell(false);
        }
    }

    /// Reads the next cell that is not blank.
    fn read_cell(&mut self) -> anyhow::Result<Option<(u32, u32, String)>> {
        while self.next_cell.is_none() && !self.is_at_end {
            let Some((cell, style_id)) = self.cells.next_cell_with_style_id()? else {
                self.is_at_end = true;
                break;
            };
            let format = self
                .cells
                .styles()
                .get(style_id)
                .and_then(|style| style.number_format.as_ref());
            let format_code = format.map_or("", |format| &format.format_code);
            let text = format_value(cell.get_value(), format_code);
            let (row_index, column_index) = cell.get_position();
            ensure!(
                format_code != ";;;" || text.is_empty(),
                "row {}, column {}: the format of the cell hides its value. Delete the value or show it",
                row_index + 1,
                column_index + 1
            );
            self.next_cell = (!text.trim().is_empty()).then_some((row_index, column_index, text));
        }
        Ok(self.next_cell.take())
    }
}

fn format_value(value: &DataRef, format_code: &str) -> String {
    match value {
        DataRef::Empty => String::new(),
        DataRef::SharedString(text) => text.to_string(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            text.clone()
        }
        DataRef::Bool(value) => value.to_string().to_uppercase(),
        DataRef::Error(error) => error.to_string(),
        DataRef::Int(number) => format_number(*number as f64, format_code),
        DataRef::Float(number) => format_number(*number, format_code),
        DataRef::DateTime(time) => format_time(time),
    }
}

/// Applies only the formats that change the meaning: percentages, and leading zeros of codes.
fn format_number(number: f64, format_code: &str) -> String {
    if format_code.ends_with("0%") || format_code.ends_with("#%") {
        return format_number(100.0 * number, "") + "%";
    }
    let mut text = number.to_string();
    if text.len() > SIGNIFICANT_DIGIT_COUNT && number.fract() != 0.0 {
        let rounded_text = format!("{number:.*e}", SIGNIFICANT_DIGIT_COUNT - 1);
        text = rounded_text.parse().unwrap_or(number).to_string();
    }
    match format_code.bytes().all(|byte| byte == b'0') && number >= 0.0 {
        true => format!("{text:0>width$}", width = format_code.len()),
        false => text,
    }
}

/// Uses ISO 8601, because the displayed form depends on the locale of the reader.
fn format_time(time: &ExcelDateTime) -> String {
    let format_clock = |hour: i64, minute: i64, second: i64| match second {
        0 => format!("{hour:02}:{minute:02}"),
        _ => format!("{hour:02}:{minute:02}:{second:02}"),
    };
    if time.is_duration() || time.as_f64() < 1.0 {
        let seconds = (time.as_f64().abs() * 86_400.0).round() as i64;
        let sign = if time.as_f64() < 0.0 { "-" } else { "" };
        return format!(
            "{sign}{}",
            format_clock(seconds / 3600, seconds / 60 % 60, seconds % 60)
        );
    }
    let (year, month, day, hour, minute, second, millisecond) = time.to_ymd_hms_milli();
    let date = format!("{year:04}-{month:02}-{day:02}");
    match (hour, minute, second, millisecond) {
        (0, 0, 0, 0) => date,
        (.., 0) => format!(
            "{date} {}",
            format_clock(hour.into(), minute.into(), second.into())
        ),
        _ => format!("{date} {hour:02}:{minute:02}:{second:02}.{millisecond:03}"),
    }
}
