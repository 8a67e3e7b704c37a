//! Compares a file with the author's records, and refuses it if the user must decide what is new.

mod candidates;
mod comparable_row;
mod comparison;
mod day_groups;
mod digest;
mod history;
mod legacy_cells;
mod local_dates;
mod outline_cache;
mod plan;
mod renamed_columns;
mod rounding;
mod row_index;
mod similarity;
#[cfg(test)]
mod similarity_tests;
mod spelling;
pub mod stamp;
mod time_readings;
mod unfinished_rows;

use std::path::Path;

use anyhow::{Context, bail};
use tokio::task::block_in_place;

use super::columns::Column;
use super::{
    ChoiceAction, DuplicateCheck, ImportFormat, ImportOptions, Question, QuestionKind,
    SOURCE_COLUMN, SimilarRows, ValidatedFile,
};
pub use comparable_row::ColumnSet;
pub use comparison::Comparator;
use comparison::Comparison;
use history::EarlierVersion;
pub use history::ImportHistory;
pub use legacy_cells::LegacyCells;
use lumen_client::data_directory::is_author_key_imported;
pub use outline_cache::OutlineCache;
use plan::ImportPlan;
use stamp::{commit_stamp, invalidate_stamp, is_stamp_valid, prepare_stamp};
use unfinished_rows::read_unfinished_rows;
pub use unfinished_rows::remove_unfinished_rows;

/// A file that contains all of a longer earlier file is that file, renamed or moved.
const MAX_COINCIDENT_DATED_ROWS: usize = 2;
/// Without dates, the species lists of two visits can be equal, and one of any length can contain the other.
const MAX_COINCIDENT_UNDATED_ROWS: usize = 100;
const MAX_SOURCE_CHOICE_COUNT: usize = 5;
const STAMP_ERROR: &str = "nothing was published: cannot update the import stamp";

/// Also returns the history key of each row. Without `dry_run`, the caller must hold the import lock.
pub async fn create_plan(
    comparator: &Comparator<'_>,
    data_directory: &Path,
    options: &ImportOptions,
) -> anyhow::Result<(ImportPlan, Vec<u64>)> {
    let Comparator { client, file, .. } = *comparator;
    if !options.dry_run {
        prepare_stamp(data_directory).context(STAMP_ERROR)?;
    }
    let mut searches_network = match options.duplicate_check {
        Some(scope) => scope == DuplicateCheck::Network,
        None => is_author_key_imported(data_directory)? || !is_stamp_valid(data_directory),
    };
    let unfinished_imports = block_in_place(|| read_unfinished_rows(data_directory))?;
    let mut comparison = comparator
        .compare_file(searches_network, options.date_order, &unfinished_imports)
        .await?;
    // The peer omits a damaged record, and this comparison may have been the first to read it.
    let status = client.get_status().await?;
    let store = &status.store;
    let is_damaged = store.damaged_record_count > 0
        || store.missing_saved_record_count > 0
        || status.lost_write_count > 0
        || store.unreadable_bytes > 0;
    if is_damaged && !searches_network && options.duplicate_check.is_none() {
        invalidate_stamp(data_directory).context(STAMP_ERROR)?;
        searches_network = true;
        comparison = comparator
            .compare_file(true, options.date_order, &unfinished_imports)
            .await?;
    }
    if comparison.has_remote_rows {
        invalidate_stamp(data_directory).context(STAMP_ERROR)?;
    } else if !options.dry_run && (searches_network || is_stamp_valid(data_directory)) {
        commit_stamp(data_directory).context(STAMP_ERROR)?;
    }
    let history = ImportHistory::from_data_directory(data_directory, &file.path, options)?;
    // The upgrade made these rows similar, not an edit, so one answer makes them count as equal.
    let has_only_legacy_rows = !comparison.legacy_keys.is_empty()
        && comparison.legacy_keys.len() == comparison.similar_indexes.len()
        && comparison.earlier_sources.is_empty();
    let is_answered = has_only_legacy_rows && history.has_skipped_rows(&comparison.legacy_keys);
    let action = (options.similar_rows).or(is_answered.then_some(SimilarRows::Skip));
    resolve_similar_rows(&mut comparison, file, action)?;
    // If the earlier version of the file had a source, its equal rows are those of another file.
    let is_skip_implied =
        options.similar_rows == Some(SimilarRows::Skip) && comparison.earlier_sources.is_empty();
    if !options.skip_equal_rows && !is_skip_implied {
        check_equal_rows(&comparison, file, &history)?;
    }
    // No listing has a pending record while it is unreadable, but it is sent once the disk returns it.
    if store.unreadable_bytes > 0
        && (status.lost_write_count > 0 || store.missing_pending_record_count > 0)
        && options.duplicate_check.is_none()
        && comparison
            .plan
            .timestamp_offsets
            .iter()
            .any(Option::is_some)
    {
        let message = "nothing was published: pending records cannot be read from the disk, and may be rows of this file. \
                       Repair the disk first, or else those rows are published twice if it becomes readable";
        bail!(
            Question::new(QuestionKind::PublishedRows, message).with_choice(
                "Compare only with the readable records",
                "duplicate_check",
                "network"
            )
        );
    }
    if has_only_legacy_rows && !is_answered && is_skip_implied && !options.dry_run {
        block_in_place(|| history.record_skipped_rows(&comparison.legacy_keys))
            .context("nothing was published: cannot write the import history")?;
    }
    Ok((comparison.plan, comparison.history_keys))
}

