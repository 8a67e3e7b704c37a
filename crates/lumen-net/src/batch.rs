//! The batch codec: records split into columns, of which only the payloads are compressible.

use std::borrow::Cow;
use std::collections::HashMap;

use bytes::{BufMut, Bytes, BytesMut};
use lumen_core::{MAX_PAYLOAD_BYTES, MIN_RECORD_BYTES, RECORD_VERSION, Record};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::NetError;

/// The largest total size of the records in one batch, before compression.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

const MAX_RECORD_COUNT: usize = MAX_BATCH_BYTES / MIN_RECORD_BYTES;
/// Below this size the payloads fit in one packet, and compression costs more than it saves.
const MIN_COMPRESSED_PAYLOAD_BYTES: usize = 1024;
const COMPRESSION_LEVEL: i32 = 1;
const AUTHOR_BYTES: usize = 32;
const SIGNATURE_BYTES: usize = 64;

/// The first byte of a batch. A new layout or record version gets a new variant.
#[derive(Serialize, Deserialize)]
enum Format {
    RawPayloads,
    ZstdPayloads,
}

#[derive(Serialize, Deserialize)]
struct Header {
    format: Format,
    record_count: usize,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    /// 0 for the next unused author of the author column, or the index of a used one plus 1.
    author_reference: usize,
    /// The wrapping difference from the previous record's timestamp.
    timestamp_delta: i64,
    /// The difference from the previous record's payload length.
    payload_length_delta: isize,
}

/// Encodes records of at most [`MAX_BATCH_BYTES`] in total as column-split zstd, keeping their order.
pub fn encode_batch<'a>(records: impl IntoIterator<Item = &'a Record>) -> Bytes {
    let records: Vec<&Record> = records.into_iter().collect();
    let mut author_references = HashMap::new();
    let (mut entries, mut authors) = (Vec::new(), Vec::new());
    let mut signatures = Vec::with_capacity(records.len() * SIGNATURE_BYTES);
    let mut payloads =
        Vec::with_capacity(records.iter().map(|record| record.payload().len()).sum());
    let (mut previous_timestamp, mut previous_length) = (0, 0);
    for record in &records {
        let author_reference = author_references
            .get(&record.author())
            .copied()
            .unwrap_or(0);
        if author_reference == 0 {
            authors.push(record.author().0);
            author_references.insert(record.author(), authors.len());
        }
        let (timestamp, length) = (record.timestamp().0, record.payload().len() as isize);
        let entry = Entry {
            author_reference,
            timestamp_delta: timestamp.wrapping_sub(previous_timestamp),
            payload_length_delta: length - previous_length,
        };
        (previous_timestamp, previous_length) = (timestamp, length);
        append_value(&mut entries, &entry);
        signatures.extend_from_slice(record.signature().0.as_flattened());
        payloads.extend_from_slice(record.payload());
    }
    let (format, payloads) = match compress_payloads(&payloads) {
        Some(compressed) => (Format::ZstdPayloads, compressed),
        None => (Format::RawPayloads, payloads),
    };
    let header = Header {
        format,
        record_count: records.len(),
    };
    let mut header_bytes = Vec::new();
    append_value(&mut header_bytes, &header);
    [
        &header_bytes,
        &entries,
        authors.as_flattened(),
        &signatures,
        &payloads,
    ]
    .concat()
    .into()
}

/// Decodes a batch to unverified record bytes, which share one allocation. A batch that declares
/// or expands to more than [`MAX_BATCH_BYTES`] is refused without allocating that size.
pub fn decode_batch(mut batch: &[u8]) -> Result<Vec<Bytes>, NetError> {
    let header: Header = take_value(&mut batch)?;
    check_limit("record_count", header.record_count, MAX_RECORD_COUNT)?;
    let mut entries = Vec::new();
    let (mut author_count, mut payload_bytes) = (0, 0);
    let (mut timestamp, mut payload_length) = (0_i64, 0_usize);
    let fixed_bytes = header.record_count * MIN_RECORD_BYTES;
    for _ in 0..header.record_count {
        let entry: Entry = take_value(&mut batch)?;
        check_limit("author_reference", entry.author_reference, author_count)?;
        let author_index = entry
            .author_reference
            .checked_sub(1)
            .unwrap_or(author_count);
        author_count += usize::from(entry.author_reference == 0);
        timestamp = timestamp.wrapping_add(entry.timestamp_delta);
        payload_length = payload_length.wrapping_add_signed(entry.payload_length_delta);
        check_limit("payload_length", payload_length, MAX_PAYLOAD_BYTES)?;
        payload_bytes += payload_length;
        check_limit("decoded size", fixed_bytes + payload_bytes, MAX_BATCH_BYTES)?;
        entries.push((author_index, timestamp, payload_length));
    }
    let authors = take_arrays::<AUTHOR_BYTES>(&mut batch, author_count)?;
    let signatures = take_arrays::<SIGNATURE_BYTES>(&mut batch, header.record_count)?;
    let payloads = match header.format {
        Format::RawPayloads => Cow::Borrowed(batch),
        Format::ZstdPayloads => zstd::bulk::decompress(batch, payload_bytes)
            .map_err(|error| describe_violation(format!("invalid payload column: {error}")))?
            .into(),
    };
    if payloads.len() != payload_bytes {
        return Err(describe_violation(format!(
            "the payload column has {} bytes, expected {payload_bytes}",
            payloads.len()
        )));
    }

    let mut output = BytesMut::with_capacity(fixed_bytes + payload_bytes);
    let mut records = Vec::with_capacity(entries.len());
    let mut payload_offset = 0;
    for ((author_index, timestamp, payload_length), signature) in
        entries.into_iter().zip(signatures)
    {
        output.put_u8(RECORD_VERSION);
        output.put_slice(&authors[author_index]);
        output.put_i64(timestamp);
        output.put_slice(&payloads[payload_offset..][..payload_length]);
        output.put_slice(signature);
        payload_offset += payload_length;
        records.push(output.split().freeze());
    }
    Ok(records)
}

/// `None` if compression does not make `payloads` smaller.
fn compress_payloads(payloads: &[u8]) -> Option<Vec<u8>> {
    if payloads.len() < MIN_COMPRESSED_PAYLOAD_BYTES {
        return None;
    }
    let compressed = zstd::bulk::compress(payloads, COMPRESSION_LEVEL).ok()?;
    (compressed.len() < payloads.len()).then_some(compressed)
}

fn append_value(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_extend(value, buffer).expect("integers always serialize into a vector");
}

fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T, NetError> {
    let (value, remainder) = postcard::take_from_bytes(input)?;
    *input = remainder;
    Ok(value)
}

fn take_arrays<'a, const LENGTH: usize>(
    input: &mut &'a [u8],
    count: usize,
) -> Result<&'a [[u8; LENGTH]], NetError> {
    let column = input
        .split_off(..count * LENGTH)
        .ok_or_else(|| describe_violation(format!("a column of {count} values is truncated")))?;
    Ok(column.as_chunks().0)
}

fn check_limit(name: &str, value: usize, maximum: usize) -> Result<(), NetError> {
    if value > maximum {
        return Err(describe_violation(format!(
            "{name} is {value}, but the maximum is {maximum}"
        )));
    }
    Ok(())
}

fn describe_violation(detail: String) -> NetError {
    NetError::Protocol(format!("malformed batch: {detail}"))
}
