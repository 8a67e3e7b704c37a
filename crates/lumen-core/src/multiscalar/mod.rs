//! The curve arithmetic of a batch equation, and the choice of its instructions at run time.

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod lanes;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};

/// The product of a scalar and an encoded point.
pub(crate) type Term = (Scalar, CompressedEdwardsY);

/// Whether every point decodes under ZIP-215 and the cofactor times the sum of `terms` is the identity.
pub fn is_small_order_sum(terms: &[Term]) -> bool {
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    {
        const COFACTOR_BITS: usize = 3;
        // With fewer terms, the fixed cost of the buckets exceeds the gain.
        #[cfg(target_arch = "x86_64")]
        const MIN_IFMA_TERM_COUNT: usize = 32;
        const MIN_FMA_TERM_COUNT: usize = 96;

        #[cfg(target_arch = "x86_64")]
        if terms.len() >= MIN_IFMA_TERM_COUNT && lanes::ifma::is_supported() {
            // SAFETY: the CPU has the feature that the function enables.
            return unsafe { lanes::ifma::is_identity_multiple(terms, COFACTOR_BITS) }
                == Some(true);
        }
        if terms.len() >= MIN_FMA_TERM_COUNT && lanes::fma::is_supported() {
            // SAFETY: as above.
            return unsafe { lanes::fma::is_identity_multiple(terms, COFACTOR_BITS) } == Some(true);
        }
    }
    compute_portable_sum(terms).is_some_and(|sum| sum.is_small_order())
}

fn compute_portable_sum(terms: &[Term]) -> Option<EdwardsPoint> {
    EdwardsPoint::optional_multiscalar_mul(
        terms.iter().map(|(scalar, _)| scalar),
        terms.iter().map(|(_, encoding)| encoding.decompress()),
    )
}
