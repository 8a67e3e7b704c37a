//! The requests that slice management sends to neighbors.

use lumen_completeness::{Announcement, Event, Lineage};
use lumen_core::AddressRange;
use lumen_net::{NetError, Service, Stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::SliceManager;
use super::announcer::has_undelivered_replicas;
use super::resizing::estimate_density;
use crate::membership::{MachineHash, PeerRecord};
use crate::services::REQUEST_TIMEOUT;

const MAX_REQUEST_BYTES: usize = 1024;
/// This many machines fit in a request.
const MAX_DISMISSED_MACHINE_COUNT: usize = 100;

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with the disk bytes per address, as an `f64`.
    Density,
    /// Answered with `true` once it is durable.
    PendingHandoff(Announcement),
    /// Answered with whether the receiver may have undelivered replicas in this range.
    HandoffState(AddressRange),
    /// Answered with `false` and ignored, because it does not say which machines are gone.
    DismissSuspicion,
    /// The sender's operator has declared these machines gone for good. Answered with whether the
    /// sender is a neighbor, and otherwise ignored.
    DismissMachines(Vec<MachineHash>),
    /// A lineage that the sender stores outside its slice. Answered with `true`.
    WithdrawnLineage(AddressRange, Lineage),
}

pub(super) async fn request_density(
    slice: &SliceManager,
    peer: &PeerRecord,
) -> Result<f64, NetError> {
    let density: f64 = send_request(slice, peer, Request::Density).await?;
    if !(0.0..f64::MAX).contains(&density) {
        return Err(NetError::Protocol(format!(
            "density {density} is out of range"
        )));
    }
    Ok(density)
}

pub(super) async fn send_announcement(
    slice: &SliceManager,
    peer: &PeerRecord,
    announcement: Announcement,
) -> Result<bool, NetError> {
    send_request(slice, peer, Request::PendingHandoff(announcement)).await
}

/// Returns whether `peer` may still have undelivered replicas in `range`.
pub(super) async fn request_handoff_state(
    slice: &SliceManager,
    peer: &PeerRecord,
    range: AddressRange,
) -> Result<bool, NetError> {
    send_request(slice, peer, Request::HandoffState(range)).await
}

pub(super) async fn request_dismissal(
    slice: &SliceManager,
    peer: &PeerRecord,
    machines: &[MachineHash],
) -> Result<(), NetError> {
    for part in machines.chunks(MAX_DISMISSED_MACHINE_COUNT) {
        send_request::<bool>(slice, peer, Request::DismissMachines(part.to_vec())).await?;
    }
    Ok(())
}

pub(super) async fn send_withdrawn_lineage(
    slice: &SliceManager,
    peer: &PeerRecord,
    range: AddressRange,
    lineage: Lineage,
) -> Result<bool, NetError> {
    send_request(slice, peer, Request::WithdrawnLineage(range, lineage)).await
}

async fn send_request<Response: DeserializeOwned>(
    slice: &SliceManager,
    peer: &PeerRecord,
    request: Request,
) -> Result<Response, NetError> {
    (slice.network)
        .send_short_request(
            &peer.address,
            Service::Slice,
            &request,
            size_of::<Response>(),
            REQUEST_TIMEOUT,
        )
        .await
}

pub(crate) async fn handle_stream(
    slice: &SliceManager,
    mut stream: Stream,
) -> Result<(), NetError> {
    let request = stream.receive_request(MAX_REQUEST_BYTES);
    match tokio::time::timeout(REQUEST_TIMEOUT, request).await?? {
        Request::Density => {
            let density = estimate_density(slice, &slice.lock_state());
            stream.sender.send_message(&density).await
        }
        Request::PendingHandoff(announcement) => {
            slice.handle_event(Event::HandoffAnnounced(stream.remote_id, announcement));
            if let Err(error) = slice.persist_handoffs().await {
                tracing::debug!(%error, "an announcement was not stored, and is not acknowledged");
                return Ok(());
            }
            stream.sender.send_message(&true).await
        }
        Request::DismissSuspicion => stream.sender.send_message(&false).await,
        Request::DismissMachines(machines) => {
            let neighborhood = slice.membership.get_neighborhood();
            let is_neighbor =
                (neighborhood.neighbors.iter()).any(|peer| peer.peer_id() == stream.remote_id);
            if is_neighbor {
                slice.membership.dismiss_machines(&machines).await;
                super::recovery::dismiss_separated_holders(slice, &machines);
            }
            stream.sender.send_message(&is_neighbor).await
        }
        Request::WithdrawnLineage(range, lineage) => {
            slice.handle_event(Event::OpenLineagesReceived(vec![(range, lineage)]));
            stream.sender.send_message(&true).await
        }
        Request::HandoffState(range) => {
            let is_pending = has_undelivered_replicas(slice, range).await;
            stream.sender.send_message(&is_pending).await
        }
    }
}
