//! One step of a listing: the records of a range in which all addresses have the same holders.
//!
//! One complete holder reads the records. It may still lack a saved one, so the voters then
//! [compare](super::comparison) their indexes with the result. The union is whole where they are a quorum.
//!
//! A retraction has its target's address, so a step has only whole addresses.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use lumen_core::{Address, AddressRange, ChunkState, IdPrefix, PeerId, VerifiedRecord};
use lumen_net::{MAX_BATCH_BYTES, Priority};
use lumen_query::MissingCounts;
use lumen_quorum::{Ballot, KnownHistories, Rule};
use lumen_store::{RetractionSet, TargetSubjects};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::comparison::{COMPARISON_TIMEOUT, Scan, StepComparison};
use super::hedging::ask_hedged;
use super::id_summary::IdSummary;
use super::listing_plan::{StepRange, is_offline};
use super::message::ScanScope;
use super::replicas::find_possible_replicas;
use super::request_group::{RequestGroup, TRANSFER_HEDGE_DELAY};
use super::scan::{get_first_id, get_last_id, plan_local_scan};
use super::scan_source::{ScanSource, SourcePage, StepQuery};
use super::unsaved_targets::add_unsaved_targets;
use super::{ListQuery, Reads};
use crate::holder_selection::{get_hedge_delay, rank_holders};
use crate::membership::{Holders, PeerRecord};
use crate::ring_walk::get_inclusive_range;

/// Under load, a step starts after this long anyway, so that the client's request does not time out.
const MAX_PERMIT_WAIT: Duration = Duration::from_secs(10);
/// An address is uncovered if it needs more scans or bytes: about 25,000 retractions on the slowest link.
const MAX_ADDRESS_SCAN_COUNT: usize = 256;
const MAX_ADDRESS_BYTES: usize = 16 << 20;

/// The records from the first ID of a step's range to `last_id`, in ID order.
pub(super) struct StepResult {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
    /// The ranges without a quorum. They may extend beyond `last_id`.
    pub undecided_ranges: Vec<AddressRange>,
    pub missing_counts: MissingCounts,
}

/// Lists the start of `range`. Only the first address with records can exceed `max_record_count`.
/// The step is one of `step_count` that share its listing's part of the window.
pub(super) async fn list_step_records(
    reads: &Reads,
    query: &ListQuery,
    range: &StepRange,
    max_record_count: usize,
    step_count: usize,
) -> StepResult {
    let first_address = range.first_id.address();
    let mut step_query = StepQuery {
        scope: ScanScope {
            first_id: get_first_id(first_address),
            last_id: range.last_id,
            since: query.since,
            until: query.until,
            author: query.author,
        },
        filter: query.filter.as_ref(),
        lists_incomplete_records: range.first_id != get_first_id(first_address),
        max_record_count,
        target_bytes: MAX_BATCH_BYTES,
        known_ids: &query.known_ids,
        lists_absent_ids: query.filter.is_none(),
        omits_unrelated_retractions: query.omits_unrelated_retractions,
        ballot_range: AddressRange::FULL,
        known_histories: &KnownHistories::default(),
    };
    loop {
        let (mut scan, mut undecided_ranges) =
            run_step(reads, range.holders(), step_query, step_count).await;
        if scan.may_lack_retractions && step_query.omits_unrelated_retractions {
            step_query.omits_unrelated_retractions = false;
            continue;
        }
        let rescan =
            |address| Box::pin(scan_address(reads, range, step_query, address, step_count));
        if scan.last_id < get_last_id(first_address) {
            (scan, undecided_ranges) = rescan(first_address).await;
        } else {
            let end_address = scan.last_id.address();
            scan.truncate_after(end_address - u32::from(scan.last_id < get_last_id(end_address)));
            for address in list_partly_known_addresses(&scan.records, &query.known_ids) {
                let (address_scan, undecided) = rescan(address).await;
                scan.add_records(scan.last_id, address_scan.records);
                undecided_ranges.extend(undecided);
            }
        }
        let adding = add_known_targets(reads, range, step_query, &mut scan, step_count);
        undecided_ranges.extend(Box::pin(adding).await);
        Box::pin(add_unsaved_targets(reads, step_query, &mut scan)).await;
        unmatch_refuted_retractions(&mut scan.records);
        replace_withdrawn_records(&mut scan.records);
        scan.records.retain(|record| {
            let id = record.id().prefix();
            // The author tags of a few other records are equal.
            query.author.is_none_or(|author| record.author() == author)
                && id >= range.first_id
                && query.known_ids.binary_search(&id).is_err()
        });
        if let Some(address) = scan.records.get(max_record_count).map(|it| it.address()) {
            scan.truncate_after(address - u32::from(scan.records[0].address() < address));
        }
        let ids = range.first_id..=scan.last_id;
        let missing_counts = scan.missing_values.count_records(ids, &scan.records);
        if scan.is_count_exact() || step_query.lists_incomplete_records {
            return StepResult {
                last_id: scan.last_id,
                records: scan.records,
                undecided_ranges,
                missing_counts,
            };
        }
        // The first store must list the records that it has counted.
        step_query.lists_incomplete_records = true;
        step_query.scope.last_id = scan.last_id;
    }
}

