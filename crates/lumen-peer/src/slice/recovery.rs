//! An operator's declaration that missing holders are gone for good.

use std::collections::BTreeSet;

use futures::future::join_all;
use lumen_completeness::Event;
use lumen_core::AddressRange;
use lumen_core::ranges::{get_incomplete_ranges, subtract_ranges};
use lumen_store::StoreError;
use serde::{Deserialize, Serialize};

use super::SliceManager;
use super::protocol::request_dismissal;
use crate::membership::{MachineHash, Neighborhood};

/// What the declaration changed. It serializes to the response of `POST /v1/recover`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecoveryReport {
    /// The parts of the slice that became complete without their last holders.
    pub completed_ranges: Vec<AddressRange>,
    /// Whether the peer suspected a partition, which it and its neighbors no longer do.
    pub was_partition_suspected: bool,
}

pub(crate) async fn accept_missing_holders(
    slice: &SliceManager,
) -> Result<RecoveryReport, StoreError> {
    let neighborhood = slice.membership.get_neighborhood();
    let list_awaited_ranges = || get_incomplete_ranges(&slice.watch_reported_slice().borrow());
    let awaited_ranges = list_awaited_ranges();
    let missing_machines = list_missing_machines(slice, &neighborhood);
    slice.handle_event(Event::LossAccepted);
    let completed_ranges = subtract_ranges(awaited_ranges, list_awaited_ranges());
    slice.persist_state().await?;
    // Any one holder that still suspects the partition would veto every miss.
    slice.membership.dismiss_suspicion().await;
    dismiss_separated_holders(slice, &missing_machines);
    join_all(
        neighborhood
            .neighbors
            .iter()
            .map(|peer| request_dismissal(slice, peer, &missing_machines)),
    )
    .await;
    Ok(RecoveryReport {
        completed_ranges,
        was_partition_suspected: neighborhood.is_partition_suspected,
    })
}

/// Keeps a brief return of one of `machines` from restoring the suspicion of all. Call it after
/// membership has dismissed them, because a view with the suspicion adds the holders again.
pub(super) fn dismiss_separated_holders(slice: &SliceManager, machines: &[MachineHash]) {
    let mut state = slice.lock_state();
    let peer_ids = (state
        .completeness
        .iter_offline_separated_holders(AddressRange::FULL))
    .filter(|holder| machines.contains(&MachineHash::from_machine_id(&holder.machine_id)))
    .map(|holder| holder.peer_id)
    .collect();
    slice.apply_event(&mut state, Event::HoldersDismissed(peer_ids));
}

/// The machines that this peer waits for: those behind a suspected partition, and the offline last
/// holders of its slice.
fn list_missing_machines(slice: &SliceManager, neighborhood: &Neighborhood) -> Vec<MachineHash> {
    let mut machines = BTreeSet::from_iter(slice.membership.list_missing_machines());
    let mut online_ids =
        BTreeSet::from_iter(neighborhood.neighbors.iter().map(|peer| peer.peer_id()));
    online_ids.insert(slice.identity.peer_key.peer_id());
    let completeness = &slice.lock_state().completeness;
    for (_, claim) in completeness.claims().iter_range(completeness.range()) {
        let offline =
            (claim.last_holders.holders.iter()).filter(|it| !online_ids.contains(&it.peer_id));
        machines.extend(offline.map(|holder| MachineHash::from_machine_id(&holder.machine_id)));
    }
    machines.into_iter().collect()
}
