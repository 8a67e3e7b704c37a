//! Pings the voters that this peer must replace, or their proposers, for a while after one of them has failed.
//!
//! Membership needs up to 20 s for each failure, in which fast churn can use up a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, PeerId, RingMap};
use lumen_quorum::Ledger;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reconfiguration;
use super::planning::Planner;
use crate::voting::VoterView;

/// Also the timeout of a ping.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long the checks last after a failure.
const CHECK_DURATION: Duration = Duration::from_secs(12);
/// The same while the failed voter is still named, which covers its suspicion and the delay of its replacement.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(32);

#[derive(Default)]
struct Checks {
    /// The watched voters that had failed at the previous check, and since when.
    failure_times: BTreeMap<PeerId, Instant>,
    /// Until when the voters of an address are pinged, also those that are named meanwhile.
    deadlines: RingMap<Instant>,
}

impl Checks {
    /// Forgets the past deadlines, and returns whether any remains.
    fn is_running(&mut self) -> bool {
        let deadlines = self.deadlines.iter_range(AddressRange::FULL);
        let future_deadlines = deadlines.filter(|it| Instant::now() < *it.1);
        self.deadlines = future_deadlines.map(|(range, it)| (range, *it)).collect();
        self.deadlines != RingMap::default()
    }

    /// Starts the checks of the ranges with a new failure, and returns the peers to ping now.
    fn select_peers(
        &mut self,
        planner: &Planner,
        view: &VoterView,
        ledger: &Ledger,
    ) -> Vec<PeerId> {
        let (previous_times, now) = (std::mem::take(&mut self.failure_times), Instant::now());
        let mut peer_ids = BTreeSet::new();
        let own_ranges = (planner.watched_histories.iter()).map(|(range, it)| (range, it, None));
        let standby_ranges = ledger.histories().iter().filter_map(|(range, history)| {
            let proposer_ids = planner.list_watched_proposers(view, history, ledger.peer_id())?;
            Some((range, history, Some(proposer_ids)))
        });
        for (range, history, proposer_ids) in own_ranges.chain(standby_ranges) {
            let voters = history.iter_configurations().flat_map(|it| it.voters());
            let (failed_ids, other_ids): (Vec<_>, Vec<_>) =
                (voters.map(|it| it.peer_id)).partition(|id| planner.has_failed(view, *id));
            for id in failed_ids {
                let failed_at = *previous_times.get(&id).unwrap_or(&now);
                self.failure_times.insert(id, failed_at);
                let deadline = (failed_at + CHECK_DURATION)
                    .max(now + CHECK_INTERVAL * 3 / 2)
                    .min(failed_at + MAX_CHECK_DURATION);
                let is_later = self.deadlines.iter_range(range).all(|it| *it.1 < deadline);
                if deadline > now && is_later {
                    self.deadlines.insert(range, deadline);
                }
            }
            if self.deadlines.iter_range(range).next().is_some() {
                peer_ids.extend(proposer_ids.unwrap_or(other_ids));
            }
        }
        // A peer that answers again after a short partition must not be replaced.
        peer_ids.extend(&planner.unreachable_ids);
        Vec::from_iter(peer_ids.into_iter().filter(|id| {
            view.records.contains_key(id) && !view.neighborhood.suspected_ids.contains(id)
        }))
    }
}

pub(super) async fn run_check_loop(reconfiguration: Arc<Reconfiguration>) {
    let (services, planner) = (&reconfiguration.services, &reconfiguration.planner);
    let mut checks = Checks::default();
    loop {
        if !checks.is_running() {
            if !std::mem::take(&mut planner.lock().unreachable_ids).is_empty() {
                reconfiguration.reachability_changed.notify_one();
            }
            reconfiguration.plan_finished.notified().await;
        }
        let sent_at = Instant::now();
        if let Some(view) = services.voting.get_view().filter(|it| !it.is_saturated) {
            let ledger = services.voting.get_ledger();
            let mut peer_ids = checks.select_peers(&planner.lock(), &view, &ledger);
            peer_ids.retain(|id| *id != services.identity.peer_key.peer_id());
            let pings = peer_ids.iter().map(|id| {
                let ping = services.membership.ping_peer(&view.records[id]);
                timeout(CHECK_INTERVAL, ping)
            });
            for (peer_id, result) in peer_ids.iter().zip(join_all(pings).await) {
                let is_answered = result == Ok(true);
                if (is_answered || !services.voting.is_peer_delayed(peer_id, sent_at))
                    && planner.lock().record_ping(*peer_id, is_answered)
                {
                    reconfiguration.reachability_changed.notify_one();
                }
            }
        }
        if checks.is_running() {
            sleep_until(sent_at + CHECK_INTERVAL).await;
        }
    }
}
