//! The field in the eight lanes of AVX-512 IFMA.

use std::arch::x86_64::*;

use super::field::{self, LIMB_BITS, LIMB_COUNT, LaneMask, Limbs, implement_field};

const LANE_COUNT: usize = 8;
const LIMB_MASK: i64 = field::LIMB_MASK as i64;

type IfmaLane = Limbs;

/// Every operation takes and returns limbs within the bound of [`Limbs`], so they fit the 52-bit multiplier.
#[derive(Clone, Copy)]
struct IfmaElements([__m512i; LIMB_COUNT]);

implement_field!(
    IfmaElements,
    IfmaLane,
    is_x86_feature_detected,
    "avx512ifma"
);

impl IfmaElements {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn from_lanes(lanes: [&Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = bytemuck::cast(lanes.map(|lane| lane[index]));
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast(self.0);
        std::array::from_fn(|lane| std::array::from_fn(|index| limbs[index][lane]))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn join_lanes(lanes: [&IfmaLane; LANE_COUNT]) -> Self {
        Self::from_lanes(lanes)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn split_lanes(self) -> [IfmaLane; LANE_COUNT] {
        self.to_lanes()
    }

    /// Restores the bound on `limbs`, which may use all 64 bits.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry_limbs(limbs: [__m512i; LIMB_COUNT]) -> Self {
        let mut result = limbs;
        for index in 0..LIMB_COUNT {
            let low_bits = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK));
            let carry =
                _mm512_srli_epi64::<LIMB_BITS>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
            result[index] = match index {
                0 => _mm512_madd52lo_epu64(low_bits, carry, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(low_bits, carry),
            };
        }
        Self(result)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add(&self, other: &Self) -> Self {
        Self::carry_limbs(std::array::from_fn(|index| {
            _mm512_add_epi64(self.0[index], other.0[index])
        }))
    }

    /// Adds 2p first, so that no limb becomes negative.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn subtract(&self, other: &Self) -> Self {
        Self::carry_limbs(std::array::from_fn(|index| {
            let modulus_limb = if index == 0 {
                LIMB_MASK - 18
            } else {
                LIMB_MASK
            };
            let sum = _mm512_add_epi64(self.0[index], _mm512_set1_epi64(2 * modulus_limb));
            _mm512_sub_epi64(sum, other.0[index])
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn multiply(&self, other: &Self) -> Self {
        let mut product = IfmaProduct::new();
        for left in 0..LIMB_COUNT {
            for right in 0..LIMB_COUNT {
                product.add_limb_product(left + right, self.0[left], other.0[right]);
            }
        }
        product.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn square(&self) -> Self {
        let mut product = IfmaProduct::new();
        for left in 0..LIMB_COUNT {
            for right in 0..LIMB_COUNT {
                if left < right {
                    product.add_limb_product(left + right, self.0[left], self.0[right]);
                }
            }
        }
        for column in 0..2 * LIMB_COUNT {
            product.low[column] = _mm512_slli_epi64::<1>(product.low[column]);
            product.high[column] = _mm512_slli_epi64::<1>(product.high[column]);
        }
        for index in 0..LIMB_COUNT {
            product.add_limb_product(2 * index, self.0[index], self.0[index]);
        }
        product.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, *other_limb);
        }
    }
}

/// Column sums of the low and high 52 bits of limb products. A high half has twice the weight of
/// its column, because the radix is 2^51.
struct IfmaProduct {
    low: [__m512i; 2 * LIMB_COUNT],
    high: [__m512i; 2 * LIMB_COUNT],
}

impl IfmaProduct {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        let zero = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        Self {
            low: zero,
            high: zero,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_limb_product(&mut self, column: usize, left: __m512i, right: __m512i) {
        self.low[column] = _mm512_madd52lo_epu64(self.low[column], left, right);
        self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], left, right);
    }

    /// Below 15 * 2^52, because a column has at most five products.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn sum_column(&self, column: usize) -> __m512i {
        _mm512_add_epi64(self.low[column], _mm512_slli_epi64::<1>(self.high[column]))
    }

    /// Applies 2^255 = 19 = 16 + 2 + 1. The sums stay below 300 * 2^52.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce(&self) -> IfmaElements {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            let upper = self.sum_column(index + LIMB_COUNT);
            *limb = _mm512_add_epi64(
                _mm512_add_epi64(self.sum_column(index), upper),
                _mm512_add_epi64(_mm512_slli_epi64::<4>(upper), _mm512_slli_epi64::<1>(upper)),
            );
        }
        IfmaElements::carry_limbs(limbs)
    }
}

#[test]
fn binomial_identity_holds_at_the_limb_bounds() {
    if is_supported() {
        super::tests::check_extreme_limbs::<LANE_COUNT, IfmaElements>();
    }
}
