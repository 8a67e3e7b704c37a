//! Scans a log file past its unreadable pages, and tells them from damage.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};

use crate::File;
use crate::frame::{LogFrame, MAX_FRAME_BYTES};
use crate::frame_correction::correct_frame;
use crate::log_files::{CacheMode, LogFiles, PAGE_BYTES, read_existing_bytes};
use crate::scanner::{LogItem, Scanner};

/// A reader for one or more scans of a log file.
pub(crate) struct LogReader {
    /// `None` if the file cannot be opened.
    file: Option<Arc<dyn File>>,
    file_number: u32,
    failed_ranges: RefCell<Vec<Range<u64>>>,
}

impl LogReader {
    pub fn open(log_files: &LogFiles, file_number: u32, mode: CacheMode) -> Self {
        Self {
            file: log_files.open_for_reading(file_number, mode).ok(),
            file_number,
            failed_ranges: RefCell::default(),
        }
    }

    /// Iterates over the items in `range`. A frame that touches an unreadable page is a gap.
    pub fn scan_range(&self, range: Range<u64>) -> impl Iterator<Item = LogItem> {
        Scanner::new(self.file_number, range, |range| self.read_range(range))
    }

    /// Whether a read in `gap` has failed, so that it may hold intact frames.
    pub fn is_unreadable(&self, gap: &Range<u64>) -> bool {
        (self.failed_ranges.borrow().iter())
            .any(|range| range.start < gap.end && gap.start < range.end)
    }

    /// The frame that `gap` was, if only one of its bytes has changed.
    pub fn identify_gap(&self, gap: &Range<u64>) -> Option<LogFrame> {
        (gap.end - gap.start <= MAX_FRAME_BYTES as u64).then_some(())?;
        correct_frame(&self.read_range(gap.clone()), self.file_number, gap.start)
    }

    /// Unreadable pages are zeros.
    fn read_range(&self, range: Range<u64>) -> Bytes {
        let Some(file) = &self.file else {
            self.add_failed_range(range);
            return Bytes::new();
        };
        if let Ok(content) = read_existing_bytes(&**file, range.clone(), &mut BytesMut::new()) {
            return content;
        }
        let mut content = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            let page = offset..range.end.min((offset + 1).next_multiple_of(PAGE_BYTES));
            offset = page.end;
            match read_existing_bytes(&**file, page.clone(), &mut BytesMut::new()) {
                Ok(bytes) => content.extend_from_slice(&bytes),
                Err(_) => self.add_failed_range(page),
            }
            content.resize((offset - range.start) as usize, 0);
        }
        content.into()
    }

    fn add_failed_range(&self, range: Range<u64>) {
        let mut failed_ranges = self.failed_ranges.borrow_mut();
        match failed_ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => failed_ranges.push(range),
        }
    }
}
