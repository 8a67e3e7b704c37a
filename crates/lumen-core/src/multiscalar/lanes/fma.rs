//! The field in four lanes of `f64`, for vector units with a fused multiply-add (FMA).
//!
//! No operation loses a bit: the low part that rounding drops from a product is recovered by a
//! second FMA.

use super::field::{LIMB_BITS, LIMB_MASK, LaneMask, Limbs, implement_field};
use super::float_vector::{LANE_COUNT, Vector};

const LIMB_COUNT: usize = 6;
/// Limb `i` is a multiple of 2^`LIMB_OFFSETS[i]`: the radix is 2^42.5.
const LIMB_OFFSETS: [u32; LIMB_COUNT + 1] = [0, 43, 85, 128, 170, 213, 255];
/// A multiple of 2^255 times this is congruent to it.
const WRAP_FACTOR: f64 = 19.0 / compute_power_of_two(255);

type FmaLane = [f64; LIMB_COUNT];

/// An element is the sum of its signed limbs. In a reduced one, limb `i` exceeds
/// 2^(`LIMB_OFFSETS[i + 1]` - 1) in magnitude by less than 1%. Sums are not reduced.
#[derive(Clone, Copy)]
struct FmaElements([Vector; LIMB_COUNT]);

#[cfg(target_arch = "x86_64")]
implement_field!(FmaElements, FmaLane, is_x86_feature_detected, "avx2", "fma");
#[cfg(target_arch = "aarch64")]
implement_field!(FmaElements, FmaLane, is_aarch64_feature_detected, "neon");

/// Repeats `$body` for each limb index, so that it compiles without loops and branches.
macro_rules! unroll {
    ($index:ident, $body:block) => {
        unroll!($index, $body, 0 1 2 3 4 5)
    };
    ($index:ident, $body:block, $($value:literal)*) => {$({
        let $index: usize = $value;
        $body
    })*};
}

#[inline(always)]
const fn compute_power_of_two(exponent: u32) -> f64 {
    f64::from_bits((1023 + exponent as u64) << 52)
}

/// Adding this rounds to a multiple of the next limb's unit, if the addend is below 2^51 such units.
#[inline(always)]
fn get_rounding_bias(index: usize) -> Vector {
    Vector::from_value(1.5 * compute_power_of_two(52 + LIMB_OFFSETS[index + 1]))
}

/// The sums of the products in each column, as a biased high part and a low part.
///
/// The largest sum for two reduced elements is below 2^47.4 units of the next limb, in column 1. So
/// the bias has room for 12 times that.
struct FmaProduct {
    high: [Vector; LIMB_COUNT],
    low: [Vector; LIMB_COUNT],
}

impl FmaProduct {
    #[inline(always)]
    fn new() -> Self {
        let (mut high, low) = (FmaElements::create_zero().0, FmaElements::create_zero().0);
        unroll!(index, { high[index] = get_rounding_bias(index) });
        Self { high, low }
    }

    /// Adds `left * right` to `column`, which wraps around.
    #[inline(always)]
    fn add_limb_product(&mut self, column: usize, left: Vector, mut right: Vector) {
        if column >= LIMB_COUNT {
            right =
                right.multiply_and_add(Vector::from_value(WRAP_FACTOR), Vector::from_value(-0.0));
        }
        let column = column % LIMB_COUNT;
        let high = left.multiply_and_add(right, self.high[column]);
        self.low[column] =
            self.low[column] + left.multiply_and_add(right, self.high[column] - high);
        self.high[column] = high;
    }

    #[inline(always)]
    fn reduce(mut self) -> FmaElements {
        unroll!(index, {
            self.high[index] = self.high[index] - get_rounding_bias(index)
        });
        FmaElements(self.low).add_carries(self.high).carry_limbs()
    }
}

impl FmaElements {
    /// Unlike 0.0, -0.0 is the identity of addition, so the compiler omits it.
    #[inline(always)]
    fn create_zero() -> Self {
        Self([Vector::from_value(-0.0); LIMB_COUNT])
    }

    /// Adds each of `carries` to the limb after its index.
    #[inline(always)]
    fn add_carries(mut self, carries: [Vector; LIMB_COUNT]) -> Self {
        unroll!(index, {
            let carry = carries[(index + LIMB_COUNT - 1) % LIMB_COUNT];
            self.0[index] = match index {
                0 => carry.multiply_and_add(Vector::from_value(WRAP_FACTOR), self.0[index]),
                _ => carry + self.0[index],
            };
        });
        self
    }

    /// Reduces limbs of up to 2^53 units.
    #[inline(always)]
    fn carry_limbs(mut self) -> Self {
        let mut carries = self.0;
        unroll!(index, {
            carries[index] = (self.0[index] + get_rounding_bias(index)) - get_rounding_bias(index);
            self.0[index] = self.0[index] - carries[index];
        });
        self.add_carries(carries)
    }

