//! The requester's side of an exchange: retransmission, and the fallback to a stream.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::packet::{
    AMPLIFICATION_FACTOR, Body, FRAGMENT_BYTES, FragmentSet, MAX_REQUEST_FRAGMENTS,
    MAX_RESPONSE_FRAGMENTS, Reassembly, Reply, split_message,
};
use super::{ExchangeKey, Exchanges, ReceivedReply};
use crate::network_state::NetworkState;
use crate::rate_limit::Throttle;
use crate::{MAX_FRAME_BYTES, NetError, PeerAddress, Service, Traffic};

const MIN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(400);
/// A write waits for an fsync, and normally needs only some of its responses.
const MIN_WRITE_RETRANSMISSION_DELAY: Duration = Duration::from_millis(800);
const MAX_BACKOFF_FACTOR: u32 = 8;
/// A peer that is silent at this retransmission may have a firewall that admits only QUIC.
const FALLBACK_RETRANSMISSION_COUNT: u32 = 3;
/// With two round trips, how long a peer that receives no datagrams waits for a connected one.
const EARLY_FALLBACK_MARGIN: Duration = Duration::from_millis(30);
const EARLY_FALLBACK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Beyond this, padding would cost more datagrams than asking for the rest of the response.
const MAX_PADDED_BYTES: usize = 2 * FRAGMENT_BYTES;

/// How a short request may travel.
#[derive(Clone, Copy)]
pub(crate) enum Delivery<'a> {
    /// In datagrams if the path and the sizes allow it, and otherwise on a stream.
    DatagramsOrStream,
    /// Never on a stream. The datagrams are added to `traffic`.
    DatagramsOnly { traffic: &'a Mutex<Traffic> },
}

impl Delivery<'_> {
    fn allows_stream(self) -> bool {
        matches!(self, Self::DatagramsOrStream)
    }

    fn update_traffic(self, update: impl FnOnce(&mut Traffic)) {
        if let Self::DatagramsOnly { traffic } = self {
            update(&mut traffic.lock());
        }
    }
}

/// Receives the replies of one exchange until it is dropped.
struct Registration<'a> {
    exchanges: &'a Exchanges,
    key: ExchangeKey,
    replies: mpsc::Receiver<ReceivedReply>,
}

impl<'a> Registration<'a> {
    fn new(exchanges: &'a Exchanges, key: ExchangeKey) -> Self {
        let (sender, replies) = mpsc::channel(MAX_RESPONSE_FRAGMENTS);
        exchanges.outgoing.lock().insert(key, sender);
        Self {
            exchanges,
            key,
            replies,
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.exchanges.outgoing.lock().remove(&self.key);
    }
}

struct Request<'a> {
    network: &'a NetworkState,
    address: &'a PeerAddress,
    key: ExchangeKey,
    service: Service,
    expects_response: bool,
    message: Bytes,
    delivery: Delivery<'a>,
}

impl<'a> Request<'a> {
    /// `None` if `frame` needs a stream. Without `expected_response_bytes`, it is a notification.
    fn new(
        network: &'a NetworkState,
        address: &'a PeerAddress,
        service: Service,
        frame: &[u8],
        expected_response_bytes: Option<usize>,
        delivery: Delivery<'a>,
    ) -> Option<Self> {
        let mut message = postcard::to_vec(&frame.len()).ok()?;
        let length = message.len() + frame.len();
        // A request can try a doubtful path, because it falls back to a stream.
        let uses_datagrams = match expected_response_bytes {
            Some(_) => network.exchanges.may_have_path(address),
            None => network.exchanges.has_path(address),
        };
        if length > MAX_REQUEST_FRAGMENTS * FRAGMENT_BYTES || !uses_datagrams {
            return None;
        }
        let padded_length = expected_response_bytes
            .unwrap_or(0)
            .div_ceil(AMPLIFICATION_FACTOR);
        // An open connection delivers a large response one round trip sooner.
        if padded_length > MAX_PADDED_BYTES && network.is_connected(&address.peer_id) {
            return None;
        }
        message.extend_from_slice(frame);
        let padded_length = match padded_length {
            ..=MAX_PADDED_BYTES => padded_length,
            // This suffices if the response turns out to be small.
            _ => FRAGMENT_BYTES / 2,
        };
        message.resize(length.max(padded_length), 0);
        Some(Self {
            network,
            address,
            key: ExchangeKey {
                remote_id: address.peer_id,
                exchange_id: network.exchanges.generate_token(),
            },
            service,
            expects_response: expected_response_bytes.is_some(),
            message: message.into(),
            delivery,
        })
    }

