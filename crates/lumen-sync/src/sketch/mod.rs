//! PinSketch: a set of non-zero 32-bit tags as the sums of their odd powers in GF(2^32).
//!
//! The XOR of two sketches is the sketch of the symmetric difference, and a prefix of a sketch is
//! a sketch of lower capacity.

mod decoder;
mod field;

use self::decoder::Decoding;
use self::field::{FieldComputation, FiniteField, reduce_product, run_computation};

/// The largest number of sums. Decoding time per tag grows linearly with it.
pub(crate) const MAX_CAPACITY: usize = STRIDE * STRIDE;
/// Power 2 * (STRIDE * row + column) + 1 is one unreduced product of two tabulated powers.
const STRIDE: usize = 8;
/// This many tags are processed together, which hides the latency of a multiplication.
const BLOCK_LENGTH: usize = 16;

/// Adds each of `tags` to the sketch, or removes it if present.
pub(crate) fn toggle_tags(sums: &mut [u32], tags: &[u32]) {
    match sums {
        [sum] => *sum = tags.iter().fold(*sum, |sum, tag| sum ^ tag),
        _ => run_computation(Toggling { sums, tags }),
    }
}

/// Replaces `sums` by the sketch of its symmetric difference with `other`.
pub(crate) fn merge_sketch(sums: &mut [u32], other: &[u32]) {
    sums.iter_mut()
        .zip(other)
        .for_each(|(sum, other)| *sum ^= other);
}

/// Returns the tags if there are fewer of them than `sums`. The spare sum makes a wrong result as
/// unlikely as a 32-bit collision.
pub(crate) fn decode_sketch(sums: &[u32]) -> Option<Vec<u32>> {
    run_computation(Decoding(sums))
}

struct Toggling<'a> {
    sums: &'a mut [u32],
    tags: &'a [u32],
}

impl FieldComputation for Toggling<'_> {
    type Output = ();

    #[inline(always)]
    fn run_with(self, field: impl FiniteField) {
        let row_count = self.sums.len().div_ceil(STRIDE);
        let mut products = [[0u64; STRIDE]; STRIDE];
        let mut odd_powers = [[0; STRIDE]; BLOCK_LENGTH];
        let [mut squares, mut row_steps] = [[0; BLOCK_LENGTH]; 2];
        for block in self.tags.chunks(BLOCK_LENGTH) {
            let odd_powers = &mut odd_powers[..block.len()];
            for (index, tag) in block.iter().enumerate() {
                odd_powers[index][0] = *tag;
                squares[index] = field.multiply(*tag, *tag);
            }
            for column in 1..STRIDE {
                for (powers, square) in odd_powers.iter_mut().zip(&squares) {
                    powers[column] = field.multiply(powers[column - 1], *square);
                }
            }
            for (powers, row_step) in odd_powers.iter().zip(&mut row_steps) {
                *row_step = field.multiply(powers[0], powers[STRIDE - 1]);
                for column in 0..STRIDE {
                    products[0][column] ^= u64::from(powers[column]);
                }
            }
            let mut row_powers = row_steps;
            for row in products.iter_mut().take(row_count).skip(1) {
                for (index, powers) in odd_powers.iter().enumerate() {
                    for column in 0..STRIDE {
                        row[column] ^= field.multiply_unreduced(row_powers[index], powers[column]);
                    }
                    row_powers[index] = field.multiply(row_powers[index], row_steps[index]);
                }
            }
        }
        for (sum, product) in self.sums.iter_mut().zip(products.as_flattened()) {
            *sum ^= reduce_product(*product);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::field::PortableField;
    use super::*;

    fn multiply_bitwise(left: u32, right: u32) -> u32 {
        (0..32).rev().fold(0, |product, bit| {
            (product << 1) ^ ((product >> 31) * 0x8d) ^ ((right >> bit & 1) * left)
        })
    }

    #[test]
    fn sums_are_odd_powers_with_either_multiplier() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for tag in [1, 2, u32::MAX]
            .into_iter()
            .chain((0..200).map(|_| rng.random()))
        {
            let square = multiply_bitwise(tag, tag);
            let powers =
                std::iter::successors(Some(tag), |power| Some(multiply_bitwise(*power, square)));
            let [mut detected, mut portable] = [[0; MAX_CAPACITY]; 2];
            toggle_tags(&mut detected, &[tag]);
            Toggling {
                sums: &mut portable,
                tags: &[tag],
            }
            .run_with(PortableField);
            assert!(powers.take(MAX_CAPACITY).eq(detected), "tag = {tag}");
            assert_eq!(portable, detected);
        }
    }

    #[test]
    fn sketch_decodes_exactly_when_it_has_more_sums_than_tags() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for capacity in 1..=MAX_CAPACITY {
            for tag_count in [0, capacity / 2, capacity - 1, capacity, capacity + 1, 500] {
                let mut tags: Vec<u32> = (0..tag_count).map(|_| rng.random()).collect();
                tags.sort_unstable();
                let mut sums = vec![0; capacity];
                toggle_tags(&mut sums, &tags);
                let mut decoded = decode_sketch(&sums);
                assert_eq!(Decoding(&sums).run_with(PortableField), decoded);
                decoded.iter_mut().for_each(|tags| tags.sort_unstable());
                assert_eq!(
                    decoded,
                    (tag_count < capacity).then_some(tags),
                    "capacity = {capacity}"
                );
            }
        }
    }

    #[test]
    fn arbitrary_sums_decode_only_to_a_set_that_has_them() {
        for pattern in 0..1u32 << 12 {
            let mut sums: Vec<_> = (0..6).map(|index| pattern >> (2 * index) & 3).collect();
            if let Some(tags) = decode_sketch(&sums) {
                toggle_tags(&mut sums, &tags);
                assert_eq!(sums, [0; 6], "pattern = {pattern}");
            }
        }
    }
}
