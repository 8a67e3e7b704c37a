//! The CSV form of records. Its header needs all records, so they are first stored as a stream.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};

use bytes::Bytes;
use indexmap::IndexSet;
use lumen_core::Record;
use lumen_query::Members;
use rayon::prelude::*;

use super::encoding::encode_opaque_payload;
use crate::record_file::read_entry;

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
/// The approximate size of the rows that one thread encodes at a time.
const JOB_BYTES: usize = 256 << 10;
const JOBS_PER_BATCH: usize = 16;
/// Two quotes and a separator.
const EMPTY_CELL_BYTES: usize = 3;

/// The names of payload fields, in the order of their first occurrence.
#[derive(Default)]
pub(super) struct CsvColumns(IndexSet<String>);

impl CsvColumns {
    /// Collects the columns of the record stream `records`.
    pub fn from_file(records: &File) -> anyhow::Result<Self> {
        let (mut columns, mut reader) = (Self::default(), read_from_start(records)?);
        while let Some(entry) = read_entry(&mut reader)? {
            columns.add_records(&[Record::decode(entry)?]);
        }
        Ok(columns)
    }

    pub fn add_records(&mut self, records: &[Record]) {
        let Self(columns) = self;
        for members in records
            .iter()
            .filter_map(|record| Members::from_payload(record.payload()))
        {
            for (index, (name, _)) in members.0.into_iter().enumerate() {
                if find_column(columns, &name, index).is_none()
                    && columns.len() < MAX_PAYLOAD_COLUMN_COUNT
                    && name.len() <= MAX_COLUMN_NAME_BYTES
                {
                    columns.insert(name.into());
                }
            }
        }
    }

    /// Writes the table of the record stream `records`, all of which were added. This thread reads
    /// and writes while others encode.
    pub fn write_table(&self, records: &File, output: &mut impl Write) -> anyhow::Result<()> {
        let encode_job = |entries: Vec<Bytes>| {
            let records: Vec<_> = entries
                .into_iter()
                .map(Record::decode)
                .collect::<Result<_, _>>()?;
            encode_rows(records.iter().map(|record| build_row(record, &self.0)))
        };
        let mut reader = read_from_start(records)?;
        let mut contents = vec![encode_rows([build_header(&self.0)])];
        let mut jobs = self.read_jobs(&mut reader)?;
        while !contents.is_empty() {
            let finished_contents = std::mem::take(&mut contents);
            jobs = rayon::in_place_scope(|scope| {
                scope.spawn(|_| contents = jobs.into_par_iter().map(encode_job).collect());
                for content in finished_contents {
                    output.write_all(&content?)?;
                }
                self.read_jobs(&mut reader)
            })?;
        }
        Ok(())
    }

    fn read_jobs(&self, reader: &mut impl BufRead) -> anyhow::Result<Vec<Vec<Bytes>>> {
        let (mut jobs, mut job, mut job_bytes) = (Vec::new(), Vec::new(), 0);
        while jobs.len() < JOBS_PER_BATCH
            && let Some(entry) = read_entry(reader)?
        {
            job_bytes += entry.len() + EMPTY_CELL_BYTES * self.0.len();
            job.push(entry);
            if job_bytes >= JOB_BYTES {
                jobs.push(std::mem::take(&mut job));
                job_bytes = 0;
            }
        }
        jobs.extend((!job.is_empty()).then_some(job));
        Ok(jobs)
    }
}

fn read_from_start(mut file: &File) -> std::io::Result<impl BufRead> {
    file.rewind()?;
    Ok(BufReader::with_capacity(JOB_BYTES, file))
}

/// Most payloads have their fields in the same order, so `likely_index` saves hashing the name.
fn find_column(columns: &IndexSet<String>, name: &str, likely_index: usize) -> Option<usize> {
    match columns.get_index(likely_index) {
        Some(column) if column == name => Some(likely_index),
        _ => columns.get_index_of(name),
    }
}

fn encode_rows<'a>(rows: impl IntoIterator<Item = Vec<Cow<'a, str>>>) -> anyhow::Result<Vec<u8>> {
    // Quotes keep a cell whole in a spreadsheet that also splits at semicolons or tabs.
    let mut writer = csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::Always)
        .from_writer(Vec::with_capacity(JOB_BYTES));
    for cells in rows {
        writer.write_record(cells.iter().map(|cell| cell.as_bytes()))?;
    }
    Ok(writer.into_inner()?)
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
    for (index, (name, text)) in Members::from_payload(record.payload())?
        .iter_cells()
        .enumerate()
    {
        if cells[find_column(columns, name, index)?]
            .replace(text)
            .is_some()
        {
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