/// The addresses at which one of the ascending `known_ids`, which no store sends, may be the retraction of
/// one of `records`, or the target that matches one.
fn list_partly_known_addresses(
    records: &[VerifiedRecord],
    known_ids: &[IdPrefix],
) -> BTreeSet<Address> {
    let is_known = |id: IdPrefix| known_ids.binary_search(&id).is_ok();
    let is_partly_known = |record: &&VerifiedRecord| match record.retraction() {
        None => (known_ids.binary_search_by_key(&record.address(), IdPrefix::address)).is_ok(),
        Some(retraction) => {
            let matched_id = record.id().to_other_form();
            record.is_unmatched_retraction()
                && is_known(retraction.target.prefix())
                && !is_known(matched_id.prefix())
                && (records.binary_search_by_key(&matched_id, |it| it.id())).is_err()
        }
    };
    let records = records.iter().filter(is_partly_known);
    records.map(|record| record.address()).collect()
}

/// Adds the known targets of the matched retractions in `scan`, if a store still has them. No store has sent
/// them, and one may refute its retraction. Returns the ranges without a quorum.
async fn add_known_targets(
    reads: &Reads,
    range: &StepRange,
    mut query: StepQuery<'_>,
    scan: &mut Scan,
    step_count: usize,
) -> Vec<AddressRange> {
    let matched = (scan.records.iter()).filter(|it| !it.is_unmatched_retraction());
    let target_ids = matched.filter_map(|it| Some(it.retraction()?.target.prefix()));
    let target_ids =
        BTreeSet::from_iter(target_ids.filter(|id| query.known_ids.binary_search(id).is_ok()));
    let Some(&last_id) = target_ids.last() else {
        return Vec::new();
    };
    query.scope.last_id = get_last_id(last_id.address());
    let mut known_ids = query.scope.select_ids(query.known_ids).to_vec();
    known_ids.extend(scan.records.iter().map(|it| it.id().prefix()));
    known_ids.retain(|id| !target_ids.contains(id));
    known_ids.sort_unstable();
    known_ids.dedup();
    let mut query = StepQuery {
        known_ids: &known_ids,
        ..query
    };
    let (mut undecided_ranges, mut next_id) = (Vec::new(), target_ids.first());
    while let Some(&first_id) = next_id {
        query.scope.first_id = first_id;
        let (mut next, undecided) = run_step(reads, range.holders(), query, step_count).await;
        (next.records).retain(|it| target_ids.contains(&it.id().prefix()));
        scan.add_records(scan.last_id, next.records);
        undecided_ranges.extend(undecided);
        next_id = (target_ids.range((Bound::Excluded(next.last_id), Bound::Unbounded))).next();
    }
    undecided_ranges
}

