//! Copies the live frames of a log file to the end of the log.
//!
//! The copies are ordinary commits, and a frame may exist twice, so a crash at any step loses nothing.

use std::io;
use std::ops::Range;

use lumen_core::MIN_RECORD_BYTES;

use crate::catalog::{Catalog, FileState};
use crate::frame::{ControlEntry, LogEntry, LogFrame, RECORD_OVERHEAD_BYTES};
use crate::location::Location;
use crate::log_files::{CacheMode, format_log_name};
use crate::log_reader::LogReader;
use crate::own_writes::REVOCATION_TIME;
use crate::scanner::LogItem;
use crate::{Origin, Store};

/// Bounds the memory of a compaction and the time for which it delays appends.
const BATCH_BYTES: u64 = 2 << 20;
/// A file is compacted when this fraction of it is garbage.
const GARBAGE_DIVISOR: u64 = 2;
/// The same fraction when the quota or the disk is nearly full.
const LOW_SPACE_GARBAGE_DIVISOR: u64 = 16;
/// The same fraction while an exempt entry waits for the space.
const URGENT_GARBAGE_DIVISOR: u64 = 64;
/// More than the control frames that a compaction leaves in a new file, so that compaction terminates.
const MIN_GARBAGE_BYTES: u64 = MIN_RECORD_BYTES as u64 + RECORD_OVERHEAD_BYTES;

impl Store {
    /// Selects a stale file, or else the file with the most garbage among those that are due.
    pub(crate) fn select_compaction_file(&self, is_urgent: bool) -> Option<u32> {
        // Until the next successful append, so that compaction frees more than one record needs.
        let is_append_failing = self.append_failure.lock().is_some();
        let catalog = self.catalog.read();
        let capacity_bytes = self.get_capacity_bytes();
        let directory_bytes = self.get_directory_bytes(&catalog);
        // Once this reaches the capacity, offers are declined although no append fails.
        let bulk_limit_bytes =
            directory_bytes + self.get_metadata_growth_bytes(&catalog) + self.get_headroom_bytes();
        let is_space_low = is_append_failing
            || capacity_bytes < self.options.quota_bytes
                && (directory_bytes > capacity_bytes / 4 * 3
                    || bulk_limit_bytes + capacity_bytes / LOW_SPACE_GARBAGE_DIVISOR
                        > capacity_bytes)
            || self.get_available_bytes(&catalog)
                < self.options.quota_bytes / LOW_SPACE_GARBAGE_DIVISOR
                    + self.get_author_share_bytes()
                    + self.get_headroom_bytes();
        let is_due = |&(file_number, file): &(u32, &FileState)| {
            let is_newest = file_number == catalog.files.get_replay_start();
            let threshold_bytes = match (is_space_low, is_newest) {
                _ if is_urgent => file.length / URGENT_GARBAGE_DIVISOR,
                (true, _) => file.length / LOW_SPACE_GARBAGE_DIVISOR,
                (false, true) => self.options.log_file_bytes / GARBAGE_DIVISOR,
                (false, false) => file.length / GARBAGE_DIVISOR,
            };
            file.is_stale || file.garbage_bytes >= threshold_bytes.max(MIN_GARBAGE_BYTES)
        };
        let is_readable = |(_, file): &(u32, &FileState)| {
            file.read_failure.is_none() && file.unreadable_gaps.is_none()
        };
        let due_files = catalog.files.iter().filter(is_due).filter(is_readable);
        due_files
            .max_by_key(|(_, file)| (file.is_stale, file.garbage_bytes))
            .map(|(file_number, _)| file_number)
    }

