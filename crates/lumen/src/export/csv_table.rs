//! Writes a table as CSV.

use std::borrow::Cow;
use std::io::{BufRead, Write};

use bytes::Bytes;

use super::encoding::format_timestamp;
use super::table::{ExportTable, JOB_BYTES};

const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
const CELL_BOUNDARIES: [char; 4] = [';', '\t', '\r', '\n'];

pub(super) fn write_table(
    table: &ExportTable,
    records: impl BufRead,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let mut header = create_writer();
    let columns = table.build_header(escape_formula).columns;
    header.write_record(columns.iter().map(|(name, _)| name))?;
    output.write_all(&header.into_inner()?)?;
    let encode_job = |entries| encode_rows(table, entries);
    table.encode_in_parallel(records, encode_job, |content| output.write_all(&content))
}

fn create_writer() -> csv::Writer<Vec<u8>> {
    // Quotes keep a cell whole in a spreadsheet that also splits at semicolons or tabs.
    csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::Always)
        .from_writer(Vec::with_capacity(JOB_BYTES))
}

fn encode_rows(table: &ExportTable, entries: Vec<Bytes>) -> anyhow::Result<Vec<u8>> {
    let mut writer = create_writer();
    for entry in entries {
        table.visit_row(entry, format_timestamp, |row| {
            let row = Vec::from_iter(row.into_iter().map(escape_formula));
            writer.write_record(row.iter().map(|cell| cell.as_bytes()))
        })??;
    }
    Ok(writer.into_inner()?)
}

/// Prefixes an apostrophe to each part of `text` that a spreadsheet could evaluate. One that does not split
/// at commas sees no opening quote, and so starts a cell after each of [`CELL_BOUNDARIES`].
fn escape_formula(text: Cow<'_, str>) -> Cow<'_, str> {
    // GDAL ends a line at a NUL, and then drops the next row.
    let text = match text.contains('\0') {
        true => text.replace('\0', "\u{fffd}").into(),
        false => text,
    };
    let inner_starts = text
        .match_indices(CELL_BOUNDARIES)
        .filter_map(|(index, boundary)| {
            // Where this boundary is the separator, the other one is part of the cell.
            let is_end = |it: char| boundary.starts_with(it) || matches!(it, '\r' | '\n');
            let part = text[index + 1..].split(is_end).next()?;
            // The last part continues with the quotes and the next cell, which a sign alone takes as its operand.
            let is_open_sign = index + 1 + part.len() == text.len()
                && part.trim_end().ends_with(['+', '-'])
                && is_formula(&format!("{part}A"));
            (is_formula(part) || is_open_sign).then_some(index + 1)
        });
    let starts = Vec::from_iter(
        is_formula(&text)
            .then_some(0)
            .into_iter()
            .chain(inner_starts),
    );
    if starts.is_empty() {
        return text;
    }
    let ends = starts.iter().copied().chain([text.len()]);
    let ranges = std::iter::zip([0].iter().chain(&starts), ends);
    Vec::from_iter(ranges.map(|(start, end)| &text[*start..end]))
        .join("'")
        .into()
}

/// Signed numbers and a sign alone are not formulas.
fn is_formula(text: &str) -> bool {
    // At the start of a cell, the two quotes that CSV makes of one are an empty text.
    let is_invisible = |it: char| it.is_whitespace() || it.is_control() || it == '"';
    let text = text.trim_start_matches(is_invisible);
    let is_signed_number = || {
        text.strip_prefix(['+', '-']).is_some_and(|magnitude| {
            magnitude.is_empty() || lumen_query::parse_finite_number(text).is_some()
        })
    };
    text.starts_with(FORMULA_PREFIXES) && !is_signed_number()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_formulas_are_escaped() {
        for formula in [
            "=1+1", "+A1", "-2+3", "@SUM(A1)", "\u{1}=1", "-inf", "--1", "＝1",
        ] {
            assert_eq!(escape_formula(formula.into()), format!("'{formula}"));
        }
        for (text, expected) in [
            ("\t=1", "'\t'=1"),
            (" \r\n=1", "' \r\n'=1"),
            ("on nettles\n=2+2\nsunny", "on nettles\n'=2+2\nsunny"),
            ("a; @b\t\"=1;-5", "a;' @b\t'\"=1;-5"),
            // With the comma as the separator, the whole text is one formula.
            ("-1\n+A1", "'-1\n'+A1"),
            ("x;-;+", "x;-;'+"),
            ("a\0b", "a\u{fffd}b"),
            ("-\nA1", "'-\nA1"),
        ] {
            assert_eq!(escape_formula(text.into()), expected);
        }
        for text in [
            "-15,72184",
            "+3.5",
            "-1,250.5",
            "-5.5 ",
            "-1e-3",
            "-",
            "+",
            "a=b",
            "4.3;-15.7;+2",
            "",
        ] {
            assert_eq!(escape_formula(text.into()), text);
        }
    }
}
