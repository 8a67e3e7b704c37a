//! Infers the separator, the header line and the quoting of a delimited file.

use std::cmp::Reverse;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;

use super::delimited::{Cell, Dialect, Row, UnbalancedQuote, read_row};
use super::validation::InputFile;
use super::{ImportOptions, Quotes, Separator};

/// The rows from which the separator and the header are inferred.
const SAMPLE_ROW_COUNT: usize = 100;

pub(super) struct Layout {
    pub dialect: Dialect,
    pub header: Row,
    /// The first rows below the header.
    pub sample: Vec<Row>,
    /// The rows above the header.
    titles: Vec<Row>,
    /// The error that ended the sample.
    quote_error: Option<UnbalancedQuote>,
}

impl Layout {
    /// Counts the sampled rows that the separator splits, the header included.
    fn count_split_rows(&self) -> usize {
        self.sample
            .iter()
            .chain([&self.header])
            .filter(|row| row.cells.len() > 1)
            .count()
    }
}

/// Whether `text` is a number, or a date or time in digits.
pub(super) fn is_numeric(text: &str) -> bool {
    text.contains(|character: char| character.is_ascii_digit())
        && !text.contains(char::is_alphabetic)
}

pub(super) fn infer_layout(input: &InputFile, options: &ImportOptions) -> anyhow::Result<Layout> {
    let declared_separator = read_separator_declaration(input)?;
    let first_line = options
        .header_line
        .unwrap_or(1 + u64::from(declared_separator.is_some()));
    let to_character = |separator: &Separator| char::from(*separator as u8);
    let separators = match options
        .separator
        .as_ref()
        .map(to_character)
        .or(declared_separator)
    {
        Some(separator) => vec![separator],
        None => Separator::value_variants()
            .iter()
            .map(to_character)
            .collect(),
    };
    let mut layout = choose_separator(input, options, first_line, &separators)?;
    let mut dialect = layout.dialect;
    let later_names = &layout.header.cells[1..layout.header.get_width()];
    dialect.has_separator_space = !later_names.is_empty()
        && later_names
            .iter()
            .all(|cell| !cell.is_quoted && cell.text.starts_with(' '));
    if dialect.separator == '\t' && options.quotes.is_none() {
        dialect.quote = has_enclosing_quotes(input, dialect, &layout.header)?.then_some('"');
    }
    layout = sample_layout(input, options, first_line, dialect)?;
    if let Some(error) = layout.quote_error.take() {
        return Err(error.into());
    }
    match options.header_line {
        Some(line_number) => ensure!(
            layout.header.line_number == line_number,
            "--header-line is {line_number}, but that line has no text"
        ),
        None => check_inferred_header(&layout)?,
    }
    Ok(layout)
}

/// Reads the first line of the form `sep=;`, with which a file tells Excel its separator.
fn read_separator_declaration(input: &InputFile) -> anyhow::Result<Option<char>> {
    let mut lines = input.read_lines_from(1)?;
    Ok(lines.read_line()?.and_then(|(_, line)| {
        line.trim_matches(['\r', '\n', '"'])
            .strip_prefix("sep=")?
            .parse()
            .ok()
    }))
}

/// Chooses the separator that splits the most rows.
fn choose_separator(
    input: &InputFile,
    options: &ImportOptions,
    first_line: u64,
    separators: &[char],
) -> anyhow::Result<Layout> {
    let mut layouts = Vec::new();
    let mut last_error = None;
    for &separator in separators {
        let is_quoted = options
            .quotes
            .map_or(separator != '\t', |quotes| quotes == Quotes::Enclosing);
        let dialect = Dialect {
            separator,
            quote: is_quoted.then_some('"'),
            has_separator_space: false,
        };
        match sample_layout(input, options, first_line, dialect) {
            Ok(layout) => layouts.push(layout),
            Err(error) if error.is::<UnbalancedQuote>() => last_error = Some(error),
            Err(error) => return Err(error),
        }
    }
    if layouts.iter().all(|layout| layout.count_split_rows() == 0) {
        return last_error.map_or_else(|| layouts.pop().context("no separator applies"), Err);
    }
    layouts.sort_by_key(|layout| {
        Reverse((
            layout.count_split_rows(),
            layout.dialect.separator == '\t',
            layout.header.get_width(),
        ))
    });
    if let [first, second, ..] = &layouts[..] {
        let get_rank = |layout: &Layout| (layout.count_split_rows(), layout.header.get_width());
        ensure!(
            first.dialect.separator == '\t' || get_rank(first) != get_rank(second),
            "line {}: the separator could be {:?} or {:?}. Pass --separator",
            first.header.line_number,
            first.dialect.separator,
            second.dialect.separator
        );
    }
    Ok(layouts.swap_remove(0))
}

