//! Reads one record: from the own store, then from one holder, then from all of them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{FusedFuture, join_all, maybe_done};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_completeness::Tally;
use lumen_core::{AddressRange, PeerId, Record, RecordId, VerifiedRecord};
use lumen_net::NetError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Reads;
use super::announcers::Announcers;
use super::authors::{list_possible_authors, receive_next_response};
use super::hedging::ask_hedged;
use super::is_future_record;
use super::message::{Absence, GetResponse, REQUEST_TIMEOUT, Request};
use super::request_group::RequestGroup;
use super::server::read_local_record;
use super::{LAST_ANSWERS_TIMEOUT, LOCAL_READ_TIMEOUT, ReadError, create_tally};
use crate::holder_selection::{get_saturation_margin, rank_holders, report_failure};
use crate::membership::{Freshness, PeerRecord};

/// After this long without progress, a read is `Unavailable`. While responses arrive late, which shows
/// that other peers are slow rather than unreachable, it gets the whole [`REQUEST_TIMEOUT`].
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// Under saturation, a request can fail at once because of the limit on dials.
const MAX_SATURATED_RETRY_COUNT: usize = 2;
const SATURATED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long cached holders are tried before a fresh look-up.
const CACHED_HOLDER_TIMEOUT: Duration = Duration::from_secs(3);
/// Replaces [`LAST_ANSWERS_TIMEOUT`] for a holder whose old records may be on no other holder yet.
const SILENT_HOLDER_TIMEOUT: Duration = Duration::from_secs(2);
/// The wait for a holder before another is asked too: this for each hop of its route, plus the margin.
const HEDGE_DELAY_PER_HOP: Duration = Duration::from_millis(100);
const HEDGE_MARGIN: Duration = Duration::from_millis(100);

/// Returns the first copy of the record that verifies.
pub(crate) async fn read_record(reads: &Reads, id: RecordId) -> Result<Record, ReadError> {
    let _permit = reads
        .read_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    let group = &RequestGroup::new(reads, None);
    let reading = async {
        if let Ok(Ok(record)) = timeout(LOCAL_READ_TIMEOUT, read_local_record(reads, id)).await {
            return Ok(record);
        }
        reads.wait_for_first_neighborhood().await;
        let mut result = ask_holders(group, id).await;
        for _ in 0..MAX_SATURATED_RETRY_COUNT {
            if result == Err(ReadError::Unavailable) && reads.network.is_saturated() {
                sleep(SATURATED_RETRY_DELAY).await;
                result = ask_one_holder(group, id)
                    .await
                    .map_err(|_| ReadError::Unavailable);
            }
        }
        result
    };
    let mut reading = pin!(reading);
    let mut result = group.run_until_stall(READ_TIMEOUT, &mut reading).await;
    if result.is_err() && reads.network.is_saturated() {
        result = group
            .run_until_stall(REQUEST_TIMEOUT - READ_TIMEOUT, reading)
            .await;
    }
    let range = AddressRange::new(id.address(), 1);
    match result {
        Ok(Err(ReadError::Unavailable)) => {}
        Ok(_) => reads.failed_proofs.record_success(range),
        Err(_) => reads.report_failed_proof(range, Tally::default()),
    }
    result.unwrap_or(Err(ReadError::Unavailable))
}

async fn ask_holders(group: &RequestGroup<'_>, id: RecordId) -> Result<Record, ReadError> {
    let mut first_answer = pin!(ask_one_holder(group, id).fuse());
    let first_timeout = CACHED_HOLDER_TIMEOUT + get_saturation_margin(group.reads);
    let result = match group
        .run_until_stall(first_timeout, &mut first_answer)
        .await
    {
        Ok(Ok(record)) => Ok(record),
        Ok(Err(cached_holders)) => ask_all_holders(group, id, cached_holders).await,
        // Holders that are only slow answer the earlier request first.
        Err(_) => tokio::select! {
            biased;
            Ok(record) = &mut first_answer => Ok(record),
            result = ask_all_holders(group, id, Vec::new()) => result,
        },
    };
    if result.is_err() && group.has_open_report() && !first_answer.is_terminated() {
        return first_answer.await.map_err(|_| ReadError::Unavailable);
    }
    result
}

/// 2 if a request to `holder` passes a forwarder, and otherwise 1.
fn count_hops(reads: &Reads, holder: &PeerRecord) -> u32 {
    let (network, peer_id) = (&reads.network, holder.peer_id());
    let is_direct = match network.is_recent_peer(&peer_id) {
        true => !network.transport().is_forwarded(peer_id),
        false => holder.address.introducers.is_empty(),
    };
    2 - u32::from(is_direct)
}

