//! The requests of `fan_out` to one peer: offers, uploads, repeated votes and pushes.

use std::pin::pin;
use std::sync::Arc;

use lumen_core::PeerId;
use lumen_net::NetError;
use tokio::time::{Instant, timeout};

use super::client::is_avoided;
use super::eligibility::{can_store, has_room, may_accept};
use super::message::{ReceiverRole, WriteContent};
use super::pushes::{enqueue_push, start_push};
use super::sender::BatchSender;
use super::timing::{ATTEMPT_TIMEOUT, SLOW_SAVE_LATENCY, TARGET_SAVE_LATENCY};
use crate::membership::PeerRecord;

/// A holder acknowledges each part by itself, so that a slow link makes progress within a timeout.
const MAX_UPLOAD_BYTES: usize = 64 << 10;

/// A peer that is asked to acknowledge.
#[derive(Clone)]
pub(super) struct Recipient {
    pub peer: Arc<PeerRecord>,
    pub is_temporary: bool,
    /// Its answer has shown whether it is a voter.
    pub has_answered_offer: bool,
}

pub(super) enum FanOutEvent {
    /// The peer has acknowledged the records that it had, and can be sent the others.
    OfferAnswered(Recipient),
    Finished(PeerId, Result<(), NetError>),
    VoterFound(Option<Arc<PeerRecord>>),
}

