//! Reads records and receipts. No lock is held during I/O.
//!
//! Compaction can remove a file between the look-up of a location and the read. An error or an invalid
//! frame therefore counts only if the catalog still has that location, and the read is repeated otherwise.

use std::io;
use std::sync::atomic::Ordering;

use bytes::{Bytes, BytesMut};
use lumen_core::{IdPrefix, Record, RecordId};
use lumen_sync::IndexEntry;
use parking_lot::RwLock;

use crate::catalog::Catalog;
use crate::frame::{ControlEntry, LogEntry, decode_frame, read_frame_length};
use crate::location::Location;
use crate::log_files::{CacheMode, LogFiles};
use crate::{Store, StoreError, WriteState};

/// Frames at most this far apart share one read. The returned records keep the whole buffer alive.
pub(crate) const MAX_MERGED_GAP_BYTES: u64 = 1024;
/// Only frames that start in the same aligned block of this size share one read.
pub(crate) const MERGED_BLOCK_BYTES: u64 = 64 << 10;
/// The same for uncached reads, each of which costs a seek.
const UNCACHED_BLOCK_BYTES: u64 = 4 << 20;
/// Short reads share allocations of up to this size. One allocation per record would take a third of
/// an export's CPU time.
const MAX_SHARED_BYTES: usize = 64 << 10;

impl Store {
    /// Blocks. Checks the hash; a damaged record leaves the index and gives `None`. An unreadable
    /// record stays indexed and gives an error.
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

