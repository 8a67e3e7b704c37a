//! Sends batches of records to the peer.

use std::io::{self, BufRead};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_core::{IdPrefix, MIN_RECORD_BYTES, Record, RecordId, Retraction};
use lumen_peer::REQUIRED_MACHINE_COUNT;
use lumen_peer::writes::WriteTimeout;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::ImportReport;
use crate::comparison::{PENDING_WRITES, list_write_ids, select_writes};
use crate::datasets::IdSet;
use crate::publication::{count_pending_records, retain_pending_ids};
use lumen_client::record_file::read_entry;
use lumen_client::ring_walk::RingWalk;
use lumen_client::types::{WriteSession, WriteStatus};
use lumen_client::{Client, ClientError, retry_while_overloaded};

const BATCH_BYTES: usize = 2 << 20;
/// Batches double from this size, so that the peer saves one while the next is signed.
const FIRST_BATCH_BYTES: usize = 256 << 10;
const CONCURRENT_BATCH_COUNT: usize = 4;
pub(super) const CONCURRENT_READ_COUNT: usize = 32;
const RECORDS_PER_RESUBMISSION: usize = 1024;
const SAVE_TIMEOUT: Duration = Duration::from_secs(120);
/// Outlasts a change of the voters. Once a record is pending, no later batch waits for a quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(15);
/// A batch that waits for its save checks this often whether enough machines remain.
const MACHINE_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// Applies while a save is unlikely, so that an offline peer takes a file at the speed of its disk.
const OFFLINE_SAVE_TIMEOUT: Duration = Duration::from_millis(100);
/// Gives a peer that has just started the time to find its neighbors.
const STARTUP_SAVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the time that a peer takes to shrink its slice, hand the rest off and compact its files.
const DISK_SPACE_TIMEOUT: Duration = Duration::from_secs(120);
/// Applies without a handoff. Compaction still frees the replicas that have become own records.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(15);
const DISK_SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The entries of a file in batches of growing size. An error follows the entries before it.
pub(super) fn iter_batches(
    mut reader: impl BufRead,
) -> impl Iterator<Item = io::Result<Vec<Bytes>>> {
    group_entries(std::iter::from_fn(move || {
        read_entry(&mut reader).transpose()
    }))
}

fn group_entries(
    entries: impl Iterator<Item = io::Result<Bytes>>,
) -> impl Iterator<Item = io::Result<Vec<Bytes>>> {
    let mut entries = entries.peekable();
    let sizes = std::iter::successors(Some(FIRST_BATCH_BYTES), |it| Some(BATCH_BYTES.min(2 * it)));
    sizes.map_while(move |max_bytes| {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some(Ok(entry)) = entries.next_if(|it| it.is_ok() && batch_bytes < max_bytes) {
            batch_bytes += entry.len() + MIN_RECORD_BYTES;
            batch.push(entry);
        }
        match batch.is_empty() {
            true => entries.next()?.err().map(Err),
            false => Some(Ok(batch)),
        }
    })
}

fn split_batches(records: Vec<Bytes>) -> impl Iterator<Item = Result<Vec<Bytes>>> {
    group_entries(records.into_iter().map(Ok)).map(|batch| Ok(batch?))
}

/// Submits the batches of one import or withdrawal.
pub(super) struct Submitter<'a> {
    pub client: &'a Client,
    session: WriteSession,
    pub progress: &'a ProgressBar,
    /// The records that were refused as withdrawn, or that [`Self::save_records`] did not find.
    refused_ids: Mutex<Vec<IdPrefix>>,
    /// The records that were pending at the end of their batch.
    pending_ids: Mutex<Vec<IdPrefix>>,
}

impl<'a> Submitter<'a> {
    /// Starts a write session, so that no request of a killed import is stored later. `None` for a dry run.
    pub async fn start(
        client: &'a Client,
        progress: &'a ProgressBar,
        dry_run: bool,
    ) -> Result<Option<Self>> {
        if dry_run {
            return Ok(None);
        }
        Ok(Some(Self {
            client,
            session: client.start_write_session().await?,
            progress,
            refused_ids: Mutex::default(),
            pending_ids: Mutex::default(),
        }))
    }

