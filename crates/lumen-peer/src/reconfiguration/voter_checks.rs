//! Pings the voters that this peer must replace, for a while after one of them has failed.
//!
//! Membership needs up to 20 s for each failure, in which fast churn can use up a quorum.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::PeerId;
use lumen_quorum::Ledger;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reconfiguration;
use crate::voting::VoterView;

/// Also the timeout of a ping.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long the checks last after a failure.
const CHECK_DURATION: Duration = Duration::from_secs(12);

pub(super) async fn run_check_loop(reconfiguration: Arc<Reconfiguration>) {
    let services = &reconfiguration.services;
    let mut neighborhood_changes = services.membership.watch_neighborhood();
    let (mut failed_ids, mut silent_ids) = (BTreeSet::<PeerId>::new(), BTreeSet::new());
    let mut check_until = Instant::now();
    loop {
        if Instant::now() >= check_until {
            let _ = neighborhood_changes.changed().await;
        }
        let next_check_at = Instant::now() + CHECK_INTERVAL;
        if let Some(view) = services.voting.get_view().filter(|it| !it.is_saturated) {
            let mut peer_ids =
                (services.voting).read_state(|it| list_checked_peers(&view, it.ledger()));
            let previous_ids = std::mem::take(&mut failed_ids);
            failed_ids.extend(
                peer_ids
                    .iter()
                    .filter(|id| reconfiguration.planner.lock().has_failed(&view, **id)),
            );
            if !failed_ids.is_subset(&previous_ids) {
                check_until = Instant::now() + CHECK_DURATION;
            }
            // A peer that answers again after a short partition must not be replaced.
            peer_ids.retain(|id| !failed_ids.contains(id) && Instant::now() < check_until);
            silent_ids.retain(|id| view.records.contains_key(id));
            peer_ids.extend(&silent_ids);
            let pings = peer_ids.iter().map(|id| {
                timeout(
                    CHECK_INTERVAL,
                    services.membership.ping_peer(&view.records[id]),
                )
            });
            for (peer_id, result) in peer_ids.iter().zip(join_all(pings).await) {
                if result != Ok(true) && silent_ids.insert(*peer_id) {
                    reconfiguration.planner.lock().exclude_peer(*peer_id);
                    reconfiguration.peer_excluded.notify_one();
                } else if result == Ok(true) && silent_ids.remove(peer_id) {
                    reconfiguration.planner.lock().include_peer(*peer_id);
                }
            }
            if Instant::now() >= check_until {
                silent_ids.clear();
            }
        }
        sleep_until(next_check_at).await;
    }
}

/// The other voters of the addresses for which this peer is the first or the second proposer, and the first one.
fn list_checked_peers(view: &VoterView, ledger: &Ledger) -> BTreeSet<PeerId> {
    let own_id = ledger.peer_id();
    let neighbors = view.neighborhood.neighbors.iter().map(|it| it.peer_id());
    let next_id = neighbors.min_by_key(|id| id.position().wrapping_sub(own_id.position()));
    let histories =
        (next_id.iter().chain([&own_id])).map(|id| ledger.histories().get(id.position()));
    let voters = histories
        .flat_map(|it| it.iter_configurations())
        .flat_map(|it| it.voters());
    let peer_ids = voters.map(|it| it.peer_id).chain(next_id);
    peer_ids.filter(|id| *id != own_id).collect()
}
