//! Finds what the cell reader does not report of a sheet: hidden rows and columns, merged cells, and
//! formulas without a result.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};
use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

use super::comments::MarkedComments;
use super::lines::MAX_ROW_BYTES;
use super::workbook::WORKBOOK_PATH;

const RELATIONSHIPS_PATH: &str = "xl/_rels/workbook.xml.rels";
/// The rows of a sheet in Excel. It also bounds the hidden and merged ranges.
pub const MAX_ROW_COUNT: u32 = 1 << 20;

/// All indexes start at 0.
#[derive(Default)]
pub struct SheetScan {
    pub has_values: bool,
    /// The rows with several values. A sheet of notes has none or one.
    pub table_row_count: usize,
    pub hidden_columns: Vec<RangeInclusive<u32>>,
    pub hidden_rows: BTreeSet<u32>,
    /// The last row of each cell that is merged with cells below it, by its row and column.
    pub vertical_merges: HashMap<(u32, u32), u32>,
    pub marked_comments: MarkedComments,
    /// The rows that have a marked comment, but no value.
    pub blank_marked_rows: BTreeSet<u32>,
}

/// Maps the name of each sheet to its entry in `archive`.
pub fn find_sheet_paths(
    archive: &mut ZipArchive<&File>,
) -> anyhow::Result<HashMap<String, String>> {
    let mut read_entry = |path| anyhow::Ok(std::io::read_to_string(archive.by_name(path)?)?);
    let (workbook, relationships) = (read_entry(WORKBOOK_PATH)?, read_entry(RELATIONSHIPS_PATH)?);
    let (workbook, relationships) = (
        roxmltree::Document::parse(&workbook)?,
        roxmltree::Document::parse(&relationships)?,
    );
    let find_path = |sheet: roxmltree::Node| {
        let id = sheet
            .attributes()
            .find(|attribute| attribute.name() == "id")?
            .value();
        let target = relationships
            .descendants()
            .find(|node| node.attribute("Id") == Some(id))?
            .attribute("Target")?;
        let path = target
            .strip_prefix('/')
            .map_or_else(|| format!("xl/{target}"), String::from);
        Some((sheet.attribute("name")?.to_owned(), path))
    };
    Ok(workbook
        .descendants()
        .filter(|node| node.tag_name().name() == "sheet")
        .filter_map(find_path)
        .collect())
}

/// Also refuses an oversized XML token, which the cell reader would hold in memory.
pub fn scan_sheet(source: impl Read, marked_comments: MarkedComments) -> anyhow::Result<SheetScan> {
    let mut reader =
        quick_xml::Reader::from_reader(BufReader::with_capacity(64 << 10, source).take(0));
    let mut scan = SheetScan {
        blank_marked_rows: marked_comments
            .keys()
            .map(|(row_index, _)| *row_index)
            .collect(),
        marked_comments,
        ..SheetScan::default()
    };
    let mut buffer = Vec::new();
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
        match event? {
            Event::Start(element) | Event::Empty(element) => match element.local_name().as_ref() {
                "c" => is_text = element.attributes_raw().contains("\"str\""),
                "f" => lacks_result = !is_text,
                "row" => {
                    value_count = 0;
                    row_number = parse_attribute(&element, "r")?.unwrap_or(row_number + 1);
                    ensure!(
                        (1..=MAX_ROW_COUNT).contains(&row_number),
                        "the sheet exceeds the maximum of {MAX_ROW_COUNT} rows"
                    );
                    if is_hidden(&element, "ht")? {
                        scan.hidden_rows.insert(row_number - 1);
                    }
                }
                "col"
                    if is_hidden(&element, "width")?
                        && scan.hidden_columns.len() < MAX_ROW_COUNT as usize =>
                {
                    let get_index = |name| {
                        anyhow::Ok(
                            parse_attribute(&element, name)?
                                .unwrap_or(1u32)
                                .saturating_sub(1),
                        )
                    };
                    scan.hidden_columns
                        .push(get_index("min")?..=get_index("max")?);
                }
                "mergeCell" if scan.vertical_merges.len() < 4 * MAX_ROW_COUNT as usize => {
                    let range: String = parse_attribute(&element, "ref")?.unwrap_or_default();
                    if let Some((start, end)) = range.split_once(':') {
                        let (start, (last_row, _)) =
                            (parse_reference(start)?, parse_reference(end)?);
                        if last_row > start.0 {
                            scan.vertical_merges.insert(start, last_row);
                        }
                    }
                }
                _ => {}
            },
            Event::End(element) => match element.local_name().as_ref() {
                "f" => lacks_result = !is_text,
                "v" | "t" => has_value = true,
                "c" if lacks_result => bail!(
                    "row {row_number} has a formula without a result. Open the workbook in a spreadsheet program and save it"
                ),
                "c" if std::mem::take(&mut has_value) => {
                    value_count += 1;
                    scan.has_values = true;
                    scan.blank_marked_rows.remove(&row_number.saturating_sub(1));
                    scan.table_row_count += usize::from(value_count == 2);
                }
                _ => {}
            },
            Event::Text(text) if !text.as_ref().trim().is_empty() => lacks_result = false,
            Event::Eof => return Ok(scan),
            _ => {}
        }
    }
}

/// A size of zero hides a row or column too.
fn is_hidden(element: &BytesStart, size_name: &str) -> anyhow::Result<bool> {
    let flag: Option<String> = parse_attribute(element, "hidden")?;
    Ok(matches!(flag.as_deref(), Some("1" | "true"))
        || parse_attribute(element, size_name)? == Some(0.0))
}

fn parse_attribute<T: std::str::FromStr>(
    element: &BytesStart,
    name: &str,
) -> anyhow::Result<Option<T>> {
    let attribute = element.try_get_attribute(name)?;
    attribute
        .map(|attribute| {
            attribute
                .value
                .parse()
                .ok()
                .with_context(|| format!("the attribute {name} is invalid"))
        })
        .transpose()
}

/// Converts `B3` to the row 2 and the column 1.
pub fn parse_reference(reference: &str) -> anyhow::Result<(u32, u32)> {
    let (letters, digits) = reference.split_at(
        reference
            .bytes()
            .take(3)
            .take_while(u8::is_ascii_uppercase)
            .count(),
    );
    let column_number = letters.bytes().fold(0, |number, letter| {
        26 * number + u32::from(letter - b'A' + 1)
    });
    let row_number: u32 = digits
        .parse()
        .with_context(|| format!("the cell reference {reference:?} is invalid"))?;
    Ok((
        row_number.saturating_sub(1),
        column_number.saturating_sub(1),
    ))
}
