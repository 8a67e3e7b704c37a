//! Summaries of measurements.

/// The nearest-rank quantile of `values`, for a `fraction` from 0 to 1; NaN without values.
pub fn compute_quantile(values: impl IntoIterator<Item = f64>, fraction: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    let rank = (fraction * values.len() as f64).ceil() as usize;
    values
        .get(rank.saturating_sub(1))
        .copied()
        .unwrap_or(f64::NAN)
}

#[test]
fn quantile_uses_the_nearest_rank() {
    let values = (1..=300).rev().map(f64::from);
    assert_eq!(
        [0.0, 0.5, 0.99, 1.0].map(|fraction| compute_quantile(values.clone(), fraction)),
        [1.0, 150.0, 297.0, 300.0]
    );
}
