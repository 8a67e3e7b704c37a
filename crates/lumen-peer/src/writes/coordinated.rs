//! Sends records through one holder, the coordinator, so that the author uploads one copy.
//! Those that it does not save in time go to `fan_out`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::{BoxFuture, abortable, join_all, join3};
use lumen_core::ChunkState;
use lumen_net::{NetError, RetryClass};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::client::is_avoided;
use super::eligibility::can_store;
use super::fan_out::DeliveryState;
use super::late_holders::Timeliness;
use super::message::{ReceiverResponse, ReceiverRole};
use super::sender::BatchSender;
use super::timing::{ATTEMPT_TIMEOUT, HEDGE_DELAY, ROUND_TRIP_TIME, SLOW_SAVE_LATENCY};
use crate::holder_selection::{get_hedge_delay, get_saturation_margin, report_failure};
use crate::membership::PeerRecord;

/// The most coordinators that a record is offered to in one attempt, if none accepts it.
const MAX_COORDINATOR_COUNT: usize = 5;
/// Beyond this size, a batch is worth the handshake with a random coordinator.
const MIN_SPREAD_BATCH_BYTES: usize = 32 << 10;

impl BatchSender {
    /// Ends once every request has ended.
    pub(super) async fn send_through_coordinators(&self, indices: Vec<usize>) {
        if indices.is_empty() {
            return;
        }
        let coordinators = match self.needs_avoided_holder(&indices) {
            true => Vec::new(),
            false => self.rank_coordinators(),
        };
        (self.assign_records(indices, &coordinators, MAX_COORDINATOR_COUNT)).await;
    }

    /// Whether a body on a stream must reach a holder that is beyond its download limit. Only
    /// the author's fan-out limits the concurrent requests to such a holder.
    fn needs_avoided_holder(&self, indices: &[usize]) -> bool {
        let is_avoided = |peer: &Arc<PeerRecord>| is_avoided(&self.writes.services, peer);
        if self.batch.is_short() {
            return false;
        }
        let mut holders = self.rank_recipients(indices, false);
        holders.iter().any(is_avoided) && {
            let needed = (self.tally.lock()).select_holders(indices, &mut holders, &[], |_| false);
            needed.iter().any(is_avoided)
        }
    }

    /// Puts the holders last that may not know the voters, or that were slow.
    fn rank_coordinators(&self) -> Vec<Arc<PeerRecord>> {
        let writes = &*self.writes;
        let mut holders = self.holders.lock().clone();
        // The uplinks of the few connected holders would limit an import, and an exchange needs no
        // connection. Voters are not preferred, because they already get most requests.
        if self.batch.is_short() || self.batch.count_bytes() > MIN_SPREAD_BATCH_BYTES {
            writes
                .services
                .environment
                .with_rng(|rng| holders.shuffle(rng));
        }
        if self.batch.is_short() {
            holders.sort_by_cached_key(|peer| {
                let timeliness = writes.late_holders.lock().get_timeliness(&peer.peer_id());
                let request_count = writes.late_holders.lock().count_requests(&peer.peer_id());
                // The peer that has just answered the look-up is online, and shares a key with this one.
                let arrival_time = writes.services.network.get_arrival_time(&peer.peer_id());
                let has_answered = arrival_time.is_some_and(|it| it.elapsed() < ROUND_TRIP_TIME);
                (
                    timeliness == Timeliness::Silent,
                    !writes.services.network.has_direct_path(&peer.address),
                    !peer.address.introducers.is_empty(),
                    timeliness,
                    request_count,
                    !(self.is_sparse && has_answered),
                )
            });
        }
        holders.sort_by_cached_key(|peer| {
            let is_syncing = (peer.slice.chunks().iter()).any(|it| it.state == ChunkState::Syncing);
            (self.rate_downlink(peer), is_syncing)
        });
        holders
    }

