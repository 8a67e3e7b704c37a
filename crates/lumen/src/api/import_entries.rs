//! The state transitions of the import log, without I/O.

use lumen_core::Timestamp;
use lumen_peer::Problem;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::import_log::{ImportEntry, ImportOutcome, ImportSource, ImportState, ImportUpdate};

/// Older entries are deleted, unless they are running or unfinished.
const MAX_ENDED_ENTRY_COUNT: usize = 20;

/// The newest entry is first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ImportEntries(Vec<ImportEntry>);

impl ImportEntries {
    pub fn as_slice(&self) -> &[ImportEntry] {
        &self.0
    }

    /// Returns the ID of the new entry.
    pub fn start_import(&mut self, source: ImportSource, now: Timestamp) -> u32 {
        let id = self.0.first().map_or(1, |entry| entry.id + 1);
        let mut ended_count = 0;
        self.0.retain(|entry| {
            // A series of withdrawals must not displace the options of earlier imports.
            let has_ended = !entry.is_open() && entry.source.is_withdrawal == source.is_withdrawal;
            ended_count += usize::from(has_ended);
            !has_ended || ended_count < MAX_ENDED_ENTRY_COUNT
        });
        let entry = ImportEntry {
            id,
            started_at_us: now.0,
            state: ImportState::Running,
            source,
            progress: Default::default(),
            pending_count: 0,
            write_loss_count: 0,
            is_count_exact: false,
            error: None,
        };
        self.0.insert(0, entry);
        id
    }

    /// Returns whether more than the phase has changed. Updates may arrive in any order.
    pub fn apply_update(&mut self, id: u32, mut update: ImportUpdate) -> bool {
        let Some(entry) = self.find_entry(id).filter(|entry| entry.is_open()) else {
            return false;
        };
        let (previous, progress) = (&entry.progress, &mut update.progress);
        progress.plan = previous.plan.clone().or(progress.plan.take());
        progress.published_count = previous.published_count.max(progress.published_count);
        let is_publication_start = progress.plan != previous.plan;
        let has_changed = is_publication_start
            || progress.published_count != previous.published_count
            || update.outcome.is_some();
        entry.progress = update.progress;
        match update.outcome {
            None => {}
            Some(ImportOutcome::Published { pending_count }) => {
                entry.pending_count = pending_count;
                entry.state = match pending_count {
                    0 => ImportState::Saved,
                    _ => ImportState::Pending,
                };
            }
            Some(ImportOutcome::Failed { message }) => {
                entry.error = Some(redact_quotations(&message));
                // The page may be closed, so nobody need have seen the error of an upload.
                entry.state = match entry.progress.plan.is_some() || entry.source.is_upload {
                    true => ImportState::Unfinished,
                    false => ImportState::Refused,
                };
            }
        }
        if is_publication_start {
            let successor = entry.clone();
            // Only a replacement withdraws what an interrupted one has left.
            let replaces = |entry: &ImportEntry| entry.source.options.contains_key("replace");
            for entry in &mut self.0 {
                if entry.id < id
                    && entry.is_open()
                    && (replaces(&successor) || !replaces(entry))
                    && (is_repeated_by(entry, &successor)
                        || update.extended_ids.contains(&entry.id))
                {
                    entry.state = ImportState::Continued;
                }
            }
        }
        has_changed
    }

    /// Returns whether the entry `id` was in the state `from`, and is now in the state `to`.
    pub fn change_state(&mut self, id: u32, from: ImportState, to: ImportState) -> bool {
        let entry = self.find_entry(id).filter(|entry| entry.state == from);
        entry.map(|entry| entry.state = to).is_some()
    }

    /// The ID and the record tag of each stopped import whose records are not yet counted.
    pub fn list_uncounted_imports(&self) -> Vec<(u32, u32)> {
        let entries = self
            .0
            .iter()
            .filter(|entry| entry.state == ImportState::Unfinished && !entry.is_count_exact);
        Vec::from_iter(
            entries.filter_map(|entry| Some((entry.id, entry.progress.plan.as_ref()?.record_tag?))),
        )
    }

