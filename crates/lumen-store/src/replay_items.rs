//! Reads log files for replay, and reduces their records to index entries.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use lumen_core::IdPrefix;
use lumen_sync::IndexEntry;

use crate::catalog::{FileTable, create_index_entry};
use crate::frame::{LogEntry, LogFrame};
use crate::location::Location;
use crate::log_files::{CacheMode, LogFiles};
use crate::log_reader::LogReader;
use crate::parallel::{get_thread_count, map_in_parallel};
use crate::recovery::MIN_RECORD_FRAME_BYTES;
use crate::scanner::LogItem;
use crate::tail_ids::TailIds;

/// Files with at least this much to replay are read ahead, on other threads.
const MIN_READ_AHEAD_BYTES: u64 = 8 << 20;

/// One part of a log file. The items of a range cover it without overlap.
pub(crate) enum ReplayItem {
    /// Consecutive record frames, and their offsets.
    Records(Vec<IndexEntry>, Range<u64>),
    Control(LogFrame),
    /// A gap, and the records that it held.
    DamagedFrames(Range<u64>, Vec<IdPrefix>),
    /// Other damage, or a torn write.
    Gap(Range<u64>),
    /// A gap in which a read failed, and its records if they are known.
    UnreadableGap(Range<u64>, Option<Vec<IdPrefix>>),
}

/// Ignores `tail_ids` if it contradicts an intact frame, because it then describes another log.
pub(crate) fn read_items(
    log_files: &LogFiles,
    tail_ids: &TailIds,
    file_number: u32,
    range: Range<u64>,
) -> Vec<ReplayItem> {
    let items = scan_items(log_files, tail_ids, file_number, range.clone());
    let is_named_gap = |item: &ReplayItem| {
        matches!(
            item,
            ReplayItem::DamagedFrames(..) | ReplayItem::UnreadableGap(_, Some(_))
        )
    };
    let is_contradicted = |item: &ReplayItem| match item {
        ReplayItem::Records(entries, _) => entries.iter().any(|entry| {
            tail_ids.contradicts_frame(
                file_number,
                (Location::from_entry(entry).offset(), entry.id),
            )
        }),
        _ => false,
    };
    if items.iter().any(is_named_gap) && items.iter().any(is_contradicted) {
        return scan_items(log_files, &TailIds::default(), file_number, range);
    }
    items
}

fn scan_items(
    log_files: &LogFiles,
    tail_ids: &TailIds,
    file_number: u32,
    range: Range<u64>,
) -> Vec<ReplayItem> {
    let reader = LogReader::open(log_files, file_number, CacheMode::Cached);
    let mut items = Vec::new();
    for item in reader.scan_range(range) {
        let range = item.get_range();
        match item {
            LogItem::Gap(_) if reader.is_unreadable(&range) => {
                let (end_offset, ids) = tail_ids.identify_gap(file_number, &range);
                let is_identified = range.end - end_offset < MIN_RECORD_FRAME_BYTES;
                items.push(ReplayItem::UnreadableGap(
                    range,
                    is_identified.then_some(ids),
                ))
            }
            LogItem::Gap(_) if range.end - range.start >= MIN_RECORD_FRAME_BYTES => {
                let (end_offset, ids) = match reader.identify_gap(&range).map(|frame| frame.entry) {
                    Some(LogEntry::Record { id, .. }) => (range.end, vec![id]),
                    Some(LogEntry::Control(_)) => (range.end, Vec::new()),
                    None => tail_ids.identify_gap(file_number, &range),
                };
                if end_offset > range.start {
                    items.push(ReplayItem::DamagedFrames(range.start..end_offset, ids));
                }
                if end_offset < range.end {
                    items.push(ReplayItem::Gap(end_offset..range.end));
                }
            }
            LogItem::Gap(_) => items.push(ReplayItem::Gap(range)),
            LogItem::Frame(frame) if matches!(frame.entry, LogEntry::Control(_)) => {
                items.push(ReplayItem::Control(frame))
            }
            LogItem::Frame(frame) => {
                let entry = create_index_entry(file_number, &frame);
                if let Some(ReplayItem::Records(entries, offsets)) = items.last_mut() {
                    entries.extend(entry);
                    offsets.end = range.end;
                } else {
                    items.push(ReplayItem::Records(Vec::from_iter(entry), range));
                }
            }
        }
    }
    items
}

/// The items of the files that were read together with an earlier one, by file number and offsets.
#[derive(Default)]
pub(crate) struct ReadAhead(BTreeMap<(u32, u64, u64), Vec<ReplayItem>>);

impl ReadAhead {
    /// Returns the items of `file_number` from its length in `files` up to `file_length`. If that is
    /// long, the next of the ascending `file_numbers` are read at the same time.
    pub fn take_items(
        &mut self,
        log_files: &LogFiles,
        tail_ids: &TailIds,
        files: &FileTable,
        file_numbers: &[u32],
        (file_number, file_length): (u32, u64),
    ) -> Vec<ReplayItem> {
        let key = (file_number, files.get_length(file_number), file_length);
        if !self.0.contains_key(&key) {
            let mut keys = vec![key];
            if file_length >= key.1 + MIN_READ_AHEAD_BYTES {
                let get_key = |&number: &u32| {
                    let length = log_files.open_file(number)?.get_length()?;
                    io::Result::Ok((number, files.get_length(number), length))
                };
                let later_numbers = file_numbers.iter().filter(|number| **number > file_number);
                keys.extend(later_numbers.take(get_thread_count() - 1).flat_map(get_key));
            }
            self.0.extend(map_in_parallel(keys, |key| {
                (key, read_items(log_files, tail_ids, key.0, key.1..key.2))
            }));
        }
        self.0.remove(&key).expect("the file was read")
    }
}
