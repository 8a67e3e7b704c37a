//! The view of records as a table. Its columns depend on all records, so those are first stored as a stream.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::io::BufRead;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use indexmap::IndexMap;
pub(super) use lumen_client::export_columns::{METADATA_COLUMNS, OPAQUE_COLUMNS};
use lumen_core::{PublicKey, Record};
use lumen_query::{ColumnType, Columns, Members, TypeInference};
use rayon::prelude::*;

use super::ExportFormat;
use super::encoding::encode_opaque_payload;
use crate::record_file::read_entry;

/// The index of `record_timestamp`.
pub(super) const TIMESTAMP_COLUMN_INDEX: usize = 2;
/// With the metadata, the most columns that spreadsheets open.
const MAX_CSV_COLUMN_COUNT: usize = 16_384 - METADATA_COLUMNS.len() - OPAQUE_COLUMNS.len();
/// The writer keeps metadata for each column of each row group in memory.
const MAX_PARQUET_COLUMN_COUNT: usize = 1024;
/// Beyond this many distinct fields, the lighter half is forgotten.
const MAX_FIELD_COUNT: usize = 2 * MAX_CSV_COLUMN_COUNT;
/// pyarrow adds these itself, and refuses a file that has one.
const ARROW_COLUMNS: [&str; 4] = [
    "__filename",
    "__fragment_index",
    "__batch_index",
    "__last_in_fragment",
];
const MAX_COLUMN_NAME_BYTES: usize = 1024;
/// The approximate size of the rows that one thread encodes at a time.
pub(super) const JOB_BYTES: usize = 256 << 10;
const JOBS_PER_BATCH: usize = 16;
/// Two quotes and a separator.
const EMPTY_CELL_BYTES: usize = 3;

#[derive(Clone, Default)]
struct TableColumn {
    declared_type: Option<ColumnType>,
    inference: TypeInference,
    /// Each record divides a weight of 1 among its fields, so that a wide matrix displaces no usual column.
    weight: f64,
    /// The author of the first record with the field.
    author: Option<PublicKey>,
}

/// The columns of a format that has rows.
#[derive(Clone)]
pub(super) struct ExportTable {
    pub(super) format: ExportFormat,
    choice: Option<Columns>,
    /// The chosen columns, or else the payload fields in the order of their first occurrence.
    columns: IndexMap<String, TableColumn, foldhash::fast::RandomState>,
    row_count: usize,
    /// Whether a field has been forgotten, so that one that seems new may have had other values.
    has_evicted_field: bool,
    unfitting_row_count: Arc<AtomicU64>,
}

/// The names and types of a table's columns.
pub(super) struct TableHeader {
    pub columns: Vec<(String, ColumnType)>,
    /// SQL engines match the columns of a Parquet file in any case.
    ignores_case: bool,
    keys: HashSet<String>,
}

impl TableHeader {
    /// Underscores are appended to a `name` that is taken, so that no payload can imitate the metadata.
    pub fn append_column(&mut self, mut name: String, column_type: ColumnType) {
        while !self.keys.insert(match self.ignores_case {
            true => name.to_lowercase(),
            false => name.clone(),
        }) {
            name.push('_');
        }
        self.columns.push((name, column_type));
    }
}

impl ExportTable {
    /// `None` if `format` is no table.
    pub fn new(format: ExportFormat, choice: Option<Columns>) -> Option<Self> {
        let declarations = choice.iter().flat_map(Columns::iter_declarations);
        let columns = declarations.map(|(name, declared_type)| {
            let column = TableColumn {
                declared_type,
                ..TableColumn::default()
            };
            (name.into(), column)
        });
        let columns = columns.collect();
        format.is_table().then_some(Self {
            format,
            columns,
            choice,
            row_count: 0,
            has_evicted_field: false,
            unfitting_row_count: Arc::default(),
        })
    }

    /// Adds the columns and types of the record stream `records`.
    pub fn add_stream(&mut self, mut records: impl BufRead) -> anyhow::Result<()> {
        while let Some(entry) = read_entry(&mut records)? {
            self.add_record(&Record::decode(entry)?);
        }
        Ok(())
    }

