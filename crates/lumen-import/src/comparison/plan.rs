//! Pairs the rows of a file with published records, as multisets and by key.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use lumen_core::{IdPrefix, RecordId, Timestamp};
use rayon::prelude::*;

use super::Comparison;
use super::copy_hint::{SimilarDataset, find_similar_dataset};
use super::corrections::find_corrections;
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
    /// With `--replace`: the records to withdraw, each with the index of the row that corrects it.
    pub withdrawals: Vec<(PublishedRow, Option<usize>)>,
    /// The hashes of the withdrawn records whose rows this peer does not remember.
    pub unknown_target_hashes: Vec<u64>,
    /// With `--replace`: the record of each published row.
    pub record_ids: Vec<Option<RecordId>>,
    /// The records of the dataset that the file lacks, and that stay.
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
        let replaces = file_rows.settings.options.replace;
        // A holder, or this peer, may have a record until its retraction arrives.
        (published.rows).retain(|row| !published.withdrawn_ids.contains(&row.get_id()));
        let other_rows = (published.rows.iter()).filter(|row| !row.is_member || replaces);
        let samples = published.sample.iter().chain(&published.dataset_sample);
        let ids = other_rows
            .map(|row| row.get_id())
            .chain(samples.map(|entry| *entry.0));
        let owners = self.datasets.find_owners(&ids.collect())?;
        let mut plan = ImportPlan {
            unknown_target_hashes: self.find_unknown_targets(&published.withdrawn_ids),
            ..ImportPlan::default()
        };
        let mut missing_rows = Vec::new();
        let mut rows = std::mem::take(&mut published.rows);
        let row_count = rows.len();
        self.take_equal_rows(
            &mut rows,
            &owners,
            pending_ids,
            &published.withdrawn_times,
            &mut plan,
        );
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
            // A record that an earlier dataset has too is withdrawn only for a change or a mark.
            let is_shared = (self.get_owner(&owners, &row))
                .is_some_and(|tag| tag != file_rows.settings.get_dataset_tag());
            if replaces
                && (row.key_index.or(row.dropped_index).is_some() || row.is_member && !is_shared)
            {
                plan.withdrawals.push((row, key_index));
            } else if let Some(index) = key_index {
                if plan.timestamp_offsets[index].take().is_some() {
                    plan.changed_indexes.push(index);
                    plan.pending_ids.extend(pending_ids.get(&row.get_id()));
                } else if !self.replacement_ids.is_empty() {
                    // An interrupted `--replace` has published its correction.
                    missing_rows.push(row);
                }
            } else if let Some(index) = row.dropped_index {
                plan.exposed_indexes.push(index as usize);
            } else if row.is_member {
                missing_rows.push(row);
            } else {
                continue;
            }
            plan.adopted_ids
                .extend((!row.is_member).then_some(row.get_id()));
        }
        self.pair_corrections(&published, &mut plan)?;
        plan.missing_count = missing_rows.len();
        if replaces {
            let rows = plan
                .withdrawals
                .iter()
                .filter(|it| it.1.is_none() && it.0.dropped_index.is_none());
            missing_rows = rows.map(|it| it.0).collect();
        }
        let examples = missing_rows
            .iter()
            .filter_map(|row| self.describe_missing_row(row, &published));
        plan.missing_examples = examples.take(MAX_EXAMPLE_COUNT).collect();
        plan.changed_indexes.sort_unstable();
        plan.exposed_indexes.sort_unstable();
        plan.exposed_indexes.dedup();
        Ok(plan)
    }

    /// Gives the withdrawals of a file without a key their successors.
    fn pair_corrections(
        &self,
        published: &PublishedRows,
        plan: &mut ImportPlan,
    ) -> std::io::Result<()> {
        let (old_rows, successors): (Vec<_>, Vec<_>) = (plan.withdrawals.iter_mut())
            .filter(|(row, _)| row.dropped_index.is_none())
            .filter_map(|(row, successor)| {
                Some((&published.missing_cells.get(&row.digest)?[..], successor))
            })
            .unzip();
        if !old_rows.is_empty() {
            let is_candidate = |index: usize| {
                plan.record_ids[index].is_none_or(|id| {
                    self.replacement_ids.contains(&id.prefix())
                        && !published.successor_ids.contains(&id.prefix())
                })
            };
            let indexes = find_corrections(&old_rows, self.file_rows.file, is_candidate)?;
            std::iter::zip(successors, indexes).for_each(|(successor, index)| *successor = index);
        }
        Ok(())
    }

    /// An import without a dataset is compared with all records alike.
    fn get_owner(&self, owners: &Owners, row: &PublishedRow) -> Option<u32> {
        let dataset = self.file_rows.settings.dataset.as_ref();
        let tag = owners.get(&row.get_id()).copied();
        dataset.and(tag.filter(|&tag| tag != NO_TAG))
    }

    /// Removes from `rows` the records that equal a row of the file, and makes the other rows new.
    fn take_equal_rows(
        &self,
        rows: &mut Vec<PublishedRow>,
        owners: &Owners,
        pending_ids: &IdSet,
        withdrawn_times: &foldhash::HashSet<Timestamp>,
        plan: &mut ImportPlan,
    ) {
        let (identities, file) = (&self.file_rows.identities, self.file_rows.file);
        let keeps_equal_rows = self.file_rows.settings.options.keep_equal_rows;
        rows.par_sort_unstable_by(|left, right| {
            let get_rank = |row: &PublishedRow| {
                let owner = self.get_owner(owners, row);
                (
                    !row.is_member,
                    owner,
                    pending_ids.contains(&row.get_id()),
                    row.get_id(),
                )
            };
            (left.digest.cmp(&right.digest)).then_with(|| get_rank(left).cmp(&get_rank(right)))
        });
        let mut row_indexes = Vec::from_iter(0..identities.len());
        row_indexes.par_sort_unstable_by_key(|&index| (identities[index].digest, index));
        plan.timestamp_offsets = vec![None; identities.len()];
        if self.file_rows.settings.options.replace {
            plan.record_ids = vec![None; identities.len()];
        }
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
                if let Some(id) = plan.record_ids.get_mut(index) {
                    *id = Some(row.record_id);
                }
                plan.pending_ids.extend(pending_ids.get(&row.get_id()));
                if !row.is_member {
                    plan.equal_rows.push((index, self.get_owner(owners, row)));
                    plan.adopted_ids.push(row.get_id());
                    if !owners.contains_key(&row.get_id()) {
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
            // The network never takes the bytes of a withdrawn record again.
            let is_free = |&offset: &u32| {
                let time = base.map(|base| Timestamp(base.0 + i64::from(offset)));
                time.is_none_or(|time| {
                    !used_times.contains(&time) && !withdrawn_times.contains(&time)
                })
            };
            for (&index, offset) in indexes[paired_count..].iter().zip((0..).filter(is_free)) {
                plan.timestamp_offsets[index] = Some(offset);
            }
        }
        plan.equal_rows.sort_unstable();
        let mut is_paired = is_paired.into_iter();
        rows.retain(|_| is_paired.next() == Some(false));
    }

    /// The values of `row`, or its location if the file has it, but less often than the dataset.
    fn describe_missing_row(
        &self,
        row: &PublishedRow,
        published: &PublishedRows,
    ) -> Option<String> {
        if !self.file_rows.digests.contains(&row.digest) {
            let mut examples = published.missing_examples.iter();
            return Some(
                examples
                    .find(|(digest, _)| *digest == row.digest)?
                    .1
                    .clone(),
            );
        }
        let index = (self.file_rows.identities.iter()).position(|it| it.digest == row.digest)?;
        Some(format!(
            "another copy of {}",
            self.file_rows.file.locations.describe_row(index)
        ))
    }
}
