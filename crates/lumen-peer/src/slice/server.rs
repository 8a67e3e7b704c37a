//! Answers the request of slice management.

use lumen_net::{NetError, Stream};

use super::SliceManager;
use super::protocol::SliceRequest;
use super::resizing::estimate_density;
use crate::timeouts::REQUEST_TIMEOUT;

const MAX_REQUEST_BYTES: usize = 1024;

pub(crate) async fn handle_stream(
    slice: &SliceManager,
    mut stream: Stream,
) -> Result<(), NetError> {
    let request = stream.receive_request(MAX_REQUEST_BYTES);
    let SliceRequest::Density = tokio::time::timeout(REQUEST_TIMEOUT, request).await??;
    let density = estimate_density(slice, &slice.lock_state());
    stream.sender.send_message(&density).await
}