    /// Adds the columns and types of `record`.
    pub fn add_record(&mut self, record: &Record) {
        self.row_count += 1;
        let infers_types = self.format == ExportFormat::Parquet || self.choice.is_some();
        if self.format == ExportFormat::Geojson && !infers_types {
            return;
        }
        let payload = self.project_payload(record);
        let mut members = Members::from_payload(&payload).unwrap_or_default();
        if self.format == ExportFormat::Dwca {
            members = expand_properties(members);
        }
        let weight = 1.0 / members.0.len() as f64;
        for (index, (name, value)) in members.0.into_iter().enumerate() {
            if name.len() > MAX_COLUMN_NAME_BYTES {
                continue;
            }
            let index = self.find_column(&name, index).unwrap_or_else(|| {
                let column = TableColumn {
                    declared_type: self.has_evicted_field.then_some(ColumnType::Text),
                    author: Some(record.author()),
                    ..TableColumn::default()
                };
                self.columns.insert_full(name.into(), column).0
            });
            self.columns[index].weight += weight;
            if infers_types {
                self.columns[index].inference.add_value(value);
            }
        }
        if self.columns.len() > MAX_FIELD_COUNT {
            self.retain_heaviest_columns(MAX_CSV_COLUMN_COUNT);
            self.has_evicted_field = true;
        }
    }

    /// In each turn, an author's fields get at most half of the columns, so that none uses up those of the others.
    fn retain_heaviest_columns(&mut self, max_count: usize) {
        let mut indexes = Vec::from_iter(0..self.columns.len());
        indexes.sort_by(|&a, &b| (self.columns[b].weight).total_cmp(&self.columns[a].weight));
        let mut column_counts = HashMap::<_, usize>::new();
        let mut turns = vec![0; indexes.len()];
        for &index in &indexes {
            let count = column_counts.entry(self.columns[index].author).or_default();
            (turns[index], *count) = (*count / (max_count / 2), *count + 1);
        }
        indexes.sort_by_key(|&index| turns[index]);
        let mut is_kept = vec![false; indexes.len()];
        (indexes.into_iter().take(max_count)).for_each(|index| is_kept[index] = true);
        let mut is_kept = is_kept.into_iter();
        self.columns.retain(|_, _| is_kept.next() == Some(true));
    }

    /// The table with only as many columns as its format takes. It shares the count of unfitting rows.
    pub(super) fn limit_columns(&self) -> Self {
        let mut table = self.clone();
        table.retain_heaviest_columns(match self.format {
            ExportFormat::Parquet => MAX_PARQUET_COLUMN_COUNT,
            _ => MAX_CSV_COLUMN_COUNT,
        });
        table
    }

