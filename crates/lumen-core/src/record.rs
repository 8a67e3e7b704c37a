//! The record format, version 1: version, author, timestamp, payload, signature.

use bytes::{Buf, Bytes};

use crate::batch_hashing::compute_blake3_hashes;
use crate::retraction::{self, compute_retraction_id};
use crate::{
    Address, PublicKey, RETRACTION_VERSION, RecordId, Retraction, SecretKey, Signature, Timestamp,
    UNMATCHED_RETRACTION_VERSION,
};

/// The first byte of every record but a retraction.
pub const RECORD_VERSION: u8 = 1;
/// The largest payload.
pub const MAX_PAYLOAD_BYTES: usize = 65_536;
/// The size of a record with an empty payload.
pub const MIN_RECORD_BYTES: usize = PAYLOAD_OFFSET + SIGNATURE_BYTES;
/// The size of a record with the largest payload.
pub const MAX_RECORD_BYTES: usize = MIN_RECORD_BYTES + MAX_PAYLOAD_BYTES;

pub(crate) const SIGNATURE_CONTEXT: &[u8] = b"lumen-record-v1";
const AUTHOR_OFFSET: usize = 1;
const TIMESTAMP_OFFSET: usize = 33;
const PAYLOAD_OFFSET: usize = 41;
const SIGNATURE_BYTES: usize = 64;

/// Why a record is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The record has this many bytes, too few for its fixed fields.
    #[error("the record has {0} bytes, but the minimum is {MIN_RECORD_BYTES}")]
    Truncated(usize),
    /// The first byte is not [`RECORD_VERSION`], and the record is no retraction.
    #[error("the record has version {0}, but only version {RECORD_VERSION} is supported")]
    UnknownVersion(u8),
    /// The payload has this many bytes, more than [`MAX_PAYLOAD_BYTES`].
    #[error("the payload has {0} bytes, but the maximum is {MAX_PAYLOAD_BYTES}")]
    PayloadTooLarge(usize),
    /// The signature does not verify, or the author key has small order.
    #[error("the signature is not valid for the record's author and content")]
    InvalidSignature,
    /// The timestamp lies beyond the timestamp limit.
    #[error(
        "timestamp_us {} is after the limit {}, which is network time plus 5 minutes",
        timestamp.0, timestamp_limit.0
    )]
    FutureTimestamp {
        /// The record's timestamp.
        timestamp: Timestamp,
        /// The latest admissible timestamp.
        timestamp_limit: Timestamp,
    },
    /// The peer has a retraction that withdraws the record.
    #[error("the record's author has withdrawn it")]
    Withdrawn,
    /// The peer has stored other records of the same request, and lacks the space for this one.
    #[error("the disk or the disk quota is full")]
    DiskFull,
}

impl RecordError {
    /// The error code of the public interface.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Truncated(_) | Self::UnknownVersion(_) => "malformed_record",
            Self::PayloadTooLarge(_) => "record_too_large",
            Self::InvalidSignature => "invalid_signature",
            Self::FutureTimestamp { .. } => "future_timestamp",
            Self::Withdrawn => "withdrawn",
            Self::DiskFull => "disk_full",
        }
    }
}

/// A well-formed record with its computed ID. Its signature is unchecked; see
/// [`VerifiedRecord`](crate::VerifiedRecord). Cloning shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    id: RecordId,
    /// A copy, so that reading it does not load `bytes` into the cache of another core.
    timestamp: Timestamp,
    bytes: Bytes,
}

impl Record {
    /// Checks the length and version of `bytes` and computes the ID.
    pub fn decode(bytes: Bytes) -> Result<Self, RecordError> {
        let id = RecordId::from_record_bytes(&bytes);
        Self::decode_with_id(bytes, id)
    }

    /// Gives the result of [`Self::decode`] for each input, in less time.
    pub fn decode_batch(encoded_records: Vec<Bytes>) -> Vec<Result<Self, RecordError>> {
        let hashes =
            compute_blake3_hashes(&Vec::from_iter(encoded_records.iter().map(|it| &it[..])));
        (encoded_records.into_iter().zip(hashes))
            .map(|(bytes, hash)| {
                let id = compute_retraction_id(&bytes).unwrap_or(RecordId(hash));
                Self::decode_with_id(bytes, id)
            })
            .collect()
    }

