//! The responder's side of an exchange. Its handler sees a [`Stream`] with one frame.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::PeerId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::packet::{
    ExchangeReply, ExchangeToken, FRAGMENT_BYTES, FragmentSet, MAX_REQUEST_FRAGMENTS, PacketBody,
    Reassembly, RequestPacket, RequesterClock, split_message,
};
use super::{ExchangeKey, Exchanges, HashMap};
use crate::network_state::NetworkState;
use crate::rate_limit::Throttle;
use crate::{FrameReceiver, FrameSender, Route, Service, Stream, StreamWriter, TrafficMeter};

/// The longest delay of a write that arrives during a backoff. It is half of the sender's timeout.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(4);
/// How long an exchange is stored, so that a retransmission does not run its handler again.
const EXCHANGE_LIFETIME: Duration = Duration::from_secs(10);
/// Beyond either bound, the oldest exchanges are evicted.
const MAX_STORED_EXCHANGES: usize = 4096;
const MAX_STORED_BYTES: usize = 4 << 20;
/// The upload limit delays only the first transmission of a response, so repetitions need a bound.
const MAX_TRANSMISSION_COUNT: usize = 3;
const MAX_HANDLERS: usize = 1024;
/// A peer's handlers are limited to this fraction of the unused ones, so that a peer with many is
/// refused long before one with few.
const HANDLER_SHARE_DIVISOR: usize = 8;

/// Where and when a packet that is to be answered came from.
#[derive(Clone, Copy)]
pub(super) struct PacketOrigin {
    pub route: Route,
    pub clock: RequesterClock,
    pub received_at: Instant,
    /// Whether the packet has waited in a standing queue, and so must start no work that can be repeated.
    pub is_busy: bool,
}

struct StoredResponse {
    token: ExchangeToken,
    message: Bytes,
    sent_bytes: usize,
}

impl StoredResponse {
    /// The packets with the fragments in `set`, unless the response was already sent too often.
    fn create_replies(&mut self, set: FragmentSet) -> Vec<ExchangeReply> {
        let fragments = split_message(&self.message);
        let fragments = Vec::from_iter(fragments.filter(|fragment| set >> fragment.index & 1 == 1));
        self.sent_bytes += fragments
            .iter()
            .map(|fragment| fragment.data.len())
            .sum::<usize>();
        if self.sent_bytes > MAX_TRANSMISSION_COUNT * self.message.len().max(FRAGMENT_BYTES) {
            return vec![ExchangeReply::StreamRequired];
        }
        let create_reply = |fragment| ExchangeReply::Response {
            token: self.token,
            fragment,
        };
        fragments.into_iter().map(create_reply).collect()
    }
}

enum Exchange {
    Receiving(Reassembly),
    /// The request has arrived, and this packet answers a retransmission, unless it is `Busy`.
    Replying(ExchangeReply),
    Responding(StoredResponse),
}

impl Exchange {
    fn get_stored_bytes(&self) -> usize {
        match self {
            Exchange::Receiving(_) => MAX_REQUEST_FRAGMENTS * FRAGMENT_BYTES,
            Exchange::Replying(_) => 0,
            Exchange::Responding(response) => response.message.len(),
        }
    }

    /// The packets that answer the request, of a response only the fragments in `set`.
    fn create_replies(&mut self, set: FragmentSet) -> Vec<ExchangeReply> {
        match self {
            Exchange::Receiving(_) => Vec::new(),
            Exchange::Replying(reply) => vec![reply.clone()],
            Exchange::Responding(response) => response.create_replies(set),
        }
    }
}

#[derive(Default)]
pub(super) struct IncomingExchanges {
    exchanges: HashMap<ExchangeKey, Exchange>,
    /// Oldest first.
    arrivals: VecDeque<(Instant, ExchangeKey)>,
    stored_bytes: usize,
    handler_counts: HashMap<PeerId, usize>,
    handler_count: usize,
}

impl IncomingExchanges {
    pub fn evict_exchanges(&mut self) {
        while let Some((_, key)) = self.arrivals.pop_front_if(|(time, _)| {
            time.elapsed() >= EXCHANGE_LIFETIME
                || self.exchanges.len() > MAX_STORED_EXCHANGES
                || self.stored_bytes > MAX_STORED_BYTES
        }) {
            let exchange = self.exchanges.remove(&key);
            self.stored_bytes -= exchange.map_or(0, |exchange| exchange.get_stored_bytes());
        }
    }

