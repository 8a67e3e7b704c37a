//! The frames of a log file.
//!
//! A frame is: marker (8 bytes), body length (u24), kind (u8), CRC-32 (u32), escaped body. Integers
//! are little-endian. The checksum also covers the file number and the offset, so a frame is valid
//! only at the position for which it was written.
//!
//! After damage, a reader searches for the next marker. A body never has more than two
//! consecutive marker bytes, so no payload contains a marker, even after one of its bytes changes.

use bytes::Bytes;
use lumen_core::{IdPrefix, MAX_RECORD_BYTES, MIN_RECORD_BYTES, Record, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Origin, Replica};

pub(crate) const LOG_VERSION: u16 = 1;
/// Never occurs in UTF-8 text.
const MARKER_BYTE: u8 = 0xf5;
pub(crate) const MARKER: [u8; 8] = [MARKER_BYTE; 8];
/// Follows each pair of marker bytes in a body.
const ESCAPE_BYTE: u8 = 0;
pub(crate) const HEADER_BYTES: usize = MARKER.len() + 8;
pub(crate) const MAX_FRAME_BYTES: usize = 100_000;
/// The frame header and the ID prefix.
pub(crate) const RECORD_OVERHEAD_BYTES: u64 = (HEADER_BYTES + size_of::<IdPrefix>()) as u64;
/// Bounds the number of records that one damaged tombstone or receipt frame affects.
pub(crate) const MAX_IDS_PER_FRAME: usize = 256;

const KIND_REPLICA: u8 = 1;
const KIND_OWN: u8 = 2;
const KIND_CONTROL: u8 = 3;
const KIND_ERASED: u8 = 4;

/// A log entry and its position in a log file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogFrame {
    /// The offset of the marker.
    pub offset: u64,
    /// The length of the whole frame.
    pub length: u64,
    /// The content.
    pub entry: LogEntry,
}

/// The content of a frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogEntry {
    /// A record whose signature was verified before it was appended.
    Record {
        /// Stored so that replay does not hash `bytes`.
        id: IdPrefix,
        /// Whether a client of this peer wrote the record.
        origin: Origin,
        /// The whole record.
        bytes: Bytes,
    },
    /// Any other entry.
    Control(ControlEntry),
}

/// A log entry other than a record, encoded with postcard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlEntry {
    /// The first frame of a file. Its encoding is the same in every version.
    FileHeader {
        /// The format of the other frames.
        version: u16,
    },
    /// All earlier bytes were durable when this was written, so invalid ones are damage.
    Commit,
    /// Like `Commit`, but invalid bytes since the previous commit are torn writes.
    CommitAfterTornWrite,
    /// Deletes replicas, unless they were appended again after the named position. An erased record
    /// decodes as its own tombstone.
    Tombstones {
        /// The file that held the records.
        file_number: u32,
        /// The ID and the frame offset of each record.
        records: Vec<(IdPrefix, u64)>,
    },
    /// Moves own records out of the outbox.
    Receipt {
        /// The saved records.
        ids: Vec<IdPrefix>,
        /// The peers that acknowledged them.
        replicas: Vec<Replica>,
        /// The time of the save. `Timestamp::MIN` returns the records to the outbox instead, and the
        /// next value removes them as withdrawn.
        saved_at: Timestamp,
    },
    /// Compaction has copied the live frames of a file, so its absence is not damage.
    FileRemoved {
        /// The compacted file.
        file_number: u32,
    },
}

impl LogEntry {
    pub(crate) fn is_replica(&self) -> bool {
        matches!(self, Self::Record { origin, .. } if *origin == Origin::Replica)
    }

    /// Returns the record if this entry is one and its hash matches the stored ID.
    pub fn into_record(self) -> Option<Record> {
        let Self::Record { id, bytes, .. } = self else {
            return None;
        };
        Record::decode(bytes)
            .ok()
            .filter(|record| record.id().prefix() == id)
    }
}

/// Appends to `output` the frame of `entry` for `offset` in the file `file_number`.
pub(crate) fn encode_frame(
    entry: LogEntry,
    file_number: u32,
    offset: u64,
    output: &mut Vec<u8>,
) -> LogFrame {
    let start = output.len();
    let body_start = start + HEADER_BYTES;
    output.resize(body_start, MARKER_BYTE);
    let kind = match &entry {
        LogEntry::Record { id, origin, bytes } => {
            output.extend_from_slice(&id.0);
            output.extend_from_slice(bytes);
            match origin {
                Origin::Own => KIND_OWN,
                Origin::Replica => KIND_REPLICA,
            }
        }
        LogEntry::Control(control) => {
            postcard::to_extend(control, output).expect("every control entry is serializable");
            KIND_CONTROL
        }
    };
    escape_body(output, body_start);
    let length = output.len() - start;
    assert!(
        length <= MAX_FRAME_BYTES,
        "frame length {length} exceeds the limit"
    );
    write_header(&mut output[start..], kind, file_number, offset);
    LogFrame {
        offset,
        length: length as u64,
        entry,
    }
}

fn write_header(frame: &mut [u8], kind: u8, file_number: u32, offset: u64) {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    let mut descriptor = (body.len() as u32).to_le_bytes();
    descriptor[3] = kind;
    let checksum = compute_checksum(file_number, offset, descriptor, body);
    header[MARKER.len()..].copy_from_slice([descriptor, checksum].as_flattened());
}

