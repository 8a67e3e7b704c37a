//! The holder's side of reads and listings.

use lumen_completeness::{Verdict, Veto};
use lumen_core::{AddressRange, Record, RecordId};
use lumen_net::{NetError, Stream, TransferProgress, encode_batch};
use tokio::time::timeout;

use super::Reads;
use super::message::{
    Absence, GetResponse, LARGE_TARGET_BYTES, MAX_REQUEST_BYTES, REQUEST_TIMEOUT, Request,
    ScanOutcome, ScanResponse,
};
use super::scan::{list_local_saves, scan_local_records};

/// Serves one request of the read service. A response may take as long as the reader's link needs,
/// because the response budget preempts a stalled one.
pub(crate) async fn handle_stream(reads: &Reads, mut stream: Stream) -> Result<(), NetError> {
    let progress = TransferProgress::default();
    stream.set_progress(&progress);
    let receiving = stream.receive_request::<Request>(MAX_REQUEST_BYTES);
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
        Request::Get(id) => match timeout(REQUEST_TIMEOUT, read_local_record(reads, id)).await? {
            Ok(record) => {
                let response = GetResponse::Found(record.bytes().clone());
                stream.sender.send_urgent_response(&response).await
            }
            Err(absence) => {
                stream
                    .sender
                    .send_message(&GetResponse::Absent(absence))
                    .await
            }
        },
        Request::ReportedSlice => {
            let slice = reads.slice.watch_reported_slice().borrow().clone();
            stream.sender.send_message(&slice).await
        }
        Request::ListSaves(request) => {
            let saves = timeout(REQUEST_TIMEOUT, list_local_saves(reads, *request)).await?;
            stream.sender.send_urgent_response(&saves).await
        }
        Request::Scan(request) => {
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

/// The record or the meaning of its absence.
pub(super) async fn read_local_record(reads: &Reads, id: RecordId) -> Result<Record, Absence> {
    let look_up = async {
        if !reads.store.contains_record(&id.prefix()) {
            return Ok(None);
        }
        reads
            .run_store_job(move |store| store.read_record(&id))
            .await
    };
    let (result, mut answer) = (reads.slice)
        .answer_look_up(AddressRange::new(id.address(), 1), look_up)
        .await;
    let record = result.unwrap_or_else(|error| {
        tracing::warn!(%id, %error, "reading a record failed");
        answer.verdict = Verdict::Vetoed(Veto::Unreadable);
        None
    });
    record.ok_or_else(|| Absence {
        settled_holders: match answer.verdict {
            Verdict::Confirmed { .. } => reads.membership.list_settled_holders(id.address()),
            Verdict::Vetoed(_) => Default::default(),
        },
        answer,
    })
}
