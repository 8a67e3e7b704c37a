//! Sends records straight to their voters, from their author or its coordinator.
//!
//! All voters are asked at once, so the fastest quorum decides the latency. A busy peer starts with
//! a quorum and one spare. If too few respond, other holders are asked, and then temporary holders, until
//! the records are on 3 other machines. Each request that a failure or a silence causes needs the retry budget.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lumen_core::PeerId;
use lumen_net::{NetError, RetryClass};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};

use super::client::is_avoided;
use super::eligibility::{can_store, may_accept};
use super::fan_out_requests::{FanOutEvent, Recipient};
use super::late_holders::Timeliness;
use super::sender::BatchSender;
use super::timing::{HEDGE_DELAY, ROUND_TRIP_TIME, SLOW_SAVE_LATENCY};
use crate::holder_selection::{
    REMAINING_VOTER_DELAY, get_saturation_margin, report_failure, sort_by_seniority,
};
use crate::membership::PeerRecord;

/// A silent holder is replaced after [`HEDGE_DELAY`] plus this multiple of the fastest one's latency.
const HEDGE_LATENCY_FACTOR: u32 = 3;
/// How often one attempt asks a voter again whose history was behind or has changed.
const MAX_REVOTE_COUNT: usize = 2;
/// In a new partition most known peers are silent. So each timeout multiplies the number of peers that
/// replace them by this factor, up to [`MAX_SELECTION_COUNT`] times the number that is needed.
const SELECTION_GROWTH_FACTOR: usize = 4;
const MAX_SELECTION_COUNT: usize = 16;

/// What the holders may have of the records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DeliveryState {
    /// Nothing.
    First,
    /// What a late or failed coordinator of this attempt has sent them. Every request is then a retry.
    Coordinated,
    /// What an earlier attempt has sent them.
    Repeated,
}

