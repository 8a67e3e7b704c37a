//! BLAKE3 of messages that fit one chunk, by the `blake3` crate's own kernels for many inputs.
//!
//! Those are outside of its stable interface, so `Cargo.toml` pins the version.

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, IncrementCounter};

const INITIAL_VALUE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;

/// Gives the BLAKE3 hash of each of `messages`.
pub(crate) fn compute_blake3_hashes(messages: &[&[u8]]) -> Vec<[u8; 32]> {
    let count_inner_blocks = |index: &usize| messages[*index].len().saturating_sub(1) / BLOCK_LEN;
    let mut order = Vec::from_iter(0..messages.len());
    order.sort_unstable_by_key(count_inner_blocks);
    let mut hashes = vec![[0; 32]; messages.len()];
    for indexes in order.chunk_by(|a, b| count_inner_blocks(a) == count_inner_blocks(b)) {
        let group = indexes.iter().map(|index| messages[*index]);
        macro_rules! hash_group {
            ($($block_count:literal)*) => {
                match count_inner_blocks(&indexes[0]) {
                    $($block_count => hash_group::<{ $block_count * BLOCK_LEN }>(group),)*
                    _ => group.map(|message| blake3::hash(message).into()).collect(),
                }
            };
        }
        let group_hashes = hash_group!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (index, hash) in indexes.iter().zip(group_hashes) {
            hashes[*index] = hash;
        }
    }
    hashes
}

/// Each message has `INNER_BYTES` before its last block. Only that block is compressed alone.
fn hash_group<'a, const INNER_BYTES: usize>(
    messages: impl Iterator<Item = &'a [u8]>,
) -> Vec<[u8; 32]> {
    let (starts, ends): (Vec<_>, Vec<_>) = messages
        .filter_map(<[u8]>::split_first_chunk::<INNER_BYTES>)
        .unzip();
    let (platform, mut hashes) = (Platform::detect(), vec![[0; 32]; starts.len()]);
    let (increment, output) = (IncrementCounter::No, hashes.as_flattened_mut());
    platform.hash_many(
        &starts,
        &INITIAL_VALUE,
        0,
        increment,
        0,
        CHUNK_START,
        0,
        output,
    );
    for (hash, end) in hashes.iter_mut().zip(ends) {
        let (mut words, mut block) = (words_from_le_bytes_32(hash), [0; BLOCK_LEN]);
        block[..end.len()].copy_from_slice(end);
        platform.compress_in_place(&mut words, &block, end.len() as u8, 0, CHUNK_END_AND_ROOT);
        *hash = le_bytes_from_words_32(&words);
    }
    hashes
}
