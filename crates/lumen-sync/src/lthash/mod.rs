//! LtHash: a homomorphic set hash of 1,024 lanes of 16 bits that resists crafted collisions.

#[cfg(target_arch = "x86_64")]
mod vaes;

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use lumen_core::IdPrefix;

const LANE_COUNT: usize = 1024;
pub(crate) const LTHASH_BYTES: usize = 2 * LANE_COUNT;

/// The 16-byte little-endian integers 0 to 127.
const COUNTER_BLOCKS: [u8; LTHASH_BYTES] = {
    let mut bytes = [0; LTHASH_BYTES];
    let mut counter = 0;
    while 16 * counter < LTHASH_BYTES {
        bytes[16 * counter] = counter as u8;
        counter += 1;
    }
    bytes
};

/// The lane-wise sum, modulo 2^16, of the expansions of a set's IDs.
#[derive(Clone)]
pub(crate) struct LtHash([u16; LANE_COUNT]);

impl LtHash {
    pub const EMPTY: Self = Self([0; LANE_COUNT]);

    /// The hash of the set that contains only `id`: the AES-128 counter-mode keystream under the key
    /// `id`. An ID is itself a hash, so nobody can choose related keys.
    pub fn from_id(id: &IdPrefix) -> Self {
        let mut bytes = COUNTER_BLOCKS;
        Aes128Enc::new(&id.0.into()).encrypt_blocks(Array::slice_as_chunks_mut(&mut bytes).0);
        Self::from_bytes(&bytes)
    }

    /// Adds [`from_id`](Self::from_id).
    pub fn add_id(&mut self, id: &IdPrefix) {
        #[cfg(target_arch = "x86_64")]
        if vaes::is_supported() {
            // SAFETY: the CPU has the features that the function enables.
            return unsafe { vaes::add_id(&mut self.0, id) };
        }
        self.add(&Self::from_id(id));
    }

    pub fn from_bytes(bytes: &[u8; LTHASH_BYTES]) -> Self {
        let lanes = bytes.as_chunks().0;
        Self(std::array::from_fn(|index| {
            u16::from_le_bytes(lanes[index])
        }))
    }

    pub fn to_bytes(&self) -> [u8; LTHASH_BYTES] {
        let mut bytes = [0; LTHASH_BYTES];
        bytes.copy_from_slice(self.0.map(u16::to_le_bytes).as_flattened());
        bytes
    }

    pub fn add(&mut self, other: &Self) {
        for index in 0..LANE_COUNT {
            self.0[index] = self.0[index].wrapping_add(other.0[index]);
        }
    }

    pub fn subtract(&mut self, other: &Self) {
        for index in 0..LANE_COUNT {
            self.0[index] = self.0[index].wrapping_sub(other.0[index]);
        }
    }

    /// Compresses the hash to the 16 bytes that are sent.
    pub fn compute_digest(&self, salt: u64) -> [u8; 16] {
        let mut digest = [0; 16];
        blake3::Hasher::new_derive_key("lumen root digest v1")
            .update(&salt.to_le_bytes())
            .update(&self.to_bytes())
            .finalize_xof()
            .fill(&mut digest);
        digest
    }
}

#[test]
fn adding_ids_matches_the_aes_crate() {
    let [mut actual, mut expected] = [LtHash::EMPTY; 2];
    for salt in 0..1000 {
        let id = IdPrefix(expected.compute_digest(salt));
        actual.add_id(&id);
        expected.add(&LtHash::from_id(&id));
        assert!(actual.0 == expected.0, "id = {id}");
    }
}
