//! The holder's side of reads and listings.

use std::sync::Arc;

use lumen_core::{AddressRange, Record, RecordId};
use lumen_net::{NetError, Stream, encode_batch};
use tokio::time::timeout;

use super::message::{
    Absence, GetResponse, MAX_REQUEST_BYTES, REQUEST_TIMEOUT, Request, ScanResponse,
};
use super::scan::{LocalScan, scan_local_records};
use crate::node::Node;

/// Serves one request of the read service.
pub(crate) async fn handle_stream(node: &Arc<Node>, stream: Stream) -> Result<(), NetError> {
    timeout(REQUEST_TIMEOUT, serve_request(node, stream))
        .await
        .unwrap_or(Err(NetError::Timeout))
}

async fn serve_request(node: &Node, mut stream: Stream) -> Result<(), NetError> {
    let request: Request = stream.receive_request(MAX_REQUEST_BYTES).await?;
    let Some(_reservation) = node.reads.response_budget.try_reserve_for_stream(
        stream.remote_id,
        request.get_max_response_bytes(),
        &stream.receiver,
    ) else {
        return Ok(());
    };
    match request {
        Request::Get(id) => {
            let response = match read_local_record(node, id).await {
                Some(Ok(record)) => GetResponse::Found(record.bytes().clone()),
                Some(Err(absence)) => GetResponse::Absent(absence),
                None => return Ok(()),
            };
            stream.sender.send_message(&response).await
        }
        Request::Scan(request) => {
            let Some(LocalScan {
                last_id,
                records,
                is_inconclusive,
            }) = scan_local_records(node, request).await
            else {
                return Ok(());
            };
            let encode = move || (!records.is_empty()).then(|| encode_batch(&records));
            let batch = node.executor().run_compute_job(encode).await;
            stream
                .sender
                .send_message(&ScanResponse {
                    last_id,
                    batch,
                    is_inconclusive,
                })
                .await
        }
    }
}

/// The record or the meaning of its absence; `None` if the store failed.
pub(super) async fn read_local_record(
    node: &Node,
    id: RecordId,
) -> Option<Result<Record, Absence>> {
    let version = node.slice.get_version();
    let is_handoff_pending = node
        .slice
        .is_handoff_pending(AddressRange::new(id.address(), 1));
    if node.store.contains_record(&id.prefix()) {
        let result = node
            .run_store_job(move |store| store.read_record(&id))
            .await;
        if let Some(record) = result
            .inspect_err(|error| tracing::warn!(%id, %error, "reading a record failed"))
            .ok()?
        {
            return Some(Ok(record));
        }
    }
    Some(Err(
        match node.slice.get_absence_authority(id.address(), version) {
            _ if is_handoff_pending => Absence::HandoffPending,
            Some(authority) => Absence::Confirmed(
                authority,
                node.membership.list_settled_holders(id.address()),
            ),
            None if node.membership.get_neighborhood().is_partition_suspected => {
                Absence::PartitionSuspected
            }
            None => Absence::Unconfirmed,
        },
    ))
}
