//! Pairs the rows of a file with published records, as multisets and by key.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use anyhow::Result;
use itertools::Itertools;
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
    /// The ascending indexes of the new rows, and of those that the author has withdrawn before.
    pub new_indexes: Vec<usize>,
    pub withdrawn_indexes: Vec<usize>,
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
    /// The withdrawn records whose rows this peer does not remember.
    pub unknown_target_ids: Vec<IdPrefix>,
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
    pub fn is_new(&self, row_index: usize) -> bool {
        self.timestamp_offsets[row_index].is_some()
    }

    fn update_new_indexes(&mut self) {
        self.new_indexes = self
            .timestamp_offsets
            .iter()
            .positions(Option::is_some)
            .collect();
    }
}

impl Comparison<'_> {
    /// Blocks.
    pub fn pair_rows(
        &self,
        mut published: PublishedRows,
        pending_ids: &IdSet,
    ) -> Result<ImportPlan> {
        let (dataset, options) = (&self.settings.dataset, &self.settings.options);
        let replaces = options.replace;
        // A holder, or this peer, may have a record until its retraction arrives.
        (published.rows).retain(|row| !published.withdrawn_ids.contains(&row.get_id()));
        let other_rows = (published.rows.iter()).filter(|row| !row.is_member || replaces);
        let samples = published.sample.iter().chain(&published.dataset_sample);
        let ids = (other_rows.map(PublishedRow::get_id)).chain(samples.map(|entry| *entry.0));
        let owners = self.datasets.find_owners(&ids.collect())?;
        let ids = published.rows.iter().map(PublishedRow::get_id);
        let withdrawn_hashes = self.withdrawn_rows.list_hashes(ids);
        let (mut plan, mut missing_rows) = (ImportPlan::default(), Vec::new());
        let ids = published.withdrawn_ids.iter();
        (plan.unknown_target_ids)
            .extend(ids.filter(|id| !self.withdrawn_rows.contains_record(**id)));
        let row_count = published.rows.len();
        let rows = self.take_unequal_rows(&mut published, &owners, pending_ids, &mut plan);
        plan.has_all_published_rows = row_count - rows.len() == published.total_count;
        if self.may_ask_about_copy() {
            plan.similar_dataset = find_similar_dataset(self, &published, &owners, &plan)?;
        }
        // Keys such as 1, 2 and 3 recur in unrelated files. So those of records without a dataset
        // count only if other such records are rows of this file, or if an option says so.
        let is_copy = (plan.similar_dataset.as_ref()).is_some_and(|similar| similar.0.is_none());
        let is_related = plan.equal_rows.iter().any(|(_, owner)| owner.is_none())
            || options.append && is_copy
            || dataset.is_none() && (options.append || !options.key.is_empty());
        plan.needs_all_records =
            is_related && !(self.keys.is_empty() && self.file.details.dropped_rows.is_empty());
        for row in rows {
            let is_claimed = is_related && self.get_owner(&owners, &row).is_none();
            if !row.is_member && !is_claimed {
                continue;
            }
            let key_index = row.key_index.map(|index| index as usize);
            // A record that an earlier dataset has too is withdrawn only for a change or a mark.
            let owner = self.get_owner(&owners, &row);
            let is_own =
                row.is_member && owner.is_none_or(|it| it == self.settings.get_dataset_tag());
            if replaces && (row.key_index.or(row.dropped_index).is_some() || is_own) {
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
            (plan.adopted_ids).extend((!row.is_member).then_some(row.get_id()));
        }
        plan.update_new_indexes();
        plan.withdrawn_indexes = plan.new_indexes.clone();
        (plan.withdrawn_indexes).retain(|&index| {
            self.hash_row(index)
                .iter()
                .any(|it| withdrawn_hashes.contains(it))
        });
        self.pair_corrections(&published, &mut plan)?;
        plan.missing_count = missing_rows.len();
        if replaces {
            let rows = plan.withdrawals.iter().filter(|it| it.1.is_none());
            missing_rows =
                Vec::from_iter(rows.map(|it| it.0).filter(|it| it.dropped_index.is_none()));
        }
        // The file can have a row, but less often than the dataset.
        let describe_row = |row: &PublishedRow| match self.digests.contains(&row.digest) {
            true => (self
                .identities
                .iter()
                .position(|it| it.digest == row.digest))
            .map(|index| {
                format!(
                    "another copy of {}",
                    self.file.locations.describe_row(index)
                )
            }),
            false => published.missing_examples.get(&row.digest).cloned(),
        };
        let examples = missing_rows.iter().filter_map(describe_row);
        plan.missing_examples = examples.take(MAX_EXAMPLE_COUNT).collect();
        plan.changed_indexes.sort_unstable();
        plan.exposed_indexes.sort_unstable();
        plan.exposed_indexes.dedup();
        Ok(plan)
    }

    /// Gives the withdrawals of a file without a key their successors.
    fn pair_corrections(&self, published: &PublishedRows, plan: &mut ImportPlan) -> Result<()> {
        let (old_rows, successors): (Vec<_>, Vec<_>) = (plan.withdrawals.iter_mut())
            .filter(|(row, _)| row.dropped_index.is_none())
            .filter_map(|(row, it)| Some((&published.missing_cells.get(&row.digest)?[..], it)))
            .unzip();
        if !old_rows.is_empty() {
            let is_candidate = |index: usize| {
                plan.record_ids[index].is_none_or(|id| {
                    self.replacement_ids.contains(&id.prefix())
                        && !published.successor_ids.contains(&id.prefix())
                })
            };
            let indexes = find_corrections(&old_rows, self.file, is_candidate)?;
            std::iter::zip(successors, indexes).for_each(|(successor, index)| *successor = index);
        }
        Ok(())
    }

    /// An import without a dataset is compared with all records alike.
    fn get_owner(&self, owners: &Owners, row: &PublishedRow) -> Option<u32> {
        let dataset = self.settings.dataset.as_ref();
        let tag = owners.get(&row.get_id()).copied();
        dataset.and(tag.filter(|&tag| tag != NO_TAG))
    }

    /// Pairs the rows of the file with equal records, and makes the others new. Returns the other records.
    fn take_unequal_rows(
        &self,
        published: &mut PublishedRows,
        owners: &Owners,
        pending_ids: &IdSet,
        plan: &mut ImportPlan,
    ) -> Vec<PublishedRow> {
        let (identities, file) = (&self.identities, self.file);
        let keeps_equal_rows = self.settings.options.keep_equal_rows;
        let mut rows = std::mem::take(&mut published.rows);
        let get_rank = |row: &PublishedRow| {
            let (owner, id) = (self.get_owner(owners, row), row.get_id());
            (!row.is_member, owner, pending_ids.contains(&id), id)
        };
        rows.par_sort_unstable_by(|left, right| {
            (left.digest.cmp(&right.digest)).then_with(|| get_rank(left).cmp(&get_rank(right)))
        });
        let mut row_indexes = Vec::from_iter(0..identities.len());
        row_indexes.par_sort_unstable_by_key(|&index| (identities[index].digest, index));
        plan.timestamp_offsets = vec![None; identities.len()];
        if self.settings.options.replace {
            plan.record_ids = vec![None; identities.len()];
        }
        let (mut is_paired, mut start) = (vec![false; rows.len()], 0);
        let get_digest = |index: usize| identities[index].digest;
        for indexes in row_indexes.chunk_by(|&left, &right| get_digest(left) == get_digest(right)) {
            let digest = get_digest(indexes[0]);
            // The digests ascend, so the search continues after the previous one.
            start += rows[start..]
                .iter()
                .take_while(|it| it.digest < digest)
                .count();
            let count = rows[start..]
                .iter()
                .take_while(|it| it.digest == digest)
                .count();
            let matches = &rows[start..start + count];
            let is_usable = |row: &&PublishedRow| row.is_member || !keeps_equal_rows;
            let mut paired_count = 0;
            for (&index, row) in indexes.iter().zip(matches.iter().filter(is_usable)) {
                is_paired[start + paired_count] = true;
                paired_count += 1;
                (plan.record_ids.get_mut(index)).map(|id| id.replace(row.record_id));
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
                time.is_none_or(|it| {
                    !used_times.contains(&it) && !published.withdrawn_times.contains(&it)
                })
            };
            for (&index, offset) in indexes[paired_count..].iter().zip((0..).filter(is_free)) {
                plan.timestamp_offsets[index] = Some(offset);
            }
        }
        plan.equal_rows.sort_unstable();
        let mut is_paired = is_paired.into_iter();
        rows.retain(|_| is_paired.next() == Some(false));
        plan.update_new_indexes();
        rows
    }
}
