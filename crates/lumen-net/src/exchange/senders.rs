//! The peers from which a datagram has recently arrived, and their round-trip times. No I/O.

use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::HashMap;

/// NATs and firewalls keep an idle UDP mapping for at least this long.
const SENDER_LIFETIME: Duration = Duration::from_secs(30);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SENDERS: usize = 4096;

struct Sender {
    received_at: Instant,
    /// The latest sample, or zero.
    round_trip_time: Duration,
    /// The requester's clock in the reply that gave `round_trip_time`.
    latest_echo_ms: Option<u32>,
    next_sample_at: Instant,
}

#[derive(Default)]
pub(super) struct RecentSenders(HashMap<PeerId, Sender>);

impl RecentSenders {
    pub fn contains(&self, peer_id: &PeerId) -> bool {
        self.0.contains_key(peer_id)
    }

    pub fn get_arrival_time(&self, peer_id: &PeerId) -> Option<Instant> {
        self.0.get(peer_id).map(|sender| sender.received_at)
    }

    /// In an arbitrary order.
    pub fn list_peers(&self) -> Vec<PeerId> {
        self.0.keys().copied().collect()
    }

    pub fn expire_senders(&mut self) {
        let now = Instant::now();
        (self.0).retain(|_, sender| now - sender.received_at < SENDER_LIFETIME);
    }

    pub fn record_arrival(&mut self, peer_id: PeerId) {
        let now = Instant::now();
        if self.0.len() < MAX_SENDERS || self.contains(&peer_id) {
            let sender = self.0.entry(peer_id).or_insert(Sender {
                received_at: now,
                round_trip_time: Duration::ZERO,
                latest_echo_ms: None,
                next_sample_at: now,
            });
            sender.received_at = now;
        }
    }

    /// Returns whether `sample` counts toward the queuing delay, which a burst of replies from one
    /// slow peer must not dominate. Ignores a reply whose `echoed_ms` is older than an earlier one,
    /// or equal to it, because it may be replayed.
    pub fn record_round_trip(
        &mut self,
        peer_id: &PeerId,
        sample: Duration,
        echoed_ms: u32,
    ) -> bool {
        let is_older = |latest: u32| echoed_ms.wrapping_sub(latest).cast_signed() <= 0;
        let sender = self.0.get_mut(peer_id);
        let Some(sender) = sender.filter(|sender| !sender.latest_echo_ms.is_some_and(is_older))
        else {
            return false;
        };
        (sender.round_trip_time, sender.latest_echo_ms) = (sample, Some(echoed_ms));
        let is_due = Instant::now() >= sender.next_sample_at;
        if is_due {
            sender.next_sample_at = Instant::now() + MIN_SAMPLE_INTERVAL;
        }
        is_due
    }

    pub fn get_round_trip_time(&self, peer_id: &PeerId) -> Duration {
        (self.0.get(peer_id)).map_or(Duration::ZERO, |sender| sender.round_trip_time)
    }
}
