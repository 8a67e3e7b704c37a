//! Sequential parsing of a log file in bounded memory, with resynchronization after damage.

use std::ops::Range;

use bytes::Bytes;

use crate::frame::{LogFrame, MARKER, MAX_FRAME_BYTES, decode_frame};
use crate::log_files::parse_log_name;

const WINDOW_BYTES: u64 = 256 << 10;

/// One part of a log file. The items of a file cover it without overlap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogItem {
    /// A frame with a valid checksum.
    Frame(LogFrame),
    /// A maximal range of offsets without a valid frame: damage, a torn write or a failed read.
    Gap(Range<u64>),
}

impl LogItem {
    pub(crate) fn get_range(&self) -> Range<u64> {
        match self {
            Self::Frame(frame) => frame.offset..frame.offset + frame.length,
            Self::Gap(range) => range.clone(),
        }
    }
}

/// Parses `content` as the log file `file_name`, such as `records-0000000.log`. Accepts any
/// `content`, and returns `None` if `file_name` is not the name of a log file.
pub fn parse_log_file(file_name: &str, content: Bytes) -> Option<Vec<LogItem>> {
    let read_range = |range: Range<u64>| content.slice(range.start as usize..range.end as usize);
    Some(
        Scanner::new(
            parse_log_name(file_name)?,
            0..content.len() as u64,
            read_range,
        )
        .collect(),
    )
}

/// Iterates over the items in a range of a log file.
pub(crate) struct Scanner<F> {
    read_range: F,
    file_number: u32,
    offset: u64,
    end_offset: u64,
    /// The bytes of `window_range`, or fewer if the file is truncated.
    window: Bytes,
    window_range: Range<u64>,
}

impl<F: Fn(Range<u64>) -> Bytes> Scanner<F> {
    pub fn new(file_number: u32, range: Range<u64>, read_range: F) -> Self {
        Self {
            read_range,
            file_number,
            offset: range.start,
            end_offset: range.end,
            window: Bytes::new(),
            window_range: range.start..range.start,
        }
    }

    fn get_window_index(&self) -> usize {
        (self.offset - self.window_range.start) as usize
    }

    /// Decodes the frame at `offset`. After `None`, the window spans the longest possible frame.
    fn peek_frame(&mut self) -> Option<LogFrame> {
        loop {
            let frame = decode_frame(
                &self.window,
                self.get_window_index(),
                self.file_number,
                self.offset,
            );
            if frame.is_some()
                || self.window_range.end
                    >= self.end_offset.min(self.offset + MAX_FRAME_BYTES as u64)
            {
                return frame;
            }
            self.window = Bytes::new();
            self.window_range = self.offset..self.end_offset.min(self.offset + WINDOW_BYTES);
            self.window = (self.read_range)(self.window_range.clone());
        }
    }

    /// Advances to the next marker, or to the first offset at which the window cannot exclude one.
    fn skip_to_next_marker(&mut self) {
        let remainder = self
            .window
            .get(self.get_window_index() + 1..)
            .unwrap_or_default();
        self.offset = match memchr::memmem::find(remainder, &MARKER) {
            Some(index) => self.offset + 1 + index as u64,
            None if self.window_range.end == self.end_offset => self.end_offset,
            None => self.window_range.end - (MARKER.len() as u64 - 1),
        };
    }

    fn read_item(&mut self) -> LogItem {
        if let Some(frame) = self.peek_frame() {
            self.offset += frame.length;
            return LogItem::Frame(frame);
        }
        let gap_start = self.offset;
        loop {
            self.skip_to_next_marker();
            if self.offset == self.end_offset || self.peek_frame().is_some() {
                return LogItem::Gap(gap_start..self.offset);
            }
        }
    }
}

impl<F: Fn(Range<u64>) -> Bytes> Iterator for Scanner<F> {
    type Item = LogItem;

    fn next(&mut self) -> Option<Self::Item> {
        (self.offset < self.end_offset).then(|| self.read_item())
    }
}
