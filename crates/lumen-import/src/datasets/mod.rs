//! The datasets of a peer: which records each has, and with which options it was imported.

mod migration;
mod named_lines;
mod record_log;
mod settings;
mod unlogged_records;
mod withheld_list;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use itertools::Itertools;
use lumen_client::import_log::{DatasetList, DatasetSummary};
use lumen_core::IdPrefix;
use lumen_store::retry_with_directory_reserve;
pub use named_lines::{NamedLines, hash_texts};
use record_log::RecordLog;
pub use record_log::{EQUAL_ROW_TAG, LOG_ENTRY_BYTES, NO_TAG};
use serde::{Deserialize, Serialize};
pub use settings::{
    FOREIGN_RECORDS, MISSING_ROWS, OTHER_TABLES, PUBLISHED_COLUMNS, PUBLISHED_ROWS, Settings,
    WITHDRAWN_ROWS, WITHHELD_ROWS, WithheldColumns,
};
pub use unlogged_records::{
    ColumnSet, NetworkRecords, mark_unlogged_records, may_have_unlogged_records, sum_record_hashes,
};
pub use withheld_list::{
    ANY_SOURCE, RowHashes, STREAMS_TAG, WithheldList, WithheldRow, WithholdingReason,
    add_withdrawn_rows, get_owner_list_tag, hash_record_id, record_withdrawal,
};

use crate::columns::hash_column_name;
use crate::comparison::hash_column_names;
use crate::files::{read_optional_file, remove_optional_file, replace_file};

/// Has the [`DatasetsState`].
const STATE_FILE: &str = "datasets-v2.json";
/// Has the withheld rows too, and lacks the fields that are optional in [`Dataset`].
const VERSION_1_STATE_FILE: &str = "datasets-v1.json";
const SAMPLED_DATASET_COUNT: usize = 64;
const SAMPLED_RECORDS_PER_DATASET: usize = 8;

pub type IdSet = foldhash::HashSet<IdPrefix>;
/// The tag of each record's first dataset.
pub type Owners = foldhash::HashMap<IdPrefix, u32>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Dataset {
    pub name: String,
    /// Identifies it in the record log.
    pub tag: u32,
    imported_at_us: i64,
    options: serde_json::Map<String, serde_json::Value>,
    /// The names that may be published.
    pub columns: BTreeSet<String>,
    dropped_columns: BTreeSet<String>,
    /// The columns that some of several tables hide, each with the tables that publish it.
    table_columns: BTreeMap<String, BTreeSet<String>>,
    /// By source, the tables that it has read, without the latest `--table`. The empty name stands for an unknown one.
    imported_tables: BTreeMap<String, BTreeSet<String>>,
    /// The content hashes of the rows that `--keep-lines` has named.
    kept_rows: Vec<u64>,
    /// The rows of `--skip-lines`. Version 1 has their hashes instead.
    #[serde(
        alias = "skipped_rows",
        deserialize_with = "migration::deserialize_count"
    )]
    pub skipped_row_count: usize,
    /// See [`Datasets::list_unproven_ids`].
    pub unproven_ids: Option<Vec<IdPrefix>>,
    /// The result of [`Datasets::sum_unsigned_records`] when it started, or when the user last answered for
    /// those records. Unless they equal a row, they are taken for the rows of other files.
    pub unlogged_record_sum: u64,
    /// Identifies the columns by which the withheld rows were last located.
    pub layout_hash: Option<u64>,
    /// The hashes of the sources whose records have all equalled public rows since the upgrade. An earlier
    /// release knew fewer marks.
    pub checked_sources: BTreeSet<u64>,
    /// By the hash of `--source`, those of the doubtful rows and unread tables of its latest import that are
    /// known to have no record.
    pub answered_doubts: BTreeMap<u64, Vec<u64>>,
    /// The sum of the hashes of the withdrawn records with unknown rows that the user has answered for.
    pub answered_withdrawal_sum: u64,
    /// Whether an import with unknown options has published some of its rows, and it has not yet asked about
    /// the rows that such an import may have withheld at the end of the file.
    pub has_unknown_options: bool,
    /// The columns that are private as a whole, and that `--private-columns include` has published.
    pub included_columns: BTreeSet<String>,
    /// The hash of the file that `--last-line` applied to.
    content_hash: Option<String>,
    /// The tags of the interrupted imports with `--replace`. Their records
    /// may be corrections whose predecessors are not yet withdrawn.
    pub replacement_tags: Vec<u32>,
}