    /// Runs `update` on the exchange of `key`, which is created if needed.
    fn update_exchange<T>(
        &mut self,
        key: ExchangeKey,
        update: impl FnOnce(&mut Exchange) -> T,
    ) -> T {
        self.evict_exchanges();
        let exchange = self.exchanges.entry(key).or_insert_with(|| {
            let exchange = Exchange::Receiving(Reassembly::default());
            self.arrivals.push_back((Instant::now(), key));
            self.stored_bytes += exchange.get_stored_bytes();
            exchange
        });
        self.stored_bytes -= exchange.get_stored_bytes();
        let result = update(exchange);
        self.stored_bytes += exchange.get_stored_bytes();
        result
    }
}

/// Counts a handler until it has dropped both halves of its stream.
pub(super) struct HandlerPermit {
    exchanges: Arc<Exchanges>,
    key: ExchangeKey,
}

impl HandlerPermit {
    pub fn acquire(exchanges: &Arc<Exchanges>, key: ExchangeKey) -> Option<Arc<Self>> {
        let incoming = &mut *exchanges.incoming.lock();
        let own_count = (incoming.handler_counts.get(&key.remote_id)).map_or(0, |count| *count);
        if incoming.handler_count + own_count * HANDLER_SHARE_DIVISOR >= MAX_HANDLERS {
            return None;
        }
        incoming.handler_counts.insert(key.remote_id, own_count + 1);
        incoming.handler_count += 1;
        let exchanges = exchanges.clone();
        Some(Arc::new(Self { exchanges, key }))
    }
}

impl Drop for HandlerPermit {
    fn drop(&mut self) {
        let incoming = &mut *self.exchanges.incoming.lock();
        incoming.handler_count -= 1;
        if let Some(count @ 2..) = incoming.handler_counts.remove(&self.key.remote_id) {
            incoming
                .handler_counts
                .insert(self.key.remote_id, count - 1);
        }
    }
}

/// Follows the request's frame, and has no bytes.
struct RequestReader {
    _permit: Arc<HandlerPermit>,
}

