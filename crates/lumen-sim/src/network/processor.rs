//! The datagram queue of a machine, and the message counters of the whole network.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::MachineIndex;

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

/// A machine with a longer queuing delay drops packets, like a full socket buffer.
const MAX_PACKET_BACKLOG: Duration = Duration::from_secs(2);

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

/// A FIFO for each machine of a processor. Like processes on one core, those with work get equal shares.
/// The time of a received packet includes what it causes, so sending takes none.
pub(super) struct ReceiveQueues {
    pub max_backlog: Duration,
    pub empty_times: BTreeMap<MachineIndex, Instant>,
}

/// One FIFO queue for all datagrams that a machine sends or receives.
#[derive(Default)]
pub(super) struct Processor {
    /// Zero is unlimited capacity.
    pub time_per_datagram: Duration,
    /// With these, packets bypass the one queue. Frames on streams do not.
    pub receive_queues: Option<ReceiveQueues>,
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

    /// Returns the queuing delay of a packet that arrives at `machine`, or `None` if that drops it.
    pub fn receive_packet(&mut self, now: Instant, machine: MachineIndex) -> Option<Duration> {
        let Some(queues) = &mut self.receive_queues else {
            return self.send_packet(now);
        };
        queues.empty_times.retain(|_, time| *time > now);
        let backlog = *queues.empty_times.entry(machine).or_insert(now) - now;
        (backlog <= queues.max_backlog).then(|| {
            self.datagram_count += 1;
            let delay = backlog + self.time_per_datagram * queues.empty_times.len() as u32;
            queues.empty_times.insert(machine, now + delay);
            delay
        })
    }

    /// Returns the queuing delay of an outgoing packet, or `None` if the machine drops it.
    pub fn send_packet(&mut self, now: Instant) -> Option<Duration> {
        if self.receive_queues.is_some() {
            return Some(Duration::ZERO);
        }
        (self.get_backlog(now) <= MAX_PACKET_BACKLOG).then(|| self.enqueue_datagrams(now, 1))
    }

    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.latest_entry.map_or(Duration::ZERO, |(time, delay)| {
            delay.saturating_sub(now - time)
        })
    }
}
