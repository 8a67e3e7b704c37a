//! Reads the sheets of an XLSX workbook as the text that a CSV file of them would have.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader};

use anyhow::{Context, bail, ensure};
use calamine::{Reader, SheetType, SheetVisible, Xlsx};
use zip::{ZipArchive, ZipWriter};

use super::annotations::TitleScanner;
use super::cell_text::format_stored_value;
use super::colors::ColorScanner;
use super::comments::find_sheet_annotations;
use super::layout::{Layout, SAMPLE_ROW_COUNT};
use super::sheet_marks::{apply_sheet_marks, get_column_name};
use super::sheet_reader::{SheetReader, SheetRow};
use super::sheet_scan::{SheetScan, read_workbook_properties, scan_sheet};
use super::table::read_table;
use super::xml::{XmlEvent, walk_xml};
use super::zip_content::find_entry;
use super::{InputFile, check_file_size};
use crate::columns::get_column_role;
use crate::privacy::{ColumnRole, DropList, RowMark, has_explicit_mark};
use crate::rows::RowCollector;
use crate::stable_hash::hash_value;
use crate::vocabulary::is_listed;
use crate::{Inclusion, QuestionKind, format_excerpt, format_names};

pub const WORKBOOK_PATH: &str = "xl/workbook.xml";
const DAMAGED_WORKBOOK: &str = "the workbook is damaged";
const COLOR_PATHS: [&str; 3] = [
    "xl/theme/theme1.xml",
    "xl/styles.xml",
    "xl/sharedStrings.xml",
];
/// The cell reader keeps the shared strings, the styles and the list of sheets in memory.
const MAX_SHARED_STRING_BYTES: u64 = 128 << 20;
const MAX_METADATA_BYTES: u64 = 8 << 20;

pub fn read_workbook(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let mut archive = ZipArchive::new(&input.file)?;
    let mut total_bytes = 0u64;
    for index in 0..archive.len() {
        let mut entry = archive.by_index(index)?;
        let path = entry.name()?.to_lowercase();
        let max_bytes = match path.rsplit('/').next().unwrap_or_default() {
            "sharedstrings.xml" => MAX_SHARED_STRING_BYTES,
            name if is_listed("styles* workbook* theme* .rels*", name) => MAX_METADATA_BYTES,
            _ => u64::MAX,
        };
        // The ZIP reader refuses an entry that exceeds its declared size.
        check_entry_size(&path, entry.size(), max_bytes)?;
        total_bytes = total_bytes.saturating_add(entry.size());
        check_file_size(total_bytes)?;
        // It verifies the checksum at the end, before which the cell reader stops.
        io::copy(&mut entry, &mut io::sink()).context(DAMAGED_WORKBOOK)?;
    }
    let properties = read_workbook_properties(&mut archive).context(DAMAGED_WORKBOOK)?;
    let mut colors = ColorScanner::default();
    for path in COLOR_PATHS {
        if let Some(index) = find_entry(&archive, path) {
            let add_event =
                |parent: &_, name: &_, event: XmlEvent| colors.add_event(parent, name, event);
            walk_xml(archive.by_index(index)?, add_event).context(DAMAGED_WORKBOOK)?;
        }
    }
    // Both readers share the file's offset, so all scans precede the cell reader.
    let mut scans = BTreeMap::new();
    for (name, path) in &properties.sheet_paths {
        let scan = find_sheet_annotations(&mut archive, path);
        let scan = scan.context("cannot read its comments or text boxes");
        let index = find_entry(&archive, path);
        let entry =
            archive.by_index(index.context(format!("{DAMAGED_WORKBOOK}: it lacks {path:?}"))?)?;
        let (source, is_stale) = (
            input.track_entry(entry.size(), entry),
            properties.needs_recalculation,
        );
        scans.insert(
            name,
            scan.and_then(|it| scan_sheet(source, it, is_stale, &mut colors)),
        );
    }
    let copy = copy_with_aliases(&mut archive, &properties.path_aliases)?;
    let file = copy.as_ref().unwrap_or(&input.file);
    let mut workbook = Xlsx::new(BufReader::new(file)).context(DAMAGED_WORKBOOK)?;
    let mut sheets = workbook.sheets_metadata().to_vec();
    sheets.retain(|sheet| sheet.typ == SheetType::WorkSheet && scans.contains_key(&sheet.name));
    // A sheet that cannot be scanned stays selectable, so that reading it reports the error.
    let list_sheets = |is_listed: fn(bool, &SheetScan) -> bool, with_errors: bool| {
        let matches = sheets.iter().filter(|sheet| match &scans[&sheet.name] {
            Ok(scan) => is_listed(sheet.visible == SheetVisible::Visible, scan),
            Err(_) => with_errors || sheet.visible == SheetVisible::Visible,
        });
        Vec::from_iter(matches.map(|sheet| sheet.name.clone()))
    };
    let names = list_sheets(|_, scan| scan.has_values, true);
    let visible_names = list_sheets(|is_visible, scan| is_visible && scan.has_values, false);
    let mut note_names = list_sheets(|is_visible, it| is_visible && it.table_row_count < 2, false);
    let mut default_names =
        list_sheets(|is_visible, it| is_visible && it.table_row_count > 1, false);
    if default_names.is_empty() {
        default_names.clone_from(&visible_names);
    }
    let selected_names = select_sheets(&names, &default_names, collector)?;
    collector.set_table_count(selected_names.len())?;
    collector.locations.unit = Some("row");
    let mut workbook_mark = None;
    note_names.retain(|name| !selected_names.contains(name));
    for name in &note_names {
        let Ok(scan) = &scans[name] else { continue };
        let cells = workbook.worksheet_cells_reader(name)?;
        let mark = find_marked_note(SheetReader::new(cells, scan, properties.date_system));
        if let Some(mark) = mark.with_context(|| format!("sheet {name:?}"))? {
            workbook_mark = Some(format!("in the sheet {name:?}, {mark}"));
        }
    }
    for name in &names {
        if !selected_names.contains(name) {
            let cause = match (visible_names.contains(name), default_names.contains(name)) {
                (false, _) => "it is hidden",
                (true, false) => "it has no table with several columns. --table can select it",
                (true, true) => "--table does not name it",
            };
            collector.omit_table(name, None, cause);
            // The error of a sheet that is not imported must not stop the import.
            if let Ok(hash) = hash_entered_values(&mut workbook, name) {
                collector.selection.unread_tables.insert(name.clone(), hash);
            }
            continue;
        }
        let describe_sheet = || format!("sheet {name:?}");
        let scan = scans.remove(name).context("two sheets have one name")?;
        let scan = scan.with_context(describe_sheet)?;
        collector.start_table(name);
        if !visible_names.contains(name) {
            collector.table_mark = Some("its sheet is hidden".into());
        }
        if let Some(mark) = scan.sheet_mark.as_ref().or(workbook_mark.as_ref()) {
            collector.table_mark = Some(mark.clone());
        }
        let cells = workbook.worksheet_cells_reader(name)?;
        let rows = SheetReader::new(cells, &scan, properties.date_system);
        read_sheet(rows, collector).with_context(describe_sheet)?;
    }
    Ok(())
}