    /// `is_exact` says that no batch of the import `id` is in progress.
    pub fn set_published_count(&mut self, id: u32, count: u64, is_exact: bool) {
        if let Some(entry) = self.find_entry(id).filter(|entry| !entry.is_count_exact) {
            (entry.progress.published_count, entry.is_count_exact) = (count, is_exact);
        }
    }

    /// Earlier releases stored the errors with the cells that they quote. Returns whether any had one.
    pub fn redact_errors(&mut self) -> bool {
        let mut has_changed = false;
        for error in self.0.iter_mut().filter_map(|entry| entry.error.as_mut()) {
            let text = redact_quotations(error);
            has_changed |= std::mem::replace(error, text) != *error;
        }
        has_changed
    }

    /// No import survives a restart of the peer.
    pub fn interrupt_imports(&mut self) {
        for entry in &mut self.0 {
            if entry.state == ImportState::Running {
                entry.state = ImportState::Unfinished;
            }
        }
    }

    /// Takes the peer's total of lost writes. Any new one may be a pending row of any import. Returns
    /// whether an import became unfinished.
    pub fn apply_write_losses(&mut self, write_loss_count: u64) -> bool {
        let mut has_changed = false;
        for entry in &mut self.0 {
            let Some(plan) = &mut entry.progress.plan else {
                entry.write_loss_count = write_loss_count;
                continue;
            };
            let lost_count =
                (write_loss_count.abs_diff(entry.write_loss_count)).min(entry.pending_count);
            if entry.state == ImportState::Pending && lost_count > 0 {
                let new_count = lost_count.min(entry.progress.published_count);
                entry.progress.published_count -= new_count;
                plan.duplicate_count = plan.duplicate_count.saturating_sub(lost_count - new_count);
                plan.new_count += lost_count - new_count;
                // The lost rows may be among those that were published before.
                plan.record_tag = None;
                entry.error = Some(format!(
                    "up to {lost_count} of its rows were lost to damage on disk before they were saved"
                ));
                (entry.state, has_changed) = (ImportState::Unfinished, true);
            }
        }
        has_changed
    }

    /// No import has more pending rows than the peer ever had pending writes after it. Returns
    /// whether an import became saved.
    pub fn limit_pending_counts(&mut self, pending_write_count: u64) -> bool {
        let mut has_changed = false;
        for entry in &mut self.0 {
            entry.pending_count = entry.pending_count.min(pending_write_count);
            if entry.state == ImportState::Pending && entry.pending_count == 0 {
                (entry.state, has_changed) = (ImportState::Saved, true);
            }
        }
        has_changed
    }

    pub fn iter_problems(&self) -> impl Iterator<Item = Problem> {
        let entries = self.0.iter();
        let unfinished = entries.filter(|entry| entry.state == ImportState::Unfinished);
        unfinished.map(|entry| {
            let (code, subject, remedy) = match entry.source.is_withdrawal {
                true => (
                    "unfinished_withdrawal",
                    format!("withdrawal of {}", entry.describe_targets()),
                    "The others stay public until you repeat it",
                ),
                false => (
                    "unfinished_import",
                    format!("import of {:?}", entry.source.file_name),
                    match entry.source.options.contains_key("replace") {
                        true => "The records that it replaces can stay public until you import the same file again with the same options",
                        false => "Import the same file again with the same options, which publishes only the remaining rows",
                    },
                ),
            };
            Problem {
                code: code.into(),
                message: format!(
                    "The {subject} from {} is unfinished: {}. {remedy}. `lumen imports` shows the \
                    options and the cause. To give it up, run `lumen imports --dismiss {}`.",
                    entry.format_start_time(),
                    entry.describe_progress(),
                    entry.id
                ),
            }
        })
    }

    fn find_entry(&mut self, id: u32) -> Option<&mut ImportEntry> {
        self.0.iter_mut().find(|entry| entry.id == id)
    }
}

