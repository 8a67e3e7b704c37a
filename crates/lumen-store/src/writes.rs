//! Turns appends, receipts and deletions into log entries.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use lumen_core::{IdPrefix, Record, Timestamp, VerifiedRecord};
use lumen_sync::IndexEntry;

use crate::catalog::Catalog;
use crate::frame::{ControlEntry, LogEntry, MAX_IDS_PER_FRAME};
use crate::group_commit::GroupCommit;
use crate::location::Location;
use crate::quota::{MAX_RECORD_COST_BYTES, get_record_cost};
use crate::withdrawal::WITHDRAWAL_TIME;
use crate::{Origin, Replica, Store, StoreError};

/// An append of at least this many replicas is part of a bulk transfer.
const MIN_BULK_RECORD_COUNT: usize = 256;
/// The frames of a retraction in both forms, and the entry that removes its target.
const MAX_RETRACTION_LOG_BYTES: u64 = 512;
/// Keeps an escaped receipt within the frame length limit.
const MAX_REPLICA_LIST_BYTES: usize = 48 << 10;

/// For each entry of a request, whether it is a new record.
type AppendResult = Result<Vec<bool>, StoreError>;
/// The result of a request, and its durable replicas, which its thread must index.
type AppendResponse = (AppendResult, Vec<IndexEntry>);
type AppendRequest = (Vec<RequestEntry>, Admission);
pub(crate) type AppendQueue = GroupCommit<AppendRequest, AppendResponse>;

/// What a request needs of the quota and the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    /// Its cost, and this room after its replicas.
    MinRoomBytes(u64),
    /// Nothing; see [`crate::exemption`].
    Exempt,
}

/// An entry of an append, with what its thread found out before it queued for the writer.
pub(crate) enum RequestEntry {
    /// A record that is neither indexed nor has a receipt.
    Absent { entry: LogEntry, cost_bytes: u64 },
    /// A record that is withdrawn, or occurs earlier in the same request.
    Skipped,
    /// Any other entry. A deletion can remove such a record until the writer is locked.
    Unresolved(LogEntry),
}

/// Why the latest append stored nothing.
#[derive(Clone)]
pub(crate) struct AppendFailure {
    pub message: String,
    /// After a lack of space, the room at which the failure is over.
    pub required_room_bytes: Option<u64>,
}

impl Store {
    pub(crate) fn get_append_failure(&self) -> Option<AppendFailure> {
        let failure = self.append_failure.lock().clone()?;
        (failure.required_room_bytes)
            .is_none_or(|required_bytes| self.get_room_bytes() < required_bytes)
            .then_some(failure)
    }

    /// Whether an append has failed for lack of space, and a large record would still not fit.
    pub fn is_full(&self) -> bool {
        (self.get_append_failure()).is_some_and(|failure| {
            failure.required_room_bytes.is_some() && self.get_room_bytes() < MAX_RECORD_COST_BYTES
        })
    }

    /// Blocks until every record, duplicates included, is durable and indexed; concurrent calls
    /// share an fsync. Returns whether each record was new. `Origin::Own` also converts a stored
    /// replica to an own, pending record. A stored copy is read from the disk, and replaced unless it
    /// is intact. A withdrawn record counts as a duplicate, and a retraction removes the record that it
    /// withdraws, also in a full store. After an I/O error, any of the records may be stored. After
    /// [`StoreError::Full`], exactly the indexed ones are.
    pub fn append_records(
        &self,
        records: &[VerifiedRecord],
        origin: Origin,
    ) -> Result<Vec<bool>, StoreError> {
        let is_first_write =
            origin == Origin::Own && self.catalog.read().totals.own_record_count == 0;
        let new_flags = self.append_with_min_room(records, origin, 0)?;
        // An author needs a larger reserve, and may append nothing else before the disk is full.
        if is_first_write {
            self.update_reserve(0);
        }
        Ok(new_flags)
    }

    /// Like [`Self::append_records`] for replicas, but takes at most one record's bytes of
    /// the headroom. So one more record fits while [`Self::get_bulk_room_bytes`] is not 0.
    pub fn append_bulk_replicas(&self, records: &[VerifiedRecord]) -> AppendResult {
        let costs = (records.iter()).map(|record| get_record_cost(record.bytes(), Origin::Replica));
        let min_room_bytes = (self.get_headroom_bytes()).saturating_sub(costs.max().unwrap_or(0));
        self.append_with_min_room(records, Origin::Replica, min_room_bytes)
    }

