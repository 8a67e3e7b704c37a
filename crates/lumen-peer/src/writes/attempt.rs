//! One attempt of the author to collect acknowledgements for a batch.
//!
//! Acknowledgements count only within their attempt, which has its own nonce and ends after
//! its timeout or with the epoch. A quorum therefore never includes an old one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join, select};
use lumen_net::Task;
use rand::RngExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::fan_out::DeliveryState;
use super::message::WriteBatch;
use super::replica::{acknowledge_work, verify_copies};
use super::sender::BatchSender;
use super::tally::Receipt;
use super::timing::{HEDGE_DELAY, SLOW_SAVE_LATENCY};
use super::{MAX_ATTEMPT_COUNT, Writes};
use crate::holder_selection::rank_holders;
use crate::membership::{Holders, PeerRecord};
use crate::reads::fetch_retractions;

/// An author with more attempts in progress leaves the copy per holder to coordinators.
const MAX_DIRECT_ATTEMPT_COUNT: usize = 3;
/// An attempt is sparse if the previous one started at least this long before.
const MIN_SPARSE_INTERVAL: Duration = Duration::from_millis(500);

/// A running attempt. Dropping it ends its streams.
pub(super) struct WriteAttempt {
    sender: Arc<BatchSender>,
    /// Changes with the tally, and becomes true when the last request has ended.
    has_ended: watch::Receiver<bool>,
    /// Whether the requests continue after the save: those of a short batch, and the offers of a small one.
    outlasts_save: bool,
    task: Task<()>,
}

