//! Turns appends, receipts and deletions into log entries.

use std::io;

use foldhash::{HashMap, HashMapExt};
use lumen_core::{IdPrefix, Timestamp, VerifiedRecord};

use crate::catalog::Catalog;
use crate::frame::{ControlEntry, LogEntry, MAX_IDS_PER_FRAME};
use crate::group_commit::GroupCommit;
use crate::location::Location;
use crate::quota::get_record_cost;
use crate::{Origin, Replica, Store, StoreError};

/// An append of at least this many replicas is part of a bulk transfer.
const MIN_BULK_RECORD_COUNT: usize = 256;
/// Keeps an escaped receipt within the frame length limit.
const MAX_REPLICA_LIST_BYTES: usize = 48 << 10;

/// For each entry of a request, whether it is a new record.
type AppendResult = Result<Vec<bool>, StoreError>;
pub(crate) type AppendQueue = GroupCommit<Vec<LogEntry>, AppendResult>;

impl Store {
    /// Blocks until every record, duplicates included, is durable and indexed; concurrent calls
    /// share an fsync. Returns whether each record was new. `Origin::Own` also converts a stored
    /// replica to an own, pending record. After an I/O error, any of the records may be stored.
    pub fn append_records(
        &self,
        records: &[VerifiedRecord],
        origin: Origin,
    ) -> Result<Vec<bool>, StoreError> {
        let entries = records.iter().map(|record| LogEntry::Record {
            id: record.id().prefix(),
            origin,
            bytes: record.bytes().clone(),
        });
        let result = self.append_entries(entries.collect());
        match &result {
            Ok(new_flags) if !new_flags.contains(&true) => {}
            result => *self.append_error.lock() = result.as_ref().err().map(StoreError::to_string),
        }
        // Own records and small appends do not wait for a snapshot.
        if origin == Origin::Replica && records.len() >= MIN_BULK_RECORD_COUNT {
            self.limit_tail_length();
        }
        result
    }

    /// Blocks until durable. Moves own records out of the outbox, or replaces their receipts.
    /// Ignores other IDs.
    pub fn mark_saved(
        &self,
        writes: &[(Vec<IdPrefix>, Vec<Replica>)],
        saved_at: Timestamp,
    ) -> Result<(), StoreError> {
        let mut entries = Vec::new();
        for (ids, replicas) in writes {
            let list_bytes: usize = replicas
                .iter()
                .map(|replica| size_of::<Replica>() + replica.machine_id.len())
                .sum();
            if list_bytes > MAX_REPLICA_LIST_BYTES {
                let message = format!(
                    "the replica list has {list_bytes} bytes, but the maximum is {MAX_REPLICA_LIST_BYTES}"
                );
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message).into());
            }
            let catalog = self.catalog.read();
            let own_ids: Vec<_> = ids
                .iter()
                .copied()
                .filter(|id| catalog.is_own_record(id))
                .collect();
            entries.extend(own_ids.chunks(MAX_IDS_PER_FRAME).map(|ids| {
                LogEntry::Control(ControlEntry::Receipt {
                    ids: ids.to_vec(),
                    replicas: replicas.clone(),
                    saved_at,
                })
            }));
        }
        self.retry_with_reserve(|| self.append_entries(entries.clone()).map(drop))
    }

    /// Blocks. Durably deletes replicas, never own records. Returns the number deleted. The quota
    /// never refuses a deletion. After an error, any of the records may be deleted.
    pub fn delete_records(&self, ids: &[IdPrefix]) -> Result<usize, StoreError> {
        /// Bounds the memory of a deletion and the time for which it delays appends.
        const MAX_IDS_PER_COMMIT: usize = 16_384;
        ids.chunks(MAX_IDS_PER_COMMIT)
            .map(|ids| self.delete_batch(ids))
            .sum()
    }

    fn delete_batch(&self, ids: &[IdPrefix]) -> Result<usize, StoreError> {
        let mut writer = self.lock_writer();
        let catalog = self.catalog.read();
        let mut replicas: Vec<_> = ids
            .iter()
            .filter_map(|id| Some((*id, catalog.get_location(id)?)))
            .collect();
        drop(catalog);
        replicas.retain(|(_, location)| location.origin() == Origin::Replica);
        replicas.sort_unstable_by_key(|(id, location)| (location.file_number(), *id));
        replicas.dedup();
        let entries = replicas
            .chunk_by(|left, right| left.1.file_number() == right.1.file_number())
            .flat_map(|same_file| same_file.chunks(MAX_IDS_PER_FRAME))
            .map(|chunk| {
                LogEntry::Control(ControlEntry::Tombstones {
                    file_number: chunk[0].1.file_number(),
                    records: chunk
                        .iter()
                        .map(|(id, location)| (*id, location.offset()))
                        .collect(),
                })
            });
        self.retry_with_reserve(|| Ok(writer.finish_failed_commit(&self.catalog)?))?;
        // The writer retains the tombstones of a failed attempt, so a retry passes none.
        let mut entries = entries.collect();
        self.retry_with_reserve(|| {
            Ok(writer.commit_tombstones(std::mem::take(&mut entries), &self.catalog)?)
        })?;
        Ok(replicas.len())
    }

    fn append_entries(&self, entries: Vec<LogEntry>) -> AppendResult {
        let result = self
            .append_queue
            .submit_request(entries, |requests| self.commit_group(requests));
        self.finish_indexing();
        result
    }

    fn commit_group(&self, requests: Vec<Vec<LogEntry>>) -> Vec<AppendResult> {
        let mut writer = self.writer.lock();
        let record_bytes = requests.iter().flatten().map(|entry| match entry {
            LogEntry::Record { bytes, .. } => bytes.len() as u64,
            LogEntry::Control(_) => 0,
        });
        let record_bytes = record_bytes.sum();
        let has_reserve = record_bytes > 0 && self.update_reserve(record_bytes);
        let catalog = self.catalog.read();
        let entry_count = requests.iter().map(Vec::len).sum();
        let mut group = Group {
            entries: Vec::with_capacity(entry_count),
            origins: HashMap::with_capacity(entry_count),
            available_bytes: if has_reserve {
                self.get_available_bytes(&catalog)
            } else {
                0
            },
        };
        let mut results: Vec<_> = requests
            .into_iter()
            .map(|request| group.add_request(request, &catalog))
            .collect();
        drop(catalog);
        if let Err(error) = writer.commit_appends(group.entries, &self.catalog) {
            results.fill_with(|| Err(io::Error::new(error.kind(), error.to_string()).into()));
            if let StoreError::Full = error.into() {
                self.measure_disk_capacity();
            }
        }
        results
    }
}

