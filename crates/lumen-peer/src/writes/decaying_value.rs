//! Exponentially weighted sums, for admission control.

/// A value that decays exponentially with a time constant of `SECONDS`.
#[derive(Debug, Default)]
pub(super) struct DecayingValue<const SECONDS: u32>(pub f64);

impl<const SECONDS: u32> DecayingValue<SECONDS> {
    pub fn apply_decay(&mut self, elapsed_seconds: f64) {
        self.0 *= (-elapsed_seconds / f64::from(SECONDS)).exp();
    }

    /// The average rate per second at which the value was increased.
    pub fn get_rate(&self) -> f64 {
        self.0 / f64::from(SECONDS)
    }
}