impl WriteAttempt {
    /// Starts sending `batch` to `holders`. If they are too few, it goes to `temporary_holders` too.
    pub fn start(
        writes: &Arc<Writes>,
        holders: &Holders,
        temporary_holders: Vec<Arc<PeerRecord>>,
        batch: WriteBatch,
    ) -> Self {
        let mut sender = BatchSender::new(
            writes,
            writes.services.config.machine_id.clone(),
            writes.services.environment.with_rng(|rng| rng.random()),
            rank_holders(&writes.services, holders),
            batch,
        );
        sender.temporary_holders = temporary_holders;
        if sender.batch.is_short() {
            writes.ingest.arrivals.count_own_short_write();
        }
        let previous_time = writes.last_attempt_time.lock().replace(Instant::now());
        sender.is_sparse = previous_time.is_none_or(|time| time.elapsed() >= MIN_SPARSE_INTERVAL);
        sender.starts_minimal = sender.is_sparse && can_coordinate(writes, &sender.batch);
        let (has_ended, sender) = (sender.updates.subscribe(), Arc::new(sender));
        let mut neighborhood = writes.services.membership.watch_neighborhood();
        let task_sender = sender.clone();
        let task = writes.services.executor().spawn_task(async move {
            let sender = task_sender;
            tokio::select! {
                biased;
                _ = timeout_at(sender.deadline, sender.send_batch()) => {}
                _ = neighborhood.wait_for(|current| current.epoch != sender.epoch) => {}
            }
            sender.updates.send_replace(true);
        });
        let batch = &sender.batch;
        let is_repeated = || batch.ids.iter().any(|id| sender.writes.has_copies(id));
        Self {
            outlasts_save: batch.is_short() || batch.is_small() && is_repeated(),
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

    /// Withdraws the records that were acknowledged because of their retractions. After a failure, it
    /// returns false, and the receipts so far may name withdrawn records.
    pub async fn fetch_retractions(&self) -> bool {
        let sources = std::mem::take(&mut *self.sender.retraction_sources.lock());
        for (holder, ids) in sources {
            if !Box::pin(fetch_retractions(&self.sender.writes.ingest, &holder, &ids)).await {
                return false;
            }
        }
        true
    }

    /// The records that are not saved, with the replicas that they have.
    pub fn list_unsaved_records(&self) -> Vec<Receipt> {
        self.sender.tally.lock().list_unsaved_records()
    }

    /// Caches the histories, and lets the remaining requests end if they outlast the save.
    pub fn finish_attempt(mut self) {
        let writes = self.sender.writes.clone();
        (writes.services.voting).learn_histories(&self.sender.tally.lock().votes);
        if self.outlasts_save && !*self.has_ended.borrow() {
            writes.services.executor().spawn_detached(async move {
                let _ = timeout(SLOW_SAVE_LATENCY, self.has_ended.wait_for(|it| *it)).await;
                drop(self.task);
            });
        }
    }
}

/// Whether a busy author is as good a coordinator as any: it is a public holder of the records. Other
/// holders coordinate too rarely to batch their pushes.
fn can_coordinate(writes: &Writes, batch: &WriteBatch) -> bool {
    let range = writes.slice.get_slice().range();
    batch.is_short()
        && writes.is_busy()
        && !writes.services.network.is_saturated()
        && writes
            .services
            .membership
            .get_own_record()
            .address
            .is_public
        && (batch.ids.iter()).all(|id| range.contains(id.address()) && !writes.has_copies(id))
}

impl BatchSender {
    /// A record that has reached other peers before is offered by its ID. Any other is sent at once.
    async fn send_batch(&self) {
        let writes = &*self.writes;
        let is_short = self.batch.is_short();
        // An offer of a short batch costs as many datagrams as the batch, and a round trip more.
        let skips_offer = is_short && (writes.is_busy() || self.holders.lock().is_empty());
        let (resent_indices, new_indices): (Vec<_>, Vec<_>) = (0..self.batch.ids.len())
            .partition(|&index| !skips_offer && writes.has_copies(&self.batch.ids[index]));
        let attempt_count = MAX_ATTEMPT_COUNT - writes.attempt_permits.available_permits();
        let sending = async {
            // Otherwise the fan-out from here saves a round trip, and nothing lacks the capacity for it.
            if !is_short
                || writes.is_busy() && !self.starts_minimal
                || attempt_count > MAX_DIRECT_ATTEMPT_COUNT
            {
                Box::pin(self.send_through_coordinators(new_indices)).await;
            } else {
                self.send_directly(&new_indices, DeliveryState::First).await;
            }
        };
        let resending = self.send_directly(&resent_indices, DeliveryState::Repeated);
        let mut sending = pin!(join(sending, resending));
        while timeout(HEDGE_DELAY, &mut sending).await.is_err() {
            if let Either::Left(_) = select(&mut sending, pin!(self.add_own_vote())).await {
                break;
            }
        }
        self.add_own_vote().await;
    }

    /// Adds the author's vote for the replicated records that lack only it. It costs a read of the records, so it
    /// is given only if the other voters are late.
    async fn add_own_vote(&self) {
        let (writes, own_id) = (
            &self.writes,
            self.writes.services.identity.peer_key.peer_id(),
        );
        let mut indices = Vec::from_iter(0..self.batch.ids.len());
        {
            let tally = self.tally.lock();
            indices.retain(|&index| !tally.is_saved(index) && tally.is_replicated(index));
            if indices.is_empty() || !tally.list_missing_voters(&indices).contains_key(&own_id) {
                return;
            }
        }
        // A vote counts only with a stamp that has the configurations of the others.
        let histories = self.tally.lock().votes.histories().clone();
        if !writes.services.voting.answer_merge(&histories).await {
            return;
        }
        // A pending write that has had this vote must be in every later one, even if it is dated in the future.
        let open_ballot = writes.services.voting.open_ballot(&histories.list_ranges());
        let ballot = writes
            .services
            .voting
            .close_ballot(open_ballot, &Default::default());
        (self.tally.lock()).retain_decisive_indices(own_id, &ballot, &mut indices);
        if !indices.is_empty() {
            let ids = &Vec::from_iter(indices.iter().map(|&index| self.batch.ids[index]));
            let context = (&self.nonce, &Default::default());
            let acknowledgement =
                acknowledge_work(writes, context, ids, verify_copies(writes, ids)).await;
            if self.is_current() {
                self.add_acknowledgement(acknowledgement, &indices);
            }
        }
    }
}
