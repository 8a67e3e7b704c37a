//! The datagram queue of a machine, and the message counters of the whole network.

use std::time::Duration;

use tokio::time::Instant;

/// The stream kinds by wire code, then everything else: handshakes, drains, closes, keep-alives.
pub const TRAFFIC_CLASS_NAMES: [&str; 7] = [
    "membership",
    "sync",
    "slice",
    "write",
    "read",
    "voting",
    "transport",
];
pub(super) const TRANSPORT_CLASS: usize = TRAFFIC_CLASS_NAMES.len() - 1;

/// What one traffic class has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageCounts {
    /// Estimated UDP datagrams, with acknowledgements.
    pub datagram_count: u64,
    /// Stream and connection frames.
    pub frame_count: u64,
    /// Connections whose first stream has this class.
    pub handshake_count: u64,
}

/// One FIFO queue for all datagrams that a machine sends or receives.
#[derive(Default)]
pub(super) struct Processor {
    /// Zero is unlimited capacity.
    pub time_per_datagram: Duration,
    pub datagram_count: u64,
    /// When the latest datagram was enqueued, and its queuing delay.
    latest_entry: Option<(Instant, Duration)>,
}

impl Processor {
    /// Enqueues `datagram_count` datagrams and returns the time until they are processed.
    pub fn enqueue_datagrams(&mut self, now: Instant, datagram_count: u64) -> Duration {
        self.datagram_count += datagram_count;
        let delay = self.get_backlog(now) + self.time_per_datagram * datagram_count as u32;
        self.latest_entry = Some((now, delay));
        delay
    }

    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.latest_entry.map_or(Duration::ZERO, |(time, delay)| {
            delay.saturating_sub(now - time)
        })
    }
}
