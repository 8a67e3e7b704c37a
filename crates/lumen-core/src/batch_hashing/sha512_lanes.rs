//! SHA-512, after section 6.4 of FIPS 180-4.

use std::arch::x86_64::{_mm512_add_epi64 as add, _mm512_ror_epi64 as rotate, *};

use super::lanes::{VECTOR_BYTES, load_bytes, transpose_words};

const LANES: usize = 8;
const BLOCK_BYTES: usize = 128;
/// The byte 0x80 and the length in bits.
const MIN_PADDING_BYTES: usize = 17;
/// The truth tables of `_mm512_ternarylogic_epi64`.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;
#[rustfmt::skip]
const INITIAL_VALUE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

#[target_feature(enable = "avx512bw")]
pub(super) fn hash_group(messages: [&[u8]; LANES]) -> [[u8; 64]; LANES] {
    let byte_order = bytemuck::cast(std::array::from_fn::<_, VECTOR_BYTES, _>(|it| it as u8 ^ 7));
    let last_indexes = messages.map(|it| (it.len() + MIN_PADDING_BYTES - 1) / BLOCK_BYTES);
    let bit_lengths = bytemuck::cast(messages.map(|message| 8 * message.len() as u64));
    let mut state: [__m512i; 8] = bytemuck::cast(INITIAL_VALUE.map(|word| [word; LANES]));
    let mut schedule = [_mm512_setzero_si512(); ROUND_CONSTANTS.len()];
    for block_index in 0..=last_indexes.into_iter().max().unwrap_or(0) {
        for (half_index, half) in schedule.as_chunks_mut().0[..2].iter_mut().enumerate() {
            let offset = block_index * BLOCK_BYTES + half_index * VECTOR_BYTES;
            for (row, message) in half.iter_mut().zip(messages) {
                let end_index = message.len().wrapping_sub(offset).min(VECTOR_BYTES);
                let end_mask = 1_u64.unbounded_shl(end_index as u32);
                let bytes = _mm512_mask_set1_epi8(load_bytes(message, offset), end_mask, i8::MIN);
                *row = _mm512_shuffle_epi8(bytes, byte_order);
            }
            *half = transpose_words::<LANES>(*half);
        }
        let indexes = [
            _mm512_set1_epi64(block_index as i64),
            bytemuck::cast(last_indexes),
        ];
        let last_mask = _mm512_cmpeq_epi64_mask(indexes[0], indexes[1]);
        schedule[15] = _mm512_mask_mov_epi64(schedule[15], last_mask, bit_lengths);
        let active_mask = _mm512_cmple_epi64_mask(indexes[0], indexes[1]);
        let variables = run_rounds(state, &mut schedule);
        for (word, addend) in state.iter_mut().zip(variables) {
            *word = _mm512_mask_add_epi64(*word, active_mask, *word, addend);
        }
    }
    transpose_words(state).map(|row| bytemuck::cast(_mm512_shuffle_epi8(row, byte_order)))
}

/// The block is the first 16 words of `schedule`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn run_rounds(
    mut variables: [__m512i; 8],
    schedule: &mut [__m512i; ROUND_CONSTANTS.len()],
) -> [__m512i; 8] {
    use std::arch::x86_64::{_mm512_srli_epi64 as shift, _mm512_ternarylogic_epi64 as combine};
    for index in 16..schedule.len() {
        let (early, late) = (schedule[index - 15], schedule[index - 2]);
        let early = combine::<XOR>(rotate::<1>(early), rotate::<8>(early), shift::<7>(early));
        let late = combine::<XOR>(rotate::<19>(late), rotate::<61>(late), shift::<6>(late));
        schedule[index] = add(
            add(add(schedule[index - 16], schedule[index - 7]), early),
            late,
        );
    }
    for (word, constant) in schedule.iter().zip(ROUND_CONSTANTS) {
        let [a, b, c, d, e, f, g, h] = variables;
        let sum = add(add(*word, _mm512_set1_epi64(constant as i64)), h);
        let sigma = combine::<XOR>(rotate::<14>(e), rotate::<18>(e), rotate::<41>(e));
        let first_sum = add(add(sum, combine::<CHOICE>(e, f, g)), sigma);
        let sigma = combine::<XOR>(rotate::<28>(a), rotate::<34>(a), rotate::<39>(a));
        let second_sum = add(sigma, combine::<MAJORITY>(a, b, c));
        variables = [
            add(first_sum, second_sum),
            a,
            b,
            c,
            add(d, first_sum),
            e,
            f,
            g,
        ];
    }
    variables
}
