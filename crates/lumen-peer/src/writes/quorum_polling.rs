//! Polls the voters of parked records, and queues those records whose voters have a quorum again.
//!
//! A poll costs the same for any number of records, and sends neither bodies nor IDs. It is only a look-up
//! while that shows that the voters are unreachable. Once it shows them again, a few small records need no probe.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::{AddressRange, ChunkState, IdPrefix, RING_LENGTH};
use lumen_net::{Backoff, Priority};
use lumen_quorum::{Rule, Voter};
use lumen_store::Store;
use tokio::time::{sleep, timeout};

use super::Writes;
use super::dispatch::wait_for_retry;
use super::grouping::{HolderGroup, OutgoingRecord, group_by_holders};
use super::message::{MAX_SHORT_BATCH_BYTES, list_ballot_ranges};
use super::timing::{HEDGE_DELAY, MAX_RETRY_INTERVAL, SHORT_REQUEST_TIMEOUT, TARGET_SAVE_LATENCY};
use crate::holder_selection::get_saturation_margin;
use crate::membership::{Freshness, Holders, PeerRecord};

/// The pause between the polls for two parts of the ring.
const FULL_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// What a poll takes from the retry budget: a quorum's requests.
const POLL_REQUEST_COUNT: usize = 5;
const PART_COUNT: u64 = 4;
const MAX_CONCURRENT_POLL_COUNT: usize = 32;

/// Polls for the records that a client waits for. The first polls do not outwait a dead voter, because
/// the next may find it replaced. The pause and the timeout double while no quorum is found.
pub(super) async fn run_waiter_polling_loop(writes: Arc<Writes>) {
    let mut backoff = Backoff::new(HEDGE_DELAY, TARGET_SAVE_LATENCY);
    let mut pause = backoff.next_delay();
    loop {
        (writes.wait_for_queue(|queue| queue.copies.has_parked_record().then_some(()))).await;
        let mut ids = writes.queue.lock().list_awaited_ids();
        // Like a coordinator, the longer pauses trade latency for packets.
        ids.retain(|id| !writes.is_busy() || writes.queue.lock().copies.is_poll_due(id));
        let has_progressed = poll_voters(&writes, ids.clone(), Freshness::Recent, 3 * pause).await;
        (ids.iter()).for_each(|id| writes.queue.lock().copies.mark_polled(id));
        if has_progressed {
            backoff.reset();
        }
        pause = backoff.next_delay();
        sleep(pause).await;
    }
}

/// Polls for one part of the records after another, and for all once a part has found a quorum.
pub(super) async fn run_full_polling_loop(writes: Arc<Writes>) {
    for round in 0.. {
        (writes.wait_for_queue(|queue| queue.copies.iter_ids().next())).await;
        lumen_net::sleep_aligned(FULL_POLL_INTERVAL).await;
        let mut ids = {
            let queue = &mut *writes.queue.lock();
            let awaited_ids = queue.list_awaited_ids();
            // Damage can remove a record from the outbox, and a resubmission enters it only at its timeout.
            queue.copies.retain_records(|id| {
                writes.services.store.is_write_pending(id) || awaited_ids.binary_search(id).is_ok()
            });
            Vec::from_iter(queue.copies.iter_ids())
        };
        let polls_all = ids.len() <= PART_COUNT as usize;
        let get_part_index = |id: &IdPrefix| u64::from(id.address()) * PART_COUNT / RING_LENGTH;
        // An empty part takes no round, or it would only delay the others.
        let mut part_indices = Vec::from_iter(ids.iter().map(get_part_index));
        part_indices.dedup();
        let part_index = part_indices.get(round % part_indices.len().max(1));
        let is_in_part = |id: &mut IdPrefix| polls_all || part_index == Some(&get_part_index(id));
        let part = Vec::from_iter(ids.extract_if(.., is_in_part));
        if !part.is_empty()
            && poll_voters(&writes, part, Freshness::Fresh, SHORT_REQUEST_TIMEOUT).await
        {
            poll_voters(&writes, ids, Freshness::Fresh, SHORT_REQUEST_TIMEOUT).await;
        }
    }
}

/// Queues those of the ascending `ids` that are parked, and have a quorum or are overdue.
/// Returns false if it has polled and found no quorum.
async fn poll_voters(
    writes: &Writes,
    mut ids: Vec<IdPrefix>,
    freshness: Freshness,
    poll_timeout: Duration,
) -> bool {
    let overdue_ids = {
        let queue = writes.queue.lock();
        ids.retain(|id| queue.copies.is_due(id) && !queue.is_in_flight(id));
        Vec::from_iter(ids.extract_if(.., |id| queue.copies.is_overdue(id)))
    };
    let is_idle = ids.is_empty();
    // The size does not matter to a poll.
    let create_record = |id| OutgoingRecord { id, byte_count: 0 };
    let records = ids.into_iter().map(create_record).collect();
    let ready_ids = group_by_holders(
        &writes.services,
        records,
        (freshness, Priority::Poll),
        usize::MAX,
    )
    .map(|group| select_ids_with_quorum(writes, group, freshness, poll_timeout))
    .buffer_unordered(MAX_CONCURRENT_POLL_COUNT)
    .concat()
    .await;
    let has_progressed = is_idle || !ready_ids.is_empty();
    enqueue_parked_records(writes, [ready_ids, overdue_ids].concat()).await;
    has_progressed
}

