//! Handlers with which a client learns exactly which of its earlier writes the peer has taken.

use axum::Json;
use axum::response::Response;
use lumen_core::{AddressRange, IdPrefix, RING_LENGTH, Record};
use lumen_store::{Origin, Store, StoreError};

use super::error::ApiError;
use super::extract::Parameters;
use super::reads::encode_record_stream;
use super::{ErrorResponse, SharedState, WriteListParameters, WriteSession};

const PAGE_BYTES: usize = 4 << 20;

/// End the current write session and start a new one. Waits for the batches of the old session that
/// are in progress; later ones are refused.
#[utoipa::path(
    post, path = "/v1/write-session",
    responses(
        (status = 200, description = "The new session", body = WriteSession),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn start_write_session(state: SharedState) -> Json<WriteSession> {
    let session = WriteSession {
        session: rand::random(),
    };
    *state.write_session.write().await = Some(session.session);
    Json(session)
}

/// List one page of the records that were written through this peer, in ID order.
#[utoipa::path(
    get, path = "/v1/writes", params(WriteListParameters),
    responses(
        (status = 200, description = "The page", content_type = "application/vnd.lumen.record-stream"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_writes(
    state: SharedState,
    Parameters(parameters): Parameters<WriteListParameters>,
) -> Result<Response, ApiError> {
    let store = state.peer.store().clone();
    let (records, next_cursor) = state
        .executor
        .run_disk_job(move || read_page(&store, &parameters))
        .await?;
    Ok(encode_record_stream(&records, &[], next_cursor))
}

fn read_page(
    store: &Store,
    parameters: &WriteListParameters,
) -> Result<(Vec<Record>, Option<IdPrefix>), StoreError> {
    let cursor = parameters.cursor.unwrap_or(IdPrefix([0; 16]));
    let end_address = (parameters.last_address).map_or(RING_LENGTH, |last| u64::from(last) + 1);
    let index = store.get_index();
    let mut matches = index
        .iter_range(AddressRange::new(
            cursor.address(),
            end_address.saturating_sub(cursor.address().into()),
        ))
        .filter(|entry| entry.id >= cursor && Store::get_origin(entry) == Origin::Own)
        .filter(|entry| !parameters.pending || store.is_write_pending(&entry.id));
    let mut entries = Vec::new();
    let mut page_bytes = 0;
    while page_bytes < PAGE_BYTES
        && let Some(entry) = matches.next()
    {
        page_bytes += Store::get_size_bound(&entry);
        entries.push(entry);
    }
    entries.sort_unstable_by_key(|entry| entry.location);
    Ok((
        store.read_records(&entries)?,
        matches.next().map(|entry| entry.id),
    ))
}
