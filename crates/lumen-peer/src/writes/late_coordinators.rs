//! The coordinators that recently took much longer than the others. No I/O.
//!
//! Membership needs seconds to detect a failure and never reports a slow peer. Meanwhile a busy
//! author would send a share of all its writes to that holder.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

/// The usual latency is the median of this many.
const SAMPLE_COUNT: usize = 15;
/// Added to 1.25 times the usual latency.
const LATENCY_MARGIN: Duration = Duration::from_millis(30);
/// Longer than membership needs to remove a failed peer.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
const MAX_PEER_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timeliness {
    Timely,
    /// It has responded since a response was overdue.
    Slow,
    Silent,
}

#[derive(Default)]
pub(super) struct LateCoordinators {
    /// Newest first.
    latencies: VecDeque<Duration>,
    /// Each with the time at which a response was last overdue.
    peers: BTreeMap<PeerId, (Timeliness, Instant)>,
}

impl LateCoordinators {
    pub fn add_latency(&mut self, latency: Duration) {
        self.latencies.truncate(SAMPLE_COUNT - 1);
        self.latencies.push_front(latency);
    }

    /// The time after which a response is late; `Duration::MAX` without any latency.
    pub fn get_latency_limit(&self) -> Duration {
        let mut latencies = Vec::from(self.latencies.clone());
        latencies.sort_unstable();
        let median = latencies.get(latencies.len() / 2);
        median.map_or(Duration::MAX, |median| *median * 5 / 4 + LATENCY_MARGIN)
    }

    pub fn mark_silent(&mut self, peer_id: PeerId) {
        (self.peers).retain(|_, (_, time)| time.elapsed() < AVOIDANCE_DURATION);
        if self.peers.len() < MAX_PEER_COUNT {
            self.peers
                .insert(peer_id, (Timeliness::Silent, Instant::now()));
        }
    }

    pub fn record_response(&mut self, peer_id: &PeerId) {
        if let Some((timeliness, _)) = self.peers.get_mut(peer_id) {
            *timeliness = Timeliness::Slow;
        }
    }

    pub fn get_timeliness(&self, peer_id: &PeerId) -> Timeliness {
        match self.peers.get(peer_id) {
            Some((timeliness, time)) if time.elapsed() < AVOIDANCE_DURATION => *timeliness,
            _ => Timeliness::Timely,
        }
    }
}
