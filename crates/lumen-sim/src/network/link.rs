//! The state that both sides of a connection share: frame delivery, silence and the idle timeout.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lumen_net::Traffic;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::endpoint::Endpoint;
use super::stream::{StreamFrame, StreamId, StreamState};
use super::{IDLE_TIMEOUT, PACKET_BYTES, SimulatedNetwork};

/// [`CLIENT`] or [`SERVER`]. The other side is `1 - side`.
pub(super) type LinkSide = usize;
pub(super) const CLIENT: LinkSide = 0;
pub(super) const SERVER: LinkSide = 1;

/// Half of the 5 kB that a dial and its first request cost on real sockets. The first packet is real.
const HANDSHAKE_BYTES_PER_SIDE: u64 = 2_500;
const PACKET_OVERHEAD_BYTES: u64 = 30;
const FRAME_OVERHEAD_BYTES: u64 = 5;
const ACK_PACKET_BYTES: u64 = 35;
/// Frames up to this size use link capacity without waiting behind bulk data, which approximates
/// fair scheduling between streams.
const MAX_UNQUEUED_FRAME_BYTES: u64 = 4 * PACKET_BYTES;

pub(super) enum LinkFrame {
    HandshakeDone,
    Stream(StreamId, StreamFrame),
    Close,
}

pub(super) enum LinkEvent {
    Arrival {
        receiver: LinkSide,
        departed_at: Instant,
        /// The datagrams that the receiving machine has yet to enqueue; `None` after its queue.
        datagram_count: Option<u64>,
        frame: LinkFrame,
    },
    Retransmission {
        receiver: LinkSide,
    },
    KeepAlive {
        side: LinkSide,
    },
    Probe {
        side: LinkSide,
        interval: Duration,
    },
    IdleTimeout {
        side: LinkSide,
    },
}

pub(super) struct SimulatedLink {
    pub id: u64,
    pub endpoints: [Arc<Endpoint>; 2],
    pub state: Mutex<SimulatedLinkState>,
    pub accept_notifies: [Notify; 2],
}

#[derive(Default)]
pub(super) struct SimulatedLinkState {
    pub sides: [SideState; 2],
    pub streams: BTreeMap<StreamId, Box<StreamState>>,
    pub has_carried_stream: bool,
}

impl SimulatedLinkState {
    /// A connection's traffic counts both hops of a forwarded packet.
    fn count_connection_bytes(&mut self, sender: LinkSide, byte_count: u64) {
        let receiver = &mut self.sides[1 - sender];
        let byte_count = byte_count * (1 + u64::from(receiver.forwarder.is_some()));
        if !receiver.is_blocked {
            receiver.traffic.bytes_received += byte_count;
        }
        self.sides[sender].traffic.bytes_sent += byte_count;
    }

    pub fn get_round_trip_time(&self) -> Duration {
        self.sides.iter().map(|side| side.latency).sum()
    }
}

#[derive(Default)]
pub(super) struct SideState {
    pub closed_at: Option<Instant>,
    pub traffic: Traffic,
    pub opened_stream_count: u64,
    /// The number of remote streams of which this side knows.
    pub announced_stream_count: u64,
    pub accepted_stream_count: u64,
    /// Whether packets toward this side are lost.
    pub is_blocked: bool,
    /// The delay and the forwarder of the latest path toward this side.
    pub latency: Duration,
    forwarder: Option<Arc<Endpoint>>,
    /// When this side last sent a real packet.
    pub pinged_at: Option<Instant>,
    pub is_probing: bool,
    /// Since when this side receives no keep-alives.
    silent_since: Option<Instant>,
    /// Frames that wait for a retransmission toward this side.
    lost_frames: Vec<LinkFrame>,
    /// When the latest packet leaves the machine's queue. Until then, further frames can share it.
    last_sent_at: Option<Instant>,
    last_packet_bytes: u64,
}

impl SideState {
    fn count_new_packets(&mut self, now: Instant, payload_bytes: u64) -> u64 {
        let is_new_packet = self.last_sent_at < Some(now);
        let byte_count = payload_bytes
            + if is_new_packet {
                0
            } else {
                self.last_packet_bytes
            };
        self.last_packet_bytes = byte_count % PACKET_BYTES;
        byte_count / PACKET_BYTES + u64::from(is_new_packet)
    }
}

