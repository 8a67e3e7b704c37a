//! Overwrites the frames of deleted, withdrawn and superseded records in place.
//!
//! A power loss can tear an overwrite, or garble all of a page that it touches. So `erasure.state` has the new
//! content of those pages until the overwrite is durable, and `open` repeats it. A compaction removes
//! whatever cannot be overwritten.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::BytesMut;
use lumen_core::IdPrefix;
use serde::{Deserialize, Serialize};

use crate::frame::{LogEntry, LogFrame, decode_frame, encode_erased_frame};
use crate::location::Location;
use crate::log_files::{CacheMode, LogFiles, PAGE_BYTES, format_log_name};
use crate::log_reader::LogReader;
use crate::reads::read_frame_bytes;
use crate::scanner::LogItem;
use crate::{StateFiles, Store, StoreError};

const STATE_NAME: &str = "erasure";
const FORMAT_VERSION: u16 = 2;
/// The version without `neighbors`.
const FRAMES_ONLY_VERSION: u16 = 1;
/// With the next two, this bounds the size of `erasure.state`, and the time for which an erasure delays appends.
const MAX_BATCH_FRAME_COUNT: usize = 4096;
const MAX_NEIGHBOR_BYTES: u64 = 2 << 20;
/// With these, `erasure.state` fits the first part of the reserve that it borrows.
const FULL_DISK_NEIGHBOR_BYTES: u64 = 56 << 10;
/// The neighbors take at most this fraction of a log file, because the quota reserves no more for them.
const NEIGHBOR_LOG_FILE_DIVISOR: u64 = 8;

/// The offset, the length and the ID of a frame.
type ErasedFrame = (u64, usize, IdPrefix);

/// Frames of one log file, in ascending order.
#[derive(Serialize, Deserialize)]
struct Erasure {
    file_number: u32,
    frames: Vec<ErasedFrame>,
    /// The other bytes of their pages, by offset.
    neighbors: Vec<(u64, Vec<u8>)>,
}

impl Erasure {
    fn read_state(state_files: &StateFiles) -> Result<Option<Self>, StoreError> {
        match state_files.read_value(STATE_NAME, FORMAT_VERSION) {
            Err(StoreError::UnsupportedVersion { .. }) => {
                let value = state_files.read_value(STATE_NAME, FRAMES_ONLY_VERSION)?;
                Ok(value.map(|(file_number, frames)| Self {
                    file_number,
                    frames,
                    neighbors: Vec::new(),
                }))
            }
            result => result,
        }
    }

    fn encode_frames(&self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        (self.frames.iter()).map(|&(offset, length, id)| {
            (
                offset,
                encode_erased_frame(id, length, self.file_number, offset),
            )
        })
    }

    /// Blocks until durable. Joins the adjacent ones of the ascending `parts`, because an unreadable page
    /// can only be written whole.
    fn write_parts(
        &self,
        log_files: &LogFiles,
        parts: impl IntoIterator<Item = (u64, Vec<u8>)>,
    ) -> io::Result<()> {
        // A shared handle could report the writer's failed fsync here instead.
        let file = (log_files.file_system).open_file(&format_log_name(self.file_number))?;
        let mut parts = parts.into_iter().peekable();
        while let Some((offset, mut bytes)) = parts.next() {
            while bytes.len() < MAX_NEIGHBOR_BYTES as usize
                && let Some((_, next)) = parts.next_if(|it| it.0 == offset + bytes.len() as u64)
            {
                bytes.extend(next);
            }
            file.write_all_at(&bytes, offset)?;
        }
        file.sync_data()
    }

    /// Blocks until durable. Changes no intact frame, because a restored backup may need it. An erased one
    /// is written again, because a failed fsync can have left it only in the cache.
    fn repair_pages(&self, log_files: &LogFiles) -> io::Result<()> {
        let file_length = log_files.open_file(self.file_number)?.get_length()?;
        let reader = LogReader::open(log_files, self.file_number, CacheMode::Cached);
        let is_writable = |item: &LogItem| match item {
            LogItem::Gap(_) => true,
            LogItem::Frame(frame) => {
                !matches!(frame.entry, LogEntry::Record { .. })
                    && (self.frames.binary_search_by_key(&frame.offset, |it| it.0))
                        .is_ok_and(|index| self.frames[index].1 as u64 == frame.length)
            }
        };
        let items = reader.scan_range(0..file_length).filter(is_writable);
        let ranges = Vec::from_iter(items.map(|item| item.get_range()));
        let mut parts = Vec::new();
        for (offset, bytes) in self.encode_frames().chain(self.neighbors.clone()) {
            let end_offset = offset.saturating_add(bytes.len() as u64);
            let later_ranges = &ranges[ranges.partition_point(|range| range.end <= offset)..];
            for range in later_ranges.iter().take_while(|it| it.start < end_offset) {
                let [start, end] = [range.start, range.end].map(|it| it.clamp(offset, end_offset));
                let part = &bytes[(start - offset) as usize..(end - offset) as usize];
                parts.push((start, part.to_vec()));
            }
        }
        parts.sort_unstable_by_key(|part| part.0);
        self.write_parts(log_files, parts)
    }
}

/// The parts of the pages of the ascending `frames` that lie outside them, for as many of the first frames
/// as `max_bytes` allows. Also returns the number of those frames, which is at least 1.
fn list_neighbor_ranges(frames: &[ErasedFrame], max_bytes: u64) -> (Vec<Range<u64>>, usize) {
    let (mut ranges, mut byte_count) = (Vec::<Range<u64>>::new(), 0);
    for (index, &(offset, length, _)) in frames.iter().enumerate() {
        if index > 0 && byte_count + 2 * PAGE_BYTES > max_bytes {
            return (ranges, index);
        }
        let mut start = offset - offset % PAGE_BYTES;
        if let Some(previous) = ranges.pop_if(|previous| previous.end > start) {
            byte_count -= previous.end - previous.start;
            start = previous.start;
        }
        let end = offset + length as u64;
        for range in [start..offset, end..end.next_multiple_of(PAGE_BYTES)] {
            byte_count += range.end - range.start;
            ranges.push(range);
        }
    }
    (ranges, frames.len())
}

