//! The request that slice management sends to neighbors.

use lumen_net::{NetError, Service};
use serde::{Deserialize, Serialize};

use super::SliceManager;
use crate::membership::PeerRecord;
use crate::timeouts::REQUEST_TIMEOUT;

#[derive(Serialize, Deserialize)]
pub(super) enum SliceRequest {
    /// Answered with the disk bytes per address, as an `f64`.
    Density,
}

pub(super) async fn request_density(
    slice: &SliceManager,
    peer: &PeerRecord,
) -> Result<f64, NetError> {
    let request = slice.services.network.send_short_request(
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
