//! The holder's side of a write: verify, store and acknowledge.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::join3;
use lumen_core::{ChunkState, IdPrefix, Record, VerifiedRecord};
use lumen_net::{MAX_BATCH_BYTES, NetError, Stream, decode_batch};
use tokio::time::{Instant, timeout};

use super::collection::collect_acknowledgements;
use super::forwarding::{forward_batch, select_forwards};
use super::message::{
    Acknowledgement, Batch, MAX_HEADER_BYTES, MAX_INLINE_BODY_BYTES, MAX_REQUEST_RECORD_COUNT,
    Nonce, RequestHeader, Response, Targets,
};
use super::timing::ATTEMPT_TIMEOUT;
use super::{Writes, get_allowance_bytes};
use crate::ingest::verify_records;

/// Serves one request of the write service.
pub(crate) async fn handle_stream(writes: &Arc<Writes>, stream: Stream) -> Result<(), NetError> {
    timeout(ATTEMPT_TIMEOUT, serve_request(writes, stream))
        .await
        .unwrap_or(Err(NetError::Timeout))
}

async fn serve_request(writes: &Writes, mut stream: Stream) -> Result<(), NetError> {
    let header: RequestHeader = stream.receive_request(MAX_HEADER_BYTES).await?;
    let Stream {
        remote_id,
        mut sender,
        mut receiver,
        ..
    } = stream;
    check_limit("content_bytes", header.content_bytes, MAX_BATCH_BYTES)?;
    let Some(reservation) =
        writes
            .incoming_budget
            .try_reserve_for_stream(remote_id, header.content_bytes, &receiver)
    else {
        tracing::debug!(
            ?remote_id,
            "write request refused: the incoming budget is exhausted"
        );
        return Ok(());
    };
    if matches!(header.targets, Targets::All { .. }) {
        sender.send_message(&Response::Accepted).await?;
    }
    // Incompressible records grow by their length fields and the compression headers.
    let max_frame_bytes = header.content_bytes * 9 / 8 + 1024;
    let (frame, needs_acknowledgement) = match &header.targets {
        Targets::ReceiverOnly {
            needs_acknowledgement,
            body,
        } => (body.clone(), *needs_acknowledgement),
        Targets::AllCollected { body, .. } => (body.clone(), true),
        _ => {
            if let Some(notice) = writes.network.count_incoming_write(header.content_bytes) {
                // The body is of use also if its sender has stopped reading.
                drop(sender.send_message(&Response::Backoff(notice)).await);
            }
            (receiver.receive_frame(max_frame_bytes).await?, true)
        }
    };
    check_limit("the size of the body", frame.len(), max_frame_bytes)?;
    let received_at = Instant::now();
    let encoded = decode_records(writes, header.content_bytes, frame).await?;
    if !needs_acknowledgement && writes.push_buffer.try_add_records(&encoded) {
        return Ok(());
    }
    let (batch, records) = verify_all_records(writes, encoded).await?;
    let ids = &batch.ids.clone();
    let forwards = select_forwards(writes, remote_id, &header.targets, &batch);

    let (own_sender, mut acknowledgements) = mpsc::unbounded();
    let forwarding = forward_batch(writes, header.nonce, batch, forwards, own_sender.clone());
    let storing = async move {
        let stored_indices = store_records(writes, records).await;
        drop(reservation);
        (writes.network.load()).add_service_time(received_at.elapsed(), header.content_bytes);
        if needs_acknowledgement
            && let Some(acknowledgement) =
                acknowledge_records(writes, &header.nonce, ids, stored_indices)
        {
            let _ = own_sender.unbounded_send(acknowledgement);
        }
    };
    let responding = async move {
        if let Targets::AllCollected {
            author_machine_id, ..
        } = header.targets
        {
            let collected =
                collect_acknowledgements(acknowledgements, author_machine_id, ids.clone()).await;
            return drop(sender.send_message(&collected).await);
        }
        // The author ends the stream once it has enough acknowledgements; the push continues.
        while let Some(acknowledgement) = acknowledgements.next().await
            && sender
                .send_message(&Response::Acknowledged(acknowledgement))
                .await
                .is_ok()
        {}
    };
    join3(storing, forwarding, responding).await;
    Ok(())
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
            .executor()
            .run_compute_job(move || decode_batch(&frame))
            .await?
    };
    check_limit("the record count", encoded.len(), MAX_REQUEST_RECORD_COUNT)?;
    let record_bytes = encoded.iter().map(Bytes::len).sum();
    check_limit("the size of the records", record_bytes, content_bytes)?;
    Ok(encoded)
}

/// Fails on any invalid record, because an honest sender has verified them all.
async fn verify_all_records(
    writes: &Writes,
    encoded: Vec<Bytes>,
) -> Result<(Batch, Vec<VerifiedRecord>), NetError> {
    let records: Result<Vec<_>, _> = verify_records(writes, encoded).await.into_iter().collect();
    let records = records.map_err(|error| NetError::Protocol(error.to_string()))?;
    let batch = Batch::from_records(records.iter().map(|record| Record::clone(record)).collect());
    Ok((batch, records))
}

/// Stores the valid records of the push buffer.
pub(super) async fn run_push_loop(writes: Arc<Writes>) {
    loop {
        let encoded = writes.push_buffer.take_batch().await;
        let (started_at, byte_count) = (Instant::now(), encoded.iter().map(Bytes::len).sum());
        let results = verify_records(&writes, encoded).await;
        store_records(&writes, results.into_iter().flatten().collect()).await;
        (writes.network.load()).add_service_time(started_at.elapsed(), byte_count);
    }
}

/// Ingests the records in the own slice and returns the indices of those now durable.
async fn store_records(writes: &Writes, records: Vec<VerifiedRecord>) -> Vec<usize> {
    let range = writes.slice.get_slice().range();
    let covered =
        (records.into_iter().enumerate()).filter(|(_, record)| range.contains(record.address()));
    let mut stored_indices = Vec::new();
    let parts = (writes.allowances.lock()).split_records(&writes.store, covered);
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
                (writes.membership).set_allowance(get_allowance_bytes(&writes.store));
            }
        }
    }
    stored_indices.sort_unstable();
    stored_indices
}

/// Reads the slice after the records are durable, so that a withdrawn range is never acknowledged.
fn acknowledge_records(
    writes: &Writes,
    nonce: &Nonce,
    ids: &[IdPrefix],
    mut indices: Vec<usize>,
) -> Option<Acknowledgement> {
    let slice = writes.slice.get_slice();
    indices.retain(|&index| slice.get_state_at(ids[index].address()) >= Some(ChunkState::Partial));
    writes.membership.record_acknowledgement().then_some(())?;
    let (key, machine_id) = (&writes.identity.peer_key, writes.config.machine_id.clone());
    (!indices.is_empty()).then(|| Acknowledgement::sign(key, machine_id, nonce, ids, &indices))
}
