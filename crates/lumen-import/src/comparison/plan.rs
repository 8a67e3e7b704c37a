//! Pairs the rows of a file with published records, as multisets and by key.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use lumen_core::{IdPrefix, Timestamp};
use rayon::prelude::*;

use super::Comparison;
use super::copy_hint::{SimilarDataset, find_similar_dataset};
use super::published_rows::{MAX_EXAMPLE_COUNT, PublishedRow, PublishedRows};
use crate::datasets::{IdSet, NO_TAG, Owners};

/// What to do with each row of a file.
#[derive(Default)]
pub struct ImportPlan {
    /// `None` for a published row. For a new one, the microseconds to add to its timestamp, so that
    /// its record differs from those of identical rows.
    pub timestamp_offsets: Vec<Option<u32>>,
    /// The published rows of the file that are not yet saved.
    pub pending_ids: Vec<IdPrefix>,
    /// The ascending indexes of the rows that equal a record outside the dataset, each with the tag
    /// of that record's dataset.
    pub equal_rows: Vec<(usize, Option<u32>)>,
    /// The index and the timestamp of those that were imported by an earlier release or another peer.
    pub unlogged_rows: Vec<(usize, Timestamp)>,
    /// Whether the import log shows that the import of those rows omitted lines.
    pub has_logged_omission: bool,
    /// The ascending indexes of the rows whose key is published with other values.
    pub changed_indexes: Vec<usize>,
    /// The ascending indexes of the dropped private rows that are published.
    pub exposed_indexes: Vec<usize>,
    /// The records of the dataset that the file lacks.
    pub missing_count: usize,
    pub missing_examples: Vec<String>,
    /// The records that join the dataset without being signed for it.
    pub adopted_ids: Vec<IdPrefix>,
    /// Whether the file has every row that the author has published.
    pub has_all_published_rows: bool,
    pub similar_dataset: Option<SimilarDataset>,
    /// Whether records that neither are in the dataset nor equal a row can change the plan.
    pub needs_all_records: bool,
}

impl ImportPlan {
    pub fn iter_new_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.timestamp_offsets.len()).filter(|&index| self.timestamp_offsets[index].is_some())
    }
}

