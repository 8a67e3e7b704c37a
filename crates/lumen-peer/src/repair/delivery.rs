//! The job of every task outside the slice: look up the holders of the first records of a range, and
//! offer those records to one holder after another until enough machines confirm them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use lumen_core::{AddressRange, ChunkState, IdPrefix, RingMap};
use lumen_net::{Priority, RetryClass};
use lumen_quorum::{HistoryMap, Lineage};
use lumen_store::{AddressLog, Origin, Store};
use lumen_sync::{IndexEntry, RegionIndex};
use tokio::time::{Instant, timeout};

use super::Repair;
use super::confirmations::{Confirmations, EpochTime};
use super::queue::{JobProgress, RepairJob, RepairTask};
use super::retractions::{check_retractions, get_address_span};
use crate::holder_selection::rank_holders;
use crate::membership::{Freshness, Holders, PeerRecord};
use crate::placement::HANDOFF_MACHINE_COUNT;
use crate::reads::fetch_retractions;
use crate::replication::{MAX_PROBE_RECORD_COUNT, RoundKind, run_round};
use crate::slice::{SliceManager, SliceVersion};

/// The records of a handoff's first attempt. All other jobs fit in a probe.
const MAX_HANDOFF_RECORD_COUNT: usize = 16_384;
/// The next holder is asked too once the only running round has lasted this long.
const HEDGE_DELAY: Duration = Duration::from_secs(15);
/// Each further running round multiplies the delay by this, because the own uplink may be the slow part.
const HEDGE_DELAY_FACTOR: u32 = 4;

pub(super) async fn run_delivery_job(repair: &Repair, job: RepairJob) -> JobProgress {
    let mut progress = JobProgress::default();
    let version = repair.slice.get_version();
    if (repair.slice.get_sized_range()).is_none_or(|range| range.overlaps(job.range)) {
        // The slice or the epoch has changed, which the queue is about to learn.
        progress.remaining_length = job.range.length();
        return progress;
    }
    let write_position = repair
        .services
        .store
        .read_write_log(AddressLog::end_position);
    let (mut entries, mut has_more) = list_entries(repair, job).await;
    let Some(first_address) = entries.first().map(|entry| entry.id.address()) else {
        return progress;
    };
    let freshness = if job.task == RepairTask::Handoff || job.is_retry() {
        Freshness::Fresh
    } else {
        Freshness::Cached
    };
    if job.is_retry() {
        let load = repair.services.network.load();
        load.wait_for_retry(RetryClass::Background, 1).await;
    }
    let holders = (repair
        .services
        .membership
        .find_holders(first_address, freshness))
    .await;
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
    let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
    let (range, peers) = (get_address_span(&ids), order_holders(repair, &holders));
    let (mut histories, mut lineages) = (HistoryMap::default(), RingMap::default());
    if job.task == RepairTask::Audit {
        let checking = check_retractions(repair, peers.clone(), &ids, write_position);
        let is_checked;
        (is_checked, histories) =
            join(checking, repair.services.voting.refresh_histories(&[range])).await;
        lineages = list_lineages(&histories);
        // Without the history, the job cannot know whether the records need a quorum.
        let lacks_history = lineages.iter_gaps(range).next().is_some();
        progress.has_failed =
            !is_checked || lacks_history && repair.find_missed_recovery().is_some();
        if is_audited(repair, range, &lineages) {
            progress.offered_count = 1;
            return progress;
        }
    } else if job.is_retry()
        && let Some(holder) = peers.iter().find(|it| it.slice.range().overlaps(range))
    {
        // Replicas whose handoff stalls must not outlast their retractions.
        fetch_retractions(&repair.replication.ingest, holder, &ids).await;
    }
    entries.retain(|entry| !repair.services.store.may_be_withdrawn(&entry.id));
    let (min_state, required_count) = match job.task {
        RepairTask::Handoff => (ChunkState::Complete, HANDOFF_MACHINE_COUNT),
        // Gossip spreads a record from one holder.
        _ => (ChunkState::Partial, 1),
    };
    let machine_id = repair.services.config.machine_id.clone();
    let mut confirmations = Confirmations::new(entries, machine_id, min_state, required_count);
    confirmations.required_voters = select_recovered_voters(&histories);
    offer_records(
        repair,
        range,
        peers.clone(),
        &mut confirmations,
        &mut progress,
    )
    .await;
    if job.task == RepairTask::Handoff && progress.has_repaired {
        // A holder that returns after a recovery can withdraw before its catch-up has spread these records.
        let histories = repair.services.voting.refresh_histories(&[range]).await;
        confirmations.required_voters = select_recovered_voters(&histories);
        if !confirmations.required_voters.is_empty() {
            offer_records(repair, range, peers, &mut confirmations, &mut progress).await;
        }
    }
    let is_confirmed = confirmations.list_unconfirmed(range).is_empty();
    progress.has_failed |= !is_confirmed;
    if confirmations.has_expired(get_epoch_time(&repair.slice)) {
        // The holders have the records by now, so the retry is short.
        progress.has_failed = true;
    } else if job.task == RepairTask::Handoff {
        progress.has_repaired |= finish_handoff(repair, &confirmations, version).await;
    } else if is_confirmed {
        let audited_lineages = &mut repair.state.lock().audited_lineages;
        for (part, lineages) in lineages.iter_range(range) {
            audited_lineages.insert(part, lineages.clone());
        }
    }
    progress
}

