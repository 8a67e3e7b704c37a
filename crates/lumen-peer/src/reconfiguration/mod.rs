//! Changes the voters of this peer's slice, and restarts the ranges that have lost theirs for good.
//!
//! `planning` decides what to propose and when, and `proposal` runs one change. `recovery`,
//! `recovery_requests`, `redelivery` and `last_holders` serve `lumen recover`.

mod last_holders;
mod offline_voters;
mod planning;
mod proposal;
mod proposer;
mod recovery;
mod recovery_requests;
mod recovery_results;
mod redelivery;
mod server;
mod voter_checks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::AddressRange;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::planning::{Handover, Planner};
pub use self::recovery_results::RecoveryError;
use self::recovery_results::{RecoveryPlan, RecoveryStepResponse};
pub(crate) use self::server::handle_stream;
use crate::holder_selection::get_saturation_margin;
use crate::replication::Replication;
use crate::services::Services;
use crate::slice::SliceManager;
use crate::voting::protocol::RecoveryStep;

/// Coalesces bursts of changes.
const PLANNING_INTERVAL: Duration = Duration::from_millis(250);
/// How long a clean shutdown waits for its votes to be handed over, and the limit of that under
/// saturation, for successors, or while a quorum depends on peers that are stopping. In a burst of changes, voters that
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
    /// Wakes the pings after a plan with a failed voter, and after the next.
    plan_finished: Notify,
    recovery_steps: Mutex<BTreeMap<RecoveryStep, RecoveryStepResponse>>,
    /// The proposals of the recoveries that have failed.
    unfinished_recoveries: Mutex<BTreeMap<AddressRange, RecoveryPlan>>,
}

impl Reconfiguration {
    /// Asks to be replaced as a voter, and waits briefly wherever the others can do without it.
    pub async fn hand_over_votes(&self) {
        self.slice.set_stopping();
        let update_handover = || {
            let view = self.services.voting.get_view();
            let ledger = self.services.voting.get_ledger();
            let handover = view.and_then(|view| self.planner.lock().find_handover(&view, &ledger));
            if handover == Some(Handover::Successors) {
                self.slice.request_successors();
            }
            handover
        };
        let margin = get_saturation_margin(&self.services);
        let deadline = Instant::now() + HANDOVER_TIMEOUT + 8 * margin;
        let is_quorum_at_risk = || {
            let view = self.services.voting.get_view();
            let ledger = self.services.voting.get_ledger();
            let named = (ledger.histories()).clip_to_ranges(&ledger.list_named_ranges());
            view.is_some_and(|view| named.iter().any(|it| view.is_quorum_at_risk(it.1)))
        };
        let handover = async {
            // Voters that stop at the same time learn of each other meanwhile.
            if !(self.services.membership.get_neighborhood().neighbors).is_empty() {
                sleep(PLANNING_INTERVAL + margin / 4).await;
            }
            while update_handover().is_some_and(|handover| {
                handover == Handover::Successors || Instant::now() < deadline || is_quorum_at_risk()
            }) {
                sleep(PLANNING_INTERVAL / 4).await;
            }
        };
        let _ = timeout(MAX_HANDOVER_TIMEOUT, handover).await;
    }
}
