//! A client's write request: admission, the own fsync, and the wait for the save.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{IdPrefix, RecordId, Timestamp, VerifiedRecord};
use lumen_net::LoadPermit;
use lumen_store::{Replica, StoreError};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::grouping::OutgoingRecord;
use super::queue::{WaiterKey, WriteQueue};
use super::timing::{ROUND_TRIP_TIME, SLOW_SAVE_LATENCY, TARGET_SAVE_LATENCY};
use super::{
    MAX_SUBMITTED_BYTES, PeerWriteResult, PeerWriteStatus, WITHDRAWN_STATUS, WriteError,
    WriteTimeout, Writes,
};
use crate::ingest::{IngestSource, verify_records};

/// Charged against [`MAX_SUBMITTED_BYTES`] for each request and each record, besides their bytes.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;
const RECORD_OVERHEAD_BYTES: usize = 256;
const FULL_QUEUE_ERROR: WriteError = WriteError::Overloaded {
    retry_after: TARGET_SAVE_LATENCY,
};

/// Signs `payload` with the author key and saves it.
pub(crate) async fn write_payload(
    writes: &Arc<Writes>,
    payload: Bytes,
    timestamp: Option<Timestamp>,
    timeout: Duration,
) -> Result<PeerWriteResult, WriteError> {
    writes.services.wait_for_first_neighborhood().await;
    writes.services.membership.wait_for_network_time().await;
    let timestamp = timestamp.unwrap_or_else(|| writes.allocate_timestamp());
    match VerifiedRecord::sign(&writes.services.identity.author_key, timestamp, &payload) {
        Ok(record) => Ok(
            write_records(writes, vec![record.bytes().clone()], timeout.into())
                .await?
                .remove(0),
        ),
        Err(error) => Ok(PeerWriteResult::new(
            RecordId::from_record_bytes(&payload),
            PeerWriteStatus::Refused(error),
        )),
    }
}

/// Stores `records` in the outbox and waits up to `timeout` until they are saved. The own fsync may
/// take longer, unless the disk is stalled.
pub(crate) async fn write_records(
    writes: &Arc<Writes>,
    records: Vec<Bytes>,
    timeout: WriteTimeout,
) -> Result<Vec<PeerWriteResult>, WriteError> {
    let started_at = Instant::now();
    let results = submit_records(writes, records, timeout, RetractionProof::Store).await?;
    let refused = results.iter().filter(|it| it.status == WITHDRAWN_STATUS);
    let refused_ids = Vec::from_iter(refused.map(|result| result.id));
    if !refused_ids.is_empty() {
        let timeout = WriteTimeout {
            total: timeout.total.saturating_sub(started_at.elapsed()),
            without_quorum: timeout.without_quorum.saturating_sub(started_at.elapsed()),
        };
        // Otherwise a handoff or a round delivers them.
        if let Err(error) = Box::pin(save_derived_retractions(writes, refused_ids, timeout)).await {
            tracing::debug!(%error, "the retractions of refused records were not saved");
        }
    }
    Ok(results)
}

/// Saves the matched forms that this store has derived from the refused records with `target_ids`. Their
/// holders may have only the unmatched forms, and would answer `not_found`.
async fn save_derived_retractions(
    writes: &Arc<Writes>,
    target_ids: Vec<RecordId>,
    timeout: WriteTimeout,
) -> Result<(), WriteError> {
    let read_derived = move |store: &lumen_store::Store| {
        let mut derived = Vec::new();
        for id in &target_ids {
            let retractions = store.read_retractions(id)?.into_iter();
            derived.extend(retractions.filter(|it| {
                let id = it.id().prefix();
                !it.is_unmatched_retraction()
                    && store.contains_record(&id.to_other_form())
                    && !store.was_write_saved(&id)
            }));
        }
        Ok::<_, StoreError>(Vec::from_iter(derived.iter().map(|it| it.bytes().clone())))
    };
    let derived = writes.services.run_store_job(read_derived).await?;
    if !derived.is_empty() {
        submit_records(writes, derived, timeout, RetractionProof::Store).await?;
    }
    Ok(())
}

/// What shows that a submitted retraction is by its target's author.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RetractionProof {
    /// The target or a matched retraction in the store.
    Store,
    /// Its form; see `restoration`.
    Backup,
}

