//! Reads one record: from the own store, then from one holder, then from the voters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{FusedFuture, join_all};
use lumen_core::{AddressRange, PeerId, Record, RecordId, VerifiedRecord};
use lumen_net::NetError;
use lumen_quorum::{Ballot, KnownHistories, MAX_VOTER_COUNT, Rule, Tally};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::hedging::ask_hedged;
use super::message::{GetResponse, REQUEST_TIMEOUT, ReadRequest};
use super::replicas::find_possible_replicas;
use super::request_group::RequestGroup;
use super::server::{can_miss_retraction, read_local_record};
use super::{ReadError, Reads, is_future_record};
use crate::holder_selection::{
    REMAINING_VOTER_DELAY, get_saturation_margin, rank_holders, report_failure, sort_by_seniority,
};
use crate::ingest::verify_records;
use crate::membership::{Freshness, PeerRecord};

/// After this long without progress, a read is `Unavailable`. While responses arrive late, which shows
/// that other peers are slow rather than unreachable, it gets the whole [`REQUEST_TIMEOUT`].
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// Under saturation, a request can fail at once because of the limit on dials.
const MAX_SATURATED_RETRY_COUNT: usize = 2;
const SATURATED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long a fallback copy is withheld while no other peer confirms it or returns its retraction.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the own disk is awaited before other peers are asked too.
const LOCAL_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// How long holders are tried one after another before the voters are asked too.
const FIRST_HOLDER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the voters are awaited before the possible replicas of a pending write are asked too.
const REPLICA_SEARCH_DELAY: Duration = Duration::from_secs(1);
/// The wait for a holder before another is asked too: this for each hop of its route, plus the margin.
const HEDGE_DELAY_PER_HOP: Duration = Duration::from_millis(100);
const HEDGE_MARGIN: Duration = Duration::from_millis(100);

/// Returns the first valid copy from a complete holder, or else any other, unless the read has met its retraction.
pub(crate) async fn read_record(reads: &Reads, id: RecordId) -> Result<Record, ReadError> {
    let _permit = reads
        .read_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    let search = RecordSearch {
        group: RequestGroup::new(reads, None),
        id,
        record: SetOnce::new(),
        retractions: Mutex::default(),
        fallback_copy: SetOnce::new(),
        asked_ids: Mutex::default(),
    };
    let mut reading = pin!(async {
        tokio::select! {
            biased;
            _ = search.record.wait() => false,
            is_absent = search.ask_all_stores() => is_absent,
            () = search.wait_for_fallback_timeout() => false,
        }
    });
    let group = &search.group;
    let mut is_absent = group.run_until_stall(READ_TIMEOUT, &mut reading).await;
    if is_absent.is_err() && reads.services.network.is_saturated() {
        is_absent = (group.run_until_stall(REQUEST_TIMEOUT - READ_TIMEOUT, reading)).await;
    }
    let retractions = search.list_matched_retractions();
    let is_absent = matches!(is_absent, Ok(true));
    let fallback_copy =
        (search.fallback_copy.get()).filter(|it| !(is_absent && search.is_withdrawn(it)));
    match search.record.get().or(fallback_copy) {
        Some(record) => Ok(record.clone()),
        None if !is_absent => Err(ReadError::Unavailable),
        None if retractions.is_empty() => Err(ReadError::NotFound),
        None => Err(ReadError::Withdrawn(retractions)),
    }
}

/// The state of one read.
struct RecordSearch<'a> {
    group: RequestGroup<'a>,
    id: RecordId,
    /// The first valid copy from a complete holder. It ends the read.
    record: SetOnce<Record>,
    /// Only the own store adds unmatched ones.
    retractions: Mutex<BTreeMap<RecordId, Record>>,
    /// A copy from any other store, or one that `retractions` withdraw. It is the result unless it is
    /// withdrawn and a quorum lacks it.
    fallback_copy: SetOnce<Record>,
    asked_ids: Mutex<BTreeSet<PeerId>>,
}

