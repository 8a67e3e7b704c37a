//! Single and batch signature verification, which give the same verdict on every input.

use std::ops::Deref;

use bytes::Bytes;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::batch_hashing::compute_sha512_hashes;
use crate::multiscalar::{Term, is_small_order_sum};
use crate::record::SIGNATURE_CONTEXT;
use crate::{
    RECORD_VERSION, RETRACTION_VERSION, Record, RecordError, Retraction, SecretKey, Timestamp,
    UNMATCHED_RETRACTION_VERSION,
};

/// The messages of this many typical records are copied for hashing, and stay in the cache.
const HASHED_RECORD_COUNT: usize = 128;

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
        Record::sign(RECORD_VERSION, key, timestamp, payload).map(Self)
    }

    /// Creates and signs a retraction. It has an effect only with the key and the timestamp of its target.
    pub fn sign_retraction(
        key: &SecretKey,
        target_timestamp: Timestamp,
        retraction: Retraction,
    ) -> Self {
        let payload = retraction.encode_payload();
        let result = Record::sign(RETRACTION_VERSION, key, target_timestamp, &payload);
        Self(result.expect("the payload has at most 64 bytes"))
    }

    /// The unmatched form of a retraction, which has the same signature. Panics for any other record.
    pub fn to_unmatched_form(&self) -> Self {
        Self(self.replace_retraction_version(UNMATCHED_RETRACTION_VERSION))
    }

    /// Like [`Record::to_matched_form`].
    pub fn to_verified_matched_form(&self) -> Self {
        Self(self.to_matched_form())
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
    let decoded = Record::decode_batch(encoded_records.into_iter().collect());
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
    if record.author().verify_message(
        record.signature_context(),
        record.signed_bytes(),
        record.signature(),
    ) {
        Ok(VerifiedRecord(record))
    } else {
        Err(RecordError::InvalidSignature)
    }
}

/// Checks the cofactored ZIP-215 equation `8 * sum(z * (R + k * A - s * B)) = 0`, in which the terms
/// of each author `A` are combined.
///
/// The 127-bit coefficients `z` derive from a hash of every record in the batch, so a sender cannot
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
    let mut challenges = records
        .chunks(HASHED_RECORD_COUNT)
        .flat_map(compute_challenges);
    let mut response_sum = ProductSum::default();
    for author_records in records.chunk_by(|left, right| left.author() == right.author()) {
        let author = author_records[0].author();
        if author.has_small_order() {
            return None;
        }
        let mut challenge_sum = ProductSum::default();
        for (record, challenge) in author_records.iter().zip(&mut challenges) {
            let [r_bytes, s_bytes] = record.signature().0;
            if !is_canonical_scalar(&s_bytes) {
                return None;
            }
            // Its 16 signed digits then have no carry. The curve itself has 126 bits of security.
            let coefficient = rng.random::<u128>() >> 1;
            let challenge = Scalar::from_bytes_mod_order_wide(&challenge);
            challenge_sum.add_product(coefficient, challenge.as_bytes());
            response_sum.add_product(coefficient, &s_bytes);
            terms.push((coefficient.into(), CompressedEdwardsY(r_bytes)));
        }
        terms.push((challenge_sum.to_scalar(), CompressedEdwardsY(author.0)));
    }
    terms.push((-response_sum.to_scalar(), ED25519_BASEPOINT_COMPRESSED));
    Some(terms)
}

/// The hash of each record's `R`, author and message.
fn compute_challenges(records: &[&Record]) -> Vec<[u8; 64]> {
    let lengths = records.iter().map(|record| record.bytes().len());
    let mut buffer = Vec::with_capacity(lengths.map(|it| it + SIGNATURE_CONTEXT.len()).sum());
    let mut append_message = |record: &&Record| {
        let (start, [r_bytes, _]) = (buffer.len(), record.signature().0);
        for part in [
            &r_bytes,
            &record.author().0,
            record.signature_context(),
            record.signed_bytes(),
        ] {
            buffer.extend_from_slice(part);
        }
        start..buffer.len()
    };
    let ranges = Vec::from_iter(records.iter().map(&mut append_message));
    compute_sha512_hashes(&Vec::from_iter(ranges.into_iter().map(|it| &buffer[it])))
}

/// Whether `bytes` are below the group order. That is just above 2^252, so the last byte nearly always tells.
fn is_canonical_scalar(bytes: &[u8; 32]) -> bool {
    bytes[31] < 16 || Scalar::from_canonical_bytes(*bytes).is_some().into()
}

/// A sum of products in 512 little-endian bits, which is reduced only once. It holds 2^128 of them.
#[derive(Default)]
struct ProductSum([u64; 8]);

impl ProductSum {
    fn add_product(&mut self, coefficient: u128, factor: &[u8; 32]) {
        for (shift, digit) in [(0, coefficient as u64), (1, (coefficient >> 64) as u64)] {
            let mut carry = 0;
            for (index, limb) in self.0[shift..].iter_mut().enumerate() {
                let bytes = factor.as_chunks().0.get(index).copied().unwrap_or_default();
                (*limb, carry) = digit.carrying_mul_add(u64::from_le_bytes(bytes), *limb, carry);
            }
        }
    }

    fn to_scalar(&self) -> Scalar {
        let mut bytes = [0; 64];
        bytes.copy_from_slice(self.0.map(u64::to_le_bytes).as_flattened());
        Scalar::from_bytes_mod_order_wide(&bytes)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use sha2::{Digest, Sha512};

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
    fn product_sum_matches_scalar_arithmetic() {
        let mut rng = ChaCha12Rng::from_seed([0; 32]);
        let (mut sum, mut expected) = (ProductSum::default(), Scalar::ZERO);
        for _ in 0..1000 {
            for (coefficient, factor) in [(u128::MAX, [0xff; 32]), rng.random()] {
                sum.add_product(coefficient, &factor);
                expected += Scalar::from(coefficient) * Scalar::from_bytes_mod_order(factor);
                assert_eq!(sum.to_scalar(), expected);
            }
        }
    }

    #[test]
    fn only_scalars_below_the_group_order_are_canonical() {
        let mut bytes = (-Scalar::ONE).to_bytes();
        assert!(is_canonical_scalar(&bytes));
        bytes[0] += 1;
        assert!(!is_canonical_scalar(&bytes));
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
