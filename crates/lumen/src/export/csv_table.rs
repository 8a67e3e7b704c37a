//! Writes a table as CSV.

use std::borrow::Cow;
use std::io::{BufRead, Write};

use bytes::Bytes;

use super::encoding::format_timestamp;
use super::table::{ExportTable, JOB_BYTES};

const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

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

/// Prefixes an apostrophe to text that a spreadsheet would evaluate. Signed numbers and a sign
/// alone are not formulas, and stay unchanged.
fn escape_formula(text: Cow<'_, str>) -> Cow<'_, str> {
    let visible_text = text
        .trim_start_matches(|character: char| character.is_whitespace() || character.is_control());
    let is_signed_number = || {
        visible_text
            .strip_prefix(['+', '-'])
            .is_some_and(|magnitude| {
                magnitude.is_empty() || lumen_query::parse_finite_number(visible_text).is_some()
            })
    };
    if visible_text.starts_with(FORMULA_PREFIXES) && !is_signed_number() {
        format!("'{text}").into()
    } else {
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_formulas_are_escaped() {
        for formula in [
            "=1+1", "+A1", "-2+3", "@SUM(A1)", "\t=1", " \r\n=1", "\0=1", "-inf", "--1", "＝1",
        ] {
            assert_eq!(escape_formula(formula.into()), format!("'{formula}"));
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
            "",
        ] {
            assert_eq!(escape_formula(text.into()), text);
        }
    }
}
