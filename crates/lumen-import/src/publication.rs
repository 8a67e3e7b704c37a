//! Publishes the new rows of a validated file.

mod withdrawals;

use std::fs::TryLockError;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use fs_err::File;
use indicatif::ProgressBar;
use lumen_core::{
    IdPrefix, MAX_FUTURE_OFFSET, MIN_RECORD_BYTES, Record, RecordId, SecretKey, Timestamp,
};
use lumen_peer::Identity;
use lumen_store::{OsFileSystem, StateFiles, add_path_to_error, retry_with_directory_reserve};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use super::comparison::stamp::replace_valid_stamp;
use super::comparison::{
    AuthorRecords, Comparison, ImportPlan, PENDING_WRITES, PublishedRow, list_write_ids,
};
use super::datasets::{Datasets, IdSet, Settings, mark_unlogged_records};
use super::quota::check_disk_quota;
use super::recorder::ImportRecorder;
use super::signing::RowSigner;
use super::submission::{Submitter, iter_batches};
use super::withdrawal::{Confirm, PlanSummary, WITHDRAWAL_LIMITS, Withdrawal, submit_retractions};
use super::{
    FileSummary, ImportFormat, ImportOptions, ImportReport, ImportResult, ValidatedFile,
    format_count, start_phase,
};
use lumen_client::{Client, ClientError, retry_while_overloaded};

const LOCK_FILE: &str = "import-lock";
const NETWORK_TIME_TIMEOUT: Duration = Duration::from_secs(30);
const INCOMPLETE_IMPORT: &str =
    "the import is incomplete; repeating it publishes only the remaining rows";

/// Validates the file at `path`, or stdin for `-`, and publishes its new rows through the peer that
/// runs in `data_directory`. A dry run needs no peer. Needs a multi-threaded runtime.
///
/// [`Question::from_error`](super::Question::from_error) gives the choices that resolve an error.
pub async fn run_import(
    data_directory: &Path,
    path: &Path,
    options: &ImportOptions,
    progress: &ProgressBar,
    confirm: Confirm<'_>,
) -> anyhow::Result<ImportResult> {
    let client = match Client::from_data_directory(data_directory) {
        Err(ClientError::NotRunning(_)) if options.dry_run => None,
        client => Some(client?),
    };
    let recorder = match &client {
        Some(client) if !options.dry_run => {
            Some(ImportRecorder::start(client, path, options, progress).await?)
        }
        _ => None,
    };
    let import_file = async {
        let now = match &client {
            Some(client) => read_network_time(client).await?,
            None => Timestamp(jiff::Timestamp::now().as_microsecond()),
        };
        let timestamp_limit = now.saturating_add(MAX_FUTURE_OFFSET);
        // Held from before the datasets are read, so that no other import changes them.
        let _lock = lock_imports(data_directory, options.dry_run)?;
        let datasets = block_in_place(|| Datasets::load(data_directory));
        let datasets = datasets.context("nothing was published")?;
        let (settings, file) = block_in_place(|| {
            Settings::validate_file(&datasets, path, options, timestamp_limit, progress)
        })?;
        let (mut summary, report) = match &client {
            Some(client) => {
                // The session starts before the listing, so no request of a killed import is stored after it.
                let submitter = Submitter::start(client, progress, options.dry_run).await?;
                let publisher = submitter.as_ref().zip(recorder.as_ref());
                let (summary, report) = match file.summary.format {
                    ImportFormat::Records => {
                        restore_backup(client, data_directory, publisher, &file).await?
                    }
                    _ => {
                        let comparison =
                            block_in_place(|| Comparison::new(&file, &settings, &datasets))?;
                        publish_rows(client, publisher, &comparison, progress, confirm).await?
                    }
                };
                (summary, Some(report))
            }
            None => (file.create_preview(None)?, None),
        };
        // A backup from during the publication lacks rows, and its restore may skip unchanged files.
        if !options.dry_run
            && let Err(error) = block_in_place(|| replace_valid_stamp(data_directory))
        {
            tracing::warn!(%error, "cannot write the import stamp");
        }
        if let Some(count @ 1..) = report.map(|report| report.refused_count) {
            let records = format_count(count, "record");
            let note = format!("Not published, because the author has withdrawn them: {records}.");
            summary.notes.push(note);
        }
        // Only its preview lets the page restore the intact part of a backup.
        if options.dry_run && options.file_name.is_some() {
            summary.notes.extend_from_slice(&summary.omissions);
        } else if !summary.omissions.is_empty() {
            let (row_count, omissions) = (summary.row_count, summary.omissions.join(" "));
            let verb = if options.dry_run { "would be" } else { "are" };
            bail!("{row_count} records {verb} published, but not all. {omissions}");
        }
        if summary.format != ImportFormat::Records {
            summary.notes.extend(settings.describe_dataset());
            summary.dataset = settings.dataset.map(|dataset| dataset.name);
        }
        Ok(ImportResult {
            dry_run: options.dry_run,
            summary,
            report,
        })
    };
    let result = import_file.await;
    if let Some(recorder) = recorder {
        let report = result.as_ref().map(|it| it.report.unwrap_or_default());
        recorder.set_report(report.unwrap_or_default());
        let deferral = report.ok().and_then(|report| report.describe_deferral());
        match deferral {
            Some(message) => recorder.finish(Err(&anyhow!(message))).await,
            None => recorder.finish(report.map(|it| it.pending_count)).await,
        }
    }
    result
}

