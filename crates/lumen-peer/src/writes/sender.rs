//! The state of the peer that sends a batch: its author, or a coordinator in the author's place.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use lumen_core::{Address, AddressRange, IdPrefix, RING_LENGTH};
use lumen_quorum::Rule;
use lumen_store::Replica;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use super::Writes;
use super::client::WriteRequestHead;
use super::message::{
    Acknowledgement, AttemptNonce, EncodedBatch, ReceiverResponse, ReceiverRole, WriteBatch,
    list_ballot_ranges,
};
use super::tally::BatchTally;
use super::timing::{ATTEMPT_TIMEOUT, LONG_ATTEMPT_TIMEOUT};
use crate::membership::PeerRecord;

pub(super) struct BatchSender {
    pub writes: Arc<Writes>,
    /// What this peer's own look-ups have returned.
    pub holders: Mutex<Vec<Arc<PeerRecord>>>,
    pub temporary_holders: Vec<Arc<PeerRecord>>,
    pub batch: WriteBatch,
    /// At a coordinator, it gets the counted acknowledgements.
    pub relay: Option<mpsc::UnboundedSender<Acknowledgement>>,
    /// Whether this peer coordinates an exchange, whose author waits only briefly for the one response.
    pub is_exchange_coordinator: bool,
    /// Whether the author's attempts are too rare to overload its uplink or one coordinator.
    pub is_sparse: bool,
    /// Whether the fan-out starts with only a quorum and one spare.
    pub starts_minimal: bool,
    ballot_ranges: Vec<AddressRange>,
    pub nonce: AttemptNonce,
    pub epoch: u64,
    pub deadline: Instant,
    pub tally: Mutex<BatchTally>,
    /// The holders that have acknowledged these IDs, and have a retraction instead of one of them.
    pub retraction_sources: Mutex<Vec<(Arc<PeerRecord>, Vec<IdPrefix>)>>,
    /// By the indices of their records. Most holders cover the same ones.
    bodies: Mutex<BTreeMap<Vec<usize>, Arc<OnceCell<EncodedBatch>>>>,
    /// Held during an author's upload on a stream. It has the latency of the latest one.
    pub uplink: tokio::sync::Mutex<Option<Duration>>,
    /// Changes with the tally, and becomes true when the author's last request has ended.
    pub updates: watch::Sender<bool>,
}

impl BatchSender {
    pub fn new(
        writes: &Arc<Writes>,
        author_machine_id: Arc<str>,
        nonce: AttemptNonce,
        holders: Vec<Arc<PeerRecord>>,
        batch: WriteBatch,
    ) -> Self {
        let ballot_ranges = list_ballot_ranges(&batch.ids);
        // The tally extends beyond the batch, so that the cached histories serve writes to nearby addresses.
        let margin = writes
            .services
            .membership
            .get_own_record()
            .slice
            .range()
            .length()
            / 8;
        let tally_ranges = Vec::from_iter(ballot_ranges.iter().map(|range| {
            let length = RING_LENGTH.min(range.length() + 2 * margin);
            AddressRange::new(range.start().wrapping_sub(margin as Address), length)
        }));
        let votes = writes
            .services
            .voting
            .create_tally(Rule::Write, &tally_ranges);
        let timeout = match batch.is_short() {
            true => ATTEMPT_TIMEOUT,
            false => LONG_ATTEMPT_TIMEOUT,
        };
        Self {
            writes: writes.clone(),
            holders: Mutex::new(holders),
            temporary_holders: Vec::new(),
            tally: Mutex::new(BatchTally::new(author_machine_id, batch.ids.clone(), votes)),
            batch,
            relay: None,
            is_exchange_coordinator: false,
            is_sparse: false,
            starts_minimal: false,
            ballot_ranges,
            nonce,
            epoch: writes.services.membership.get_neighborhood().epoch,
            deadline: Instant::now() + timeout,
            retraction_sources: Mutex::default(),
            bodies: Mutex::default(),
            uplink: tokio::sync::Mutex::default(),
            updates: watch::Sender::new(false),
        }
    }

    pub fn is_coordinator(&self) -> bool {
        self.relay.is_some()
    }

    pub fn create_request<'a>(
        &'a self,
        peer: &'a PeerRecord,
        role: ReceiverRole,
    ) -> WriteRequestHead<'a> {
        WriteRequestHead {
            services: &self.writes.services,
            peer,
            nonce: self.nonce,
            known: (self.tally.lock().votes).get_known_histories_in(&self.ballot_ranges),
            role,
            is_redundant: self.is_exchange_coordinator,
        }
    }

    /// Encodes the records at `indices`.
    pub async fn encode_body(&self, indices: &[usize]) -> EncodedBatch {
        let cell = (self.bodies.lock().entry(indices.to_vec()).or_default()).clone();
        let encode = || self.batch.encode_body(&self.writes.services, indices);
        cell.get_or_init(encode).await.clone()
    }

    /// Counts the response to a request for the records at `request_indices`. Only peers from the
    /// own look-ups count, so a coordinator cannot invent replicas. Only the author verifies signatures.
    pub fn count_response(&self, response: ReceiverResponse, request_indices: &[usize]) {
        let mut acknowledgements = response.into_acknowledgements();
        let is_unknown = |it: &mut Acknowledgement| self.find_signer(&it.replica).is_none();
        for unknown in acknowledgements.extract_if(.., is_unknown) {
            if let Some(&index) = unknown.select_indices(request_indices).first() {
                (self.writes.services.membership)
                    .invalidate_holders(self.batch.ids[index].address());
            }
        }
        if !self.is_current() || self.is_finished() {
            return;
        }
        if !self.is_coordinator() {
            let ids = &self.batch.ids;
            Acknowledgement::retain_valid(&mut acknowledgements, &self.nonce, ids, request_indices);
        }
        for acknowledgement in acknowledgements {
            self.add_acknowledgement(acknowledgement, request_indices);
        }
    }

    fn find_signer(&self, replica: &Replica) -> Option<Arc<PeerRecord>> {
        (self.holders.lock().iter().chain(&self.temporary_holders))
            .find(|peer| peer.peer_id() == replica.peer_id && peer.machine_id == replica.machine_id)
            .cloned()
    }

    /// Counts an acknowledgement without any check.
    pub fn add_acknowledgement(&self, acknowledgement: Acknowledgement, request_indices: &[usize]) {
        let indices = acknowledgement.select_indices(request_indices);
        if acknowledgement.has_retraction
            && !self.is_coordinator()
            && let Some(peer) = self.find_signer(&acknowledgement.replica)
        {
            let ids = indices.iter().map(|&index| self.batch.ids[index]).collect();
            self.retraction_sources.lock().push((peer, ids));
        }
        let (replica, ballot) = (acknowledgement.replica.clone(), &acknowledgement.ballot);
        (self.tally.lock()).add_acknowledgement(replica, ballot, &indices);
        self.updates.send_replace(false);
        if let Some(relay) = self.relay.as_ref().filter(|_| !indices.is_empty()) {
            let _ = relay.unbounded_send(acknowledgement.renumber_bitmap(request_indices));
        }
    }

    /// A stream relays the acknowledgements after the save too, because the author may not know every signer.
    fn is_finished(&self) -> bool {
        (self.relay.as_ref())
            .map_or_else(|| self.tally.lock().is_batch_saved(), |it| it.is_closed())
    }

    /// After a suspend, buffered responses can be read before the timeout is noticed.
    pub fn is_current(&self) -> bool {
        Instant::now() < self.deadline
            && self.writes.services.membership.get_neighborhood().epoch == self.epoch
    }
}
