//! The requests that slice management sends to neighbors.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::AddressRange;
use lumen_net::{NetError, Service, Stream};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::holder_set::{HolderHistory, HolderSet};
use super::resizing::estimate_density;
use crate::membership::PeerRecord;
use crate::node::Node;

const MAX_REQUEST_BYTES: usize = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The most holders, summed over all sets, in a history response.
const MAX_HISTORY_HOLDER_COUNT: usize = 16_384;

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with the disk bytes per address, as an `f64`.
    Density,
    /// Answered with a [`HistoryResponse`].
    History,
    /// The sender has replicas pending handoff in this range. It replaces the sender's previous
    /// range. Answered with `true`.
    PendingHandoff(AddressRange),
}

type HistoryResponse = Vec<(AddressRange, Arc<HolderSet>)>;

pub(super) async fn request_density(node: &Node, peer: &PeerRecord) -> Result<f64, NetError> {
    let density: f64 = node
        .network
        .send_short_request(
            &peer.address,
            Service::Slice,
            &Request::Density,
            size_of::<f64>(),
            REQUEST_TIMEOUT,
        )
        .await?;
    if !(0.0..f64::MAX).contains(&density) {
        return Err(NetError::Protocol(format!(
            "density {density} is out of range"
        )));
    }
    Ok(density)
}

pub(super) async fn request_history(
    node: &Node,
    peer: &PeerRecord,
) -> Result<HolderHistory, NetError> {
    let response: HistoryResponse = node
        .network
        .send_request(
            &peer.address,
            Service::Slice,
            &Request::History,
            REQUEST_TIMEOUT,
        )
        .await?;
    if response
        .iter()
        .map(|(_, set)| set.holders.len().max(1))
        .sum::<usize>()
        > MAX_HISTORY_HOLDER_COUNT
    {
        return Err(NetError::Protocol(format!(
            "the history has over {MAX_HISTORY_HOLDER_COUNT} holders"
        )));
    }
    let mut history = HolderHistory::default();
    response
        .into_iter()
        .for_each(|(range, holder_set)| history.insert(range, holder_set));
    Ok(history)
}

pub(super) async fn announce_pending_range(
    node: &Node,
    peer: &PeerRecord,
    range: AddressRange,
) -> Result<bool, NetError> {
    node.network
        .send_short_request(
            &peer.address,
            Service::Slice,
            &Request::PendingHandoff(range),
            size_of::<bool>(),
            REQUEST_TIMEOUT,
        )
        .await
}

pub(crate) async fn handle_stream(node: &Arc<Node>, mut stream: Stream) -> Result<(), NetError> {
    let request = tokio::time::timeout(
        REQUEST_TIMEOUT,
        stream.receiver.receive_message(MAX_REQUEST_BYTES),
    );
    match request.await.map_err(|_| NetError::Timeout)?? {
        Request::Density => {
            let density = estimate_density(node, &node.slice.lock_state());
            stream.sender.send_message(&density).await
        }
        Request::PendingHandoff(range) => {
            (node.slice.announcements.lock()).set_range(stream.remote_id, range, Instant::now());
            stream.sender.send_message(&true).await
        }
        Request::History => {
            let history = node.slice.lock_state().persisted.history.clone();
            let response: HistoryResponse = history
                .iter_range(AddressRange::FULL)
                .map(|(range, set)| (range, set.clone()))
                .collect();
            stream.sender.send_message(&response).await
        }
    }
}
