//! The job of every task outside the slice: look up the holders of the first records of a range, and
//! offer those records to one holder after another until enough machines confirm them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_completeness::{Version, WRITE_QUORUM};
use lumen_core::{Address, AddressRange, ChunkState, IdPrefix, RingMap};
use lumen_net::Priority;
use lumen_store::{Origin, Store};
use lumen_sync::{IndexEntry, RegionIndex};
use tokio::time::timeout;

use super::Repair;
use super::confirmations::{Confirmations, EpochTime};
use super::queue::{Job, Progress, Task};
use super::saves::get_first_id;
use crate::holder_selection::rank_holders;
use crate::membership::{Freshness, Holders, PeerRecord};
use crate::placement::HANDOFF_MACHINE_COUNT;
use crate::replication::{MAX_PROBE_RECORD_COUNT, RoundKind, run_round};
use crate::slice::{SliceManager, is_deliverable_replica};

/// The records of a handoff's first attempt. All other jobs fit in a probe.
const MAX_HANDOFF_RECORD_COUNT: usize = 16_384;
/// The next holder is asked too once no round has ended for this long per running round.
const HEDGE_DELAY_PER_ROUND: Duration = Duration::from_secs(15);

pub(super) async fn run_delivery_job(repair: &Repair, job: Job) -> Progress {
    let mut progress = Progress::default();
    let Some((_, version)) =
        (repair.slice.get_sized_range()).filter(|(range, _)| !range.overlaps(job.range))
    else {
        // The slice has grown, which the queue is about to learn.
        progress.remaining_length = job.range.length();
        return progress;
    };
    let (mut entries, mut has_more) = list_entries(repair, job).await;
    let Some(first_address) = entries.first().map(|entry| entry.id.address()) else {
        return progress;
    };
    let freshness = if job.task == Task::Handoff || job.is_retry() {
        Freshness::Fresh
    } else {
        Freshness::Cached
    };
    let holders = (repair.membership.find_holders(first_address, freshness)).await;
    let is_covered = |entry: &&IndexEntry| {
        let address = entry.id.address();
        address == first_address
            || (holders.as_ref()).is_ok_and(|holders| holders.range.contains(address))
    };
    let covered_count = entries.iter().take_while(is_covered).count();
    has_more |= covered_count < entries.len();
    entries.truncate(covered_count);
    let last_address = entries[covered_count - 1].id.address();
    if has_more {
        let passed_length = u64::from(last_address - job.range.start()) + 1;
        progress.remaining_length = job.range.length() - passed_length;
    }
    let Ok(holders) = holders else {
        // The look-up is paced like an offer.
        (progress.has_failed, progress.offered_count) = (true, 1);
        return progress;
    };
    let range = AddressRange::new(first_address, u64::from(last_address - first_address) + 1);
    let (min_state, required_count) = match job.task {
        Task::Handoff => (ChunkState::Complete, HANDOFF_MACHINE_COUNT),
        Task::Recheck => (ChunkState::Partial, HANDOFF_MACHINE_COUNT),
        // Gossip spreads a record from one holder.
        _ => (ChunkState::Partial, 1),
    };
    let machine_id = repair.config.machine_id.clone();
    let mut confirmations = Confirmations::new(entries, machine_id, min_state, required_count);
    let peers = order_holders(repair, job.task, &holders, first_address);
    let mut deliveries =
        (job.task == Task::Handoff).then(|| confirmations.create_empty_copy(WRITE_QUORUM));
    offer_records(
        repair,
        job.task,
        range,
        peers,
        &mut confirmations,
        deliveries.as_mut(),
        &mut progress,
    )
    .await;
    progress.has_failed = !confirmations.list_unconfirmed(range).is_empty();
    if confirmations.has_expired(get_epoch_time(&repair.slice)) {
        // The holders have the records by now, so the retry is short.
        progress.has_failed = true;
    } else if let Some(deliveries) = deliveries {
        record_deliveries(repair, &deliveries, range).await;
        progress.has_repaired |= finish_handoff(repair, &confirmations, version).await;
    } else if confirmations.required_count == HANDOFF_MACHINE_COUNT {
        let saves = &mut repair.state.lock().saves;
        (confirmations.iter_confirmed()).for_each(|entry| saves.remove_id(&entry.id));
    }
    progress
}

fn get_epoch_time(slice: &SliceManager) -> EpochTime {
    EpochTime {
        epoch: slice.membership.get_neighborhood().epoch,
        monotonic_time: slice.get_monotonic_time(),
    }
}

