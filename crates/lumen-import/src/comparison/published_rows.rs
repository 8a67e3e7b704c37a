//! The rows of a file, and the author's records that matter to them.

use std::collections::BTreeMap;

use anyhow::bail;
use lumen_core::{IdPrefix, Record, RecordId, Timestamp};
use lumen_query::Members;
use rayon::prelude::*;

use super::corrections::hash_cells;
use super::identity::{RowIdentity, list_key_columns};
use crate::columns::ColumnMeaning;
use crate::datasets::{IdSet, Settings};
use crate::{ChoiceAction, MIN_ROWS_PER_JOB, QuestionKind, SOURCE_COLUMN, ValidatedFile};

pub const MAX_EXAMPLE_COUNT: usize = 3;
/// IDs are hashes, so the records with the lowest are a uniform sample.
pub const SAMPLE_RECORD_COUNT: usize = 256;
const MAX_EXAMPLE_LENGTH: usize = 100;

pub struct FileRows<'a> {
    pub file: &'a ValidatedFile,
    pub settings: &'a Settings,
    pub identities: Vec<RowIdentity>,
    pub digests: foldhash::HashSet<u64>,
    /// Empty if rows are compared as a whole.
    pub key_columns: Vec<u64>,
    /// The row index of each key.
    pub keys: foldhash::HashMap<u64, usize>,
    /// Indexes into the dropped rows, by their ignored columns and digest.
    dropped_digests: BTreeMap<&'a [u64], foldhash::HashMap<u64, usize>>,
    dropped_keys: foldhash::HashMap<u64, usize>,
}

impl<'a> FileRows<'a> {
    /// Blocks.
    pub fn new(file: &'a ValidatedFile, settings: &'a Settings) -> anyhow::Result<Self> {
        let key_columns = list_key_columns(&settings.options);
        let mut identities = Vec::new();
        let identify_row = |_, payload: &[u8]| {
            let members = Members::from_payload(payload).expect("the payload is validated");
            Some(RowIdentity::from_members(&members, &key_columns, &[]))
        };
        file.map_payloads(identify_row, |identity| identities.push(identity))?;
        let mut rows = Self {
            file,
            settings,
            digests: identities.iter().map(|row| row.digest).collect(),
            identities,
            key_columns,
            keys: Default::default(),
            dropped_digests: Default::default(),
            dropped_keys: Default::default(),
        };
        if let Err(cause) = rows.index_keys() {
            if !settings.options.key.is_empty() {
                let key = settings.options.key.join(",");
                let message = format!("nothing was published: the key is {key:?}, but {cause}");

                let question = QuestionKind::PublishedRows
                    .ask(message)
                    .with_input("Name other columns", "key", "COLUMN,...")
                    .with_action("Compare whole rows", "key", ChoiceAction::Remove);
                bail!(settings.adapt_question(question));
            }
            (rows.key_columns, rows.keys) = Default::default();
        }
        for (index, row) in file.details.dropped_rows.iter().enumerate() {
            let digests = rows.dropped_digests.entry(&row.ignored_columns);
            digests.or_default().insert(row.identity.digest, index);
            let entry = row.identity.key.map(|key| (key, index));
            rows.dropped_keys.extend(entry);
        }
        Ok(rows)
    }

    fn index_keys(&mut self) -> Result<(), String> {
        let has_column = |name: &&String| {
            let key = ColumnMeaning::from_name(name).key;
            (self.file.details.columns.keys()).any(|name| ColumnMeaning::from_name(name).key == key)
        };
        if let Some(name) = (self.settings.options.key.iter()).find(|name| !has_column(name)) {
            return Err(format!("no column {name:?} is imported"));
        }
        let describe_row = |index| self.file.locations.describe_row(index);
        for (index, row) in self.identities.iter().enumerate() {
            let Some(key) = row.key else {
                return Err(format!("{} has no value for it", describe_row(index)));
            };
            if let Some(first_index) = self.keys.insert(key, index) {
                let [first, second] = [first_index, index].map(describe_row);
                return Err(format!("{first} and {second} have the same value for it"));
            }
        }
        Ok(())
    }

    fn find_dropped_row(&self, members: &Members, key: Option<u64>) -> Option<usize> {
        let find_digest = |(columns, digests): (&&[u64], &foldhash::HashMap<u64, usize>)| {
            let row = RowIdentity::from_members(members, &[], columns);
            digests.get(&row.digest).copied()
        };
        let key_match = key.and_then(|key| self.dropped_keys.get(&key).copied());
        key_match.or_else(|| self.dropped_digests.iter().find_map(find_digest))
    }
}

/// A record of the author that is in the dataset, or that has the content or key of a row of the file.
#[derive(Clone, Copy)]
pub struct PublishedRow {
    pub record_id: RecordId,
    pub digest: u64,
    pub key: Option<u64>,
    pub timestamp: Timestamp,
    /// The index of the file's row with its key.
    pub key_index: Option<u32>,
    /// The index of the dropped private row that it equals apart from the mark, or whose key it has.
    pub dropped_index: Option<u32>,
    pub is_member: bool,
}

