//! One side's segments of a short stream: their order and their acknowledgements. No I/O.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::packet::{FragmentSet, SEGMENT_BYTES, Segment, SegmentContent};

/// The segments of one direction, which all may be in flight at once.
pub(super) const MAX_SEGMENTS: usize = FragmentSet::BITS as usize;

/// The written segments, until they are acknowledged.
#[derive(Default)]
pub(super) struct SendBuffer {
    unacknowledged: BTreeMap<u8, Segment>,
    segment_count: usize,
    pub has_ended: bool,
}

impl SendBuffer {
    /// Returns the new segments. Empty `bytes`, and `bytes` that do not fit, end the stream.
    pub fn append_bytes(&mut self, bytes: Bytes) -> Vec<Segment> {
        let create_content = |part| SegmentContent::Data(bytes.slice_ref(part));
        let mut contents = Vec::from_iter(bytes.chunks(SEGMENT_BYTES).map(create_content));
        if bytes.is_empty() {
            contents.push(SegmentContent::End);
        } else if self.segment_count + contents.len() >= MAX_SEGMENTS {
            contents = vec![SegmentContent::Overflow];
        }
        self.has_ended = !matches!(contents[0], SegmentContent::Data(_));
        let create_segment = |content| {
            let index = self.segment_count as u8;
            self.segment_count += 1;
            let segment = Segment { index, content };
            self.unacknowledged.insert(index, segment.clone());
            segment
        };
        contents.into_iter().map(create_segment).collect()
    }

    /// Returns whether `received` acknowledges a further segment.
    pub fn acknowledge_segments(&mut self, received: FragmentSet) -> bool {
        let previous_count = self.unacknowledged.len();
        (self.unacknowledged).retain(|index, _| received >> index & 1 == 0);
        self.unacknowledged.len() < previous_count
    }

    pub fn list_unacknowledged(&self) -> Vec<Segment> {
        self.unacknowledged.values().cloned().collect()
    }

    pub fn is_acknowledged(&self) -> bool {
        self.unacknowledged.is_empty()
    }
}

/// The received segments, until all earlier ones have arrived.
#[derive(Default)]
pub(super) struct ReceiveBuffer {
    pending: BTreeMap<u8, SegmentContent>,
    next_index: u8,
    pub received: FragmentSet,
}

impl ReceiveBuffer {
    /// Ignores a duplicate, and an index from [`MAX_SEGMENTS`].
    pub fn insert_segment(&mut self, segment: Segment) {
        let bit = FragmentSet::checked_shl(1, segment.index.into()).unwrap_or(0);
        if bit & !self.received != 0 {
            self.received |= bit;
            self.pending.insert(segment.index, segment.content);
        }
    }

    pub fn take_next_content(&mut self) -> Option<SegmentContent> {
        let content = self.pending.remove(&self.next_index)?;
        self.next_index += 1;
        Some(content)
    }
}
