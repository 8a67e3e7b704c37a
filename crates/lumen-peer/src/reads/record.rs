//! Reads one record: from the own store, then from one holder, then from all of them.

use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::{Record, RecordId, VerifiedRecord};
use lumen_net::NetError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::ReadError;
use super::absence::AbsenceTally;
use super::hedging::ask_hedged;
use super::is_future_record;
use super::message::{Absence, GetResponse, Request, send_request};
use super::server::read_local_record;
use crate::holder_selection::{get_saturation_margin, rank_holders, report_failure};
use crate::membership::{Freshness, PeerRecord};
use crate::node::Node;

/// After this time a read is `Unavailable`.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// Added while responses arrive late, which shows that other peers are slow rather than unreachable.
const SATURATED_TIMEOUT_EXTENSION: Duration = Duration::from_secs(12);
/// Under saturation, a request can fail at once because of the limit on dials.
const MAX_SATURATED_RETRY_COUNT: usize = 2;
const SATURATED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long cached holders are tried before a fresh look-up.
const CACHED_HOLDER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long silent holders are awaited even if the others prove the absence.
const SILENT_HOLDER_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for redundant holders, from the proof of the absence. It allows one retransmission.
const REDUNDANT_HOLDER_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the first copy of the record that verifies.
pub(crate) async fn read_record(node: &Arc<Node>, id: RecordId) -> Result<Record, ReadError> {
    let _permit = node
        .reads
        .read_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    let reading = async {
        if let Some(Ok(record)) = read_local_record(node, id).await {
            return Ok(record);
        }
        node.wait_for_first_neighborhood().await;
        let mut result = ask_holders(node, id).await;
        for _ in 0..MAX_SATURATED_RETRY_COUNT {
            if result == Err(ReadError::Unavailable) && node.network.is_saturated() {
                sleep(SATURATED_RETRY_DELAY).await;
                result = ask_one_holder(node, id).await.ok_or(ReadError::Unavailable);
            }
        }
        result
    };
    let mut reading = pin!(reading);
    let mut result = timeout(READ_TIMEOUT, &mut reading).await;
    if result.is_err() && node.network.is_saturated() {
        result = timeout(SATURATED_TIMEOUT_EXTENSION, reading).await;
    }
    result.unwrap_or(Err(ReadError::Unavailable))
}

async fn ask_holders(node: &Node, id: RecordId) -> Result<Record, ReadError> {
    let mut first_answer = pin!(ask_one_holder(node, id));
    let first_timeout = CACHED_HOLDER_TIMEOUT + get_saturation_margin(node);
    match timeout(first_timeout, &mut first_answer).await {
        Ok(Some(record)) => Ok(record),
        Ok(None) => ask_all_holders(node, id).await,
        // Holders that are only slow answer the earlier request first.
        Err(_) => tokio::select! {
            biased;
            Some(record) = first_answer => Ok(record),
            result = ask_all_holders(node, id) => result,
        },
    }
}

/// The other holders of `id`, those in the most advanced state first.
async fn find_ranked_holders(
    node: &Node,
    id: RecordId,
    freshness: Freshness,
) -> Option<Vec<Arc<PeerRecord>>> {
    let holders = node
        .membership
        .find_holders(id.address(), freshness)
        .await
        .ok()?;
    let mut ranked = rank_holders(node, &holders);
    ranked.retain(|holder| holder.slice.range().contains(id.address()));
    ranked.sort_by_key(|holder| Reverse(holder.slice.get_state_at(id.address())));
    Some(ranked)
}

async fn ask_one_holder(node: &Node, id: RecordId) -> Option<Record> {
    let holders = find_ranked_holders(node, id, Freshness::Cached).await?;
    let (_, answer) = ask_hedged(node, &holders, Duration::ZERO, |holder| {
        ask_holder(node, holder, id)
    })
    .await?;
    answer.ok()
}

/// Asks every holder, because after a healed partition 3 complete holders from one side can lack
/// an old record of the other side.
async fn ask_all_holders(node: &Node, id: RecordId) -> Result<Record, ReadError> {
    let initial_neighborhood = node.membership.get_neighborhood();
    let holders = find_ranked_holders(node, id, Freshness::Fresh)
        .await
        .ok_or(ReadError::Unavailable)?;
    let is_saturated = node.network.is_saturated();
    let mut tally = AbsenceTally::default();
    if node.slice.get_slice().range().contains(id.address()) {
        let absence = match read_local_record(node, id).await {
            Some(Ok(record)) => return Ok(record),
            answer => answer.and_then(Result::err),
        };
        tally.set_answer(
            node.identity.peer_key.peer_id(),
            &node.config.machine_id,
            absence,
        );
    }
    let mut requests = FuturesUnordered::new();
    for holder in &holders {
        tally.set_answer(holder.peer_id(), &holder.machine_id, None);
        requests.push(async move { (holder, ask_holder(node, holder, id).await) });
    }
    let is_not_found = |tally: &AbsenceTally, unanswered_count: usize| {
        let neighborhood = node.membership.get_neighborhood();
        // A saturated peer loses responses and refuses most dials, so silence proves nothing.
        (unanswered_count == 0 || !(is_saturated || node.network.is_saturated()))
            && initial_neighborhood.is_known
            && neighborhood.is_known
            && neighborhood.epoch == initial_neighborhood.epoch
            && !initial_neighborhood.is_merging
            && !neighborhood.is_merging
            && neighborhood.merge_count == initial_neighborhood.merge_count
            && !neighborhood.is_partition_suspected
            && tally.is_absence_proven()
    };
    let silence_deadline = Instant::now() + SILENT_HOLDER_TIMEOUT;
    let mut unanswered_count = holders.len();
    let mut proven_at = None;
    loop {
        let next = if is_not_found(&tally, unanswered_count) {
            let proven_at = *proven_at.get_or_insert_with(Instant::now);
            let deadline = if tally.are_silent_holders_redundant() {
                silence_deadline.min(proven_at + REDUNDANT_HOLDER_TIMEOUT)
            } else {
                silence_deadline
            };
            timeout_at(deadline, requests.next()).await.unwrap_or(None)
        } else {
            requests.next().await
        };
        match next {
            Some((_, Some(Ok(record)))) => return Ok(record),
            Some((holder, Some(Err(absence)))) => {
                unanswered_count -= 1;
                tally.set_answer(holder.peer_id(), &holder.machine_id, Some(absence));
            }
            Some((_, None)) => {}
            None if is_not_found(&tally, unanswered_count) => return Err(ReadError::NotFound),
            None => {
                let neighborhood = node.membership.get_neighborhood();
                tracing::debug!(
                    ?id,
                    neighborhood.is_merging,
                    neighborhood.is_partition_suspected,
                    ?tally,
                    "the absence is not proven"
                );
                return Err(ReadError::Unavailable);
            }
        }
    }
}

/// `None` if the holder failed or sent anything other than the valid record.
async fn ask_holder(
    node: &Node,
    holder: &PeerRecord,
    id: RecordId,
) -> Option<Result<Record, Absence>> {
    match send_request(node, holder, Request::Get(id)).await? {
        GetResponse::Absent(absence) => Some(Err(absence)),
        GetResponse::Found(bytes) => match VerifiedRecord::verify(bytes) {
            Ok(record) if record.id() == id && !is_future_record(node, &record) => {
                Some(Ok(record.into_record()))
            }
            _ => {
                let error =
                    NetError::Protocol(format!("the response is not the valid record {id}"));
                report_failure(node, holder.peer_id(), &error);
                None
            }
        },
    }
}
