//! Parses the `meta.xml` of a Darwin Core Archive, as the Darwin Core text guide defines it.

use std::io::Read;

use anyhow::{Context, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use itertools::Itertools;
use roxmltree::{Document, Node, ParsingOptions};

use super::delimited::Dialect;
use super::lines::Delimiter;
use crate::CORE_ID_COLUMN;
use crate::columns::{check_column_count, check_column_names};

pub const DESCRIPTOR_NAME: &str = "meta.xml";
const MAX_DESCRIPTOR_BYTES: u64 = 1 << 20;
/// The element, and the column, with the key of a core row.
const ID_NAME: &str = "id";
/// The attribute, and the column, with the kind of an extension's rows.
pub const ROW_TYPE_NAME: &str = "rowType";

pub struct DescriptorField {
    pub name: String,
    /// `None` for a constant.
    pub index: Option<usize>,
    pub default: String,
    /// Whether this is the `id` or the `coreid`.
    pub is_key: bool,
}

/// The core or an extension.
pub struct DescriptorTable {
    pub is_core: bool,
    pub row_type: String,
    /// Relative to the descriptor. There is at least one.
    pub locations: Vec<String>,
    pub encoding: &'static Encoding,
    pub dialect: Dialect,
    pub line_terminator: Delimiter,
    pub header_line_count: u64,
    pub date_format: Option<String>,
    /// The index of the `id` or `coreid` in a row.
    pub key_index: Option<usize>,
    pub fields: Vec<DescriptorField>,
    terms: Vec<String>,
}

impl DescriptorTable {
    /// Whether the declarations allow that this extension repeats `core`. Only its rows can show it.
    pub fn may_repeat_core(&self, core: &Self) -> bool {
        !self.row_type.is_empty() && self.row_type == core.row_type
            || self.terms.len() > 1 && self.terms.iter().all(|term| core.terms.contains(term))
    }

    /// Whether this extension is the uninterpreted version of one of `tables`, as GBIF names them.
    pub fn is_verbatim_version(&self, tables: &[Self]) -> bool {
        let is_verbatim = |table: &Self| {
            let path = table.locations[0].to_lowercase();
            path.starts_with("verbatim") || path.ends_with("/verbatim.txt")
        };
        let is_interpreted_version = |other: &Self| {
            !self.row_type.is_empty() && self.row_type == other.row_type && !is_verbatim(other)
        };
        self.locations[0].eq_ignore_ascii_case("verbatim.txt")
            || is_verbatim(self) && tables.iter().any(is_interpreted_version)
    }
}

/// Returns the core first.
pub fn read_descriptor(source: impl Read) -> anyhow::Result<Vec<DescriptorTable>> {
    let mut bytes = Vec::new();
    let byte_count = source
        .take(MAX_DESCRIPTOR_BYTES + 1)
        .read_to_end(&mut bytes)?;
    let is_bounded = byte_count as u64 <= MAX_DESCRIPTOR_BYTES;
    ensure!(
        is_bounded,
        "the file exceeds the maximum of {MAX_DESCRIPTOR_BYTES} bytes"
    );
    let encoding = match quick_xml::Reader::from_reader(&bytes[..]).read_event() {
        Ok(quick_xml::events::Event::Decl(declaration)) => (declaration.encoding())
            .and_then(|label| find_encoding(&label.ok()?))
            .map_or(UTF_8, Encoding::output_encoding),
        _ => UTF_8,
    };
    let (text, encoding, is_malformed) = encoding.decode(&bytes);
    ensure!(!is_malformed, "the file is not valid {}", encoding.name());
    let options = ParsingOptions {
        allow_dtd: true,
        ..Default::default()
    };
    let document = Document::parse_with_options(&text, options)?;
    let core = match find_elements(document.root(), "core").exactly_one() {
        Ok(core) => core,
        Err(cores) => bail!("there must be one <core>, but there are {}", cores.count()),
    };
    let mut tables = vec![parse_table(core, true)?];
    for extension in find_elements(document.root(), "extension") {
        if extension.parent() == core.parent() {
            tables.push(parse_table(extension, false)?);
        }
    }
    Ok(tables)
}

/// Also accepts the names of Java and Python, such as `ISO8859_1` and `latin-1`.
fn find_encoding(label: &str) -> Option<&'static Encoding> {
    let label = label.to_lowercase().replace('_', "-");
    let label = label.replace("utf16", "utf-16");
    let compact_label = label.replace(['-', ' '], "");
    let alias = match &*compact_label {
        "" | "utf8sig" | "utf8bom" => "utf-8",
        "winlatin" => "windows-1252",
        "macroman" => "macintosh",
        name => name,
    };
    let find_label = |label: &str| Encoding::for_label_no_replacement(label.as_bytes());
    find_label(&label).or(find_label(alias))
}

