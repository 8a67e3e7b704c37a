//! Keeps the previous network time after many neighbors have failed together.

use std::collections::BTreeSet;

use tokio::time::Instant;

use crate::record::MachineHash;
use crate::timing::{ASSUMPTION_LIFETIME, DETECTION_TIME};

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
