//! The requester's side of an exchange: retransmission, and the choice of a stream.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::PeerId;
use tokio::time::{Instant, sleep};

use super::packet::{
    ExchangeReply, FRAGMENT_BYTES, MAX_REQUEST_FRAGMENTS, MAX_RESPONSE_FRAGMENTS, PacketBody,
    Reassembly, RequestPacket, compute_padded_length, split_message,
};
use super::{ExchangeKey, PacketSubscription, ReceivedPacket};
use crate::network_state::NetworkState;
use crate::rate_limit::Throttle;
use crate::{
    MAX_FRAME_BYTES, NetError, PeerAddress, RetryClass, Service, Traffic, TrafficMeter,
    TransferProgress,
};

/// The shortest wait before a request is retransmitted. Long round trips and queuing extend it.
pub(super) const MIN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(400);
/// A write waits for an fsync, and normally needs only some of its responses.
const MIN_WRITE_RETRANSMISSION_DELAY: Duration = Duration::from_millis(800);
const MIN_REDUNDANT_RETRANSMISSION_DELAY: Duration = Duration::from_secs(3);
/// The wait for the missing fragments of a response once its last one has arrived.
const REORDERING_DELAY: Duration = Duration::from_millis(15);
/// Later retransmissions wait up to this multiple of the first delay.
const MAX_BACKOFF_FACTOR: u32 = 8;
/// A peer that has left more transmissions unanswered is probably offline.
const MAX_FOREGROUND_ATTEMPT: u32 = 3;
/// Beyond this, padding would cost more datagrams than the validation of the address.
const MAX_PADDED_BYTES: usize = 2 * FRAGMENT_BYTES;

/// The timeout that a request states if its caller applies one by progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// How a short request may travel.
#[derive(Clone, Copy)]
pub enum Delivery<'a> {
    /// In datagrams if the path and the sizes allow it, and otherwise on a stream.
    DatagramsOrStream,
    /// The same, if other requests make up for a loss. It is retransmitted only
    /// after seconds, because at the start of an overload the retransmissions would multiply the queues.
    Redundant,
    /// Never on a stream. The datagrams are added to the meter.
    DatagramsOnly(&'a TrafficMeter),
}

impl Delivery<'_> {
    fn allows_stream(self) -> bool {
        !matches!(self, Self::DatagramsOnly(_))
    }

    fn update_traffic(self, update: impl FnOnce(&mut Traffic)) {
        if let Self::DatagramsOnly(meter) = self {
            meter.update_datagram_usage(|usage| update(&mut usage.traffic));
        }
    }
}

struct OutgoingRequest<'a> {
    network: &'a NetworkState,
    address: &'a PeerAddress,
    key: ExchangeKey,
    service: Service,
    /// When the caller stops waiting for the response; `None` for a notification.
    deadline: Option<Instant>,
    message: Bytes,
    delivery: Delivery<'a>,
}

impl<'a> OutgoingRequest<'a> {
    /// `None` if `frame` needs a stream. Without the size and the deadline of a `response`, it is a notification.
    fn new(
        network: &'a NetworkState,
        address: &'a PeerAddress,
        service: Service,
        frame: &[u8],
        response: Option<(usize, Instant)>,
        delivery: Delivery<'a>,
    ) -> Option<Self> {
        let mut prefix = [0; 10];
        let prefix = postcard::to_slice(&frame.len(), &mut prefix).ok()?;
        let length = prefix.len() + frame.len();
        if length > MAX_REQUEST_FRAGMENTS * FRAGMENT_BYTES || !network.exchanges.has_path(address) {
            return None;
        }
        let padded_length = compute_padded_length(response.map_or(0, |(byte_count, _)| byte_count));
        // An open connection delivers a large response one round trip sooner.
        if padded_length > MAX_PADDED_BYTES && network.is_connected(&address.peer_id) {
            return None;
        }
        let padded_length = match padded_length {
            ..=MAX_PADDED_BYTES => padded_length,
            // This suffices if the response turns out to be small.
            _ => FRAGMENT_BYTES / 2,
        };
        let mut message = Vec::with_capacity(length.max(padded_length));
        message.extend_from_slice(prefix);
        message.extend_from_slice(frame);
        message.resize(length.max(padded_length), 0);
        Some(Self {
            network,
            address,
            key: ExchangeKey {
                remote_id: address.peer_id,
                exchange_id: network.exchanges.generate_token(),
            },
            service,
            deadline: response.map(|(_, deadline)| deadline),
            message: message.into(),
            delivery,
        })
    }

    async fn send_under_limit(
        &self,
        attempt: u32,
        progress: Option<&TransferProgress>,
    ) -> Result<(), NetError> {
        let mut throttle = Throttle::new(&self.network.rate_limits.upload, self.service);
        throttle.progress = progress.cloned();
        throttle.charge_bytes(self.message.len()).await;
        self.network.pool.lock().check_running()?;
        self.send_fragments(attempt);
        Ok(())
    }

