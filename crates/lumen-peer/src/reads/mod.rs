//! Verified reads, the network-wide listing and the coverage walk.

use std::sync::Arc;

use lumen_core::{AddressRange, IdPrefix, PublicKey, Record, RecordId, Timestamp, VerifiedRecord};
use lumen_net::{NetError, Stream};
use serde::{Deserialize, Serialize};

use crate::node::Node;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the record does not exist")]
    NotFound,
    #[error("no reachable holder has the record, and too few can confirm its absence")]
    Unavailable,
    #[error("too many reads are in progress; retry later")]
    Overloaded,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQuery {
    /// Inclusive.
    pub since: Option<Timestamp>,
    /// Exclusive.
    pub until: Option<Timestamp>,
    pub author: Option<PublicKey>,
    /// The lowest ID of the page: all zeros, or the previous page's `next_cursor`.
    pub cursor: IdPrefix,
    /// The highest address to list, so that a client can walk parts of the ring in parallel.
    pub last_address: lumen_core::Address,
    pub max_record_count: usize,
}

#[derive(Clone, Debug)]
pub struct RecordPage {
    pub records: Vec<VerifiedRecord>,
    /// Ranges passed by this page for which no complete holder answered.
    pub uncovered_ranges: Vec<AddressRange>,
    /// `None` after the last page. A page can be empty and still have a cursor.
    pub next_cursor: Option<IdPrefix>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverageRange {
    pub range: AddressRange,
    pub holder_count: usize,
    pub complete_holder_count: usize,
    pub complete_machine_count: usize,
}

#[derive(Default)]
pub(crate) struct Reads {}

pub(crate) async fn handle_stream(node: &Arc<Node>, stream: Stream) -> Result<(), NetError> {
    todo!()
}
pub(crate) async fn read_record(node: &Arc<Node>, id: RecordId) -> Result<Record, ReadError> {
    todo!()
}
pub(crate) async fn list_records(
    node: &Arc<Node>,
    query: ListQuery,
) -> Result<RecordPage, ReadError> {
    todo!()
}
pub(crate) async fn measure_coverage(node: &Arc<Node>) -> Vec<CoverageRange> {
    todo!()
}
