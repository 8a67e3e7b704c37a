//! Distributes messages over the lanes of vectors.

use std::arch::x86_64::*;

pub(super) const VECTOR_BYTES: usize = size_of::<__m512i>();

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw")
}

/// Passes full groups of `messages` to `hash_group`, and the rest to `hash_message`.
pub(super) fn hash_in_groups<'a, const LANES: usize, Hash: Copy>(
    messages: &[&'a [u8]],
    hash_group: impl Fn([&'a [u8]; LANES]) -> [Hash; LANES],
    hash_message: impl Fn(&[u8]) -> Hash,
) -> Vec<Hash> {
    let lengths = messages.iter().map(|message| message.len());
    let mut order = Vec::from_iter(lengths.zip(0..));
    // A group takes as long as its longest message.
    order.sort_unstable();
    let mut hashes = vec![None; messages.len()];
    for group in order.as_chunks().0 {
        let group_hashes = hash_group(group.map(|(_, index): (_, usize)| messages[index]));
        for ((_, index), hash) in group.iter().zip(group_hashes) {
            hashes[*index] = Some(hash);
        }
    }
    (hashes.into_iter().zip(messages))
        .map(|(hash, message)| hash.unwrap_or_else(|| hash_message(message)))
        .collect()
}

/// The bytes of `message` from `offset`, with zeros beyond its end.
#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn load_bytes(message: &[u8], offset: usize) -> __m512i {
    let remainder = &message[offset.min(message.len())..];
    let mask = !u64::MAX.unbounded_shl(remainder.len().min(VECTOR_BYTES) as u32);
    // SAFETY: the instruction reads only the bytes in `mask`, which are in `remainder`.
    unsafe { _mm512_maskz_loadu_epi8(mask, remainder.as_ptr().cast()) }
}

/// Transposes a matrix whose `rows` have `LANES` words each, by repeated interleaving.
#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn transpose_words<const LANES: usize>(mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    // The indexes of the 32-bit parts that interleave the first halves of two rows.
    let low_indexes: [i32; 16] = const {
        let (mut indexes, mut index, part_count) = ([0; 16], 0, 16 / LANES);
        while index < 16 {
            let word = index / part_count;
            indexes[index] = (word % 2 * 16 + word / 2 * part_count + index % part_count) as i32;
            index += 1;
        }
        indexes
    };
    let low_indexes = bytemuck::cast(low_indexes);
    let high_indexes = _mm512_add_epi32(low_indexes, _mm512_set1_epi32(8));
    for _ in 0..LANES.ilog2() {
        let previous = rows;
        for index in 0..LANES / 2 {
            let (left, right) = (previous[index], previous[index + LANES / 2]);
            rows[2 * index] = _mm512_permutex2var_epi32(left, low_indexes, right);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(left, high_indexes, right);
        }
    }
    rows
}