/// The frame that overwrites the one of the record `id`. It has the same `length`, and zeros after the ID.
pub(crate) fn encode_erased_frame(
    id: IdPrefix,
    length: usize,
    file_number: u32,
    offset: u64,
) -> Vec<u8> {
    let mut frame = [&[MARKER_BYTE; HEADER_BYTES][..], &id.0].concat();
    escape_body(&mut frame, HEADER_BYTES);
    frame.resize(length.clamp(frame.len(), MAX_FRAME_BYTES), 0);
    write_header(&mut frame, KIND_ERASED, file_number, offset);
    frame
}

/// Decodes the frame at `buffer[start..]`, which was read from `offset` in the file `file_number`.
pub(crate) fn decode_frame(
    buffer: &Bytes,
    start: usize,
    file_number: u32,
    offset: u64,
) -> Option<LogFrame> {
    let (&descriptor, remainder) = buffer
        .get(start..)?
        .strip_prefix(&MARKER)?
        .split_first_chunk()?;
    let (&checksum, remainder) = remainder.split_first_chunk()?;
    let [low, middle, high, kind] = descriptor;
    let body = remainder.get(..u32::from_le_bytes([low, middle, high, 0]) as usize)?;
    let length = HEADER_BYTES + body.len();
    if length > MAX_FRAME_BYTES
        || compute_checksum(file_number, offset, descriptor, body) != checksum
    {
        return None;
    }
    let body = unescape_body(buffer.slice_ref(body));
    let entry = match kind {
        KIND_REPLICA => decode_record_entry(body, Origin::Replica)?,
        KIND_OWN => decode_record_entry(body, Origin::Own)?,
        KIND_CONTROL => LogEntry::Control(postcard::from_bytes(&body).ok()?),
        // The record had superseded its earlier copies, whose files may be gone.
        KIND_ERASED => LogEntry::Control(ControlEntry::Tombstones {
            file_number,
            records: vec![(IdPrefix(*body.first_chunk()?), offset)],
        }),
        _ => return None,
    };
    Some(LogFrame {
        offset,
        length: length as u64,
        entry,
    })
}

/// The length of the frame at the start of `buffer`, according to its header.
pub(crate) fn read_frame_length(buffer: &[u8]) -> Option<usize> {
    let &[low, middle, high] = buffer.strip_prefix(&MARKER)?.first_chunk()?;
    Some(HEADER_BYTES + u32::from_le_bytes([low, middle, high, 0]) as usize)
        .filter(|length| *length <= MAX_FRAME_BYTES)
}

fn decode_record_entry(mut body: Bytes, origin: Origin) -> Option<LogEntry> {
    let id = IdPrefix(*body.first_chunk()?);
    bytes::Buf::advance(&mut body, id.0.len());
    (MIN_RECORD_BYTES..=MAX_RECORD_BYTES)
        .contains(&body.len())
        .then_some(LogEntry::Record {
            id,
            origin,
            bytes: body,
        })
}

pub(crate) fn compute_checksum(
    file_number: u32,
    offset: u64,
    descriptor: [u8; 4],
    body: &[u8],
) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(
        [
            file_number.to_le_bytes(),
            (offset as u32).to_le_bytes(),
            descriptor,
        ]
        .as_flattened(),
    );
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

/// Returns the index after the first pair of marker bytes in `data`.
fn find_marker_pair_end(data: &[u8]) -> Option<usize> {
    memchr::memchr_iter(MARKER_BYTE, data)
        .find(|index| data.get(index + 1) == Some(&MARKER_BYTE))
        .map(|index| index + 2)
}

/// An upper bound of the number of escape bytes that `data` needs.
pub(crate) fn get_max_escape_bytes(data: &[u8]) -> u64 {
    memchr::memchr_iter(MARKER_BYTE, data).count() as u64 / 2
}

fn escape_body(output: &mut Vec<u8>, body_start: usize) {
    if find_marker_pair_end(&output[body_start..]).is_none() {
        return;
    }
    let body = output.split_off(body_start);
    let mut remainder = &body[..];
    while let Some(end) = find_marker_pair_end(remainder) {
        output.extend_from_slice(&remainder[..end]);
        output.push(ESCAPE_BYTE);
        remainder = &remainder[end..];
    }
    output.extend_from_slice(remainder);
}

fn unescape_body(body: Bytes) -> Bytes {
    let mut output = Vec::new();
    let mut remainder = &body[..];
    while let Some(end) = find_marker_pair_end(remainder) {
        output.extend_from_slice(&remainder[..end]);
        remainder = remainder.get(end + 1..).unwrap_or_default();
    }
    if output.is_empty() {
        return body;
    }
    output.extend_from_slice(remainder);
    output.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_round_trip(bytes: Vec<u8>) {
        let entry = LogEntry::Record {
            id: IdPrefix([MARKER_BYTE; 16]),
            origin: Origin::Own,
            bytes: bytes.into(),
        };
        let mut output = Vec::new();
        let frame = encode_frame(entry, 7, 100, &mut output);
        assert!(
            !output[HEADER_BYTES..]
                .windows(3)
                .any(|window| window == [MARKER_BYTE; 3])
        );
        let buffer = Bytes::from(output);
        assert_eq!(decode_frame(&buffer, 0, 7, 100), Some(frame));
        assert_eq!(decode_frame(&buffer, 0, 8, 100), None);
        assert_eq!(decode_frame(&buffer, 0, 7, 101), None);
    }

    #[test]
    fn every_pattern_of_marker_bytes_round_trips_at_its_position_only() {
        for pattern in 0..1 << 10 {
            let get_byte = |index| {
                if pattern >> (index % 10) & 1 == 1 {
                    MARKER_BYTE
                } else {
                    ESCAPE_BYTE
                }
            };
            check_round_trip((0..MIN_RECORD_BYTES).map(get_byte).collect());
        }
        check_round_trip(vec![MARKER_BYTE; MAX_RECORD_BYTES]);
    }
}
