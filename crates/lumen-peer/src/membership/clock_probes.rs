//! Pings neighbors when their relayed clocks give a median that the own samples do not support.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout};

use super::Membership;
use super::message::Request;

const CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PING_COUNT: usize = 8;
const PING_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn run_clock_probe_loop(membership: Arc<Membership>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        membership.confirm_network_time().await;
    }
}

impl Membership {
    /// Returns at once if the own samples support the median of the view. Otherwise samples further
    /// machines until they do, for at most [`PING_TIMEOUT`].
    pub(super) async fn confirm_network_time(&self) {
        let is_confirmed = || self.update_state(|state| state.time.is_confirmed());
        if is_confirmed() {
            return;
        }
        let mut probed_at = self.clocks_probed_at.lock().await;
        if probed_at.is_some_and(|time| time.elapsed() < MIN_PROBE_INTERVAL) {
            return;
        }
        *probed_at = Some(Instant::now());
        let records: BTreeMap<_, _> = self.update_state(|state| {
            (state.view.iter_online())
                .filter(|member| member.machine != state.own.machine)
                .filter(|member| !state.time.has_matching_sample(member.machine, member.clock))
                .map(|member| (member.machine, member.signed.record.clone()))
                .collect()
        });
        let records = (self.environment).with_rng(|rng| records.values().sample(rng, PING_COUNT));
        let mut pings: FuturesUnordered<_> = (records.iter())
            .map(|record| self.send_request(&record.address, &Request::Ping, PING_TIMEOUT))
            .collect();
        let sampling = async { while !is_confirmed() && pings.next().await.is_some() {} };
        let _ = timeout(PING_TIMEOUT, sampling).await;
    }
}
