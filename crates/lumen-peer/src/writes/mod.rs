//! Writes: the outbox, replication to 3 other machines, push and the author's recheck.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{RecordError, RecordId, Timestamp};
use lumen_net::{NetError, Stream};
use lumen_store::{Replica, StoreError};

use crate::node::Node;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteStatus {
    Saved,
    Pending,
    Refused(RecordError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteResult {
    /// The hash of the submitted bytes, also for a refused record.
    pub id: RecordId,
    pub status: WriteStatus,
    /// The acknowledging peers other than this one.
    pub replicas: Vec<Replica>,
}

/// A whole request failed.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error("too many writes are in progress; retry later")]
    Overloaded,
    #[error(transparent)]
    Store(#[from] StoreError),
}

#[derive(Default)]
pub(crate) struct Writes {}

pub(crate) fn start_tasks(node: &Arc<Node>) {
    todo!()
}
pub(crate) async fn handle_stream(node: &Arc<Node>, stream: Stream) -> Result<(), NetError> {
    todo!()
}
pub(crate) async fn write_payload(
    node: &Arc<Node>,
    payload: Bytes,
    timestamp: Option<Timestamp>,
    timeout: Duration,
) -> Result<WriteResult, WriteError> {
    todo!()
}
pub(crate) async fn write_records(
    node: &Arc<Node>,
    records: Vec<Bytes>,
    timeout: Duration,
) -> Result<Vec<WriteResult>, WriteError> {
    todo!()
}
pub(crate) async fn get_write_result(
    node: &Arc<Node>,
    id: RecordId,
) -> Result<Option<WriteResult>, WriteError> {
    todo!()
}
