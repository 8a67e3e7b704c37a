//! The one task that feeds the queue with events and runs its jobs.

use std::collections::BTreeMap;
use std::sync::Arc;

use lumen_core::{AddressRange, Timestamp};
use lumen_net::Task as Spawned;
use lumen_store::{StateFiles, Store, WriteState};
use tokio::time::{Instant, sleep_until};

use super::queue::{Job, MAX_INTERVAL, Task};
use super::{Repair, State, delivery, gossip, merge};

const CHECKPOINT_FILE: &str = "recheck";
const CHECKPOINT_FORMAT_VERSION: u16 = 1;
/// This many latest saves are audited at any age.
const MIN_AUDITED_SAVE_COUNT: usize = 1 << 12;

struct Driver {
    repair: Arc<Repair>,
    /// Dropping a value cancels its job.
    jobs: BTreeMap<u64, Spawned<()>>,
    /// Changes when further holders may have become reachable.
    connectivity: Option<(u64, u64, bool)>,
}

pub(super) async fn run_driver(repair: Arc<Repair>) {
    let mut stored_checkpoint = read_checkpoint(&repair).await;
    repair.state.lock().saves.checkpoint = stored_checkpoint;
    let mut slice_changes = repair.slice.watch_slice();
    let mut neighborhood_changes = repair.membership.watch_neighborhood();
    let mut driver = Driver {
        repair: repair.clone(),
        jobs: BTreeMap::new(),
        connectivity: None,
    };
    loop {
        let wake_time = (repair.slice.get_sized_range())
            .and_then(|(slice_range, _)| driver.update_jobs(slice_range));
        let checkpoint = repair.state.lock().saves.checkpoint;
        if std::mem::replace(&mut stored_checkpoint, checkpoint) != checkpoint {
            write_checkpoint(&repair, checkpoint).await;
        }
        tokio::select! {
            biased;
            () = repair.state_changed.notified() => {}
            _ = slice_changes.changed() => {}
            _ = neighborhood_changes.changed() => {}
            // Other holders may lack the same record.
            () = repair.replication.wait_for_gossip_repair() => if !repair.network.is_saturated() {
                repair.request_task(Task::Gossip);
            },
            () = sleep_until(wake_time.unwrap_or(Instant::now() + MAX_INTERVAL)) => {}
        }
    }
}

impl Driver {
    /// Applies the slice and the neighborhood, and starts the due jobs. Returns when the next is due.
    fn update_jobs(&mut self, slice_range: AddressRange) -> Option<Instant> {
        let repair = &self.repair;
        let neighborhood = repair.membership.get_neighborhood();
        if !neighborhood.is_known {
            return None;
        }
        let connectivity = (
            neighborhood.epoch,
            neighborhood.merge_count,
            neighborhood.is_partition_suspected,
        );
        let has_reconnected = self.connectivity.replace(connectivity) != Some(connectivity);
        let (now, network_time) = (Instant::now(), repair.membership.get_network_time());
        let State { queue, saves, .. } = &mut *repair.state.lock();
        if has_reconnected || !queue.has_work(Task::RecentAudit) && !queue.has_work(Task::FullAudit)
        {
            saves.update_audit_boundary(network_time);
        }
        let has_shrunk = !slice_range.contains_range(saves.set_slice(slice_range));
        queue.handle_slice(now, slice_range);
        if has_reconnected {
            queue.handle_reconnection(now);
        }
        if has_reconnected || has_shrunk {
            (repair.executor()).spawn_detached(update_audit_start(repair.clone()));
        }
        // Further rounds become due as holders appear and chunks become complete.
        if !neighborhood.merged_rings.is_empty() && !queue.has_work(Task::Merge) {
            queue.handle_request(now, Task::Merge);
        }
        while let Some(job) = queue.poll_job(now) {
            // Gossip runs about every `MAX_INTERVAL`. The checkpoint waits for the end of a suspected
            // partition, which the author may leave while all other copies remain there.
            if job.task == Task::Gossip
                && !queue.has_work(Task::RecentAudit)
                && !neighborhood.is_partition_suspected
            {
                saves.advance_checkpoint(network_time);
            }
            let spawned = repair.executor().spawn_task(run_job(repair.clone(), job));
            self.jobs.insert(job.id, spawned);
        }
        self.jobs.retain(|id, _| queue.is_running(*id));
        queue.poll_timeout()
    }
}

async fn run_job(repair: Arc<Repair>, job: Job) {
    let mut progress = match job.task {
        Task::Merge => Box::pin(merge::run_merge_job(&repair)).await,
        Task::Gossip => Box::pin(gossip::run_gossip_job(&repair)).await,
        _ => Box::pin(delivery::run_delivery_job(&repair, job)).await,
    };
    // Under saturation, records are more often late than lost. Handoff frees space, so it goes on.
    progress.has_repaired &= job.task == Task::Handoff || !repair.network.is_saturated();
    (repair.state.lock().queue).handle_progress(Instant::now(), job.id, progress);
    repair.state_changed.notify_one();
}

/// Extends the audits back to the oldest of the latest saves.
async fn update_audit_start(repair: Arc<Repair>) {
    let find_oldest_time = |store: &Store| {
        let ids = store.list_latest_saved_writes(Timestamp::MIN, MIN_AUDITED_SAVE_COUNT);
        match ids.first().map(|id| store.get_write_state(id)) {
            Some(Ok(Some(WriteState::Saved { saved_at, .. }))) => saved_at,
            _ => Timestamp::MAX,
        }
    };
    let oldest_time = repair.run_store_job(find_oldest_time).await;
    let network_time = repair.membership.get_network_time();
    (repair.state.lock().saves).set_audit_start(network_time, oldest_time);
}

async fn read_checkpoint(repair: &Repair) -> Timestamp {
    let read_file =
        move |files: StateFiles| files.read_value(CHECKPOINT_FILE, CHECKPOINT_FORMAT_VERSION);
    (repair.environment.run_state_file_job(read_file).await)
        .inspect_err(|error| tracing::warn!(%error, "the recheck checkpoint is unreadable"))
        .unwrap_or_default()
        .unwrap_or(Timestamp::MIN)
}

async fn write_checkpoint(repair: &Repair, checkpoint: Timestamp) {
    let write_file = move |files: StateFiles| {
        files.write_value(CHECKPOINT_FILE, CHECKPOINT_FORMAT_VERSION, &checkpoint)
    };
    if let Err(error) = repair.environment.run_state_file_job(write_file).await {
        tracing::warn!(%error, "the recheck checkpoint was not stored");
    }
}
