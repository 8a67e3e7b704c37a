//! Sends a batch through one holder, the coordinator, with hedging. The author uploads one copy.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::{BoxFuture, abortable, join_all, join3};
use lumen_net::NetError;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::attempt::BatchSender;
use super::client::{request_all_acknowledgements, send_request};
use super::eligibility::can_acknowledge;
use super::late_coordinators::Timeliness;
use super::message::{Response, Targets};
use super::timing::{ATTEMPT_TIMEOUT, HEDGE_DELAY, ROUND_TRIP_TIME, SLOW_SAVE_LATENCY};
use crate::holder_selection::{get_hedge_delay, get_saturation_margin, report_failure};

/// The most coordinators that one record is sent to in one attempt, besides replaced ones.
const MAX_COORDINATOR_COUNT: usize = 5;
/// Among this many first holders, one that does not accept in time is replaced without counting
/// toward [`MAX_COORDINATOR_COUNT`], unless the author is saturated.
const MAX_REPLACED_COORDINATOR_COUNT: usize = 10;

impl BatchSender {
    /// Reorders the holders so that those that would receive the batch slowly come last.
    pub(super) fn rank_coordinators(&mut self) {
        self.rank_by_timeliness();
        self.ranked_holders = self.sort_by_download_speed(self.ranked_holders.clone());
    }

    /// Reorders the holders so that a failed or slow one delays few short batches.
    fn rank_by_timeliness(&mut self) {
        let writes = &*self.writes;
        // Under saturation any holder can be late.
        if !self.batch.is_short() || writes.network.is_saturated() {
            return;
        }
        let holders = &mut self.ranked_holders;
        // An exchange gains nothing from a connection, so the few connected holders are not preferred.
        writes.environment.with_rng(|rng| holders.shuffle(rng));
        holders.sort_by_cached_key(|peer| {
            let peer_id = &peer.peer_id();
            let timeliness = writes.late_coordinators.lock().get_timeliness(peer_id);
            (
                timeliness == Timeliness::Silent,
                !writes.network.has_direct_path(&peer.address),
                !writes.network.is_recent_peer(peer_id),
                timeliness,
            )
        });
    }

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
        let (writes, coordinator) = (&*self.writes, &self.ranked_holders[rank]);
        let body = self.batch.encode_body(writes, &indices).await;
        let (is_large, is_single_frame) = (body.is_large(), self.batch.is_short());
        // Hedging because of the own backlog would add to it.
        let queuing_delay = writes.queue.lock().estimate_queuing_delay();
        let accept_delay = get_hedge_delay(writes, coordinator.peer_id());
        let (accept_delay, quorum_delay) = if is_large {
            // Such a request is canceled if it is not accepted in time, so it gets longer.
            (accept_delay + HEDGE_DELAY, ATTEMPT_TIMEOUT / 2)
        } else {
            (
                accept_delay + queuing_delay,
                HEDGE_DELAY + 2 * ROUND_TRIP_TIME + queuing_delay + get_saturation_margin(writes),
            )
        };
        // The channel closes when the request ends, which ends both waits of the hedge.
        let (accepted_sender, mut is_accepted) = watch::channel(false);
        let indices = &indices;
        let has_quorum = move || {
            let tally = self.tally.lock();
            indices.iter().all(|&index| tally.has_quorum(index))
        };
        let started_at = Instant::now();
        let mut request_end = is_accepted.clone();
        let has_acknowledgement = &AtomicBool::new(false);
        let lateness_check = async {
            if is_large {
                let _ = timeout(SLOW_SAVE_LATENCY, request_end.wait_for(|_| false)).await;
                if !has_acknowledgement.load(Ordering::Relaxed) {
                    writes.slow_receivers.lock().add_peer(coordinator.peer_id());
                }
                return;
            }
            let limit = writes.late_coordinators.lock().get_latency_limit();
            let _ = timeout(limit, request_end.wait_for(|_| false)).await;
            if is_single_frame && !has_quorum() {
                (writes.late_coordinators.lock()).mark_silent(coordinator.peer_id());
            }
        };
        let request = async move {
            let handle_response = |response| match response {
                Response::Accepted => drop(accepted_sender.send(true)),
                Response::Backoff(_) => {}
                Response::Acknowledged(acknowledgement) => {
                    has_acknowledgement.store(true, Ordering::Relaxed);
                    let awaits_quorum = is_single_frame && !has_quorum();
                    self.count_acknowledgement(acknowledgement, indices);
                    let has_reached_quorum = awaits_quorum && has_quorum();
                    let mut late_coordinators = writes.late_coordinators.lock();
                    late_coordinators.record_response(&coordinator.peer_id(), started_at.elapsed());
                    if has_reached_quorum {
                        late_coordinators.add_latency(started_at.elapsed());
                    }
                }
            };
            let result = if is_single_frame {
                handle_response(Response::Accepted);
                let result =
                    request_all_acknowledgements(writes, coordinator, self.nonce, body).await;
                result.map(|collected| {
                    collected
                        .into_iter()
                        .map(Response::Acknowledged)
                        .for_each(handle_response)
                })
            } else {
                let targets = Targets::All {
                    author_machine_id: writes.config.machine_id.clone(),
                };
                send_request(
                    writes,
                    coordinator,
                    self.nonce,
                    targets,
                    body,
                    handle_response,
                )
                .await
            };
            if let Err(error) = result {
                report_failure(writes, coordinator.peer_id(), &error);
            }
        };
        let (request, request_handle) = abortable(request);
        let hedge = async {
            let is_silent = if timeout(accept_delay, is_accepted.changed()).await.is_ok() {
                let _ = timeout(quorum_delay, is_accepted.wait_for(|_| false)).await;
                // An exchange has no `Accepted`.
                is_single_frame && !writes.network.is_recent_peer(&coordinator.peer_id())
            } else {
                report_failure(writes, coordinator.peer_id(), &NetError::Timeout);
                if is_large {
                    request_handle.abort();
                }
                true
            };
            let is_replaced = is_silent
                && rank < MAX_REPLACED_COORDINATOR_COUNT
                && !writes.network.is_saturated();
            let remaining_count = coordinator_count - usize::from(!is_replaced);
            self.send_records(indices.clone(), rank + 1, remaining_count)
                .await;
        };
        join3(request.map(drop), hedge, lateness_check).await;
    }
}
