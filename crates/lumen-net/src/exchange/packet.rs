//! The wire format of exchanges, and the fragmentation of their messages.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::router::AMPLIFICATION_FACTOR;
use crate::{BackoffNotice, MAX_DATAGRAM_BYTES, MAX_PACKET_BYTES, Service};

/// Leaves room for the fields of a [`ExchangePacket`], and for a few more.
pub(super) const FRAGMENT_BYTES: usize = MAX_DATAGRAM_BYTES - 29;
/// The same for a [`StreamPacket`].
pub(super) const SEGMENT_BYTES: usize = MAX_DATAGRAM_BYTES - 40;
/// What encryption and [`ExchangePacket`] add to a fragment: at most in a response, at least in a request.
const MAX_OVERHEAD_BYTES: usize = 100;
const MIN_OVERHEAD_BYTES: usize = 92;
pub(super) const MAX_REQUEST_FRAGMENTS: usize = 8;
/// Half of QUIC's initial congestion window.
pub(super) const MAX_RESPONSE_FRAGMENTS: usize = FragmentSet::BITS as usize;
pub(crate) const MAX_RESPONSE_BYTES: usize = MAX_RESPONSE_FRAGMENTS * FRAGMENT_BYTES;

/// A random value.
pub(super) type ExchangeToken = [u8; 8];
/// Bit `i` stands for fragment `i`.
pub(super) type FragmentSet = u32;

/// New fields and variants go at the end, where a receiver skips them.
#[derive(Serialize, Deserialize)]
pub(super) struct ExchangePacket {
    /// Chosen by the requester.
    pub exchange_id: ExchangeToken,
    /// The requester's clock. A responder returns that of the packet that it answers plus the time
    /// since its arrival, so that every reply measures a round trip, however late it is.
    #[serde(with = "postcard::fixint::le")]
    pub clock_ms: u32,
    pub body: PacketBody,
    /// How long the datagrams that the sender receives have recently waited.
    pub backlog: ShortDuration<16>,
}

/// A duration in one byte, in units of `UNIT_MS`. It is rounded to the nearest value.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ShortDuration<const UNIT_MS: u64>(u8);

impl<const UNIT_MS: u64> From<Duration> for ShortDuration<UNIT_MS> {
    fn from(duration: Duration) -> Self {
        let unit_count = (duration.as_millis() as u64).saturating_add(UNIT_MS / 2) / UNIT_MS;
        Self(unit_count.try_into().unwrap_or(u8::MAX))
    }
}

impl<const UNIT_MS: u64> From<ShortDuration<UNIT_MS>> for Duration {
    fn from(duration: ShortDuration<UNIT_MS>) -> Self {
        Self::from_millis(u64::from(duration.0) * UNIT_MS)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum PacketBody {
    Request(RequestPacket),
    /// Asks for fragments of a response that were lost.
    Resume {
        token: ExchangeToken,
        missing: FragmentSet,
    },
    Reply(ExchangeReply),
    Stream(StreamPacket),
    /// Answers a write, also a notification, besides any [`ExchangeReply`].
    Backoff(BackoffNotice),
}

/// A part of a length-prefixed frame, which zeros may follow.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RequestPacket {
    pub service: Service,
    /// How much longer the requester waits for the response; `None` for a notification.
    pub timeout: Option<ShortDuration<250>>,
    pub fragment: MessageFragment,
}

/// A packet of a short stream, in either direction.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StreamPacket {
    /// Opens the stream. The opener sets it until it has received a packet.
    pub service: Option<Service>,
    /// Tells repeated executions of the sender's side apart.
    pub token: ExchangeToken,
    /// The segments that the sender has received.
    pub received: FragmentSet,
    pub segment: Option<Segment>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Segment {
    pub index: u8,
    pub content: SegmentContent,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum SegmentContent {
    Data(Bytes),
    End,
    /// The sender's next bytes did not fit.
    Overflow,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum ExchangeReply {
    /// A part of a length-prefixed frame. `token` tells the responses of repeated executions apart.
    Response {
        token: ExchangeToken,
        fragment: MessageFragment,
    },
    /// Answers a retransmitted request whose handler is still running.
    Pending,
    /// The handler ended without a frame, or the short stream is unknown.
    Closed,
    /// The response is too large or no longer stored, so the request needs a stream.
    StreamRequired,
    /// The responder has no capacity now. A retransmission counts as a new request.
    Busy,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MessageFragment {
    pub index: u8,
    pub count: u8,
    pub data: Bytes,
}

/// The requester's monotonic clock in milliseconds, modulo 2^32.
#[derive(Clone, Copy)]
pub(super) struct RequesterClock {
    reading_ms: u32,
    read_at: Instant,
}

impl RequesterClock {
    pub fn from_reading(reading_ms: u32) -> Self {
        let read_at = Instant::now();
        Self {
            reading_ms,
            read_at,
        }
    }

    pub fn get_time_ms(self) -> u32 {
        (self.reading_ms).wrapping_add(self.read_at.elapsed().as_millis() as u32)
    }
}

pub(super) fn split_message(message: &Bytes) -> impl Iterator<Item = MessageFragment> {
    let chunks = message.chunks(FRAGMENT_BYTES);
    let count = chunks.len() as u8;
    (0..count)
        .zip(chunks)
        .map(move |(index, chunk)| MessageFragment {
            index,
            count,
            data: message.slice_ref(chunk),
        })
}

/// The length of a request whose source may receive `response_bytes` before it is validated.
pub(super) fn compute_padded_length(response_bytes: usize) -> usize {
    let wire_bytes = response_bytes + response_bytes.div_ceil(FRAGMENT_BYTES) * MAX_OVERHEAD_BYTES;
    let request_bytes = wire_bytes.div_ceil(AMPLIFICATION_FACTOR);
    request_bytes.saturating_sub(request_bytes.div_ceil(MAX_PACKET_BYTES) * MIN_OVERHEAD_BYTES)
}

/// The received fragments of one message.
#[derive(Default)]
pub(super) struct Reassembly(Vec<Bytes>);

impl Reassembly {
    /// Returns the message once it is complete. Ignores a fragment whose count exceeds `max_count`
    /// or differs from that of the first one.
    pub fn insert_fragment(
        &mut self,
        fragment: MessageFragment,
        max_count: usize,
    ) -> Option<Bytes> {
        let count = usize::from(fragment.count);
        if self.0.is_empty() && (fragment.index, count) == (0, 1) {
            return Some(fragment.data);
        }
        if self.0.is_empty() && count <= max_count {
            self.0.resize(count, Bytes::new());
        }
        if count != self.0.len() || fragment.data.len() > FRAGMENT_BYTES {
            return None;
        }
        let slot = self.0.get_mut(usize::from(fragment.index))?;
        if slot.is_empty() {
            *slot = fragment.data;
        }
        (self.get_missing_set() == 0).then(|| self.0.concat().into())
    }

    pub fn get_missing_set(&self) -> FragmentSet {
        (self.0.iter().rev()).fold(0, |set, data| set << 1 | FragmentSet::from(data.is_empty()))
    }
}
