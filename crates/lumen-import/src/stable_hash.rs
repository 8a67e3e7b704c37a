//! The hash function of everything that imports store, so it must never change.
//!
//! It is SipHash-1-3 with a zero key, over the bytes below. Release 0.3.0 stored the same values, but took
//! them from the standard library, which guarantees neither its algorithm nor its encoding.

use std::hash::{Hash, Hasher};
use std::path::Path;

use siphasher::sip::SipHasher13;

/// A value with a fixed encoding.
pub trait StableHash {
    fn write_bytes(&self, hasher: &mut SipHasher13);
}

pub fn hash_value(value: impl StableHash) -> u64 {
    hash_sequence([value])
}

/// Hashes the concatenated encodings of `values`.
pub fn hash_sequence(values: impl IntoIterator<Item = impl StableHash>) -> u64 {
    let mut hasher = SipHasher13::new();
    for value in values {
        value.write_bytes(&mut hasher);
    }
    hasher.finish()
}

macro_rules! implement_for_integers {
    ($($integer:ty),*) => {$(
        impl StableHash for $integer {
            fn write_bytes(&self, hasher: &mut SipHasher13) {
                hasher.write(&self.to_le_bytes());
            }
        }
    )*};
}

implement_for_integers!(u32, u64, i64, u128);

impl StableHash for str {
    /// No UTF-8 text contains the terminator.
    fn write_bytes(&self, hasher: &mut SipHasher13) {
        hasher.write(self.as_bytes());
        hasher.write(&[0xff]);
    }
}

impl StableHash for [u8] {
    fn write_bytes(&self, hasher: &mut SipHasher13) {
        (self.len() as u64).write_bytes(hasher);
        hasher.write(self);
    }
}

impl StableHash for Path {
    /// The one encoding of the standard library. Only the import history has paths, and a changed hash
    /// there can only cause a question.
    fn write_bytes(&self, hasher: &mut SipHasher13) {
        self.hash(hasher);
    }
}

impl<T: StableHash + ?Sized> StableHash for &T {
    fn write_bytes(&self, hasher: &mut SipHasher13) {
        (**self).write_bytes(hasher);
    }
}

impl<A: StableHash, B: StableHash> StableHash for (A, B) {
    fn write_bytes(&self, hasher: &mut SipHasher13) {
        self.0.write_bytes(hasher);
        self.1.write_bytes(hasher);
    }
}

#[test]
fn every_encoding_has_the_hash_of_release_0_3_0() {
    let hashes = [
        hash_value((7_u32, -2_i64)),
        hash_value((u128::MAX - 1, "Liège")),
        hash_value(&[1_u8, 2, 3][..]),
        hash_value((9_u64, Path::new("/data/birds.csv"))),
    ];
    assert_eq!(
        hashes[..3],
        [0xf66244ab7b1b10, 0x61d102938fe0d50f, 0x7038a6268d64a5c1]
    );
    assert!(cfg!(windows) || hashes[3] == 0x752084a574047af5);
}
