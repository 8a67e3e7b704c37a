//! Finds what the cell reader does not report of a sheet: hidden rows and columns, merged cells,
//! conditional formats, totals, and formulas without a result.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use quick_xml::events::BytesStart;
use roxmltree::{Document, Node};
use zip::ZipArchive;

use super::cell_text::{DateSystem, TimeSeries};
use super::colors::{Color, ColorScanner, ConditionalStyle};
use super::comments::read_entry;
use super::descriptor::find_elements;
use super::workbook::WORKBOOK_PATH;
use super::xml::{XmlEvent, parse_attribute, walk_xml};
use super::zip_content::resolve_path;
use crate::privacy::has_annotation_mark;
use crate::vocabulary::is_listed;

const RELATIONSHIPS_PATH: &str = "xl/_rels/workbook.xml.rels";
const AGGREGATE_FUNCTIONS: &str = "SUM* SUBTOTAL *AGGREGATE AVERAGE* MEDIAN COUNT*";
/// These count only as a whole formula, unlike in the serial number `MAX(A$1:A4)+1`.
const STATISTIC_FUNCTIONS: &str = "MAX* MIN MINA *STDEV* *MODE*";
/// The rows of a sheet in Excel. It also bounds the hidden and merged ranges.
pub const MAX_ROW_COUNT: u32 = 1 << 20;
/// Bounds the memory of a scan.
pub const MAX_ITEM_COUNT: usize = 4 << 20;
pub const TOO_MANY_ITEMS: &str = "the sheet has too many merged cells, colors or formats";
/// No text is legible in a lower row, in points, or in a narrower column, in characters.
const MIN_ROW_HEIGHT: f64 = 2.0;
const MIN_COLUMN_WIDTH: f64 = 0.75;

/// All indexes start at 0.
pub struct CellRange {
    pub rows: RangeInclusive<u32>,
    pub columns: RangeInclusive<u32>,
}

/// All indexes start at 0.
#[derive(Default)]
pub struct SheetScan {
    pub has_values: bool,
    /// The rows with several values. A sheet of notes has none or one.
    pub table_row_count: usize,
    pub hidden_columns: Vec<RangeInclusive<u32>>,
    /// Their conditions are not evaluated.
    pub conditional_formats: Vec<(CellRange, ConditionalStyle)>,
    /// By style ID, the background of a style with a gradient.
    pub gradient_colors: HashMap<usize, Color>,
    /// The totals rows of tables, and the rows with a formula that aggregates its own column.
    pub total_rows: BTreeSet<u32>,
    /// By column.
    pub time_series: foldhash::HashMap<u32, TimeSeries>,
    pub hidden_rows: BTreeSet<u32>,
    /// The last row and column of each merged cell, by its first.
    pub merged_ranges: BTreeMap<(u32, u32), (u32, u32)>,
    /// A mark in a text box, or in the header or footer of the printed page.
    pub sheet_mark: Option<String>,
    /// By row and column.
    pub run_colors: HashMap<(u32, u32), Arc<[Color]>>,
    /// A description of each comment with a mark, by the row and column of its cell.
    pub marked_comments: BTreeMap<(u32, u32), String>,
    /// The rows that have a marked comment, but no value.
    pub blank_marked_rows: BTreeSet<u32>,
}

pub struct WorkbookProperties {
    /// By the path of an entry, the one that the cell reader expects: it resolves no `.` or `..`.
    pub path_aliases: Vec<(String, String)>,
    /// The entry of each sheet, by its name.
    pub sheet_paths: HashMap<String, String>,
    pub date_system: DateSystem,
    /// Set by libraries that do not evaluate formulas, and store 0 as each result.
    pub needs_recalculation: bool,
}

