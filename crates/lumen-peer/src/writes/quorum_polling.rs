//! Polls the voters of parked records, and queues those records whose voters have a quorum again.
//!
//! A poll costs the same for any number of records, and sends neither bodies nor IDs.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::{AddressRange, IdPrefix};
use lumen_quorum::Rule;
use lumen_store::Store;
use tokio::time::{Instant, sleep, timeout};

use super::Writes;
use super::grouping::{Group, OutgoingRecord, group_by_holders};
use super::message::list_ballot_ranges;
use super::timing::SHORT_REQUEST_TIMEOUT;
use crate::holder_selection::get_saturation_margin;
use crate::membership::{Freshness, PeerRecord};

/// The interval of the polls for records that a client waits for.
const WAITER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval of the polls for all records.
const FULL_POLL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_POLL_COUNT: usize = 32;

pub(super) async fn run_polling_loop(writes: Arc<Writes>) {
    let mut full_poll_at = Instant::now();
    loop {
        (writes.wait_for_queue(|queue| queue.copies.has_parked_record().then_some(()))).await;
        let is_full_poll = Instant::now() >= full_poll_at;
        let (overdue_ids, due_ids) = list_due_ids(&writes, is_full_poll);
        // The size does not matter to a poll.
        let create_record = |id| OutgoingRecord { id, byte_count: 0 };
        let records = due_ids.into_iter().map(create_record).collect();
        // The groups hold permits that attempts need, so nothing is queued before they are gone.
        let ready_ids = group_by_holders(&writes, records, Freshness::Cached)
            .map(|group| select_ids_with_quorum(&writes, group))
            .buffer_unordered(MAX_CONCURRENT_POLL_COUNT)
            .concat()
            .await;
        if is_full_poll {
            full_poll_at = Instant::now() + FULL_POLL_INTERVAL;
        }
        enqueue_parked_records(&writes, [ready_ids, overdue_ids].concat()).await;
        sleep(WAITER_POLL_INTERVAL + get_saturation_margin(&writes)).await;
    }
}

/// The parked records that need an attempt, and those that need a poll, in ID order.
fn list_due_ids(writes: &Writes, is_full_poll: bool) -> (Vec<IdPrefix>, Vec<IdPrefix>) {
    let queue = &mut *writes.queue.lock();
    let mut ids = queue.list_awaited_ids();
    if is_full_poll {
        // Damage can remove a record from the outbox, and a resubmission enters it only at its timeout.
        let is_kept = |id: &_| writes.store.is_write_pending(id) || ids.binary_search(id).is_ok();
        queue.copies.retain_records(is_kept);
        ids = queue.copies.iter_ids().collect();
    }
    let due_ids = ids.into_iter().filter(|id| queue.copies.is_due(id));
    due_ids.partition(|id| queue.copies.is_overdue(id))
}

async fn select_ids_with_quorum(writes: &Writes, group: Group) -> Vec<IdPrefix> {
    let mut ids = Vec::from_iter(group.records.iter().map(|record| record.id));
    let (voting, own_id) = (&writes.voting, writes.identity.peer_key.peer_id());
    let mut tally = voting.create_tally(Rule::Write, &list_ballot_ranges(&ids));
    let probe_voter = |voter: Arc<PeerRecord>, ranges: Vec<AddressRange>, known| async move {
        let mut ballot = voting.probe_peer(&voter, ranges, 0, known).await?.ballot;
        // An author does not count its own vote.
        ballot.withhold_votes((voter.peer_id() == own_id).then_some(AddressRange::FULL));
        Some(ballot)
    };
    if group.holders.is_some() {
        let max_wait = SHORT_REQUEST_TIMEOUT + get_saturation_margin(writes);
        let _ = timeout(max_wait, voting.collect_votes(&mut tally, probe_voter)).await;
    }
    let ranges = tally.list_decided_ranges();
    ids.retain(|id| ranges.iter().any(|range| range.contains(id.address())));
    ids
}

async fn enqueue_parked_records(writes: &Writes, ids: Vec<IdPrefix>) {
    let entries = {
        let index = writes.store.get_index();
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