async fn read_network_time(client: &Client) -> Result<Timestamp, ClientError> {
    retry_while_overloaded(|| client.read_network_time(NETWORK_TIME_TIMEOUT)).await
}

/// `None` in a dry run. Otherwise the caller holds the import lock.
type Publisher<'a> = Option<(&'a Submitter<'a>, &'a ImportRecorder)>;

/// Submits the whole backup, because the holders may have lost own records too.
async fn restore_backup(
    client: &Client,
    data_directory: &Path,
    publisher: Publisher<'_>,
    file: &ValidatedFile,
) -> anyhow::Result<(FileSummary, ImportReport)> {
    let mut own_ids = list_write_ids(client, Default::default()).await?;
    let (author, mut adds_author_records) = (read_author_key(data_directory)?.public_key(), false);
    let measure_record = |record: &[u8]| {
        let id = RecordId::from_record_bytes(record).prefix();
        own_ids.insert(id).then_some(())?;
        adds_author_records = adds_author_records
            || Record::decode(record.to_vec().into()).is_ok_and(|it| it.author() == author);
        Some(record.len())
    };
    let mut report = ImportReport::default();
    report.new_count = check_disk_quota(client, file, measure_record).await?;
    report.duplicate_count = file.summary.row_count - report.new_count;
    let mut summary = file.summary.clone();
    if let Some((submitter, recorder)) = publisher {
        if adds_author_records {
            block_in_place(|| mark_unlogged_records(data_directory))
                .context("no record was restored")?;
        }
        start_phase(submitter.progress, "Saving", file.summary.row_count as u64);
        recorder.start_publication(file, report, None, None).await?;
        let retractions = block_in_place(|| withdrawals::FileRetractions::read_file(file))?;
        let note = withdrawals::restore_withdrawals(client, file, &retractions).await?;
        summary.notes.extend(note.map(String::from));
        let batches = iter_batches(BufReader::new(file.entries.try_clone()?));
        let batches = batches.map(move |records| Ok(retractions.add_to_batch(records?)));
        let submission = submitter.submit_batches(batches);
        submission.await.context(INCOMPLETE_IMPORT)?;
        submitter.update_report(&mut report, Vec::new()).await?;
    }
    Ok((summary, report))
}

