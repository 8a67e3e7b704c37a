//! Estimates the differences that cancel in a region's counts because both sides lack records.

use crate::histogram::HistogramPair;
use crate::policy::Mismatch;

/// A variance this many standard errors above that of a one-sided difference is no coincidence.
const SIGNIFICANT_DEVIATIONS: f64 = 3.0;

/// Estimates, for one group of sibling regions, the differences that their counts hide because
/// both sides lack records.
///
/// If d differences fall on random sides, the squared count difference has the mean d. If they all
/// fall on one side, no sibling has a count difference of the other sign.
#[derive(Default)]
pub(crate) struct TwoSidedEstimator {
    surplus_squares: f64,
    deficit_squares: f64,
    balanced_mismatch_count: f64,
    shared_count: f64,
}

impl TwoSidedEstimator {
    pub fn add_region(&mut self, count: usize, remote_count: usize, is_resolved: bool) {
        if count.min(remote_count) > 0 {
            self.surplus_squares += (count.saturating_sub(remote_count) as f64).powi(2);
            self.deficit_squares += (remote_count.saturating_sub(count) as f64).powi(2);
            self.balanced_mismatch_count += f64::from(count == remote_count && !is_resolved);
            self.shared_count += count.min(remote_count) as f64;
        }
    }

    /// Uses the parts of the region's histograms instead of its siblings, if it has any.
    pub fn estimate_differences(&self, mismatch: &Mismatch) -> f64 {
        if let Some(histograms) = &mismatch.histograms {
            return estimate_from_histograms(histograms);
        }
        let squares = (self.surplus_squares + self.deficit_squares)
            .min(6.0 * self.surplus_squares.min(self.deficit_squares));
        let density = squares.max(2.0 * self.balanced_mismatch_count) / self.shared_count.max(1.0);
        density.min(1.0) * mismatch.count.min(mismatch.remote_count) as f64
    }
}

/// The number of differences, or 0 if they all seem to fall on one side. The variance of a part's
/// count difference equals its mean number of differences, whatever their sides.
fn estimate_from_histograms(histograms: &HistogramPair) -> f64 {
    let (mut sum, mut absolute_sum, mut square_sum) = (0.0, 0.0, 0.0);
    for (count, remote_count) in histograms.iter_counts(histograms.part_count()) {
        let difference = count as f64 - remote_count as f64;
        sum += difference;
        absolute_sum += difference.abs();
        square_sum += difference * difference;
    }
    let part_count = histograms.part_count() as f64;
    let freedom_degrees = (part_count - 1.0).max(1.0);
    let estimate = (square_sum * part_count - sum * sum) / freedom_degrees;
    // The cube root of a sample variance is almost normally distributed (Wilson-Hilferty).
    let cube_root = 1.0 + SIGNIFICANT_DEVIATIONS * (2.0 / (9.0 * freedom_degrees)).sqrt();
    let max_one_sided = sum.abs() * cube_root * cube_root * cube_root;
    if absolute_sum > sum.abs() || estimate > max_one_sided {
        estimate.max(absolute_sum)
    } else {
        0.0
    }
}

/// The expected number of pairs of differing records, one from each side, that a filter missed.
/// Both arrays have the receiver's count first, then that of the filter's sender.
pub(crate) fn estimate_false_matches(
    counts: [usize; 2],
    unmatched_counts: [usize; 2],
    tag_bits: u32,
) -> f64 {
    let value_count = counts[1].max(1) as f64 * f64::from(1 << tag_bits);
    let [own, remote] = [0, 1].map(|side| {
        // The odds of a false match are exp(load) - 1. Its series is the same on every platform.
        let load = counts[1 - side] as f64 / value_count;
        unmatched_counts[side] as f64 * load * (1.0 + load / 2.0)
    });
    own.min(remote)
}
