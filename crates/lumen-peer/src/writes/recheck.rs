//! The author's recheck of saved records, until each is on 8 machines or on all of its holders.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::{ChunkState, IdPrefix, Timestamp};
use lumen_store::Store;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::attempt::Attempt;
use super::checkpoint::{NETWORK_TIME_MARGIN, read_checkpoint, set_checkpoint};
use super::coverage::count_holder_machines;
use super::grouping::{Group, OutgoingRecord, group_by_holders, read_batch};
use super::message::{Batch, MAX_REQUEST_RECORD_COUNT};
use super::slice_copies::SliceCopies;
use super::timing::ATTEMPT_TIMEOUT;
use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};
use crate::membership::{Freshness, Holders, Neighborhood};
use crate::node::Node;

/// How long the author waits for acknowledgements beyond the quorum, and for those of a check.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// Under saturation it waits this many queuing delays longer, or every save would cause a recheck.
const ACKNOWLEDGEMENT_QUEUING_DELAY_FACTOR: u32 = 8;
/// The pause before the first pass, which keeps it out of catch-up.
pub(super) const INITIAL_DELAY: Duration = Duration::from_secs(20);
const PASS_INTERVAL: Duration = Duration::from_secs(120);
const MAX_SATURATION_WAIT: Duration = Duration::from_secs(120);
const SATURATION_POLL_INTERVAL: Duration = Duration::from_secs(15);
/// Older saves are not read from the store again.
pub(super) const MAX_RENEWAL_AGE: Duration = Duration::from_hours(24);
/// The most IDs kept in memory between passes, and the most that a pass groups at once.
const MAX_SCHEDULED_COUNT: usize = 1 << 16;
/// From this many records in the own slice, a round per holder costs less than their IDs.
const MIN_RECONCILED_RECORD_COUNT: usize = MAX_REQUEST_RECORD_COUNT;
const MAX_CONCURRENT_GROUP_COUNT: usize = 8;
/// A check costs about as much as a write, and after a partition or an overload all authors check
/// at once. So the pauses between the neighborhoods of a pass add up to this.
const PACING_DURATION: Duration = Duration::from_secs(180);
const MAX_PACING_DELAY: Duration = Duration::from_secs(15);
/// While the network is saturated, each pause grows by this many queuing delays.
const PACING_QUEUING_DELAY_FACTOR: u32 = 10;

/// The saved records that are not known to be on 8 machines.
#[derive(Default)]
pub(super) struct RecheckSchedule {
    /// The work of the next pass.
    due: IdSet,
    /// Records that every holder has, or that were saved in a suspected partition. They become due
    /// when further holders may be reachable.
    deferred: IdSet,
}

#[derive(Default, PartialEq)]
struct IdSet {
    ids: BTreeSet<IdPrefix>,
    /// Whether the set also stands for every record saved since the checkpoint.
    includes_recent_saves: bool,
}

impl IdSet {
    fn add_ids(&mut self, ids: impl IntoIterator<Item = IdPrefix>) {
        for id in ids {
            if self.ids.len() < MAX_SCHEDULED_COUNT {
                self.ids.insert(id);
            } else {
                self.includes_recent_saves = true;
            }
        }
    }
}

fn get_acknowledgement_timeout(node: &crate::services::Services) -> Duration {
    ACKNOWLEDGEMENT_TIMEOUT
        + ACKNOWLEDGEMENT_QUEUING_DELAY_FACTOR * node.network.get_queuing_delay()
}

/// Collects the late acknowledgements of a save, which normally make a recheck unnecessary.
pub(super) async fn schedule_rechecks(
    node: Arc<super::Writes>,
    holders: Arc<Holders>,
    attempt: Attempt,
) {
    let mut counts = attempt
        .collect_machine_counts(get_acknowledgement_timeout(&node))
        .await;
    counts.retain(|(_, count)| *count >= QUORUM_MACHINE_COUNT);
    schedule_underreplicated(&node, &holders, counts);
}