    /// Call this after the last batch. `pending_ids` are further records of the import that were pending.
    pub async fn update_report(
        &self,
        report: &mut ImportReport,
        mut pending_ids: Vec<IdPrefix>,
    ) -> Result<()> {
        pending_ids.append(&mut self.pending_ids.lock());
        report.refused_count = self.refused_ids.lock().len();
        report.pending_count = count_pending_records(self.client, &pending_ids).await?;
        Ok(())
    }

    /// Those of the records that this submitter has taken that are still pending, and the refused ones.
    pub async fn list_unsaved_ids(&self) -> Result<(IdSet, IdSet)> {
        let pending_ids = self.pending_ids.lock().clone();
        let pending_ids = retain_pending_ids(self.client, &pending_ids).await?;
        Ok((
            pending_ids,
            self.refused_ids.lock().iter().copied().collect(),
        ))
    }

    /// Waits for the saves of records that exist already, as for those of a batch. Only a submission
    /// waits, and only an own record has a receipt, so it submits those that are pending or not own.
    pub async fn save_records(&self, mut ids: Vec<RecordId>) -> Result<()> {
        let client = self.client;
        let submitted_ids = IdSet::from_iter(self.pending_ids.lock().iter().copied());
        ids.retain(|id| {
            let forms = [id.prefix(), id.prefix().to_other_form()];
            !forms.iter().any(|it| submitted_ids.contains(it))
        });
        if ids.is_empty() {
            return Ok(());
        }
        // A client submits a retraction as its author signed it.
        let get_signed_bytes = |record: &Record| match record.is_unmatched_retraction() {
            true => record.to_matched_form().bytes().clone(),
            false => record.bytes().clone(),
        };
        let pending_ids = list_write_ids(client, PENDING_WRITES).await?;
        let mut remaining_ids = IdSet::from_iter(ids.iter().map(RecordId::prefix));
        let mut walk = RingWalk::new(client, select_writes(Some(remaining_ids.clone()), false));
        while let Some(page) = walk.read_page().await? {
            let mut records = Vec::new();
            for record in page.records {
                let id = record.id().prefix();
                remaining_ids.remove(&id);
                records.extend(pending_ids.contains(&id).then(|| get_signed_bytes(&record)));
            }
            self.submit_batches(split_batches(records)).await?;
        }
        ids.retain(|id| remaining_ids.remove(&id.prefix()));
        let read_record = async |id| (id, retry_while_overloaded(|| client.read_record(id)).await);
        let reads = stream::iter(ids).map(read_record);
        let mut chunks = (reads.buffered(CONCURRENT_READ_COUNT)).chunks(RECORDS_PER_RESUBMISSION);
        while let Some(results) = chunks.next().await {
            let mut records = Vec::new();
            for (id, result) in results {
                match result {
                    Ok(Some(record)) => records.push(get_signed_bytes(&record)),
                    Ok(None) | Err(ClientError::Withdrawn(_)) => {
                        self.refused_ids.lock().push(id.prefix())
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            self.submit_batches(split_batches(records)).await?;
        }
        Ok(())
    }

    /// Submits the records of `batches`, which are created on a blocking thread.
    pub async fn submit_batches(
        &self,
        batches: impl Iterator<Item = Result<Vec<Bytes>>> + Send + 'static,
    ) -> Result<()> {
        let (sender, mut receiver) = mpsc::channel(1);
        let producer = tokio::task::spawn_blocking(move || {
            // The receiver is dropped after the first failure.
            batches
                .into_iter()
                .all(|batch| sender.blocking_send(batch).is_ok())
        });
        let submit = |records| self.submit_within_quota(records);
        let batches = stream::poll_fn(move |context| receiver.poll_recv(context));
        (batches.try_for_each_concurrent(CONCURRENT_BATCH_COUNT, submit)).await?;
        Ok(producer.await.map(drop)?)
    }

    /// A peer hands replicas off to make room for own records only once it has stored some of these. So
    /// a batch that exceeds the free part of the quota is submitted in parts.
    async fn submit_within_quota(&self, records: Vec<Bytes>) -> Result<()> {
        let client = self.client;
        let mut remainder = &records[..];
        let mut part_length = remainder.len();
        let (mut stored_at, mut own_record_count) = (Instant::now(), None);
        while !remainder.is_empty() {
            match self.submit_batch(&remainder[..part_length]).await {
                Ok(()) => {
                    remainder = &remainder[part_length..];
                    part_length = remainder.len().min(2 * part_length);
                    stored_at = Instant::now();
                }
                Err(error)
                    if error.downcast_ref().and_then(ClientError::code) != Some("disk_full") =>
                {
                    return Err(error);
                }
                Err(_) if part_length > 1 => part_length /= 2,
                Err(error) => {
                    // A concurrent batch may have taken the freed space.
                    let count = client.get_status().await?.store.own_record_count;
                    if own_record_count.replace(count) != Some(count) {
                        stored_at = Instant::now();
                    }
                    let timeout = match count_reachable_machines(client).await? {
                        ..=REQUIRED_MACHINE_COUNT => COMPACTION_TIMEOUT,
                        _ => DISK_SPACE_TIMEOUT,
                    };
                    if stored_at.elapsed() > timeout {
                        return Err(error);
                    }
                    tokio::time::sleep(DISK_SPACE_POLL_INTERVAL).await;
                }
            }
        }
        Ok(())
    }

    async fn submit_batch(&self, records: &[Bytes]) -> Result<()> {
        let (client, session, pending_ids) = (self.client, Some(self.session), &self.pending_ids);
        let timeout = if count_reachable_machines(client).await? >= REQUIRED_MACHINE_COUNT {
            SAVE_TIMEOUT
        } else if pending_ids.lock().is_empty() {
            STARTUP_SAVE_TIMEOUT
        } else {
            OFFLINE_SAVE_TIMEOUT
        };
        let without_quorum = match pending_ids.lock().len() {
            0 => QUORUM_TIMEOUT,
            _ => Duration::ZERO,
        };
        let write_records = |total| {
            let timeout = WriteTimeout {
                total,
                without_quorum,
            };
            retry_while_overloaded(move || client.write_session_records(session, records, timeout))
        };
        let results = tokio::select! {
            results = write_records(timeout) => results?,
            result = wait_for_machine_shortage(client) => {
                result?;
                write_records(STARTUP_SAVE_TIMEOUT).await?
            }
        };
        for (result, record) in results.into_iter().zip(records) {
            if let Some(error) = result.error {
                let (id, message) = (result.id, error.message);
                ensure!(
                    error.code == "withdrawn",
                    "record {id} is refused: {message}"
                );
                // A backup's retraction is refused if its target has refuted it. No author has withdrawn that.
                if Retraction::from_record_bytes(record).is_none() {
                    self.refused_ids.lock().push(id.prefix());
                }
            }
            if result.status == WriteStatus::Pending {
                pending_ids.lock().push(result.id.prefix());
            }
        }
        self.progress.inc(records.len() as u64);
        Ok(())
    }
}

async fn wait_for_machine_shortage(client: &Client) -> Result<()> {
    loop {
        tokio::time::sleep(MACHINE_CHECK_INTERVAL).await;
        if count_reachable_machines(client).await? < REQUIRED_MACHINE_COUNT {
            return Ok(());
        }
    }
}

/// Includes the peer's own machine.
async fn count_reachable_machines(client: &Client) -> Result<usize> {
    let (status, neighbors) = tokio::try_join!(client.get_status(), client.list_peers())?;
    let peers = neighbors.peers.iter().filter(|_| !status.is_paused);
    let machine_ids = peers.map(|peer| &peer.machine_id);
    Ok(machine_ids.chain([&status.machine_id]).unique().count())
}
