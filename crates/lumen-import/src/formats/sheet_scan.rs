//! Finds what the cell reader does not report of a sheet: hidden rows and columns, merged cells,
//! conditional formats, totals, and formulas without a result.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use quick_xml::events::{BytesStart, Event};
use roxmltree::{Document, Node};
use zip::ZipArchive;

use super::cell_text::{DateSystem, TimeSeries};
use super::colors::{Color, ConditionalStyle, Palette, RunScanner, StyleScanner};
use super::comments::{MarkedComments, read_entry};
use super::descriptor::find_elements;
use super::lines::MAX_ROW_BYTES;
use super::workbook::WORKBOOK_PATH;
use super::zip_content::resolve_path;
use crate::privacy::has_annotation_mark;
use crate::vocabulary::is_listed;

const RELATIONSHIPS_PATH: &str = "xl/_rels/workbook.xml.rels";
const THEME_PATH: &str = "xl/theme/theme1.xml";
const AGGREGATE_FUNCTIONS: &str = "SUM* SUBTOTAL *AGGREGATE AVERAGE* MEDIAN COUNT*";
/// The conditions that select no observed value.
const PLACEHOLDER_CONDITIONS: &str = "containsErrors containsBlanks";
/// The rows of a sheet in Excel. It also bounds the hidden and merged ranges.
pub const MAX_ROW_COUNT: u32 = 1 << 20;
/// Bounds the memory of a scan.
const MAX_ITEM_COUNT: usize = 4 << 20;
const TOO_MANY_ITEMS: &str = "the sheet has too many merged cells, colors or formats";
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
    pub marked_comments: MarkedComments,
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
    pub palette: Palette,
}

pub fn read_workbook_properties(
    archive: &mut ZipArchive<&File>,
) -> anyhow::Result<WorkbookProperties> {
    let palette = Palette::from_theme(&read_entry(archive, THEME_PATH)?.unwrap_or_default());
    let mut read_entry =
        |path| read_entry(archive, path)?.with_context(|| format!("it lacks {path:?}"));
    let (workbook, relationships) = (read_entry(WORKBOOK_PATH)?, read_entry(RELATIONSHIPS_PATH)?);
    let workbook = Document::parse(&workbook)?;
    let relationships = Document::parse(&relationships)?;
    let find_path = |sheet: Node| {
        let id = sheet.attributes().find(|other| other.name() == "id")?;
        let mut nodes = relationships.descendants();
        let relationship = nodes.find(|node| node.attribute("Id") == Some(id.value()))?;
        let path = resolve_path("xl", relationship.attribute("Target")?);
        Some((sheet.attribute("name")?.to_owned(), path))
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
        palette,
    })
}

