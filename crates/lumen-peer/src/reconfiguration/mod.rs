//! Changes the voters of this peer's slice, and restarts the ranges that have lost theirs for good.
//!
//! `planning` decides what to propose and when, and `proposal` runs one change. `recovery`,
//! `recovery_requests` and `redelivery` serve `lumen recover`, and `upgrade` the first start after a release without voters.

mod planning;
mod proposal;
mod recovery;
mod recovery_requests;
mod redelivery;
mod server;
mod upgrade;
mod voter_checks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::AddressRange;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::planning::Planner;
pub use self::recovery::RecoveryError;
use self::recovery::RecoveryPlan;
use self::recovery_requests::RecoveryStepResponse;
pub(crate) use self::server::handle_stream;
use crate::holder_selection::get_saturation_margin;
use crate::replication::Replication;
use crate::services::Services;
use crate::slice::{ROOM_SHORTAGE_DURATION, SliceManager};
use crate::voting::protocol::RecoveryStep;

/// Coalesces bursts of changes.
const PLANNING_INTERVAL: Duration = Duration::from_millis(250);
/// The delay after a failed change doubles between these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// The longest time without a plan.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(60);
/// How long a clean shutdown waits for its votes to be handed over, and the limit of that under
/// saturation, or while a quorum depends on peers that are stopping. In a burst of changes, voters that
/// stop together need 5 s to learn of each other.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// The state of the proposer and of the recoveries.
pub(crate) struct Reconfiguration {
    services: Arc<Services>,
    slice: Arc<SliceManager>,
    replication: Arc<Replication>,
    planner: Mutex<Planner>,
    /// Wakes the proposer after a ping with a new result.
    reachability_changed: Notify,
    /// Wakes the pings.
    plan_finished: Notify,
    recovery_steps: Mutex<BTreeMap<RecoveryStep, RecoveryStepResponse>>,
    /// The proposals of the recoveries that have failed.
    unfinished_recoveries: Mutex<BTreeMap<AddressRange, RecoveryPlan>>,
}

impl Reconfiguration {
    pub fn start(
        services: Arc<Services>,
        slice: Arc<SliceManager>,
        replication: Arc<Replication>,
    ) -> Arc<Self> {
        let reconfiguration = Arc::new(Self {
            planner: Mutex::new(Planner::new(&services.environment)),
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
        executor.spawn_detached(upgrade::run_upgrade_loop(reconfiguration.clone()));
        executor.spawn_detached(voter_checks::run_check_loop(reconfiguration.clone()));
        reconfiguration
    }

    /// Asks to be replaced as a voter, and waits briefly wherever the others can do without it.
    pub async fn hand_over_votes(&self) {
        self.slice.set_stopping();
        let awaits_change = || {
            let view = self.services.voting.get_view();
            let ledger = self.services.voting.get_ledger();
            view.is_some_and(|view| self.planner.lock().awaits_change(&view, &ledger))
        };
        let margin = get_saturation_margin(&self.services);
        let deadline = Instant::now() + HANDOVER_TIMEOUT + 8 * margin;
        let is_quorum_at_risk = || {
            let view = self.services.voting.get_view();
            let ledger = self.services.voting.get_ledger();
            let named = (ledger.histories()).clip_to_ranges(&ledger.list_named_ranges());
            view.is_some_and(|view| {
                named
                    .iter()
                    .any(|it| planning::is_quorum_at_risk(&view, it.1))
            })
        };
        let handover = async {
            // Voters that stop at the same time learn of each other meanwhile.
            if !(self.services.membership.get_neighborhood().neighbors).is_empty() {
                sleep(PLANNING_INTERVAL + margin / 4).await;
            }
            while awaits_change() && (Instant::now() < deadline || is_quorum_at_risk()) {
                sleep(PLANNING_INTERVAL / 4).await;
            }
        };
        let _ = timeout(MAX_HANDOVER_TIMEOUT, handover).await;
    }
}

async fn run_proposer_loop(reconfiguration: Arc<Reconfiguration>) {
    let Reconfiguration {
        services, slice, ..
    } = &*reconfiguration;
    let mut ledger_changes = services.voting.watch_changes();
    let mut neighborhood_changes = services.membership.watch_neighborhood();
    let mut slice_changes = slice.watch_slice();
    let mut failure_count = 0;
    loop {
        let margin = get_saturation_margin(services);
        // Until the founder has other voters, no write is saved and its failure ends the quorum.
        let is_founding = services.voting.read_state(|state| {
            (state.ledger().histories().iter()).any(|(_, history)| history.is_founding())
        });
        sleep(PLANNING_INTERVAL / if is_founding { 16 } else { 1 } + margin).await;
        ledger_changes.mark_unchanged();
        neighborhood_changes.mark_unchanged();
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
        reconfiguration.plan_finished.notify_one();
        if plan.changes.is_empty() {
            let replan_at = plan.replan_at.unwrap_or(Instant::now() + MAX_IDLE_DURATION);
            tokio::select! {
                biased;
                _ = ledger_changes.changed() => {}
                _ = neighborhood_changes.changed() => {}
                _ = slice_changes.changed() => {}
                () = reconfiguration.reachability_changed.notified() => {}
                () = sleep_until(replan_at) => {}
            }
        } else if Box::pin(reconfiguration.change_voters(&plan.changes, failure_count)).await {
            failure_count = 0;
        } else {
            sleep(MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8)))).await;
            failure_count = failure_count.wrapping_add(1);
        }
    }
}