/// Omits the text in double quotes, where an error has the cells of files and records. Any row can be
/// withdrawn later, also on another machine and without this peer's knowledge.
fn redact_quotations(message: &str) -> String {
    let (mut text, mut is_quoted, mut is_escaped) = (String::new(), false, false);
    for character in message.chars() {
        match character {
            _ if std::mem::take(&mut is_escaped) => {}
            '\\' if is_quoted => is_escaped = true,
            '"' if is_quoted => is_quoted = false,
            '"' => {
                text += "\"…\"";
                is_quoted = true;
            }
            _ if is_quoted => {}
            _ => text.push(character),
        }
    }
    text
}

/// Only one import publishes at a time, so an earlier one with a plan has stopped.
fn is_repeated_by(entry: &ImportEntry, successor: &ImportEntry) -> bool {
    let (source, next_source) = (&entry.source, &successor.source);
    if source.is_withdrawal || next_source.is_withdrawal {
        return source == next_source;
    }
    match (&entry.progress.plan, &successor.progress.plan) {
        (Some(plan), Some(next_plan)) => {
            let is_same_dataset = match &plan.dataset {
                Some(_) => plan.dataset == next_plan.dataset,
                None => {
                    next_plan.dataset.is_some()
                        && entry.source.file_name == successor.source.file_name
                }
            };
            let has_all_rows = next_plan.duplicate_count
                >= plan.duplicate_count + entry.progress.published_count
                && next_plan.duplicate_count + next_plan.new_count
                    >= plan.duplicate_count + plan.new_count;
            plan.rows_digest == next_plan.rows_digest
                || is_same_dataset
                    && find_source_name(entry) == find_source_name(successor)
                    && has_all_rows
        }
        _ => {
            entry.state == ImportState::Unfinished
                && is_source_included(&entry.source, &successor.source)
        }
    }
}

/// The `--source` of a published import. An earlier release has logged only a given one.
fn find_source_name(entry: &ImportEntry) -> Option<&str> {
    let name = entry.progress.plan.as_ref()?.source.as_deref();
    name.or_else(|| entry.source.options.get("source")?.as_str())
}