/// Also refuses an oversized XML token, which the cell reader would hold in memory.
pub fn scan_sheet(
    source: impl Read,
    mut scan: SheetScan,
    properties: &WorkbookProperties,
) -> anyhow::Result<SheetScan> {
    let (palette, needs_recalculation) = (&properties.palette, properties.needs_recalculation);
    let mut reader =
        quick_xml::Reader::from_reader(BufReader::with_capacity(64 << 10, source).take(0));
    reader.config_mut().expand_empty_elements = true;
    scan.blank_marked_rows = scan.marked_comments.keys().map(|cell| cell.0).collect();
    let (mut is_shared_string, mut is_in_formula, mut is_in_page_header) = (false, false, false);
    let (mut buffer, mut follows_start) = (Vec::new(), false);
    let (mut runs, mut column_number, mut shared_index) = (RunScanner::default(), 0_u32, None);
    let mut format_reader: Option<ConditionalFormatReader> = None;
    let (mut value_count, mut has_value) = (0, false);
    let (mut row_number, mut lacks_result, mut is_text) = (0, false, false);
    loop {
        buffer.clear();
        reader.get_mut().set_limit(MAX_ROW_BYTES as u64);
        let event = reader.read_event_into(&mut buffer);
        ensure!(
            reader.get_ref().limit() > 0,
            "row {row_number} has a cell beyond the maximum of {MAX_ROW_BYTES} bytes"
        );
        let event = event?;
        if let Some(reader) = format_reader.take()
            && !matches!(event, Event::Eof)
        {
            format_reader = reader.add_event(&event, palette, &mut scan)?;
            continue;
        }
        let has_content = !std::mem::replace(&mut follows_start, matches!(event, Event::Start(_)));
        runs.add_event(&event, palette);
        let position = (row_number.max(1) - 1, column_number.max(1) - 1);
        let item_count =
            scan.merged_ranges.len() + scan.run_colors.len() + scan.hidden_columns.len();
        ensure!(item_count <= MAX_ITEM_COUNT, TOO_MANY_ITEMS);
        match event {
            Event::Start(element) => match element.local_name().as_ref() {
                "c" => {
                    column_number = column_number.saturating_add(1);
                    if let Some(reference) = element.try_get_attribute("r")? {
                        column_number = parse_reference(&reference.value)?.1 + 1;
                    }
                    is_text = !needs_recalculation && element.attributes_raw().contains("\"str\"");
                    is_shared_string = element.attributes_raw().contains("\"s\"");
                }
                "f" => (is_in_formula, lacks_result) = (true, !is_text),
                "headerFooter" => is_in_page_header = true,
                "row" => {
                    (value_count, column_number) = (0, 0);
                    row_number = parse_attribute(&element, "r")?.unwrap_or(row_number + 1);
                    ensure!(
                        (1..=MAX_ROW_COUNT).contains(&row_number),
                        "the sheet exceeds the maximum of {MAX_ROW_COUNT} rows"
                    );
                    if is_hidden(&element, "ht", MIN_ROW_HEIGHT)? {
                        scan.hidden_rows.insert(row_number - 1);
                    }
                }
                "col" if is_hidden(&element, "width", MIN_COLUMN_WIDTH)? => {
                    let first: u32 = parse_attribute(&element, "min")?.unwrap_or(1);
                    let last: u32 = parse_attribute(&element, "max")?.unwrap_or(1);
                    let range = first.saturating_sub(1)..=last.saturating_sub(1);
                    scan.hidden_columns.push(range);
                }
                "conditionalFormatting" => {
                    format_reader = Some(ConditionalFormatReader::new(&element)?)
                }
                "mergeCell" => {
                    let range: String = parse_attribute(&element, "ref")?.unwrap_or_default();
                    if let Some((start, end)) = range.split_once(':') {
                        let (start, end) = (parse_reference(start)?, parse_reference(end)?);
                        let first = (start.0.min(end.0), start.1.min(end.1));
                        let last = (start.0.max(end.0), start.1.max(end.1));
                        scan.merged_ranges.insert(first, last);
                    }
                }
                _ => {}
            },
            Event::End(element) => match element.local_name().as_ref() {
                "f" => is_in_formula = false,
                "headerFooter" => is_in_page_header = false,
                "row" => is_shared_string = false,
                "v" | "t" => has_value |= has_content,
                "c" if lacks_result => bail!(
                    "row {row_number} has a formula without a result. Open the workbook in a spreadsheet program, recalculate all formulas and save it"
                ),
                "c" if std::mem::take(&mut has_value) => {
                    let colors = match shared_index.take() {
                        Some(index) => palette.string_colors.get(&index).cloned(),
                        None => runs.take_colors(),
                    };
                    scan.run_colors
                        .extend(colors.map(|colors| (position, colors)));
                    value_count += 1;
                    scan.has_values = true;
                    scan.blank_marked_rows.remove(&position.0);
                    scan.table_row_count += usize::from(value_count == 2);
                }
                _ => {}
            },
            Event::Text(text) if is_in_formula && is_column_total(text.as_ref(), position.1) => {
                scan.total_rows.insert(position.0);
            }
            Event::Text(text) if !is_in_formula && !text.as_ref().trim().is_empty() => {
                let text = text.as_ref().trim();
                if text.contains('.')
                    && let Ok(serial) = text.parse()
                {
                    let series = scan.time_series.entry(position.1);
                    series.or_default().add_serial_date(serial);
                }
                lacks_result &= needs_recalculation && text == "0";
                // The cell reader would take the first string.
                ensure!(
                    !is_shared_string || text.parse::<u32>().is_ok() && !text.starts_with('+'),
                    "row {row_number} has the invalid shared string index {text:?}"
                );
                shared_index = is_shared_string.then(|| text.parse::<u32>().ok()).flatten();
                // Each `&` ends the event, and the letter after it is a formatting code.
                let code = if text.starts_with('K') {
                    "KRRGGBB"
                } else {
                    "C"
                };
                let texts = [text, text.get(code.len()..).unwrap_or_default()];
                if is_in_page_header && texts.into_iter().any(has_annotation_mark) {
                    scan.sheet_mark = Some("the print header or footer has a mark".into());
                }
            }
            Event::Eof => return Ok(scan),
            _ => {}
        }
    }
}

