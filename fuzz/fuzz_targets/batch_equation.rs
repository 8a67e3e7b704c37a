//! Compares the curve arithmetic of batch verification with curve25519-dalek.

#![no_main]

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use lumen_core::is_small_order_sum;

/// Enough terms with a zero scalar to select the SIMD code.
const PADDING_TERM_COUNT: usize = 160;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut terms =
        vec![(Scalar::ZERO, CompressedEdwardsY::default()); PADDING_TERM_COUNT + input.len() % 8];
    let mut sum = EdwardsPoint::default();
    for [scalar_bytes, point_bytes] in input.as_chunks::<32>().0.as_chunks().0 {
        let (scalar, encoding) = (
            Scalar::from_bytes_mod_order(*scalar_bytes),
            CompressedEdwardsY(*point_bytes),
        );
        terms.push((scalar, encoding));
        if let Some(point) = encoding.decompress() {
            sum += EdwardsPoint::vartime_multiscalar_mul([scalar], [point]);
        } else {
            let unscaled: Vec<_> = terms.iter().map(|term| (Scalar::ZERO, term.1)).collect();
            assert!(!is_small_order_sum(&unscaled));
            terms.pop();
        }
    }
    assert_eq!(is_small_order_sum(&terms), sum.is_small_order());
    for (last_point, expected) in [(-sum, true), (ED25519_BASEPOINT_POINT - sum, false)] {
        let extended = [&terms[..], &[(Scalar::ONE, last_point.compress())]].concat();
        assert_eq!(is_small_order_sum(&extended), expected);
    }
});
