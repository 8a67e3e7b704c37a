//! Publishes the new rows of a validated file.

use std::fs::{File, TryLockError};
use std::io::BufReader;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, bail};
use bytes::Bytes;
use indicatif::ProgressBar;
use lumen_core::{PublicKey, RING_LENGTH, SecretKey, Timestamp, VerifiedRecord};
use lumen_peer::Identity;
use lumen_store::{OsFileSystem, StateFiles};
use rayon::prelude::*;
use serde::Serialize;
use tokio::task::block_in_place;

use super::duplicates::{ImportPlan, PublishedRow, RowDigester, plan_import};
use super::submission::submit_entries;
use super::{
    DuplicateCheck, ImportFormat, ImportOptions, MIN_ROWS_PER_JOB, SimilarRows, ValidatedFile,
    start_phase,
};
use crate::api::{ListParameters, WriteListParameters};
use crate::client::{Client, ClientError};
use crate::data_directory::is_author_key_imported;
use crate::export::RingWalk;

const LOCK_FILE: &str = "import-lock";

/// The result of an import.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ImportReport {
    /// The rows that were submitted, or would be without `dry_run`. For a backup, all records.
    pub new_count: usize,
    /// The rows that were already published.
    pub duplicate_count: usize,
    /// The rows of either kind that are on the peer's disk, but not yet saved.
    pub pending_count: usize,
}

/// Signs and saves the rows of `file` that the author has not published. `client` belongs to the
/// peer that runs in `data_directory`. Needs a multi-threaded runtime.
pub async fn import_rows(
    client: &Client,
    data_directory: &Path,
    file: ValidatedFile,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> anyhow::Result<ImportReport> {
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
    let mut signer = None;
    if file.summary.format != ImportFormat::Records {
        let state_files = StateFiles::new(OsFileSystem::open_without_lock(data_directory)?);
        let key = Identity::read_author_key(&state_files)?
            .context("the data directory has no author key")?;
        let plan = create_plan(
            client,
            data_directory,
            key.public_key(),
            &file,
            options,
            progress,
        )
        .await?;
        report.new_count = plan.timestamp_offsets.iter().flatten().count();
        report.duplicate_count = row_count - report.new_count;
        report.pending_count = plan.pending_count;
        signer = Some(RowSigner {
            key,
            start_time: Timestamp(client.get_status().await?.network_time_us),
            started_at: Instant::now(),
            timestamps: file.timestamps,
            timestamp_offsets: plan.timestamp_offsets,
            next_row_index: 0,
        });
    }
    if let Some((_lock, session)) = lock_and_session {
        start_phase(progress, "Saving", report.new_count as u64);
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
    }
    Ok(report)
}

fn lock_imports(data_directory: &Path) -> anyhow::Result<File> {
    let file = File::create(data_directory.join(LOCK_FILE))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another import is running on this peer: wait until it ends")
        }
        result => Ok(result.map(|()| file)?),
    }
}

async fn create_plan(
    client: &Client,
    data_directory: &Path,
    author: PublicKey,
    file: &ValidatedFile,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> anyhow::Result<ImportPlan> {
    start_phase(progress, "Comparing", RING_LENGTH);
    let mut digester = RowDigester {
        author,
        file_columns: &file.columns,
        shared_columns: Default::default(),
    };
    let mut published_rows = list_local_rows(client, &mut digester, false, progress).await?;
    let pending_rows = list_local_rows(client, &mut digester, true, progress).await?;
    let checks_network = match options.duplicate_check {
        Some(scope) => scope == DuplicateCheck::Network,
        None => is_author_key_imported(data_directory)?,
    };
    if checks_network {
        start_phase(progress, "Searching the network", RING_LENGTH);
        published_rows.extend(list_network_rows(client, &mut digester, progress).await?);
    }
    let digests = block_in_place(|| digester.digest_file(&file.entries))?;
    let mut plan =
        block_in_place(|| plan_import(&digests, &file.timestamps, published_rows, pending_rows));
    match (options.similar_rows, plan.similar_row_indexes.iter().min()) {
        (None, Some(&row_index)) => bail!(
            "nothing was published: line {} differs from a published row only in added or removed columns, or in the \
             spelling of dates, numbers or words, as after saving in a spreadsheet (such rows: {}). \
             Pass --similar-rows skip or --similar-rows publish",
            file.line_numbers[row_index],
            plan.similar_row_indexes.len()
        ),
        (Some(SimilarRows::Skip), _) => {
            for &row_index in &plan.similar_row_indexes {
                plan.timestamp_offsets[row_index] = None;
            }
        }
        _ => {}
    }
    Ok(plan)
}

async fn list_local_rows(
    client: &Client,
    digester: &mut RowDigester<'_>,
    pending: bool,
    progress: &ProgressBar,
) -> anyhow::Result<Vec<PublishedRow>> {
    let mut rows = Vec::new();
    let mut cursor = None;
    loop {
        let page = client
            .list_writes(&WriteListParameters { cursor, pending })
            .await?;
        rows.extend(block_in_place(|| digester.digest_records(&page.records)));
        cursor = page.next_cursor;
        match cursor {
            Some(cursor) => progress.set_position(cursor.address().into()),
            None => return Ok(rows),
        }
    }
}

async fn list_network_rows(
    client: &Client,
    digester: &mut RowDigester<'_>,
    progress: &ProgressBar,
) -> anyhow::Result<Vec<PublishedRow>> {
    let mut rows = Vec::new();
    let mut walk = RingWalk::new(
        client,
        ListParameters {
            author: Some(digester.author),
            ..ListParameters::default()
        },
    );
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

struct RowSigner {
    key: SecretKey,
    /// Network time at `started_at`. The monotonic clock keeps identical rows' timestamps distinct.
    start_time: Timestamp,
    started_at: Instant,
    timestamps: Vec<Timestamp>,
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
            let base = self.timestamps.get(row_index).unwrap_or(&signing_time);
            Some(VerifiedRecord::sign(
                &self.key,
                Timestamp(base.0 + offset),
                &payload,
            ))
        };
        payloads
            .into_par_iter()
            .zip(row_indexes)
            .with_min_len(MIN_ROWS_PER_JOB)
            .filter_map(sign_row)
            .map(|record| Ok(record?.bytes().clone()))
            .collect()
    }
}
