//! The holder's side of reads and listings.

use bytes::Bytes;
use lumen_core::{AddressRange, Record, RecordId, Subject};
use lumen_net::{NetError, Stream, TransferProgress, encode_batch};
use lumen_quorum::{Ballot, KnownHistories};
use lumen_store::Store;
use tokio::time::timeout;

use super::Reads;
use super::message::{
    GetResponse, LARGE_TARGET_BYTES, MAX_REQUEST_BYTES, REQUEST_TIMEOUT, ReadRequest,
    RetractionVote, ScanOutcome, ScanResponse,
};
use super::retraction_requests;
use super::scan::scan_local_records;

/// The most retractions of one record in a response. All are by its author.
const MAX_RETRACTION_COUNT: usize = 256;

/// Serves one request of the read service. A response may take as long as the reader's link needs,
/// because the response budget preempts a stalled one.
pub(crate) async fn handle_stream(reads: &Reads, mut stream: Stream) -> Result<(), NetError> {
    let progress = TransferProgress::default();
    stream.set_progress(&progress);
    let receiving = stream.receive_request::<ReadRequest>(MAX_REQUEST_BYTES);
    let request = progress
        .run_until_stall(REQUEST_TIMEOUT, receiving)
        .await??;
    let Some(_reservation) = reads.response_budget.try_reserve_for_stream(
        stream.remote_id,
        request.get_max_response_bytes(),
        &stream.receiver,
    ) else {
        return Ok(());
    };
    match request {
        ReadRequest::Get(id, known) => {
            match timeout(REQUEST_TIMEOUT, read_local_record(reads, id, &known)).await? {
                (ballot, Ok(record)) => {
                    let response = GetResponse::Found(ballot, record.bytes().clone());
                    stream.sender.send_urgent_response(&response).await
                }
                (ballot, Err(retractions)) => {
                    let (unmatched, matched): (Vec<_>, Vec<_>) =
                        (retractions.into_iter()).partition(Record::is_unmatched_retraction);
                    let lacks_matched_form = |record: &Record| {
                        let matched_id = record.id().to_other_form();
                        !matched.iter().any(|it| it.id() == matched_id)
                    };
                    let response = GetResponse::Absent {
                        ballot,
                        retractions: encode_retractions(&matched),
                        has_omitted_retractions: matched.len() > MAX_RETRACTION_COUNT
                            || unmatched.iter().any(lacks_matched_form),
                    };
                    stream.sender.send_message(&response).await
                }
            }
        }
        ReadRequest::GetRetractions(subject, known) => {
            let reading = read_local_retractions(reads, subject, &known);
            let (mut ballot, retractions) = timeout(REQUEST_TIMEOUT, reading).await?;
            // A vote asserts that the list is whole.
            let is_truncated = retractions.len() > MAX_RETRACTION_COUNT;
            ballot.withhold_votes(is_truncated.then_some(AddressRange::FULL));
            let response = RetractionVote {
                ballot,
                retractions: encode_retractions(&retractions),
            };
            stream.sender.send_urgent_response(&response).await
        }
        ReadRequest::ReportedSlice => {
            let slice = reads.slice.watch_reported_slice().borrow().clone();
            stream.sender.send_message(&slice).await
        }
        ReadRequest::RetractionChanges(range, cursor) => {
            match retraction_requests::list_changes(reads, range, cursor) {
                Some(changes) => stream.sender.send_message(&changes).await,
                None => Ok(()),
            }
        }
        ReadRequest::Retractions(targets, first_id) => {
            let reading = retraction_requests::read_page(reads, targets, first_id);
            match timeout(REQUEST_TIMEOUT, reading).await? {
                Some(page) => stream.sender.send_message(&page).await,
                None => Ok(()),
            }
        }
        ReadRequest::Scan(request) => {
            let small_target = (request.target_bytes).filter(|bytes| *bytes < LARGE_TARGET_BYTES);
            let exceeds_target = |records: &[Record]| {
                let page_bytes: usize = records.iter().map(|record| record.bytes().len()).sum();
                small_target.is_some_and(|target_bytes| page_bytes > 2 * target_bytes)
            };
            let scanning = timeout(REQUEST_TIMEOUT, scan_local_records(reads, *request));
            let response: ScanResponse = match scanning.await? {
                Some(ScanOutcome::Page(page, records)) if records.is_empty() => {
                    ScanOutcome::Page(page, None)
                }
                Some(ScanOutcome::Page(_, records)) if exceeds_target(&records) => {
                    ScanOutcome::TargetTooSmall
                }
                Some(ScanOutcome::Page(page, records)) => {
                    let encoding = reads
                        .services
                        .executor()
                        .run_compute_job(move || encode_batch(&records));
                    ScanOutcome::Page(page, Some(encoding.await))
                }
                Some(ScanOutcome::Mismatch(mismatch)) => {
                    let response = ScanResponse::Mismatch(mismatch);
                    return stream.sender.send_urgent_response(&response).await;
                }
                Some(ScanOutcome::TargetTooSmall) | None => return Ok(()),
            };
            stream.sender.send_message(&response).await
        }
    }
}