/// Signs and saves the rows that the author has not published, and the retractions of `--replace`.
async fn publish_rows(
    client: &Client,
    publisher: Publisher<'_>,
    comparison: &Comparison<'_>,
    progress: &ProgressBar,
    confirm: Confirm<'_>,
) -> anyhow::Result<(FileSummary, ImportReport)> {
    let (file, data_directory) = (comparison.file, &*comparison.datasets.data_directory);
    let key = read_author_key(data_directory)?;
    let records = AuthorRecords(client, key.public_key(), progress);
    let plan = comparison.create_plan(&records).await?;
    let mut report = count_rows(&plan);
    let mut summary = block_in_place(|| file.create_preview(Some(&plan.timestamp_offsets)))?;
    comparison.update_notes(&plan, &mut summary.notes);
    summary.plan_digest = Some(block_in_place(|| hash_plan(comparison, &plan)));
    let mut offsets = plan.timestamp_offsets.iter();
    let measure_row = |payload: &[u8]| offsets.next()?.map(|_| payload.len() + MIN_RECORD_BYTES);
    check_disk_quota(client, file, measure_row).await?;
    let mut notes = block_in_place(|| comparison.describe_withdrawals(&plan))?;
    notes.extend((!notes.is_empty()).then(|| WITHDRAWAL_LIMITS.into()));
    let Some((submitter, recorder)) = publisher else {
        if report.duplicate_count > 0 && !file.timestamps.is_empty() {
            notes.push("Rows that are already published keep their timestamps.".into());
        }
        summary.notes.extend(notes);
        report.pending_count = count_pending_records(client, &plan.pending_ids).await?;
        return Ok((summary, report));
    };
    let text = format!(
        "Planned: {}\n{}",
        report.describe_counts(),
        notes.join("\n")
    );
    let plan_summary = PlanSummary {
        digest: summary.plan_digest.as_deref().unwrap_or_default(),
        description: (!notes.is_empty()).then_some(text),
    };
    let is_confirmed = block_in_place(|| confirm(&plan_summary));
    ensure!(
        is_confirmed,
        "nothing was published or withdrawn: this plan was not confirmed"
    );
    let now = read_network_time(client).await?;
    let signer = block_in_place(|| RowSigner::start(comparison, &plan, key.clone(), now))?;
    start_phase(progress, "Saving", report.new_count as u64);
    let settings = Some(comparison.settings);
    (recorder.start_publication(file, report, settings, Some(signer.import_tag))).await?;
    let signer = Arc::new(Mutex::new(signer));
    let task_signer = signer.clone();
    let batches = iter_batches(BufReader::new(file.entries.try_clone()?))
        .map(move |payloads| task_signer.lock().sign_new_rows(payloads?));
    let submission = submitter.submit_batches(batches).await;
    submission.context(INCOMPLETE_IMPORT)?;
    let mut withdrawals = signer.lock().list_withdrawals(&plan);
    let deferral = defer_withdrawals(submitter, &plan, &mut withdrawals).await;
    let deferred = deferral.context(INCOMPLETE_IMPORT)?;
    report.deferred_count = deferred.len();
    report.withdrawn_count -= deferred.len();
    report.corrected_count -= deferred.iter().filter_map(|it| it.1.successor).count();
    let mut pending_ids = plan.pending_ids;
    if comparison.settings.options.replace {
        let submission = submit_retractions(submitter, data_directory, key, withdrawals);
        pending_ids.extend(submission.await.context(INCOMPLETE_IMPORT)?);
    }
    block_in_place(|| signer.lock().finish(report.deferred_count == 0));
    submitter.update_report(&mut report, pending_ids).await?;
    Ok((summary, report))
}

/// Removes and returns the withdrawals whose new version may not be saved. A retraction is final and
/// spreads at once, so the loss of this peer would otherwise leave neither version of the row.
/// `withdrawals` has the order of those in `plan`.
async fn defer_withdrawals(
    submitter: &Submitter<'_>,
    plan: &ImportPlan,
    withdrawals: &mut Vec<Withdrawal>,
) -> anyhow::Result<Vec<Withdrawal>> {
    // A pending record waits too: the restore of a backup makes saved records pending.
    let is_private =
        |(row, index): &(PublishedRow, Option<usize>)| index.is_none() && row.is_proven_private();
    if plan.withdrawals.iter().all(is_private) {
        return Ok(Vec::new());
    }
    // The rows that an interrupted `--replace` has published.
    let earlier_ids = IdSet::from_iter(plan.pending_ids.iter().copied());
    let earlier_ids = (plan.record_ids.iter().flatten().copied())
        .filter(|id| earlier_ids.contains(&id.prefix()))
        .chain((plan.withdrawals.iter()).filter_map(|(_, index)| plan.record_ids[(*index)?]));
    submitter.save_records(earlier_ids.collect()).await?;
    let (pending_ids, refused_ids) = submitter.list_unsaved_ids().await?;
    // Any new row can be the new version: a large edit is not paired, and a formula renumbers the keys.
    let mut planned = plan.withdrawals.iter();
    let is_deferred = |(_, retraction): &mut Withdrawal| {
        let is_refused =
            (retraction.successor).is_some_and(|id| refused_ids.contains(&id.prefix()));
        !planned.next().is_some_and(is_private) && (is_refused || !pending_ids.is_empty())
    };
    Ok(withdrawals.extract_if(.., is_deferred).collect())
}

