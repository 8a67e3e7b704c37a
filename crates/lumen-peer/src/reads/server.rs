//! The holder's side of reads and listings.

use lumen_core::{AddressRange, ChunkState, Record, RecordId};
use lumen_net::{NetError, Stream, TransferProgress, encode_batch};
use lumen_quorum::{Ballot, KnownHistories};
use lumen_store::Store;
use tokio::time::timeout;

use super::Reads;
use super::message::{
    GetResponse, LARGE_TARGET_BYTES, MAX_REQUEST_BYTES, REQUEST_TIMEOUT, ReadRequest, ScanOutcome,
    ScanResponse,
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
                Ok(record) => {
                    let response = match can_miss_retraction(reads, &record) {
                        true => GetResponse::Unconfirmed(record.bytes().clone()),
                        false => GetResponse::Found(record.bytes().clone()),
                    };
                    stream.sender.send_urgent_response(&response).await
                }
                Err((ballot, mut retractions)) => {
                    retractions.retain(|it| !it.is_unmatched_retraction());
                    retractions.truncate(MAX_RETRACTION_COUNT);
                    let response =
                        match Vec::from_iter(retractions.iter().map(|it| it.bytes().clone())) {
                            encoded if encoded.is_empty() => GetResponse::Absent(ballot),
                            encoded => GetResponse::Retracted(ballot, encoded),
                        };
                    stream.sender.send_message(&response).await
                }
            }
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

/// The record, or else a ballot and the record's retractions in both forms. The ballot has no vote if one of those is
/// indexed but unreadable.
pub(super) async fn read_local_record(
    reads: &Reads,
    id: RecordId,
    known: &KnownHistories,
) -> Result<Record, (Ballot, Vec<Record>)> {
    let range = AddressRange::new(id.address(), 1);
    let open_ballot = reads.services.voting.open_ballot(&[range]);
    let (mut retractions, mut is_unreadable) = (Vec::new(), false);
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
        retractions = result.unwrap_or_default();
        // Otherwise a damaged copy has ended the vote by leaving the index, or only the prefix is equal.
        if let Ok(Some(record)) = record {
            retractions.retain(|it| it.withdraws(&record));
            if retractions.is_empty() {
                return Ok(record);
            }
            retractions = retractions.iter().map(Record::to_matched_form).collect();
        }
    }
    let mut ballot = reads.services.voting.close_ballot(open_ballot, known);
    ballot.withhold_votes(is_unreadable.then_some(range));
    Err((ballot, retractions))
}

/// Whether a retraction of the stored `record` may have been saved long ago without reaching this peer.
pub(super) fn can_miss_retraction(reads: &Reads, record: &Record) -> bool {
    let slice = reads.slice.watch_reported_slice();
    record.retraction().is_none()
        && slice.borrow().get_state_at(record.address()) != Some(ChunkState::Complete)
}