/// The entries of the requests that share one fsync.
struct Group {
    entries: Vec<LogEntry>,
    /// The records in `entries`.
    origins: HashMap<IdPrefix, Origin>,
    available_bytes: u64,
}

impl Group {
    /// Adds the entries of `request` other than duplicate records, or none if they exceed the quota.
    fn add_request(&mut self, request: Vec<LogEntry>, catalog: &Catalog) -> AppendResult {
        let first_index = self.entries.len();
        let mut cost_bytes = 0;
        let mut new_flags = vec![false; request.len()];
        let ids: Vec<_> = request
            .iter()
            .filter_map(|entry| match entry {
                LogEntry::Record { id, .. } => Some(*id),
                LogEntry::Control(_) => None,
            })
            .collect();
        let mut locations = catalog.get_locations(&ids);
        for (mut entry, is_new) in request.into_iter().zip(&mut new_flags) {
            if let LogEntry::Record { id, origin, bytes } = &mut entry {
                if catalog.receipts.get(id).is_some() {
                    *origin = Origin::Own;
                }
                let durable_origin = locations
                    .next()
                    .flatten()
                    .map(Location::origin)
                    .or_else(|| catalog.is_staged_replica(id).then_some(Origin::Replica));
                let stored_origin = self.origins.get(id).copied().or(durable_origin);
                if stored_origin == Some(Origin::Own) || stored_origin == Some(*origin) {
                    continue;
                }
                *is_new = stored_origin.is_none();
                cost_bytes += get_record_cost(bytes, *origin);
                self.origins.insert(*id, *origin);
            }
            self.entries.push(entry);
        }
        if cost_bytes > self.available_bytes {
            self.truncate_entries(first_index);
            return Err(StoreError::Full);
        }
        self.available_bytes -= cost_bytes;
        Ok(new_flags)
    }

    fn truncate_entries(&mut self, entry_count: usize) {
        self.entries.truncate(entry_count);
        self.origins.clear();
        for entry in &self.entries {
            if let LogEntry::Record { id, origin, .. } = entry {
                self.origins.insert(*id, *origin);
            }
        }
    }
}