impl SimulatedLink {
    /// Creates the link at the moment when the client completes the handshake.
    pub fn establish(endpoints: [Arc<Endpoint>; 2]) -> Arc<Self> {
        let network = endpoints[CLIENT].network.clone();
        let link = Arc::new(Self {
            id: network.handshake_count.fetch_add(1, Ordering::Relaxed),
            endpoints,
            state: Mutex::default(),
            accept_notifies: Default::default(),
        });
        {
            let state = &mut *link.state.lock();
            for side in [CLIENT, SERVER] {
                link.endpoints[side].state.lock().insert_link(&link, side);
                let side_state = &mut state.sides[side];
                side_state.pinged_at = Some(Instant::now());
                side_state.latency = link.endpoints[CLIENT].get_latency_to(&link.endpoints[SERVER]);
                link.schedule_keep_alive(side, Instant::now());
            }
            for side in [CLIENT, SERVER] {
                link.refresh_side(state, 1 - side);
                link.count_bytes(state, side, HANDSHAKE_BYTES_PER_SIDE - PACKET_BYTES);
                state.count_connection_bytes(side, PACKET_BYTES);
            }
            link.send_frame(state, CLIENT, LinkFrame::HandshakeDone, None);
        }
        // Another thread may have killed the server since the handshake.
        link.refresh_reachability();
        link
    }

    /// Schedules the arrival of `frame`, not before `earliest_arrival`, and returns its time.
    pub fn send_frame(
        self: &Arc<Self>,
        state: &mut SimulatedLinkState,
        sender: LinkSide,
        frame: LinkFrame,
        earliest_arrival: Option<Instant>,
    ) -> Instant {
        let (now, receiver) = (Instant::now(), 1 - sender);
        if self.get_backlog() > IDLE_TIMEOUT {
            self.close_side(state, sender);
            return now;
        }
        self.refresh_side(state, receiver);
        self.send_active_ping(state, sender);
        let payload_bytes = match &frame {
            LinkFrame::Stream(stream_id, StreamFrame::Data(data)) => {
                self.trace_payload(*stream_id, data.len() as u64);
                data.len() as u64
            }
            _ => 0,
        };
        let packet_count = state.sides[sender].count_new_packets(now, payload_bytes);
        let frame_bytes =
            payload_bytes + FRAME_OVERHEAD_BYTES + packet_count * PACKET_OVERHEAD_BYTES;
        let (fault_delay, fault_bytes) =
            self.endpoints[sender].draw_fault_cost(frame_bytes, state.get_round_trip_time());
        let wire_bytes = frame_bytes + fault_bytes;
        self.count_bytes(state, sender, wire_bytes);
        if packet_count > 0 && state.sides[sender].silent_since.is_none() {
            self.count_bytes(state, receiver, packet_count.div_ceil(2) * ACK_PACKET_BYTES);
        }
        let datagram_count = self.count_datagrams(state, sender, &frame, packet_count);
        let departed_at = self.endpoints[sender].reserve_uplink(now, wire_bytes);
        let mut passed_at =
            departed_at.max(self.endpoints[receiver].reserve_downlink(now, wire_bytes));
        if let Some(forwarder) = &state.sides[receiver].forwarder {
            passed_at = forwarder.forward_frame(passed_at, wire_bytes, datagram_count);
        }
        let queuing_delay = self.endpoints[sender]
            .processor
            .lock()
            .enqueue_datagrams(now, datagram_count);
        if packet_count > 0 {
            state.sides[sender].last_sent_at = Some(now + queuing_delay);
        }
        let arrival = (passed_at + queuing_delay + state.sides[receiver].latency + fault_delay)
            .max(earliest_arrival.unwrap_or(now));
        self.schedule_event(
            arrival,
            LinkEvent::Arrival {
                receiver,
                departed_at: passed_at,
                datagram_count: Some(datagram_count),
                frame,
            },
        );
        arrival
    }

