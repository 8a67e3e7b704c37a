//! Pings neighbors for clock samples: after discovery or a step of any clock, before a refusal, and when
//! their relayed clocks give a median that the own samples do not support.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout};

use super::message::MembershipRequest;
use super::state::MembershipState;
use super::timing::HEARTBEAT_INTERVAL;
use super::view::Member;
use super::{Membership, PeerRecord};

const INITIAL_PING_COUNT: usize = 4;
const PING_COUNT: usize = 8;

impl Membership {
    /// Returns at once if the own samples support the median of the view. Otherwise samples further
    /// machines until they do, in one round of pings.
    pub(super) async fn confirm_network_time(&self) {
        let is_confirmed = || self.update_state(|state| state.time.is_confirmed());
        if is_confirmed() {
            return;
        }
        let mut probed_at = self.clocks_probed_at.lock().await;
        let needs_votes = self.update_state(|state| state.time.pause_detector.needs_sampling());
        if !needs_votes && probed_at.is_some_and(|time| time.elapsed() < HEARTBEAT_INTERVAL) {
            return;
        }
        let records = self
            .select_machines(|state, member| state.time.needs_sample(member.machine, member.clock));
        let records = (self.environment).with_rng(|rng| records.sample(rng, PING_COUNT));
        *probed_at = (!records.is_empty()).then(Instant::now);
        let ping_timeout = self.update_state(|state| state.time.get_ping_timeout());
        let _ = timeout(ping_timeout, self.ping_peers_until(records, is_confirmed)).await;
        if needs_votes {
            self.update_state(|state| state.time.pause_detector.finish_sampling());
        }
    }

    /// Samples machines again until they show whether the own clocks were paused before this call.
    /// Concurrent callers share the pings.
    pub(super) async fn resample_clocks(&self) {
        let start = Instant::now();
        let is_resampled = || self.update_state(|state| state.time.is_resampled_since(start));
        let mut resampled_at = self.clocks_resampled_at.lock().await;
        if *resampled_at >= Some(start) || is_resampled() {
            return;
        }
        *resampled_at = Some(Instant::now());
        let records = self.select_machines(|state, member| state.time.has_sample(member.machine));
        let records = (self.environment).with_rng(|rng| records.sample(rng, PING_COUNT));
        self.ping_peers_until(records, is_resampled).await;
        self.update_state(|state| state.time.pause_detector.finish_sampling());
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
        is_selected: fn(&MembershipState, &Member) -> bool,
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
        let ping_timeout = self.update_state(|state| state.time.get_ping_timeout());
        let mut pings: FuturesUnordered<_> = (records.iter())
            .map(|record| {
                self.send_request(&record.address, &MembershipRequest::Ping, ping_timeout)
            })
            .collect();
        while !is_finished() && pings.next().await.is_some() {}
    }
}