    async fn send_under_limit(&self) -> Result<(), NetError> {
        let throttle = Throttle::new(&self.network.rate_limits.upload, self.service);
        throttle.charge_bytes(self.message.len()).await;
        self.network.pool.lock().check_running()?;
        self.send_fragments(false);
        Ok(())
    }

    fn send_fragments(&self, is_retransmission: bool) {
        let exchanges = &self.network.exchanges;
        let destinations =
            (exchanges.paths.lock()).list_destinations(self.address, is_retransmission);
        for destination in destinations {
            for fragment in split_message(&self.message) {
                let body = Body::Request {
                    service: self.service,
                    expects_response: self.expects_response,
                    fragment,
                };
                self.send_packet(destination, body);
            }
        }
    }

    fn send_packet(&self, destination: SocketAddr, body: Body) {
        let exchanges = &self.network.exchanges;
        let byte_count = exchanges.send_packet(self.key, destination, exchanges.clock, body);
        self.delivery
            .update_traffic(|traffic| traffic.bytes_sent += byte_count);
    }

    /// Whether a stream may reach a peer that has not answered. A peer that recently sent a
    /// datagram is more likely offline, which is not worth a dial.
    fn should_try_stream(&self) -> bool {
        let (network, peer_id) = (self.network, &self.key.remote_id);
        network.is_connected(peer_id)
            || (!network.exchanges.is_recent_sender(peer_id)
                && network.exchanges.paths.lock().try_start_dial())
    }

