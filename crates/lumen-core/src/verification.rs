//! Single and batch signature verification, which give the same verdict on every input.

use std::ops::Deref;

use bytes::Bytes;
use ed25519_zebra::batch::Verifier;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::record::SIGNATURE_CONTEXT;
use crate::{Record, RecordError, SecretKey, Timestamp};

/// A record with a valid signature. Only verification and signing construct one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedRecord(Record);

impl VerifiedRecord {
    /// Creates and signs a record.
    pub fn sign(
        key: &SecretKey,
        timestamp: Timestamp,
        payload: &[u8],
    ) -> Result<Self, RecordError> {
        Record::sign(key, timestamp, payload).map(Self)
    }

    /// Decodes `bytes` and verifies the signature.
    pub fn verify(bytes: Bytes) -> Result<Self, RecordError> {
        Record::decode(bytes).and_then(verify_signature)
    }

    /// Returns the record without its proof of verification.
    pub fn into_record(self) -> Record {
        self.0
    }
}

impl Deref for VerifiedRecord {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.0
    }
}

/// Gives the result of [`VerifiedRecord::verify`] for each input, in order. Batches of 512 to
/// 4,096 valid records cost about a third as much as single verification.
pub fn verify_batch(
    encoded_records: impl IntoIterator<Item = Bytes>,
) -> Vec<Result<VerifiedRecord, RecordError>> {
    let decoded: Vec<_> = encoded_records.into_iter().map(Record::decode).collect();
    let is_batch_valid = decoded.len() > 1 && check_batch_equation(decoded.iter().flatten());
    let finish = |record| {
        if is_batch_valid {
            Ok(VerifiedRecord(record))
        } else {
            verify_signature(record)
        }
    };
    decoded
        .into_iter()
        .map(|result| result.and_then(finish))
        .collect()
}

fn verify_signature(record: Record) -> Result<VerifiedRecord, RecordError> {
    if record
        .author()
        .verify_message(SIGNATURE_CONTEXT, record.signed_bytes(), record.signature())
    {
        Ok(VerifiedRecord(record))
    } else {
        Err(RecordError::InvalidSignature)
    }
}

/// The random coefficients of the batch equation derive from a hash of every record in the batch,
/// so a sender cannot choose records that cancel each other.
fn check_batch_equation<'a>(records: impl Iterator<Item = &'a Record>) -> bool {
    let mut verifier = Verifier::new();
    let mut transcript = blake3::Hasher::new();
    let mut message = SIGNATURE_CONTEXT.to_vec();
    for record in records {
        let author = record.author();
        if author.has_small_order() {
            return false;
        }
        transcript.update(&record.id().0);
        message.truncate(SIGNATURE_CONTEXT.len());
        message.extend_from_slice(record.signed_bytes());
        verifier.queue((author.0.into(), record.signature().into(), &message));
    }
    verifier
        .verify(ChaCha12Rng::from_seed(transcript.finalize().into()))
        .is_ok()
}
