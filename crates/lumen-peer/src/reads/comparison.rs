//! Adds to the first page of a listing step what other stores have beyond it.
//!
//! Each store compares a digest with its index, and reads only the records by which it differs. Its
//! ballot is counted once those are in the [`Scan`], which ends where the shortest page ends.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{Address, IdPrefix, PeerId, VerifiedRecord};
use lumen_quorum::{Ballot, KnownHistories, Tally};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::id_summary::IdSummary;
use super::listing_window::TARGET_TRANSFER_DURATION;
use super::message::{REQUEST_TIMEOUT, ScanScope, SketchMismatch};
use super::missing_values::MissingValues;
use super::request_group::{RequestGroup, TRANSFER_HEDGE_DELAY};
use super::scan::get_last_id;
use super::scan_source::{ScanSource, SourcePage, StepQuery};
use crate::holder_selection::get_saturation_margin;
use crate::membership::PeerRecord;

/// A comparison ends after this long without progress, unless a store has reported a mismatch.
pub(super) const COMPARISON_TIMEOUT: Duration = Duration::from_secs(4);
/// The addresses that a scan's limit on index entries covers in an archive of 8 billion records.
const MIN_EMPTY_PAGE_LENGTH: Address = 1 << 16;

/// The verified, unknown records from a query's `first_id` to `last_id`, distinct and in ID order.
pub(super) struct Scan {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
    /// Only the first store may have counted records without listing them.
    pub missing_values: MissingValues,
    /// The end of that store's page. `None` once another store may have listed or withdrawn one of them.
    counted_last_id: Option<IdPrefix>,
    /// Whether the first store has omitted retractions, and another has added or listed a possible target.
    pub may_lack_retractions: bool,
}

impl Scan {
    /// Whether `missing_values` has each record up to `last_id` once, and no other.
    pub fn is_count_exact(&self) -> bool {
        !self.missing_values.has_unlisted_records() || self.counted_last_id == Some(self.last_id)
    }

    /// Becomes the union, as far as both reach.
    pub fn add_records(&mut self, last_id: IdPrefix, mut records: Vec<VerifiedRecord>) {
        self.last_id = self.last_id.min(last_id);
        self.records.append(&mut records);
        (self.records).retain(|record| record.id().prefix() <= self.last_id);
        self.records.sort_by_key(|record| record.id());
        self.records.dedup_by_key(|record| record.id());
    }

    /// Ends the scan with `address`, if it reaches further.
    pub fn truncate_after(&mut self, address: Address) {
        self.last_id = self.last_id.min(get_last_id(address));
        (self.records).retain(|record| record.address() <= address);
    }

    /// The ascending IDs that the reader has in the scope of `query`, up to `last_id`.
    fn list_known_ids(&self, query: StepQuery<'_>) -> Vec<IdPrefix> {
        let scope = ScanScope {
            last_id: self.last_id,
            ..query.scope
        };
        let mut ids = scope.select_ids(query.known_ids).to_vec();
        ids.extend(self.records.iter().map(|record| record.id().prefix()));
        ids.sort_by_key(|id| id.to_u128());
        ids.dedup();
        ids
    }
}

/// The second phase of one step.
pub(super) struct StepComparison<'a> {
    group: &'a RequestGroup<'a>,
    query: StepQuery<'a>,
    scan: Mutex<Scan>,
    has_first_page: bool,
    /// Whether the first page omits retractions. They are among `candidates`, so no other store sends them.
    has_omitted_retractions: bool,
    /// With a filter, the records that the first holder has evaluated.
    candidates: Option<IdSummary>,
    /// The digest of `candidates`, or else of the client's IDs and those of the first page.
    digest: IdSummary,
    /// The number of records in the first page.
    first_record_count: usize,
    asked_ids: Mutex<BTreeSet<PeerId>>,
    /// The stores whose records are in `scan`.
    merged_ids: Mutex<BTreeSet<PeerId>>,
    /// The stores that have reported a mismatch, and have neither delivered nor failed.
    open_mismatch_count: AtomicUsize,
    /// Stores often differ by the same records, so they do not all transfer at once.
    transfer_permits: Semaphore,
    /// Held by the store that has waited longest for a permit.
    queue_head: tokio::sync::Mutex<()>,
}

