//! Asks before a new row is published that the user has withheld or withdrawn before, or has marked private.

use std::collections::BTreeSet;

use super::{Comparison, ImportPlan, RowIdentity};
use crate::datasets::{
    Dataset, MISSING_ROWS, RowHashes, WITHDRAWN_ROWS, WITHHELD_ROWS, WithdrawnRows,
};
use crate::{Question, QuestionKind, SOURCE_COLUMN, format_count, format_names};

impl Comparison<'_> {
    /// For each dropped private row: the hash of its cells, its digest without its mark, and its key.
    fn iter_private_rows(&self) -> impl Iterator<Item = Vec<u64>> {
        let source = self.settings.options.source.as_deref();
        let source_digest = source.map_or(0, |name| RowIdentity::hash_cell(SOURCE_COLUMN, name));
        self.file.details.dropped_rows.iter().map(move |row| {
            let digest = row.identity.digest.wrapping_add(source_digest);
            [&[row.content_hash, digest], row.identity.key.as_slice()].concat()
        })
    }

    fn hash_private_rows(&self) -> BTreeSet<u64> {
        self.iter_private_rows().flatten().collect()
    }

    /// The rows that `dataset` has dropped as private, and that the file has neither with nor without a mark.
    pub(super) fn find_missing_private_rows(&self, dataset: &Dataset) -> BTreeSet<Vec<u64>> {
        if self.settings.is_forgotten(MISSING_ROWS) || self.settings.has_other_source() {
            return BTreeSet::new();
        }
        let (mut rows, marked_hashes) = (dataset.marked_rows.clone(), self.hash_private_rows());
        let is_present = |hash: &u64| {
            marked_hashes.contains(hash)
                || self.digests.contains(hash)
                || self.keys.contains_key(hash)
        };
        rows.retain(|hashes| !hashes.iter().any(is_present));
        rows
    }

    pub fn update_private_rows(&self, dataset: &mut Dataset) {
        dataset.marked_rows = self.find_missing_private_rows(dataset);
        dataset.marked_rows.extend(self.iter_private_rows());
        if self.settings.is_forgotten(WITHHELD_ROWS) {
            dataset.private_rows.clear();
        }
        dataset.private_rows.extend(self.hash_private_rows());
    }

    pub(super) fn hash_row(&self, index: usize) -> RowHashes {
        let row = self.identities[index];
        WithdrawnRows::hash_row(row.digest, row.key, self.settings.get_dataset_tag())
    }

    /// `lumen withdraw` leaves the row in the file, and an older version of the file has it again.
    /// After a restore of the key or of a disk, any new row may be one that was withdrawn.
    pub(super) fn ask_about_withdrawn_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let (message, label) = if self.settings.is_forgotten(WITHDRAWN_ROWS) {
            return None;
        } else if !plan.withdrawn_indexes.is_empty() {
            let rows = self.describe_rows(&plan.withdrawn_indexes);
            (
                format!("you have withdrawn {rows} that this import would publish again"),
                "Publish them",
            )
        } else if !plan.unknown_target_ids.is_empty() && !plan.new_indexes.is_empty() {
            let records = format_count(plan.unknown_target_ids.len(), "record");
            let rows = self.describe_rows(&plan.new_indexes);
            let message = format!(
                "your key has withdrawn {records} that this peer does not remember, so this import may publish such a row again among {rows}"
            );
            (
                message,
                "Publish the new rows, once each withdrawn row is omitted or deleted",
            )
        } else {
            return None;
        };
        let question = (QuestionKind::PrivateData.ask(message)).with_input(
            "Delete the withdrawn rows from the file, or omit them",
            "skip_lines",
            "LINE,...",
        );
        Some(question.with_choice(
            label,
            "forget",
            self.settings.extend_forget_list(WITHDRAWN_ROWS),
        ))
    }

    /// Durably forgets the rows that `plan` publishes, and remembers those that it withdraws.
    pub fn update_withdrawn_rows(&self, plan: &ImportPlan) -> std::io::Result<()> {
        let is_forgotten = self.settings.is_forgotten(WITHDRAWN_ROWS);
        if plan.withdrawals.is_empty() && !is_forgotten {
            return Ok(());
        }
        let (mut rows, tag) = (self.withdrawn_rows.clone(), self.settings.get_dataset_tag());
        let hashes = plan
            .withdrawn_indexes
            .iter()
            .flat_map(|&it| self.hash_row(it));
        rows.forget_hashes(&hashes.collect());
        for id in plan.unknown_target_ids.iter().filter(|_| is_forgotten) {
            rows.insert_record(*id, RowHashes::default());
        }
        for (row, successor) in &plan.withdrawals {
            let key = row.key.filter(|_| successor.is_none());
            rows.insert_record(row.get_id(), WithdrawnRows::hash_row(row.digest, key, tag));
        }
        rows.save()
    }

    /// A mark is lost with its column, or when a workbook is saved as CSV. A copy under another name,
    /// or on stdin, does not have the options of its dataset.
    pub(super) fn ask_about_withheld_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let (details, settings) = (&self.file.details, self.settings);
        let foreign_indexes = &details.named_lines.foreign_indexes;
        if settings.is_forgotten(WITHHELD_ROWS) {
            return None;
        }
        // An unrelated file can have an equal row or key by chance.
        let is_copy = !plan.equal_rows.is_empty();
        let datasets = match is_copy {
            true => Vec::from_iter(self.datasets.iter_datasets()),
            false => Vec::from_iter(settings.get_stored_dataset()),
        };
        let marked_hashes = self.hash_private_rows();
        let has_lost_mark = |hash: u64| {
            let mut datasets = datasets.iter();
            datasets.any(|dataset| dataset.private_rows.contains(&hash))
                && !marked_hashes.contains(&hash)
        };
        let indexes = Vec::from_iter(plan.new_indexes.iter().copied().filter(|index| {
            let row = self.identities[*index];
            // A row that has a mark is new only with `--private-rows include`.
            (has_lost_mark(row.digest) || row.key.is_some_and(has_lost_mark))
                && details.private_indexes.binary_search(index).is_err()
                || is_copy && foreign_indexes.binary_search(index).is_ok()
        }));
        let (cause, indexes) = match indexes.is_empty() {
            false => ("withheld", indexes),
            true => ("may have withheld", self.find_passed_rows(plan)),
        };
        let rows = self.describe_rows(&indexes);
        let message = format!(
            "an earlier import {cause} {rows} that this one would publish. A private mark may have been lost, or this import lacks the options of that one"
        );
        let names = settings.extend_forget_list(WITHHELD_ROWS);
        let question = QuestionKind::PrivateData
            .ask(message)
            .with_input("Omit them", "skip_lines", "LINE,...")
            .with_choice("Publish them", "forget", names);
        (!indexes.is_empty()).then_some(question)
    }

    /// The new rows that an import with unknown options has seemingly read without publishing them:
    /// those above its last row, or all if it omitted lines or the file is older than its records.
    fn find_passed_rows(&self, plan: &ImportPlan) -> Vec<usize> {
        let (file, options) = (self.file, &self.settings.options);
        let is_answered = !options.skip_lines.is_empty() || options.last_line.is_some();
        let Some(&(last_index, _)) = plan.unlogged_rows.iter().max().filter(|_| !is_answered)
        else {
            return Vec::new();
        };
        let first_time = plan.unlogged_rows.iter().map(|row| row.1).min();
        let is_unchanged = file.modified_at.is_some() && file.modified_at < first_time;
        let mut indexes = plan.new_indexes.clone();
        // Another file can have a few equal rows.
        let is_version =
            indexes.partition_point(|&index| index < last_index) <= plan.unlogged_rows.len();
        let is_passed = |index| is_version && (is_unchanged || index < last_index);
        indexes.retain(|&index| plan.has_logged_omission || is_passed(index));
        indexes
    }

    /// An earlier `--private-columns include` was an answer about whole columns, and about the
    /// other private values of that time.
    pub(super) fn ask_about_included_values(&self, plan: &ImportPlan) -> Option<Question> {
        let (file, settings) = (self.file, self.settings);
        let is_reused = settings.is_reused("private_columns");
        let dataset = settings.get_stored_dataset().filter(|_| is_reused)?;
        let (mut names, mut indexes) = (Vec::new(), BTreeSet::new());
        for ((name, is_whole), row_indexes) in &file.details.private_cells {
            let new_indexes = Vec::from_iter(row_indexes.iter().filter(|it| plan.is_new(**it)));
            let is_covered = *is_whole && dataset.included_columns.contains(name);
            if !is_covered && !new_indexes.is_empty() {
                names.push(name);
                indexes.extend(new_indexes);
            }
        }
        let columns = format_names(&names);
        let rows = self.describe_rows(&Vec::from_iter(indexes));
        let message = format!(
            "an earlier import included private values, but those in {columns} are new: {rows}"
        );
        let question = QuestionKind::PrivateData
            .ask(message)
            .with_choice("Omit all private values", "private_columns", "drop")
            .with_choice("Publish them too", "private_columns", "include");
        (!names.is_empty()).then_some(question)
    }

    /// An earlier `--private-rows include` was an answer about the rows of that time.
    pub(super) fn ask_about_included_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let mut indexes = self.file.details.private_indexes.clone();
        indexes.retain(|&index| plan.is_new(index));
        let rows = self.describe_rows(&indexes);
        let question = QuestionKind::PrivateData
            .ask(format!("an earlier import included private rows, but these are new and marked private: {rows}"))
            .with_choice("Publish the file without them", "private_rows", "drop")
            .with_choice("Publish them too, with their locations", "private_rows", "include");
        (self.settings.is_reused("private_rows") && !indexes.is_empty()).then_some(question)
    }
}
