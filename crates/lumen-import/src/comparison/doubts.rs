//! The one rule for `--replace`: it withdraws a record without a question only if every row and table that it
//! omits is clearly marked, named by an option, or known to have no record.
//!
//! No pairing is evidence beside another omission, because that can be any record's row after an edit: keys are
//! renumbered, and rows can be identical or similar.

use itertools::Itertools;

use super::questions::format_examples;
use super::{Comparison, ImportPlan};
use crate::datasets::{Dataset, OTHER_TABLES, PUBLISHED_ROWS};
use crate::stable_hash::{hash_sequence, hash_value};
use crate::{Question, QuestionKind, format_count, format_names};

const MAX_CAUSE_COUNT: usize = 5;

/// A row that the import omits, although the user may not have meant that.
pub struct DoubtfulRow {
    /// The [`hash_texts`](crate::datasets::hash_texts) of the cells that it would be published with.
    pub content_hash: u64,
    pub location: String,
    pub cause: String,
    /// Its index among the dropped rows, if it is one.
    pub dropped_index: Option<u32>,
}

impl Comparison<'_> {
    /// One hash for each doubtful row, and then one for each table that is not read. Only the records of
    /// the file's sources are compared, so an answer covers only those.
    fn hash_doubts(&self) -> impl Iterator<Item = u64> {
        let sources_hash = hash_sequence(self.sources.iter().sorted());
        let rows = self.file.details.doubtful_rows.iter();
        // A row can move to a known table, so an answer covers only the content of its time.
        let hash_table = |(name, hash): (&String, &u64)| hash_value((name.as_str(), *hash));
        (rows.map(|row| row.content_hash))
            .chain(self.file.details.unread_tables.iter().map(hash_table))
            .map(move |hash| hash_value((sources_hash, hash)))
    }

    /// Whether the dataset has each of [`Self::hash_doubts`]. An entry covers one of several identical rows.
    fn list_answer_states(&self) -> Vec<bool> {
        let (dataset, source) = (&self.settings.dataset, self.settings.get_source_hash());
        let hashes = dataset
            .iter()
            .flat_map(|it| it.answered_doubts.get(&source));
        let mut counts = hashes.flatten().copied().counts();
        Vec::from_iter(self.hash_doubts().map(|hash| {
            let count = counts.get_mut(&hash).filter(|count| **count > 0);
            count.map(|count| *count -= 1).is_some()
        }))
    }

    /// Stores in `dataset` which doubts have no record after the import of `plan`, which has passed all questions.
    pub(super) fn update_answered_doubts(&self, dataset: &mut Dataset, plan: &ImportPlan) {
        // Either every record equals a published row, or the questions below have covered the others.
        let is_settled = !plan.has_unequal_members || !plan.withdrawals.is_empty();
        let hashes = self.hash_doubts().zip(self.list_answer_states());
        let hashes = hashes.filter(|(_, is_answered)| is_settled || *is_answered);
        let hashes = Vec::from_iter(hashes.map(|(hash, _)| hash));
        let source = self.settings.get_source_hash();
        match hashes.is_empty() {
            true => dataset.answered_doubts.remove(&source),
            false => dataset.answered_doubts.insert(source, hashes),
        };
        if is_settled {
            dataset.checked_sources.extend(&self.sources);
        }
    }

    /// Any mark suffices to omit a row, but a withdrawal is final, so it needs a certain one. A script always
    /// passes `--private-rows drop`, so that is no answer.
    pub(super) fn ask_about_published_rows(&self, plan: &ImportPlan) -> Option<Question> {
        let (details, settings) = (&self.file.details, self.settings);
        if plan.withdrawals.is_empty() || settings.is_forgotten(PUBLISHED_ROWS) {
            return None;
        }
        let records = plan.withdrawals.iter().filter(|(_, it)| it.is_none());
        let matched_indexes = foldhash::HashSet::from_iter(records.map(|it| it.0.dropped_index));
        let has_record = |index: Option<u32>| index.is_some() && matched_indexes.contains(&index);
        let doubts = details.doubtful_rows.iter().zip(self.list_answer_states());
        let doubts =
            doubts.filter(|(row, is_answered)| !is_answered || has_record(row.dropped_index));
        let mut doubts = Vec::from_iter(doubts.map(|(row, _)| (&row.location, &*row.cause)));
        let checked_sources = &settings.get_stored_dataset()?.checked_sources;
        if (plan.withdrawals.iter()).any(|(row, _)| !checked_sources.contains(&row.identity.source))
        {
            let cause =
                "this release recognizes more marks than the one that published the dataset";
            doubts.extend(
                details
                    .dropped_rows
                    .iter()
                    .map(|row| (&row.location, cause)),
            );
        }
        let doubts = Vec::from_iter(doubts.into_iter().unique_by(|(location, _)| *location));
        let locations = doubts.iter().map(|(location, _)| location.to_string());
        let mut message = format!(
            "--replace would withdraw {}, but the import omits {} that may be their rows, also after an edit",
            format_count(plan.withdrawals.len(), "record"),
            format_examples(doubts.len(), locations)
        );
        let examples = doubts.iter().unique_by(|(_, cause)| *cause);
        for (location, cause) in examples.take(MAX_CAUSE_COUNT) {
            message += &format!("\n{location}: {cause}");
        }
        message += "\nTo keep such a row public, show or correct it, and save the file";
        let names = settings.extend_forget_list(PUBLISHED_ROWS);
        let question = QuestionKind::PrivateData.ask(message);
        (!doubts.is_empty())
            .then(|| question.with_choice("Withdraw those records", "forget", names))
    }

    /// A record does not name its table, so a selection of tables cannot limit `--replace` within one dataset.
    pub(super) fn ask_about_other_tables(&self, plan: &ImportPlan) -> Option<Question> {
        let (file, settings) = (self.file, self.settings);
        if plan.withdrawals.is_empty() || settings.is_forgotten(OTHER_TABLES) {
            return None;
        }
        let states = (self.list_answer_states()).split_off(file.details.doubtful_rows.len());
        let tables = file.details.unread_tables.keys().zip(states);
        let tables = tables.filter(|(_, is_answered)| !is_answered);
        let names = Vec::from_iter(tables.map(|(name, _)| name));
        let cause = if settings.omits_imported_table() {
            "the dataset was also imported from other tables than --table selects".into()
        } else if !names.is_empty() {
            let names = format_names(&names);
            format!("their rows may be in other tables, which are not read: {names}")
        } else {
            return None;
        };
        let message = format!(
            "--replace would withdraw {}, but {cause}. To keep their rows public, move them to a table that is read. For a visible sheet or a JSON array of objects, another --table suffices",
            format_count(plan.withdrawals.len(), "record")
        );
        let label = "Withdraw every row that the selected tables lack";
        let names = settings.extend_forget_list(OTHER_TABLES);
        let question = QuestionKind::PublishedRows.ask(message);
        Some(question.with_choice(label, "forget", names))
    }
}
