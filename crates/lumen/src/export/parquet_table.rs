//! Writes a table as Parquet.

use std::borrow::Cow;
use std::io::{BufRead, Write};
use std::sync::Arc;

use bytes::Bytes;
use lumen_query::{Cell, ColumnType};
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, Type};
use rayon::prelude::*;

use super::table::{ExportTable, TIMESTAMP_COLUMN_INDEX};
use crate::client::types::DecodedRetraction;

/// A row group has about 32 MiB of records.
const JOBS_PER_ROW_GROUP: usize = 128;
/// The start of the year 1. pandas and pyarrow fail to show a table with an earlier time, so that is null.
const MIN_TIMESTAMP_US: i64 = -62_135_596_800_000_000;
const FIELDS_KEY: &str = "lumen.fields";
const RETRACTIONS_KEY: &str = "lumen.retractions";
const TEXT_COPIES_KEY: &str = "lumen.text_copies";

/// Consecutive cells of one column. Only the values of its type are used.
#[derive(Clone, Default)]
struct ColumnValues {
    /// 0 for a null, and 1 for a value.
    definition_levels: Vec<i16>,
    booleans: Vec<bool>,
    integers: Vec<i64>,
    numbers: Vec<f64>,
    /// Concatenated, so that they share one allocation.
    texts: String,
    text_ranges: Vec<std::ops::Range<usize>>,
}

impl ColumnValues {
    fn push_cell(&mut self, cell: Option<Cell>) {
        self.definition_levels.push(cell.is_some().into());
        match cell {
            None => {}
            Some(Cell::Boolean(value)) => self.booleans.push(value),
            Some(Cell::Integer(value)) => self.integers.push(value),
            Some(Cell::Number(value)) => self.numbers.push(value),
            Some(Cell::Text(text)) => {
                let start = self.texts.len();
                self.texts.push_str(&text);
                self.text_ranges.push(start..self.texts.len());
            }
        }
    }

    fn write_values(self, writer: &mut ColumnWriter) -> parquet::errors::Result<usize> {
        let levels = Some(&self.definition_levels[..]);
        match writer {
            ColumnWriter::BoolColumnWriter(writer) => {
                writer.write_batch(&self.booleans, levels, None)
            }
            ColumnWriter::Int64ColumnWriter(writer) => {
                writer.write_batch(&self.integers, levels, None)
            }
            ColumnWriter::DoubleColumnWriter(writer) => {
                writer.write_batch(&self.numbers, levels, None)
            }
            ColumnWriter::ByteArrayColumnWriter(writer) => {
                let texts = Bytes::from(self.texts);
                let ranges = self.text_ranges.into_iter();
                let values = ranges.map(|range| ByteArray::from(texts.slice(range)));
                writer.write_batch(&Vec::from_iter(values), levels, None)
            }
            _ => unreachable!("`build_field` uses no other physical type"),
        }
    }
}

/// How much work a table is worth.
#[derive(Clone, Copy)]
pub(super) enum Destination<'a> {
    /// The rows of a row group are parsed in parallel, and its columns are then compressed in parallel.
    File,
    /// One thread and no compression, whose setup would take most of a small page's CPU time.
    ApiPage {
        /// Appends a text copy of each column with another inferred type. The file's metadata lists
        /// the indexes of those columns under [`TEXT_COPIES_KEY`].
        copies_text: bool,
        /// The file's metadata has them under [`RETRACTIONS_KEY`], unless there are none.
        retractions: &'a [DecodedRetraction],
    },
}

