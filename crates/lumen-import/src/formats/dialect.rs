//! Infers the separator and the quoting of a delimited file.

mod quoting;

use anyhow::{Context, bail};
use itertools::Itertools;

use super::InputFile;
use super::delimited::{Dialect, SEPARATORS, UnbalancedQuote, read_row};
use super::layout::{Layout, SAMPLE_ROW_COUNT, count_column_names};
use super::row::Row;
use crate::{ImportOptions, QuestionKind, Quotes};
use quoting::has_enclosing_quotes;

/// The first rows of a file in one dialect.
struct DialectSample {
    dialect: Dialect,
    layout: Layout,
    /// The error that ended the sample.
    quote_error: Option<UnbalancedQuote>,
}

impl DialectSample {
    fn splits_row(&self, row: &Row) -> bool {
        row.iter_cells()
            .any(|(text, is_quoted)| !is_quoted && text.contains(self.dialect.separator))
    }

    /// Whether the header is the only row without digits.
    fn has_distinct_header(&self) -> bool {
        let Layout { header, sample, .. } = &self.layout;
        let has_digits = |row: &Row| row.text.contains(char::is_numeric);
        !has_digits(header) && !sample.is_empty() && sample.iter().all(has_digits)
    }

    /// Whether a space follows each comma of the header, as in `weight, g`, and each later comma is in
    /// a number. A separator has the same spacing in all rows.
    fn has_units_and_decimal_commas(&self) -> bool {
        let Layout { header, sample, .. } = &self.layout;
        let has_only_decimal_commas = |row: &Row| {
            row.iter_values()
                .all(|text| !text.contains(',') || text.replace(',', ".").parse::<f64>().is_ok())
        };
        header.get_width() > 1
            && self.has_distinct_header()
            && header.text.contains(", ")
            && header.text.matches(',').count() == header.text.matches(", ").count()
            && sample.iter().all(|row| {
                row.get_cell_count() == header.get_cell_count() && has_only_decimal_commas(row)
            })
    }

    /// Whether this reading explains the separator of `other` as text in its titles and cells, and
    /// `other` cannot do the reverse. The number of split rows is no evidence: decimal commas are in all.
    fn excludes_reading(&self, other: &Self) -> bool {
        let (header, other_header) = (&self.layout.header, &other.layout.header);
        let (rows, other_rows) = (&self.layout.sample, &other.layout.sample);
        let cell_count = header.get_cell_count();
        let is_wider = cell_count > other_header.get_cell_count();
        if self.dialect.separator == '\t' && self.splits_row(other_header)
            || !rows.iter().chain([header]).any(|row| other.splits_row(row))
            || header.get_width() > 1 && other_header.get_width() == 1
            || other.dialect.separator == ',' && self.has_units_and_decimal_commas()
        {
            return true;
        } else if other.splits_row(header) {
            return header.line_number <= other_header.line_number
                && is_wider
                && rows.iter().all(|row| row.get_cell_count() == cell_count)
                && other_rows.iter().any(|row| row.get_cell_count() == 1);
        }
        let [name_count, other_name_count] = [header, other_header].map(count_column_names);
        // A title can have a usual word too.
        let tolerated_count = usize::from(other_header.line_number < header.line_number);
        let is_other_header_plausible =
            other_name_count > name_count.max(tolerated_count) || other.has_distinct_header();
        header.line_number == other_header.line_number && self.splits_row(other_header)
            || name_count > other_name_count.max(1)
            || !is_other_header_plausible
                && (self.splits_row(other_header) || is_wider && self.has_distinct_header())
    }
}

