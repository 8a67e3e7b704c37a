//! The public interface of the connection pool and of exchanges.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use crate::exchange::{Delivery, Exchanges};
use crate::network_state::NetworkState;
use crate::rate_limit::RateLimits;
use crate::{
    BackoffNotice, Executor, Load, MAX_FRAME_BYTES, NetError, NetworkSecret, PeerAddress, Service,
    Stream, TrafficMeter, TransferProgress, Transport, WriteBackoffs, decode_message,
    encode_message,
};

const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_QUEUE_LENGTH: usize = 256;

/// Limits on transport bytes. `None` is unlimited.
#[derive(Clone, Debug, Default)]
pub struct NetworkOptions {
    /// The limit on bytes sent.
    pub upload_bytes_per_second: Option<u64>,
    /// The limit on bytes received.
    pub download_bytes_per_second: Option<u64>,
}

/// The connection pool over a [`Transport`]: proof of the network secret without an extra round
/// trip, shared dials, reuse in both directions, about 24 idle connections, bounds on connections
/// and streams, rate limits and pausing.
pub struct Network {
    state: Arc<NetworkState>,
    incoming_receiver: tokio::sync::Mutex<mpsc::Receiver<Box<Stream>>>,
}

impl Network {
    /// Starts accepting connections. The tasks run until [`Self::close`] or until `executor` stops.
    pub fn start(
        transport: Arc<dyn Transport>,
        executor: Arc<dyn Executor>,
        secret: NetworkSecret,
        options: NetworkOptions,
    ) -> Arc<Self> {
        let (incoming_sender, incoming_receiver) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
        let local_id = transport.get_local_address().peer_id;
        let socket = transport.get_datagram_socket();
        let load = Arc::new(Load::new(socket.get_retry_budget()));
        let state = Arc::new(NetworkState {
            local_id,
            exchanges: Exchanges::new(socket, secret, local_id, load.clone()).into(),
            rate_limits: RateLimits::new(&options, &transport),
            transport,
            executor,
            secret,
            quotas: Arc::default(),
            write_backoffs: WriteBackoffs::default(),
            sent_backoffs: WriteBackoffs::default(),
            pool: Mutex::default(),
            load,
            incoming_sender: Mutex::new(Some(incoming_sender)),
        });
        state.executor.spawn_detached(state.clone().maintain_pool());
        let receiver = state.clone();
        (state.executor)
            .spawn_detached(async move { receiver.exchanges.receive_packets(&receiver).await });
        Arc::new(Self {
            state,
            incoming_receiver: incoming_receiver.into(),
        })
    }

    /// Opens a stream, dialing if needed (at most 10 s). An open connection needs only `peer_id`.
    /// A dial continues if this call is canceled, so that a retry can use its connection.
    pub async fn open_stream(
        &self,
        address: &PeerAddress,
        service: Service,
    ) -> Result<Stream, NetError> {
        self.state.open_stream(address, service).await
    }

    /// Opens a stream in datagrams, without a handshake, and adds its traffic to `meter`. Its
    /// handler may run more than once, but the frames that arrive are those of one execution.
    ///
    /// It closes if a side writes over 31 packets, after which [`TrafficMeter::needs_connection`]
    /// holds, and if retransmissions take `meter` beyond both 15 kB and 6 times the frames' size.
    pub fn open_short_stream(
        &self,
        address: &PeerAddress,
        service: Service,
        meter: &TrafficMeter,
    ) -> Result<Stream, NetError> {
        (self.state).open_short_stream(address, service, meter.clone())
    }