    /// Like [`Self::append_records`] for replicas, within [`Self::get_voting_room_bytes`].
    pub fn append_voting_replicas(&self, records: &[VerifiedRecord]) -> AppendResult {
        self.append_with_min_room(records, Origin::Replica, self.get_write_reserve_bytes())
    }

    fn append_with_min_room(
        &self,
        records: &[VerifiedRecord],
        origin: Origin,
        min_room_bytes: u64,
    ) -> AppendResult {
        let admission = Admission::MinRoomBytes(min_room_bytes);
        match self.append_with_admission(records, origin, admission) {
            Err(StoreError::Full) if records.iter().any(|it| it.retraction().is_some()) => {}
            result => return result,
        }
        let exempt_flags = self.find_exempt_retractions(records, origin)?;
        let (exempt_indices, other_indices): (Vec<_>, Vec<_>) =
            (0..records.len()).partition(|&index| exempt_flags[index]);
        let mut new_flags = vec![false; records.len()];
        let mut append_part = |indices: &[usize], admission| {
            let part = Vec::from_iter(indices.iter().map(|&index| records[index].clone()));
            let flags = self.append_with_admission(&part, origin, admission)?;
            (indices.iter().zip(flags)).for_each(|(&index, is_new)| new_flags[index] = is_new);
            Ok(())
        };
        for indices in exempt_indices.chunks(self.get_max_exempt_count()) {
            self.restore_exempt_budget();
            self.check_min_reserve(indices.len() as u64 * MAX_RETRACTION_LOG_BYTES)?;
            self.retry_with_reserve(|| append_part(indices, Admission::Exempt))?;
        }
        append_part(&other_indices, admission)?;
        Ok(new_flags)
    }

    fn append_with_admission(
        &self,
        records: &[VerifiedRecord],
        origin: Origin,
        admission: Admission,
    ) -> AppendResult {
        // Own records and small appends do not wait for a snapshot.
        let is_bulk = origin == Origin::Replica && records.len() >= MIN_BULK_RECORD_COUNT;
        if is_bulk {
            drop(self.snapshot_serialization.lock());
        }
        let mut ids: Vec<_> = records.iter().map(|record| record.id().prefix()).collect();
        // A concurrent append of a target then ends before its retraction is stored, or finds it.
        ids.extend(
            (records.iter()).filter_map(|record| Some(record.retraction()?.target.prefix())),
        );
        let (id_guard, mut first_flags) = self.id_locks.lock_ids(&ids);
        let ids = &ids[..records.len()];
        let absent_flags = self.find_absent_ids(ids);
        let (retractions, mut withdrawal_records) = self.compare_with_retractions(records)?;
        for (index, retraction) in retractions.into_iter().enumerate() {
            first_flags[index] &= retraction.is_none();
            if retraction.is_some() || records[index].retraction().is_some() {
                withdrawal_records.push(Record::clone(&records[index]));
            }
        }
        let duplicates = (0..ids.len())
            .filter(|&index| first_flags[index] && !absent_flags[index])
            .filter(|&index| self.contains_record(&ids[index]));
        let verification =
            self.verify_duplicates(duplicates.map(|index| &records[index]).collect());
        let entries = records.iter().enumerate().map(|(index, record)| {
            let (id, bytes) = (ids[index], record.bytes().clone());
            let entry = LogEntry::Record { id, origin, bytes };
            match (first_flags[index], absent_flags[index]) {
                (false, _) => RequestEntry::Skipped,
                (true, false) => RequestEntry::Unresolved(entry),
                (true, true) => RequestEntry::Absent {
                    entry,
                    cost_bytes: get_record_cost(record.bytes(), origin),
                },
            }
        });
        let result =
            verification.and_then(|()| self.append_entries((entries.collect(), admission)));
        drop(id_guard);
        match &result {
            Ok(new_flags) if !new_flags.contains(&true) => {}
            // A few records can still fit into a full store.
            Ok(_) if self.is_full() => {}
            Ok(_) => *self.append_failure.lock() = None,
            Err(error) => {
                let get_cost = |record: &VerifiedRecord| get_record_cost(record.bytes(), origin);
                let cost_bytes = records
                    .iter()
                    .map(get_cost)
                    .sum::<u64>()
                    .min(MAX_RECORD_COST_BYTES);
                let required_room_bytes =
                    matches!(error, StoreError::Full).then(|| self.get_room_bytes() + cost_bytes);
                *self.append_failure.lock() = Some(AppendFailure {
                    message: error.to_string(),
                    required_room_bytes,
                });
            }
        }
        if result.is_err() {
            // A request that spans log files can be stored in part.
            withdrawal_records.retain(|it| self.contains_record(&it.id().prefix()));
        }
        let removal_result = self.apply_retractions(withdrawal_records);
        let result = result.and_then(|new_flags| removal_result.map(|()| new_flags));
        if is_bulk {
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
        self.restore_exempt_budget();
        self.append_receipts(writes, saved_at)
    }

    /// Like [`Self::mark_saved`], but never compacts, so its caller may hold the maintenance lock.
    pub(crate) fn append_receipts(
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
                .filter(|id| match saved_at {
                    WITHDRAWAL_TIME => catalog.is_known_write(id),
                    _ => catalog.is_own_record(id),
                })
                .collect();
            entries.extend(own_ids.chunks(MAX_IDS_PER_FRAME).map(|ids| {
                LogEntry::Control(ControlEntry::Receipt {
                    ids: ids.to_vec(),
                    replicas: replicas.clone(),
                    saved_at,
                })
            }));
        }
        self.append_exempt_entries(&entries)
    }