    fn decode_with_id(bytes: Bytes, id: RecordId) -> Result<Self, RecordError> {
        let timestamp = Self::read_timestamp(&bytes).ok_or(RecordError::Truncated(bytes.len()))?;
        check_payload_length(bytes.len() - MIN_RECORD_BYTES)?;
        if bytes[0] != RECORD_VERSION && Retraction::from_record_bytes(&bytes).is_none() {
            return Err(RecordError::UnknownVersion(bytes[0]));
        }
        Ok(Self {
            id,
            timestamp,
            bytes,
        })
    }

    /// Reads the timestamp of an encoded record without hashing it. `None` if `bytes` is truncated.
    #[inline]
    pub fn read_timestamp(bytes: &[u8]) -> Option<Timestamp> {
        (bytes.len() >= MIN_RECORD_BYTES).then(|| Timestamp((&bytes[TIMESTAMP_OFFSET..]).get_i64()))
    }

    /// Reads the author of an encoded record without hashing it. `None` if `bytes` is truncated.
    #[inline]
    pub fn read_author(bytes: &[u8]) -> Option<PublicKey> {
        Some(PublicKey(*bytes.get(AUTHOR_OFFSET..)?.first_chunk()?))
    }

    pub(crate) fn read_payload(bytes: &[u8]) -> &[u8] {
        &bytes[PAYLOAD_OFFSET..bytes.len() - SIGNATURE_BYTES]
    }

    pub(crate) fn sign(
        version: u8,
        key: &SecretKey,
        timestamp: Timestamp,
        payload: &[u8],
    ) -> Result<Self, RecordError> {
        check_payload_length(payload.len())?;
        let mut bytes = Vec::with_capacity(MIN_RECORD_BYTES + payload.len());
        bytes.push(version);
        bytes.extend_from_slice(&key.public_key().0);
        bytes.extend_from_slice(&timestamp.0.to_be_bytes());
        bytes.extend_from_slice(payload);
        let signature = key.sign_message(get_signature_context(version), &bytes);
        bytes.extend_from_slice(signature.0.as_flattened());
        Self::decode(bytes.into())
    }

    /// The hash of the whole record.
    pub fn id(&self) -> RecordId {
        self.id
    }

    /// The record's address on the ring.
    pub fn address(&self) -> Address {
        self.id.address()
    }

    /// The whole record.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The author's public key.
    pub fn author(&self) -> PublicKey {
        PublicKey(self.read_array(AUTHOR_OFFSET))
    }

    /// The timestamp that the author signed.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// The opaque payload.
    pub fn payload(&self) -> &[u8] {
        Self::read_payload(&self.bytes)
    }

    /// The author's signature.
    pub fn signature(&self) -> Signature {
        let offset = self.bytes.len() - SIGNATURE_BYTES;
        Signature([self.read_array(offset), self.read_array(offset + 32)])
    }

    /// Refuses the record if its timestamp is after `timestamp_limit`.
    pub fn check_timestamp(&self, timestamp_limit: Timestamp) -> Result<(), RecordError> {
        let timestamp = self.timestamp();
        if timestamp > timestamp_limit {
            return Err(RecordError::FutureTimestamp {
                timestamp,
                timestamp_limit,
            });
        }
        Ok(())
    }

    pub(crate) fn signature_context(&self) -> &'static [u8] {
        get_signature_context(self.bytes[0])
    }

    pub(crate) fn signed_bytes(&self) -> &[u8] {
        let start = usize::from(self.is_unmatched_retraction());
        &self.bytes[start..self.bytes.len() - SIGNATURE_BYTES]
    }

    fn read_array<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        *self.bytes[offset..]
            .first_chunk()
            .expect("decode checked the record length")
    }
}

fn get_signature_context(version: u8) -> &'static [u8] {
    match version {
        RETRACTION_VERSION => retraction::SIGNATURE_CONTEXT,
        UNMATCHED_RETRACTION_VERSION => retraction::UNMATCHED_SIGNATURE_CONTEXT,
        _ => SIGNATURE_CONTEXT,
    }
}

fn check_payload_length(payload_length: usize) -> Result<(), RecordError> {
    if payload_length > MAX_PAYLOAD_BYTES {
        return Err(RecordError::PayloadTooLarge(payload_length));
    }
    Ok(())
}
