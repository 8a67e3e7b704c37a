//! Compares a file with the author's records, exactly, and asks where the user must decide what is new.

mod copy_hint;
mod corrections;
mod digest_cache;
mod doubts;
mod foreign_records;
mod history;
mod identity;
mod listing;
mod plan;
mod published_rows;
mod questions;
mod remote_records;
mod reused_answers;
pub mod stamp;
mod withheld_questions;
mod withheld_rows;

use std::collections::BTreeMap;
use std::io;

use anyhow::ensure;
pub use digest_cache::{DigestCache, RETRACTION_DIGEST};
pub use doubts::DoubtfulRow;
pub use history::extend_history;
pub use identity::{DEFAULT_KEY_COLUMN, DroppedRow, RowIdentity, hash_source, list_key_columns};
use identity::{KeyKind, is_recurring_entity};
use itertools::Itertools;
pub use listing::{
    AuthorRecords, PENDING_WRITES, RecordScope, list_write_ids, may_lack_own_records,
    needs_network_search, select_writes,
};
use lumen_core::Timestamp;
use lumen_query::Members;
pub use plan::ImportPlan;
pub use published_rows::PublishedRow;
#[cfg(test)]
pub use published_rows::PublishedRows;
pub use remote_records::{FAILED_SEARCH_NOTE, StampVerdict};
pub use withheld_rows::hash_column_names;

use crate::columns::hash_column_name;
use crate::datasets::{
    ColumnSet, Dataset, Datasets, IdSet, RowHashes, Settings, WITHDRAWN_ROWS, WithheldRow,
};
use crate::{ChoiceAction, QuestionKind, SOURCE_COLUMN, ValidatedFile};

/// The rows of a file, and what its dataset knows of the author's records.
pub struct Comparison<'a> {
    pub file: &'a ValidatedFile,
    pub settings: &'a Settings,
    pub datasets: &'a Datasets,
    pub identities: Vec<RowIdentity>,
    /// The index of the first row with each digest.
    digests: foldhash::HashMap<u64, u32>,
    /// The digests of the rows that have a source, without it.
    sourceless_digests: foldhash::HashSet<u64>,
    /// That of `--source` or 0, and those of the file's own column. Each is a separate set of observations.
    sources: foldhash::HashSet<u64>,
    /// The hashes of the names of the published columns, without that of the source.
    columns: foldhash::HashSet<u64>,
    dataset_columns: ColumnSet,
    /// Empty if rows are compared as a whole.
    key_columns: Vec<u64>,
    /// The row index of each key.
    pub keys: foldhash::HashMap<u64, usize>,
    /// Whether a key column names something else than a recurring entity.
    names_observation: bool,
    /// The highest kind among the keys, if they name observations.
    max_key_kind: KeyKind,
    /// Indexes into the dropped rows, by their ignored columns and digest.
    dropped_digests: BTreeMap<&'a [u64], foldhash::HashMap<u64, u32>>,
    dropped_keys: foldhash::HashMap<u64, u32>,
    /// The records that were signed for the dataset or have equalled one of its rows. Only those can be
    /// withdrawn. Some may never have been stored.
    member_ids: IdSet,
    /// See [`Datasets::list_unproven_ids`].
    unproven_ids: IdSet,
    /// The members that an interrupted `--replace` has signed.
    replacement_ids: IdSet,
    /// A few records of each recent dataset.
    dataset_sample_ids: IdSet,
}

