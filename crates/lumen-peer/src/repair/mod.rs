//! Keeps records on their holders: gossip, handoff, the author's audit of its saves, and `leave`.
//!
//! `queue` decides which range is repaired when, and `driver` runs its jobs: `gossip`
//! inside the slice, and `delivery` outside it. docs/repair.md states the invariants.

mod confirmations;
mod delivery;
mod driver;
mod gossip;
mod leave;
mod queue;

use std::sync::{Arc, Weak};
use std::time::Duration;

pub use leave::LeaveProgress;
use lumen_core::{AddressRange, Problem, RingMap};
use lumen_quorum::Lineage;
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, RwLock};
use tokio::time::Instant;

use self::leave::Departure;
use self::queue::{RepairQueue, RepairTask};
use crate::placement::HANDOFF_MACHINE_COUNT;
use crate::replication::Replication;
use crate::services::{Services, deref_to_services};
use crate::slice::SliceManager;

/// Gossip brings a record to all holders within this time.
const RETRACTION_SPREAD_TIME: Duration = Duration::from_mins(3);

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
    services: Arc<Services>,
    slice: Arc<SliceManager>,
    pub replication: Arc<Replication>,
    state: Mutex<RepairState>,
    /// Wakes the driver after a change of `state`.
    state_changed: Notify,
    /// Whether a departure has finished. Each append of own records holds the read lock.
    has_left: RwLock<bool>,
}

deref_to_services!(Repair);

struct RepairState {
    queue: RepairQueue,
    /// The lineages under which the holders have confirmed the own saves in this membership epoch.
    audited_lineages: RingMap<Vec<Lineage>>,
    /// Until then, a holder may confirm a withdrawn record because it has yet to get the retraction.
    provisional_audit_end: Instant,
    /// Alive while the peer is leaving.
    departure: Weak<Departure>,
}

impl Repair {
    /// Starts the driver.
    pub fn start(
        services: Arc<Services>,
        slice: Arc<SliceManager>,
        replication: Arc<Replication>,
    ) -> Arc<Self> {
        let random_offset = services.environment.with_rng(|rng| rng.random());
        let state = RepairState {
            queue: RepairQueue::new(Instant::now(), random_offset),
            audited_lineages: RingMap::default(),
            provisional_audit_end: Instant::now(),
            departure: Weak::new(),
        };
        let repair = Arc::new(Self {
            services,
            slice,
            replication,
            state: Mutex::new(state),
            state_changed: Notify::new(),
            has_left: RwLock::default(),
        });
        (repair.executor()).spawn_detached(driver::run_driver(repair.clone()));
        repair
    }

    pub fn get_status(&self) -> RepairStatus {
        let queue = &self.state.lock().queue;
        RepairStatus {
            running_job_count: queue.get_running_job_count() as u64,
            is_auditing: queue.is_auditing(Instant::now()),
            is_handoff_stalled: queue.is_stalled(RepairTask::Handoff),
        }
    }

    /// Makes the next audits offer the saves in `ranges` again, which fetches their retractions.
    pub fn repeat_audit(&self, ranges: Vec<AddressRange>) {
        let state = &mut *self.state.lock();
        state.provisional_audit_end = Instant::now() + RETRACTION_SPREAD_TIME;
        ranges
            .into_iter()
            .for_each(|range| state.audited_lineages.remove(range));
    }

    fn request_task(&self, task: RepairTask) {
        self.state.lock().queue.handle_request(Instant::now(), task);
        self.state_changed.notify_one();
    }
}
