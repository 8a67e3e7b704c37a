//! Gets from one store the records that the reader lacks, and verifies them.

use bytes::Bytes;
use lumen_core::{AddressRange, IdPrefix, RecordId, VerifiedRecord};
use lumen_net::decode_batch;
use lumen_query::Filter;
use lumen_quorum::{Ballot, KnownHistories};

use super::id_summary::{IdSummary, MAX_LISTED_ID_COUNT};
use super::message::{
    LARGE_TARGET_BYTES, ReadRequest, ScanOutcome, ScanRequest, ScanResponse, ScanScope,
    SketchMismatch,
};
use super::missing_values::MissingValues;
use super::request_group::RequestGroup;
use super::scan::{get_end_between, scan_local_records};
use super::{Reads, is_future_record};
use crate::ingest::verify_records;
use crate::membership::PeerRecord;

/// The size of a probe's response on the wire.
pub(super) const PROBE_RESPONSE_BYTES: usize = 150;

/// What the reader needs from each store of a step.
#[derive(Clone, Copy)]
pub(super) struct StepQuery<'a> {
    pub scope: ScanScope,
    pub filter: Option<&'a Filter>,
    /// See [`ScanRequest::lists_incomplete_records`].
    pub lists_incomplete_records: bool,
    pub max_record_count: usize,
    /// The size of a page from another peer.
    pub target_bytes: usize,
    /// The ascending IDs of the records that the reader has. Some may lie outside `scope`.
    pub known_ids: &'a [IdPrefix],
    /// See [`ScanRequest::lists_absent_ids`].
    pub lists_absent_ids: bool,
    /// See [`ScanRequest::omits_unrelated_retractions`].
    pub omits_unrelated_retractions: bool,
    /// The range in which the step counts votes. A request's `scope` may end earlier.
    pub ballot_range: AddressRange,
    pub known_histories: &'a KnownHistories,
}

impl StepQuery<'_> {
    /// The most IDs to send as a list. An uplink is often slower than its downlink, so they take a
    /// quarter of `target_bytes`.
    pub fn get_max_listed_id_count(&self) -> usize {
        (self.target_bytes / 4 / size_of::<IdPrefix>()).min(MAX_LISTED_ID_COUNT)
    }

    /// Runs `summarize` on the known IDs in the scope, as a compute job.
    pub async fn summarize_known_ids<T: Send + 'static>(
        &self,
        reads: &Reads,
        summarize: impl FnOnce(&[IdPrefix]) -> T + Send + 'static,
    ) -> T {
        let ids = self.scope.select_ids(self.known_ids).to_vec();
        (reads
            .services
            .executor()
            .run_compute_job(move || summarize(&ids)))
        .await
    }
}

/// One store's verified records, from a query's `first_id` to `last_id`, that the reader lacked.
pub(super) struct SourcePage {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
    /// It has no vote at a record that the reader has omitted.
    pub ballot: Ballot,
    /// See [`ScanPage::candidates`](super::message::ScanPage::candidates).
    pub candidates: Option<IdSummary>,
    pub absent_ids: Vec<IdPrefix>,
    pub missing_values: MissingValues,
    pub has_omitted_retractions: bool,
}

/// A store that a listing scans.
#[derive(Clone, Copy)]
pub(super) enum ScanSource<'a> {
    OwnStore,
    Holder(&'a PeerRecord),
}

impl<'a> ScanSource<'a> {
    pub fn from_peer(reads: &Reads, peer: &'a PeerRecord) -> Self {
        match peer.peer_id() == reads.services.identity.peer_key.peer_id() {
            true => Self::OwnStore,
            false => Self::Holder(peer),
        }
    }

    /// Starts with `summary`, and follows each mismatch with a more detailed summary of the known IDs.
    /// `None` after any failure.
    pub async fn scan_records(
        self,
        group: &RequestGroup<'_>,
        query: StepQuery<'_>,
        summary: IdSummary,
    ) -> Option<SourcePage> {
        match self.request_page(group, query, summary).await? {
            Ok(page) => Some(page),
            Err(mismatch) => self.resolve_mismatch(group, query, mismatch).await,
        }
    }

    /// Sends ever larger sketches of the known IDs, and at last their list.
    pub async fn resolve_mismatch(
        self,
        group: &RequestGroup<'_>,
        mut query: StepQuery<'_>,
        mut mismatch: SketchMismatch,
    ) -> Option<SourcePage> {
        let mut failed_cell_count = 0;
        loop {
            query.scope.last_id = mismatch.last_id;
            let known_ids = query.scope.select_ids(query.known_ids);
            if matches!(self, Self::OwnStore) {
                let summary = IdSummary::List(known_ids.to_vec());
                return self.request_page(group, query, summary).await?.ok();
            }
            // The counts show all differences if one set contains the other, as it usually does.
            let difference_count =
                (mismatch.candidate_count.abs_diff(known_ids.len())).max(2 * failed_cell_count);
            let max_id_count = query.get_max_listed_id_count();
            let summarize = move |ids: &[IdPrefix]| {
                IdSummary::create_bounded(ids, difference_count, max_id_count)
            };
            let (summary, id_count) = query.summarize_known_ids(group.reads, summarize).await;
            if id_count < known_ids.len() {
                query.scope.last_id = get_end_between(known_ids[id_count - 1], known_ids[id_count]);
            }
            let cell_count = summary.get_cell_count();
            match self.request_page(group, query, summary).await? {
                Ok(page) => return Some(page),
                Err(next_mismatch) => (mismatch, failed_cell_count) = (next_mismatch, cell_count?),
            }
        }
    }

