//! The JSON Lines and CSV forms of records.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufReader, Seek, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use indexmap::IndexSet;
use lumen_core::{PublicKey, Record, RecordId};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::payload::Members;
use crate::record_file::read_entry;

/// The first members of each JSON line.
pub(crate) const JSON_METADATA_NAMES: [&str; 3] = ["id", "author", "timestamp_us"];
/// The first columns of a CSV export.
pub(crate) const CSV_METADATA_COLUMNS: [&str; 5] = [
    "record_id",
    "record_author",
    "record_timestamp",
    "record_payload_text",
    "record_payload_base64",
];
/// With the metadata, the most columns that spreadsheets open.
const MAX_PAYLOAD_COLUMN_COUNT: usize = 16_384 - CSV_METADATA_COLUMNS.len();
const MAX_COLUMN_NAME_BYTES: usize = 1024;
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

#[derive(Serialize)]
struct JsonLine<'a> {
    id: RecordId,
    author: PublicKey,
    timestamp_us: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_text: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
}

pub(super) fn write_json_line(output: &mut Vec<u8>, record: &Record) -> serde_json::Result<()> {
    let (text, payload_base64) = encode_opaque_payload(record);
    let payload = text
        .and_then(|text| serde_json::from_str::<&RawValue>(text).ok())
        .filter(|json| json.get().starts_with('{'));
    let line = JsonLine {
        id: record.id(),
        author: record.author(),
        timestamp_us: record.timestamp().0,
        payload,
        payload_text: text.filter(|_| payload.is_none()),
        payload_base64,
    };
    let start = output.len();
    serde_json::to_writer(&mut *output, &line)?;
    // In valid JSON, a line terminator can only be whitespace between tokens.
    for byte in &mut output[start..] {
        *byte = if matches!(byte, b'\r' | b'\n') {
            b' '
        } else {
            *byte
        };
    }
    output.push(b'\n');
    Ok(())
}

/// The payload as text if it is UTF-8, and otherwise in Base64.
fn encode_opaque_payload(record: &Record) -> (Option<&str>, Option<String>) {
    let text = str::from_utf8(record.payload()).ok();
    (
        text,
        text.is_none()
            .then(|| BASE64_STANDARD.encode(record.payload())),
    )
}

/// Reads the record stream `records` twice: for the columns, and for the rows.
pub(super) fn convert_to_csv(records: &File, output: &mut impl Write) -> anyhow::Result<()> {
    let mut columns = IndexSet::<String>::new();
    visit_records(records, |record| {
        for (name, _) in Members::from_payload(record.payload())
            .into_iter()
            .flat_map(|members| members.0)
        {
            if columns.len() < MAX_PAYLOAD_COLUMN_COUNT
                && name.len() <= MAX_COLUMN_NAME_BYTES
                && !columns.contains(&*name)
            {
                columns.insert(name.into());
            }
        }
        Ok(())
    })?;
    // Quotes keep a cell whole in a spreadsheet that also splits at semicolons or tabs.
    let mut writer = csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::Always)
        .from_writer(output);
    let mut write_row = |cells: Vec<Cow<str>>| {
        writer
            .write_record(cells.iter().map(|cell| cell.as_bytes()))
            .map_err(|error| match error.into_kind() {
                csv::ErrorKind::Io(error) => error,
                kind => io::Error::other(format!("{kind:?}")),
            })
    };
    write_row(build_header(&columns))?;
    visit_records(records, |record| write_row(build_row(record, &columns)))?;
    Ok(writer.flush()?)
}

fn visit_records(
    mut records: &File,
    mut visit: impl FnMut(&Record) -> io::Result<()>,
) -> anyhow::Result<()> {
    records.rewind()?;
    let mut reader = BufReader::new(records);
    while let Some(entry) = read_entry(&mut reader)? {
        visit(&Record::decode(entry)?)?;
    }
    Ok(())
}

/// Appends underscores to a name that is taken, so that no payload can imitate the metadata.
fn build_header(columns: &IndexSet<String>) -> Vec<Cow<'_, str>> {
    let mut header = IndexSet::from(CSV_METADATA_COLUMNS.map(Cow::from));
    for column in columns {
        let mut name = escape_formula(column.into());
        while header.contains(&name) {
            name += "_";
        }
        header.insert(name);
    }
    header.into_iter().collect()
}

fn build_row<'a>(record: &'a Record, columns: &IndexSet<String>) -> Vec<Cow<'a, str>> {
    let cells = arrange_cells(record, columns);
    let (text, base64) = if cells.is_some() {
        (None, None)
    } else {
        encode_opaque_payload(record)
    };
    let timestamp_us = record.timestamp().0;
    let time = jiff::Timestamp::from_microsecond(timestamp_us)
        .map_or_else(|_| timestamp_us.to_string(), |time| time.to_string());
    let metadata = [
        record.id().to_string().into(),
        record.author().to_string().into(),
        time.into(),
        text.unwrap_or_default().into(),
        base64.unwrap_or_default().into(),
    ];
    let cells = cells
        .unwrap_or_else(|| vec![None; columns.len()])
        .into_iter()
        .map(Option::unwrap_or_default);
    metadata
        .into_iter()
        .chain(cells)
        .map(escape_formula)
        .collect()
}

/// `None` unless the payload is an object whose members each have their own column.
fn arrange_cells<'a>(
    record: &'a Record,
    columns: &IndexSet<String>,
) -> Option<Vec<Option<Cow<'a, str>>>> {
    let mut cells = vec![None; columns.len()];
    for (name, text) in Members::from_payload(record.payload())?.iter_cells() {
        if cells[columns.get_index_of(name)?].replace(text).is_some() {
            return None;
        }
    }
    Some(cells)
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
                magnitude.is_empty()
                    || visible_text
                        .replace(',', ".")
                        .parse()
                        .is_ok_and(f64::is_finite)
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
        for text in ["-15,72184", "+3.5", "-1e-3", "-", "+", "a=b", ""] {
            assert_eq!(escape_formula(text.into()), text);
        }
    }
}