/// The present voters of the addresses that have had a recovery. They deny a record that it has
/// abandoned until a quorum of them has it again.
fn select_recovered_voters(histories: &HistoryMap) -> HistoryMap {
    (histories.omit_replaced_lineages().iter())
        .map(|(range, history)| (range, history.select_lineages(|it| it.is_recovery())))
        .collect()
}

/// The lineages of the addresses whose voter history is known.
fn list_lineages(histories: &HistoryMap) -> RingMap<Vec<Lineage>> {
    (histories
        .iter()
        .map(|(part, it)| (part, it.branches().keys().copied().collect())))
    .collect()
}

/// The voters of a lineage keep every saved record. Only a recovery, which starts another, can abandon one.
fn is_audited(repair: &Repair, range: AddressRange, lineages: &RingMap<Vec<Lineage>>) -> bool {
    let audited_lineages = &repair.state.lock().audited_lineages;
    lineages.iter_gaps(range).next().is_none()
        && (lineages.iter_range(range)).eq(audited_lineages.iter_range(range))
}

fn get_epoch_time(slice: &SliceManager) -> EpochTime {
    EpochTime {
        epoch: slice.services.membership.get_neighborhood().epoch,
        monotonic_time: Instant::now(),
    }
}

/// The first records of `job`, in ID order, and whether its range may have more.
async fn list_entries(repair: &Repair, job: RepairJob) -> (Vec<IndexEntry>, bool) {
    let max_count = if job.task == RepairTask::Handoff && !job.is_retry() {
        MAX_HANDOFF_RECORD_COUNT
    } else {
        MAX_PROBE_RECORD_COUNT
    };
    let list_range = async |range, max_count| match job.task {
        RepairTask::Handoff => list_handoff_entries(repair, range, max_count).await,
        _ => list_save_entries(repair, range, max_count).await,
    };
    let mut entries = list_range(job.range, max_count).await;
    let has_more = entries.len() == max_count;
    // The next job starts at an address, so a job has all records of each of its addresses.
    if has_more {
        let last_address = entries[max_count - 1].id.address();
        entries.truncate(entries.partition_point(|entry| entry.id.address() < last_address));
        if entries.is_empty() {
            entries = list_range(AddressRange::new(last_address, 1), usize::MAX).await;
        }
    }
    (entries, has_more)
}

/// The replicas in `range` and, while the peer is leaving, its saves that are not handed off. The
/// replicas include the pending writes that this peer has taken for lack of holders.
pub(super) async fn list_handoff_entries(
    repair: &Repair,
    range: AddressRange,
    max_count: usize,
) -> Vec<IndexEntry> {
    let index = repair.services.store.get_index();
    if index.count_range(range) == 0 {
        return Vec::new();
    }
    let timestamp_limit = repair.services.membership.get_timestamp_limit();
    let (store, departure) = (repair.services.store.clone(), repair.get_departure());
    let list_entries = move || {
        let is_pending = |entry: &IndexEntry| match (Store::get_origin(entry), &departure) {
            (Origin::Own, Some(departure)) => {
                !store.is_write_pending(&entry.id) && !departure.is_handed_off(&entry.id)
            }
            (Origin::Own, None) => false,
            // A replica beyond the limit would fail the round of its whole batch.
            (Origin::Replica, _) => ({ entry.timestamp }) <= timestamp_limit,
        };
        let entries = index.iter_range(range);
        (entries.filter(is_pending).take(max_count)).collect()
    };
    repair
        .services
        .executor()
        .run_compute_job(list_entries)
        .await
}

