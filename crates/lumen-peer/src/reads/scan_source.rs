//! Gets from one store the records that the reader lacks, and verifies them.

use bytes::Bytes;
use lumen_completeness::Answer;
use lumen_core::{IdPrefix, RecordId, VerifiedRecord};
use lumen_net::decode_batch;
use lumen_query::Filter;

use super::id_summary::IdSummary;
use super::message::{
    Mismatch, Request, ScanOutcome, ScanRequest, ScanResponse, ScanScope, send_request,
};
use super::scan::scan_local_records;
use super::{Reads, is_future_record};
use crate::ingest::verify_records;
use crate::membership::PeerRecord;

/// What the reader needs from each store of a step.
#[derive(Clone, Copy)]
pub(super) struct StepQuery<'a> {
    pub scope: ScanScope,
    pub filter: Option<&'a Filter>,
    pub max_record_count: usize,
    /// The ascending IDs of the records that the reader has. Some may lie outside `scope`.
    pub known_ids: &'a [IdPrefix],
}

impl StepQuery<'_> {
    /// Runs `summarize` on the known IDs in the scope, as a compute job.
    pub async fn summarize_known_ids<T: Send + 'static>(
        &self,
        reads: &Reads,
        summarize: impl FnOnce(&[IdPrefix]) -> T + Send + 'static,
    ) -> T {
        let ids = self.scope.select_ids(self.known_ids).to_vec();
        (reads.executor().run_compute_job(move || summarize(&ids))).await
    }
}

/// One store's verified records, from a query's `first_id` to `last_id`, that the reader lacked.
pub(super) struct SourcePage {
    pub last_id: IdPrefix,
    pub records: Vec<VerifiedRecord>,
    pub answer: Answer,
    /// See [`ScanPage::candidates`](super::message::ScanPage::candidates).
    pub candidates: Option<IdSummary>,
}

/// A store that a listing scans.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    OwnStore,
    Holder(&'a PeerRecord),
}

impl Source<'_> {
    /// Starts with `summary`, and follows each mismatch with a more detailed summary of the known IDs.
    /// `None` after any failure.
    pub async fn scan_records(
        self,
        reads: &Reads,
        query: StepQuery<'_>,
        summary: IdSummary,
    ) -> Option<SourcePage> {
        match self.request_page(reads, query, summary).await? {
            Ok(page) => Some(page),
            Err(mismatch) => self.resolve_mismatch(reads, query, mismatch).await,
        }
    }

    /// Sends ever larger sketches of the known IDs, and at last their list.
    pub async fn resolve_mismatch(
        self,
        reads: &Reads,
        mut query: StepQuery<'_>,
        mut mismatch: Mismatch,
    ) -> Option<SourcePage> {
        let mut failed_cell_count = 0;
        loop {
            query.scope.last_id = mismatch.last_id;
            let known_ids = query.scope.select_ids(query.known_ids);
            // The counts show all differences if one set contains the other, as it usually does.
            let difference_count =
                (mismatch.candidate_count.abs_diff(known_ids.len())).max(2 * failed_cell_count);
            let summarize = move |ids: &[IdPrefix]| IdSummary::create(ids, difference_count);
            let (summary, id_count) = query.summarize_known_ids(reads, summarize).await;
            if id_count < known_ids.len() {
                query.scope.last_id = known_ids[id_count - 1];
            }
            let cell_count = summary.get_cell_count();
            match self.request_page(reads, query, summary).await? {
                Ok(page) => return Some(page),
                Err(next_mismatch) => (mismatch, failed_cell_count) = (next_mismatch, cell_count?),
            }
        }
    }

    /// One request, with `summary` as its known IDs. `None` after a failure or an invalid response.
    pub async fn request_page(
        self,
        reads: &Reads,
        query: StepQuery<'_>,
        summary: IdSummary,
    ) -> Option<Result<SourcePage, Mismatch>> {
        let mut request = ScanRequest {
            scope: query.scope,
            filter: None,
            max_record_count: query.max_record_count,
            known_ids: summary,
        };
        request.filter = query.filter.filter(|_| !request.is_probe()).cloned();
        let is_in_scope = |id| (query.scope.first_id..=query.scope.last_id).contains(&id);
        let (page, encoded) = match self.send_scan_request(reads, request).await? {
            ScanOutcome::Page(page, encoded) => (page, encoded),
            ScanOutcome::Mismatch(mismatch) => {
                return is_in_scope(mismatch.last_id).then_some(Err(mismatch));
            }
        };
        let records = verify_new_records(reads, query, encoded).await?;
        let is_valid = is_in_scope(page.last_id)
            && (matches!(self, Self::OwnStore)
                || !records.iter().any(|record| is_future_record(reads, record)));
        is_valid.then_some(Ok(SourcePage {
            last_id: page.last_id,
            records,
            answer: page.answer,
            // Without a filter, the reader has every candidate and need not trust a summary.
            candidates: (page.candidates)
                .filter(|summary| query.filter.is_some() && summary.is_within_limit()),
        }))
    }

    async fn send_scan_request(
        self,
        reads: &Reads,
        request: ScanRequest,
    ) -> Option<ScanOutcome<Vec<Bytes>>> {
        let Self::Holder(holder) = self else {
            return Some(match scan_local_records(reads, request).await? {
                ScanOutcome::Page(page, records) => {
                    let encoded = records.iter().map(|record| record.bytes().clone());
                    ScanOutcome::Page(page, encoded.collect())
                }
                ScanOutcome::Mismatch(mismatch) => ScanOutcome::Mismatch(mismatch),
            });
        };
        let response: ScanResponse =
            send_request(reads, holder, Request::Scan(request.into())).await?;
        Some(match response {
            ScanOutcome::Page(page, Some(batch)) => {
                let decoding = (reads.executor()).run_compute_job(move || decode_batch(&batch));
                ScanOutcome::Page(page, decoding.await.ok()?)
            }
            ScanOutcome::Page(page, None) => ScanOutcome::Page(page, Vec::new()),
            ScanOutcome::Mismatch(mismatch) => ScanOutcome::Mismatch(mismatch),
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
    let results = verify_records(reads, encoded).await.into_iter();
    let records: Vec<_> = results
        .map(|result| result.ok().filter(|it| query.scope.contains_record(it)))
        .collect::<Option<_>>()?;
    let Some(filter) = query.filter.filter(|_| !records.is_empty()).cloned() else {
        return Some(records);
    };
    let check_payloads = move || {
        let is_valid = (records.iter()).all(|record| filter.matches_payload(record.payload()));
        is_valid.then_some(records)
    };
    reads.executor().run_compute_job(check_payloads).await
}
