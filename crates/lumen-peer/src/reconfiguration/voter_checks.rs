//! Pings the voters that this peer must replace, for a while after one of them has failed.
//!
//! Membership needs up to 20 s for each failure, in which fast churn can use up a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::PeerId;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reconfiguration;
use super::planning::Planner;
use crate::voting::VoterView;

/// Also the timeout of a ping.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long the checks last after a failure.
const CHECK_DURATION: Duration = Duration::from_secs(12);

#[derive(Default)]
struct Checks {
    /// The watched voters that had failed at the previous check.
    failed_ids: BTreeSet<PeerId>,
    deadlines: BTreeMap<PeerId, Instant>,
}

impl Checks {
    /// Starts the checks of the groups with a new failure, and returns the peers to ping now.
    fn select_peers(&mut self, planner: &Planner, view: &VoterView) -> Vec<PeerId> {
        let previous_ids = std::mem::take(&mut self.failed_ids);
        for (voter_ids, checked_ids) in &planner.watched_groups {
            let mut failed_ids = voter_ids.iter().filter(|id| planner.has_failed(view, **id));
            self.failed_ids.extend(failed_ids.clone());
            if failed_ids.any(|id| !previous_ids.contains(id)) {
                let deadline = Instant::now() + CHECK_DURATION;
                (self.deadlines).extend(checked_ids.iter().map(|id| (*id, deadline)));
            }
        }
        let peer_ids = (self.deadlines.keys()).filter(|id| !planner.has_failed(view, **id));
        // A peer that answers again after a short partition must not be replaced.
        let peer_ids = peer_ids.chain(&planner.unreachable_ids).copied();
        Vec::from_iter(peer_ids.filter(|id| {
            view.records.contains_key(id) && !view.neighborhood.suspected_ids.contains(id)
        }))
    }
}

pub(super) async fn run_check_loop(reconfiguration: Arc<Reconfiguration>) {
    let (services, planner) = (&reconfiguration.services, &reconfiguration.planner);
    let mut neighborhood_changes = services.membership.watch_neighborhood();
    let mut checks = Checks::default();
    loop {
        (checks.deadlines).retain(|_, deadline| Instant::now() < *deadline);
        if checks.deadlines.is_empty() {
            if !std::mem::take(&mut planner.lock().unreachable_ids).is_empty() {
                reconfiguration.reachability_changed.notify_one();
            }
            let _ = neighborhood_changes.changed().await;
        }
        let next_check_at = Instant::now() + CHECK_INTERVAL;
        if let Some(view) = services.voting.get_view().filter(|it| !it.is_saturated) {
            let mut peer_ids = checks.select_peers(&planner.lock(), &view);
            peer_ids.retain(|id| *id != services.identity.peer_key.peer_id());
            let pings = peer_ids.iter().map(|id| {
                let ping = services.membership.ping_peer(&view.records[id]);
                timeout(CHECK_INTERVAL, ping)
            });
            for (peer_id, result) in peer_ids.iter().zip(join_all(pings).await) {
                if planner.lock().record_ping(*peer_id, result == Ok(true)) {
                    reconfiguration.reachability_changed.notify_one();
                }
            }
        }
        sleep_until(next_check_at).await;
    }
}
