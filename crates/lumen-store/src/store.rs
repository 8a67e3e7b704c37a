//! The store's state and the queries that need no I/O.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use lumen_core::{AddressRange, IdPrefix, PeerId, Timestamp};
use lumen_sync::{IndexEntry, RegionIndex};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::id_locks::IdLocks;
use crate::indexing::IndexingBacklog;
use crate::location::Location;
use crate::log_files::LogFiles;
use crate::maintenance::MaintenanceState;
use crate::quota::measure_other_files;
use crate::recovery::recover_store;
use crate::replay_inputs::{prepare_replay, reset_failed_starts};
use crate::reserve::{ReserveState, reallocate_reserve};
use crate::sharded_index::ShardedIndex;
use crate::withdrawal::WITHDRAWAL_TIME;
use crate::write_migration::remove_migrated_files;
use crate::writer::LogWriter;
use crate::writes::{AppendFailure, AppendQueue};
use crate::{FileSystem, StoreError, StoreOptions};

/// How a record reached this peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// From a client of this peer. Deleted only by a retraction, and in the outbox until marked saved.
    Own,
    /// From another peer.
    Replica,
}

/// A peer that acknowledged a write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Replica {
    /// The acknowledging peer.
    pub peer_id: PeerId,
    /// The machine on which it runs.
    pub machine_id: Arc<str>,
}

/// The state of an own record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteState {
    /// In the outbox.
    Pending,
    /// Acknowledged by enough replicas.
    Saved {
        /// The peers that acknowledged the record.
        replicas: Vec<Replica>,
        /// The time passed to [`Store::mark_saved`].
        saved_at: Timestamp,
    },
    /// Removed by a retraction.
    Withdrawn,
}

/// The sizes and the health of a store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StoreStatistics {
    /// The number of indexed records.
    pub record_count: u64,
    /// The number of indexed own records.
    pub own_record_count: u64,
    /// The length of the outbox.
    pub pending_write_count: u64,
    /// The size of the indexed records.
    pub record_bytes: u64,
    /// The size of the indexed own records.
    pub own_record_bytes: u64,
    /// The size of all files in the directory, except the reserve for a full disk.
    pub directory_bytes: u64,
    /// The log bytes read since `open` to return records, to clients or to other peers.
    pub record_read_bytes: u64,
    /// The records lost to damage since `open`. A loss of unknown size counts as one.
    pub damaged_record_count: u64,
    /// The saved own records that were lost to damage, also before `open`, and have not returned.
    pub missing_saved_record_count: u64,
    /// The same for own records without a receipt.
    #[serde(default)]
    pub missing_pending_record_count: u64,
    /// The length of the parts of the log for which the disk returns errors.
    #[serde(default)]
    pub unreadable_bytes: u64,
    /// Why the latest append failed; `None` once the disk takes writes again or the lacking space is free.
    pub append_error: Option<String>,
}

/// The records, the outbox and the write receipts of one peer.
// Lock order: `maintenance`, `id_locks`, `writer`, `catalog`, `index`. The last two
// are never held during I/O.
pub struct Store {
    pub(crate) options: StoreOptions,
    pub(crate) log_files: LogFiles,
    pub(crate) maintenance: Mutex<MaintenanceState>,
    pub(crate) writer: Mutex<LogWriter>,
    /// Held while a snapshot retains the old version of each updated leaf. Bulk appends wait for it.
    pub(crate) snapshot_serialization: Mutex<()>,
    pub(crate) id_locks: IdLocks,
    pub(crate) catalog: RwLock<Catalog>,
    /// The catalog's index, which can be read without the catalog's lock.
    pub(crate) index: Arc<ShardedIndex>,
    pub(crate) backlog: IndexingBacklog,
    pub(crate) append_queue: AppendQueue,
    pub(crate) append_failure: Mutex<Option<AppendFailure>>,
    pub(crate) snapshot_bytes: AtomicU64,
    pub(crate) other_file_bytes: AtomicU64,
    /// The number and the length of the file under compaction, until it is removed from the disk.
    pub(crate) compacted_file: Mutex<Option<(u32, u64)>>,
    pub(crate) reserve: ReserveState,
    /// Whether `erasure.state` may exist.
    pub(crate) has_unfinished_erasure: AtomicBool,
    /// The bytes that own records may still take while replicas exceed a lowered quota.
    pub(crate) own_allowance_bytes: AtomicU64,
    is_new: bool,
    initial_log_end: (u32, u64),
}

