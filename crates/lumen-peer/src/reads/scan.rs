//! Scans a range of the own store with bounded work.

use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, IdPrefix, Record, Timestamp};
use lumen_net::MAX_BATCH_BYTES;
use lumen_query::{Filter, MissingCounts};
use lumen_store::{Store, StoreError};
use lumen_sync::{IndexEntry, RegionIndex};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::Reads;
use super::filter_cache::FilterCache;
use super::id_summary::IdSummary;
use super::message::{
    REQUEST_TIMEOUT, ScanOutcome, ScanPage, ScanRequest, ScanScope, SketchMismatch,
};
use super::missing_values::{MAX_INCOMPLETE_RECORD_BYTES, MissingValues};
use crate::ring_walk::get_inclusive_range;

/// The most index entries that one scan visits.
const MAX_VISITED_ENTRY_COUNT: usize = 1 << 17;
/// A scan starts no further read after this long, so that a slow disk causes no hedged request.
const MAX_READ_DURATION: Duration = Duration::from_millis(500);
/// Another holder's candidates may differ by this many without it reading all of them.
const CANDIDATE_DIFFERENCE_COUNT: usize = 8;

/// The highest ID with `address`.
pub(super) fn get_last_id(address: Address) -> IdPrefix {
    IdPrefix::from_u128(u128::from(address) << 96 | u128::MAX >> 32)
}

/// The lowest ID with `address`.
pub(super) fn get_first_id(address: Address) -> IdPrefix {
    IdPrefix::from_u128(u128::from(address) << 96)
}

/// Where a scan ends that covers `previous_id` but not `next_id`: with an address, unless both have one.
pub(super) fn get_end_between(previous_id: IdPrefix, next_id: IdPrefix) -> IdPrefix {
    match previous_id.address() == next_id.address() {
        true => IdPrefix::from_u128(next_id.to_u128() - 1),
        false => get_last_id(next_id.address() - 1),
    }
}

fn get_address_range(scope: &ScanScope) -> AddressRange {
    get_inclusive_range(scope.first_id.address(), scope.last_id.address())
}

/// `None` if the store failed.
pub(super) async fn scan_local_records(
    reads: &Reads,
    request: ScanRequest,
) -> Option<ScanOutcome<Vec<Record>>> {
    let open_ballot = reads.services.voting.open_ballot(&[request.ballot_range]);
    let known_histories = request.known_histories.clone();
    let result = run_scan(reads, request, CandidateSelector::new(reads)).await;
    let mut ballot = reads
        .services
        .voting
        .close_ballot(open_ballot, &known_histories);
    match result {
        Ok(Ok((scan, candidates))) => {
            // If such a record was withdrawn, its retraction is not in the snapshot either.
            let missing_addresses = scan.missing_ids.iter().map(IdPrefix::address);
            ballot.withhold_votes(missing_addresses.map(|it| AddressRange::new(it, 1)));
            let page = ScanPage {
                last_id: scan.last_id,
                ballot,
                candidates,
                absent_ids: scan.absent_ids.unwrap_or_default(),
                missing_values: scan.missing_values,
                has_omitted_retractions: scan.has_omitted_retractions,
            };
            Some(ScanOutcome::Page(page, scan.records))
        }
        Ok(Err(mismatch)) => Some(ScanOutcome::Mismatch(mismatch)),
        Err(error) => {
            tracing::warn!(%error, "scanning the store failed");
            None
        }
    }
}

/// The last covered ID and the IDs of the first disk read of a scan without a filter. It reads only the index.
pub(super) async fn plan_local_scan(
    reads: &Reads,
    scope: ScanScope,
    max_record_count: usize,
) -> Option<(IdPrefix, Vec<IdPrefix>)> {
    let request = ScanRequest {
        scope,
        filter: None,
        lists_incomplete_records: false,
        max_record_count,
        known_ids: IdSummary::List(Vec::new()),
        lists_absent_ids: false,
        omits_unrelated_retractions: false,
        target_bytes: None,
        ballot_range: AddressRange::EMPTY,
        known_histories: Default::default(),
    };
    let selector = CandidateSelector::new(reads);
    let plan = move || {
        let mut scan = StoreScan::start(request, selector).ok()?;
        let entries = scan.take_entries(scope.first_id);
        Some((scan.last_id, entries.iter().map(|it| it.id).collect()))
    };
    run_index_job(reads, plan).await
}

