//! Reads one record: from the own store, then from one holder, then from the voters.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{FusedFuture, join_all};
use lumen_core::{AddressRange, PeerId, Record, RecordId, VerifiedRecord};
use lumen_net::NetError;
use lumen_quorum::{Ballot, KnownHistories, Rule, Tally};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{sleep, timeout};

use super::hedging::{ask_hedged, wait_for_retry_budget};
use super::message::{GetResponse, REQUEST_TIMEOUT, ReadRequest};
use super::record_holders::{RecordHolders, count_hops};
use super::replicas::find_possible_replicas;
use super::request_group::RequestGroup;
use super::retraction_requests::store_retractions;
use super::retraction_search::{RetractionSearch, verify_retractions};
use super::server::read_local_record;
use super::{FoundRecord, ReadError, Reads, is_future_record};
use crate::holder_selection::{get_saturation_margin, report_failure};
use crate::membership::PeerRecord;

/// After this long without progress, a read is `Unavailable`. While responses arrive late, which shows
/// that other peers are slow rather than unreachable, it gets the whole [`REQUEST_TIMEOUT`].
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// Under saturation, a request can fail at once because of the limit on dials.
const MAX_SATURATED_RETRY_COUNT: usize = 2;
const SATURATED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long the own disk is awaited before other peers are asked too.
const LOCAL_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// How long holders are tried one after another before the voters are asked too.
const FIRST_HOLDER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the voters are awaited before the possible replicas of a pending write are asked too.
const REPLICA_SEARCH_DELAY: Duration = Duration::from_secs(1);
/// The wait for a holder before another is asked too: this for each hop of its route, plus the margin.
const HEDGE_DELAY_PER_HOP: Duration = Duration::from_millis(100);
const HEDGE_MARGIN: Duration = Duration::from_millis(100);

/// Finds a copy or a quorum without one. A copy does not show that the record was not withdrawn, so a
/// quorum is then asked for its retractions.
pub(crate) async fn find_record(reads: &Reads, id: RecordId) -> Result<FoundRecord, ReadError> {
    let _permit = reads
        .read_permits
        .try_acquire()
        .map_err(|_| ReadError::Overloaded)?;
    let holders = &RecordHolders::new(reads, id.address());
    let search = RecordSearch {
        holders,
        group: RequestGroup::new(reads, None),
        id,
        copy: SetOnce::new(),
        retractions: Mutex::default(),
        has_omitted_retractions: AtomicBool::new(false),
        has_future_copy: AtomicBool::new(false),
        asked_ids: Mutex::default(),
    };
    let is_absent = search.find_copy_or_absence().await;
    let retractions = search.retractions.into_inner();
    let Some((record, ballot)) = search.copy.into_inner() else {
        // The wrong time may be this peer's.
        if !is_absent || search.has_future_copy.into_inner() {
            return Err(ReadError::Unavailable);
        }
        let matched = retractions.iter().find(|it| !it.is_unmatched_retraction());
        let subject = matched.ok_or(ReadError::NotFound)?.subject();
        let retraction_search = RetractionSearch::new(reads, subject, retractions);
        let is_confirmed = !search.has_omitted_retractions.into_inner()
            || Box::pin(retraction_search.ask_quorum(holders, None)).await;
        return Err(create_withdrawal_error(
            retraction_search.into_retractions(),
            is_confirmed,
        ));
    };
    // A retraction cannot be withdrawn.
    let mut is_confirmed = true;
    if record.retraction().is_none() {
        let retraction_search = RetractionSearch::new(reads, record.subject(), retractions);
        is_confirmed = Box::pin(retraction_search.ask_quorum(holders, Some(ballot))).await;
        let retractions = retraction_search.into_retractions();
        if !retractions.is_empty() {
            erase_own_copy(reads, id, &retractions).await;
            return Err(create_withdrawal_error(retractions, is_confirmed));
        }
    }
    Ok(FoundRecord {
        record,
        is_confirmed,
    })
}

fn create_withdrawal_error(retractions: Vec<Record>, is_confirmed: bool) -> ReadError {
    match is_confirmed {
        true => ReadError::Withdrawn(retractions),
        false => ReadError::UnconfirmedWithdrawal(retractions),
    }
}

/// Otherwise this peer could return its copy again, once it reaches no quorum.
async fn erase_own_copy(reads: &Reads, id: RecordId, retractions: &[Record]) {
    if reads.services.store.contains_record(&id.prefix()) {
        let encoded = retractions.iter().map(|it| it.bytes().clone()).collect();
        let storing = Box::pin(store_retractions(&reads.ingest, encoded));
        if let Ok(Err(error)) = timeout(LOCAL_READ_TIMEOUT, storing).await {
            tracing::debug!(%id, %error, "the retractions of a read were not stored");
        }
    }
}

/// The search for a copy.
struct RecordSearch<'a> {
    group: RequestGroup<'a>,
    holders: &'a RecordHolders<'a>,
    id: RecordId,
    /// The first valid copy, and the ballot of its holder. It ends the search.
    copy: SetOnce<(Record, (PeerId, Ballot))>,
    /// Only the own store adds unmatched ones.
    retractions: Mutex<Vec<Record>>,
    /// Whether another store has omitted retractions: unmatched ones, or those beyond the limit of a response.
    has_omitted_retractions: AtomicBool,
    /// Whether a store has a valid copy that is too far in the future to be returned.
    has_future_copy: AtomicBool,
    asked_ids: Mutex<BTreeSet<PeerId>>,
}

