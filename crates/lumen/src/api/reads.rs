//! Handlers that read records.

use std::borrow::Borrow;

use axum::Json;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use lumen_core::{Record, append_to_record_stream};
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{IdSegment, Parameters, accepts_media_type};
use super::{
    CONFIRMED_HEADER, DecodedRecord, ErrorResponse, FoundRecord, MISSING_COUNTS_HEADER,
    NEXT_CURSOR_HEADER, RECORD_STREAM_MEDIA_TYPE, RecordPage, SharedState, UNCOVERED_RANGES_HEADER,
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadParameters {
    /// Read only this peer's disk.
    #[serde(default)]
    local: bool,
}

/// Read one verified record: its bytes, or its fields with `Accept: application/json`.
#[utoipa::path(
    get, path = "/v1/records/{id}",
    params(("id" = String, Path, description = "The record ID"), ReadParameters),
    responses(
        (status = 200, description = "The record",
            headers(("lumen-confirmed" = bool, description = "Whether a quorum has confirmed that it was not withdrawn")),
            content(("application/octet-stream"), (FoundRecord<DecodedRecord> = "application/json"))),
        (status = 404, description = "The record does not exist", body = ErrorResponse),
        (status = 410, description = "The record was withdrawn", body = ErrorResponse,
            headers(("lumen-confirmed" = bool, description = "Whether a quorum has confirmed that it has no further retraction"))),
        (status = 503, description = "Not found, but absence is not established", body = ErrorResponse),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn read_record(
    state: SharedState,
    IdSegment(id): IdSegment,
    Parameters(parameters): Parameters<ReadParameters>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let (record, is_confirmed) = if parameters.local {
        let record = state.peer.read_local_record(id).await?;
        let create_error = || ApiError::NotFound("the record is not stored on this peer".into());
        (record.ok_or_else(create_error)?, false)
    } else {
        let found = state.peer.find_record(id).await?;
        (found.record, found.is_confirmed)
    };
    let body = if accepts_media_type(&headers, "application/json") {
        let record = DecodedRecord::from(&record);
        Json(FoundRecord {
            record,
            is_confirmed,
        })
        .into_response()
    } else {
        record.bytes().clone().into_response()
    };
    Ok(([(CONFIRMED_HEADER, is_confirmed.to_string())], body).into_response())
}

pub(super) fn encode_record_stream<R: Borrow<Record>>(page: &RecordPage<R>) -> Response {
    let mut stream = Vec::new();
    for record in &page.records {
        append_to_record_stream(&mut stream, record.borrow().bytes());
    }
    encode_binary_page(RECORD_STREAM_MEDIA_TYPE, stream, page)
}

/// `body` has the records of `page`, and the headers have its other fields.
pub(super) fn encode_binary_page<R>(
    media_type: &'static str,
    body: Vec<u8>,
    page: &RecordPage<R>,
) -> Response {
    let missing_counts = (!page.missing_counts.is_empty()).then(|| {
        let json = serde_json::json!(page.missing_counts).to_string();
        let escape_unit = |unit: u16| match unit {
            0x20..0x7f => char::from(unit as u8).to_string(),
            _ => format!("\\u{unit:04x}"),
        };
        [(
            MISSING_COUNTS_HEADER,
            String::from_iter(json.encode_utf16().map(escape_unit)),
        )]
    });
    (
        [(header::CONTENT_TYPE, media_type)],
        [(
            UNCOVERED_RANGES_HEADER,
            serde_json::json!(page.uncovered_ranges).to_string(),
        )],
        (page.next_cursor).map(|cursor| [(NEXT_CURSOR_HEADER, cursor.to_string())]),
        missing_counts,
        body,
    )
        .into_response()
}
