//! The batch codec: records split into columns, of which all but keys and signatures are compressed.

mod dates;
mod dictionary;
mod fields;
mod sections;

use bytes::Bytes;
use lumen_core::{
    MAX_RECORD_BYTES, MIN_RECORD_BYTES, PublicKey, RECORD_VERSION, RETRACTION_VERSIONS, Record,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::dictionary::Dictionary;
use self::fields::{Dictionaries, PayloadReader};
use self::sections::{SectionWriter, decompress_sections, take_integers};
use crate::NetError;

/// The largest total size of the records in one batch, before compression.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

const MAX_RECORD_COUNT: usize = MAX_BATCH_BYTES / MIN_RECORD_BYTES;
/// Below this size the payloads fit in one packet, and compression costs more than it saves.
const MIN_COMPRESSED_PAYLOAD_BYTES: usize = 1024;
const SIGNATURE_BYTES: usize = 64;
/// After a batch that exceeds one of these, the dictionaries of that kind start again.
const MAX_AUTHOR_DICTIONARY_BYTES: usize = 1 << 20;
const MAX_FIELD_DICTIONARY_BYTES: usize = 512 << 10;

/// The layout of the timestamps and payloads. A new layout or record version gets a new variant.
#[derive(Serialize, Deserialize)]
enum Format {
    Rows,
    Columns,
    /// Precedes the layout for each other version in the batch: one bit per record, least significant first.
    Version(u8, Vec<u8>),
}

/// Encodes records of at most [`MAX_BATCH_BYTES`] in total, keeping their order.
pub fn encode_batch<'a>(records: impl IntoIterator<Item = &'a Record>) -> Bytes {
    CompressionContext::default().encode_records(&Vec::from_iter(records))
}

/// Decodes a batch to unverified record bytes, which share one allocation. A batch that expands to
/// more than [`MAX_BATCH_BYTES`] is refused without allocating that size.
pub fn decode_batch(batch: &[u8]) -> Result<Vec<Bytes>, NetError> {
    BatchDecoder::default().decode_batch(batch)
}

/// Encodes the batches of one stream, which refer to the authors and values of earlier ones.
#[derive(Default)]
pub struct BatchEncoder(CompressionContext);

impl BatchEncoder {
    /// Like [`encode_batch`], but it may change the order of `records`. One [`BatchDecoder`] must
    /// decode all results in order.
    pub fn encode_batch<'a>(&mut self, records: impl IntoIterator<Item = &'a Record>) -> Bytes {
        let mut records = Vec::from_iter(records);
        // Consecutive records of one author, such as the rows of a file, compress best in their order.
        let run_count = records.chunk_by(|a, b| a.author() == b.author()).count();
        if 2 * run_count > records.len() {
            records.sort_by_cached_key(|record| record.timestamp());
        }
        self.0.encode_records(&records)
    }
}

/// Decodes the batches of one stream.
#[derive(Default)]
pub struct BatchDecoder(CompressionContext);

impl BatchDecoder {
    /// Like [`decode_batch`]. After an error, the stream's later batches cannot be decoded.
    pub fn decode_batch(&mut self, batch: &[u8]) -> Result<Vec<Bytes>, NetError> {
        self.0.decode_records(batch)
    }
}

/// The state that the encoder and the decoder of a stream have in common.
#[derive(Default)]
struct CompressionContext {
    has_batches: bool,
    authors: Dictionary,
    fields: Dictionaries,
}

impl CompressionContext {
    fn finish_batch(&mut self, record_count: usize) {
        self.has_batches |= record_count > 0;
        if self.authors.count_bytes() > MAX_AUTHOR_DICTIONARY_BYTES {
            self.authors = Dictionary::default();
        }
        let sizes = (self.fields.iter()).map(|(separator, it)| separator.len() + it.count_bytes());
        if sizes.sum::<usize>() > MAX_FIELD_DICTIONARY_BYTES {
            self.fields.clear();
        }
    }

