//! Reads a session's frames, while earlier batches are decoded, verified and appended.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use lumen_core::{IdPrefix, Timestamp, verify_batch};
use lumen_net::{BatchDecoder, FrameReceiver, MAX_BATCH_BYTES, MAX_FRAME_BYTES};
use lumen_sync::Round;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::Session;
use super::offers::{compute_cost, find_refuting_ids};
use super::send_queue::MAX_OFFER_ID_COUNT;
use crate::ingest::IngestedRecord;
use crate::replication::SyncError;
use crate::replication::dictionaries::CodecLease;
use crate::replication::frame::{CompressedBatch, Offer, Purpose, SessionSummary, SyncFrame};
use crate::replication::timing::CatchUpActivity;

/// The least memory reserved for a batch, which bounds the number of ingest tasks.
const MIN_RESERVED_BYTES: u32 = 16 << 10;

/// Returns the remote summary and the number of round trips. Passes offers to `offer_sender`, and
/// drops it at the end of the remote side's records.
pub(super) async fn receive_frames(
    session: &Arc<Session>,
    receiver: &mut FrameReceiver,
    offer_sender: mpsc::Sender<Offer>,
) -> Result<(SessionSummary, u32), SyncError> {
    let mut offer_sender = Some(offer_sender);
    let (mut remote_summary, mut transfer) = (None, None);
    let mut decoder = None;
    let (mut message_count, mut has_offers) = (0, false);
    let needs_selection =
        session.send_queue.lock().uses_offers() && session.purpose != Purpose::Handoff;
    // Without this bound, newly signed records could prolong a round. A handoff declares no count.
    let declared_count = session.with_round(Round::remote_record_count).await;
    let mut remaining_count = declared_count.unwrap_or(usize::MAX);
    let mut count_snapshot_records = |record_count: usize| {
        remaining_count = remaining_count.checked_sub(record_count).ok_or_else(|| {
            SyncError::from_violation("the peer sends more records than its snapshot declares")
        })?;
        Ok::<_, SyncError>(())
    };
    loop {
        if offer_sender.is_none()
            && let Some(summary) = remote_summary
        {
            return Ok((summary, message_count + u32::from(has_offers) + 1));
        }
        session.monitor.start_waiting();
        let frame = receiver.receive_message(MAX_FRAME_BYTES).await?;
        let wait = session.monitor.stop_waiting();
        session.check_ingest()?;
        session.send_queue.lock().check_length()?;
        has_offers |= matches!(frame, SyncFrame::Offer(_) | SyncFrame::Selection(_));
        match (frame, &offer_sender) {
            (SyncFrame::Reconciliation(message), Some(_)) => {
                message_count += 1;
                let step = session.handle_message(message).await?;
                session.queue_step(step).await?;
            }
            (SyncFrame::Offer(offer), Some(offer_sender)) => {
                offer
                    .iter()
                    .try_for_each(|(id, _)| session.check_range(*id))?;
                count_snapshot_records(offer.len())?;
                session.count_discovery_bytes(size_of_val(&offer[..]));
                session.allow_verification(&offer);
                if offer.len() > MAX_OFFER_ID_COUNT || offer_sender.try_send(offer).is_err() {
                    return Err(SyncError::from_violation("too many offered IDs"));
                }
            }
            (SyncFrame::Batch(batch), Some(_)) => {
                if session.purpose == Purpose::CatchUp {
                    let times = &session.replication.activity_times;
                    transfer.get_or_insert_with(|| times.start_activity(CatchUpActivity::Transfer));
                }
                let record_count = batch.record_count as usize;
                tracing::trace!(range = ?session.ranges[0], record_count, batch.remaining_count, "received a batch");
                if needs_selection {
                    session
                        .send_queue
                        .lock()
                        .count_received_records(record_count)?;
                } else {
                    count_snapshot_records(record_count)?;
                }
                session.monitor.add_received_batch(wait, &batch);
                let decoder = match &mut decoder {
                    Some(decoder) => decoder,
                    None => decoder.insert(CodecLease::acquire(&session.decoder).await),
                };
                start_ingest(session, batch, &mut decoder.codec).await?;
            }
            (SyncFrame::EndOfRecords, Some(_)) => {
                if let Ok(false) = session.with_round(Round::is_discovery_finished).await {
                    return Err(SyncError::from_violation(
                        "the records end before discovery",
                    ));
                }
                offer_sender = None;
                if let Some(decoder) = decoder.take() {
                    decoder.pass_to_successor();
                }
            }
            (SyncFrame::Selection(selection), _) => {
                let ids = find_refuting_ids(&session.replication, &selection).await?;
                session.update_send_queue(|queue| queue.handle_selection(&selection, &ids))?
            }
            (SyncFrame::Progress, _) if session.monitor.add_progress_frame() => {}
            (SyncFrame::Summary(summary), _) if remote_summary.is_none() => {
                remote_summary = Some(summary)
            }
            _ => return Err(SyncError::from_violation("unexpected sync frame")),
        }
    }
}

impl Session {
    /// Ingests the only batch of a response, and returns the IDs of its records.
    pub async fn ingest_batch(
        self: &Arc<Self>,
        batch: CompressedBatch,
    ) -> Result<Vec<IdPrefix>, SyncError> {
        let (records, permit) = admit_batch(self, &batch, &mut BatchDecoder::default()).await?;
        ingest_batch(self, records, permit).await
    }
}

