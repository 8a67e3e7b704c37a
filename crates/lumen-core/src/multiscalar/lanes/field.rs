//! Arithmetic modulo p = 2^255 - 19 on several independent elements, for any instruction set.

pub(super) const LIMB_COUNT: usize = 5;
pub(super) const LIMB_BITS: u32 = 51;
pub(super) const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// One element in radix 2^51, with each limb below 2^51 + 2^40.
pub(super) type Limbs = [u64; LIMB_COUNT];
/// One bit per lane.
pub(super) type LaneMask = u8;

/// One element in each of `LANES` lanes.
///
/// A sum need not be reduced. If the factors of a product are sums of m and n other results, then
/// m n may be at most 12.
pub(super) trait LaneField<const LANES: usize>: Copy {
    const ALL_LANES: LaneMask = LaneMask::MAX >> (8 - LANES);

    /// One element in the form that is the cheapest to join.
    type Lane: Copy;

    fn join_lanes(lanes: [&Self::Lane; LANES]) -> Self;
    fn split_lanes(self) -> [Self::Lane; LANES];
    fn from_lanes(lanes: [&Limbs; LANES]) -> Self;
    fn to_lanes(self) -> [Limbs; LANES];
    fn add(&self, other: &Self) -> Self;
    fn subtract(&self, other: &Self) -> Self;
    fn multiply(&self, other: &Self) -> Self;
    fn square(&self) -> Self;
    /// Takes the lanes in `mask` from `other`.
    fn replace_lanes(&mut self, mask: LaneMask, other: &Self);

    #[inline(always)]
    fn from_limbs(limbs: &Limbs) -> Self {
        Self::from_lanes([limbs; LANES])
    }

    #[inline(always)]
    fn from_integer(value: u8) -> Self {
        Self::from_limbs(&[value.into(), 0, 0, 0, 0])
    }

    /// Reads the low 255 bits of each little-endian encoding, which may exceed p.
    #[inline(always)]
    fn from_bytes(encodings: &[[u8; 32]; LANES]) -> Self {
        let lanes = encodings.map(|bytes| {
            std::array::from_fn(|limb_index| {
                let bit_offset = limb_index * LIMB_BITS as usize;
                let byte_offset = (bit_offset / 8).min(24);
                let word: u64 = bytemuck::pod_read_unaligned(&bytes[byte_offset..][..8]);
                (word >> (bit_offset - 8 * byte_offset)) & LIMB_MASK
            })
        });
        Self::from_lanes(lanes.each_ref())
    }

    /// Raises to (p - 5) / 8 = 2^252 - 3. Each step waits for the previous one, so two chains overlap.
    #[inline(always)]
    fn raise_to_root_exponent(mut pair: [Self; 2]) -> [Self; 2] {
        /// A number of squarings, and the index of the earlier power that then multiplies. The powers
        /// are 2^n - 1 for n = 1, 2, 4, 5, 10, 20, 25, 50, 100, 125 and 250, and the result.
        const STEPS: [(u32, usize); 11] = [
            (1, 0),
            (2, 1),
            (1, 0),
            (5, 3),
            (10, 4),
            (5, 3),
            (25, 6),
            (50, 7),
            (25, 6),
            (125, 9),
            (2, 0),
        ];
        let mut powers = [pair; STEPS.len()];
        for (index, (square_count, factor_index)) in STEPS.into_iter().enumerate() {
            powers[index] = pair;
            for _ in 0..square_count {
                pair = [pair[0].square(), pair[1].square()];
            }
            for (power, factor) in pair.iter_mut().zip(&powers[factor_index]) {
                *power = power.multiply(factor);
            }
        }
        pair
    }

    fn find_zero_lanes(&self) -> LaneMask {
        to_lane_mask(
            self.to_lanes()
                .map(|limbs| to_canonical_limbs(limbs) == [0; LIMB_COUNT]),
        )
    }

    fn find_odd_lanes(&self) -> LaneMask {
        to_lane_mask(
            self.to_lanes()
                .map(|limbs| to_canonical_limbs(limbs)[0] & 1 == 1),
        )
    }
}

pub(super) fn to_lane_mask<const LANES: usize>(flags: [bool; LANES]) -> LaneMask {
    flags
        .iter()
        .rfold(0, |mask, flag| mask << 1 | u8::from(*flag))
}

/// The unique limbs of the representative below p.
fn to_canonical_limbs(limbs: Limbs) -> Limbs {
    // A value is below 2p, and at least p exactly if adding 19 carries into bit 255.
    let quotient = limbs
        .iter()
        .fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
    let mut carry = 19 * quotient;
    limbs.map(|limb| {
        let sum = limb + carry;
        carry = sum >> LIMB_BITS;
        sum & LIMB_MASK
    })
}

/// Implements [`LaneField`] for a module's private `$elements` by its inherent methods, which need
/// `$feature`, and defines the only function through which other modules use that type.
macro_rules! implement_field {
    ($elements:ident, $lane:ident, $is_detected:ident, $($feature:tt),*) => {
        pub(in super::super) fn is_supported() -> bool {
            $(std::arch::$is_detected!($feature))&&*
        }

        /// See [`super::is_identity_multiple`].
        $(#[target_feature(enable = $feature)])*
        pub(in super::super) fn is_identity_multiple(
            terms: &[super::Term],
            exponent: usize,
        ) -> Option<bool> {
            super::is_identity_multiple::<LANE_COUNT, $elements>(terms, exponent)
        }

        impl super::field::LaneField<LANE_COUNT> for $elements {
            type Lane = $lane;

            implement_field! {
                join_lanes(lanes: [&$lane; LANE_COUNT]) -> Self;
                split_lanes(self: Self) -> [$lane; LANE_COUNT];
                from_lanes(lanes: [&Limbs; LANE_COUNT]) -> Self;
                to_lanes(self: Self) -> [Limbs; LANE_COUNT];
                add(self: &Self, other: &Self) -> Self;
                subtract(self: &Self, other: &Self) -> Self;
                multiply(self: &Self, other: &Self) -> Self;
                square(self: &Self) -> Self;
                replace_lanes(self: &mut Self, mask: LaneMask, other: &Self) -> ();
            }
        }
    };
    ($($method:ident($($argument:ident: $argument_type:ty),*) -> $output:ty;)*) => {$(
        #[inline(always)]
        #[allow(unused_unsafe, reason = "only intrinsics need the features")]
        fn $method($($argument: $argument_type),*) -> $output {
            // SAFETY: only `is_identity_multiple`, which requires the feature, uses this type.
            unsafe { Self::$method($($argument),*) }
        }
    )*};
}
pub(super) use implement_field;
