//! Splits delimited text into rows. Unlike the `csv` crate, it reports an unbalanced quote instead
//! of merging the rows that follow it.

use super::lines::{LineReader, MAX_ROW_BYTES};

const LINE_TERMINATORS: [char; 2] = ['\r', '\n'];

/// The syntax of a delimited file.
#[derive(Clone, Copy, Debug)]
pub(super) struct Dialect {
    pub separator: char,
    /// The character that encloses cells, if any does.
    pub quote: Option<char>,
    /// Whether one space after a separator belongs to the separator.
    pub has_separator_space: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Cell {
    pub text: String,
    pub is_quoted: bool,
}

impl Cell {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Row {
    /// The line on which the row starts.
    pub line_number: u64,
    pub cells: Vec<Cell>,
}

impl Row {
    /// The text at `column_index`, which is empty beyond the end of a short row.
    pub fn get_text(&self, column_index: usize) -> &str {
        self.cells.get(column_index).map_or("", |cell| &cell.text)
    }

    /// The trimmed text of each cell that is not blank.
    pub fn iter_values(&self) -> impl Iterator<Item = &str> {
        self.cells
            .iter()
            .map(|cell| cell.text.trim())
            .filter(|text| !text.is_empty())
    }

    /// The number of cells, without trailing blank ones.
    pub fn get_width(&self) -> usize {
        self.cells
            .iter()
            .rposition(|cell| !cell.is_blank())
            .map_or(0, |index| index + 1)
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "line {line_number}, column {column_number}: the cell starts with a quote but does not end with one. \
     Close it and double the quotes inside it, or pass --quotes literal"
)]
pub(super) struct UnbalancedQuote {
    pub line_number: u64,
    column_number: usize,
}

/// Reads the next row that is not blank.
pub(super) fn read_row(lines: &mut LineReader, dialect: Dialect) -> anyhow::Result<Option<Row>> {
    loop {
        match read_any_row(lines, dialect)? {
            Some(row) if row.get_width() == 0 => {}
            row => return Ok(row),
        }
    }
}

fn read_any_row(lines: &mut LineReader, dialect: Dialect) -> anyhow::Result<Option<Row>> {
    let Some((line_number, mut remainder)) = lines.read_line()? else {
        return Ok(None);
    };
    let mut row_bytes = remainder.len();
    let mut cells = Vec::new();
    loop {
        let error = UnbalancedQuote {
            line_number,
            column_number: cells.len() + 1,
        };
        let mut cell = Cell::default();
        if let Some(quote) = dialect.quote
            && let Some(mut content) = remainder.strip_prefix(quote)
        {
            cell.is_quoted = true;
            remainder = loop {
                if let Some(suffix) = append_quoted_text(&mut cell.text, content, quote) {
                    break suffix.trim_start_matches(' ');
                }
                match lines.read_line()? {
                    Some((_, line)) if row_bytes + line.len() <= MAX_ROW_BYTES => content = line,
                    _ => return Err(error.into()),
                }
                row_bytes += content.len();
            };
        } else {
            let end = remainder
                .find(dialect.separator)
                .unwrap_or_else(|| remainder.trim_end_matches(LINE_TERMINATORS).len());
            cell.text = remainder[..end].into();
            remainder = &remainder[end..];
        }
        cells.push(cell);
        remainder = match remainder.strip_prefix(dialect.separator) {
            Some(next) if dialect.has_separator_space => next.strip_prefix(' ').unwrap_or(next),
            Some(next) => next,
            None if remainder.trim_end_matches(LINE_TERMINATORS).is_empty() => {
                return Ok(Some(Row { line_number, cells }));
            }
            None => return Err(error.into()),
        };
    }
}

/// Unescapes `content` into `text`. Returns what follows the closing quote, if there is one.
fn append_quoted_text<'a>(text: &mut String, mut content: &'a str, quote: char) -> Option<&'a str> {
    while let Some((prefix, suffix)) = content.split_once(quote) {
        text.push_str(prefix);
        let Some(after_escape) = suffix.strip_prefix(quote) else {
            return Some(suffix);
        };
        text.push(quote);
        content = after_escape;
    }
    text.push_str(content);
    None
}
