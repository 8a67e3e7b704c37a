//! Decides when a snapshot or a compaction is due.

use std::sync::atomic::Ordering;

use crate::catalog::{Catalog, FileState};
use crate::quota::measure_other_files;
use crate::snapshot::write_snapshot;
use crate::{Store, StoreError};

/// A shorter tail replays in about a millisecond.
const MIN_TAIL_BYTES: u64 = 1 << 20;
/// During a bulk ingest, a snapshot is due when the tail has this fraction of the index's IDs.
const BUSY_TAIL_DIVISOR: u64 = 12;
/// The same fraction while the store is nearly idle.
const IDLE_TAIL_DIVISOR: u64 = 32;
/// The store is nearly idle if less than this fraction of the IDs changed since the previous call.
const IDLE_CHANGE_DIVISOR: u64 = 4096;
/// A bulk append writes a due snapshot itself once the tail has this many IDs.
const MIN_BULK_TAIL_ID_COUNT: u64 = 80_000;
/// This many log bytes replay in about the time of one ID, which matters for large records.
const REPLAY_BYTES_PER_ID: u64 = 1024;
/// The other files of the directory are measured once in this many maintenance calls.
const MEASUREMENT_INTERVAL_CALLS: u64 = 32;
/// So is the free space of a disk that has room for this multiple of the directory and a log file.
const AMPLE_CAPACITY_FACTOR: u64 = 8;

/// The index is searched for withdrawn records in the first maintenance call, and then once in this many.
const LEFTOVER_SEARCH_INTERVAL_CALLS: u64 = 128;

/// Counters of the catalog at one moment.
#[derive(Clone, Copy, Default)]
struct CatalogCounters {
    stored_id_count: u64,
    applied_id_count: u64,
    applied_bytes: u64,
    damage_event_count: u64,
}

impl CatalogCounters {
    fn from_catalog(catalog: &Catalog) -> Self {
        Self {
            stored_id_count: (catalog.index.len() + catalog.receipts.len()) as u64,
            applied_id_count: catalog.applied_id_count,
            applied_bytes: catalog.applied_bytes,
            damage_event_count: catalog.damage.event_count,
        }
    }

    /// The cost of replaying the log since `earlier`, in IDs.
    fn get_replay_cost(self, earlier: Self) -> u64 {
        (self.applied_id_count - earlier.applied_id_count)
            .max((self.applied_bytes - earlier.applied_bytes) / REPLAY_BYTES_PER_ID)
    }
}

/// Its mutex serializes snapshots and compactions.
#[derive(Default)]
pub(crate) struct MaintenanceState {
    /// The first file that the durable snapshot does not cover completely.
    replay_start: u32,
    snapshot_progress: CatalogCounters,
    /// At the latest attempt to write a snapshot.
    attempt_progress: CatalogCounters,
    previous_call_progress: CatalogCounters,
    call_count: u64,
    /// Whether a bulk append has written a snapshot since the previous maintenance call.
    has_bulk_snapshot: bool,
    /// A compacted file whose removal is not durable yet.
    obsolete_file_number: Option<u32>,
}

impl MaintenanceState {
    pub fn new(replay_start: u32) -> Self {
        Self {
            replay_start,
            ..Self::default()
        }
    }
}

impl Store {
    /// Blocks. Compacts one log file, erases obsolete records and writes an index snapshot, where due.
    /// Call about once a second.
    pub fn run_maintenance(&self) -> Result<(), StoreError> {
        let mut state = self.maintenance.lock();
        state.call_count += 1;
        state.has_bulk_snapshot = false;
        if self.has_disk_failed() {
            self.probe_disk()?;
        }
        let retry_result = self.retry_reads();
        let flag_result = self.sync_damage_flag();
        if state.call_count.is_multiple_of(MEASUREMENT_INTERVAL_CALLS) {
            self.other_file_bytes.store(
                measure_other_files(&*self.log_files.file_system)?,
                Ordering::Relaxed,
            );
        }
        let removal_result = match state.call_count % LEFTOVER_SEARCH_INTERVAL_CALLS {
            1 => self.remove_leftover_targets(),
            _ => Ok(()),
        };
        let compaction_result =
            self.retry_with_maintenance_reserve(|| self.run_compaction(&mut state, false));
        if let Ok(true) = compaction_result {
            self.update_reserve(0);
        }
        let erasure_result = self.erase_obsolete_records();
        self.update_disk_capacity();
        self.update_admission_quota();
        let progress = CatalogCounters::from_catalog(&self.catalog.read());
        let is_snapshot_due = self.is_snapshot_due(&state, progress);
        state.previous_call_progress = progress;
        if is_snapshot_due {
            self.retry_with_maintenance_reserve(|| self.replace_snapshot(&mut state))?;
        }
        retry_result?;
        (compaction_result.and(flag_result)).and(removal_result.and(erasure_result))
    }

