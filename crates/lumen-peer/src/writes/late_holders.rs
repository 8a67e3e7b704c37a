//! The coordinators and voters that recently took much longer than the others. No I/O.
//!
//! Membership needs seconds to detect a failure and never reports a slow peer. Meanwhile a busy
//! author would send a share of all its writes to that holder.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::timing::MAX_RETRY_INTERVAL;

/// The usual latency is the median of this many.
const SAMPLE_COUNT: usize = 15;
/// Added to 1.25 times the usual latency.
const LATENCY_MARGIN: Duration = Duration::from_millis(30);
const PEAK_LIFETIME: Duration = Duration::from_secs(15);
const MAX_PEER_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timeliness {
    Timely,
    /// Its overdue response has arrived, and exceeds the current limit.
    Slow,
    Silent,
}

#[derive(Default)]
pub(super) struct LateHolders {
    /// Newest first.
    latencies: VecDeque<(Duration, Instant)>,
    /// Each with the latency of its overdue response, once known, and the time at which it was due.
    peers: BTreeMap<PeerId, (Option<Duration>, Instant)>,
    /// Each running request to a coordinator holds a reference.
    requests: BTreeMap<PeerId, Weak<()>>,
}

impl LateHolders {
    /// Counts a request to `peer_id` until the result is dropped.
    pub fn add_request(&mut self, peer_id: PeerId) -> Arc<()> {
        self.requests.retain(|_, it| it.strong_count() > 0);
        let entry = self.requests.entry(peer_id).or_default();
        let request = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&request);
        request
    }

    /// Requests accumulate at a failed or slow coordinator before any of them is late.
    pub fn count_requests(&self, peer_id: &PeerId) -> usize {
        self.requests.get(peer_id).map_or(0, Weak::strong_count)
    }

    /// Records a response of `peer_id`.
    pub fn add_latency(&mut self, peer_id: &PeerId, latency: Duration) {
        if let Some((first_latency, _)) = self.peers.get_mut(peer_id) {
            first_latency.get_or_insert(latency);
        }
        self.latencies.truncate(SAMPLE_COUNT - 1);
        self.latencies.push_front((latency, Instant::now()));
    }

    /// The time after which a response is late; `Duration::MAX` without any latency.
    pub fn get_latency_limit(&self) -> Duration {
        let mut latencies = Vec::from_iter(self.latencies.iter().map(|it| it.0));
        latencies.sort_unstable();
        let median = latencies.get(latencies.len() / 2);
        median.map_or(Duration::MAX, |median| *median * 5 / 4 + LATENCY_MARGIN)
    }

    /// The highest recent latency. It shows a saturation of only the voters, which the queuing delay omits.
    pub fn get_peak_latency(&self) -> Duration {
        let recent = (self.latencies.iter()).filter(|(_, time)| time.elapsed() < PEAK_LIFETIME);
        recent
            .map(|(latency, _)| *latency)
            .max()
            .unwrap_or_default()
    }

    pub fn mark_silent(&mut self, peer_id: PeerId) {
        (self.peers).retain(|_, (_, time)| time.elapsed() < MAX_RETRY_INTERVAL);
        if self.peers.len() < MAX_PEER_COUNT {
            self.peers.insert(peer_id, (None, Instant::now()));
        }
    }

    /// Uses the current limit, because all coordinators are late once when all latencies rise.
    pub fn get_timeliness(&self, peer_id: &PeerId) -> Timeliness {
        let entry = self.peers.get(peer_id);
        match entry.filter(|(_, time)| time.elapsed() < MAX_RETRY_INTERVAL) {
            Some((None, _)) => Timeliness::Silent,
            Some((Some(latency), _)) if *latency > self.get_latency_limit() => Timeliness::Slow,
            _ => Timeliness::Timely,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coordinator_is_slow_only_relative_to_the_current_latencies() {
        let (mut coordinators, peer_id) = (LateHolders::default(), PeerId([1; 32]));
        let other_id = PeerId([2; 32]);
        for _ in 0..2 {
            coordinators.add_latency(&other_id, Duration::from_millis(180));
        }
        coordinators.mark_silent(peer_id);
        assert_eq!(coordinators.get_timeliness(&peer_id), Timeliness::Silent);
        coordinators.add_latency(&peer_id, Duration::from_millis(280));
        assert_eq!(coordinators.get_timeliness(&peer_id), Timeliness::Slow);
        coordinators.add_latency(&other_id, Duration::from_millis(280));
        assert_eq!(coordinators.get_timeliness(&peer_id), Timeliness::Timely);
    }
}
