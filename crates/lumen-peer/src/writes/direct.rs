//! Sends records from the author straight to their voters.
//!
//! All voters are asked at once, so the fastest quorum decides the latency. If too few respond, other
//! holders are asked, and then temporary holders, until the records are on 3 other machines.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_core::PeerId;
use lumen_net::NetError;
use tokio::time::{Instant, sleep_until, timeout};

use super::attempt::BatchSender;
use super::client::is_avoided;
use super::eligibility::{can_store, has_room, sort_by_seniority};
use super::message::{Content, Role};
use super::timing::{
    ATTEMPT_TIMEOUT, HEDGE_DELAY, ROUND_TRIP_TIME, SLOW_SAVE_LATENCY, TARGET_SAVE_LATENCY,
};
use crate::holder_selection::{get_saturation_margin, report_failure};
use crate::membership::PeerRecord;

/// A silent holder is replaced after [`HEDGE_DELAY`] plus this multiple of the fastest one's latency.
const HEDGE_LATENCY_FACTOR: u32 = 3;
/// How often one attempt asks a voter again whose history was behind or has changed.
const MAX_REVOTE_COUNT: usize = 2;
/// A holder acknowledges each part by itself, so that a slow link makes progress within a timeout.
const MAX_UPLOAD_BYTES: usize = 64 << 10;

/// What the holders may have of the records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Delivery {
    /// Nothing, or what a coordinator of this attempt has sent them.
    First,
    /// What an earlier attempt has sent them.
    Repeated,
}

/// A peer that is asked to acknowledge.
#[derive(Clone)]
struct Recipient {
    peer: Arc<PeerRecord>,
    is_temporary: bool,
    /// Its answer has shown whether it is a voter.
    has_answered_offer: bool,
}

enum Event {
    /// The peer has acknowledged the records that it had, and can be sent the others.
    OfferAnswered(Recipient),
    Finished(PeerId, Result<(), NetError>),
    VoterFound(Option<Arc<PeerRecord>>),
}

