//! Reads CSV and TSV files.

use anyhow::{Context, bail};

use super::columns::check_column_names;
use super::delimited::{Row, read_row};
use super::layout::{Layout, infer_layout, is_numeric, spans_rows};
use super::rows::RowCollector;
use super::validation::InputFile;

/// R and pandas write row labels in a first column without a name.
const ROW_LABEL_COLUMN: &str = "column_1";
const TOTAL_LABELS: [&str; 7] = [
    "total",
    "totals",
    "grand total",
    "subtotal",
    "sum",
    "totaal",
    "summe",
];
const MISSING_VALUE_LABELS: [&str; 6] = ["", "-", "?", "na", "n/a", "null"];

pub(super) fn read_table(input: &InputFile, collector: &mut RowCollector) -> anyhow::Result<()> {
    let options = collector.options;
    let layout = infer_layout(input, options)?;
    let header = &layout.header;
    check_column_names(&Vec::from_iter(header.iter_values()))
        .with_context(|| format!("line {}", header.line_number))?;
    collector.summary.header_line = Some(header.line_number);
    let names: Vec<_> = header.cells.iter().map(|cell| cell.text.trim()).collect();
    let mut lines = input.read_lines_from(header.line_number)?;
    read_row(&mut lines, layout.dialect)?;
    while let Some(row) = read_row(&mut lines, layout.dialect)? {
        let line_number = row.line_number;
        if options.skip_lines.contains(&line_number) {
            continue;
        }
        collector.check_row(line_number, |collector| {
            if !options.keep_lines.contains(&line_number)
                && let Some(description) = describe_non_data_row(&layout, &row)
            {
                bail!("the row looks like {description}. Pass --skip-lines {line_number} or --keep-lines {line_number}");
            }
            collector.add_table_row(line_number, name_cells(&names, &row)?)
        })?;
    }
    Ok(())
}

/// Pairs each column name with its text. A short row gets empty cells.
fn name_cells<'a>(names: &[&'a str], row: &'a Row) -> anyhow::Result<Vec<(&'a str, &'a str)>> {
    let mut cells = Vec::with_capacity(names.len());
    for column_index in 0..names.len().max(row.cells.len()) {
        let text = row.get_text(column_index);
        match names.get(column_index) {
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

fn describe_non_data_row(layout: &Layout, row: &Row) -> Option<&'static str> {
    let first_value = row.iter_values().next()?;
    let boundaries = [layout.dialect.separator, '\r', '\n'];
    if is_label(first_value.trim_end_matches(':'), &TOTAL_LABELS) {
        Some("a total")
    } else if first_value.starts_with("```") {
        Some("the end of a Markdown code block")
    } else if row.iter_values().eq(layout.header.iter_values()) {
        Some("a repeated header")
    } else if layout.header.get_width() > 1
        && row
            .iter_values()
            .all(|value| is_label(value, &MISSING_VALUE_LABELS))
    {
        Some("a placeholder without values")
    } else if is_second_header(layout, row) {
        Some("units, or the real header (see --header-line)")
    } else if row.cells.iter().any(|cell| {
        cell.text.starts_with(boundaries)
            && cell.text.ends_with(boundaries)
            && spans_rows(cell, layout.dialect, layout.header.get_width())
    }) {
        Some("two rows with ditto marks (see --quotes literal)")
    } else {
        None
    }
}

/// Whether `row` follows the header, has no number, and has text in a column of numbers.
fn is_second_header(layout: &Layout, row: &Row) -> bool {
    let Some((first_row, later_rows)) = layout.sample.split_first() else {
        return false;
    };
    let is_numeric_column = |column_index| {
        let texts = later_rows.iter().map(|row| row.get_text(column_index));
        let mut values = texts
            .filter(|text| !is_label(text, &MISSING_VALUE_LABELS))
            .peekable();
        values.peek().is_some() && values.all(is_numeric)
    };
    row.line_number == first_row.line_number
        && !row.iter_values().any(is_numeric)
        && (0..row.cells.len()).any(|index| {
            !is_label(row.get_text(index), &MISSING_VALUE_LABELS) && is_numeric_column(index)
        })
}

fn is_label(text: &str, labels: &[&str]) -> bool {
    labels
        .iter()
        .any(|label| label.eq_ignore_ascii_case(text.trim()))
}
