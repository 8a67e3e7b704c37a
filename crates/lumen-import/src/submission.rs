//! Sends batches of records to the peer.

use std::io::{self, BufRead};

use std::time::{Duration, Instant};

use anyhow::bail;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use lumen_core::{IdPrefix, MIN_RECORD_BYTES};
use lumen_peer::REQUIRED_MACHINE_COUNT;
use lumen_peer::writes::WriteTimeout;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use lumen_client::record_file::read_entry;
use lumen_client::types::{WriteSession, WriteStatus};
use lumen_client::{Client, ClientError, retry_while_overloaded};

pub(super) const BATCH_BYTES: usize = 2 << 20;
/// Batches double from this size, so that the peer saves one while the next is signed.
const FIRST_BATCH_BYTES: usize = 256 << 10;
const CONCURRENT_BATCH_COUNT: usize = 4;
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

/// Appends the entries for one request to `batch`, which stays empty at the end of the file.
pub(super) fn read_batch(
    reader: &mut impl BufRead,
    batch: &mut Vec<Bytes>,
    max_bytes: usize,
) -> io::Result<()> {
    let mut batch_bytes = 0;
    while batch_bytes < max_bytes
        && let Some(entry) = read_entry(reader)?
    {
        batch_bytes += entry.len() + MIN_RECORD_BYTES;
        batch.push(entry);
    }
    Ok(())
}

/// Submits the batches of one import.
pub(super) struct Submitter<'a> {
    pub client: &'a Client,
    pub session: WriteSession,
    pub progress: &'a ProgressBar,
    /// The records that were pending at the end of their batch.
    pub pending_ids: Mutex<Vec<IdPrefix>>,
}

impl Submitter<'_> {
    /// Submits the records that `create_records` makes of each batch of `entries`, on a blocking thread.
    pub async fn submit_entries(
        &self,
        mut entries: impl BufRead + Send + 'static,
        mut create_records: impl FnMut(Vec<Bytes>) -> anyhow::Result<Vec<Bytes>> + Send + 'static,
    ) -> anyhow::Result<()> {
        let (sender, mut receiver) = mpsc::channel(1);
        let producer = tokio::task::spawn_blocking(move || {
            let mut max_bytes = FIRST_BATCH_BYTES;
            loop {
                let mut batch = Vec::new();
                read_batch(&mut entries, &mut batch, max_bytes)?;
                max_bytes = BATCH_BYTES.min(2 * max_bytes);
                if batch.is_empty() || sender.blocking_send(create_records(batch)?).is_err() {
                    return anyhow::Ok(());
                }
            }
        });
        let submit = |records| self.submit_within_quota(records);
        let batches = stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
        batches
            .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, submit)
            .await?;
        producer.await?
    }

    /// A peer hands replicas off to make room for own records only once it has stored some of these. So
    /// a batch that exceeds the free part of the quota is submitted in parts.
    async fn submit_within_quota(&self, records: Vec<Bytes>) -> anyhow::Result<()> {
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
                    let can_hand_off =
                        count_reachable_machines(client).await? > REQUIRED_MACHINE_COUNT;
                    let timeout = match can_hand_off {
                        true => DISK_SPACE_TIMEOUT,
                        false => COMPACTION_TIMEOUT,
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

    async fn submit_batch(&self, records: &[Bytes]) -> anyhow::Result<()> {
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
        for result in results {
            if let Some(error) = result.error {
                bail!("record {} is refused: {}", result.id, error.message);
            }
            if result.status == WriteStatus::Pending {
                pending_ids.lock().push(result.id.prefix());
            }
        }
        self.progress.inc(records.len() as u64);
        Ok(())
    }
}

async fn wait_for_machine_shortage(client: &Client) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(MACHINE_CHECK_INTERVAL).await;
        if count_reachable_machines(client).await? < REQUIRED_MACHINE_COUNT {
            return Ok(());
        }
    }
}

/// Includes the peer's own machine.
async fn count_reachable_machines(client: &Client) -> anyhow::Result<usize> {
    let (status, neighbors) = tokio::try_join!(client.get_status(), client.list_peers())?;
    let peers = neighbors.peers.iter().filter(|_| !status.is_paused);
    let machine_ids = peers.map(|peer| &peer.machine_id);
    Ok(machine_ids.chain([&status.machine_id]).unique().count())
}
