//! Lists the network's records in ID order, one scan of a holder's store at a time.
//!
//! Each step takes the union of up to 4 complete holders and the own store, so a record that push has
//! not yet delivered everywhere is normally listed. Sources that agree return only a digest match.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use lumen_core::{Address, AddressRange, ChunkState, IdPrefix, VerifiedRecord};
use lumen_net::{MAX_BATCH_BYTES, decode_batch};
use tokio::time::{Instant, timeout};

use super::coverage::get_last_unknown_address;
use super::hedging::ask_hedged;
use super::message::{Request, ScanRequest, ScanResponse, send_request};
use super::scan::{
    compute_id_digest, get_inclusive_range, get_last_address, get_last_complete_id, get_last_id,
    scan_local_records,
};
use super::{ListQuery, ReadError, RecordPage};
use crate::holder_selection::rank_holders;
use crate::ingest::{verify_records, wait_for_first_neighborhood};
use crate::membership::{Freshness, Holders, PeerRecord};
use crate::node::Node;

/// A page takes no further step once it has this many bytes or has taken this long.
const TARGET_PAGE_BYTES: usize = MAX_BATCH_BYTES;
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(2);
const MAX_PAGE_STEP_COUNT: usize = 256;
/// The time for a scan and its transfer before another holder is asked as well.
const SCAN_TRANSFER_TIME: Duration = Duration::from_millis(1500);
/// Bounds the wait for a source that only adds to a step's result.
const OPTIONAL_SCAN_TIMEOUT: Duration = Duration::from_secs(4);
/// The most holders with which a scan is compared.
const MAX_COMPARED_HOLDER_COUNT: usize = 3;

