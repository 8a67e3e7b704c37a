//! Arithmetic in GF(2^32) modulo x^32 + x^7 + x^3 + x^2 + 1, and the choice of its instructions.
//!
//! Code that is generic over [`FiniteField`] is `#[inline(always)]`, so that it is compiled into the one
//! function per architecture that enables the carry-less multiply instruction.

/// An implementation of the field.
pub(super) trait FiniteField: Copy {
    /// The carry-less product, which [`reduce_product`] maps into the field. A sum of products needs
    /// only one reduction.
    fn multiply_unreduced(self, left: u32, right: u32) -> u64;

    #[inline(always)]
    fn multiply(self, left: u32, right: u32) -> u32 {
        reduce_product(self.multiply_unreduced(left, right))
    }

    /// Computes `value`^(2^32 - 2) from the powers 2^k - 1 for k = 1, 3, 7, 15, 31.
    #[inline(always)]
    fn invert(self, value: u32) -> u32 {
        let mut power = value;
        for bit_count in [1, 3, 7, 15] {
            let mut shifted = power;
            for _ in 0..bit_count {
                shifted = self.multiply(shifted, shifted);
            }
            power = self.multiply(shifted, power);
            power = self.multiply(self.multiply(power, power), value);
        }
        self.multiply(power, power)
    }
}

#[inline(always)]
pub(super) fn reduce_product(product: u64) -> u32 {
    let high = (product >> 32) as u32;
    let quotient = high ^ (high >> 25) ^ (high >> 29) ^ (high >> 30);
    product as u32 ^ quotient ^ (quotient << 2) ^ (quotient << 3) ^ (quotient << 7)
}

/// A computation that runs with any implementation of the field.
pub(super) trait FieldComputation {
    type Output;

    fn run_with(self, field: impl FiniteField) -> Self::Output;
}

/// Runs `computation` with the CPU's carry-less multiply instruction, if it has one.
pub(super) fn run_computation<C: FieldComputation>(computation: C) -> C::Output {
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    if hardware::is_supported() {
        // SAFETY: the CPU has the feature that the function enables.
        return unsafe { hardware::run_computation(computation) };
    }
    computation.run_with(PortableField)
}

#[derive(Clone, Copy)]
pub(super) struct PortableField;

impl FiniteField for PortableField {
    /// Multiplies every fourth bit as integers. At most 8 terms meet in one position, so their
    /// carries stay within the three unused bits above it.
    #[inline(always)]
    fn multiply_unreduced(self, left: u32, right: u32) -> u64 {
        let select_bits = |value: u64, phase: u32| value & (0x1111_1111_1111_1111 << (phase % 4));
        let mut product = 0;
        for left_phase in 0..4 {
            for right_phase in 0..4 {
                let partial =
                    select_bits(left.into(), left_phase) * select_bits(right.into(), right_phase);
                product ^= select_bits(partial, left_phase + right_phase);
            }
        }
        product
    }
}

#[cfg(target_arch = "x86_64")]
mod hardware {
    use std::arch::x86_64::{_mm_clmulepi64_si128, _mm_cvtsi32_si128, _mm_cvtsi128_si64};

    use super::{FieldComputation, FiniteField};

    #[derive(Clone, Copy)]
    struct PclmulField;

    impl FiniteField for PclmulField {
        #[inline(always)]
        fn multiply_unreduced(self, left: u32, right: u32) -> u64 {
            // SAFETY: only `run_computation`, which requires PCLMULQDQ, creates this type.
            unsafe {
                let (left, right) = (
                    _mm_cvtsi32_si128(left as i32),
                    _mm_cvtsi32_si128(right as i32),
                );
                _mm_cvtsi128_si64(_mm_clmulepi64_si128::<0>(left, right)) as u64
            }
        }
    }

    pub fn is_supported() -> bool {
        is_x86_feature_detected!("pclmulqdq")
    }

    #[target_feature(enable = "pclmulqdq")]
    pub fn run_computation<C: FieldComputation>(computation: C) -> C::Output {
        computation.run_with(PclmulField)
    }
}

#[cfg(target_arch = "aarch64")]
mod hardware {
    use super::{FieldComputation, FiniteField};

    #[derive(Clone, Copy)]
    struct PmullField;

    impl FiniteField for PmullField {
        #[inline(always)]
        fn multiply_unreduced(self, left: u32, right: u32) -> u64 {
            // SAFETY: only `run_computation`, which requires PMULL, creates this type.
            unsafe { multiply_carryless(left, right) }
        }
    }

    /// The intrinsic is inlined only into a function that has its feature.
    #[inline]
    #[target_feature(enable = "aes")]
    fn multiply_carryless(left: u32, right: u32) -> u64 {
        std::arch::aarch64::vmull_p64(left.into(), right.into()) as u64
    }

    /// Rust's `aes` feature includes PMULL.
    pub fn is_supported() -> bool {
        std::arch::is_aarch64_feature_detected!("aes")
    }

    #[target_feature(enable = "aes")]
    pub fn run_computation<C: FieldComputation>(computation: C) -> C::Output {
        computation.run_with(PmullField)
    }
}