    /// Call this for each written row, with whether it shows every field of its record unchanged.
    pub(super) fn count_row(&self, is_fitting: bool) {
        if !is_fitting {
            self.unfitting_row_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// See [`ExportReport::unfitting_count`](super::ExportReport::unfitting_count).
    pub fn get_unfitting_row_count(&self) -> u64 {
        self.unfitting_row_count.load(Ordering::Relaxed)
    }

    /// The chosen columns that are blank in each of at least one row, as after a misspelling.
    pub fn iter_blank_columns(&self) -> impl Iterator<Item = &str> {
        let applies = self.choice.is_some() && self.row_count > 0;
        self.columns
            .iter()
            .filter(move |(_, column)| applies && column.inference.get_type().is_none())
            .map(|(name, _)| name.as_str())
    }

    /// Passes the encoded jobs of `records` to `write_job`, in order. This thread reads and writes
    /// while others encode.
    pub(super) fn encode_in_parallel(
        &self,
        mut records: impl BufRead,
        encode_job: impl Fn(Vec<Bytes>) -> anyhow::Result<Vec<u8>> + Sync,
        mut write_job: impl FnMut(Vec<u8>) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let mut contents: Vec<anyhow::Result<_>> = Vec::new();
        let mut jobs = self.read_jobs(&mut records, JOBS_PER_BATCH)?;
        while !(jobs.is_empty() && contents.is_empty()) {
            let finished_contents = std::mem::take(&mut contents);
            jobs = rayon::in_place_scope(|scope| {
                let (contents, encode_job) = (&mut contents, &encode_job);
                scope.spawn(move |_| *contents = jobs.into_par_iter().map(encode_job).collect());
                for content in finished_contents {
                    write_job(content?)?;
                }
                self.read_jobs(&mut records, JOBS_PER_BATCH)
            })?;
        }
        Ok(())
    }

    /// The names of the fields.
    pub(super) fn iter_field_names(&self) -> impl Iterator<Item = &str> {
        self.columns.keys().map(String::as_str)
    }

    /// The name and type of each column, metadata included.
    pub(super) fn build_header(&self, escape_name: impl Fn(Cow<str>) -> Cow<str>) -> TableHeader {
        let metadata = METADATA_COLUMNS
            .iter()
            .chain(&OPAQUE_COLUMNS)
            .take(self.count_metadata_columns());
        let mut header = TableHeader {
            columns: Vec::new(),
            ignores_case: self.format == ExportFormat::Parquet,
            keys: HashSet::new(),
        };
        if self.format == ExportFormat::Parquet {
            header.keys.extend(ARROW_COLUMNS.map(String::from));
        }
        metadata.for_each(|&name| header.append_column(name.into(), ColumnType::Text));
        header.columns[TIMESTAMP_COLUMN_INDEX].1 = ColumnType::Integer;
        for (name, column) in &self.columns {
            let name = escape_name(name.into()).into_owned();
            let column_type = column.declared_type.or(column.inference.get_type());
            header.append_column(name, column_type.unwrap_or(ColumnType::Text));
        }
        header
    }

    /// The header index and name of each column whose inferred type is not text.
    pub(super) fn iter_converted_columns(&self) -> impl Iterator<Item = (usize, &str)> {
        let columns = (self.count_metadata_columns()..).zip(&self.columns);
        columns.filter_map(|(index, (name, column))| {
            let is_converted =
                column.declared_type.is_none() && column.inference.get_type()? != ColumnType::Text;
            is_converted.then_some((index, name.as_str()))
        })
    }

    /// The field name and type hint of each column after the metadata, as a JSON array.
    pub(super) fn describe_fields(&self) -> String {
        let fields = self.columns.iter().map(|(name, column)| {
            let hint = (column.inference.get_hint()).filter(|_| column.declared_type.is_none());
            serde_json::json!({"name": name, "hint": hint})
        });
        serde_json::Value::from_iter(fields).to_string()
    }

    /// Calls `use_row` with the text of each cell of the record `entry`, in the order of the header.
    pub(super) fn visit_row<T>(
        &self,
        entry: Bytes,
        format_timestamp: impl Fn(i64) -> String,
        use_row: impl FnOnce(Vec<Cow<str>>) -> T,
    ) -> anyhow::Result<T> {
        let record = Record::decode(entry)?;
        let payload = self.project_payload(&record);
        let members = Members::from_payload(&payload);
        let (cells, has_all_fields) = self.arrange_cells(members.as_ref());
        let (text, base64) = match has_all_fields {
            true => (None, None),
            false => encode_opaque_payload(&payload),
        };
        let timestamp_text = format_timestamp(record.timestamp().0);
        self.count_row((has_all_fields || members.is_none()) && !timestamp_text.is_empty());
        let metadata = [
            record.id().to_string().into(),
            record.author().to_string().into(),
            timestamp_text.into(),
            text.unwrap_or_default().into(),
            base64.unwrap_or_default().into(),
        ];
        let row = (metadata.into_iter().take(self.count_metadata_columns()))
            .chain(cells.into_iter().map(Option::unwrap_or_default));
        Ok(use_row(row.collect()))
    }

    /// Reads the entries of up to `max_job_count` jobs; none at the end of `records`.
    pub(super) fn read_jobs(
        &self,
        records: &mut impl BufRead,
        max_job_count: usize,
    ) -> anyhow::Result<Vec<Vec<Bytes>>> {
        let (mut jobs, mut job, mut job_bytes) = (Vec::new(), Vec::new(), 0);
        while jobs.len() < max_job_count
            && let Some(entry) = read_entry(records)?
        {
            job_bytes += entry.len() + EMPTY_CELL_BYTES * self.columns.len();
            job.push(entry);
            if job_bytes >= JOB_BYTES {
                jobs.push(std::mem::take(&mut job));
                job_bytes = 0;
            }
        }
        jobs.extend((!job.is_empty()).then_some(job));
        Ok(jobs)
    }

    fn count_metadata_columns(&self) -> usize {
        match self.choice {
            Some(_) => METADATA_COLUMNS.len(),
            None => METADATA_COLUMNS.len() + OPAQUE_COLUMNS.len(),
        }
    }

    pub(super) fn project_payload<'a>(&self, record: &'a Record) -> Cow<'a, [u8]> {
        super::encoding::project_payload(record, self.choice.as_ref())
    }