impl Dataset {
    pub fn get_layout_hash(&self) -> u64 {
        let key = self.parse_options().unwrap_or_default().key;
        let names = Vec::from_iter(self.columns.iter().cloned());
        (self.layout_hash)
            .unwrap_or_else(|| hash_column_names(if key.is_empty() { &names } else { &key }))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct DatasetsState {
    /// The most recently imported is last.
    datasets: Vec<Dataset>,
    /// The dropped columns and the answer of the imports without a dataset.
    streams: Dataset,
    /// The history entries of the latest file with new rows. They reach the history only once all rows
    /// are published, because another import can publish rows that equal the remaining ones.
    latest_file_digests: Vec<u64>,
}

#[derive(Clone)]
pub struct Datasets {
    pub data_directory: PathBuf,
    pub record_log: RecordLog,
    state: DatasetsState,
}

impl Datasets {
    /// Blocks.
    pub fn load(data_directory: &Path) -> anyhow::Result<Self> {
        let [mut path, old_path] =
            [STATE_FILE, VERSION_1_STATE_FILE].map(|name| data_directory.join(name));
        // In this order, a concurrent migration cannot hide both files.
        let old_content = read_optional_file(&old_path);
        let mut content = read_optional_file(&path);
        if matches!(content, Ok(None)) {
            (content, path) = (old_content, old_path);
        }
        let read_state = || {
            anyhow::Ok(match content? {
                Some(content) => serde_json::from_slice(&content)?,
                None => DatasetsState::default(),
            })
        };
        Ok(Self {
            data_directory: data_directory.into(),
            record_log: RecordLog::new(data_directory),
            state: read_state().with_context(|| format!("cannot read {}. Restore it, or delete it and pass each dataset's options again", path.display()))?,
        })
    }

    pub fn find_dataset(&self, name: &str) -> Option<&Dataset> {
        self.state.datasets.iter().find(|it| it.name == name)
    }

    pub fn find_name(&self, tag: Option<u32>) -> Option<&str> {
        let mut datasets = self.state.datasets.iter();
        Some(&datasets.find(|dataset| Some(dataset.tag) == tag)?.name)
    }

    /// The distinct [`hash_column_name`] of the columns that any dataset drops.
    pub fn list_dropped_columns(&self) -> Vec<u64> {
        let names = self.iter_datasets().flat_map(|it| &it.dropped_columns);
        names.map(hash_column_name).unique().collect()
    }

    /// The last one stands for all imports without a dataset.
    pub fn iter_datasets(&self) -> impl Iterator<Item = &Dataset> {
        self.state.datasets.iter().chain([&self.state.streams])
    }

    pub fn get_latest_file_digests(&self) -> &[u64] {
        &self.state.latest_file_digests
    }

    pub fn get_answered_sum(&self, tag: u32) -> u64 {
        let dataset = self.iter_datasets().find(|dataset| dataset.tag == tag);
        dataset.map_or(0, |dataset| dataset.answered_withdrawal_sum)
    }

    /// The records that were signed for `dataset` or have equalled one of its rows. Blocks.
    pub fn list_member_ids(&self, dataset: &Dataset) -> io::Result<IdSet> {
        (self.record_log).list_ids(|entry| entry.dataset_tag == dataset.tag && entry.is_proven())
    }

    /// The records that may be versions of the rows of `dataset`, but are not among its `member_ids`: those
    /// that only had a row's key, and all that release 0.3.0 adopted without logging why. Blocks.
    pub fn list_unproven_ids(&self, dataset: &Dataset, member_ids: &IdSet) -> io::Result<IdSet> {
        let ids = match &dataset.unproven_ids {
            Some(ids) => ids.iter().copied().collect(),
            None => (self.record_log).list_ids(|entry| entry.dataset_tag == dataset.tag)?,
        };
        Ok(&ids - member_ids)
    }

    /// Counts the unproven records of `dataset` that this peer has not withdrawn: those without a dataset, and
    /// those of another one. Blocks.
    pub fn count_unproven_records(
        &self,
        dataset: &Dataset,
        member_ids: &IdSet,
    ) -> anyhow::Result<(usize, usize)> {
        let mut ids = self.list_unproven_ids(dataset, member_ids)?;
        let rows = WithheldList::load(self)?.rows;
        let withdrawn_hashes = foldhash::HashSet::from_iter(rows.iter().map(|row| row.record_hash));
        ids.retain(|id| !withdrawn_hashes.contains(&hash_record_id(*id)));
        let tags = self.find_owners(&ids)?.into_values();
        let owned_count = tags.filter(|&tag| tag != NO_TAG).count();
        Ok((ids.len() - owned_count, owned_count))
    }

    /// Durably stores an import of `dataset`, before its first record is signed. Store the [`WithheldList`]
    /// first, because this removes the file that it is migrated from.
    pub fn record_import(
        &mut self,
        dataset: Dataset,
        adopted_ids: &[IdPrefix],
        file_digests: Option<[u64; 2]>,
    ) -> anyhow::Result<()> {
        if dataset.tag == NO_TAG {
            let streams = &mut self.state.streams;
            streams.answered_withdrawal_sum = dataset.answered_withdrawal_sum;
            streams.dropped_columns.extend(dataset.dropped_columns);
        } else {
            // The entries of new records do not borrow, because a full disk refuses those records.
            retry_with_directory_reserve(&self.data_directory, || {
                let ids = adopted_ids.iter().copied();
                (self.record_log).append_ids(ids, dataset.tag, EQUAL_ROW_TAG)
            })?;
            self.state.datasets.retain(|other| other.tag != dataset.tag);
            self.state.datasets.push(dataset);
        }
        if let Some(digests) = file_digests {
            self.state.latest_file_digests = digests.into();
        }
        self.write_state()
    }

    /// Call this once all retractions of a `--replace` of the latest dataset are on the peer's disk.
    pub fn finish_replacement(&mut self) -> anyhow::Result<()> {
        (self.state.datasets.last_mut())
            .map(|dataset| std::mem::take(&mut dataset.replacement_tags));
        self.write_state()
    }

    fn write_state(&self) -> anyhow::Result<()> {
        let content = serde_json::to_vec(&self.state)?;
        let path = self.data_directory.join(STATE_FILE);
        replace_file(&path, &content)?;
        Ok(remove_optional_file(
            &path.with_file_name(VERSION_1_STATE_FILE),
        )?)
    }

    /// Has [`NO_TAG`] for those of `ids` that were signed without a dataset, and omits the unknown ones.
    pub fn find_owners(&self, ids: &IdSet) -> io::Result<Owners> {
        let tags = foldhash::HashSet::from_iter(self.iter_datasets().map(|dataset| dataset.tag));
        let mut owners = Owners::default();
        if ids.is_empty() {
            return Ok(owners);
        }
        self.record_log.read_entries(|entry| {
            if entry.is_proven() && ids.contains(&entry.id) {
                if entry.is_signing() {
                    owners.remove(&entry.id);
                }
                if tags.contains(&entry.dataset_tag) {
                    let tag = owners.entry(entry.id).or_insert(NO_TAG);
                    if *tag == NO_TAG {
                        *tag = entry.dataset_tag;
                    }
                }
            }
        })?;
        Ok(owners)
    }

    /// One sentence for each dataset but `tag` that has some of the records `ids`, which are withdrawn.
    pub fn describe_shared_records(
        &self,
        ids: impl Iterator<Item = IdPrefix>,
        tag: Option<u32>,
    ) -> io::Result<Vec<String>> {
        let (ids, mut tags) = (IdSet::from_iter(ids), foldhash::HashMap::default());
        self.record_log.read_entries(|entry| {
            if entry.is_signing() && !tags.is_empty() {
                tags.remove(&entry.id);
            }
            if tag.is_some_and(|tag| tag != entry.dataset_tag)
                && entry.is_proven()
                && ids.contains(&entry.id)
            {
                tags.entry(entry.id)
                    .or_insert(BTreeSet::new())
                    .insert(entry.dataset_tag);
            }
        })?;
        let counts = tags.into_values().flatten().counts();
        Ok(Vec::from_iter(self.state.datasets.iter().filter_map(
            |it| {
                let (name, count) = (&it.name, counts.get(&it.tag)?);
                Some(format!(
                    "The dataset {name:?} has {count} of these records too, and loses them."
                ))
            },
        )))
    }

    /// The lowest IDs of each recent dataset.
    pub fn sample_records(&self) -> io::Result<IdSet> {
        let datasets = self.state.datasets.iter().rev().take(SAMPLED_DATASET_COUNT);
        let mut samples =
            foldhash::HashMap::from_iter(datasets.map(|dataset| (dataset.tag, BTreeSet::new())));
        self.record_log.read_entries(|entry| {
            if let Some(ids) = samples.get_mut(&entry.dataset_tag)
                && (ids.len() < SAMPLED_RECORDS_PER_DATASET || ids.last() > Some(&entry.id))
                && ids.insert(entry.id)
                && ids.len() > SAMPLED_RECORDS_PER_DATASET
            {
                ids.pop_last();
            }
        })?;
        Ok(samples.into_values().flatten().collect())
    }
}

/// Lists the datasets of the peer in `data_directory`. `is_stored` says whether a record is among its
/// own records. Blocks.
pub fn list_datasets(
    data_directory: &Path,
    is_stored: impl Fn(&IdPrefix) -> bool,
    is_withdrawn: impl Fn(&IdPrefix) -> bool,
) -> anyhow::Result<DatasetList> {
    let datasets = Datasets::load(data_directory)?;
    let (mut signer_tags, mut adoptions) = (Owners::default(), foldhash::HashSet::default());
    let old_datasets = datasets
        .iter_datasets()
        .filter(|it| it.unproven_ids.is_none());
    let old_tags = BTreeSet::from_iter(old_datasets.map(|dataset| dataset.tag));
    datasets.record_log.read_entries(|entry| {
        if !entry.is_signing() {
            if entry.is_proven() || old_tags.contains(&entry.dataset_tag) {
                adoptions.insert((entry.id, entry.dataset_tag));
            }
        } else if is_stored(&entry.id) {
            signer_tags.insert(entry.id, entry.dataset_tag);
        }
    })?;
    adoptions.retain(|(id, tag)| signer_tags.get(id) != Some(tag) && !is_withdrawn(id));
    let members = signer_tags.into_iter().chain(adoptions);
    let record_counts = members.counts_by(|(_, tag)| tag);
    let datasets = datasets.state.datasets.into_iter().rev();
    let summaries = datasets.map(|dataset| DatasetSummary {
        record_count: record_counts.get(&dataset.tag).copied().unwrap_or(0) as u64,
        imported_at_us: dataset.imported_at_us,
        omitted_row_count: dataset.skipped_row_count as u64,
        options: dataset.list_reusable_options(),
        columns: Vec::from_iter(dataset.columns),
        dropped_columns: Vec::from_iter(dataset.dropped_columns),
        name: dataset.name,
    });
    let datasets = summaries.collect();
    Ok(DatasetList { datasets })
}

/// Counts the records that were signed by the import `import_tag`, and for which `is_stored` holds.
/// Blocks.
pub fn count_imported_records(
    data_directory: &Path,
    import_tag: u32,
    is_stored: impl Fn(&IdPrefix) -> bool,
) -> io::Result<u64> {
    let mut count = 0;
    RecordLog::new(data_directory).read_entries(|entry| {
        count += u64::from(entry.import_tag == import_tag && is_stored(&entry.id));
    })?;
    Ok(count)
}
