//! Handlers that list the network's records.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::RawQuery;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use lumen_core::{Address, IdPrefix, Record, Timestamp};
use lumen_peer::reads::{ListQuery, MAX_KNOWN_ID_COUNT};
use lumen_query::{Columns, Filter, FilterOptions};
use serde_json::value::RawValue;

use super::error::ApiError;
use super::extract::{accepts_media_type, parse_parameters, read_body};
use super::reads::{encode_binary_page, encode_record_stream};
use super::{
    ApiState, DecodedRecord, DecodedRetraction, ErrorResponse, ListParameters, MAX_PAGE_RECORDS,
    OWN_AUTHOR, PARQUET_MEDIA_TYPE, RECORD_STREAM_MEDIA_TYPE, RecordPage, SharedState,
    decode_id_prefixes,
};
use crate::export::{self, write_json_line};

const DEFAULT_PAGE_RECORDS: usize = 1000;
/// A page ends once its chosen columns have this size.
const TARGET_COLUMN_BYTES: usize = 4 << 20;

/// The parameters that apply after the holders have returned a page.
struct PageLayout {
    filter: Option<Filter>,
    columns: Option<Columns>,
    copies_text: bool,
    lists_retractions: bool,
    lists_unmatched_retractions: bool,
}

/// List one page of the network's records, in ID order.
#[utoipa::path(
    get, path = "/v1/records", params(ListParameters),
    responses(
        (status = 200, description = "The page",
            content((RecordPage<DecodedRecord> = "application/json"),
                ("application/vnd.lumen.record-stream"), ("application/vnd.apache.parquet"))),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_records(
    state: SharedState,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let (query, layout) = parse_query(&state, query)?;
    read_page(&state, query, layout, &headers).await
}

/// List one page of the network's records, without those that the client already has.
#[utoipa::path(
    post, path = "/v1/new-records", params(ListParameters),
    request_body(description = "The first 16 bytes of up to 262,144 IDs", content(("application/octet-stream"))),
    responses(
        (status = 200, description = "The page",
            content((RecordPage<DecodedRecord> = "application/json"),
                ("application/vnd.lumen.record-stream"), ("application/vnd.apache.parquet"))),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_new_records(
    state: SharedState,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (mut query, layout) = parse_query(&state, query)?;
    let max_bytes = MAX_KNOWN_ID_COUNT * size_of::<IdPrefix>();
    let (body, _reservation) = read_body(&state, body, max_bytes).await?;
    let (first_id, last_address) = (query.cursor, query.last_address);
    let decode_ids = move || {
        let mut ids = decode_id_prefixes(&body).map_err(ApiError::InvalidRequest)?;
        // A retraction from the cursor on can name a lower ID with its address.
        ids.retain(|id| (first_id.address()..=last_address).contains(&id.address()));
        ids.sort_unstable_by_key(|id| id.to_u128());
        ids.dedup();
        Ok::<_, ApiError>(ids)
    };
    query.known_ids = state.executor.run_compute_job(decode_ids).await?;
    read_page(&state, query, layout, &headers).await
}

fn parse_query(
    state: &ApiState,
    query: Option<String>,
) -> Result<(ListQuery, PageLayout), ApiError> {
    let own_author_pair =
        std::cell::LazyCell::new(|| format!("author={}", state.peer.get_status().author));
    let pairs = query.as_deref().unwrap_or_default().split('&');
    let parameters: ListParameters =
        parse_parameters(pairs.map(|pair| match pair.split_once('=') {
            Some(("author", OWN_AUTHOR)) => own_author_pair.as_str(),
            _ => pair,
        }))?;
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_RECORDS);
    if !(1..=MAX_PAGE_RECORDS).contains(&limit) {
        return Err(ApiError::InvalidRequest(format!(
            "limit is {limit}, but must be 1 to {MAX_PAGE_RECORDS}"
        )));
    }
    let options = FilterOptions {
        species: parameters.species,
        area: parameters.area,
        equalities: parameters.equalities,
        ranges: parameters.ranges,
    };
    let filter = options.build_filter()?;
    let query = ListQuery {
        since: parameters.since_us.map(Timestamp),
        until: parameters.until_us.map(Timestamp),
        author: parameters.author,
        filter: filter.clone(),
        known_ids: Vec::new(),
        omits_unrelated_retractions: parameters.unmatched_retractions != Some(true)
            && (parameters.retractions != Some(true)
                || parameters.known_targets_only == Some(true)),
        cursor: parameters.cursor.unwrap_or(IdPrefix([0; 16])),
        last_address: parameters.last_address.unwrap_or(Address::MAX),
        max_record_count: limit,
    };
    let layout = PageLayout {
        filter,
        columns: Columns::parse(&parameters.columns)?,
        copies_text: parameters.text_copies.unwrap_or(false),
        lists_retractions: parameters.retractions.unwrap_or(false),
        lists_unmatched_retractions: parameters.unmatched_retractions.unwrap_or(false),
    };
    Ok((query, layout))
}

async fn read_page(
    state: &ApiState,
    mut query: ListQuery,
    layout: PageLayout,
    headers: &HeaderMap,
) -> Result<Response, ApiError> {
    let is_parquet = accepts_media_type(headers, PARQUET_MEDIA_TYPE);
    let is_stream = !is_parquet && accepts_media_type(headers, RECORD_STREAM_MEDIA_TYPE);
    let encode_page = if is_parquet {
        encode_parquet_page
    } else if !is_stream {
        encode_json_page
    } else if layout.columns.is_none() {
        encode_stream_page
    } else {
        let message = "columns do not apply to a record stream, because a signature covers the whole payload; accept JSON or Parquet";
        return Err(ApiError::InvalidRequest(message.into()));
    };
    if layout.lists_unmatched_retractions && !is_stream {
        let message = "unmatched_retractions applies only to a record stream";
        return Err(ApiError::InvalidRequest(message.into()));
    }
    let layout = Arc::new(layout);
    loop {
        let (mut page, layout) = (
            state.peer.list_records(query.clone()).await?,
            layout.clone(),
        );
        if !layout.lists_retractions {
            page.retractions.clear();
            // Only a client that takes retractions needs whole addresses.
            if let Some(next) = page.records.get(query.max_record_count)
                && !layout.lists_unmatched_retractions
            {
                page.next_cursor = Some(next.id().prefix());
                page.records.truncate(query.max_record_count);
            }
        }
        page.unmatched_retractions.retain(|record| {
            let matched_id = record.id().prefix().to_other_form();
            let search =
                (page.retractions).binary_search_by_key(&matched_id, |it| it.id().prefix());
            layout.lists_unmatched_retractions && search.is_err()
        });
        let job = move || {
            let filter = layout.filter.as_ref();
            let (mut records, mut column_bytes) = (Vec::new(), 0);
            for (index, record) in page.records.iter().enumerate() {
                let (payload, timestamp_us) = (record.payload(), record.timestamp().0);
                // Many columns can repeat one large field, so the size of the records is no bound.
                if column_bytes >= TARGET_COLUMN_BYTES
                    && record.address() != page.records[0].address()
                {
                    return Err(index);
                }
                column_bytes += (layout.columns.as_ref())
                    .map_or(0, |it| it.project_payload(payload, timestamp_us).len());
                records.push(&**record);
            }
            let missing_counts = filter.map(|it| it.name_missing_counts(&page.missing_counts));
            let retractions = page.retractions.iter().map(|record| &**record);
            let retractions = match is_stream {
                true => {
                    records.extend(retractions);
                    records.extend(page.unmatched_retractions.iter().map(|record| &**record));
                    records.sort_by_key(|record| record.id());
                    Vec::new()
                }
                false => retractions
                    .filter_map(DecodedRetraction::from_record)
                    .collect(),
            };
            let page = RecordPage {
                records,
                retractions,
                uncovered_ranges: page.uncovered_ranges,
                missing_counts: missing_counts.unwrap_or_default(),
                next_cursor: page.next_cursor,
            };
            Ok(encode_page(&page, &layout))
        };
        match state.executor.run_compute_job(job).await {
            Ok(response) => return Ok(response),
            // Only the holders can count the missing values of a shorter page.
            Err(record_count) => query.max_record_count = record_count,
        }
    }
}

fn encode_json_page(page: &RecordPage<&Record>, layout: &PageLayout) -> Response {
    let records = page.records.iter().copied();
    let Some(columns) = &layout.columns else {
        let records = records.map(DecodedRecord::from).collect();
        return Json(page.replace_records(records)).into_response();
    };
    let encode_row = |record| -> serde_json::Result<Box<RawValue>> {
        let mut line = Vec::new();
        write_json_line(&mut line, record, Some(columns))?;
        serde_json::from_slice(&line)
    };
    let rows = records.map(|record| encode_row(record).expect("a row is JSON"));
    Json(page.replace_records(rows.collect())).into_response()
}

fn encode_stream_page(page: &RecordPage<&Record>, _: &PageLayout) -> Response {
    encode_record_stream(page)
}

fn encode_parquet_page(page: &RecordPage<&Record>, layout: &PageLayout) -> Response {
    let body = export::encode_parquet_page(page, layout.columns.clone(), layout.copies_text);
    encode_binary_page(PARQUET_MEDIA_TYPE, body, page)
}
