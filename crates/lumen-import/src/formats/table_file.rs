//! Reads one file of a Darwin Core Archive, and finds where it contradicts `meta.xml`.

use anyhow::bail;
use encoding_rs::UTF_8;

use super::delimited::{UnbalancedQuote, read_any_row, read_row};
use super::descriptor::{DESCRIPTOR_NAME, DescriptorField, DescriptorTable};
use super::lines::LineReader;
use super::row::Row;
use crate::Question;
use crate::columns::{get_column_role, hash_column_name};
use crate::privacy::ColumnRole;
use crate::vocabulary::is_numeric;

/// Bounds the memory, whatever `ignoreHeaderLines` is.
const MAX_IGNORED_ROW_COUNT: usize = 100;

/// Yields the rows below the header lines.
pub struct TableFile<'a> {
    lines: LineReader<'a>,
    table: &'a DescriptorTable,
    /// The rows that `ignoreHeaderLines` covers.
    pub ignored_rows: Vec<Row>,
    /// The ignored row with the most names of terms, or else the last. It is empty without any.
    pub header: Row,
    max_cell_count: usize,
    /// The first line that is also valid UTF-8 beyond ASCII, in a file with another encoding.
    utf8_line: Option<u64>,
    has_other_encoding: bool,
}

impl<'a> TableFile<'a> {
    pub fn new(mut lines: LineReader<'a>, table: &'a DescriptorTable) -> anyhow::Result<Self> {
        let mut ignored_rows = Vec::new();
        while lines.get_line_number() < table.header_line_count {
            match read_any_row(&mut lines, table.dialect) {
                Ok(Some(row)) => {
                    ignored_rows.truncate(MAX_IGNORED_ROW_COUNT - 1);
                    ignored_rows.extend((row.get_width() > 0).then_some(row));
                }
                Ok(None) => break,
                // A comment need not have valid quotes.
                Err(error)
                    if error.is::<UnbalancedQuote>()
                        && lines.get_line_number() <= table.header_line_count => {}
                Err(error) => return Err(error),
            }
        }
        let count_names = |row: &&Row| count_matching_names(row, table);
        let header = ignored_rows.iter().max_by_key(count_names);
        let header = header.cloned().unwrap_or_default();
        Ok(Self {
            lines,
            table,
            ignored_rows,
            max_cell_count: header.get_cell_count(),
            header,
            utf8_line: None,
            has_other_encoding: false,
        })
    }

    /// The index and the name of each column whose name in the header concerns privacy. The descriptor
    /// can give it another name, or omit it.
    pub fn list_privacy_columns(&self) -> Vec<(usize, String)> {
        let names = self.header.iter_cells().map(|(name, _)| name.to_owned());
        let has_role = |name: &str| get_column_role(name) != ColumnRole::Ordinary;
        Vec::from_iter(names.enumerate().filter(|(_, name)| has_role(name)))
    }

    /// Fails if the first lines show other columns or quotes than the descriptor. `first_row` is the
    /// first row below the header, and `tables` are all tables of the archive.
    pub fn check_header(&self, first_row: &Row, tables: &[DescriptorTable]) -> anyhow::Result<()> {
        let (table, header) = (self.table, &self.header);
        let keys = Vec::from_iter(header.iter_cells().map(|(name, _)| get_term_key(name)));
        let terms = tables.iter().flat_map(iter_terms);
        let term_keys = foldhash::HashSet::from_iter(terms.map(|term| get_term_key(&term.1.name)));
        let mut other_terms = Vec::new();
        for (index, field) in iter_terms(table) {
            let (key, name) = (get_term_key(&field.name), &field.name);
            if keys.get(index) == Some(&key) {
                continue;
            }
            let header_name = header.get_text(index);
            let message = format!(
                "{DESCRIPTOR_NAME} has {name:?} at index {index}, but the header has {header_name:?} there"
            );
            if let Some(other_index) = keys.iter().position(|other| *other == key) {
                bail!("{message}, and {name:?} at index {other_index}. Correct one of them");
            } else if keys.get(index).is_some_and(|key| term_keys.contains(key)) {
                other_terms.push(message);
            }
        }
        // One column can deliberately be mapped to another term, but not most of them.
        if other_terms.len() > count_matching_names(header, table).max(1) {
            bail!("{}. Correct the <location> or the header", other_terms[0]);
        }
        let is_alike = |(text, next_text): &(&str, &str)| {
            is_numeric(text) && is_numeric(next_text) || !text.is_empty() && text == next_text
        };
        if let Some(row) = self.ignored_rows.last()
            && row.get_cell_count() == first_row.get_cell_count()
            && count_matching_names(row, table) == 0
            && let Some((value, _)) = row.iter_texts().zip(first_row.iter_texts()).find(is_alike)
        {
            let (count, line) = (table.header_line_count, row.line_number);
            bail!(
                "ignoreHeaderLines is {count}, but line {line} has the value {value:?}, like the row below it. Correct {DESCRIPTOR_NAME}"
            );
        }
        Ok(())
    }

