//! Decides whether a plan needs an answer of the user, and describes it.

use std::io;

use anyhow::bail;
use itertools::Itertools;
use lumen_query::Members;

use super::copy_hint::SimilarDataset;
use super::history::EarlierVersion;
use super::published_rows::{MAX_EXAMPLE_COUNT, format_values};
use super::{Comparison, FAILED_SEARCH_NOTE, ImportPlan};
use crate::{ChoiceAction, ImportFormat, Question, QuestionKind, SOURCE_COLUMN, format_count};
use lumen_query::dates::is_date;

/// A file that contains all of a longer earlier file is that file, renamed or moved.
const MAX_COINCIDENT_DATED_ROWS: usize = 2;
/// Without dates, the species lists of two visits can be equal, and one of any length can contain the other.
const MAX_COINCIDENT_UNDATED_ROWS: usize = 100;

impl Comparison<'_> {
    /// Blocks.
    pub fn check_plan(&self, plan: &ImportPlan) -> anyhow::Result<()> {
        let (settings, has_new_rows) = (self.settings, !plan.new_indexes.is_empty());
        let question = (settings.ask_about_columns(&self.file.details))
            .filter(|_| has_new_rows)
            .or(self.ask_about_equal_rows(plan)?)
            .or(self.ask_about_omitted_columns(plan))
            .or(self.ask_about_copy(plan))
            .or(self.ask_about_listed_rows(plan))
            .or(self.ask_about_included_rows(plan))
            .or(self.ask_about_included_values(plan))
            .or(self.ask_about_foreign_records(plan))
            .or(self.ask_about_hidden_columns(plan))
            .or(self.ask_about_changes(plan)?)
            .or(self.ask_about_reused_omissions(plan))
            .or(self.ask_about_other_tables(plan))
            .or(self.ask_about_published_rows(plan))
            .or(self.ask_about_unlocated_rows(plan))
            .or(self.ask_about_unseen_rows(plan));
        let Some(mut question) = question else {
            return Ok(());
        };
        question.message.insert_str(0, "nothing was published: ");
        for note in self.describe_exposed_rows(plan) {
            question.message += &format!("\n{note}");
        }
        bail!(question)
    }

    /// Adds what the comparison has found to the `notes` of the file.
    pub fn update_notes(&self, plan: &ImportPlan, notes: &mut Vec<String>) {
        let exposure_notes = self.describe_exposed_rows(plan);
        if !exposure_notes.is_empty() {
            let format_note = |count| format!("Dropped: {}.", format_count(count, "private row"));
            let dropped_count = self.file.details.dropped_rows.len();
            let withheld_count =
                dropped_count - plan.exposed_indexes.len() - plan.possibly_exposed_rows.len();
            notes.retain(|note| *note != format_note(dropped_count));
            notes.extend((withheld_count > 0).then(|| format_note(withheld_count)));
            notes.extend(exposure_notes.iter().map(|note| format!("{note}.")));
        }
        notes.extend(plan.has_failed_search.then(|| FAILED_SEARCH_NOTE.into()));
        if !plan.changed_indexes.is_empty() {
            let rows = self.describe_rows(&plan.changed_indexes);
            notes.push(format!("Changed, but not published again, because the key is published with other values: {rows}."));
        }
        if plan.missing_count > 0 {
            let rows = format_count(plan.missing_count, "published row");
            let remedy = match self.settings.options.replace {
                true => "An earlier dataset has them too.",
                false => "To withdraw them, pass --replace.",
            };
            notes.push(format!(
                "Not in the file, but still public: {rows} of the dataset. {remedy}"
            ));
        }
        let replaces = self.settings.options.replace;
        if replaces && !plan.equal_rows.is_empty() {
            notes.push("Some rows were published outside this dataset. It cannot tell which others were, so withdraw those by their IDs.".into());
        }
        if replaces && plan.other_source_count > 0 {
            let rows = format_count(plan.other_source_count, "published row");
            notes.push(format!(
                "Not compared, because of another source: {rows} of the dataset."
            ));
        }
        if !replaces && plan.retimed_count > 0 {
            let rows = format_count(plan.retimed_count, "row");
            notes.push(format!(
                "Published with another timestamp: {rows}. To correct them, pass --replace."
            ));
        }
    }

    /// One sentence for each cause of a withdrawal, with examples, and for each other dataset that it affects.
    pub fn describe_withdrawals(&self, plan: &ImportPlan) -> io::Result<Vec<String>> {
        let corrected = Vec::from_iter(plan.withdrawals.iter().filter_map(|it| it.1).sorted());
        let others = plan.withdrawals.iter().filter(|it| it.1.is_none());
        let private = others.filter_map(|it| Some(it.0.dropped_index? as usize));
        let private = Vec::from_iter(private.sorted());
        let missing_count = plan.withdrawals.len() - corrected.len() - private.len();
        let missing_rows = format_examples(missing_count, plan.missing_examples.iter().cloned());
        let mut notes = Vec::new();
        for (cause, count, rows) in [
            ("corrected", corrected.len(), self.describe_rows(&corrected)),
            (
                "now private",
                private.len(),
                self.describe_dropped_rows(&private),
            ),
            ("not in the file", missing_count, missing_rows),
        ] {
            let rows = rows.trim_end_matches(" (...)");
            notes.extend((count > 0).then(|| format!("To withdraw as {cause}: {rows}.")));
        }
        let ids = plan.withdrawals.iter().map(|it| it.0.get_id());
        let tag = Some(self.settings.get_dataset_tag());
        Ok([notes, self.datasets.describe_shared_records(ids, tag)?].concat())
    }

    fn describe_exposed_rows(&self, plan: &ImportPlan) -> Vec<String> {
        let rows = self.describe_dropped_rows(&plan.exposed_indexes);
        let is_foreign = plan
            .foreign_rows
            .iter()
            .any(|it| it.0.dropped_index.is_some());
        let command = if is_foreign {
            "`lumen withdraw`"
        } else {
            "--replace"
        };
        let mut notes = Vec::from_iter((!plan.exposed_indexes.is_empty()).then(|| {
            format!("Marked private, but already public until {command} withdraws them: {rows}")
        }));
        let examples = plan.possibly_exposed_rows.iter().map(|(index, id)| {
            format!(
                "{} as {id}",
                self.file.details.dropped_rows[*index].location
            )
        });
        let rows = format_examples(examples.len(), examples);
        notes.extend((!plan.possibly_exposed_rows.is_empty()).then(|| format!(
            "Marked private and omitted, but another file or source has published their key or their values. If those are the same observations, they are public until `lumen withdraw` withdraws them: {rows}"
        )));
        notes
    }

    pub(super) fn describe_dropped_rows(&self, indexes: &[usize]) -> String {
        let rows = &self.file.details.dropped_rows;
        format_examples(
            indexes.len(),
            indexes.iter().map(|&it| rows[it].location.clone()),
        )
    }

    pub(super) fn describe_rows(&self, indexes: &[usize]) -> String {
        let locations = &self.file.locations;
        let examples = indexes.iter().map(|&index| locations.describe_row(index));
        format_examples(indexes.len(), examples)
    }

    /// Every respelling, rounding or renaming adds a row and removes one. With a key it only changes
    /// a row, as does another file with the same keys, and success would conceal that it is not published.
    fn ask_about_changes(&self, plan: &ImportPlan) -> io::Result<Option<Question>> {
        let (file, settings) = (self.file, self.settings);
        let new_indexes = &plan.new_indexes;
        let lacking_count = plan.missing_count + plan.changed_indexes.len();
        let is_subset = new_indexes.is_empty() && plan.changed_indexes.is_empty();
        if settings.options.append || settings.options.replace || is_subset || lacking_count == 0 {
            return Ok(None);
        }
        let additions = match new_indexes.len() {
            0 => String::new(),
            count => format!("has {}, and also ", format_count(count, "new row")),
        };
        let lacking_rows = format_count(lacking_count, "published row");
        let mut message = format!("the file {additions}lacks or changes {lacking_rows}");
        if let Some(dataset) = &settings.dataset {
            message += &format!(" of the dataset {:?}", dataset.name);
        }
        let examples = &new_indexes[..new_indexes.len().min(MAX_EXAMPLE_COUNT)];
        for (&index, payload) in examples.iter().zip(file.read_payloads(examples)?) {
            let values = format_values(&payload);
            message += &format!("\nNew: {}, {values}", file.locations.describe_row(index));
        }
        for example in &plan.missing_examples {
            message += &format!("\nLacking: {example}");
        }
        if !plan.changed_indexes.is_empty() {
            message += &format!("\nChanged: {}", self.describe_rows(&plan.changed_indexes));
        }
        let label = match self.keys.is_empty() {
            true => {
                "Publish the new rows, although an edited or re-saved row is then published twice"
            }
            false if new_indexes.is_empty() => "Continue without publishing the changes",
            false => "Publish the rows with new keys",
        };
        let mut question = QuestionKind::PublishedRows.ask(message);
        if settings.dataset.is_some() {
            let label =
                "Publish the corrections, and withdraw the rows that the file lacks or changes";
            question = question.with_choice(label, "replace", true);
        }
        question = question.with_choice(label, "append", true);
        if self.keys.is_empty() {
            let label = "Compare by the columns that identify a row";
            question = question.with_input(label, "key", "COLUMN,...");
        }
        Ok(Some(question.with_separate_dataset()))
    }

    fn ask_about_copy(&self, plan: &ImportPlan) -> Option<Question> {
        let SimilarDataset(tag, row_index, values) = plan.similar_dataset.as_ref()?;
        // The keys have identified the copied rows.
        if !plan.changed_indexes.is_empty() || !plan.withdrawals.is_empty() {
            return None;
        }
        let name = self.datasets.find_name(*tag);
        let original = name.map_or("published rows".into(), |it| format!("the dataset {it:?}"));
        let row = self.file.locations.describe_row(*row_index);
        let message = format!(
            "this may be a re-saved copy of {original}, which would be published twice: {row} resembles {values}"
        );
        let mut question = QuestionKind::PublishedRows.ask(message);
        if let Some(name) = name {
            question = question.with_choice("Compare it with that dataset", "dataset", name);
        } else if !self.keys.is_empty() && !self.settings.options.replace {
            question = question.with_choice("Publish only the rows with new keys", "append", true);
        }
        let action = match &self.settings.dataset {
            Some(dataset) => ChoiceAction::Set(dataset.name.as_str().into()),
            None => ChoiceAction::Enter("NAME".into()),
        };
        Some(question.with_action("Publish it as a separate dataset", "dataset", action))
    }

    /// Two days' or two observers' files can have an equal row, and skipping it would lose an observation.
    fn ask_about_equal_rows(&self, plan: &ImportPlan) -> io::Result<Option<Question>> {
        let (file, settings) = (self.file, self.settings);
        if settings.options.skip_equal_rows || plan.equal_rows.is_empty() {
            return Ok(None);
        }
        let owned_row = plan.equal_rows.iter().find(|(_, owner)| owner.is_some());
        let &(row_index, owner) = owned_row.unwrap_or(&plan.equal_rows[0]);
        let name = self.datasets.find_name(owner);
        let cause = match name {
            Some(name) => format!("that row belongs to the dataset {name:?}"),
            None => match self.find_coincidence(plan)? {
                Some(cause) => cause.into(),
                None => return Ok(None),
            },
        };
        let (row, count) = (
            file.locations.describe_row(row_index),
            plan.equal_rows.len(),
        );
        let message = format!("{row} equals a published row, but {cause} (such rows: {count})");
        let mut question = QuestionKind::PublishedRows.ask(message);
        let has_members = !self.member_ids.is_empty();
        if let Some(name) = name.filter(|_| !has_members) {
            let label = "Import the file as a version of that dataset, with its options";
            question = question.with_choice(label, "dataset", name);
        }
        let label = "Skip them as the same observations";
        question = question.with_choice(label, "skip_equal_rows", true);
        // A source would make the published rows of the dataset new too.
        if has_members {
            let label = "Publish them as separate observations";
            return Ok(Some(question.with_choice(label, "keep_equal_rows", true)));
        }
        let label = "Publish every row as a separate observation, under a name for this file";
        Ok(Some(question.with_input(label, "source", "NAME")))
    }

    /// Says why the rows that equal records without a dataset may be other observations.
    fn find_coincidence(&self, plan: &ImportPlan) -> io::Result<Option<&'static str>> {
        let (file, identities) = (self.file, &self.identities);
        let is_whole_file = plan.equal_rows.len() == identities.len();
        // An earlier import of an archive may have had more of its tables.
        if !self.keys.is_empty() || is_whole_file && file.summary.format == ImportFormat::Dwca {
            return Ok(None);
        }
        let version = self.find_earlier_version(plan)?;
        let max_count = match has_date(&file.read_payloads(&[plan.equal_rows[0].0])?[0]) {
            true => MAX_COINCIDENT_DATED_ROWS,
            false if is_whole_file => MAX_COINCIDENT_UNDATED_ROWS,
            false => usize::MAX,
        };
        let is_evident =
            plan.equal_rows.len() > max_count || file.details.columns.contains_key(SOURCE_COLUMN);
        let cause =
            "that row came from a file with another path, and so few rows can be equal by chance";
        Ok(match version {
            Some(EarlierVersion::SamePath) => None,
            None if !plan.has_all_published_rows => {
                Some("this is not an earlier file, with or without added rows")
            }
            _ => (!is_evident).then_some(cause),
        })
    }
}

fn has_date(payload: &[u8]) -> bool {
    let members = Members::from_payload(payload);
    members.is_some_and(|members| members.iter_cells().any(|(_, text)| is_date(text.trim())))
}

/// As in `5 rows (line 2, line 3, line 7, ...)`.
pub(super) fn format_examples(count: usize, examples: impl Iterator<Item = String>) -> String {
    let mut examples = Vec::from_iter(examples.take(MAX_EXAMPLE_COUNT));
    examples.extend((count > examples.len()).then(|| "...".into()));
    format!("{} ({})", format_count(count, "row"), examples.join(", "))
}