/// Waits for the memory that the ingest of `batch` needs, and decodes it.
async fn admit_batch(
    session: &Session,
    batch: &CompressedBatch,
    decoder: &mut BatchDecoder,
) -> Result<(Vec<Bytes>, OwnedSemaphorePermit), SyncError> {
    if batch.record_bytes as usize > MAX_BATCH_BYTES {
        return Err(SyncError::from_violation("a batch exceeds the size limit"));
    }
    session.replication.status.lock().transfer_bytes += batch.encoded_records.len() as u64;
    let reserved_bytes = batch.record_bytes.max(MIN_RESERVED_BYTES);
    let permit = session
        .resources()
        .ingest_bytes
        .clone()
        .acquire_many_owned(reserved_bytes)
        .await
        .expect("the semaphore is never closed");
    let records = decoder.decode_batch(&batch.encoded_records)?;
    let record_bytes: usize = records.iter().map(Bytes::len).sum();
    if (records.len(), record_bytes) != (batch.record_count as usize, batch.record_bytes as usize) {
        return Err(SyncError::from_violation(
            "a batch differs from its declared size",
        ));
    }
    Ok((records, permit))
}

/// Waits for memory, then ingests `batch` in a task that outlives a canceled round.
async fn start_ingest(
    session: &Arc<Session>,
    batch: CompressedBatch,
    decoder: &mut BatchDecoder,
) -> Result<(), SyncError> {
    let (records, permit) = admit_batch(session, &batch, decoder).await?;
    let ingest_guard = session.monitor.start_ingest().await;
    let task_session = session.clone();
    session
        .replication
        .services
        .executor()
        .spawn_detached(async move {
            let cost = compute_cost(batch.record_count, batch.record_bytes);
            if let Err(error) = ingest_batch(&task_session, records, permit).await {
                task_session.ingest_error.lock().get_or_insert(error);
            }
            task_session.reservation.lock().release_bytes(cost);
            drop(ingest_guard);
        });
    Ok(())
}

async fn ingest_batch(
    session: &Arc<Session>,
    records: Vec<Bytes>,
    mut permit: OwnedSemaphorePermit,
) -> Result<Vec<IdPrefix>, SyncError> {
    let replication = &session.replication;
    let times = &replication.activity_times;
    // Concurrent batches occupy the cores, so each is verified whole, which costs less than in parts.
    let verification =
        (replication.services.executor()).run_compute_job(move || verify_batch(records));
    let verified = (times.run_activity(CatchUpActivity::Verification, verification)).await;
    let ids = Vec::from_iter(verified.iter().flatten().map(|record| record.id().prefix()));
    ids.iter().try_for_each(|id| session.check_range(*id))?;
    let forgery = verified
        .iter()
        .find_map(|result| result.as_ref().err().cloned());
    let append = (replication.ingest).accept_records(verified, session.get_ingest_source());
    let result = times.run_activity(CatchUpActivity::Fsync, append).await;
    session.resources().claims.release_ids(&ids);
    if session.purpose == Purpose::CatchUp {
        replication.fetches.add_received_batch(&ids);
    }
    let (results, store_error) = match result {
        Ok(results) => (results, None),
        Err(error) => (Vec::new(), Some(SyncError::from(error))),
    };
    let ingested = Vec::from_iter(results.iter().flatten());
    count_records(session, &ingested);
    let stored = Vec::from_iter(ingested.into_iter().map(get_key));
    forgery.map_or(Ok(()), Err)?;
    let refusal = results.into_iter().find_map(Result::err);
    if let Some(error) = store_error.or(refusal.map(SyncError::from)) {
        let stored_ids = BTreeSet::from_iter(stored.iter().map(|(id, _)| id));
        let unstored_ids = ids.iter().copied().filter(|id| !stored_ids.contains(id));
        session
            .skip_unstored_records(unstored_ids.collect(), error)
            .await?;
    }
    // The records are freed, and the digest queues behind the verification of other batches.
    drop(permit.split(permit.num_permits() - MIN_RESERVED_BYTES as usize));
    session.add_stored_records(stored).await;
    Ok(ids)
}

fn get_key(ingested: &IngestedRecord) -> (IdPrefix, Timestamp) {
    (ingested.record.id().prefix(), ingested.record.timestamp())
}

fn count_records(session: &Session, records: &[&IngestedRecord]) {
    let replication = &session.replication;
    let new_records = records.iter().copied().filter(|ingested| ingested.is_new);
    session.monitor.add_new_records(
        new_records
            .clone()
            .map(|ingested| ingested.record.bytes().len())
            .sum(),
    );
    if session.purpose == Purpose::Gossip && new_records.clone().next().is_some() {
        replication.repair_signal.notify_one();
    }
    let (slice_range, now) = (
        replication.slice.get_slice().range(),
        replication.services.membership.get_network_time(),
    );
    replication.region_counts.lock().add_records(
        new_records.clone().map(get_key),
        slice_range,
        now,
    );
    let mut status = replication.status.lock();
    status.records_received += records.len() as u64;
    status.duplicate_records_received += (records.len() - new_records.count()) as u64;
}
