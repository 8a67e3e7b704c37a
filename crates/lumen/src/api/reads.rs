//! Handlers that read records.

use axum::Json;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use lumen_core::{Address, AddressRange, IdPrefix, Record, Timestamp, append_to_record_stream};
use lumen_peer::reads::ListQuery;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{IdSegment, Parameters, accepts_media_type};
use super::{
    DecodedRecord, ErrorResponse, ListParameters, MAX_PAGE_RECORDS, NEXT_CURSOR_HEADER,
    RECORD_STREAM_MEDIA_TYPE, RecordPage, SharedState, UNCOVERED_RANGES_HEADER,
};

const DEFAULT_PAGE_RECORDS: usize = 1000;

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
            content(("application/octet-stream"), (DecodedRecord = "application/json"))),
        (status = 404, description = "The record does not exist", body = ErrorResponse),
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
    let record = if parameters.local {
        let record = state.peer.read_local_record(id).await?;
        record.ok_or_else(|| ApiError::NotFound("the record is not stored on this peer".into()))?
    } else {
        state.peer.read_record(id).await?
    };
    Ok(if accepts_media_type(&headers, "application/json") {
        Json(DecodedRecord::from(&record)).into_response()
    } else {
        record.bytes().clone().into_response()
    })
}

/// List one page of the network's records, in ID order.
#[utoipa::path(
    get, path = "/v1/records", params(ListParameters),
    responses(
        (status = 200, description = "The page",
            content((RecordPage<DecodedRecord> = "application/json"), ("application/vnd.lumen.record-stream"))),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_records(
    state: SharedState,
    Parameters(parameters): Parameters<ListParameters>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_RECORDS);
    if !(1..=MAX_PAGE_RECORDS).contains(&limit) {
        return Err(ApiError::InvalidRequest(format!(
            "limit is {limit}, but must be 1 to {MAX_PAGE_RECORDS}"
        )));
    }
    let query = ListQuery {
        since: parameters.since_us.map(Timestamp),
        until: parameters.until_us.map(Timestamp),
        author: parameters.author,
        filter: None,
        known_ids: Vec::new(),
        cursor: parameters.cursor.unwrap_or(IdPrefix([0; 16])),
        last_address: parameters.last_address.unwrap_or(Address::MAX),
        max_record_count: limit,
    };
    let page = state.peer.list_records(query).await?;
    let encode_page = if accepts_media_type(&headers, RECORD_STREAM_MEDIA_TYPE) {
        encode_stream_page
    } else {
        encode_json_page
    };
    Ok(state
        .executor
        .run_compute_job(move || encode_page(page))
        .await)
}

fn encode_json_page(page: lumen_peer::reads::RecordPage) -> Response {
    Json(RecordPage {
        records: page
            .records
            .iter()
            .map(|record| DecodedRecord::from(&**record))
            .collect(),
        uncovered_ranges: page.uncovered_ranges,
        next_cursor: page.next_cursor,
    })
    .into_response()
}

fn encode_stream_page(page: lumen_peer::reads::RecordPage) -> Response {
    let records = page.records.iter().map(|record| &**record);
    encode_record_stream(records, &page.uncovered_ranges, page.next_cursor)
}

pub(super) fn encode_record_stream<'a>(
    records: impl IntoIterator<Item = &'a Record>,
    uncovered_ranges: &[AddressRange],
    next_cursor: Option<IdPrefix>,
) -> Response {
    let mut stream = Vec::new();
    for record in records {
        append_to_record_stream(&mut stream, record.bytes());
    }
    encode_binary_page(
        RECORD_STREAM_MEDIA_TYPE,
        stream,
        uncovered_ranges,
        next_cursor,
    )
}

pub(super) fn encode_binary_page(
    media_type: &'static str,
    body: Vec<u8>,
    uncovered_ranges: &[AddressRange],
    next_cursor: Option<IdPrefix>,
) -> Response {
    (
        [(header::CONTENT_TYPE, media_type)],
        [(
            UNCOVERED_RANGES_HEADER,
            serde_json::json!(uncovered_ranges).to_string(),
        )],
        next_cursor.map(|cursor| [(NEXT_CURSOR_HEADER, cursor.to_string())]),
        body,
    )
        .into_response()
}
