//! Pairs the rows of a file with published records, as multisets and by key.
//!
//! Only the records say what is published, so nothing can disagree with them after a crash.

use anyhow::Result;
use itertools::Itertools;
use lumen_client::data_directory::is_author_key_imported;
use lumen_core::{IdPrefix, RecordId, Timestamp};
use rayon::prelude::*;

use super::Comparison;
use super::copy_hint::{SimilarDataset, find_similar_dataset};
use super::corrections::find_corrections;
use super::identity::KeyKind;
use super::published_rows::{MAX_EXAMPLE_COUNT, PublishedRow, PublishedRows};
use super::withheld_rows::WithheldReview;
use crate::datasets::{FOREIGN_RECORDS, IdSet, NO_TAG, NetworkRecords, Owners, RowHashes};

/// Identical and withdrawn rows shift a timestamp by a microsecond each. This is the slack beyond that.
const TIMESTAMP_TOLERANCE_US: usize = 1_000_000;

/// What to do with each row of a file.
#[derive(Default)]
pub struct ImportPlan {
    /// `None` for a published row. For a new one, the microseconds to add to its timestamp, so that
    /// its record differs from those of identical rows.
    pub timestamp_offsets: Vec<Option<u32>>,
    /// The ascending indexes of the new rows.
    pub new_indexes: Vec<usize>,
    /// The published rows of the file that are not yet saved.
    pub pending_ids: Vec<IdPrefix>,
    /// The ascending indexes of the rows that equal a record outside the dataset, each with the tag
    /// of that record's dataset.
    pub equal_rows: Vec<(usize, Option<u32>)>,
    /// The index and the timestamp of those that were imported by an earlier release or another peer.
    pub unlogged_rows: Vec<(usize, Timestamp)>,
    /// Whether an import with unknown options has published rows of the file, and the dataset has not yet asked
    /// about the rows that it may have withheld.
    pub has_unknown_options: bool,
    /// With such options: the ascending indexes of the new rows that neither correct nor copy a record.
    pub unseen_indexes: Vec<usize>,
    /// Whether the import log shows that the import of those rows omitted lines.
    pub has_logged_omission: bool,
    /// The ascending indexes of the rows whose key is published with other values.
    pub changed_indexes: Vec<usize>,
    /// The ascending indexes of the dropped private rows that are published.
    pub exposed_indexes: Vec<usize>,
    /// The other dropped private rows that may be published, in ascending order: each index with such a record.
    pub possibly_exposed_rows: Vec<(usize, RecordId)>,
    /// The tags of the other datasets with a record that has the key of a row.
    pub equal_key_tags: foldhash::HashSet<u32>,
    /// With `--replace`: the records to withdraw, each with the index of the row that corrects it.
    pub withdrawals: Vec<(PublishedRow, Option<usize>)>,
    /// The records that the file may change, lack or mark as private, but that are no members, each with
    /// the tag of its dataset.
    pub foreign_rows: Vec<(PublishedRow, Option<u32>)>,
    /// The next value of [`Datasets::list_unproven_ids`](crate::datasets::Datasets::list_unproven_ids).
    pub unproven_ids: IdSet,
    /// The next value of [`Dataset::unlogged_record_sum`](crate::datasets::Dataset::unlogged_record_sum).
    pub unlogged_sum: Option<u64>,
    /// Whether a listing of all records of the author has some that no import of this peer has signed.
    pub has_unsigned_records: bool,
    /// Whether the search for the records of another computer was needed, but has failed.
    pub has_failed_search: bool,
    /// The rows that are published with another timestamp than the timestamp column gives.
    pub retimed_count: usize,
    /// The members that are not compared, because they have another source.
    pub other_source_count: usize,
    /// The tag and the source of each other set of records that the file has rows of.
    pub copied_groups: foldhash::HashSet<(u32, u64)>,
    /// The columns that an import with unknown options has published new rows without.
    pub omitted_columns: Vec<String>,
    pub review: WithheldReview,
    /// With `--replace`: the record of each published row.
    pub record_ids: Vec<Option<RecordId>>,
    /// Whether a record of the dataset equals no row that the import publishes or finds published.
    pub has_unequal_members: bool,
    /// The records of the dataset that the file lacks, and that stay.
    pub missing_count: usize,
    pub missing_examples: Vec<String>,
    /// The records that join the dataset, because each equals a row.
    pub adopted_ids: Vec<IdPrefix>,
    /// Whether the file has every row that the author has published.
    pub has_all_published_rows: bool,
    /// Whether the file has every record with the dataset's columns that the record log lacks.
    pub has_all_unlogged_rows: bool,
    pub similar_dataset: Option<SimilarDataset>,
    /// Whether records that neither are in the dataset nor equal a row can change the plan.
    pub needs_all_records: bool,
}

