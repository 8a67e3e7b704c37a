//! Several independent points of the curve -x^2 + y^2 = 1 + d x^2 y^2.

use super::Term;
use super::field::{LaneField, LaneMask, Limbs, to_lane_mask};
use super::root_cache::RootCache;

/// d = -121665 / 121666.
const CURVE_D: Limbs = [
    0x3_4dca_1359_78a3,
    0x1_a828_3b15_6ebd,
    0x5_e7a2_6001_c029,
    0x7_39c6_63a0_3cbb,
    0x5_2036_cee2_b6ff,
];
/// 2^((p - 1) / 4).
const SQUARE_ROOT_OF_MINUS_ONE: Limbs = [
    0x6_1b27_4a0e_a0b0,
    0xd5a5_fc8f_189d,
    0x7_ef5e_9cbd_0c60,
    0x7_8595_a680_4c9e,
    0x2_b832_4804_fc1d,
];

/// y + x, y - x and 2 d x y of one affine point.
pub(super) type AffinePoint<Lane> = [Lane; 3];

/// One point per lane, in extended coordinates: the affine point is (x / z, y / z), and t = x y / z.
#[derive(Clone, Copy)]
pub(super) struct Points<const LANES: usize, F> {
    x: F,
    y: F,
    z: F,
    t: F,
}

/// Decodes points under ZIP-215: y may exceed p, and x = 0 may have either sign. `None` if any y
/// is not on the curve.
#[inline(always)]
pub(super) fn decompress_points<const LANES: usize, F: LaneField<LANES>>(
    terms: &[Term],
) -> Option<Vec<AffinePoint<F::Lane>>> {
    // A key has a long scalar, and recurs in other batches. A signature's R has a short one.
    let is_key = |index: &usize| terms[*index].0.as_bytes()[16..] != [0; 16];
    let (mut cached, mut keys, mut others) = (Vec::new(), Vec::new(), Vec::new());
    let cache = RootCache::lock();
    for (index, (_, encoding)) in terms.iter().enumerate() {
        match is_key(&index).then(|| cache.get_root(&encoding.0)) {
            Some(Some(root)) => cached.push((index, root)),
            Some(None) => keys.push(index),
            None => others.push(index),
        }
    }
    drop(cache);
    let mut points = vec![[F::from_integer(0).split_lanes()[0]; 3]; terms.len()];
    keys.extend(others);
    for chunk in keys.chunks(2 * LANES) {
        let get_index = |position: usize| chunk[position.min(chunk.len() - 1)];
        let first = Decompression::<LANES, F>::new(terms, std::array::from_fn(get_index));
        let second = Decompression::new(terms, std::array::from_fn(|it| get_index(LANES + it)));
        let powers = F::raise_to_root_exponent([first.base, second.base]);
        for (decompression, power) in [first, second].iter().zip(&powers) {
            let root = power.multiply(&decompression.u_v_cubed);
            decompression.store_points(root, &mut points)?;
            if is_key(&decompression.indexes[0]) {
                let (roots, mut cache) = (root.to_lanes(), RootCache::lock());
                for (index, root) in decompression.indexes.iter().zip(roots) {
                    cache.insert_root(terms[*index].1.0, root);
                }
            }
        }
    }
    for chunk in cached.chunks(LANES) {
        let entries: [_; LANES] = std::array::from_fn(|it| &chunk[it.min(chunk.len() - 1)]);
        let decompression = Decompression::<LANES, F>::new(terms, entries.map(|it| it.0));
        decompression.store_points(F::from_lanes(entries.map(|it| &it.1)), &mut points)?;
    }
    Some(points)
}

/// x^2 = u / v, and the candidate root is u v^3 (u v^7)^((p - 5) / 8): RFC 8032, section 5.1.3.
struct Decompression<const LANES: usize, F> {
    /// Of the term in each lane.
    indexes: [usize; LANES],
    sign_lanes: LaneMask,
    y: F,
    u: F,
    v: F,
    u_v_cubed: F,
    /// u v^7.
    base: F,
}

impl<const LANES: usize, F: LaneField<LANES>> Decompression<LANES, F> {
    #[inline(always)]
    fn new(terms: &[Term], indexes: [usize; LANES]) -> Self {
        let encodings = indexes.map(|index| terms[index].1.0);
        let (one, y) = (F::from_integer(1), F::from_bytes(&encodings));
        let y_squared = y.square();
        let u = y_squared.subtract(&one);
        let v = y_squared.multiply(&F::from_limbs(&CURVE_D)).add(&one);
        let v_squared = v.square();
        let u_v_cubed = u.multiply(&v).multiply(&v_squared);
        Self {
            indexes,
            sign_lanes: to_lane_mask(encodings.map(|bytes| bytes[31] >> 7 == 1)),
            base: u_v_cubed.multiply(&v_squared.square()),
            y,
            u,
            v,
            u_v_cubed,
        }
    }