/// Runs a job that reads only the index, so it waits for no disk.
async fn run_index_job<T: Send + 'static>(
    reads: &Reads,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let _permit = reads.index_job_permits.acquire().await;
    reads.services.executor().run_compute_job(job).await
}

/// Fails once every permit has been held for [`REQUEST_TIMEOUT`], so that no further reader waits for a
/// stalled disk. A job must keep its permit until it ends, also after its scan was canceled.
async fn acquire_disk_job_permit(reads: &Reads) -> io::Result<OwnedSemaphorePermit> {
    let mut acquiring = pin!(reads.disk_job_permits.clone().acquire_owned());
    loop {
        let started_at = *reads.disk_job_started_at.lock();
        if let Ok(permit) = timeout_at(started_at + REQUEST_TIMEOUT, &mut acquiring).await {
            *reads.disk_job_started_at.lock() = Instant::now();
            return permit.map_err(io::Error::other);
        }
        if started_at == *reads.disk_job_started_at.lock() {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
}

/// Each disk job reads at most one batch, so that other jobs run between them.
async fn run_scan(
    reads: &Reads,
    request: ScanRequest,
    selector: CandidateSelector,
) -> Result<Result<(StoreScan, Option<IdSummary>), SketchMismatch>, StoreError> {
    let started_at = Instant::now();
    let start_scan = move || StoreScan::start(request, selector);
    let mut scan = match run_index_job(reads, start_scan).await {
        Ok(scan) => scan,
        Err(mismatch) => return Ok(Err(mismatch)),
    };
    while let Some(first_id) = scan.next_id {
        let entries;
        (entries, scan) = run_index_job(reads, move || (scan.take_entries(first_id), scan)).await;
        if !entries.is_empty() {
            let permit = acquire_disk_job_permit(reads).await?;
            let read_entries = move |store: &Store| {
                let _permit = permit;
                scan.read_entries(store, &entries)
            };
            scan = reads.services.run_store_job(read_entries).await?;
        }
        if scan.is_full() || started_at.elapsed() > MAX_READ_DURATION {
            break;
        }
    }
    if scan.filter.is_none() {
        return Ok(Ok((scan, None)));
    }
    let (candidates, scan) =
        run_index_job(reads, move || (scan.summarize_candidates(), scan)).await;
    Ok(Ok((scan, Some(candidates))))
}

/// The index entries from `scope.first_id` to `scope.last_id`, whether or not they are candidates.
fn iter_entries(index: &RegionIndex, scope: ScanScope) -> impl Iterator<Item = IndexEntry> {
    let ids = scope.first_id.to_u128()..=scope.last_id.to_u128();
    (index.iter_range(get_address_range(&scope)))
        .filter(move |entry| ids.contains(&entry.id.to_u128()))
}

/// Decides which index entries are candidates.
struct CandidateSelector {
    store: Arc<Store>,
    filter_cache: Arc<Mutex<FilterCache>>,
    /// A pending write beyond it is no candidate: this store has not voted for it, and no reader
    /// accepts it.
    omission_time: Timestamp,
}

impl CandidateSelector {
    fn new(reads: &Reads) -> Self {
        let timestamp_limit = reads.services.membership.get_timestamp_limit();
        Self {
            store: reads.services.store.clone(),
            filter_cache: reads.filter_cache.clone(),
            omission_time: reads.services.voting.get_omission_time(timestamp_limit),
        }
    }

    fn is_candidate(&self, scope: &ScanScope, entry: &IndexEntry) -> bool {
        scope.contains_entry(entry)
            && (self.omission_time >= { entry.timestamp }
                || !self.store.is_write_pending(&entry.id))
    }

    /// The last covered ID, and the candidates among the entries of `scope` that one scan visits.
    fn list_candidates(&self, index: &RegionIndex, scope: ScanScope) -> (IdPrefix, Vec<IdPrefix>) {
        let (mut ids, mut previous_id) = (Vec::new(), scope.first_id);
        for (visited_count, entry) in iter_entries(index, scope).enumerate() {
            if visited_count == MAX_VISITED_ENTRY_COUNT {
                return (get_end_between(previous_id, entry.id), ids);
            }
            ids.extend(self.is_candidate(&scope, &entry).then_some(entry.id));
            previous_id = entry.id;
        }
        (scope.last_id, ids)
    }
}

/// A scan of one snapshot of the index.
struct StoreScan {
    index: RegionIndex,
    selector: CandidateSelector,
    scope: ScanScope,
    filter: Option<Filter>,
    missing_values: MissingValues,
    known_ids: Vec<IdPrefix>,
    /// See [`ScanRequest::omits_unrelated_retractions`].
    omits_unrelated_retractions: bool,
    has_omitted_retractions: bool,
    /// See [`ScanPage::absent_ids`]. `None` unless the request asks for them.
    absent_ids: Option<Vec<IdPrefix>>,
    /// The candidates that were damaged or deleted when they were read, in ID order.
    missing_ids: Vec<IdPrefix>,
    records: Vec<Record>,
    remaining_count: usize,
    target_bytes: usize,
    /// The size of `records` and `missing_values`.
    record_bytes: usize,
    /// The size of the records that did not match the filter.
    discarded_bytes: usize,
    visited_count: usize,
    /// The last ID that the scan has covered.
    last_id: IdPrefix,
    /// `None` once the scan has covered its scope.
    next_id: Option<IdPrefix>,
}

impl StoreScan {
    fn start(request: ScanRequest, selector: CandidateSelector) -> Result<Self, SketchMismatch> {
        let scope = request.scope;
        let index = selector
            .store
            .get_index()
            .clone_range(get_address_range(&scope));
        let is_probe = request.is_probe();
        let (mut last_id, mut candidate_count) = (scope.last_id, 0);
        let list_candidates = || {
            let ids;
            (last_id, ids) = selector.list_candidates(&index, scope);
            candidate_count = ids.len();
            ids
        };
        let known_ids = request.known_ids.decode_ids(list_candidates);
        // No sketch is needed to tell that there is nothing to read.
        let is_finished =
            (is_probe && known_ids.is_some()) || (known_ids.is_none() && candidate_count == 0);
        if known_ids.is_none() && !is_finished {
            return Err(SketchMismatch {
                last_id,
                candidate_count,
            });
        }
        Ok(Self {
            index,
            absent_ids: request.lists_absent_ids.then(Vec::new),
            selector,
            scope: ScanScope { last_id, ..scope },
            filter: request.filter,
            missing_values: MissingValues::new(request.lists_incomplete_records),
            known_ids: known_ids.unwrap_or_default(),
            omits_unrelated_retractions: request.omits_unrelated_retractions,
            has_omitted_retractions: false,
            missing_ids: Vec::new(),
            records: Vec::new(),
            remaining_count: request.max_record_count.max(1),
            target_bytes: (request.target_bytes.unwrap_or(usize::MAX)).min(MAX_BATCH_BYTES),
            record_bytes: 0,
            discarded_bytes: 0,
            visited_count: 0,
            last_id,
            next_id: (!is_finished).then_some(scope.first_id),
        })
    }

    /// Whether a further read would be too short to be worth its job. Any record fits otherwise.
    fn is_full(&self) -> bool {
        self.remaining_count == 0
            || self.record_bytes > self.target_bytes / 4 * 3
            || self.visited_count == MAX_VISITED_ENTRY_COUNT
    }

    /// Takes as many unknown candidates as fit the response if all of them match, so that no record is
    /// read again for the next page. Those that are known not to match are only counted.
    fn take_entries(&mut self, first_id: IdPrefix) -> Vec<IndexEntry> {
        let scope = ScanScope {
            first_id,
            ..self.scope
        };
        let mut known_ids = scope.select_ids(&self.known_ids).iter().peekable();
        let (mut entries, mut byte_count, mut previous_id) = (Vec::new(), 0, first_id);
        // A selective filter would otherwise need many short reads to fill a small page.
        let max_bytes =
            (self.target_bytes + self.discarded_bytes).min(MAX_BATCH_BYTES) - self.record_bytes;
        let mut cache = (self.filter.as_ref()).map(|it| (it, self.selector.filter_cache.lock()));
        let rejected = (cache.as_mut()).map(|(filter, cache)| cache.get_rejected_records(filter));
        for entry in iter_entries(&self.index, scope) {
            while let Some(id) = known_ids.next_if(|id| id.to_u128() < entry.id.to_u128()) {
                self.absent_ids.iter_mut().for_each(|ids| ids.push(*id));
            }
            let is_unknown = self.selector.is_candidate(&scope, &entry)
                && known_ids.next_if_eq(&&entry.id).is_none();
            // Only the record itself shows whether it has the scope's author, and so whether it counts.
            let cached_counts = (rejected.filter(|_| is_unknown))
                .and_then(|rejected| rejected.get_missing_counts(&entry.id))
                .filter(|counts| scope.author.is_none() || counts.0.is_empty());
            let is_selected = is_unknown && cached_counts.is_none();
            let is_listed = self.missing_values.lists_records
                && cached_counts.is_some_and(|counts| !counts.0.is_empty());
            let entry_bytes = usize::from(is_selected) * Store::get_size_bound(&entry)
                + usize::from(is_listed) * MAX_INCOMPLETE_RECORD_BYTES;
            byte_count += entry_bytes;
            // The reader can use only whole addresses.
            let exceeds_count = is_selected
                && entries.len() >= self.remaining_count
                && entry.id.address() != previous_id.address();
            if (entry_bytes > 0 && byte_count > max_bytes.max(entry_bytes))
                || exceeds_count
                || self.visited_count == MAX_VISITED_ENTRY_COUNT
            {
                self.next_id = Some(entry.id);
                self.last_id = get_end_between(previous_id, entry.id);
                return entries;
            }
            self.visited_count += 1;
            previous_id = entry.id;
            entries.extend(is_selected.then_some(entry));
            if let Some(counts) = cached_counts {
                self.record_bytes += self.missing_values.add_record(entry.id, counts);
            }
        }
        (self.absent_ids.iter_mut()).for_each(|ids| ids.extend(known_ids.by_ref()));
        (self.next_id, self.last_id) = (None, scope.last_id);
        entries
    }

    fn read_entries(mut self, store: &Store, entries: &[IndexEntry]) -> Result<Self, StoreError> {
        // The records in a gap would be read again by the scan of their own range.
        let mut records = store.read_records_with_gaps(entries, 0)?;
        if records.len() < entries.len() {
            let read_ids = BTreeSet::from_iter(records.iter().map(|record| record.id().prefix()));
            let ids = entries.iter().map(|entry| entry.id);
            (self.missing_ids).extend(ids.filter(|id| !read_ids.contains(id)));
        }
        if let Some(filter) = &self.filter {
            let mut rejected = Vec::new();
            records.retain(|record| {
                // A retraction matches every filter, because its target may have.
                if let Some(retraction) = record.retraction() {
                    let target_id = retraction.target.prefix();
                    let is_omitted = self.omits_unrelated_retractions
                        && self.known_ids.binary_search(&target_id).is_err()
                        && self.index.get(&target_id).is_none();
                    self.has_omitted_retractions |= is_omitted;
                    self.discarded_bytes += usize::from(is_omitted) * record.bytes().len();
                    return !is_omitted;
                }
                let mut counts = MissingCounts::default();
                let is_match =
                    filter.match_and_count(record.payload(), record.timestamp().0, &mut counts);
                if !is_match {
                    self.discarded_bytes += record.bytes().len();
                    if (self.scope.author).is_none_or(|author| record.author() == author) {
                        let id = record.id().prefix();
                        self.record_bytes += self.missing_values.add_record(id, &counts);
                    }
                    rejected.push((record.id().prefix(), counts));
                }
                is_match
            });
            (self.selector.filter_cache.lock()).insert_records(filter, rejected);
            // Copies release the allocations that these records share with the omitted ones.
            let copy_record =
                |record: Record| Record::decode(record.bytes().to_vec().into()).unwrap_or(record);
            records = records.into_iter().map(copy_record).collect();
        }
        self.remaining_count = self.remaining_count.saturating_sub(records.len());
        self.record_bytes += (records.iter().map(|record| record.bytes().len())).sum::<usize>();
        self.records.append(&mut records);
        Ok(self)
    }

    /// Summarizes the covered candidates that were known or have been compared with the filter.
    fn summarize_candidates(&self) -> IdSummary {
        let scope = ScanScope {
            last_id: self.last_id,
            ..self.scope
        };
        let ids = iter_entries(&self.index, scope)
            .filter(|entry| self.selector.is_candidate(&scope, entry))
            .map(|entry| entry.id)
            .filter(|id| self.missing_ids.binary_search(id).is_err());
        IdSummary::create(&Vec::from_iter(ids), CANDIDATE_DIFFERENCE_COUNT).0
    }
}
