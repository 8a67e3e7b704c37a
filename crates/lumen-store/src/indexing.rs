//! Indexes the replicas of one commit while the next commit writes and syncs.
//!
//! Such replicas are durable and staged in the catalog. No append returns before they are indexed,
//! a later append finds them as duplicates, and every other user of the writer indexes them first.

use parking_lot::{MutexGuard, RwLockWriteGuard};

use crate::Store;
use crate::writer::LogWriter;

/// The next commit reads the catalog twice before it writes, and waits for this many records each time.
const MAX_RECORDS_PER_LOCK: usize = 256;

impl Store {
    /// Locks the writer, with every durable record indexed.
    pub(crate) fn lock_writer(&self) -> MutexGuard<'_, LogWriter> {
        let writer = self.writer.lock();
        self.finish_indexing();
        writer
    }

    /// Blocks until the records that are staged now are indexed.
    pub(crate) fn finish_indexing(&self) {
        let catalog = self.catalog.read();
        let target_count = catalog.applied_id_count + catalog.staged_count() as u64;
        drop(catalog);
        let mut indexer = None;
        while self.catalog.read().applied_id_count < target_count {
            indexer.get_or_insert_with(|| self.indexer.lock());
            let mut catalog = self.catalog.write();
            if catalog.applied_id_count < target_count {
                catalog.index_staged_suffix(MAX_RECORDS_PER_LOCK);
            }
            RwLockWriteGuard::unlock_fair(catalog);
        }
    }
}
