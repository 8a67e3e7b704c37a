//! The curve arithmetic of a batch equation, and the choice of its instructions at run time.

#[cfg(target_arch = "x86_64")]
mod ifma;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};

/// The product of a scalar and an encoded point.
pub(crate) type Term = (Scalar, CompressedEdwardsY);

/// Whether every point decodes under ZIP-215 and the cofactor times the sum of `terms` is the identity.
pub fn is_small_order_sum(terms: &[Term]) -> bool {
    #[cfg(target_arch = "x86_64")]
    if terms.len() >= ifma::MIN_TERM_COUNT && ifma::is_supported() {
        // SAFETY: the CPU has the features that the function enables.
        return unsafe { ifma::is_small_order_sum(terms) };
    }
    compute_portable_sum(terms).is_some_and(|sum| sum.is_small_order())
}

fn compute_portable_sum(terms: &[Term]) -> Option<EdwardsPoint> {
    EdwardsPoint::optional_multiscalar_mul(
        terms.iter().map(|(scalar, _)| scalar),
        terms.iter().map(|(_, encoding)| encoding.decompress()),
    )
}
