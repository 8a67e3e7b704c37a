//! Verifies that the current ring has the author's saves of the last day.
//!
//! After a start, an epoch or a merge, the author may have left a partition that it never suspected,
//! in which all other copies of some records remain. One complete holder is asked for each record:
//! sync spreads a record from there, and also from the own slice, which therefore needs no audit.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, ChunkState, IdPrefix, Timestamp};
use rand::RngExt;
use tokio::time::sleep;

use super::QUORUM_MACHINE_COUNT;
use super::attempt::Attempt;
use super::checkpoint::NETWORK_TIME_MARGIN;
use super::client::list_absent_records;
use super::message::Batch;
use super::recheck::{INITIAL_DELAY, MAX_RENEWAL_AGE, get_connectivity, wait_for_saturation_end};
use super::timing::ATTEMPT_TIMEOUT;
use crate::holder_selection::{rank_holders, report_failure};
use crate::membership::{Freshness, Holders};
use crate::node::Node;

/// A merge starts the audits of all authors, so each is delayed by a random time up to this.
const MAX_START_DELAY: Duration = Duration::from_secs(120);
/// The samples are drawn from this many latest saves.
const SAMPLE_CANDIDATE_COUNT: usize = 1 << 12;
/// The IDs of one step fit in a single-frame request.
const MAX_STEP_ID_COUNT: usize = 2000;
/// This many steps are fast. They cover the samples, and all saves in a ring of a few hundred peers.
const FAST_STEP_COUNT: usize = 24;
const FAST_STEP_INTERVAL: Duration = Duration::from_secs(15);
const SLOW_STEP_INTERVAL: Duration = Duration::from_secs(60);

/// Starts a new audit after the start and after each change of connectivity.
pub(super) async fn run_audit_loop(node: Arc<Node>) {
    let mut changes = node.membership.watch_neighborhood();
    let mut start_delay = INITIAL_DELAY;
    while let Ok(connectivity) = changes
        .wait_for(|current| current.is_known && !current.neighbors.is_empty())
        .await
        .map(|current| get_connectivity(&current))
    {
        let audit = async {
            Box::pin(run_audit(&node, start_delay)).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = changes.wait_for(|current| get_connectivity(current) != connectivity) => {}
            () = audit => {}
        }
        start_delay =
            (node.environment).with_rng(|rng| rng.random_range(INITIAL_DELAY..MAX_START_DELAY));
    }
}

async fn run_audit(node: &Arc<Node>, start_delay: Duration) {
    let now = node.membership.get_network_time();
    let since = now.saturating_sub(MAX_RENEWAL_AGE);
    let mut latest_ids = node
        .run_store_job(move |store| store.list_latest_saved_writes(since, SAMPLE_CANDIDATE_COUNT))
        .await;
    if latest_ids.is_empty() {
        return;
    }
    sleep(start_delay).await;
    let range = node.slice.get_slice().range().complement();
    latest_ids.retain(|id| range.contains(id.address()));
    // The 1st, 2nd, 4th, 8th ... latest saves hit every run of saves that is longer than all later
    // saves together.
    let ranked_ids = (1usize..).zip(latest_ids.into_iter().rev());
    let samples =
        Vec::from_iter(ranked_ids.filter_map(|(rank, id)| rank.is_power_of_two().then_some(id)));
    let mut audit = Audit {
        node,
        period: since..now.saturating_add(NETWORK_TIME_MARGIN),
        step_count: 0,
        has_requested_renewal: false,
    };
    for sample in &samples {
        audit.run_step(vec![*sample]).await;
    }
    // With a fixed start, an author that restarts often would never reach the last addresses.
    let start = node.environment.with_rng(|rng| rng.random());
    for arc in AddressRange::new(start, (1 << 32) - u64::from(start))
        .intersect(range)
        .chain(AddressRange::new(0, start.into()).intersect(range))
    {
        audit.check_arc(arc, &samples).await;
    }
    tracing::debug!(step_count = audit.step_count, "audit finished");
}

