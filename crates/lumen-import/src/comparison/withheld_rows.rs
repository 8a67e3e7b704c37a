//! The one rule for skipped, private and withdrawn rows: an import publishes new rows only while each such
//! row of its file is located among the omitted rows, or the user has answered for it.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lumen_core::IdPrefix;

use super::{Comparison, ImportPlan};
use crate::SOURCE_COLUMN;
use crate::columns::hash_column_name;
use crate::datasets::WithholdingReason::{
    Footer, PastLastLine, Private, Skipped, Summary, Withdrawn,
};
use crate::datasets::{
    ANY_SOURCE, IdSet, MISSING_ROWS, NO_TAG, RowHashes, STREAMS_TAG, WITHDRAWN_ROWS, WithheldRow,
    add_withdrawn_rows, get_owner_list_tag, hash_record_id, sum_record_hashes,
};
use crate::stable_hash::{hash_sequence, hash_value};

/// How an entry of the list concerns a file.
#[derive(Clone, Copy, PartialEq)]
enum Relevance {
    None,
    /// It is a row of another file, so only an equal row matters.
    Content,
    /// It is a row of this file, or of one that this file copies.
    Full,
}

/// What became of an entry's row.
#[derive(Clone, Copy, PartialEq)]
enum RowState {
    /// Nothing is known of it, and nothing is expected.
    Unchanged,
    /// The file has it, and this import omits it.
    Located,
    /// It is public, or an option of this import names it for publication.
    Released,
    /// It is among the new rows.
    New,
    /// It may be among the new rows, in another spelling.
    Missing,
}

/// The result of the rule for one import. Each pair has the withheld rows first, and the withdrawn ones second.
#[derive(Default)]
pub struct WithheldReview {
    /// The ascending indexes of the new rows that are in the list.
    pub new_indexes: [Vec<usize>; 2],
    pub missing_counts: [usize; 2],
    /// The number of the withdrawn records that the list lacks, and the sum of their hashes.
    pub unknown_count: usize,
    pub unknown_sum: u64,
    /// Whether a new row is in the list only by a key that other records can show to recur in unrelated files.
    pub has_short_key_match: bool,
    /// The list after the import.
    pub rows: Vec<WithheldRow>,
}

/// Finds the rows of a file by any of their hashes.
#[derive(Default)]
struct RowIndex(HashMap<u64, Vec<usize>>);

impl RowIndex {
    fn add_row(&mut self, index: usize, hashes: impl IntoIterator<Item = u64>) {
        for hash in hashes.into_iter().filter(|&hash| hash != 0) {
            let indexes = self.0.entry(hash).or_default();
            indexes.extend((indexes.last() != Some(&index)).then_some(index));
        }
    }

    fn get_rows(&self, hash: u64) -> &[usize] {
        self.0.get(&hash).map_or(&[], Vec::as_slice)
    }
}

/// Pairs entries with omitted rows. One row locates one entry of each group.
#[derive(Default)]
struct Locator {
    used_indexes: HashSet<usize>,
    /// For each hash, how many of its rows were tried.
    offsets: HashMap<u64, usize>,
}

impl Locator {
    fn locate_row(&mut self, omitted_rows: &RowIndex, hashes: RowHashes) -> bool {
        let mut hashes = [hashes.content, hashes.digest, hashes.key].into_iter();
        hashes.any(|hash| {
            let indexes = omitted_rows.get_rows(hash);
            !indexes.is_empty() && {
                let offset = self.offsets.entry(hash).or_default();
                let mut indexes = indexes[*offset..].iter().inspect(|_| *offset += 1);
                indexes.any(|&index| self.used_indexes.insert(index))
            }
        })
    }
}