/// The first records of `job`, in ID order, and whether its range may have more.
async fn list_entries(repair: &Repair, job: Job) -> (Vec<IndexEntry>, bool) {
    let max_count = if job.task == Task::Handoff && !job.is_retry() {
        MAX_HANDOFF_RECORD_COUNT
    } else {
        MAX_PROBE_RECORD_COUNT
    };
    let mut entries = match job.task {
        Task::Handoff => list_handoff_entries(repair, job.range, max_count).await,
        _ => list_save_entries(repair, job, max_count).await,
    };
    let has_more = entries.len() == max_count;
    // The next job starts at an address, so it takes all records of the last one.
    if has_more {
        let last_address = entries[max_count - 1].id.address();
        entries
            .truncate((entries.partition_point(|entry| entry.id.address() < last_address)).max(1));
    }
    (entries, has_more)
}

/// The replicas and announced own records in `range` and, while the peer is leaving, its saves
/// that are not handed off.
async fn list_handoff_entries(
    repair: &Repair,
    range: AddressRange,
    max_count: usize,
) -> Vec<IndexEntry> {
    let index = repair.store.get_index();
    if index.count_range(range) == 0 {
        return Vec::new();
    }
    let timestamp_limit = repair.membership.get_timestamp_limit();
    let (store, departure) = (repair.store.clone(), repair.get_departure());
    let is_replica = repair.slice.create_replica_filter();
    let list_entries = move || {
        let is_announced =
            |entry: &IndexEntry| is_replica(entry) && { entry.timestamp } <= timestamp_limit;
        let is_pending = |entry: &IndexEntry| match (Store::get_origin(entry), &departure) {
            (Origin::Own, Some(departure)) => {
                !store.is_write_pending(&entry.id) && !departure.is_handed_off(&entry.id)
            }
            _ => is_deliverable_replica(entry, timestamp_limit),
        };
        let entries = index.iter_range(range);
        (entries
            .filter(|it| is_pending(it) || is_announced(it))
            .take(max_count))
        .collect()
    };
    repair.executor().run_compute_job(list_entries).await
}

/// The saves that `job` covers, without those that the store has lost.
async fn list_save_entries(repair: &Repair, job: Job, max_count: usize) -> Vec<IndexEntry> {
    let index = repair.store.get_index();
    if job.task == Task::Recheck {
        let saves = &mut repair.state.lock().saves;
        let mut entries = Vec::new();
        let mut lost_ids = Vec::new();
        for id in saves.iter_unconfirmed_ids(job.range) {
            match index.get(&id) {
                Some(_) if entries.len() == max_count => break,
                Some(entry) => entries.push(entry),
                None => lost_ids.push(id),
            }
        }
        lost_ids.iter().for_each(|id| saves.remove_id(id));
        return entries;
    }
    let list_entries = move |store: &Store| {
        let mut cursor = (get_first_id(job.range).checked_sub(1)).map(IdPrefix::from_u128);
        let mut entries = Vec::new();
        loop {
            let mut ids = store.list_saved_writes(.., cursor, max_count - entries.len());
            ids.retain(|id| job.range.contains(id.address()));
            let Some(last_id) = ids.last() else {
                return entries;
            };
            cursor = Some(*last_id);
            entries.extend(ids.iter().filter_map(|id| index.get(id)));
        }
    };
    repair.run_store_job(list_entries).await
}

/// An audit starts right after a merge, while holders beyond the nearest ones have yet to withdraw
/// from `address`. It asks those last, because they would fetch every record that they lack.
fn order_holders(
    repair: &Repair,
    task: Task,
    holders: &Holders,
    address: Address,
) -> Vec<Arc<PeerRecord>> {
    let mut peers = rank_holders(repair, holders);
    let get_distance = |peer: &Arc<PeerRecord>| address.wrapping_sub(peer.peer_id().position());
    let mut distances = Vec::from_iter(peers.iter().map(get_distance));
    distances.sort_unstable();
    if task == Task::FullAudit
        && let Some(&surplus_distance) = distances.get(usize::from(repair.membership.replication()))
    {
        peers.sort_by_key(|peer| get_distance(peer) >= surplus_distance);
    }
    let neighborhood = repair.membership.get_neighborhood();
    peers.sort_by_key(|peer| neighborhood.suspected_ids.contains(&peer.peer_id()));
    peers
}

