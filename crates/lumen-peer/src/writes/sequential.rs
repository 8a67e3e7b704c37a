//! Sends a batch to one holder after another, if coordinators did not save it in time or its quorum
//! needs a holder that is beyond its download limit.
//!
//! A coordinator forwards to all holders at once, so on a slow uplink no copy arrives within the
//! holders' timeout. Here each copy has the author's whole uplink, and no holder forwards.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::QUORUM_MACHINE_COUNT;
use super::attempt::BatchSender;
use super::client::{is_avoided, send_request};
use super::eligibility::can_acknowledge;
use super::message::{Response, Targets};
use super::timing::{ATTEMPT_TIMEOUT, SLOW_SAVE_LATENCY, TARGET_SAVE_LATENCY};
use crate::holder_selection::report_failure;
use crate::membership::PeerRecord;

impl BatchSender {
    /// Whether the quorum needs a holder that is beyond its download limit. Each hedged coordinator
    /// would forward another copy to it.
    pub(super) fn needs_avoided_holder(&self) -> bool {
        let (avoided, others): (Vec<_>, Vec<_>) = (self.ranked_holders.iter())
            .filter(|holder| holder.machine_id != self.writes.config.machine_id)
            .partition(|holder| is_avoided(&self.writes, holder));
        let machine_ids = BTreeSet::from_iter(others.iter().map(|holder| &holder.machine_id));
        !avoided.is_empty() && machine_ids.len() < QUORUM_MACHINE_COUNT
    }

    /// Ends once every record has its quorum, or every holder was asked twice. The recheck and
    /// gossip deliver the other copies. With `follows_timeout`, the own uplink may delay a ping, so
    /// a silent holder is not skipped.
    pub(super) async fn send_sequentially(&self, follows_timeout: bool) {
        let mut holders = self.ranked_holders.clone();
        // The first ones were the coordinators.
        (self.writes.environment).with_rng(|rng| holders.shuffle(rng));
        let holders = self.sort_by_download_speed(holders);
        let mut request_timeout = ATTEMPT_TIMEOUT;
        for (request_index, holder) in holders.iter().chain(&holders).enumerate() {
            let indices = self.select_needed_indices(holder);
            if indices.is_empty() {
                continue;
            }
            let is_repeated = request_index >= holders.len();
            let request = async {
                let backoffs = self.writes.network.write_backoffs();
                let permit = backoffs.acquire_permit(&holder.peer_id()).await;
                // A holder that was abandoned early may be needed after all. Avoided holders come last.
                if is_repeated || permit.is_some() {
                    request_timeout = ATTEMPT_TIMEOUT;
                }
                // A hedge would share the uplink. Only another holder's latency shows that one is slow.
                let started_at = Instant::now();
                let result = timeout(request_timeout, self.send_to_holder(holder, &indices)).await;
                let latency = started_at.elapsed();
                if result.is_err() || latency > SLOW_SAVE_LATENCY {
                    self.writes.slow_receivers.lock().add_peer(holder.peer_id());
                }
                if result == Ok(true) {
                    request_timeout = ATTEMPT_TIMEOUT.min(TARGET_SAVE_LATENCY + 2 * latency);
                }
            };
            tokio::select! {
                biased;
                () = request => {}
                () = self.wait_for_silence(holder), if !is_repeated && !follows_timeout => {}
            }
        }
    }

    /// Returns if `holder` is late and then answers no ping, which a download limit does not prevent.
    async fn wait_for_silence(&self, holder: &PeerRecord) {
        sleep(TARGET_SAVE_LATENCY).await;
        let network = &self.writes.network;
        if network.is_saturated()
            || self.writes.membership.ping_peer(holder).await
            || network.is_saturated()
        {
            std::future::pending().await
        }
    }

    /// The records without a quorum to which `holder` would add a machine.
    fn select_needed_indices(&self, holder: &PeerRecord) -> Vec<usize> {
        let tally = self.tally.lock();
        let machines_by_record = tally.list_machines();
        let is_needed = |&index: &usize| {
            !tally.has_quorum(index)
                && holder.machine_id != self.writes.config.machine_id
                && !machines_by_record[index].contains(&holder.machine_id)
                && can_acknowledge(holder, &self.batch.ids[index])
        };
        (0..self.batch.ids.len()).filter(is_needed).collect()
    }

    /// Returns whether `holder` responded with an acknowledgement.
    async fn send_to_holder(&self, holder: &PeerRecord, indices: &[usize]) -> bool {
        let writes = &*self.writes;
        let body = self.batch.encode_body(writes, indices).await;
        let mut is_acknowledged = false;
        let handle_response = |response| {
            if let Response::Acknowledged(acknowledgement) = response {
                self.count_acknowledgement(acknowledgement, indices);
                is_acknowledged = true;
            }
        };
        let targets = Targets::Delegated(Vec::new());
        let request = send_request(writes, holder, self.nonce, targets, body, handle_response);
        if let Err(error) = request.await {
            report_failure(writes, holder.peer_id(), &error);
        }
        is_acknowledged
    }
}
