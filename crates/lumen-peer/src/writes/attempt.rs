//! One attempt of the author to collect acknowledgements for a batch.
//!
//! Acknowledgements count only within their attempt, which has its own nonce and ends after
//! its timeout or with the epoch. A quorum therefore never includes an old one.

mod verification;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::mpsc;
use futures::future::join;
use lumen_core::IdPrefix;
use lumen_net::Task;
use lumen_store::Replica;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use self::verification::{MIN_VERIFYING_REVISION, UnverifiedAcknowledgement};
use super::client::is_avoided;
use super::message::{Acknowledgement, Batch, Nonce};
use super::tally::{Receipt, Tally};
use super::timing::{ATTEMPT_TIMEOUT, SEQUENTIAL_ATTEMPT_TIMEOUT};
use super::{MAX_ATTEMPT_COUNT, TARGET_MACHINE_COUNT, Writes};
use crate::holder_selection::rank_holders;
use crate::membership::{Holders, PeerRecord};

/// An author with more attempts in progress leaves the copy per holder to coordinators.
const MAX_DIRECT_ATTEMPT_COUNT: usize = 3;

/// A running attempt. Dropping it ends its streams.
pub(super) struct Attempt {
    tally: Arc<Mutex<Tally>>,
    /// Changes with `tally`, and closes when the last stream has ended.
    updates: watch::Receiver<()>,
    _task: Task<()>,
}

impl Attempt {
    /// Starts sending `batch`, whose records lie in `holders.range`. `follows_timeout` says that the
    /// previous attempt ran out of time.
    pub fn start(
        writes: &Arc<Writes>,
        holders: &Holders,
        batch: Batch,
        follows_timeout: bool,
    ) -> Self {
        let create_tally = || {
            Mutex::new(Tally::new(
                writes.config.machine_id.clone(),
                batch.ids.clone(),
            ))
        };
        let tally = Arc::new(create_tally());
        let (unverified_sender, unverified_receiver) = mpsc::unbounded();
        let (update_sender, updates) = watch::channel(());
        let mut sender = BatchSender {
            writes: writes.clone(),
            ranked_holders: rank_holders(writes, holders),
            tally: create_tally(),
            batch,
            nonce: writes.environment.with_rng(|rng| rng.random()),
            epoch: writes.membership.get_neighborhood().epoch,
            deadline: Instant::now() + ATTEMPT_TIMEOUT,
            verified_tally: tally.clone(),
            unverified_sender,
            updates: update_sender,
        };
        let is_sequential =
            !sender.batch.is_short() && (follows_timeout || sender.needs_avoided_holder());
        if is_sequential {
            sender.deadline = Instant::now() + SEQUENTIAL_ATTEMPT_TIMEOUT;
        }
        let mut neighborhood = writes.membership.watch_neighborhood();
        let task = writes.executor().spawn_task(async move {
            let attempt_count =
                MAX_ATTEMPT_COUNT - sender.writes.attempt_permits.available_permits();
            let sending = if sender.batch.is_short() && attempt_count <= MAX_DIRECT_ATTEMPT_COUNT {
                sender.send_directly().boxed()
            } else if is_sequential {
                sender.send_sequentially(follows_timeout).boxed()
            } else {
                sender.rank_coordinators();
                sender.send_through_coordinators().boxed()
            };
            let sending = join(
                sending.map(|()| sender.unverified_sender.close_channel()),
                sender.verify_acknowledgements(unverified_receiver),
            );
            tokio::select! {
                biased;
                _ = timeout_at(sender.deadline, sending) => {}
                _ = neighborhood.wait_for(|current| current.epoch != sender.epoch) => {}
            }
        });
        Self {
            tally,
            updates,
            _task: task,
        }
    }

    /// Waits for records that newly reached their quorum; `None` once the attempt has ended.
    pub async fn receive_receipts(&mut self) -> Option<Vec<Receipt>> {
        loop {
            self.updates.changed().await.ok()?;
            let receipts = self.tally.lock().take_receipts();
            if !receipts.is_empty() {
                return Some(receipts);
            }
        }
    }

    /// Waits up to `max_wait` until every record has [`TARGET_MACHINE_COUNT`] acknowledgements,
    /// and returns each record's count.
    pub async fn collect_machine_counts(mut self, max_wait: Duration) -> Vec<(IdPrefix, usize)> {
        let is_finished = |_: &()| self.tally.lock().has_machine_count(TARGET_MACHINE_COUNT);
        let _ = timeout(max_wait, self.updates.wait_for(is_finished)).await;
        self.tally.lock().iter_machine_counts().collect()
    }
}

/// The state of an attempt that `direct` and `coordinated` share.
pub(super) struct BatchSender {
    pub writes: Arc<Writes>,
    pub ranked_holders: Vec<Arc<PeerRecord>>,
    pub batch: Batch,
    pub nonce: Nonce,
    epoch: u64,
    deadline: Instant,
    /// All acknowledgements, which decide whether further holders get the batch.
    pub tally: Mutex<Tally>,
    /// Those for copies that are known to be intact. Only they save a record.
    verified_tally: Arc<Mutex<Tally>>,
    unverified_sender: mpsc::UnboundedSender<UnverifiedAcknowledgement>,
    updates: watch::Sender<()>,
}

impl BatchSender {
    /// Moves the `holders` to the end that are beyond their download limits, or slow for this batch.
    pub fn sort_by_download_speed(
        &self,
        mut holders: Vec<Arc<PeerRecord>>,
    ) -> Vec<Arc<PeerRecord>> {
        let (slow_receivers, is_short) = (self.writes.slow_receivers.lock(), self.batch.is_short());
        holders.sort_by_cached_key(|holder| {
            let slow_time = slow_receivers.get_slow_time(holder.peer_id());
            (
                is_avoided(&self.writes, holder),
                slow_time.filter(|_| !is_short),
            )
        });
        holders
    }

    /// Only holders from the author's own look-up count, so a coordinator cannot invent replicas.
    pub fn count_acknowledgement(
        &self,
        acknowledgement: Acknowledgement,
        request_indices: &[usize],
    ) {
        let replica = &acknowledgement.replica;
        let holder = self.ranked_holders.iter().find(|holder| {
            holder.peer_id() == replica.peer_id && holder.machine_id == replica.machine_id
        });
        let indices = acknowledgement.select_indices(request_indices);
        if let Some(holder) = holder
            && self.is_current()
            && acknowledgement.verify(&self.nonce, &self.batch.ids, &indices)
        {
            self.tally.lock().add_replica(replica.clone(), &indices);
            if holder.wire_revision >= MIN_VERIFYING_REVISION {
                self.count_intact_copies(holder, &indices);
            } else {
                let _ = self
                    .unverified_sender
                    .unbounded_send((holder.clone(), indices));
            }
        }
    }

    /// After a suspend, buffered responses can be read before the timeout is noticed.
    fn is_current(&self) -> bool {
        Instant::now() < self.deadline
            && self.writes.membership.get_neighborhood().epoch == self.epoch
    }

    fn count_intact_copies(&self, holder: &PeerRecord, indices: &[usize]) {
        let replica = Replica {
            peer_id: holder.peer_id(),
            machine_id: holder.machine_id.clone(),
        };
        self.verified_tally.lock().add_replica(replica, indices);
        self.updates.send_replace(());
    }
}
