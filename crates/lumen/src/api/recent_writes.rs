//! The records that were most recently written through this peer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use lumen_core::{AddressRange, Timestamp};
use lumen_store::{Origin, Store, StoreError, WriteState};
use lumen_sync::IndexEntry;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::error::ApiError;
use super::extract::Parameters;
use super::{DecodedRecord, ErrorResponse, SharedState, WriteStatus};

const DEFAULT_RECORD_COUNT: usize = 20;
const MAX_RECORD_COUNT: usize = 1000;
const MAX_RECORD_BYTES: usize = 2 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct RecentWriteParameters {
    /// The most records: 1 to 1,000, by default 20.
    limit: Option<usize>,
}

/// The response of `GET /v1/recent-writes`.
#[derive(Serialize, ToSchema)]
pub(super) struct RecentWrites {
    /// The pending records, newest first, and then the saved ones, latest save first.
    records: Vec<RecentWrite>,
}

#[derive(Serialize, ToSchema)]
struct RecentWrite {
    #[serde(flatten)]
    record: DecodedRecord,
    status: WriteStatus,
}

/// List up to 2 MiB of the records that were most recently written through this peer.
#[utoipa::path(
    get, path = "/v1/recent-writes", params(RecentWriteParameters),
    responses(
        (status = 200, description = "The records", body = RecentWrites),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn list_recent_writes(
    state: SharedState,
    Parameters(parameters): Parameters<RecentWriteParameters>,
) -> Result<Json<RecentWrites>, ApiError> {
    let limit = parameters.limit.unwrap_or(DEFAULT_RECORD_COUNT);
    if !(1..=MAX_RECORD_COUNT).contains(&limit) {
        return Err(ApiError::InvalidRequest(format!(
            "limit is {limit}, but must be 1 to {MAX_RECORD_COUNT}"
        )));
    }
    let guard = state.index_scan_lock.clone().lock_owned().await;
    let store = state.peer.store().clone();
    let job = move || {
        let _guard = guard;
        read_recent_writes(&store, limit)
    };
    let records = state.executor.run_disk_job(job).await?;
    Ok(Json(RecentWrites { records }))
}

/// Neither a timestamp, which the author chooses, nor a location, which compaction changes, says
/// when a record was saved. Its receipt does.
fn read_recent_writes(store: &Store, limit: usize) -> Result<Vec<RecentWrite>, StoreError> {
    let index = store.get_index();
    let mut entries = BTreeMap::new();
    if store.get_statistics().pending_write_count > 0 {
        index.iter_range(AddressRange::FULL).for_each(|entry| {
            let is_candidate = Store::get_origin(&entry) == Origin::Own
                && (entries.len() < limit || entries.keys().next() < Some(&{ entry.location }));
            if is_candidate && store.is_write_pending(&entry.id) {
                entries.insert(entry.location, entry);
                if entries.len() > limit {
                    entries.pop_first();
                }
            }
        });
    }
    let mut entries: Vec<IndexEntry> = entries.into_values().rev().collect();
    if entries.len() < limit {
        let ids = store.list_latest_saved_writes(Timestamp::MIN, limit);
        let saved_entries = ids.iter().rev().filter_map(|id| index.get(id));
        let saved_entries = Vec::from_iter(saved_entries.filter(|entry| !entries.contains(entry)));
        entries.extend(saved_entries);
        entries.truncate(limit);
    }
    let mut record_bytes = 0;
    entries.retain(|entry| {
        record_bytes += Store::get_size_bound(entry);
        record_bytes <= MAX_RECORD_BYTES
    });

    let mut writes = Vec::new();
    for record in store.read_records(&entries)? {
        let id = record.id().prefix();
        let (status, saved_at) = match store.get_write_state(&id)? {
            Some(WriteState::Saved { saved_at, .. }) => (WriteStatus::Saved, saved_at),
            _ => (WriteStatus::Pending, Timestamp::MAX),
        };
        let location = index.get(&id).map(|entry| entry.location);
        let record = DecodedRecord::from(&record);
        writes.push(((saved_at, location), RecentWrite { record, status }));
    }
    writes.sort_by_key(|(key, _)| Reverse(*key));
    Ok(writes.into_iter().map(|(_, write)| write).collect())
}

#[cfg(test)]
mod tests {
    use lumen_core::{SecretKey, VerifiedRecord};
    use lumen_store::{OsFileSystem, StoreOptions};

    use super::*;

    #[test]
    fn pending_writes_precede_the_latest_saved_ones() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let file_system = OsFileSystem::open(directory.path())?;
        let store = Store::open(file_system, StoreOptions::default())?;
        let key = SecretKey::from_bytes([1; 32]);
        let records = (0..100)
            .map(|index| VerifiedRecord::sign(&key, Timestamp(-index), b"row"))
            .collect::<Result<Vec<_>, _>>()?;
        store.append_records(&records[..90], Origin::Own)?;
        store.append_records(&records[90..], Origin::Replica)?;
        for (index, record) in records[..87].iter().enumerate() {
            let saved_at = Timestamp(if index == 5 { 1000 } else { index as i64 });
            store.mark_saved(&[(vec![record.id().prefix()], Vec::new())], saved_at)?;
        }
        let (pending, saved) = (WriteStatus::Pending, WriteStatus::Saved);
        let expected = [
            (89, pending),
            (88, pending),
            (87, pending),
            (5, saved),
            (86, saved),
        ];
        for limit in 1..=expected.len() {
            let writes = read_recent_writes(&store, limit)?.into_iter();
            let listed = writes.map(|write| (-write.record.timestamp_us, write.status));
            assert_eq!(Vec::from_iter(listed), expected[..limit]);
        }
        Ok(())
    }
}
