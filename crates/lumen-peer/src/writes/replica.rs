//! The holder's side of a write: store, acknowledge, forward, and relay acknowledgements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{join, join_all, join3};
use futures::stream::FuturesUnordered;
use lumen_core::{ChunkState, IdPrefix, PeerId, Record, VerifiedRecord};
use lumen_net::{MAX_BATCH_BYTES, NetError, Stream, decode_batch};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::timeout;

use super::attempt::ATTEMPT_TIMEOUT;
use super::client::{push_body, request_acknowledgement, send_request};
use super::collection::collect_acknowledgements;
use super::forwarding::{Forward, ForwardingInput, Substitutes, plan_forwards};
use super::message::{
    Acknowledgement, Batch, Body, MAX_HEADER_BYTES, MAX_INLINE_BODY_BYTES,
    MAX_REQUEST_RECORD_COUNT, MAX_TARGET_COUNT, Nonce, RequestHeader, RequestKind, Response,
    Targets,
};
use crate::holder_selection::report_failure;
use crate::ingest::{IngestSource, admit_records, verify_records};
use crate::node::Node;

/// A delegate that has sent no acknowledgement by then is bypassed. This exceeds the latency at which
/// the send window shrinks, and precedes the author's hedge of a large body.
const DELEGATE_HEDGE_DELAY: Duration = Duration::from_secs(4);

/// The channel is bounded by its senders: each request has a limit on its responses.
type AcknowledgementSender = mpsc::UnboundedSender<Acknowledgement>;

/// Serves one request of the write service.
pub(crate) async fn handle_stream(node: &Arc<Node>, stream: Stream) -> Result<(), NetError> {
    timeout(ATTEMPT_TIMEOUT, serve_request(node, stream))
        .await
        .unwrap_or(Err(NetError::Timeout))
}