    fn send_fragments(&self, mut attempt: u32) {
        let is_retransmission = attempt > 0 && self.deadline.is_some();
        let (load, peer_id) = (&self.network.load, self.key.remote_id);
        let loss_factor = load.get_loss_factor();
        // A user may be waiting for the very peer of a round.
        if self.deadline.is_some() && self.delivery.allows_stream() {
            let mut silences = self.network.exchanges.silences.lock();
            match silences.admit_transmission(peer_id, attempt, loss_factor) {
                Some(admitted_attempt) => attempt = admitted_attempt,
                None => return,
            }
        }
        let class = match self.delivery {
            Delivery::Redundant => RetryClass::Background,
            _ if attempt > MAX_FOREGROUND_ATTEMPT * loss_factor => RetryClass::Background,
            _ => RetryClass::Foreground,
        };
        if is_retransmission && !load.try_retry_peer(class, &peer_id) {
            return;
        }
        let timeout = (self.deadline).map(|deadline| (deadline - Instant::now()).into());
        for fragment in split_message(&self.message) {
            let body = PacketBody::Request(RequestPacket {
                service: self.service,
                timeout,
                fragment,
            });
            self.send_packet(attempt, body);
        }
    }

    fn send_packet(&self, attempt: u32, body: PacketBody) {
        let exchanges = &self.network.exchanges;
        let payload = exchanges.encode_packet(self.key, exchanges.clock, body);
        if attempt == 0 && self.deadline.is_none() {
            return exchanges.socket.send_notification(self.address, &payload);
        }
        let byte_count = (exchanges.socket).send_request(self.address, attempt, &payload);
        self.delivery
            .update_traffic(|traffic| traffic.bytes_sent += byte_count);
    }

    /// Returns the response frame, or `None` if it needs a stream.
    async fn fetch_response(
        &self,
        progress: Option<&TransferProgress>,
    ) -> Result<Option<Bytes>, NetError> {
        let (exchanges, peer_id) = (&self.network.exchanges, self.key.remote_id);
        let registration = PacketSubscription::new(exchanges, self.key);
        self.send_under_limit(0, progress).await?;
        let min_delay = match self.service {
            _ if matches!(self.delivery, Delivery::Redundant) => MIN_REDUNDANT_RETRANSMISSION_DELAY,
            Service::Write => MIN_WRITE_RETRANSMISSION_DELAY,
            _ => MIN_RETRANSMISSION_DELAY,
        };
        let compute_delay = |retransmission_count| {
            (self.network).compute_retransmission_delay(&peer_id, min_delay, retransmission_count)
        };
        let mut timer = pin!(sleep(compute_delay(0)));
        let (mut retransmission_count, mut retransmission_times) = (0, Vec::new());
        let (mut reassembly, mut response_token) = (Reassembly::default(), None);
        loop {
            let (reply, byte_count) = tokio::select! {
                biased;
                arrival = registration.receive_packet() => match arrival {
                    Some((ReceivedPacket::Reply(reply), byte_count)) => (reply, byte_count),
                    Some((ReceivedPacket::Stream(_), _)) => continue,
                    None => return self.network.pool.lock().check_running().and(Err(NetError::Paused)),
                },
                () = &mut timer => {
                    retransmission_count += 1;
                    retransmission_times.push(Instant::now());
                    let missing = reassembly.get_missing_set();
                    match response_token {
                        Some(_) if !self.network.load.try_retry(RetryClass::Foreground, 1) => {}
                        Some(token) => self.send_packet(retransmission_count - 1, PacketBody::Resume { token, missing }),
                        None => self.send_fragments(retransmission_count),
                    }
                    timer.as_mut().reset(Instant::now() + compute_delay(retransmission_count));
                    continue;
                }
            };
            self.delivery
                .update_traffic(|traffic| traffic.bytes_received += byte_count);
            match (progress, &reply) {
                (None, _)
                | (_, ExchangeReply::Closed | ExchangeReply::Pending | ExchangeReply::Busy) => {}
                (Some(progress), _) => progress.record_response(),
            }
            let (token, fragment) = match reply {
                ExchangeReply::Response { token, fragment } => (token, fragment),
                ExchangeReply::Pending | ExchangeReply::Busy => {
                    // The request was not lost, and its handler is slow.
                    retransmission_times.clear();
                    continue;
                }
                ExchangeReply::Closed => return Err(NetError::Closed),
                ExchangeReply::StreamRequired => return Ok(None),
            };
            if response_token.is_none() {
                // A retransmission within the last round trip is not the one that has been answered.
                let round_trip_time = exchanges.senders.lock().get_round_trip_time(&peer_id);
                let loss_count = retransmission_times
                    .partition_point(|time| time.elapsed() >= round_trip_time * 3 / 4);
                self.network.load.add_response(&peer_id, loss_count as u32);
                retransmission_count = 0;
                timer.as_mut().reset(Instant::now() + compute_delay(0));
            }
            let (missing_set, is_first) = (reassembly.get_missing_set(), response_token.is_none());
            let (index, count) = (u32::from(fragment.index), u32::from(fragment.count));
            // Another token belongs to a repeated execution, whose response may differ.
            if *response_token.get_or_insert(token) == token
                && let Some(message) = reassembly.insert_fragment(fragment, MAX_RESPONSE_FRAGMENTS)
            {
                let mut throttle =
                    Throttle::for_received_datagrams(&self.network.rate_limits, self.service);
                throttle.progress = progress.cloned();
                throttle.charge_bytes(message.len()).await;
                return Ok(Some(
                    message.slice_ref(postcard::from_bytes_exact(&message)?),
                ));
            }
            if let Some(progress) = progress
                && (is_first || reassembly.get_missing_set() != missing_set)
            {
                progress.add_bytes(byte_count as usize);
                // The other fragments may be queued on a slow link.
                timer.as_mut().reset(Instant::now() + compute_delay(0));
            }
            // A larger gap can be waiting for the validation of the address.
            let has_small_gap = 4 * reassembly.get_missing_set().count_ones() <= count;
            if index + 1 == count && has_small_gap && retransmission_count == 0 {
                let delay = REORDERING_DELAY + self.network.get_queuing_delay();
                timer.as_mut().reset(Instant::now() + delay);
            }
        }
    }
}