impl RecordSearch<'_> {
    /// Returns whether a quorum has confirmed the absence.
    async fn find_copy_or_absence(&self) -> bool {
        let mut reading = pin!(async {
            tokio::select! {
                biased;
                _ = self.copy.wait() => false,
                is_absent = self.ask_all_stores() => is_absent,
            }
        });
        let group = &self.group;
        let mut is_absent = group.run_until_stall(READ_TIMEOUT, &mut reading).await;
        if is_absent.is_err() && group.reads.services.network.is_saturated() {
            is_absent = (group.run_until_stall(REQUEST_TIMEOUT - READ_TIMEOUT, reading)).await;
        }
        matches!(is_absent, Ok(true))
    }

    /// Returns whether a quorum has confirmed the absence.
    async fn ask_all_stores(&self) -> bool {
        let (reads, no_histories) = (self.group.reads, KnownHistories::default());
        let own_record = reads.services.membership.get_own_record();
        let mut local_read = pin!(self.ask_peer(&own_record, no_histories).map(drop).fuse());
        let _ = timeout(LOCAL_READ_TIMEOUT, &mut local_read).await;
        if self.copy.initialized() {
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

    /// Most searches end at the first holder. After a miss, its ballot names the voters.
    async fn ask_holders(&self) -> bool {
        let (group, reads) = (&self.group, self.group.reads);
        let range = AddressRange::new(self.id.address(), 1);
        let mut tally = reads.services.voting.create_tally(Rule::Read, &[range]);
        let mut first_answer = pin!(self.ask_one_holder(tally.get_known_histories()).fuse());
        let first_timeout = FIRST_HOLDER_TIMEOUT + get_saturation_margin(&reads.services);
        let result = group
            .run_until_stall(first_timeout, &mut first_answer)
            .await;
        if self.copy.initialized() {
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
        let holders = self.holders.find_ranked().await;
        let get_delay = |holder: &PeerRecord| {
            HEDGE_DELAY_PER_HOP * count_hops(reads, holder)
                + HEDGE_MARGIN
                + get_saturation_margin(&reads.services)
        };
        let ask = |holder| self.ask_peer(holder, known.clone());
        let answer = ask_hedged(&self.group, holders, get_delay, ask).await;
        (self.holders.silent_ids.lock()).clone_from(&self.group.overtaken_ids.lock());
        answer
    }

    /// Returns true at the first quorum. Without one, it also asks the peers that can have a pending write.
    async fn ask_voters(&self, tally: &mut Tally) -> bool {
        let (group, reads) = (&self.group, self.group.reads);
        let ask = |voter: Arc<PeerRecord>, known| async move { self.ask_peer(&voter, known).await };
        let voting_failed = Notify::new();
        let mut ask_replicas = pin!(
            async {
                let delay = REPLICA_SEARCH_DELAY + get_saturation_margin(&reads.services);
                let _ = group.run_until_stall(delay, voting_failed.notified()).await;
                let mut peers = find_possible_replicas(reads, self.id.address()).await;
                peers.retain(|peer| !self.asked_ids.lock().contains(&peer.peer_id()));
                wait_for_retry_budget(reads, peers.len()).await;
                let ask = |peer| self.ask_peer(peer, KnownHistories::default());
                join_all(peers.iter().map(|peer| ask(peer))).await;
            }
            .fuse()
        );
        let mut voting = pin!(self.holders.collect_votes(tally, ask));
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

    /// The ballot of `peer`, or `None` if it failed. A peer with the record gives no vote for its absence.
    async fn ask_peer(&self, peer: &PeerRecord, known: KnownHistories) -> Option<Ballot> {
        let (reads, id, peer_id) = (self.group.reads, self.id, peer.peer_id());
        self.asked_ids.lock().insert(peer_id);
        let (ballot, result) = match peer_id == reads.services.identity.peer_key.peer_id() {
            true => read_local_record(reads, id, &known).await,
            false => match (self.group.send_request(peer, ReadRequest::Get(id, known))).await? {
                GetResponse::Found(ballot, bytes) => {
                    let record = verify_copy(reads, peer_id, id, bytes)?;
                    if is_future_record(reads, &record) {
                        self.has_future_copy.store(true, Ordering::Relaxed);
                        return None;
                    }
                    (ballot, Ok(record.into_record()))
                }
                GetResponse::Absent {
                    ballot,
                    retractions,
                    has_omitted_retractions,
                } => {
                    (self.has_omitted_retractions)
                        .fetch_or(has_omitted_retractions, Ordering::Relaxed);
                    (
                        ballot,
                        Err(verify_retractions(reads, id, retractions).await?),
                    )
                }
            },
        };
        Some(match result {
            Ok(record) => {
                let _ = self.copy.set((record, (peer_id, ballot)));
                Ballot::default()
            }
            Err(retractions) => {
                self.retractions.lock().extend(retractions);
                ballot
            }
        })
    }
}

/// `None` unless `bytes` are the valid record.
fn verify_copy(
    reads: &Reads,
    peer_id: PeerId,
    id: RecordId,
    bytes: Bytes,
) -> Option<VerifiedRecord> {
    let Some(record) = VerifiedRecord::verify(bytes)
        .ok()
        .filter(|it| it.id() == id)
    else {
        let error = NetError::Protocol(format!("the response is not the valid record {id}"));
        report_failure(&reads.services, peer_id, &error);
        return None;
    };
    Some(record)
}