impl<'a> Comparison<'a> {
    /// Blocks.
    pub fn new(
        file: &'a ValidatedFile,
        settings: &'a Settings,
        datasets: &'a Datasets,
    ) -> anyhow::Result<Self> {
        let key_columns = list_key_columns(&settings.options);
        let names = file.details.columns.keys().map(String::as_str);
        let mut key_names = names.filter(|name| key_columns.contains(&hash_column_name(name)));
        let names_observation = !key_names.all(is_recurring_entity);
        let identify_row =
            |_, row: &Members| Some(RowIdentity::from_members(row, &key_columns, &[]));
        let identities = file.map_rows(|_| true, identify_row)?;
        let dropped_identities = file.details.dropped_rows.iter().map(|row| &row.identity);
        let sources = identities
            .iter()
            .chain(dropped_identities)
            .map(|row| row.source);
        let sourced_rows = identities.iter().filter(|row| row.source != 0);
        let names = file
            .details
            .columns
            .keys()
            .filter(|name| *name != SOURCE_COLUMN);
        let mut comparison = Self {
            file,
            settings,
            datasets,
            digests: (identities.iter().enumerate().rev())
                .map(|(index, row)| (row.digest, index as u32))
                .collect(),
            sourceless_digests: sourced_rows
                .map(|row| RowHashes::from_identity(row).digest)
                .collect(),
            sources: (sources.filter(|&source| source != 0))
                .chain([settings.get_source_hash()])
                .dedup()
                .collect(),
            dataset_columns: match settings.get_stored_dataset() {
                Some(dataset) => ColumnSet::from_names(&dataset.columns),
                None => ColumnSet::from_names(
                    file.details
                        .columns
                        .keys()
                        .chain(&file.details.member_names),
                ),
            },
            columns: names.map(hash_column_name).collect(),
            identities,
            key_columns,
            keys: Default::default(),
            names_observation,
            max_key_kind: KeyKind::Short,
            dropped_digests: Default::default(),
            dropped_keys: Default::default(),
            member_ids: IdSet::default(),
            replacement_ids: IdSet::default(),
            unproven_ids: IdSet::default(),
            dataset_sample_ids: IdSet::default(),
        };
        if let Err(cause) = comparison.index_keys() {
            let key = settings.options.key.join(",");
            let question = QuestionKind::PublishedRows
                .ask(format!(
                    "nothing was published: the key is {key:?}, but {cause}"
                ))
                .with_input("Name other columns", "key", "COLUMN,...")
                .with_action("Compare whole rows", "key", ChoiceAction::Remove);
            ensure!(
                settings.options.key.is_empty(),
                settings.adapt_question(question)
            );
            (comparison.key_columns, comparison.keys) = Default::default();
        }
        if names_observation && !comparison.keys.is_empty() {
            let dropped_identities = file.details.dropped_rows.iter().map(|row| &row.identity);
            let identities = comparison.identities.iter().chain(dropped_identities);
            comparison.max_key_kind = identities.map(|row| row.key_kind).max().unwrap_or_default();
        }
        for (index, row) in (0..).zip(&file.details.dropped_rows) {
            let digests = comparison.dropped_digests.entry(&row.ignored_columns);
            digests.or_default().insert(row.identity.digest, index);
            (comparison.dropped_keys).extend(row.identity.key.map(|key| (key, index)));
        }
        if let Some(dataset) = settings.get_stored_dataset() {
            let (log, tags) = (&datasets.record_log, &dataset.replacement_tags);
            comparison.member_ids = datasets.list_member_ids(dataset)?;
            comparison.unproven_ids =
                datasets.list_unproven_ids(dataset, &comparison.member_ids)?;
            if !tags.is_empty() {
                comparison.replacement_ids = log.list_ids(|it| tags.contains(&it.import_tag))?;
            }
        } else if comparison.may_ask_about_copy() {
            comparison.dataset_sample_ids = datasets.sample_records()?;
        }
        Ok(comparison)
    }

    /// The dataset after the import of `plan`. Blocks.
    pub fn update_dataset(&self, plan: &ImportPlan, now: Timestamp) -> io::Result<Dataset> {
        let (settings, has_new_rows) = (self.settings, !plan.new_indexes.is_empty());
        let mut dataset = settings.update_dataset(self.file, !self.keys.is_empty(), now)?;
        dataset.unproven_ids = Some(plan.unproven_ids.iter().copied().sorted().collect());
        dataset.unlogged_record_sum = plan.unlogged_sum.unwrap_or(dataset.unlogged_record_sum);
        dataset.has_unknown_options = plan.has_unknown_options && plan.unseen_indexes.is_empty();
        self.update_answered_doubts(&mut dataset, plan);
        // Only an import with new rows has asked about the withheld ones.
        let stored_dataset = settings.get_stored_dataset().filter(|_| !has_new_rows);
        dataset.layout_hash =
            Some(stored_dataset.map_or(self.hash_layout(), Dataset::get_layout_hash));
        dataset.answered_withdrawal_sum = match settings.is_forgotten(WITHDRAWN_ROWS) {
            true => plan.review.unknown_sum,
            false => self.datasets.get_answered_sum(dataset.tag),
        };
        let rows = plan.review.rows.iter();
        let is_skipped = |row: &&WithheldRow| row.dataset_tag == dataset.tag && row.is_skipped();
        dataset.skipped_row_count = rows.filter(is_skipped).count();
        Ok(dataset)
    }

    /// Whether the key of `row` identifies its record in any file and source.
    fn has_global_key(&self, row: &RowIdentity) -> bool {
        row.key_kind.min(self.max_key_kind) == KeyKind::Global
    }

    /// Whether a withheld row of an unrelated file, whose stored key hash is `key`, may be a row of this one.
    fn may_identify_row(&self, key: u64) -> bool {
        let is_short = |&index: &usize| self.identities[index].key_kind == KeyKind::Short;
        self.max_key_kind >= KeyKind::SerialNumber && !self.keys.get(&key).is_some_and(is_short)
    }

    fn index_keys(&mut self) -> Result<(), String> {
        let keys = Vec::from_iter(self.file.details.columns.keys().map(hash_column_name));
        // If every row is private, no column is imported.
        let mut names = (self.settings.options.key.iter()).filter(|_| !self.identities.is_empty());
        if let Some(name) = names.find(|name| !keys.contains(&hash_column_name(name))) {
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

    /// Whether no option and no earlier import says what the file is.
    fn may_ask_about_copy(&self) -> bool {
        let (settings, options) = (self.settings, &self.settings.options);
        settings.get_stored_dataset().is_none()
            && options.dataset.is_none()
            && options.source.is_none()
            && (settings.dataset.is_some() || !options.append)
    }
}
