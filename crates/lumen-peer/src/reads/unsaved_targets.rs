//! Finds the targets that a client has from an earlier listing, although they were never saved.
//!
//! The retraction of such a record can be saved in its unmatched form by a quorum without the target. Only the
//! target, or a store that has met both, proves that the retraction is by its author.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::{AddressRange, RecordId, VerifiedRecord};
use tokio::time::timeout;

use super::Reads;
use super::comparison::{COMPARISON_TIMEOUT, Scan};
use super::id_summary::IdSummary;
use super::replicas::find_possible_replicas;
use super::request_group::RequestGroup;
use super::scan::{get_first_id, get_last_id};
use super::scan_source::{ScanSource, StepQuery};

const CONCURRENT_SEARCH_COUNT: usize = 16;

/// Adds to `scan` the proofs that any possible replica has for the unmatched retractions of known IDs.
pub(super) async fn add_unsaved_targets(reads: &Reads, query: StepQuery<'_>, scan: &mut Scan) {
    let is_known = |id: RecordId| query.known_ids.binary_search(&id.prefix()).is_ok();
    let unmatched = (scan.records.iter())
        .filter(|it| it.is_unmatched_retraction() && !is_known(it.id().to_other_form()));
    let mut target_ids = BTreeSet::from_iter(
        unmatched
            .map(|it| it.subject().0)
            .filter(|id| is_known(*id)),
    );
    if target_ids.is_empty() {
        return;
    }
    for proof in (scan.records.iter()).filter(|it| !it.is_unmatched_retraction()) {
        target_ids.remove(&proof.id());
        target_ids.remove(&proof.subject().0);
    }
    let proofs = futures::stream::iter(target_ids)
        .map(|target_id| find_proofs(reads, query, target_id))
        .buffered(CONCURRENT_SEARCH_COUNT)
        .concat()
        .await;
    scan.add_records(scan.last_id, proofs);
}

/// The record `target_id` or its matched retractions, from the first peer that has any.
async fn find_proofs(
    reads: &Reads,
    mut query: StepQuery<'_>,
    target_id: RecordId,
) -> Vec<VerifiedRecord> {
    let address = target_id.address();
    (query.scope.first_id, query.scope.last_id) = (get_first_id(address), get_last_id(address));
    (query.known_ids, query.omits_unrelated_retractions) = (&[], false);
    query.ballot_range = AddressRange::EMPTY;
    let group = RequestGroup::new(reads, None);
    let search = async {
        let peers = find_possible_replicas(reads, address).await;
        let mut pages = FuturesUnordered::from_iter(peers.iter().map(|peer| {
            let summary = IdSummary::List(Vec::new());
            ScanSource::from_peer(reads, peer).scan_records(&group, query, summary)
        }));
        while let Some(page) = pages.next().await {
            let mut records = page.map_or(Vec::new(), |page| page.records);
            records.retain(|it| !it.is_unmatched_retraction() && it.subject().0 == target_id);
            if !records.is_empty() {
                return records;
            }
        }
        Vec::new()
    };
    (timeout(COMPARISON_TIMEOUT, search).await).unwrap_or_default()
}
