//! Detects a snapshot of another log, as a backup that is copied over a data directory can leave.

use std::collections::BTreeMap;

use lumen_core::{AddressRange, IdPrefix};

use crate::Origin;
use crate::catalog::Catalog;
use crate::frame::{Frame, LogEntry, decode_frame};
use crate::location::Location;
use crate::log_files::{CacheMode, LogFiles};
use crate::log_reader::LogReader;
use crate::reads::read_frame_bytes;
use crate::scanner::LogItem;

/// The first of `file_numbers` with a valid frame that contradicts `catalog`, which damage cannot
/// cause. A file is scanned only if its last indexed record is not at its location.
pub(crate) fn find_contradicting_file(
    log_files: &LogFiles,
    catalog: &Catalog,
    file_numbers: &[u32],
) -> Option<u32> {
    let mut last_records = BTreeMap::new();
    for entry in catalog.index.get_snapshot().iter_range(AddressRange::FULL) {
        let location = Location::from_entry(&entry);
        let last = (last_records.entry(location.file_number())).or_insert((entry.id, location));
        if location.0 > last.1.0 {
            *last = (entry.id, location);
        }
    }
    let is_stored = |&(id, location): &(IdPrefix, Location)| {
        let buffer = read_frame_bytes(log_files, location, CacheMode::Cached).unwrap_or_default();
        decode_frame(&buffer, 0, location.file_number(), location.offset())
            .is_some_and(|frame| is_frame_of_record(&frame, id, location))
    };
    file_numbers.iter().copied().find(|&file_number| {
        !last_records.get(&file_number).is_some_and(is_stored)
            && has_contradicting_frame(log_files, catalog, file_number)
    })
}

fn is_frame_of_record(frame: &Frame, expected_id: IdPrefix, location: Location) -> bool {
    frame.offset == location.offset()
        && matches!(frame.entry, LogEntry::Record { id, .. } if id == expected_id)
}

fn has_contradicting_frame(log_files: &LogFiles, catalog: &Catalog, file_number: u32) -> bool {
    let Some(file) = catalog.files.get(file_number) else {
        return false;
    };
    let range = 0..file.length;
    let mut records = catalog.find_records(file_number, std::slice::from_ref(&range));
    records.sort_unstable_by_key(|(_, location)| location.0);
    let overlaps_other_record = |frame: &Frame| {
        let count = records
            .partition_point(|(_, location)| location.offset() < frame.offset + frame.length);
        records[..count].last().is_some_and(|&(id, location)| {
            frame.offset < location.offset() + location.record_frame_bytes()
                && !is_frame_of_record(frame, id, location)
        })
    };
    // Own records are never deleted, so the catalog knows each one that it has read.
    let is_unknown_own_record = |frame: &Frame| {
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
