//! Infers whether quotes enclose the cells of a tab-separated file.

use anyhow::bail;

use crate::Question;
use crate::formats::InputFile;
use crate::formats::delimited::{Dialect, UnbalancedQuote, read_row, spans_rows};
use crate::formats::row::Row;
use crate::vocabulary::is_missing_value;

/// Spreadsheets quote a cell with the list separator of their locale, even between tabs.
const LIST_SEPARATORS: [char; 2] = [',', ';'];

/// How many cells of one kind have quotes around them, and how many have none.
#[derive(Clone, Copy, Default)]
struct QuoteUsage {
    quoted_count: usize,
    unquoted_count: usize,
}

impl QuoteUsage {
    fn add_cell(&mut self, is_quoted: bool) {
        self.quoted_count += usize::from(is_quoted);
        self.unquoted_count += usize::from(!is_quoted);
    }

    fn is_always_quoted(&self) -> bool {
        self.quoted_count > 1 && self.unquoted_count == 0
    }
}

/// Spreadsheets quote cells of tab-separated files, but GBIF and most databases never do. One cell
/// cannot tell them apart, so this reads the whole file, and asks if both readings fit or neither does.
pub fn has_enclosing_quotes(
    input: &InputFile,
    mut dialect: Dialect,
    header: &Row,
) -> anyhow::Result<bool> {
    if header.iter_values().all(|name| name.starts_with('"')) {
        return Ok(true);
    }
    dialect.quote = Some('"');
    let mut lines = input.read_lines_from(header.line_number)?;
    let (mut quoted_line, mut escaped_line, mut literal_line) = (None, None, None);
    let mut columns = vec![QuoteUsage::default(); header.get_cell_count()];
    let mut lists = [QuoteUsage::default(); LIST_SEPARATORS.len()];
    let mut ambiguous_line = None;
    let mut is_balanced = true;
    loop {
        let row = match read_row(&mut lines, dialect) {
            Ok(Some(row)) => row,
            Ok(None) => break,
            Err(error) => {
                literal_line.get_or_insert(error.downcast::<UnbalancedQuote>()?.line_number);
                is_balanced = false;
                continue;
            }
        };
        for (index, (text, is_quoted)) in row.iter_cells().enumerate() {
            if !is_quoted && text.contains('"') {
                literal_line.get_or_insert(row.line_number);
            } else if is_quoted && text.contains(['"', '\t', '\r', '\n']) {
                let boundaries = ['\t', '\r', '\n'];
                let evidence_line = if !spans_rows(text, '\t', header.get_width())
                    && (!text.contains('\t') || row.get_cell_count() >= header.get_width())
                {
                    &mut escaped_line
                } else if text.starts_with(boundaries)
                    && text.ends_with(boundaries)
                    && text.contains('\n')
                {
                    // Ditto marks in two rows.
                    &mut literal_line
                } else {
                    &mut ambiguous_line
                };
                // After an unbalanced quote, the pairs of quotes are arbitrary.
                if is_balanced {
                    evidence_line.get_or_insert(row.line_number);
                }
            } else if is_quoted && !text.trim().is_empty()
                || !is_missing_value(text) && row.line_number > header.line_number
            {
                quoted_line = quoted_line.or(is_quoted.then_some(row.line_number));
                let usages = lists.iter_mut().zip(LIST_SEPARATORS);
                usages
                    .filter_map(|(usage, separator)| text.contains(separator).then_some(usage))
                    .chain(columns.get_mut(index))
                    .for_each(|usage| usage.add_cell(is_quoted));
            }
        }
    }
    let are_lists_quoted = lists.iter().any(QuoteUsage::is_always_quoted);
    let is_systematic = are_lists_quoted || columns.iter().any(QuoteUsage::is_always_quoted);
    let describe_conflict = |enclosing_line: u64, literal_line: u64| {
        format!(
            "quotes enclose a cell on line {enclosing_line}, but are plain text on line {literal_line}"
        )
    };
    let describe_ambiguity = |line: u64| {
        format!("the quotes on line {line} could enclose a cell or be part of the text")
    };
    let message = match (escaped_line, literal_line, ambiguous_line.or(quoted_line)) {
        (None, None, Some(line)) if ambiguous_line.is_some() => describe_ambiguity(line),
        (Some(line), Some(literal_line), _) => describe_conflict(line, literal_line),
        (None, Some(literal_line), Some(line)) if is_systematic => {
            describe_conflict(line, literal_line)
        }
        (Some(_), None, _) | (None, None, None) => return Ok(true),
        (None, None, Some(_)) if are_lists_quoted => return Ok(true),
        (None, None, Some(line)) => describe_ambiguity(line),
        (None, Some(_), _) => return Ok(false),
    };
    bail!(Question::for_quotes(message))
}