pub fn infer_dialect(
    input: &InputFile,
    options: &ImportOptions,
) -> anyhow::Result<(Dialect, Layout)> {
    let declared_separator = read_separator_declaration(input)?;
    let default_line = 1 + u64::from(declared_separator.is_some());
    let first_line = options.header_line.unwrap_or(default_line);
    let read_sample = |dialect| read_sample(input, options, first_line, dialect);
    let given_separator = options.separator.map(|value| char::from(value as u8));
    let separators = match given_separator.or(declared_separator) {
        Some(separator) => vec![separator],
        None => SEPARATORS.into(),
    };
    let mut samples = Vec::new();
    for separator in separators {
        let is_quoted = options.quotes == Some(Quotes::Enclosing)
            || options.quotes.is_none() && separator != '\t';
        let dialect = Dialect {
            separator,
            long_separator: None,
            quote: is_quoted.then_some('"'),
            has_separator_space: false,
        };
        // An unbalanced quote is an error to report, and no evidence for another separator.
        let sample = match read_sample(dialect) {
            Ok(sample) if sample.quote_error.is_none() => sample,
            Err(error) if !error.is::<UnbalancedQuote>() => return Err(error),
            _ => read_sample(dialect.remove_quote())?,
        };
        samples.push(DialectSample { dialect, ..sample });
    }
    let sample = choose_sample(samples)?;
    let (mut dialect, header) = (sample.dialect, sample.layout.header);
    let mut later_names = header.iter_cells().take(header.get_width()).skip(1);
    dialect.has_separator_space = header.get_width() > 1
        && later_names.all(|(text, is_quoted)| !is_quoted && text.starts_with(' '));
    if dialect.separator == '\t' && options.quotes.is_none() {
        dialect.quote = has_enclosing_quotes(input, dialect, &header)?.then_some('"');
    }
    let sample = read_sample(dialect)?;
    match sample.quote_error {
        Some(error) if !options.is_past_end(error.line_number) => Err(error.into()),
        _ => Ok((dialect, sample.layout)),
    }
}

/// Reads the first line of the form `sep=;`, with which a file tells Excel its separator.
fn read_separator_declaration(input: &InputFile) -> anyhow::Result<Option<char>> {
    let mut lines = input.read_lines_from(1)?;
    let line = lines.read_line()?.unwrap_or_default().1;
    let separator = line.trim_matches(['\r', '\n', '"']).strip_prefix("sep=");
    Ok(separator.and_then(|text| text.parse().ok()))
}

/// Chooses the separator whose reading excludes that of each other one that splits many rows, or asks.
fn choose_sample(mut samples: Vec<DialectSample>) -> anyhow::Result<DialectSample> {
    let split_counts = (samples.iter()).map(|sample| sample.layout.count_split_rows());
    let max_split_count = split_counts.max().unwrap_or(0);
    if max_split_count == 0 {
        return samples.pop().context("no separator applies");
    }
    samples.retain(|DialectSample { layout, .. }| {
        let row_count = layout.titles.len() + 1 + layout.sample.len();
        2 * layout.count_split_rows() >= max_split_count.min(row_count)
    });
    let excludes_others = |&index: &usize| {
        let mut others = samples.iter().enumerate().filter(|other| other.0 != index);
        others.all(|(_, other)| {
            samples[index].excludes_reading(other) && !other.excludes_reading(&samples[index])
        })
    };
    if let Some(index) = (0..samples.len()).find(excludes_others) {
        return Ok(samples.swap_remove(index));
    }
    let candidates = Vec::from_iter(samples.iter().map(|sample| sample.dialect.separator));
    let line = samples[0].layout.header.line_number;
    let list = candidates.iter().format(" or ");
    let mut question =
        QuestionKind::Layout.ask(format!("line {line}: the separator could be {list:?}"));
    for (separator, name) in SEPARATORS.iter().zip(["tab", "semicolon", "pipe", "comma"]) {
        if candidates.contains(separator) {
            question = question.with_choice(&format!("Split at each {name}"), "separator", name);
        }
    }
    bail!(question)
}

fn read_sample(
    input: &InputFile,
    options: &ImportOptions,
    first_line: u64,
    dialect: Dialect,
) -> anyhow::Result<DialectSample> {
    let mut lines = input.read_lines_from(first_line)?;
    let mut rows = Vec::new();
    let mut quote_error = None;
    while rows.len() < SAMPLE_ROW_COUNT && quote_error.is_none() {
        match read_row(&mut lines, dialect) {
            Ok(Some(row)) if !options.is_past_end(row.line_number) => rows.push(row),
            Ok(_) => break,
            Err(error) if rows.is_empty() => return Err(error),
            Err(error) => quote_error = Some(error.downcast()?),
        }
    }
    Ok(DialectSample {
        dialect,
        layout: Layout::from_rows(rows, options)?,
        quote_error,
    })
}
