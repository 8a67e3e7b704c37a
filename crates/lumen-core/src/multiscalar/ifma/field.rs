//! Arithmetic modulo p = 2^255 - 19 on eight independent elements.

use std::arch::x86_64::*;

pub(super) const LANE_COUNT: usize = 8;
pub(super) const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// One bit per lane.
pub(super) type LaneMask = __mmask8;

/// One element per lane, in radix 2^51. Every operation takes and returns limbs below 2^51 + 2^18,
/// so that they fit the 52-bit multiplier.
#[derive(Clone, Copy)]
pub(super) struct Elements(pub [__m512i; LIMB_COUNT]);

impl Elements {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_limbs(limbs: [i64; LIMB_COUNT]) -> Self {
        Self(limbs.map(|limb| _mm512_set1_epi64(limb)))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_integer(value: u8) -> Self {
        Self::from_limbs([value.into(), 0, 0, 0, 0])
    }

    /// Reads the low 255 bits of each little-endian encoding, which may exceed p.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_bytes(encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(std::array::from_fn(|limb_index| {
            let bit_offset = limb_index * LIMB_BITS as usize;
            let byte_offset = (bit_offset / 8).min(24);
            bytemuck::cast(encodings.each_ref().map(|bytes| {
                let word: u64 = bytemuck::pod_read_unaligned(&bytes[byte_offset..][..8]);
                (word >> (bit_offset - 8 * byte_offset)) & LIMB_MASK as u64
            }))
        }))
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
    pub fn add(&self, other: &Self) -> Self {
        Self::carry_limbs(std::array::from_fn(|index| {
            _mm512_add_epi64(self.0[index], other.0[index])
        }))
    }

    /// Adds 2p first, so that no limb becomes negative.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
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
    pub fn multiply(&self, other: &Self) -> Self {
        let mut product = WideProduct::new();
        for left in 0..LIMB_COUNT {
            for right in 0..LIMB_COUNT {
                product.add_limb_product(left + right, self.0[left], other.0[right]);
            }
        }
        product.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let mut product = WideProduct::new();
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

    /// Computes `self`^(2^`square_count`) * `factor`.
    #[target_feature(enable = "avx512ifma")]
    fn square_and_multiply(&self, square_count: u32, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..square_count {
            power = power.square();
        }
        power.multiply(factor)
    }

    /// Raises to (p - 5) / 8 = 2^252 - 3. Each `ones_N` is the power 2^N - 1.
    #[target_feature(enable = "avx512ifma")]
    pub fn raise_to_root_exponent(&self) -> Self {
        let ones_2 = self.square_and_multiply(1, self);
        let ones_4 = ones_2.square_and_multiply(2, &ones_2);
        let ones_5 = ones_4.square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_20 = ones_10.square_and_multiply(10, &ones_10);
        let ones_25 = ones_20.square_and_multiply(5, &ones_5);
        let ones_50 = ones_25.square_and_multiply(25, &ones_25);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_125 = ones_100.square_and_multiply(25, &ones_25);
        let ones_250 = ones_125.square_and_multiply(125, &ones_125);
        ones_250.square_and_multiply(2, self)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, *other_limb);
        }
    }

    /// The unique limbs of the representative below p.
    #[target_feature(enable = "avx512ifma")]
    fn to_canonical_limbs(self) -> [__m512i; LIMB_COUNT] {
        // A value is below 2p, and at least p exactly if adding 19 carries into bit 255.
        let mut quotient = _mm512_set1_epi64(19);
        for limb in self.0 {
            quotient = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, quotient));
        }
        let mut carry = _mm512_mul_epu32(quotient, _mm512_set1_epi64(19));
        self.0.map(|limb| {
            let sum = _mm512_add_epi64(limb, carry);
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
            _mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK))
        })
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let limbs = self.to_canonical_limbs().into_iter();
        limbs.fold(LaneMask::MAX, |mask, limb| {
            _mm512_mask_testn_epi64_mask(mask, limb, limb)
        })
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical_limbs()[0], _mm512_set1_epi64(1))
    }
}

/// Column sums of the low and high 52 bits of limb products. A high half has twice the weight of
/// its column, because the radix is 2^51.
struct WideProduct {
    low: [__m512i; 2 * LIMB_COUNT],
    high: [__m512i; 2 * LIMB_COUNT],
}

impl WideProduct {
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
    fn reduce(&self) -> Elements {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            let upper = self.sum_column(index + LIMB_COUNT);
            *limb = _mm512_add_epi64(
                _mm512_add_epi64(self.sum_column(index), upper),
                _mm512_add_epi64(_mm512_slli_epi64::<4>(upper), _mm512_slli_epi64::<1>(upper)),
            );
        }
        Elements::carry_limbs(limbs)
    }
}