impl PublishedRow {
    pub fn get_id(&self) -> IdPrefix {
        self.record_id.prefix()
    }
}

#[derive(Default)]
pub struct PublishedRows {
    pub rows: Vec<PublishedRow>,
    /// The targets, the timestamps and the successors of the author's retractions.
    pub withdrawn_ids: IdSet,
    pub withdrawn_times: foldhash::HashSet<Timestamp>,
    pub successor_ids: IdSet,
    /// With `--replace` and without a key: by digest, the cells of the dataset's records that the file
    /// lacks, or may have less often.
    pub missing_cells: foldhash::HashMap<u64, Vec<u32>>,
    member_digests: foldhash::HashSet<u64>,
    /// The number of all rows of the author.
    pub total_count: usize,
    /// The digest and the values of some records of the dataset that the file lacks.
    pub missing_examples: Vec<(u64, String)>,
    /// The payloads with the lowest IDs.
    pub sample: BTreeMap<IdPrefix, Vec<u8>>,
    /// Selects `dataset_sample`.
    pub dataset_sample_ids: IdSet,
    pub dataset_sample: BTreeMap<IdPrefix, Vec<u8>>,
}

impl PublishedRows {
    /// `records` are the author's, and were not added before. `member_ids` are those of the dataset.
    pub fn add_records(&mut self, records: &[Record], file_rows: &FileRows, member_ids: &IdSet) {
        let pairs_by_cells = file_rows.settings.options.replace && file_rows.keys.is_empty();
        let parse_record = |record: &Record| {
            let members = Members::from_payload(record.payload())?;
            let RowIdentity { digest, key, .. } =
                RowIdentity::from_members(&members, &file_rows.key_columns, &[]);
            // Each `--source` is a separate set of observations, also within one dataset.
            let has_source = file_rows.settings.get_given_source().is_none_or(|source| {
                (members.iter_cells()).any(|(name, text)| name == SOURCE_COLUMN && text == source)
            });
            let key_index = key.and_then(|key| file_rows.keys.get(&key).copied());
            let row = PublishedRow {
                record_id: record.id(),
                digest,
                key,
                timestamp: record.timestamp(),
                key_index: key_index.map(|index| index as u32),
                dropped_index: (file_rows.find_dropped_row(&members, key))
                    .map(|index| index as u32),
                is_member: member_ids.contains(&record.id().prefix()),
            };
            let has_digest = file_rows.digests.contains(&digest);
            let cells =
                (pairs_by_cells && row.is_member && !has_digest).then(|| hash_cells(&members));
            (has_source || has_digest).then_some((row, cells))
        };
        let parallel_records = records.par_iter().with_min_len(MIN_ROWS_PER_JOB);
        let rows: Vec<_> = parallel_records.map(parse_record).collect();
        for (record, row) in records.iter().zip(rows) {
            if let Some(retraction) = record.retraction() {
                self.withdrawn_ids.insert(retraction.target.prefix());
                self.successor_ids
                    .extend(retraction.successor.map(|id| id.prefix()));
                self.withdrawn_times.insert(record.timestamp());
            }
            let Some((row, cells)) = row else { continue };
            let id = row.get_id();
            self.missing_cells
                .extend(cells.map(|cells| (row.digest, cells)));
            if pairs_by_cells && row.is_member && !self.member_digests.insert(row.digest) {
                let members = Members::from_payload(record.payload()).expect("it is a row");
                self.missing_cells.insert(row.digest, hash_cells(&members));
            }
            self.total_count += 1;
            let is_in_file = file_rows.digests.contains(&row.digest)
                || row.key_index.or(row.dropped_index).is_some();
            self.rows
                .extend((is_in_file || row.is_member).then_some(row));
            if row.is_member && !is_in_file && self.missing_examples.len() < SAMPLE_RECORD_COUNT {
                self.missing_examples
                    .push((row.digest, format_values(record.payload())));
            }
            if self.dataset_sample_ids.contains(&id) {
                self.dataset_sample.insert(id, record.payload().into());
            }
            if self.sample.len() < SAMPLE_RECORD_COUNT || self.sample.keys().last() > Some(&id) {
                self.sample.insert(id, record.payload().into());
                if self.sample.len() > SAMPLE_RECORD_COUNT {
                    self.sample.pop_last();
                }
            }
        }
    }
}

/// The start of the values of a row, in quotes.
pub fn format_values(payload: &[u8]) -> String {
    let members = Members::from_payload(payload).unwrap_or(Members(Vec::new()));
    let texts = members.iter_cells().map(|(_, text)| text);
    let values = Vec::from_iter(texts.filter(|text| !text.is_empty())).join(" | ");
    format!("{:?}", format!("{values:.MAX_EXAMPLE_LENGTH$}"))
}
