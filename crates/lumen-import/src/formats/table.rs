//! Reads a table with a header: a CSV or TSV file, or a sheet.

use std::collections::BTreeSet;

use anyhow::{Context, bail};
use itertools::Itertools;

use super::InputFile;
use super::annotations::{BodyScanner, TitleScanner};
use super::delimited::{Dialect, check_merged_rows, read_any_row, read_row};
use super::dialect::infer_dialect;
use super::layout::{Layout, SAMPLE_ROW_COUNT};
use super::row::Row;
use super::row_classifier::RowClassifier;
use super::text_kind::check_for_plain_text;
use crate::columns::{check_column_count, check_column_names};
use crate::privacy::{DropList, RowMark};
use crate::row_errors::SuspiciousRow;
use crate::rows::RowCollector;
use crate::{Question, QuestionKind};

/// R and pandas write row labels in a first column without a name.
pub const ROW_LABEL_COLUMN: &str = "column_1";

pub fn read_delimited_table(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let (dialect, layout) = infer_dialect(input, collector.options)?;
    let mut lines = input.read_lines_from(1)?;
    let (mut titles, mut title_count) = (TitleScanner::default(), 0);
    let header_line = layout.header.line_number;
    while lines.get_line_number() + 1 < header_line {
        let line_number = lines.get_line_number() + 1;
        // A title need not have valid quotes. The distance bounds how often the file is reread.
        let is_near = header_line - line_number <= SAMPLE_ROW_COUNT as u64;
        let title = read_any_row(
            &mut lines,
            if is_near {
                dialect
            } else {
                dialect.remove_quote()
            },
        );
        let title = match title {
            Ok(title) if lines.get_line_number() < header_line => title,
            _ => {
                lines = input.read_lines_from(line_number)?;
                read_any_row(&mut lines, dialect.remove_quote())?
            }
        };
        let mut title = title.context("the file has changed")?;
        // Numbers the rows consecutively, although a quoted cell can span lines.
        title_count += 1;
        title.line_number = title_count;
        let texts = title.iter_texts().map(|text| text.trim().trim_matches('"'));
        titles.add_row(title.replace_texts(texts), collector);
    }
    let mut header = layout.header.clone();
    header.line_number = title_count + 1;
    titles.mark_column_groups(&header, collector);
    read_row(&mut lines, dialect)?;
    let rows = std::iter::from_fn(|| read_row(&mut lines, dialect).transpose());
    let totals = BTreeSet::new();
    read_table(&layout, Some(dialect), rows, |_| None, &totals, collector)
}

/// `rows` are all rows below the header. `dialect` is `None` for a sheet. `total_rows` has the indexes
/// of the rows that the file declares as totals.
pub fn read_table(
    layout: &Layout,
    dialect: Option<Dialect>,
    rows: impl Iterator<Item = anyhow::Result<Row>>,
    get_row_mark: impl Fn(u64) -> Option<RowMark>,
    total_rows: &BTreeSet<u32>,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let header = &layout.header;
    if collector.options.header_line.is_none() {
        check_for_plain_text(layout, dialect)?;
    }
    layout.check_header(collector)?;
    let location = (collector.locations).describe_current_line(header.line_number);
    check_column_count(header.get_width()).context(location.clone())?;
    let distinct_names = Vec::from_iter(header.iter_values().unique());
    check_column_names(&distinct_names).context(location)?;
    collector.has_repeated_names = distinct_names.len() < header.count_values();
    collector.selection.match_lines(0, header.line_number);
    let names = Vec::from_iter(header.iter_texts().map(str::trim));
    let mut earlier_names = foldhash::HashSet::default();
    let is_repeated = Vec::from_iter(names.iter().map(|name| !earlier_names.insert(*name)));
    let mut annotations = BodyScanner::new(layout);
    let mut classifier = RowClassifier::new(layout, dialect.map(|dialect| dialect.separator));
    let mut rows = rows.peekable();
    let mut is_at_end = false;
    // What follows the last line need not be valid.
    while let Some(row) = rows.next_if(|row| row.is_ok() || !is_at_end).transpose()? {
        let line_number = row.line_number;
        let next_row = rows.peek().and_then(|result| result.as_ref().ok());
        let is_kept = collector.options.keep_lines.contains(&line_number);
        let suspicion = classifier.describe_suspicious_row(&row, next_row, is_kept);
        let is_total = !is_kept && total_rows.contains(&((line_number - 1) as u32));
        let suspicion = suspicion.or(is_total.then_some("a total"));
        let suspicion = annotations.add_row(&row, next_row, suspicion, collector);
        is_at_end = collector.options.is_past_end(line_number + 1);
        let is_omitted = collector.options.skip_lines.contains(&line_number)
            || collector.options.is_past_end(line_number);
        collector.is_observation = is_omitted.then(|| annotations.is_observation(&row, suspicion));
        let texts = row.iter_texts();
        collector.check_row(line_number, row.blank_line_count, texts, |collector| {
            if let Some(description) = suspicion {
                bail!(SuspiciousRow(description));
            } else if let (Some(dialect), None, false) =
                (dialect, collector.options.quotes, is_kept)
            {
                check_merged_rows(&row, dialect, header.get_cell_count())?;
            }
            collector.row_mark = get_row_mark(line_number);
            collector.add_table_row(line_number, name_cells(&names, &is_repeated, &row)?)
        })?;
    }
    annotations.apply_footer(collector);
    Ok(())
}

/// Asks if `cells`, which no option drops, have a name twice.
pub fn check_repeated_cells(
    cells: &[(&str, &str)],
    drop_columns: &[String],
) -> Result<(), Question> {
    let Some(name) = cells.iter().map(|cell| cell.0).duplicates().next() else {
        return Ok(());
    };
    let message =
        format!("two columns are named {name:?}, and the later one has a value. Rename one");
    let names = [drop_columns, &[DropList::quote_name(name)]].concat();
    let label = "Omit all columns with that name";
    Err(QuestionKind::Layout
        .ask(message)
        .with_choice(label, "drop_columns", names))
}

/// Pairs each column name with its text. A short row gets empty cells. A template can repeat a name for
/// further values, so a blank cell under a repeated name is omitted.
fn name_cells<'a>(
    names: &[&'a str],
    is_repeated: &[bool],
    row: &'a Row,
) -> anyhow::Result<Vec<(&'a str, &'a str)>> {
    let mut cells = Vec::with_capacity(names.len());
    for column_index in 0..names.len().max(row.get_cell_count()) {
        let text = row.get_text(column_index);
        match names.get(column_index) {
            Some(_) if is_repeated.get(column_index) == Some(&true) && text.trim().is_empty() => {}
            Some(&name) if !name.is_empty() => cells.push((name, text)),
            _ if text.trim().is_empty() => {}
            _ if column_index == 0 && !names.contains(&ROW_LABEL_COLUMN) => {
                cells.push((ROW_LABEL_COLUMN, text))
            }
            _ => bail!(
                "column {} has the value {text:?}, but no name in the header. Name the column, or \
                 put quotes around a cell that contains the separator",
                column_index + 1
            ),
        }
    }
    Ok(cells)
}