    /// Blocks until durable. Omits the stored records, whose IDs the caller must have locked.
    pub(crate) fn append_exempt_entries(&self, entries: &[LogEntry]) -> Result<(), StoreError> {
        let create_request = || {
            entries
                .iter()
                .cloned()
                .map(RequestEntry::Unresolved)
                .collect()
        };
        self.retry_with_reserve(|| {
            self.append_entries((create_request(), Admission::Exempt))
                .map(drop)
        })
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

    /// Whether each of the locked `ids` is sure to have no index entry and no receipt until its commit.
    fn find_absent_ids(&self, ids: &[IdPrefix]) -> Vec<bool> {
        let entries = ids.iter().zip(self.index.get_batch(ids));
        let catalog = self.catalog.read();
        // A compaction may be about to index its earlier copy of a damaged record.
        if catalog.damage.record_count > 0 || catalog.lost_writes.ids.len() > 0 {
            return vec![false; ids.len()];
        }
        entries
            .map(|(id, entry)| entry.is_none() && catalog.receipts.get(id).is_none())
            .collect()
    }

    fn append_entries(&self, request: AppendRequest) -> AppendResult {
        let (result, replicas) = self
            .append_queue
            .submit_request(request, |requests| self.commit_group(requests));
        self.index_replicas(replicas);
        result
    }

    fn commit_group(&self, requests: Vec<AppendRequest>) -> Vec<AppendResponse> {
        let mut writer = self.writer.lock();
        let record_bytes = requests
            .iter()
            .filter(|(_, admission)| *admission != Admission::Exempt)
            .flat_map(|(entries, _)| entries)
            .map(RequestEntry::get_record_bytes)
            .sum();
        let has_reserve = record_bytes > 0 && self.update_reserve(record_bytes);
        let catalog = self.catalog.read();
        let available_bytes = self.get_available_bytes(&catalog);
        if available_bytes >= self.own_allowance_bytes.load(Ordering::Relaxed) {
            self.own_allowance_bytes.store(0, Ordering::Relaxed);
        }
        let mut group = CommitGroup {
            entries: Vec::with_capacity(requests.iter().map(|(entries, _)| entries.len()).sum()),
            replica_counts: Vec::new(),
            author_share_bytes: self.get_author_share_bytes(),
            available_bytes: if has_reserve { available_bytes } else { 0 },
            own_allowance_bytes: has_reserve.then_some(&self.own_allowance_bytes),
        };
        let mut results: Vec<_> = requests
            .into_iter()
            .map(|request| group.add_request(request, &catalog))
            .collect();
        drop(catalog);
        let mut replicas = Vec::new();
        if let Err(error) = writer.commit_appends(group.entries, &mut replicas, &self.catalog) {
            results.fill_with(|| Err(io::Error::new(error.kind(), error.to_string()).into()));
            if let StoreError::Full = error.into() {
                self.measure_disk_capacity();
            }
        }
        *self.backlog.replica_count.lock() += replicas.len();
        let mut replicas = replicas.into_iter();
        let take_replicas = |count| replicas.by_ref().take(count).collect();
        let replicas_by_request = group.replica_counts.into_iter().map(take_replicas);
        results.into_iter().zip(replicas_by_request).collect()
    }
}

impl RequestEntry {
    fn get_record_bytes(&self) -> u64 {
        match self {
            Self::Absent {
                entry: LogEntry::Record { bytes, .. },
                ..
            }
            | Self::Unresolved(LogEntry::Record { bytes, .. }) => bytes.len() as u64,
            _ => 0,
        }
    }
}

/// The entries of the requests that share one fsync. Their record IDs are distinct.
struct CommitGroup<'a> {
    entries: Vec<LogEntry>,
    /// For each request, the number of its replicas in `entries`.
    replica_counts: Vec<usize>,
    available_bytes: u64,
    /// The part of `available_bytes` that replicas may not take.
    author_share_bytes: u64,
    /// See [`Store::grant_own_allowance`]. `None` on a full disk.
    own_allowance_bytes: Option<&'a AtomicU64>,
}

