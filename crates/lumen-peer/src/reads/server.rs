//! The holder's side of reads and listings.

use lumen_completeness::Verdict;
use lumen_core::{AddressRange, Record, RecordId};
use lumen_net::{NetError, Stream, encode_batch};
use tokio::time::timeout;

use super::Reads;
use super::message::{
    Absence, GetResponse, MAX_REQUEST_BYTES, REQUEST_TIMEOUT, Request, ScanOutcome, ScanResponse,
};
use super::scan::scan_local_records;

/// Serves one request of the read service.
pub(crate) async fn handle_stream(reads: &Reads, stream: Stream) -> Result<(), NetError> {
    timeout(REQUEST_TIMEOUT, serve_request(reads, stream))
        .await
        .unwrap_or(Err(NetError::Timeout))
}

async fn serve_request(reads: &Reads, mut stream: Stream) -> Result<(), NetError> {
    let request: Request = stream.receive_request(MAX_REQUEST_BYTES).await?;
    let Some(_reservation) = reads.response_budget.try_reserve_for_stream(
        stream.remote_id,
        request.get_max_response_bytes(),
        &stream.receiver,
    ) else {
        return Ok(());
    };
    match request {
        Request::Get(id) => {
            let response = match read_local_record(reads, id).await {
                Some(Ok(record)) => GetResponse::Found(record.bytes().clone()),
                Some(Err(absence)) => GetResponse::Absent(absence),
                None => return Ok(()),
            };
            stream.sender.send_message(&response).await
        }
        Request::Scan(request) => {
            let response: ScanResponse = match scan_local_records(reads, *request).await {
                Some(ScanOutcome::Page(page, records)) if records.is_empty() => {
                    ScanOutcome::Page(page, None)
                }
                Some(ScanOutcome::Page(page, records)) => {
                    let encoding = reads
                        .executor()
                        .run_compute_job(move || encode_batch(&records));
                    ScanOutcome::Page(page, Some(encoding.await))
                }
                Some(ScanOutcome::Mismatch(mismatch)) => ScanOutcome::Mismatch(mismatch),
                None => return Ok(()),
            };
            stream.sender.send_message(&response).await
        }
    }
}

/// The record or the meaning of its absence; `None` if the store failed.
pub(super) async fn read_local_record(
    reads: &Reads,
    id: RecordId,
) -> Option<Result<Record, Absence>> {
    let look_up = async {
        if !reads.store.contains_record(&id.prefix()) {
            return Ok(None);
        }
        reads
            .run_store_job(move |store| store.read_record(&id))
            .await
    };
    let (result, answer) = (reads.slice)
        .answer_look_up(AddressRange::new(id.address(), 1), look_up)
        .await;
    let record = result.inspect_err(|error| tracing::warn!(%id, %error, "reading a record failed"));
    Some(record.ok()?.ok_or_else(|| Absence {
        settled_holders: match answer.verdict {
            Verdict::Confirmed { .. } => reads.membership.list_settled_holders(id.address()),
            Verdict::Vetoed(_) => Default::default(),
        },
        answer,
    }))
}