impl BatchSender {
    /// Ends once no request is running, and no further peer can help the records at `indices`.
    pub(super) fn send_directly<'a>(
        &'a self,
        indices: &'a [usize],
        delivery: DeliveryState,
    ) -> BoxFuture<'a, ()> {
        match indices.iter().all(|&it| self.tally.lock().is_saved(it)) {
            true => std::future::ready(()).boxed(),
            false => self.run_fan_out(indices, delivery, None).boxed(),
        }
    }

    /// `own_work` ends once a coordinator has counted its own acknowledgement.
    pub(super) async fn run_fan_out(
        &self,
        indices: &[usize],
        delivery: DeliveryState,
        own_work: Option<BoxFuture<'_, ()>>,
    ) {
        let writes = &*self.writes;
        tracing::trace!(is_coordinator = self.is_coordinator(), queuing_delay = ?writes.services.network.get_queuing_delay(), "fan-out started");
        let needs_offer = delivery == DeliveryState::Repeated || self.uploads_in_turns();
        let mut unasked = self.rank_recipients(indices, needs_offer);
        let mut unasked_temporary = self.temporary_holders.clone();
        // A coordinator that has responded has pushed the records, and the uplink is not congested.
        // The own acknowledgement of a coordinator with a fast disk can precede its fan-out.
        let has_response = !self.is_coordinator() && self.tally.lock().has_acknowledgement();
        let mut needs_push = self.is_push_enabled() && !needs_offer && !has_response;
        let mut requests = FuturesUnordered::<BoxFuture<FanOutEvent>>::new();
        // The asked peers that have not finished and are not late, and those of them that are silent.
        let (mut awaited, mut silent_ids) = (Vec::<Arc<PeerRecord>>::new(), BTreeSet::new());
        let mut revote_counts = BTreeMap::<PeerId, usize>::new();
        let mut needs_search = delivery == DeliveryState::Repeated;
        let (mut asked_at, mut first_ask_times) = (Instant::now(), BTreeMap::new());
        let mut first_latency = has_response.then_some(ROUND_TRIP_TIME);
        let (mut selection_count, mut extra_selection_count) = (1, 0);
        if let Some(own_work) = own_work {
            let own_record = writes.services.membership.get_own_record();
            let event = FanOutEvent::Finished(own_record.peer_id(), Ok(()));
            requests.push(own_work.map(|()| event).boxed());
            silent_ids.insert(own_record.peer_id());
            awaited.push(own_record);
        }
        // Until this time, only a quorum and one spare are asked.
        let mut minimal_until = self
            .starts_minimal
            .then(|| asked_at + REMAINING_VOTER_DELAY + get_saturation_margin(&writes.services));
        let mut needs_spare = minimal_until.is_some() && needs_push;
        let mut is_retry = delivery == DeliveryState::Coordinated;
        if minimal_until.is_some() {
            self.sort_by_request_cost(&mut unasked);
        }
        loop {
            let mut select = |awaited: &[Arc<PeerRecord>]| {
                let candidates = (&mut unasked, &mut unasked_temporary);
                self.select_recipients(indices, candidates, awaited, minimal_until.is_none())
            };
            let mut recipients = select(&awaited);
            let load = writes.services.network.load();
            // Peers with a backlog are selected last, so the spare would have one too.
            if std::mem::take(&mut needs_spare)
                && !(recipients.iter()).any(|it| load.is_peer_busy(&it.peer.peer_id()))
            {
                let others = recipients.iter().skip(1).map(|it| it.peer.clone());
                recipients.extend(select(&[awaited.clone(), others.collect()].concat()));
            }
            for _ in 0..std::mem::take(&mut extra_selection_count) {
                recipients.extend(select(&[]));
            }
            let is_granted =
                |_: &&Recipient| !is_retry || load.try_retry(RetryClass::Foreground, 1);
            let postponed = recipients.split_off(recipients.iter().take_while(is_granted).count());
            let needs_budget = !postponed.is_empty();
            for recipient in postponed.into_iter().rev() {
                match recipient.is_temporary {
                    true => unasked_temporary.insert(0, recipient.peer),
                    false => unasked.insert(0, recipient.peer),
                }
            }
            for recipient in recipients {
                asked_at = Instant::now();
                (first_ask_times.entry(recipient.peer.peer_id())).or_insert(asked_at);
                awaited.push(recipient.peer.clone());
                silent_ids.insert(recipient.peer.peer_id());
                requests.push(match needs_offer {
                    true => self.offer_records(recipient, indices).boxed(),
                    false => self.upload_records(recipient, indices).boxed(),
                });
            }
            // The list is expensive, and the awaited peers probably complete the quorum.
            let is_saved = self.tally.lock().is_batch_saved();
            let missing_voters = match is_saved || minimal_until.is_some() && !awaited.is_empty() {
                true => BTreeMap::new(),
                false => self.tally.lock().list_missing_voters(indices),
            };
            for (peer_id, stored_indices) in missing_voters {
                let voter = self.find_holder(peer_id);
                let revote_count = revote_counts.entry(peer_id).or_default();
                if voter.is_none() && needs_search && awaited.is_empty() {
                    let search = writes.services.membership.find_peer(peer_id);
                    requests.push(search.map(FanOutEvent::VoterFound).boxed());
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
            // An author's attempt that fails, as under congestion, thus costs half of the datagrams.
            let is_push_due = |&index: &usize| match minimal_until {
                Some(_) => is_saved,
                None => self.is_coordinator() || self.tally.lock().is_replicated(index),
            };
            if needs_push && indices.iter().any(is_push_due) {
                needs_push = false;
                self.start_pushes(&unasked, indices).await;
            }
            // Retransmissions to the late voters would add to a congestion.
            if self.is_exchange_coordinator && minimal_until.is_none() && is_saved {
                return;
            }
            // While no holder has responded, congestion is the more likely cause.
            // The author of a short batch hedges sooner than its coordinator could.
            let latency = first_latency.filter(|_| !self.is_exchange_coordinator);
            let hedge_delay = latency.map_or(SLOW_SAVE_LATENCY, |latency| {
                HEDGE_DELAY + HEDGE_LATENCY_FACTOR * latency
            }) + get_saturation_margin(&writes.services);
            let is_silent = |peer: &Arc<PeerRecord>| silent_ids.contains(&peer.peer_id());
            let can_park = delivery != DeliveryState::Repeated
                && !self.is_coordinator()
                && awaited.is_empty()
                // Such a holder is late because it has asked for a delay.
                && !(silent_ids.iter()).any(|id| writes.services.network.write_backoffs().is_avoided(id))
                && self.tally.lock().lack_only_quorum(indices);
            // The voters have had one request's time already if a coordinator has asked them.
            let parking_delay = hedge_delay * if has_response { 1 } else { 2 };
            let event = tokio::select! {
                biased;
                event = requests.next(), if !(needs_budget && requests.is_empty()) => event,
                () = sleep(HEDGE_DELAY), if needs_budget && !awaited.iter().any(is_silent) && !can_park => continue,
                () = sleep_until(minimal_until.unwrap_or(asked_at)), if minimal_until.is_some() => {
                    (minimal_until, is_retry) = (None, true);
                    silent_ids.iter().for_each(|id| writes.late_holders.lock().mark_silent(*id));
                    continue;
                }
                () = sleep_until(asked_at + hedge_delay), if awaited.iter().any(is_silent) => {
                    is_retry = true;
                    for peer in awaited.extract_if(.., |peer| is_silent(peer)) {
                        if first_latency.is_some()
                            && first_ask_times.contains_key(&peer.peer_id())
                            && !writes.services.network.is_saturated()
                        {
                            report_failure(&writes.services, peer.peer_id(), &NetError::Timeout);
                        }
                    }
                    let is_replicated = indices.iter().all(|&it| self.tally.lock().is_replicated(it));
                    // Further uploads on streams would compete with the late ones.
                    if !is_replicated && self.batch.is_short() && !self.is_coordinator() && !writes.services.network.is_saturated() {
                        selection_count = MAX_SELECTION_COUNT.min(SELECTION_GROWTH_FACTOR * selection_count);
                        extra_selection_count = selection_count - 1;
                    }
                    continue;
                }
                // A poll finds out sooner than the late requests whether a quorum is possible.
                () = sleep_until(asked_at + parking_delay), if can_park => None,
            };
            let get_latency = |peer_id| first_ask_times.get(&peer_id).map(Instant::elapsed);
            match event {
                None if minimal_until.take().is_some() => {}
                None => return,
                Some(FanOutEvent::OfferAnswered(recipient)) => {
                    first_latency = first_latency.or(get_latency(recipient.peer.peer_id()));
                    // An upload on a stream may wait for others, so it is never late.
                    if self.batch.is_short() {
                        asked_at = Instant::now();
                    } else {
                        silent_ids.remove(&recipient.peer.peer_id());
                    }
                    requests.push(self.upload_or_push_records(recipient, indices).boxed());
                }
                Some(FanOutEvent::Finished(peer_id, result)) => {
                    awaited.retain(|peer| peer.peer_id() != peer_id);
                    silent_ids.remove(&peer_id);
                    match result {
                        Ok(()) => first_latency = first_latency.or(get_latency(peer_id)),
                        Err(error) => {
                            is_retry = true;
                            report_failure(&writes.services, peer_id, &error)
                        }
                    }
                }
                Some(FanOutEvent::VoterFound(voter)) => {
                    self.holders.lock().extend(voter.clone());
                    unasked.extend(voter);
                }
            }
        }
    }

    /// Gossip delivers the copies that a saturated coordinator omits. For a short batch it would cost more.
    pub(super) fn is_push_enabled(&self) -> bool {
        self.writes.services.config.is_push_enabled
            && (self.batch.is_short()
                || !self.is_coordinator()
                || !self.writes.services.network.is_saturated())
    }

    /// Puts the holders first that respond in time and need no forwarder. Equal ones share the load.
    fn sort_by_request_cost(&self, holders: &mut [Arc<PeerRecord>]) {
        let writes = &*self.writes;
        writes
            .services
            .environment
            .with_rng(|rng| holders.shuffle(rng));
        holders.sort_by_cached_key(|peer| {
            (
                peer.allowance_bytes.is_some(),
                self.rate_downlink(peer),
                writes.late_holders.lock().get_timeliness(&peer.peer_id()) == Timeliness::Silent,
                !writes.services.network.has_direct_path(&peer.address),
            )
        });
    }

    fn find_holder(&self, peer_id: PeerId) -> Option<Arc<PeerRecord>> {
        let holders = self.holders.lock();
        holders.iter().find(|it| it.peer_id() == peer_id).cloned()
    }

    /// The holders in the order in which they are asked. A full one can only confirm its copies, and
    /// take retractions.
    pub(super) fn rank_recipients(
        &self,
        indices: &[usize],
        includes_full_holders: bool,
    ) -> Vec<Arc<PeerRecord>> {
        let mut holders = self.holders.lock().clone();
        if !includes_full_holders {
            let records = || indices.iter().map(|&index| &self.batch.records[index]);
            holders.retain(|peer| records().any(|record| may_accept(record, !peer.is_full())));
        }
        // Without spares, a fixed order would repeat a choice of holders that refuse or are
        // beyond their download limits.
        let has_avoided_holder = holders
            .iter()
            .any(|peer| is_avoided(&self.writes.services, peer));
        if self.writes.services.config.is_push_enabled && !has_avoided_holder {
            sort_by_seniority(&mut holders, self.batch.ids[indices[0]].address());
        }
        holders
            .sort_by_cached_key(|peer| (peer.allowance_bytes.is_some(), self.rate_downlink(peer)));
        holders
    }

    /// As a sort key, it puts the peers last that are beyond their download limits, have a backlog, or are
    /// slow for this batch.
    pub(super) fn rate_downlink(&self, peer: &PeerRecord) -> (bool, Option<Instant>) {
        let slow_time = (self.writes.slow_receivers.lock()).get_slow_time(peer.peer_id());
        let services = &self.writes.services;
        (
            is_avoided(services, peer) || services.network.load().is_peer_busy(&peer.peer_id()),
            slow_time.filter(|_| !self.batch.is_short()),
        )
    }

    fn select_recipients(
        &self,
        indices: &[usize],
        (unasked, unasked_temporary): (&mut Vec<Arc<PeerRecord>>, &mut Vec<Arc<PeerRecord>>),
        awaited: &[Arc<PeerRecord>],
        allows_spares: bool,
    ) -> Vec<Recipient> {
        let is_spare = |peer: &PeerRecord| {
            allows_spares && self.is_push_enabled() && self.rate_downlink(peer) == (false, None)
        };
        let tally = self.tally.lock();
        let mut peers = tally.select_holders(indices, unasked, awaited, is_spare);
        let is_temporary = peers.is_empty();
        if is_temporary {
            peers = tally.select_temporary_holders(indices, unasked_temporary, awaited);
        }
        // A holder is asked once, unless it has records of the batch outside its slice.
        unasked_temporary.retain(|candidate| {
            let covers = |&index: &usize| can_store(candidate, &self.batch.records[index]);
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
}