    fn encode_records(&mut self, records: &[&Record]) -> Bytes {
        let known_key_bytes = self.authors.bytes.len();
        let references = Vec::from_iter(
            records
                .iter()
                .map(|it| self.authors.encode_value(&it.author().0)),
        );
        let new_keys = &self.authors.bytes[known_key_bytes..];
        let mut output = Vec::with_capacity(new_keys.len() + 2 * SIGNATURE_BYTES * records.len());
        let header = records.len() << 1 | usize::from(self.has_batches);
        append_value(
            &mut output,
            &(header, new_keys.len() / size_of::<PublicKey>()),
        );
        output.extend_from_slice(new_keys);
        for version in RETRACTION_VERSIONS {
            let has_version = |record: &&Record| record.bytes()[0] == version;
            if records.iter().any(has_version) {
                let add_bit = |byte, record| byte << 1 | u8::from(has_version(record));
                let bitmap = records.chunks(8).map(|it| it.iter().rev().fold(0, add_bit));
                append_value(&mut output, &Format::Version(version, bitmap.collect()));
            }
        }
        let mut previous_timestamp = 0;
        let deltas = records.iter().map(|record| {
            let timestamp = record.timestamp().0;
            timestamp.wrapping_sub(std::mem::replace(&mut previous_timestamp, timestamp))
        });
        let payload_bytes: usize = records.iter().map(|record| record.payload().len()).sum();
        if payload_bytes >= MIN_COMPRESSED_PAYLOAD_BYTES {
            append_value(&mut output, &Format::Columns);
            let mut writer = SectionWriter::default();
            // The last byte of a valid signature has only 4 bits of entropy.
            for signature in records.iter().map(|record| record.signature()) {
                let (start, end) = signature.0.as_flattened().split_at(SIGNATURE_BYTES - 1);
                output.extend_from_slice(start);
                writer.bytes.extend_from_slice(end);
            }
            writer.end_section();
            writer.write_integers(&references);
            let zigzag = |delta: i64| ((delta << 1) ^ (delta >> 63)) as u64;
            writer.write_integers(&Vec::from_iter(deltas.map(zigzag)));
            let payloads =
                Vec::from_iter(records.iter().map(|it| (it.payload(), it.timestamp().0)));
            fields::write_payloads(&mut writer, &mut self.fields, &payloads);
            let (byte_count, compressed) = writer.finish();
            append_value(&mut output, &byte_count);
            output.extend(compressed);
        } else {
            append_value(&mut output, &Format::Rows);
            for ((record, reference), delta) in records.iter().zip(references).zip(deltas) {
                append_value(&mut output, &(reference, delta, record.payload()));
                output.extend_from_slice(record.signature().0.as_flattened());
            }
        }
        self.finish_batch(records.len());
        output.into()
    }

