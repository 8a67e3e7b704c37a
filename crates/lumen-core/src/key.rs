//! Ed25519 keys and signatures under the ZIP-215 rules.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{SigningKey, VerificationKey, batch};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use serde::{Deserialize, Serialize};

use crate::{PeerId, PublicKey};

/// An Ed25519 signature, as its two 32-byte halves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// An Ed25519 signing key of an author or a peer.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(public_key = {:?})", self.public_key())
    }
}

impl SecretKey {
    /// Expands a 32-byte seed.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The 32-byte seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// The matching public key, as the identity of a peer.
    pub fn peer_id(&self) -> PeerId {
        PeerId(self.public_key().0)
    }

    /// Signs `context` followed by `message`. Each kind of message has its own `context`.
    pub fn sign_message(&self, context: &[u8], message: &[u8]) -> Signature {
        let signature = self.0.sign(&[context, message].concat());
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl From<Signature> for ed25519_zebra::Signature {
    fn from(Signature([r_bytes, s_bytes]): Signature) -> Self {
        Self::from_components(r_bytes, s_bytes)
    }
}

/// Every encoding of the y coordinate of a small-order point. The values 0 and 1 have a second,
/// non-canonical encoding: p and p + 1, with p = 2^255 - 19.
static SMALL_ORDER_Y_ENCODINGS: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
    let non_canonical = [0xed, 0xee].map(|low_byte| {
        let mut encoding = [0xff; 32];
        encoding[0] = low_byte;
        encoding
    });
    let canonical = EIGHT_TORSION
        .iter()
        .map(|point| point.compress().to_bytes());
    canonical.chain(non_canonical).map(clear_sign_bit).collect()
});

fn clear_sign_bit(mut encoding: [u8; 32]) -> [u8; 32] {
    encoding[31] &= 0x7f;
    encoding
}

/// Gives the result of [`PublicKey::verify_message`] for each key, message and signature. If all are valid,
/// one equation shows that, at about half of the cost.
pub fn verify_messages(context: &[u8], items: &[(PublicKey, [u8; 32], Signature)]) -> Vec<bool> {
    let is_batch_valid = items.len() > 1 && !items.iter().any(|item| item.0.has_small_order()) && {
        // The coefficients derive from every input, so a signer cannot choose inputs that cancel each other.
        let (mut verifier, mut transcript) = (batch::Verifier::new(), blake3::Hasher::new());
        for (key, message, signature) in items {
            transcript.update([key.0, *message, signature.0[0], signature.0[1]].as_flattened());
            let message = [context, message].concat();
            verifier.queue((key.0.into(), (*signature).into(), &message));
        }
        let rng = ChaCha12Rng::from_seed(transcript.update(context).finalize().into());
        verifier.verify(rng).is_ok()
    };
    Vec::from_iter(items.iter().map(|(key, message, signature)| {
        is_batch_valid || key.verify_message(context, message, *signature)
    }))
}

impl PublicKey {
    /// Checks a signature made by [`SecretKey::sign_message`]. A small-order key never verifies.
    pub fn verify_message(&self, context: &[u8], message: &[u8], signature: Signature) -> bool {
        !self.has_small_order()
            && VerificationKey::try_from(self.0)
                .and_then(|key| key.verify(&signature.into(), &[context, message].concat()))
                .is_ok()
    }

    /// Whether this key is a point of small order, for which anyone can produce signatures.
    pub fn has_small_order(&self) -> bool {
        SMALL_ORDER_Y_ENCODINGS.contains(&clear_sign_bit(self.0))
    }
}

#[test]
fn each_message_of_a_batch_gets_its_own_verdict() {
    let sign_message = |seed| {
        let key = SecretKey::from_bytes([seed; 32]);
        let signature = key.sign_message(b"context", &[seed; 32]);
        (key.public_key(), [seed; 32], signature)
    };
    let mut items = [1, 2, 3].map(sign_message);
    assert_eq!(verify_messages(b"context", &items), [true; 3]);
    assert_eq!(verify_messages(b"other", &items), [false; 3]);
    items[1].1[0] ^= 1;
    assert_eq!(verify_messages(b"context", &items), [true, false, true]);
    // This satisfies the ZIP-215 equation for any message.
    let identity = EIGHT_TORSION[0].compress().to_bytes();
    items[1] = (PublicKey(identity), [0; 32], Signature([identity, [0; 32]]));
    assert_eq!(verify_messages(b"context", &items), [true, false, true]);
}
