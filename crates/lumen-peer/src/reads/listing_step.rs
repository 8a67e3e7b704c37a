//! One step of a listing: the records of a range in which all addresses have the same holders.
//!
//! One complete holder reads the records. A save needs only 3 holders, so that one may still lack a
//! saved record. Every other holder therefore compares a digest with its index, and reads only the
//! records by which it differs. A [`Tally`] of their answers decides whether the union is whole.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_completeness::Tally;
use lumen_core::{Address, AddressRange, ChunkState, IdPrefix, PeerId, VerifiedRecord};
use lumen_net::{NetError, Priority};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::announcers::Announcers;
use super::authors::{compute_author_digests, list_differing_authors, list_possible_authors};
use super::coverage::get_last_unknown_address;
use super::hedging::ask_hedged;
use super::id_summary::IdSummary;
use super::listing_window::TARGET_TRANSFER_DURATION;
use super::message::{Mismatch, REQUEST_TIMEOUT, ScanScope};
use super::request_group::{RequestGroup, TRANSFER_HEDGE_DELAY};
use super::scan::{get_inclusive_range, get_last_address, get_last_id};
use super::scan_source::{Source, SourcePage, StepQuery};
use super::{LAST_ANSWERS_TIMEOUT, MAX_LISTING_COUNT, Reads, create_tally};
use crate::holder_selection::{
    get_hedge_delay, get_saturation_margin, rank_holders, report_failure,
};
use crate::membership::{Freshness, Holders, PeerRecord};

/// Under load, a step starts after this long anyway, so that the client's request does not time out.
const MAX_PERMIT_WAIT: Duration = Duration::from_secs(10);
/// The comparison ends after this long without progress, unless a holder has reported records.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(4);
/// The addresses that a scan's limit on index entries covers in an archive of 8 billion records.
const MIN_EMPTY_PAGE_LENGTH: Address = 1 << 16;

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

/// Whether a scan has every saved record.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Proof {
    Proven,
    /// The answers, or this peer's view, rule out a proof.
    Vetoed,
    /// The look-up failed, or a holder that the proof needs did not answer.
    Unanswered,
}

/// Scans from `query.scope.first_id` on, and returns whether the result has every saved record.
///
/// A step that lacks answers while listings congest the link is repeated once, alone.
pub(super) async fn run_step(reads: &Reads, mut query: StepQuery<'_>) -> (Scan, bool) {
    let window = &reads.listing_window;
    let group = RequestGroup::new(reads, Some(window));
    let count_listings = || MAX_LISTING_COUNT - reads.listing_permits.available_permits();
    let acquiring = reads.network.load().acquire_permit(Priority::Listing);
    let _load_permit = timeout(MAX_PERMIT_WAIT, acquiring).await;
    let mut is_exclusive = false;
    loop {
        let mut share = window.reserve_share(count_listings, is_exclusive).await;
        query.target_bytes = share.byte_count;
        let mut large_record_found = pin!(group.large_record_found.notified());
        let result = tokio::select! {
            biased;
            () = &mut large_record_found => None,
            result = scan_holders(&group, query) => Some(result),
        };
        let Some((scan, proof)) = result.filter(|_| large_record_found.now_or_never().is_none())
        else {
            window.reserve_for_large_records();
            continue;
        };
        share.transferred_bytes = group.progress.get_totals().byte_count as usize;
        if proof != Proof::Unanswered || is_exclusive || !share.is_link_congested() {
            return (scan, proof == Proof::Proven);
        }
        is_exclusive = true;
    }
}

/// `None` if the look-up fails. An offline peer waits for its neighborhood only once.
async fn find_step_holders(reads: &Reads, address: Address) -> Option<Arc<Holders>> {
    let neighborhood = reads.membership.get_neighborhood();
    let epoch = (!neighborhood.is_known).then_some(neighborhood.epoch);
    if epoch.is_some() && epoch == *reads.offline_epoch.lock() {
        return None;
    }
    // A cached look-up could lack the holders that acknowledged a recent save.
    let result = reads
        .membership
        .find_holders(address, Freshness::Fresh)
        .await;
    if matches!(result, Err(NetError::Timeout)) && epoch.is_some() {
        *reads.offline_epoch.lock() = epoch;
    }
    result.ok()
}