/// Like [`run_step`], for all records at `address`, the known ones included.
///
/// A withdrawal between two scans can hide the record from one and its retraction from the other. So the last
/// scan covers the whole address, and transfers only what the earlier ones lack.
async fn scan_address(
    reads: &Reads,
    range: &StepRange,
    mut query: StepQuery<'_>,
    address: Address,
    step_count: usize,
) -> (Scan, Vec<AddressRange>) {
    let (first_id, last_id) = (get_first_id(address), get_last_id(address));
    (query.scope.first_id, query.scope.last_id) = (first_id, last_id);
    (query.known_ids, query.max_record_count) = (&[], usize::MAX);
    (
        query.lists_incomplete_records,
        query.omits_unrelated_retractions,
    ) = (true, false);
    let (mut scan, mut undecided) = run_step(reads, range.holders(), query, step_count).await;
    let mut scanned_ids = first_id..=std::mem::replace(&mut scan.last_id, last_id);
    for _ in 1..MAX_ADDRESS_SCAN_COUNT {
        if scanned_ids == (first_id..=last_id)
            || !undecided.is_empty()
            || count_bytes(&scan.records) > MAX_ADDRESS_BYTES
        {
            break;
        }
        query.scope.first_id = match *scanned_ids.end() {
            end_id if end_id == last_id => first_id,
            end_id => IdPrefix::from_u128(end_id.to_u128() + 1),
        };
        let known_ids = &Vec::from_iter(scan.records.iter().map(|it| it.id().prefix()));
        let next_query = StepQuery { known_ids, ..query };
        let next;
        (next, undecided) = run_step(reads, range.holders(), next_query, step_count).await;
        scanned_ids = query.scope.first_id..=next.last_id;
        scan.add_records(last_id, next.records);
        scan.missing_values.add_listed_records(next.missing_values);
    }
    if scanned_ids != (first_id..=last_id) {
        undecided = vec![AddressRange::new(address, 1)];
    }
    (scan, undecided)
}

pub(super) fn count_bytes(records: &[VerifiedRecord]) -> usize {
    records.iter().map(|record| record.bytes().len()).sum()
}

/// Scans from `query.scope.first_id` on, and also returns the ranges without a quorum.
/// They may extend beyond the scan.
///
/// A step that lacks a quorum while listings congest the link is repeated once, alone.
async fn run_step(
    reads: &Reads,
    holders: Option<&Holders>,
    mut query: StepQuery<'_>,
    step_count: usize,
) -> (Scan, Vec<AddressRange>) {
    let window = &reads.listing_window;
    let group = RequestGroup::new(reads, Some(window));
    let count_shares = || reads.count_listings() * step_count;
    let acquiring = reads
        .services
        .network
        .load()
        .acquire_permit(Priority::Listing);
    let _load_permit = timeout(MAX_PERMIT_WAIT, acquiring).await;
    let mut is_exclusive = false;
    loop {
        let mut share = window.reserve_share(count_shares, is_exclusive).await;
        query.target_bytes = share.byte_count;
        // The look-up preceded the wait for the share. Each silent holder would cost a timeout.
        let is_offline = is_offline(reads, query.scope.first_id.address()).await;
        let holders = holders.filter(|_| !is_offline);
        let mut large_record_found = pin!(group.large_record_found.notified());
        let result = tokio::select! {
            biased;
            () = &mut large_record_found => None,
            result = scan_holders(&group, holders, query) => Some(result),
            () = reads.isolation.wait_for_isolation(&reads.services.network), if holders.is_some() => continue,
        };
        let Some((scan, undecided)) =
            result.filter(|_| large_record_found.now_or_never().is_none())
        else {
            window.reserve_for_large_records();
            continue;
        };
        share.transferred_bytes = group.progress.get_totals().byte_count as usize;
        if undecided.is_empty() {
            reads.isolation.record_quorum();
        }
        if undecided.is_empty() || is_exclusive || !share.is_link_congested() {
            return (scan, undecided);
        }
        is_exclusive = true;
    }
}

