//! The messages that mock peers in several test suites send.

use bytes::Bytes;
use lumen_core::IdPrefix;
use lumen_peer::reads::{ScanOutcome, ScanPage, ScanResponse};
use lumen_peer::writes::message::{RequestHeader, Targets};

/// The first frame of a request to store `content_bytes` of records.
pub fn create_store_request(content_bytes: usize, targets: Targets) -> RequestHeader {
    RequestHeader {
        nonce: [0; 16],
        content_bytes,
        targets,
    }
}

/// Makes the receiver the coordinator of a write.
pub fn create_coordinator_targets() -> Targets {
    let author_machine_id = "mock".into();
    Targets::All { author_machine_id }
}

/// A single-frame request to store the batch `body`, of at most 1,000 bytes of records.
pub fn create_direct_request(body: Bytes, needs_acknowledgement: bool) -> RequestHeader {
    let targets = Targets::ReceiverOnly {
        needs_acknowledgement,
        body,
    };
    create_store_request(1000, targets)
}

/// A response to a scan without a vote, which covers the IDs up to `last_id`.
pub fn create_scan_response(last_id: IdPrefix, batch: Option<Bytes>) -> ScanResponse {
    let page = ScanPage {
        last_id,
        candidates: None,
        ballot: Default::default(),
    };
    ScanOutcome::Page(page, batch)
}
