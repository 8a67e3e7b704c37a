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

pub use digest_cache::{CACHE_ENTRY_BYTES, DigestCache, RETRACTION_DIGEST};
pub use history::extend_history;
pub use identity::{DEFAULT_KEY_COLUMN, DroppedRow, RowIdentity, hash_value, list_key_columns};
pub use listing::{
    RecordLister, list_pending_ids, list_write_ids, needs_network_search, visit_author_records,
};
pub use plan::ImportPlan;
use published_rows::FileRows;
#[cfg(test)]
pub use published_rows::PublishedRows;

use crate::ValidatedFile;
use crate::datasets::{Datasets, IdSet, Settings, WithdrawnRows};

pub struct Comparison<'a> {
    pub file_rows: FileRows<'a>,
    pub datasets: &'a Datasets,
    /// The records that were signed for the dataset or joined it. Some may never have been stored.
    pub member_ids: IdSet,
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
        let mut comparison = Self {
            file_rows: FileRows::new(file, settings)?,
            datasets,
            member_ids: IdSet::default(),
            replacement_ids: IdSet::default(),
            withdrawn_rows: WithdrawnRows::load(&datasets.data_directory)?,
            dataset_sample_ids: IdSet::default(),
        };
        if let Some(dataset) = settings.get_stored_dataset() {
            let (log, tags) = (&datasets.record_log, &dataset.replacement_tags);
            comparison.member_ids = log.list_ids(|entry| entry.dataset_tag == dataset.tag)?;
            if !tags.is_empty() {
                comparison.replacement_ids =
                    log.list_ids(|entry| tags.contains(&entry.import_tag))?;
            }
        } else if comparison.may_ask_about_copy() {
            comparison.dataset_sample_ids = datasets.sample_records()?;
        }
        Ok(comparison)
    }

    /// Whether no option and no earlier import says what the file is.
    fn may_ask_about_copy(&self) -> bool {
        let settings = self.file_rows.settings;
        let options = &settings.options;
        settings.get_stored_dataset().is_none()
            && options.dataset.is_none()
            && options.source.is_none()
            && (settings.dataset.is_some() || !options.append)
    }
}