    /// One request, with `summary` as its known IDs. `None` after a failure or an invalid response.
    pub async fn request_page(
        self,
        group: &RequestGroup<'_>,
        query: StepQuery<'_>,
        summary: IdSummary,
    ) -> Option<Result<SourcePage, SketchMismatch>> {
        let reads = group.reads;
        let mut request = ScanRequest {
            scope: query.scope,
            filter: None,
            lists_incomplete_records: query.lists_incomplete_records,
            max_record_count: query.max_record_count,
            known_ids: summary,
            lists_absent_ids: query.lists_absent_ids,
            omits_unrelated_retractions: query.omits_unrelated_retractions,
            target_bytes: matches!(self, Self::Holder(_)).then_some(query.target_bytes),
            ballot_range: query.ballot_range,
            known_histories: query.known_histories.clone(),
        };
        request.filter = query.filter.filter(|_| !request.is_probe()).cloned();
        let is_in_scope = |id| (query.scope.first_id..=query.scope.last_id).contains(&id);
        let (page, encoded) = match self.send_scan_request(group, request).await? {
            ScanOutcome::Page(page, encoded) => (page, encoded),
            ScanOutcome::TargetTooSmall => {
                if query.target_bytes < LARGE_TARGET_BYTES {
                    group.large_record_found.notify_waiters();
                }
                return None;
            }
            ScanOutcome::Mismatch(mismatch) => {
                return is_in_scope(mismatch.last_id).then_some(Err(mismatch));
            }
        };
        let mut records = verify_new_records(reads, query, encoded).await?;
        if !is_in_scope(page.last_id) {
            return None;
        }
        let is_omitted = |record: &mut VerifiedRecord| {
            matches!(self, Self::Holder(_)) && is_future_record(reads, record)
        };
        let omitted = Vec::from_iter(records.extract_if(.., is_omitted));
        let mut ballot = page.ballot;
        // Such a record may be saved, because the wrong time may be this peer's.
        ballot.withhold_votes(omitted.iter().map(|it| AddressRange::new(it.address(), 1)));
        // Without a filter, the reader has every candidate and need not trust a summary.
        let needs_candidates = query.filter.is_some() && omitted.is_empty();
        Some(Ok(SourcePage {
            last_id: page.last_id,
            records,
            ballot,
            candidates: (page.candidates).filter(|it| needs_candidates && it.is_within_limit()),
            missing_values: page.missing_values,
            absent_ids: page.absent_ids,
            has_omitted_retractions: page.has_omitted_retractions,
        }))
    }

    async fn send_scan_request(
        self,
        group: &RequestGroup<'_>,
        request: ScanRequest,
    ) -> Option<ScanOutcome<Vec<Bytes>>> {
        let reads = group.reads;
        let Self::Holder(holder) = self else {
            return Some(match scan_local_records(reads, request).await? {
                ScanOutcome::Page(page, records) => {
                    let encoded = records.iter().map(|record| record.bytes().clone());
                    ScanOutcome::Page(page, encoded.collect())
                }
                ScanOutcome::Mismatch(mismatch) => ScanOutcome::Mismatch(mismatch),
                ScanOutcome::TargetTooSmall => ScanOutcome::TargetTooSmall,
            });
        };
        let is_probe = request.is_probe();
        let response: ScanResponse = group
            .send_request(holder, ReadRequest::Scan(request.into()))
            .await?;
        if is_probe {
            group.progress.add_bytes(PROBE_RESPONSE_BYTES);
        }
        Some(match response {
            ScanOutcome::Page(page, Some(batch)) => {
                let decoding =
                    (reads.services.executor()).run_compute_job(move || decode_batch(&batch));
                ScanOutcome::Page(page, decoding.await.ok()?)
            }
            ScanOutcome::Page(page, None) => ScanOutcome::Page(page, Vec::new()),
            ScanOutcome::Mismatch(mismatch) => ScanOutcome::Mismatch(mismatch),
            ScanOutcome::TargetTooSmall => ScanOutcome::TargetTooSmall,
        })
    }
}

/// Verifies and returns the records that are not known. `None` if any is forged or outside `query`.
async fn verify_new_records(
    reads: &Reads,
    query: StepQuery<'_>,
    mut encoded: Vec<Bytes>,
) -> Option<Vec<VerifiedRecord>> {
    let known_ids = query.scope.select_ids(query.known_ids);
    if !known_ids.is_empty() {
        let get_id = |bytes: &Bytes| RecordId::from_record_bytes(bytes).prefix();
        encoded.retain(|bytes| known_ids.binary_search(&get_id(bytes)).is_err());
    }
    let results = verify_records(&reads.services, encoded).await.into_iter();
    let records: Vec<_> = results
        .map(|result| result.ok().filter(|it| query.scope.contains_record(it)))
        .collect::<Option<_>>()?;
    let Some(filter) = query.filter.filter(|_| !records.is_empty()).cloned() else {
        return Some(records);
    };
    let check_payloads = move || {
        let is_valid = (records.iter()).all(|it| {
            it.retraction().is_some() || filter.matches_payload(it.payload(), it.timestamp().0)
        });
        is_valid.then_some(records)
    };
    reads
        .services
        .executor()
        .run_compute_job(check_payloads)
        .await
}
