//! The one task that feeds the queue with events and runs its jobs.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_core::{AddressRange, RingMap};
use lumen_net::{Task as Spawned, align_deadline};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::{Notify, RwLock};
use tokio::time::{Instant, sleep_until};

use super::queue::{MAX_INTERVAL, MIN_INTERVAL, RepairJob, RepairQueue, RepairTask};
use super::{Repair, RepairState, delivery, gossip};
use crate::replication::Replication;
use crate::services::Services;
use crate::slice::SliceManager;

/// All own saves are offered again after this time, even if no lineage has changed.
const FULL_AUDIT_INTERVAL: Duration = Duration::from_hours(24);

struct RepairDriver {
    repair: Arc<Repair>,
    /// Dropping a value cancels its job.
    jobs: BTreeMap<u64, Spawned<()>>,
    /// The membership epoch of the previous update.
    epoch: Option<u64>,
    audit_reset_at: Instant,
}

pub(super) async fn run_driver(repair: Arc<Repair>) {
    let mut slice_changes = repair.slice.watch_slice();
    let mut duty_changes = repair.slice.watch_duties();
    let mut quorum_changes = repair.services.voting.watch_missing_quorums();
    let mut recovery_changes = repair.services.voting.watch_recovery_times();
    let mut driver = RepairDriver {
        repair: repair.clone(),
        jobs: BTreeMap::new(),
        epoch: None,
        audit_reset_at: Instant::now(),
    };
    loop {
        let wake_time = (repair.slice.get_sized_range())
            .and_then(|slice_range| driver.update_jobs(slice_range));
        let mut wake_time = wake_time.unwrap_or(Instant::now() + MAX_INTERVAL);
        if wake_time > Instant::now() + MIN_INTERVAL {
            wake_time = align_deadline(wake_time);
        }
        tokio::select! {
            biased;
            () = repair.state_changed.notified() => {}
            _ = slice_changes.changed() => {}
            // The first sizing in an epoch need not change the slice.
            _ = duty_changes.changed() => {}
            // The pending writes of a partition's smaller side are at no voter, so no catch-up fetches them.
            Ok(()) = quorum_changes.changed() => if quorum_changes.borrow().is_empty() && !repair.services.network.is_saturated() {
                repair.request_task(RepairTask::Gossip);
                // The other side may have had a recovery, which has abandoned saves of this peer.
                repair.request_task(RepairTask::Audit);
            },
            Ok(()) = recovery_changes.changed() => if repair.find_missed_recovery().is_some() {
                repair.request_task(RepairTask::Audit);
            },
            // Other holders may lack the same record.
            () = repair.replication.wait_for_gossip_repair() => if !repair.services.network.is_saturated() {
                repair.request_task(RepairTask::Gossip);
            },
            () = sleep_until(wake_time) => {}
        }
    }
}

impl RepairDriver {
    /// Applies the slice and the epoch, and starts the due jobs. Returns when the next is due.
    fn update_jobs(&mut self, slice_range: AddressRange) -> Option<Instant> {
        let repair = &self.repair;
        repair.finish_audit();
        let (now, epoch) = (
            Instant::now(),
            repair.services.membership.get_neighborhood().epoch,
        );
        let RepairState {
            queue,
            audited_lineages,
            ..
        } = &mut *repair.state.lock();
        queue.handle_slice(now, slice_range);
        let is_new_epoch = self.epoch.replace(epoch) != Some(epoch);
        if is_new_epoch {
            queue.handle_reconnection(now);
        }
        if is_new_epoch || now >= self.audit_reset_at + FULL_AUDIT_INTERVAL {
            (*audited_lineages, self.audit_reset_at) = (Default::default(), now);
        }
        while let Some(job) = queue.poll_job(now) {
            let spawned = repair
                .services
                .executor()
                .spawn_task(run_job(repair.clone(), job));
            self.jobs.insert(job.id, spawned);
        }
        self.jobs.retain(|id, _| queue.is_running(*id));
        queue.poll_timeout()
    }
}

async fn run_job(repair: Arc<Repair>, job: RepairJob) {
    let missed_recovery = (repair.find_missed_recovery()).filter(|_| job.task == RepairTask::Audit);
    let mut progress = match job.task {
        RepairTask::Gossip => Box::pin(gossip::run_gossip_job(&repair)).await,
        _ => Box::pin(delivery::run_delivery_job(&repair, job)).await,
    };
    if let (Some(recovery_time), false) = (missed_recovery, progress.has_failed) {
        let range = job.get_passed_range(progress);
        progress.has_failed = !repair.try_add_audited_range(recovery_time, range).await;
    }
    // Under saturation, records are more often late than lost. Handoff frees space, so it goes on.
    progress.has_repaired &=
        job.task == RepairTask::Handoff || !repair.services.network.is_saturated();
    (repair.state.lock().queue).handle_progress(Instant::now(), job.id, progress);
    repair.state_changed.notify_one();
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
            audit_progress: Default::default(),
            retraction_checkpoints: RingMap::default(),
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
        (repair.services.executor()).spawn_detached(run_driver(repair.clone()));
        repair
    }
}
