//! The loop that plans changes of voters and proposes them.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{RetryClass, align_deadline};
use lumen_quorum::MAX_VOTER_COUNT;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::planning::Planner;
use super::{PLANNING_INTERVAL, Reconfiguration, offline_voters, voter_checks};
use crate::holder_selection::get_saturation_margin;
use crate::replication::Replication;
use crate::services::Services;
use crate::slice::{ROOM_SHORTAGE_DURATION, SliceManager};
use crate::voting::VoterWatcher;

/// The delay after a failed change doubles between these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// The longest time without a plan.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(60);

impl Reconfiguration {
    pub fn start(
        services: Arc<Services>,
        slice: Arc<SliceManager>,
        replication: Arc<Replication>,
    ) -> Arc<Self> {
        let reconfiguration = Arc::new(Self {
            planner: Mutex::new(Planner::new(
                &services.environment,
                services.membership.replication(),
            )),
            reachability_changed: Notify::new(),
            plan_finished: Notify::new(),
            services,
            slice,
            replication,
            recovery_steps: Mutex::default(),
            unfinished_recoveries: Mutex::default(),
        });
        let executor = reconfiguration.services.executor();
        executor.spawn_detached(run_proposer_loop(reconfiguration.clone()));
        executor.spawn_detached(voter_checks::run_check_loop(reconfiguration.clone()));
        executor.spawn_detached(offline_voters::run_counting_loop(reconfiguration.clone()));
        reconfiguration
    }
}

async fn run_proposer_loop(reconfiguration: Arc<Reconfiguration>) {
    let Reconfiguration {
        services, slice, ..
    } = &*reconfiguration;
    let mut watcher = VoterWatcher::new(&services.voting);
    let mut slice_changes = slice.watch_slice();
    let (mut failure_count, mut had_failed_voter) = (0, false);
    loop {
        let margin = get_saturation_margin(services);
        // Until the founder has other voters, no write is saved and its failure ends the quorum.
        let is_founding = services.voting.read_state(|state| {
            (state.ledger().histories().iter()).any(|(_, history)| history.is_founding())
        });
        sleep(PLANNING_INTERVAL / if is_founding { 16 } else { 1 } + margin).await;
        watcher.mark_unchanged();
        slice_changes.mark_unchanged();
        let plan = services.voting.get_view().map(|view| {
            let lacks_room = slice.has_room_shortage(ROOM_SHORTAGE_DURATION);
            let is_resigning = slice.is_leaving_without_records();
            let (ledger, slice) = (services.voting.get_ledger(), slice.get_slice());
            let mut planner = reconfiguration.planner.lock();
            planner.is_resigning = is_resigning;
            planner.plan_changes(&view, &ledger, &slice, margin, lacks_room)
        });
        let plan = plan.unwrap_or_default();
        if std::mem::replace(&mut had_failed_voter, plan.has_failed_voter) || plan.has_failed_voter
        {
            reconfiguration.plan_finished.notify_one();
        }
        let stale_ranges = plan.stale_ranges.list_ranges();
        if !stale_ranges.is_empty() {
            let voting = services.voting.clone();
            services.executor().spawn_detached(async move {
                voting.refresh_histories(&stale_ranges).await;
            });
        }
        if plan.changes.is_empty() {
            let replan_at = (plan.replan_at)
                .unwrap_or_else(|| align_deadline(Instant::now() + MAX_IDLE_DURATION));
            tokio::select! {
                biased;
                () = watcher.wait_for_change(!plan.is_settled) => {}
                _ = slice_changes.changed() => {}
                () = reconfiguration.reachability_changed.notified() => {}
                () = sleep_until(replan_at) => {}
            }
        } else if Box::pin(reconfiguration.change_voters(&plan.changes, failure_count)).await {
            failure_count = 0;
        } else {
            sleep(MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8)))).await;
            failure_count = failure_count.wrapping_add(1);
            if !plan.changes.iter().any(|change| change.is_endangered) {
                (services
                    .network
                    .load()
                    .wait_for_retry(RetryClass::Foreground, MAX_VOTER_COUNT))
                .await;
            }
        }
    }
}
