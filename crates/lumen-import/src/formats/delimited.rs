//! Splits delimited text into rows. Unlike the `csv` crate, it reports an unbalanced quote instead
//! of merging the rows that follow it.

use super::lines::{Delimiter, LineReader, MAX_ROW_BYTES};
use super::row::Row;
use crate::Question;

/// The values of `--separator`, in descending order of precedence for inference.
pub const SEPARATORS: [char; 4] = ['\t', ';', '|', ','];
const LINE_TERMINATORS: [char; 2] = ['\r', '\n'];

/// The syntax of a delimited file.
#[derive(Clone, Copy, Debug)]
pub struct Dialect {
    pub separator: char,
    /// The whole separator, if an archive declares one with several characters.
    pub long_separator: Option<Delimiter>,
    /// The character that encloses cells, if any does.
    pub quote: Option<char>,
    /// Whether one space after a separator belongs to the separator.
    pub has_separator_space: bool,
}

impl Dialect {
    pub fn remove_quote(mut self) -> Self {
        self.quote = None;
        self
    }

    fn find_separator(&self, text: &str) -> Option<usize> {
        match &self.long_separator {
            Some(separator) => text.find(separator.as_str()),
            None => text.find(self.separator),
        }
    }

    fn strip_separator<'a>(&self, text: &'a str) -> Option<&'a str> {
        match &self.long_separator {
            Some(separator) => text.strip_prefix(separator.as_str()),
            None => text.strip_prefix(self.separator),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "line {line_number}, column {column_number}: the cell starts with a quote but does not end with one. \
     Close it and double the quotes inside it, or pass --quotes literal"
)]
pub struct UnbalancedQuote {
    pub line_number: u64,
    column_number: usize,
}

/// Reads the next row that is not blank.
pub fn read_row(lines: &mut LineReader, dialect: Dialect) -> anyhow::Result<Option<Row>> {
    let mut blank_line_count = 0;
    while let Some(mut row) = read_any_row(lines, dialect)? {
        if !row.text.trim_start().is_empty() {
            row.blank_line_count = blank_line_count;
            return Ok(Some(row));
        }
        blank_line_count += 1;
    }
    Ok(None)
}

pub fn read_any_row(lines: &mut LineReader, dialect: Dialect) -> anyhow::Result<Option<Row>> {
    let terminator = lines.get_custom_terminator();
    let Some((line_number, mut remainder)) = lines.read_line()? else {
        return Ok(None);
    };
    let measure_content = |text: &str| {
        let content = terminator.and_then(|terminator| text.strip_suffix(terminator.as_str()));
        content
            .unwrap_or(text)
            .trim_end_matches(LINE_TERMINATORS)
            .len()
    };
    let mut row_bytes = remainder.len();
    let mut row = Row::with_capacity(line_number, row_bytes);
    loop {
        let error = UnbalancedQuote {
            line_number,
            column_number: row.get_cell_count() + 1,
        };
        if let Some(quote) = dialect.quote
            && let Some(mut content) = remainder.strip_prefix(quote)
        {
            remainder = loop {
                if let Some(suffix) = append_quoted_text(&mut row.text, content, quote) {
                    break suffix.trim_start_matches(' ');
                }
                match lines.read_line()? {
                    Some((_, line)) if row_bytes + line.len() <= MAX_ROW_BYTES => content = line,
                    _ => return Err(error.into()),
                }
                row_bytes += content.len();
            };
            row.end_cell(true);
        } else {
            let end = dialect.find_separator(remainder);
            let end = match terminator {
                None => end.unwrap_or_else(|| measure_content(remainder)),
                // It can contain the separator.
                Some(_) => end.unwrap_or(usize::MAX).min(measure_content(remainder)),
            };
            row.text.push_str(&remainder[..end]);
            row.end_cell(false);
            remainder = &remainder[end..];
        }
        remainder = match dialect.strip_separator(remainder) {
            _ if terminator.is_some() && measure_content(remainder) == 0 => return Ok(Some(row)),
            Some(next) if dialect.has_separator_space => next.strip_prefix(' ').unwrap_or(next),
            Some(next) => next,
            None if measure_content(remainder) == 0 => {
                row.lacks_terminator = remainder.is_empty();
                return Ok(Some(row));
            }
            None => return Err(error.into()),
        };
    }
}

/// Whether a quoted cell holds the separators of a whole row, as after two unrelated quotes.
pub fn spans_rows(quoted_text: &str, separator: char, column_count: usize) -> bool {
    quoted_text.contains(LINE_TERMINATORS)
        && quoted_text.matches(separator).count() + 1 >= column_count.max(2)
}

/// Asks if a quoted cell of `row` also reads as the end of one row and the start of another, as between
/// a quote that starts a cell and an inch mark. A note with line breaks rarely has those separators.
pub fn check_merged_rows(row: &Row, dialect: Dialect, column_count: usize) -> Result<(), Question> {
    let count_cells = |line: &str| match &dialect.long_separator {
        Some(separator) => line.split(separator.as_str()).count(),
        None => line.split(dialect.separator).count(),
    };
    let is_merged = |(index, (text, is_quoted)): &(usize, (&str, bool))| {
        // Only a program that encloses cells doubles a quote.
        if !is_quoted || !text.contains(LINE_TERMINATORS) || text.contains('"') {
            return false;
        }
        let mut cell_counts = Vec::from_iter(text.split(LINE_TERMINATORS).map(count_cells));
        cell_counts[0] += index;
        *cell_counts.last_mut().expect("a split has a part") += row.get_cell_count() - index - 1;
        cell_counts
            .iter()
            .filter(|&&count| count == column_count)
            .count()
            > 1
    };
    match row.iter_cells().enumerate().find(is_merged) {
        Some((index, _)) if column_count > 1 => Err(Question::for_quotes(format!(
            "the quotes in column {} enclose several lines, which could also be rows of their own",
            index + 1
        ))),
        _ => Ok(()),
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