    /// Sends each unsaved record to the first of `coordinators` that can store it, or else directly.
    fn assign_records<'a>(
        &'a self,
        mut indices: Vec<usize>,
        coordinators: &'a [Arc<PeerRecord>],
        max_coordinator_count: usize,
    ) -> BoxFuture<'a, ()> {
        indices.retain(|&index| !self.tally.lock().is_saved(index));
        let mut requests = Vec::new();
        for (rank, coordinator) in coordinators.iter().enumerate() {
            let assigned = Vec::from_iter(indices.extract_if(.., |index| {
                max_coordinator_count > 0 && can_store(coordinator, &self.batch.records[*index])
            }));
            if !assigned.is_empty() {
                let remaining = &coordinators[rank..];
                let request = self.send_to_coordinator(assigned, remaining, max_coordinator_count);
                requests.push(request.boxed());
            }
        }
        let is_repeated = |&index: &usize| self.writes.lacks_only_quorum(&self.batch.ids[index]);
        let delivery = match !coordinators.is_empty() && indices.iter().any(is_repeated) {
            true => DeliveryState::Repeated,
            false if max_coordinator_count < MAX_COORDINATOR_COUNT => DeliveryState::Coordinated,
            false => DeliveryState::First,
        };
        requests.push(async move { self.send_directly(&indices, delivery).await }.boxed());
        join_all(requests).map(drop).boxed()
    }

    /// Uses the first of `coordinators`, and the others if it does not accept a stream.
    async fn send_to_coordinator(
        &self,
        indices: Vec<usize>,
        coordinators: &[Arc<PeerRecord>],
        max_coordinator_count: usize,
    ) {
        let (writes, peer_id, indices) = (&*self.writes, coordinators[0].peer_id(), &indices);
        let body = self.encode_body(indices).await;
        let (is_short, is_large) = (body.is_short(), body.is_large());
        // Hedging because of the own backlog would add to it.
        let queuing_delay = writes.queue.lock().estimate_queuing_delay();
        // A large request is canceled if it is not accepted in time, so it gets longer.
        let accept_delay = get_hedge_delay(&writes.services, peer_id)
            + if is_large { HEDGE_DELAY } else { queuing_delay };
        let get_quorum_delay = || {
            if is_large {
                return ATTEMPT_TIMEOUT / 2;
            }
            let peak_latency = writes.late_holders.lock().get_peak_latency();
            (2 * peak_latency).clamp(HEDGE_DELAY + 2 * ROUND_TRIP_TIME, SLOW_SAVE_LATENCY)
                + queuing_delay
                + get_saturation_margin(&writes.services)
        };
        // The channel closes when the request ends. An exchange has no `Accepted`.
        let (accepted_sender, mut is_accepted) = watch::channel(is_short);
        let mut request_end = is_accepted.clone();
        let has_acknowledgement = &AtomicBool::new(false);
        let request = async move {
            let _counted_request = writes.late_holders.lock().add_request(peer_id);
            let started_at = Instant::now();
            let author_machine_id = writes.services.config.machine_id.clone();
            let role = ReceiverRole::Coordinator { author_machine_id };
            let request = self.create_request(&coordinators[0], role);
            let result = request.send_body(body, |response| {
                accepted_sender.send_replace(true);
                if matches!(response, ReceiverResponse::Acknowledged(_)) {
                    has_acknowledgement.store(true, Ordering::Relaxed);
                    self.count_response(response, indices);
                    if is_short {
                        (writes.late_holders.lock()).add_latency(&peer_id, started_at.elapsed());
                    }
                }
            });
            if let Err(error) = result.await {
                report_failure(&writes.services, peer_id, &error);
            }
        };
        let (request, request_handle) = abortable(request);
        let lateness_check = async {
            let limit = match is_short {
                true => writes.late_holders.lock().get_latency_limit(),
                false => SLOW_SAVE_LATENCY,
            };
            let _ = timeout(limit, request_end.wait_for(|_| false)).await;
            match has_acknowledgement.load(Ordering::Relaxed) {
                false if is_short => writes.late_holders.lock().mark_silent(peer_id),
                false if is_large => writes.slow_receivers.lock().add_peer(peer_id),
                _ => {}
            }
        };
        let hedge = async {
            let acceptance = is_accepted.wait_for(|it| *it).map(|result| result.is_ok());
            let remaining_count = match timeout(accept_delay, acceptance).await {
                Ok(true) => {
                    // The delay grows during the wait if an overload has just begun.
                    let accepted_at = Instant::now();
                    while let deadline = accepted_at + get_quorum_delay()
                        && Instant::now() < deadline
                        && timeout_at(deadline, is_accepted.wait_for(|_| false))
                            .await
                            .is_err()
                    {}
                    0
                }
                Ok(false) => max_coordinator_count - 1,
                Err(_) => {
                    report_failure(&writes.services, peer_id, &NetError::Timeout);
                    if is_large {
                        request_handle.abort();
                    }
                    max_coordinator_count - 1
                }
            };
            if remaining_count > 0 {
                (writes
                    .services
                    .network
                    .load()
                    .wait_for_retry(RetryClass::Foreground, 1))
                .await;
            }
            (self.assign_records(indices.clone(), &coordinators[1..], remaining_count)).await;
            if self.tally.lock().lack_only_quorum(indices) {
                request_handle.abort();
            } else if !is_short && !is_large {
                // A silent stream would delay the retry until its connection times out.
                let _ = timeout(SLOW_SAVE_LATENCY, is_accepted.wait_for(|_| false)).await;
                if !indices
                    .iter()
                    .all(|&index| self.tally.lock().is_replicated(index))
                {
                    request_handle.abort();
                }
            }
        };
        join3(request.map(drop), hedge, lateness_check).await;
    }
}