pub(super) async fn submit_records(
    writes: &Arc<Writes>,
    records: Vec<Bytes>,
    timeout: WriteTimeout,
    proof: RetractionProof,
) -> Result<Vec<PeerWriteResult>, WriteError> {
    let saving = Box::pin(save_records(writes, records, timeout, proof));
    writes.ingest.disk.limit_stall(timeout.total, saving).await
}

async fn save_records(
    writes: &Arc<Writes>,
    records: Vec<Bytes>,
    timeout: WriteTimeout,
    proof: RetractionProof,
) -> Result<Vec<PeerWriteResult>, WriteError> {
    let started_at = Instant::now();
    let record_bytes: usize = records
        .iter()
        .map(|record| record.len() + RECORD_OVERHEAD_BYTES)
        .sum();
    let charged_bytes = (record_bytes + REQUEST_OVERHEAD_BYTES).min(MAX_SUBMITTED_BYTES);
    let permit = writes
        .submission_permits
        .try_acquire_many(charged_bytes as u32);
    if permit.is_err() || writes.queue.lock().is_overloaded() {
        return Err(FULL_QUEUE_ERROR);
    }
    let count_unsaved_records = || writes.queue.lock().get_record_count();
    let load_permit = (writes.services.network.load())
        .admit_request(
            records.len(),
            (timeout.total / 4).min(2 * SLOW_SAVE_LATENCY),
            count_unsaved_records,
        )
        .await
        .map_err(|retry_after| WriteError::Overloaded { retry_after })?;
    if writes.queue.lock().is_overloaded() {
        return Err(FULL_QUEUE_ERROR);
    }
    let mut verified = verify_records(&writes.services, records.clone()).await;
    if proof == RetractionProof::Store
        && (verified.iter().flatten()).any(|record| record.retraction().is_some())
    {
        let match_retractions = move |store: &lumen_store::Store| {
            let result =
                store.match_retractions(&mut Vec::from_iter(verified.iter_mut().flatten()));
            result.map(|()| verified)
        };
        verified = writes.services.run_store_job(match_retractions).await?;
    }
    let append_guard = (writes.repair.acquire_append_guard().await).ok_or(WriteError::PeerLeft)?;
    // Waiters are added before the append, after which the retry loop may save the records.
    let mut waiters = Waiters::register(writes, verified.iter().map(|result| result.as_ref().ok()));
    let ingested = writes
        .ingest
        .accept_records(verified, IngestSource::Client)
        .await?;
    drop(append_guard);
    let _recent_records = writes
        .recent_records
        .add_request(ingested.iter().flatten().map(|it| &*it.record));
    waiters.remove_if(|waiter| ingested[waiter.result_index].is_err());
    (writes.copy_deadlines).add_request(started_at, waiters.list_records());
    let mut results: Vec<PeerWriteResult> = ingested
        .into_iter()
        .zip(records)
        .map(|(result, bytes)| match result {
            Ok(ingested) => {
                let mut result =
                    PeerWriteResult::new(ingested.record.id(), PeerWriteStatus::Pending);
                if ingested.record.bytes()[0] != bytes[0] {
                    result.id = result.stored_id.to_other_form();
                }
                result
            }
            Err(error) => PeerWriteResult::new(
                RecordId::from_record_bytes(&bytes),
                PeerWriteStatus::Refused(error),
            ),
        })
        .collect();
    let remaining_time = timeout.total.saturating_sub(started_at.elapsed());
    let is_quorum_overdue = || started_at.elapsed() >= timeout.without_quorum;
    let waiting = waiters.wait_until_saved(&mut results, load_permit, is_quorum_overdue);
    let _ = tokio::time::timeout(remaining_time, waiting).await;
    for waiter in &mut waiters.remaining {
        if let Ok(replicas) = waiter.receiver.try_recv() {
            results[waiter.result_index].set_saved(replicas);
        }
    }
    for result in &mut results {
        if writes
            .services
            .store
            .is_write_withdrawn(&result.id.prefix())
        {
            *result = PeerWriteResult::new(result.id, WITHDRAWN_STATUS);
        }
    }
    let pending_results =
        (results.iter()).filter(|result| result.status == PeerWriteStatus::Pending);
    let pending_ids = Vec::from_iter(pending_results.map(|result| result.stored_id.prefix()));
    revoke_old_receipts(writes, pending_ids).await?;
    writes.add_pending_replicas(&mut results);
    Ok(results)
}