/// Covers the content of each row that `plan` publishes, and each record that it withdraws.
fn hash_plan(comparison: &Comparison, plan: &ImportPlan) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&plan.new_indexes.len().to_le_bytes());
    for &index in &plan.new_indexes {
        let timestamp = comparison.file.timestamps.get(index).copied().flatten();
        hasher.update(&comparison.identities[index].digest.to_le_bytes());
        hasher.update(&timestamp.unwrap_or(Timestamp::MIN).0.to_le_bytes());
    }
    let mut withdrawals = Vec::from_iter(plan.withdrawals.iter().map(|it| (it.0.record_id, it.1)));
    withdrawals.sort_unstable();
    for (id, successor_index) in withdrawals {
        hasher.update(&id.0);
        hasher.update(&successor_index.unwrap_or(usize::MAX).to_le_bytes());
    }
    hasher.finalize().to_string()
}

fn count_rows(plan: &ImportPlan) -> ImportReport {
    ImportReport {
        new_count: plan.new_indexes.len(),
        duplicate_count: plan.timestamp_offsets.len() - plan.new_indexes.len(),
        changed_count: plan.changed_indexes.len(),
        missing_count: plan.missing_count,
        withdrawn_count: plan.withdrawals.len(),
        corrected_count: plan.withdrawals.iter().filter_map(|it| it.1).count(),
        ..ImportReport::default()
    }
}

/// Counts those of `ids`, which were pending, that are not saved by now.
pub(super) async fn count_pending_records(
    client: &Client,
    ids: &[IdPrefix],
) -> anyhow::Result<usize> {
    Ok(retain_pending_ids(client, ids).await?.len())
}

/// Those of `ids`, which were pending, that are not saved by now.
pub(super) async fn retain_pending_ids(client: &Client, ids: &[IdPrefix]) -> anyhow::Result<IdSet> {
    if ids.is_empty() {
        return Ok(IdSet::default());
    }
    let pending_ids = list_write_ids(client, PENDING_WRITES).await?;
    // The listing also omits a record that is lost or unreadable.
    let status = client.get_status().await?;
    let is_damaged = status.lost_write_count > 0
        || status.has_uncounted_loss
        || status.store.missing_pending_record_count > 0;
    // A retraction may be pending in its unmatched form.
    let is_pending = |id: &&IdPrefix| {
        is_damaged || pending_ids.contains(id) || pending_ids.contains(&id.to_other_form())
    };
    Ok(ids.iter().filter(is_pending).copied().collect())
}

pub(super) fn read_author_key(data_directory: &Path) -> anyhow::Result<SecretKey> {
    let state_files = StateFiles::new(OsFileSystem::open_without_lock(data_directory)?);
    Identity::read_author_key(&state_files)?.context("the data directory has no author key")
}

pub(super) struct ImportLock(File);

impl Drop for ImportLock {
    /// Closing would not release the lock while a child process that another thread is starting has
    /// a copy of the descriptor.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// A dry run needs no lock.
pub(super) fn lock_imports(directory: &Path, dry_run: bool) -> anyhow::Result<Option<ImportLock>> {
    if dry_run {
        return Ok(None);
    }
    let file = retry_with_directory_reserve(directory, || File::create(directory.join(LOCK_FILE)))?;
    match file.try_lock() {
        Err(TryLockError::Error(error)) => bail!(add_path_to_error(error, "lock", file.path())),
        Err(_) => bail!(
            "another import is running on this peer, or a withdrawal: wait until it ends, or answer its prompt"
        ),
        Ok(()) => Ok(Some(ImportLock(file))),
    }
}

#[test]
fn lock_is_released_although_a_copy_of_its_descriptor_is_open() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let lock = lock_imports(directory.path(), false)?.unwrap();
    let _copy = lock.0.try_clone()?;
    assert!(lock_imports(directory.path(), false).is_err());
    drop(lock);
    lock_imports(directory.path(), false).map(drop)
}
