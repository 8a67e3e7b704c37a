//! Infers the separator and the quoting of a delimited file.

use std::cmp::Reverse;

use anyhow::{Context, bail};
use clap::ValueEnum;

use super::InputFile;
use super::delimited::{Dialect, UnbalancedQuote, read_row, spans_rows};
use super::layout::{Layout, SAMPLE_ROW_COUNT};
use super::row::Row;
use crate::import::{ImportOptions, Question, QuestionKind, Quotes, Separator};

/// The first rows of a file in one dialect.
struct Sample {
    dialect: Dialect,
    layout: Layout,
    /// The error that ended the sample.
    quote_error: Option<UnbalancedQuote>,
}

pub fn infer_dialect(
    input: &InputFile,
    options: &ImportOptions,
) -> anyhow::Result<(Dialect, Layout)> {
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
    let Sample {
        mut dialect,
        layout,
        ..
    } = choose_separator(input, options, first_line, &separators)?;
    let header = layout.header;
    let mut later_names = header.iter_cells().take(header.get_width()).skip(1);
    dialect.has_separator_space = header.get_width() > 1
        && later_names.all(|(text, is_quoted)| !is_quoted && text.starts_with(' '));
    if dialect.separator == '\t' && options.quotes.is_none() {
        dialect.quote = has_enclosing_quotes(input, dialect, &header)?.then_some('"');
    }
    let sample = read_sample(input, options, first_line, dialect)?;
    match sample.quote_error.filter(|error| {
        options
            .last_line
            .is_none_or(|last_line| error.line_number <= last_line)
    }) {
        Some(error) => Err(error.into()),
        None => Ok((dialect, sample.layout)),
    }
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
) -> anyhow::Result<Sample> {
    let mut samples = Vec::new();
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
        match read_sample(input, options, first_line, dialect) {
            Ok(sample) => samples.push(sample),
            Err(error) if error.is::<UnbalancedQuote>() => last_error = Some(error),
            Err(error) => return Err(error),
        }
    }
    if samples
        .iter()
        .all(|sample| sample.layout.count_split_rows() == 0)
    {
        return last_error.map_or_else(|| samples.pop().context("no separator applies"), Err);
    }
    let get_rank = |Sample {
                        dialect, layout, ..
                    }: &Sample| {
        (
            layout.count_split_rows(),
            dialect.separator == '\t',
            layout.header.get_width(),
        )
    };
    samples.sort_by_key(|sample| Reverse(get_rank(sample)));
    if let [first, second, ..] = &samples[..]
        && get_rank(first) == get_rank(second)
    {
        let [first_separator, second_separator] =
            [first, second].map(|sample| sample.dialect.separator);
        let message = format!(
            "line {}: the separator could be {first_separator:?} or {second_separator:?}",
            first.layout.header.line_number
        );
        let mut question = Question::new(QuestionKind::Layout, message);
        for separator in Separator::value_variants() {
            if let Some(value) = separator.to_possible_value()
                && [first_separator, second_separator].contains(&char::from(*separator as u8))
            {
                question = question.with_choice(
                    &format!("Split at each {}", value.get_name()),
                    "separator",
                    value.get_name(),
                );
            }
        }
        bail!(question);
    }
    Ok(samples.swap_remove(0))
}

fn read_sample(
    input: &InputFile,
    options: &ImportOptions,
    first_line: u64,
    dialect: Dialect,
) -> anyhow::Result<Sample> {
    let mut lines = input.read_lines_from(first_line)?;
    let mut rows = Vec::new();
    let mut quote_error = None;
    while rows.len() < SAMPLE_ROW_COUNT && quote_error.is_none() {
        match read_row(&mut lines, dialect) {
            Ok(Some(row))
                if options
                    .last_line
                    .is_none_or(|last_line| row.line_number <= last_line) =>
            {
                rows.push(row)
            }
            Ok(_) => break,
            Err(error) if rows.is_empty() => return Err(error),
            Err(error) => quote_error = Some(error.downcast()?),
        }
    }
    Ok(Sample {
        dialect,
        layout: Layout::from_rows(rows, options)?,
        quote_error,
    })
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
        for (text, is_quoted) in row.iter_cells() {
            if is_quoted && spans_rows(text, dialect.separator, header.get_width())
                || !is_quoted && text.contains('"')
            {
                literal_line.get_or_insert(row.line_number);
            } else if is_quoted && text.contains(['"', '\t', '\r', '\n']) {
                escaped_line.get_or_insert(row.line_number);
            } else if is_quoted && !text.trim().is_empty() && !text.contains([',', ';']) {
                has_unneeded_quotes = true;
            }
        }
    }
    match (escaped_line, literal_line) {
        (Some(escaped_line), Some(literal_line)) => {
            let message = format!(
                "quotes enclose a cell on line {escaped_line}, but are plain text on line {literal_line}"
            );
            bail!(
                Question::new(QuestionKind::Layout, message)
                    .with_choice("Quotes enclose cells", "quotes", "enclosing")
                    .with_choice("Quotes are part of the text", "quotes", "literal")
            )
        }
        (None, None) => Ok(!has_unneeded_quotes),
        _ => Ok(escaped_line.is_some()),
    }
}
