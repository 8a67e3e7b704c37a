//! The batch codec: records split into columns, of which the timestamps and payloads are compressed.

mod authors;
mod fields;
mod sections;

use bytes::Bytes;
use lumen_core::{MAX_RECORD_BYTES, MIN_RECORD_BYTES, PublicKey, RECORD_VERSION, Record};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::authors::{AuthorDecoder, AuthorEncoder};
use self::fields::PayloadReader;
use self::sections::{SectionWriter, decompress_sections, take_integers};
use crate::NetError;

/// The largest total size of the records in one batch, before compression.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

const MAX_RECORD_COUNT: usize = MAX_BATCH_BYTES / MIN_RECORD_BYTES;
/// Below this size the payloads fit in one packet, and compression costs more than it saves.
const MIN_COMPRESSED_PAYLOAD_BYTES: usize = 1024;
const SIGNATURE_BYTES: usize = 64;

/// The layout of the timestamps and payloads. A new layout or record version gets a new variant.
#[derive(Serialize, Deserialize)]
enum Format {
    Rows,
    Columns,
}

/// Encodes records of at most [`MAX_BATCH_BYTES`] in total, keeping their order. The result is the
/// output of a new [`AuthorEncoder`], followed by that of [`encode_contents`].
pub fn encode_batch<'a>(records: impl IntoIterator<Item = &'a Record>) -> Bytes {
    let records = Vec::from_iter(records);
    let authors = Vec::from_iter(records.iter().map(|record| record.author()));
    let mut batch = AuthorEncoder::default().encode_authors(&authors);
    batch.extend(encode_contents(records));
    batch.into()
}

/// Decodes a batch to unverified record bytes, which share one allocation. A batch that expands to
/// more than [`MAX_BATCH_BYTES`] is refused without allocating that size.
pub fn decode_batch(mut batch: &[u8]) -> Result<Vec<Bytes>, NetError> {
    let authors = AuthorDecoder::default().take_authors(&mut batch)?;
    decode_contents(&authors, batch)
}

/// Encodes everything but the authors, which is independent of other batches.
pub fn encode_contents<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<u8> {
    let records = Vec::from_iter(records);
    let mut output = Vec::with_capacity(records.iter().map(|it| it.bytes().len()).sum());
    for record in &records {
        output.extend_from_slice(record.signature().0.as_flattened());
    }
    let mut previous_timestamp = 0;
    let timestamp_deltas = Vec::from_iter(records.iter().map(|record| {
        let timestamp = record.timestamp().0;
        timestamp.wrapping_sub(std::mem::replace(&mut previous_timestamp, timestamp))
    }));
    let payloads = Vec::from_iter(records.iter().map(|record| record.payload()));
    let payload_bytes: usize = payloads.iter().map(|payload| payload.len()).sum();
    if payload_bytes >= MIN_COMPRESSED_PAYLOAD_BYTES {
        let mut writer = SectionWriter::default();
        let zigzag = |delta: &i64| ((delta << 1) ^ (delta >> 63)) as u64;
        writer.write_integers(&Vec::from_iter(timestamp_deltas.iter().map(zigzag)));
        fields::write_payloads(&mut writer, &payloads);
        let (byte_count, compressed) = writer.finish();
        append_value(&mut output, &(Format::Columns, byte_count));
        output.extend(compressed);
    } else {
        append_value(&mut output, &Format::Rows);
        (timestamp_deltas.iter().zip(payloads)).for_each(|row| append_value(&mut output, &row));
    }
    output
}

/// Like [`decode_batch`], for the output of [`encode_contents`].
pub fn decode_contents(authors: &[PublicKey], mut input: &[u8]) -> Result<Vec<Bytes>, NetError> {
    let signatures = take_bytes(&mut input, authors.len() * SIGNATURE_BYTES)?;
    match take_value(&mut input)? {
        Format::Rows => {
            let (mut deltas, mut payloads) = (Vec::new(), Vec::new());
            for _ in authors {
                let (delta, length) = take_value(&mut input)?;
                deltas.push(delta);
                payloads.push(take_bytes(&mut input, length)?);
            }
            let payload_bytes = payloads.iter().map(|payload| payload.len()).sum();
            let mut payloads = payloads.into_iter();
            join_columns(authors, &deltas, signatures, payload_bytes, |output| {
                output.extend_from_slice(payloads.next().unwrap_or_default());
                Ok(())
            })
        }
        Format::Columns => {
            let sections = decompress_sections(take_value(&mut input)?, input)?;
            let mut input = &sections[..];
            let unzigzag = |value: u64| (value >> 1) as i64 ^ -((value & 1) as i64);
            let deltas = take_integers(&mut input, authors.len())?;
            let deltas = Vec::from_iter(deltas.into_iter().map(unzigzag));
            let mut reader = PayloadReader::take_columns(&mut input)?;
            join_columns(authors, &deltas, signatures, reader.byte_count, |output| {
                reader.append_next_payload(output)
            })
        }
    }
}

/// The calls of `append_next_payload` together append at most `payload_bytes`.
fn join_columns(
    authors: &[PublicKey],
    timestamp_deltas: &[i64],
    signatures: &[u8],
    payload_bytes: usize,
    mut append_next_payload: impl FnMut(&mut Vec<u8>) -> Result<(), NetError>,
) -> Result<Vec<Bytes>, NetError> {
    let byte_count = payload_bytes.saturating_add(authors.len() * MIN_RECORD_BYTES);
    check_limit("decoded size", byte_count, MAX_BATCH_BYTES)?;
    let mut output = Vec::with_capacity(byte_count);
    let (mut lengths, mut timestamp) = (Vec::with_capacity(authors.len()), 0_i64);
    let headers = authors.iter().zip(timestamp_deltas);
    for ((author, delta), signature) in headers.zip(signatures.as_chunks::<SIGNATURE_BYTES>().0) {
        let start = output.len();
        timestamp = timestamp.wrapping_add(*delta);
        output.push(RECORD_VERSION);
        output.extend_from_slice(&author.0);
        output.extend_from_slice(&timestamp.to_be_bytes());
        append_next_payload(&mut output)?;
        output.extend_from_slice(signature);
        check_limit("record size", output.len() - start, MAX_RECORD_BYTES)?;
        lengths.push(output.len() - start);
    }
    let mut output = Bytes::from(output);
    Ok(Vec::from_iter(
        lengths.into_iter().map(|length| output.split_to(length)),
    ))
}

fn append_value(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_extend(value, buffer).expect("integers and bytes always serialize into a vector");
}

fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T, NetError> {
    let (value, remainder) = postcard::take_from_bytes(input)?;
    *input = remainder;
    Ok(value)
}

#[inline]
fn take_bytes<'a>(input: &mut &'a [u8], byte_count: usize) -> Result<&'a [u8], NetError> {
    (input.split_off(..byte_count))
        .ok_or_else(|| describe_violation(format!("a column of {byte_count} bytes is truncated")))
}

#[inline]
fn check_limit(name: &str, value: usize, maximum: usize) -> Result<(), NetError> {
    if value > maximum {
        return Err(describe_violation(format!(
            "{name} is {value}, but the maximum is {maximum}"
        )));
    }
    Ok(())
}

#[cold]
fn describe_violation(detail: String) -> NetError {
    NetError::Protocol(format!("malformed batch: {detail}"))
}
