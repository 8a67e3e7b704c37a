//! One step of a listing: the records of a range in which all addresses have the same holders.
//!
//! One complete holder returns the records. A save needs only 3 holders, so that one may still lack a
//! saved record. Every other holder therefore compares a digest, and returns its records if they
//! differ. A [`Tally`] of their answers decides whether the union is whole.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_completeness::{Answer, Tally};
use lumen_core::{Address, ChunkState, IdPrefix, PeerId, RecordId, VerifiedRecord};
use lumen_net::{NetError, decode_batch};
use tokio::time::timeout;

use super::Reads;
use super::coverage::get_last_unknown_address;
use super::hedging::ask_hedged;
use super::message::{Request, ScanRequest, ScanResponse, send_request};
use super::scan::{compute_id_digest, get_last_address, get_last_id, scan_local_records};
use super::{LAST_ANSWERS_TIMEOUT, is_future_record};
use crate::holder_selection::{rank_holders, report_failure};
use crate::ingest::verify_records;
use crate::membership::{Freshness, Holders, PeerRecord};

/// The time for a scan and its transfer before another holder is asked as well.
const SCAN_TRANSFER_TIME: Duration = Duration::from_millis(1500);
/// The comparison ends after this long without an answer.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(4);

/// The verified records from a request's `first_id` to `last_id`, distinct and in ID order.
pub(super) struct Scan {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
}

impl Scan {
    fn new(last_id: IdPrefix, mut records: Vec<VerifiedRecord>) -> Self {
        records.retain(|record| record.id().prefix() <= last_id);
        records.sort_by_key(|record| record.id());
        records.dedup_by_key(|record| record.id());
        Self { last_id, records }
    }

    /// The union, as far as both scans reach.
    fn merge(mut self, mut other: Self) -> Self {
        self.records.append(&mut other.records);
        Self::new(self.last_id.min(other.last_id), self.records)
    }
}

