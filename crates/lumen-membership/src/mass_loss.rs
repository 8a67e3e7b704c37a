//! Notices when many neighbors fail together, so that their addresses are kept and probed, and
//! network time continues. No I/O.

use std::collections::VecDeque;

use tokio::time::Instant;

use super::timing::EVENT_LIFETIME;
use super::view::MAX_MEMBERS;

const MIN_LOST_MACHINE_COUNT: usize = 4;

/// The machines that have failed within [`EVENT_LIFETIME`].
#[derive(Default)]
pub(super) struct MassLossDetector {
    loss_times: VecDeque<Instant>,
    detected_at: Option<Instant>,
}

impl MassLossDetector {
    /// Returns whether over a quarter of the machines have failed recently, `lost_count` of them now.
    pub fn record_losses(
        &mut self,
        lost_count: usize,
        remaining_count: usize,
        now: Instant,
    ) -> bool {
        self.loss_times.extend(std::iter::repeat_n(now, lost_count));
        while self.loss_times.len() > MAX_MEMBERS
            || (self.loss_times.front()).is_some_and(|time| now - *time > EVENT_LIFETIME)
        {
            self.loss_times.pop_front();
        }
        let recent_count = self.loss_times.len();
        let is_mass_loss = lost_count > 0
            && recent_count >= MIN_LOST_MACHINE_COUNT
            && 3 * recent_count > remaining_count;
        self.detected_at = is_mass_loss.then_some(now).or(self.detected_at);
        is_mass_loss
    }

    /// Whether there was a mass loss within [`EVENT_LIFETIME`].
    pub fn is_recent(&self, now: Instant) -> bool {
        self.detected_at
            .is_some_and(|time| now - time <= EVENT_LIFETIME)
    }
}
