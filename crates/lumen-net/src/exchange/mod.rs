//! Exchanges: one request and at most one response, in datagrams and without a connection.
//!
//! An exchange costs 2 datagrams and one round trip with any peer. The protocol is specified in
//! `docs/protocol/transport.md`.

mod backlog;
mod packet;
mod requester;
mod responder;
mod segments;
mod senders;
mod short_stream;
mod silence;
mod uptime;

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::backlog::BacklogEstimator;
pub(crate) use self::packet::MAX_RESPONSE_BYTES;
use self::packet::{
    ExchangePacket, ExchangeReply, ExchangeToken, MAX_RESPONSE_FRAGMENTS, PacketBody,
    RequesterClock, StreamPacket,
};
pub use self::requester::Delivery;
use self::responder::{IncomingExchanges, PacketOrigin};
use self::senders::RecentSenders;
use self::silence::Silences;
use self::uptime::{ACTIVITY_INTERVAL, UptimeTracker};
use crate::network_state::NetworkState;
use crate::{
    Datagram, DatagramSocket, Load, MAX_DATAGRAM_BYTES, NetworkSecret, PeerAddress,
    sleep_until_tick,
};

/// A longer round trip means that one side was suspended.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(20);
/// The queue of a slow link can hold minutes of packets.
const MAX_OVERLOADED_ROUND_TRIP_TIME: Duration = Duration::from_mins(10);

/// The requests that are accepted before their handlers get to run, which bounds the queue of tasks.
const REQUEST_BATCH_SIZE: usize = 8;

/// A packet for a running request or short stream.
enum ReceivedPacket {
    Reply(ExchangeReply),
    Stream(StreamPacket),
}

type HashMap<Key, Value> = hashbrown::HashMap<Key, Value, foldhash::fast::RandomState>;

/// The unread packets of a [`PacketSubscription`], each with its UDP payload bytes.
#[derive(Default)]
struct PacketQueue {
    arrivals: VecDeque<(ReceivedPacket, u64)>,
    waker: Option<Waker>,
}

/// Receives the packets of one request or short stream until it is dropped.
struct PacketSubscription {
    exchanges: Arc<Exchanges>,
    key: ExchangeKey,
}

impl PacketSubscription {
    fn new(exchanges: &Arc<Exchanges>, key: ExchangeKey) -> Self {
        exchanges
            .registrations
            .lock()
            .insert(key, PacketQueue::default());
        Self {
            exchanges: exchanges.clone(),
            key,
        }
    }

    /// `None` after [`Exchanges::cancel_requests`]. Cancel-safe.
    fn receive_packet(&self) -> impl Future<Output = Option<(ReceivedPacket, u64)>> {
        poll_fn(|context| {
            let mut registrations = self.exchanges.registrations.lock();
            let Some(queue) = registrations.get_mut(&self.key) else {
                return Poll::Ready(None);
            };
            if queue.arrivals.is_empty() {
                queue.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(queue.arrivals.pop_front())
        })
    }
}

impl Drop for PacketSubscription {
    fn drop(&mut self) {
        self.exchanges.registrations.lock().remove(&self.key);
    }
}

/// The exchanges of one network, in both roles.
pub(crate) struct Exchanges {
    socket: Arc<dyn DatagramSocket>,
    load: Arc<Load>,
    local_id: PeerId,
    clock: RequesterClock,
    token_key: [u8; 32],
    token_count: AtomicU64,
    senders: Mutex<RecentSenders>,
    silences: Mutex<Silences>,
    registrations: Mutex<BTreeMap<ExchangeKey, PacketQueue>>,
    incoming: Mutex<IncomingExchanges>,
    uptime: Mutex<UptimeTracker>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ExchangeKey {
    remote_id: PeerId,
    exchange_id: ExchangeToken,
}

impl Exchanges {
    pub fn new(
        socket: Arc<dyn DatagramSocket>,
        secret: NetworkSecret,
        local_id: PeerId,
        load: Arc<Load>,
    ) -> Self {
        socket.set_network_secret(secret);
        let token_key = socket.generate_random_key();
        // With a random origin, a reply to an earlier process yields no plausible round-trip time.
        let origin_ms = u32::from_le_bytes(blake3::hash(&token_key).as_bytes().as_chunks().0[0]);
        Self {
            token_key,
            socket,
            load,
            local_id,
            clock: RequesterClock::from_reading(origin_ms),
            token_count: AtomicU64::new(0),
            senders: Mutex::default(),
            silences: Mutex::default(),
            registrations: Mutex::default(),
            incoming: Mutex::default(),
            uptime: Mutex::new(UptimeTracker::new(Instant::now())),
        }
    }

    pub fn has_path(&self, address: &PeerAddress) -> bool {
        address.peer_id != self.local_id
            && (address.has_route() || self.is_recent_sender(&address.peer_id))
    }

    /// Whether a datagram of `peer_id` recently arrived.
    pub fn is_recent_sender(&self, peer_id: &PeerId) -> bool {
        self.senders.lock().contains(peer_id)
    }

    pub fn get_arrival_time(&self, peer_id: &PeerId) -> Option<Instant> {
        self.senders.lock().get_arrival_time(peer_id)
    }

    pub fn list_recent_senders(&self) -> Vec<PeerId> {
        self.senders.lock().list_peers()
    }

