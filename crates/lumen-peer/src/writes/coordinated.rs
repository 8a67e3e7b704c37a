//! Sends a batch through one holder, the coordinator, with hedging. The author uploads one copy.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, abortable, join, join_all};
use lumen_net::NetError;
use tokio::sync::watch;
use tokio::time::timeout;

use super::attempt::BatchSender;
use super::client::{request_all_acknowledgements, send_request};
use super::forwarding::can_acknowledge;
use super::message::{Response, Targets};
use crate::holder_selection::{get_hedge_delay, get_saturation_margin, report_failure};

/// The most coordinators that one record is sent to in one attempt, besides replaced ones.
const MAX_COORDINATOR_COUNT: usize = 5;
/// Among this many first holders, one that does not accept in time is replaced without counting
/// toward [`MAX_COORDINATOR_COUNT`], unless the author is saturated.
const MAX_REPLACED_COORDINATOR_COUNT: usize = 10;
/// How long a coordinator that accepted a request has for its quorum before the next is tried.
const QUORUM_HEDGE_DELAY: Duration = Duration::from_millis(600);
/// The same for a large body: twice the latency at which the send window shrinks.
const LARGE_BODY_HEDGE_DELAY: Duration = Duration::from_secs(6);
/// A request with a large body is canceled instead of hedged if it is not accepted in time, so it
/// gets this much longer.
const LARGE_BODY_ACCEPT_MARGIN: Duration = Duration::from_millis(400);

impl BatchSender {
    /// Ends once the stream of every coordinator has ended.
    pub(super) async fn send_through_coordinators(&self) {
        let indices = (0..self.batch.ids.len()).collect();
        self.send_records(indices, 0, MAX_COORDINATOR_COUNT).await;
    }

    /// Sends each record without a quorum to the first holder from `first_rank` on that can
    /// acknowledge it, and if needed to later ones, `coordinator_count` besides replaced ones.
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
        let (is_large, is_single_frame) = (body.is_large(), self.can_use_datagrams());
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
            let result = if is_single_frame {
                handle_response(Response::Accepted);
                let result =
                    request_all_acknowledgements(node, coordinator, self.nonce, body).await;
                result.map(|collected| {
                    collected
                        .into_iter()
                        .map(Response::Acknowledged)
                        .for_each(handle_response)
                })
            } else {
                let targets = Targets::All {
                    author_machine_id: node.config.machine_id.clone(),
                };
                send_request(
                    node,
                    coordinator,
                    self.nonce,
                    targets,
                    body,
                    handle_response,
                )
                .await
            };
            if let Err(error) = result {
                report_failure(node, coordinator.peer_id(), &error);
            }
        };
        let (request, request_handle) = abortable(request);
        let hedge = async {
            let mut remaining_count = coordinator_count - 1;
            if timeout(accept_delay, is_accepted.changed()).await.is_ok() {
                let _ = timeout(quorum_delay, is_accepted.wait_for(|_| false)).await;
            } else {
                report_failure(node, coordinator.peer_id(), &NetError::Timeout);
                if is_large {
                    request_handle.abort();
                }
                if rank < MAX_REPLACED_COORDINATOR_COUNT && !node.network.is_saturated() {
                    remaining_count = coordinator_count;
                }
            }
            self.send_records(indices.clone(), rank + 1, remaining_count)
                .await;
        };
        join(request.map(drop), hedge).await;
    }
}