/// The other holders of `id`: those in the most advanced state first, and among them those that are
/// not slow, then those without a forwarder.
async fn find_ranked_holders(
    reads: &Reads,
    id: RecordId,
    freshness: Freshness,
) -> Option<Vec<Arc<PeerRecord>>> {
    let holders = reads
        .membership
        .find_holders(id.address(), freshness)
        .await
        .ok()?;
    let mut ranked = rank_holders(reads, &holders);
    ranked.retain(|holder| holder.slice.range().contains(id.address()));
    ranked.sort_by_cached_key(|holder| {
        (
            Reverse(holder.slice.get_state_at(id.address())),
            reads.slow_holders.contains(holder.peer_id()),
            count_hops(reads, holder),
        )
    });
    Some(ranked)
}

/// Without the record, returns the cached holders.
async fn ask_one_holder(
    group: &RequestGroup<'_>,
    id: RecordId,
) -> Result<Record, Vec<Arc<PeerRecord>>> {
    let reads = group.reads;
    let holders = (find_ranked_holders(reads, id, Freshness::Cached).await).unwrap_or_default();
    let get_delay = |holder: &PeerRecord| {
        HEDGE_DELAY_PER_HOP * count_hops(reads, holder)
            + HEDGE_MARGIN
            + get_saturation_margin(reads)
    };
    match ask_hedged(group, &holders, get_delay, |holder| {
        ask_holder(group, holder, id)
    })
    .await
    {
        Some((_, Ok(record))) => Ok(record),
        _ => Err(holders),
    }
}

/// Asks every holder, and every announcer that they name.
async fn ask_all_holders(
    group: &RequestGroup<'_>,
    id: RecordId,
    mut cached_holders: Vec<Arc<PeerRecord>>,
) -> Result<Record, ReadError> {
    let (reads, mut announcers) = (group.reads, Announcers::default());
    loop {
        let cached_holders = std::mem::take(&mut cached_holders);
        let tally = match collect_answers(group, id, cached_holders, &announcers).await? {
            Ok(record) => return Ok(record),
            Err(tally) => tally,
        };
        let Some(peers) = announcers.start_pass(reads, &tally).await else {
            tracing::debug!(?id, ?tally, "the absence is not proven");
            let range = AddressRange::new(id.address(), 1);
            reads.report_failed_proof(range, tally);
            return Err(ReadError::Unavailable);
        };
        if let Some(record) = ask_announcers(group, id, peers, &mut announcers).await {
            return Ok(record);
        }
    }
}

async fn ask_announcers(
    group: &RequestGroup<'_>,
    id: RecordId,
    peers: Vec<Arc<PeerRecord>>,
    announcers: &mut Announcers,
) -> Option<Record> {
    let own_id = group.reads.identity.peer_key.peer_id();
    let local_read = read_local_record(group.reads, id).map(move |result| (own_id, Some(result)));
    let mut requests = FuturesUnordered::from_iter([local_read.left_future()]);
    for peer in peers {
        requests.push(
            async move { (peer.peer_id(), ask_holder(group, &peer, id).await) }.right_future(),
        );
    }
    loop {
        match requests.next().await? {
            (_, Some(Ok(record))) => return Some(record),
            (peer_id, Some(Err(absence))) => announcers.record_answer(peer_id, &absence.answer),
            (_, None) => {}
        }
    }
}

