//! Finds damage in parts of the log that nothing reads.

use serde::{Deserialize, Serialize};

use crate::frame::LogEntry;
use crate::location::Location;
use crate::scanner::{LogItem, scan_log_file};
use crate::{Store, StoreError};

/// The result of one or more scrub steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    /// The indexed records that were checked, damaged ones included.
    pub checked_record_count: u64,
    /// The log bytes that were read.
    pub checked_bytes: u64,
    /// The records that left the index.
    pub damaged_record_count: u64,
}

/// A position in a pass over the log files. The default is the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogCursor {
    file_number: u32,
    offset: u64,
}

impl Store {
    /// Blocks. Verifies about `max_bytes` from `cursor`; returns the next cursor, or `None` at the end.
    pub fn scrub_log(
        &self,
        mut cursor: LogCursor,
        max_bytes: u64,
    ) -> Result<(ScrubReport, Option<LogCursor>), StoreError> {
        let mut report = ScrubReport::default();
        while let Some(file_length) = self.seek_unchecked_file(&mut cursor) {
            for item in scan_log_file(
                &self.log_files,
                cursor.file_number,
                cursor.offset..file_length,
            ) {
                if report.checked_bytes >= max_bytes.max(1) {
                    return Ok((report, Some(cursor)));
                }
                cursor.offset = self.check_item(cursor.file_number, item?, &mut report);
            }
        }
        Ok((report, None))
    }

    /// Moves `cursor` past finished and removed files. Returns the length of its file.
    fn seek_unchecked_file(&self, cursor: &mut LogCursor) -> Option<u64> {
        let catalog = self.catalog.read();
        let (file_number, file) = catalog
            .files
            .iter()
            .find(|(number, file)| (*number, file.length) > (cursor.file_number, cursor.offset))?;
        if file_number != cursor.file_number {
            *cursor = LogCursor {
                file_number,
                offset: 0,
            };
        }
        Some(file.length)
    }

    /// Returns the end offset of `item`.
    fn check_item(&self, file_number: u32, item: LogItem, report: &mut ScrubReport) -> u64 {
        let (range, is_valid) = match item {
            LogItem::Gap(range) => (range, false),
            LogItem::Frame(frame) => {
                let is_indexed = matches!(&frame.entry, LogEntry::Record { id, .. }
                    if self.catalog.read().get_location(id).map(Location::position) == Some((file_number, frame.offset)));
                let is_valid = !is_indexed || frame.entry.into_record().is_some();
                report.checked_record_count += u64::from(is_indexed && is_valid);
                (frame.offset..frame.offset + frame.length, is_valid)
            }
        };
        if !is_valid {
            let record_count = self
                .catalog
                .write()
                .discard_range(file_number, range.clone()) as u64;
            report.checked_record_count += record_count;
            report.damaged_record_count += record_count;
        }
        report.checked_bytes += range.end - range.start;
        range.end
    }
}