    /// Copies the live frames of a file that takes no more appends, and removes it from the catalog.
    pub(crate) fn evacuate_file(&self, file_number: u32, file_length: u64) -> io::Result<()> {
        let mut frames = Vec::new();
        let mut unreadable_gaps = Vec::new();
        let reader = LogReader::open(&self.log_files, file_number, CacheMode::Cached);
        for item in reader.scan_range(0..file_length) {
            let frame = match item {
                LogItem::Frame(frame) => frame,
                // Entries in gaps stay located in the file, so its removal reports them as damaged.
                LogItem::Gap(gap) => {
                    unreadable_gaps.extend(reader.is_unreadable(&gap).then_some(gap));
                    continue;
                }
            };
            let end_offset = frame.offset + frame.length;
            frames.push(frame);
            if end_offset - frames[0].offset >= BATCH_BYTES {
                self.copy_live_frames(file_number, std::mem::take(&mut frames))?;
            }
        }
        self.copy_live_frames(file_number, frames)?;
        self.check_unreadable_gaps(file_number, unreadable_gaps)?;
        // A separate commit: a torn write must not keep this frame and lose a copy.
        let removal = LogEntry::Control(ControlEntry::FileRemoved { file_number });
        self.lock_writer()
            .commit_entries(vec![removal], &self.catalog)
    }

    /// Fails if an entry that was not copied may lie in `gaps`.
    fn check_unreadable_gaps(&self, file_number: u32, gaps: Vec<Range<u64>>) -> io::Result<()> {
        let mut catalog = self.catalog.write();
        let has_entries =
            (catalog.files.get(file_number)).is_some_and(|file| file.reference_count > 0);
        if gaps.is_empty() || !has_entries {
            return Ok(());
        }
        for gap in gaps {
            catalog.add_read_failure(file_number, gap);
        }
        drop(catalog);
        self.log_files.close_file(file_number);
        let name = format_log_name(file_number);
        Err(io::Error::other(format!("a part of {name} is unreadable")))
    }

    fn copy_live_frames(&self, file_number: u32, frames: Vec<LogFrame>) -> io::Result<()> {
        // The writer's lock keeps a deletion from falling between the selection and the commit.
        let mut writer = self.lock_writer();
        let catalog = self.catalog.read();
        let entries = frames
            .into_iter()
            .filter_map(|frame| extract_live_entry(&catalog, file_number, frame))
            .collect();
        drop(catalog);
        writer.commit_entries(entries, &self.catalog)
    }
}

/// Returns the part of `frame` that the catalog or a replay still depends on.
fn extract_live_entry(
    catalog: &Catalog,
    file_number: u32,
    mut frame: LogFrame,
) -> Option<LogEntry> {
    let position = Some((file_number, frame.offset));
    let is_live = match &mut frame.entry {
        LogEntry::Record { id, .. } if catalog.is_write_withdrawn(id) => false,
        // Any other own record leaves the index only as damaged, so an intact frame restores it.
        LogEntry::Record {
            id,
            origin: Origin::Own,
            ..
        } if catalog.get_location(id).is_none() => frame.entry.clone().into_record().is_some(),
        LogEntry::Record { id, .. } => catalog.get_location(id).map(Location::position) == position,
        // Another file may still hold the revoked receipt.
        LogEntry::Control(ControlEntry::Receipt {
            ids,
            saved_at: REVOCATION_TIME,
            ..
        }) => {
            ids.retain(|id| catalog.receipts.get(id).is_none());
            !ids.is_empty()
        }
        LogEntry::Control(ControlEntry::Receipt { ids, .. }) => {
            ids.retain(|id| catalog.get_receipt_location(id).map(Location::position) == position);
            !ids.is_empty()
        }
        LogEntry::Control(ControlEntry::Tombstones {
            file_number: target_file_number,
            records,
        }) => {
            // The commit applies the copy, which must not delete a record that replay has kept.
            records.retain(|(id, offset)| {
                (catalog.get_location(id))
                    .is_none_or(|location| location.position() > (*target_file_number, *offset))
            });
            !records.is_empty()
                && (file_number, frame.offset) >= catalog.min_tombstone_position
                && (catalog.files).requires_tombstones(file_number, *target_file_number)
        }
        LogEntry::Control(_) => false,
    };
    is_live.then_some(frame.entry)
}
