//! An answer about private rows, values or tables covers only the rows of its time.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::identity::DroppedRow;
use super::{Comparison, ImportPlan};
use crate::datasets::{OTHER_TABLES, PUBLISHED_COLUMNS, PUBLISHED_ROWS, RowHashes};
use crate::{Question, QuestionKind, format_count, format_names};

impl Comparison<'_> {
    /// Any mark suffices to omit a row, but a withdrawal is final, so it needs a certain one. A script always
    /// passes `--private-rows drop`, so that is no answer.
    pub(super) fn ask_about_published_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let (rows, settings) = (&self.file.details.dropped_rows, self.settings);
        let (mut marked_indexes, mut missing_count) = (BTreeSet::new(), 0);
        for (row, _) in plan.withdrawals.iter().filter(|it| it.1.is_none()) {
            marked_indexes.extend(row.dropped_index.map(|index| index as usize));
            missing_count += usize::from(row.dropped_index.is_none() && row.identity.key.is_none());
        }
        let mut indexes = Vec::from_iter(0..rows.len());
        indexes.retain(|&index| self.describe_doubt(&rows[index]).is_some());
        let (marked_indexes, mut other_indexes): (Vec<_>, Vec<_>) =
            indexes.iter().partition(|it| marked_indexes.contains(it));
        let mut sentences = Vec::new();
        if !marked_indexes.is_empty() {
            let rows = self.describe_dropped_rows(&marked_indexes);
            sentences.push(format!("--replace would withdraw {rows} as private"));
        }
        // Without a key, an edited row matches no record.
        other_indexes.retain(|_| missing_count > 0);
        if !other_indexes.is_empty() {
            sentences.push(format!(
                "--replace would withdraw {} that the file lacks, but its withheld {} may be their edited versions",
                format_count(missing_count, "record"),
                self.describe_dropped_rows(&other_indexes)
            ));
        }
        let doubtful_rows = (marked_indexes.iter().chain(&other_indexes)).map(|&it| &rows[it]);
        let examples = doubtful_rows.unique_by(|row| (row.is_hidden, row.unclear_mark.is_some()));
        sentences
            .extend(examples.filter_map(|row| {
                Some(format!("{}: {}", row.location, self.describe_doubt(row)?))
            }));
        let names = settings.extend_forget_list(PUBLISHED_ROWS);
        let question = QuestionKind::PrivateData.ask(sentences.join("\n"));
        (!sentences.is_empty() && !settings.is_forgotten(PUBLISHED_ROWS))
            .then(|| question.with_choice("Withdraw those records", "forget", names))
    }

    /// Why the user may not have meant `row` to be private.
    fn describe_doubt<'a>(&self, row: &'a DroppedRow) -> Option<&'a str> {
        let dataset = self.settings.get_stored_dataset();
        match row.is_hidden {
            true => Some(
                "the sheet only hides it, as a filter does. If it is not private, show it and save the file",
            ),
            false => row
                .unclear_mark
                .as_deref()
                .or(dataset.filter(|it| !it.has_checked_marks).map(
                |_| "this release recognizes more marks than the one that published the dataset",
            )),
        }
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
            || !settings.omits_imported_table()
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
