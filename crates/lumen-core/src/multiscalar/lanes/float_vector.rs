//! Four `f64` in vector registers. The compiler does not reliably vectorize an array.
//!
//! On x86-64, the code that calls these functions must enable AVX and FMA.

#[cfg(target_arch = "aarch64")]
use std::arch::aarch64::{float64x2_t as Register, vaddq_f64 as add, vsubq_f64 as subtract, *};
#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{__m256d as Register, _mm256_add_pd as add, _mm256_sub_pd as subtract, *};
use std::ops::{Add, Sub};

pub(super) const LANE_COUNT: usize = 4;
const REGISTER_COUNT: usize = size_of::<[f64; LANE_COUNT]>() / size_of::<Register>();

#[derive(Clone, Copy)]
pub(super) struct Vector([Register; REGISTER_COUNT]);

/// The vector of `$value` for the `$index` of each register.
macro_rules! map_registers {
    ($index:ident => $value:expr) => {{
        let mut vector = Vector::from_value(0.0);
        let mut $index = 0;
        while $index < REGISTER_COUNT {
            // SAFETY: only `fma::is_identity_multiple`, which requires the features, uses this type.
            vector.0[$index] = unsafe { $value };
            $index += 1;
        }
        vector
    }};
}

impl Vector {
    #[inline(always)]
    pub fn from_array(values: [f64; LANE_COUNT]) -> Self {
        Self(bytemuck::must_cast(values))
    }

    #[inline(always)]
    pub fn from_value(value: f64) -> Self {
        Self::from_array([value; LANE_COUNT])
    }

    #[inline(always)]
    pub fn to_array(self) -> [f64; LANE_COUNT] {
        bytemuck::must_cast(self.0)
    }

    /// Computes `self * factor + addend` with one rounding.
    #[inline(always)]
    pub fn multiply_and_add(self, factor: Self, addend: Self) -> Self {
        #[cfg(target_arch = "aarch64")]
        return map_registers!(it => vfmaq_f64(addend.0[it], self.0[it], factor.0[it]));
        #[cfg(target_arch = "x86_64")]
        map_registers!(it => _mm256_fmadd_pd(self.0[it], factor.0[it], addend.0[it]))
    }

    /// Takes from `other` the lanes in which `mask` has all bits set.
    #[inline(always)]
    pub fn blend_lanes(self, mask: Self, other: Self) -> Self {
        #[cfg(target_arch = "aarch64")]
        return map_registers!(it => vbslq_f64(vreinterpretq_u64_f64(mask.0[it]), other.0[it], self.0[it]));
        #[cfg(target_arch = "x86_64")]
        map_registers!(it => _mm256_blendv_pd(self.0[it], other.0[it], mask.0[it]))
    }
}

impl Add for Vector {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        map_registers!(it => add(self.0[it], other.0[it]))
    }
}

impl Sub for Vector {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        map_registers!(it => subtract(self.0[it], other.0[it]))
    }
}
