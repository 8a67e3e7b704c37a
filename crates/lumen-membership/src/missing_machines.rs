//! Looks up the machines behind a suspected partition that lie outside the known range.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use crate::Membership;
use crate::partition::MachinePositions;
use crate::probes::merge_view;
use crate::record::MachineHash;
use crate::timing::{REFRESH_INTERVAL, TYPICAL_ROUND_TRIP};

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
