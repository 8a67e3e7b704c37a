//! The position of a frame, packed into the `location` of an index entry.

use std::ops::Range;

use lumen_sync::IndexEntry;

use crate::Origin;
use crate::frame::RECORD_OVERHEAD_BYTES;

const LENGTH_SHIFT: u32 = 1;
const OFFSET_SHIFT: u32 = 18;
const FILE_NUMBER_SHIFT: u32 = 44;

/// Every record and receipt starts below this offset.
pub(crate) const MAX_LOG_FILE_BYTES: u64 = 1 << (FILE_NUMBER_SHIFT - OFFSET_SHIFT);
pub(crate) const MAX_FILE_NUMBER: u32 = (1 << (u64::BITS - FILE_NUMBER_SHIFT)) - 1;

/// From the most significant bit: file number (20 bits), frame offset (26), content length (17),
/// own flag (1). The content is the unescaped record, or the whole frame of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location(pub u64);

impl Location {
    pub fn new(file_number: u32, offset: u64, content_bytes: u64, origin: Origin) -> Self {
        debug_assert!(
            offset < MAX_LOG_FILE_BYTES && content_bytes << LENGTH_SHIFT < 1 << OFFSET_SHIFT
        );
        Self(
            u64::from(file_number) << FILE_NUMBER_SHIFT
                | offset << OFFSET_SHIFT
                | content_bytes << LENGTH_SHIFT
                | u64::from(origin == Origin::Own),
        )
    }

    pub fn from_entry(entry: &IndexEntry) -> Self {
        Self(entry.location)
    }

    pub fn file_number(self) -> u32 {
        (self.0 >> FILE_NUMBER_SHIFT) as u32
    }

    pub fn offset(self) -> u64 {
        (self.0 >> OFFSET_SHIFT) % MAX_LOG_FILE_BYTES
    }

    /// The file number and the offset, which order frames by the time of their append.
    pub fn position(self) -> (u32, u64) {
        (self.file_number(), self.offset())
    }

    pub fn content_bytes(self) -> u64 {
        (self.0 % (1 << OFFSET_SHIFT)) >> LENGTH_SHIFT
    }

    pub fn origin(self) -> Origin {
        if self.0 & 1 == 1 {
            Origin::Own
        } else {
            Origin::Replica
        }
    }

    /// The length of a record's frame without escape bytes.
    pub fn record_frame_bytes(self) -> u64 {
        self.content_bytes() + RECORD_OVERHEAD_BYTES
    }

    /// File offsets that contain the frame, unless it has unusually many escape bytes.
    pub fn likely_range(self) -> Range<u64> {
        let frame_bytes = self.record_frame_bytes();
        // Random bytes need one escape byte in 65,536.
        self.offset()..self.offset() + frame_bytes + 2 + frame_bytes / 4096
    }
}