fn encode_retractions(retractions: &[Record]) -> Vec<Bytes> {
    let retractions = retractions.iter().take(MAX_RETRACTION_COUNT);
    retractions.map(|it| it.bytes().clone()).collect()
}

/// A ballot, and the record or else its retractions in both forms. The ballot has no vote if one of those is
/// indexed but unreadable.
pub(super) async fn read_local_record(
    reads: &Reads,
    id: RecordId,
    known: &KnownHistories,
) -> (Ballot, Result<Record, Vec<Record>>) {
    let range = AddressRange::new(id.address(), 1);
    let open_ballot = reads.services.voting.open_ballot(&[range]);
    let (mut found, mut is_unreadable) = (Err(Vec::new()), false);
    // A retraction is indexed before its target is removed, so it is looked up second.
    if reads.services.store.contains_record(&id.prefix())
        || reads.services.store.may_be_withdrawn(&id.prefix())
    {
        let read = move |store: &Store| {
            (
                store.read_submitted_record(&id),
                store.read_retractions(&id),
            )
        };
        let (record, result) = reads.services.run_store_job(read).await;
        if let Some(error) = record.as_ref().err().or(result.as_ref().err()) {
            tracing::warn!(%id, %error, "reading a record failed");
            is_unreadable = true;
        }
        let mut retractions = result.unwrap_or_default();
        found = match record {
            Ok(Some(record)) => {
                retractions.retain(|it| it.withdraws(&record));
                match retractions.is_empty() {
                    true => Ok(record),
                    false => Err(retractions.iter().map(Record::to_matched_form).collect()),
                }
            }
            // A damaged copy has ended the vote by leaving the index, or only the prefix is equal.
            _ => Err(retractions),
        };
    }
    let mut ballot = reads.services.voting.close_ballot(open_ballot, known);
    ballot.withhold_votes(is_unreadable.then_some(range));
    (ballot, found)
}

/// A ballot, and the retractions with `subject` in both forms. The ballot has no vote if a retraction is
/// indexed but unreadable. It reads the disk only if the index has a candidate.
pub(super) async fn read_local_retractions(
    reads: &Reads,
    subject: Subject,
    known: &KnownHistories,
) -> (Ballot, Vec<Record>) {
    let (id, range) = (subject.0, AddressRange::new(subject.0.address(), 1));
    let open_ballot = reads.services.voting.open_ballot(&[range]);
    let mut result = Ok(Vec::new());
    let candidate_ids = reads.services.store.list_candidates([id.prefix()]);
    if candidate_ids.iter().any(|it| *it != id.prefix()) {
        let read = move |store: &Store| store.read_retractions(&id);
        result = (reads.services.run_store_job(read).await)
            .inspect_err(|error| tracing::warn!(%id, %error, "reading a retraction failed"));
    }
    let mut ballot = reads.services.voting.close_ballot(open_ballot, known);
    ballot.withhold_votes(result.is_err().then_some(range));
    let mut retractions = result.unwrap_or_default();
    retractions.retain(|it| it.subject() == subject);
    (ballot, retractions)
}