impl Store {
    /// Blocks. Loads the index snapshot and replays the log after it.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
    ) -> Result<Self, StoreError> {
        Self::open_directory(file_system, options, false)
    }

    /// Like [`Self::open`], if a release up to 0.2.0 has written the claims about this store. The directory
    /// may then be a backup without `log.end` that was copied over a later one, so the replicas that
    /// leftover files delete are kept.
    pub fn open_from_earlier_release(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
    ) -> Result<Self, StoreError> {
        Self::open_directory(file_system, options, true)
    }

    fn open_directory(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
        is_from_earlier_release: bool,
    ) -> Result<Self, StoreError> {
        let options = options.apply_limits();
        let log_files = LogFiles::new(file_system.clone());
        // A store opens without its reserve.
        let _ = reallocate_reserve(&*file_system);
        let inputs = prepare_replay(&log_files)?;
        let mut recovery = recover_store(&log_files, &inputs, is_from_earlier_release)?;
        reset_failed_starts(&*file_system);
        let end_position = recovery.catalog.files.get_end_position();
        let tail_ids =
            (inputs.tail_ids).open_writer(file_system.clone(), end_position, &options)?;
        recovery.catalog.count_withdrawn_writes();
        recovery.catalog.tail_id_bytes = tail_ids.get_length();
        let store = Self {
            is_new: recovery.is_new,
            initial_log_end: recovery.catalog.get_log_end(),
            other_file_bytes: measure_other_files(&*file_system)?.into(),
            snapshot_bytes: recovery.snapshot_bytes.into(),
            maintenance: MaintenanceState::new(recovery.replay_start).into(),
            writer: LogWriter::new(
                file_system,
                options.log_file_bytes,
                recovery.active_file,
                recovery.log_end,
                tail_ids,
            )?
            .into(),
            snapshot_serialization: Mutex::default(),
            id_locks: IdLocks::default(),
            index: recovery.catalog.index.clone(),
            backlog: IndexingBacklog::default(),
            catalog: recovery.catalog.into(),
            append_queue: AppendQueue::new(),
            append_failure: Mutex::default(),
            compacted_file: Mutex::default(),
            reserve: ReserveState::default(),
            has_unfinished_erasure: inputs.has_unfinished_erasure.into(),
            own_allowance_bytes: AtomicU64::default(),
            log_files,
            options,
        };
        store.update_admission_quota();
        if store.is_new {
            store.lock_writer().rotate_file(&store.catalog)?;
            store.update_reserve(0);
            // Without `log.end`, a torn first append would look like a loss of writes.
            store.lock_writer().sync_log_end(&store.catalog)?;
        } else {
            // After a failure, the next append or compaction resizes the reserve.
            let _ = store.trim_reserve();
            store.measure_disk_capacity();
            store.grant_own_allowance();
        }
        if let Err(error) = store.remove_replayed_targets() {
            tracing::warn!(%error, "an interrupted withdrawal was not finished");
        }
        let result = match recovery.requires_snapshot {
            true => store.write_snapshot(),
            false => Ok(()),
        };
        let file_system = &*store.log_files.file_system;
        if let Err(error) = result.and_then(|()| Ok(remove_migrated_files(file_system)?)) {
            tracing::warn!(%error, "storing the result of recovery failed");
        }
        Ok(store)
    }

    /// Blocks. Whether the directory has a log file, without which `open` starts an empty log.
    pub fn has_log_file(file_system: Arc<dyn FileSystem>) -> Result<bool, StoreError> {
        Ok(!LogFiles::new(file_system).list_file_numbers()?.is_empty())
    }

    /// Whether `open` found no earlier store in the directory.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The number and the durable length of the log file that `log.end` names. A loss or a restore
    /// lowers it, and a power loss can lower it by one commit frame.
    pub fn get_log_end(&self) -> (u32, u64) {
        self.catalog.read().get_log_end()
    }

    /// The value of [`Self::get_log_end`] after recovery, before any commit.
    pub fn get_initial_log_end(&self) -> (u32, u64) {
        self.initial_log_end
    }

    /// A snapshot of the index, which holds only durable records.
    pub fn get_index(&self) -> RegionIndex {
        self.index.get_snapshot()
    }

    /// The entry of a record, without a snapshot of the index.
    pub fn get_index_entry(&self, id: &IdPrefix) -> Option<IndexEntry> {
        self.index.get(id)
    }

    /// Whether the record is durable and indexed.
    pub fn contains_record(&self, id: &IdPrefix) -> bool {
        self.index.get(id).is_some()
    }

    /// The origin of an entry of this store's index.
    pub fn get_origin(entry: &IndexEntry) -> Origin {
        Location::from_entry(entry).origin()
    }

    /// The size of an entry's record, to build batches of bounded size.
    pub fn get_size_bound(entry: &IndexEntry) -> usize {
        Location::from_entry(entry).content_bytes() as usize
    }

    /// Whether the record is in the outbox.
    pub fn is_write_pending(&self, id: &IdPrefix) -> bool {
        self.catalog.read().outbox.get(id).is_some()
    }

    /// Up to `limit` outbox entries after `after`, in ID order.
    pub fn list_pending_writes(&self, after: Option<IdPrefix>, limit: usize) -> Vec<IndexEntry> {
        let catalog = self.catalog.read();
        catalog
            .outbox
            .iter_after(after)
            .filter_map(|(id, ())| catalog.index.get(&id))
            .take(limit)
            .collect()
    }

    /// Blocks for a scan of the receipts. Up to `limit` own records after `after` that were saved
    /// within `period`, in ID order.
    pub fn list_saved_writes(
        &self,
        period: impl std::ops::RangeBounds<Timestamp>,
        after: Option<IdPrefix>,
        limit: usize,
    ) -> Vec<IdPrefix> {
        let receipts = self.catalog.read().receipts.clone();
        receipts
            .iter_after(after)
            .filter(|(_, receipt)| {
                receipt.saved_at != WITHDRAWAL_TIME && period.contains(&receipt.saved_at)
            })
            .map(|(id, _)| id)
            .take(limit)
            .collect()
    }

    /// Blocks for a scan of all receipts. The last `max_count` own records saved at or after
    /// `since`, oldest first.
    pub fn list_latest_saved_writes(&self, since: Timestamp, max_count: usize) -> Vec<IdPrefix> {
        let receipts = self.catalog.read().receipts.clone();
        let mut latest = std::collections::BTreeSet::new();
        for (id, receipt) in receipts.iter_after(None) {
            // The last byte spreads the records of one batch over the ring.
            let key = (receipt.saved_at, id.0[15], id);
            if receipt.saved_at >= since
                && receipt.saved_at != WITHDRAWAL_TIME
                && (latest.len() < max_count || latest.first() < Some(&key))
            {
                latest.insert(key);
            }
            if latest.len() > max_count {
                latest.pop_first();
            }
        }
        latest.into_iter().map(|(.., id)| id).collect()
    }

    /// Returns and clears the addresses at which records were lost to damage, at `open` or later.
    /// Damage at unknown addresses gives the whole ring. Damage is listed no later than the
    /// record leaves the index.
    pub fn take_damaged_ranges(&self) -> Vec<AddressRange> {
        self.take_damage().0
    }

    /// Like [`Self::take_damaged_ranges`], with the IDs of all lost records unless that is the whole ring.
    pub fn take_damage(&self) -> (Vec<AddressRange>, Vec<IdPrefix>) {
        if self.catalog.read().damage.unreported_ranges.is_empty() {
            return Default::default();
        }
        let damage = &mut self.catalog.write().damage;
        damage.reported_count = damage.finding_count;
        let ids = std::mem::take(&mut damage.unreported_ids);
        (std::mem::take(&mut damage.unreported_ranges), ids)
    }

    /// The number of findings that [`Self::take_damaged_ranges`] has returned.
    pub fn get_reported_damage_count(&self) -> u64 {
        self.catalog.read().damage.reported_count
    }

    /// Declares the consequences of the first `reported_count` findings durable. While any other
    /// finding exists, a later `open` reports damage on the whole ring.
    pub fn acknowledge_damage(&self, reported_count: u64) {
        let damage = &mut self.catalog.write().damage;
        damage.acknowledged_count = damage.acknowledged_count.max(reported_count);
    }

    /// The current counts and sizes.
    pub fn get_statistics(&self) -> StoreStatistics {
        let append_error = self.get_append_failure().map(|failure| failure.message);
        let catalog = self.catalog.read();
        // Each indexed own record is either in the outbox or has a receipt, which outlives it.
        let write_count =
            (catalog.outbox.len() + catalog.receipts.len()) as u64 - catalog.withdrawn_write_count;
        StoreStatistics {
            record_count: catalog.index.len() as u64,
            own_record_count: catalog.totals.own_record_count,
            pending_write_count: catalog.outbox.len() as u64,
            record_bytes: catalog.totals.record_bytes,
            own_record_bytes: catalog.totals.own_record_bytes,
            directory_bytes: self.get_directory_bytes(&catalog) + catalog.tail_id_bytes,
            record_read_bytes: self.log_files.record_read_bytes.load(Ordering::Relaxed),
            damaged_record_count: catalog.damage.record_count,
            missing_saved_record_count: write_count.saturating_sub(catalog.totals.own_record_count),
            missing_pending_record_count: catalog.lost_writes.ids.len() as u64,
            unreadable_bytes: catalog.get_unreadable_bytes(),
            append_error: append_error.or_else(|| catalog.write_error.clone()),
        }
    }
}