    /// Most payloads have their fields in the same order, so `likely_index` saves hashing the name.
    pub(super) fn find_column(&self, name: &str, likely_index: usize) -> Option<usize> {
        match self.columns.get_index(likely_index) {
            Some((column, _)) if column == name => Some(likely_index),
            _ => self.columns.get_index_of(name),
        }
    }

    /// Also returns whether the payload is an object whose members each have their own column.
    fn arrange_cells<'a>(
        &self,
        members: Option<&Members<'a>>,
    ) -> (Vec<Option<Cow<'a, str>>>, bool) {
        let (mut cells, mut has_all_fields) = (vec![None; self.columns.len()], members.is_some());
        for (index, (name, text)) in members
            .into_iter()
            .flat_map(Members::iter_cells)
            .enumerate()
        {
            match self.find_column(name, index).map(|index| &mut cells[index]) {
                Some(cell @ None) => *cell = Some(text),
                _ => has_all_fields = false,
            }
        }
        (cells, has_all_fields)
    }
}

#[test]
fn no_author_takes_the_columns_of_another_or_of_pyarrow() {
    let mut table = ExportTable::new(ExportFormat::Parquet, None).unwrap();
    let mut add_payload = |seed, payload: String| {
        let key = lumen_core::SecretKey::from_bytes([seed; 32]);
        let timestamp = lumen_core::Timestamp(0);
        table.add_record(
            &lumen_core::VerifiedRecord::sign(&key, timestamp, payload.as_bytes()).unwrap(),
        );
    };
    (0..1100).for_each(|index| add_payload(1, format!(r#"{{"time {index}":1}}"#)));
    add_payload(2, r#"{"species":"Pica","__filename":"a"}"#.into());
    let columns = table.limit_columns().build_header(|name| name).columns;
    let last_names = columns.iter().rev().take(2).map(|it| &it.0);
    assert!(last_names.eq(["__filename_", "species"]));
}

#[test]
fn fields_of_all_records_keep_their_columns_among_many_authors() {
    let mut table = ExportTable::new(ExportFormat::Parquet, None).unwrap();
    for index in 0..1200_usize {
        let shared_members = String::from_iter((0..14).map(|it| format!(r#""shared {it}":1,"#)));
        let payload = format!(r#"{{{shared_members}"own {index}":1}}"#);
        let key = lumen_core::SecretKey::from_bytes([(index / 8) as u8; 32]);
        let timestamp = lumen_core::Timestamp(0);
        table.add_record(
            &lumen_core::VerifiedRecord::sign(&key, timestamp, payload.as_bytes()).unwrap(),
        );
    }
    let columns = table.limit_columns().columns;
    let shared_names = columns.keys().filter(|it| it.starts_with("shared"));
    assert_eq!(shared_names.count(), 14);
}

#[test]
fn parquet_columns_are_distinct_in_any_case() {
    let payload = br#"{"Date": 1, "date": 2, "DATE": 3, "Record_ID": 4}"#;
    let key = lumen_core::SecretKey::from_bytes([1; 32]);
    let record = lumen_core::VerifiedRecord::sign(&key, lumen_core::Timestamp(0), payload).unwrap();
    for (format, expected) in [
        (
            ExportFormat::Parquet,
            ["Date", "date_", "DATE__", "Record_ID_"],
        ),
        (ExportFormat::Csv, ["Date", "date", "DATE", "Record_ID"]),
    ] {
        let mut table = ExportTable::new(format, None).unwrap();
        table.add_record(&record);
        let columns = table.build_header(|name| name).columns;
        assert!(
            columns[5..].iter().map(|(name, _)| name).eq(expected),
            "{columns:?}"
        );
    }
}

/// In a GeoJSON feature, the members of its properties replace `type` and `properties`.
pub(super) fn expand_properties(mut members: Members<'_>) -> Members<'_> {
    let find_value = |name| Some(members.0.iter().find(|it| it.0 == name)?.1.get());
    if find_value("type") == Some("\"Feature\"")
        && let Some(json) = find_value("properties")
        && let Some(properties) = Members::from_payload(json.as_bytes())
    {
        (members.0).retain(|(name, _)| name != "type" && name != "properties");
        members.0.splice(..0, properties.0);
    }
    members
}
