//! The request that slice management sends to neighbors.

use lumen_net::{NetError, Service, Stream};
use serde::{Deserialize, Serialize};

use super::SliceManager;
use super::resizing::estimate_density;
use crate::membership::PeerRecord;
use crate::services::REQUEST_TIMEOUT;

const MAX_REQUEST_BYTES: usize = 1024;

#[derive(Serialize, Deserialize)]
enum SliceRequest {
    /// Answered with the disk bytes per address, as an `f64`.
    Density,
}

pub(super) async fn request_density(
    slice: &SliceManager,
    peer: &PeerRecord,
) -> Result<f64, NetError> {
    let request = slice.network.send_short_request(
        &peer.address,
        Service::Slice,
        &SliceRequest::Density,
        size_of::<f64>(),
        REQUEST_TIMEOUT,
    );
    let density: f64 = request.await?;
    if !(0.0..f64::MAX).contains(&density) {
        return Err(NetError::Protocol(format!(
            "density {density} is out of range"
        )));
    }
    Ok(density)
}

pub(crate) async fn handle_stream(
    slice: &SliceManager,
    mut stream: Stream,
) -> Result<(), NetError> {
    let request = stream.receive_request(MAX_REQUEST_BYTES);
    let SliceRequest::Density = tokio::time::timeout(REQUEST_TIMEOUT, request).await??;
    let density = estimate_density(slice, &slice.lock_state());
    stream.sender.send_message(&density).await
}
