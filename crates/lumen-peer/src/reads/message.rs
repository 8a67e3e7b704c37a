//! The messages of the read service; see `docs/protocol/writes-and-reads.md`.
//!
//! A peer that cannot answer a request ends the stream without a response.

use std::time::Duration;

use bytes::Bytes;
use lumen_completeness::Answer;
use lumen_core::{IdPrefix, PublicKey, Record, RecordId, Timestamp};
use lumen_net::{MAX_BATCH_BYTES, NetError, Service};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Reads;
use crate::holder_selection::report_failure;
use crate::membership::{PeerRecord, SettledHolders};

pub(super) const MAX_REQUEST_BYTES: usize = 256;
/// Bounds one request and its response, on both sides.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A larger record takes one more round trip.
const EXPECTED_RECORD_BYTES: usize = 1500;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered by a [`GetResponse`].
    Get(RecordId),
    /// Answered by a [`ScanResponse`].
    Scan(ScanRequest),
}

impl Request {
    pub fn get_max_response_bytes(&self) -> usize {
        match self {
            Self::Get(_) => lumen_core::MAX_RECORD_BYTES + 16,
            Self::Scan(_) => MAX_BATCH_BYTES * 9 / 8,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum GetResponse {
    Found(Bytes),
    Absent(Absence),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Absence {
    pub answer: Answer,
    /// Empty unless `answer` confirms the absence.
    pub settled_holders: SettledHolders,
}

/// Asks a holder for its records in a range of IDs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ScanRequest {
    pub first_id: IdPrefix,
    /// Inclusive.
    pub last_id: IdPrefix,
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
    pub author: Option<PublicKey>,
    pub max_record_count: usize,
    /// The digest of the IDs that the requester already has for this request.
    pub known_digest: Option<[u8; 32]>,
}

impl ScanRequest {
    pub(super) fn matches_timestamp(&self, timestamp: Timestamp) -> bool {
        self.since.is_none_or(|since| timestamp >= since)
            && self.until.is_none_or(|until| timestamp < until)
    }

    pub(super) fn matches_record(&self, record: &Record) -> bool {
        (self.first_id..=self.last_id).contains(&record.id().prefix())
            && self.matches_timestamp(record.timestamp())
            && self.author.is_none_or(|author| record.author() == author)
    }
}

/// Answers a [`ScanRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ScanResponse {
    /// The scan covered the IDs from `first_id` to this one, inclusive.
    pub last_id: IdPrefix,
    /// The matching records as a batch; `None` if there are none or they match `known_digest`.
    pub batch: Option<Bytes>,
    /// Whether the holder has every saved record of the requested range.
    pub answer: Answer,
}

/// Returns the response, or `None` after any failure.
pub(super) async fn send_request<Response: DeserializeOwned>(
    reads: &Reads,
    peer: &PeerRecord,
    request: Request,
) -> Option<Response> {
    let exchange = async {
        if matches!(request, Request::Get(_)) {
            let response = reads.network.send_short_request(
                &peer.address,
                Service::Read,
                &request,
                EXPECTED_RECORD_BYTES,
                REQUEST_TIMEOUT,
            );
            return response.await;
        }
        let mut stream = reads
            .network
            .open_stream(&peer.address, Service::Read)
            .await?;
        stream.sender.send_message(&request).await?;
        drop(stream.sender);
        stream
            .receiver
            .receive_message(request.get_max_response_bytes())
            .await
    };
    let result = timeout(REQUEST_TIMEOUT, exchange)
        .await
        .unwrap_or(Err(NetError::Timeout));
    result
        .inspect_err(|error| report_failure(reads, peer.peer_id(), error))
        .ok()
}
