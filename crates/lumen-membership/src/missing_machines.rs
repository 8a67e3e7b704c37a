//! Finds out what the view does not show about the machines behind a suspected partition: a return
//! outside the known range, a `leave` or dismissal that this peer has missed, or churn in a merged ring.

use std::sync::Arc;

use futures::future::join_all;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{sleep, timeout};

use crate::Membership;
use crate::message::{Reply, Request};
use crate::partition::MachinePositions;
use crate::probes::merge_view;
use crate::record::{MachineHash, PeerRecord};
use crate::timing::{REFRESH_INTERVAL, REQUEST_TIMEOUT, TYPICAL_ROUND_TRIP};

/// The neighbors that one pass asks for their loss reports.
const ASKED_NEIGHBOR_COUNT: usize = 3;

impl Membership {
    /// Notes that other machines have confirmed all records, so that no peer needs to wait for this one.
    pub fn record_leave(&self) {
        self.update_state(|state| state.has_left = true);
    }
}

/// Repeats the look-ups at growing intervals, and at once when the set of machines changes.
pub(super) async fn run_lookup_loop(membership: Arc<Membership>) {
    let list_machines = || {
        membership
            .update_state(|state| (state.partition).list_missing_outside(state.view.known_range()))
    };
    let mut changes = membership.watch_neighborhood();
    let mut interval = REFRESH_INTERVAL;
    loop {
        membership.wait_until_known().await;
        let machines = list_machines();
        Box::pin(look_up_machines(&membership, machines.clone())).await;
        Box::pin(fetch_loss_reports(&membership)).await;
        let change = async {
            while list_machines() == machines {
                let _ = changes.changed().await;
            }
        };
        interval = match timeout(interval, change).await {
            Ok(()) => TYPICAL_ROUND_TRIP,
            Err(_) => REFRESH_INTERVAL.min(4 * interval),
        };
        sleep(TYPICAL_ROUND_TRIP).await;
    }
}

async fn fetch_loss_reports(membership: &Membership) {
    let neighborhood = membership.get_neighborhood();
    if !neighborhood.is_partition_suspected {
        return;
    }
    let mut peers = (membership.environment)
        .with_rng(|rng| Vec::from_iter(neighborhood.neighbors.sample(rng, ASKED_NEIGHBOR_COUNT)));
    let is_merged = |peer: &PeerRecord| {
        (neighborhood.merged_rings.first()).is_some_and(|ring| ring.contains(&peer.peer_id()))
    };
    let merged_peers = neighborhood.neighbors.iter().filter(|peer| is_merged(peer));
    peers.extend((membership.environment).with_rng(|rng| merged_peers.choose(rng)));
    let request = Request::Losses;
    let requests = Vec::from_iter(
        (peers.iter())
            .map(|peer| membership.send_request(&peer.address, &request, REQUEST_TIMEOUT)),
    );
    for (peer, result) in peers.iter().zip(join_all(requests).await) {
        if let Ok(Reply::Losses(report)) = result.map(|response| response.reply) {
            membership.update_state(|state| {
                // A ring that misses most machines itself is on the same side of the partition.
                if is_merged(peer) && !report.has_lasting_suspicion() {
                    state.partition.confirm_merge();
                }
                let dismissals = state.partition.extract_current_dismissals(report);
                state.adopt_dismissals(dismissals);
            });
        }
    }
}

async fn look_up_machines(membership: &Arc<Membership>, mut machines: MachinePositions) {
    let mut found = Vec::new();
    while let Some(&target) = machines.values().next() {
        if let Ok((range, mut records)) = membership.search_records(target).await {
            records.retain(|it| machines.values().any(|position| *position == it.position()));
            found.extend(records);
            machines.retain(|_, position| !range.contains(*position));
        }
        machines.retain(|_, position| *position != target);
    }
    // After a heal, a search can end in the other ring. The suspicion must last until this peer has
    // that ring's view of the own position.
    let contact = (membership.environment).with_rng(|rng| found.choose(rng).cloned());
    if let Some(contact) = contact
        && merge_view(membership, contact.address.clone()).await
    {
        membership.update_state(|state| {
            for record in &found {
                let machine = MachineHash::from_machine_id(&record.machine_id);
                state
                    .partition
                    .record_return(machine, record.position(), &state.contacts);
            }
            state.has_changed = true;
        });
    }
}
