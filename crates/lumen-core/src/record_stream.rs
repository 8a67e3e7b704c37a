//! Record streams: each record preceded by its length as a big-endian `u32`.

use bytes::{Buf, Bytes};

/// A record stream ends inside a length prefix or a record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the record stream is truncated in the record at index {record_index}")]
pub struct RecordStreamError {
    /// The zero-based index of the incomplete record.
    pub record_index: usize,
}

/// Appends one record to a record stream.
pub fn append_to_record_stream(stream: &mut Vec<u8>, record_bytes: &[u8]) {
    let length = u32::try_from(record_bytes.len()).expect("a record is smaller than 4 GiB");
    stream.extend_from_slice(&length.to_be_bytes());
    stream.extend_from_slice(record_bytes);
}

/// Splits a record stream without copying. The records themselves are not checked.
pub fn split_record_stream(mut stream: Bytes) -> Result<Vec<Bytes>, RecordStreamError> {
    let mut records = Vec::new();
    while !stream.is_empty() {
        match stream.try_get_u32() {
            Ok(length) if length as usize <= stream.len() => {
                records.push(stream.split_to(length as usize));
            }
            _ => {
                return Err(RecordStreamError {
                    record_index: records.len(),
                });
            }
        }
    }
    Ok(records)
}
