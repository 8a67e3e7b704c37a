//! Lets each append index its own replicas while the next commit writes and syncs.
//!
//! No append returns or unlocks its IDs before its replicas are indexed, and every other user of
//! the writer waits for them.

use lumen_sync::IndexEntry;
use parking_lot::{Condvar, Mutex, MutexGuard, RwLockWriteGuard};

use crate::Store;
use crate::catalog::sort_entries;
use crate::writer::LogWriter;

/// A commit locks the catalog three times, and waits for up to this many records each time.
const MAX_RECORDS_PER_LOCK: usize = 256;

#[derive(Default)]
pub(crate) struct Indexer {
    /// Lets one indexing thread at a time wait for the catalog, so that others queue behind only one.
    mutex: Mutex<()>,
    batch_indexed: Condvar,
}

impl Store {
    /// Locks the writer, with every durable record indexed.
    pub(crate) fn lock_writer(&self) -> MutexGuard<'_, LogWriter> {
        let writer = self.writer.lock();
        let mut guard = self.indexer.mutex.lock();
        while self.catalog.read().unindexed_replica_count > 0 {
            self.indexer.batch_indexed.wait(&mut guard);
        }
        writer
    }

    /// Indexes replicas that [`LogWriter::commit_appends`] left unindexed.
    pub(crate) fn index_replicas(&self, mut entries: Vec<IndexEntry>) {
        if entries.is_empty() {
            return;
        }
        sort_entries(&mut entries);
        let _guard = self.indexer.mutex.lock();
        for chunk in entries.chunks(MAX_RECORDS_PER_LOCK) {
            let mut catalog = self.catalog.write();
            catalog.index_records(chunk);
            catalog.unindexed_replica_count -= chunk.len();
            RwLockWriteGuard::unlock_fair(catalog);
        }
        self.indexer.batch_indexed.notify_all();
    }
}
