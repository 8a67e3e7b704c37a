//! Single and batch signature verification, which give the same verdict on every input.

use std::ops::Deref;

use bytes::Bytes;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use sha2::{Digest, Sha512};

use crate::multiscalar::{Term, is_small_order_sum};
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
/// 4,096 valid records cost about a third as much as single verification, and far less with SIMD lanes.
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

/// Checks the cofactored ZIP-215 equation `8 * sum(z * (R + k * A - s * B)) = 0`, in which the terms
/// of each author `A` are combined.
///
/// The 128-bit coefficients `z` derive from a hash of every record in the batch, so a sender cannot
/// choose records that cancel each other. `ed25519_zebra::batch` checks the same equation, but its
/// allocation per author makes the threads contend for the heap.
fn check_batch_equation<'a>(records: impl Iterator<Item = &'a Record>) -> bool {
    compute_batch_terms(records.collect()).is_some_and(|terms| is_small_order_sum(&terms))
}

/// `None` if a key has small order or a scalar is not canonical.
fn compute_batch_terms(mut records: Vec<&Record>) -> Option<Vec<Term>> {
    records.sort_by_cached_key(|record| record.author());
    let mut transcript = blake3::Hasher::new();
    for record in &records {
        transcript.update(&record.id().0);
    }
    let mut rng = ChaCha12Rng::from_seed(transcript.finalize().into());
    let mut terms = Vec::with_capacity(2 * records.len() + 1);
    let mut basepoint_scalar = Scalar::ZERO;
    for author_records in records.chunk_by(|left, right| left.author() == right.author()) {
        let author = author_records[0].author();
        if author.has_small_order() {
            return None;
        }
        let mut author_scalar = Scalar::ZERO;
        for record in author_records {
            let [r_bytes, s_bytes] = record.signature().0;
            let hash = Sha512::new()
                .chain_update(r_bytes)
                .chain_update(author.0)
                .chain_update(SIGNATURE_CONTEXT)
                .chain_update(record.signed_bytes());
            let coefficient = Scalar::from(rng.random::<u128>());
            author_scalar +=
                coefficient * Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
            basepoint_scalar -=
                coefficient * Scalar::from_canonical_bytes(s_bytes).into_option()?;
            terms.push((coefficient, CompressedEdwardsY(r_bytes)));
        }
        terms.push((author_scalar, CompressedEdwardsY(author.0)));
    }
    terms.push((basepoint_scalar, ED25519_BASEPOINT_COMPRESSED));
    Some(terms)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// Signs with small-order components added to the key and to `R`.
    fn sign_with_torsion(key_torsion: EdwardsPoint, nonce: Scalar, r_bytes: [u8; 32]) -> Record {
        let secret = Scalar::from(7_u8);
        let author = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
        let signed_bytes = [&[1][..], &author, &[0; 8]].concat();
        let hash =
            Sha512::digest([&r_bytes[..], &author, SIGNATURE_CONTEXT, &signed_bytes].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        Record::decode(
            [&signed_bytes[..], &r_bytes, response.as_bytes()]
                .concat()
                .into(),
        )
        .unwrap()
    }

    #[test]
    fn batch_equation_matches_single_verification_on_zip_215_edge_cases() {
        let mut non_canonical_identity = [0xff; 32];
        non_canonical_identity[0] = 0xee;
        let mut records = Vec::new();
        for key_torsion in EIGHT_TORSION {
            records.push(sign_with_torsion(
                key_torsion,
                Scalar::ZERO,
                non_canonical_identity,
            ));
            for torsion in EIGHT_TORSION {
                for nonce in [Scalar::ZERO, Scalar::from(9_u8)] {
                    let r_bytes = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
                    records.push(sign_with_torsion(key_torsion, nonce, r_bytes));
                }
            }
        }
        assert!(check_batch_equation(records.iter()));
        for (index, record) in records.iter().enumerate() {
            assert!(verify_signature(record.clone()).is_ok());
            let mut bytes = record.bytes().to_vec();
            bytes[1 + index % 104] ^= 0x80;
            let altered = Record::decode(bytes.into()).unwrap();
            assert!(!check_batch_equation([record, &altered].into_iter()));
            assert!(!check_batch_equation(records.iter().chain([&altered])));
            assert!(verify_signature(altered).is_err());
        }
    }
}
