//! Handlers with which a client learns exactly which of its earlier writes the peer has taken.

use axum::Json;
use axum::body::Body;
use axum::response::Response;
use lumen_core::{Address, AddressRange, IdPrefix, Record};
use lumen_store::{Origin, Store, StoreError};
use lumen_sync::{IndexEntry, RegionIndex};
use rayon::iter::Either;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{Parameters, read_body};
use super::reads::{encode_binary_page, encode_record_stream};
use super::{
    ErrorResponse, IdSum, MAX_PAGE_RECORDS, RecordPage, SharedState, WriteListParameters,
    WriteSession, decode_id_prefixes,
};

const PAGE_BYTES: usize = 4 << 20;
const OUTBOX_ENTRIES_PER_READ: usize = 256;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct LookupParameters {
    /// Return only the records that are not yet saved.
    pending: bool,
}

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

/// List one page of the records that were written through this peer. The pages are in ID order, but
/// the records of a page are not.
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
    let job = move || read_page(&store, iter_writes(&store, &store.get_index(), &parameters));
    Ok(state.executor.run_disk_job(job).await?)
}

/// List one page of the 16-byte ID prefixes of the records that were written through this peer, in
/// ascending order.
#[utoipa::path(
    get, path = "/v1/write-ids", params(WriteListParameters),
    responses(
        (status = 200, description = "The page", content_type = "application/octet-stream"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_write_ids(
    state: SharedState,
    Parameters(parameters): Parameters<WriteListParameters>,
) -> Response {
    let store = state.peer.store().clone();
    let job = move || {
        let index = store.get_index();
        let mut ids = iter_writes(&store, &index, &parameters).map(|entry| entry.id.0);
        let page = Vec::from_iter(ids.by_ref().take(PAGE_BYTES / size_of::<IdPrefix>()));
        let next_cursor = ids.next().map(IdPrefix);
        let body = page.into_flattened();
        encode_binary_page(
            "application/octet-stream",
            body,
            &RecordPage::<()>::new(Vec::new(), next_cursor),
        )
    };
    state.executor.run_compute_job(job).await
}

/// Count and sum the ID prefixes of all pages of `GET /v1/write-ids`.
#[utoipa::path(
    get, path = "/v1/write-ids/sum", params(WriteListParameters),
    responses(
        (status = 200, description = "The count and sum", body = IdSum),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn sum_write_ids(
    state: SharedState,
    Parameters(parameters): Parameters<WriteListParameters>,
) -> Json<IdSum> {
    let store = state.peer.store().clone();
    let job = move || {
        let mut sum = IdSum::default();
        sum.extend(iter_writes(&store, &store.get_index(), &parameters).map(|entry| entry.id));
        sum
    };
    Json(state.executor.run_compute_job(job).await)
}

/// Read one page of the given records, omitting those that were not written through this peer.
#[utoipa::path(
    post, path = "/v1/write-lookup", params(LookupParameters),
    request_body(content_type = "application/octet-stream", description = "Up to 10,000 ID prefixes of 16 bytes"),
    responses(
        (status = 200, description = "The page", content_type = "application/vnd.lumen.record-stream"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn look_up_writes(
    state: SharedState,
    Parameters(LookupParameters { pending }): Parameters<LookupParameters>,
    body: Body,
) -> Result<Response, ApiError> {
    let (body, _permit) = read_body(&state, body, MAX_PAGE_RECORDS * size_of::<IdPrefix>()).await?;
    let mut ids = decode_id_prefixes(&body).map_err(ApiError::InvalidRequest)?;
    let store = state.peer.store().clone();
    let job = move || {
        ids.sort_unstable();
        ids.dedup();
        let index = store.get_index();
        let entries = ids.iter().filter_map(|id| index.get(id));
        read_page(
            &store,
            entries
                .filter(is_own_record)
                .filter(|entry| !pending || store.is_write_pending(&entry.id)),
        )
    };
    Ok(state.executor.run_disk_job(job).await?)
}

/// In ID order.
pub(super) fn iter_writes(
    store: &Store,
    index: &RegionIndex,
    parameters: &WriteListParameters,
) -> impl Iterator<Item = IndexEntry> {
    let cursor = parameters.cursor.unwrap_or(IdPrefix([0; 16]));
    let last_address = parameters.last_address.unwrap_or(Address::MAX);
    if parameters.pending {
        let entries = iter_outbox(store, cursor);
        return Either::Left(entries.take_while(move |entry| entry.id.address() <= last_address));
    }
    let length = (u64::from(last_address) + 1).saturating_sub(cursor.address().into());
    let entries = index.iter_range(AddressRange::new(cursor.address(), length));
    Either::Right(entries.filter(move |entry| entry.id >= cursor && is_own_record(entry)))
}

/// The entries from `cursor` on, in ID order.
fn iter_outbox(store: &Store, cursor: IdPrefix) -> impl Iterator<Item = IndexEntry> {
    let mut previous_id = cursor.to_u128().checked_sub(1).map(IdPrefix::from_u128);
    std::iter::from_fn(move || {
        let entries = store.list_pending_writes(previous_id, OUTBOX_ENTRIES_PER_READ);
        previous_id = Some(entries.last()?.id);
        Some(entries)
    })
    .flatten()
}

fn is_own_record(entry: &IndexEntry) -> bool {
    Store::get_origin(entry) == Origin::Own
}

/// `matches` are in ID order.
fn read_page(
    store: &Store,
    matches: impl Iterator<Item = IndexEntry>,
) -> Result<Response, StoreError> {
    let (records, next_cursor) = read_page_records(store, matches)?;
    Ok(encode_record_stream(&RecordPage::new(records, next_cursor)))
}

/// Returns the first of `matches`, which are in ID order, and the ID of the next one.
pub(super) fn read_page_records(
    store: &Store,
    mut matches: impl Iterator<Item = IndexEntry>,
) -> Result<(Vec<Record>, Option<IdPrefix>), StoreError> {
    let mut entries = Vec::new();
    let mut page_bytes = 0;
    while page_bytes < PAGE_BYTES
        && let Some(entry) = matches.next()
    {
        page_bytes += Store::get_size_bound(&entry);
        entries.push(entry);
    }
    let next_cursor = matches.next().map(|entry| entry.id);
    Ok((store.read_records(&entries)?, next_cursor))
}

#[cfg(test)]
mod tests {
    use lumen_core::{SecretKey, Timestamp, VerifiedRecord};
    use lumen_store::{OsFileSystem, StoreOptions};

    use super::*;

    #[test]
    fn pending_listing_has_the_unsaved_writes_from_cursor_to_last_address() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let store = Store::open(
            OsFileSystem::open(directory.path())?,
            StoreOptions::default(),
        )?;
        let key = SecretKey::from_bytes([1; 32]);
        let records = (0..4 * OUTBOX_ENTRIES_PER_READ as i64)
            .map(|index| VerifiedRecord::sign(&key, Timestamp(index), b"row"))
            .collect::<Result<Vec<_>, _>>()?;
        let (replicas, own_records) = records.split_at(100);
        store.append_records(replicas, Origin::Replica)?;
        store.append_records(own_records, Origin::Own)?;
        let mut ids = Vec::from_iter(own_records.iter().map(|record| record.id().prefix()));
        store.mark_saved(&[(ids.drain(..100).collect(), Vec::new())], Timestamp(0))?;
        ids.sort_unstable();
        let successor = IdPrefix::from_u128(ids[10].to_u128() + 1);
        for (cursor, last_address, expected) in [
            (None, None, &ids[..]),
            (Some(ids[10]), Some(ids[700].address()), &ids[10..=700]),
            (Some(successor), None, &ids[11..]),
            (Some(ids[10]), Some(ids[9].address()), &[]),
        ] {
            let parameters = WriteListParameters {
                cursor,
                last_address,
                pending: true,
            };
            let index = store.get_index();
            let listed_ids = iter_writes(&store, &index, &parameters).map(|entry| entry.id);
            assert_eq!(Vec::from_iter(listed_ids), expected);
        }
        Ok(())
    }
}