impl BatchSender {
    /// An author sends a large batch itself only after a coordinator has failed, for which its own
    /// uplink may be the cause.
    pub(super) fn uploads_in_turns(&self) -> bool {
        !self.batch.is_short() && !self.is_coordinator()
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

    /// Those of [`Self::list_needed_indices`] whose records `recipient` may accept.
    fn list_upload_indices(&self, recipient: &Recipient, indices: &[usize]) -> Vec<usize> {
        let has_room = match recipient.has_answered_offer {
            true => has_room(&self.writes.services, &recipient.peer),
            false => !recipient.peer.is_full(),
        };
        let mut indices = self.list_needed_indices(recipient, indices);
        indices.retain(|&index| may_accept(&self.batch.records[index], has_room));
        indices
    }

    /// Uploads to a `recipient` that has answered an offer. It is pushed the records of a small batch whose
    /// save does not need that copy, because after a partition it would otherwise wait for gossip.
    pub(super) async fn upload_or_push_records(
        &self,
        recipient: Recipient,
        indices: &[usize],
    ) -> FanOutEvent {
        let event = self.upload_records(recipient.clone(), indices).await;
        if self.batch.is_small()
            && self.is_push_enabled()
            && !self.writes.services.network.is_saturated()
        {
            let (holder, needed_indices) = (
                &recipient.peer,
                self.list_needed_indices(&recipient, indices),
            );
            let mut indices = indices.to_vec();
            indices.retain(|index| {
                !needed_indices.contains(index)
                    && !self.tally.lock().has_copy(*index, holder.peer_id())
            });
            self.start_pushes(std::slice::from_ref(holder), &indices)
                .await;
        }
        event
    }

    pub(super) async fn offer_records(
        &self,
        recipient: Recipient,
        indices: &[usize],
    ) -> FanOutEvent {
        let needed_indices = self.list_needed_indices(&recipient, indices);
        let result = self.send_ids(&recipient.peer, &needed_indices).await;
        let has_room = has_room(&self.writes.services, &recipient.peer);
        match result {
            Ok(()) if (indices.iter()).any(|&it| may_accept(&self.batch.records[it], has_room)) => {
                FanOutEvent::OfferAnswered(Recipient {
                    has_answered_offer: true,
                    ..recipient
                })
            }
            result => FanOutEvent::Finished(recipient.peer.peer_id(), result),
        }
    }

    /// Asks `peer` to verify and acknowledge the copies that it has.
    async fn send_ids(&self, peer: &PeerRecord, indices: &[usize]) -> Result<(), NetError> {
        let ids = indices.iter().map(|&index| self.batch.ids[index]).collect();
        let request = self.create_request(peer, ReceiverRole::Holder);
        self.count_response(request.send_content(WriteContent::Ids(ids)).await?, indices);
        Ok(())
    }

    /// Brings the history of `voter` up to date, and asks it to vote for its copies again.
    pub(super) async fn repeat_vote(
        &self,
        voter: Arc<PeerRecord>,
        indices: Vec<usize>,
    ) -> FanOutEvent {
        let histories = {
            let votes = &self.tally.lock().votes;
            (votes.is_stamp_behind(voter.peer_id())).then(|| votes.histories().clone())
        };
        let request = async {
            if let Some(histories) = histories {
                (self
                    .writes
                    .services
                    .voting
                    .send_history_map(&voter, &histories))
                .await?;
            }
            self.send_ids(&voter, &indices).await
        };
        FanOutEvent::Finished(voter.peer_id(), request.await)
    }

    /// Sends the records that `recipient` lacks, each once.
    pub(super) async fn upload_records(
        &self,
        recipient: Recipient,
        mut indices: &[usize],
    ) -> FanOutEvent {
        let peer_id = recipient.peer.peer_id();
        let uploading = async {
            if !self.uploads_in_turns() {
                // Other holders may save the records during the delay.
                (self
                    .writes
                    .services
                    .network
                    .write_backoffs()
                    .wait_for_delay(&peer_id))
                .await;
                let needed_indices = self.list_upload_indices(&recipient, indices);
                // The pushes omit a selected holder, also if the save precedes its request.
                if needed_indices.is_empty()
                    && self.writes.services.config.is_push_enabled
                    && !(recipient.is_temporary || recipient.has_answered_offer)
                {
                    let holders = std::slice::from_ref(&recipient.peer);
                    self.start_pushes(holders, indices).await;
                }
                return self.send_records(&recipient, &needed_indices).await;
            }
            while let Some(last_index) = self.upload_next_part(&recipient, indices).await? {
                indices = &indices[indices.partition_point(|&index| index <= last_index)..];
            }
            Ok(())
        };
        FanOutEvent::Finished(peer_id, uploading.await)
    }

    /// Returns the last index that it has sent. Uploads take turns, because on a slow uplink none of
    /// several concurrent ones would arrive in time.
    async fn upload_next_part(
        &self,
        recipient: &Recipient,
        indices: &[usize],
    ) -> Result<Option<usize>, NetError> {
        if self.list_upload_indices(recipient, indices).is_empty() {
            return Ok(None);
        }
        let (writes, peer_id) = (&*self.writes, recipient.peer.peer_id());
        let _permit = writes
            .services
            .network
            .write_backoffs()
            .acquire_permit(&peer_id)
            .await;
        let mut last_latency = self.uplink.lock().await;
        let (mut indices, mut byte_count) = (self.list_upload_indices(recipient, indices), 0);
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
        // A peer that has refused this part would refuse the next, unless it lacked only a target.
        let tally = self.tally.lock();
        Ok(indices.last().copied().filter(|&index| {
            let is_stored = tally.is_saved(index) || tally.has_copy(index, peer_id);
            may_accept(&self.batch.records[index], is_stored)
        }))
    }

    async fn send_records(&self, recipient: &Recipient, indices: &[usize]) -> Result<(), NetError> {
        if indices.is_empty() {
            return Ok(());
        }
        let role = match recipient.is_temporary {
            true => ReceiverRole::TemporaryHolder,
            false => ReceiverRole::Holder,
        };
        // An author's send window bounds its memory. A running request keeps the whole batch.
        let (budget, peer_id) = (&self.writes.forwarding_budget, recipient.peer.peer_id());
        let reserve = || budget.try_reserve(peer_id, self.batch.count_bytes());
        let reservation = self.is_coordinator().then(reserve);
        let _reservation = reservation
            .map(|it| it.ok_or(NetError::Closed))
            .transpose()?;
        let body = self.encode_body(indices).await;
        let request = self.create_request(&recipient.peer, role);
        (request.send_body(body, |response| self.count_response(response, indices))).await
    }

    /// Pushes the records at `indices` to each of `holders` that stores them. That outlives the attempt.
    pub(super) async fn start_pushes(&self, holders: &[Arc<PeerRecord>], indices: &[usize]) {
        let writes = &self.writes;
        for holder in holders {
            let mut indices = indices.to_vec();
            indices.retain(|&index| can_store(holder, &self.batch.records[index]));
            if indices.is_empty() || is_avoided(&writes.services, holder) {
                continue;
            }
            match self.batch.is_short() && writes.is_busy() {
                true => enqueue_push(writes, holder, self.batch.select_records(&indices)),
                false => start_push(writes, holder, self.encode_body(&indices).await),
            }
        }
    }
}
