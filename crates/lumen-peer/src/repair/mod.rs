//! Keeps records on their holders: gossip, handoff, the author's audit of its saves, and `leave`.
//!
//! `queue` decides which range is repaired when, and `driver` runs its jobs: `gossip`
//! inside the slice, and `delivery` outside it. docs/repair.md states the invariants.

mod confirmations;
mod delivery;
mod driver;
mod gossip;
mod leave;
mod missed_recovery;
mod queue;
mod retractions;

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

pub use leave::LeaveProgress;
use lumen_core::{IdPrefix, PeerId, Problem, RingMap};
use lumen_quorum::Lineage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, RwLock};
use tokio::time::Instant;

use self::missed_recovery::AuditProgress;
use self::queue::{RepairQueue, RepairTask};
use crate::placement::HANDOFF_MACHINE_COUNT;
use crate::reads::RetractionCursor;
use crate::replication::Replication;
use crate::services::Services;
use crate::slice::SliceManager;

/// The state of the repair queue.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RepairStatus {
    /// The jobs in progress.
    pub running_job_count: u64,
    /// Whether the peer is verifying that the network has its saves.
    pub is_auditing: bool,
    /// Whether records outside the slice have lacked confirmations in several attempts.
    pub is_handoff_stalled: bool,
}

impl RepairStatus {
    pub(crate) fn find_problem(&self) -> Option<Problem> {
        let message = format!(
            "Records outside the slice keep their disk space, because fewer than \
            {HANDOFF_MACHINE_COUNT} other machines are complete there and have room for them. Bring \
            more machines online, or ask their operators to raise `--disk-quota`."
        );
        (self.is_handoff_stalled).then(|| Problem::new("handoff_stalled", message))
    }
}

/// The handle of a peer's repair queue.
pub(crate) struct Repair {
    pub services: Arc<Services>,
    slice: Arc<SliceManager>,
    pub replication: Arc<Replication>,
    state: Mutex<RepairState>,
    /// Wakes the driver after a change of `state`.
    state_changed: Notify,
    /// Whether a departure has finished. Each append of own records holds the read lock.
    has_left: RwLock<bool>,
}

struct RepairState {
    queue: RepairQueue,
    /// The lineages under which the holders have confirmed the own saves in this membership epoch.
    audited_lineages: RingMap<Vec<Lineage>>,
    audit_progress: AuditProgress,
    retraction_checkpoints: RingMap<RetractionCheckpoint>,
    /// Alive while the peer is leaving.
    departure: Weak<Departure>,
}

impl Repair {
    pub fn get_status(&self) -> RepairStatus {
        let queue = &self.state.lock().queue;
        RepairStatus {
            running_job_count: queue.get_running_job_count() as u64,
            is_auditing: queue.is_auditing(Instant::now()),
            is_handoff_stalled: queue.is_stalled(RepairTask::Handoff),
        }
    }

    fn request_task(&self, task: RepairTask) {
        self.state.lock().queue.handle_request(Instant::now(), task);
        self.state_changed.notify_one();
    }
}

/// Shared by the running calls of [`Repair::leave_network`]. The last one restores the slice unless
/// the departure finished, also if it is canceled.
struct Departure {
    slice: Arc<SliceManager>,
    state: Mutex<DepartureState>,
}

#[derive(Default)]
struct DepartureState {
    /// The own records that 4 other machines have confirmed during this departure.
    handed_off_ids: BTreeSet<IdPrefix>,
    /// The membership epoch of those confirmations.
    epoch: u64,
    is_finished: bool,
}

impl Departure {
    pub fn is_handed_off(&self, id: &IdPrefix) -> bool {
        self.state.lock().handed_off_ids.contains(id)
    }

    /// Adds own records that were confirmed in the membership epoch `epoch`.
    pub fn add_handed_off_ids(&self, ids: &[IdPrefix], epoch: u64) {
        self.discard_earlier_epochs(epoch);
        let mut state = self.state.lock();
        if state.epoch == epoch {
            state.handed_off_ids.extend(ids);
        }
    }

    /// A suspend or an isolation can outlast every holder that has confirmed a record.
    fn discard_earlier_epochs(&self, epoch: u64) {
        let mut state = self.state.lock();
        if state.epoch < epoch {
            state.epoch = epoch;
            state.handed_off_ids.clear();
        }
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        if !self.state.get_mut().is_finished {
            self.slice.set_leaving(false);
        }
    }
}

/// Up to `cursor`, the holder had no retraction of a save that the own write log has before `write_position`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct RetractionCheckpoint {
    peer_id: PeerId,
    cursor: RetractionCursor,
    write_position: u64,
}
