//! Compares a file with the author's records, exactly, and asks where the user must decide what is new.

mod copy_hint;
mod corrections;
mod digest_cache;
mod history;
mod identity;
mod listing;
mod plan;
mod published_rows;
mod questions;
pub mod stamp;
mod withheld_rows;

use std::collections::BTreeMap;

use anyhow::ensure;
pub use digest_cache::{DigestCache, RETRACTION_DIGEST};
pub use history::extend_history;
pub use identity::{DEFAULT_KEY_COLUMN, DroppedRow, RowIdentity, hash_value, list_key_columns};
pub use listing::{
    AuthorRecords, PENDING_WRITES, RecordScope, list_write_ids, may_lack_own_records,
    needs_network_search, select_writes,
};
use lumen_query::Members;
pub use plan::ImportPlan;
#[cfg(test)]
pub use published_rows::PublishedRows;

use crate::columns::hash_column_name;
use crate::datasets::{Datasets, IdSet, Settings, WithdrawnRows};
use crate::{ChoiceAction, QuestionKind, ValidatedFile};

/// The rows of a file, and what its dataset knows of the author's records.
pub struct Comparison<'a> {
    pub file: &'a ValidatedFile,
    pub settings: &'a Settings,
    pub datasets: &'a Datasets,
    pub identities: Vec<RowIdentity>,
    digests: foldhash::HashSet<u64>,
    /// Empty if rows are compared as a whole.
    key_columns: Vec<u64>,
    /// The row index of each key.
    pub keys: foldhash::HashMap<u64, usize>,
    /// Indexes into the dropped rows, by their ignored columns and digest.
    dropped_digests: BTreeMap<&'a [u64], foldhash::HashMap<u64, u32>>,
    dropped_keys: foldhash::HashMap<u64, u32>,
    /// The records that were signed for the dataset or joined it. Some may never have been stored.
    member_ids: IdSet,
    /// Those that an interrupted `--replace` has signed.
    replacement_ids: IdSet,
    withdrawn_rows: WithdrawnRows,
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
        let identify_row =
            |_, row: &Members| Some(RowIdentity::from_members(row, &key_columns, &[]));
        let identities = file.map_rows(|_| true, identify_row)?;
        let mut comparison = Self {
            file,
            settings,
            datasets,
            digests: identities.iter().map(|row| row.digest).collect(),
            identities,
            key_columns,
            keys: Default::default(),
            dropped_digests: Default::default(),
            dropped_keys: Default::default(),
            member_ids: IdSet::default(),
            replacement_ids: IdSet::default(),
            withdrawn_rows: WithdrawnRows::load(&datasets.data_directory)?,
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
        for (index, row) in (0..).zip(&file.details.dropped_rows) {
            let digests = comparison.dropped_digests.entry(&row.ignored_columns);
            digests.or_default().insert(row.identity.digest, index);
            (comparison.dropped_keys).extend(row.identity.key.map(|key| (key, index)));
        }
        if let Some(dataset) = settings.get_stored_dataset() {
            let (log, tags) = (&datasets.record_log, &dataset.replacement_tags);
            comparison.member_ids = log.list_ids(|entry| entry.dataset_tag == dataset.tag)?;
            if !tags.is_empty() {
                comparison.replacement_ids = log.list_ids(|it| tags.contains(&it.import_tag))?;
            }
        } else if comparison.may_ask_about_copy() {
            comparison.dataset_sample_ids = datasets.sample_records()?;
        }
        Ok(comparison)
    }

    fn index_keys(&mut self) -> Result<(), String> {
        let keys = Vec::from_iter(self.file.details.columns.keys().map(hash_column_name));
        let mut names = self.settings.options.key.iter();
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
