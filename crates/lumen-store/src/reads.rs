//! Reads records and receipts. No lock is held during I/O.
//!
//! Compaction can remove a file between the look-up of a location and the read. A failed read is
//! therefore damage only if the catalog still has that location, and is repeated otherwise.

use std::io;
use std::sync::atomic::Ordering;

use bytes::BytesMut;
use lumen_core::{IdPrefix, Record, RecordId};
use lumen_sync::IndexEntry;
use parking_lot::RwLock;

use crate::catalog::Catalog;
use crate::frame::{ControlEntry, LogEntry, decode_frame, is_frame_incomplete};
use crate::location::Location;
use crate::log_files::LogFiles;
use crate::{Store, StoreError, WriteState};

/// Frames at most this far apart share one read. The returned records keep the whole buffer alive.
pub(crate) const MAX_MERGED_GAP_BYTES: u64 = 1024;
/// Only frames that start in the same aligned block of this size share one read.
const MERGED_BLOCK_BYTES: u64 = 64 << 10;
/// Short reads share allocations of up to this size. One allocation per record would take a third of
/// an export's CPU time.
const MAX_SHARED_BYTES: usize = 64 << 10;

impl Store {
    /// Blocks. Checks the hash; a damaged record leaves the index and gives `None`.
    pub fn read_record(&self, id: &RecordId) -> Result<Option<Record>, StoreError> {
        let mut records =
            read_indexed_records(&self.log_files, &self.catalog, vec![id.prefix()], 0)?;
        Ok(records.pop().filter(|record| record.id() == *id))
    }

    /// Blocks. Like `read_record`, in any order, omitting absent and damaged records. Entries may
    /// come from an old snapshot. Sorting entries by `location` before batching lets reads merge.
    /// The records share allocations, so a caller that keeps only a few should copy them.
    pub fn read_records(&self, entries: &[IndexEntry]) -> Result<Vec<Record>, StoreError> {
        self.read_records_with_gaps(entries, MAX_MERGED_GAP_BYTES)
    }

    /// Blocks. Like `read_records`, but two reads merge only if at most `max_gap_bytes` lie between them.
    pub fn read_records_with_gaps(
        &self,
        entries: &[IndexEntry],
        max_gap_bytes: u64,
    ) -> Result<Vec<Record>, StoreError> {
        let ids = entries.iter().map(|entry| entry.id).collect();
        Ok(read_indexed_records(
            &self.log_files,
            &self.catalog,
            ids,
            max_gap_bytes,
        )?)
    }

    /// Blocks. `None` unless the record is an own record. A record whose receipt is damaged
    /// returns to the outbox, and a saved record stays saved after its local copy is damaged.
    pub fn get_write_state(&self, id: &IdPrefix) -> Result<Option<WriteState>, StoreError> {
        loop {
            let catalog = self.catalog.read();
            let Some(location) = catalog.get_receipt_location(id) else {
                return Ok(catalog.outbox.get(id).map(|()| WriteState::Pending));
            };
            drop(catalog);
            let (file_number, offset) = location.position();
            let range = offset..offset + location.content_bytes();
            let buffer = self.log_files.read_range(file_number, range.clone())?;
            if let Some(frame) = decode_frame(&buffer, 0, file_number, offset)
                && let LogEntry::Control(ControlEntry::Receipt {
                    replicas, saved_at, ..
                }) = frame.entry
            {
                return Ok(Some(WriteState::Saved { replicas, saved_at }));
            }
            let mut catalog = self.catalog.write();
            if catalog.get_receipt_location(id) == Some(location) {
                tracing::warn!(file_number, offset, "a receipt is damaged");
                catalog.discard_receipts(file_number, &[range]);
            }
        }
    }
}

pub(crate) fn read_indexed_records(
    log_files: &LogFiles,
    catalog: &RwLock<Catalog>,
    mut ids: Vec<IdPrefix>,
    max_gap_bytes: u64,
) -> io::Result<Vec<Record>> {
    let mut records = Vec::with_capacity(ids.len());
    let mut read_bytes = 0;
    while !ids.is_empty() {
        let guard = catalog.read();
        let mut targets: Vec<_> = ids
            .iter()
            .zip(guard.get_locations(&ids))
            .filter_map(|(id, location)| Some((*id, location?)))
            .collect();
        drop(guard);
        ids.clear();
        targets.sort_unstable_by_key(|(_, location)| location.0);
        let mut failed_targets = Vec::new();
        let mut block = BytesMut::new();
        let mut remaining_count = targets.len();
        for run in targets.chunk_by(|left, right| can_merge_reads(left.1, right.1, max_gap_bytes)) {
            let (file_number, start_offset) = run[0].1.position();
            let end_offset = run
                .iter()
                .map(|(_, location)| location.likely_range().end)
                .fold(0, u64::max);
            let length = (end_offset - start_offset) as usize;
            if block.capacity() < length {
                let shared_bytes = (length * remaining_count / run.len()).min(MAX_SHARED_BYTES);
                block = BytesMut::with_capacity(length.max(shared_bytes));
            }
            remaining_count -= run.len();
            let buffer =
                log_files.read_range_into(file_number, start_offset..end_offset, &mut block)?;
            read_bytes += buffer.len() as u64;
            for &(id, location) in run {
                let start = (location.offset() - start_offset) as usize;
                let mut frame = decode_frame(&buffer, start, file_number, location.offset());
                if frame.is_none() && is_frame_incomplete(&buffer, start) {
                    let buffer = log_files.read_range(file_number, location.enclosing_range())?;
                    read_bytes += buffer.len() as u64;
                    frame = decode_frame(&buffer, 0, file_number, location.offset());
                }
                match frame.and_then(|frame| frame.entry.into_record()) {
                    Some(record) if record.id().prefix() == id => records.push(record),
                    _ => failed_targets.push((id, location)),
                }
            }
        }
        if !failed_targets.is_empty() {
            catalog.write().discard_records(&failed_targets);
            ids.extend(failed_targets.iter().map(|(id, _)| id));
        }
    }
    (log_files.record_read_bytes).fetch_add(read_bytes, Ordering::Relaxed);
    Ok(records)
}

fn can_merge_reads(first: Location, second: Location, max_gap_bytes: u64) -> bool {
    first.file_number() == second.file_number()
        && first.offset() / MERGED_BLOCK_BYTES == second.offset() / MERGED_BLOCK_BYTES
        && second.offset() <= first.likely_range().end + max_gap_bytes
}