async fn scan_holders(group: &RequestGroup<'_>, mut query: StepQuery<'_>) -> (Scan, Proof) {
    let reads = group.reads;
    let version = reads.slice.get_version();
    let address = query.scope.first_id.address();
    let holders = find_step_holders(reads, address).await;
    let last_address = holders
        .as_ref()
        .and_then(|holders| get_last_equivalent_address(holders, address));
    query.scope.last_id = query.scope.last_id.min(get_last_id(
        last_address.unwrap_or_else(|| get_last_unknown_address(reads, address)),
    ));
    let mut holders = holders.map_or(Vec::new(), |holders| rank_holders(reads, &holders));
    holders.retain(|holder| holder.slice.get_state_at(address).is_some());

    let own_id = reads.identity.peer_key.peer_id();
    let get_range = |last_id: IdPrefix| get_inclusive_range(address, last_id.address());
    let differing_ids = (reads.unresolved_mismatches).list_peer_ids(get_range(query.scope.last_id));
    add_former_holders(reads, &mut holders, &differing_ids).await;
    let create_step_tally = || {
        let mut tally = create_tally(reads, &holders, address);
        (differing_ids.iter()).for_each(|peer_id| tally.require_answer(*peer_id));
        tally
    };
    let mut tally = create_step_tally();

    let mut scan = Scan {
        last_id: query.scope.last_id,
        records: Vec::new(),
    };
    let first_page = scan_complete_holder(group, &holders, query).await;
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
    let holder_ids = Vec::from_iter(holders.iter().map(|holder| holder.peer_id()));
    let authors = list_possible_authors(reads, &holder_ids);
    let known_digests = match authors.is_empty() {
        true => Vec::new(),
        false => compute_author_digests(&scan.records),
    };
    let ((), authors) = tokio::join!(
        biased;
        comparison.compare_holders(group, &holders, &mut tally, &mut scan),
        list_differing_authors(group, authors, comparison.query, &known_digests),
    );
    let mut announcers = Announcers::default();
    while let Some(peers) = announcers.start_pass(reads, &tally).await {
        (comparison.compare_announcers(group, &peers, &mut announcers, &mut scan)).await;
        tally = create_step_tally();
        tally.answered_announcer_ids = announcers.answered_ids.clone();
        (comparison.compare_holders(group, &holders, &mut tally, &mut scan)).await;
    }
    if !authors.is_empty() && tally.is_proven() {
        comparison.compare_authors(group, &authors, &mut scan).await;
    }
    for (peer_id, _) in tally.iter_silent_holders().filter(|(id, _)| *id != own_id) {
        report_failure(reads, peer_id, &NetError::Timeout);
    }
    for peer_id in (differing_ids.into_iter()).filter(|id| tally.get_answer(*id).is_some()) {
        (reads.unresolved_mismatches).remove_range(peer_id, get_range(scan.last_id));
    }
    let proof = if !reads.slice.is_view_intact_since(version) {
        Proof::Vetoed
    } else if last_address.is_none()
        || group.awaits_live_holder(&tally)
        || !tally.has_enough_answers()
        || !tally.list_unanswered_announcers().is_empty()
    {
        Proof::Unanswered
    } else if tally.is_proven() {
        Proof::Proven
    } else {
        Proof::Vetoed
    };
    if proof != Proof::Proven {
        tracing::debug!(
            ?proof,
            ?last_address,
            ?tally,
            "the listing step is not proven"
        );
        let length = u64::from(query.scope.last_id.address().saturating_sub(address)) + 1;
        reads.report_failed_proof(AddressRange::new(address, length), tally);
    } else {
        reads.failed_proofs.record_success(get_range(scan.last_id));
    }
    (scan, proof)
}

