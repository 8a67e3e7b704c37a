//! Adds the expansion of an ID to a hash without storing it, with 256-bit AES instructions.

use std::arch::x86_64::*;

use lumen_core::IdPrefix;

use super::LANE_COUNT;

const LANES_PER_VECTOR: usize = 16;
/// This many independent vectors hide the latency of an AES round.
const GROUP_VECTOR_COUNT: usize = 8;

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("aes")
        && is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("vaes")
}

#[target_feature(enable = "aes,avx2,vaes")]
pub(super) fn add_id(lanes: &mut [u16; LANE_COUNT], id: &IdPrefix) {
    let [first_key, middle_keys @ .., last_key] = &expand_key(id);
    let mut counters = _mm256_set_epi64x(0, 1, 0, 0);
    let vectors = lanes.as_chunks_mut::<LANES_PER_VECTOR>().0;
    for group in vectors.as_chunks_mut::<GROUP_VECTOR_COUNT>().0 {
        let mut states = [*first_key; GROUP_VECTOR_COUNT];
        for state in &mut states {
            *state = _mm256_xor_si256(*state, counters);
            counters = _mm256_add_epi64(counters, _mm256_set_epi64x(0, 2, 0, 2));
        }
        for key in middle_keys {
            for state in &mut states {
                *state = _mm256_aesenc_epi128(*state, *key);
            }
        }
        for (vector, state) in group.iter_mut().zip(&states) {
            let keystream = _mm256_aesenclast_epi128(*state, *last_key);
            let pointer = vector.as_mut_ptr().cast::<__m256i>();
            // SAFETY: `vector` has 32 bytes, and both accesses are unaligned.
            unsafe {
                _mm256_storeu_si256(
                    pointer,
                    _mm256_add_epi16(_mm256_loadu_si256(pointer), keystream),
                )
            };
        }
    }
}

/// The AES-128 round keys of `id`, each in both halves of a vector.
#[target_feature(enable = "aes,avx2,vaes")]
fn expand_key(id: &IdPrefix) -> [__m256i; 11] {
    const ROUND_CONSTANTS: [i32; 10] = [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36];
    let bits = u128::from_le_bytes(id.0);
    let mut key = _mm256_broadcastsi128_si256(_mm_set_epi64x((bits >> 64) as i64, bits as i64));
    let mut keys = [key; 11];
    for (next_key, constant) in keys[1..].iter_mut().zip(&ROUND_CONSTANTS) {
        // With the rotated last word in every column, ShiftRows changes nothing.
        let rotated = _mm256_shuffle_epi8(key, _mm256_set1_epi32(0x0c0f_0e0d));
        let substituted = _mm256_aesenclast_epi128(rotated, _mm256_set1_epi32(*constant));
        key = _mm256_xor_si256(key, _mm256_bslli_epi128::<4>(key));
        key = _mm256_xor_si256(key, _mm256_bslli_epi128::<8>(key));
        key = _mm256_xor_si256(key, substituted);
        *next_key = key;
    }
    keys
}