async fn serve_request(node: &Node, stream: Stream) -> Result<(), NetError> {
    let Stream {
        remote_id,
        mut sender,
        mut receiver,
        ..
    } = stream;
    let header: RequestHeader = receiver.receive_message(MAX_HEADER_BYTES).await?;
    check_limit("content_bytes", header.content_bytes, MAX_BATCH_BYTES)?;
    let Some(reservation) = node.writes.incoming_budget.try_reserve_for_stream(
        remote_id,
        header.content_bytes,
        &receiver,
    ) else {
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
        _ => (receiver.receive_frame(max_frame_bytes).await?, true),
    };
    check_limit("the size of the body", frame.len(), max_frame_bytes)?;
    let (batch, records) = match header.kind {
        RequestKind::Check => (Batch::from_ids(decode_ids(&frame)?), Vec::new()),
        RequestKind::Store => {
            let encoded = decode_records(node, header.content_bytes, frame).await?;
            if !needs_acknowledgement && node.writes.push_buffer.try_add_records(&encoded) {
                return Ok(());
            }
            verify_all_records(node, encoded).await?
        }
    };
    let ids = &batch.ids.clone();
    let forwards = select_forwards(node, remote_id, &header.targets, &batch);

    let (own_sender, mut acknowledgements) = mpsc::unbounded();
    let forwarding = forward_batch(node, header.nonce, batch, forwards, own_sender.clone());
    let storing = async move {
        let stored_indices = match header.kind {
            RequestKind::Store => store_records(node, records).await,
            RequestKind::Check => (0..ids.len())
                .filter(|&index| node.store.contains_record(&ids[index]))
                .collect(),
        };
        drop(reservation);
        if needs_acknowledgement
            && let Some(acknowledgement) =
                acknowledge_records(node, &header.nonce, ids, stored_indices)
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

fn decode_ids(frame: &[u8]) -> Result<Vec<IdPrefix>, NetError> {
    let (ids, remainder) = frame.as_chunks();
    check_limit("the number of trailing bytes", remainder.len(), 0)?;
    check_limit("the ID count", ids.len(), MAX_REQUEST_RECORD_COUNT)?;
    Ok(ids.iter().copied().map(IdPrefix).collect())
}

async fn decode_records(
    node: &Node,
    content_bytes: usize,
    frame: Bytes,
) -> Result<Vec<Bytes>, NetError> {
    let encoded = if content_bytes <= MAX_INLINE_BODY_BYTES {
        decode_batch(&frame)?
    } else {
        node.executor()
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
    node: &Node,
    encoded: Vec<Bytes>,
) -> Result<(Batch, Vec<VerifiedRecord>), NetError> {
    let records: Result<Vec<_>, _> = verify_records(node, encoded).await.into_iter().collect();
    let records = records.map_err(|error| NetError::Protocol(error.to_string()))?;
    let batch = Batch::from_records(records.iter().map(|record| Record::clone(record)).collect());
    Ok((batch, records))
}

/// Stores the valid records of the push buffer.
pub(super) async fn run_push_loop(node: Arc<Node>) {
    loop {
        let encoded = node.writes.push_buffer.take_batch().await;
        let results = verify_records(&node, encoded).await;
        store_records(&node, results.into_iter().flatten().collect()).await;
    }
}

/// Ingests the records in the own slice and returns the indices of those now durable.
async fn store_records(node: &Node, records: Vec<VerifiedRecord>) -> Vec<usize> {
    let range = node.slice.get_slice().range();
    let (indices, covered): (Vec<usize>, Vec<_>) = records
        .into_iter()
        .enumerate()
        .filter(|(_, record)| range.contains(record.address()))
        .map(|(index, record)| (index, Ok(record)))
        .unzip();
    match admit_records(node, covered, IngestSource::Push).await {
        Ok(results) => indices
            .into_iter()
            .zip(results)
            .filter_map(|(index, result)| result.is_ok().then_some(index))
            .collect(),
        Err(error) => {
            tracing::debug!(%error, "pushed records were not stored");
            Vec::new()
        }
    }
}

/// Reads the slice after the records are durable, so that a withdrawn range is never acknowledged.
fn acknowledge_records(
    node: &Node,
    nonce: &Nonce,
    ids: &[IdPrefix],
    mut indices: Vec<usize>,
) -> Option<Acknowledgement> {
    let slice = node.slice.get_slice();
    indices.retain(|&index| slice.get_state_at(ids[index].address()) >= Some(ChunkState::Partial));
    let (key, machine_id) = (&node.identity.peer_key, node.config.machine_id.clone());
    (!indices.is_empty()).then(|| Acknowledgement::sign(key, machine_id, nonce, ids, &indices))
}

fn select_forwards(
    node: &Node,
    sender_id: PeerId,
    targets: &Targets,
    batch: &Batch,
) -> Vec<Forward> {
    let (author_machine_id, delegated) = match targets {
        Targets::All { author_machine_id }
        | Targets::AllCollected {
            author_machine_id, ..
        } => (Some(&**author_machine_id), None),
        Targets::ReceiverOnly { .. } => return Vec::new(),
        Targets::Delegated(peer_ids) if peer_ids.is_empty() => return Vec::new(),
        Targets::Delegated(peer_ids) => (None, Some(BTreeSet::from_iter(peer_ids))),
    };
    let is_target = |peer_id: PeerId| {
        peer_id != sender_id
            && delegated
                .as_ref()
                .is_none_or(|peer_ids| peer_ids.contains(&peer_id))
    };
    let neighborhood = node.membership.get_neighborhood();
    let targets = neighborhood
        .neighbors
        .iter()
        .filter(|peer| is_target(peer.peer_id()));
    let mut targets: Vec<_> = targets.take(MAX_TARGET_COUNT).cloned().collect();
    node.environment.with_rng(|rng| targets.shuffle(rng));
    let mut connected = BTreeSet::from_iter(node.network.get_connected_peers());
    if batch.is_short() {
        let reachable =
            (targets.iter()).filter(|peer| node.network.has_datagram_path(&peer.address));
        connected.extend(reachable.map(|peer| peer.peer_id()));
    }
    plan_forwards(ForwardingInput {
        own_record: &node.membership.get_own_record(),
        ids: &batch.ids,
        targets,
        connected,
        author_machine_id,
        // Gossip delivers the omitted copies later. For a short batch it would cost more.
        is_push_enabled: node.config.is_push_enabled
            && (batch.is_short() || !node.network.is_saturated()),
    })
}

async fn forward_batch(
    node: &Node,
    nonce: Nonce,
    batch: Batch,
    forwards: Vec<Forward>,
    acknowledgements: AcknowledgementSender,
) {
    let selections = forwards.iter().map(|forward| &*forward.indices).collect();
    let (mut bodies, is_short) = (
        batch.encode_bodies(node, selections).await,
        batch.is_short(),
    );
    let send_forward = async |forward: Forward, body| {
        let result =
            forward_with_hedge(node, nonce, &forward, body, is_short, &acknowledgements).await;
        (forward, result)
    };
    let mut substitutes = Substitutes::new(if is_short { &forwards } else { &[] });
    let mut requests = FuturesUnordered::new();
    for forward in forwards.iter() {
        requests.push(send_forward(
            forward.clone(),
            bodies[&*forward.indices].clone(),
        ));
    }
    drop(batch);
    // A large body must be freed with its reservation in `forwarding_budget`.
    bodies.retain(|_, _| is_short);
    while let Some((forward, result)) = requests.next().await {
        let Err(error) = result else { continue };
        report_failure(node, forward.peer.peer_id(), &error);
        if forward.needs_acknowledgement
            && !acknowledgements.is_closed()
            && !node.network.is_saturated()
            && let Some(substitute) = substitutes.take_substitute(&forward.peer)
        {
            let body = bodies[&*substitute.indices].clone();
            requests.push(send_forward(substitute, body));
        }
    }
}

/// Sends `body` to `forward.peer`. If no acknowledgement returns from it, also sends `body` to each
/// of `forward.delegated`, which the quorum may need.
async fn forward_with_hedge(
    node: &Node,
    nonce: Nonce,
    forward: &Forward,
    body: Body,
    is_short: bool,
    acknowledgements: &AcknowledgementSender,
) -> Result<(), NetError> {
    let relay_response = |response| {
        if let Response::Acknowledged(acknowledgement) = response {
            let _ =
                acknowledgements.unbounded_send(acknowledgement.renumber_bitmap(&forward.indices));
        }
    };
    if forward.delegated.is_empty() || body.kind == RequestKind::Check {
        return forward_body(node, nonce, forward, body, is_short, relay_response).await;
    }
    // The channel closes when the request ends, which ends the wait of the hedge.
    let (response_sender, mut responses) = watch::channel(());
    let handle_response = move |response| {
        response_sender.send_replace(());
        relay_response(response);
    };
    let request = forward_body(
        node,
        nonce,
        forward,
        body.clone(),
        is_short,
        handle_response,
    );
    let hedge = async move {
        let response = timeout(DELEGATE_HEDGE_DELAY, responses.changed()).await;
        if matches!(response, Ok(Ok(())))
            || acknowledgements.is_closed()
            || node.network.is_saturated()
        {
            return;
        }
        let requests = forward.delegated.iter().map(|peer| {
            let direct = Forward {
                peer: peer.clone(),
                indices: forward.indices.clone(),
                delegated: Vec::new(),
                needs_acknowledgement: true,
            };
            let body = body.clone();
            async move {
                if let Err(error) =
                    forward_body(node, nonce, &direct, body, is_short, relay_response).await
                {
                    report_failure(node, direct.peer.peer_id(), &error);
                }
            }
        });
        join_all(requests).await;
    };
    join(request, hedge).await.0
}

async fn forward_body(
    node: &Node,
    nonce: Nonce,
    forward: &Forward,
    body: Body,
    is_short: bool,
    relay_response: impl FnMut(Response),
) -> Result<(), NetError> {
    let peer_id = forward.peer.peer_id();
    let Some(_reservation) = node
        .writes
        .forwarding_budget
        .try_reserve(peer_id, body.frame.len())
    else {
        tracing::debug!(?peer_id, "push skipped: the forwarding budget is exhausted");
        return Ok(());
    };
    let targets = Targets::Delegated(
        forward
            .delegated
            .iter()
            .map(|peer| peer.peer_id())
            .collect(),
    );
    if !is_short || !forward.delegated.is_empty() {
        send_request(node, &forward.peer, nonce, targets, body, relay_response).await
    } else if forward.needs_acknowledgement {
        let result = request_acknowledgement(node, &forward.peer, nonce, body).await;
        result.map(Response::Acknowledged).map(relay_response)
    } else {
        push_body(node, &forward.peer, body).await
    }
}