    /// Blocks. Makes the effect of [`Self::acknowledge_damage`] durable, as [`Self::run_maintenance`] does.
    pub fn sync_damage_flag(&self) -> Result<(), StoreError> {
        self.retry_with_reserve(|| self.writer.lock().sync_damage_flag(&self.catalog))
    }

    /// Replaces a call of [`Self::run_maintenance`] that would do no I/O, and returns whether it has.
    /// It waits for no disk, so an idle store needs no disk thread.
    pub fn try_skip_maintenance(&self) -> bool {
        let (Some(mut state), Some(writer)) = (self.maintenance.try_lock(), self.writer.try_lock())
        else {
            return false;
        };
        let catalog = self.catalog.read();
        let (call_count, progress) = (
            state.call_count + 1,
            CatalogCounters::from_catalog(&catalog),
        );
        let has_file_work = |(_, file): (_, &FileState)| {
            file.read_failure.is_some()
                || file.unreadable_gaps.is_some()
                || !file.obsolete_records.is_empty()
        };
        let required_bytes = self.get_directory_bytes(&catalog) + self.options.log_file_bytes;
        let is_due = call_count.is_multiple_of(MEASUREMENT_INTERVAL_CALLS)
            || call_count % LEFTOVER_SEARCH_INTERVAL_CALLS == 1
            || catalog.write_error.is_some()
            || catalog.files.iter().any(has_file_work)
            || catalog.admission_quota_bytes != self.options.quota_bytes
            || writer.is_damage_flag_outdated(&catalog)
            || self.has_unfinished_erasure.load(Ordering::Relaxed)
            || self.get_capacity_bytes()
                < (self.options.quota_bytes).min(AMPLE_CAPACITY_FACTOR * required_bytes)
            || state.obsolete_file_number.is_some()
            || self.is_snapshot_due(&state, progress);
        drop((catalog, writer));
        if is_due || self.select_compaction_file(false).is_some() {
            return false;
        }
        (state.call_count, state.has_bulk_snapshot) = (call_count, false);
        state.previous_call_progress = progress;
        true
    }

    /// Blocks. Compacts while the budget of exempt entries is used and a file has garbage. Without garbage
    /// they exceed it, as after the withdrawal of records that are shorter than their retractions.
    pub(crate) fn restore_exempt_budget(&self) {
        let is_due = || self.is_exempt_budget_used() && self.select_compaction_file(true).is_some();
        if !is_due() {
            return;
        }
        let mut state = self.maintenance.lock();
        let file_count = self.catalog.read().files.iter().count();
        for _ in (0..file_count).take_while(|_| is_due()) {
            // `run_maintenance` repeats a failed compaction and reports its error.
            if (self.retry_with_maintenance_reserve(|| self.run_compaction(&mut state, true)))
                .is_err()
            {
                return;
            }
            self.update_reserve(0);
        }
    }

    /// Blocks. Writes an index snapshot now, as before a clean exit.
    pub fn write_snapshot(&self) -> Result<(), StoreError> {
        let mut state = self.maintenance.lock();
        self.retry_with_maintenance_reserve(|| self.replace_snapshot(&mut state))
    }