    /// Blocks. Like `read_records`, but omits unreadable records too. Fails if that leaves none.
    pub fn read_available_records(&self, ids: Vec<IdPrefix>) -> Result<Vec<Record>, StoreError> {
        let mut records = Vec::with_capacity(ids.len());
        match collect_indexed_records(
            &self.log_files,
            &self.catalog,
            ids,
            MAX_MERGED_GAP_BYTES,
            &mut records,
        ) {
            Err(error) if records.is_empty() => Err(error.into()),
            _ => Ok(records),
        }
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
    /// If both are damaged, the result is `None`, and the write [is lost](Self::is_write_lost).
    pub fn get_write_state(&self, id: &IdPrefix) -> Result<Option<WriteState>, StoreError> {
        loop {
            let catalog = self.catalog.read();
            if catalog.is_write_withdrawn(id) {
                return Ok(Some(WriteState::Withdrawn));
            }
            let Some(location) = catalog.get_receipt_location(id) else {
                return Ok(catalog.outbox.get(id).map(|()| WriteState::Pending));
            };
            drop(catalog);
            let (file_number, offset) = location.position();
            let range = offset..offset + location.content_bytes();
            let result = self.log_files.read_range(
                file_number,
                range.clone(),
                CacheMode::Cached,
                &mut BytesMut::new(),
            );
            if let Ok(buffer) = &result
                && let Some(frame) = decode_frame(buffer, 0, file_number, offset)
                && let LogEntry::Control(ControlEntry::Receipt {
                    replicas, saved_at, ..
                }) = frame.entry
            {
                return Ok(Some(WriteState::Saved { replicas, saved_at }));
            }
            let mut catalog = self.catalog.write();
            if catalog.get_receipt_location(id) == Some(location) {
                if let Err(error) = result {
                    catalog.add_read_failure(file_number, range);
                    return Err(error.into());
                }
                tracing::warn!(file_number, offset, "a receipt is damaged");
                catalog.discard_receipts(file_number, &[range]);
            }
        }
    }
}

pub(crate) fn read_indexed_records(
    log_files: &LogFiles,
    catalog: &RwLock<Catalog>,
    ids: Vec<IdPrefix>,
    max_gap_bytes: u64,
) -> io::Result<Vec<Record>> {
    let mut records = Vec::with_capacity(ids.len());
    collect_indexed_records(log_files, catalog, ids, max_gap_bytes, &mut records)?;
    Ok(records)
}

/// Appends each intact record among `ids` to `records`, also after an error.
fn collect_indexed_records(
    log_files: &LogFiles,
    catalog: &RwLock<Catalog>,
    ids: Vec<IdPrefix>,
    max_gap_bytes: u64,
    records: &mut Vec<Record>,
) -> io::Result<()> {
    let add_record = |record| records.push(record);
    let read_bytes = visit_indexed_records(
        log_files,
        catalog,
        ids,
        max_gap_bytes,
        CacheMode::Cached,
        add_record,
    )?;
    (log_files.record_read_bytes).fetch_add(read_bytes, Ordering::Relaxed);
    Ok(())
}

/// Passes each intact record among `ids` to `handle_record`, also after an error. Returns the bytes read.
pub(crate) fn visit_indexed_records(
    log_files: &LogFiles,
    catalog: &RwLock<Catalog>,
    mut ids: Vec<IdPrefix>,
    max_gap_bytes: u64,
    mode: CacheMode,
    mut handle_record: impl FnMut(Record),
) -> io::Result<u64> {
    let mut read_error = None;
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
        let mut runs =
            targets.chunk_by(|left, right| can_merge_reads(left.1, right.1, max_gap_bytes, mode));
        let mut split_runs = Vec::new();
        while let Some(run) = split_runs.pop().or_else(|| runs.next()) {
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
            let result =
                log_files.read_range(file_number, start_offset..end_offset, mode, &mut block);
            // Bisection keeps a bad sector from costing a seek for every frame of a long run.
            if result.is_err() && run[run.len() - 1].1.offset() - start_offset >= MERGED_BLOCK_BYTES
            {
                let (first_half, second_half) = run.split_at(run.len() / 2);
                split_runs.extend([second_half, first_half]);
                continue;
            }
            remaining_count -= run.len();
            // After an error each frame is read separately, so a bad sector fails only its own.
            let buffer = result.unwrap_or_default();
            read_bytes += buffer.len() as u64;
            for &(id, location) in run {
                let start = (location.offset() - start_offset) as usize;
                let result = match decode_frame(&buffer, start, file_number, location.offset()) {
                    Some(frame) => Ok(Some(frame)),
                    None => read_frame_bytes(log_files, location, mode).map(|buffer| {
                        read_bytes += buffer.len() as u64;
                        decode_frame(&buffer, 0, file_number, location.offset())
                    }),
                };
                match result.map(|frame| frame?.entry.into_record()) {
                    Ok(Some(record)) if record.id().prefix() == id => handle_record(record),
                    Ok(_) => failed_targets.push((id, location)),
                    Err(_) if catalog.read().get_location(&id) != Some(location) => ids.push(id),
                    Err(error) => {
                        (catalog.write()).add_read_failure(file_number, location.likely_range());
                        read_error = Some(error);
                    }
                }
            }
        }
        if !failed_targets.is_empty() {
            catalog.write().discard_records(&failed_targets);
            ids.extend(failed_targets.iter().map(|(id, _)| id));
        }
    }
    read_error.map_or(Ok(read_bytes), Err)
}

/// Reads the frame of a record, and no byte after the end that its header states.
pub(crate) fn read_frame_bytes(
    log_files: &LogFiles,
    location: Location,
    mode: CacheMode,
) -> io::Result<Bytes> {
    let (file_number, offset) = location.position();
    let read_prefix = |length| {
        log_files.read_range(
            file_number,
            offset..offset + length,
            mode,
            &mut BytesMut::new(),
        )
    };
    let buffer = read_prefix(location.record_frame_bytes())?;
    match read_frame_length(&buffer) {
        Some(length) if length > buffer.len() => read_prefix(length as u64),
        _ => Ok(buffer),
    }
}

fn can_merge_reads(first: Location, second: Location, max_gap_bytes: u64, mode: CacheMode) -> bool {
    let block_bytes = match mode {
        CacheMode::Cached => MERGED_BLOCK_BYTES,
        CacheMode::Uncached => UNCACHED_BLOCK_BYTES,
    };
    first.file_number() == second.file_number()
        && first.offset() / block_bytes == second.offset() / block_bytes
        && second.offset() <= first.likely_range().end + max_gap_bytes
}