fn resolve_similar_rows(
    comparison: &mut Comparison,
    file: &ValidatedFile,
    action: Option<SimilarRows>,
) -> anyhow::Result<()> {
    let (offsets, indexes) = (
        &mut comparison.plan.timestamp_offsets,
        &comparison.similar_indexes,
    );
    let is_same_archive = comparison.unlinked_count == offsets.iter().flatten().count();
    let action = action.or(is_same_archive.then_some(SimilarRows::Skip));
    if action == Some(SimilarRows::Skip) {
        indexes.iter().for_each(|&index| offsets[index] = None);
        comparison.plan.pending_count += comparison.similar_pending_count;
    } else if let (None, Some(&row_index)) = (action, indexes.iter().min()) {
        let message = format!(
            "nothing was published: {} differs from a published row only in added, removed or renamed columns, in rounding, \
             or in the spelling of dates, numbers or words, as after saving in a spreadsheet (such rows: {})",
            file.locations.describe_row(row_index),
            indexes.len()
        );
        let mut question = Question::new(QuestionKind::PublishedRows, message);
        for source in comparison
            .earlier_sources
            .iter()
            .take(MAX_SOURCE_CHOICE_COUNT)
        {
            let label = format!("Continue the file that was published with the source {source:?}");
            question = question.with_choice(&label, "source", source.as_str());
        }
        bail!(
            question
                .with_choice("Count them as published", "similar_rows", "skip")
                .with_choice("Publish them as new rows", "similar_rows", "publish")
        )
    }
    Ok(())
}

/// Two days' or two observers' files can have an equal row, and skipping it would lose an observation.
fn check_equal_rows(
    comparison: &Comparison,
    file: &ValidatedFile,
    history: &ImportHistory,
) -> anyhow::Result<()> {
    let Comparison {
        plan, history_keys, ..
    } = comparison;
    let published_indexes = Vec::from_iter(
        (0..history_keys.len()).filter(|&index| plan.timestamp_offsets[index].is_none()),
    );
    let Some(&row_index) = published_indexes.first() else {
        return Ok(());
    };
    let max_count = if comparison.has_dates {
        MAX_COINCIDENT_DATED_ROWS
    } else if published_indexes.len() == history_keys.len() {
        MAX_COINCIDENT_UNDATED_ROWS
    } else {
        usize::MAX
    };
    let cause = match history.find_earlier_version(history_keys, &published_indexes) {
        Some(EarlierVersion::SamePath) => return Ok(()),
        // An earlier import of this archive may have had more of its tables.
        _ if file.summary.format == ImportFormat::Dwca
            && published_indexes.len() == history_keys.len() =>
        {
            return Ok(());
        }
        Some(EarlierVersion::Overlapped) => {
            "another file has published some of these rows since the import of this file was interrupted"
        }
        None if !comparison.has_all_published_rows => {
            "this is not an earlier file, with or without added rows"
        }
        _ if published_indexes.len() > max_count
            || file.columns.contains(&Column::from_name(SOURCE_COLUMN).key) =>
        {
            return Ok(());
        }
        _ => {
            "that row came from a file with another path or from another upload, and so few rows can be equal by chance"
        }
    };
    let message = format!(
        "nothing was published: {} equals a published row, but {cause} (such rows: {})",
        file.locations.describe_row(row_index),
        published_indexes.len()
    );
    bail!(
        Question::new(QuestionKind::PublishedRows, message)
            .with_choice(
                "Skip them as the same observations",
                "skip_equal_rows",
                true
            )
            .with_action(
                "Publish every row as a separate observation, under a name for this file",
                "source",
                ChoiceAction::Enter("NAME".into())
            )
    )
}