async fn scan_holders(
    group: &RequestGroup<'_>,
    holders: Option<&Holders>,
    mut query: StepQuery<'_>,
) -> (Scan, Vec<AddressRange>) {
    let (reads, address) = (group.reads, query.scope.first_id.address());
    query.ballot_range = get_inclusive_range(address, query.scope.last_id.address());
    let is_own_store_complete =
        reads.slice.get_slice().get_state_at(address) == Some(ChunkState::Complete);
    // The index tells the IDs of such a page.
    let is_predictable = is_own_store_complete
        && query.filter.is_none()
        && query.scope.author.is_none()
        && query.scope.select_ids(query.known_ids).is_empty();
    if is_predictable && let Some(result) = scan_own_store(group, holders.is_some(), query).await {
        return result;
    }
    let tally = reads
        .services
        .voting
        .create_tally(Rule::Read, &[query.ballot_range]);
    let first_query = StepQuery {
        known_histories: &tally.get_known_histories(),
        ..query
    };
    let ranked = holders.map_or(Vec::new(), |holders| rank_holders(&reads.services, holders));
    let uses_own_store = is_own_store_complete && !is_predictable;
    let first_page = scan_complete_holder(group, ranked, uses_own_store, first_query).await;
    compare_stores(group, holders.is_some(), query, first_page).await
}

/// Reads the own records while the voters compare their IDs. `None` unless the disk returns all of them.
async fn scan_own_store(
    group: &RequestGroup<'_>,
    has_holders: bool,
    mut query: StepQuery<'_>,
) -> Option<(Scan, Vec<AddressRange>)> {
    let reads = group.reads;
    let (last_id, ids) = plan_local_scan(reads, query.scope, query.max_record_count).await?;
    query.scope.last_id = last_id;
    let reading = async {
        let reading = ScanSource::OwnStore.scan_records(group, query, IdSummary::List(Vec::new()));
        let page = timeout(COMPARISON_TIMEOUT, reading)
            .await
            .ok()
            .flatten()
            .ok_or(())?;
        let read_ids = BTreeSet::from_iter(page.records.iter().map(|it| it.id().prefix()));
        let is_whole = (ids.iter()).all(|id| *id > page.last_id || read_ids.contains(id));
        is_whole.then_some(page).ok_or(())
    };
    let planned_page = SourcePage {
        last_id,
        records: Vec::new(),
        ballot: Ballot::default(),
        candidates: None,
        absent_ids: Vec::new(),
        missing_values: Default::default(),
        has_omitted_retractions: false,
    };
    let first_page = Some((reads.services.identity.peer_key.peer_id(), planned_page));
    let planned_query = StepQuery {
        known_ids: &ids,
        ..query
    };
    let comparing = compare_stores(group, has_holders, planned_query, first_page).map(Ok);
    let (page, (mut scan, undecided_ranges)) = try_join(reading, comparing).await.ok()?;
    scan.add_records(page.last_id, page.records);
    Some((scan, undecided_ranges))
}

/// Adds the records of a quorum of voters to `first_page`, and also returns the ranges without one.
async fn compare_stores(
    group: &RequestGroup<'_>,
    has_holders: bool,
    mut query: StepQuery<'_>,
    first_page: Option<(PeerId, SourcePage)>,
) -> (Scan, Vec<AddressRange>) {
    let (reads, address) = (group.reads, query.scope.first_id.address());
    if let Some((_, page)) = &first_page {
        query.scope.last_id = page.last_id;
        query.ballot_range = get_inclusive_range(address, page.last_id.address());
    }
    let mut tally = reads
        .services
        .voting
        .create_tally(Rule::Read, &[query.ballot_range]);
    // A planned page has no ballot, so its store is asked like any other voter.
    if let Some((peer_id, page)) = &first_page
        && page.ballot != Ballot::default()
    {
        tally.add_ballot(*peer_id, &page.ballot);
    }
    let comparison = StepComparison::new(group, query, first_page).await;
    if has_holders && !comparison.compare_voters(&mut tally).await {
        let replicas = find_possible_replicas(reads, address).await;
        comparison.compare_unasked_peers(&replicas).await;
    }
    // The own store can have pending writes anywhere on the ring.
    comparison.compare_own_store().await;
    (comparison.into_scan(), tally.list_undecided_ranges())
}

