//! Valid Ed25519 signatures without a curve operation per record.
//!
//! The nonces come from a table, so two records of one author can reveal the key. The authors are
//! generated from a public seed, so there is no secret to lose.

use bytes::Bytes;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use lumen_core::{MIN_RECORD_BYTES, RECORD_VERSION, SecretKey, Timestamp};
use sha2::{Digest, Sha512};

/// Among 10,000 records, a compressor finds 2% of the nonces repeated.
const MAX_NONCE_COUNT: u64 = 1 << 18;
const SIGNATURE_CONTEXT: &[u8] = b"lumen-record-v1";

pub(super) struct Signer {
    /// Each nonce and the encoding of its multiple of the base point.
    nonces: Vec<(Scalar, [u8; 32])>,
}

impl Signer {
    pub fn new(record_count: u64) -> Self {
        let first_nonce = Scalar::from_bytes_mod_order(blake3::hash(b"archive nonce").into());
        let first_pair = (first_nonce, EdwardsPoint::mul_base(&first_nonce));
        let nonces = std::iter::successors(Some(first_pair), |(nonce, point)| {
            Some((nonce + Scalar::ONE, point + ED25519_BASEPOINT_POINT))
        });
        Self {
            nonces: (nonces.take(record_count.min(MAX_NONCE_COUNT) as usize))
                .map(|(nonce, point)| (nonce, point.compress().to_bytes()))
                .collect(),
        }
    }

    /// Encodes and signs a record, with the nonce that `record_index` selects.
    pub fn sign_record(
        &self,
        record_index: u64,
        key: &SecretKey,
        timestamp: Timestamp,
        payload: &[u8],
    ) -> Bytes {
        let (nonce, commitment) = &self.nonces[record_index as usize % self.nonces.len()];
        let author = key.public_key().0;
        let mut bytes = Vec::with_capacity(MIN_RECORD_BYTES + payload.len());
        bytes.push(RECORD_VERSION);
        bytes.extend_from_slice(&author);
        bytes.extend_from_slice(&timestamp.0.to_be_bytes());
        bytes.extend_from_slice(payload);
        let mut hasher = Sha512::new();
        for part in [commitment, &author, SIGNATURE_CONTEXT, &bytes] {
            hasher.update(part);
        }
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
        let expanded_key = Sha512::digest(key.to_bytes());
        let secret = clamp_integer(std::array::from_fn(|index| expanded_key[index]));
        bytes.extend_from_slice(commitment);
        bytes.extend_from_slice(
            (nonce + challenge * Scalar::from_bytes_mod_order(secret)).as_bytes(),
        );
        bytes.into()
    }
}
