//! Forwards a request to other holders, and relays their acknowledgements.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use lumen_core::PeerId;
use lumen_net::NetError;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Writes;
use super::client::{is_avoided, push_body, request_acknowledgement, send_request};
use super::forwarding_plan::{Forward, ForwardingInput, Substitutes, plan_forwards};
use super::message::{Acknowledgement, Batch, Body, MAX_TARGET_COUNT, Nonce, Response, Targets};
use super::timing::ATTEMPT_TIMEOUT;
use crate::holder_selection::report_failure;

/// The channel is bounded by its senders: each request has a limit on its responses.
type AcknowledgementSender = mpsc::UnboundedSender<Acknowledgement>;

pub(super) fn select_forwards(
    writes: &Writes,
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
    let neighborhood = writes.membership.get_neighborhood();
    let targets = neighborhood
        .neighbors
        .iter()
        .filter(|peer| is_target(peer.peer_id()));
    let mut targets: Vec<_> = targets.take(MAX_TARGET_COUNT).cloned().collect();
    writes.environment.with_rng(|rng| targets.shuffle(rng));
    let mut connected = BTreeSet::from_iter(writes.network.get_connected_peers());
    if batch.is_short() {
        let reachable =
            (targets.iter()).filter(|peer| writes.network.has_datagram_path(&peer.address));
        connected.extend(reachable.map(|peer| peer.peer_id()));
    }
    let avoided = targets.iter().filter(|peer| is_avoided(writes, peer));
    plan_forwards(ForwardingInput {
        avoided: avoided.map(|peer| peer.peer_id()).collect(),
        own_record: &writes.membership.get_own_record(),
        ids: &batch.ids,
        targets,
        connected,
        author_machine_id,
        // Gossip delivers the omitted copies later. For a short batch it would cost more.
        is_push_enabled: writes.config.is_push_enabled
            && (batch.is_short() || !writes.network.is_saturated()),
    })
}

pub(super) async fn forward_batch(
    writes: &Writes,
    nonce: Nonce,
    batch: Batch,
    forwards: Vec<Forward>,
    acknowledgements: AcknowledgementSender,
) {
    let selections = forwards.iter().map(|forward| &*forward.indices).collect();
    let (mut bodies, is_short) = (
        batch.encode_bodies(writes, selections).await,
        batch.is_short(),
    );
    let send_forward = async |forward: Forward, body| {
        let result =
            forward_with_hedge(writes, nonce, &forward, body, is_short, &acknowledgements).await;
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
        report_failure(writes, forward.peer.peer_id(), &error);
        if forward.needs_acknowledgement
            && !acknowledgements.is_closed()
            && !writes.network.is_saturated()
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
    writes: &Writes,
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
    if forward.delegated.is_empty() {
        return forward_body(writes, nonce, forward, body, is_short, relay_response).await;
    }
    // The channel closes when the request ends, which ends the wait of the hedge.
    let (response_sender, mut responses) = watch::channel(());
    let handle_response = move |response| {
        response_sender.send_replace(());
        relay_response(response);
    };
    let request = forward_body(
        writes,
        nonce,
        forward,
        body.clone(),
        is_short,
        handle_response,
    );
    let hedge = async move {
        // Later than a slow save, and before the author's hedge of a large body.
        let response = timeout(ATTEMPT_TIMEOUT / 3, responses.changed()).await;
        if matches!(response, Ok(Ok(())))
            || acknowledgements.is_closed()
            || writes.network.is_saturated()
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
                    forward_body(writes, nonce, &direct, body, is_short, relay_response).await
                {
                    report_failure(writes, direct.peer.peer_id(), &error);
                }
            }
        });
        join_all(requests).await;
    };
    join(request, hedge).await.0
}

async fn forward_body(
    writes: &Writes,
    nonce: Nonce,
    forward: &Forward,
    body: Body,
    is_short: bool,
    relay_response: impl FnMut(Response),
) -> Result<(), NetError> {
    let peer_id = forward.peer.peer_id();
    let Some(_reservation) = writes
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
        send_request(writes, &forward.peer, nonce, targets, body, relay_response).await
    } else if forward.needs_acknowledgement {
        let result = request_acknowledgement(writes, &forward.peer, nonce, body).await;
        result.map(Response::Acknowledged).map(relay_response)
    } else {
        push_body(writes, &forward.peer, body).await
    }
}
