//! Point decompression and multiscalar multiplication in the eight lanes of AVX-512 IFMA.
//!
//! curve25519-dalek decompresses one point at a time, and includes its own IFMA code only with a
//! compiler flag. `journal/batch-verification.md` has the measurements. All inputs are public, so
//! nothing here needs constant time.

mod field;
mod point;
#[cfg(test)]
mod tests;

use self::field::{LANE_COUNT, LaneMask};
use self::point::{PackedPoint, Points, decompress_points};
use super::Term;

/// With fewer terms, the fixed cost of the buckets exceeds the gain.
pub(super) const MIN_TERM_COUNT: usize = 48;
/// A digit is one byte of a scalar.
const BUCKET_COUNT: usize = 256;
const COFACTOR_BITS: u32 = 3;

/// Eight consecutive digits of a scalar, one per lane, and the term's point.
type WordTerm<'a> = ([u8; LANE_COUNT], &'a PackedPoint);

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512ifma")
}

#[target_feature(enable = "avx512ifma")]
pub(super) fn is_small_order_sum(terms: &[Term]) -> bool {
    compute_sum(terms).is_some_and(|sum| {
        sum.double_repeatedly(COFACTOR_BITS).find_identity_lanes() == LaneMask::MAX
    })
}

/// The sum of `terms` in every lane; `None` if a point is invalid.
#[target_feature(enable = "avx512ifma")]
fn compute_sum(terms: &[Term]) -> Option<Points> {
    let mut points = Vec::with_capacity(terms.len().next_multiple_of(LANE_COUNT));
    for chunk in terms.chunks(LANE_COUNT) {
        let encodings = std::array::from_fn(|lane| chunk[lane.min(chunk.len() - 1)].1.0);
        points.extend(decompress_points(&encodings)?);
    }
    let mut lane_sums = Points::create_identity();
    let mut suffix_sums = vec![Points::create_identity(); BUCKET_COUNT];
    for word_index in (0..4).rev() {
        let words = terms
            .iter()
            .map(|(scalar, _)| scalar.as_bytes().as_chunks().0[word_index]);
        let word_terms: Vec<WordTerm> = words
            .zip(&points)
            .filter(|(digits, _)| *digits != [0; LANE_COUNT])
            .collect();
        lane_sums = lane_sums
            .double_repeatedly(u64::BITS)
            .add(&sum_word_terms(&word_terms, &mut suffix_sums));
    }
    Some(
        (0..LANE_COUNT).rfold(Points::create_identity(), |sum, lane| {
            sum.double_repeatedly(u8::BITS)
                .add(&lane_sums.broadcast_lane(lane))
        }),
    )
}

/// Computes the sum of `digit * point` in each lane by the bucket method. `suffix_sums` is scratch space.
///
/// Each lane adds all points to one accumulator, by descending digit, so the lanes take equally many
/// steps. `suffix_sums[n]` receives the sum of the points with a digit of at least `n`, and the sum
/// of those over `n >= 1` is the result.
#[target_feature(enable = "avx512ifma")]
fn sum_word_terms(terms: &[WordTerm], suffix_sums: &mut [Points]) -> Points {
    let mut accumulator = Points::create_identity();
    let mut previous_digits = [BUCKET_COUNT - 1; LANE_COUNT];
    let mut close_buckets = |accumulator: &Points, lane: usize, digit: u8| {
        let previous_digit = std::mem::replace(&mut previous_digits[lane], digit.into());
        for sum in &mut suffix_sums[usize::from(digit) + 1..previous_digit + 1] {
            sum.replace_lanes(1 << lane, accumulator);
        }
    };
    for indexes in sort_by_descending_digit(terms) {
        let lane_terms = indexes.map(|index| &terms[index as usize]);
        for (lane, (digits, _)) in lane_terms.iter().enumerate() {
            close_buckets(&accumulator, lane, digits[lane]);
        }
        accumulator = accumulator.add_packed(lane_terms.map(|(_, point)| *point));
    }
    (0..LANE_COUNT).for_each(|lane| close_buckets(&accumulator, lane, 0));
    suffix_sums[1..]
        .iter()
        .fold(Points::create_identity(), |total, sum| total.add(sum))
}

/// A counting sort for each lane. Returns indexes into `terms`.
fn sort_by_descending_digit(terms: &[WordTerm]) -> Vec<[u32; LANE_COUNT]> {
    let mut bucket_ends = [[0_u32; LANE_COUNT]; BUCKET_COUNT];
    for (digits, _) in terms {
        for (lane, digit) in digits.iter().enumerate() {
            bucket_ends[usize::from(*digit)][lane] += 1;
        }
    }
    for digit in (1..BUCKET_COUNT).rev() {
        bucket_ends[digit - 1] =
            std::array::from_fn(|lane| bucket_ends[digit - 1][lane] + bucket_ends[digit][lane]);
    }
    let mut sorted = vec![[0; LANE_COUNT]; terms.len()];
    for (index, (digits, _)) in (0..).zip(terms) {
        for (lane, digit) in digits.iter().enumerate() {
            let end = &mut bucket_ends[usize::from(*digit)][lane];
            *end -= 1;
            sorted[*end as usize][lane] = index;
        }
    }
    sorted
}