/// A resubmitted record is sent like a new one, because its holders may have lost it. If it is to be
/// reported as pending, it returns to the outbox, and its old receipt confirms nothing.
async fn revoke_old_receipts(writes: &Writes, mut ids: Vec<IdPrefix>) -> Result<(), StoreError> {
    ids.retain(|id| !writes.services.store.is_write_pending(id));
    if ids.is_empty() {
        return Ok(());
    }
    if ids
        .iter()
        .any(|id| !writes.services.store.contains_record(id))
    {
        let message = "a record was damaged on disk before it was saved; submit it again";
        return Err(std::io::Error::other(message).into());
    }
    let revoke_receipts = move |store: &lumen_store::Store| store.revoke_receipts(ids);
    writes
        .ingest
        .disk
        .run_write(&writes.services, revoke_receipts)
        .await
}

struct Waiter {
    result_index: usize,
    byte_count: usize,
    key: WaiterKey,
    receiver: oneshot::Receiver<Vec<Replica>>,
}

impl Waiter {
    fn get_record(&self) -> OutgoingRecord {
        OutgoingRecord {
            id: self.key.0,
            byte_count: self.byte_count,
        }
    }
}

/// The unsaved records of one request. Dropping it leaves them to the retry loop.
struct Waiters<'a> {
    writes: &'a Writes,
    remaining: VecDeque<Waiter>,
}

impl<'a> Waiters<'a> {
    fn register<'b>(
        writes: &'a Writes,
        records: impl Iterator<Item = Option<&'b VerifiedRecord>>,
    ) -> Self {
        let mut queue = writes.queue.lock();
        let add_waiter = |(result_index, record): (usize, Option<&VerifiedRecord>)| {
            let (key, receiver) = queue.add_waiter(record?.id().prefix());
            Some(Waiter {
                result_index,
                byte_count: record?.bytes().len(),
                key,
                receiver,
            })
        };
        Self {
            writes,
            remaining: records.enumerate().filter_map(add_waiter).collect(),
        }
    }

    fn remove_if(&mut self, predicate: impl Fn(&Waiter) -> bool) {
        let mut queue = self.writes.queue.lock();
        self.remaining.retain(|waiter| {
            let is_removed = predicate(waiter);
            if is_removed {
                queue.remove_waiter(&waiter.key);
            }
            !is_removed
        });
    }

    fn list_records(&self) -> Vec<OutgoingRecord> {
        self.remaining.iter().map(Waiter::get_record).collect()
    }

    fn lack_only_quorum(&self) -> bool {
        let queue = self.writes.queue.lock();
        (self.remaining.iter())
            .all(|it| !queue.has_waiter(&it.key) || queue.copies.lacks_only_quorum(&it.key.0))
    }

    /// While a client waits, its records are retried sooner than the rest of the outbox.
    async fn wait_until_saved(
        &mut self,
        results: &mut [PeerWriteResult],
        mut load_permit: Option<LoadPermit>,
        is_quorum_overdue: impl Fn() -> bool,
    ) {
        let mut interval = ROUND_TRIP_TIME;
        let mut enqueue_record: fn(&mut WriteQueue, OutgoingRecord) = WriteQueue::enqueue_record;
        while !self.remaining.is_empty() {
            if self.lack_only_quorum() {
                if is_quorum_overdue() {
                    return;
                }
                // The wait for a quorum is no load, and must not delay the next request.
                drop(load_permit.take());
            }
            self.writes.update_queue(|queue| {
                for waiter in &self.remaining {
                    if queue.has_waiter(&waiter.key) {
                        enqueue_record(queue, waiter.get_record());
                    }
                }
            });
            enqueue_record = WriteQueue::enqueue_retry;
            let retry_at = Instant::now() + interval;
            interval = (2 * interval).min(SLOW_SAVE_LATENCY);
            while let Some(waiter) = self.remaining.front_mut()
                && let Ok(received) = timeout_at(retry_at, &mut waiter.receiver).await
            {
                if let Ok(replicas) = received {
                    results[waiter.result_index].set_saved(replicas);
                }
                self.remaining.pop_front();
            }
            let store = &self.writes.services.store;
            self.remove_if(|waiter| store.is_write_withdrawn(&waiter.key.0));
        }
    }
}

impl Drop for Waiters<'_> {
    fn drop(&mut self) {
        if !self.remaining.is_empty() {
            self.remove_if(|_| true);
            self.writes.retry_needed.notify_one();
        }
    }
}
