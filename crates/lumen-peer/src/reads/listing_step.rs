//! One step of a listing: the records of a range in which all addresses have the same holders.
//!
//! One complete holder reads the records. A save needs only 3 holders, so that one may still lack a
//! saved record. Every other holder therefore compares a digest with its index, and reads only the
//! records by which it differs. A [`Tally`] of their answers decides whether the union is whole.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_completeness::Tally;
use lumen_core::{Address, ChunkState, IdPrefix, PeerId, VerifiedRecord};
use lumen_net::NetError;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::coverage::get_last_unknown_address;
use super::hedging::ask_hedged;
use super::id_summary::{IdSummary, MAX_LISTED_ID_COUNT};
use super::message::{Mismatch, ScanScope};
use super::scan::{get_last_address, get_last_id};
use super::scan_source::{Source, SourcePage, StepQuery};
use super::{LAST_ANSWERS_TIMEOUT, Reads, create_tally};
use crate::holder_selection::{get_hedge_delay, rank_holders, report_failure};
use crate::membership::{Freshness, Holders, PeerRecord};

/// The time for a scan and its transfer before another holder is asked as well.
const SCAN_TRANSFER_TIME: Duration = Duration::from_millis(1500);
/// The comparison ends after this long without an answer.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(4);

/// The verified, unknown records from a query's `first_id` to `last_id`, distinct and in ID order.
pub(super) struct Scan {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
}

impl Scan {
    /// Becomes the union, as far as both reach.
    fn add_records(&mut self, last_id: IdPrefix, mut records: Vec<VerifiedRecord>) {
        self.last_id = self.last_id.min(last_id);
        self.records.append(&mut records);
        (self.records).retain(|record| record.id().prefix() <= self.last_id);
        self.records.sort_by_key(|record| record.id());
        self.records.dedup_by_key(|record| record.id());
    }
}

/// Scans from `query.scope.first_id` on, and returns whether the result has every saved record.
pub(super) async fn run_step(reads: &Reads, mut query: StepQuery<'_>) -> (Scan, bool) {
    let version = reads.slice.get_version();
    let address = query.scope.first_id.address();
    // A cached look-up could lack the holders that acknowledged a recent save.
    let holders = reads
        .membership
        .find_holders(address, Freshness::Fresh)
        .await
        .ok();
    let last_address = holders
        .as_ref()
        .and_then(|holders| get_last_equivalent_address(holders, address));
    query.scope.last_id = query.scope.last_id.min(get_last_id(
        last_address.unwrap_or_else(|| get_last_unknown_address(reads, address)),
    ));
    let mut holders = holders.map_or(Vec::new(), |holders| rank_holders(reads, &holders));
    holders.retain(|holder| holder.slice.get_state_at(address).is_some());

    let own_id = reads.identity.peer_key.peer_id();
    let mut tally = create_tally(reads, &holders, address);

    let mut scan = Scan {
        last_id: query.scope.last_id,
        records: Vec::new(),
    };
    let first_page = scan_complete_holder(reads, &holders, query).await;
    let has_complete_holder = first_page.is_some();
    let mut candidates = None;
    if let Some((peer_id, page)) = first_page {
        tally.set_answer(peer_id, page.answer);
        scan.add_records(page.last_id, page.records);
        candidates = page.candidates;
    }
    query.scope.last_id = scan.last_id;
    let mut known_ids = query.scope.select_ids(query.known_ids).to_vec();
    known_ids.extend(scan.records.iter().map(|record| record.id().prefix()));
    known_ids.sort_by_key(|id| id.to_u128());
    let comparison = Comparison {
        query: StepQuery {
            known_ids: &known_ids,
            ..query
        },
        candidates,
        has_complete_holder,
    };
    (comparison.compare_holders(reads, &holders, &mut tally, &mut scan)).await;
    for (peer_id, _) in tally.iter_silent_holders().filter(|(id, _)| *id != own_id) {
        report_failure(reads, peer_id, &NetError::Timeout);
    }
    // After a failed look-up, no other holder was asked.
    let is_proven =
        last_address.is_some() && reads.slice.is_view_intact_since(version) && tally.is_proven();
    (scan, is_proven)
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
    holders: &[Arc<PeerRecord>],
    query: StepQuery<'_>,
) -> Option<(PeerId, SourcePage)> {
    let address = query.scope.first_id.address();
    let mut holders = holders.to_vec();
    holders.retain(|holder| holder.slice.get_state_at(address) == Some(ChunkState::Complete));
    let is_sparse =
        query.scope.author.is_some() || !query.scope.select_ids(query.known_ids).is_empty();
    let summary = if is_sparse {
        // A probe needs no connection, and often shows that the range has nothing to transfer.
        (query.summarize_known_ids(reads, IdSummary::create_digest)).await
    } else {
        // Concurrent steps then use different disks and uplinks, instead of one connected holder.
        reads.environment.with_rng(|rng| holders.shuffle(rng));
        holders.sort_by_cached_key(|holder| !reads.network.is_recent_peer(&holder.peer_id()));
        IdSummary::List(Vec::new())
    };
    if reads.slice.get_slice().get_state_at(address) == Some(ChunkState::Complete) {
        let scanning = Source::OwnStore.scan_records(reads, query, summary.clone());
        if let Ok(Some(page)) = timeout(COMPARISON_TIMEOUT, scanning).await {
            return Some((reads.identity.peer_key.peer_id(), page));
        }
    }
    let get_delay =
        |holder: &PeerRecord| get_hedge_delay(reads, holder.peer_id()) + SCAN_TRANSFER_TIME;
    ask_hedged(reads, &holders, get_delay, |holder| {
        Source::Holder(holder).scan_records(reads, query, summary.clone())
    })
    .await
}