pub fn read_workbook_properties(
    archive: &mut ZipArchive<&File>,
) -> anyhow::Result<WorkbookProperties> {
    let mut read_entry =
        |path| read_entry(archive, path)?.with_context(|| format!("it lacks {path:?}"));
    let (workbook, relationships) = (read_entry(WORKBOOK_PATH)?, read_entry(RELATIONSHIPS_PATH)?);
    let workbook = Document::parse(&workbook)?;
    let relationships = Document::parse(&relationships)?;
    let find_path = |sheet: Node| {
        let id = sheet.attributes().find(|other| other.name() == "id")?;
        let mut nodes = relationships.descendants();
        let relationship = nodes.find(|node| node.attribute("Id") == Some(id.value()))?;
        Some((
            sheet.attribute("name")?.into(),
            resolve_path("xl", relationship.attribute("Target")?),
        ))
    };
    let find_elements = |name| find_elements(workbook.root(), name);
    let get_property = |element, name| find_elements(element).find_map(|node| node.attribute(name));
    let is_set = |element, name| matches!(get_property(element, name), Some("1" | "true"));
    let targets = (relationships.descendants()).filter_map(|node| node.attribute("Target"));
    let path_aliases = targets.filter_map(|target| {
        let alias = (target.strip_prefix('/')).map_or_else(|| format!("xl/{target}"), String::from);
        Some((resolve_path("xl", target), alias))
            .filter(|(path, alias)| path != alias && target.contains("./"))
    });
    Ok(WorkbookProperties {
        path_aliases: path_aliases.collect(),
        sheet_paths: find_elements("sheet").filter_map(find_path).collect(),
        date_system: match get_property("fileVersion", "appName") {
            _ if is_set("workbookPr", "date1904") => DateSystem::Excel1904,
            Some("xl") => DateSystem::Excel1900,
            Some("Calc") => DateSystem::LibreOffice1900,
            _ => DateSystem::Unknown1900,
        },
        needs_recalculation: is_set("calcPr", "fullCalcOnLoad"),
    })
}

/// What the XML of the current cell has shown.
#[derive(Default)]
struct CellState {
    is_shared_string: bool,
    shared_index: Option<u32>,
    /// Whether an empty result of its formula is valid.
    is_text: bool,
    lacks_result: bool,
    has_value: bool,
}

/// Adds to `scan`, which has the annotations of the sheet.
pub fn scan_sheet(
    source: impl Read,
    mut scan: SheetScan,
    needs_recalculation: bool,
    colors: &mut ColorScanner,
) -> anyhow::Result<SheetScan> {
    scan.blank_marked_rows = scan.marked_comments.keys().map(|cell| cell.0).collect();
    let (mut row_number, mut column_number, mut value_count) = (0, 0_u32, 0);
    let mut cell = CellState::default();
    let result = walk_xml(source, |parent, name, event| {
        colors.add_event(parent, name, event)?;
        let position = (row_number.max(1) - 1, column_number.max(1) - 1);
        match (name, event) {
            ("row", XmlEvent::Start(element)) if parent.ends_with("/sheetData") => {
                (value_count, column_number) = (0, 0);
                row_number = parse_attribute(element, "r")?.unwrap_or(row_number + 1);
                let is_valid = (1..=MAX_ROW_COUNT).contains(&row_number);
                ensure!(
                    is_valid,
                    "the sheet exceeds the maximum of {MAX_ROW_COUNT} rows"
                );
                let is_hidden = is_hidden(element, "ht", MIN_ROW_HEIGHT)?;
                scan.hidden_rows.extend(is_hidden.then_some(row_number - 1));
            }
            ("c", XmlEvent::Start(element)) => {
                column_number = match element.try_get_attribute("r")? {
                    Some(reference) => parse_reference(&reference.value)?.1 + 1,
                    None => column_number.saturating_add(1),
                };
                cell.is_text = !needs_recalculation && element.attributes_raw().contains("\"str\"");
                cell.is_shared_string = element.attributes_raw().contains("\"s\"");
            }
            ("f", XmlEvent::Start(_)) if parent.ends_with("/c") => {
                cell.lacks_result = !cell.is_text
            }
            ("f", XmlEvent::Text(text))
                if parent.ends_with("/c") && is_column_total(text, position.1) =>
            {
                scan.total_rows.insert(position.0);
            }
            ("v" | "t", XmlEvent::Text(text)) => {
                cell.has_value = true;
                if let Some(Ok(serial)) = text.contains('.').then(|| text.parse()) {
                    let series = scan.time_series.entry(position.1);
                    series.or_default().add_serial_date(serial);
                }
                cell.lacks_result &= text.is_empty() || needs_recalculation && text == "0";
                if cell.is_shared_string && !text.is_empty() {
                    // The cell reader would take the first string.
                    cell.shared_index = text.parse().ok().filter(|_| !text.starts_with('+'));
                    ensure!(
                        cell.shared_index.is_some(),
                        "row {row_number} has the invalid shared string index {text:?}"
                    );
                }
            }
            ("c", XmlEvent::End) if cell.lacks_result => bail!(
                "row {row_number} has a formula without a result. Open the workbook in a spreadsheet program, recalculate all formulas and save it"
            ),
            ("c", XmlEvent::End) if cell.has_value => {
                let run_colors = colors.take_run_colors(std::mem::take(&mut cell).shared_index);
                scan.run_colors.extend(run_colors.map(|it| (position, it)));
                value_count += 1;
                scan.has_values = true;
                scan.blank_marked_rows.remove(&position.0);
                scan.table_row_count += usize::from(value_count == 2);
            }
            ("col", XmlEvent::Start(element)) if is_hidden(element, "width", MIN_COLUMN_WIDTH)? => {
                let first: u32 = parse_attribute(element, "min")?.unwrap_or(1);
                let last: u32 = parse_attribute(element, "max")?.unwrap_or(1);
                (scan.hidden_columns).push(first.max(1) - 1..=last.max(1) - 1);
            }
            ("mergeCell", XmlEvent::Start(element)) => {
                let range: String = parse_attribute(element, "ref")?.unwrap_or_default();
                if let Some((start, end)) = range.split_once(':') {
                    let (start, end) = (parse_reference(start)?, parse_reference(end)?);
                    let first = (start.0.min(end.0), start.1.min(end.1));
                    (scan.merged_ranges).insert(first, (start.0.max(end.0), start.1.max(end.1)));
                }
            }
            (_, XmlEvent::Text(text)) if parent.ends_with("/headerFooter") => {
                // Each `&` ends the text, and a formatting code follows it: a letter, or a color.
                let code = if text.starts_with('K') {
                    "KRRGGBB"
                } else {
                    "C"
                };
                let texts = [text, text.get(code.len()..).unwrap_or_default()];
                if texts.into_iter().any(has_annotation_mark) {
                    scan.sheet_mark = Some("the print header or footer has a mark".into());
                }
            }
            _ => {}
        }
        let count = scan.merged_ranges.len() + scan.run_colors.len() + scan.hidden_columns.len();
        ensure!(count <= MAX_ITEM_COUNT, TOO_MANY_ITEMS);
        Ok(())
    });
    scan.conditional_formats = std::mem::take(&mut colors.conditional_formats);
    let gradient_colors = colors.gradient_colors.iter().enumerate();
    scan.gradient_colors
        .extend(gradient_colors.filter_map(|(id, color)| Some((id, (*color)?))));
    result.map(|()| scan)
}