    /// A frame arrives as a whole, so on a slow link it must be small: real packets leave no pause.
    pub fn get_max_frame_bytes(&self, sender: LinkSide) -> usize {
        let [uplink, downlink] = [sender, 1 - sender].map(|side| {
            let endpoint = &self.endpoints[side];
            endpoint.network.get_link_profile(endpoint.machine)
        });
        let rates = [
            uplink.upload_bytes_per_second,
            downlink.download_bytes_per_second,
        ];
        (rates.into_iter().flatten().min()).map_or(usize::MAX, |rate| {
            (rate / 2).max(MAX_UNQUEUED_FRAME_BYTES) as usize
        })
    }

    /// The sum of the queuing delays of both machines.
    pub fn get_backlog(&self) -> Duration {
        self.endpoints
            .iter()
            .map(|endpoint| endpoint.get_backlog())
            .sum()
    }

    pub fn handle_event(self: &Arc<Self>, mut event: LinkEvent) {
        let state = &mut *self.state.lock();
        if let LinkEvent::Arrival {
            receiver,
            datagram_count,
            ..
        } = &mut event
            && let Some(datagram_count) = datagram_count.take()
            && !state.sides[*receiver].is_blocked
        {
            let now = Instant::now();
            let mut processor = self.endpoints[*receiver].processor.lock();
            let delay = processor.enqueue_datagrams(now, datagram_count);
            // Even with a zero delay, the frame must follow those that leave the queue now.
            if !processor.time_per_datagram.is_zero() {
                return self.schedule_event(now + delay, event);
            }
        }
        match event {
            LinkEvent::Arrival {
                receiver,
                frame: LinkFrame::Close,
                ..
            } => {
                if !state.sides[receiver].is_blocked {
                    self.close_side(state, receiver);
                }
            }
            LinkEvent::Arrival {
                receiver,
                departed_at,
                frame,
                ..
            } => {
                if state.sides[1 - receiver]
                    .closed_at
                    .is_some_and(|closed_at| closed_at <= departed_at)
                {
                    return;
                }
                let side = &mut state.sides[receiver];
                if side.is_blocked || !side.lost_frames.is_empty() {
                    side.lost_frames.push(frame);
                    self.start_probes(state, 1 - receiver);
                } else {
                    self.deliver_frame(state, receiver, frame);
                }
            }
            LinkEvent::Retransmission { receiver } => {
                if state.sides[receiver].silent_since.is_none() {
                    for frame in std::mem::take(&mut state.sides[receiver].lost_frames) {
                        self.deliver_frame(state, receiver, frame);
                    }
                }
            }
            LinkEvent::KeepAlive { side } => self.handle_keep_alive(state, side),
            LinkEvent::Probe { side, interval } => self.handle_probe_timeout(state, side, interval),
            LinkEvent::IdleTimeout { side } => {
                if state.sides[side]
                    .silent_since
                    .is_some_and(|since| since.elapsed() >= IDLE_TIMEOUT)
                {
                    self.close_side(state, side);
                }
            }
        }
    }

    /// Closes `side` and sends one close frame, which is not retransmitted.
    pub fn close(self: &Arc<Self>, side: LinkSide) {
        let state = &mut *self.state.lock();
        if state.sides[side].closed_at.is_none() {
            self.send_frame(state, side, LinkFrame::Close, None);
            self.close_side(state, side);
        }
    }

    pub fn close_silently(self: &Arc<Self>, side: LinkSide) {
        self.close_side(&mut self.state.lock(), side);
    }

    /// Starts or cancels the idle timers after a change to a partition or an endpoint. A connection
    /// with a path in both directions has no idle timer.
    pub fn refresh_reachability(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        self.refresh_side(state, CLIENT);
        self.refresh_side(state, SERVER);
    }

    pub fn schedule_event(self: &Arc<Self>, due_at: Instant, event: LinkEvent) {
        let (LinkEvent::Arrival { receiver: side, .. }
        | LinkEvent::Retransmission { receiver: side }
        | LinkEvent::KeepAlive { side }
        | LinkEvent::Probe { side, .. }
        | LinkEvent::IdleTimeout { side }) = event;
        let link = self.clone();
        self.endpoints[side]
            .shard
            .schedule_event(due_at, move || link.handle_event(event));
    }

    fn network(&self) -> &SimulatedNetwork {
        &self.endpoints[CLIENT].network
    }