/// Adds the online peers among `peer_ids` that `holders` lacks.
async fn add_former_holders(
    reads: &Reads,
    holders: &mut Vec<Arc<PeerRecord>>,
    peer_ids: &[PeerId],
) {
    let missing_ids = (peer_ids.iter()).filter(|id| holders.iter().all(|it| it.peer_id() != **id));
    let peers = join_all(missing_ids.map(|id| reads.membership.find_peer(*id))).await;
    holders.extend(peers.into_iter().flatten());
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
    group: &RequestGroup<'_>,
    holders: &[Arc<PeerRecord>],
    query: StepQuery<'_>,
) -> Option<(PeerId, SourcePage)> {
    let (reads, address) = (group.reads, query.scope.first_id.address());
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
        let scanning = Source::OwnStore.scan_records(group, query, summary.clone());
        if let Ok(Some(page)) = timeout(COMPARISON_TIMEOUT, scanning).await {
            return Some((reads.identity.peer_key.peer_id(), page));
        }
    }
    holders.sort_by_cached_key(|holder| reads.slow_holders.contains(holder.peer_id()));
    let get_delay =
        |holder: &PeerRecord| get_hedge_delay(reads, holder.peer_id()) + TRANSFER_HEDGE_DELAY;
    let (peer_id, page) = ask_hedged(group, &holders, get_delay, |holder| {
        Source::Holder(holder).scan_records(group, query, summary.clone())
    })
    .await?;
    if group.progress.get_totals().duration > TARGET_TRANSFER_DURATION {
        reads.slow_holders.insert(holders[0].peer_id());
    }
    Some((peer_id, page))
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
    /// Adds the answers of `peers` and the own store to `announcers`, and their records to `scan`.
    async fn compare_announcers(
        &self,
        group: &RequestGroup<'_>,
        peers: &[Arc<PeerRecord>],
        announcers: &mut Announcers,
        scan: &mut Scan,
    ) {
        let mut tally = create_tally(group.reads, peers, self.query.scope.first_id.address());
        let peer_ids = Vec::from_iter(tally.iter_silent_holders().map(|(peer_id, _)| peer_id));
        peer_ids.iter().for_each(|id| tally.require_answer(*id));
        self.compare_holders(group, peers, &mut tally, scan).await;
        for peer_id in peer_ids {
            if let Some(answer) = tally.get_answer(peer_id) {
                announcers.record_answer(peer_id, answer);
            }
        }
    }

    /// Adds the records of `authors` to `scan`. One that has reported a save and does not deliver it
    /// keeps its open report in `group`.
    async fn compare_authors(
        &self,
        group: &RequestGroup<'_>,
        authors: &[Arc<PeerRecord>],
        scan: &mut Scan,
    ) {
        let mut tally = Tally::default();
        (authors.iter()).for_each(|author| tally.add_holder(author.peer_id(), &author.machine_id));
        self.compare_holders(group, authors, &mut tally, scan).await;
        for peer_id in authors.iter().map(|author| author.peer_id()) {
            if (tally.get_answer(peer_id)).is_some_and(|answer| !answer.covers_own_store()) {
                group.add_report(peer_id);
            }
        }
    }

    /// Adds the answers of the stores that are silent in `tally` to it, and their records to `scan`.
    async fn compare_holders(
        &self,
        group: &RequestGroup<'_>,
        holders: &[Arc<PeerRecord>],
        tally: &mut Tally,
        scan: &mut Scan,
    ) {
        let (reads, query) = (group.reads, self.query);
        let digest = match &self.candidates {
            Some(candidates) => candidates.to_digest(),
            None => (query.summarize_known_ids(reads, IdSummary::create_digest)).await,
        };
        let (mut probes, mut transfers) = (FuturesUnordered::new(), FuturesUnordered::new());
        for (peer_id, _) in tally.iter_silent_holders() {
            let holder = holders.iter().find(|holder| holder.peer_id() == peer_id);
            let source = holder.map_or(Source::OwnStore, |holder| Source::Holder(holder));
            let probe = source.request_page(group, query, digest.clone());
            probes.push(probe.map(move |result| (peer_id, source, result)));
        }
        // Holders often differ by the same records, so they are not all asked at once.
        let (mut mismatches, mut max_transfer_count) = (Vec::new(), 1);
        let mut differing_ids = Vec::new();
        loop {
            while transfers.len() < max_transfer_count
                && let Some((peer_id, source, mismatch)) = mismatches.pop()
            {
                let transfer = self.fetch_difference(group, source, mismatch, scan);
                transfers.push(transfer.map(move |page| (peer_id, source, page.map(Ok))));
            }
            let duration = if !mismatches.is_empty() {
                TRANSFER_HEDGE_DELAY
            } else if group.awaits_live_holder(tally) {
                REQUEST_TIMEOUT
            } else if tally.is_proven_except_for_announcers()
                && transfers.is_empty()
                && !tally.may_omit_last_replicas()
            {
                LAST_ANSWERS_TIMEOUT
            } else {
                COMPARISON_TIMEOUT
            };
            let (transfer_count, margin) = (transfers.len(), get_saturation_margin(reads));
            let mut responses = futures::stream::select(&mut probes, &mut transfers);
            let next = group.run_until_stall(duration + margin, responses.next());
            let (peer_id, source, result) = match next.await {
                Ok(Some(response)) => response,
                Err(_) if !mismatches.is_empty() => {
                    max_transfer_count = transfer_count + 1;
                    continue;
                }
                Err(_) if duration < REQUEST_TIMEOUT && group.awaits_live_holder(tally) => continue,
                Ok(None) | Err(_) => break,
            };
            let is_probe = transfers.len() == transfer_count;
            if !is_probe {
                let is_fast = group.progress.get_totals().duration < TARGET_TRANSFER_DURATION;
                max_transfer_count = if is_fast { max_transfer_count + 2 } else { 1 };
            }
            match result {
                // A probe reads only the index, so this response is invalid, and its holder silent.
                Some(Ok(page)) if is_probe && self.is_page_truncated(source, &page, scan) => {}
                // With a filter, an honest holder can use up its time on records that do not match.
                Some(Ok(page))
                    if query.filter.is_none() && self.is_page_truncated(source, &page, scan) =>
                {
                    group.add_report(peer_id)
                }
                Some(Ok(page)) => {
                    if self.has_complete_holder
                        && page.last_id < scan.last_id
                        && (!page.records.is_empty() || query.filter.is_some())
                    {
                        reads.leading_holders.insert(peer_id);
                    }
                    tally.set_answer(peer_id, page.answer);
                    scan.add_records(page.last_id, page.records);
                }
                Some(Err(mismatch)) => {
                    // A smaller set is usually that of a holder which is catching up.
                    let known_ids = query.scope.select_ids(query.known_ids);
                    let known_count = known_ids.partition_point(|id| *id <= mismatch.last_id);
                    if matches!(source, Source::Holder(_))
                        && mismatch.candidate_count >= known_count
                    {
                        differing_ids.push(peer_id);
                    }
                    mismatches.push((peer_id, source, mismatch));
                    mismatches.sort_by_key(|(_, source, mismatch)| {
                        (matches!(source, Source::OwnStore), mismatch.candidate_count)
                    });
                }
                None => {}
            }
        }
        let range = get_inclusive_range(
            query.scope.first_id.address(),
            query.scope.last_id.address(),
        );
        for peer_id in (differing_ids.into_iter()).filter(|id| tally.get_answer(*id).is_none()) {
            reads.unresolved_mismatches.insert_range(peer_id, range);
            reads.leading_holders.insert(peer_id);
        }
    }

    /// Fetches the records of `source` that `scan` lacks at the time of the call.
    fn fetch_difference<'a>(
        &'a self,
        group: &'a RequestGroup<'a>,
        source: Source<'a>,
        mismatch: Mismatch,
        scan: &Scan,
    ) -> impl Future<Output = Option<SourcePage>> + use<'a> {
        let (mut query, candidates) = (self.query, self.candidates.clone());
        let (last_id, mut known_ids) = (scan.last_id, query.known_ids.to_vec());
        known_ids.extend(scan.records.iter().map(|record| record.id().prefix()));
        async move {
            if let Some(candidates) = candidates {
                return source.scan_records(group, query, candidates).await;
            }
            known_ids.sort_by_key(|id| id.to_u128());
            known_ids.dedup();
            if (last_id, known_ids.len()) == (query.scope.last_id, query.known_ids.len()) {
                return source.resolve_mismatch(group, query, mismatch).await;
            }
            query.scope.last_id = last_id;
            let query = StepQuery {
                known_ids: &known_ids,
                ..query
            };
            let digest = (query.summarize_known_ids(group.reads, IdSummary::create_digest)).await;
            source.scan_records(group, query, digest).await
        }
    }

    /// Whether `page` adds no record, and ends in the first half of a range that a complete holder
    /// covered, before the IDs of a full summary. Merging it would let one holder shorten every step
    /// to one ID.
    fn is_page_truncated(&self, source: Source<'_>, page: &SourcePage, scan: &Scan) -> bool {
        let scope = self.query.scope;
        let covered_scope = ScanScope {
            last_id: page.last_id,
            ..scope
        };
        let [first, last, reached] =
            [scope.first_id, scan.last_id, page.last_id].map(IdPrefix::to_u128);
        let added_ids = (scan.records.iter().map(|record| record.id().prefix()))
            .filter(|id| *id <= page.last_id && self.query.known_ids.binary_search(id).is_err());
        self.has_complete_holder
            && matches!(source, Source::Holder(_))
            && page.records.is_empty()
            && reached < first.midpoint(last)
            && page.last_id.address() - scope.first_id.address() < MIN_EMPTY_PAGE_LENGTH
            && covered_scope.select_ids(self.query.known_ids).len() + added_ids.count()
                < self.query.get_max_listed_id_count()
    }
}