    /// `x` is the candidate root, computed or cached. Either is tested against the curve equation.
    #[inline(always)]
    fn store_points(&self, mut x: F, points: &mut [AffinePoint<F::Lane>]) -> Option<()> {
        let Self { y, u, v, .. } = self;
        let v_x_squared = v.multiply(&x.square());
        let root_lanes = v_x_squared.subtract(u).find_zero_lanes();
        let negated_square_lanes = v_x_squared.add(u).find_zero_lanes();
        if root_lanes | negated_square_lanes != F::ALL_LANES {
            return None;
        }
        x.replace_lanes(
            negated_square_lanes,
            &x.multiply(&F::from_limbs(&SQUARE_ROOT_OF_MINUS_ONE)),
        );
        x.replace_lanes(
            x.find_odd_lanes() ^ self.sign_lanes,
            &F::from_integer(0).subtract(&x),
        );
        let curve_d = F::from_limbs(&CURVE_D);
        let scaled_product = x.multiply(y).multiply(&curve_d.add(&curve_d));
        let coordinates = [y.add(&x), y.subtract(&x), scaled_product].map(F::split_lanes);
        for (lane, index) in self.indexes.into_iter().enumerate() {
            points[index] = coordinates.each_ref().map(|lanes| lanes[lane]);
        }
        Some(())
    }
}

impl<const LANES: usize, F: LaneField<LANES>> Points<LANES, F> {
    #[inline(always)]
    pub fn create_identity() -> Self {
        let (zero, one) = (F::from_integer(0), F::from_integer(1));
        Self {
            x: zero,
            y: one,
            z: one,
            t: zero,
        }
    }

    /// Adds one of `points` to each lane, or subtracts it in `negated_lanes`.
    #[inline(always)]
    pub fn add_affine(
        &self,
        points: [&AffinePoint<F::Lane>; LANES],
        negated_lanes: LaneMask,
    ) -> Self {
        let mut coordinates = [[&points[0][0]; LANES]; 3];
        for (lane, point) in points.iter().enumerate() {
            let sum_index = usize::from(negated_lanes >> lane & 1);
            coordinates[0][lane] = &point[sum_index];
            coordinates[1][lane] = &point[1 - sum_index];
            coordinates[2][lane] = &point[2];
        }
        let mut scaled_t = F::join_lanes(coordinates[2]);
        scaled_t.replace_lanes(negated_lanes, &F::from_integer(0).subtract(&scaled_t));
        self.add_prepared(
            &F::join_lanes(coordinates[0]),
            &F::join_lanes(coordinates[1]),
            &scaled_t,
            &self.z,
        )
    }

    #[inline(always)]
    pub fn add(&self, other: &Self) -> Self {
        let curve_d = F::from_limbs(&CURVE_D);
        self.add_prepared(
            &other.y.add(&other.x),
            &other.y.subtract(&other.x),
            &other.t.multiply(&curve_d.add(&curve_d)),
            &self.z.multiply(&other.z),
        )
    }

    /// The addition of RFC 8032, section 5.1.4, which holds for any two points, equal ones included.
    /// Takes y + x, y - x and 2 d t of the other point, and the product of both z.
    #[inline(always)]
    fn add_prepared(&self, sum: &F, difference: &F, scaled_t: &F, z_product: &F) -> Self {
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
    #[inline(always)]
    pub fn double_repeatedly(&self, exponent: usize) -> Self {
        let mut points = *self;
        for _ in 0..exponent {
            points = points.add(&points);
        }
        points
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        self.x.replace_lanes(mask, &other.x);
        self.y.replace_lanes(mask, &other.y);
        self.z.replace_lanes(mask, &other.z);
        self.t.replace_lanes(mask, &other.t);
    }

    /// Copies the point in `lane` to every lane.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let [x, y, z, t] = [self.x, self.y, self.z, self.t]
            .map(|elements| F::from_limbs(&elements.to_lanes()[lane]));
        Self { x, y, z, t }
    }

    #[inline(always)]
    pub fn find_identity_lanes(&self) -> LaneMask {
        self.x.find_zero_lanes()
            & self.y.subtract(&self.z).find_zero_lanes()
            & !self.z.find_zero_lanes()
    }
}
