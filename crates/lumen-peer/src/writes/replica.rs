//! The holder's side of a write: verify, store and acknowledge.

use std::sync::Arc;

use bytes::Bytes;
use lumen_core::ranges::merge_ranges;
use lumen_core::{AddressRange, IdPrefix, Record, VerifiedRecord};
use lumen_net::{MAX_BATCH_BYTES, NetError, Stream, decode_batch};
use lumen_quorum::KnownHistories;
use tokio::time::{Instant, timeout};

use super::coordinator::coordinate_write;
use super::message::{
    Acknowledgement, AttemptNonce, MAX_HEADER_BYTES, MAX_INLINE_BODY_BYTES,
    MAX_REQUEST_RECORD_COUNT, ReceiverResponse, ReceiverRole, RequestHeader, WriteBatch,
    WriteContent, list_ballot_ranges,
};
use super::timing::ATTEMPT_TIMEOUT;
use super::{Writes, get_allowance_bytes};
use crate::ingest::{MAX_INLINE_RECORD_COUNT, verify_records};

/// Charged against the incoming budget for each ID of an offer, whose record is read from the disk.
const OFFERED_RECORD_BYTES: usize = MAX_BATCH_BYTES / MAX_REQUEST_RECORD_COUNT;

/// Serves one request of the write service.
pub(crate) async fn handle_stream(writes: &Arc<Writes>, stream: Stream) -> Result<(), NetError> {
    timeout(ATTEMPT_TIMEOUT, serve_request(writes, stream))
        .await
        .unwrap_or(Err(NetError::Timeout))
}

async fn serve_request(writes: &Arc<Writes>, mut stream: Stream) -> Result<(), NetError> {
    let header: RequestHeader = stream.receive_request(MAX_HEADER_BYTES).await?;
    let Stream {
        remote_id,
        mut sender,
        mut receiver,
        ..
    } = stream;
    let context = (&header.nonce, &header.known);
    let content_bytes = match &header.content {
        WriteContent::Inline(body) => body.content_bytes,
        WriteContent::NextFrame { content_bytes } => *content_bytes,
        WriteContent::Ids(ids) => ids.len() * OFFERED_RECORD_BYTES,
    };
    check_limit("content_bytes", content_bytes, MAX_BATCH_BYTES)?;
    let budget = &writes.incoming_budget;
    let Some(reservation) = budget.try_reserve_for_stream(remote_id, content_bytes, &receiver)
    else {
        tracing::debug!(
            ?remote_id,
            "write request refused: the incoming budget is exhausted"
        );
        return Ok(());
    };
    // Incompressible records grow by their length fields and the compression headers.
    let max_frame_bytes = content_bytes * 9 / 8 + 1024;
    let frame = match &header.content {
        WriteContent::Ids(ids) => {
            let acknowledgement =
                acknowledge_work(writes, context, ids, verify_copies(writes, ids));
            let response = ReceiverResponse::Acknowledged(vec![acknowledgement.await]);
            return sender.send_message(&response).await;
        }
        WriteContent::Inline(body) => body.frame.clone(),
        WriteContent::NextFrame { .. } => {
            if matches!(header.role, ReceiverRole::Coordinator { .. }) {
                sender.send_message(&ReceiverResponse::Accepted).await?;
            }
            if let Some(notice) = writes.services.network.count_incoming_write(content_bytes) {
                // The body is of use also if its sender has stopped reading.
                drop(
                    sender
                        .send_message(&ReceiverResponse::Backoff(notice))
                        .await,
                );
            }
            receiver.receive_frame(max_frame_bytes).await?
        }
    };
    check_limit("the size of the body", frame.len(), max_frame_bytes)?;
    let received_at = Instant::now();
    let encoded = decode_records(writes, content_bytes, frame).await?;
    if encoded.is_empty() {
        return Ok(());
    }
    let mut pushed = Vec::new();
    if matches!(&header.content, WriteContent::Inline(body) if body.is_short()) {
        writes.ingest.arrivals.count_short_write();
        if matches!(header.role, ReceiverRole::Push) && writes.push_buffer.try_add_records(&encoded)
        {
            return Ok(());
        }
        // These share the verification and the fsyncs of the request.
        if !matches!(header.role, ReceiverRole::TemporaryHolder) {
            let max_record_count = MAX_INLINE_RECORD_COUNT.saturating_sub(encoded.len());
            pushed = writes.push_buffer.take_records(max_record_count);
        }
    }
    let (batch, records) = verify_request(writes, encoded, pushed).await?;
    let record_count = batch.ids.len();
    let work = async {
        let mut stored_indices = match header.role {
            // A peer that has left hands nothing off.
            ReceiverRole::TemporaryHolder => match writes.repair.acquire_append_guard().await {
                Some(_guard) => store_records(writes, records, AddressRange::FULL).await,
                None => Vec::new(),
            },
            _ => store_records(writes, records, writes.slice.get_slice().range()).await,
        };
        stored_indices.retain(|&index| index < record_count);
        drop(reservation);
        (writes.services.network.load()).add_service_time(received_at.elapsed(), content_bytes);
        stored_indices
    };
    match &header.role {
        ReceiverRole::Push => drop(work.await),
        ReceiverRole::Coordinator { author_machine_id } => {
            let (author, ids) = ((remote_id, author_machine_id.clone()), batch.ids.clone());
            let storing = acknowledge_work(writes, context, &ids, work);
            Box::pin(coordinate_write(
                writes, author, &header, batch, storing, sender,
            ))
            .await;
        }
        ReceiverRole::Holder | ReceiverRole::TemporaryHolder => {
            let acknowledgement = acknowledge_work(writes, context, &batch.ids, work).await;
            if !acknowledgement.is_empty() {
                (sender.send_message(&ReceiverResponse::Acknowledged(vec![acknowledgement])))
                    .await?;
            }
        }
    }
    Ok(())
}

