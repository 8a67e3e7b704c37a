//! The requests that slice management sends to neighbors.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, Timestamp};
use lumen_net::{NetError, PeerAddress, Service, Stream};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::announcer::has_undelivered_replicas;
use super::holder_set::{HolderHistory, HolderSet};
use super::observations::{MAX_OBSERVED_RANGE_COUNT, ObservationTimes};
use super::resizing::estimate_density;
use crate::membership::PeerRecord;
use crate::node::Node;

/// A history request with more ranges names the whole ring instead.
const MAX_HISTORY_RANGE_COUNT: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 * MAX_HISTORY_RANGE_COUNT;
/// About 25 holders. A longer history takes one more round trip.
const EXPECTED_HISTORY_BYTES: usize = 1500;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The most holders, summed over all sets, in a history response.
const MAX_HISTORY_HOLDER_COUNT: usize = 16_384;

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with the disk bytes per address, as an `f64`.
    Density,
    /// Answered with a [`HistoryResponse`] that omits the sets and holders outside these ranges.
    History(Vec<AddressRange>),
    /// The sender has replicas pending handoff in this range. It replaces the sender's previous
    /// range. Answered with `true`.
    PendingHandoff(AddressRange),
    /// Answered with whether the receiver's `PendingHandoff` for this range still applies.
    HandoffState(AddressRange),
}

#[derive(Serialize, Deserialize)]
struct HistoryResponse {
    holder_sets: Vec<(AddressRange, Arc<HolderSet>)>,
    observation_times: Vec<(AddressRange, Timestamp)>,
}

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
    address: &PeerAddress,
    mut ranges: &[AddressRange],
) -> Result<(HolderHistory, ObservationTimes), NetError> {
    if ranges.len() > MAX_HISTORY_RANGE_COUNT {
        ranges = &[AddressRange::FULL];
    }
    let response: HistoryResponse = node
        .network
        .send_short_request(
            address,
            Service::Slice,
            &Request::History(ranges.to_vec()),
            EXPECTED_HISTORY_BYTES,
            REQUEST_TIMEOUT,
        )
        .await?;
    if response
        .holder_sets
        .iter()
        .map(|(_, set)| set.holders.len().max(1))
        .sum::<usize>()
        > MAX_HISTORY_HOLDER_COUNT
        || response.observation_times.len() > MAX_OBSERVED_RANGE_COUNT
    {
        return Err(NetError::Protocol(format!(
            "the history has over {MAX_HISTORY_HOLDER_COUNT} holders or {MAX_OBSERVED_RANGE_COUNT} observations"
        )));
    }
    Ok((
        response.holder_sets.into_iter().collect(),
        response.observation_times.into_iter().collect(),
    ))
}

pub(super) async fn announce_pending_range(
    node: &Node,
    peer: &PeerRecord,
    range: AddressRange,
) -> Result<bool, NetError> {
    request_boolean(node, peer, Request::PendingHandoff(range)).await
}

/// Returns whether `peer` may still have undelivered replicas in `range`.
pub(super) async fn request_handoff_state(
    node: &Node,
    peer: &PeerRecord,
    range: AddressRange,
) -> Result<bool, NetError> {
    request_boolean(node, peer, Request::HandoffState(range)).await
}

async fn request_boolean(
    node: &Node,
    peer: &PeerRecord,
    request: Request,
) -> Result<bool, NetError> {
    node.network
        .send_short_request(
            &peer.address,
            Service::Slice,
            &request,
            size_of::<bool>(),
            REQUEST_TIMEOUT,
        )
        .await
}

pub(crate) async fn handle_stream(node: &Arc<Node>, mut stream: Stream) -> Result<(), NetError> {
    let request = tokio::time::timeout(REQUEST_TIMEOUT, stream.receive_request(MAX_REQUEST_BYTES));
    match request.await.map_err(|_| NetError::Timeout)?? {
        Request::Density => {
            let density = estimate_density(node, &node.slice.lock_state());
            stream.sender.send_message(&density).await
        }
        Request::PendingHandoff(range) => {
            (node.slice.announcements.lock()).set_range(stream.remote_id, range, Instant::now());
            stream.sender.send_message(&true).await
        }
        Request::HandoffState(range) => {
            let is_pending = has_undelivered_replicas(node, range).await;
            stream.sender.send_message(&is_pending).await
        }
        Request::History(ranges) => {
            let (history, times) = node.slice.lock_state().clone_history();
            stream
                .sender
                .send_message(&select_history(&history, &times, &ranges))
                .await
        }
    }
}

fn select_history(
    history: &HolderHistory,
    times: &ObservationTimes,
    ranges: &[AddressRange],
) -> HistoryResponse {
    let is_requested = |part: AddressRange| ranges.iter().any(|range| range.overlaps(part));
    let select_holders = |(range, set): (AddressRange, &Arc<HolderSet>)| {
        let holders = (set.holders.iter())
            .filter(|holder| holder.complete_range.intersect(range).any(is_requested));
        let set = HolderSet {
            recorded_at: set.recorded_at,
            holders: holders.cloned().collect(),
        };
        (range, Arc::new(set))
    };
    HistoryResponse {
        holder_sets: (history.iter_range(AddressRange::FULL))
            .filter(|(range, _)| is_requested(*range))
            .map(select_holders)
            .collect(),
        observation_times: (times.iter_range(AddressRange::FULL))
            .filter(|(range, _)| is_requested(*range))
            .map(|(range, time)| (range, *time))
            .take(MAX_OBSERVED_RANGE_COUNT)
            .collect(),
    }
}
