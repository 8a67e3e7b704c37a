//! The one path by which records enter the store: decode, verify, admit, append, index.

use bytes::Bytes;
use lumen_core::{RecordError, VerifiedRecord};
use lumen_store::StoreError;
use lumen_sync::RecentArrivals;

use crate::node::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IngestSource {
    /// Stored as an own record, and a recent arrival.
    Client,
    /// A write or push from another peer, and a recent arrival.
    Push,
    /// A sync round or a handoff.
    Sync,
}

#[derive(Clone, Debug)]
pub(crate) struct IngestedRecord {
    pub record: VerifiedRecord,
    pub is_new: bool,
}

#[derive(Default)]
pub(crate) struct Ingest {}

impl Ingest {
    pub fn get_recent_arrivals(&self) -> RecentArrivals {
        todo!()
    }
}

/// Returns one result per input, in order; each `Ok` record is durable and indexed. Large inputs
/// are verified on all cores. The slice is not checked: a replica outside it is pending handoff.
pub(crate) async fn ingest_records(
    node: &Node,
    records: Vec<Bytes>,
    source: IngestSource,
) -> Result<Vec<Result<IngestedRecord, RecordError>>, StoreError> {
    todo!()
}