impl<'a> StepComparison<'a> {
    /// The scope of `query` must end with `first_page`.
    pub async fn new(
        group: &'a RequestGroup<'a>,
        query: StepQuery<'a>,
        first_page: Option<(PeerId, SourcePage)>,
    ) -> Self {
        let mut scan = Scan {
            last_id: query.scope.last_id,
            records: Vec::new(),
            missing_values: MissingValues::default(),
            counted_last_id: None,
            may_lack_retractions: false,
        };
        let has_omitted_retractions =
            (first_page.as_ref()).is_some_and(|(_, page)| page.has_omitted_retractions);
        let (mut merged_ids, mut candidates, mut absent_ids) = (BTreeSet::new(), None, Vec::new());
        if let Some((peer_id, page)) = first_page {
            merged_ids.insert(peer_id);
            scan.add_records(page.last_id, page.records);
            (scan.missing_values, scan.counted_last_id) = (page.missing_values, Some(page.last_id));
            (candidates, absent_ids) = (page.candidates, page.absent_ids);
        }
        let digest = match &candidates {
            Some(candidates) => candidates.to_digest(),
            None => {
                // A cursor keeps its withdrawn records. A store that matches still has no unknown record.
                let mut ids = scan.list_known_ids(query);
                ids.retain(|id| absent_ids.binary_search(id).is_err());
                let create_digest = move || IdSummary::create_digest(&ids);
                group
                    .reads
                    .services
                    .executor()
                    .run_compute_job(create_digest)
                    .await
            }
        };
        Self {
            group,
            query,
            has_first_page: !merged_ids.is_empty(),
            has_omitted_retractions,
            candidates,
            digest,
            first_record_count: scan.records.len(),
            scan: Mutex::new(scan),
            asked_ids: Mutex::new(merged_ids.clone()),
            merged_ids: Mutex::new(merged_ids),
            open_mismatch_count: AtomicUsize::new(0),
            transfer_permits: Semaphore::new(1),
            queue_head: Default::default(),
        }
    }

    pub fn into_scan(self) -> Scan {
        self.scan.into_inner()
    }

    /// Returns true at the first quorum of `tally`.
    pub async fn compare_voters(&self, tally: &mut Tally) -> bool {
        let ask = |voter: Arc<PeerRecord>, _, known| async move {
            self.compare_peer(&voter, &known).await
        };
        let voting = self.group.reads.services.voting.collect_votes(tally, ask);
        self.run_until_stall(voting).await == Some(true)
    }

    pub async fn compare_unasked_peers(&self, peers: &[Arc<PeerRecord>]) {
        let unasked = (peers.iter()).filter(|it| !self.asked_ids.lock().contains(&it.peer_id()));
        let known = self.query.known_histories;
        let comparisons = Vec::from_iter(unasked.map(|peer| self.compare_peer(peer, known)));
        self.run_until_stall(join_all(comparisons)).await;
    }

    pub async fn compare_own_store(&self) {
        let own_record = self.group.reads.services.membership.get_own_record();
        if !self.merged_ids.lock().contains(&own_record.peer_id()) {
            let comparing = self.compare_peer(&own_record, self.query.known_histories);
            self.run_until_stall(comparing).await;
        }
    }