impl NetworkState {
    /// The wait for an answer of `peer_id` after `retransmission_count` retransmissions.
    pub(super) fn compute_retransmission_delay(
        &self,
        peer_id: &PeerId,
        min_delay: Duration,
        retransmission_count: u32,
    ) -> Duration {
        let round_trip_time = self.exchanges.senders.lock().get_round_trip_time(peer_id);
        // The transmissions within any timeout then all fail as rarely as on a path with little loss.
        let loss_factor = self.load.get_loss_factor();
        let failure_count = retransmission_count / loss_factor;
        let backoff = min_delay * failure_count.clamp(1, MAX_BACKOFF_FACTOR) / loss_factor;
        backoff.max(2 * round_trip_time)
            + 2 * self.get_queuing_delay()
            + self.load.get_receive_delay()
    }

    /// Sends `frame` and returns the response frame. The caller applies `deadline`.
    pub async fn exchange_frames(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
        frame: &[u8],
        (expected_response_bytes, deadline): (usize, Instant),
        delivery: Delivery<'_>,
    ) -> Result<Bytes, NetError> {
        let response = Some((expected_response_bytes, deadline));
        if let Some(request) =
            OutgoingRequest::new(self, address, service, frame, response, delivery)
            && let Some(response) = request.fetch_response(None).await?
        {
            return Ok(response);
        }
        if !delivery.allows_stream() {
            return Err(NetError::Unreachable("the request needs a stream".into()));
        }
        // Most requests never need the large future of a stream, so it is allocated on first use.
        let mut receiver = Box::pin(self.send_on_stream(address, service, frame)).await?;
        Box::pin(receiver.receive_frame(MAX_FRAME_BYTES)).await
    }

    /// Returns the response frame, or `None` if either frame needs a stream.
    pub async fn try_datagram_exchange(
        &self,
        address: &PeerAddress,
        service: Service,
        frame: &[u8],
        expected_response_bytes: usize,
        progress: &TransferProgress,
    ) -> Result<Option<Bytes>, NetError> {
        let response = Some((expected_response_bytes, Instant::now() + PROGRESS_TIMEOUT));
        let delivery = Delivery::DatagramsOrStream;
        match OutgoingRequest::new(self, address, service, frame, response, delivery) {
            Some(request) => request.fetch_response(Some(progress)).await,
            None => Ok(None),
        }
    }

    /// Sends `frame` once, on the routes of `attempt`. On a stream, it waits until the handler has ended.
    pub async fn send_one_way_frame(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
        frame: &[u8],
        attempt: u32,
    ) -> Result<(), NetError> {
        let delivery = Delivery::DatagramsOrStream;
        if let Some(request) = OutgoingRequest::new(self, address, service, frame, None, delivery) {
            return request.send_under_limit(attempt, None).await;
        }
        let mut receiver = Box::pin(self.send_on_stream(address, service, frame)).await?;
        match Box::pin(receiver.receive_frame(MAX_FRAME_BYTES)).await {
            Ok(_) | Err(NetError::Closed) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
