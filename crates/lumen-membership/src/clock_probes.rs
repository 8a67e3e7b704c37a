//! Pings neighbors for clock samples: after discovery or a jump of the own clock, and when their
//! relayed clocks give a median that the own samples do not support.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout};

use super::message::Request;
use super::state::State;
use super::timing::{HEARTBEAT_INTERVAL, SLOW_ROUND_TRIP};
use super::view::Member;
use super::{Membership, PeerRecord};

const INITIAL_PING_COUNT: usize = 4;
const PING_COUNT: usize = 8;

impl Membership {
    /// Returns at once if the own samples support the median of the view. Otherwise samples further
    /// machines until they do, for at most [`SLOW_ROUND_TRIP`].
    pub(super) async fn confirm_network_time(&self) {
        let is_confirmed = || self.update_state(|state| state.time.is_confirmed());
        if is_confirmed() {
            return;
        }
        let mut probed_at = self.clocks_probed_at.lock().await;
        if probed_at.is_some_and(|time| time.elapsed() < HEARTBEAT_INTERVAL) {
            return;
        }
        let records = self.select_machines(|state, member| {
            !state.time.has_matching_sample(member.machine, member.clock)
        });
        let records = (self.environment).with_rng(|rng| records.sample(rng, PING_COUNT));
        *probed_at = (!records.is_empty()).then(Instant::now);
        let _ = timeout(
            SLOW_ROUND_TRIP,
            self.ping_peers_until(records, is_confirmed),
        )
        .await;
    }

    /// Samples other machines until network time has a median.
    pub(super) async fn sample_initial_clocks(&self) {
        let records = self.select_machines(|_, _| true).take(INITIAL_PING_COUNT);
        let has_median = || self.update_state(|state| state.time.has_median());
        self.ping_peers_until(records.collect(), has_median).await;
    }

    /// For each other machine, one online member that satisfies `is_selected`.
    fn select_machines(
        &self,
        is_selected: fn(&State, &Member) -> bool,
    ) -> impl Iterator<Item = Arc<PeerRecord>> + use<> {
        let records: BTreeMap<_, _> = self.update_state(|state| {
            (state.view.iter_online())
                .filter(|member| member.machine != state.own.machine && is_selected(state, member))
                .map(|member| (member.machine, member.signed.record.clone()))
                .collect()
        });
        records.into_values()
    }

    async fn ping_peers_until(
        &self,
        records: Vec<Arc<PeerRecord>>,
        is_finished: impl Fn() -> bool,
    ) {
        let mut pings: FuturesUnordered<_> = (records.iter())
            .map(|record| self.send_request(&record.address, &Request::Ping, SLOW_ROUND_TRIP))
            .collect();
        while !is_finished() && pings.next().await.is_some() {}
    }
}