    #[inline(always)]
    fn from_lanes(lanes: [&Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [[0.0; LIMB_COUNT]; LANE_COUNT];
        for (limbs, lane) in limbs.iter_mut().zip(lanes) {
            for (index, limb) in lane.iter().enumerate() {
                limbs[index] = *limb as i64 as f64 * compute_power_of_two(index as u32 * LIMB_BITS);
            }
        }
        Self::join_lanes(limbs.each_ref())
            .carry_limbs()
            .carry_limbs()
    }

    #[inline(always)]
    fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        self.split_lanes().map(|limbs| {
            // 16 p makes the value positive.
            let mut sums = [-16 * 19, 0, 0, 0, 16 << LIMB_BITS];
            for (limb, offset) in limbs.into_iter().zip(LIMB_OFFSETS) {
                let value = (limb / compute_power_of_two(offset)) as i64;
                sums[(offset / LIMB_BITS) as usize] += i128::from(value) << (offset % LIMB_BITS);
            }
            let mut carry = 0;
            let mut result = sums.map(|sum| {
                let sum = sum + carry;
                carry = sum >> LIMB_BITS;
                sum as u64 & LIMB_MASK
            });
            result[0] += 19 * carry as u64;
            result
        })
    }

    #[inline(always)]
    fn join_lanes([a, b, c, d]: [&FmaLane; LANE_COUNT]) -> Self {
        let mut elements = Self::create_zero();
        unroll!(index, {
            elements.0[index] = Vector::from_array([a[index], b[index], c[index], d[index]]);
        });
        elements
    }

    #[inline(always)]
    fn split_lanes(self) -> [FmaLane; LANE_COUNT] {
        std::array::from_fn(|lane| self.0.map(|limb| limb.to_array()[lane]))
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut sum = *self;
        unroll!(index, { sum.0[index] = self.0[index] + other.0[index] });
        sum
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        let mut difference = *self;
        unroll!(index, {
            difference.0[index] = self.0[index] - other.0[index]
        });
        difference
    }

    #[inline(never)]
    #[cfg_attr(target_arch = "x86_64", target_feature(enable = "avx2,fma"))]
    fn multiply(&self, other: &Self) -> Self {
        let mut product = FmaProduct::new();
        unroll!(column, {
            unroll!(left, {
                let right = (column + LIMB_COUNT - left) % LIMB_COUNT;
                product.add_limb_product(left + right, self.0[left], other.0[right])
            });
        });
        product.reduce()
    }

    /// Like `multiply`, with each product of two different limbs computed once and doubled.
    #[inline(always)]
    fn square(&self) -> Self {
        let (mut product, double) = (FmaProduct::new(), self.add(self));
        unroll!(left, {
            product.add_limb_product(2 * left, self.0[left], self.0[left]);
            unroll!(right, {
                if left < right {
                    product.add_limb_product(left + right, double.0[left], self.0[right]);
                }
            });
        });
        product.reduce()
    }

    #[inline(always)]
    fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        let mask = [0, 1, 2, 3].map(|lane| f64::from_bits(u64::MAX * u64::from(mask >> lane & 1)));
        unroll!(index, {
            self.0[index] = self.0[index].blend_lanes(Vector::from_array(mask), other.0[index]);
        });
    }
}

#[test]
fn binomial_identity_holds_at_the_limb_bounds() {
    if is_supported() {
        super::tests::check_extreme_limbs::<LANE_COUNT, FmaElements>();
    }
}

/// Every combination of signs, with limbs near their bound and with random low bits.
#[test]
fn products_of_the_longest_sums_are_exact() {
    use super::field::LaneField;
    use rand::{RngExt, SeedableRng};

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for signs in (0..1 << (2 * LIMB_COUNT)).filter(|_| is_supported()) {
        let [left, right] = [(4.0, signs), (3.0, signs >> LIMB_COUNT)].map(|(count, signs)| {
            let lanes = [(); LANE_COUNT].map(|()| {
                std::array::from_fn(|index| {
                    let unit = compute_power_of_two(LIMB_OFFSETS[index]);
                    let bound = 0.505 * count * compute_power_of_two(LIMB_OFFSETS[index + 1]);
                    let value = (bound / unit).floor() - rng.random_range(0..1 << 24) as f64;
                    [unit, -unit][signs >> index & 1] * value
                })
            });
            FmaElements::join_lanes(lanes.each_ref())
        });
        let reduce = |it: FmaElements| FmaElements::from_lanes(it.to_lanes().each_ref());
        for (actual, factor) in [
            (LaneField::multiply(&left, &right), left),
            (right.square(), right),
        ] {
            let expected = LaneField::multiply(&reduce(factor), &reduce(right));
            let zero_lanes = actual.subtract(&expected).find_zero_lanes();
            assert_eq!(zero_lanes, FmaElements::ALL_LANES, "signs = {signs:b}");
        }
    }
}