/// With `uses_own_store`, it prefers that.
async fn scan_complete_holder(
    group: &RequestGroup<'_>,
    mut holders: Vec<Arc<PeerRecord>>,
    uses_own_store: bool,
    query: StepQuery<'_>,
) -> Option<(PeerId, SourcePage)> {
    let (reads, address) = (group.reads, query.scope.first_id.address());
    holders.retain(|holder| holder.slice.get_state_at(address) == Some(ChunkState::Complete));
    let is_sparse =
        query.scope.author.is_some() || !query.scope.select_ids(query.known_ids).is_empty();
    let summary = if is_sparse {
        // A probe needs no connection, and often shows that the range has nothing to transfer.
        (query.summarize_known_ids(reads, IdSummary::create_digest)).await
    } else {
        // Concurrent steps then use different disks and uplinks, instead of one connected holder.
        reads
            .services
            .environment
            .with_rng(|rng| holders.shuffle(rng));
        holders
            .sort_by_cached_key(|holder| !reads.services.network.is_recent_peer(&holder.peer_id()));
        IdSummary::List(Vec::new())
    };
    if uses_own_store {
        let scanning = ScanSource::OwnStore.scan_records(group, query, summary.clone());
        if let Ok(Some(page)) = timeout(COMPARISON_TIMEOUT, scanning).await {
            return Some((reads.services.identity.peer_key.peer_id(), page));
        }
    }
    if query.filter.is_some() {
        // Each holder reads the start of its slice, so a later listing finds its cached results.
        holders.sort_by_key(|it| (address.wrapping_sub(it.slice.range().start()), it.peer_id()));
    }
    holders.sort_by_cached_key(|holder| reads.is_holder_slow(holder.peer_id()));
    let get_delay = |holder: &PeerRecord| {
        get_hedge_delay(&reads.services, holder.peer_id()) + TRANSFER_HEDGE_DELAY
    };
    let (peer_id, page) = ask_hedged(group, &holders, get_delay, |holder| {
        ScanSource::Holder(holder).scan_records(group, query, summary.clone())
    })
    .await?;
    // A holder that has died then delays only the steps that have already chosen it.
    if peer_id != holders[0].peer_id() {
        reads.slow_holders.insert(holders[0].peer_id());
    }
    Some((peer_id, page))
}

/// Gives the unmatched form to each retraction that its target refutes, which its store has not met yet.
fn unmatch_refuted_retractions(records: &mut Vec<VerifiedRecord>) {
    if records.iter().any(|it| it.retraction().is_some()) {
        let subjects = TargetSubjects::from_iter(records.iter().map(|it| &**it));
        for record in records
            .iter_mut()
            .filter(|it| subjects.refutes_retraction(it))
        {
            *record = record.to_unmatched_form();
        }
        records.sort_by_key(|record| record.id());
        records.dedup_by_key(|record| record.id());
    }
}

/// Replaces each withdrawn record with its matched retractions, which no store may have derived yet.
fn replace_withdrawn_records(records: &mut Vec<VerifiedRecord>) {
    let retractions = RetractionSet::from_iter(records.iter().map(|it| &**it));
    let withdrawn = records.extract_if(.., |it| retractions.find_retraction(it).is_some());
    let subjects = BTreeSet::from_iter(withdrawn.map(|it| it.subject()));
    if !subjects.is_empty() {
        let unmatched = (records.iter())
            .filter(|it| it.is_unmatched_retraction() && subjects.contains(&it.subject()));
        let matched = Vec::from_iter(unmatched.map(VerifiedRecord::to_verified_matched_form));
        records.extend(matched);
        records.sort_by_key(|record| record.id());
        records.dedup_by_key(|record| record.id());
    }
}
