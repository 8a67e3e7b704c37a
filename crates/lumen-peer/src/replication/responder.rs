//! The responder's side of a round.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use lumen_core::ranges::clip_chunks;
use lumen_core::{ChunkState, PeerId};
use lumen_net::{NetError, Stream, TransferProgress, decode_message, encode_message};
use lumen_sync::Round;
use tokio::time::timeout;

use super::SyncError;
use super::frame::{
    Acceptance, BallotRequest, MAX_REQUEST_BYTES, Purpose, Refusal, SessionRequest,
    SessionResponse, SessionSummary, SketchRequest,
};
use super::monitor::RoundMonitor;
use super::session::{Session, SessionRole, answer_probe, create_round_input, is_low_on_space};
use super::sketch_probe::{answer_fetch_request, answer_sketch_request};
use crate::replication::Replication;
use crate::timeouts::REQUEST_TIMEOUT;

const LEDGER_WRITE_TIMEOUT: Duration = Duration::from_millis(100);

/// Serves one round.
pub(crate) async fn handle_stream(
    replication: &Arc<Replication>,
    mut stream: Stream,
) -> Result<(), NetError> {
    let progress = TransferProgress::default();
    stream.receiver.set_progress(&progress);
    let request = stream.receive_request(MAX_REQUEST_BYTES);
    let request: SessionRequest = progress.run_until_stall(REQUEST_TIMEOUT, request).await??;
    let permit = check_request(replication, stream.remote_id, &request).and_then(|()| {
        replication
            .served_rounds
            .try_reserve(stream.remote_id, 1, Some(&stream.receiver))
            .ok_or(Refusal::Busy)
    });
    let _permit = match permit {
        Ok(permit) => permit,
        Err(refusal) => {
            return stream
                .sender
                .send_message(&SessionResponse::Err(refusal))
                .await;
        }
    };
    let monitor = RoundMonitor::new();
    monitor.attach_stream(&mut stream);
    let is_gossip = request.purpose == Purpose::Gossip;
    let registration = (is_gossip || request.purpose == Purpose::Full).then(|| {
        (replication.running_rounds).register_round(stream.remote_id, request.range, &monitor)
    });
    let replacement = registration.as_ref().filter(|_| is_gossip);
    let replacement =
        OptionFuture::from(replacement.map(|it| it.wait_for_replacement(&replication.slice)));
    let result = tokio::select! {
        biased;
        // Boxing keeps a stream small while it waits for its request.
        result = Box::pin(serve_round(replication, &mut stream, request, &monitor)) => result,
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
    request: &SessionRequest,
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
        Purpose::Full | Purpose::Handoff | Purpose::Collect | Purpose::Spread => true,
        Purpose::Fetch => request.is_probe,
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
    mut request: SessionRequest,
    monitor: &Arc<RoundMonitor>,
) -> Result<(), SyncError> {
    let sketch_request = (request.purpose == Purpose::Collect && request.is_probe)
        .then(|| decode_message::<SketchRequest>(&request.message))
        .transpose()?;
    let omits_histories = sketch_request.as_ref().is_some_and(|it| it.omits_histories);
    if sketch_request.is_some() {
        // Stamps show only stored histories, and the initiator may have just sent newer ones.
        let _ = timeout(
            LEDGER_WRITE_TIMEOUT,
            replication.services.voting.persist_state(),
        )
        .await;
    }
    let version = replication.slice.get_version();
    let slice_range = replication.slice.get_slice().range();
    request.is_low_on_space |= is_low_on_space(replication);
    let is_handoff = request.purpose == Purpose::Handoff;
    let ranges = Vec::from_iter(request.range.intersect(slice_range));
    let voting = &replication.services.voting;
    let ballot_request = request.ballot_request.as_ref();
    let open_ballot = || ballot_request.map(|it| (voting.open_ballot(&[request.range]), it));
    let close_ballot =
        |(open, request): (_, &BallotRequest)| voting.close_ballot(open, &request.known_histories);
    let snapshot_ballot = open_ballot();
    let spread_ballot = (request.purpose == Purpose::Spread)
        .then(open_ballot)
        .flatten();
    let is_fetch = request.purpose == Purpose::Fetch;
    let sketch = sketch_request.map(|it| answer_sketch_request(replication, &request, it));
    let round = (!is_handoff && !is_fetch && sketch.is_none()).then(|| {
        Round::respond(create_round_input(
            replication,
            slice_range,
            request.purpose,
            ballot_request,
        ))
    });
    // A later change of a history does not concern the records of this snapshot.
    let mut snapshot_ballot = snapshot_ballot.map(close_ballot);
    if omits_histories && let Some(ballot) = &mut snapshot_ballot {
        ballot.remove_histories();
    }
    let get_chunks = || clip_chunks(&replication.slice.get_chunks_since(version), &ranges);
    let session = Session::new(
        replication,
        SessionRole::Responder,
        &request,
        ranges.clone(),
        round,
        monitor,
        (replication.resources.encoders).register_round(stream.remote_id, &request),
    );
    let mut message = None;
    if let Some(sketch) = sketch {
        message = Some(sketch.await?);
    } else if is_fetch {
        message = Some(answer_fetch_request(replication, &request).await?);
    } else if !is_handoff {
        let mut step = session.handle_message(request.message.clone()).await?;
        message = step.message.take();
        if !request.is_probe {
            session.queue_step(step).await?;
        }
    } else if request.is_probe {
        let offer = decode_message(&request.message)?;
        let selection = answer_probe(replication, &offer).await;
        message = Some(encode_message(&selection)?);
    }
    let acceptance = Acceptance {
        chunks: get_chunks(),
        message: message.unwrap_or_default().into(),
        is_low_on_space: request.is_low_on_space,
        machine_id: is_handoff.then(|| replication.services.config.machine_id.clone()),
        ballot: snapshot_ballot,
    };
    stream
        .sender
        .send_message(&SessionResponse::Ok(acceptance))
        .await?;
    if request.is_probe || session.is_agreed().await {
        return Ok(());
    }
    let start_summary = || SessionSummary {
        chunks: get_chunks(),
        ballot: spread_ballot.map(close_ballot),
        ..SessionSummary::default()
    };
    let result = session
        .exchange_frames(stream, &mut std::iter::empty(), start_summary)
        .await;
    // An initiator that finds the root digests equal says so and closes the stream.
    if session.is_agreed().await {
        Ok(())
    } else {
        result.map(drop)
    }
}
