//! The encryption of sealed packets. Two peers derive their key from their peer keys and the
//! network secret, so the first packet needs no handshake.

use std::num::NonZero;

use ed25519_dalek::{SigningKey, VerifyingKey};
use foldhash::fast::RandomState;
use lru::LruCache;
use lumen_core::{PeerId, SecretKey};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::{Cipher, CipherContext};

const KEY_CONTEXT: &str = "lumen datagram key v2";
/// Several neighborhoods. A miss costs one X25519 operation.
const MAX_CACHED_KEYS: NonZero<usize> = NonZero::new(4096).unwrap();

/// X25519 between two Ed25519 peer keys, and ChaCha20-Poly1305.
pub struct PeerCipher {
    local_id: PeerId,
    secret_scalar: [u8; 32],
    /// By remote ID and network secret.
    keys: LruCache<(PeerId, [u8; 32]), [u8; 32], RandomState>,
}

impl PeerCipher {
    /// Creates the cipher of the peer that has `peer_key`.
    pub fn new(peer_key: &SecretKey) -> Self {
        let mut keys = LruCache::unbounded_with_hasher(RandomState::default());
        keys.resize(MAX_CACHED_KEYS);
        Self {
            local_id: peer_key.peer_id(),
            secret_scalar: SigningKey::from_bytes(&peer_key.to_bytes()).to_scalar_bytes(),
            keys,
        }
    }

    /// `None` unless the remote ID is a public key of large order.
    fn get_key(&mut self, context: &CipherContext) -> Option<LessSafeKey> {
        let (remote_id, secret) = (context.remote_id, context.secret.0);
        let derive_key = || {
            let public_key = VerifyingKey::from_bytes(&remote_id.0).ok();
            let public_key = public_key.filter(|key| !key.is_weak()).ok_or(())?;
            // This equals the Montgomery ladder, which has no vectorized implementation.
            let shared_point =
                (public_key.to_edwards().mul_clamped(self.secret_scalar)).to_montgomery();
            let (low_id, high_id) = (self.local_id.min(remote_id), self.local_id.max(remote_id));
            let material = [shared_point.0, low_id.0, high_id.0, secret];
            Ok::<_, ()>(blake3::derive_key(KEY_CONTEXT, material.as_flattened()))
        };
        let key = (self.keys.try_get_or_insert((remote_id, secret), derive_key)).ok()?;
        Some(LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, key).ok()?,
        ))
    }
}

impl Cipher for PeerCipher {
    fn seal(&mut self, context: &CipherContext, bytes: &mut Vec<u8>) -> Option<()> {
        let nonce = Nonce::assume_unique_for_key(context.nonce);
        let key = self.get_key(context)?;
        (key.seal_in_place_append_tag(nonce, Aad::from(context.header), bytes)).ok()
    }

    fn open(&mut self, context: &CipherContext, bytes: &mut Vec<u8>) -> Option<()> {
        let nonce = Nonce::assume_unique_for_key(context.nonce);
        let key = self.get_key(context)?;
        let length = (key.open_in_place(nonce, Aad::from(context.header), bytes))
            .ok()?
            .len();
        bytes.truncate(length);
        Some(())
    }
}