impl Comparison<'_> {
    /// Blocks.
    pub fn pair_rows(
        &self,
        mut published: PublishedRows,
        pending_ids: &IdSet,
    ) -> anyhow::Result<ImportPlan> {
        let file_rows = &self.file_rows;
        let other_rows = published.rows.iter().filter(|row| !row.is_member);
        let samples = published.sample.iter().chain(&published.dataset_sample);
        let ids = other_rows
            .map(|row| row.id)
            .chain(samples.map(|entry| *entry.0));
        let owners = self.datasets.find_owners(&ids.collect())?;
        let mut plan = ImportPlan {
            missing_examples: std::mem::take(&mut published.missing_examples),
            ..ImportPlan::default()
        };
        let mut rows = std::mem::take(&mut published.rows);
        let row_count = rows.len();
        self.take_equal_rows(&mut rows, &owners, pending_ids, &mut plan);
        plan.has_all_published_rows = row_count - rows.len() == published.total_count;
        if self.may_ask_about_copy() {
            plan.similar_dataset = find_similar_dataset(self, &published, &owners, &plan)?;
        }
        // Keys such as 1, 2 and 3 recur in unrelated files. So those of records without a dataset
        // count only if other such records are rows of this file, or if an option says so.
        let (dataset, options) = (&file_rows.settings.dataset, &file_rows.settings.options);
        let is_copy = (plan.similar_dataset.as_ref()).is_some_and(|similar| similar.0.is_none());
        let is_related = plan.equal_rows.iter().any(|(_, owner)| owner.is_none())
            || options.append && is_copy
            || dataset.is_none() && (options.append || !options.key.is_empty());
        plan.needs_all_records = is_related
            && !(file_rows.keys.is_empty() && file_rows.file.details.dropped_rows.is_empty());
        for row in rows {
            let is_claimed = is_related && self.get_owner(&owners, &row).is_none();
            if !row.is_member && !is_claimed {
                continue;
            }
            let key_index = row.key_index.map(|index| index as usize);
            if let Some(index) = key_index {
                if plan.timestamp_offsets[index].take().is_some() {
                    plan.changed_indexes.push(index);
                    plan.pending_ids.extend(pending_ids.get(&row.id));
                }
            } else if let Some(index) = row.dropped_index {
                plan.exposed_indexes.push(index as usize);
            } else if row.is_member {
                plan.missing_count += 1;
                self.add_copy_example(&row, &mut plan.missing_examples);
            } else {
                continue;
            }
            plan.adopted_ids.extend((!row.is_member).then_some(row.id));
        }
        plan.changed_indexes.sort_unstable();
        plan.exposed_indexes.sort_unstable();
        plan.exposed_indexes.dedup();
        Ok(plan)
    }

    /// An import without a dataset is compared with all records alike.
    fn get_owner(&self, owners: &Owners, row: &PublishedRow) -> Option<u32> {
        let dataset = self.file_rows.settings.dataset.as_ref();
        let tag = owners.get(&row.id).copied();
        dataset.and(tag.filter(|&tag| tag != NO_TAG))
    }

    /// Removes from `rows` the records that equal a row of the file, and makes the other rows new.
    fn take_equal_rows(
        &self,
        rows: &mut Vec<PublishedRow>,
        owners: &Owners,
        pending_ids: &IdSet,
        plan: &mut ImportPlan,
    ) {
        let (identities, file) = (&self.file_rows.identities, self.file_rows.file);
        let keeps_equal_rows = self.file_rows.settings.options.keep_equal_rows;
        rows.par_sort_unstable_by(|left, right| {
            let get_rank = |row: &PublishedRow| {
                let owner = self.get_owner(owners, row);
                (!row.is_member, owner, pending_ids.contains(&row.id), row.id)
            };
            (left.digest.cmp(&right.digest)).then_with(|| get_rank(left).cmp(&get_rank(right)))
        });
        let mut row_indexes = Vec::from_iter(0..identities.len());
        row_indexes.par_sort_unstable_by_key(|&index| (identities[index].digest, index));
        plan.timestamp_offsets = vec![None; identities.len()];
        let mut is_paired = vec![false; rows.len()];
        let get_digest = |index: usize| identities[index].digest;
        for indexes in row_indexes.chunk_by(|&left, &right| get_digest(left) == get_digest(right)) {
            let digest = get_digest(indexes[0]);
            let start = rows.partition_point(|row| row.digest < digest);
            let matches =
                &rows[start..][..rows[start..].partition_point(|row| row.digest == digest)];
            let is_usable = |row: &&PublishedRow| row.is_member || !keeps_equal_rows;
            let mut paired_count = 0;
            for (&index, row) in indexes.iter().zip(matches.iter().filter(is_usable)) {
                is_paired[start + paired_count] = true;
                paired_count += 1;
                plan.pending_ids.extend(pending_ids.get(&row.id));
                if !row.is_member {
                    plan.equal_rows.push((index, self.get_owner(owners, row)));
                    plan.adopted_ids.push(row.id);
                    if !owners.contains_key(&row.id) {
                        plan.unlogged_rows.push((index, row.timestamp));
                    }
                }
            }
            if paired_count == indexes.len() {
                continue;
            }
            // Batches are sent concurrently, so an interrupted import can leave gaps in the offsets.
            let used_times = foldhash::HashSet::from_iter(matches.iter().map(|row| row.timestamp));
            let base = file.timestamps.get(indexes[0]).copied().flatten();
            let is_free = |&offset: &u32| {
                base.is_none_or(|base| !used_times.contains(&Timestamp(base.0 + i64::from(offset))))
            };
            for (&index, offset) in indexes[paired_count..].iter().zip((0..).filter(is_free)) {
                plan.timestamp_offsets[index] = Some(offset);
            }
        }
        plan.equal_rows.sort_unstable();
        let mut is_paired = is_paired.into_iter();
        rows.retain(|_| is_paired.next() == Some(false));
    }

    /// Describes the missing `row` if the file has it, but less often than the dataset.
    fn add_copy_example(&self, row: &PublishedRow, examples: &mut Vec<String>) {
        let mut identities = self.file_rows.identities.iter();
        if examples.len() < MAX_EXAMPLE_COUNT
            && self.file_rows.digests.contains(&row.digest)
            && let Some(index) = identities.position(|identity| identity.digest == row.digest)
        {
            let location = self.file_rows.file.locations.describe_row(index);
            examples.push(format!("another copy of {location}"));
        }
    }
}
