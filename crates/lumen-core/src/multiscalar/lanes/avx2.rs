//! The field in the four lanes of AVX2.

use std::arch::x86_64::*;

use super::field::{LaneMask, Limbs, implement_field};

const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 10;

/// Radix 2^25.5: even limbs have 26 bits and odd limbs 25. Every operation takes and returns limbs
/// that exceed their size by less than 2^14.
#[derive(Clone, Copy)]
struct Elements([__m256i; LIMB_COUNT]);

implement_field!("avx2");

/// Repeats `$body` for each index, so that it compiles without loops and branches.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {$({
        let $index: usize = $value;
        $body
    })*};
}

const fn get_limb_mask(index: usize) -> i64 {
    (1 << (26 - index % 2)) - 1
}

/// Returns the bits of `limb` that fit at `index`, and the addend of the next limb. From the last
/// limb to the first, 2^255 = 19 = 16 + 2 + 1.
#[inline]
#[target_feature(enable = "avx2")]
fn split_limb(limb: __m256i, index: usize) -> (__m256i, __m256i) {
    let mut carry = match index % 2 {
        0 => _mm256_srli_epi64::<26>(limb),
        _ => _mm256_srli_epi64::<25>(limb),
    };
    if index == LIMB_COUNT - 1 {
        let multiple =
            _mm256_add_epi64(_mm256_slli_epi64::<4>(carry), _mm256_slli_epi64::<1>(carry));
        carry = _mm256_add_epi64(carry, multiple);
    }
    (
        _mm256_and_si256(limb, _mm256_set1_epi64x(get_limb_mask(index))),
        carry,
    )
}

impl Elements {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn from_lanes(lanes: [&Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
        for index in 0..LIMB_COUNT / 2 {
            let wide_limb = bytemuck::cast(lanes.map(|lane| lane[index]));
            (limbs[2 * index], limbs[2 * index + 1]) = split_limb(wide_limb, 0);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast(self.0);
        std::array::from_fn(|lane| {
            std::array::from_fn(|index| limbs[2 * index][lane] + (limbs[2 * index + 1][lane] << 26))
        })
    }

    /// Restores the bound on `limbs`, which are below 2^29.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn carry_sums(limbs: [__m256i; LIMB_COUNT]) -> Self {
        let mut result = limbs;
        for index in 0..LIMB_COUNT {
            let previous = (index + LIMB_COUNT - 1) % LIMB_COUNT;
            result[index] = _mm256_add_epi64(
                split_limb(limbs[index], index).0,
                split_limb(limbs[previous], previous).1,
            );
        }
        Self(result)
    }

    /// Restores the bound on `limbs`, which are below 2^59, with two interleaved chains of carries.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn carry_products(mut limbs: [__m256i; LIMB_COUNT]) -> Self {
        unroll!(index in [0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0] {
            let (low_bits, carry) = split_limb(limbs[index], index);
            let next = (index + 1) % LIMB_COUNT;
            (limbs[index], limbs[next]) = (low_bits, _mm256_add_epi64(limbs[next], carry));
        });
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other_limb) in limbs.iter_mut().zip(&other.0) {
            *limb = _mm256_add_epi64(*limb, *other_limb);
        }
        Self::carry_sums(limbs)
    }

    /// Adds 2p first, so that no limb becomes negative.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let modulus_limb = get_limb_mask(index) - if index == 0 { 18 } else { 0 };
            let sum = _mm256_add_epi64(*limb, _mm256_set1_epi64x(2 * modulus_limb));
            *limb = _mm256_sub_epi64(sum, other.0[index]);
        }
        Self::carry_sums(limbs)
    }

    /// The limbs times 19, for products that exceed 2^255. They still fit the 32-bit multiplier.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn compute_wrapped_limbs(&self) -> [__m256i; LIMB_COUNT] {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = _mm256_mul_epu32(*limb, _mm256_set1_epi64x(19));
        }
        limbs
    }

    /// The product of two odd limbs has twice the weight of its column. A column's sum is below
    /// 125 * 2^52.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn multiply(&self, other: &Self) -> Self {
        let factors = [&other.0, &other.compute_wrapped_limbs()];
        let mut sums = [_mm256_setzero_si256(); LIMB_COUNT];
        unroll!(left in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let multiples = [self.0[left], _mm256_add_epi32(self.0[left], self.0[left])];
            for right in 0..LIMB_COUNT {
                let (wrap_count, column) = ((left + right) / LIMB_COUNT, (left + right) % LIMB_COUNT);
                let product = _mm256_mul_epu32(multiples[left & right & 1], factors[wrap_count][right]);
                sums[column] = _mm256_add_epi64(sums[column], product);
            }
        });
        Self::carry_products(sums)
    }

    /// Like `multiply`, with each product of two different limbs computed once and doubled.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn square(&self) -> Self {
        let factors = [&self.0, &self.compute_wrapped_limbs()];
        let mut sums = [_mm256_setzero_si256(); LIMB_COUNT];
        unroll!(left in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let double = _mm256_add_epi32(self.0[left], self.0[left]);
            let multiples = [self.0[left], double, _mm256_add_epi32(double, double)];
            for right in left..LIMB_COUNT {
                let (wrap_count, column) = ((left + right) / LIMB_COUNT, (left + right) % LIMB_COUNT);
                let multiple = multiples[(left & right & 1) + usize::from(left != right)];
                let product = _mm256_mul_epu32(multiple, factors[wrap_count][right]);
                sums[column] = _mm256_add_epi64(sums[column], product);
            }
        });
        Self::carry_products(sums)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        let lane_bits = _mm256_setr_epi64x(1, 2, 4, 8);
        let selected_bits = _mm256_and_si256(_mm256_set1_epi64x(mask.into()), lane_bits);
        let selection = _mm256_cmpeq_epi64(selected_bits, lane_bits);
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm256_blendv_epi8(*limb, *other_limb, selection);
        }
    }
}

#[test]
fn binomial_identity_holds_at_the_limb_bounds() {
    if is_supported() {
        super::tests::check_extreme_limbs::<LANE_COUNT, Elements>();
    }
}