/// Takes as the header the first row that is at least as wide as the median row.
fn sample_layout(
    input: &InputFile,
    options: &ImportOptions,
    first_line: u64,
    dialect: Dialect,
) -> anyhow::Result<Layout> {
    let mut lines = input.read_lines_from(first_line)?;
    let mut rows = Vec::new();
    let mut quote_error = None;
    while rows.len() < SAMPLE_ROW_COUNT && quote_error.is_none() {
        match read_row(&mut lines, dialect) {
            Ok(Some(row)) => rows.push(row),
            Ok(None) => break,
            Err(error) if rows.is_empty() => return Err(error),
            Err(error) => quote_error = Some(error.downcast()?),
        }
    }
    ensure!(
        !rows.is_empty(),
        "the file has no rows from line {first_line} on"
    );
    let mut widths: Vec<_> = rows
        .iter()
        .map(Row::get_width)
        .filter(|&width| width > 1)
        .collect();
    widths.sort_unstable();
    let min_width = match options.header_line {
        Some(_) => 0,
        None => widths.get(widths.len() / 2).copied().unwrap_or(0),
    };
    let is_header =
        |row: &Row| row.get_width() >= min_width && row.iter_values().count() >= min_width.min(2);
    let mut sample = rows.split_off(rows.iter().position(is_header).unwrap_or(0));
    Ok(Layout {
        dialect,
        header: sample.remove(0),
        sample,
        titles: rows,
        quote_error,
    })
}

/// Refuses a header that could be data, and a title that could be the header.
fn check_inferred_header(layout: &Layout) -> anyhow::Result<()> {
    let Layout {
        header,
        titles,
        sample,
        ..
    } = layout;
    let line_number = header.line_number;
    let is_table = layout.count_split_rows() > sample.len().div_ceil(2).max(1);
    let follows_blank_line = titles
        .last()
        .is_some_and(|title| title.line_number + 1 < line_number);
    let is_title = |row: &Row| {
        is_table && (follows_blank_line || 2 * row.iter_values().count() <= header.get_width())
    };
    let other_header = titles.iter().find(|row| !is_title(row));
    // A title is as wide as the header of a single column.
    let other_header = other_header.or(sample
        .first()
        .filter(|row| header.get_width() == 1 && row.line_number > line_number + 1));
    if let Some(row) = other_header {
        bail!(
            "the header could be line {} ({} cells) or line {line_number} ({} cells). Pass --header-line",
            row.line_number,
            row.get_width(),
            header.get_width()
        );
    }
    if let Some(value) = header.iter_values().find(|value| is_numeric(value)) {
        bail!(
            "line {line_number} should name the columns, but has the value {value:?}. Add a header \
             that names every column, or pass --header-line {line_number} if this is the header"
        );
    }
    Ok(())
}

/// Whether a quoted cell holds the separators of a whole row, as after two unrelated quotes.
pub(super) fn spans_rows(cell: &Cell, dialect: Dialect, column_count: usize) -> bool {
    cell.is_quoted
        && cell.text.contains(['\r', '\n'])
        && cell.text.matches(dialect.separator).count() + 1 >= column_count.max(2)
}

/// Spreadsheets quote cells of tab-separated files, but GBIF and most databases never do. One cell
/// cannot tell them apart, so this reads the whole file.
fn has_enclosing_quotes(
    input: &InputFile,
    mut dialect: Dialect,
    header: &Row,
) -> anyhow::Result<bool> {
    if header.iter_values().all(|name| name.starts_with('"')) {
        return Ok(true);
    }
    dialect.quote = Some('"');
    let mut lines = input.read_lines_from(header.line_number)?;
    let (mut escaped_line, mut literal_line) = (None, None);
    let mut has_unneeded_quotes = false;
    loop {
        let row = match read_row(&mut lines, dialect) {
            Ok(Some(row)) => row,
            Ok(None) => break,
            Err(error) => {
                literal_line.get_or_insert(error.downcast::<UnbalancedQuote>()?.line_number);
                break;
            }
        };
        for cell in &row.cells {
            if spans_rows(cell, dialect, header.get_width())
                || !cell.is_quoted && cell.text.contains('"')
            {
                literal_line.get_or_insert(row.line_number);
            } else if cell.is_quoted && cell.text.contains(['"', '\t', '\r', '\n']) {
                escaped_line.get_or_insert(row.line_number);
            } else if cell.is_quoted && !cell.is_blank() && !cell.text.contains([',', ';']) {
                has_unneeded_quotes = true;
            }
        }
    }
    match (escaped_line, literal_line) {
        (Some(escaped_line), Some(literal_line)) => bail!(
            "quotes enclose a cell on line {escaped_line}, but are plain text on line {literal_line}. \
             Pass --quotes enclosing or --quotes literal"
        ),
        (None, None) => Ok(!has_unneeded_quotes),
        _ => Ok(escaped_line.is_some()),
    }
}
