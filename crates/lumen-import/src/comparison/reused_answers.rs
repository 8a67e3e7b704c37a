//! An earlier answer about private rows or values covers only the rows of that time.

use std::collections::BTreeSet;

use super::{Comparison, ImportPlan};
use crate::datasets::RowHashes;
use crate::{Question, QuestionKind, format_names};

impl Comparison<'_> {
    /// A filter hides rows for a moment, and a skipped row can be the last copy of a published one.
    /// So a reused option omits such rows, but never withdraws their records.
    pub(super) fn ask_about_reused_omissions(&self, plan: &ImportPlan) -> Option<Question> {
        let (details, settings) = (&self.file.details, self.settings);
        let rows = || {
            plan.withdrawals
                .iter()
                .filter(|it| it.1.is_none())
                .map(|it| &it.0)
        };
        let dropped_indexes = rows().filter_map(|row| Some(row.dropped_index? as usize));
        let hidden_indexes = dropped_indexes.filter(|&index| details.dropped_rows[index].is_hidden);
        let hidden_indexes = Vec::from_iter(BTreeSet::from_iter(hidden_indexes));
        if settings.is_reused("private_rows") && !hidden_indexes.is_empty() {
            let rows = self.describe_dropped_rows(&hidden_indexes);
            let message = format!(
                "--replace would withdraw {rows} only because the sheet hides them, as a filter does. To keep them public, clear the filter, show them and save the file"
            );
            let question = QuestionKind::PrivateData.ask(message);
            return Some(question.with_choice("Withdraw the hidden rows", "private_rows", "drop"));
        }
        let digests = rows().map(|row| RowHashes::from_identity(&row.identity).digest);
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
    pub(super) fn ask_about_unclear_marks(&self, plan: &ImportPlan) -> Option<Question> {
        let withdrawals = plan.withdrawals.iter().filter(|it| it.1.is_none());
        let rows = withdrawals.filter_map(|it| {
            self.file
                .details
                .dropped_rows
                .get(it.0.dropped_index? as usize)
        });
        let marks =
            Vec::from_iter(rows.filter_map(|it| Some((&it.location, it.unclear_mark.as_ref()?))));
        let (location, mark) = marks.first()?;
        Some(QuestionKind::PrivateData.ask(format!(
            "--replace would withdraw {location} only because {mark} (such rows: {}). To withdraw them, start that cell with yes or no, or delete the row. If the column is no flag, rename it or name it in --drop-columns",
            marks.len()
        )))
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