fn parse_table(node: Node, is_core: bool) -> anyhow::Result<DescriptorTable> {
    let get_attribute = |name: &str, default| {
        let mut attributes = node.attributes();
        let value = match attributes.find(|other| other.name().eq_ignore_ascii_case(name)) {
            // XML turns a literal tab in an attribute into a space.
            Some(attribute) if &node.document().input_text()[attribute.range_value()] == "\t" => {
                "\t"
            }
            Some(attribute) => attribute.value(),
            None => default,
        };
        let value = value.replace("\\t", "\t");
        value.replace("\\n", "\n").replace("\\r", "\r")
    };
    let parse_character = |name: &str, default| -> anyhow::Result<Option<char>> {
        let value = get_attribute(name, default);
        let character = (!value.is_empty()).then(|| value.parse()).transpose();
        character.with_context(|| format!("{name} is {value:?}, but must be one character"))
    };
    let parse_delimiter = |name: &str, text: &str| {
        let max_bytes = Delimiter::new().capacity();
        let delimiter = Delimiter::from(text).ok().filter(|it| !it.is_empty());
        delimiter
            .with_context(|| format!("{name} is {text:?}, but must have 1 to {max_bytes} bytes"))
    };
    let separator = parse_delimiter(
        "fieldsTerminatedBy",
        &get_attribute("fieldsTerminatedBy", ","),
    )?;
    let encoding = get_attribute("encoding", "UTF-8");
    let locations = find_elements(node, "location").filter_map(|element| element.text());
    let locations = locations.map(|location| location.trim().trim_start_matches("./").to_owned());
    let (locations, tag) = (locations.collect_vec(), node.tag_name().name());
    ensure!(!locations.is_empty(), "<{tag}> has no <location>");
    let header_line_count = get_attribute("ignoreHeaderLines", "0").trim().parse();
    let mut table = DescriptorTable {
        is_core,
        row_type: get_attribute(ROW_TYPE_NAME, ""),
        locations,
        encoding: find_encoding(&encoding).with_context(|| {
            format!("the encoding {encoding:?} is not supported. Convert the file to UTF-8")
        })?,
        dialect: Dialect {
            separator: separator.chars().next().unwrap_or_default(),
            long_separator: Some(separator).filter(|text| text.chars().count() > 1),
            quote: parse_character("fieldsEnclosedBy", "\"")?,
            has_separator_space: false,
        },
        // XML turns a literal line break in an attribute into a space.
        line_terminator: match get_attribute("linesTerminatedBy", "").trim_matches(' ') {
            "" => parse_delimiter("linesTerminatedBy", "\n")?,
            text => parse_delimiter("linesTerminatedBy", text)?,
        },
        header_line_count: header_line_count.context("ignoreHeaderLines is not a number")?,
        date_format: Some(get_attribute("dateFormat", "")).filter(|format| !format.is_empty()),
        key_index: None,
        fields: Vec::new(),
        terms: Vec::new(),
    };
    let key_name = if is_core { ID_NAME } else { CORE_ID_COLUMN };
    parse_fields(node, key_name, &mut table)?;
    Ok(table)
}

/// Names each field after the last segment of its term, or the whole term if that name is taken.
fn parse_fields(node: Node, key_name: &str, table: &mut DescriptorTable) -> anyhow::Result<()> {
    let key_element = find_elements(node, key_name).next();
    let elements = Vec::from_iter(key_element.into_iter().chain(find_elements(node, "field")));
    check_column_count(elements.len())?;
    let tag = node.tag_name().name();
    ensure!(!elements.is_empty(), "<{tag}> has no <field>");
    for element in elements {
        let is_key = Some(element) == key_element;
        let term = element.attribute("term").or(is_key.then_some(key_name));
        let term = term.context("a <field> has no term")?;
        let is_free = |name: &&str| {
            let is_reserved = *name == ROW_TYPE_NAME && !table.is_core;
            !name.is_empty() && !is_reserved && table.fields.iter().all(|field| field.name != *name)
        };
        let segment = term.rsplit(['/', '#']).next().filter(is_free);
        let index = element.attribute("index").map(|text| text.trim().parse());
        let Ok(index) = index.transpose() else {
            bail!("the index of {term:?} is not a number")
        };
        match is_key {
            true => table.key_index = index,
            false => table.terms.push(term.into()),
        }
        table.fields.push(DescriptorField {
            name: segment.unwrap_or(term).into(),
            index,
            default: element.attribute("default").unwrap_or_default().into(),
            is_key,
        });
    }
    if !table.is_core && !table.row_type.is_empty() {
        table.fields.push(DescriptorField {
            name: ROW_TYPE_NAME.into(),
            index: None,
            default: table.row_type.clone(),
            is_key: false,
        });
    }
    check_column_names(&table.fields.iter().map(|field| &*field.name).collect_vec())
}

/// Ignores case, because the guide has `<coreId>` and its schema has `<coreid>`.
pub fn find_elements<'a>(parent: Node<'a, 'a>, name: &str) -> impl Iterator<Item = Node<'a, 'a>> {
    let has_name = move |node: &Node| node.tag_name().name().eq_ignore_ascii_case(name);
    parent.descendants().filter(has_name)
}