struct Audit<'a> {
    node: &'a Arc<Node>,
    /// The times of the audited saves.
    period: Range<Timestamp>,
    step_count: usize,
    has_requested_renewal: bool,
}

impl Audit<'_> {
    /// Checks the saves in `arc`, which does not cross address 0, other than `checked_ids`.
    async fn check_arc(&mut self, arc: AddressRange, checked_ids: &[IdPrefix]) {
        let mut cursor = (u128::from(arc.start()) << 96)
            .checked_sub(1)
            .map(IdPrefix::from_u128);
        loop {
            let period = self.period.clone();
            let mut ids = (self.node)
                .run_store_job(move |store| {
                    store.list_saved_writes(period, cursor, MAX_STEP_ID_COUNT)
                })
                .await;
            ids.retain(|id| arc.contains(id.address()) && !checked_ids.contains(id));
            if ids.is_empty() {
                return;
            }
            cursor = Some(self.run_step(ids).await);
        }
    }

    /// Checks the first of `ids` and the following ones that share its look-up. Returns the last
    /// of those.
    async fn run_step(&mut self, mut ids: Vec<IdPrefix>) -> IdPrefix {
        let node = self.node;
        match self.step_count {
            0 => {}
            1..FAST_STEP_COUNT => sleep(FAST_STEP_INTERVAL).await,
            _ => sleep(SLOW_STEP_INTERVAL).await,
        }
        self.step_count += 1;
        wait_for_saturation_end(node).await;
        let lookup = (node.membership).find_holders(ids[0].address(), Freshness::Cached);
        let Ok(holders) = lookup.await else {
            schedule_recheck(node, [ids[0]]);
            return ids[0];
        };
        let is_covered = |id: &&IdPrefix| holders.range.contains(id.address());
        let last_index = ids[1..].iter().take_while(is_covered).count();
        let last_id = ids[last_index];
        ids.truncate(last_index + 1);
        let missing_ids = find_missing_records(node, &holders, ids).await;
        if !missing_ids.is_empty() && !std::mem::replace(&mut self.has_requested_renewal, true) {
            tracing::debug!(id = ?missing_ids[0], "the ring lacks a saved record");
            node.writes.renewal_needed.notify_one();
        }
        schedule_recheck(node, missing_ids);
        last_id
    }
}

fn schedule_recheck(node: &Node, ids: impl IntoIterator<Item = IdPrefix>) {
    node.writes.recheck_schedule.lock().add_due_ids(ids);
}

/// Returns the `ids` that one complete holder lacks and that have no quorum among all `holders`.
/// Those for which no complete holder responds are left to the recheck.
async fn find_missing_records(
    node: &Arc<Node>,
    holders: &Holders,
    mut ids: Vec<IdPrefix>,
) -> Vec<IdPrefix> {
    let ranked_holders = rank_holders(node, holders);
    let mut checks = Vec::new();
    for holder in &ranked_holders {
        let assigned = Vec::from_iter(ids.extract_if(.., |id| {
            holder.slice.get_state_at(id.address()) == Some(ChunkState::Complete)
        }));
        if !assigned.is_empty() {
            checks.push(async move {
                let result = list_absent_records(node, holder, &assigned).await;
                result.unwrap_or_else(|error| {
                    report_failure(node, holder.peer_id(), &error);
                    schedule_recheck(node, assigned);
                    Vec::new()
                })
            });
        }
    }
    schedule_recheck(node, ids);
    let absent_ids = join_all(checks).await.concat();
    if absent_ids.is_empty() {
        return absent_ids;
    }
    let check = Attempt::start(&node.writes, holders, Batch::from_ids(absent_ids));
    let counts = check.collect_machine_counts(ATTEMPT_TIMEOUT).await;
    (counts.into_iter())
        .filter_map(|(id, count)| (count < QUORUM_MACHINE_COUNT).then_some(id))
        .collect()
}
