//! Publishes the new rows of a validated file.

use std::fs::TryLockError;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use fs_err::File;
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_core::{IdPrefix, MAX_FUTURE_OFFSET, SecretKey, Timestamp};
use lumen_peer::Identity;
use lumen_store::{OsFileSystem, StateFiles, add_path_to_error};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use super::comparison::stamp::replace_valid_stamp;
use super::comparison::{Comparison, DigestCache, RecordLister, list_pending_ids};
use super::datasets::{Datasets, Settings};
use super::quota::{check_backup_quota, check_table_quota};
use super::recorder::ImportRecorder;
use super::signing::RowSigner;
use super::submission::{Submitter, iter_batches};
use super::withdrawal::{Confirm, WITHDRAWAL_LIMITS, submit_retractions};
use super::{
    FileSummary, ImportFormat, ImportOptions, ImportReport, ImportResult, ValidatedFile,
    format_count, start_phase,
};
use lumen_client::{Client, ClientError};

const LOCK_FILE: &str = "import-lock";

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
    let import = Import {
        data_directory,
        recorder: recorder.as_ref(),
        progress,
        confirm,
    };
    let result = import.import_file(client, path, options).await;
    if let Some(recorder) = recorder {
        recorder.finish(&result).await;
    }
    result
}

struct Import<'a> {
    data_directory: &'a Path,
    /// `None` in a dry run.
    recorder: Option<&'a ImportRecorder>,
    progress: &'a ProgressBar,
    confirm: Confirm<'a>,
}