impl AsyncRead for RequestReader {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        _: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// Sends the bytes of the first write as the response, and discards the others.
struct ResponseWriter {
    permit: Arc<HandlerPermit>,
    /// `None` for a notification, and after the response.
    origin: Option<PacketOrigin>,
}

impl ResponseWriter {
    fn finish_exchange(&mut self, outcome: Exchange) {
        if let Some(origin) = self.origin.take() {
            (self.permit.exchanges).finish_exchange(self.permit.key, origin, outcome);
        }
    }
}

impl AsyncWrite for ResponseWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.origin.is_some() {
            let response = StoredResponse {
                token: self.permit.exchanges.generate_token(),
                message: Bytes::copy_from_slice(bytes),
                sent_bytes: 0,
            };
            self.finish_exchange(Exchange::Responding(response));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl StreamWriter for ResponseWriter {
    fn is_exchange(&self) -> bool {
        true
    }

    fn require_stream(&mut self) {
        self.finish_exchange(Exchange::Replying(ExchangeReply::StreamRequired));
    }

    fn report_busy(&mut self) {
        self.finish_exchange(Exchange::Replying(ExchangeReply::Busy));
    }
}

impl Drop for ResponseWriter {
    fn drop(&mut self) {
        self.finish_exchange(Exchange::Replying(ExchangeReply::Closed));
    }
}

impl Exchanges {
    /// Passes a complete request to its handler, and answers a retransmitted one from the store.
    /// Returns whether a handler starts.
    pub(super) fn handle_request(
        self: &Arc<Self>,
        network: &NetworkState,
        key: ExchangeKey,
        origin: PacketOrigin,
        request: RequestPacket,
    ) -> bool {
        let RequestPacket {
            service,
            timeout,
            fragment,
        } = request;
        let deadline = timeout.map(|timeout| origin.received_at + timeout.into());
        if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return false;
        }
        let (expects_response, mut replies) = (deadline.is_some(), Vec::new());
        let message = self.incoming.lock().update_exchange(key, |exchange| {
            if let Exchange::Replying(ExchangeReply::Busy) = exchange {
                *exchange = Exchange::Receiving(Reassembly::default());
            }
            let Exchange::Receiving(reassembly) = exchange else {
                if expects_response && fragment.index == fragment.count.wrapping_sub(1) {
                    // The response may only be late. Its first fragment lets the requester ask for the rest.
                    replies = exchange.create_replies(1);
                }
                return None;
            };
            let message = reassembly.insert_fragment(fragment, MAX_REQUEST_FRAGMENTS)?;
            let (frame, _padding) = postcard::take_from_bytes::<&[u8]>(&message).ok()?;
            *exchange = Exchange::Replying(ExchangeReply::Pending);
            Some(frame.to_vec())
        });
        self.send_replies(key, origin, replies);
        let Some(message) = message else { return false };
        // A notification completes work that is admitted already, and nobody would repeat it.
        // Membership's responses cost little more than a refusal. They show that this peer is alive, and
        // send joining peers elsewhere.
        let is_refused = origin.is_busy && expects_response && service != Service::Membership;
        let Some(permit) = (!is_refused)
            .then(|| HandlerPermit::acquire(self, key))
            .flatten()
        else {
            if expects_response {
                self.finish_exchange(key, origin, Exchange::Replying(ExchangeReply::Busy));
            }
            return false;
        };
        let header_bytes =
            message.len().div_ceil(FRAGMENT_BYTES) * (crate::MAX_PACKET_BYTES - FRAGMENT_BYTES);
        let delay_end = (network.sent_backoffs.get_delay_end(&key.remote_id))
            .filter(|_| service == Service::Write && expects_response);
        if service == Service::Write
            && let Some(notice) = network
                .rate_limits
                .count_incoming_write(message.len() + header_bytes)
        {
            network.sent_backoffs.add_notice(key.remote_id, notice);
            let payload = self.encode_packet(key, origin.clock, PacketBody::Backoff(notice));
            (self.socket).send_reply(key.remote_id, origin.route, &payload);
        }
        let writer = ResponseWriter {
            permit: permit.clone(),
            origin: expects_response.then_some(origin),
        };
        let reader = RequestReader { _permit: permit };
        let halves = (
            FrameSender::new(Box::new(writer), Vec::new(), None),
            FrameReceiver::new(Box::new(reader), false, None).with_frame(message),
        );
        let meter = TrafficMeter::default();
        let mut stream = Stream::new(key.remote_id, service, halves, meter, &network.rate_limits);
        stream.receiver.throttle = Throttle::for_received_datagrams(&network.rate_limits, service);
        // Only a late response slows a sender that has ignored the previous notice.
        stream.receiver.throttle.delay_end =
            delay_end.map(|time| time.min(Instant::now() + MAX_WRITE_DELAY));
        stream.sender.deadline = deadline;
        network.queue_incoming_stream(stream);
        true
    }

    /// Sends the `missing` fragments to a requester that has received the response's token.
    pub(super) fn resume_response(
        &self,
        key: ExchangeKey,
        origin: PacketOrigin,
        token: ExchangeToken,
        missing: FragmentSet,
    ) {
        let replies = match self.incoming.lock().exchanges.get_mut(&key) {
            Some(Exchange::Responding(response)) if response.token == token => {
                response.create_replies(missing)
            }
            _ => vec![ExchangeReply::StreamRequired],
        };
        self.send_replies(key, origin, replies);
    }

    fn finish_exchange(&self, key: ExchangeKey, origin: PacketOrigin, outcome: Exchange) {
        let replies = self.incoming.lock().update_exchange(key, |exchange| {
            *exchange = outcome;
            exchange.create_replies(FragmentSet::MAX)
        });
        self.send_replies(key, origin, replies);
    }

    pub(super) fn send_replies(
        &self,
        key: ExchangeKey,
        origin: PacketOrigin,
        replies: Vec<ExchangeReply>,
    ) {
        for reply in replies {
            let payload = self.encode_packet(key, origin.clock, PacketBody::Reply(reply));
            (self.socket).send_reply(key.remote_id, origin.route, &payload);
        }
    }
}