/// Whether `formula` aggregates a range in its own column, unlike a running total or the sum of a row.
fn is_column_total(formula: &str, column_index: u32) -> bool {
    let mut terms = formula.split(['(', ')', ',', '+', '-', '*', '/', '=']);
    let is_in_column = |text: &str| {
        text.contains(':') && parse_range(text.trim()).columns == (column_index..=column_index)
    };
    let is_statistic = formula.ends_with(')')
        && (formula.split_once('(')).is_some_and(|(name, _)| is_listed(STATISTIC_FUNCTIONS, name));
    // `any` consumes the terms up to the function.
    (is_statistic || terms.any(|name| is_listed(AGGREGATE_FUNCTIONS, name.trim())))
        && terms.any(is_in_column)
}

/// A size below `min_size` hides a row or column too.
fn is_hidden(element: &BytesStart, size_name: &str, min_size: f64) -> anyhow::Result<bool> {
    let flag: Option<String> = parse_attribute(element, "hidden")?;
    Ok(matches!(flag.as_deref(), Some("1" | "true"))
        || parse_attribute::<f64>(element, size_name)?.is_some_and(|size| size < min_size))
}

/// Converts `B3` to the row 2 and the column 1.
pub fn parse_reference(reference: &str) -> anyhow::Result<(u32, u32)> {
    let prefix = reference.bytes().take(3);
    let letters = prefix.take_while(u8::is_ascii_alphabetic);
    let add_letter = |number, letter: u8| 26 * number + u32::from(letter % 32);
    let Ok(row_number) = reference[letters.clone().count()..].parse::<u32>() else {
        bail!("the cell reference {reference:?} is invalid");
    };
    let column_number = letters.fold(0, add_letter);
    Ok((row_number.max(1) - 1, column_number.max(1) - 1))
}

/// An absent or invalid row or column, as in `B:C`, stands for all of them.
pub fn parse_range(text: &str) -> CellRange {
    let text = text.replace('$', "");
    let (start, end) = text.split_once(':').unwrap_or((&text, &text));
    let parse_corner = |text: &str| {
        let position = parse_reference(text).ok();
        position.filter(|_| text.starts_with(char::is_alphabetic))
    };
    let start = parse_corner(start).or_else(|| parse_corner(&format!("{start}1")));
    let end = parse_corner(end).or_else(|| parse_corner(&format!("{end}{MAX_ROW_COUNT}")));
    let (start, end) = start.zip(end).unwrap_or(((0, 0), (u32::MAX, u32::MAX)));
    CellRange {
        rows: start.0..=end.0,
        columns: start.1..=end.1,
    }
}