pub(super) fn write_table(
    table: &ExportTable,
    mut records: impl BufRead,
    output: &mut (impl Write + Send),
    destination: Destination,
) -> anyhow::Result<()> {
    let (compression, min_items_per_thread) = match destination {
        Destination::File => (Compression::ZSTD(Default::default()), 1),
        Destination::ApiPage { .. } => (Compression::UNCOMPRESSED, usize::MAX),
    };
    let mut header = table.build_header(|name: Cow<str>| name);
    let (mut copied_indexes, mut metadata) = (Vec::new(), None);
    if let Destination::ApiPage {
        copies_text: true, ..
    } = destination
    {
        for (index, name) in table.iter_converted_columns() {
            header.append_column(format!("{name}:text"), ColumnType::Text);
            copied_indexes.push(index);
        }
        let value = serde_json::to_string(&copied_indexes)?;
        metadata = Some(vec![
            KeyValue::new(TEXT_COPIES_KEY.into(), value),
            KeyValue::new(FIELDS_KEY.into(), table.describe_fields()),
        ]);
    }
    if let Destination::ApiPage {
        retractions: retractions @ [_, ..],
        ..
    } = destination
    {
        let entry = KeyValue::new(RETRACTIONS_KEY.into(), serde_json::to_string(retractions)?);
        metadata.get_or_insert_default().push(entry);
    }
    let types = Vec::from_iter(header.columns.iter().map(|(_, column_type)| *column_type));
    let fields = (header.columns.iter().enumerate())
        .map(|(index, (name, column_type))| build_field(index, name, *column_type).map(Arc::new));
    let schema = Type::group_type_builder("records")
        .with_fields(fields.collect::<Result<_, _>>()?)
        .build()?;
    let properties = WriterProperties::builder()
        .set_compression(compression)
        .set_key_value_metadata(metadata)
        .build();
    let mut writer = SerializedFileWriter::new(output, Arc::new(schema), Arc::new(properties))?;
    loop {
        let jobs = table.read_jobs(&mut records, JOBS_PER_ROW_GROUP)?;
        if jobs.is_empty() {
            return Ok(writer.close().map(drop)?);
        }
        let parse_job = |entries| parse_rows(table, &types, &copied_indexes, entries);
        let jobs: anyhow::Result<Vec<_>> = jobs
            .into_par_iter()
            .with_min_len(min_items_per_thread)
            .map(parse_job)
            .collect();
        let mut columns = vec![Vec::new(); types.len()];
        for job in jobs? {
            std::iter::zip(&mut columns, job).for_each(|(parts, values)| parts.push(values));
        }
        let (descriptors, properties) = (writer.schema_descr().columns(), writer.properties());
        let chunks: anyhow::Result<Vec<_>> = (columns.into_par_iter().zip(descriptors))
            .with_min_len(min_items_per_thread)
            .map(|(parts, descriptor)| encode_chunk(parts, descriptor, properties))
            .collect();
        let mut row_group = writer.next_row_group()?;
        for (content, metadata) in chunks? {
            row_group.append_column(&content, metadata)?;
        }
        row_group.close()?;
    }
}

fn build_field(index: usize, name: &str, column_type: ColumnType) -> parquet::errors::Result<Type> {
    let (physical_type, logical_type) = match column_type {
        _ if index == TIMESTAMP_COLUMN_INDEX => {
            let timestamp = LogicalType::timestamp(true, TimeUnit::MICROS);
            (PhysicalType::INT64, Some(timestamp))
        }
        ColumnType::Boolean => (PhysicalType::BOOLEAN, None),
        ColumnType::Integer => (PhysicalType::INT64, None),
        ColumnType::Number => (PhysicalType::DOUBLE, None),
        ColumnType::Text => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
    };
    Type::primitive_type_builder(name, physical_type)
        .with_logical_type(logical_type)
        .with_repetition(Repetition::OPTIONAL)
        .build()
}

fn parse_rows(
    table: &ExportTable,
    types: &[ColumnType],
    copied_indexes: &[usize],
    entries: Vec<Bytes>,
) -> anyhow::Result<Vec<ColumnValues>> {
    let mut columns = vec![ColumnValues::default(); types.len()];
    let format_timestamp = |timestamp_us: i64| match timestamp_us >= MIN_TIMESTAMP_US {
        true => timestamp_us.to_string(),
        false => String::new(),
    };
    for entry in entries {
        table.visit_row(entry, format_timestamp, |mut row| {
            for &index in copied_indexes {
                row.push(row[index].clone());
            }
            for ((values, column_type), text) in columns.iter_mut().zip(types).zip(row) {
                values.push_cell(column_type.parse_cell(text));
            }
        })?;
    }
    Ok(columns)
}

fn encode_chunk(
    parts: Vec<ColumnValues>,
    descriptor: &ColumnDescPtr,
    properties: &WriterPropertiesPtr,
) -> anyhow::Result<(Bytes, ColumnCloseResult)> {
    let mut content = TrackedWrite::new(Vec::new());
    let page_writer = Box::new(SerializedPageWriter::new(&mut content));
    let mut writer = get_column_writer(descriptor.clone(), properties.clone(), page_writer);
    for values in parts {
        values.write_values(&mut writer)?;
    }
    let metadata = writer.close()?;
    Ok((content.into_inner()?.into(), metadata))
}
