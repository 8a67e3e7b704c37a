//! The one exception to the promise that `not_found` and listings are right.
//!
//! The model and the history checker fill in a [`Miss`] from what really happened, not from a
//! peer's state. A miss that is not exempt is a bug.

use std::time::Duration;

use crate::WRITE_QUORUM;
use crate::claim::MAX_SHORT_OUTAGE;

/// Fewer machines that are lost at once cannot have saved a record among themselves.
const MIN_LOST_MACHINE_COUNT: usize = WRITE_QUORUM + 1;
/// After this time, churn explains the absence of fewer than half of the machines.
const MASS_LOSS_LIFETIME: Duration = Duration::from_hours(1);

/// The facts about a saved record, over 10 minutes old, that a reader reported as absent.
#[derive(Clone, Debug, Default)]
pub struct Miss {
    /// A copy is on a machine that the reader can reach. One that is switched off is unreachable,
    /// and so are silent holders on fewer machines than a write quorum, recently lost holders included.
    pub is_copy_reachable: bool,
    /// A reachable complete holder has had the time, the link and the room to fetch the record from
    /// a copy, or descends from a store that has.
    pub has_due_ancestor: bool,
    /// A reachable holder knows of a write quorum of `partial` holders from an outage that has not
    /// returned, whose departure no reachable store has seen, and whose loss no operator has accepted.
    pub has_missing_partial_quorum: bool,
    /// The losses that the reader and the reachable holders have seen, and that no operator has accepted.
    pub mass_losses: Vec<MassLoss>,
    /// The outages that the reachable holders can know of, also from a store that has since departed,
    /// and that no operator has accepted.
    pub outages: Vec<Outage>,
}

/// Neighbor machines that a peer lost within 5 minutes, without an announcement.
#[derive(Clone, Copy, Debug)]
pub struct MassLoss {
    /// Those that have not returned.
    pub lost_machine_count: usize,
    /// The other machines among its neighbors at that time.
    pub remaining_machine_count: usize,
    /// The time since.
    pub age: Duration,
}

impl MassLoss {
    /// Whether it is at most a quarter of the machines, or less than half and an hour ago.
    pub fn resembles_churn(&self) -> bool {
        let (lost_count, remaining_count) = (self.lost_machine_count, self.remaining_machine_count);
        lost_count < MIN_LOST_MACHINE_COUNT
            || 3 * lost_count <= remaining_count
            || (lost_count < remaining_count && self.age >= MASS_LOSS_LIFETIME)
    }
}

/// The end of the last complete period of a reachable store, if no other reachable store descends
/// from one that was complete afterward, or less than [`TIME_RESOLUTION`](crate::TIME_RESOLUTION) before an outage that
/// resembled churn.
#[derive(Clone, Copy, Debug)]
pub struct Outage {
    /// The time until a reachable store, or one of its ancestors, was complete again.
    pub duration: Duration,
    /// The machines of the holders that the store had last recorded. 0 if it was never complete.
    pub last_machine_count: usize,
    /// Those of them that have not returned.
    pub missing_machine_count: usize,
    /// Those that have returned with an empty store, or with one from before that period.
    pub outdated_machine_count: usize,
}

impl Outage {
    /// Whether all last holders are accounted for, or holders that had stayed online would have
    /// seen the same, as churn.
    pub fn resembles_churn(&self) -> bool {
        let lost_count = self.missing_machine_count + self.outdated_machine_count;
        let is_small_loss = lost_count < WRITE_QUORUM && 2 * lost_count < self.last_machine_count;
        (self.missing_machine_count == 0 && lost_count < self.last_machine_count)
            || (self.duration <= MAX_SHORT_OUTAGE && is_small_loss)
    }
}

impl Miss {
    /// Whether every copy is unreachable, and nothing that a reachable holder has stored or seen
    /// distinguishes that from churn.
    pub fn is_exempt(&self) -> bool {
        !self.is_copy_reachable
            && !self.has_due_ancestor
            && !self.has_missing_partial_quorum
            && self.mass_losses.iter().all(MassLoss::resembles_churn)
            && self.outages.iter().all(Outage::resembles_churn)
    }
}
