//! Reads a known record from one holder, to verify its copy.

use lumen_core::Record;
use lumen_net::Service;

use super::message::{GetResponse, REQUEST_TIMEOUT, Request};
use crate::membership::PeerRecord;
use crate::services::Services;

/// The encoding of a response, apart from its record.
const RESPONSE_OVERHEAD_BYTES: usize = 16;

/// Whether `holder` returns `record`. A holder that finds its copy damaged removes it from its index.
pub(crate) async fn has_intact_copy(
    services: &Services,
    holder: &PeerRecord,
    record: &Record,
) -> bool {
    let request = Request::Get(record.id());
    let response = services.network.send_short_request(
        &holder.address,
        Service::Read,
        &request,
        record.bytes().len() + RESPONSE_OVERHEAD_BYTES,
        REQUEST_TIMEOUT,
    );
    matches!(response.await, Ok(GetResponse::Found(bytes)) if bytes == record.bytes())
}
