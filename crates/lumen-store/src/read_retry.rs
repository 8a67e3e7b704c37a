//! Reads the unreadable parts of the log again.
//!
//! A failed read changes no entry. A record that is still unreadable later leaves the index, so that
//! the peer fetches it again. Its file is kept until the record is readable or stored again.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::BytesMut;
use lumen_core::{IdPrefix, Record};

use crate::catalog::{FileState, create_index_entry};
use crate::frame::{LogEntry, LogFrame};
use crate::location::Location;
use crate::log_files::CacheMode;
use crate::log_reader::LogReader;
use crate::scanner::LogItem;
use crate::{Origin, Store, StoreError};

/// A failed read is repeated after this many maintenance calls.
const FAILURE_RETRY_CALL_COUNT: u64 = 15;
/// The interval between the reads of an unreadable gap doubles up to this many maintenance calls.
const MAX_GAP_RETRY_CALL_COUNT: u64 = 64;

impl Store {
    /// Repeats the failed reads of at most one file, and the unreadable gaps of at most one.
    /// The caller holds the maintenance lock, which excludes compaction.
    pub(crate) fn retry_reads(&self) -> Result<(), StoreError> {
        let file_with_gaps = self.select_overdue_file(|file| {
            let gaps = file.unreadable_gaps.as_mut()?;
            gaps.call_count += 1;
            gaps.call_count.checked_sub(gaps.retry_call_count)
        });
        let gap_result = file_with_gaps.map_or(Ok(()), |file_number| self.retry_gaps(file_number));
        let file_with_failure = self.select_overdue_file(|file| {
            let failure = file.read_failure.as_mut()?;
            failure.call_count += 1;
            failure.call_count.checked_sub(FAILURE_RETRY_CALL_COUNT)
        });
        file_with_failure.map_or(Ok(()), |file_number| self.retry_failure(file_number))?;
        gap_result
    }

    /// The number of records that this process has indexed because their frames became readable again.
    pub fn get_restored_record_count(&self) -> u64 {
        self.catalog.read().damage.restored_record_count
    }

    /// The file for which `count_call` returns the longest delay.
    fn select_overdue_file(&self, count_call: fn(&mut FileState) -> Option<u64>) -> Option<u32> {
        let mut catalog = self.catalog.write();
        (catalog.files.iter_mut())
            .filter_map(|(file_number, file)| Some((count_call(file)?, file_number)))
            .max()
            .map(|(_, file_number)| file_number)
    }

    fn retry_failure(&self, file_number: u32) -> io::Result<()> {
        let mut failure = None;
        (self.catalog.write().files)
            .update_file(file_number, |file| failure = file.read_failure.take());
        let Some(failure) = failure else {
            return Ok(());
        };
        let gaps = self.find_unreadable_gaps(file_number, failure.range.clone(), drop);
        if gaps.is_empty() {
            return Ok(());
        }
        // A disk that does not take and return a write cannot store other copies, and may return as a whole.
        let probe_result = self.probe_disk();
        if probe_result.is_err() || !self.is_disk_readable(file_number) {
            (self.catalog.write()).add_read_failure(file_number, failure.range);
            return probe_result;
        }
        let records = self.find_records(file_number, &gaps);
        let mut catalog = self.catalog.write();
        catalog.add_unreadable_gaps(file_number, &gaps, Some(&records));
        catalog.discard_receipts(file_number, &gaps);
        Ok(())
    }

    /// Whether the disk reports file `file_number` as missing, or returns its first byte or the last
    /// byte of the log.
    fn is_disk_readable(&self, file_number: u32) -> bool {
        let catalog = self.catalog.read();
        let last_number = catalog.files.next_file_number().saturating_sub(1);
        let last_offset = catalog.files.get_length(last_number).saturating_sub(1);
        drop(catalog);
        let is_readable = |number, offset| {
            let block = &mut BytesMut::new();
            (self.log_files)
                .read_range(number, offset..offset + 1, CacheMode::Uncached, block)
                .is_ok()
        };
        let is_missing = (self
            .log_files
            .open_for_reading(file_number, CacheMode::Uncached))
        .is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        is_missing || is_readable(file_number, 0) || is_readable(last_number, last_offset)
    }

