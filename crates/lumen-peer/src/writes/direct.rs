//! Sends a small batch from the author straight to its holders, in datagrams.
//!
//! Holders on 5 machines, with a direct route if possible, are asked to acknowledge, so the fastest 3
//! decide the latency. The others then get one datagram each and do not respond.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lumen_net::NetError;
use tokio::time::{Instant, sleep_until};

use super::attempt::BatchSender;
use super::client::{is_avoided, push_body, request_acknowledgement};
use super::eligibility::{can_acknowledge, select_covered_indices};
use super::message::Body;
use super::timing::{HEDGE_DELAY, SLOW_SAVE_LATENCY};
use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};
use crate::holder_selection::{get_saturation_margin, report_failure};
use crate::membership::PeerRecord;

/// A silent holder is replaced after [`HEDGE_DELAY`] plus this multiple of the fastest one's latency.
const HEDGE_LATENCY_FACTOR: u32 = 3;

/// A holder and the records in its slice.
struct Recipient {
    holder: Arc<PeerRecord>,
    indices: Vec<usize>,
    body: Body,
}

impl BatchSender {
    /// Ends once enough machines have acknowledged, or every holder has responded.
    pub(super) async fn send_directly(&self) {
        let writes = &*self.writes;
        let mut unasked = self.list_recipients().await;
        unasked.sort_by_cached_key(|recipient| {
            (
                is_avoided(writes, &recipient.holder),
                !writes.network.has_direct_path(&recipient.holder.address),
            )
        });
        let mut needs_push = writes.config.is_push_enabled;
        let mut selected = self.select_recipients(&mut unasked, &[], false);
        let mut requests = FuturesUnordered::new();
        // The asked holders that have not responded and are not late.
        let mut awaited = Vec::new();
        let started_at = Instant::now();
        let mut asked_at = started_at;
        let mut first_latency: Option<Duration> = None;
        loop {
            for recipient in selected {
                asked_at = Instant::now();
                awaited.push(recipient.holder.clone());
                requests.push(self.ask_recipient(recipient));
            }
            // While no holder has acknowledged, congestion is the more likely cause.
            let hedge_delay = first_latency.map_or(SLOW_SAVE_LATENCY, |latency| {
                HEDGE_DELAY + HEDGE_LATENCY_FACTOR * latency
            }) + get_saturation_margin(writes);
            tokio::select! {
                biased;
                response = requests.next() => {
                    let Some((holder, is_acknowledged)) = response else { return };
                    awaited.retain(|other| other.peer_id() != holder.peer_id());
                    if is_acknowledged && first_latency.is_none() {
                        first_latency = Some(started_at.elapsed());
                    }
                }
                () = sleep_until(asked_at + hedge_delay), if !awaited.is_empty() => {
                    for holder in awaited.drain(..) {
                        if first_latency.is_some() && !writes.network.is_saturated() {
                            report_failure(writes, holder.peer_id(), &NetError::Timeout);
                        }
                    }
                }
            }
            // An attempt that fails, as under congestion, thus costs a third of the datagrams.
            if needs_push
                && self
                    .tally
                    .lock()
                    .iter_machine_counts()
                    .any(|(_, count)| count >= QUORUM_MACHINE_COUNT)
            {
                needs_push = false;
                self.start_pushes(&unasked);
            }
            selected =
                self.select_recipients(&mut unasked, &awaited, writes.network.is_saturated());
        }
    }

    async fn list_recipients(&self) -> Vec<Recipient> {
        let selections: Vec<_> = (self.ranked_holders.iter())
            .map(|holder| (holder, select_covered_indices(holder, &self.batch.ids)))
            .filter(|(_, indices)| !indices.is_empty())
            .collect();
        let distinct = selections.iter().map(|(_, indices)| &**indices).collect();
        let bodies = self.batch.encode_bodies(&self.writes, distinct).await;
        let create_recipient = |(holder, indices): &(&Arc<PeerRecord>, Vec<usize>)| Recipient {
            holder: Arc::clone(holder),
            indices: indices.clone(),
            body: bodies[&**indices].clone(),
        };
        selections.iter().map(create_recipient).collect()
    }

    /// Removes from `unasked` the holders that some record needs to reach its number of machines,
    /// if all of `awaited` acknowledge.
    fn select_recipients(
        &self,
        unasked: &mut Vec<Recipient>,
        awaited: &[Arc<PeerRecord>],
        is_quorum_enough: bool,
    ) -> Vec<Recipient> {
        let config = &self.writes.config;
        let needs_spares = config.is_push_enabled && !is_quorum_enough;
        let mut machines_by_record: Vec<BTreeSet<Arc<str>>> = self.tally.lock().list_machines();
        let mut add_holder = |holder: &PeerRecord| {
            let machine_count = match needs_spares && !is_avoided(&self.writes, holder) {
                true => TARGET_MACHINE_COUNT,
                false => QUORUM_MACHINE_COUNT,
            };
            let mut is_needed = false;
            for (id, machines) in self.batch.ids.iter().zip(&mut machines_by_record) {
                is_needed |= machines.len() < machine_count
                    && holder.machine_id != config.machine_id
                    && can_acknowledge(holder, id)
                    && machines.insert(holder.machine_id.clone());
            }
            is_needed
        };
        for holder in awaited {
            add_holder(holder);
        }
        unasked
            .extract_if(.., |recipient| add_holder(&recipient.holder))
            .collect()
    }

    /// The pushes outlive the attempt if they need a dial or wait for the upload limit.
    fn start_pushes(&self, recipients: &[Recipient]) {
        let pushes = join_all(recipients.iter().map(|Recipient { holder, body, .. }| {
            let (writes, holder, body) = (self.writes.clone(), holder.clone(), body.clone());
            async move {
                if let Err(error) = push_body(&writes, &holder, body).await {
                    report_failure(&writes, holder.peer_id(), &error);
                }
            }
        }));
        (self.writes.executor()).spawn_detached(async { drop(pushes.await) });
    }

    /// Returns the holder, and whether it responded with an acknowledgement.
    async fn ask_recipient(&self, recipient: Recipient) -> (Arc<PeerRecord>, bool) {
        let holder = recipient.holder;
        let result =
            request_acknowledgement(&self.writes, &holder, self.nonce, recipient.body).await;
        let is_acknowledged = result.is_ok();
        match result {
            Ok(acknowledgement) => self.count_acknowledgement(acknowledgement, &recipient.indices),
            Err(error) => report_failure(&self.writes, holder.peer_id(), &error),
        }
        (holder, is_acknowledged)
    }
}
