//! The peers outside the holders whose own saves a read or a listing step checks.
//!
//! An author can have the only copy of a save until its next audit, and no holder knows of that copy.
//! An ID does not name its author, so a reader that knows the whole ring asks every peer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use lumen_core::{AddressRange, IdPrefix, PeerId, VerifiedRecord};

use super::Reads;
use super::id_summary::compute_digest;
use super::message::{REQUEST_TIMEOUT, Request, SaveList, SaveRequest};
use super::request_group::RequestGroup;
use super::scan_source::{PROBE_RESPONSE_BYTES, StepQuery};
use crate::holder_selection::get_saturation_margin;
use crate::membership::PeerRecord;

/// A view with more neighbors has many peers per machine, which one miss would overload.
const MAX_NEIGHBOR_COUNT: usize = 128;
/// A peer that has begun no response counts as unreachable after this long without progress.
const SILENT_AUTHOR_TIMEOUT: Duration = Duration::from_secs(2);
/// The first revision that serves [`Request::ListSaves`].
const MIN_WIRE_REVISION: u16 = 1;
/// A peer whose lists have not covered a step after this many requests is compared like a holder.
const MAX_LIST_REQUEST_COUNT: usize = 16;
/// Fewer IDs of one author fit in a datagram, so a request carries no digest of them.
const MIN_DIGEST_ID_COUNT: usize = 64;
const MAX_DIGEST_COUNT: usize = 8;

/// The online peers other than `holder_ids`. Empty if the ring exceeds the view.
pub(super) fn list_possible_authors(reads: &Reads, holder_ids: &[PeerId]) -> Vec<Arc<PeerRecord>> {
    let neighborhood = reads.membership.get_neighborhood();
    if neighborhood.known_range != AddressRange::FULL
        || neighborhood.neighbors.len() > MAX_NEIGHBOR_COUNT
    {
        return Vec::new();
    }
    let mut peers = neighborhood.neighbors.clone();
    peers.retain(|peer| !holder_ids.contains(&peer.peer_id()));
    peers
}

/// The next of `responses`, or `None` once the remaining peers are silent.
pub(super) async fn receive_next_response<T>(
    group: &RequestGroup<'_>,
    responses: &mut (impl Stream<Item = T> + Unpin),
) -> Option<T> {
    let timeout = SILENT_AUTHOR_TIMEOUT + get_saturation_margin(group.reads);
    let mut result = group.run_until_stall(timeout, responses.next()).await;
    if result.is_err() && group.has_open_report() {
        result = (group.run_until_stall(REQUEST_TIMEOUT, responses.next())).await;
    }
    result.ok()?
}

/// Digests of the IDs in the ascending `records`, one for each of the most frequent authors.
pub(super) fn compute_author_digests(records: &[VerifiedRecord]) -> Vec<[u8; 32]> {
    let mut ids_by_author = BTreeMap::<_, Vec<_>>::new();
    for record in records {
        (ids_by_author.entry(record.author()).or_default()).push(record.id().prefix());
    }
    let mut id_sets = Vec::from_iter(ids_by_author.into_values());
    id_sets.retain(|ids| ids.len() >= MIN_DIGEST_ID_COUNT);
    id_sets.sort_by_key(Vec::len);
    let largest_sets = id_sets.iter().rev().take(MAX_DIGEST_COUNT);
    largest_sets.map(|ids| compute_digest(ids)).collect()
}

/// Those of `peers` that may have a save which matches `query` and is not among its known IDs.
pub(super) async fn list_differing_authors(
    group: &RequestGroup<'_>,
    peers: Vec<Arc<PeerRecord>>,
    query: StepQuery<'_>,
    known_digests: &[[u8; 32]],
) -> Vec<Arc<PeerRecord>> {
    let mut responses = FuturesUnordered::new();
    for peer in peers {
        responses.push(async move {
            let may_differ = peer.wire_revision < MIN_WIRE_REVISION
                || may_have_unknown_save(group, &peer, query, known_digests).await;
            may_differ.then_some(peer)
        });
    }
    let mut differing_peers = Vec::new();
    while let Some(peer) = receive_next_response(group, &mut responses).await {
        differing_peers.extend(peer);
    }
    differing_peers
}

/// False also if `peer` is unreachable. If true, `group` has a report of `peer`.
async fn may_have_unknown_save(
    group: &RequestGroup<'_>,
    peer: &PeerRecord,
    query: StepQuery<'_>,
    known_digests: &[[u8; 32]],
) -> bool {
    let mut scope = query.scope;
    for request_index in 0..MAX_LIST_REQUEST_COUNT {
        let request = Request::ListSaves(Box::new(SaveRequest {
            scope,
            filter: query.filter.cloned(),
            known_digests: known_digests.to_vec(),
        }));
        let Some(SaveList { last_id, ids }) = group.send_request(peer, request).await else {
            return request_index > 0;
        };
        group.progress.add_bytes(PROBE_RESPONSE_BYTES);
        let are_known = (ids.iter()).all(|id| query.known_ids.binary_search(id).is_ok());
        if are_known && last_id == Some(scope.last_id) {
            group.remove_report(peer.peer_id());
            return false;
        }
        group.add_report(peer.peer_id());
        match last_id {
            Some(last_id) if are_known && last_id < scope.last_id => {
                scope.first_id = IdPrefix::from_u128(last_id.to_u128() + 1);
            }
            _ => break,
        }
    }
    true
}