    fn retry_gaps(&self, file_number: u32) -> Result<(), StoreError> {
        let get_gaps = || (self.catalog.read().files.get(file_number)?.unreadable_gaps).clone();
        let Some(mut gaps) = get_gaps() else {
            return Ok(());
        };
        let mut addresses = BTreeSet::new();
        let mut restore_record = |frame| {
            addresses.extend(
                self.restore_record(file_number, frame)
                    .map(|id| id.address()),
            );
        };
        gaps.ranges = (gaps.ranges.into_iter())
            .flat_map(|range| self.find_unreadable_gaps(file_number, range, &mut restore_record))
            .collect();
        gaps.ids.retain(|id| !self.contains_record(id));
        gaps.retry_call_count = gaps.call_count + gaps.call_count.min(MAX_GAP_RETRY_CALL_COUNT);
        let is_required = !gaps.ranges.is_empty() && (gaps.has_unknown_ids || !gaps.ids.is_empty());
        let mut catalog = self.catalog.write();
        catalog.files.update_file(file_number, |file| {
            file.unreadable_gaps = is_required.then_some(gaps);
        });
        drop(catalog);
        // A restored retraction can withdraw a stored record, and an append can race with `restore_record`.
        self.remove_targets_among(self.index.list_entries_at(Vec::from_iter(addresses)))
    }

    /// Whether the store has a readable, matched retraction of the record in `frame`.
    fn is_frame_withdrawn(&self, frame: &LogFrame) -> bool {
        let LogEntry::Record { id, bytes, .. } = &frame.entry else {
            return false;
        };
        let subjects = (self.find_withdrawn_subjects(&BTreeSet::from([*id]))).unwrap_or_default();
        !subjects.is_empty()
            && Record::decode(bytes.clone()).is_ok_and(|it| subjects.contains(&it.subject()))
    }

    /// Indexes the record in `frame`, unless the index has a copy with at least its origin, or its
    /// retraction. Returns its ID if it was indexed. The file is stale, so a compaction erases the others.
    fn restore_record(&self, file_number: u32, frame: LogFrame) -> Option<IdPrefix> {
        let entry = create_index_entry(file_number, &frame)?;
        if self.is_frame_withdrawn(&frame) {
            return None;
        }
        let ids = [entry.id];
        let _id_guard = self.id_locks.lock_ids(&ids);
        let _writer = self.lock_writer();
        let mut catalog = self.catalog.write();
        let is_superseded = |stored: Location| {
            stored.origin() == Origin::Own || Self::get_origin(&entry) == Origin::Replica
        };
        if catalog.get_location(&ids[0]).is_some_and(is_superseded) {
            return None;
        }
        catalog.apply_frame(file_number, &frame);
        catalog.index_staged_records();
        catalog.damage.event_count += 1;
        catalog.damage.restored_record_count += 1;
        Some(ids[0])
    }

    /// Reads the items that start in `range` from the disk, and passes the frames to `handle_frame`.
    fn find_unreadable_gaps(
        &self,
        file_number: u32,
        range: Range<u64>,
        mut handle_frame: impl FnMut(LogFrame),
    ) -> Vec<Range<u64>> {
        let file_length = self.catalog.read().files.get_length(file_number);
        let reader = LogReader::open(&self.log_files, file_number, CacheMode::Uncached);
        let mut gaps = Vec::new();
        for item in reader.scan_range(range.start..file_length) {
            let item_range = item.get_range();
            match item {
                LogItem::Frame(frame) => handle_frame(frame),
                LogItem::Gap(gap) if reader.is_unreadable(&gap) => {
                    gaps.push(gap.start..gap.end.min(range.end))
                }
                LogItem::Gap(_) => {}
            }
            if item_range.end >= range.end {
                break;
            }
        }
        gaps
    }
}
