//! Finds the retractions of the own saves outside the slice.
//!
//! Every holder gets every retraction, however late. So it suffices to ask one holder about each save once,
//! and from then on to follow the retraction log of that holder. Another holder starts over.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{AddressRange, IdPrefix, RingMap};

use super::{Repair, RetractionCheckpoint};
use crate::membership::PeerRecord;
use crate::reads::{fetch_retractions, poll_retractions};

/// Withdraws those of the ascending `ids` whose retractions one of `holders` has, and returns whether
/// each ID had a holder that answered. `write_position` is from before `ids` were listed.
pub(super) async fn check_retractions(
    repair: &Repair,
    mut holders: Vec<Arc<PeerRecord>>,
    mut ids: &[IdPrefix],
    write_position: u64,
) -> bool {
    while let Some(first_address) = ids.first().map(IdPrefix::address) {
        let previous_id = (repair.state.lock().retraction_checkpoints)
            .iter_range(get_address_span(ids))
            .next()
            .map(|(_, checkpoint)| checkpoint.peer_id);
        let suspected_ids = &repair.services.membership.get_neighborhood().suspected_ids;
        let rank_holder = |(index, holder): (usize, &Arc<PeerRecord>)| {
            let (peer_id, state) = (holder.peer_id(), holder.slice.get_state_at(first_address)?);
            let is_suspected = suspected_ids.contains(&peer_id);
            Some((
                is_suspected,
                Reverse(state),
                Some(peer_id) != previous_id,
                index,
            ))
        };
        let Some((.., index)) = holders.iter().enumerate().filter_map(rank_holder).min() else {
            return false;
        };
        let holder = holders.remove(index);
        let is_held = |id: &&IdPrefix| holder.slice.range().contains(id.address());
        let (held_ids, other_ids) = ids.split_at(ids.iter().take_while(is_held).count());
        if let Some(checkpoint) = ask_holder(repair, &holder, held_ids, write_position).await {
            let checkpoints = &mut repair.state.lock().retraction_checkpoints;
            checkpoints.insert(get_address_span(held_ids), checkpoint);
            ids = other_ids;
        }
    }
    true
}

/// `ids` are ascending and not empty.
pub(super) fn get_address_span(ids: &[IdPrefix]) -> AddressRange {
    let (first_address, last_address) = (ids[0].address(), ids[ids.len() - 1].address());
    AddressRange::new(first_address, u64::from(last_address - first_address) + 1)
}

/// Fetches the retractions of those `ids` for which no earlier answer of `holder` still holds.
async fn ask_holder(
    repair: &Repair,
    holder: &PeerRecord,
    ids: &[IdPrefix],
    write_position: u64,
) -> Option<RetractionCheckpoint> {
    let (range, peer_id) = (get_address_span(ids), holder.peer_id());
    let checkpoints = RingMap::from_iter(
        (repair.state.lock().retraction_checkpoints.iter_range(range))
            .filter_map(|(part, it)| (it.peer_id == peer_id).then_some((part, *it))),
    );
    let iter_checkpoints = || checkpoints.iter_range(range).map(|(_, it)| it);
    let cursor = (iter_checkpoints().map(|it| it.cursor)).min_by_key(|it| it.position);
    let changes = poll_retractions(&repair.services, holder, range, cursor).await?;
    let written_addresses =
        (iter_checkpoints().map(|it| it.write_position).min()).and_then(|position| {
            (repair.services.store).read_write_log(|log| log.list_addresses(position, range))
        });
    let changed_addresses = (changes.addresses.zip(written_addresses))
        .map(|(retracted, written)| BTreeSet::from_iter(retracted.into_iter().chain(written)));
    let is_unchanged = |id: &IdPrefix| {
        (checkpoints.get(id.address()))
            .is_some_and(|it| it.cursor.log_id == changes.end_cursor.log_id)
            && (changed_addresses.as_ref()).is_some_and(|it| !it.contains(&id.address()))
    };
    let ids = Vec::from_iter(ids.iter().copied().filter(|id| !is_unchanged(id)));
    let checkpoint = RetractionCheckpoint {
        peer_id,
        cursor: changes.end_cursor,
        write_position,
    };
    (fetch_retractions(&repair.replication.ingest, holder, &ids).await).then_some(checkpoint)
}