/// Scans from `request.first_id` on, and returns whether the result has every saved record.
pub(super) async fn run_step(reads: &Reads, mut request: ScanRequest) -> (Scan, bool) {
    let version = reads.slice.get_version();
    let address = request.first_id.address();
    // A cached look-up could lack the holders that acknowledged a recent save.
    let holders = reads
        .membership
        .find_holders(address, Freshness::Fresh)
        .await
        .ok();
    let last_address = holders
        .as_ref()
        .and_then(|holders| get_last_equivalent_address(holders, address));
    request.last_id = request.last_id.min(get_last_id(
        last_address.unwrap_or_else(|| get_last_unknown_address(reads, address)),
    ));
    let mut sources = holders.map_or(Vec::new(), |holders| rank_holders(reads, &holders));
    sources.retain(|holder| holder.slice.get_state_at(address).is_some());

    let own_id = reads.identity.peer_key.peer_id();
    let own_state = reads.slice.get_slice().get_state_at(address);
    let mut tally = Tally::default();
    for holder in &sources {
        tally.add_holder(holder.peer_id(), &holder.machine_id);
    }
    tally.add_holder(own_id, &reads.config.machine_id);

    let first_scan = scan_complete_holder(reads, own_state, &sources, request).await;
    let has_complete_holder = first_scan.is_some();
    let mut scan = Scan::new(request.last_id, Vec::new());
    if let Some((peer_id, (records, answer))) = first_scan {
        tally.set_answer(peer_id, answer);
        scan = records;
    }
    let comparison = ScanRequest {
        last_id: scan.last_id,
        known_digest: Some(compute_id_digest(
            scan.records.iter().map(|record| record.id().prefix()),
        )),
        ..request
    };
    let mut requests = FuturesUnordered::new();
    for (peer_id, _) in tally.iter_silent_holders() {
        let scanning = match sources.iter().find(|holder| holder.peer_id() == peer_id) {
            Some(holder) => scan_holder(reads, holder, comparison, &scan.records).left_future(),
            None => scan_own_store(reads, comparison, &scan.records).right_future(),
        };
        requests.push(scanning.map(move |result| (peer_id, result)));
    }
    let mut scans = Vec::new();
    loop {
        let duration = if tally.is_proven() {
            LAST_ANSWERS_TIMEOUT
        } else {
            COMPARISON_TIMEOUT
        };
        let Ok(Some((peer_id, result))) = timeout(duration, requests.next()).await else {
            break;
        };
        if let Some((other, answer)) = result
            && !(has_complete_holder && is_scan_truncated(&other, &comparison))
        {
            tally.set_answer(peer_id, answer);
            scans.push(other);
        }
    }
    drop(requests);
    for (peer_id, _) in tally.iter_silent_holders().filter(|(id, _)| *id != own_id) {
        report_failure(reads, peer_id, &NetError::Timeout);
    }
    // After a failed look-up, no other holder was asked.
    let is_proven =
        last_address.is_some() && reads.slice.is_view_intact_since(version) && tally.is_proven();
    (scans.into_iter().fold(scan, Scan::merge), is_proven)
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

/// Prefers the own store.
async fn scan_complete_holder(
    reads: &Reads,
    own_state: Option<ChunkState>,
    sources: &[Arc<PeerRecord>],
    request: ScanRequest,
) -> Option<(PeerId, (Scan, Answer))> {
    if own_state == Some(ChunkState::Complete)
        && let Ok(Some(scan)) =
            timeout(COMPARISON_TIMEOUT, scan_own_store(reads, request, &[])).await
    {
        return Some((reads.identity.peer_key.peer_id(), scan));
    }
    let mut complete_holders = sources.to_vec();
    complete_holders.retain(|holder| {
        holder.slice.get_state_at(request.first_id.address()) == Some(ChunkState::Complete)
    });
    ask_hedged(reads, &complete_holders, SCAN_TRANSFER_TIME, |holder| {
        scan_holder(reads, holder, request, &[])
    })
    .await
}

/// Whether `scan` adds no record and ends in the first half of a range that a complete holder covered
/// under the same work limit. Merging it would let one holder shorten every step to one ID.
fn is_scan_truncated(scan: &Scan, request: &ScanRequest) -> bool {
    let [first, last, reached] =
        [request.first_id, request.last_id, scan.last_id].map(IdPrefix::to_u128);
    scan.records.is_empty() && reached < first.midpoint(last)
}

async fn scan_own_store(
    reads: &Reads,
    request: ScanRequest,
    known_records: &[VerifiedRecord],
) -> Option<(Scan, Answer)> {
    let scan = scan_local_records(reads, request).await?;
    let encoded = scan
        .records
        .iter()
        .map(|record| record.bytes().clone())
        .collect();
    let records = verify_new_records(reads, request, encoded, known_records).await?;
    Some((Scan::new(scan.last_id, records), scan.answer))
}

async fn scan_holder(
    reads: &Reads,
    holder: &PeerRecord,
    request: ScanRequest,
    known_records: &[VerifiedRecord],
) -> Option<(Scan, Answer)> {
    let response: ScanResponse = send_request(reads, holder, Request::Scan(request)).await?;
    let encoded = match response.batch {
        Some(batch) => reads
            .executor()
            .run_compute_job(move || decode_batch(&batch))
            .await
            .ok()?,
        None => Vec::new(),
    };
    let records = verify_new_records(reads, request, encoded, known_records).await?;
    let is_valid = (request.first_id..=request.last_id).contains(&response.last_id)
        && !records.iter().any(|record| is_future_record(reads, record));
    is_valid.then(|| (Scan::new(response.last_id, records), response.answer))
}

/// Verifies and returns the records that are not among `known_records`, which are in ID order.
/// `None` if any is forged or does not match `request`.
async fn verify_new_records(
    reads: &Reads,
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
    let results = verify_records(reads, encoded).await.into_iter();
    results
        .map(|result| result.ok().filter(|record| request.matches_record(record)))
        .collect()
}