/// A temporary archive that also has each entry under its alias. `None` if no entry has one.
fn copy_with_aliases(
    archive: &mut ZipArchive<&File>,
    path_aliases: &[(String, String)],
) -> anyhow::Result<Option<File>> {
    let aliases = BTreeMap::from_iter(
        (path_aliases.iter()).filter_map(|(path, alias)| Some((find_entry(archive, path)?, alias))),
    );
    if aliases.is_empty() {
        return Ok(None);
    }
    let mut writer = ZipWriter::new(tempfile::tempfile()?);
    for index in 0..archive.len() {
        writer.raw_copy_file(archive.by_index_raw(index)?)?;
        if let Some(alias) = aliases.get(&index) {
            writer.raw_copy_file_rename(archive.by_index_raw(index)?, alias)?;
        }
    }
    Ok(Some(writer.finish()?))
}

pub fn check_entry_size(path: &str, entry_bytes: u64, max_bytes: u64) -> anyhow::Result<()> {
    let limit = max_bytes >> 20;
    ensure!(
        entry_bytes <= max_bytes,
        "{path:?} in the workbook exceeds the maximum of {limit} MiB. Save the sheet as CSV"
    );
    Ok(())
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
    let message = format!("the workbook has the sheets {}", format_names(names));
    let mut question = collector.selection.ask_for_table(message, names);
    if default_names.len() > 1 {
        let names = [&collector.selection.matched_tables[..], default_names].concat();
        question = question.with_choice("Import all visible tables", "table", names);
    }
    bail!(question)
}

/// Ignores the results of formulas, which change in a summary with each correction of another sheet.
fn hash_entered_values(
    workbook: &mut Xlsx<BufReader<&File>>,
    sheet_name: &str,
) -> anyhow::Result<u64> {
    let (mut cells, mut hash) = (workbook.worksheet_cells_reader(sheet_name)?, 0_u64);
    while let Some(cell) = cells.next_cell_with_formula_metadata()? {
        let text = format_stored_value(&cell.value);
        if cell.formula.is_none() && !text.is_empty() {
            hash = hash_value((hash, text.as_str()));
        }
    }
    Ok(hash)
}

fn find_marked_note(mut reader: SheetReader) -> anyhow::Result<Option<String>> {
    while let Some(SheetRow { row, .. }) = reader.read_row()? {
        if let Some(text) = row.iter_values().find(|text| has_explicit_mark(text)) {
            return Ok(Some(format!("a note is {}", format_excerpt(text))));
        }
    }
    Ok(reader.scan.sheet_mark.clone())
}

