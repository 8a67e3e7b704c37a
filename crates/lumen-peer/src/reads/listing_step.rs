//! One step of a listing: the records of a range in which all addresses have the same holders.
//!
//! One complete holder returns the records. A save needs only 3 holders, so that one may still lack a
//! saved record. Every other holder therefore compares a digest, and returns its records if they
//! differ. With at most 2 machines silent, the answers include one of each saved record's 3 replicas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use lumen_core::{Address, ChunkState, IdPrefix, RecordId, VerifiedRecord};
use lumen_net::{NetError, decode_batch};
use tokio::time::timeout;

use super::coverage::get_last_unknown_address;
use super::hedging::ask_hedged;
use super::is_future_record;
use super::message::{Request, ScanRequest, ScanResponse, send_request};
use super::scan::{compute_id_digest, get_last_address, get_last_id, scan_local_records};
use crate::holder_selection::{rank_holders, report_failure};
use crate::ingest::verify_records;
use crate::membership::{Freshness, Holders, PeerRecord};
use crate::node::Node;
use crate::writes::QUORUM_MACHINE_COUNT;

/// The time for a scan and its transfer before another holder is asked as well.
const SCAN_TRANSFER_TIME: Duration = Duration::from_millis(1500);
/// The comparison ends after this long without an answer.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(4);
/// The wait for the last 2 machines, which matter only if other replicas have failed.
const LAST_ANSWERS_TIMEOUT: Duration = Duration::from_millis(500);

/// The verified records from a request's `first_id` to `last_id`, distinct and in ID order.
pub(super) struct Scan {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
    /// Whether saved records of the range may be missing.
    pub is_inconclusive: bool,
}

impl Scan {
    fn new(last_id: IdPrefix, mut records: Vec<VerifiedRecord>, is_inconclusive: bool) -> Self {
        records.retain(|record| record.id().prefix() <= last_id);
        records.sort_by_key(|record| record.id());
        records.dedup_by_key(|record| record.id());
        Self {
            last_id,
            records,
            is_inconclusive,
        }
    }

    /// The union, as far as both scans reach.
    fn merge(mut self, mut other: Self) -> Self {
        self.records.append(&mut other.records);
        Self::new(
            self.last_id.min(other.last_id),
            self.records,
            self.is_inconclusive || other.is_inconclusive,
        )
    }
}

/// Scans from `request.first_id` on.
pub(super) async fn run_step(node: &Node, mut request: ScanRequest) -> Scan {
    let address = request.first_id.address();
    // A cached look-up could lack the holders that acknowledged a recent save.
    let holders = node
        .membership
        .find_holders(address, Freshness::Fresh)
        .await
        .ok();
    let last_address = holders
        .as_ref()
        .and_then(|holders| get_last_equivalent_address(holders, address));
    request.last_id = request.last_id.min(get_last_id(
        last_address.unwrap_or_else(|| get_last_unknown_address(node, address)),
    ));
    let mut sources = holders.map_or(Vec::new(), |holders| rank_holders(node, &holders));
    sources.retain(|holder| holder.slice.get_state_at(address).is_some());

    let scan = scan_complete_holder(node, &mut sources, request).await;
    let has_complete_holder = scan.is_some();
    let mut scan = scan.unwrap_or_else(|| Scan::new(request.last_id, Vec::new(), true));
    let comparison = ScanRequest {
        last_id: scan.last_id,
        requires_complete: false,
        known_digest: Some(compute_id_digest(
            scan.records.iter().map(|record| record.id().prefix()),
        )),
        ..request
    };
    let ((remote_scans, has_enough_answers), local_scan) = join(
        compare_holders(
            node,
            &sources,
            comparison,
            &scan.records,
            has_complete_holder,
        ),
        scan_own_store(node, comparison, &scan.records),
    )
    .await;
    // After a failed look-up, no other holder was asked.
    scan.is_inconclusive |= !has_enough_answers || last_address.is_none();
    remote_scans
        .into_iter()
        .chain(local_scan)
        .fold(scan, Scan::merge)
}

/// The last address from `address` on that has the same holders in the same states.
fn get_last_equivalent_address(holders: &Holders, address: Address) -> Option<Address> {
    let chunks = holders
        .peers
        .iter()
        .flat_map(|holder| holder.slice.chunks());
    let boundaries = chunks.flat_map(|chunk| [chunk.range.start(), chunk.range.end()]);
    let last_addresses = boundaries
        .filter(|&boundary| boundary > address)
        .map(|boundary| boundary - 1);
    last_addresses
        .chain([get_last_address(holders.range, address)?])
        .min()
}

