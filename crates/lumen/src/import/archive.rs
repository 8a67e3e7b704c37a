//! Reads the tables of a Darwin Core Archive, as its `meta.xml` describes it.

use std::collections::HashMap;
use std::io::Read;

use anyhow::{Context, ensure};
use encoding_rs::{Encoding, UTF_8};
use roxmltree::{Document, Node};
use zip::ZipArchive;

use super::columns::{check_column_count, check_column_names};
use super::delimited::{Dialect, Row, read_row};
use super::lines::LineReader;
use super::rows::{RowCollector, find_timestamp_cell};
use super::spelling::hash_value;
use super::validation::{InputFile, check_file_size};

const DESCRIPTOR_NAME: &str = "meta.xml";
const MAX_DESCRIPTOR_BYTES: usize = 1 << 20;
/// The element, and the column, with the key of a core row.
const ID_NAME: &str = "id";
/// The element, and the column, with which an extension row refers to that key.
const CORE_ID_NAME: &str = "coreid";
/// The attribute, and the column, with the kind of an extension's rows.
const ROW_TYPE_NAME: &str = "rowType";

struct Column {
    name: String,
    /// `None` for a constant.
    index: Option<usize>,
    default: String,
}

/// The core or an extension.
struct Table {
    locations: Vec<String>,
    encoding: &'static Encoding,
    dialect: Dialect,
    header_line_count: u64,
    columns: Vec<Column>,
}

pub(super) fn read_archive(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let mut archive = ZipArchive::new(&input.file).context("the ZIP archive is damaged")?;
    let mut directories = Vec::new();
    for name in archive.file_names() {
        let name = name?;
        let directory = name.strip_suffix(DESCRIPTOR_NAME);
        directories.extend(
            directory
                .filter(|path| path.is_empty() || path.ends_with('/'))
                .map(str::to_owned),
        );
    }
    ensure!(
        directories.len() == 1,
        "a Darwin Core Archive has one {DESCRIPTOR_NAME}, but this ZIP archive has {}. Save a \
         spreadsheet as CSV, or extract the table from the archive",
        directories.len()
    );
    let directory = &directories[0];
    let descriptor = archive.by_name(&format!("{directory}{DESCRIPTOR_NAME}"))?;
    let tables =
        read_descriptor(descriptor, collector.options.core_only).context(DESCRIPTOR_NAME)?;
    let timestamp_column = collector
        .options
        .timestamp_column
        .as_deref()
        .filter(|_| tables.len() > 1);
    let mut total_bytes = 0u64;
    for location in tables.iter().flat_map(|table| &table.locations) {
        let entry = archive.by_name(&format!("{directory}{location}"));
        total_bytes = total_bytes.saturating_add(entry.map_or(0, |entry| entry.size()));
        check_file_size(total_bytes)?;
    }
    let mut core_timestamps = HashMap::new();
    for table in &tables {
        for location in &table.locations {
            let describe_entry = || format!("{location:?} in the archive");
            let entry = archive
                .by_name(&format!("{directory}{location}"))
                .with_context(describe_entry)?;
            input.progress.set_length(entry.size());
            input.progress.set_position(0);
            if tables.len() > 1 {
                collector.locations.start_table(location);
            }
            let source = input.progress.wrap_read(entry);
            read_table_file(source, table, collector, |cells| {
                match (timestamp_column, cells[0]) {
                    (Some(name), (ID_NAME, id)) => {
                        let text = find_timestamp_cell(cells, name).ok()?.1;
                        core_timestamps.insert(hash_value(id), Box::<str>::from(text));
                        None
                    }
                    (Some(_), (CORE_ID_NAME, id)) => Some(
                        core_timestamps
                            .get(&hash_value(id))
                            .cloned()
                            .unwrap_or_default()
                            .into(),
                    ),
                    _ => None,
                }
            })
            .with_context(describe_entry)?;
        }
    }
    Ok(())
}

/// `inherit_timestamp` sees each row's cells, and returns the timestamp cell of its core row.
fn read_table_file(
    source: impl Read,
    table: &Table,
    collector: &mut RowCollector,
    mut inherit_timestamp: impl FnMut(&[(&str, &str)]) -> Option<String>,
) -> anyhow::Result<()> {
    let mut lines = LineReader::new(source, table.encoding);
    let indexes = table.columns.iter().filter_map(|column| column.index);
    let mut column_count = indexes.max().unwrap_or(0).saturating_add(1);
    let mut is_first_row = true;
    let mut dialect = table.dialect;
    if collector.options.quotes == Some(super::Quotes::Literal) {
        dialect.quote = None;
    }
    while let Some(row) = read_row(&mut lines, dialect)? {
        // The file may have more columns than the descriptor maps.
        if std::mem::take(&mut is_first_row) {
            column_count = column_count.max(row.cells.len());
        }
        if row.line_number > table.header_line_count
            && !collector.options.skip_lines.contains(&row.line_number)
        {
            collector.check_row(row.line_number, |collector| {
                ensure!(
                    row.get_width() <= column_count,
                    "the row has {} cells, but the table has {column_count} columns",
                    row.get_width()
                );
                let cells = name_cells(&table.columns, &row);
                collector.inherited_timestamp = inherit_timestamp(&cells);
                collector.add_table_row(row.line_number, cells)
            })?;
        }
    }
    Ok(())
}