fn schedule_underreplicated(
    node: &super::Writes,
    holders: &Holders,
    mut counts: Vec<(IdPrefix, usize)>,
) {
    let is_partition_suspected = node.membership.get_neighborhood().is_partition_suspected;
    let min_count = QUORUM_MACHINE_COUNT + usize::from(is_partition_suspected);
    // The author may later leave a partition in which all other copies remain.
    counts.retain(|(_, count)| is_partition_suspected || *count < TARGET_MACHINE_COUNT);
    let mut schedule = node.recheck_schedule.lock();
    for (id, count) in counts {
        if count
            < min_count.max(count_holder_machines(
                node,
                holders,
                &id,
                ChunkState::Syncing,
            ))
        {
            schedule.due.add_ids([id]);
        } else {
            schedule.deferred.add_ids([id]);
        }
    }
}

pub(super) async fn run_recheck_loop(node: Arc<Node>) {
    let mut neighborhood_changes = node.membership.watch_neighborhood();
    let mut connectivity = None;
    sleep(INITIAL_DELAY).await;
    let mut checkpoint = read_checkpoint(&node).await;
    (node.writes.recheck_schedule.lock().due).includes_recent_saves = true;
    loop {
        let _ = neighborhood_changes
            .wait_for(|current| current.is_known && !current.neighbors.is_empty())
            .await;
        wait_for_saturation_end(&node).await;
        let current = get_connectivity(&node.membership.get_neighborhood());
        let has_connectivity_changed = connectivity.replace(current) != Some(current);
        let work = (node.writes.recheck_schedule.lock()).take_due_ids(has_connectivity_changed);
        let started_at = node.membership.get_network_time();
        Box::pin(run_pass(&node, &work, checkpoint)).await;
        if node.writes.recheck_schedule.lock().has_finished_work(&work) {
            set_checkpoint(&node, &mut checkpoint, started_at).await;
        }
        if timeout(PASS_INTERVAL, node.writes.renewal_needed.notified())
            .await
            .is_ok()
        {
            set_checkpoint(&node, &mut checkpoint, Timestamp::MIN).await;
            (node.writes.recheck_schedule.lock().due).includes_recent_saves = true;
        }
    }
}

impl RecheckSchedule {
    pub fn add_due_ids(&mut self, ids: impl IntoIterator<Item = IdPrefix>) {
        self.due.add_ids(ids);
    }

    /// Whether every scheduled record was added after `work` was taken.
    fn has_finished_work(&self, work: &IdSet) -> bool {
        !work.includes_recent_saves
            && !self.due.includes_recent_saves
            && self.due.ids.is_disjoint(&work.ids)
            && self.deferred == IdSet::default()
    }

    fn take_due_ids(&mut self, has_connectivity_changed: bool) -> IdSet {
        let mut due = std::mem::take(&mut self.due);
        if has_connectivity_changed {
            let deferred = std::mem::take(&mut self.deferred);
            due.add_ids(deferred.ids);
            due.includes_recent_saves |= deferred.includes_recent_saves;
        }
        due
    }
}

/// A value that changes when further holders may have become reachable.
pub(super) fn get_connectivity(neighborhood: &Neighborhood) -> (u64, u64, bool) {
    (
        neighborhood.epoch,
        neighborhood.merge_count,
        neighborhood.is_partition_suspected,
    )
}

/// Returns after at most [`MAX_SATURATION_WAIT`].
pub(super) async fn wait_for_saturation_end(node: &Node) {
    let deadline = Instant::now() + MAX_SATURATION_WAIT;
    while node.network.is_saturated() && Instant::now() < deadline {
        sleep(SATURATION_POLL_INTERVAL).await;
    }
}

async fn run_pass(node: &Arc<Node>, work: &IdSet, checkpoint: Timestamp) {
    let mut recent_ids = Vec::new();
    if work.includes_recent_saves {
        let now = node.membership.get_network_time();
        let since = checkpoint.clamp(
            now.saturating_sub(MAX_RENEWAL_AGE),
            now.saturating_sub(NETWORK_TIME_MARGIN),
        );
        recent_ids = node
            .run_store_job(move |store| store.list_saved_writes(since.., None, usize::MAX))
            .await;
        recent_ids.retain(|id| !work.ids.contains(id));
    }
    for mut ids in [Vec::from_iter(work.ids.iter().copied()), recent_ids] {
        recheck_own_slice(node, &mut ids).await;
        for page in ids.chunks(MAX_SCHEDULED_COUNT) {
            recheck_records(node, page).await;
        }
    }
}