impl Import<'_> {
    async fn import_file(
        &self,
        client: Option<Client>,
        path: &Path,
        options: &ImportOptions,
    ) -> anyhow::Result<ImportResult> {
        let now = Timestamp(match &client {
            Some(client) => client.get_status().await?.network_time_us,
            None => jiff::Timestamp::now().as_microsecond(),
        });
        let timestamp_limit = now.saturating_add(MAX_FUTURE_OFFSET);
        // Held from before the datasets are read, so that no other import changes them.
        let lock = (!options.dry_run).then(|| lock_imports(self.data_directory));
        let _lock = lock.transpose()?;
        let datasets = block_in_place(|| Datasets::load(self.data_directory))
            .context("nothing was published")?;
        let (settings, file) = block_in_place(|| {
            Settings::validate_file(&datasets, path, options, timestamp_limit, self.progress)
        })?;
        let (mut summary, report) = match &client {
            Some(client) => self.import_rows(client, &datasets, file, &settings).await?,
            None => (file.create_preview(None)?, None),
        };
        if summary.format != ImportFormat::Records {
            summary.notes.extend(settings.describe_dataset());
            summary.dataset = settings.dataset.map(|dataset| dataset.name);
        }
        Ok(ImportResult {
            dry_run: options.dry_run,
            summary,
            report,
        })
    }

    /// Signs and saves the rows of `file` that the author has not published. Without `dry_run`, the caller
    /// holds the import lock.
    async fn import_rows(
        &self,
        client: &Client,
        datasets: &Datasets,
        file: ValidatedFile,
        settings: &Settings,
    ) -> anyhow::Result<(FileSummary, Option<ImportReport>)> {
        let (data_directory, progress) = (self.data_directory, self.progress);
        let options = &settings.options;
        // The session starts before the listing, so no request of a killed import is stored after it.
        let submitter = match options.dry_run {
            true => None,
            false => Some(Submitter::start(client, progress).await?),
        };
        let row_count = file.summary.row_count;
        let (mut signer, mut summary, mut report) =
            (None, file.summary.clone(), ImportReport::default());
        let (mut pending_ids, mut replacement) = (Vec::new(), None);
        if file.summary.format != ImportFormat::Records {
            let key = read_author_key(data_directory)?;
            let comparison = block_in_place(|| Comparison::new(&file, settings, datasets))?;
            let lister = RecordLister {
                client,
                data_directory,
                cache: &DigestCache::new(data_directory, key.public_key()),
                comparison: &comparison,
                progress,
            };
            let plan = lister.create_plan().await?;
            report.new_count = plan.iter_new_indexes().count();
            report.changed_count = plan.changed_indexes.len();
            report.missing_count = plan.missing_count;
            report.duplicate_count = row_count - report.new_count;
            report.withdrawn_count = plan.withdrawals.len();
            report.corrected_count = plan.withdrawals.iter().filter_map(|it| it.1).count();
            pending_ids.extend(&plan.pending_ids);
            summary = block_in_place(|| file.create_preview(Some(&plan.timestamp_offsets)))?;
            comparison.update_notes(&plan, &mut summary.notes);
            check_table_quota(client, &file, &plan.timestamp_offsets).await?;
            if !plan.withdrawals.is_empty() {
                let mut notes = comparison.describe_withdrawals(&plan);
                notes.push(WITHDRAWAL_LIMITS.into());
                let text = format!(
                    "Planned: {}\n{}",
                    report.describe_counts(),
                    notes.join("\n")
                );
                match options.dry_run {
                    true => summary.notes.extend(notes),
                    false => ensure!(
                        block_in_place(|| (self.confirm)(&text)),
                        "nothing was published or withdrawn"
                    ),
                }
            }
            if !options.dry_run {
                let now = Timestamp(client.get_status().await?.network_time_us);
                let row_signer =
                    block_in_place(|| RowSigner::start(&comparison, &plan, key.clone(), now))?;
                replacement = options.replace.then_some((plan, key));
                signer = Some(Arc::new(Mutex::new(row_signer)));
            }
        } else {
            report.new_count = check_backup_quota(client, &file).await?;
            report.duplicate_count = row_count - report.new_count;
        }
        if let (Some(submitter), Some(recorder)) = (submitter, self.recorder) {
            // A backup is submitted whole, because the holders may have lost own records too.
            let submission_count = signer.as_ref().map_or(row_count, |_| report.new_count);
            start_phase(progress, "Saving", submission_count as u64);
            let dataset = signer.as_ref().and(settings.dataset.as_ref());
            let dataset = dataset.map(|dataset| dataset.name.clone());
            let record_tag = signer.as_ref().map(|signer| signer.lock().import_tag);
            (recorder.start_publication(&file.entries, report, dataset, record_tag)).await?;
            let task_signer = signer.clone();
            let create_records = move |entries: std::io::Result<_>| match &task_signer {
                Some(signer) => signer.lock().sign_new_rows(entries?),
                None => Ok(entries?),
            };
            let batches = iter_batches(BufReader::new(file.entries)).map(create_records);
            let submission = submitter.submit_batches(batches);
            let failure =
                "the import is incomplete; repeating it publishes only the remaining rows";
            submission.await.context(failure)?;
            // A correction is on the peer's disk before a retraction names it.
            if let (Some(signer), Some((plan, key))) = (&signer, replacement) {
                let withdrawals = signer.lock().list_withdrawals(&plan);
                let submission = submit_retractions(&submitter, data_directory, key, withdrawals);
                pending_ids.extend(submission.await.context(failure)?);
            }
            pending_ids.extend(submitter.pending_ids.into_inner());
            report.refused_count = submitter.refused_count.into_inner();
            if report.refused_count > 0 {
                let records = format_count(report.refused_count, "record");
                summary.notes.push(format!(
                    "Not published, because the author has withdrawn them: {records}."
                ));
            }
            if let Some(signer) = signer {
                block_in_place(|| signer.lock().finish());
            }
            // A backup from during the publication lacks rows, and its restore may skip unchanged files.
            if let Err(error) = block_in_place(|| replace_valid_stamp(data_directory)) {
                tracing::warn!(%error, "cannot write the import stamp");
            }
        }
        report.pending_count = count_pending_records(client, &pending_ids).await?;
        if !summary.omissions.is_empty() && !options.dry_run {
            let omissions = summary.omissions.join(" ");
            bail!("{row_count} records are published, but not all. {omissions}");
        }
        summary.notes.extend_from_slice(&summary.omissions);
        Ok((summary, Some(report)))
    }
}

/// Counts those of `ids`, which were pending, that are not saved by now.
pub(super) async fn count_pending_records(
    client: &Client,
    ids: &[IdPrefix],
) -> anyhow::Result<usize> {
    if ids.is_empty() {
        return Ok(0);
    }
    let pending_ids = list_pending_ids(client).await?;
    // The listing also omits a record that is lost or unreadable.
    let status = client.get_status().await?;
    let is_damaged = status.lost_write_count > 0
        || status.has_uncounted_loss
        || status.store.missing_pending_record_count > 0;
    let is_pending = |id: &&IdPrefix| is_damaged || pending_ids.contains(id);
    Ok(ids.iter().filter(is_pending).unique().count())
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

pub(super) fn lock_imports(data_directory: &Path) -> anyhow::Result<ImportLock> {
    let file = File::create(data_directory.join(LOCK_FILE))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another import is running on this peer: wait until it ends")
        }
        Err(TryLockError::Error(error)) => {
            Err(add_path_to_error(error, "lock", file.path()).into())
        }
        Ok(()) => Ok(ImportLock(file)),
    }
}

#[test]
fn lock_is_released_although_a_copy_of_its_descriptor_is_open() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let lock = lock_imports(directory.path())?;
    let _copy = lock.0.try_clone()?;
    assert!(lock_imports(directory.path()).is_err());
    drop(lock);
    lock_imports(directory.path()).map(drop)
}