/// The verified records from a request's `first_id` to `last_id`, distinct and in ID order.
struct Scan {
    last_id: IdPrefix,
    records: Vec<VerifiedRecord>,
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

/// Returns one page of the network's records.
pub(crate) async fn list_records(
    node: &Arc<Node>,
    query: ListQuery,
) -> Result<RecordPage, ReadError> {
    let _permit = node
        .reads
        .listing_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    wait_for_first_neighborhood(node).await;
    let started_at = Instant::now();
    let last_id = get_last_id(query.last_address);
    let mut page = RecordPage {
        records: Vec::new(),
        uncovered_ranges: Vec::new(),
        next_cursor: (query.cursor <= last_id).then_some(query.cursor),
    };
    let mut page_bytes = 0;
    for _ in 0..MAX_PAGE_STEP_COUNT {
        let max_record_count = query.max_record_count.max(1) - page.records.len();
        let is_full = max_record_count == 0
            || page_bytes >= TARGET_PAGE_BYTES
            || started_at.elapsed() > TARGET_PAGE_DURATION;
        let Some(first_id) = page.next_cursor.filter(|_| !is_full) else {
            break;
        };
        let request = ScanRequest {
            first_id,
            last_id,
            since: query.since,
            until: query.until,
            author: query.author,
            max_record_count,
            requires_complete: true,
            known_digest: None,
        };
        let (mut scan, is_covered) = run_step(node, request).await;
        if scan.records.len() > max_record_count {
            scan = Scan::new(
                scan.records[max_record_count - 1].id().prefix(),
                scan.records,
            );
            scan.records.truncate(max_record_count);
        }
        if !is_covered {
            append_range(
                &mut page.uncovered_ranges,
                first_id.address(),
                scan.last_id.address(),
            );
        }
        page_bytes += scan
            .records
            .iter()
            .map(|record| record.bytes().len())
            .sum::<usize>();
        page.records.append(&mut scan.records);
        page.next_cursor = (scan.last_id < last_id)
            .then(|| IdPrefix((u128::from_be_bytes(scan.last_id.0) + 1).to_be_bytes()));
    }
    Ok(page)
}

fn append_range(ranges: &mut Vec<AddressRange>, first: Address, last: Address) {
    let adjacent = ranges.pop_if(|previous| previous.end() == first || previous.contains(first));
    ranges.push(get_inclusive_range(
        adjacent.map_or(first, AddressRange::start),
        last,
    ));
}

/// Scans from `request.first_id` on, and returns whether a complete holder answered.
async fn run_step(node: &Node, request: ScanRequest) -> (Scan, bool) {
    let mut holders = None;
    for freshness in [Freshness::Cached, Freshness::Fresh] {
        holders = node
            .membership
            .find_holders(request.first_id.address(), freshness)
            .await
            .ok();
        let Some(holders) = &holders else {
            break;
        };
        if let Some(scan) = scan_complete_holders(node, holders, request).await {
            return (scan, true);
        }
    }
    (
        scan_uncovered_range(node, holders.as_deref(), request).await,
        false,
    )
}

async fn scan_complete_holders(
    node: &Node,
    holders: &Holders,
    request: ScanRequest,
) -> Option<Scan> {
    let mut sources = rank_holders(node, holders);
    sources.retain(|holder| {
        holder.slice.get_state_at(request.first_id.address()) == Some(ChunkState::Complete)
    });
    let scan = match scan_own_store(node, request).await {
        Some(scan) => scan,
        None => {
            let (peer_id, scan) = ask_hedged(node, &sources, SCAN_TRANSFER_TIME, |holder| {
                scan_holder(node, holder, request)
            })
            .await?;
            sources.retain(|holder| holder.peer_id() != peer_id);
            scan
        }
    };
    Some(add_other_sources(node, &sources, request, scan).await)
}

/// Collects what is available up to the next address at which a complete holder may answer.
async fn scan_uncovered_range(
    node: &Node,
    holders: Option<&Holders>,
    request: ScanRequest,
) -> Scan {
    let address = request.first_id.address();
    let mut last_address = holders
        .and_then(|holders| get_last_address(holders.range, address))
        .unwrap_or_else(|| get_last_unknown_address(node, address));
    for chunk in holders
        .iter()
        .flat_map(|holders| &holders.peers)
        .flat_map(|holder| holder.slice.chunks())
    {
        if chunk.range.start() > address {
            last_address = last_address.min(chunk.range.start() - 1);
        }
    }
    let mut sources = holders.map_or(Vec::new(), |holders| rank_holders(node, holders));
    sources.retain(|holder| {
        holder
            .slice
            .get_state_at(address)
            .is_some_and(|state| state < ChunkState::Complete)
    });
    let scan = Scan::new(request.last_id.min(get_last_id(last_address)), Vec::new());
    add_other_sources(
        node,
        &sources,
        ScanRequest {
            requires_complete: false,
            ..request
        },
        scan,
    )
    .await
}

/// Merges `scan` with the own store and with several of `sources`.
async fn add_other_sources<'a>(
    node: &Node,
    sources: &'a [Arc<PeerRecord>],
    request: ScanRequest,
    scan: Scan,
) -> Scan {
    let create_request = |last_id: IdPrefix| {
        let ids = scan.records.iter().map(|record| record.id().prefix());
        let known_digest = Some(compute_id_digest(ids.take_while(|id| *id <= last_id)));
        ScanRequest {
            last_id,
            known_digest,
            ..request
        }
    };
    let compare_scan = |holder: &'a PeerRecord| {
        let last_id = get_last_complete_id(&holder.slice, request.first_id.address());
        scan_holder(
            node,
            holder,
            create_request(last_id.unwrap_or(scan.last_id).min(scan.last_id)),
        )
    };
    // One holder of each group answers. Groups have at least 2, so a stalled one is hedged.
    let group_length = (sources.len() / MAX_COMPARED_HOLDER_COUNT).max(2);
    let groups = sources
        .chunks(group_length)
        .take((sources.len() / group_length).clamp(1, MAX_COMPARED_HOLDER_COUNT));
    let remote = join_all(groups.map(|group| {
        timeout(
            OPTIONAL_SCAN_TIMEOUT,
            ask_hedged(node, group, Duration::ZERO, compare_scan),
        )
    }));
    let local = scan_own_store(
        node,
        ScanRequest {
            requires_complete: false,
            ..create_request(scan.last_id)
        },
    );
    let (remote, local) = join(remote, local).await;
    let remote = remote
        .into_iter()
        .filter_map(|answer| Some(answer.ok()??.1));
    remote.chain(local).fold(scan, Scan::merge)
}

async fn scan_own_store(node: &Node, request: ScanRequest) -> Option<Scan> {
    let (last_id, records) = scan_local_records(node, request).await?;
    let encoded = records
        .iter()
        .map(|record| record.bytes().clone())
        .collect();
    verify_scan(node, request, last_id, encoded).await
}

async fn scan_holder(node: &Node, holder: &PeerRecord, mut request: ScanRequest) -> Option<Scan> {
    if request.requires_complete {
        request.last_id = request.last_id.min(get_last_complete_id(
            &holder.slice,
            request.first_id.address(),
        )?);
    }
    let ScanResponse { last_id, batch } =
        send_request(node, holder, Request::Scan(request)).await?;
    let encoded = match batch {
        Some(batch) => node
            .executor()
            .run_compute_job(move || decode_batch(&batch))
            .await
            .ok()?,
        None => Vec::new(),
    };
    verify_scan(node, request, last_id, encoded).await
}

/// `None` if any part of the response is forged or does not answer `request`.
async fn verify_scan(
    node: &Node,
    request: ScanRequest,
    last_id: IdPrefix,
    encoded: Vec<bytes::Bytes>,
) -> Option<Scan> {
    let results = verify_records(node, encoded).await.into_iter();
    let records = results
        .map(|result| result.ok().filter(|record| request.matches_record(record)))
        .collect::<Option<_>>()?;
    (request.first_id..=request.last_id)
        .contains(&last_id)
        .then(|| Scan::new(last_id, records))
}