impl ImportPlan {
    pub fn is_new(&self, row_index: usize) -> bool {
        self.timestamp_offsets[row_index].is_some()
    }

    /// `paired_ids` are the records that equal a public row of the file.
    fn select_possibly_exposed_rows(
        &mut self,
        published: &PublishedRows,
        paired_ids: impl Iterator<Item = IdPrefix>,
    ) {
        let withdrawn_ids = self.withdrawals.iter().map(|(row, _)| row.get_id());
        let excluded_ids = IdSet::from_iter(paired_ids.chain(withdrawn_ids));
        let records = published.private_row_records.iter().filter(|(id, index)| {
            !excluded_ids.contains(&id.prefix())
                && !published.withdrawn_ids.contains(&id.prefix())
                && (self.exposed_indexes.binary_search(&(*index as usize))).is_err()
        });
        let rows = records.map(|&(id, index)| (index as usize, id)).sorted();
        self.possibly_exposed_rows = rows.dedup_by(|left, right| left.0 == right.0).collect();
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
        let withdrawn_ids = &published.withdrawn_ids;
        // A holder, or this peer, may have a record until its retraction arrives.
        (published.rows).retain(|row| !withdrawn_ids.contains(&row.get_id()));
        let public_ids = Vec::from_iter(published.rows.iter().map(PublishedRow::get_id));
        let needs_owner = |row: &&PublishedRow| {
            !row.is_member || self.settings.options.replace || self.is_mistimed(row, &published)
        };
        let samples = published.sample.iter().chain(&published.dataset_sample);
        let ids = (published
            .rows
            .iter()
            .filter(needs_owner)
            .map(PublishedRow::get_id))
        .chain(samples.map(|entry| *entry.0))
        .chain(
            (published.network_records.iter())
                .flat_map(|it| &it.compatible_ids)
                .copied(),
        )
        .chain(published.copied_records.iter().map(|entry| entry.0))
        .chain(published.equal_key_ids.iter().copied());
        let owners = self.datasets.find_owners(&ids.collect())?;
        let mut plan = ImportPlan {
            unproven_ids: &self.unproven_ids - withdrawn_ids,
            other_source_count: (published.other_source_ids.iter())
                .filter(|id| !withdrawn_ids.contains(id))
                .count(),
            ..ImportPlan::default()
        };
        // Two sources can have a few equal rows.
        let get_tag = |id: &IdPrefix| *owners.get(id).unwrap_or(&NO_TAG);
        let get_group = |(id, hashes): &(IdPrefix, RowHashes)| (get_tag(id), hashes.source);
        let group_counts = published
            .copied_records
            .iter()
            .counts_by(get_group)
            .into_iter();
        let copied_groups = group_counts.filter(|(_, count)| 2 * count > self.identities.len());
        (plan.copied_groups).extend(copied_groups.map(|(group, _)| group));
        let has_unlogged_original = (published.copied_records.iter()).any(|record| {
            !owners.contains_key(&record.0) && plan.copied_groups.contains(&get_group(record))
        });
        plan.equal_key_tags = published.equal_key_ids.iter().map(get_tag).collect();
        let rows = self.take_unequal_rows(&mut published, &owners, pending_ids, &mut plan);
        let unequal_ids = IdSet::from_iter(rows.iter().map(PublishedRow::get_id));
        plan.has_all_published_rows = public_ids.len() - rows.len() == published.total_count;
        if self.may_ask_about_copy() {
            plan.similar_dataset = find_similar_dataset(self, &published, &owners, &plan)?;
        }
        plan.omitted_columns = self.find_omitted_columns(&published.narrow_records, &plan)?;
        let (members, other_rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(|it| it.is_member);
        plan.has_unequal_members = !members.is_empty();
        let recent_ids = self.find_recent_records(&mut published, &owners, &mut plan)?;
        self.select_foreign_rows(other_rows, &members, &recent_ids, &owners, &mut plan);
        let mut missing_rows = self.classify_rows(members, &owners, pending_ids, &mut plan);
        self.pair_corrections(&published, &mut plan)?;
        if !published.private_row_records.is_empty() {
            let paired_ids = public_ids.iter().filter(|id| !unequal_ids.contains(id));
            plan.select_possibly_exposed_rows(&published, paired_ids.copied());
        }
        plan.missing_count = missing_rows.len();
        if self.settings.options.replace {
            let rows = plan.withdrawals.iter().filter(|it| it.1.is_none());
            missing_rows =
                Vec::from_iter(rows.map(|it| it.0).filter(|it| it.dropped_index.is_none()));
        }
        // The file can have a row, but less often than the dataset.
        let describe_row = |row: &PublishedRow| match self.digests.get(&row.identity.digest) {
            Some(&index) => {
                let location = self.file.locations.describe_row(index as usize);
                Some(format!("another copy of {location}"))
            }
            None => published
                .missing_examples
                .get(&row.identity.digest)
                .cloned(),
        };
        let examples = missing_rows.iter().filter_map(describe_row);
        plan.missing_examples = examples.take(MAX_EXAMPLE_COUNT).collect();
        plan.has_unknown_options = self.has_unknown_options(&plan, has_unlogged_original)?;
        if plan.has_unknown_options {
            plan.unseen_indexes = self.list_unseen_rows(&published, &plan);
        }
        plan.review = self.review_withheld_rows(&public_ids, &published.withdrawn_ids, &plan);
        plan.needs_all_records |= plan.review.has_short_key_match;
        Ok(plan)
    }

    /// See [`ImportPlan::has_unknown_options`]. `has_unlogged_original` says that the file copies unlogged records
    /// of another source. Blocks.
    fn has_unknown_options(&self, plan: &ImportPlan, has_unlogged_original: bool) -> Result<bool> {
        let is_first_import = match &self.settings.dataset {
            Some(dataset) if dataset.has_unknown_options => return Ok(true),
            Some(_) => self.settings.get_stored_dataset().is_none(),
            None if is_author_key_imported(&self.datasets.data_directory)? => {
                plan.new_indexes.len() == self.identities.len()
            }
            // Stdin adopts no record, and would always ask about the rows of `lumen put` on the only computer.
            None => return Ok(false),
        };
        let has_unknown_original = has_unlogged_original
            || self.datasets.iter_datasets().any(|original| {
                let mut groups = plan.copied_groups.iter();
                original.has_unknown_options && groups.any(|group| group.0 == original.tag)
            });
        Ok(is_first_import && has_unknown_original
            || !plan.unlogged_rows.is_empty() && self.find_earlier_version(plan)?.is_none())
    }

    /// See [`ImportPlan::unseen_indexes`].
    fn list_unseen_rows(&self, published: &PublishedRows, plan: &ImportPlan) -> Vec<usize> {
        let successors =
            foldhash::HashSet::from_iter(plan.withdrawals.iter().filter_map(|it| it.1));
        let mut copy_counts = published.copied_records.iter().counts_by(|it| it.1.digest);
        let mut indexes = plan.new_indexes.clone();
        indexes.retain(|index| {
            let digest = RowHashes::from_identity(&self.identities[*index]).digest;
            let copy_count = copy_counts.get_mut(&digest).filter(|count| **count > 0);
            !successors.contains(index) && copy_count.map(|count| *count -= 1).is_none()
        });
        indexes
    }

    /// The records with the dataset's columns that the record log lacks, if the author has published
    /// elsewhere since the dataset last saw them. Blocks.
    fn find_recent_records(
        &self,
        published: &mut PublishedRows,
        owners: &Owners,
        plan: &mut ImportPlan,
    ) -> Result<IdSet> {
        let Some(NetworkRecords {
            mut all_ids,
            compatible_ids: mut ids,
        }) = published.network_records.take()
        else {
            return Ok(IdSet::default());
        };
        all_ids.extend(&published.withdrawn_ids);
        let sum = self.datasets.sum_unsigned_records(all_ids)?;
        ids.retain(|id| !owners.contains_key(id) && !published.withdrawn_ids.contains(id));
        plan.adopted_ids.iter().for_each(|id| _ = ids.remove(id));
        plan.has_all_unlogged_rows = self.settings.dataset.is_some() && ids.is_empty();
        let dataset = self.settings.get_stored_dataset();
        if dataset.is_none_or(|it| it.unlogged_record_sum == sum)
            || self.settings.is_forgotten(FOREIGN_RECORDS)
        {
            ids.clear();
        }
        plan.has_unsigned_records = sum != 0;
        plan.unlogged_sum = ids.is_empty().then_some(sum);
        Ok(ids)
    }

    /// Whether `row` is the record of a dropped row, whichever file it came from. A serial number may be a
    /// Unix time, so it proves that only if the other cells are equal too.
    fn is_dropped_row_record(&self, row: &PublishedRow) -> bool {
        let has_long_key = row.identity.key_kind.min(self.max_key_kind) > KeyKind::Short;
        row.dropped_index.is_some()
            && (self.has_global_key(&row.identity) || has_long_key && row.has_dropped_cells)
    }

    /// Selects those of `rows`, which are no members and equal no row, that may be versions of the file's rows.
    fn select_foreign_rows(
        &self,
        rows: Vec<PublishedRow>,
        unequal_members: &[PublishedRow],
        recent_ids: &IdSet,
        owners: &Owners,
        plan: &mut ImportPlan,
    ) {
        let (dataset, options) = (&self.settings.dataset, &self.settings.options);
        // Keys such as 1, 2 and 3 recur in unrelated files. So those of another dataset, or of the records
        // without one, count only if the file has some of its rows, or if an option says so.
        let mut related_owners =
            foldhash::HashSet::from_iter(plan.equal_rows.iter().map(|it| it.1));
        let is_copy = (plan.similar_dataset.as_ref()).is_some_and(|similar| similar.0.is_none());
        if options.append && is_copy
            || dataset.is_none() && (options.append || !options.key.is_empty())
        {
            related_owners.insert(None);
        }
        // A new file of private rows has no public one that could show what it is.
        let is_unidentified = self.identities.is_empty() && self.member_ids.is_empty();
        plan.needs_all_records =
            (is_unidentified || !related_owners.is_empty()) && !self.keys.is_empty();
        let get_indexes = |row: &PublishedRow| (row.key_index, row.dropped_index);
        let member_indexes = foldhash::HashSet::from_iter(unequal_members.iter().map(get_indexes));
        for row in rows {
            let owner = self.get_owner(owners, &row);
            let is_recent = recent_ids.contains(&row.get_id());
            let is_related = related_owners.contains(&owner) || self.is_dropped_row_record(&row);
            if !(row.is_unproven || is_recent || is_unidentified || is_related) {
                continue;
            }
            // A row has one record, so any other with its key is that of another file.
            let has_other_record = match get_indexes(&row) {
                (None, None) => !(row.is_unproven || is_recent && options.replace),
                (Some(index), _) if !plan.is_new(index as usize) => true,
                indexes => member_indexes.contains(&indexes),
            };
            if has_other_record || self.settings.is_forgotten(FOREIGN_RECORDS) {
                plan.unproven_ids.remove(&row.get_id());
            } else {
                plan.unproven_ids.insert(row.get_id());
                plan.foreign_rows.push((row, owner));
            }
        }
    }

    /// Decides what becomes of the `members` that equal no row, and of the foreign rows. Returns those that the
    /// file lacks, and that stay.
    fn classify_rows(
        &self,
        members: Vec<PublishedRow>,
        owners: &Owners,
        pending_ids: &IdSet,
        plan: &mut ImportPlan,
    ) -> Vec<PublishedRow> {
        let foreign_rows = Vec::from_iter(plan.foreign_rows.iter().map(|it| it.0));
        let mut missing_rows = Vec::new();
        for row in members.into_iter().chain(foreign_rows) {
            let key_index = row.key_index.map(|index| index as usize);
            // A record that an earlier dataset has too is withdrawn only for a change or a mark.
            let has_row = row.key_index.or(row.dropped_index).is_some();
            let may_withdraw = row.is_member && (has_row || self.is_own(owners, &row));
            if self.settings.options.replace && may_withdraw {
                plan.withdrawals.push((row, key_index));
            } else if let Some(index) = key_index {
                if plan.timestamp_offsets[index].take().is_some() {
                    plan.changed_indexes.push(index);
                    plan.pending_ids.extend(pending_ids.get(&row.get_id()));
                } else if row.is_member && !self.replacement_ids.is_empty() {
                    // An interrupted `--replace` has published its correction.
                    missing_rows.push(row);
                }
            } else if let Some(index) = row.dropped_index {
                plan.exposed_indexes.push(index as usize);
            } else {
                missing_rows.push(row);
            }
        }
        plan.update_new_indexes();
        plan.changed_indexes.sort_unstable();
        plan.exposed_indexes.sort_unstable();
        plan.exposed_indexes.dedup();
        missing_rows
    }

    /// Whether no earlier dataset has the member `row`.
    fn is_own(&self, owners: &Owners, row: &PublishedRow) -> bool {
        let owner = self.get_owner(owners, row);
        row.is_member && owner.is_none_or(|tag| tag == self.settings.get_dataset_tag())
    }

    /// Whether the timestamp column gives the row that equals `row` another time than its record has.
    fn is_mistimed(&self, row: &PublishedRow, published: &PublishedRows) -> bool {
        let index = self.digests.get(&row.identity.digest);
        let time = index.and_then(|&index| *self.file.timestamps.get(index as usize)?);
        let max_offset =
            TIMESTAMP_TOLERANCE_US + published.total_count + published.withdrawn_ids.len();
        time.is_some_and(|time| {
            !(0..max_offset as i64).contains(&row.timestamp.0.saturating_sub(time.0))
        })
    }

    /// Gives the withdrawals of a file without a key their successors.
    fn pair_corrections(&self, published: &PublishedRows, plan: &mut ImportPlan) -> Result<()> {
        let (old_rows, successors): (Vec<_>, Vec<_>) = (plan.withdrawals.iter_mut())
            .filter(|(row, successor)| row.dropped_index.is_none() && successor.is_none())
            .filter_map(|(row, it)| {
                Some((&published.missing_cells.get(&row.identity.digest)?[..], it))
            })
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
        let options = &self.settings.options;
        let (keeps_equal_rows, replaces) = (options.keep_equal_rows, options.replace);
        let mut rows = std::mem::take(&mut published.rows);
        let is_outdated =
            |row: &PublishedRow| self.is_own(owners, row) && self.is_mistimed(row, published);
        let get_rank = |row: &PublishedRow| {
            let (owner, id) = (self.get_owner(owners, row), row.get_id());
            let membership = (!row.is_member, !row.is_unproven, owner);
            (membership, is_outdated(row), pending_ids.contains(&id), id)
        };
        rows.par_sort_unstable_by(|left, right| {
            (left.identity.digest.cmp(&right.identity.digest))
                .then_with(|| get_rank(left).cmp(&get_rank(right)))
        });
        let mut row_indexes = Vec::from_iter(0..identities.len());
        row_indexes.par_sort_unstable_by_key(|&index| (identities[index].digest, index));
        plan.timestamp_offsets = vec![None; identities.len()];
        if replaces {
            plan.record_ids = vec![None; identities.len()];
        }
        let (mut is_paired, mut start) = (vec![false; rows.len()], 0);
        let get_digest = |index: usize| identities[index].digest;
        for indexes in row_indexes.chunk_by(|&left, &right| get_digest(left) == get_digest(right)) {
            let digest = get_digest(indexes[0]);
            // The digests ascend, so the search continues after the previous one.
            start += rows[start..]
                .iter()
                .take_while(|it| it.identity.digest < digest)
                .count();
            let count = rows[start..]
                .iter()
                .take_while(|it| it.identity.digest == digest)
                .count();
            let matches = &mut rows[start..start + count];
            let (mut paired_count, mut corrected_count) = (0, 0);
            for (row, is_paired) in matches.iter_mut().zip(&mut is_paired[start..]) {
                let [index, ..] = indexes[paired_count..indexes.len() - corrected_count] else {
                    break;
                };
                let (id, is_known) = (row.get_id(), row.is_member || row.is_unproven);
                if is_outdated(row) {
                    plan.retimed_count += 1;
                    if replaces {
                        corrected_count += 1;
                        row.key_index = Some(indexes[indexes.len() - corrected_count] as u32);
                        continue;
                    }
                } else if keeps_equal_rows && !is_known {
                    continue;
                }
                (*is_paired, paired_count) = (true, paired_count + 1);
                (plan.record_ids.get_mut(index)).map(|id| id.replace(row.record_id));
                plan.pending_ids.extend(pending_ids.get(&id));
                if !row.is_member {
                    plan.adopted_ids.push(id);
                    plan.unproven_ids.remove(&id);
                    let tag = *owners.get(&id).unwrap_or(&NO_TAG);
                    plan.copied_groups.insert((tag, row.identity.source));
                }
                if !is_known {
                    plan.equal_rows.push((index, self.get_owner(owners, row)));
                    if !owners.contains_key(&id) {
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