/// Blocks. Finishes the overwrites that a crash or an error has interrupted, and removes `erasure.state`.
pub(crate) fn finish_erasure(log_files: &LogFiles) -> Result<(), StoreError> {
    let state_files = StateFiles::new(log_files.file_system.clone());
    state_files.remove_temporary_file(STATE_NAME)?;
    let result = match Erasure::read_state(&state_files) {
        Ok(None) => return Ok(()),
        Ok(Some(erasure)) => erasure.repair_pages(log_files),
        Err(StoreError::DamagedStateFile { .. }) => Ok(()),
        Err(error) => return Err(error),
    };
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => state_files.remove_value(STATE_NAME),
    }
}

impl Store {
    /// Blocks. The caller holds the maintenance lock, which excludes compaction and snapshots.
    pub(crate) fn erase_obsolete_records(&self) -> Result<(), StoreError> {
        // The neighbors in `erasure.state` may be withdrawn too, so it must not stay.
        if self.has_unfinished_erasure.load(Ordering::Relaxed) {
            let _writer = self.writer.lock();
            let is_unfinished = finish_erasure(&self.log_files).is_err();
            (self.has_unfinished_erasure).store(is_unfinished, Ordering::Relaxed);
        }
        let file_numbers = Vec::from_iter(
            (self.catalog.read().files.iter())
                .filter_map(|(number, file)| (!file.obsolete_records.is_empty()).then_some(number)),
        );
        if file_numbers.is_empty() {
            return Ok(());
        }
        self.has_unfinished_erasure.store(true, Ordering::Relaxed);
        let state_files = StateFiles::new(self.log_files.file_system.clone());
        for file_number in file_numbers {
            // The entries that have made the records obsolete must be durable.
            let (mut writer, mut locations) = (self.lock_writer(), Vec::new());
            writer.finish_failed_commit(&self.catalog)?;
            (self.catalog.write().files).update_file(file_number, |file| {
                locations = std::mem::take(&mut file.obsolete_records)
            });
            drop(writer);
            locations.sort_unstable_by_key(|location| location.0);
            locations.dedup();
            (locations.chunks(MAX_BATCH_FRAME_COUNT))
                .try_for_each(|batch| self.erase_records(&state_files, file_number, batch))
                .inspect_err(|_| self.catalog.write().files.mark_stale(file_number))?;
        }
        state_files.remove_value(STATE_NAME)?;
        // Another program would take the space that `erasure.state` has borrowed.
        self.update_reserve(0);
        self.has_unfinished_erasure.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn erase_records(
        &self,
        state_files: &StateFiles,
        file_number: u32,
        locations: &[Location],
    ) -> Result<(), StoreError> {
        let mut frames = Vec::new();
        for &location in locations {
            let bytes = read_frame_bytes(&self.log_files, location, CacheMode::Cached)?;
            // The length in a damaged header could extend over other frames.
            match decode_frame(&bytes, 0, file_number, location.offset()) {
                Some(LogFrame {
                    offset,
                    length,
                    entry: LogEntry::Record { id, .. },
                }) => frames.push((offset, length as usize, id)),
                Some(_) => {}
                None => self.catalog.write().files.mark_stale(file_number),
            }
        }
        frames.sort_unstable();
        let mut max_bytes =
            MAX_NEIGHBOR_BYTES.min(self.options.log_file_bytes / NEIGHBOR_LOG_FILE_DIVISOR);
        if self.log_files.file_system.get_free_bytes()? < 2 * max_bytes {
            max_bytes = max_bytes.min(FULL_DISK_NEIGHBOR_BYTES);
        }
        while !frames.is_empty() {
            let (ranges, frame_count) =
                list_neighbor_ranges(&frames, max_bytes.max(3 * PAGE_BYTES));
            let erasure = Erasure {
                file_number,
                frames: frames.drain(..frame_count).collect(),
                neighbors: Vec::new(),
            };
            self.erase_batch(state_files, erasure, ranges)?;
        }
        Ok(())
    }

    fn erase_batch(
        &self,
        state_files: &StateFiles,
        mut erasure: Erasure,
        neighbor_ranges: Vec<Range<u64>>,
    ) -> Result<(), StoreError> {
        let file_number = erasure.file_number;
        let (active_file_number, active_length) = self.catalog.read().files.get_end_position();
        let is_active = file_number == active_file_number;
        // An append would add bytes to the last page that `neighbors` lacks.
        let has_last_page = neighbor_ranges
            .last()
            .is_some_and(|it| it.end > active_length);
        let writer = (is_active && has_last_page).then(|| self.writer.lock());
        for range in neighbor_ranges.into_iter().filter(|it| !it.is_empty()) {
            let (offset, block) = (range.start, &mut BytesMut::new());
            let bytes =
                (self.log_files).read_range(file_number, range, CacheMode::Cached, block)?;
            erasure.neighbors.push((offset, bytes.into()));
        }
        state_files.write_value(STATE_NAME, FORMAT_VERSION, &erasure)?;
        let _writer = writer.or_else(|| is_active.then(|| self.writer.lock()));
        Ok(erasure.write_parts(&self.log_files, erasure.encode_frames())?)
    }
}
