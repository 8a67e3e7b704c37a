//! Notices when many neighbors fail together, so that their addresses are kept and probed, and
//! network time continues. No I/O.

use std::collections::{BTreeSet, VecDeque};

use tokio::time::Instant;

use super::record::MachineHash;
use super::timing::{ASSUMPTION_LIFETIME, DETECTION_TIME, EVENT_LIFETIME};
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

/// The network time from before a silent failure, which may be the first of a partition. A minority of
/// wrong clocks can be the majority of one side.
pub(super) struct Holdover {
    pub offset_us: i64,
    /// The other machines that were online before the failure.
    machines: BTreeSet<MachineHash>,
    started_at: Instant,
    /// Whether over a quarter of `machines` are offline.
    is_mass_loss: bool,
    /// When `is_mass_loss` was last seen to be true, or else `started_at`.
    renewed_at: Instant,
}

impl Holdover {
    pub fn new(offset_us: i64, machines: BTreeSet<MachineHash>, now: Instant) -> Self {
        Self {
            offset_us,
            machines,
            started_at: now,
            is_mass_loss: false,
            renewed_at: now,
        }
    }

    /// `online_machines` must be distinct.
    pub fn set_online_machines(&mut self, online_machines: impl Iterator<Item = MachineHash>) {
        let online_count = online_machines
            .filter(|it| self.machines.contains(it))
            .count();
        self.is_mass_loss = 4 * online_count < 3 * self.machines.len();
    }

    /// Returns whether the holdover has ended. It outlasts a mass loss by [`DETECTION_TIME`], because the
    /// failures and the returns of a partition are seen one by one.
    pub fn poll_expiry(&mut self, now: Instant) -> bool {
        if self.is_mass_loss {
            self.renewed_at = now;
        }
        now - self.renewed_at > DETECTION_TIME || now - self.started_at > ASSUMPTION_LIFETIME
    }
}