    /// Returns once the own datagram port is probably blocked: no datagram arrives from any peer,
    /// although this one is connected or another has answered on a stream.
    async fn wait_for_blocked_port(&self) {
        let (paths, started_at) = (&self.network.exchanges.paths, Instant::now());
        while paths.lock().iter_senders().next().is_none()
            && started_at.elapsed() < FALLBACK_RETRANSMISSION_COUNT * MIN_RETRANSMISSION_DELAY
        {
            let is_late = (self.network.get_round_trip_time(&self.key.remote_id))
                .is_some_and(|time| started_at.elapsed() >= 2 * time + EARLY_FALLBACK_MARGIN);
            if is_late || paths.lock().is_blocking_likely() {
                return;
            }
            sleep(EARLY_FALLBACK_POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// Returns the response frame, from datagrams or else from `stream_request`.
    async fn fetch_response(
        &self,
        stream_request: impl Future<Output = Result<Bytes, NetError>>,
    ) -> Result<Bytes, NetError> {
        let (exchanges, peer_id) = (&*self.network.exchanges, self.key.remote_id);
        let mut registration = Registration::new(exchanges, self.key);
        self.send_under_limit().await?;
        let min_delay = match self.service {
            Service::Write => MIN_WRITE_RETRANSMISSION_DELAY,
            _ => MIN_RETRANSMISSION_DELAY,
        };
        let compute_delay = |retransmission_count: u32| {
            let round_trip_time = exchanges.paths.lock().get_round_trip_time(&peer_id);
            let backoff = min_delay * retransmission_count.clamp(1, MAX_BACKOFF_FACTOR);
            backoff.max(2 * round_trip_time) + 2 * self.network.get_queuing_delay()
        };
        let mut timer = pin!(sleep(compute_delay(0)));
        let mut retransmission_count = 0;
        let mut stream_request = pin!(stream_request);
        let mut blocked_port = pin!(self.wait_for_blocked_port());
        let mut has_reply = false;
        let mut uses_stream = self.delivery.allows_stream()
            && !exchanges.is_recent_sender(&peer_id)
            && exchanges.paths.lock().is_blocking_likely();
        let mut reassembly = Reassembly::default();
        let mut response_origin = None;
        let request_fragments = |(source, token), missing| {
            self.send_packet(source, Body::Resume { token, missing });
        };
        loop {
            let can_start_stream = self.delivery.allows_stream() && !uses_stream;
            let (source, reply, byte_count) = tokio::select! {
                biased;
                reply = registration.replies.recv() => match reply {
                    Some(reply) => reply,
                    None => return self.network.pool.lock().check_running().and(Err(NetError::Paused)),
                },
                result = &mut stream_request, if uses_stream => {
                    if result.is_ok() && !has_reply {
                        exchanges.paths.lock().mark_blocked(peer_id);
                    }
                    return result;
                }
                () = &mut blocked_port, if can_start_stream => {
                    uses_stream = true;
                    continue;
                }
                () = &mut timer => {
                    match response_origin {
                        Some(origin) => request_fragments(origin, reassembly.get_missing_set()),
                        None => self.send_fragments(true),
                    }
                    retransmission_count += 1;
                    // A response that stays incomplete may exceed the path's MTU.
                    uses_stream |= can_start_stream && retransmission_count >= FALLBACK_RETRANSMISSION_COUNT
                        && self.network.get_queuing_delay().is_zero()
                        && (response_origin.is_some() || (!has_reply && self.should_try_stream()));
                    timer.as_mut().reset(Instant::now() + compute_delay(retransmission_count));
                    continue;
                }
            };
            has_reply = true;
            self.delivery
                .update_traffic(|traffic| traffic.bytes_received += byte_count);
            let (token, initial_count, fragment) = match reply {
                Reply::Response {
                    token,
                    initial_count,
                    fragment,
                } => (token, initial_count, fragment),
                Reply::Pending => continue,
                Reply::Closed => return Err(NetError::Closed),
                Reply::StreamRequired => return stream_request.await,
            };
            let is_first_fragment = response_origin.is_none();
            // Another token belongs to a repeated execution, whose response may differ.
            if response_origin.get_or_insert((source, token)).1 != token {
                continue;
            }
            if let Some(message) = reassembly.insert_fragment(fragment, MAX_RESPONSE_FRAGMENTS) {
                let throttle = Throttle::new(&self.network.rate_limits.download, self.service);
                throttle.charge_bytes(message.len()).await;
                return Ok(postcard::from_bytes_exact(&message)?);
            }
            let withheld =
                reassembly.get_missing_set() & FragmentSet::MAX.unbounded_shl(initial_count.into());
            if is_first_fragment {
                if withheld != 0 {
                    request_fragments((source, token), withheld);
                }
                retransmission_count = 0;
                timer
                    .as_mut()
                    .reset(Instant::now() + compute_delay(retransmission_count));
            }
        }
    }
}

impl NetworkState {
    /// Sends `frame` and returns the response frame. The caller applies the timeout.
    pub async fn exchange_frames(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
        frame: &[u8],
        expected_response_bytes: usize,
        delivery: Delivery<'_>,
    ) -> Result<Bytes, NetError> {
        let stream_request = async {
            if !delivery.allows_stream() {
                return Err(NetError::Unreachable("the request needs a stream".into()));
            }
            // Most requests never need the large future of a stream, so it is allocated on first use.
            let mut receiver = Box::pin(self.send_on_stream(address, service, frame)).await?;
            Box::pin(receiver.receive_frame(MAX_FRAME_BYTES)).await
        };
        let expected_bytes = Some(expected_response_bytes);
        match Request::new(self, address, service, frame, expected_bytes, delivery) {
            Some(request) => request.fetch_response(stream_request).await,
            None => stream_request.await,
        }
    }

    /// Sends `frame` once. On a stream, it waits until the handler has ended.
    pub async fn send_one_way_frame(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
        frame: &[u8],
    ) -> Result<(), NetError> {
        let delivery = Delivery::DatagramsOrStream;
        if let Some(request) = Request::new(self, address, service, frame, None, delivery) {
            return request.send_under_limit().await;
        }
        let mut receiver = Box::pin(self.send_on_stream(address, service, frame)).await?;
        match Box::pin(receiver.receive_frame(MAX_FRAME_BYTES)).await {
            Ok(_) | Err(NetError::Closed) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