/// Asks every holder, because after a healed partition 3 complete holders from one side can lack
/// an old record of the other side.
///
/// `cached_holders` are asked during the fresh look-up, which decides whose answers count.
/// Returns the tally if it proves no absence.
async fn collect_answers(
    group: &RequestGroup<'_>,
    id: RecordId,
    cached_holders: Vec<Arc<PeerRecord>>,
    announcers: &Announcers,
) -> Result<Result<Record, Tally>, ReadError> {
    let reads = group.reads;
    let version = reads.slice.get_version();
    let start_request = |holder: Arc<PeerRecord>| {
        maybe_done(async move { ask_holder(group, &holder, id).await }.boxed())
    };
    let mut early_requests = Vec::from_iter(
        (cached_holders.into_iter()).map(|holder| (holder.address.clone(), start_request(holder))),
    );
    let poll_requests = async {
        join_all(early_requests.iter_mut().map(|(_, request)| request)).await;
        std::future::pending().await
    };
    let holders = tokio::select! {
        biased;
        holders = find_ranked_holders(reads, id, Freshness::Fresh) => holders,
        holders = poll_requests => holders,
    };
    let Some(holders) = holders else {
        return Ok(Err(Tally::default()));
    };
    let holder_ids = Vec::from_iter(holders.iter().map(|holder| holder.peer_id()));
    let (mut tally, mut requests) = (
        create_tally(reads, &holders, id.address()),
        FuturesUnordered::new(),
    );
    let own_id = reads.identity.peer_key.peer_id();
    requests.push(
        read_local_record(reads, id)
            .map(move |result| (own_id, Some(result)))
            .left_future(),
    );
    for holder in holders {
        let peer_id = holder.peer_id();
        let mut request =
            match (early_requests.iter()).position(|(address, _)| *address == holder.address) {
                Some(index) => early_requests.swap_remove(index).1,
                None => start_request(holder),
            };
        let request = async move {
            (&mut request).await;
            (peer_id, Pin::new(&mut request).take_output().flatten())
        };
        requests.push(request.right_future());
    }
    drop(early_requests);
    tally.answered_announcer_ids = announcers.answered_ids.clone();
    let is_absent_at_holders = |tally: &Tally| {
        tally.is_proven_except_for_announcers()
            && !group.awaits_live_holder(tally)
            && reads.slice.is_view_intact_since(version)
    };
    let silence_deadline = Instant::now() + SILENT_HOLDER_TIMEOUT + get_saturation_margin(reads);
    let mut settled_positions = BTreeSet::new();
    let mut proven_at = None;
    loop {
        let next = if is_absent_at_holders(&tally) {
            let mut deadline = silence_deadline;
            let proven_at = *proven_at.get_or_insert_with(Instant::now);
            if !tally.may_omit_last_replicas()
                && (tally.iter_silent_holders())
                    .all(|(id, _)| settled_positions.contains(&id.position()))
            {
                deadline =
                    deadline.min(proven_at + LAST_ANSWERS_TIMEOUT + get_saturation_margin(reads));
            }
            match timeout_at(deadline, requests.next()).await {
                Err(_) if group.awaits_live_holder(&tally) => continue,
                next => next.unwrap_or(None),
            }
        } else {
            requests.next().await
        };
        match next {
            Some((_, Some(Ok(record)))) => return Ok(Ok(record)),
            Some((peer_id, Some(Err(absence)))) => {
                settled_positions.extend(absence.settled_holders.into_keys());
                tally.set_answer(peer_id, absence.answer);
            }
            Some((_, None)) => {}
            None if is_absent_at_holders(&tally) && tally.is_proven() => {
                return match ask_authors(group, id, &holder_ids).await {
                    Err(ReadError::Unavailable) => Ok(Err(tally)),
                    result => result.map(Ok),
                };
            }
            None => return Ok(Err(tally)),
        }
    }
}

/// Decides a read whose absence `holder_ids` have proven.
async fn ask_authors(
    group: &RequestGroup<'_>,
    id: RecordId,
    holder_ids: &[PeerId],
) -> Result<Record, ReadError> {
    let mut responses = FuturesUnordered::new();
    for peer in list_possible_authors(group.reads, holder_ids) {
        responses.push(async move { ask_holder(group, &peer, id).await });
    }
    let mut is_unreadable = false;
    while let Some(response) = receive_next_response(group, &mut responses).await {
        match response {
            Some(Ok(record)) => return Ok(record),
            Some(Err(absence)) => is_unreadable |= !absence.answer.covers_own_store(),
            None => {}
        }
    }
    Err(match is_unreadable || group.has_open_report() {
        true => ReadError::Unavailable,
        false => ReadError::NotFound,
    })
}

/// `None` if the holder failed or sent anything other than the valid record.
async fn ask_holder(
    group: &RequestGroup<'_>,
    holder: &PeerRecord,
    id: RecordId,
) -> Option<Result<Record, Absence>> {
    let reads = group.reads;
    match group.send_request(holder, Request::Get(id)).await? {
        GetResponse::Absent(absence) => Some(Err(absence)),
        GetResponse::Found(bytes) => match VerifiedRecord::verify(bytes) {
            // The record exists, and the wrong time may be this peer's.
            Ok(record) if record.id() == id && is_future_record(reads, &record) => {
                group.add_report(holder.peer_id());
                None
            }
            Ok(record) if record.id() == id => Some(Ok(record.into_record())),
            _ => {
                let error =
                    NetError::Protocol(format!("the response is not the valid record {id}"));
                report_failure(reads, holder.peer_id(), &error);
                None
            }
        },
    }
}