impl RecordSearch<'_> {
    fn is_withdrawn(&self, record: &Record) -> bool {
        (self.retractions.lock().values()).any(|it| it.withdraws(record))
    }

    /// In ID order. The fallback copy matches retractions as a stored target would.
    fn list_matched_retractions(&self) -> Vec<Record> {
        let is_matched = |record: &&Record| {
            !record.is_unmatched_retraction()
                || (self.fallback_copy.get()).is_some_and(|copy| record.withdraws(copy))
        };
        let retractions = self.retractions.lock();
        let records = (retractions.values().filter(is_matched)).map(Record::to_matched_form);
        Vec::from_iter(BTreeMap::from_iter(records.map(|it| (it.id(), it))).into_values())
    }

    async fn wait_for_fallback_timeout(&self) {
        let record = self.fallback_copy.wait().await;
        sleep(FALLBACK_TIMEOUT + get_saturation_margin(&self.group.reads.services)).await;
        if self.is_withdrawn(record) {
            std::future::pending().await
        }
    }

    /// Returns whether a quorum has confirmed the absence.
    async fn ask_all_stores(&self) -> bool {
        let (reads, no_histories) = (self.group.reads, KnownHistories::default());
        let own_record = reads.services.membership.get_own_record();
        let mut local_read = pin!(self.ask_peer(&own_record, no_histories).map(drop).fuse());
        let _ = timeout(LOCAL_READ_TIMEOUT, &mut local_read).await;
        if self.record.initialized() {
            return false;
        }
        // The own store is this slow only if it has the record.
        let finish_local_read = async {
            if !local_read.is_terminated() {
                local_read.await
            }
        };
        tokio::join!(biased; finish_local_read, self.ask_other_peers()).1
    }

    async fn ask_other_peers(&self) -> bool {
        let reads = self.group.reads;
        reads.services.wait_for_first_neighborhood().await;
        for retry_count in 0.. {
            if self.ask_holders().await {
                return true;
            }
            if retry_count == MAX_SATURATED_RETRY_COUNT || !reads.services.network.is_saturated() {
                break;
            }
            sleep(SATURATED_RETRY_DELAY).await;
        }
        false
    }

    /// Most reads end at the first holder. After a miss, its ballot names the voters.
    async fn ask_holders(&self) -> bool {
        let (group, reads) = (&self.group, self.group.reads);
        let range = AddressRange::new(self.id.address(), 1);
        let mut tally = reads.services.voting.create_tally(Rule::Read, &[range]);
        let mut first_answer = pin!(self.ask_one_holder(tally.get_known_histories()).fuse());
        let first_timeout = FIRST_HOLDER_TIMEOUT + get_saturation_margin(&reads.services);
        let result = group
            .run_until_stall(first_timeout, &mut first_answer)
            .await;
        if self.record.initialized() {
            return false;
        }
        if let Ok(Some((peer_id, ballot))) = result {
            tally.add_ballot(peer_id, &ballot);
        }
        let mut voting = pin!(self.ask_voters(&mut tally));
        if first_answer.is_terminated() {
            return voting.await;
        }
        // A holder that is only slow answers the earlier request first.
        tokio::select! {
            biased;
            _ = &mut first_answer => voting.await,
            is_absent = &mut voting => is_absent || first_answer.map(|_| false).await,
        }
    }

    async fn ask_one_holder(&self, known: KnownHistories) -> Option<(PeerId, Ballot)> {
        let reads = self.group.reads;
        let holders = find_ranked_holders(reads, self.id).await?;
        let get_delay = |holder: &PeerRecord| {
            HEDGE_DELAY_PER_HOP * count_hops(reads, holder)
                + HEDGE_MARGIN
                + get_saturation_margin(&reads.services)
        };
        let ask = |holder| self.ask_peer(holder, known.clone());
        ask_hedged(&self.group, &holders, get_delay, ask).await
    }

    /// Returns true at the first quorum. Without one, it also asks the peers that can have a pending write.
    async fn ask_voters(&self, tally: &mut Tally) -> bool {
        let (group, reads) = (&self.group, self.group.reads);
        let deferred_ids = &self.select_deferred_voters(tally).await;
        let deferred_until =
            Instant::now() + REMAINING_VOTER_DELAY + get_saturation_margin(&reads.services);
        let ask = |voter: Arc<PeerRecord>, _, known| async move {
            if deferred_ids.contains(&voter.peer_id()) {
                sleep_until(deferred_until).await;
            }
            self.ask_peer(&voter, known).await
        };
        let voting_failed = Notify::new();
        let mut ask_replicas = pin!(
            async {
                let delay = REPLICA_SEARCH_DELAY + get_saturation_margin(&reads.services);
                let _ = group.run_until_stall(delay, voting_failed.notified()).await;
                let mut peers = find_possible_replicas(reads, self.id.address()).await;
                peers.retain(|peer| !self.asked_ids.lock().contains(&peer.peer_id()));
                let ask = |peer| self.ask_peer(peer, KnownHistories::default());
                join_all(peers.iter().map(|peer| ask(peer))).await;
            }
            .fuse()
        );
        let mut voting = pin!(reads.services.voting.collect_votes(tally, ask));
        let has_quorum = tokio::select! {
            biased;
            has_quorum = &mut voting => has_quorum,
            () = &mut ask_replicas => return voting.await,
        };
        if !has_quorum {
            voting_failed.notify_one();
            ask_replicas.await;
        }
        has_quorum
    }

    /// The online voters that a quorum and one spare do not need, if those with the shortest routes vote.
    async fn select_deferred_voters(&self, tally: &Tally) -> BTreeSet<PeerId> {
        let (reads, history) = (self.group.reads, tally.histories().get(self.id.address()));
        let mut unasked = find_ranked_holders(reads, self.id)
            .await
            .unwrap_or_default();
        let missing_ids = tally.list_voters_to_ask();
        unasked.retain(|holder| missing_ids.contains_key(&holder.peer_id()));
        let own_record = reads.services.membership.get_own_record();
        let has_quorum = |asked: &[Arc<PeerRecord>]| {
            history.iter_configurations().all(|configuration| {
                configuration.has_quorum(|voter| {
                    let mut peers = asked.iter().chain([&own_record]);
                    let peer = peers.find(|peer| peer.peer_id() == voter.peer_id);
                    (peer.map(|peer| peer.incarnation))
                        .or(tally.has_ballot(voter.peer_id).then_some(voter.incarnation))
                })
            })
        };
        let needed_count = (0..unasked.len()).find(|&count| has_quorum(&unasked[..count]));
        let needed_count = needed_count.filter(|_| !history.is_empty());
        let deferred = unasked
            .iter()
            .skip(needed_count.unwrap_or(unasked.len()) + 1);
        deferred.map(|voter| voter.peer_id()).collect()
    }

    /// The ballot of `peer`, or `None` if it failed. A peer with the record gives an empty ballot.
    async fn ask_peer(&self, peer: &PeerRecord, known: KnownHistories) -> Option<Ballot> {
        let (reads, id) = (self.group.reads, self.id);
        self.asked_ids.lock().insert(peer.peer_id());
        let result = match peer.peer_id() == reads.services.identity.peer_key.peer_id() {
            true => (read_local_record(reads, id, &known).await)
                .map(|record| (!can_miss_retraction(reads, &record), record)),
            false => match (self.group.send_request(peer, ReadRequest::Get(id, known))).await? {
                GetResponse::Absent(ballot) => Err((ballot, Vec::new())),
                GetResponse::Retracted(ballot, encoded) => {
                    Err((ballot, verify_retractions(reads, id, encoded).await?))
                }
                GetResponse::Found(bytes) => {
                    Ok((true, verify_copy(reads, peer.peer_id(), id, bytes)?))
                }
                GetResponse::Unconfirmed(bytes) => {
                    Ok((false, verify_copy(reads, peer.peer_id(), id, bytes)?))
                }
            },
        };
        Some(match result {
            Ok((is_confirmed, record)) => {
                let _ = match is_confirmed && !self.is_withdrawn(&record) {
                    true => self.record.set(record),
                    false => self.fallback_copy.set(record),
                };
                Ballot::default()
            }
            Err((ballot, found)) => {
                (self.retractions.lock()).extend(found.into_iter().map(|it| (it.id(), it)));
                ballot
            }
        })
    }
}

