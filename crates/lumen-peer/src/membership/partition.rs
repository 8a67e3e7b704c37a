//! Recognizes a partition from lost machines, and a ring merge from machines that appear.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::record::MachineHash;
use super::view::MAX_MEMBERS;

pub(super) const LOSS_WINDOW: Duration = Duration::from_secs(300);
const MIN_LOST_MACHINES: usize = 4;
const SUSPICION_LIFETIME: Duration = Duration::from_secs(3600);
const MERGE_WINDOW: Duration = Duration::from_secs(60);
/// A ring of fewer machines cannot have acknowledged a saved write.
const MIN_MERGED_MACHINES: usize = 3;
/// Machines that appear this soon after a merge belong to the same merge.
const MERGE_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspicion {
    missing_machines: BTreeSet<MachineHash>,
    /// The neighbor machines before the loss.
    original_machine_count: usize,
}

fn is_mass_loss(lost_count: usize, original_count: usize) -> bool {
    lost_count >= MIN_LOST_MACHINES && lost_count * 4 > original_count
}

#[derive(Default)]
pub(super) struct PartitionDetector {
    /// When each machine failed, and the number of neighbor machines just before.
    recent_losses: BTreeMap<MachineHash, (Instant, usize)>,
    /// With its expiry time.
    suspicion: Option<(Suspicion, Instant)>,
}

impl PartitionDetector {
    /// Records that `machines` failed, out of `machine_count` neighbor machines. Returns whether
    /// the recent losses indicate a partition.
    pub fn record_losses(
        &mut self,
        machines: impl IntoIterator<Item = MachineHash>,
        machine_count: usize,
        now: Instant,
    ) -> bool {
        self.recent_losses
            .retain(|_, (lost_at, _)| now - *lost_at <= LOSS_WINDOW);
        let earlier_count = self.recent_losses.len();
        self.recent_losses.extend(
            machines
                .into_iter()
                .map(|machine| (machine, (now, machine_count))),
        );
        let original_machine_count = self
            .recent_losses
            .values()
            .min()
            .map_or(machine_count, |(_, count)| *count);
        let is_partition = self.recent_losses.len() > earlier_count
            && is_mass_loss(self.recent_losses.len(), original_machine_count);
        if is_partition {
            let earlier = self.suspicion.take();
            let earlier_machines = earlier
                .into_iter()
                .flat_map(|(suspicion, _)| suspicion.missing_machines);
            let machines = self.recent_losses.keys().copied().chain(earlier_machines);
            let suspicion = Suspicion {
                missing_machines: machines.take(MAX_MEMBERS).collect(),
                original_machine_count,
            };
            self.suspicion = Some((suspicion, now + SUSPICION_LIFETIME));
        }
        is_partition
    }

    /// Records that a peer on `machine` is online.
    pub fn record_return(&mut self, machine: MachineHash) {
        self.recent_losses.remove(&machine);
        self.suspicion.take_if(|(suspicion, _)| {
            suspicion.missing_machines.remove(&machine);
            !is_mass_loss(
                suspicion.missing_machines.len(),
                suspicion.original_machine_count,
            )
        });
    }

    /// Ends a suspicion that has reached its lifetime, and returns whether it did.
    pub fn expire_suspicion(&mut self, now: Instant) -> bool {
        self.suspicion
            .take_if(|(_, expires_at)| *expires_at <= now)
            .is_some()
    }

    /// The current suspicion and its remaining lifetime.
    pub fn export_suspicion(&self, now: Instant) -> Option<(Suspicion, Duration)> {
        let (suspicion, expires_at) = self.suspicion.clone()?;
        Some((suspicion, expires_at.saturating_duration_since(now)))
    }

    /// Continues with what [`Self::export_suspicion`] returned `downtime` ago.
    pub fn restore_suspicion(
        &mut self,
        exported: Option<(Suspicion, Duration)>,
        downtime: Duration,
        now: Instant,
    ) {
        self.suspicion = exported.and_then(|(suspicion, lifetime)| {
            Some((suspicion, now + lifetime.checked_sub(downtime)?))
        });
    }

    pub fn is_partition_suspected(&self) -> bool {
        self.suspicion.is_some()
    }
}

#[derive(Default)]
pub(super) struct MergeDetector {
    recent_arrivals: BTreeMap<MachineHash, Instant>,
    merged_at: Option<Instant>,
}

impl MergeDetector {
    /// Records a machine that was online in another ring. Returns whether it reveals a new merge.
    pub fn record_arrival(&mut self, machine: MachineHash, now: Instant) -> bool {
        if self
            .merged_at
            .is_some_and(|merged_at| now - merged_at < MERGE_DURATION)
        {
            return false;
        }
        self.recent_arrivals
            .retain(|_, arrived_at| now - *arrived_at <= MERGE_WINDOW);
        self.recent_arrivals.insert(machine, now);
        let is_merge = self.recent_arrivals.len() >= MIN_MERGED_MACHINES;
        if is_merge {
            self.recent_arrivals.clear();
            self.merged_at = Some(now);
        }
        is_merge
    }
}
