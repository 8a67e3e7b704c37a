//! Asks before a new row is published that the user has withheld before, or has marked private.

use std::collections::BTreeSet;

use super::identity::RowIdentity;
use super::{Comparison, FileRows, ImportPlan};
use crate::datasets::WITHHELD_ROWS;
use crate::{ChoiceAction, Question, QuestionKind, SOURCE_COLUMN};

impl FileRows<'_> {
    /// The keys of the dropped private rows, and the digests that they would have without their marks.
    pub fn hash_private_rows(&self) -> BTreeSet<u64> {
        let source_digest = self
            .settings
            .options
            .source
            .as_deref()
            .map_or(0, |source| RowIdentity::hash_cell(SOURCE_COLUMN, source));
        let identities = self.file.dropped_rows.iter().map(|row| row.identity);
        let hashes = identities.map(|row| [Some(row.digest.wrapping_add(source_digest)), row.key]);
        hashes.flatten().flatten().collect()
    }
}

impl Comparison<'_> {
    /// A mark is lost with its column, or when a workbook is saved as CSV. A copy under another name,
    /// or on stdin, does not have the options of its dataset.
    pub(super) fn ask_about_withheld_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let (file, settings) = (self.file_rows.file, self.file_rows.settings);
        if settings.is_forgotten(WITHHELD_ROWS) {
            return None;
        }
        // An unrelated file can have an equal row or key by chance.
        let is_copy = !plan.equal_rows.is_empty();
        let datasets = match is_copy {
            true => Vec::from_iter(self.datasets.iter_datasets()),
            false => Vec::from_iter(settings.get_stored_dataset()),
        };
        let marked_hashes = self.file_rows.hash_private_rows();
        let has_lost_mark = |hash: u64| {
            let mut datasets = datasets.iter();
            datasets.any(|dataset| dataset.private_rows.contains(&hash))
                && !marked_hashes.contains(&hash)
        };
        let indexes = Vec::from_iter(plan.iter_new_indexes().filter(|index| {
            let row = self.file_rows.identities[*index];
            // A row that has a mark is new only with `--private-rows include`.
            (has_lost_mark(row.digest) || row.key.is_some_and(has_lost_mark))
                && file.private_indexes.binary_search(index).is_err()
                || is_copy && (file.named_lines.foreign_indexes.binary_search(index)).is_ok()
        }));
        (!indexes.is_empty()).then(|| {
            let message = format!(
                "an earlier import withheld {} that this one would publish. A private mark may have been lost, or the file is a copy without the options of its dataset",
                self.describe_rows(&indexes)
            );
            Question::new(QuestionKind::PrivateData, message)
                .with_action("Omit them", "skip_lines", ChoiceAction::Enter("LINE,...".into()))
                .with_choice("Publish them", "forget", settings.extend_forget_list(WITHHELD_ROWS))
        })
    }

    /// An earlier `--private-rows include` was an answer about the rows of that time.
    pub(super) fn ask_about_included_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let mut indexes = self.file_rows.file.private_indexes.clone();
        indexes.retain(|&index| plan.timestamp_offsets[index].is_some());
        (self.file_rows.settings.is_reused("private_rows") && !indexes.is_empty()).then(|| {
            let message = format!(
                "an earlier import included private rows, but these are new and marked private: {}",
                self.describe_rows(&indexes)
            );
            Question::new(QuestionKind::PrivateData, message)
                .with_choice("Publish the file without them", "private_rows", "drop")
                .with_choice(
                    "Publish them too, with their locations",
                    "private_rows",
                    "include",
                )
        })
    }
}