/// The saves in `range`, without those that the store has lost.
async fn list_save_entries(
    repair: &Repair,
    range: AddressRange,
    max_count: usize,
) -> Vec<IndexEntry> {
    let index = repair.services.store.get_index();
    let list_entries = move |store: &Store| {
        let first_id = u128::from(range.start()) << 96;
        let mut cursor = first_id.checked_sub(1).map(IdPrefix::from_u128);
        let mut entries = Vec::new();
        loop {
            let mut ids = store.list_saved_writes(
                ..,
                cursor,
                MAX_HANDOFF_RECORD_COUNT.min(max_count - entries.len()),
            );
            ids.retain(|id| range.contains(id.address()));
            let Some(last_id) = ids.last() else {
                return entries;
            };
            cursor = Some(*last_id);
            entries.extend(ids.iter().filter_map(|id| index.get(id)));
        }
    };
    repair.services.run_store_job(list_entries).await
}

/// The suspected holders come last.
fn order_holders(repair: &Repair, holders: &Holders) -> Vec<Arc<PeerRecord>> {
    let mut peers = rank_holders(&repair.services, holders);
    let neighborhood = repair.services.membership.get_neighborhood();
    peers.sort_by_key(|peer| neighborhood.suspected_ids.contains(&peer.peer_id()));
    peers
}

/// Holders whose confirmations do not count receive the records too, so that the records are on some holder.
async fn offer_records(
    repair: &Repair,
    range: AddressRange,
    peers: Vec<Arc<PeerRecord>>,
    confirmations: &mut Confirmations,
    progress: &mut JobProgress,
) {
    let load = repair.services.network.load();
    let run_offer = async |peer: Arc<PeerRecord>, offered: Vec<IndexEntry>| {
        let mut snapshot = RegionIndex::default();
        snapshot.insert_batch(&offered);
        let kind = RoundKind::Handoff(snapshot);
        let _permit = load.acquire_permit(Priority::Maintenance).await;
        let started_at = get_epoch_time(&repair.slice);
        let result = run_round(&repair.replication, &peer, range, kind).await;
        (offered, started_at, result)
    };
    let (mut peers, mut rounds) = (peers.into_iter(), FuturesUnordered::new());
    let count_sent_bytes = || repair.services.network.transport().get_traffic().bytes_sent;
    let mut may_hedge = true;
    while !confirmations.list_unconfirmed(range).is_empty() {
        let select_records = |peer: Arc<PeerRecord>| {
            let offered = confirmations.list_unconfirmed(peer.slice.range());
            (!offered.is_empty()).then_some((peer, offered))
        };
        if (rounds.is_empty() || may_hedge && !repair.services.network.is_saturated())
            && let Some((peer, offered)) = peers.find_map(select_records)
        {
            progress.offered_count += offered.len();
            rounds.push(run_offer(peer, offered));
        }
        let hedge_delay = HEDGE_DELAY * HEDGE_DELAY_FACTOR.pow(rounds.len().clamp(1, 4) as u32 - 1);
        let initial_bytes = count_sent_bytes();
        let result = timeout(hedge_delay, rounds.next()).await;
        may_hedge = match &result {
            Ok(round) => matches!(round, Some((_, _, Ok(_)))),
            // With over half of the upload limit in use, another round would mostly slow the others.
            Err(_) => (repair.services.config.limits.upload_bytes_per_second).is_none_or(|limit| {
                2 * (count_sent_bytes() - initial_bytes) / hedge_delay.as_secs() < limit
            }),
        };
        let (offered, started_at, outcome) = match result {
            Ok(Some((offered, started_at, Ok(outcome)))) => (offered, started_at, outcome),
            Ok(Some(_)) if rounds.is_empty() => {
                load.wait_for_retry(RetryClass::Background, 1).await;
                continue;
            }
            Ok(Some(_)) | Err(_) => continue,
            Ok(None) => break,
        };
        if outcome.report.records_sent > 0 {
            progress.has_repaired = true;
            // This holder may now have the only other copy.
            confirmations.required_count = HANDOFF_MACHINE_COUNT;
        }
        if let Some(machine_id) = &outcome.remote_machine_id {
            let (chunks, declined_ids) = (&outcome.remote_chunks, &outcome.declined_ids);
            confirmations.add_round(started_at, machine_id, &offered, chunks, declined_ids);
        }
    }
}

/// Deletes the confirmed replicas. Returns whether any record was confirmed.
async fn finish_handoff(
    repair: &Repair,
    confirmations: &Confirmations,
    version: SliceVersion,
) -> bool {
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
    let confirmed_at = confirmations.first_round_time;
    let has_expired = move |slice: &SliceManager| {
        confirmed_at.is_none_or(|time| time.has_expired(get_epoch_time(slice)))
    };
    let result = (repair
        .slice
        .delete_replicas(replica_ids, version, has_expired))
    .await;
    match &result {
        Ok(deleted_count) => tracing::debug!(deleted_count, "handed off"),
        Err(error) => tracing::warn!(%error, "handed-off records were not deleted"),
    }
    result.is_ok()
}