impl CommitGroup<'_> {
    /// Adds the entries of `request` other than duplicate records, or none if they exceed the quota.
    fn add_request(
        &mut self,
        (request, admission): AppendRequest,
        catalog: &Catalog,
    ) -> AppendResult {
        let first_index = self.entries.len();
        let mut request_cost_bytes = 0;
        let mut new_flags = vec![false; request.len()];
        for (entry, is_new) in request.into_iter().zip(&mut new_flags) {
            let entry = match entry {
                RequestEntry::Skipped => continue,
                RequestEntry::Absent { entry, cost_bytes } => {
                    *is_new = true;
                    request_cost_bytes += cost_bytes;
                    entry
                }
                RequestEntry::Unresolved(LogEntry::Record {
                    id,
                    mut origin,
                    bytes,
                }) => {
                    if catalog.receipts.get(&id).is_some()
                        || catalog.lost_writes.ids.get(&id).is_some()
                    {
                        origin = Origin::Own;
                    }
                    let stored_origin = catalog.get_location(&id).map(Location::origin);
                    if stored_origin == Some(Origin::Own) || stored_origin == Some(origin) {
                        continue;
                    }
                    *is_new = stored_origin.is_none();
                    request_cost_bytes += get_record_cost(&bytes, origin);
                    LogEntry::Record { id, origin, bytes }
                }
                RequestEntry::Unresolved(control) => control,
            };
            self.entries.push(entry);
        }
        let has_replica = self.entries[first_index..].iter().any(LogEntry::is_replica);
        let remaining_bytes = match admission {
            Admission::Exempt => Some(self.available_bytes.saturating_sub(request_cost_bytes)),
            Admission::MinRoomBytes(min_room_bytes) => {
                (self.available_bytes.checked_sub(request_cost_bytes)).filter(|&remaining_bytes| {
                    !has_replica || remaining_bytes >= self.author_share_bytes + min_room_bytes
                })
            }
        };
        let remaining_bytes = remaining_bytes.or_else(|| {
            let allowance = self.own_allowance_bytes.filter(|_| !has_replica)?;
            let allowance_bytes =
                (allowance.load(Ordering::Relaxed)).checked_sub(request_cost_bytes)?;
            allowance.store(allowance_bytes, Ordering::Relaxed);
            Some(0)
        });
        if remaining_bytes.is_none() {
            self.entries.truncate(first_index);
        }
        let added_entries = self.entries[first_index..].iter();
        self.replica_counts
            .push(added_entries.filter(|entry| entry.is_replica()).count());
        self.available_bytes = remaining_bytes.ok_or(StoreError::Full)?;
        Ok(new_flags)
    }
}
