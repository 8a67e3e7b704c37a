//! The author's recheck of saved records, until each is on 8 machines or on all of its holders.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::{ChunkState, IdPrefix};
use lumen_store::{Store, StoreError};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::QUORUM_MACHINE_COUNT;
use super::TARGET_MACHINE_COUNT;
use super::attempt::{ATTEMPT_TIMEOUT, Attempt};
use super::grouping::{Group, OutgoingRecord, count_holder_machines, group_by_holders, read_batch};
use super::message::Batch;
use crate::membership::{Freshness, Holders};
use crate::node::Node;

/// How long the author waits for acknowledgements beyond the quorum, and for those of a check.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause between the start of an epoch and its first pass, which keeps it out of catch-up.
const RENEWAL_DELAY: Duration = Duration::from_secs(20);
const PASS_INTERVAL: Duration = Duration::from_secs(120);
/// A start or a new epoch renews the rechecks of records saved within this time.
const RENEWAL_AGE: Duration = Duration::from_secs(24 * 3600);
/// The most IDs kept in memory between passes, and the most that a pass groups at once.
const MAX_SCHEDULED_COUNT: usize = 1 << 16;
const MAX_CONCURRENT_GROUP_COUNT: usize = 8;
/// A check costs about as much as a write, and after a ring merge or an overload all authors check
/// at once. So the pauses between the neighborhoods of a pass add up to this.
const PACING_DURATION: Duration = Duration::from_secs(180);
const MAX_PACING_DELAY: Duration = Duration::from_secs(15);
/// While the network is saturated, each pause grows by this many queuing delays.
const PACING_QUEUING_DELAY_FACTOR: u32 = 10;

/// The work of the next pass.
#[derive(Default)]
pub(super) struct RecheckSchedule {
    ids: BTreeSet<IdPrefix>,
    /// Whether the pass also takes every record saved within [`RENEWAL_AGE`] from the store.
    is_renewal_due: bool,
}

impl RecheckSchedule {
    fn add_ids(&mut self, ids: impl IntoIterator<Item = IdPrefix>) {
        for id in ids {
            if self.ids.len() < MAX_SCHEDULED_COUNT {
                self.ids.insert(id);
            } else {
                self.is_renewal_due = true;
            }
        }
    }
}

/// Collects the late acknowledgements of a save, which normally make a recheck unnecessary.
pub(super) async fn schedule_rechecks(node: Arc<Node>, holders: Arc<Holders>, attempt: Attempt) {
    let mut counts = attempt
        .collect_machine_counts(ACKNOWLEDGEMENT_TIMEOUT)
        .await;
    counts.retain(|(_, count)| *count >= QUORUM_MACHINE_COUNT);
    schedule_underreplicated(&node, &holders, counts);
}

fn schedule_underreplicated(node: &Node, holders: &Holders, mut counts: Vec<(IdPrefix, usize)>) {
    let is_partition_suspected = node.membership.get_neighborhood().is_partition_suspected;
    counts.retain(|(id, count)| {
        *count < TARGET_MACHINE_COUNT
            && (is_partition_suspected
                || *count
                    < count_holder_machines(node, holders, id, ChunkState::Syncing)
                        .max(QUORUM_MACHINE_COUNT))
    });
    node.writes
        .recheck_schedule
        .lock()
        .add_ids(counts.into_iter().map(|(id, _)| id));
}

pub(super) async fn run_recheck_loop(node: Arc<Node>) {
    let mut neighborhood = node.membership.watch_neighborhood();
    let mut renewed_epoch = None;
    loop {
        let _ = timeout(
            PASS_INTERVAL,
            neighborhood.wait_for(|current| Some(current.epoch) != renewed_epoch),
        )
        .await;
        let _ = neighborhood
            .wait_for(|current| current.is_known && !current.neighbors.is_empty())
            .await;
        let epoch = node.membership.get_neighborhood().epoch;
        if renewed_epoch.replace(epoch) != Some(epoch) {
            node.writes.recheck_schedule.lock().is_renewal_due = true;
            sleep(RENEWAL_DELAY).await;
        }
        if let Err(error) = Box::pin(run_pass(&node)).await {
            tracing::warn!(%error, "saved writes could not be listed for the recheck");
            node.writes.recheck_schedule.lock().is_renewal_due = true;
        }
    }
}

async fn run_pass(node: &Arc<Node>) -> Result<(), StoreError> {
    let schedule = std::mem::take(&mut *node.writes.recheck_schedule.lock());
    recheck_records(node, &Vec::from_iter(schedule.ids.iter().copied())).await;
    if schedule.is_renewal_due {
        let since = node
            .membership
            .get_network_time()
            .saturating_sub(RENEWAL_AGE);
        let mut ids = node
            .run_store_job(move |store| store.list_saved_writes(since))
            .await?;
        ids.retain(|id| !schedule.ids.contains(id));
        ids.sort_unstable();
        for page in ids.chunks(MAX_SCHEDULED_COUNT) {
            recheck_records(node, page).await;
        }
    }
    Ok(())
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
        return node.writes.recheck_schedule.lock().add_ids(ids);
    };
    let check = Attempt::start(node, &holders, Batch::from_ids(ids));
    let mut counts = check.collect_machine_counts(ACKNOWLEDGEMENT_TIMEOUT).await;
    let is_missing = |(id, count): &mut (IdPrefix, usize)| {
        // Without push, a record is sent again only to restore its quorum.
        (node.config.is_push_enabled || *count < QUORUM_MACHINE_COUNT)
            && *count < count_holder_machines(node, &holders, id, ChunkState::Partial)
    };
    let mut missing: Vec<_> = counts.extract_if(.., is_missing).collect();
    if !missing.is_empty()
        && let Ok(batch) = read_batch(node, missing.iter().map(|(id, _)| *id).collect()).await
    {
        missing = Attempt::start(node, &holders, batch)
            .collect_machine_counts(ATTEMPT_TIMEOUT)
            .await;
    }
    counts.append(&mut missing);
    schedule_underreplicated(node, &holders, counts);
}