    /// Shortens a long tail once between two maintenance calls. More snapshots would take as much disk
    /// time as the records of a fast ingest.
    pub(crate) fn limit_tail_length(&self) {
        let Some(mut state) = self.maintenance.try_lock() else {
            return;
        };
        let progress = CatalogCounters::from_catalog(&self.catalog.read());
        if !state.has_bulk_snapshot
            && progress.get_replay_cost(state.attempt_progress)
                >= MIN_BULK_TAIL_ID_COUNT.max(progress.stored_id_count / BUSY_TAIL_DIVISOR)
        {
            state.has_bulk_snapshot = true;
            // The append has succeeded. `run_maintenance` repeats a failed snapshot and reports its error.
            let _ = self.replace_snapshot(&mut state);
        }
    }

    fn is_snapshot_due(&self, state: &MaintenanceState, progress: CatalogCounters) -> bool {
        let id_count = progress.stored_id_count;
        let is_idle = progress.get_replay_cost(state.previous_call_progress)
            <= id_count / IDLE_CHANGE_DIVISOR;
        let divisor = if is_idle {
            IDLE_TAIL_DIVISOR
        } else {
            BUSY_TAIL_DIVISOR
        };
        let tail_bytes = progress.applied_bytes - state.snapshot_progress.applied_bytes;
        progress.damage_event_count > state.snapshot_progress.damage_event_count
            || tail_bytes >= MIN_TAIL_BYTES.min(self.options.log_file_bytes)
                && progress.get_replay_cost(state.snapshot_progress) >= id_count / divisor
    }

    fn replace_snapshot(&self, state: &mut MaintenanceState) -> Result<(), StoreError> {
        // Recovery discards a snapshot that does not list an existing file.
        self.remove_obsolete_file(state)?;
        self.erase_obsolete_records()?;
        // The writer's lock excludes a partly applied commit.
        let mut writer = self.lock_writer();
        writer.finish_failed_commit(&self.catalog)?;
        let serialization_guard = self.snapshot_serialization.lock();
        let mut catalog = self.catalog.read().clone();
        for (_, file) in catalog.files.iter_mut() {
            file.is_stale |= !file.obsolete_records.is_empty();
        }
        // Recovery does not find the damage that a snapshot has applied.
        writer.sync_damage_flag(&self.catalog)?;
        let tail_id_bytes = writer.tail_ids.get_length();
        drop(writer);
        state.attempt_progress = CatalogCounters::from_catalog(&catalog);
        let replay_start = catalog.files.get_replay_start();
        let length = write_snapshot(&*self.log_files.file_system, catalog, || {
            drop(serialization_guard)
        })?;
        self.snapshot_bytes.store(length, Ordering::Relaxed);
        let mut writer = self.writer.lock();
        writer.tail_ids.remove_entries(tail_id_bytes);
        self.catalog.write().tail_id_bytes = writer.tail_ids.get_length();
        state.replay_start = replay_start;
        state.snapshot_progress = state.attempt_progress;
        Ok(())
    }

    /// Returns whether a file was due.
    fn run_compaction(
        &self,
        state: &mut MaintenanceState,
        is_urgent: bool,
    ) -> Result<bool, StoreError> {
        // The next compaction may drop the tombstones for the obsolete file.
        self.remove_obsolete_file(state)?;
        let Some(file_number) = self.select_compaction_file(is_urgent) else {
            return Ok(false);
        };
        if file_number == self.catalog.read().files.get_replay_start() {
            self.lock_writer().rotate_file(&self.catalog)?;
        }
        // Replay after the durable snapshot must not depend on the file.
        if file_number >= state.replay_start {
            self.replace_snapshot(state)?;
        }
        let length = self.catalog.read().files.get_length(file_number);
        *self.compacted_file.lock() = Some((file_number, length));
        self.evacuate_file(file_number, length)?;
        state.obsolete_file_number = Some(file_number);
        self.remove_obsolete_file(state)?;
        Ok(true)
    }

    fn remove_obsolete_file(&self, state: &mut MaintenanceState) -> Result<(), StoreError> {
        if let Some(file_number) = state.obsolete_file_number {
            // An earlier value includes the file in its total length.
            self.writer.lock().sync_log_end(&self.catalog)?;
            self.log_files.remove_file(file_number)?;
            state.obsolete_file_number = None;
            *self.compacted_file.lock() = None;
        }
        Ok(())
    }
}
