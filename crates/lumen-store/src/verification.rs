//! Checks the stored copies of records before the peer confirms them, and whether the disk works.

use std::collections::BTreeSet;
use std::io;

use lumen_core::{IdPrefix, VerifiedRecord};

use crate::frame::{ControlEntry, LogEntry};
use crate::log_files::CacheMode;
use crate::reads::visit_indexed_records;
use crate::{Store, StoreError, get_record_cost};

/// A rotating disk transfers this much in about half the time of a seek.
const MAX_UNCACHED_GAP_BYTES: u64 = 512 << 10;

impl Store {
    /// Blocks. Those of `ids` whose records the disk itself, not the page cache, returns intact.
    /// Damaged records leave the index. Empty while [`Self::has_disk_failed`].
    pub fn find_intact_records(&self, ids: Vec<IdPrefix>) -> BTreeSet<IdPrefix> {
        let mut intact_ids = BTreeSet::new();
        if !self.has_disk_failed() {
            // An unreadable record is not intact, and the catalog lists the failure.
            let _ = visit_indexed_records(
                &self.log_files,
                &self.catalog,
                ids,
                MAX_UNCACHED_GAP_BYTES,
                CacheMode::Uncached,
                |record| intact_ids.extend([record.id().prefix()]),
            );
        }
        intact_ids
    }

    /// Whether the latest commit failed for a reason other than lack of space. Maintenance probes
    /// the disk until a commit succeeds.
    pub fn has_disk_failed(&self) -> bool {
        self.catalog.read().write_error.is_some()
    }

    /// Blocks. Commits an entry without effect, which updates [`Self::has_disk_failed`].
    pub fn probe_disk(&self) -> io::Result<()> {
        let entries = vec![LogEntry::Control(ControlEntry::Commit)];
        self.lock_writer().commit_entries(entries, &self.catalog)?;
        (self.append_failure.lock()).take_if(|failure| failure.required_room_bytes.is_none());
        Ok(())
    }

    /// Ensures that each of `duplicates`, whose IDs are locked, is intact on the disk or not indexed.
    pub(crate) fn verify_duplicates(
        &self,
        mut duplicates: Vec<&VerifiedRecord>,
    ) -> Result<(), StoreError> {
        if duplicates.is_empty() {
            return Ok(());
        }
        if self.has_disk_failed() {
            self.probe_disk()?;
        }
        let get_id = |record: &&VerifiedRecord| record.id().prefix();
        let intact_ids = self.find_intact_records(duplicates.iter().map(get_id).collect());
        duplicates.retain(|record| !intact_ids.contains(&get_id(record)));
        if duplicates.is_empty() {
            return Ok(());
        }
        // The damaged copies have left the index. An unreadable one is superseded, as in a compaction.
        let mut writer = self.lock_writer();
        let catalog = self.catalog.read();
        let (mut entries, mut cost_bytes) = (Vec::new(), 0);
        for record in duplicates {
            let (id, bytes) = (get_id(&record), record.bytes().clone());
            if let Some(location) = catalog.get_location(&id) {
                let origin = location.origin();
                cost_bytes += get_record_cost(&bytes, origin);
                entries.push(LogEntry::Record { id, origin, bytes });
            }
        }
        if cost_bytes > self.get_available_bytes(&catalog) {
            return Err(StoreError::Full);
        }
        drop(catalog);
        Ok(writer.commit_entries(entries, &self.catalog)?)
    }
}
