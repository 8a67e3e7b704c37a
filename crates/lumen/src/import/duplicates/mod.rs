//! Compares a file with the author's records, and refuses it if the user must decide what is new.

mod candidates;
mod comparable_row;
mod digest;
mod history;
mod outline_cache;
mod plan;
mod rounding;
mod spelling;
pub mod stamp;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use indicatif::ProgressBar;
use lumen_core::{PublicKey, RING_LENGTH};
use rayon::slice::ParallelSliceMut;
use tokio::task::block_in_place;

use super::columns::Column;
use super::{
    ChoiceAction, DuplicateCheck, ImportFormat, ImportOptions, Question, QuestionKind,
    SOURCE_COLUMN, SimilarRows, ValidatedFile, start_phase,
};
use crate::api::ListParameters;
use crate::client::{Client, ClientError};
use crate::data_directory::is_author_key_imported;
use crate::ring_walk::{Listing, RingWalk};
use candidates::select_candidates;
pub use comparable_row::ColumnSet;
use digest::{PublishedRow, RowDigester};
use history::{EarlierVersion, ImportHistory};
pub use outline_cache::OutlineCache;
use plan::{ImportPlan, plan_import};
use stamp::{commit_stamp, invalidate_stamp, is_stamp_valid, prepare_stamp};

/// A file that contains all of a longer earlier file is that file, renamed or moved.
const MAX_COINCIDENT_DATED_ROWS: usize = 2;
/// Without dates, the species lists of two visits can be equal.
const MAX_COINCIDENT_UNDATED_ROWS: usize = 100;
/// With fewer own records per row of the file, reading them all costs about as much as selecting some.
const MIN_RECORDS_PER_ROW_FOR_SELECTION: u64 = 2;
const STAMP_ERROR: &str = "nothing was published: cannot update the import stamp";

struct Comparison {
    plan: ImportPlan,
    /// One per row of the file.
    history_keys: Vec<u64>,
    /// See [`RowDigester::has_dates`].
    has_dates: bool,
    /// Whether the network has rows of the author that are not among the peer's own records.
    has_remote_rows: bool,
}

/// Where the published rows come from.
enum RowSource {
    /// The own records that this cache does not rule out.
    SelectedOwnRecords(OutlineCache),
    AllOwnRecords,
    OwnRecordsAndNetwork,
}

