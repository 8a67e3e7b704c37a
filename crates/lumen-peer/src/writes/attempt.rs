//! One attempt of the author to collect acknowledgements for a batch, with hedging.
//!
//! Acknowledgements count only within their attempt, which has its own nonce and ends after
//! [`ATTEMPT_TIMEOUT`] or with the epoch. A quorum therefore never includes an old one.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, abortable, join, join_all};
use lumen_core::IdPrefix;
use lumen_net::{NetError, Task};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::TARGET_MACHINE_COUNT;
use super::forwarding::can_acknowledge;
use super::message::{Acknowledgement, Batch, Nonce, Response, Targets, send_request};
use super::tally::{Receipt, Tally};
use crate::holder_selection::{
    get_hedge_delay, get_saturation_margin, rank_holders, report_failure,
};
use crate::membership::{Holders, PeerRecord};
use crate::node::Node;

pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(12);
/// The most coordinators that one record is sent to in one attempt.
const MAX_COORDINATOR_COUNT: usize = 5;
/// How long a coordinator that accepted a request has for its quorum before the next is tried.
const QUORUM_HEDGE_DELAY: Duration = Duration::from_millis(600);
/// The same for a large body: twice the latency at which the send window shrinks.
const LARGE_BODY_HEDGE_DELAY: Duration = Duration::from_secs(6);
/// A request with a large body is canceled instead of hedged if it is not accepted in time, so it
/// gets this much longer.
const LARGE_BODY_ACCEPT_MARGIN: Duration = Duration::from_millis(400);

/// A running attempt. Dropping it ends its streams.
pub(super) struct Attempt {
    tally: Arc<Mutex<Tally>>,
    /// Changes with `tally`, and closes when the last stream has ended.
    updates: watch::Receiver<()>,
    _task: Task<()>,
}

impl Attempt {
    /// Starts sending `batch`, whose records lie in `holders.range`.
    pub fn start(node: &Arc<Node>, holders: &Holders, batch: Batch) -> Self {
        let tally = Arc::new(Mutex::new(Tally::new(
            node.config.machine_id.clone(),
            batch.ids.clone(),
        )));
        let (update_sender, updates) = watch::channel(());
        let sender = BatchSender {
            node: node.clone(),
            ranked_holders: rank_holders(node, holders),
            batch,
            nonce: node.environment.with_rng(|rng| rng.random()),
            epoch: node.membership.get_neighborhood().epoch,
            deadline: Instant::now() + ATTEMPT_TIMEOUT,
            tally: tally.clone(),
            updates: update_sender,
        };
        let task = node.executor().spawn_task(async move {
            let indices = (0..sender.batch.ids.len()).collect();
            let _ = timeout_at(
                sender.deadline,
                sender.send_records(indices, 0, MAX_COORDINATOR_COUNT),
            )
            .await;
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
        let is_finished = |_: &()| {
            self.tally
                .lock()
                .iter_machine_counts()
                .all(|(_, count)| count >= TARGET_MACHINE_COUNT)
        };
        let _ = timeout(max_wait, self.updates.wait_for(is_finished)).await;
        self.tally.lock().iter_machine_counts().collect()
    }
}

struct BatchSender {
    node: Arc<Node>,
    ranked_holders: Vec<Arc<PeerRecord>>,
    batch: Batch,
    nonce: Nonce,
    epoch: u64,
    deadline: Instant,
    tally: Arc<Mutex<Tally>>,
    updates: watch::Sender<()>,
}

impl BatchSender {
    /// Sends each record without a quorum to the first holder from `first_rank` on that can
    /// acknowledge it, and if needed to later ones, `coordinator_count` in all.
    fn send_records(
        &self,
        mut indices: Vec<usize>,
        first_rank: usize,
        coordinator_count: usize,
    ) -> BoxFuture<'_, ()> {
        let tally = self.tally.lock();
        indices.retain(|&index| coordinator_count > 0 && !tally.has_quorum(index));
        let mut requests = Vec::new();
        for (rank, holder) in self.ranked_holders.iter().enumerate().skip(first_rank) {
            let assigned: Vec<usize> = indices
                .extract_if(.., |index| can_acknowledge(holder, &self.batch.ids[*index]))
                .collect();
            if !assigned.is_empty() {
                requests.push(self.send_to_coordinator(assigned, rank, coordinator_count));
            }
        }
        join_all(requests).map(drop).boxed()
    }

    async fn send_to_coordinator(
        &self,
        indices: Vec<usize>,
        rank: usize,
        coordinator_count: usize,
    ) {
        let (node, coordinator) = (&*self.node, &self.ranked_holders[rank]);
        let body = self.batch.encode_body(node, &indices).await;
        let is_large = body.is_large();
        // Hedging because of the own backlog would add to it.
        let queuing_delay = node.writes.queue.lock().estimate_queuing_delay();
        let accept_delay = get_hedge_delay(node, coordinator.peer_id());
        let (accept_delay, quorum_delay) = if is_large {
            (
                accept_delay + LARGE_BODY_ACCEPT_MARGIN,
                LARGE_BODY_HEDGE_DELAY,
            )
        } else {
            (
                accept_delay + queuing_delay,
                QUORUM_HEDGE_DELAY + queuing_delay + get_saturation_margin(node),
            )
        };
        // The channel closes when the request ends, which ends both waits of the hedge.
        let (accepted_sender, mut is_accepted) = watch::channel(false);
        let indices = &indices;
        let request = async move {
            let handle_response = |response| match response {
                Response::Accepted => drop(accepted_sender.send(true)),
                Response::Acknowledged(acknowledgement) => {
                    self.count_acknowledgement(acknowledgement, indices)
                }
            };
            let targets = Targets::All {
                author_machine_id: node.config.machine_id.clone(),
            };
            if let Err(error) = send_request(
                node,
                coordinator,
                self.nonce,
                targets,
                body,
                handle_response,
            )
            .await
            {
                report_failure(node, coordinator.peer_id(), &error);
            }
        };
        let (request, request_handle) = abortable(request);
        let hedge = async {
            if timeout(accept_delay, is_accepted.changed()).await.is_ok() {
                let _ = timeout(quorum_delay, is_accepted.wait_for(|_| false)).await;
            } else {
                report_failure(node, coordinator.peer_id(), &NetError::Timeout);
                if is_large {
                    request_handle.abort();
                }
            }
            self.send_records(indices.clone(), rank + 1, coordinator_count - 1)
                .await;
        };
        join(request.map(drop), hedge).await;
    }

    /// Only holders from the author's own look-up count, so a coordinator cannot invent replicas.
    fn count_acknowledgement(&self, acknowledgement: Acknowledgement, request_indices: &[usize]) {
        let replica = &acknowledgement.replica;
        let is_holder = self.ranked_holders.iter().any(|holder| {
            holder.peer_id() == replica.peer_id && holder.machine_id == replica.machine_id
        });
        // After a suspend, buffered acknowledgements can be read before the timeout is noticed.
        let is_current = Instant::now() < self.deadline
            && self.node.membership.get_neighborhood().epoch == self.epoch;
        let indices = acknowledgement.select_indices(request_indices);
        if is_holder && is_current && acknowledgement.verify(&self.nonce, &self.batch.ids, &indices)
        {
            self.tally
                .lock()
                .add_replica(acknowledgement.replica, &indices);
            self.updates.send_replace(());
        }
    }
}