    fn trace_payload(&self, stream_id: StreamId, byte_count: u64) {
        if let Some(trace) = &self.network().read_state().traced_streams {
            let mut peer_ids = self.endpoints.each_ref().map(|endpoint| endpoint.peer_id);
            peer_ids.sort();
            *trace
                .lock()
                .entry(peer_ids)
                .or_default()
                .entry((self.id, stream_id))
                .or_default() += byte_count;
        }
    }

    fn count_bytes(&self, state: &mut SimulatedLinkState, sender: LinkSide, byte_count: u64) {
        state.count_connection_bytes(sender, byte_count);
        self.endpoints[sender].state.lock().traffic.bytes_sent += byte_count;
        if !state.sides[1 - sender].is_blocked {
            self.endpoints[1 - sender]
                .state
                .lock()
                .traffic
                .bytes_received += byte_count;
        }
    }

    fn deliver_frame(
        self: &Arc<Self>,
        state: &mut SimulatedLinkState,
        receiver: LinkSide,
        frame: LinkFrame,
    ) {
        let side = &mut state.sides[receiver];
        if side.closed_at.is_some() {
            return;
        }
        match frame {
            LinkFrame::HandshakeDone => {
                let endpoint = &self.endpoints[receiver];
                endpoint.state.lock().incoming_links.push_back(self.clone());
                endpoint.accept_notify.notify_waiters();
            }
            LinkFrame::Stream(stream_id, frame) => {
                if stream_id.opener != receiver && stream_id.index >= side.announced_stream_count {
                    side.announced_stream_count = stream_id.index + 1;
                    self.accept_notifies[receiver].notify_waiters();
                }
                if let Some(stream) = state.streams.get_mut(&stream_id) {
                    stream.handle_frame(receiver, frame);
                }
            }
            LinkFrame::Close => self.close_side(state, receiver),
        }
    }

    fn close_side(self: &Arc<Self>, state: &mut SimulatedLinkState, side: LinkSide) {
        if state.sides[side].closed_at.is_some() {
            return;
        }
        state.sides[side].closed_at = Some(Instant::now());
        self.endpoints[side].state.lock().remove_link(self);
        self.accept_notifies[side].notify_waiters();
        state
            .streams
            .values_mut()
            .for_each(|stream| stream.wake_side(side));
        self.refresh_side(state, 1 - side);
    }

    /// Looks up the path toward `receiver`, and starts or cancels its idle timer.
    pub fn refresh_side(self: &Arc<Self>, state: &mut SimulatedLinkState, receiver: LinkSide) {
        if state.sides[receiver].closed_at.is_some() {
            return;
        }
        let (source, destination) = (&self.endpoints[1 - receiver], &self.endpoints[receiver]);
        let is_sender_active = state.sides[1 - receiver].closed_at.is_none() && source.is_running();
        let (now, side) = (Instant::now(), &mut state.sides[receiver]);
        let path = source.find_path(destination);
        side.is_blocked = path.is_none();
        side.latency = path.as_ref().map_or(side.latency, |path| path.latency);
        side.forwarder = path.and_then(|path| path.forwarder);
        match (is_sender_active && !side.is_blocked, side.silent_since) {
            (false, None) => {
                side.silent_since = Some(now);
                self.schedule_event(
                    now + IDLE_TIMEOUT,
                    LinkEvent::IdleTimeout { side: receiver },
                );
            }
            (true, Some(silent_since)) => {
                side.silent_since = None;
                // Under exponential backoff, the next probe is due within the length of the outage.
                let due_at = now
                    + side.latency
                    + ((now - silent_since) / 2).mul_f64(source.shard.rng.lock().random());
                self.schedule_event(due_at, LinkEvent::Retransmission { receiver });
            }
            _ => {}
        }
    }
}

/// Occupies a link of `bytes_per_second` with `byte_count` bytes and returns when they have left.
pub(super) fn reserve_capacity(
    free_at: &mut Instant,
    now: Instant,
    byte_count: u64,
    bytes_per_second: Option<u64>,
) -> Instant {
    let Some(bytes_per_second) = bytes_per_second else {
        return now;
    };
    let duration = Duration::from_nanos(byte_count * 1_000_000_000 / bytes_per_second);
    *free_at = now.max(*free_at) + duration;
    if byte_count <= MAX_UNQUEUED_FRAME_BYTES {
        now + duration
    } else {
        *free_at
    }
}
