//! Fixed-size identifiers and their hexadecimal text form.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Address;
use crate::retraction::compute_retraction_id;

/// The text is not the hexadecimal form of an identifier.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits")]
pub struct ParseIdentifierError {
    digit_count: usize,
}

/// Defines a byte array that is hexadecimal in text formats and raw in binary formats.
macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String))]
        pub struct $name(pub [u8; $length]);

        /// The order of the bytes. Comparing the first 8 as an integer avoids a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let read_prefix = |it: &Self| it.0.first_chunk().copied().map(u64::from_be_bytes);
                (read_prefix(self).cmp(&read_prefix(other))).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl FromStr for $name {
            type Err = ParseIdentifierError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| ParseIdentifierError { digit_count: 2 * $length })?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_identifier!(
    /// The BLAKE3 hash of a whole record. That of a retraction starts with its target's address.
    RecordId,
    32
);
define_identifier!(
    /// The first 16 bytes of a [`RecordId`], which identify a record in the index.
    IdPrefix,
    16
);
define_identifier!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_identifier!(
    /// The Ed25519 public key of a peer, which also authenticates its connections.
    PeerId,
    32
);

fn read_address<const LENGTH: usize>(bytes: &[u8; LENGTH]) -> Address {
    Address::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]])
}

impl RecordId {
    /// Hashes the bytes of a whole record.
    pub fn from_record_bytes(record_bytes: &[u8]) -> Self {
        compute_retraction_id(record_bytes)
            .unwrap_or_else(|| Self(blake3::hash(record_bytes).into()))
    }

    /// The record's address on the ring.
    pub fn address(&self) -> Address {
        read_address(&self.0)
    }

    /// The first 16 bytes.
    pub fn prefix(&self) -> IdPrefix {
        IdPrefix(std::array::from_fn(|index| self.0[index]))
    }
}

impl IdPrefix {
    /// The inverse of [`to_u128`](Self::to_u128).
    pub fn from_u128(number: u128) -> Self {
        Self(number.to_be_bytes())
    }

    /// An integer with the same order, which compares faster.
    #[inline]
    pub fn to_u128(self) -> u128 {
        u128::from_be_bytes(self.0)
    }

    /// The record's address on the ring.
    pub fn address(&self) -> Address {
        read_address(&self.0)
    }
}

impl PeerId {
    /// The address from which the peer's slice runs clockwise.
    pub fn position(&self) -> Address {
        read_address(&self.get_hash_prefix())
    }

    /// The first 8 bytes of the BLAKE3 hash. Each packet and each pass over a view needs them, so they are cached.
    pub fn get_hash_prefix(&self) -> [u8; 8] {
        const CACHE_LENGTH: usize = 1024;
        type CacheEntry = Option<(PeerId, [u8; 8])>;
        thread_local!(static CACHE: RefCell<Vec<CacheEntry>> = RefCell::new(vec![None; CACHE_LENGTH]));
        let index = read_address(&self.0) as usize % CACHE_LENGTH;
        CACHE.with_borrow_mut(|cache| match cache[index] {
            Some((peer_id, prefix)) if peer_id == *self => prefix,
            _ => {
                cache[index]
                    .insert((*self, blake3::hash(&self.0).as_bytes().as_chunks().0[0]))
                    .1
            }
        })
    }

    /// The key that verifies the peer's signatures.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0)
    }
}

#[test]
fn peer_ids_that_share_a_cache_entry_keep_their_own_hashes() {
    for last_byte in [1, 1, 2, 1] {
        let peer_id = PeerId(std::array::from_fn(|index| last_byte * (index / 31) as u8));
        assert_eq!(
            peer_id.get_hash_prefix(),
            blake3::hash(&peer_id.0).as_bytes()[..8]
        );
    }
}
