//! Short streams: a few frames in both directions, in datagrams and without a connection.
//!
//! A handshake through a forwarder costs 10 kB, and 5 kB more for each retransmitted flight. A short
//! stream has none, and its opener bounds the bytes of its retransmissions.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, WriteHalf, duplex, split};
use tokio::time::{Instant, sleep_until};

use super::packet::{
    ExchangeReply, ExchangeToken, PacketBody, Segment, SegmentContent, StreamPacket,
};
use super::requester::MIN_RETRANSMISSION_DELAY;
use super::responder::{HandlerPermit, PacketOrigin};
use super::segments::{MAX_SEGMENTS, ReceiveBuffer, SendBuffer};
use super::{ExchangeKey, Exchanges, PacketSubscription, ReceivedPacket};
use crate::network_state::NetworkState;
use crate::stream_activity::StreamActivity;
use crate::traffic_meter::DatagramUsage;
use crate::{
    FrameReceiver, FrameSender, MAX_DATAGRAM_BYTES, NetError, PeerAddress, RetryClass, Service,
    Stream, StreamWriter, TrafficMeter,
};

/// Holds all segments of one direction, so the driver never waits for the reader.
const PIPE_BYTES: usize = MAX_SEGMENTS * MAX_DATAGRAM_BYTES;
/// Lets an acknowledgement share the packet of the answer.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(50);
/// Consecutive retransmissions without progress, which take about 15 s.
const MAX_RETRANSMISSION_COUNT: u32 = 8;
/// The opener fails the stream beyond this much traffic on its meter, or beyond
/// [`MAX_TRAFFIC_PER_PAYLOAD_BYTE`] if that is more. The rest of P5's 16,000 B is for the packets that end it.
const MIN_TRAFFIC_LIMIT_BYTES: u64 = 15_000;
const MAX_TRAFFIC_PER_PAYLOAD_BYTE: u64 = 6;

impl StreamWriter for WriteHalf<DuplexStream> {}

enum ShortStreamRole {
    Opener { service: Service },
    Acceptor { _permit: Arc<HandlerPermit> },
}

/// The task of one side. It ends once the [`Stream`] is dropped and its frames are acknowledged.
struct ShortStreamDriver {
    network: Arc<NetworkState>,
    address: PeerAddress,
    registration: PacketSubscription,
    role: ShortStreamRole,
    meter: TrafficMeter,
    token: ExchangeToken,
    /// Packets with another token belong to a repeated execution of the handler.
    remote_token: Option<ExchangeToken>,
    send_buffer: SendBuffer,
    receive_buffer: ReceiveBuffer,
    /// Its other end is the [`Stream`].
    pipe: DuplexStream,
    retransmission_count: u32,
    retransmit_at: Option<Instant>,
    acknowledge_at: Option<Instant>,
}

impl ShortStreamDriver {
    fn start_stream(
        network: &Arc<NetworkState>,
        address: PeerAddress,
        registration: PacketSubscription,
        (service, role): (Service, ShortStreamRole),
        meter: TrafficMeter,
    ) -> Stream {
        let (pipe, stream_end) = duplex(PIPE_BYTES);
        let (reader, writer) = split(stream_end);
        let mut sender = FrameSender::new(Box::new(writer), Vec::new(), None);
        let mut receiver = FrameReceiver::new(Box::new(reader), false, None);
        if let ShortStreamRole::Acceptor { .. } = role {
            sender.activity = Some(Arc::<StreamActivity>::default());
            receiver.activity = sender.activity.clone();
        }
        let (halves, limits) = ((sender, receiver), &network.rate_limits);
        let stream = Stream::new(address.peer_id, service, halves, meter.clone(), limits);
        let driver = Self {
            network: network.clone(),
            address,
            registration,
            role,
            meter,
            token: network.exchanges.generate_token(),
            remote_token: None,
            send_buffer: SendBuffer::default(),
            receive_buffer: ReceiveBuffer::default(),
            pipe,
            retransmission_count: 0,
            retransmit_at: None,
            acknowledge_at: None,
        };
        (network.executor).spawn_detached(driver.transfer_segments());
        stream
    }

    async fn transfer_segments(mut self) {
        while !(self.send_buffer.has_ended && self.send_buffer.is_acknowledged()) {
            let due_times = self.retransmit_at.into_iter().chain(self.acknowledge_at);
            let mut bytes = Vec::new();
            let is_open = tokio::select! {
                biased;
                arrival = self.registration.receive_packet() => match arrival {
                    Some((ReceivedPacket::Stream(packet), byte_count)) => {
                        self.update_usage(|usage| usage.traffic.bytes_received += byte_count);
                        self.handle_packet(packet).await;
                        true
                    }
                    Some((ReceivedPacket::Reply(..), _)) | None => false,
                },
                Ok(_) = self.pipe.read_buf(&mut bytes), if !self.send_buffer.has_ended => {
                    // Consecutive frames share a segment.
                    tokio::task::unconstrained(self.pipe.read_to_end(&mut bytes)).now_or_never();
                    self.send_bytes(bytes);
                    true
                }
                Some(()) = OptionFuture::from(due_times.min().map(sleep_until)) => self.handle_timeout(),
            };
            if !is_open || self.is_over_traffic_limit() {
                return;
            }
        }
        if self.acknowledge_at.is_some() {
            self.send_packet(None);
        }
    }

