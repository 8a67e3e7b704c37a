//! Durable record log, index snapshot and outbox.
//!
//! The store is synchronous and thread-safe. It has no thread, clock or RNG of its own: the peer
//! calls the methods marked "Blocks" through its executor and schedules maintenance. The other
//! methods never wait for I/O.
#![allow(unused_variables, missing_docs)]

mod error;
mod file_system;
mod os_file_system;
mod state_files;

use std::sync::Arc;

pub use error::StoreError;
pub use file_system::{File, FileSystem};
use lumen_core::{AddressRange, IdPrefix, PeerId, Record, RecordId, Timestamp, VerifiedRecord};
use lumen_sync::{IndexEntry, RegionIndex};
pub use os_file_system::OsFileSystem;
use serde::{Deserialize, Serialize};
pub use state_files::StateFiles;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Bounds the whole directory.
    pub quota_bytes: u64,
    /// The size at which a new log file starts.
    pub log_file_bytes: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            quota_bytes: 10_000_000_000,
            log_file_bytes: 64 << 20,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// From a client of this peer. Never deleted, and in the outbox until marked saved.
    Own,
    /// From another peer.
    Replica,
}

/// A peer that acknowledged a write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replica {
    pub peer_id: PeerId,
    pub machine_id: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteState {
    Pending,
    Saved {
        replicas: Vec<Replica>,
        saved_at: Timestamp,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreStatistics {
    pub record_count: u64,
    pub own_record_count: u64,
    pub pending_write_count: u64,
    /// The size of the indexed records.
    pub record_bytes: u64,
    pub own_record_bytes: u64,
    pub directory_bytes: u64,
    pub damaged_record_count: u64,
    /// Why the latest append failed; `None` after a success.
    pub append_error: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    pub checked_record_count: u64,
    pub checked_bytes: u64,
    pub damaged_record_count: u64,
}

/// A position in a pass over the log files. The default is the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogCursor {}

pub struct Store {}

impl Store {
    /// Blocks. Loads the index snapshot and replays the log after it.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
    ) -> Result<Self, StoreError> {
        todo!()
    }
    /// Whether `open` found no earlier store in the directory.
    pub fn is_new(&self) -> bool {
        todo!()
    }
    /// Blocks until every record, duplicates included, is durable and indexed; concurrent calls
    /// share an fsync. Returns whether each record was new. `Origin::Own` also converts a stored
    /// replica to an own, pending record.
    pub fn append_records(
        &self,
        records: &[VerifiedRecord],
        origin: Origin,
    ) -> Result<Vec<bool>, StoreError> {
        todo!()
    }
    /// A snapshot of the index, which holds only durable records.
    pub fn get_index(&self) -> RegionIndex {
        todo!()
    }
    pub fn contains_record(&self, id: &IdPrefix) -> bool {
        todo!()
    }
    /// The origin of an entry of this store's index.
    pub fn get_origin(entry: &IndexEntry) -> Origin {
        todo!()
    }
    /// Blocks. Checks the hash; a damaged record leaves the index and gives `None`.
    pub fn read_record(&self, id: &RecordId) -> Result<Option<Record>, StoreError> {
        todo!()
    }
    /// Blocks. Like `read_record`, in any order, omitting absent and damaged records. Entries may
    /// come from an old snapshot. Sorting entries by `location` before batching lets reads merge.
    pub fn read_records(&self, entries: &[IndexEntry]) -> Result<Vec<Record>, StoreError> {
        todo!()
    }
    /// An upper bound (at most 2x) of the size of an entry's record, to build batches of bounded size.
    pub fn get_size_bound(entry: &IndexEntry) -> usize {
        todo!()
    }
    /// Blocks. Durably deletes replicas, never own records. Returns the number deleted.
    pub fn delete_records(&self, ids: &[IdPrefix]) -> Result<usize, StoreError> {
        todo!()
    }
    /// Blocks until durable. Moves own records out of the outbox.
    pub fn mark_saved(
        &self,
        writes: &[(Vec<IdPrefix>, Vec<Replica>)],
        saved_at: Timestamp,
    ) -> Result<(), StoreError> {
        todo!()
    }
    /// Blocks. `None` unless the record is an own record.
    pub fn get_write_state(&self, id: &IdPrefix) -> Result<Option<WriteState>, StoreError> {
        todo!()
    }
    /// Up to `limit` outbox entries after `after`, in ID order.
    pub fn list_pending_writes(&self, after: Option<IdPrefix>, limit: usize) -> Vec<IndexEntry> {
        todo!()
    }
    /// Blocks. The own records saved at or after `since`.
    pub fn list_saved_writes(&self, since: Timestamp) -> Result<Vec<IdPrefix>, StoreError> {
        todo!()
    }
    /// Returns and clears the addresses at which records were lost to damage, at `open` or later.
    /// Damage at unknown addresses gives the whole ring. Damage is listed no later than the
    /// record leaves the index.
    pub fn take_damaged_ranges(&self) -> Vec<AddressRange> {
        todo!()
    }
    /// Blocks. Writes an index snapshot and compacts one log file, where due. Call about once a second.
    pub fn run_maintenance(&self) -> Result<(), StoreError> {
        todo!()
    }
    /// Blocks. Writes an index snapshot now, as before a clean exit.
    pub fn write_snapshot(&self) -> Result<(), StoreError> {
        todo!()
    }
    /// Blocks. Verifies about `max_bytes` from `cursor`; returns the next cursor, or `None` at the end.
    pub fn scrub_log(
        &self,
        cursor: LogCursor,
        max_bytes: u64,
    ) -> Result<(ScrubReport, Option<LogCursor>), StoreError> {
        todo!()
    }
    pub fn get_statistics(&self) -> StoreStatistics {
        todo!()
    }
}