    pub fn expire_entries(&self) {
        self.senders.lock().expire_senders();
        self.silences.lock().expire_silences();
        self.incoming.lock().evict_exchanges();
    }

    /// Fails every running request and short stream.
    pub fn cancel_requests(&self) {
        let queues = std::mem::take(&mut *self.registrations.lock());
        (queues.into_values().filter_map(|queue| queue.waker)).for_each(Waker::wake);
    }

    /// Keeps an idle period from counting as a pause of the process. Never returns.
    pub async fn run_activity_loop(&self) {
        loop {
            self.uptime.lock().record_activity(Instant::now());
            sleep_until_tick(ACTIVITY_INTERVAL).await;
        }
    }

    /// Handles incoming datagrams until the transport closes.
    pub async fn receive_packets(self: &Arc<Self>, network: &Arc<NetworkState>) {
        let (mut backlog, mut request_count) = (BacklogEstimator::new(Instant::now()), 0);
        while let Some(datagram) = self.socket.receive_datagram().await {
            let now = Instant::now();
            let delay = now - datagram.received_at;
            self.load.add_receive_delay(delay);
            backlog.add_sample(now, delay);
            if network.pool.lock().check_running().is_ok() {
                let is_busy = backlog.should_refuse_request(delay);
                request_count += usize::from(self.handle_datagram(network, datagram, is_busy));
            }
            if request_count == REQUEST_BATCH_SIZE {
                request_count = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Refuses a request if `is_busy`. Returns whether `datagram` has started a handler.
    fn handle_datagram(
        self: &Arc<Self>,
        network: &Arc<NetworkState>,
        datagram: Datagram,
        is_busy: bool,
    ) -> bool {
        let remote_id = datagram.remote_id;
        let Ok(packet) = postcard::from_bytes::<ExchangePacket>(&datagram.payload) else {
            return false;
        };
        self.senders.lock().record_arrival(remote_id);
        self.silences.lock().record_arrival(&remote_id);
        self.load.add_peer_backlog(remote_id, packet.backlog.into());
        let key = ExchangeKey {
            remote_id,
            exchange_id: packet.exchange_id,
        };
        let origin = PacketOrigin {
            route: datagram.route,
            received_at: datagram.received_at,
            is_busy,
            clock: RequesterClock::from_reading(packet.clock_ms),
        };
        match packet.body {
            PacketBody::Request(request) => {
                return self.handle_request(network, key, origin, request);
            }
            PacketBody::Resume { token, missing } => {
                self.resume_response(key, origin, token, missing)
            }
            PacketBody::Reply(reply) => {
                self.record_round_trip(network, &remote_id, packet.clock_ms);
                let reply = ReceivedPacket::Reply(reply);
                self.deliver_arrival(key, reply, datagram.wire_bytes);
            }
            PacketBody::Backoff(notice) => {
                // An older notice may be replayed.
                if self.measure_round_trip(packet.clock_ms) <= MAX_ROUND_TRIP_TIME {
                    network.write_backoffs.add_notice(remote_id, notice);
                }
            }
            PacketBody::Stream(packet) => {
                self.handle_stream_packet(network, (key, origin), packet, datagram.wire_bytes);
            }
        }
        false
    }

    fn deliver_arrival(&self, key: ExchangeKey, arrival: ReceivedPacket, wire_bytes: u64) {
        if let Some(queue) = self.registrations.lock().get_mut(&key)
            && queue.arrivals.len() < MAX_RESPONSE_FRAGMENTS
        {
            queue.arrivals.push_back((arrival, wire_bytes));
            queue.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    fn measure_round_trip(&self, echoed_ms: u32) -> Duration {
        Duration::from_millis(self.clock.get_time_ms().wrapping_sub(echoed_ms).into())
    }

    fn record_round_trip(&self, network: &NetworkState, remote_id: &PeerId, echoed_ms: u32) {
        let time = self.measure_round_trip(echoed_ms);
        // A reply that waited out a pause of this process shows no queue. `time` is exact to 1 ms.
        if time > self.uptime.lock().record_activity(Instant::now()) + Duration::from_millis(1) {
            return;
        }
        // A longer time is a replay or a suspend, unless the delay has been rising toward it.
        if (time <= MAX_ROUND_TRIP_TIME
            || time <= MAX_OVERLOADED_ROUND_TRIP_TIME && network.load.was_overloaded())
            && self.senders.lock().record_round_trip(
                remote_id,
                time.min(MAX_ROUND_TRIP_TIME),
                echoed_ms,
            )
        {
            network
                .load
                .add_round_trip(*remote_id, time.min(MAX_ROUND_TRIP_TIME));
        }
    }

    fn generate_token(&self) -> ExchangeToken {
        let count = self.token_count.fetch_add(1, Ordering::Relaxed);
        let hash = blake3::keyed_hash(&self.token_key, &count.to_le_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn encode_packet(&self, key: ExchangeKey, clock: RequesterClock, body: PacketBody) -> Vec<u8> {
        let packet = ExchangePacket {
            exchange_id: key.exchange_id,
            clock_ms: clock.get_time_ms(),
            body,
            backlog: self.load.get_receive_delay().into(),
        };
        let mut bytes = Vec::with_capacity(MAX_DATAGRAM_BYTES);
        postcard::to_extend(&packet, &mut bytes).expect("a packet is serializable");
        bytes
    }
}
