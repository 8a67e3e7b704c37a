//! Handlers that write records.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use lumen_core::{MAX_PAYLOAD_BYTES, MIN_RECORD_BYTES, split_record_stream};
use lumen_peer::writes;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{IdSegment, Parameters, read_body};
use super::{ErrorResponse, MAX_BATCH_BODY_BYTES, SharedState, WriteResult, WriteStatus};

const DEFAULT_TIMEOUT_MS: u32 = 30_000;
const LENGTH_PREFIX_BYTES: usize = size_of::<u32>();
/// The most well-formed records that fit a batch. It bounds the size of the response.
const MAX_BATCH_RECORDS: usize = MAX_BATCH_BODY_BYTES / (LENGTH_PREFIX_BYTES + MIN_RECORD_BYTES);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct TimeoutParameters {
    /// How long to wait for other peers; by default 30,000.
    timeout_ms: Option<u32>,
}

impl TimeoutParameters {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS).into())
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct PayloadParameters {
    /// Microseconds since the Unix epoch; by default network time.
    timestamp_us: Option<i64>,
    /// How long to wait for other peers; by default 30,000.
    timeout_ms: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct BatchParameters {
    /// How long to wait for other peers; by default 30,000.
    timeout_ms: Option<u32>,
    /// A shorter timeout that applies once every unsaved record is on 4 machines and lacks only a quorum.
    quorum_timeout_ms: Option<u32>,
    /// Refuse the batch unless this is the current write session.
    session: Option<u32>,
    /// Take the retractions of a backup as their authors' own. Forbidden once the network has a record.
    #[serde(default)]
    restore: bool,
}

/// Sign a payload with the peer's author key and save it.
#[utoipa::path(
    post, path = "/v1/records", params(PayloadParameters),
    request_body(content_type = "application/octet-stream", description = "Up to 65,536 bytes"),
    responses(
        (status = 201, description = "Saved", body = WriteResult),
        (status = 400, description = "Refused", body = WriteResult),
        (status = 503, description = "Pending", body = WriteResult),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn write_payload(
    state: SharedState,
    Parameters(parameters): Parameters<PayloadParameters>,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let PayloadParameters {
        timestamp_us,
        timeout_ms,
    } = parameters;
    let timestamp = timestamp_us.map(lumen_core::Timestamp);
    let timeout = TimeoutParameters { timeout_ms }.get_timeout();
    let (payload, _permit) = read_body(&state, body, MAX_PAYLOAD_BYTES).await?;
    let result = WriteResult::from(
        state
            .peer
            .write_payload(payload, timestamp, timeout)
            .await?,
    );
    let status = match result.status {
        WriteStatus::Saved => StatusCode::CREATED,
        WriteStatus::Pending => StatusCode::SERVICE_UNAVAILABLE,
        WriteStatus::Lost => StatusCode::INTERNAL_SERVER_ERROR,
        WriteStatus::Refused => StatusCode::BAD_REQUEST,
    };
    Ok((status, Json(result)))
}

/// Save signed records. The response has one write result per record, in order, as JSON Lines.
#[utoipa::path(
    post, path = "/v1/records/batch", params(BatchParameters),
    request_body(content_type = "application/vnd.lumen.record-stream", description = "Up to 16 MiB"),
    responses(
        (status = 200, description = "All are saved", body = WriteResult, content_type = "application/jsonl"),
        (status = 400, description = "Some are refused", body = WriteResult, content_type = "application/jsonl"),
        (status = 503, description = "Some are pending", body = WriteResult, content_type = "application/jsonl"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn write_batch(
    state: SharedState,
    Parameters(parameters): Parameters<BatchParameters>,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let (stream, _permit) = read_body(&state, body, MAX_BATCH_BODY_BYTES).await?;
    let BatchParameters {
        timeout_ms,
        quorum_timeout_ms,
        session,
        restore,
    } = parameters;
    let (records, total) = (
        split_batch(stream)?,
        TimeoutParameters { timeout_ms }.get_timeout(),
    );
    let timeout = writes::WriteTimeout {
        total,
        without_quorum: quorum_timeout_ms.map_or(total, |it| Duration::from_millis(it.into())),
    };
    let results = match session {
        None if restore => state.peer.restore_retractions(records, timeout).await?,
        Some(_) if restore => {
            let message = "`restore` and `session` exclude each other";
            return Err(ApiError::InvalidRequest(message.into()));
        }
        None => state.peer.write_records(records, timeout).await?,
        Some(session) => write_session_batch(state.clone(), session, records, timeout).await?,
    };
    let status = if results
        .iter()
        .all(|result| result.status == writes::PeerWriteStatus::Saved)
    {
        StatusCode::OK
    } else if results
        .iter()
        .any(|result| result.status == writes::PeerWriteStatus::Pending)
    {
        StatusCode::SERVICE_UNAVAILABLE
    } else {
        StatusCode::BAD_REQUEST
    };
    let lines = state
        .executor
        .run_compute_job(move || encode_results(results))
        .await;
    Ok((status, [(header::CONTENT_TYPE, "application/jsonl")], lines))
}

impl From<writes::RestoreError> for ApiError {
    fn from(error: writes::RestoreError) -> Self {
        match error {
            writes::RestoreError::NetworkHasRecords => Self::Forbidden(
                "`restore` is only for a network that has had no record and no recovery",
            ),
            writes::RestoreError::Unavailable => Self::Unavailable(error.to_string()),
            writes::RestoreError::Write(error) => error.into(),
        }
    }
}

async fn write_session_batch(
    state: SharedState,
    session: u32,
    records: Vec<Bytes>,
    timeout: writes::WriteTimeout,
) -> Result<Vec<writes::PeerWriteResult>, ApiError> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    // A disk job outlives a disconnect and a timeout, so a task holds the session lock.
    tokio::spawn(async move {
        let current_session = state.write_session.read().await;
        if *current_session != Some(session) {
            let message = format!("write session {session} has ended");
            return drop(sender.send(Err(ApiError::InvalidRequest(message))));
        }
        let result = state.peer.write_records(records, timeout).await;
        let has_failed = result.is_err();
        drop(sender.send(result.map_err(ApiError::from)));
        if has_failed {
            state.peer.wait_for_earlier_writes().await;
        }
    });
    receiver.await.expect("the task is never aborted")
}

/// Counts the entries before splitting, because 16 MiB can hold 4 million empty ones.
fn split_batch(stream: Bytes) -> Result<Vec<Bytes>, ApiError> {
    let mut remainders = std::iter::successors(Some(&stream[..]), |remainder| {
        let (length, rest) = remainder.split_first_chunk()?;
        rest.get(u32::from_be_bytes(*length) as usize..)
    });
    if remainders.nth(MAX_BATCH_RECORDS + 1).is_some() {
        return Err(ApiError::MalformedRecord(format!(
            "the record stream has more than {MAX_BATCH_RECORDS} entries"
        )));
    }
    split_record_stream(stream).map_err(|error| ApiError::MalformedRecord(error.to_string()))
}

fn encode_results(results: Vec<writes::PeerWriteResult>) -> Vec<u8> {
    let mut lines = Vec::new();
    for result in results {
        serde_json::to_writer(&mut lines, &WriteResult::from(result))
            .expect("a write result has a JSON form");
        lines.push(b'\n');
    }
    lines
}

/// Get the current result of an earlier write through this peer.
#[utoipa::path(
    get, path = "/v1/writes/{id}", params(("id" = String, Path, description = "The record ID")),
    responses(
        (status = 200, description = "Saved, pending or lost", body = WriteResult),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn get_write_result(
    state: SharedState,
    IdSegment(id): IdSegment,
) -> Result<Json<WriteResult>, ApiError> {
    match state.peer.get_write_result(id).await? {
        Some(result) => Ok(Json(result.into())),
        None => Err(ApiError::NotFound(format!(
            "this peer took no write with ID {id}"
        ))),
    }
}

/// Remove the writes that are lost so far from the status. Their write results stay `lost`.
#[utoipa::path(
    post, path = "/v1/lost-writes/dismiss",
    responses(
        (status = 204, description = "The dismissal is durable"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn dismiss_lost_writes(state: SharedState) -> Result<StatusCode, ApiError> {
    state.peer.dismiss_lost_writes().await?;
    Ok(StatusCode::NO_CONTENT)
}
