//! Reads the core table of a Darwin Core Archive, as its `meta.xml` describes it.

use std::io::Read;

use anyhow::{Context, ensure};
use encoding_rs::{Encoding, UTF_8};
use roxmltree::{Document, Node};
use zip::ZipArchive;

use super::columns::check_column_names;
use super::delimited::{Dialect, Row, read_row};
use super::lines::LineReader;
use super::rows::RowCollector;
use super::validation::{InputFile, check_file_size};

const DESCRIPTOR_NAME: &str = "meta.xml";
const MAX_DESCRIPTOR_BYTES: usize = 1 << 20;

struct Column {
    name: String,
    /// `None` for a constant.
    index: Option<usize>,
    default: String,
}

struct Descriptor {
    locations: Vec<String>,
    extension_locations: Vec<String>,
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
    let descriptor = read_descriptor(archive.by_name(&format!("{directory}{DESCRIPTOR_NAME}"))?)
        .context(DESCRIPTOR_NAME)?;
    ensure!(
        descriptor.extension_locations.is_empty() || collector.options.core_only,
        "the archive has the extension files {:?}, which cannot be imported with it. Pass \
         --core-only to import {:?} alone",
        descriptor.extension_locations,
        descriptor.locations
    );
    for location in &descriptor.locations {
        let describe_entry = || format!("{location:?} in the archive");
        let entry = archive
            .by_name(&format!("{directory}{location}"))
            .with_context(describe_entry)?;
        check_file_size(entry.size()).with_context(describe_entry)?;
        input.progress.set_length(entry.size());
        input.progress.set_position(0);
        read_core_file(input.progress.wrap_read(entry), &descriptor, collector)
            .with_context(describe_entry)?;
    }
    Ok(())
}

fn read_core_file(
    source: impl Read,
    descriptor: &Descriptor,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let mut lines = LineReader::new(source, descriptor.encoding);
    let indexes = descriptor.columns.iter().filter_map(|column| column.index);
    let mut column_count = indexes.max().unwrap_or(0).saturating_add(1);
    let mut is_first_row = true;
    let mut dialect = descriptor.dialect;
    if collector.options.quotes == Some(super::Quotes::Literal) {
        dialect.quote = None;
    }
    while let Some(row) = read_row(&mut lines, dialect)? {
        // The file may have more columns than the descriptor maps.
        if std::mem::take(&mut is_first_row) {
            column_count = column_count.max(row.cells.len());
        }
        if row.line_number > descriptor.header_line_count
            && !collector.options.skip_lines.contains(&row.line_number)
        {
            collector.check_row(row.line_number, |collector| {
                ensure!(
                    row.get_width() <= column_count,
                    "the row has {} cells, but the table has {column_count} columns",
                    row.get_width()
                );
                collector.add_table_row(row.line_number, name_cells(&descriptor.columns, &row))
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

fn read_descriptor(source: impl Read) -> anyhow::Result<Descriptor> {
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
    let parse_character = |name: &str, default| -> anyhow::Result<Option<char>> {
        let value = core.attribute(name).unwrap_or(default).replace("\\t", "\t");
        let character = (!value.is_empty()).then(|| value.parse()).transpose();
        character.with_context(|| format!("{name} is {value:?}, but must be one character"))
    };
    let encoding = core.attribute("encoding").unwrap_or("UTF-8");
    Ok(Descriptor {
        locations: list_locations(core),
        extension_locations: find_elements(document.root(), "extension")
            .flat_map(list_locations)
            .collect(),
        encoding: Encoding::for_label(encoding.as_bytes())
            .with_context(|| format!("the encoding {encoding:?} is unknown"))?,
        dialect: Dialect {
            separator: parse_character("fieldsTerminatedBy", ",")?
                .context("fieldsTerminatedBy is empty")?,
            quote: parse_character("fieldsEnclosedBy", "\"")?,
            has_separator_space: false,
        },
        header_line_count: core
            .attribute("ignoreHeaderLines")
            .unwrap_or("0")
            .parse()
            .context("ignoreHeaderLines is not a number")?,
        columns: parse_columns(core)?,
    })
}

/// Names each column after the last segment of its term, or the whole term if that name is taken.
fn parse_columns(core: Node) -> anyhow::Result<Vec<Column>> {
    let mut columns: Vec<Column> = Vec::new();
    for element in find_elements(core, "id").chain(find_elements(core, "field")) {
        let term = element
            .attribute("term")
            .or((element.tag_name().name() == "id").then_some("id"))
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
    ensure!(!columns.is_empty(), "<core> has no <field>");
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