/// If many of `ids` lie in the own slice, rechecks those by rounds and removes them.
async fn recheck_own_slice(node: &Arc<Node>, ids: &mut Vec<IdPrefix>) {
    let range = node.slice.get_slice().range();
    let is_in_slice = move |id: &&IdPrefix| range.contains(id.address());
    if ids.iter().filter(is_in_slice).count() < MIN_RECONCILED_RECORD_COUNT {
        return;
    }
    let index = node.store.get_index();
    let copies = Arc::new(SliceCopies::reconcile_range(node, range).await);
    for page in ids.chunks(MAX_REQUEST_RECORD_COUNT) {
        let page = Vec::from_iter(page.iter().filter(is_in_slice).copied());
        let (job_node, index, copies) = (node.clone(), index.clone(), copies.clone());
        let schedule_page = move || {
            let machine_id = &job_node.config.machine_id;
            let entries = page.iter().filter_map(|id| index.get(id));
            let counts = entries.map(|entry| (entry.id, copies.count_machines(&entry, machine_id)));
            schedule_underreplicated(&job_node.writes, &copies.holders, counts.collect());
        };
        node.executor().run_compute_job(schedule_page).await;
    }
    ids.retain(|id| !is_in_slice(&id));
}

/// Rechecks the ascending `ids`, one range of the size of a neighborhood at a time.
async fn recheck_records(node: &Arc<Node>, ids: &[IdPrefix]) {
    let range_length = node.membership.get_neighborhood().known_range.length();
    let get_range_index = |id: &IdPrefix| u64::from(id.address()).checked_div(range_length);
    let mut ranges = Vec::from_iter(
        ids.chunk_by(|first, second| get_range_index(first) == get_range_index(second)),
    );
    // In address order, all authors would check the same holders at the same time.
    node.environment.with_rng(|rng| ranges.shuffle(rng));
    for (index, range_ids) in ranges.iter().enumerate() {
        if index > 0 {
            let delay = PACING_DURATION / ranges.len() as u32
                + PACING_QUEUING_DELAY_FACTOR * node.network.get_queuing_delay();
            sleep(delay.min(MAX_PACING_DELAY)).await;
        }
        recheck_range(node, range_ids).await;
    }
}

async fn recheck_range(node: &Arc<Node>, ids: &[IdPrefix]) {
    let records = {
        let index = node.store.get_index();
        let entries = ids.iter().filter_map(|id| index.get(id));
        entries
            .map(|entry| OutgoingRecord {
                id: entry.id,
                byte_count: Store::get_size_bound(&entry),
            })
            .collect()
    };
    group_by_holders(node, records, Freshness::Fresh)
        .for_each_concurrent(MAX_CONCURRENT_GROUP_COUNT, |group| {
            recheck_group(node, group)
        })
        .await;
}

/// Asks the holders for the IDs, and sends only the records that some holder lacks.
async fn recheck_group(node: &Arc<Node>, group: Group) {
    let ids: Vec<IdPrefix> = group.records.iter().map(|record| record.id).collect();
    let Some(holders) = group.holders else {
        return node.writes.recheck_schedule.lock().due.add_ids(ids);
    };
    let check = Attempt::start(&node.writes, &holders, Batch::from_ids(ids));
    let mut counts = check
        .collect_machine_counts(get_acknowledgement_timeout(node))
        .await;
    let is_missing = |(id, count): &mut (IdPrefix, usize)| {
        // Without push, a record is sent again only to restore its quorum.
        (node.config.is_push_enabled || *count < QUORUM_MACHINE_COUNT)
            && *count < count_holder_machines(node, &holders, id, ChunkState::Partial)
    };
    let mut missing: Vec<_> = counts.extract_if(.., is_missing).collect();
    if !missing.is_empty()
        && let Ok(batch) = read_batch(node, missing.iter().map(|(id, _)| *id).collect()).await
    {
        missing = Attempt::start(&node.writes, &holders, batch)
            .collect_machine_counts(ATTEMPT_TIMEOUT)
            .await;
    }
    counts.append(&mut missing);
    schedule_underreplicated(&node.writes, &holders, counts);
}
