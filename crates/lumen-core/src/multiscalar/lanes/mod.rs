//! Point decompression and multiscalar multiplication with one point per SIMD lane.
//!
//! curve25519-dalek decompresses one point at a time, and includes its AVX-512 IFMA code only with a
//! compiler flag. `journal/batch-verification.md` has the measurements. All inputs are public, so
//! nothing here needs constant time. Generic code is `#[inline(always)]`, so that it is compiled into
//! the one function per instruction set that enables it.

pub(super) mod avx2;
mod field;
pub(super) mod ifma;
mod point;
#[cfg(test)]
mod tests;

use self::field::Field;
use self::point::{AffinePoint, Points, decompress_points};
use super::Term;

/// A digit is one byte of a scalar.
const DIGIT_BITS: usize = 8;
const DIGIT_COUNT: usize = 32;
const BUCKET_COUNT: usize = 1 << DIGIT_BITS;

/// Consecutive digits of a scalar, one per lane, and the term's point.
type WordTerm<'a, const LANES: usize> = ([u8; LANES], &'a AffinePoint);

/// Whether 2^`exponent` times the sum of `terms` is the identity; `None` if a point is invalid.
#[inline(always)]
fn is_identity_multiple<const LANES: usize, F: Field<LANES>>(
    terms: &[Term],
    exponent: usize,
) -> Option<bool> {
    let mut points = Vec::with_capacity(terms.len().next_multiple_of(LANES));
    for chunk in terms.chunks(LANES) {
        let encodings = std::array::from_fn(|lane| chunk[lane.min(chunk.len() - 1)].1.0);
        points.extend(decompress_points::<LANES, F>(&encodings)?);
    }
    let mut lane_sums = Points::<LANES, F>::create_identity();
    let mut suffix_sums = vec![Points::create_identity(); BUCKET_COUNT];
    for word_index in (0..DIGIT_COUNT / LANES).rev() {
        let words = terms
            .iter()
            .map(|(scalar, _)| scalar.as_bytes().as_chunks().0[word_index]);
        let word_terms: Vec<WordTerm<LANES>> = words
            .zip(&points)
            .filter(|(digits, _)| *digits != [0; LANES])
            .collect();
        lane_sums = lane_sums
            .double_repeatedly(LANES * DIGIT_BITS)
            .add(&sum_word_terms(&word_terms, &mut suffix_sums));
    }
    let mut sum = Points::create_identity();
    for lane in (0..LANES).rev() {
        sum = sum
            .double_repeatedly(DIGIT_BITS)
            .add(&lane_sums.broadcast_lane(lane));
    }
    Some(sum.double_repeatedly(exponent).find_identity_lanes() == F::ALL_LANES)
}

/// Computes the sum of `digit * point` in each lane by the bucket method. `suffix_sums` is scratch space.
///
/// Each lane adds all points to one accumulator, by descending digit, so the lanes take equally many
/// steps. `suffix_sums[n]` receives the sum of the points with a digit of at least `n`, and the sum
/// of those over `n >= 1` is the result.
#[inline(always)]
fn sum_word_terms<const LANES: usize, F: Field<LANES>>(
    terms: &[WordTerm<LANES>],
    suffix_sums: &mut [Points<LANES, F>],
) -> Points<LANES, F> {
    let mut accumulator = Points::create_identity();
    let mut previous_digits = [BUCKET_COUNT - 1; LANES];
    let mut steps = sort_by_descending_digit(terms).into_iter();
    loop {
        let indexes = steps.next();
        for (lane, previous_digit) in previous_digits.iter_mut().enumerate() {
            let digit = indexes.map_or(0, |indexes| {
                usize::from(terms[indexes[lane] as usize].0[lane])
            });
            for sum in &mut suffix_sums[digit + 1..*previous_digit + 1] {
                sum.replace_lanes(1 << lane, &accumulator);
            }
            *previous_digit = digit;
        }
        let Some(indexes) = indexes else { break };
        accumulator = accumulator.add_affine(indexes.map(|index| terms[index as usize].1));
    }
    let mut total = Points::create_identity();
    for sum in &suffix_sums[1..] {
        total = total.add(sum);
    }
    total
}

/// A counting sort for each lane. Returns indexes into `terms`.
fn sort_by_descending_digit<const LANES: usize>(terms: &[WordTerm<LANES>]) -> Vec<[u32; LANES]> {
    let mut bucket_ends = [[0_u32; LANES]; BUCKET_COUNT];
    for (digits, _) in terms {
        for (lane, digit) in digits.iter().enumerate() {
            bucket_ends[usize::from(*digit)][lane] += 1;
        }
    }
    for digit in (1..BUCKET_COUNT).rev() {
        bucket_ends[digit - 1] =
            std::array::from_fn(|lane| bucket_ends[digit - 1][lane] + bucket_ends[digit][lane]);
    }
    let mut sorted = vec![[0; LANES]; terms.len()];
    for (index, (digits, _)) in (0..).zip(terms) {
        for (lane, digit) in digits.iter().enumerate() {
            let end = &mut bucket_ends[usize::from(*digit)][lane];
            *end -= 1;
            sorted[*end as usize][lane] = index;
        }
    }
    sorted
}
