//! The QUIC endpoint: its settings and its handshakes. `journal/transport.md` has the measurements.

use std::collections::VecDeque;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use noq::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use noq::{
    ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime,
    TransportConfig, ValidationTokenConfig, VarInt,
};
use noq_proto::RandomConnectionIdGenerator;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use super::SocketOptions;
use super::congestion::AdaptiveControllerFactory;
use super::driver::RouterDriver;
use super::quic_socket::{QuicSocket, get_virtual_address};
use super::receive_window::UNAUTHENTICATED_WINDOW_BYTES;
use super::tls::{create_tls_configs, get_remote_id};

/// The largest UDP payload of QUIC without MTU discovery.
pub(super) const PACKET_BYTES: u64 = 1200;
/// A lost handshake packet is sent again after three times this.
pub(super) const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);
/// Many stream windows, so that blocked bulk streams do not block the connection's other streams.
const SEND_WINDOW_BYTES: u64 = 16 << 20;
/// Carries 52 Mbit/s at 80 ms, over twice a home uplink. A catch-up that is limited by its CPU or
/// disk buffers one window for each of its 16 streams.
const STREAM_WINDOW_BYTES: u32 = 512 << 10;
const MIN_STREAM_WINDOW_BYTES: u32 = 8 << 10;
/// Under a download limit, a stream's window holds this fraction of a second.
const STREAM_WINDOWS_PER_SECOND: u64 = 8;
/// New streams fill their windows at full speed. A catch-up opens one per 100 kB/s and at most 32,
/// so the greater of these two bounds keeps its burst within half a second's allowance.
const BURST_WINDOW_BYTES: u64 = 50_000;
const BURST_WINDOWS_PER_SECOND: u64 = 64;
/// Half of the default, which saves 0.5% of a transfer. The endpoint never reuses an ID that is in use.
const CONNECTION_ID_BYTES: usize = 4;
const MAX_STREAMS_PER_CONNECTION: u32 = 128;
const IDLE_TIMEOUT_MS: u32 = 15_000;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The bound on incoming dials that wait for a handshake.
const MAX_INCOMING_DIALS: usize = 1024;
/// At this count a new handshake replaces the oldest.
const MAX_HANDSHAKES: usize = 256;
/// From this count a dialer must return a token, at the cost of one round trip. That is stateless,
/// so a saturated peer then spends no handshake on an abandoned dial.
const MAX_UNVALIDATED_HANDSHAKES: usize = 16;

pub(super) fn create_endpoint(
    options: &SocketOptions,
    socket: QuicSocket,
) -> Result<Endpoint, Box<dyn Error>> {
    let transport = Arc::new(configure_transport(options));
    let (client_tls, server_tls) = create_tls_configs(&options.peer_key)?;
    let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(client_tls)?));
    client.transport_config(transport.clone());
    let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server_tls)?));
    let mut tokens = ValidationTokenConfig::default();
    tokens.sent(0);
    server
        .transport_config(transport)
        .validation_token_config(tokens)
        .max_incoming(MAX_INCOMING_DIALS)
        .migration(false);
    let mut config = EndpointConfig::default();
    // That bit tells QUIC packets from the router's.
    config.grease_quic_bit(false);
    let create_generator = || Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)) as _;
    config.cid_generator(Arc::new(create_generator));
    let (socket, runtime) = (Box::new(socket), Arc::new(TokioRuntime));
    let endpoint = Endpoint::new_with_abstract_socket(config, Some(server), socket, runtime)?;
    endpoint.set_default_client_config(client);
    Ok(endpoint)
}

/// Passes established connections to `sender` until the endpoint is closed.
pub(super) async fn accept_connections(
    endpoint: Endpoint,
    driver: Arc<RouterDriver>,
    sender: mpsc::Sender<(PeerId, Connection)>,
) {
    let mut tasks = JoinSet::new();
    let mut handshakes: VecDeque<AbortHandle> = VecDeque::new();
    while let Some(incoming) = endpoint.accept().await {
        while tasks.try_join_next().is_some() {}
        handshakes.retain(|handshake| !handshake.is_finished());
        if driver.is_paused() {
            incoming.refuse();
        } else if handshakes.len() >= MAX_UNVALIDATED_HANDSHAKES
            && !incoming.remote_address_validated()
        {
            incoming.retry().ok();
        } else {
            if handshakes.len() >= MAX_HANDSHAKES
                && let Some(oldest) = handshakes.pop_front()
            {
                oldest.abort();
            }
            let (sender, source) = (sender.clone(), incoming.remote_address());
            handshakes.push_back(tasks.spawn(async move {
                if let Ok(connection) = incoming.await
                    && let Some(peer_id) = get_remote_id(&connection)
                    && get_virtual_address(peer_id) == source
                {
                    sender.send((peer_id, connection)).await.ok();
                }
            }));
        }
    }
}

fn configure_transport(options: &SocketOptions) -> TransportConfig {
    let limit = (options.limits.download_bytes_per_second).unwrap_or(u64::MAX);
    let stream_window = (limit / STREAM_WINDOWS_PER_SECOND)
        .min(BURST_WINDOW_BYTES.max(limit / BURST_WINDOWS_PER_SECOND))
        .clamp(MIN_STREAM_WINDOW_BYTES.into(), STREAM_WINDOW_BYTES.into())
        as u32;
    let mut config = TransportConfig::default();
    config
        // noq 1.7 can panic with an `ack_frequency_config`.
        // MTU discovery costs 11.6 kB per connection.
        .mtu_discovery_config(None)
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .initial_rtt(INITIAL_ROUND_TRIP_TIME)
        .congestion_controller_factory(Arc::new(AdaptiveControllerFactory))
        .max_concurrent_bidi_streams(MAX_STREAMS_PER_CONNECTION.into())
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .datagram_receive_buffer_size(None)
        .stream_receive_window(stream_window.into())
        .receive_window(UNAUTHENTICATED_WINDOW_BYTES.into())
        .send_window(SEND_WINDOW_BYTES);
    config
}
