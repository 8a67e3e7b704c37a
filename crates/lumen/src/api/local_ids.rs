//! The streamed listing of the records on this peer.

use axum::body::Body;
use axum::http::header;
use axum::response::IntoResponse;
use futures::StreamExt;
use lumen_core::{Address, AddressRange, RING_LENGTH};
use lumen_store::{Store, StoreError};
use lumen_sync::RegionIndex;

use super::error::ApiError;
use super::{ErrorResponse, SharedState};

/// Each listing holds an index snapshot until its client has read the last line.
pub(super) const MAX_CONCURRENT_LISTINGS: usize = 16;
/// The mean number of IDs in one part of the response.
const IDS_PER_PART: usize = 8192;
const CONCURRENT_PART_COUNT: usize = 2;
/// At most 4 MiB of the largest records.
const RECORDS_PER_READ: usize = 64;

/// List the ID of every record that is durable on this peer, one per line, in ascending order.
#[utoipa::path(
    get, path = "/v1/local/ids",
    responses(
        (status = 200, description = "The IDs", body = String, content_type = "text/plain"),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_local_ids(state: SharedState) -> Result<impl IntoResponse, ApiError> {
    let permit = state
        .id_listing_permits
        .clone()
        .try_acquire_owned()
        .map_err(|_| ApiError::Overloaded)?;
    let index = state.peer.store().get_index();
    let part_count = index.len().div_ceil(IDS_PER_PART).next_power_of_two() as u64;
    let part_length = RING_LENGTH / part_count;
    let parts = futures::stream::iter(0..part_count).map(move |part_index| {
        let _held_until_the_stream_ends = &permit;
        let range = AddressRange::new((part_index * part_length) as Address, part_length);
        let (store, index) = (state.peer.store().clone(), index.clone());
        state
            .executor
            .run_disk_job(move || read_id_lines(&store, &index, range))
    });
    let body = Body::from_stream(parts.buffered(CONCURRENT_PART_COUNT));
    Ok(([(header::CONTENT_TYPE, "text/plain")], body))
}

/// Reads the records themselves, because the index holds only a prefix of each ID.
fn read_id_lines(
    store: &Store,
    index: &RegionIndex,
    range: AddressRange,
) -> Result<Vec<u8>, StoreError> {
    let mut entries: Vec<_> = index.iter_range(range).collect();
    entries.sort_unstable_by_key(|entry| entry.location);
    let mut ids = Vec::with_capacity(entries.len());
    for batch in entries.chunks(RECORDS_PER_READ) {
        ids.extend(store.read_records(batch)?.iter().map(|record| record.id()));
    }
    ids.sort_unstable();
    if ids.len() < entries.len() {
        // The retraction of a record that was removed since is only in a later snapshot.
        entries.retain(|entry| {
            ids.binary_search_by_key(&entry.id, |id| id.prefix())
                .is_err()
        });
        let later_index = store.get_index();
        for entry in entries {
            let later_entries = later_index.iter_range(AddressRange::new(entry.id.address(), 1));
            let records = store.read_records(&Vec::from_iter(later_entries))?;
            ids.extend(records.iter().map(|record| record.id()));
        }
        ids.sort_unstable();
        ids.dedup();
    }
    let lines = ids.iter().map(|id| {
        let mut line = [b'\n'; 65];
        hex::encode_to_slice(id.0, &mut line[..64]).expect("an ID has 64 digits");
        line
    });
    Ok(lines.collect::<Vec<_>>().into_flattened())
}

#[test]
fn record_that_is_withdrawn_after_the_snapshot_is_replaced_by_its_retraction() -> anyhow::Result<()>
{
    use lumen_core::{Retraction, SecretKey, Timestamp, VerifiedRecord};
    use lumen_store::{Origin, OsFileSystem};

    let directory = tempfile::tempdir()?;
    let file_system = OsFileSystem::open(directory.path())?;
    let store = Store::open(file_system, Default::default())?;
    let key = SecretKey::from_bytes([1; 32]);
    let record = VerifiedRecord::sign(&key, Timestamp(1), b"orchid")?;
    let content = Retraction {
        target: record.id(),
        successor: None,
    };
    let retraction = VerifiedRecord::sign_retraction(&key, Timestamp(1), content);
    store.append_records(&[record], Origin::Replica)?;
    let index = store.get_index();
    store.append_records(std::slice::from_ref(&retraction), Origin::Replica)?;
    let lines = read_id_lines(&store, &index, AddressRange::FULL)?;
    assert_eq!(String::from_utf8(lines)?, format!("{}\n", retraction.id()));
    Ok(())
}