    /// One message and its response on a new stream, all within `timeout`.
    pub async fn send_request<Request: Serialize + Sync, Response: DeserializeOwned>(
        &self,
        address: &PeerAddress,
        service: Service,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, NetError> {
        // Boxing keeps the futures of callers small while they are not in a request.
        let exchange = Box::pin(async {
            let frame = encode_message(request)?;
            let mut receiver = self.state.send_on_stream(address, service, &frame).await?;
            receiver.receive_message(MAX_FRAME_BYTES).await
        });
        tokio::time::timeout(timeout, exchange).await?
    }

    /// One message and its response within `timeout`, in datagrams if the path and the sizes allow
    /// it, and otherwise on a stream. The handler may run more than once. The timeout of a request to a
    /// busy peer gives `Overloaded`.
    ///
    /// The request is padded to a third of `expected_response_bytes`. A response that is larger than
    /// expected, or than 6.6 kB, takes one more round trip at the first contact.
    pub async fn send_short_request<Request: Serialize + Sync, Response: DeserializeOwned>(
        &self,
        address: &PeerAddress,
        service: Service,
        request: &Request,
        expected_response_bytes: usize,
        timeout: Duration,
    ) -> Result<Response, NetError> {
        let delivery = Delivery::DatagramsOrStream;
        self.exchange_messages(
            address,
            service,
            request,
            expected_response_bytes,
            timeout,
            delivery,
        )
        .await
    }

    /// The part of [`Self::send_short_request`] that uses datagrams; `None` if the request must be
    /// repeated on a stream. It reports to `progress`, with which the caller applies the timeout.
    pub async fn try_datagram_request<Request: Serialize + Sync, Response: DeserializeOwned>(
        &self,
        address: &PeerAddress,
        service: Service,
        request: &Request,
        expected_response_bytes: usize,
        progress: &TransferProgress,
    ) -> Result<Option<Response>, NetError> {
        let frame = encode_message(request)?;
        let exchange = (self.state).try_datagram_exchange(
            address,
            service,
            &frame,
            expected_response_bytes,
            progress,
        );
        let response = Box::pin(exchange).await?;
        response.map(|frame| decode_message(&frame)).transpose()
    }

    /// Like [`Self::send_short_request`], with the given `delivery`.
    pub async fn exchange_messages<Request: Serialize + Sync, Response: DeserializeOwned>(
        &self,
        address: &PeerAddress,
        service: Service,
        request: &Request,
        expected_response_bytes: usize,
        timeout: Duration,
        delivery: Delivery<'_>,
    ) -> Result<Response, NetError> {
        let frame = encode_message(request)?;
        let deadline = Instant::now() + timeout;
        let response = (expected_response_bytes, deadline);
        let exchange = (self.state).exchange_frames(address, service, &frame, response, delivery);
        match timeout_at(deadline, Box::pin(exchange)).await {
            Ok(response) => decode_message(&response?),
            Err(_) if self.state.load.is_peer_busy(&address.peer_id) => {
                Err(NetError::Overloaded("the requests of the remote peer"))
            }
            Err(_) => Err(NetError::Timeout),
        }
    }

    /// Sends a message that has no response and may be lost. Without a datagram path, or beyond
    /// 8.8 kB, it uses a stream and waits up to 10 s for the handler to end.
    pub async fn send_notification<Message: Serialize + Sync>(
        &self,
        address: &PeerAddress,
        service: Service,
        message: &Message,
    ) -> Result<(), NetError> {
        self.send_one_way_message(address, service, message, 0)
            .await
    }

    /// Like [`Self::send_notification`], on every known route at once, because `address` may be stale.
    pub async fn send_probe<Message: Serialize + Sync>(
        &self,
        address: &PeerAddress,
        service: Service,
        message: &Message,
    ) -> Result<(), NetError> {
        self.send_one_way_message(address, service, message, crate::Router::ALL_ROUTES_ATTEMPT)
            .await
    }

    async fn send_one_way_message<Message: Serialize + Sync>(
        &self,
        address: &PeerAddress,
        service: Service,
        message: &Message,
        attempt: u32,
    ) -> Result<(), NetError> {
        let frame = encode_message(message)?;
        let sending = self
            .state
            .send_one_way_frame(address, service, &frame, attempt);
        timeout(NOTIFICATION_TIMEOUT, sending).await?
    }

    /// Whether short requests and notifications to `address` need no connection.
    pub fn has_datagram_path(&self, address: &PeerAddress) -> bool {
        self.state.exchanges.has_path(address)
    }

    /// Whether a datagram to `address` probably needs no forwarder. With one, a response takes twice as
    /// long, and a first exchange costs 9 datagrams instead of 2.
    pub fn has_direct_path(&self, address: &PeerAddress) -> bool {
        (address.introducers.is_empty() || self.is_recent_peer(&address.peer_id))
            && !self.state.transport.is_forwarded(address.peer_id)
    }

    /// Whether `peer_id` is connected or sent a datagram in the last 30 s. A short request to such
    /// a peer needs only its ID.
    pub fn is_recent_peer(&self, peer_id: &PeerId) -> bool {
        self.state.is_connected(peer_id) || self.state.exchanges.is_recent_sender(peer_id)
    }

    /// When the latest datagram of `peer_id` arrived, if that was in the last 30 s.
    pub fn get_arrival_time(&self, peer_id: &PeerId) -> Option<Instant> {
        self.state.exchanges.get_arrival_time(peer_id)
    }

    /// The peers that satisfy [`Self::is_recent_peer`], in ID order.
    pub fn get_recent_peers(&self) -> Vec<PeerId> {
        let mut peer_ids = self.get_connected_peers();
        peer_ids.extend(self.state.exchanges.list_recent_senders());
        peer_ids.sort();
        peer_ids.dedup();
        peer_ids
    }

    /// The next authenticated incoming stream or exchange; `None` after `close`.
    pub async fn accept_stream(&self) -> Option<Stream> {
        self.incoming_receiver
            .lock()
            .await
            .recv()
            .await
            .map(|stream| *stream)
    }

    /// Whether a stream to `peer_id` needs no dial.
    pub fn is_connected(&self, peer_id: &PeerId) -> bool {
        self.state.is_connected(peer_id)
    }

    /// For how long a running dial to `address` has had no sign of its peer; zero without one.
    pub fn get_dial_silence(&self, address: &PeerAddress) -> Duration {
        let duration = self.state.pool.lock().get_dial_duration(address);
        (duration.filter(|_| !self.is_recent_peer(&address.peer_id))).unwrap_or_default()
    }

    /// The peers to which a stream needs no dial, in ID order.
    pub fn get_connected_peers(&self) -> Vec<PeerId> {
        self.state.pool.lock().get_connected_peers()
    }

    /// `None` without an open connection.
    pub fn get_round_trip_time(&self, peer_id: &PeerId) -> Option<Duration> {
        self.state.get_round_trip_time(peer_id)
    }

    /// How much longer than usual a round trip takes; zero unless [`Network::is_saturated`].
    pub fn get_queuing_delay(&self) -> Duration {
        self.state.get_queuing_delay()
    }

    /// The load controller, which paces all work that this peer starts.
    pub fn load(&self) -> &Arc<Load> {
        &self.state.load
    }

    /// The receivers whose download limits this peer's writes must respect.
    pub fn write_backoffs(&self) -> &WriteBackoffs {
        &self.state.write_backoffs
    }

    /// Counts a write of `byte_count` that is arriving on a stream. The caller delivers the notice.
    pub fn count_incoming_write(&self, byte_count: usize) -> Option<BackoffNotice> {
        self.state.rate_limits.count_incoming_write(byte_count)
    }

    /// Whether most responses are late. Then few dials run at once, further ones fail with
    /// `Overloaded`, and callers should omit optional traffic.
    pub fn is_saturated(&self) -> bool {
        !self.get_queuing_delay().is_zero()
    }

    /// The queuing delay, if it is so long that only one dial may run.
    pub fn get_overload_delay(&self) -> Option<Duration> {
        Some(self.get_queuing_delay()).filter(|delay| *delay > crate::pool::DIAL_DELAY_BUDGET)
    }

    /// Closes the connections to `peer_id` that were open throughout a stall of `stall_duration`.
    pub fn close_stalled_connections(&self, peer_id: &PeerId, stall_duration: Duration) {
        (self.state.pool.lock()).close_old_connections(peer_id, stall_duration);
    }

    /// While paused, connections are closed and refused, and `open_stream` fails with `Paused`.
    pub fn set_paused(&self, is_paused: bool) {
        let mut pool = self.state.pool.lock();
        pool.is_paused = is_paused;
        if is_paused {
            pool.close_all();
            self.state.exchanges.cancel_requests();
        }
        self.state.transport.set_paused(is_paused);
    }

    /// Whether the network is paused.
    pub fn is_paused(&self) -> bool {
        self.state.pool.lock().is_paused
    }

    /// The underlying transport.
    pub fn transport(&self) -> &Arc<dyn Transport> {
        &self.state.transport
    }

    /// Closes every connection and the transport. Frames that are not yet transmitted are lost.
    pub async fn close(&self) {
        {
            let mut pool = self.state.pool.lock();
            pool.is_closed = true;
            pool.close_all();
            self.state.exchanges.cancel_requests();
        }
        self.state.incoming_sender.lock().take();
        self.state.transport.close().await;
    }
}