/// Holders whose confirmations do not count receive the records too, so that the records are on some holder.
///
/// A handoff has `deliveries`, which end its announcements. A holder that names no machine counts only
/// for those, and not for a deletion.
async fn offer_records(
    repair: &Repair,
    task: Task,
    range: AddressRange,
    peers: Vec<Arc<PeerRecord>>,
    confirmations: &mut Confirmations,
    mut deliveries: Option<&mut Confirmations>,
    progress: &mut Progress,
) {
    let run_offer = async |peer: Arc<PeerRecord>, offered: Vec<IndexEntry>| {
        let mut snapshot = RegionIndex::default();
        snapshot.insert_batch(&offered);
        let kind = match task {
            Task::Handoff | Task::Recheck => RoundKind::Handoff(snapshot),
            _ => RoundKind::Audit(snapshot),
        };
        let _permit = (repair.network.load().acquire_permit(Priority::Maintenance)).await;
        let started_at = get_epoch_time(&repair.slice);
        let result = run_round(&repair.replication, &peer, range, kind).await;
        (peer, offered, started_at, result)
    };
    let (mut peers, mut rounds) = (peers.into_iter(), FuturesUnordered::new());
    while !confirmations.list_unconfirmed(range).is_empty() {
        let select_records = |peer: Arc<PeerRecord>| {
            let offered = confirmations.list_unconfirmed(peer.slice.range());
            (!offered.is_empty()).then_some((peer, offered))
        };
        if (rounds.is_empty() || !repair.network.is_saturated())
            && let Some((peer, offered)) = peers.find_map(select_records)
        {
            progress.offered_count += offered.len();
            rounds.push(run_offer(peer, offered));
        }
        let hedge_delay = HEDGE_DELAY_PER_ROUND * rounds.len() as u32;
        let (peer, offered, started_at, outcome) = match timeout(hedge_delay, rounds.next()).await {
            Ok(Some((peer, offered, started_at, Ok(outcome)))) => {
                (peer, offered, started_at, outcome)
            }
            Ok(Some(_)) => continue,
            Ok(None) => break,
            Err(_) => {
                // A slow fourth holder must not prolong the announcement.
                if let Some(deliveries) = &deliveries
                    && !deliveries.has_expired(get_epoch_time(&repair.slice))
                {
                    record_deliveries(repair, deliveries, range).await;
                }
                continue;
            }
        };
        if outcome.report.records_sent > 0 {
            progress.has_repaired = true;
            // This holder may now have the only other copy.
            confirmations.required_count = HANDOFF_MACHINE_COUNT;
        }
        let (chunks, declined_ids) = (&outcome.remote_chunks, &outcome.declined_ids);
        let machine_id = outcome
            .remote_machine_id
            .as_ref()
            .unwrap_or(&peer.machine_id);
        if let Some(deliveries) = &mut deliveries {
            deliveries.add_round(started_at, machine_id, &offered, chunks, declined_ids);
        }
        if deliveries.is_none() || outcome.remote_machine_id.is_some() {
            confirmations.add_round(started_at, machine_id, &offered, chunks, declined_ids);
        }
    }
}

/// Ends the announcement of `range`, except for undelivered replicas and those that the job omitted.
async fn record_deliveries(repair: &Repair, deliveries: &Confirmations, range: AddressRange) {
    let (index, ids) = (repair.store.get_index(), deliveries.list_ids());
    let ranges = deliveries.list_delivered_ranges(range);
    let is_replica = repair.slice.create_replica_filter();
    let remove_omitted = move || {
        let mut delivered = RingMap::from_iter(ranges.into_iter().map(|part| (part, ())));
        for entry in index.iter_range(range) {
            if is_replica(&entry) && ids.binary_search(&entry.id).is_err() {
                delivered.remove(AddressRange::new(entry.id.address(), 1));
            }
        }
        Vec::from_iter(delivered.iter_range(range).map(|(part, ())| part))
    };
    let ranges = repair.executor().run_compute_job(remove_omitted).await;
    repair.slice.record_delivery(&ranges);
}

/// Deletes the confirmed replicas. Returns whether any record was confirmed.
async fn finish_handoff(repair: &Repair, confirmations: &Confirmations, version: Version) -> bool {
    let list_ids = |origin: Origin| {
        let entries = confirmations.iter_confirmed();
        Vec::from_iter(
            entries.filter_map(|entry| (Store::get_origin(entry) == origin).then_some(entry.id)),
        )
    };
    let (own_ids, replica_ids) = (list_ids(Origin::Own), list_ids(Origin::Replica));
    let now = get_epoch_time(&repair.slice);
    if let Some(departure) = repair.get_departure()
        && !confirmations.has_expired(now)
    {
        departure.add_handed_off_ids(&own_ids, now.epoch);
    }
    if replica_ids.is_empty() {
        return !own_ids.is_empty();
    }
    let ranges = &confirmations.confirmed_ranges;
    let confirmed_at = confirmations.first_round_time;
    let has_expired = move |slice: &SliceManager| {
        confirmed_at.is_none_or(|time| time.has_expired(get_epoch_time(slice)))
    };
    let result = (repair
        .slice
        .delete_replicas(replica_ids, ranges, version, has_expired))
    .await;
    match &result {
        Ok(deleted_count) => tracing::debug!(deleted_count, "handed off"),
        Err(error) => tracing::warn!(%error, "handed-off records were not deleted"),
    }
    result.is_ok()
}
