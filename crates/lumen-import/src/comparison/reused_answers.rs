//! An answer about private rows, values or tables covers only the rows of its time.

use std::collections::BTreeSet;

use super::{Comparison, ImportPlan};
use crate::datasets::{OTHER_TABLES, PUBLISHED_COLUMNS, PUBLISHED_ROWS, RowHashes};
use crate::{Question, QuestionKind, format_count, format_names};

impl Comparison<'_> {
    /// One answer covers both kinds of row, so one question names both.
    pub(super) fn ask_about_published_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let causes = [
            self.describe_unclear_marks(plan),
            self.describe_hidden_rows(plan),
        ];
        let message = Vec::from_iter(causes.into_iter().flatten()).join("\n");
        let names = self.settings.extend_forget_list(PUBLISHED_ROWS);
        (!message.is_empty() && !self.settings.is_forgotten(PUBLISHED_ROWS)).then(|| {
            (QuestionKind::PrivateData.ask(message)).with_choice(
                "Withdraw those rows",
                "forget",
                names,
            )
        })
    }

    /// A filter hides rows for a moment. That suffices to omit them, but a withdrawal is final. A script
    /// always passes `--private-rows drop`, so that is no answer.
    fn describe_hidden_rows(&self, plan: &ImportPlan) -> Option<String> {
        let (rows, settings) = (&self.file.details.dropped_rows, self.settings);
        let withdrawals = plan.withdrawals.iter().filter(|it| it.1.is_none());
        let (mut indexes, mut has_missing_row) = (BTreeSet::new(), false);
        for (row, _) in withdrawals {
            indexes.extend(row.dropped_index.map(|index| index as usize));
            has_missing_row |= row.dropped_index.is_none() && row.identity.key.is_none();
        }
        // Without a key, a missing row can be one that was edited and is newly hidden.
        if has_missing_row {
            let digests = settings
                .withheld_list
                .rows
                .iter()
                .map(|it| it.hashes.digest);
            let digests = foldhash::HashSet::from_iter(digests);
            let is_new = |index: &usize| !digests.contains(&rows[*index].identity.digest);
            indexes.extend((0..rows.len()).filter(is_new));
        }
        indexes.retain(|&index| rows[index].is_hidden);
        let indexes = Vec::from_iter(indexes);
        let message = format!(
            "--replace would withdraw {} only because the sheet hides them, as a filter does. To keep them public, clear the filter, show them and save the file",
            self.describe_dropped_rows(&indexes)
        );
        (!indexes.is_empty()).then_some(message)
    }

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

    /// A record does not name its table, so `--table` cannot limit `--replace` within one dataset.
    pub(super) fn ask_about_other_tables(&self, plan: &ImportPlan) -> Option<Question> {
        let settings = self.settings;
        if plan.withdrawals.is_empty()
            || settings.list_omitted_tables().is_empty()
            || settings.is_forgotten(OTHER_TABLES)
        {
            return None;
        }
        let message = format!(
            "--replace would withdraw {}, but the dataset was also imported from other tables than --table selects. To keep their rows public, pass --table for each of them",
            format_count(plan.withdrawals.len(), "record")
        );
        let label = "Withdraw every row that the selected tables lack";
        let names = settings.extend_forget_list(OTHER_TABLES);
        Some(
            QuestionKind::PublishedRows
                .ask(message)
                .with_choice(label, "forget", names),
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

    /// `--private-rows drop` also omits a row whose flag is unclear, but only a clear one withdraws its record.
    /// In a dataset of an earlier release, even that can be a cell that nobody has changed.
    fn describe_unclear_marks(&self, plan: &ImportPlan) -> Option<String> {
        let (rows, settings) = (&self.file.details.dropped_rows, self.settings);
        let is_migrated = (settings.get_stored_dataset()).is_some_and(|it| !it.has_checked_marks);
        let withdrawals = plan.withdrawals.iter().filter(|it| it.1.is_none());
        let indexes = withdrawals.filter_map(|it| Some(it.0.dropped_index? as usize));
        let indexes = indexes.filter(|&index| {
            is_migrated && !rows[index].is_hidden || rows[index].unclear_mark.is_some()
        });
        let indexes = Vec::from_iter(BTreeSet::from_iter(indexes));
        let first_row = &rows[*indexes.first()?];
        let cause = (first_row.unclear_mark.as_deref())
            .unwrap_or("this release recognizes more marks than the one that published them");
        let message = format!(
            "--replace would withdraw {} as private: {cause}. If a column is no flag, rename it",
            self.describe_dropped_rows(&indexes)
        );
        Some(message)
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
