//! Sends a batch that coordinators did not save in time to one holder after another.
//!
//! A coordinator forwards to all holders at once, so on a slow uplink no copy arrives within the
//! holders' timeout. Here each copy has the author's whole uplink, and no holder forwards.

use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use super::attempt::BatchSender;
use super::client::{is_avoided, send_request};
use super::eligibility::can_acknowledge;
use super::message::{Response, Targets};
use super::timing::{ATTEMPT_TIMEOUT, TARGET_SAVE_LATENCY};
use crate::holder_selection::report_failure;
use crate::membership::PeerRecord;

impl BatchSender {
    /// Ends once every record has its quorum, or every holder was asked twice. The recheck and
    /// gossip deliver the other copies.
    pub(super) async fn send_sequentially(&self) {
        let mut holders = self.ranked_holders.clone();
        // The first ones were the coordinators.
        (self.writes.environment).with_rng(|rng| holders.shuffle(rng));
        holders.sort_by_cached_key(|holder| is_avoided(&self.writes, holder));
        let mut request_timeout = ATTEMPT_TIMEOUT;
        // A holder that was abandoned early may be needed after all.
        for holder in holders.iter().chain(&holders) {
            let indices = self.select_needed_indices(holder);
            if indices.is_empty() {
                continue;
            }
            // A hedge would share the uplink. Only another holder's latency shows that one is slow.
            let started_at = Instant::now();
            request_timeout = match timeout(request_timeout, self.send_to_holder(holder, &indices))
                .await
            {
                Ok(true) => (TARGET_SAVE_LATENCY + 2 * started_at.elapsed()).min(ATTEMPT_TIMEOUT),
                _ => ATTEMPT_TIMEOUT,
            };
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
