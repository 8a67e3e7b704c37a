//! BLAKE3 of messages that fit one chunk.

use std::arch::x86_64::{_mm512_add_epi32 as add, _mm512_xor_si512 as xor, *};

use blake3::BLOCK_LEN;

use super::lanes::{load_bytes, transpose_words};

const LANES: usize = 16;
const INITIAL_VALUE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: i32 = 1;
const CHUNK_END_AND_ROOT: i32 = 2 | 8;
const ROUND_COUNT: usize = 7;

/// No message may exceed [`blake3::CHUNK_LEN`].
#[target_feature(enable = "avx512bw")]
pub(super) fn hash_group(messages: [&[u8]; LANES]) -> [[u8; 32]; LANES] {
    let (zero, block_length) = (_mm512_setzero_si512(), _mm512_set1_epi32(BLOCK_LEN as i32));
    let initial_value: [__m512i; 8] = bytemuck::cast(INITIAL_VALUE.map(|word| [word; LANES]));
    let mut chaining_value = [zero; 16];
    chaining_value[..8].copy_from_slice(&initial_value);
    let mut remaining_lengths = bytemuck::cast(messages.map(|message| message.len() as u32));
    let (mut active_mask, mut offset) = (u16::MAX, 0);
    while active_mask != 0 {
        let mut blocks = [zero; LANES];
        for (block, message) in blocks.iter_mut().zip(messages) {
            *block = load_bytes(message, offset);
        }
        let last_mask = _mm512_cmple_epi32_mask(remaining_lengths, block_length);
        let flags = _mm512_set1_epi32(CHUNK_START * i32::from(offset == 0));
        let mut state = chaining_value;
        state[8..12].copy_from_slice(&initial_value[..4]);
        state[14] = _mm512_min_epi32(remaining_lengths, block_length);
        state[15] = xor(
            flags,
            _mm512_maskz_set1_epi32(last_mask, CHUNK_END_AND_ROOT),
        );
        run_rounds(&mut state, transpose_words(blocks));
        for (index, word) in chaining_value[..8].iter_mut().enumerate() {
            *word = _mm512_mask_xor_epi32(*word, active_mask, state[index], state[index + 8]);
        }
        remaining_lengths = _mm512_sub_epi32(remaining_lengths, block_length);
        (active_mask, offset) = (!last_mask, offset + BLOCK_LEN);
    }
    transpose_words(chaining_value).map(|row| bytemuck::cast::<_, [[u8; 32]; 2]>(row)[0])
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn run_rounds(state: &mut [__m512i; 16], mut words: [__m512i; 16]) {
    for _ in 0..ROUND_COUNT {
        mix_words::<0, 4, 8, 12>(state, words[0], words[1]);
        mix_words::<1, 5, 9, 13>(state, words[2], words[3]);
        mix_words::<2, 6, 10, 14>(state, words[4], words[5]);
        mix_words::<3, 7, 11, 15>(state, words[6], words[7]);
        mix_words::<0, 5, 10, 15>(state, words[8], words[9]);
        mix_words::<1, 6, 11, 12>(state, words[10], words[11]);
        mix_words::<2, 7, 8, 13>(state, words[12], words[13]);
        mix_words::<3, 4, 9, 14>(state, words[14], words[15]);
        let previous = words;
        for (word, index) in words.iter_mut().zip(MESSAGE_PERMUTATION) {
            *word = previous[index];
        }
    }
}

/// Constant indexes keep `state` in registers.
#[inline]
#[target_feature(enable = "avx512bw")]
fn mix_words<const A: usize, const B: usize, const C: usize, const D: usize>(
    state: &mut [__m512i; 16],
    first_word: __m512i,
    second_word: __m512i,
) {
    state[A] = add(add(state[A], first_word), state[B]);
    state[D] = _mm512_ror_epi32::<16>(xor(state[D], state[A]));
    state[C] = add(state[C], state[D]);
    state[B] = _mm512_ror_epi32::<12>(xor(state[B], state[C]));
    state[A] = add(add(state[A], second_word), state[B]);
    state[D] = _mm512_ror_epi32::<8>(xor(state[D], state[A]));
    state[C] = add(state[C], state[D]);
    state[B] = _mm512_ror_epi32::<7>(xor(state[B], state[C]));
}
