//! The messages that mock peers in several test suites send.

use bytes::Bytes;
use lumen_core::IdPrefix;
use lumen_peer::reads::{ScanOutcome, ScanPage, ScanResponse};
use lumen_peer::writes::message::{EncodedBatch, ReceiverRole, RequestHeader, WriteContent};

/// The first frame of a request to store `content_bytes` of records.
pub fn create_store_request(content_bytes: usize, role: ReceiverRole) -> RequestHeader {
    RequestHeader {
        nonce: [0; 16],
        known: Default::default(),
        role,
        content: WriteContent::NextFrame { content_bytes },
    }
}

/// Makes the receiver the coordinator of a write.
pub fn create_coordinator_role() -> ReceiverRole {
    let author_machine_id = "mock".into();
    ReceiverRole::Coordinator { author_machine_id }
}

/// A single-frame request to store the batch `frame`, of at most 1,000 bytes of records.
pub fn create_direct_request(frame: Bytes, needs_acknowledgement: bool) -> RequestHeader {
    let content_bytes = 1000;
    let role = match needs_acknowledgement {
        true => ReceiverRole::Holder,
        false => ReceiverRole::Push,
    };
    RequestHeader {
        content: WriteContent::Inline(EncodedBatch {
            content_bytes,
            frame,
        }),
        ..create_store_request(content_bytes, role)
    }
}

/// A response to a scan without a vote, which covers the IDs up to `last_id`.
pub fn create_scan_response(last_id: IdPrefix, batch: Option<Bytes>) -> ScanResponse {
    let page = ScanPage {
        last_id,
        candidates: None,
        absent_ids: Vec::new(),
        missing_values: Default::default(),
        has_omitted_retractions: false,
        ballot: Default::default(),
    };
    ScanOutcome::Page(page, batch)
}