    /// Asks if all values of `row` are in quotes that the descriptor takes for text.
    pub fn check_quotes(&self, row: &Row) -> Result<(), Question> {
        let is_enclosed =
            |text: &str| text.len() > 1 && text.starts_with('"') && text.ends_with('"');
        if self.table.dialect.quote == Some('"')
            || row.count_values() < 2
            || !row.iter_values().all(is_enclosed)
        {
            return Ok(());
        }
        let line = row.line_number;
        Err(Question::for_quotes(format!(
            "line {line} has quotes around every value, although fieldsEnclosedBy declares none"
        )))
    }

    /// Returns `None` at the end, unless the whole file contradicts the descriptor.
    pub fn read_row(&mut self) -> anyhow::Result<Option<Row>> {
        let row = read_row(&mut self.lines, self.table.dialect)?;
        let encoding = self.lines.get_encoding();
        if let Some(row) = row {
            self.max_cell_count = self.max_cell_count.max(row.get_cell_count());
            if encoding.output_encoding() != UTF_8 && !row.text.is_ascii() {
                match std::str::from_utf8(&encoding.encode(&row.text).0) {
                    Ok(_) => self.utf8_line = self.utf8_line.or(Some(row.line_number)),
                    Err(_) => self.has_other_encoding = true,
                }
            }
            return Ok(Some(row));
        }
        // Short texts in a multibyte encoding are often valid UTF-8 by chance.
        let is_evidence = encoding.is_single_byte() || !self.has_other_encoding;
        if let Some(line) = self.utf8_line.filter(|_| is_evidence) {
            bail!(
                "{DESCRIPTOR_NAME} declares the encoding {}, but line {line} is in UTF-8. Save the whole file as UTF-8, and declare that",
                encoding.name()
            );
        }
        let cell_count = self.max_cell_count;
        let is_absent = |(index, field): &(usize, &DescriptorField)| {
            cell_count > 1 && *index >= cell_count && field.default.is_empty()
        };
        if let Some((index, field)) = iter_terms(self.table).find(is_absent) {
            bail!(
                "{DESCRIPTOR_NAME} has {:?} at index {index}, but the file has only the indexes 0 to {}",
                field.name,
                cell_count - 1
            );
        }
        Ok(None)
    }
}

/// The fields that map a column to a term, with the index of that column.
fn iter_terms(table: &DescriptorTable) -> impl Iterator<Item = (usize, &DescriptorField)> {
    let fields = table.fields.iter().filter(|field| !field.is_key);
    fields.filter_map(|field| Some((field.index?, field)))
}

/// Equal for `EVENT_DATE`, `dwc:eventDate` and the URI of that term.
fn get_term_key(name: &str) -> u64 {
    hash_column_name(name.rsplit(['/', '#', ':']).next().unwrap_or(name))
}

fn count_matching_names(row: &Row, table: &DescriptorTable) -> usize {
    let is_matching = |(index, field): &(usize, &DescriptorField)| {
        get_term_key(row.get_text(*index)) == get_term_key(&field.name)
    };
    iter_terms(table).filter(is_matching).count()
}