fn read_sheet(mut reader: SheetReader, collector: &mut RowCollector) -> anyhow::Result<()> {
    let (options, scan) = (collector.options, reader.scan);
    let mut rows = std::iter::from_fn(|| reader.read_row().transpose());
    let mut titles = TitleScanner::default();
    let (mut first_rows, mut sample) = (Vec::new(), Vec::new());
    while sample.len() < SAMPLE_ROW_COUNT
        && let Some(sheet_row) = rows.next().transpose()?
    {
        let row = sheet_row.row.clone();
        if row.line_number < options.header_line.unwrap_or(0) {
            titles.add_row(row, collector);
            continue;
        }
        first_rows.push(sheet_row);
        if options.is_past_end(row.line_number) {
            break;
        }
        sample.push(row);
    }
    let layout = Layout::from_rows(sample, options)?;
    for row in &layout.titles {
        titles.add_row(row.clone(), collector);
    }
    let comment_marks = apply_sheet_marks(scan, &layout, collector);
    let get_comment_mark =
        |row_number: u64| Some(comment_marks.get(&(row_number as u32 - 1))?.to_string());
    titles.mark_column_groups(&layout.header, collector);
    let mut drop_list = DropList::from_values(&options.drop_columns);
    let drops_private = options.private_columns == Some(Inclusion::Drop);
    let is_column_dropped = Vec::from_iter((0..layout.header.get_width()).map(|index| {
        let name = get_column_name(&layout, index);
        let is_private = get_column_role(name).is_private() || collector.privacy.is_hidden(name);
        drop_list.match_column(name) || is_private && drops_private
    }));
    let mut footer_mark = None;
    let cell_marks = RefCell::new(BTreeMap::new());
    let add_cell_mark = |row_number: u64, mark: RowMark| {
        let mut marks = cell_marks.borrow_mut();
        let mark = RowMark::select_strongest([Some(mark), marks.remove(&row_number)]);
        marks.extend(mark.map(|mark| (row_number, mark)));
    };
    let check_cells = |sheet_row: anyhow::Result<SheetRow>| {
        let SheetRow { mut row, anomalies } = sheet_row?;
        let row_number = row.line_number;
        if options.is_past_end(row_number) || options.skip_lines.contains(&row_number) {
            let mark = get_comment_mark(row_number).filter(|_| row.get_width() == 1);
            footer_mark = mark.or(footer_mark.take());
            return Ok(row);
        }
        for (index, anomaly) in anomalies {
            let name = get_column_name(&layout, index);
            // A format can display a flag as a label in any language, so the stored value counts too.
            if let Some(text) = &anomaly.stored_text {
                let (role, label) = (get_column_role(name), row.get_text(index));
                if role.marks_row(text) {
                    let mark = format!("column {name:?} stores {}", format_excerpt(text));
                    add_cell_mark(
                        row_number,
                        RowMark {
                            description: mark,
                            is_certain: role.has_clear_mark(text),
                        },
                    );
                } else if text == "0"
                    && role.marks_row(label)
                    && !ColumnRole::AmbiguousFlag.marks_row(label)
                    || text == "1"
                        && role.marks_row(label)
                        && role == ColumnRole::Consent
                        && !ColumnRole::AmbiguousConsent.marks_row(label)
                {
                    // `role` takes an unknown negation or permission for a mark.
                    row = row.replace_text(index, text);
                }
            }
            if is_column_dropped.get(index) == Some(&true) {
                continue;
            } else if let Some(error) = anomaly.error {
                bail!("row {row_number}, column {}: {error}", index + 1);
            }
            if anomaly.is_invisible {
                let mark = format!(
                    "the text in column {name:?} may be hidden by its size, or by the color of its background"
                );
                add_cell_mark(row_number, RowMark::new_doubtful(mark));
            }
            match (anomaly.labeled_text, options.cell_labels) {
                (Some(text), Some(Inclusion::Include)) => row = row.replace_text(index, &text),
                (Some(text), None) => {
                    let value = row.get_text(index);
                    bail!(QuestionKind::Layout
                        .ask(format!("row {row_number}, column {name:?}: the number format displays {value:?} as {text:?}"))
                        .with_choice("Publish such cells with their labels or units", "cell_labels", "include")
                        .with_choice("Publish only their values", "cell_labels", "drop"));
                }
                _ => {}
            }
        }
        Ok(row)
    };
    first_rows.retain(|sheet_row| sheet_row.row.line_number > layout.header.line_number);
    let rows = first_rows.into_iter().map(Ok).chain(rows).map(check_cells);
    let get_row_mark = |row_number: u64| {
        let is_hidden = scan.hidden_rows.contains(&(row_number as u32 - 1));
        RowMark::select_strongest([
            is_hidden.then(|| RowMark::new_doubtful("the sheet only hides it, as a filter does")),
            cell_marks.borrow_mut().remove(&row_number),
            get_comment_mark(row_number).map(RowMark::new_certain),
        ])
    };
    let totals = &scan.total_rows;
    read_table(&layout, None, rows, get_row_mark, totals, collector)?;
    collector.timestamps.check_converted_dates()?;
    collector.privacy.footer_mark = footer_mark.or(collector.privacy.footer_mark.take());
    Ok(())
}
