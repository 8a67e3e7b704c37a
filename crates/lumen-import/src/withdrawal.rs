//! Withdraws records of the peer's author key, by signing and saving their retractions.

mod targets;

use std::path::Path;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_client::import_log::{ImportSource, PublicationPlan};
use lumen_client::{Client, ClientError};
use lumen_core::{IdPrefix, Record, RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::block_in_place;

use self::targets::find_targets;
use crate::comparison::{AuthorRecords, DigestCache, RETRACTION_DIGEST, RecordScope};
use crate::datasets::record_withdrawal;
use crate::publication::{count_pending_records, lock_imports, read_author_key};
use crate::recorder::ImportRecorder;
use crate::submission::{CONCURRENT_READ_COUNT, Submitter};
use crate::{MIN_ROWS_PER_JOB, QuestionKind, format_count, start_phase};

/// What a user must know before a withdrawal.
pub const WITHDRAWAL_LIMITS: &str = "A withdrawal is final. Peers erase the records within 10 minutes of \
    learning of it, but it cannot recall the copies that others have already exported.";
const NOTHING_WITHDRAWN: &str = "nothing was withdrawn";
const RETRACTIONS_PER_BATCH: usize = 8192;
/// The import log keeps a request with at most this many IDs, so that the page can repeat it.
const MAX_LOGGED_ID_COUNT: usize = 64;

/// What an import or a withdrawal is about to do.
pub struct PlanSummary<'a> {
    /// Equals the `plan_digest` of a dry run exactly if that had the same plan.
    pub digest: &'a str,
    /// `None` if nothing is withdrawn.
    pub description: Option<String>,
}

/// Returns whether to execute a plan, which cannot change afterward. It may block.
pub type Confirm<'a> = &'a (dyn Fn(&PlanSummary) -> bool + Sync);

/// The records to withdraw: `ids` or `dataset`.
#[derive(Clone, Debug, Default, Deserialize, clap::Args, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct WithdrawalRequest {
    /// The IDs of records with your author key
    #[arg(value_name = "ID", required_unless_present = "dataset")]
    pub ids: Vec<RecordId>,
    /// Withdraw all records of this dataset
    #[arg(long, value_name = "NAME", conflicts_with = "ids")]
    pub dataset: Option<String>,
    /// The record that replaces the only ID
    #[arg(long, value_name = "ID", conflicts_with = "dataset")]
    pub successor: Option<RecordId>,
    /// Count the records, but withdraw nothing
    #[arg(long)]
    pub dry_run: bool,
    /// That of the dry run that the user has confirmed. If the plan has changed, nothing is withdrawn
    #[arg(skip)]
    pub plan_digest: Option<String>,
}

/// What a withdrawal did, or would do without `dry_run`.
#[derive(Clone, Debug, Default, Serialize, utoipa::ToSchema)]
pub struct WithdrawalReport {
    /// The records for which it signed a retraction.
    pub withdrawn_count: usize,
    /// The records that were withdrawn before.
    pub repeated_count: usize,
    /// The records of the dataset that stay, because an earlier dataset has them too.
    pub shared_count: usize,
    /// One sentence for each later dataset that loses some of the records too.
    pub notes: Vec<String>,
    /// Sentences about the records of the dataset that may stay public. With any, the withdrawal fails
    /// after it has withdrawn the others.
    pub omissions: Vec<String>,
    /// Identifies the records to withdraw.
    pub plan_digest: String,
    /// The retractions, also earlier ones, that are on the peer's disk but not yet saved.
    pub pending_count: usize,
}

/// The timestamp of a record, which its retraction repeats, and the content of that retraction.
pub type Withdrawal = (Timestamp, Retraction);

/// Withdraws records through the peer that runs in `data_directory`: all of them, or none if an ID is
/// unknown or has another author. Needs a multi-threaded runtime.
pub async fn withdraw_records(
    data_directory: &Path,
    request: &WithdrawalRequest,
    progress: &ProgressBar,
    confirm: Confirm<'_>,
) -> anyhow::Result<WithdrawalReport> {
    let client = &Client::from_data_directory(data_directory)?;
    let key = read_author_key(data_directory)?;
    let _lock = lock_imports(data_directory, request.dry_run)?;
    let submitter = Submitter::start(client, progress, request.dry_run).await?;
    // A log that cannot be written, as on a full disk, must not keep a record public.
    let recorder = match request.dry_run {
        true => None,
        false => (ImportRecorder::from_source(client, &describe_request(request), progress).await)
            .inspect_err(|error| tracing::warn!(%error, "cannot record the withdrawal"))
            .ok(),
    };
    let run_withdrawal = async {
        let records = AuthorRecords(client, key.public_key(), progress);
        let search = find_targets(&records, data_directory, request);
        let (targets, mut report) = search.await.context(NOTHING_WITHDRAWN)?;
        report.plan_digest = hash_ids(targets.iter().map(|((_, it), _)| it.target));
        let Some(submitter) = submitter else {
            return Ok(report);
        };
        let plan = PlanSummary {
            digest: &report.plan_digest,
            description: describe_plan(&report),
        };
        ensure!(
            block_in_place(|| confirm(&plan)),
            "{NOTHING_WITHDRAWN}: it was not confirmed"
        );
        if !targets.is_empty() {
            let saving = save_successor(&submitter, request.successor);
            saving.await.context(NOTHING_WITHDRAWN)?;
            let rows = targets.iter().map(|(_, row)| *row).collect();
            block_in_place(|| record_withdrawal(data_directory, rows))
                .context(NOTHING_WITHDRAWN)?;
        }
        start_phase(progress, "Withdrawing", targets.len() as u64);
        if let Some(recorder) = &recorder
            && let Err(error) = recorder.report_plan(create_log_plan(&report), vec![]).await
        {
            tracing::warn!(%error, "cannot record the withdrawal");
        }
        let withdrawals = targets.into_iter().map(|target| target.0).collect();
        let submission = submit_retractions(&submitter, data_directory, key, withdrawals).await;
        let pending_ids = submission.context("the withdrawal is incomplete; repeat it")?;
        report.pending_count = count_pending_records(client, &pending_ids).await?;
        if !report.omissions.is_empty() {
            let records = format_count(report.withdrawn_count, "record");
            let omissions = report.omissions.join(" ");
            let message =
                format!("the withdrawal is incomplete: it withdrew {records}. {omissions}");
            bail!(QuestionKind::Other.ask(message));
        }
        Ok(report)
    };
    let result = run_withdrawal.await;
    if let Some(recorder) = recorder {
        (recorder.finish(result.as_ref().map(|report| report.pending_count))).await;
    }
    result
}