/// Runs `work`, which returns the indices of the `ids` that are durable, inside a ballot.
pub(super) async fn acknowledge_work(
    writes: &Writes,
    (nonce, known): (&AttemptNonce, &KnownHistories),
    ids: &[IdPrefix],
    work: impl Future<Output = Vec<usize>>,
) -> Acknowledgement {
    let mut ranges = list_ballot_ranges(ids);
    // The ballot covers each history whole, so that the author learns how far it extends.
    let extents = writes.services.voting.read_state(|state| {
        let extents = state.ledger().histories().iter().map(|(extent, _)| extent);
        Vec::from_iter(extents.filter(|extent| ranges.iter().any(|it| it.overlaps(*extent))))
    });
    ranges.retain(|range| !extents.iter().any(|extent| extent.contains_range(*range)));
    ranges.extend(extents);
    if ranges.len() > 1 {
        ranges = merge_ranges(ranges);
    }
    let open_ballot = writes.services.voting.open_ballot(&ranges);
    let indices = work.await;
    (writes
        .services
        .voting
        .cover_own_records(indices.iter().map(|index| ids[*index])))
    .await;
    let ballot = writes.services.voting.close_ballot(open_ballot, known);
    let (key, machine_id) = (
        &writes.services.identity.peer_key,
        writes.services.config.machine_id.clone(),
    );
    let mut acknowledgement = Acknowledgement::sign(key, machine_id, ballot, nonce, ids, &indices);
    acknowledgement.has_retraction =
        (indices.iter()).any(|it| writes.services.store.may_be_withdrawn(&ids[*it]));
    acknowledgement
}

/// The indices of the `ids` whose records the disk returns intact.
pub(super) async fn verify_copies(writes: &Writes, ids: &[IdPrefix]) -> Vec<usize> {
    let mut stored_ids = ids.to_vec();
    stored_ids.retain(|id| writes.services.store.contains_record(id));
    if stored_ids.is_empty() {
        return Vec::new();
    }
    let intact_ids = (writes
        .services
        .run_store_job(|store| store.find_intact_records(stored_ids)))
    .await;
    Vec::from_iter((0..ids.len()).filter(|&index| intact_ids.contains(&ids[index])))
}

