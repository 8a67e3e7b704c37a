//! An answer about rows, values or columns covers only the rows of its time.

use std::collections::BTreeSet;

use super::{Comparison, ImportPlan};
use crate::datasets::{PUBLISHED_COLUMNS, RowHashes};
use crate::{Question, QuestionKind, format_names};

impl Comparison<'_> {
    /// A column is also hidden for a moment, but the dataset would drop it from all later imports.
    pub(super) fn ask_about_hidden_columns(&self, plan: &ImportPlan) -> Option<Question> {
        let settings = self.settings;
        let names = settings.list_newly_hidden_columns(self.file);
        let affected_count =
            plan.withdrawals.len() + plan.changed_indexes.len() + plan.missing_count;
        let message = format!(
            "the dataset has published {}, which the file now hides or marks as private. To keep such a column, show it and save the file",
            format_names(&names)
        );
        let label = "Drop such columns from now on";
        let values = settings.extend_forget_list(PUBLISHED_COLUMNS);
        (!names.is_empty() && affected_count > 0 && !settings.is_forgotten(PUBLISHED_COLUMNS)).then(
            || {
                QuestionKind::PrivateData
                    .ask(message)
                    .with_choice(label, "forget", values)
            },
        )
    }

    /// A skipped row can be the last copy of a published one. So a reused option omits it, but never
    /// withdraws its record.
    pub(super) fn ask_about_reused_omissions(&self, plan: &ImportPlan) -> Option<Question> {
        let (details, settings) = (&self.file.details, self.settings);
        let withdrawals = plan.withdrawals.iter().filter(|it| it.1.is_none());
        let digests = withdrawals.map(|it| RowHashes::from_identity(&it.0.identity).digest);
        let digests = foldhash::HashSet::from_iter(digests);
        let skipped_rows = details.omitted_rows.iter().filter(|row| {
            digests.contains(&row.hashes.digest) && settings.reused_lines.contains(&row.line_number)
        });
        let lines = Vec::from_iter(skipped_rows.map(|row| row.line_number));
        let message = format!(
            "--replace would withdraw the record of {}, because an earlier import skipped an equal row (such rows: {})",
            self.file.locations.describe_current_line(*lines.first()?),
            lines.len()
        );
        let options = &settings.options;
        let skipped_lines = settings.extend_skip_list(lines.iter().copied());
        let question = (QuestionKind::PublishedRows.ask(message))
            .with_choice(
                "Keep them public",
                "keep_lines",
                [&options.keep_lines[..], &lines].concat(),
            )
            .with_choice("Withdraw them", "skip_lines", skipped_lines);
        Some(question)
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
