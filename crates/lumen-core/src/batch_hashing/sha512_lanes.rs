//! SHA-512, after section 6.4 of FIPS 180-4.

use std::arch::x86_64::*;

use sha2::{Digest, Sha512};

const BLOCK_BYTES: usize = 128;
/// The byte 0x80 and the length in bits.
const MIN_PADDING_BYTES: usize = 17;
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

/// Defines `$name`, which hashes messages in vectors of `$lanes` words. The compiler joins the shifts
/// to rotations, and the bitwise operations to ternary ones, where `$feature` has those.
macro_rules! define_hash_function {
    ($name:ident, $feature:literal, $lanes:literal, $add:ident, $xor:ident, $and:ident, $left:ident, $right:ident) => {
        #[target_feature(enable = $feature)]
        pub(super) fn $name(messages: &[&[u8]]) -> Vec<[u8; 64]> {
            macro_rules! rotate {
                ($word:expr, $count:literal) => {
                    $xor($right::<$count>($word), $left::<{ 64 - $count }>($word))
                };
            }
            let compress = |state: &mut [[u64; $lanes]; 8], schedule: &mut [[u64; $lanes]; 80]| {
                let load = bytemuck::must_cast::<[u64; $lanes], _>;
                let mut variables = state.map(load);
                for (index, constant) in ROUND_CONSTANTS.iter().enumerate() {
                    if index >= 16 {
                        let (x, y) = (load(schedule[index - 15]), load(schedule[index - 2]));
                        let x = $xor($xor(rotate!(x, 1), rotate!(x, 8)), $right::<7>(x));
                        let y = $xor($xor(rotate!(y, 19), rotate!(y, 61)), $right::<6>(y));
                        let sum = $add(load(schedule[index - 16]), load(schedule[index - 7]));
                        schedule[index] = bytemuck::must_cast($add($add(sum, x), y));
                    }
                    let [a, b, c, d, e, f, g, h] = variables;
                    let sum = $add($add(load(schedule[index]), load([*constant; $lanes])), h);
                    let sigma = $xor($xor(rotate!(e, 14), rotate!(e, 18)), rotate!(e, 41));
                    let sum = $add($add(sum, $xor(g, $and(e, $xor(f, g)))), sigma);
                    let sigma = $xor($xor(rotate!(a, 28), rotate!(a, 34)), rotate!(a, 39));
                    let majority = $xor(b, $and($xor(a, b), $xor(b, c)));
                    variables = [
                        $add(sum, $add(sigma, majority)),
                        a,
                        b,
                        c,
                        $add(d, sum),
                        e,
                        f,
                        g,
                    ];
                }
                for (words, addend) in state.iter_mut().zip(variables) {
                    *words = bytemuck::must_cast($add(load(*words), addend));
                }
            };
            hash_in_groups(messages, compress)
        }
    };
}

#[rustfmt::skip]
define_hash_function!(hash_with_avx2, "avx2", 4, _mm256_add_epi64, _mm256_xor_si256, _mm256_and_si256, _mm256_slli_epi64, _mm256_srli_epi64);
#[rustfmt::skip]
define_hash_function!(hash_with_avx512, "avx512vl", 8, _mm512_add_epi64, _mm512_xor_si512, _mm512_and_si512, _mm512_slli_epi64, _mm512_srli_epi64);

/// The messages of a group have equally many blocks. The `sha2` crate hashes the rest.
#[inline(always)]
fn hash_in_groups<const LANES: usize>(
    messages: &[&[u8]],
    compress: impl Fn(&mut [[u64; LANES]; 8], &mut [[u64; LANES]; 80]),
) -> Vec<[u8; 64]> {
    let count_blocks = |it: &&[u8]| (it.len() + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES);
    let mut order = Vec::from_iter(messages.iter().map(count_blocks).zip(0..));
    order.sort_unstable();
    let mut hashes = vec![[0; 64]; messages.len()];
    for run in order.chunk_by(|left, right| left.0 == right.0) {
        let (groups, rest) = run.as_chunks::<LANES>();
        for group in groups {
            let state = hash_group(
                group.map(|(_, index): (_, usize)| messages[index]),
                run[0].0,
                &compress,
            );
            for (lane, (_, index)) in group.iter().enumerate() {
                for (bytes, words) in hashes[*index].as_chunks_mut().0.iter_mut().zip(&state) {
                    *bytes = words[lane].to_be_bytes();
                }
            }
        }
        for (_, index) in rest {
            hashes[*index] = Sha512::digest(messages[*index]).into();
        }
    }
    hashes
}

/// `compress` updates the state with the block in the first 16 words of the schedule.
#[inline(always)]
fn hash_group<const LANES: usize>(
    messages: [&[u8]; LANES],
    block_count: usize,
    compress: impl Fn(&mut [[u64; LANES]; 8], &mut [[u64; LANES]; 80]),
) -> [[u64; LANES]; 8] {
    let mut state = INITIAL_VALUE.map(|word| [word; LANES]);
    let mut schedule = [[0; LANES]; ROUND_CONSTANTS.len()];
    for block_index in 0..block_count {
        for (lane, message) in messages.iter().enumerate() {
            let (rest, mut padded) = (message.get(block_index * BLOCK_BYTES..), [0; BLOCK_BYTES]);
            let block = rest.and_then(<[u8]>::first_chunk).unwrap_or_else(|| {
                if let Some(rest) = rest {
                    padded[..rest.len()].copy_from_slice(rest);
                    padded[rest.len()] = 0x80;
                }
                &padded
            });
            for (words, bytes) in schedule.iter_mut().zip(block.as_chunks().0) {
                words[lane] = u64::from_be_bytes(*bytes);
            }
            if block_index + 1 == block_count {
                schedule[15][lane] = 8 * message.len() as u64;
            }
        }
        compress(&mut state, &mut schedule);
    }
    state
}