/// Prefers the own store. Removes the holder that answered from `sources`.
async fn scan_complete_holder(
    node: &Node,
    sources: &mut Vec<Arc<PeerRecord>>,
    request: ScanRequest,
) -> Option<Scan> {
    if let Some(scan) = scan_own_store(node, request, &[]).await {
        return Some(scan);
    }
    let mut complete_holders = sources.clone();
    complete_holders.retain(|holder| {
        holder.slice.get_state_at(request.first_id.address()) == Some(ChunkState::Complete)
    });
    let (peer_id, scan) = ask_hedged(node, &complete_holders, SCAN_TRANSFER_TIME, |holder| {
        scan_holder(node, holder, request, &[])
    })
    .await?;
    sources.retain(|holder| holder.peer_id() != peer_id);
    Some(scan)
}

/// Returns what `sources` have besides `known_records`, and whether the silent ones are too few to
/// have saved a record alone.
async fn compare_holders(
    node: &Node,
    sources: &[Arc<PeerRecord>],
    request: ScanRequest,
    known_records: &[VerifiedRecord],
    has_complete_holder: bool,
) -> (Vec<Scan>, bool) {
    let mut requests = FuturesUnordered::new();
    for holder in sources {
        requests.push(async move {
            (
                holder.peer_id(),
                scan_holder(node, holder, request, known_records).await,
            )
        });
    }
    let is_below_quorum = |holders: &[Arc<PeerRecord>]| {
        BTreeSet::from_iter(holders.iter().map(|holder| &holder.machine_id)).len()
            < QUORUM_MACHINE_COUNT
    };
    let mut silent_holders = sources.to_vec();
    let mut scans = Vec::new();
    loop {
        let duration = if is_below_quorum(&silent_holders) {
            LAST_ANSWERS_TIMEOUT
        } else {
            COMPARISON_TIMEOUT
        };
        let Ok(Some((peer_id, scan))) = timeout(duration, requests.next()).await else {
            break;
        };
        let scan = scan.filter(|scan| !(has_complete_holder && is_scan_truncated(scan, &request)));
        silent_holders.retain(|holder| scan.is_none() || holder.peer_id() != peer_id);
        scans.extend(scan);
    }
    for holder in &silent_holders {
        report_failure(node, holder.peer_id(), &NetError::Timeout);
    }
    (scans, is_below_quorum(&silent_holders))
}

/// Whether `scan` adds no record and ends in the first half of a range that a complete holder covered
/// under the same work limit. Merging it would let one holder shorten every step to one ID.
fn is_scan_truncated(scan: &Scan, request: &ScanRequest) -> bool {
    let [first, last, reached] =
        [request.first_id, request.last_id, scan.last_id].map(IdPrefix::to_u128);
    scan.records.is_empty() && reached < first.midpoint(last)
}

async fn scan_own_store(
    node: &Node,
    request: ScanRequest,
    known_records: &[VerifiedRecord],
) -> Option<Scan> {
    let scan = scan_local_records(node, request).await?;
    let encoded = scan
        .records
        .iter()
        .map(|record| record.bytes().clone())
        .collect();
    let records = verify_new_records(node, request, encoded, known_records).await?;
    Some(Scan::new(scan.last_id, records, scan.is_inconclusive))
}

async fn scan_holder(
    node: &Node,
    holder: &PeerRecord,
    request: ScanRequest,
    known_records: &[VerifiedRecord],
) -> Option<Scan> {
    let response: ScanResponse = send_request(node, holder, Request::Scan(request)).await?;
    let encoded = match response.batch {
        Some(batch) => node
            .executor()
            .run_compute_job(move || decode_batch(&batch))
            .await
            .ok()?,
        None => Vec::new(),
    };
    let records = verify_new_records(node, request, encoded, known_records).await?;
    let is_valid = (request.first_id..=request.last_id).contains(&response.last_id)
        && !records.iter().any(|record| is_future_record(node, record));
    is_valid.then(|| Scan::new(response.last_id, records, response.is_inconclusive))
}

/// Verifies and returns the records that are not among `known_records`, which are in ID order.
/// `None` if any is forged or does not match `request`.
async fn verify_new_records(
    node: &Node,
    request: ScanRequest,
    mut encoded: Vec<Bytes>,
    known_records: &[VerifiedRecord],
) -> Option<Vec<VerifiedRecord>> {
    if !known_records.is_empty() {
        encoded.retain(|bytes| {
            known_records
                .binary_search_by_key(&RecordId::from_record_bytes(bytes), |record| record.id())
                .is_err()
        });
    }
    let results = verify_records(node, encoded).await.into_iter();
    results
        .map(|result| result.ok().filter(|record| request.matches_record(record)))
        .collect()
}
