//! Gives each append exclusive use of its record IDs.
//!
//! Until damage is found, only an append adds an ID to the index. A locked ID that is absent then
//! stays absent, so an append can search for duplicates before it queues for the writer.

use foldhash::HashSet;
use lumen_core::IdPrefix;
use parking_lot::{Condvar, Mutex};

/// An idle store retains space for this many IDs.
const IDLE_CAPACITY: usize = 64;

/// Each locked ID belongs to a running append, which bounds the set.
#[derive(Default)]
pub(crate) struct IdLocks {
    locked_ids: Mutex<HashSet<IdPrefix>>,
    unlocked: Condvar,
}

/// Unlocks its IDs when dropped.
pub(crate) struct IdGuard<'a> {
    locks: &'a IdLocks,
    ids: &'a [IdPrefix],
}

impl IdLocks {
    /// Blocks until none of `ids` is locked, then locks all at once, so callers cannot deadlock.
    /// Also returns whether each ID is the first of its value in `ids`.
    pub fn lock_ids<'a>(&'a self, ids: &'a [IdPrefix]) -> (IdGuard<'a>, Vec<bool>) {
        let mut locked_ids = self.locked_ids.lock();
        while ids.iter().any(|id| locked_ids.contains(id)) {
            self.unlocked.wait(&mut locked_ids);
        }
        let first_flags = ids.iter().map(|id| locked_ids.insert(*id)).collect();
        (IdGuard { locks: self, ids }, first_flags)
    }
}

impl Drop for IdGuard<'_> {
    fn drop(&mut self) {
        let mut locked_ids = self.locks.locked_ids.lock();
        for id in self.ids {
            locked_ids.remove(id);
        }
        if locked_ids.is_empty() {
            locked_ids.shrink_to(IDLE_CAPACITY);
        }
        self.locks.unlocked.notify_all();
    }
}
