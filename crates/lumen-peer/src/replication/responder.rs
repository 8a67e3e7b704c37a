//! The responder's side of a round.

use std::sync::Arc;

use futures::future::OptionFuture;
use lumen_completeness::Event;
use lumen_core::{ChunkState, PeerId, Timestamp};
use lumen_net::{FairQuota, NetError, Stream, TransferProgress, decode_message, encode_message};
use lumen_sync::Round;

use super::SyncError;
use super::frame::{
    Acceptance, MAX_OPEN_LINEAGE_COUNT, MAX_PARTIAL_HOLDER_SET_COUNT, MAX_REQUEST_BYTES, Purpose,
    Refusal, Request, Response,
};
use super::monitor::RoundMonitor;
use super::running_rounds::RoundRegistration;
use super::session::{Role, Session, answer_probe, create_round_input, is_low_on_space};
use crate::replication::Replication;
use crate::services::REQUEST_TIMEOUT;

const MAX_SERVED_ROUNDS: usize = 64;
/// Enough for one source to serve all work units of a catch-up at once.
pub(super) const MAX_SERVED_ROUNDS_PER_PEER: usize = 24;

/// The rounds that this peer now serves.
pub(super) type ServedRounds = FairQuota<MAX_SERVED_ROUNDS_PER_PEER, MAX_SERVED_ROUNDS>;

/// Serves one round.
pub(crate) async fn handle_stream(
    replication: &Arc<Replication>,
    mut stream: Stream,
) -> Result<(), NetError> {
    let progress = TransferProgress::default();
    stream.receiver.set_progress(&progress);
    let request = stream.receive_request(MAX_REQUEST_BYTES);
    let request: Request = progress.run_until_stall(REQUEST_TIMEOUT, request).await??;
    if let Some(extent) = request.log_extent {
        (replication.slice).handle_event(Event::LogExtentReceived(stream.remote_id, extent));
    }
    let permit = check_request(replication, stream.remote_id, &request).and_then(|()| {
        replication
            .served_rounds
            .try_reserve(stream.remote_id, 1, Some(&stream.receiver))
            .ok_or(Refusal::Busy)
    });
    let _permit = match permit {
        Ok(permit) => permit,
        Err(refusal) => return stream.sender.send_message(&Response::Err(refusal)).await,
    };
    let monitor = RoundMonitor::new();
    monitor.attach_stream(&mut stream);
    let is_gossip = request.purpose == Purpose::Gossip;
    let registration = (is_gossip || request.purpose == Purpose::Full).then(|| {
        (replication.running_rounds).register_round(stream.remote_id, request.range, &monitor)
    });
    let replacement = registration.as_ref().filter(|_| is_gossip);
    let replacement = OptionFuture::from(replacement.map(RoundRegistration::wait_for_replacement));
    let result = tokio::select! {
        biased;
        result = serve_round(replication, &mut stream, request, &monitor) => result,
        () = monitor.wait_for_deadline() => Err(NetError::Timeout.into()),
        Some(()) = replacement => Err(Refusal::Busy.into()),
    };
    replication.status.lock().count_round(result.is_err());
    if let Err(error) = result {
        tracing::debug!(peer_id = ?stream.remote_id, %error, "served round failed");
    }
    Ok(())
}

fn check_request(
    replication: &Replication,
    remote_id: PeerId,
    request: &Request,
) -> Result<(), Refusal> {
    if request.purpose == Purpose::Gossip
        && !request.is_probe
        && !request.is_fallback
        && (replication.running_rounds).is_redundant(remote_id, request.range)
    {
        return Err(Refusal::Busy);
    }
    let slice = replication.slice.get_slice();
    let is_ready = match request.purpose {
        Purpose::Full | Purpose::Handoff | Purpose::CrossCheck { .. } => true,
        Purpose::CatchUp => slice.get_lowest_state(request.range) == Some(ChunkState::Complete),
        Purpose::Gossip => slice
            .chunks()
            .iter()
            .filter(|chunk| chunk.range.overlaps(request.range))
            .all(|chunk| replication.allows_gossip(chunk)),
    };
    is_ready.then_some(()).ok_or(Refusal::NotReady)
}