    async fn handle_packet(&mut self, packet: StreamPacket) {
        if *self.remote_token.get_or_insert(packet.token) != packet.token {
            return;
        }
        if self.send_buffer.acknowledge_segments(packet.received) {
            (self.retransmission_count, self.retransmit_at) = (0, None);
            self.schedule_retransmission();
        }
        if let Some(segment) = packet.segment {
            self.receive_buffer.insert_segment(segment);
            (self.acknowledge_at).get_or_insert(Instant::now() + ACKNOWLEDGEMENT_DELAY);
        }
        while let Some(content) = self.receive_buffer.take_next_content() {
            self.count_content(&content);
            match content {
                SegmentContent::Data(data) => self.pipe.write_all(&data).await.ok(),
                SegmentContent::End | SegmentContent::Overflow => self.pipe.shutdown().await.ok(),
            };
        }
    }

    fn send_bytes(&mut self, bytes: Vec<u8>) {
        for segment in self.send_buffer.append_bytes(bytes.into()) {
            self.count_content(&segment.content);
            self.send_packet(Some(segment));
        }
        self.schedule_retransmission();
        if self.send_buffer.has_ended {
            // The new pipe is closed, and dropping the old one fails the stream's reads and writes.
            self.pipe = duplex(1).0;
        }
    }

    fn count_content(&self, content: &SegmentContent) {
        self.update_usage(|usage| match content {
            SegmentContent::Data(data) => usage.payload_bytes += data.len() as u64,
            SegmentContent::End => {}
            SegmentContent::Overflow => usage.needs_connection = true,
        });
    }

    /// Returns whether the stream stays open.
    fn handle_timeout(&mut self) -> bool {
        if (self.retransmit_at.take_if(|time| *time <= Instant::now())).is_none() {
            self.send_packet(None);
            return true;
        }
        self.retransmission_count += 1;
        if self.retransmission_count
            > MAX_RETRANSMISSION_COUNT * self.network.load.get_loss_factor()
        {
            return false;
        }
        if (self.network.load).try_retry_peer(RetryClass::Foreground, &self.address.peer_id) {
            for segment in self.send_buffer.list_unacknowledged() {
                self.send_packet(Some(segment));
            }
        }
        self.schedule_retransmission();
        true
    }

    fn schedule_retransmission(&mut self) {
        if !self.send_buffer.is_acknowledged() {
            let delay = self.network.compute_retransmission_delay(
                &self.address.peer_id,
                MIN_RETRANSMISSION_DELAY,
                self.retransmission_count,
            );
            self.retransmit_at.get_or_insert(Instant::now() + delay);
        }
    }

    /// Without `segment`, the packet is only an acknowledgement.
    fn send_packet(&mut self, segment: Option<Segment>) {
        self.acknowledge_at = None;
        if self.is_over_traffic_limit() {
            return;
        }
        let service = match self.role {
            ShortStreamRole::Opener { service } if self.remote_token.is_none() => Some(service),
            _ => None,
        };
        let body = PacketBody::Stream(StreamPacket {
            service,
            token: self.token,
            received: self.receive_buffer.received,
            segment,
        });
        let exchanges = &self.network.exchanges;
        let payload = exchanges.encode_packet(self.registration.key, exchanges.clock, body);
        let byte_count =
            (exchanges.socket).send_request(&self.address, self.retransmission_count, &payload);
        self.update_usage(|usage| usage.traffic.bytes_sent += byte_count);
    }

    fn is_over_traffic_limit(&self) -> bool {
        let usage = self.meter.get_datagram_usage();
        let limit = MIN_TRAFFIC_LIMIT_BYTES.max(MAX_TRAFFIC_PER_PAYLOAD_BYTE * usage.payload_bytes);
        matches!(self.role, ShortStreamRole::Opener { .. })
            && usage.traffic.get_total_bytes() > limit
    }

    fn update_usage(&self, update: impl FnOnce(&mut DatagramUsage)) {
        self.meter.update_datagram_usage(update);
    }
}

impl NetworkState {
    pub fn open_short_stream(
        self: &Arc<Self>,
        address: &PeerAddress,
        service: Service,
        meter: TrafficMeter,
    ) -> Result<Stream, NetError> {
        self.pool.lock().check_running()?;
        let key = ExchangeKey {
            remote_id: address.peer_id,
            exchange_id: self.exchanges.generate_token(),
        };
        let registration = PacketSubscription::new(&self.exchanges, key);
        let role = (service, ShortStreamRole::Opener { service });
        let address = address.clone();
        Ok(ShortStreamDriver::start_stream(
            self,
            address,
            registration,
            role,
            meter,
        ))
    }
}

impl Exchanges {
    /// Passes `packet` to its short stream, which its opener's first packets create.
    pub(super) fn handle_stream_packet(
        self: &Arc<Self>,
        network: &Arc<NetworkState>,
        (key, origin): (ExchangeKey, PacketOrigin),
        packet: StreamPacket,
        wire_bytes: u64,
    ) {
        if !self.registrations.lock().contains_key(&key) {
            // The opener retransmits.
            if origin.is_busy {
                return;
            }
            let acquire_permit = |service| Some((service, HandlerPermit::acquire(self, key)?));
            let Some((service, permit)) = packet.service.and_then(acquire_permit) else {
                let replies = Vec::from_iter(packet.segment.map(|_| ExchangeReply::Closed));
                return self.send_replies(key, origin, replies);
            };
            network.queue_incoming_stream(ShortStreamDriver::start_stream(
                network,
                PeerAddress::new(key.remote_id, Vec::new()),
                PacketSubscription::new(self, key),
                (service, ShortStreamRole::Acceptor { _permit: permit }),
                TrafficMeter::for_datagrams(),
            ));
        }
        self.deliver_arrival(key, ReceivedPacket::Stream(packet), wire_bytes);
    }
}