    fn decode_records(&mut self, mut input: &[u8]) -> Result<Vec<Bytes>, NetError> {
        let (header, new_key_count): (usize, usize) = take_value(&mut input)?;
        let record_count = header >> 1;
        check_limit("record count", record_count, MAX_RECORD_COUNT)?;
        check_limit("new key count", new_key_count, record_count)?;
        if header & 1 == 0 {
            *self = Self::default();
        } else if !self.has_batches {
            return Err(describe_violation("the earlier batches are missing".into()));
        }
        let new_keys = take_bytes(&mut input, new_key_count * size_of::<PublicKey>())?;
        let new_keys = new_keys.chunks(size_of::<PublicKey>());
        let (mut bitmaps, mut format) = (Vec::new(), take_value(&mut input)?);
        while let Format::Version(version, bitmap) = &mut format
            && bitmaps.len() < RETRACTION_VERSIONS.len()
        {
            bitmaps.push((*version, std::mem::take(bitmap)));
            format = take_value(&mut input)?;
        }
        let mut records = match format {
            Format::Version(..) => {
                return Err(describe_violation("the layout is missing".into()));
            }
            Format::Rows => {
                let (mut references, mut deltas, mut bodies) = (Vec::new(), Vec::new(), Vec::new());
                for _ in 0..record_count {
                    let (reference, delta, length) = take_value(&mut input)?;
                    check_limit("payload size", length, MAX_RECORD_BYTES)?;
                    references.push(reference);
                    deltas.push(delta);
                    bodies.push(take_bytes(&mut input, length + SIGNATURE_BYTES)?);
                }
                let authors = self.authors.decode_references(&references, new_keys)?;
                let payload_bytes = bodies.iter().map(|body| body.len() - SIGNATURE_BYTES).sum();
                let headers = (&self.authors, &authors[..], &deltas[..]);
                join_columns(headers, payload_bytes, |output, index, _| {
                    output.extend_from_slice(bodies[index]);
                    Ok(())
                })?
            }
            Format::Columns => {
                let signature_starts =
                    take_bytes(&mut input, record_count * (SIGNATURE_BYTES - 1))?;
                let signature_starts = signature_starts.as_chunks::<{ SIGNATURE_BYTES - 1 }>().0;
                let sections = decompress_sections(take_value(&mut input)?, input)?;
                let mut input = &sections[..];
                let signature_ends = take_bytes(&mut input, record_count)?;
                let references = take_integers(&mut input, record_count)?;
                let authors = self.authors.decode_references(&references, new_keys)?;
                let unzigzag = |value: u64| (value >> 1) as i64 ^ -((value & 1) as i64);
                let deltas = take_integers(&mut input, record_count)?;
                let deltas = Vec::from_iter(deltas.into_iter().map(unzigzag));
                let mut reader = PayloadReader::take_columns(&mut input, &mut self.fields)?;
                let headers = (&self.authors, &authors[..], &deltas[..]);
                let records =
                    join_columns(headers, reader.byte_count, |output, index, timestamp| {
                        reader.append_next_payload(output, timestamp)?;
                        output.extend_from_slice(&signature_starts[index]);
                        output.push(signature_ends[index]);
                        Ok(())
                    })?;
                reader.store_dictionaries(&mut self.fields);
                records
            }
        };
        for (version, bitmap) in bitmaps {
            for (byte, records) in bitmap.into_iter().zip(records.chunks_mut(8)) {
                for (_, record) in (0..).zip(records).filter(|(bit, _)| byte >> bit & 1 == 1) {
                    *record = [&[version], &record[1..]].concat().into();
                }
            }
        }
        self.finish_batch(record_count);
        Ok(records)
    }
}

/// `append_body` appends the payload and the signature of the record with an index and a timestamp.
/// All payloads together have at most `payload_bytes`.
fn join_columns(
    (keys, authors, timestamp_deltas): (&Dictionary, &[(u32, u32)], &[i64]),
    payload_bytes: usize,
    mut append_body: impl FnMut(&mut Vec<u8>, usize, i64) -> Result<(), NetError>,
) -> Result<Vec<Bytes>, NetError> {
    let byte_count = payload_bytes.saturating_add(authors.len() * MIN_RECORD_BYTES);
    check_limit("decoded size", byte_count, MAX_BATCH_BYTES)?;
    let mut output = Vec::with_capacity(byte_count);
    let (mut lengths, mut timestamp) = (Vec::with_capacity(authors.len()), 0_i64);
    for (index, (&(key_start, key_end), delta)) in authors.iter().zip(timestamp_deltas).enumerate()
    {
        let start = output.len();
        timestamp = timestamp.wrapping_add(*delta);
        output.push(RECORD_VERSION);
        output.extend_from_slice(&keys.bytes[key_start as usize..key_end as usize]);
        output.extend_from_slice(&timestamp.to_be_bytes());
        append_body(&mut output, index, timestamp)?;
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
