//! Point decompression and multiscalar multiplication with one point per SIMD lane.
//!
//! curve25519-dalek decompresses one point at a time, and includes its AVX-512 IFMA code only with a
//! compiler flag. `journal/batch-verification.md` has the measurements. All inputs are public, so
//! nothing here needs constant time. Generic code is `#[inline(always)]`, so that it is compiled into
//! the one function per instruction set that enables it.

mod field;
mod float_vector;
pub(super) mod fma;
#[cfg(target_arch = "x86_64")]
pub(super) mod ifma;
mod point;
mod root_cache;
#[cfg(test)]
mod tests;

use self::field::LaneField;
use self::point::{AffinePoint, Points, decompress_points};
use super::Term;

/// A digit stands for one byte of a scalar, and is in -127..=128.
const DIGIT_BITS: usize = 8;
const DIGIT_COUNT: usize = 32;
/// One for each magnitude of a digit.
const BUCKET_COUNT: usize = 129;

/// Consecutive digits of a scalar, one per lane, and the term's point.
type WordTerm<'a, const LANES: usize, Lane> = ([i16; LANES], &'a AffinePoint<Lane>);

/// Whether 2^`exponent` times the sum of `terms` is the identity; `None` if a point is invalid.
#[inline(always)]
fn is_identity_multiple<const LANES: usize, F: LaneField<LANES>>(
    terms: &[Term],
    exponent: usize,
) -> Option<bool> {
    let points = decompress_points::<LANES, F>(terms)?;
    let digits = Vec::from_iter(terms.iter().map(|(it, _)| to_digits(it.to_bytes())));
    let mut lane_sums = Points::<LANES, F>::create_identity();
    let mut suffix_sums = vec![Points::create_identity(); BUCKET_COUNT];
    for word_index in (0..DIGIT_COUNT / LANES).rev() {
        let words = digits.iter().map(|it| it.as_chunks().0[word_index]);
        let word_terms = Vec::from_iter(words.zip(&points).filter(|(it, _)| *it != [0; LANES]));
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

/// A scalar below 2^(8 n - 1) has at most n digits other than 0.
fn to_digits(scalar_bytes: [u8; DIGIT_COUNT]) -> [i16; DIGIT_COUNT] {
    let mut carry = 0;
    scalar_bytes.map(|byte| {
        let sum = i16::from(byte) + carry;
        carry = i16::from(sum >= BUCKET_COUNT as i16);
        sum - (carry << DIGIT_BITS)
    })
}

/// Computes the sum of `digit * point` in each lane by the bucket method. `suffix_sums` is scratch space.
///
/// Each lane adds all points to one accumulator, with their digits' signs and by descending magnitude, so
/// the lanes take equally many steps. `suffix_sums[n]` receives the sum for the magnitudes of at least
/// `n`, and the sum of those over `n >= 1` is the result.
#[inline(always)]
fn sum_word_terms<const LANES: usize, F: LaneField<LANES>>(
    terms: &[WordTerm<LANES, F::Lane>],
    suffix_sums: &mut [Points<LANES, F>],
) -> Points<LANES, F> {
    let mut accumulator = Points::create_identity();
    let mut previous_buckets = [BUCKET_COUNT - 1; LANES];
    let mut steps = sort_by_descending_magnitude(terms).into_iter();
    loop {
        let (indexes, mut negated_lanes) = (steps.next(), 0);
        for (lane, previous_bucket) in previous_buckets.iter_mut().enumerate() {
            let digit = indexes.map_or(0, |indexes| terms[indexes[lane] as usize].0[lane]);
            let bucket = usize::from(digit.unsigned_abs());
            for sum in &mut suffix_sums[bucket + 1..*previous_bucket + 1] {
                sum.replace_lanes(1 << lane, &accumulator);
            }
            *previous_bucket = bucket;
            negated_lanes |= u8::from(digit < 0) << lane;
        }
        let Some(indexes) = indexes else { break };
        let points = indexes.map(|index| terms[index as usize].1);
        accumulator = accumulator.add_affine(points, negated_lanes);
    }
    let mut total = Points::create_identity();
    for sum in &suffix_sums[1..] {
        total = total.add(sum);
    }
    total
}

/// A counting sort for each lane. Returns indexes into `terms`.
fn sort_by_descending_magnitude<const LANES: usize, Lane>(
    terms: &[WordTerm<LANES, Lane>],
) -> Vec<[u32; LANES]> {
    let mut bucket_ends = [[0_u32; LANES]; BUCKET_COUNT];
    for (digits, _) in terms {
        for (lane, digit) in digits.iter().enumerate() {
            bucket_ends[usize::from(digit.unsigned_abs())][lane] += 1;
        }
    }
    for bucket in (1..BUCKET_COUNT).rev() {
        bucket_ends[bucket - 1] =
            std::array::from_fn(|lane| bucket_ends[bucket - 1][lane] + bucket_ends[bucket][lane]);
    }
    let mut sorted = vec![[0; LANES]; terms.len()];
    for (index, (digits, _)) in (0..).zip(terms) {
        for (lane, digit) in digits.iter().enumerate() {
            let end = &mut bucket_ends[usize::from(digit.unsigned_abs())][lane];
            *end -= 1;
            sorted[*end as usize][lane] = index;
        }
    }
    sorted
}