fn check_limit(name: &str, value: usize, maximum: usize) -> Result<(), NetError> {
    if value > maximum {
        return Err(NetError::Protocol(format!(
            "{name} is {value}, but the maximum is {maximum}"
        )));
    }
    Ok(())
}

async fn decode_records(
    writes: &Writes,
    content_bytes: usize,
    frame: Bytes,
) -> Result<Vec<Bytes>, NetError> {
    let encoded = if content_bytes <= MAX_INLINE_BODY_BYTES {
        decode_batch(&frame)?
    } else {
        writes
            .services
            .executor()
            .run_compute_job(move || decode_batch(&frame))
            .await?
    };
    check_limit("the record count", encoded.len(), MAX_REQUEST_RECORD_COUNT)?;
    let record_bytes = encoded.iter().map(Bytes::len).sum();
    check_limit("the size of the records", record_bytes, content_bytes)?;
    Ok(encoded)
}

/// Returns the batch of `encoded`, and its records followed by the valid ones of `pushed`. Fails on any
/// invalid record in `encoded`, because an honest sender has verified them all.
async fn verify_request(
    writes: &Writes,
    mut encoded: Vec<Bytes>,
    pushed: Vec<Bytes>,
) -> Result<(WriteBatch, Vec<VerifiedRecord>), NetError> {
    let record_count = encoded.len();
    encoded.extend(pushed);
    let mut results = verify_records(&writes.services, encoded).await;
    let pushed = results.split_off(record_count).into_iter().flatten();
    let mut records = match Result::<Vec<_>, _>::from_iter(results) {
        Ok(records) => records,
        Err(error) => {
            let pushed = Vec::from_iter(pushed.map(|record| record.bytes().clone()));
            writes.push_buffer.try_add_records(&pushed);
            return Err(NetError::Protocol(error.to_string()));
        }
    };
    let batch =
        WriteBatch::from_records(records.iter().map(|record| Record::clone(record)).collect());
    records.extend(pushed);
    Ok((batch, records))
}

/// Stores the valid records of the push buffer.
pub(super) async fn run_push_loop(writes: Arc<Writes>) {
    loop {
        let encoded = writes.push_buffer.take_batch(&writes.ingest.arrivals).await;
        let (started_at, byte_count) = (Instant::now(), encoded.iter().map(Bytes::len).sum());
        let results = verify_records(&writes.services, encoded).await;
        let records = results.into_iter().flatten().collect();
        store_records(&writes, records, writes.slice.get_slice().range()).await;
        (writes.services.network.load()).add_service_time(started_at.elapsed(), byte_count);
    }
}

/// Ingests the records in `range` and returns the indices of those now durable.
async fn store_records(
    writes: &Writes,
    records: Vec<VerifiedRecord>,
    range: AddressRange,
) -> Vec<usize> {
    let covered =
        (records.into_iter().enumerate()).filter(|(_, record)| range.contains(record.address()));
    let mut stored_indices = Vec::new();
    let parts = (writes.allowances.lock()).split_records(&writes.services.store, covered);
    for (part, source) in parts.into_iter().filter(|(part, _)| !part.is_empty()) {
        let (indices, records): (Vec<_>, _) = part
            .into_iter()
            .map(|(index, record)| (index, Ok(record)))
            .unzip();
        match writes.ingest.accept_records(records, source).await {
            Ok(results) => {
                let pairs = indices.into_iter().zip(results);
                stored_indices
                    .extend(pairs.filter_map(|(index, result)| result.is_ok().then_some(index)));
            }
            Err(error) => {
                tracing::debug!(%error, "pushed records were not stored");
                (writes.services.membership)
                    .set_allowance(get_allowance_bytes(&writes.services.store));
            }
        }
    }
    stored_indices.sort_unstable();
    stored_indices
}
