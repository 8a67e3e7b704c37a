//! Detects a snapshot of another log, as a backup that is copied over a data directory can leave.

use std::io;

use lumen_core::IdPrefix;

use crate::Origin;
use crate::catalog::Catalog;
use crate::file_system::{format_temporary_name, remove_file_if_present};
use crate::frame::{ControlEntry, LogEntry, LogFrame, decode_frame};
use crate::location::Location;
use crate::log_files::{CacheMode, LogFiles, format_log_name};
use crate::log_reader::LogReader;
use crate::reads::read_frame_bytes;
use crate::scanner::LogItem;
use crate::snapshot::{LOST_WRITES_VERSION, SNAPSHOT_NAME, StoreSnapshot, read_snapshot};

/// Returns the snapshot, or removes an unusable one and returns the default. The second result is a
/// removed snapshot that describes a later state of this log.
///
/// The log is known to extend to `min_length` in `last_file_number`. Later files may be left over.
pub(crate) fn load_snapshot(
    log_files: &LogFiles,
    file_numbers: &[u32],
    (last_file_number, min_length): (u32, u64),
    is_from_earlier_release: bool,
) -> io::Result<(StoreSnapshot, Option<StoreSnapshot>)> {
    let file_system = &*log_files.file_system;
    remove_file_if_present(file_system, &format_temporary_name(SNAPSHOT_NAME))?;
    let is_newer_than_log = |snapshot: &StoreSnapshot| {
        let files = &snapshot.catalog.files;
        // A newest file below `min_length` was truncated by damage, and not by a restore.
        let is_restored = |length| {
            length < files.get_length(last_file_number)
                && (files.get_replay_start() > last_file_number || length >= min_length)
        };
        is_from_earlier_release && snapshot.version >= LOST_WRITES_VERSION
            || (log_files.open_file(last_file_number))
                .and_then(|file| file.get_length())
                .is_ok_and(is_restored)
    };
    let mut newer_snapshot = None;
    let reason = match read_snapshot(file_system) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
        Err(error) => error.to_string(),
        Ok(snapshot) => {
            let catalog = &snapshot.catalog;
            let is_unknown = |number: &&u32| {
                **number < catalog.files.next_file_number() && catalog.files.get(**number).is_none()
            };
            if let Some(number) = file_numbers.iter().find(is_unknown) {
                format!("the snapshot does not list {}", format_log_name(*number))
            } else if let Some(number) = find_contradicting_file(log_files, &snapshot, file_numbers)
            {
                format!("the snapshot contradicts {}", format_log_name(number))
            } else if is_newer_than_log(&snapshot) {
                newer_snapshot = Some(snapshot);
                format!(
                    "the snapshot is newer than {}",
                    format_log_name(last_file_number)
                )
            } else {
                return Ok((snapshot, None));
            }
        }
    };
    tracing::warn!(reason, "rebuilding the index from the log files");
    file_system.remove_file(SNAPSHOT_NAME)?;
    Ok((StoreSnapshot::default(), newer_snapshot))
}

/// The first of `file_numbers` with a valid frame that contradicts `snapshot`, which damage cannot
/// cause. A file is scanned only if its last indexed record is not at its location.
fn find_contradicting_file(
    log_files: &LogFiles,
    snapshot: &StoreSnapshot,
    file_numbers: &[u32],
) -> Option<u32> {
    let is_stored = |&(id, location): &(IdPrefix, Location)| {
        let buffer = read_frame_bytes(log_files, location, CacheMode::Cached).unwrap_or_default();
        decode_frame(&buffer, 0, location.file_number(), location.offset())
            .is_some_and(|frame| is_frame_of_record(&frame, id, location))
    };
    file_numbers.iter().copied().find(|&file_number| {
        let last_record = snapshot.last_records.get(file_number as usize);
        !last_record.and_then(Option::as_ref).is_some_and(is_stored)
            && has_contradicting_frame(log_files, &snapshot.catalog, file_number)
    })
}

fn is_frame_of_record(frame: &LogFrame, expected_id: IdPrefix, location: Location) -> bool {
    frame.offset == location.offset()
        && match &frame.entry {
            LogEntry::Record { id, .. } => *id == expected_id,
            // The record was erased after the snapshot.
            LogEntry::Control(ControlEntry::Tombstones { records, .. }) => {
                *records == [(expected_id, frame.offset)]
            }
            LogEntry::Control(_) => false,
        }
}

fn has_contradicting_frame(log_files: &LogFiles, catalog: &Catalog, file_number: u32) -> bool {
    let Some(file) = catalog.files.get(file_number) else {
        return false;
    };
    let range = 0..file.length;
    let mut records = catalog.find_records(file_number, std::slice::from_ref(&range));
    records.sort_unstable_by_key(|(_, location)| location.0);
    let overlaps_other_record = |frame: &LogFrame| {
        let count = records
            .partition_point(|(_, location)| location.offset() < frame.offset + frame.length);
        records[..count].last().is_some_and(|&(id, location)| {
            frame.offset < location.offset() + location.record_frame_bytes()
                && !is_frame_of_record(frame, id, location)
        })
    };
    // Own records are never deleted, so the catalog knows each one that it has read.
    let is_unknown_own_record = |frame: &LogFrame| {
        matches!(&frame.entry, LogEntry::Record { id, origin: Origin::Own, .. }
            if file.unreadable_gaps.is_none()
                && catalog.get_location(id).is_none()
                && catalog.receipts.get(id).is_none()
                && catalog.lost_writes.ids.get(id).is_none())
    };
    let reader = LogReader::open(log_files, file_number, CacheMode::Cached);
    reader.scan_range(range).any(|item| match item {
        LogItem::Frame(frame) => overlaps_other_record(&frame) || is_unknown_own_record(&frame),
        LogItem::Gap(_) => false,
    })
}