/// What the first holder of a step has left to the others.
struct Comparison<'a> {
    /// Its known IDs include the first holder's records.
    query: StepQuery<'a>,
    /// With a filter, the records that the first holder has evaluated.
    candidates: Option<IdSummary>,
    has_complete_holder: bool,
}

impl Comparison<'_> {
    /// Adds the answers of the stores that are silent in `tally` to it, and their records to `scan`.
    async fn compare_holders(
        &self,
        reads: &Reads,
        holders: &[Arc<PeerRecord>],
        tally: &mut Tally,
        scan: &mut Scan,
    ) {
        let query = self.query;
        let digest = match &self.candidates {
            Some(candidates) => candidates.to_digest(),
            None => (query.summarize_known_ids(reads, IdSummary::create_digest)).await,
        };
        let (mut probes, mut transfers) = (FuturesUnordered::new(), FuturesUnordered::new());
        for (peer_id, _) in tally.iter_silent_holders() {
            let holder = holders.iter().find(|holder| holder.peer_id() == peer_id);
            let source = holder.map_or(Source::OwnStore, |holder| Source::Holder(holder));
            let probe = source.request_page(reads, query, digest.clone());
            probes.push(probe.map(move |result| (peer_id, source, result)));
        }
        loop {
            // A holder that is known to differ is awaited also after the proof.
            let duration = match tally.is_proven() && transfers.is_empty() {
                true => LAST_ANSWERS_TIMEOUT,
                false => COMPARISON_TIMEOUT,
            };
            let responses = futures::stream::select(&mut probes, &mut transfers).into_future();
            let Ok((Some((peer_id, source, result)), _)) = timeout(duration, responses).await
            else {
                return;
            };
            match result {
                Some(Ok(page)) if !self.is_page_truncated(source, &page) => {
                    tally.set_answer(peer_id, page.answer);
                    scan.add_records(page.last_id, page.records);
                }
                Some(Err(mismatch)) => {
                    let transfer = self.fetch_difference(reads, source, mismatch);
                    transfers.push(transfer.map(move |page| (peer_id, source, page.map(Ok))));
                }
                _ => {}
            }
        }
    }

    async fn fetch_difference(
        &self,
        reads: &Reads,
        source: Source<'_>,
        mismatch: Mismatch,
    ) -> Option<SourcePage> {
        match self.candidates.clone() {
            Some(candidates) => source.scan_records(reads, self.query, candidates).await,
            None => source.resolve_mismatch(reads, self.query, mismatch).await,
        }
    }

    /// Whether `page` adds no record, and ends in the first half of a range that a complete holder
    /// covered, before the IDs of a full summary. Merging it would let one holder shorten every step
    /// to one ID.
    fn is_page_truncated(&self, source: Source<'_>, page: &SourcePage) -> bool {
        let scope = self.query.scope;
        let covered_scope = ScanScope {
            last_id: page.last_id,
            ..scope
        };
        let [first, last, reached] =
            [scope.first_id, scope.last_id, page.last_id].map(IdPrefix::to_u128);
        self.has_complete_holder
            && matches!(source, Source::Holder(_))
            && page.records.is_empty()
            && reached < first.midpoint(last)
            && covered_scope.select_ids(self.query.known_ids).len() < MAX_LISTED_ID_COUNT
    }
}
