//! Finds damage in parts of the log that nothing reads.

use std::cmp::Ordering;
use std::ops::Range;

use lumen_core::IdPrefix;
use serde::{Deserialize, Serialize};

use crate::frame::LogEntry;
use crate::location::Location;
use crate::log_files::CacheMode;
use crate::log_reader::LogReader;
use crate::scanner::LogItem;
use crate::{Store, StoreError};

/// The result of one or more scrub steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ScrubReport {
    /// The indexed records that were checked, damaged ones included.
    pub checked_record_count: u64,
    /// The log bytes that were read.
    pub checked_bytes: u64,
    /// The records that were damaged or unreadable.
    pub damaged_record_count: u64,
}

/// A position in a pass over the log files. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCursor {
    file_number: u32,
    offset: u64,
}

impl LogCursor {
    /// The start of a log file. Unlike an offset, it is a frame boundary in any version of the log.
    pub fn from_file_number(file_number: u32) -> Self {
        Self {
            file_number,
            offset: 0,
        }
    }

    /// The log file that the cursor is in.
    pub fn file_number(self) -> u32 {
        self.file_number
    }
}

enum ScrubVerdict {
    ValidRecord(IdPrefix),
    ValidControlEntry,
    Damaged,
}

/// Returns the offsets of `item` and what they hold.
fn check_item(item: LogItem) -> (Range<u64>, ScrubVerdict) {
    let frame = match item {
        LogItem::Gap(range) => return (range, ScrubVerdict::Damaged),
        LogItem::Frame(frame) => frame,
    };
    let verdict = match frame.entry {
        LogEntry::Control(_) => ScrubVerdict::ValidControlEntry,
        entry => (entry.into_record()).map_or(ScrubVerdict::Damaged, |record| {
            ScrubVerdict::ValidRecord(record.id().prefix())
        }),
    };
    (frame.offset..frame.offset + frame.length, verdict)
}

impl Store {
    /// The length of all log files.
    pub fn get_log_bytes(&self) -> u64 {
        self.catalog.read().files.get_total_length()
    }

    /// The position after the latest commit.
    pub fn get_end_cursor(&self) -> LogCursor {
        let (file_number, offset) = self.catalog.read().files.get_end_position();
        LogCursor {
            file_number,
            offset,
        }
    }

    /// The bytes that a scrub pass from `cursor` reads.
    pub fn count_bytes_after(&self, cursor: LogCursor) -> u64 {
        let catalog = self.catalog.read();
        let lengths =
            (catalog.files.iter()).map(|(number, file)| match number.cmp(&cursor.file_number) {
                Ordering::Less => 0,
                Ordering::Equal => file.length.saturating_sub(cursor.offset),
                Ordering::Greater => file.length,
            });
        lengths.sum()
    }

    /// Blocks. Returns `cursor`, which an earlier process has stored, if a frame starts there, and otherwise
    /// the start of its file. After a restore it can lie within a frame, which would look damaged.
    pub fn validate_cursor(&self, cursor: LogCursor) -> LogCursor {
        let file_length = self.catalog.read().files.get_length(cursor.file_number);
        let reader = LogReader::open(&self.log_files, cursor.file_number, CacheMode::Uncached);
        match reader.scan_range(cursor.offset..file_length).next() {
            Some(LogItem::Gap(_)) => LogCursor::from_file_number(cursor.file_number),
            Some(LogItem::Frame(_)) => cursor,
            // Appends can extend the file past the offset.
            None => LogCursor {
                offset: file_length,
                ..cursor
            },
        }
    }

    /// Blocks. Verifies about `max_bytes` from `cursor`; returns the next cursor, or `None` at the end.
    pub fn scrub_log(
        &self,
        cursor: LogCursor,
        max_bytes: u64,
    ) -> Result<(ScrubReport, Option<LogCursor>), StoreError> {
        self.scrub_log_with(cursor, max_bytes, |scan| scan())
    }

    /// Like [`Self::scrub_log`]. `run_scan` calls its argument once, which reads and hashes without a lock.
    pub fn scrub_log_with(
        &self,
        mut cursor: LogCursor,
        max_bytes: u64,
        run_scan: impl Fn(&mut (dyn FnMut() + Send)),
    ) -> Result<(ScrubReport, Option<LogCursor>), StoreError> {
        let mut report = ScrubReport::default();
        while let Some(file_length) = self.seek_unchecked_file(&mut cursor) {
            if report.checked_bytes >= max_bytes.max(1) {
                return Ok((report, Some(cursor)));
            }
            let (mut valid_ids, mut valid_offsets) = (Vec::new(), Vec::new());
            let (mut damaged_ranges, mut unreadable_ranges) = (Vec::new(), Vec::new());
            run_scan(&mut || {
                let reader =
                    LogReader::open(&self.log_files, cursor.file_number, CacheMode::Uncached);
                for item in reader.scan_range(cursor.offset..file_length) {
                    let (range, verdict) = check_item(item);
                    cursor.offset = range.end;
                    report.checked_bytes += range.end - range.start;
                    match verdict {
                        ScrubVerdict::ValidRecord(id) => {
                            valid_ids.push(id);
                            valid_offsets.push(range.start);
                        }
                        ScrubVerdict::ValidControlEntry => {}
                        ScrubVerdict::Damaged if reader.is_unreadable(&range) => {
                            unreadable_ranges.push(range)
                        }
                        ScrubVerdict::Damaged => damaged_ranges.push(range),
                    }
                    if report.checked_bytes >= max_bytes {
                        break;
                    }
                }
            });
            let record_count = self.discard_ranges(cursor.file_number, &damaged_ranges) as u64
                + self.report_read_failures(cursor.file_number, &unreadable_ranges) as u64;
            report.checked_record_count += record_count
                + self.count_indexed_records(cursor.file_number, &valid_ids, &valid_offsets);
            report.damaged_record_count += record_count;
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

    /// Counts the records that the index locates at their `offsets`. One look-up for all of them
    /// overlaps the cache misses, which otherwise take half of the time in a large store.
    fn count_indexed_records(&self, file_number: u32, ids: &[IdPrefix], offsets: &[u64]) -> u64 {
        let catalog = self.catalog.read();
        (catalog.get_locations(ids).zip(offsets))
            .filter(|&(location, &offset)| {
                location.map(Location::position) == Some((file_number, offset))
            })
            .count() as u64
    }

    /// Returns the number of records in the unreadable `ranges` of a file.
    fn report_read_failures(&self, file_number: u32, ranges: &[Range<u64>]) -> usize {
        if ranges.is_empty() {
            return 0;
        }
        for range in ranges {
            (self.catalog.write()).add_read_failure(file_number, range.clone());
        }
        self.find_records(file_number, ranges).len()
    }

    /// The records that overlap the ascending `ranges` of a file. The scan of the index holds no lock.
    pub(crate) fn find_records(
        &self,
        file_number: u32,
        ranges: &[Range<u64>],
    ) -> Vec<(IdPrefix, Location)> {
        let snapshot = self.catalog.read().clone();
        snapshot.find_records(file_number, ranges)
    }

    /// Removes the entries in the damaged `ranges` of a file. Returns the number of records.
    fn discard_ranges(&self, file_number: u32, ranges: &[Range<u64>]) -> usize {
        if ranges.is_empty() {
            return 0;
        }
        let records = self.find_records(file_number, ranges);
        let mut catalog = self.catalog.write();
        let record_count = catalog.discard_records(&records);
        catalog.discard_receipts(file_number, ranges);
        record_count
    }
}
