//! Saves resubmitted records at full holders, which take no writes but can confirm their copies.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::{AddressRange, ChunkState, IdPrefix};
use lumen_store::Replica;
use lumen_sync::{IndexEntry, RegionIndex};
use tokio::time::{Instant, timeout_at};

use super::Writes;
use super::dispatch::store_receipts;
use super::tally::Tally;
use super::timing::ATTEMPT_TIMEOUT;
use crate::membership::{Holders, PeerRecord};
use crate::replication::{RoundKind, run_round};

/// Offers `ids` to `holders` as in a handoff. Returns those that a quorum has verified.
pub(super) async fn save_at_full_holders(
    writes: &Writes,
    holders: &Holders,
    mut ids: Vec<IdPrefix>,
) -> BTreeSet<IdPrefix> {
    let _permit = writes.attempt_permits.acquire().await;
    ids.sort_unstable();
    let index = writes.store.get_index();
    let entries = Vec::from_iter(ids.iter().filter_map(|id| index.get(id)));
    drop(index);
    let ids = entries.iter().map(|entry| entry.id).collect();
    let mut tally = Tally::new(writes.config.machine_id.clone(), ids);
    let mut rounds = FuturesUnordered::new();
    for peer in holders.peers.iter() {
        rounds.push(request_confirmation(writes, peer, &entries));
    }
    let (deadline, mut saved_ids) = (Instant::now() + ATTEMPT_TIMEOUT, BTreeSet::new());
    while saved_ids.len() < entries.len()
        && let Ok(Some(confirmation)) = timeout_at(deadline, rounds.next()).await
    {
        let Some((replica, indices)) = confirmation else {
            continue;
        };
        tally.add_replica(replica, &indices);
        let receipts = tally.take_receipts();
        if !receipts.is_empty()
            && let Err(error) = store_receipts(writes, receipts, &mut saved_ids).await
        {
            tracing::warn!(%error, "resubmissions stay pending because the store failed");
            break;
        }
    }
    let counts = tally
        .iter_machine_counts()
        .filter(|(id, _)| saved_ids.contains(id));
    writes.repair.report_saves(Vec::from_iter(counts));
    saved_ids
}

/// Returns the indices of the ascending `entries` that `peer` has verified or stored.
async fn request_confirmation(
    writes: &Writes,
    peer: &PeerRecord,
    entries: &[IndexEntry],
) -> Option<(Replica, Vec<usize>)> {
    let is_offered = |entry: &IndexEntry| peer.slice.range().contains(entry.id.address());
    let offered = Vec::from_iter(entries.iter().copied().filter(is_offered));
    let (first_address, last_address) =
        (offered.first()?.id.address(), offered.last()?.id.address());
    let range = AddressRange::new(first_address, u64::from(last_address - first_address) + 1);
    let mut snapshot = RegionIndex::default();
    snapshot.insert_batch(&offered);
    let round = run_round(
        &writes.repair.replication,
        peer,
        range,
        RoundKind::Handoff(snapshot),
    );
    let outcome = round.await.ok()?;
    let declined_ids = BTreeSet::from_iter(outcome.declined_ids);
    let is_confirmed = |entry: &IndexEntry| {
        is_offered(entry)
            && !declined_ids.contains(&entry.id)
            && (outcome.remote_chunks.iter()).any(|chunk| {
                chunk.state >= ChunkState::Partial && chunk.range.contains(entry.id.address())
            })
    };
    let replica = Replica {
        peer_id: peer.peer_id(),
        machine_id: outcome.remote_machine_id?,
    };
    let indices = (0..entries.len()).filter(|&index| is_confirmed(&entries[index]));
    Some((replica, indices.collect()))
}