fn name_cells<'a>(columns: &'a [Column], row: &'a Row) -> Vec<(&'a str, &'a str)> {
    let name_cell = |column: &'a Column| {
        let text = column
            .index
            .map(|index| row.get_text(index))
            .filter(|text| !text.is_empty());
        (column.name.as_str(), text.unwrap_or(&column.default))
    };
    columns.iter().map(name_cell).collect()
}

/// Returns the core first.
fn read_descriptor(source: impl Read, core_only: bool) -> anyhow::Result<Vec<Table>> {
    let mut lines = LineReader::new(source, UTF_8);
    let mut text = String::new();
    while let Some((_, line)) = lines.read_line()? {
        text.push_str(line);
        ensure!(
            text.len() <= MAX_DESCRIPTOR_BYTES,
            "the file exceeds the maximum of {MAX_DESCRIPTOR_BYTES} bytes"
        );
    }
    let document = Document::parse(&text)?;
    let core = find_elements(document.root(), "core")
        .next()
        .context("there is no <core> element")?;
    let extensions = find_elements(document.root(), "extension")
        .filter(|extension| !core_only && extension.parent() == core.parent());
    std::iter::once(core)
        .chain(extensions)
        .map(parse_table)
        .collect()
}

fn parse_table(table: Node) -> anyhow::Result<Table> {
    let parse_character = |name: &str, default| -> anyhow::Result<Option<char>> {
        let value = table
            .attribute(name)
            .unwrap_or(default)
            .replace("\\t", "\t");
        let character = (!value.is_empty()).then(|| value.parse()).transpose();
        character.with_context(|| format!("{name} is {value:?}, but must be one character"))
    };
    let encoding = table.attribute("encoding").unwrap_or("UTF-8");
    Ok(Table {
        locations: list_locations(table),
        encoding: Encoding::for_label(encoding.as_bytes())
            .with_context(|| format!("the encoding {encoding:?} is unknown"))?,
        dialect: Dialect {
            separator: parse_character("fieldsTerminatedBy", ",")?
                .context("fieldsTerminatedBy is empty")?,
            quote: parse_character("fieldsEnclosedBy", "\"")?,
            has_separator_space: false,
        },
        header_line_count: table
            .attribute("ignoreHeaderLines")
            .unwrap_or("0")
            .parse()
            .context("ignoreHeaderLines is not a number")?,
        columns: parse_columns(table)?,
    })
}

/// Names each column after the last segment of its term, or the whole term if that name is taken.
fn parse_columns(table: Node) -> anyhow::Result<Vec<Column>> {
    let mut columns: Vec<Column> = Vec::new();
    let is_extension = table.tag_name().name() == "extension";
    let key_name = if is_extension { CORE_ID_NAME } else { ID_NAME };
    let elements =
        Vec::from_iter(find_elements(table, key_name).chain(find_elements(table, "field")));
    check_column_count(elements.len())?;
    for element in elements {
        let term = element
            .attribute("term")
            .or((element.tag_name().name() == key_name).then_some(key_name))
            .context("a <field> has no term")?;
        let short_name = term
            .rsplit(['/', '#'])
            .next()
            .filter(|name| !name.is_empty() && columns.iter().all(|column| column.name != *name));
        let index = element.attribute("index").map(str::parse).transpose();
        columns.push(Column {
            name: short_name.unwrap_or(term).into(),
            index: index.with_context(|| format!("the index of {term:?} is not a number"))?,
            default: element.attribute("default").unwrap_or_default().into(),
        });
    }
    ensure!(
        !columns.is_empty(),
        "<{}> has no <field>",
        table.tag_name().name()
    );
    if is_extension && let Some(row_type) = table.attribute(ROW_TYPE_NAME) {
        columns.push(Column {
            name: ROW_TYPE_NAME.into(),
            index: None,
            default: row_type.into(),
        });
    }
    check_column_names(&Vec::from_iter(
        columns.iter().map(|column| column.name.as_str()),
    ))?;
    Ok(columns)
}

fn list_locations(table: Node) -> Vec<String> {
    find_elements(table, "location")
        .filter_map(|element| Some(element.text()?.trim().to_owned()))
        .collect()
}

fn find_elements<'a, 'input>(
    parent: Node<'a, 'input>,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'input>> {
    parent
        .descendants()
        .filter(move |node| node.tag_name().name() == name)
}