impl Comparison<'_> {
    /// Identifies what a row is recognized by: the key columns, or else all published ones.
    pub(super) fn hash_layout(&self) -> u64 {
        match self.keys.is_empty() {
            true => hash_column_names(self.file.details.columns.keys()),
            false => hash_sequence(self.key_columns.iter().sorted()),
        }
    }

    fn get_list_tag(&self) -> u32 {
        (self.settings.dataset.as_ref()).map_or(STREAMS_TAG, |dataset| dataset.tag)
    }

    /// A line of units or a total recurs in every source.
    fn has_source(&self, row: &WithheldRow) -> bool {
        let source = row.hashes.source;
        self.sources.contains(&source) || source == ANY_SOURCE || row.reason == Summary
    }

    /// An import and its answers change no other entry.
    fn is_own_entry(&self, row: &WithheldRow) -> bool {
        row.dataset_tag == self.get_list_tag() && self.has_source(row)
    }

    /// Each entry that can concern the file, with its index in the list, and [`WithheldReview::has_short_key_match`].
    fn select_entries(
        &self,
        public_ids: &[IdPrefix],
        plan: &ImportPlan,
    ) -> (Vec<(usize, WithheldRow, Relevance)>, bool) {
        let (list, tag) = (&self.settings.withheld_list.rows, self.get_list_tag());
        let hash_ids = |is_needed: bool, ids: &mut dyn Iterator<Item = _>| {
            HashSet::from_iter(ids.take_while(|_| is_needed).map(hash_record_id))
        };
        let withdrawn_rows = || list.iter().filter(|row| row.reason == Withdrawn);
        let public_hashes = hash_ids(
            withdrawn_rows().next().is_some(),
            &mut public_ids.iter().copied(),
        );
        let member_hashes = hash_ids(
            withdrawn_rows().any(|row| row.dataset_tag != tag),
            &mut self.member_ids.union(&self.unproven_ids).copied(),
        );
        // The dataset's own entry for a row has its answer.
        let get_identity = |row: &WithheldRow| match row.record_hash {
            0 => hash_sequence([row.hashes.content, row.hashes.digest]),
            hash => hash,
        };
        let own_rows = list.iter().filter(|row| row.dataset_tag == tag);
        let own_rows = own_rows.filter(|row| self.has_source(row) || !row.is_expected);
        let own_identities = HashSet::from_iter(own_rows.map(get_identity));
        // Two files number their rows separately if a key of one is public with another row of the other.
        let is_published = |index: usize| !plan.is_new(index);
        let published_entries = list.iter().filter(|row| {
            row.dataset_tag != tag && self.find_key_index(row).is_some_and(is_published)
        });
        let mut separate_tags = HashSet::from_iter(published_entries.map(|row| row.dataset_tag));
        separate_tags.extend(
            plan.equal_key_tags
                .iter()
                .flat_map(|&tag| [tag, get_owner_list_tag(tag)]),
        );
        // Its sources, or the files without a dataset, are separate too.
        separate_tags.insert(tag);
        let mut has_short_key_match = false;
        let select_entry = |(index, mut row): (usize, WithheldRow)| {
            let (has_tag, has_source) = (row.dataset_tag == tag, self.has_source(&row));
            let is_shared = !has_tag && member_hashes.contains(&row.record_hash);
            // The file of another dataset may have lost the row, but this one has not said so.
            row.is_expected |= is_shared && !row.hashes.is_unknown();
            let owner = Some(row.dataset_tag).filter(|&tag| tag != STREAMS_TAG);
            let group = (owner.unwrap_or(NO_TAG), row.hashes.source);
            let is_copied = match group {
                (tag, ANY_SOURCE) => plan.copied_groups.iter().any(|it| it.0 == tag),
                _ => plan.copied_groups.contains(&group) && row.reason != Summary,
            };
            let is_same_file = has_tag && tag != STREAMS_TAG || is_shared;
            let is_same_name = is_same_file || self.settings.sibling_tags.contains(&group.0);
            // Nothing tells which file a record without a dataset came from.
            let is_unassigned = row.dataset_tag == NO_TAG && row.is_expected;
            let is_in_file = is_same_file && has_source || is_copied;
            // Unrelated files number their rows alike. Imports without a dataset have no other evidence.
            let is_stream_row = tag == STREAMS_TAG && group.0 == NO_TAG && row.reason == Withdrawn;
            let has_answer =
                !self.is_own_entry(&row) && own_identities.contains(&get_identity(&row));
            let has_long_key = self.may_identify_row(row.hashes.key);
            // A withdrawn dataset has no public key that could show its numbering to be separate.
            let has_unique_key = has_long_key
                || self.names_observation
                    && row.reason != Withdrawn
                    && self.find_key_index(&row).is_some()
                    && !separate_tags.contains(&row.dataset_tag);
            has_short_key_match |= has_unique_key && !has_long_key && !has_answer && !is_in_file;
            if has_answer || !is_in_file && !is_stream_row && !has_unique_key {
                row.hashes.key = 0;
            }
            let relevance = if public_hashes.contains(&row.record_hash) {
                Relevance::None
            } else if (is_in_file || is_unassigned) && !has_answer {
                Relevance::Full
            } else if (row.reason == Withdrawn || is_same_name) && (has_source || row.is_expected)
                || has_source && !plan.equal_rows.is_empty()
                || has_unique_key && row.hashes.key != 0
            {
                Relevance::Content
            } else {
                Relevance::None
            };
            (relevance != Relevance::None).then_some((index, row, relevance))
        };
        let entries = Vec::from_iter(list.iter().copied().enumerate().filter_map(select_entry));
        (entries, has_short_key_match)
    }

    /// The index of the file's row with the key of the entry `row`.
    fn find_key_index(&self, row: &WithheldRow) -> Option<usize> {
        self.keys.get(&row.hashes.key).copied()
    }

    /// Indexes the rows of the file that are not omitted, by those of their hashes that are in `searched_hashes`.
    /// `old_tags` are those of the datasets with a withdrawn key of release 0.3.0.
    fn index_rows(&self, searched_hashes: &HashSet<u64>, old_tags: &HashSet<u32>) -> RowIndex {
        let mut rows = RowIndex::default();
        let identities = self.identities.iter().enumerate();
        for (index, identity) in identities.take_while(|_| !searched_hashes.is_empty()) {
            let RowHashes { digest, key, .. } = RowHashes::from_identity(identity);
            let content = self.file.details.content_hashes.get(index).copied();
            // Release 0.3.0 stored the digest with the source, and the key of a withdrawn row with its tag.
            let old_keys =
                (old_tags.iter()).filter_map(|&tag| Some(hash_value((tag, identity.key?))));
            let hashes = [digest, key, identity.digest].into_iter();
            let hashes = hashes.chain(content).chain(old_keys);
            rows.add_row(index, hashes.filter(|hash| searched_hashes.contains(hash)));
        }
        rows
    }

    /// Whether the stored hashes of rows that left the file may differ from what those rows would have now.
    fn has_new_layout(&self, plan: &ImportPlan) -> bool {
        let corrected_count = plan.withdrawals.iter().filter_map(|it| it.1).count();
        let is_respelled = self.keys.is_empty()
            && plan.new_indexes.len() == self.identities.len()
            && 2 * corrected_count > plan.withdrawals.len().max(2)
            && plan.retimed_count == 0;
        let dataset = self.settings.get_stored_dataset();
        is_respelled || dataset.is_some_and(|it| it.get_layout_hash() != self.hash_layout())
    }

    /// Applies the rule to `plan`, whose rows are paired.
    pub(super) fn review_withheld_rows(
        &self,
        public_ids: &[IdPrefix],
        withdrawn_ids: &IdSet,
        plan: &ImportPlan,
    ) -> WithheldReview {
        let (settings, details, tag) = (self.settings, &self.file.details, self.get_list_tag());
        let (entries, has_short_key_match) = self.select_entries(public_ids, plan);
        let mut omitted_rows = RowIndex::default();
        let mut searched_hashes = HashSet::default();
        for (index, row) in details.omitted_rows.iter().enumerate() {
            let RowHashes {
                content,
                digest,
                key,
                source,
            } = row.hashes;
            let old_hashes = [
                digest.wrapping_add(source),
                hash_value((settings.get_dataset_tag(), key)),
            ];
            let old_hashes = old_hashes.into_iter().filter(|_| digest != 0);
            omitted_rows.add_row(index, [content, digest, key].into_iter().chain(old_hashes));
            searched_hashes.extend([content, digest]);
        }
        let mut old_tags = HashSet::from_iter([settings.get_dataset_tag()]);
        for (_, row, _) in &entries {
            if row.hashes.source == ANY_SOURCE && row.hashes.key != 0 && row.reason == Withdrawn {
                old_tags.insert(row.dataset_tag);
            }
            searched_hashes.extend([row.hashes.content, row.hashes.digest, row.hashes.key]);
        }
        let rows = self.index_rows(&searched_hashes, &old_tags);
        let has_new_layout = self.has_new_layout(plan);
        let is_tail_named = settings.overrides_last_line()
            || self.is_tail_unmoved(entries.iter().map(|it| &it.1), &rows);
        let mut review = WithheldReview {
            has_short_key_match,
            ..WithheldReview::default()
        };
        let mut locators = HashMap::<_, Locator>::default();
        let mut visited_hashes = HashMap::default();
        let mut states = Vec::new();
        for (_, row, relevance) in &entries {
            let (is_full, is_withdrawn) = (*relevance == Relevance::Full, row.reason == Withdrawn);
            let hashes = row.hashes;
            let locator = locators.entry((row.dataset_tag, is_withdrawn, is_full));
            let is_located = (row.is_expected || !is_withdrawn)
                && locator.or_default().locate_row(&omitted_rows, hashes);
            let is_released = is_tail_named && self.is_own_tail(row)
                || !is_withdrawn && self.is_named_for_publication(row, &rows);
            let mut is_new = false;
            // A located row may have an identical one that was never withheld, but no record tells which
            // of two rows was withdrawn.
            if is_withdrawn || !is_located && !is_released {
                for hash in [hashes.content, hashes.digest, hashes.key] {
                    let new_indexes = &mut review.new_indexes[usize::from(is_withdrawn)];
                    is_new |= *visited_hashes
                        .entry((hash, is_withdrawn))
                        .or_insert_with(|| {
                            let length = new_indexes.len();
                            new_indexes
                                .extend(rows.get_rows(hash).iter().filter(|it| plan.is_new(**it)));
                            new_indexes.len() > length
                        });
                }
            }
            // Another source can have the same key.
            let has_public_key = matches!(row.reason, Private | Withdrawn)
                && hashes.source != ANY_SOURCE
                && !rows.get_rows(hashes.key).is_empty();
            let has_public_copy =
                row.reason == Private && rows.get_rows(hashes.digest).len() as u64 > row.copy_count;
            // No option changes the hash of the content, but a record has none.
            let is_outdated = has_new_layout
                && self.is_own_entry(row)
                && hashes.content == 0
                && !hashes.is_unknown();
            states.push(match () {
                _ if is_new => RowState::New,
                _ if is_located => RowState::Located,
                _ if !is_full => RowState::Unchanged,
                _ if is_released || has_public_key || has_public_copy => RowState::Released,
                _ if row.is_expected || is_outdated => RowState::Missing,
                _ => RowState::Unchanged,
            });
        }
        // A total or a footer changes with every version, and the newly omitted row takes its place.
        let known_indexes = locators.get(&(tag, false, true)).map(|it| &it.used_indexes);
        let added_rows = details
            .omitted_rows
            .iter()
            .enumerate()
            .filter(|(index, row)| {
                row.reason != Private && known_indexes.is_none_or(|it| !it.contains(index))
            });
        let replaceable_states = std::iter::zip(&entries, &mut states).filter(|(entry, state)| {
            **state == RowState::Missing && matches!(entry.1.reason, Summary | Footer)
        });
        let replaceable_states = Vec::from_iter(replaceable_states.map(|(_, state)| state));
        if replaceable_states.len() <= added_rows.count() {
            (replaceable_states.into_iter()).for_each(|state| *state = RowState::Released);
        }
        let mut list = Vec::from_iter(settings.withheld_list.rows.iter().copied().map(Some));
        for ((index, row, relevance), state) in std::iter::zip(entries, states) {
            review.missing_counts[usize::from(row.reason == Withdrawn)] +=
                usize::from(state == RowState::Missing);
            let updated_row = self.update_entry(row, state);
            if self.is_own_entry(&row) {
                if state != RowState::Unchanged {
                    list[index] = updated_row;
                }
            } else if relevance == Relevance::Full && row.is_expected {
                // The next import of a copy no longer shows what it is a copy of.
                list.push(updated_row.filter(|it| tag != STREAMS_TAG || !it.is_expected));
            }
        }
        review.rows = list.into_iter().flatten().collect();
        review.rows.extend(self.list_omitted_rows(&rows));
        add_withdrawn_rows(&mut review.rows, self.list_withdrawn_rows(plan));
        for indexes in &mut review.new_indexes {
            indexes.sort_unstable();
            indexes.dedup();
        }
        let list = settings.withheld_list.rows.iter();
        let known_hashes = HashSet::from_iter(list.map(|row| row.record_hash));
        let is_unknown = |id: &&IdPrefix| !known_hashes.contains(&hash_record_id(**id));
        let unknown_ids = Vec::from_iter(withdrawn_ids.iter().filter(is_unknown));
        review.unknown_count = unknown_ids.len();
        review.unknown_sum = sum_record_hashes(unknown_ids);
        review
    }

    fn is_own_tail(&self, row: &WithheldRow) -> bool {
        matches!(row.reason, PastLastLine | Footer) && self.is_own_entry(row)
    }

    /// Whether an omitted row still follows the earlier `--last-line`, so that a higher one names it.
    fn is_tail_unmoved<'a>(
        &self,
        entries: impl Iterator<Item = &'a WithheldRow>,
        rows: &RowIndex,
    ) -> bool {
        let first_line = self.settings.get_earlier_last_line().map(|line| line + 1);
        let tail_rows = entries.filter(|row| self.is_own_tail(row));
        let mut indexes = tail_rows.flat_map(|row| rows.get_rows(row.hashes.content));
        indexes.any(|&index| Some(self.file.locations.line_numbers[index]) == first_line)
    }

    /// Whether `--keep-lines` or `--private-rows include` is the answer for `row`.
    fn is_named_for_publication(&self, row: &WithheldRow, rows: &RowIndex) -> bool {
        let (file, settings) = (self.file, self.settings);
        let is_named = |index: &usize| {
            let is_included = file.details.private_indexes.binary_search(index).is_ok();
            let line_number = &file.locations.line_numbers[*index];
            is_included && row.reason == Private
                || settings.options.keep_lines.contains(line_number)
        };
        rows.get_rows(row.hashes.content).iter().any(is_named)
    }

    /// The entry of this dataset for `row`, once the import is done. It has passed all questions by then.
    fn update_entry(&self, mut row: WithheldRow, state: RowState) -> Option<WithheldRow> {
        let is_withdrawn = row.reason == Withdrawn;
        if !self.is_own_entry(&row) {
            row.dataset_tag = self.get_list_tag();
            row.hashes.source = self.settings.get_source_hash();
        }
        match state {
            // The entry of the omitted row takes over.
            RowState::Located if is_withdrawn => row.is_expected = false,
            RowState::Released if is_withdrawn => (row.is_expected, row.hashes.key) = (false, 0),
            // The record stays known.
            RowState::New if is_withdrawn => {
                (row.is_expected, row.hashes) = (false, RowHashes::default())
            }
            RowState::Located | RowState::New | RowState::Released => return None,
            RowState::Missing if self.is_absence_confirmed(is_withdrawn) => {
                // An identical row is public, so nothing is left to withhold.
                if row.reason == Summary || row.copy_count > 0 {
                    return None;
                }
                row.is_expected = false;
            }
            RowState::Missing | RowState::Unchanged => {}
        }
        Some(row)
    }

    pub(super) fn is_absence_confirmed(&self, is_withdrawn: bool) -> bool {
        let settings = self.settings;
        settings.is_forgotten(MISSING_ROWS) || is_withdrawn && settings.is_forgotten(WITHDRAWN_ROWS)
    }

    fn list_omitted_rows(&self, rows: &RowIndex) -> impl Iterator<Item = WithheldRow> {
        let dataset_tag = self.get_list_tag();
        self.file.details.omitted_rows.iter().map(move |row| {
            // The next import finds the line of a skipped row by its content.
            let copy_hash = match row.reason {
                Skipped | Summary => row.hashes.content,
                _ => row.hashes.digest,
            };
            let mut hashes = row.hashes;
            // The key of a published row would pass for the release of this one.
            if self.keys.contains_key(&hashes.key) {
                hashes.key = 0;
            }
            WithheldRow {
                dataset_tag,
                reason: row.reason,
                is_expected: dataset_tag != STREAMS_TAG,
                copy_count: rows.get_rows(copy_hash).len() as u64,
                record_hash: 0,
                hashes,
            }
        })
    }

    /// `--replace` withdraws only rows that the file no longer publishes, so it is not expected to have them.
    fn list_withdrawn_rows(&self, plan: &ImportPlan) -> Vec<WithheldRow> {
        Vec::from_iter(plan.withdrawals.iter().map(|(row, successor)| {
            let mut hashes = RowHashes::from_identity(&row.identity);
            if let Some(index) = successor {
                hashes.key = 0;
                if self.identities[*index].digest == row.identity.digest {
                    hashes.digest = 0;
                }
            }
            WithheldRow {
                is_expected: false,
                ..WithheldRow::for_record(row.get_id(), self.get_list_tag(), hashes)
            }
        }))
    }
}

/// Ignores the order of `names`, and the source.
pub fn hash_column_names<'a>(names: impl IntoIterator<Item = &'a String>) -> u64 {
    let names = names.into_iter().filter(|name| *name != SOURCE_COLUMN);
    hash_sequence(names.map(hash_column_name).sorted())
}
