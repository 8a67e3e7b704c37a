//! Differential tests against curve25519-dalek. They cover the instruction sets that the CPU has.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::multiscalar::compute_portable_sum;

/// Checks that all implementations refuse `terms`, or give exactly the same point.
fn check_sum(terms: &[Term]) {
    let sum = compute_portable_sum(terms);
    for (offset, expected) in [(EIGHT_TORSION[0], true), (EIGHT_TORSION[4], false)] {
        let negation = (Scalar::ONE, (offset - sum.unwrap_or_default()).compress());
        check_verdict(&[terms, &[negation]].concat(), 0, sum.map(|_| expected));
    }
    check_verdict(terms, 3, sum.map(|sum| sum.is_small_order()));
}

fn check_verdict(terms: &[Term], exponent: usize, expected: Option<bool>) {
    // SAFETY: each function runs only if the CPU has the feature that it enables.
    let verdicts = unsafe {
        [
            fma::is_supported().then(|| fma::is_identity_multiple(terms, exponent)),
            #[cfg(target_arch = "x86_64")]
            ifma::is_supported().then(|| ifma::is_identity_multiple(terms, exponent)),
        ]
    };
    for verdict in verdicts.into_iter().flatten() {
        assert_eq!(
            verdict, expected,
            "verdicts = {verdicts:?}, terms = {terms:?}"
        );
    }
}

fn draw_term(rng: &mut ChaCha8Rng) -> Term {
    let scalar = match rng.random_range(0..8) {
        0 => Scalar::from(rng.random_range(0..3_u8)),
        1 => -Scalar::ONE,
        2 => Scalar::from_bytes_mod_order([rng.random_range(0x7f..=0x81); 32]),
        3..6 => Scalar::from(rng.random::<u128>()),
        _ => Scalar::from_bytes_mod_order(rng.random()),
    };
    let point = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(rng.random()));
    (
        scalar,
        (point + EIGHT_TORSION[rng.random_range(0..8)]).compress(),
    )
}

#[test]
fn sums_of_distinct_and_repeated_points_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for term_count in (0..70).chain([255, 256, 257, 5000]) {
        let terms: Vec<_> = (0..term_count).map(|_| draw_term(&mut rng)).collect();
        check_sum(&terms);
        check_sum(&vec![draw_term(&mut rng); term_count]);
    }
    for point in EIGHT_TORSION {
        check_sum(&[(Scalar::ONE, point.compress())]);
    }
}

#[test]
fn non_canonical_small_order_and_invalid_encodings_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    for distance in 0..40 {
        for fill_byte in [0, 0xff] {
            let mut encoding = [fill_byte; 32];
            encoding[0] ^= distance;
            encodings.push(encoding);
        }
    }
    encodings.extend((0..200).map(|_| rng.random::<[u8; 32]>()));
    for mut encoding in encodings {
        for _ in 0..2 {
            encoding[31] ^= 0x80;
            let mut terms: Vec<_> = (0..11).map(|_| draw_term(&mut rng)).collect();
            terms[rng.random_range(0..11)] = (Scalar::ONE, CompressedEdwardsY(encoding));
            check_sum(&terms);
        }
    }
}

pub(super) fn check_extreme_limbs<const LANES: usize, F: LaneField<LANES>>() {
    const LIMBS: [u64; 6] = [
        0,
        1,
        (1 << 51) - 19,
        (1 << 51) - 1,
        1 << 51,
        (1 << 51) + (1 << 40) - 1,
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..20_000 {
        let [left, right] = [(); 2]
            .map(|()| F::from_limbs(&[(); 5].map(|()| LIMBS[rng.random_range(0..LIMBS.len())])));
        let product = left.multiply(&right);
        let expansion = left
            .square()
            .add(&right.square())
            .subtract(&product.add(&product));
        let difference = left.subtract(&right).square().subtract(&expansion);
        assert_eq!(difference.find_zero_lanes(), F::ALL_LANES);
        let one = difference.add(&F::from_integer(1));
        assert_eq!(
            (one.find_zero_lanes(), one.find_odd_lanes()),
            (0, F::ALL_LANES)
        );
    }
}