/// Whether `successor` reads the same file as `source`, and every table that `source` selects.
fn is_source_included(source: &ImportSource, successor: &ImportSource) -> bool {
    let is_same_file = match (&source.content_hash, &successor.content_hash) {
        (Some(hash), Some(next_hash)) => hash == next_hash,
        // Nothing identifies the content of a pipe.
        (None, _) if source.file_bytes == 0 && !source.is_upload => false,
        _ => (&source.file_name, source.file_bytes) == (&successor.file_name, successor.file_bytes),
    };
    let is_selected = |name| match (source.options.get(name), successor.options.get(name)) {
        (Some(Value::Array(tables)), Some(Value::Array(next_tables))) => {
            tables.iter().all(|table| next_tables.contains(table))
        }
        (value, next_value) => value.is_none() || value == next_value,
    };
    is_same_file && is_selected("table") && is_selected("header_line")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import_log::{ImportProgress, PublicationPlan};

    fn start_import(entries: &mut ImportEntries, is_upload: bool) -> u32 {
        let source = ImportSource {
            file_name: "list.csv".into(),
            is_upload,
            ..Default::default()
        };
        entries.start_import(source, Timestamp(0))
    }

    fn create_update(
        rows_digest: Option<&str>,
        published_count: u64,
        outcome: Option<ImportOutcome>,
    ) -> ImportUpdate {
        let plan = rows_digest.map(|digest| PublicationPlan {
            rows_digest: digest.into(),
            new_count: 3000,
            duplicate_count: 5,
            dataset: None,
            source: None,
            record_tag: None,
        });
        let progress = ImportProgress {
            plan,
            published_count,
            ..Default::default()
        };
        ImportUpdate {
            progress,
            outcome,
            ..Default::default()
        }
    }

    fn list_states(entries: &ImportEntries) -> Vec<ImportState> {
        entries.0.iter().rev().map(|entry| entry.state).collect()
    }

    #[test]
    fn only_an_import_of_the_same_rows_continues_an_unfinished_one() {
        use ImportState::*;
        let mut entries = ImportEntries::default();
        for (digest, expected) in [
            (None, &[Unfinished][..]),
            (Some("monday"), &[Continued, Unfinished]),
            (Some("tuesday"), &[Continued, Unfinished, Unfinished]),
            (
                Some("monday"),
                &[Continued, Continued, Unfinished, Unfinished],
            ),
        ] {
            let id = start_import(&mut entries, true);
            entries.apply_update(id, create_update(digest, 0, None));
            entries.interrupt_imports();
            assert_eq!(list_states(&entries), expected);
        }
    }

    #[test]
    fn only_a_replacement_continues_an_unfinished_replacement() {
        let mut entries = ImportEntries::default();
        for (replaces, expected) in [
            (true, ImportState::Unfinished),
            (false, ImportState::Unfinished),
            (true, ImportState::Continued),
        ] {
            let id = start_import(&mut entries, false);
            (entries.0[0].source.options).extend(replaces.then(|| ("replace".into(), true.into())));
            entries.apply_update(id, create_update(Some("monday"), 0, None));
            entries.interrupt_imports();
            assert_eq!(list_states(&entries)[0], expected);
        }
    }

    #[test]
    fn import_without_a_plan_is_continued_by_the_same_content_and_table() {
        let create_source = |name: &str, hash: &str, tables: &[&str]| ImportSource {
            file_name: name.into(),
            content_hash: Some(hash.into()),
            options: [("table".into(), tables.into())].into_iter().collect(),
            ..Default::default()
        };
        for (successor, expected) in [
            (
                create_source("a.xlsx", "1", &["Moths"]),
                ImportState::Unfinished,
            ),
            (
                create_source("a.xlsx", "2", &["Birds"]),
                ImportState::Unfinished,
            ),
            (
                create_source("/data/a.xlsx", "1", &["Moths", "Birds"]),
                ImportState::Continued,
            ),
        ] {
            let mut entries = ImportEntries::default();
            entries.start_import(create_source("a.xlsx", "1", &["Birds"]), Timestamp(0));
            entries.interrupt_imports();
            let id = entries.start_import(successor, Timestamp(0));
            entries.apply_update(id, create_update(Some("a"), 0, None));
            assert_eq!(list_states(&entries)[0], expected);
        }
    }

    #[test]
    fn import_from_stdin_without_a_plan_is_not_continued() {
        let mut entries = ImportEntries::default();
        for digest in [None, Some("a")] {
            let source = ImportSource {
                file_name: "-".into(),
                ..Default::default()
            };
            let id = entries.start_import(source, Timestamp(0));
            entries.apply_update(id, create_update(digest, 0, None));
            entries.interrupt_imports();
        }
        assert_eq!(list_states(&entries)[0], ImportState::Unfinished);
    }

    #[test]
    fn version_of_the_dataset_with_all_rows_continues_an_unfinished_import() {
        for (dataset, [duplicate_count, new_count], expected) in [
            ("birds", [1005, 2001], ImportState::Continued),
            ("moths", [1005, 2001], ImportState::Unfinished),
            ("birds", [1004, 2002], ImportState::Unfinished),
            ("birds", [1005, 1999], ImportState::Unfinished),
        ] {
            let mut entries = ImportEntries::default();
            for (digest, dataset, counts) in [
                ("a", "birds", (5, 3000)),
                ("b", dataset, (duplicate_count, new_count)),
            ] {
                let mut update = create_update(Some(digest), 1000, None);
                let plan = update.progress.plan.as_mut().unwrap();
                (plan.dataset, (plan.duplicate_count, plan.new_count)) =
                    (Some(dataset.into()), counts);
                let id = start_import(&mut entries, false);
                entries.apply_update(id, update);
                entries.interrupt_imports();
            }
            assert_eq!(list_states(&entries)[0], expected);
        }
    }

    #[test]
    fn late_update_changes_neither_counts_nor_outcome() {
        let mut entries = ImportEntries::default();
        let id = start_import(&mut entries, false);
        entries.apply_update(id, create_update(Some("a"), 1000, None));
        assert!(!entries.apply_update(id, create_update(None, 0, None)));
        let expected = "at least 1,005 of 3,005 rows are published";
        assert_eq!(entries.0[0].describe_progress(), expected);
        let outcome = ImportOutcome::Published { pending_count: 0 };
        entries.apply_update(id, create_update(Some("a"), 3000, Some(outcome)));
        entries.apply_update(id, create_update(Some("a"), 2000, None));
        assert_eq!(list_states(&entries), [ImportState::Saved]);
        assert_eq!(entries.0[0].progress.published_count, 3000);
    }

    #[test]
    fn error_is_a_problem_unless_the_command_line_showed_it_before_publication() {
        for (is_upload, digest, expected) in
            [(false, None, 0), (true, None, 1), (false, Some("a"), 1)]
        {
            let mut entries = ImportEntries::default();
            let id = start_import(&mut entries, is_upload);
            let message = "error".into();
            let outcome = Some(ImportOutcome::Failed { message });
            entries.apply_update(id, create_update(digest, 0, outcome));
            assert_eq!(entries.iter_problems().count(), expected);
        }
    }

    #[test]
    fn error_is_stored_and_migrated_without_its_quotations() {
        let message = r#"line 2, "Bubo \"nest\" | C:\\". Lacking: "12 Heron La"#.to_owned();
        let expected = r#"line 2, "…". Lacking: "…""#;
        let mut entries = ImportEntries::default();
        let id = start_import(&mut entries, false);
        let outcome = ImportOutcome::Failed {
            message: message.clone(),
        };
        entries.apply_update(id, create_update(None, 0, Some(outcome)));
        assert_eq!(entries.0[0].error.as_deref(), Some(expected));
        assert!(!entries.redact_errors());
        entries.0[0].error = Some(message);
        assert!(entries.redact_errors());
        assert_eq!(entries.0[0].error.as_deref(), Some(expected));
    }

    #[test]
    fn saved_import_stays_saved_when_later_writes_are_pending() {
        let mut entries = ImportEntries::default();
        let id = start_import(&mut entries, false);
        let outcome = ImportOutcome::Published { pending_count: 30 };
        entries.apply_update(id, create_update(Some("a"), 3000, Some(outcome)));
        for (pending_write_count, expected) in [
            (50, (ImportState::Pending, 30)),
            (10, (ImportState::Pending, 10)),
            (0, (ImportState::Saved, 0)),
            (50, (ImportState::Saved, 0)),
        ] {
            entries.limit_pending_counts(pending_write_count);
            assert_eq!((entries.0[0].state, entries.0[0].pending_count), expected);
        }
    }

    #[test]
    fn pending_import_is_unfinished_only_after_a_loss_since_its_publication() {
        for (write_loss_count, expected) in [
            (7, (ImportState::Saved, 3000)),
            (9, (ImportState::Unfinished, 2998)),
        ] {
            let mut entries = ImportEntries::default();
            let id = start_import(&mut entries, false);
            entries.apply_write_losses(7);
            let outcome = ImportOutcome::Published { pending_count: 30 };
            entries.apply_update(id, create_update(Some("a"), 3000, Some(outcome)));
            entries.apply_write_losses(write_loss_count);
            entries.limit_pending_counts(0);
            let entry = &entries.0[0];
            assert_eq!((entry.state, entry.progress.published_count), expected);
        }
    }

    #[test]
    fn unfinished_import_outlives_any_number_of_later_ones() {
        let mut entries = ImportEntries::default();
        start_import(&mut entries, false);
        entries.interrupt_imports();
        for _ in 0..3 * MAX_ENDED_ENTRY_COUNT {
            let id = start_import(&mut entries, false);
            entries.change_state(id, ImportState::Running, ImportState::Saved);
        }
        assert_eq!(entries.0.len(), MAX_ENDED_ENTRY_COUNT + 1);
        assert_eq!(entries.iter_problems().count(), 1);
    }
}
