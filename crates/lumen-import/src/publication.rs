//! Publishes the new rows of a validated file.

use std::fs::{File, TryLockError};
use std::io::BufReader;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, bail};
use bytes::Bytes;
use indicatif::ProgressBar;
use lumen_core::{MAX_FUTURE_OFFSET, SecretKey, Timestamp, VerifiedRecord};
use lumen_peer::Identity;
use lumen_store::{OsFileSystem, StateFiles};
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::duplicates::stamp::replace_valid_stamp;
use super::duplicates::{
    Comparator, ImportHistory, OutlineCache, create_plan, remove_unfinished_rows,
};
use super::quota::{check_backup_quota, check_table_quota};
use super::submission::submit_entries;
use super::{
    FileSummary, ImportFormat, ImportOptions, ImportReport, ImportResult, MIN_ROWS_PER_JOB,
    ValidatedFile, start_phase, validate_file,
};
use crate::recorder::{ImportRecorder, find_reordered_imports};
use lumen_client::{Client, ClientError, retry_while_overloaded};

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
    let result = import_file(
        client,
        recorder.as_ref(),
        data_directory,
        path,
        options,
        progress,
    )
    .await;
    if let Some(recorder) = recorder {
        recorder.finish(&result).await;
    }
    result
}

async fn import_file(
    client: Option<Client>,
    recorder: Option<&ImportRecorder>,
    data_directory: &Path,
    path: &Path,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> anyhow::Result<ImportResult> {
    let now = Timestamp(match &client {
        Some(client) => client.get_status().await?.network_time_us,
        None => jiff::Timestamp::now().as_microsecond(),
    });
    let timestamp_limit = now.saturating_add(MAX_FUTURE_OFFSET);
    let file = block_in_place(|| validate_file(path, options, timestamp_limit, progress))
        .with_context(|| {
            let name = options.file_name.as_deref().unwrap_or(path);
            format!("nothing was published from {}", name.display())
        })?;
    let (summary, report) = match &client {
        Some(client) => {
            let (summary, report) =
                import_rows(client, recorder, data_directory, file, options, progress).await?;
            (summary, Some(report))
        }
        None => (file.create_preview(None)?, None),
    };
    Ok(ImportResult {
        dry_run: options.dry_run,
        summary,
        report,
    })
}

/// Signs and saves the rows of `file` that the author has not published. `client` belongs to the
/// peer that runs in `data_directory`. Needs a multi-threaded runtime.
async fn import_rows(
    client: &Client,
    recorder: Option<&ImportRecorder>,
    data_directory: &Path,
    file: ValidatedFile,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> anyhow::Result<(FileSummary, ImportReport)> {
    // The session starts before the listing, so no request of a killed import is stored after it.
    let lock_and_session = match options.dry_run {
        true => None,
        false => Some((
            lock_imports(data_directory)?,
            client.start_write_session().await?,
        )),
    };
    let row_count = file.summary.row_count;
    let mut report = ImportReport {
        new_count: row_count,
        duplicate_count: 0,
        pending_count: 0,
    };
    let (mut signer, mut summary) = (None, file.summary.clone());
    let mut continued_ids = Vec::new();
    if file.summary.format != ImportFormat::Records {
        let state_files = StateFiles::new(OsFileSystem::open_without_lock(data_directory)?);
        let key = Identity::read_author_key(&state_files)?
            .context("the data directory has no author key")?;
        let (author, cache) = (
            key.public_key(),
            OutlineCache::new(data_directory, key.public_key()),
        );
        let comparator = Comparator {
            client,
            cache: cache.clone(),
            author,
            file: &file,
            progress,
        };
        let (plan, row_keys) = create_plan(&comparator, data_directory, options).await?;
        report.new_count = plan.timestamp_offsets.iter().flatten().count();
        report.duplicate_count = row_count - report.new_count;
        report.pending_count = plan.pending_count;
        summary = block_in_place(|| file.create_preview(Some(&plan.timestamp_offsets)))?;
        check_table_quota(client, &cache, &file, &plan.timestamp_offsets).await?;
        if let Some(recorder) = recorder {
            let rows = row_keys.iter().zip(&plan.timestamp_offsets);
            let mut new_keys =
                Vec::from_iter(rows.filter_map(|(&key, offset)| offset.map(|_| key)));
            // This import can be interrupted too.
            new_keys.extend(plan.resumed_indexes.iter().map(|&index| row_keys[index]));
            let imports = retry_while_overloaded(|| client.list_imports())
                .await?
                .imports;
            block_in_place(|| {
                let history =
                    ImportHistory::from_data_directory(data_directory, &file.path, options)?;
                continued_ids = find_reordered_imports(&imports, report, |row_count, path| {
                    history.has_file(&row_keys, row_count, path)
                });
                let result = history.record_file(recorder.get_import_id(), row_keys, new_keys);
                result.map(|import_ids| continued_ids.extend(import_ids))
            })
            .context("nothing was published: cannot write the import history")?;
        }
        signer = Some(RowSigner {
            cache,
            key,
            start_time: Timestamp(client.get_status().await?.network_time_us),
            started_at: Instant::now(),
            timestamps: file.timestamps,
            timestamp_offsets: plan.timestamp_offsets,
            next_row_index: 0,
        });
    } else {
        let cache = OutlineCache::new(data_directory, client.get_status().await?.author);
        report.new_count = check_backup_quota(client, &cache, &file).await?;
        report.duplicate_count = row_count - report.new_count;
    }
    if let Some((_lock, session)) = lock_and_session {
        // A backup is submitted whole, because the holders may have lost own records too.
        let submission_count = if signer.is_some() {
            report.new_count
        } else {
            row_count
        };
        start_phase(progress, "Saving", submission_count as u64);
        if let Some(recorder) = recorder {
            recorder
                .start_publication(&file.entries, report, continued_ids.clone())
                .await?;
        }
        for import_id in continued_ids {
            remove_unfinished_rows(data_directory, import_id);
        }
        let create_records = move |entries| match &mut signer {
            Some(signer) => signer.sign_new_rows(entries),
            None => Ok(entries),
        };
        report.pending_count += submit_entries(
            client,
            session,
            BufReader::new(file.entries),
            create_records,
            progress,
        )
        .await
        .context("the import is incomplete; repeating it publishes only the remaining rows")?;
        if let Some(recorder) = recorder {
            remove_unfinished_rows(data_directory, recorder.get_import_id());
        }
        // A backup from during the publication lacks rows, and its restore may skip unchanged files.
        if let Err(error) = block_in_place(|| replace_valid_stamp(data_directory)) {
            tracing::warn!(%error, "cannot write the import stamp");
        }
    }
    if !summary.omissions.is_empty() && !options.dry_run {
        let omissions = summary.omissions.join(" ");
        bail!("{row_count} records are published, but not all. {omissions}");
    }
    summary.notes.extend_from_slice(&summary.omissions);
    Ok((summary, report))
}

struct ImportLock(File);

impl Drop for ImportLock {
    /// Closing would not release the lock while a child process that another thread is starting has
    /// a copy of the descriptor.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

fn lock_imports(data_directory: &Path) -> anyhow::Result<ImportLock> {
    let file = File::create(data_directory.join(LOCK_FILE))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another import is running on this peer: wait until it ends")
        }
        result => Ok(result.map(|()| ImportLock(file))?),
    }
}

struct RowSigner {
    key: SecretKey,
    cache: OutlineCache,
    /// Network time at `started_at`. The monotonic clock keeps identical rows' timestamps distinct.
    start_time: Timestamp,
    started_at: Instant,
    timestamps: Vec<Option<Timestamp>>,
    timestamp_offsets: Vec<Option<u32>>,
    next_row_index: usize,
}

impl RowSigner {
    /// `payloads` are the next rows of the file.
    fn sign_new_rows(&mut self, payloads: Vec<Bytes>) -> anyhow::Result<Vec<Bytes>> {
        let signing_time = self.start_time.saturating_add(self.started_at.elapsed());
        let row_indexes = self.next_row_index..self.next_row_index + payloads.len();
        self.next_row_index = row_indexes.end;
        let sign_row = |(payload, row_index): (Bytes, usize)| {
            let offset = i64::from(self.timestamp_offsets[row_index]?);
            let base = self
                .timestamps
                .get(row_index)
                .copied()
                .flatten()
                .unwrap_or(signing_time);
            Some(VerifiedRecord::sign(
                &self.key,
                Timestamp(base.0 + offset),
                &payload,
            ))
        };
        let records = payloads
            .into_par_iter()
            .zip(row_indexes)
            .with_min_len(MIN_ROWS_PER_JOB)
            .filter_map(sign_row)
            .collect::<Result<Vec<_>, _>>()?;
        self.cache
            .add_records(records.iter().map(|record| &**record));
        Ok(records
            .iter()
            .map(|record| record.bytes().clone())
            .collect())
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