async fn serve_round(
    replication: &Arc<Replication>,
    stream: &mut Stream,
    mut request: Request,
    monitor: &Arc<RoundMonitor>,
) -> Result<(), SyncError> {
    if let Some(time) = request.claim_time {
        replication
            .slice
            .handle_event(Event::ClaimTimeReceived(time));
    }
    if (1..=MAX_OPEN_LINEAGE_COUNT).contains(&request.open_lineages.len()) {
        let lineages = std::mem::take(&mut request.open_lineages);
        replication
            .slice
            .handle_event(Event::OpenLineagesReceived(lineages));
    }
    let histories = std::mem::take(&mut request.missing_partial_holders).into_iter();
    for (range, history) in histories.take(MAX_PARTIAL_HOLDER_SET_COUNT) {
        (replication.slice).handle_event(Event::MissingHoldersReceived(range, history));
    }
    // A handoff that ends after the snapshot has delivered records that the round omits.
    let announcements = match request.purpose {
        Purpose::CrossCheck { .. } => replication.slice.list_announcements(request.range),
        _ => Vec::new(),
    };
    let version = replication.slice.get_version();
    let slice_range = replication.slice.get_slice().range();
    request.is_low_on_space |= is_low_on_space(replication);
    let is_handoff = request.purpose == Purpose::Handoff;
    let round = (!is_handoff).then(|| {
        let is_check = matches!(request.purpose, Purpose::CrossCheck { .. });
        let compared_range = is_check.then(|| replication.slice.find_compared_range(request.range));
        let mut input = create_round_input(replication, slice_range, request.purpose);
        // This side only sends in a cross-check, so the initiator alone bounds the round. After a
        // restart, the own slice can be empty and network time can be a slow own clock.
        if let Some(range) = compared_range {
            input.range = range;
            input.timestamp_limit = Timestamp::MAX;
        }
        Round::respond(input)
    });
    let ranges = request.range.intersect(slice_range).collect();
    let session = Session::new(
        replication,
        Role::Responder,
        &request,
        ranges,
        round,
        monitor,
    );
    let mut message = None;
    if !is_handoff {
        let mut step = session.handle_message(request.message).await?;
        message = step.message.take();
        if !request.is_probe {
            session.queue_step(step).await?;
        }
    } else if request.is_probe {
        let offer = decode_message(&request.message)?;
        let selection = answer_probe(replication, &offer, request.is_audit).await;
        message = Some(encode_message(&selection)?);
    }
    let forwarded_extents = match request.purpose {
        Purpose::CrossCheck { .. } => (replication.slice.lock_state().completeness)
            .list_forwarded_extents(version.time, stream.remote_id, request.range),
        _ => Vec::new(),
    };
    let log_extent = replication.slice.get_log_extent();
    let claim_time = replication.slice.get_claim_time();
    let mut acceptance = Acceptance {
        announcements,
        holder_indices: Vec::new(),
        machine_id: is_handoff.then(|| replication.config.machine_id.clone()),
        chunks: session.get_chunks_since(version),
        claims: match request.purpose {
            Purpose::CatchUp | Purpose::CrossCheck { .. } => {
                // A peer with a failed disk advertises at most `partial`, so the initiator would
                // discard a claim that it is complete.
                let claim_version = match replication.store.has_disk_failed() {
                    true => lumen_completeness::Version::default(),
                    false => version.sequence_number,
                };
                (replication.slice.lock_state().completeness).list_claims_since(
                    replication.slice.get_monotonic_time(),
                    request.range,
                    claim_version,
                )
            }
            _ => Vec::new(),
        },
        message: message.unwrap_or_default().into(),
        is_low_on_space: request.is_low_on_space,
        claim_time,
        supports_progress: request.supports_progress,
        log_extent,
        forwarded_extents,
    };
    if !request.supports_claim_clock {
        (acceptance.claims.iter_mut()).for_each(|(_, claim)| claim.convert_to_network_time());
    }
    acceptance.holder_indices = request.known_holders.remove_holders(&mut acceptance.claims);
    stream
        .sender
        .send_message(&Response::Ok(acceptance))
        .await?;
    if request.is_probe || session.is_agreed().await {
        return Ok(());
    }
    let result = session
        .exchange_frames(stream, &mut std::iter::empty(), Some(version))
        .await;
    // An initiator that finds the root digests equal says so and closes the stream.
    if session.is_agreed().await {
        Ok(())
    } else {
        result.map(drop)
    }
}