impl BatchSender {
    /// Ends once no request is running, and no further peer can help the records at `indices`.
    pub(super) fn send_directly<'a>(
        &'a self,
        indices: &'a [usize],
        delivery: Delivery,
    ) -> BoxFuture<'a, ()> {
        match indices.iter().all(|&it| self.tally.lock().is_saved(it)) {
            true => std::future::ready(()).boxed(),
            false => self.run_direct_requests(indices, delivery).boxed(),
        }
    }

    async fn run_direct_requests(&self, indices: &[usize], delivery: Delivery) {
        let writes = &*self.writes;
        let needs_offer = delivery == Delivery::Repeated || !self.batch.is_short();
        let mut unasked = self.rank_recipients(indices, needs_offer);
        let mut unasked_temporary = self.temporary_holders.clone();
        // A coordinator that has responded has pushed the records, and the uplink is not congested.
        let has_response = self.tally.lock().has_acknowledgement();
        let mut needs_push = writes.config.is_push_enabled && !needs_offer && !has_response;
        let mut requests = FuturesUnordered::<BoxFuture<Event>>::new();
        // The asked peers that have not finished and are not late, and those of them that are silent.
        let (mut awaited, mut silent_ids) = (Vec::<Arc<PeerRecord>>::new(), BTreeSet::new());
        let mut revote_counts = BTreeMap::<PeerId, usize>::new();
        let mut needs_search = delivery == Delivery::Repeated;
        let started_at = Instant::now();
        let mut asked_at = started_at;
        let mut first_latency = has_response.then_some(ROUND_TRIP_TIME);
        loop {
            let recipients =
                self.select_recipients(indices, &mut unasked, &mut unasked_temporary, &awaited);
            for recipient in recipients {
                asked_at = Instant::now();
                awaited.push(recipient.peer.clone());
                silent_ids.insert(recipient.peer.peer_id());
                requests.push(match needs_offer {
                    true => self.offer_records(recipient, indices).boxed(),
                    false => self.upload_records(recipient, indices).boxed(),
                });
            }
            let missing_voters = self.tally.lock().list_missing_voters(indices);
            for (peer_id, stored_indices) in missing_voters {
                let voter = self.find_holder(peer_id);
                let revote_count = revote_counts.entry(peer_id).or_default();
                if voter.is_none() && needs_search && awaited.is_empty() {
                    let search = writes.membership.find_peer(peer_id);
                    requests.push(search.map(Event::VoterFound).boxed());
                } else if let Some(voter) = voter
                    && !stored_indices.is_empty()
                    && !silent_ids.contains(&peer_id)
                    && *revote_count < MAX_REVOTE_COUNT
                {
                    *revote_count += 1;
                    asked_at = Instant::now();
                    awaited.push(voter.clone());
                    silent_ids.insert(peer_id);
                    requests.push(self.repeat_vote(voter, stored_indices).boxed());
                }
            }
            needs_search &= !awaited.is_empty();
            // An attempt that fails, as under congestion, thus costs half of the datagrams.
            if needs_push && (indices.iter()).any(|&index| self.tally.lock().is_replicated(index)) {
                needs_push = false;
                self.start_pushes(&unasked, indices).await;
            }
            // While no holder has responded, congestion is the more likely cause.
            let hedge_delay = first_latency.map_or(SLOW_SAVE_LATENCY, |latency| {
                HEDGE_DELAY + HEDGE_LATENCY_FACTOR * latency
            }) + get_saturation_margin(writes);
            let is_silent = |peer: &Arc<PeerRecord>| silent_ids.contains(&peer.peer_id());
            let can_park = delivery == Delivery::First
                && awaited.is_empty()
                // Such a holder is late because it has asked for a delay.
                && !(silent_ids.iter()).any(|id| writes.network.write_backoffs().is_avoided(id))
                && self.tally.lock().lack_only_quorum(indices);
            // The voters have had one request's time already if a coordinator has asked them.
            let parking_delay = hedge_delay * if has_response { 1 } else { 2 };
            let event = tokio::select! {
                biased;
                event = requests.next() => event,
                () = sleep_until(asked_at + hedge_delay), if awaited.iter().any(is_silent) => {
                    for peer in awaited.extract_if(.., |peer| is_silent(peer)) {
                        if first_latency.is_some() && !writes.network.is_saturated() {
                            report_failure(writes, peer.peer_id(), &NetError::Timeout);
                        }
                    }
                    continue;
                }
                // A poll finds out sooner than the late requests whether a quorum is possible.
                () = sleep_until(asked_at + parking_delay), if can_park => None,
            };
            match event {
                None => return,
                Some(Event::OfferAnswered(recipient)) => {
                    first_latency.get_or_insert(started_at.elapsed());
                    // An upload on a stream may wait for others, so it is never late.
                    if self.batch.is_short() {
                        asked_at = Instant::now();
                    } else {
                        silent_ids.remove(&recipient.peer.peer_id());
                    }
                    requests.push(self.upload_records(recipient, indices).boxed());
                }
                Some(Event::Finished(peer_id, result)) => {
                    awaited.retain(|peer| peer.peer_id() != peer_id);
                    silent_ids.remove(&peer_id);
                    match result {
                        Ok(()) => drop(first_latency.get_or_insert(started_at.elapsed())),
                        Err(error) => report_failure(writes, peer_id, &error),
                    }
                }
                Some(Event::VoterFound(voter)) => {
                    self.holders.lock().extend(voter.clone());
                    unasked.extend(voter);
                }
            }
        }
    }

    fn find_holder(&self, peer_id: PeerId) -> Option<Arc<PeerRecord>> {
        let holders = self.holders.lock();
        holders.iter().find(|it| it.peer_id() == peer_id).cloned()
    }

    /// The holders in the order in which they are asked. A full one can only confirm its copies.
    pub(super) fn rank_recipients(
        &self,
        indices: &[usize],
        includes_full_holders: bool,
    ) -> Vec<Arc<PeerRecord>> {
        let mut holders = self.holders.lock().clone();
        holders.retain(|peer| includes_full_holders || !peer.is_full());
        // Without spares, a fixed order would repeat a choice of holders that refuse or are
        // beyond their download limits.
        let has_avoided_holder = holders.iter().any(|peer| is_avoided(&self.writes, peer));
        if self.writes.config.is_push_enabled && !has_avoided_holder {
            sort_by_seniority(&mut holders, self.batch.ids[indices[0]].address());
        }
        holders
            .sort_by_cached_key(|peer| (peer.allowance_bytes.is_some(), self.rate_downlink(peer)));
        holders
    }

    /// As a sort key, it puts the peers last that are beyond their download limits, or slow for this batch.
    pub(super) fn rate_downlink(&self, peer: &PeerRecord) -> (bool, Option<Instant>) {
        let slow_time = (self.writes.slow_receivers.lock()).get_slow_time(peer.peer_id());
        (
            is_avoided(&self.writes, peer),
            slow_time.filter(|_| !self.batch.is_short()),
        )
    }

    fn select_recipients(
        &self,
        indices: &[usize],
        unasked: &mut Vec<Arc<PeerRecord>>,
        unasked_temporary: &mut Vec<Arc<PeerRecord>>,
        awaited: &[Arc<PeerRecord>],
    ) -> Vec<Recipient> {
        let is_spare = |peer: &PeerRecord| {
            self.writes.config.is_push_enabled && self.rate_downlink(peer) == (false, None)
        };
        let tally = self.tally.lock();
        let mut peers = tally.select_holders(indices, unasked, awaited, is_spare);
        let is_temporary = peers.is_empty();
        if is_temporary {
            peers = tally.select_temporary_holders(indices, unasked_temporary, awaited);
        }
        // A holder is asked once, unless it has records of the batch outside its slice.
        unasked_temporary.retain(|candidate| {
            let covers = |&index: &usize| can_store(candidate, &self.batch.ids[index]);
            !peers.iter().any(|it| it.peer_id() == candidate.peer_id())
                || !indices.iter().all(covers)
        });
        let create_recipient = |peer| Recipient {
            peer,
            is_temporary,
            has_answered_offer: false,
        };
        peers.into_iter().map(create_recipient).collect()
    }

    /// Those of `indices` that still need a copy at `recipient`.
    fn list_needed_indices(&self, recipient: &Recipient, indices: &[usize]) -> Vec<usize> {
        let (tally, peer) = (self.tally.lock(), &recipient.peer);
        let is_needed = |&index: &usize| match recipient.is_temporary {
            _ if tally.is_saved(index) || tally.has_copy(index, peer.peer_id()) => false,
            true => !tally.is_replicated(index),
            false if recipient.has_answered_offer && !tally.needs_holder(index, peer.peer_id()) => {
                false
            }
            false => peer.slice.range().contains(self.batch.ids[index].address()),
        };
        indices.iter().copied().filter(is_needed).collect()
    }

    async fn offer_records(&self, recipient: Recipient, indices: &[usize]) -> Event {
        let indices = self.list_needed_indices(&recipient, indices);
        match self.send_ids(&recipient.peer, &indices).await {
            Ok(()) if has_room(&self.writes, &recipient.peer) => Event::OfferAnswered(Recipient {
                has_answered_offer: true,
                ..recipient
            }),
            result => Event::Finished(recipient.peer.peer_id(), result),
        }
    }

    /// Asks `peer` to verify and acknowledge the copies that it has.
    async fn send_ids(&self, peer: &PeerRecord, indices: &[usize]) -> Result<(), NetError> {
        let ids = indices.iter().map(|&index| self.batch.ids[index]).collect();
        let request = self.create_request(peer, Role::HOLDER);
        self.count_response(request.send_content(Content::Ids(ids)).await?, indices);
        Ok(())
    }

    /// Brings the history of `voter` up to date, and asks it to vote for its copies again.
    async fn repeat_vote(&self, voter: Arc<PeerRecord>, indices: Vec<usize>) -> Event {
        let histories = {
            let votes = &self.tally.lock().votes;
            (votes.is_stamp_behind(voter.peer_id())).then(|| votes.histories().clone())
        };
        let request = async {
            if let Some(histories) = histories {
                (self.writes.voting.send_history_map(&voter, &histories)).await?;
            }
            self.send_ids(&voter, &indices).await
        };
        Event::Finished(voter.peer_id(), request.await)
    }

    /// Sends the records that `recipient` lacks, each once.
    async fn upload_records(&self, recipient: Recipient, mut indices: &[usize]) -> Event {
        let peer_id = recipient.peer.peer_id();
        let uploading = async {
            if self.batch.is_short() {
                // Other holders may save the records during the delay.
                (self
                    .writes
                    .network
                    .write_backoffs()
                    .wait_for_delay(&peer_id))
                .await;
                let indices = self.list_needed_indices(&recipient, indices);
                return self.send_records(&recipient, &indices).await;
            }
            while let Some(last_index) = self.upload_next_part(&recipient, indices).await? {
                indices = &indices[indices.partition_point(|&index| index <= last_index)..];
            }
            Ok(())
        };
        Event::Finished(peer_id, uploading.await)
    }

    /// Returns the last index that it has sent. Uploads take turns, because on a slow uplink none of
    /// several concurrent ones would arrive in time.
    async fn upload_next_part(
        &self,
        recipient: &Recipient,
        indices: &[usize],
    ) -> Result<Option<usize>, NetError> {
        if self.list_needed_indices(recipient, indices).is_empty() {
            return Ok(None);
        }
        let (writes, peer_id) = (&*self.writes, recipient.peer.peer_id());
        let _permit = writes
            .network
            .write_backoffs()
            .acquire_permit(&peer_id)
            .await;
        let mut last_latency = self.uplink.lock().await;
        let (mut indices, mut byte_count) = (self.list_needed_indices(recipient, indices), 0);
        indices.retain(|&index| {
            let is_first = byte_count == 0;
            byte_count += self.batch.records[index].bytes().len();
            is_first || byte_count <= MAX_UPLOAD_BYTES
        });
        let started_at = Instant::now();
        let mut request = pin!(timeout(
            ATTEMPT_TIMEOUT,
            self.send_records(recipient, &indices)
        ));
        // Only another holder's latency shows that this one, and not the uplink, is slow.
        let max_turn = last_latency.map_or(ATTEMPT_TIMEOUT, |it| TARGET_SAVE_LATENCY + 2 * it);
        let result = match timeout(max_turn, &mut request).await {
            Ok(result) => {
                if matches!(result, Ok(Ok(()))) && !indices.is_empty() {
                    *last_latency = Some(started_at.elapsed());
                }
                result
            }
            Err(_) => {
                drop(last_latency);
                request.await
            }
        };
        if started_at.elapsed() > SLOW_SAVE_LATENCY {
            writes.slow_receivers.lock().add_peer(peer_id);
        }
        result??;
        // A peer that has refused this part would refuse the next.
        let tally = self.tally.lock();
        let is_stored = |index: &usize| tally.is_saved(*index) || tally.has_copy(*index, peer_id);
        Ok(indices.last().copied().filter(is_stored))
    }

    async fn send_records(&self, recipient: &Recipient, indices: &[usize]) -> Result<(), NetError> {
        if indices.is_empty() {
            return Ok(());
        }
        let role = match recipient.is_temporary {
            true => Role::TemporaryHolder,
            false => Role::HOLDER,
        };
        let body = self.batch.encode_body(&self.writes, indices).await;
        let request = self.create_request(&recipient.peer, role);
        (request.send_body(body, |response| self.count_response(response, indices))).await
    }

    /// The pushes outlive the attempt if they need a dial or wait for the upload limit. An avoided
    /// holder fetches the records by gossip.
    async fn start_pushes(&self, holders: &[Arc<PeerRecord>], indices: &[usize]) {
        let holders = holders.iter().filter(|it| !is_avoided(&self.writes, it));
        let selections = Vec::from_iter(holders.filter_map(|holder| {
            let mut indices = indices.to_vec();
            indices.retain(|&index| can_store(holder, &self.batch.ids[index]));
            (!indices.is_empty()).then_some((holder, indices))
        }));
        let distinct = selections.iter().map(|(_, indices)| &**indices).collect();
        let bodies = self.batch.encode_bodies(&self.writes, distinct).await;
        let pushes = join_all(selections.iter().map(|(holder, indices)| {
            let (writes, holder) = (self.writes.clone(), Arc::clone(holder));
            let body = bodies[&**indices].clone();
            async move {
                let request = super::client::Request {
                    services: &writes,
                    peer: &holder,
                    nonce: Default::default(),
                    known: Default::default(),
                    role: Role::PUSH,
                };
                if let Err(error) = request.send_body(body, drop).await {
                    report_failure(&writes, holder.peer_id(), &error);
                }
            }
        }));
        (self.writes.executor()).spawn_detached(pushes.map(drop));
    }
}
