//! Lets each append index its own replicas, in parallel with other appends and the next commit.
//!
//! No append returns or unlocks its IDs before its replicas are indexed, and every other user of
//! the writer waits for them.

use lumen_sync::IndexEntry;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::Store;
use crate::catalog::sort_entries;
use crate::writer::LogWriter;

/// A snapshot of the index waits for up to this many inserts.
const MAX_RECORDS_PER_LOCK: usize = 256;

/// Counts the durable replicas that their appends have yet to index.
#[derive(Default)]
pub(crate) struct IndexingBacklog {
    /// Increases only while the writer is locked.
    pub replica_count: Mutex<usize>,
    emptied: Condvar,
}

impl Store {
    /// Locks the writer, with every durable record indexed.
    pub(crate) fn lock_writer(&self) -> MutexGuard<'_, LogWriter> {
        let writer = self.writer.lock();
        let mut replica_count = self.backlog.replica_count.lock();
        (self.backlog.emptied).wait_while(&mut replica_count, |count| *count > 0);
        writer
    }

    /// Indexes replicas that [`LogWriter::commit_appends`] left unindexed.
    pub(crate) fn index_replicas(&self, mut entries: Vec<IndexEntry>) {
        sort_entries(&mut entries);
        for chunk in entries.chunks(MAX_RECORDS_PER_LOCK) {
            self.index.insert_batch(chunk);
        }
        let mut replica_count = self.backlog.replica_count.lock();
        *replica_count -= entries.len();
        if *replica_count == 0 {
            self.backlog.emptied.notify_all();
        }
    }
}
