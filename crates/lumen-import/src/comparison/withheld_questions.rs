//! The questions that the review of the withheld rows causes.

use super::{Comparison, ImportPlan};
use crate::datasets::WithholdingReason::{PastLastLine, Skipped};
use crate::datasets::{MISSING_ROWS, WITHDRAWN_ROWS, WITHHELD_ROWS};
use crate::{Question, QuestionKind, format_count};

/// A longer list is no usable command line.
const MAX_OFFERED_LINE_COUNT: usize = 200;

impl Comparison<'_> {
    /// Asks about the new rows that are in the list.
    pub(super) fn ask_about_listed_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let [withheld_indexes, withdrawn_indexes] = &plan.review.new_indexes;
        let (cause, withheld_indexes) = match withheld_indexes.is_empty() {
            true => ("may have withheld", &self.find_passed_rows(plan)),
            false => ("withheld", withheld_indexes),
        };
        let is_open =
            |indexes: &[usize], name| !indexes.is_empty() && !self.settings.is_forgotten(name);
        let (message, name, indexes) = if is_open(withheld_indexes, WITHHELD_ROWS) {
            let message = self.describe_withheld_rows(cause, withheld_indexes);
            (message, WITHHELD_ROWS, withheld_indexes)
        } else if is_open(withdrawn_indexes, WITHDRAWN_ROWS) {
            let rows = self.describe_rows(withdrawn_indexes);
            let message = format!("you have withdrawn {rows} that this import would publish again");
            (message, WITHDRAWN_ROWS, withdrawn_indexes)
        } else {
            return None;
        };
        Some(self.create_withheld_question(message, indexes, "Publish them", name))
    }

    /// Asks about the first new rows of a dataset that has so far only adopted or copied the records of an import
    /// with unknown options. Ask it last, because the answer to another question can show them to be corrections.
    pub(super) fn ask_about_unseen_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let indexes = self.select_unseen_rows(plan);
        // Otherwise `find_passed_rows` has judged them.
        let is_open = plan.unlogged_rows.is_empty() && !self.settings.is_forgotten(WITHHELD_ROWS);
        (is_open && !indexes.is_empty()).then(|| {
            let message = self.describe_withheld_rows("may have withheld", indexes);
            self.create_withheld_question(message, indexes, "Publish them", WITHHELD_ROWS)
        })
    }

    /// Nothing tells an appended row from one that another computer has withheld at the end of the file.
    /// The question about unknown withdrawals covers all new rows too, and names that cause.
    fn select_unseen_rows<'a>(&self, plan: &'a ImportPlan) -> &'a [usize] {
        match self.has_unanswered_withdrawals(plan) {
            true => &[],
            false => &plan.unseen_indexes,
        }
    }

    fn describe_withheld_rows(&self, cause: &str, indexes: &[usize]) -> String {
        let rows = self.describe_rows(indexes);
        format!(
            "an earlier import {cause} {rows} that this one would publish. A private mark may have been lost, or this import lacks the options of that one"
        )
    }

    /// Asks if there are new rows while a withheld or withdrawn one is not located.
    pub(super) fn ask_about_unlocated_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let (review, settings) = (&plan.review, self.settings);
        let rows = self.describe_rows(&plan.new_indexes);
        let describe_absence = |count, cause| {
            let missing_rows = format_count(count, "row");
            format!(
                "the file no longer has {missing_rows} that {cause}. After an edit or a change of the columns, such a row may be among the new ones: {rows}"
            )
        };
        let [withheld_count, withdrawn_count] = review.missing_counts;
        let (message, name) = if plan.new_indexes.is_empty() {
            return None;
        } else if self.has_unanswered_withdrawals(plan) && !settings.is_forgotten(WITHDRAWN_ROWS) {
            let records = format_count(review.unknown_count, "record");
            let mut message = format!(
                "your key has withdrawn {records} that this peer does not remember, so this import may publish such a row again among {rows}"
            );
            if plan.has_unknown_options {
                message += ". Those can also include rows that an earlier import withheld";
            }
            (message, WITHDRAWN_ROWS)
        } else if withdrawn_count > 0 && !self.is_absence_confirmed(true) {
            (
                describe_absence(withdrawn_count, "you have withdrawn"),
                MISSING_ROWS,
            )
        } else if withheld_count > 0 && !self.is_absence_confirmed(false) {
            (
                describe_absence(withheld_count, "an earlier import omitted"),
                MISSING_ROWS,
            )
        } else {
            return None;
        };
        let label = "Publish the new rows, once each such row is omitted or deleted";
        Some(self.create_withheld_question(message, &[], label, name))
    }

    /// Whether the key has withdrawn unknown rows that no earlier import of the dataset has asked about.
    fn has_unanswered_withdrawals(&self, plan: &ImportPlan) -> bool {
        let (review, settings) = (&plan.review, self.settings);
        // Different files pass through stdin, so an answer does not cover one with another peer's rows.
        let is_answered = self.datasets.get_answered_sum(settings.get_dataset_tag())
            == review.unknown_sum
            && (settings.dataset.is_some() || plan.unlogged_rows.is_empty());
        review.unknown_count > 0 && !is_answered
    }

    /// `indexes` are those of the rows, if they are known. `name` is the value of `--forget` that publishes them.
    fn create_withheld_question(
        &self,
        message: String,
        indexes: &[usize],
        label: &str,
        name: &str,
    ) -> Question {
        let (file, mut question) = (self.file, QuestionKind::PrivateData.ask(message));
        if !file.summary.format.has_lines() || file.locations.has_several_tables {
            question.message += "\nTo omit such a row, delete it from the file";
        } else if (1..=MAX_OFFERED_LINE_COUNT).contains(&indexes.len()) {
            let lines = indexes
                .iter()
                .map(|&index| file.locations.line_numbers[index]);
            question = question.with_choice(
                "Omit these rows",
                "skip_lines",
                self.settings.extend_skip_list(lines),
            );
        } else {
            question = question.with_input("Omit such rows", "skip_lines", "LINE,...");
        }
        question.with_choice(label, "forget", self.settings.extend_forget_list(name))
    }

    /// The new rows that an import with unknown options has seemingly read without publishing them:
    /// those above its last row, or all if it may have omitted lines or the file is older than its records.
    fn find_passed_rows(&self, plan: &ImportPlan) -> Vec<usize> {
        let file = self.file;
        let Some(&(last_index, _)) = plan.unlogged_rows.iter().max() else {
            return Vec::new();
        };
        let unseen_indexes = self.select_unseen_rows(plan);
        // A total or an invalid row must be omitted anyway, so that does not repeat the earlier options.
        let omits_lines = (file.details.omitted_rows.iter())
            .any(|row| matches!(row.reason, Skipped | PastLastLine) && row.hashes.digest != 0);
        let first_time = plan.unlogged_rows.iter().map(|row| row.1).min();
        let is_unchanged = file.modified_at.is_some() && file.modified_at < first_time;
        let mut indexes = plan.new_indexes.clone();
        // Another file can have a few equal rows.
        let is_version = plan.has_all_unlogged_rows
            || indexes.partition_point(|&index| index < last_index) <= plan.unlogged_rows.len();
        let is_unseen = |index| unseen_indexes.binary_search(&index).is_ok();
        let is_passed =
            |index| is_version && (is_unchanged || is_unseen(index) || index < last_index);
        indexes.retain(|&index| plan.has_logged_omission && !omits_lines || is_passed(index));
        indexes
    }
}
