//! Eight independent points of the curve -x^2 + y^2 = 1 + d x^2 y^2.

use std::arch::x86_64::*;

use super::field::{Elements, LANE_COUNT, LIMB_COUNT, LaneMask};

/// d = -121665 / 121666.
const CURVE_D: [i64; LIMB_COUNT] = [
    0x3_4dca_1359_78a3,
    0x1_a828_3b15_6ebd,
    0x5_e7a2_6001_c029,
    0x7_39c6_63a0_3cbb,
    0x5_2036_cee2_b6ff,
];
/// 2^((p - 1) / 4).
const SQUARE_ROOT_OF_MINUS_ONE: [i64; LIMB_COUNT] = [
    0x6_1b27_4a0e_a0b0,
    0xd5a5_fc8f_189d,
    0x7_ef5e_9cbd_0c60,
    0x7_8595_a680_4c9e,
    0x2_b832_4804_fc1d,
];

type Matrix = [__m512i; LANE_COUNT];

/// The limbs of y + x, y - x and 2 d x y of one affine point, in two cache lines.
#[derive(Clone, Copy)]
pub(super) struct PackedPoint([__m512i; 2]);

/// One point per lane, in extended coordinates: the affine point is (x / z, y / z), and t = x y / z.
#[derive(Clone, Copy)]
pub(super) struct Points {
    x: Elements,
    y: Elements,
    z: Elements,
    t: Elements,
}

/// Decodes points under ZIP-215: y may exceed p, and x = 0 may have either sign. `None` if any y
/// is not on the curve.
#[target_feature(enable = "avx512ifma")]
pub(super) fn decompress_points(
    encodings: &[[u8; 32]; LANE_COUNT],
) -> Option<[PackedPoint; LANE_COUNT]> {
    let (one, curve_d) = (Elements::from_integer(1), Elements::from_limbs(CURVE_D));
    let y = Elements::from_bytes(encodings);
    // x^2 = u / v, and the candidate root is u v^3 (u v^7)^((p - 5) / 8): RFC 8032, section 5.1.3.
    let y_squared = y.square();
    let u = y_squared.subtract(&one);
    let v = y_squared.multiply(&curve_d).add(&one);
    let v_squared = v.square();
    let u_v_cubed = u.multiply(&v).multiply(&v_squared);
    let mut x = u_v_cubed
        .multiply(&v_squared.square())
        .raise_to_root_exponent()
        .multiply(&u_v_cubed);
    let v_x_squared = v.multiply(&x.square());
    let root_lanes = v_x_squared.subtract(&u).find_zero_lanes();
    let negated_square_lanes = v_x_squared.add(&u).find_zero_lanes();
    if root_lanes | negated_square_lanes != LaneMask::MAX {
        return None;
    }
    x.replace_lanes(
        negated_square_lanes,
        &x.multiply(&Elements::from_limbs(SQUARE_ROOT_OF_MINUS_ONE)),
    );
    let sign_lanes = encodings
        .iter()
        .rfold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
    x.replace_lanes(
        x.find_odd_lanes() ^ sign_lanes,
        &Elements::from_integer(0).subtract(&x),
    );

    let scaled_product = x.multiply(&y).multiply(&curve_d.add(&curve_d));
    let mut matrices = [[_mm512_setzero_si512(); LANE_COUNT]; 2];
    matrices.as_flattened_mut()[..3 * LIMB_COUNT]
        .copy_from_slice([y.add(&x).0, y.subtract(&x).0, scaled_product.0].as_flattened());
    let [first, second] = matrices.map(|matrix| transpose_matrix(matrix));
    Some(std::array::from_fn(|lane| {
        PackedPoint([first[lane], second[lane]])
    }))
}

/// Three perfect shuffles of 64 values exchange the row and column indexes.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose_matrix(mut rows: Matrix) -> Matrix {
    let low_halves = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
    let high_halves = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
    for _ in 0..3 {
        let input = rows;
        for index in 0..LANE_COUNT / 2 {
            let (first, second) = (input[index], input[index + LANE_COUNT / 2]);
            rows[2 * index] = _mm512_permutex2var_epi64(first, low_halves, second);
            rows[2 * index + 1] = _mm512_permutex2var_epi64(first, high_halves, second);
        }
    }
    rows
}

impl Points {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Elements::from_integer(0), Elements::from_integer(1));
        Self {
            x: zero,
            y: one,
            z: one,
            t: zero,
        }
    }

    /// Adds one of `points` to each lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_packed(&self, points: [&PackedPoint; LANE_COUNT]) -> Self {
        let [s0, s1, s2, s3, s4, d0, d1, d2] = transpose_matrix(points.map(|point| point.0[0]));
        let [d3, d4, t0, t1, t2, t3, t4, _] = transpose_matrix(points.map(|point| point.0[1]));
        self.add_prepared(
            &Elements([s0, s1, s2, s3, s4]),
            &Elements([d0, d1, d2, d3, d4]),
            &Elements([t0, t1, t2, t3, t4]),
            &self.z,
        )
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let curve_d = Elements::from_limbs(CURVE_D);
        self.add_prepared(
            &other.y.add(&other.x),
            &other.y.subtract(&other.x),
            &other.t.multiply(&curve_d.add(&curve_d)),
            &self.z.multiply(&other.z),
        )
    }

    /// The addition of RFC 8032, section 5.1.4, which holds for any two points, equal ones included.
    /// Takes y + x, y - x and 2 d t of the other point, and the product of both z.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_prepared(
        &self,
        sum: &Elements,
        difference: &Elements,
        scaled_t: &Elements,
        z_product: &Elements,
    ) -> Self {
        let a = self.y.subtract(&self.x).multiply(difference);
        let b = self.y.add(&self.x).multiply(sum);
        let c = self.t.multiply(scaled_t);
        let d = z_product.add(z_product);
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        Self {
            x: e.multiply(&f),
            y: g.multiply(&h),
            z: f.multiply(&g),
            t: e.multiply(&h),
        }
    }

    /// Multiplies by 2^`exponent`.
    #[target_feature(enable = "avx512ifma")]
    pub fn double_repeatedly(&self, exponent: u32) -> Self {
        (0..exponent).fold(*self, |points, _| points.add(&points))
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        self.x.replace_lanes(mask, &other.x);
        self.y.replace_lanes(mask, &other.y);
        self.z.replace_lanes(mask, &other.z);
        self.t.replace_lanes(mask, &other.t);
    }

    /// Copies the point in `lane` to every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let indexes = _mm512_set1_epi64(lane as i64);
        let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|elements| {
            Elements(
                elements
                    .0
                    .map(|limb| _mm512_permutexvar_epi64(indexes, limb)),
            )
        });
        Self { x, y, z, t }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_identity_lanes(&self) -> LaneMask {
        self.x.find_zero_lanes()
            & self.y.subtract(&self.z).find_zero_lanes()
            & !self.z.find_zero_lanes()
    }
}
