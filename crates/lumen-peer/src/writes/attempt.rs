//! One attempt of the author to collect acknowledgements for a batch.
//!
//! Acknowledgements count only within their attempt, which has its own nonce and ends after
//! its timeout or with the epoch. A quorum therefore never includes an old one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use lumen_core::AddressRange;
use lumen_net::Task;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::client::Request;
use super::direct::Delivery;
use super::message::{Batch, Nonce, Response, Role, list_ballot_ranges};
use super::tally::{BatchTally, Receipt};
use super::timing::{ATTEMPT_TIMEOUT, LONG_ATTEMPT_TIMEOUT, SLOW_SAVE_LATENCY};
use super::{MAX_ATTEMPT_COUNT, Writes};
use crate::holder_selection::rank_holders;
use crate::membership::{Holders, PeerRecord};

/// An author with more attempts in progress leaves the copy per holder to coordinators.
const MAX_DIRECT_ATTEMPT_COUNT: usize = 3;

/// A running attempt. Dropping it ends its streams.
pub(super) struct Attempt {
    sender: Arc<BatchSender>,
    /// Changes with the tally, and becomes true when the last request has ended.
    has_ended: watch::Receiver<bool>,
    task: Task<()>,
}

impl Attempt {
    /// Starts sending `batch` to `holders`. If they are too few, it goes to `temporary_holders` too.
    pub fn start(
        writes: &Arc<Writes>,
        holders: &Holders,
        temporary_holders: Vec<Arc<PeerRecord>>,
        batch: Batch,
    ) -> Self {
        let (updates, has_ended) = watch::channel(false);
        let timeout = match batch.is_short() {
            true => ATTEMPT_TIMEOUT,
            false => LONG_ATTEMPT_TIMEOUT,
        };
        let sender = Arc::new(BatchSender {
            writes: writes.clone(),
            holders: Mutex::new(rank_holders(writes, holders)),
            temporary_holders,
            tally: Mutex::new(writes.create_tally(writes.config.machine_id.clone(), &batch.ids)),
            ballot_ranges: list_ballot_ranges(&batch.ids),
            batch,
            nonce: writes.environment.with_rng(|rng| rng.random()),
            epoch: writes.membership.get_neighborhood().epoch,
            deadline: Instant::now() + timeout,
            uplink: tokio::sync::Mutex::default(),
            updates,
        });
        let mut neighborhood = writes.membership.watch_neighborhood();
        let task_sender = sender.clone();
        let task = writes.executor().spawn_task(async move {
            let sender = task_sender;
            tokio::select! {
                biased;
                _ = timeout_at(sender.deadline, sender.send_batch()) => {}
                _ = neighborhood.wait_for(|current| current.epoch != sender.epoch) => {}
            }
            sender.updates.send_replace(true);
        });
        Self {
            sender,
            has_ended,
            task,
        }
    }

    /// Waits for records that are newly saved; `None` once the attempt has ended. It is cancel-safe.
    pub async fn receive_receipts(&mut self) -> Option<Vec<Receipt>> {
        loop {
            let has_ended = *self.has_ended.borrow_and_update();
            let receipts = self.sender.tally.lock().take_receipts();
            if !receipts.is_empty() {
                return Some(receipts);
            } else if has_ended {
                return None;
            }
            self.has_ended.changed().await.ok()?;
        }
    }

    /// The records that are not saved, with the replicas that they have.
    pub fn list_unsaved_records(&self) -> Vec<Receipt> {
        self.sender.tally.lock().list_unsaved_records()
    }

    /// Caches the histories, and lets the requests for a short batch reach the remaining voters.
    pub fn finish_attempt(mut self) {
        let writes = self.sender.writes.clone();
        (writes.voting).learn_histories(&self.sender.tally.lock().votes);
        if self.sender.batch.is_short() && !*self.has_ended.borrow() {
            writes.executor().spawn_detached(async move {
                let _ = timeout(SLOW_SAVE_LATENCY, self.has_ended.wait_for(|it| *it)).await;
                drop(self.task);
            });
        }
    }
}

/// The state of an attempt that `direct` and `coordinated` share.
pub(super) struct BatchSender {
    pub writes: Arc<Writes>,
    /// What the author's own look-ups have returned.
    pub holders: Mutex<Vec<Arc<PeerRecord>>>,
    pub temporary_holders: Vec<Arc<PeerRecord>>,
    pub batch: Batch,
    ballot_ranges: Vec<AddressRange>,
    nonce: Nonce,
    epoch: u64,
    deadline: Instant,
    pub tally: Mutex<BatchTally>,
    /// Held during a direct upload on a stream. It has the latency of the latest one.
    pub uplink: tokio::sync::Mutex<Option<Duration>>,
    updates: watch::Sender<bool>,
}

impl BatchSender {
    /// A record that has reached other peers before is offered by its ID. Any other is sent at once.
    async fn send_batch(&self) {
        let writes = &*self.writes;
        let (resent_indices, new_indices): (Vec<_>, Vec<_>) =
            (0..self.batch.ids.len()).partition(|&index| writes.has_copies(&self.batch.ids[index]));
        let attempt_count = MAX_ATTEMPT_COUNT - writes.attempt_permits.available_permits();
        let sending = async {
            if !self.batch.is_short() || attempt_count > MAX_DIRECT_ATTEMPT_COUNT {
                Box::pin(self.send_through_coordinators(new_indices)).await;
            } else {
                self.send_directly(&new_indices, Delivery::First).await;
            }
        };
        let resending = self.send_directly(&resent_indices, Delivery::Repeated);
        join(sending, resending).await;
    }

    pub fn create_request<'a>(&'a self, peer: &'a PeerRecord, role: Role) -> Request<'a> {
        Request {
            services: &self.writes,
            peer,
            nonce: self.nonce,
            known: self
                .tally
                .lock()
                .votes
                .get_known_histories_in(&self.ballot_ranges),
            role,
        }
    }

    /// Counts the response to a request for the records at `request_indices`. Only peers from the
    /// author's own look-ups count, so a coordinator cannot invent replicas.
    pub fn count_response(&self, response: Response, request_indices: &[usize]) {
        for acknowledgement in response.into_acknowledgements() {
            let replica = &acknowledgement.replica;
            let is_known =
                (self.holders.lock().iter().chain(&self.temporary_holders)).any(|peer| {
                    peer.peer_id() == replica.peer_id && peer.machine_id == replica.machine_id
                });
            let indices = acknowledgement.select_indices(request_indices);
            if is_known
                && self.is_current()
                && !self.tally.lock().is_batch_saved()
                && acknowledgement.verify(&self.nonce, &self.batch.ids, &indices)
            {
                let ballot = &acknowledgement.ballot;
                (self.tally.lock()).add_acknowledgement(replica.clone(), ballot, &indices);
                self.updates.send_replace(false);
            }
        }
    }

    /// After a suspend, buffered responses can be read before the timeout is noticed.
    fn is_current(&self) -> bool {
        Instant::now() < self.deadline
            && self.writes.membership.get_neighborhood().epoch == self.epoch
    }
}
