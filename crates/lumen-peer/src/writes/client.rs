//! Sends the requests of the write service, as exchanges or on a stream.

use lumen_net::{NetError, Service, Stream};

use super::TARGET_MACHINE_COUNT;
use super::message::{
    Acknowledgement, Body, MAX_COLLECTED_COUNT, MAX_REQUEST_RECORD_COUNT, MAX_TARGET_COUNT, Nonce,
    RequestHeader, Response, Targets,
};
use super::timing::SHORT_REQUEST_TIMEOUT;
use crate::membership::PeerRecord;
use crate::services::Services;

/// An acknowledgement of a short batch fits in this size.
const SHORT_RESPONSE_BYTES: usize = 256;
const MAX_RESPONSE_BYTES: usize = SHORT_RESPONSE_BYTES + MAX_REQUEST_RECORD_COUNT / 8;

/// Whether `peer` has asked for only the writes whose quorum needs it.
pub(super) fn is_avoided(services: &Services, peer: &PeerRecord) -> bool {
    (services.network.write_backoffs()).is_avoided(&peer.peer_id())
}

async fn wait_for_backoff(services: &Services, peer: &PeerRecord) {
    let backoffs = services.network.write_backoffs();
    backoffs.wait_for_delay(&peer.peer_id()).await;
}

/// Sends `body` to `peer` alone, and returns its unverified acknowledgement.
pub(super) async fn request_acknowledgement(
    services: &Services,
    peer: &PeerRecord,
    nonce: Nonce,
    body: Body,
) -> Result<Acknowledgement, NetError> {
    let request = body.into_single_frame(nonce, |body| Targets::ReceiverOnly {
        needs_acknowledgement: true,
        body,
    });
    wait_for_backoff(services, peer).await;
    let response = services.network.send_short_request(
        &peer.address,
        Service::Write,
        &request,
        SHORT_RESPONSE_BYTES,
        SHORT_REQUEST_TIMEOUT,
    );
    match response.await? {
        Response::Acknowledged(acknowledgement) => Ok(acknowledgement),
        response => Err(NetError::Protocol(format!(
            "a single-frame request was answered with {response:?}"
        ))),
    }
}

/// Sends `body` to `coordinator` in a single frame, and returns the unverified acknowledgements.
pub(super) async fn request_all_acknowledgements(
    services: &Services,
    coordinator: &PeerRecord,
    nonce: Nonce,
    body: Body,
) -> Result<Vec<Acknowledgement>, NetError> {
    let request = body.into_single_frame(nonce, |body| Targets::AllCollected {
        author_machine_id: services.config.machine_id.clone(),
        body,
    });
    wait_for_backoff(services, coordinator).await;
    let response = services.network.send_short_request(
        &coordinator.address,
        Service::Write,
        &request,
        TARGET_MACHINE_COUNT * SHORT_RESPONSE_BYTES,
        SHORT_REQUEST_TIMEOUT,
    );
    let mut acknowledgements: Vec<Acknowledgement> = response.await?;
    acknowledgements.truncate(MAX_COLLECTED_COUNT);
    Ok(acknowledgements)
}

/// Sends `body` to `peer` alone, without a response or a retransmission. An avoided peer gets
/// nothing, and fetches the records by gossip.
pub(super) async fn push_body(
    services: &Services,
    peer: &PeerRecord,
    body: Body,
) -> Result<(), NetError> {
    if is_avoided(services, peer) {
        return Ok(());
    }
    let request = body.into_single_frame(Nonce::default(), |body| Targets::ReceiverOnly {
        needs_acknowledgement: false,
        body,
    });
    (services.network)
        .send_notification(&peer.address, Service::Write, &request)
        .await
}

/// Sends one request and passes on its responses until the stream ends. The caller applies the
/// timeout.
pub(super) async fn send_request(
    services: &Services,
    peer: &PeerRecord,
    nonce: Nonce,
    targets: Targets,
    body: Body,
    mut handle_response: impl FnMut(Response),
) -> Result<(), NetError> {
    wait_for_backoff(services, peer).await;
    // `Accepted`, `Backoff`, the receiver's acknowledgement and one for each target.
    let max_response_count = 3 + match &targets {
        Targets::All { .. } => MAX_TARGET_COUNT,
        Targets::Delegated(peer_ids) => peer_ids.len(),
        Targets::ReceiverOnly { .. } | Targets::AllCollected { .. } => 0,
    };
    let waits_for_acceptance = body.is_large() && matches!(targets, Targets::All { .. });
    let Body {
        content_bytes,
        frame,
    } = body;
    let header = RequestHeader {
        nonce,
        content_bytes,
        targets,
    };
    let Stream {
        mut sender,
        mut receiver,
        ..
    } = services
        .network
        .open_stream(&peer.address, Service::Write)
        .await?;
    sender.send_message(&header).await?;
    if waits_for_acceptance {
        handle_response(receiver.receive_message(MAX_RESPONSE_BYTES).await?);
    }
    let sending = async move { sender.send_frame(&frame).await };
    let receiving = async {
        for _ in 0..max_response_count {
            match receiver.receive_message(MAX_RESPONSE_BYTES).await {
                Err(NetError::Closed) => break,
                Ok(Response::Backoff(notice)) => {
                    (services.network.write_backoffs()).add_notice(peer.peer_id(), notice)
                }
                response => handle_response(response?),
            }
        }
        Ok(())
    };
    futures::future::try_join(sending, receiving)
        .await
        .map(drop)
}