fn describe_plan(report: &WithdrawalReport) -> Option<String> {
    let records = format_count(report.withdrawn_count, "record");
    let notes = report.notes.iter().chain(&report.omissions);
    let notes = String::from_iter(notes.map(|note| format!("{note}\n")));
    (report.withdrawn_count > 0)
        .then(|| format!("Planned: withdraw {records}.\n{notes}{WITHDRAWAL_LIMITS}"))
}

fn hash_ids(ids: impl Iterator<Item = RecordId>) -> String {
    let mut hasher = blake3::Hasher::new();
    ids.for_each(|id| _ = hasher.update(&id.0));
    hasher.finalize().to_string()
}

/// The entry of `request` in the import log.
fn describe_request(request: &WithdrawalRequest) -> ImportSource {
    let logged_ids = (1..=MAX_LOGGED_ID_COUNT).contains(&request.ids.len());
    let options = [
        ("dataset", json!(request.dataset)),
        ("ids", json!(logged_ids.then_some(&request.ids))),
        ("successor", json!(request.successor)),
    ];
    let options = options.into_iter().filter(|(_, value)| !value.is_null());
    ImportSource {
        is_withdrawal: true,
        content_hash: Some(hash_ids(request.ids.iter().copied().sorted().dedup())),
        options: options.map(|(name, value)| (name.into(), value)).collect(),
        ..ImportSource::default()
    }
}

fn create_log_plan(report: &WithdrawalReport) -> PublicationPlan {
    PublicationPlan {
        rows_digest: report.plan_digest.clone(),
        new_count: report.withdrawn_count as u64,
        duplicate_count: report.repeated_count as u64,
        dataset: None,
        source: None,
        record_tag: None,
    }
}

/// A retraction is final and spreads at once, so a successor that can still be lost would leave neither version.
async fn save_successor(
    submitter: &Submitter<'_>,
    successor: Option<RecordId>,
) -> anyhow::Result<()> {
    let Some(id) = successor else {
        return Ok(());
    };
    submitter.save_records(vec![id]).await?;
    let (pending_ids, refused_ids) = submitter.list_unsaved_ids().await?;
    let is_saved = !pending_ids.contains(&id.prefix()) && !refused_ids.contains(&id.prefix());
    ensure!(is_saved, ClientError::Unsaved(id));
    Ok(())
}

/// Waits for all retractions of the peer, also earlier ones. Returns the IDs of those that may still be pending.
pub async fn submit_retractions(
    submitter: &Submitter<'_>,
    data_directory: &Path,
    key: SecretKey,
    mut withdrawals: Vec<Withdrawal>,
) -> anyhow::Result<Vec<IdPrefix>> {
    let (client, progress, author) = (submitter.client, submitter.progress, key.public_key());
    if !withdrawals.is_empty() {
        client.erase_row_excerpts().await?;
        start_phase(progress, "Withdrawing", withdrawals.len() as u64);
    }
    // A batch then updates a small part of each index.
    withdrawals.par_sort_unstable_by_key(|(_, retraction)| retraction.target);
    let cache = DigestCache::new(data_directory, author);
    let start_indexes = (0..withdrawals.len()).step_by(RETRACTIONS_PER_BATCH);
    let batches = start_indexes.map(move |index| {
        let batch = withdrawals[index..].par_iter().take(RETRACTIONS_PER_BATCH);
        let (records, mut entries): (_, Vec<_>) = (batch.with_min_len(MIN_ROWS_PER_JOB))
            .map(|&(timestamp, it)| VerifiedRecord::sign_retraction(&key, timestamp, it))
            .map(|it| (it.bytes().clone(), (it.id().prefix(), RETRACTION_DIGEST)))
            .unzip();
        cache.add_entries(&mut entries);
        Ok(records)
    });
    submitter.submit_batches(batches).await?;
    let mut pending_ids = Vec::new();
    let add_page = |page: Vec<Record>| {
        let retractions = page.iter().filter(|it| it.retraction().is_some());
        pending_ids.extend(retractions.map(Record::id));
    };
    let records = AuthorRecords(client, author, &ProgressBar::hidden());
    records.visit_pages(RecordScope::Pending, add_page).await?;
    // The peer also keeps the retractions that another machine with the key has published.
    submitter.save_records(pending_ids.clone()).await?;
    Ok(pending_ids.iter().map(RecordId::prefix).collect())
}