/// Reads the rules for one list of ranges. A rule that refers to another sheet is in an extension of
/// the file format, where it contains its style and precedes its ranges.
#[derive(Default)]
struct ConditionalFormatReader {
    references: String,
    is_in_references: bool,
    /// `None` in a rule for placeholders.
    rule: Option<StyleScanner>,
    styles: Vec<ConditionalStyle>,
}

impl ConditionalFormatReader {
    fn new(element: &BytesStart) -> anyhow::Result<Self> {
        let references = parse_attribute(element, "sqref")?.unwrap_or_default();
        Ok(Self {
            references,
            ..Self::default()
        })
    }

    /// After the last event, adds the formats to `scan` and returns `None`.
    fn add_event(
        mut self,
        event: &Event,
        palette: &Palette,
        scan: &mut SheetScan,
    ) -> anyhow::Result<Option<Self>> {
        match event {
            Event::Start(element) if element.local_name().as_ref() == "cfRule" => {
                let condition: String = parse_attribute(element, "type")?.unwrap_or_default();
                if !is_listed(PLACEHOLDER_CONDITIONS, &condition) {
                    let index = parse_attribute(element, "dxfId")?.unwrap_or(usize::MAX);
                    self.styles.extend(palette.conditional_styles.get(index));
                    self.rule = Some(StyleScanner::default());
                }
            }
            Event::Start(element) => {
                self.is_in_references = element.local_name().as_ref() == "sqref";
                if let Some(rule) = &mut self.rule {
                    rule.add_element(element, palette);
                }
            }
            Event::Text(text) if self.is_in_references => self.references += text.as_ref(),
            Event::End(element) if element.local_name().as_ref() == "cfRule" => {
                self.styles.extend(
                    self.rule
                        .take()
                        .into_iter()
                        .flat_map(StyleScanner::into_styles),
                );
            }
            Event::End(element) if element.local_name().as_ref() == "conditionalFormatting" => {
                for text in self.references.split_whitespace() {
                    let formats = &mut scan.conditional_formats;
                    formats.extend(self.styles.iter().map(|&style| (parse_range(text), style)));
                    ensure!(formats.len() <= MAX_ITEM_COUNT, TOO_MANY_ITEMS);
                }
                return Ok(None);
            }
            _ => {}
        }
        ensure!(
            self.styles.len() + self.references.len() <= MAX_ITEM_COUNT,
            TOO_MANY_ITEMS
        );
        Ok(Some(self))
    }
}

/// Whether `formula` aggregates a range in its own column, unlike a running total or the sum of a row.
fn is_column_total(formula: &str, column_index: u32) -> bool {
    let mut terms = formula.split(['(', ')', ',', '+', '-', '*', '/', '=']);
    let is_in_column = |text: &str| {
        text.contains(':') && parse_range(text.trim()).columns == (column_index..=column_index)
    };
    // `any` consumes the terms up to the function.
    terms.any(|name| is_listed(AGGREGATE_FUNCTIONS, name.trim())) && terms.any(is_in_column)
}

/// A size below `min_size` hides a row or column too.
fn is_hidden(element: &BytesStart, size_name: &str, min_size: f64) -> anyhow::Result<bool> {
    let flag: Option<String> = parse_attribute(element, "hidden")?;
    Ok(matches!(flag.as_deref(), Some("1" | "true"))
        || parse_attribute::<f64>(element, size_name)?.is_some_and(|size| size < min_size))
}

pub fn parse_attribute<T: FromStr>(element: &BytesStart, name: &str) -> anyhow::Result<Option<T>> {
    match element
        .try_get_attribute(name)?
        .map(|text| text.value.parse())
    {
        Some(Err(_)) => bail!("the attribute {name} is invalid"),
        result => Ok(result.and_then(Result::ok)),
    }
}

/// Converts `B3` to the row 2 and the column 1.
pub fn parse_reference(reference: &str) -> anyhow::Result<(u32, u32)> {
    let prefix = reference.bytes().take(3);
    let letters = prefix.take_while(u8::is_ascii_alphabetic);
    let add_letter = |number, letter: u8| 26 * number + u32::from(letter % 32);
    let Ok(row_number) = reference[letters.clone().count()..].parse::<u32>() else {
        bail!("the cell reference {reference:?} is invalid");
    };
    Ok((
        row_number.max(1) - 1,
        letters.fold(0, add_letter).max(1) - 1,
    ))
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