async fn select_ids_with_quorum(
    writes: &Writes,
    group: HolderGroup,
    freshness: Freshness,
    poll_timeout: Duration,
) -> Vec<IdPrefix> {
    let mut ids = Vec::from_iter(group.records.iter().map(|record| record.id));
    let Some(holders) = &group.holders else {
        return Vec::new();
    };
    let voting = &writes.services.voting;
    let max_wait = poll_timeout + get_saturation_margin(&writes.services);
    let mut online_ids = select_ids_with_online_voters(writes, holders, &ids);
    // The history may be outdated, and a holder without a quorum becomes `partial`.
    ids.retain(|id| has_complete_holder(holders, id) || online_ids.binary_search(id).is_ok());
    let is_awaited = ids.iter().any(|id| writes.queue.lock().is_awaited(id));
    // A probe would search for each offline voter and then ask every holder, which only a fresh look-up justifies.
    if freshness != Freshness::Fresh && online_ids.is_empty() && !ids.is_empty() {
        wait_for_retry(writes, is_awaited, 1).await;
        let _ = timeout(
            max_wait,
            voting.refresh_histories(&list_ballot_ranges(&ids)),
        )
        .await;
        online_ids = select_ids_with_online_voters(writes, holders, &ids);
        ids.clone_from(&online_ids);
    }
    if ids.is_empty() {
        return ids;
    }
    // In an overload, the quorum is late and not missing, and the probes cost as much as the attempt.
    if writes.services.network.load().is_overloaded()
        || ids == online_ids && is_probe_redundant(writes, holders, &ids)
    {
        wait_for_retry(writes, is_awaited, 1).await;
        return ids;
    }
    wait_for_retry(writes, is_awaited, POLL_REQUEST_COUNT).await;
    let mut tally = voting.create_tally(Rule::Write, &list_ballot_ranges(&ids));
    let probe_voter = |voter: Arc<PeerRecord>, ranges: Vec<AddressRange>, known| async move {
        Some(voting.probe_peer(&voter, ranges, 0, known).await?.ballot)
    };
    let _ = timeout(max_wait, voting.collect_votes(&mut tally, probe_voter)).await;
    let ranges = tally.list_decided_ranges();
    ids.retain(|id| ranges.iter().any(|range| range.contains(id.address())));
    ids
}

/// Those of `ids` whose known voters have a quorum among the online `holders`.
fn select_ids_with_online_voters(
    writes: &Writes,
    holders: &Holders,
    ids: &[IdPrefix],
) -> Vec<IdPrefix> {
    let hints = (writes.services.voting).create_tally(Rule::Write, &list_ballot_ranges(ids));
    let find_incarnation = |voter: &Voter| {
        let mut peers = holders.peers.iter();
        Some(peers.find(|it| it.peer_id() == voter.peer_id)?.incarnation)
    };
    Vec::from_iter(ids.iter().copied().filter(|id| {
        let history = hints.get_expected_history(id.address());
        !history.is_empty()
            && (history.iter_configurations()).all(|it| it.has_quorum(find_incarnation))
    }))
}

fn has_complete_holder(holders: &Holders, id: &IdPrefix) -> bool {
    let mut slices = holders.peers.iter().map(|peer| &peer.slice);
    slices.any(|slice| slice.get_state_at(id.address()) == Some(ChunkState::Complete))
}

/// Whether `ids` fit one short request, which costs about what a probe does, and have been parked for so
/// long that `holders` reflects the failure that parked them.
fn is_probe_redundant(writes: &Writes, holders: &Holders, ids: &[IdPrefix]) -> bool {
    let byte_count: usize = {
        let index = writes.services.store.get_index();
        let entries = ids.iter().filter_map(|id| index.get(id));
        entries.map(|entry| Store::get_size_bound(&entry)).sum()
    };
    let copies = &writes.queue.lock().copies;
    byte_count <= MAX_SHORT_BATCH_BYTES
        && (ids.iter()).all(|id| {
            copies.is_parked_for(id, MAX_RETRY_INTERVAL) && has_complete_holder(holders, id)
        })
}

async fn enqueue_parked_records(writes: &Writes, ids: Vec<IdPrefix>) {
    let entries = {
        let index = writes.services.store.get_index();
        Vec::from_iter(ids.into_iter().filter_map(|id| index.get(&id)))
    };
    let mut entries = entries.into_iter().peekable();
    while entries.peek().is_some() {
        (writes.wait_for_queue(|queue| queue.has_capacity_for_retries().then_some(()))).await;
        writes.update_queue(|queue| {
            while let Some(entry) = entries.next_if(|_| queue.has_capacity_for_retries()) {
                let (id, byte_count) = (entry.id, Store::get_size_bound(&entry));
                if queue.copies.unpark_record(&id) {
                    queue.enqueue_retry(OutgoingRecord { id, byte_count });
                }
            }
        });
    }
}