/// `None` unless all of `encoded` are valid retractions of `id`.
async fn verify_retractions(
    reads: &Reads,
    id: RecordId,
    encoded: Vec<Bytes>,
) -> Option<Vec<Record>> {
    let results = verify_records(&reads.services, encoded).await.into_iter();
    let records = results.map(|result| result.ok().map(VerifiedRecord::into_record));
    let is_valid = |record: &Record| record.retraction().is_some_and(|it| it.target == id);
    records.map(|record| record.filter(is_valid)).collect()
}

/// `None` unless `bytes` are the valid record, and it is not from the future. The wrong time may be
/// this peer's, so the holder of a future record has no vote either.
fn verify_copy(reads: &Reads, peer_id: PeerId, id: RecordId, bytes: Bytes) -> Option<Record> {
    let Some(record) = VerifiedRecord::verify(bytes)
        .ok()
        .filter(|it| it.id() == id)
    else {
        let error = NetError::Protocol(format!("the response is not the valid record {id}"));
        report_failure(&reads.services, peer_id, &error);
        return None;
    };
    (!is_future_record(reads, &record)).then(|| record.into_record())
}

/// 2 if a request to `holder` passes a forwarder, and otherwise 1.
fn count_hops(reads: &Reads, holder: &PeerRecord) -> u32 {
    let (network, peer_id) = (&reads.services.network, holder.peer_id());
    let is_direct = match network.is_recent_peer(&peer_id) {
        true => !network.transport().is_forwarded(peer_id),
        false => holder.address.introducers.is_empty(),
    };
    2 - u32::from(is_direct)
}

/// The other holders of `id`: those in the most advanced state first, and among them those that are
/// not slow, then those without a forwarder, then the likely voters, which get a new record first.
async fn find_ranked_holders(reads: &Reads, id: RecordId) -> Option<Vec<Arc<PeerRecord>>> {
    let holders = reads
        .services
        .membership
        .find_holders(id.address(), Freshness::Cached)
        .await
        .ok()?;
    let mut ranked = rank_holders(&reads.services, &holders);
    ranked.retain(|holder| holder.slice.range().contains(id.address()));
    let mut seniors = ranked.clone();
    sort_by_seniority(&mut seniors, id.address());
    seniors.truncate(MAX_VOTER_COUNT);
    ranked.sort_by_cached_key(|holder| {
        (
            Reverse(holder.slice.get_state_at(id.address())),
            reads.slow_holders.contains(holder.peer_id()),
            count_hops(reads, holder),
            !seniors.iter().any(|it| it.peer_id() == holder.peer_id()),
        )
    });
    Some(ranked)
}