    async fn run_until_stall<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let (group, mut future) = (self.group, pin!(future));
        self.open_mismatch_count.store(0, Ordering::Relaxed);
        let timeout = COMPARISON_TIMEOUT + get_saturation_margin(&group.reads.services);
        let mut result = group.run_until_stall(timeout, &mut future).await;
        if result.is_err() && self.open_mismatch_count.load(Ordering::Relaxed) > 0 {
            result = group.run_until_stall(REQUEST_TIMEOUT, future).await;
        }
        result.ok()
    }

    /// Adds the records of `peer` to the scan, and only then returns its ballot.
    async fn compare_peer(&self, peer: &PeerRecord, known: &KnownHistories) -> Option<Ballot> {
        let source = ScanSource::from_peer(self.group.reads, peer);
        let query = StepQuery {
            known_histories: known,
            lists_incomplete_records: true,
            lists_absent_ids: false,
            omits_unrelated_retractions: false,
            ..self.query
        };
        self.asked_ids.lock().insert(peer.peer_id());
        let probe = source.request_page(self.group, query, self.digest.clone());
        let (page, _permit) = match probe.await? {
            Ok(page) if self.is_page_truncated(source, &page) => return None,
            Ok(page) => (page, None),
            Err(mismatch) => {
                self.open_mismatch_count.fetch_add(1, Ordering::Relaxed);
                let permit = self.acquire_transfer_permit().await;
                let page = self.fetch_difference(source, query, mismatch).await;
                self.open_mismatch_count.fetch_sub(1, Ordering::Relaxed);
                self.adjust_transfer_permits();
                // With a filter, an honest holder can use up its time on records that do not match.
                let is_valid =
                    |page: &_| query.filter.is_some() || !self.is_page_truncated(source, page);
                (page.filter(is_valid)?, permit)
            }
        };
        let mut scan = self.scan.lock();
        if page.records.iter().any(|it| it.retraction().is_some()) {
            scan.counted_last_id = None;
        }
        scan.may_lack_retractions |= self.has_omitted_retractions
            && (page.missing_values.has_listed_records()
                || page.records.iter().any(|it| it.retraction().is_none()));
        scan.add_records(page.last_id, page.records);
        scan.missing_values.add_listed_records(page.missing_values);
        self.merged_ids.lock().insert(peer.peer_id());
        Some(page.ballot)
    }

    /// Each stall of the running transfers admits one more.
    async fn acquire_transfer_permit(&self) -> Option<SemaphorePermit<'_>> {
        let _head = self.queue_head.lock().await;
        let delay = TRANSFER_HEDGE_DELAY + get_saturation_margin(&self.group.reads.services);
        let acquiring = self.transfer_permits.acquire();
        if let Ok(permit) = self.group.run_until_stall(delay, acquiring).await {
            return permit.ok();
        }
        self.transfer_permits.add_permits(1);
        self.transfer_permits.acquire().await.ok()
    }

    /// After a transfer: admits two more on a fast link, and no further one on a slow link.
    fn adjust_transfer_permits(&self) {
        match self.group.progress.get_totals().duration < TARGET_TRANSFER_DURATION {
            true => self.transfer_permits.add_permits(2),
            false => drop(self.transfer_permits.forget_permits(usize::MAX)),
        }
    }

    /// Fetches the records of `source` that the scan lacks at the time of the call.
    async fn fetch_difference(
        &self,
        source: ScanSource<'_>,
        mut query: StepQuery<'_>,
        mismatch: SketchMismatch,
    ) -> Option<SourcePage> {
        let (known_ids, is_unchanged);
        {
            let scan = self.scan.lock();
            known_ids = scan.list_known_ids(query);
            is_unchanged = (scan.last_id, scan.records.len())
                == (query.scope.last_id, self.first_record_count);
            if self.candidates.is_none() {
                query.scope.last_id = scan.last_id;
            }
        }
        let query = StepQuery {
            known_ids: &known_ids,
            ..query
        };
        let page = match &self.candidates {
            Some(candidates) => match source
                .request_page(self.group, query, candidates.clone())
                .await?
            {
                // The store has read only the records that the first one lacks.
                Ok(page) => return Some(page),
                Err(mismatch) => source.resolve_mismatch(self.group, query, mismatch).await?,
            },
            None if is_unchanged => source.resolve_mismatch(self.group, query, mismatch).await?,
            None => {
                let digest = query.summarize_known_ids(self.group.reads, IdSummary::create_digest);
                source.scan_records(self.group, query, digest.await).await?
            }
        };
        // The store has also read records that the first one has.
        if page.missing_values.has_listed_records() {
            self.scan.lock().counted_last_id = None;
        }
        Some(page)
    }

    /// Whether `page` adds no record, and ends in the first half of a range that a complete holder
    /// covered, before the IDs of a full summary. Merging it would let one holder shorten every step
    /// to one ID.
    fn is_page_truncated(&self, source: ScanSource<'_>, page: &SourcePage) -> bool {
        let (scan, first_id) = (self.scan.lock(), self.query.scope.first_id);
        let [first, last, reached] = [first_id, scan.last_id, page.last_id].map(IdPrefix::to_u128);
        self.has_first_page
            && matches!(source, ScanSource::Holder(_))
            && page.records.is_empty()
            && reached < first.midpoint(last)
            && page.last_id.address() - first_id.address() < MIN_EMPTY_PAGE_LENGTH
            && (scan.list_known_ids(self.query)).partition_point(|id| *id <= page.last_id)
                < self.query.get_max_listed_id_count()
    }
}