/// Without `dry_run`, the caller must hold the import lock, because this adds `file` to the history.
pub async fn create_plan(
    client: &Client,
    data_directory: &Path,
    author: PublicKey,
    file: &ValidatedFile,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> anyhow::Result<ImportPlan> {
    if !options.dry_run {
        prepare_stamp(data_directory).context(STAMP_ERROR)?;
    }
    let mut source = choose_row_source(client, data_directory, author, file, options).await?;
    let mut comparison = loop {
        let comparison = compare_file(client, author, file, &source, progress).await?;
        // The peer omits a damaged record, and this comparison may have been the first to read it.
        let store = client.get_status().await?.store;
        if options.duplicate_check.is_some()
            || matches!(source, RowSource::OwnRecordsAndNetwork)
            || (store.damaged_record_count == 0 && store.missing_saved_record_count == 0)
        {
            break comparison;
        }
        invalidate_stamp(data_directory).context(STAMP_ERROR)?;
        source = RowSource::OwnRecordsAndNetwork;
    };
    if comparison.has_remote_rows {
        invalidate_stamp(data_directory).context(STAMP_ERROR)?;
    } else if !options.dry_run
        && (matches!(source, RowSource::OwnRecordsAndNetwork) || is_stamp_valid(data_directory))
    {
        commit_stamp(data_directory).context(STAMP_ERROR)?;
    }
    resolve_similar_rows(&mut comparison.plan, file, options.similar_rows)?;
    let history = ImportHistory::from_data_directory(data_directory, &file.path, options)?;
    if !options.skip_equal_rows && options.similar_rows != Some(SimilarRows::Skip) {
        check_equal_rows(&comparison, file, &history)?;
    }
    if !options.dry_run {
        history
            .record_file(&comparison.history_keys)
            .context("nothing was published: cannot write the import history")?;
    }
    Ok(comparison.plan)
}

async fn choose_row_source(
    client: &Client,
    data_directory: &Path,
    author: PublicKey,
    file: &ValidatedFile,
    options: &ImportOptions,
) -> anyhow::Result<RowSource> {
    let checks_network = match options.duplicate_check {
        Some(scope) => scope == DuplicateCheck::Network,
        None => is_author_key_imported(data_directory)? || !is_stamp_valid(data_directory),
    };
    if checks_network {
        return Ok(RowSource::OwnRecordsAndNetwork);
    }
    let own_record_count = client.get_status().await?.store.own_record_count;
    if own_record_count < MIN_RECORDS_PER_ROW_FOR_SELECTION * file.summary.row_count as u64 {
        return Ok(RowSource::AllOwnRecords);
    }
    let cache = OutlineCache::new(data_directory, author);
    Ok(RowSource::SelectedOwnRecords(cache))
}

/// Repeats the comparison as long as it refines the digests.
async fn compare_file(
    client: &Client,
    author: PublicKey,
    file: &ValidatedFile,
    source: &RowSource,
    progress: &ProgressBar,
) -> anyhow::Result<Comparison> {
    let mut digester = RowDigester::new(author, file);
    loop {
        let mut comparison = compare_rows(client, &mut digester, source, progress).await?;
        let has_new_rows = comparison
            .plan
            .timestamp_offsets
            .iter()
            .any(Option::is_some);
        match digester.refine(std::mem::take(&mut comparison.plan.common_precisions)) {
            Some(next_digester) if has_new_rows => digester = next_digester,
            _ => return Ok(comparison),
        }
    }
}

async fn compare_rows(
    client: &Client,
    digester: &mut RowDigester<'_>,
    source: &RowSource,
    progress: &ProgressBar,
) -> anyhow::Result<Comparison> {
    start_phase(progress, "Comparing", RING_LENGTH);
    let (mut ids, mut excluded_count) = (None::<Arc<[_]>>, 0);
    if let RowSource::SelectedOwnRecords(cache) = source {
        let candidates = select_candidates(client, cache, digester, progress).await?;
        (ids, excluded_count) = (Some(candidates.ids.into()), candidates.excluded_count);
    }
    let [writes, pending_writes] = [false, true].map(|pending| Listing::Writes {
        pending,
        ids: ids.clone(),
    });
    let mut published_rows = list_rows(client, writes, digester, progress).await?;
    let pending_rows = list_rows(client, pending_writes, digester, progress).await?;
    let own_row_count = published_rows.len();
    if let RowSource::OwnRecordsAndNetwork = source {
        start_phase(progress, "Searching the network", RING_LENGTH);
        let listing = Listing::Network(ListParameters {
            author: Some(digester.author),
            ..ListParameters::default()
        });
        let mut remote_rows = list_rows(client, listing, digester, progress).await?;
        block_in_place(|| {
            published_rows.par_sort_unstable();
            remote_rows.retain(|row| published_rows.binary_search(row).is_err());
        });
        published_rows.extend(remote_rows);
    }
    let has_remote_rows = published_rows.len() > own_row_count;
    block_in_place(|| {
        let (digests, history_keys) = digester.digest_file()?;
        let mut plan = plan_import(
            &digests,
            &digester.file.timestamps,
            published_rows,
            pending_rows,
        );
        plan.has_all_published_rows &= excluded_count == 0;
        Ok(Comparison {
            plan,
            history_keys,
            has_dates: digester.has_dates(),
            has_remote_rows,
        })
    })
}

fn resolve_similar_rows(
    plan: &mut ImportPlan,
    file: &ValidatedFile,
    action: Option<SimilarRows>,
) -> anyhow::Result<()> {
    match (action, plan.similar_row_indexes.iter().min()) {
        (None, Some(&row_index)) => {
            let message = format!(
                "nothing was published: {} differs from a published row only in added or removed columns, in rounding, \
                 or in the spelling of dates, numbers or words, as after saving in a spreadsheet (such rows: {})",
                file.locations.describe_row(row_index),
                plan.similar_row_indexes.len()
            );
            bail!(
                Question::new(QuestionKind::PublishedRows, message)
                    .with_choice("Count them as published", "similar_rows", "skip")
                    .with_choice("Publish them as new rows", "similar_rows", "publish")
            )
        }
        (Some(SimilarRows::Skip), _) => {
            for &row_index in &plan.similar_row_indexes {
                plan.timestamp_offsets[row_index] = None;
            }
        }
        _ => {}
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
    } else {
        MAX_COINCIDENT_UNDATED_ROWS
    };
    let cause = match history.find_earlier_version(history_keys, &published_indexes) {
        Some(EarlierVersion::SamePath) => return Ok(()),
        // An earlier import of this archive may have had more of its tables.
        _ if file.summary.format == ImportFormat::Dwca
            && published_indexes.len() == history_keys.len() =>
        {
            return Ok(());
        }
        None if !plan.has_all_published_rows => {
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

async fn list_rows(
    client: &Client,
    listing: Listing,
    digester: &mut RowDigester<'_>,
    progress: &ProgressBar,
) -> anyhow::Result<Vec<PublishedRow>> {
    let mut rows = Vec::new();
    let mut walk = RingWalk::new(client, listing);
    while let Some(page) = walk.read_page().await? {
        if let Some(range) = page.uncovered_ranges.first() {
            return Err(ClientError::Uncovered(*range)).context(
                "nothing was published, because the author's earlier records cannot all be listed. \
                 Retry later, or pass --duplicate-check local if no other peer has imported these rows",
            );
        }
        progress.set_position(
            page.next_cursor
                .map_or(RING_LENGTH, |cursor| cursor.address().into()),
        );
        rows.extend(block_in_place(|| digester.digest_records(&page.records)));
    }
    Ok(rows)
}
