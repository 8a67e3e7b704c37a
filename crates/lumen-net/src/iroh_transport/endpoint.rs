//! The settings of the iroh endpoint. `journal/transport.md` has the measurements behind them.

use std::sync::Arc;
use std::time::Duration;

use iroh::dns::DnsResolver;
use iroh::endpoint::{
    BindError, NetReportConfig, PortmapperConfig, QuicTransportConfig, QuicTransportConfigBuilder,
    VarInt, presets,
};
use iroh::{Endpoint, RelayMap, RelayMode};
use noq_proto::TransportConfig;
use tokio::time::{Instant, sleep};

use super::IrohOptions;
use super::congestion::AdaptiveControllerFactory;
use super::receive_window::UNAUTHENTICATED_WINDOW_BYTES;
use super::relay_table::RelayTable;
use super::tls::{create_crypto_provider, create_relay_trust};
use super::version::ALPN;
use crate::{NetError, Traffic};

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
const MAX_STREAMS_PER_CONNECTION: u32 = 128;
/// The path in use, its replacement after an address change, and one that is still closing. A
/// handshake exchanges about 300 B of connection IDs for each, and iroh's default is 8.
const MAX_DIRECT_PATHS: u32 = 3;
const IDLE_TIMEOUT_MS: u32 = 15_000;
/// A killed process holds its port until the kernel has released its memory.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_millis(500);
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Binds an endpoint with none of iroh's public relays, name servers or port mapping protocols.
pub(super) async fn bind_endpoint(
    options: &IrohOptions,
    relays: &Arc<RelayTable>,
) -> Result<Endpoint, NetError> {
    let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
    loop {
        // HTTPS probes go only to known relays. Without them a peer whose UDP is blocked picks none.
        let mut probes = NetReportConfig::minimal();
        probes.https_probes = true;
        let builder = Endpoint::builder(presets::Minimal)
            .secret_key(iroh::SecretKey::from_bytes(&options.peer_key.to_bytes()))
            .alpns(vec![ALPN.into()])
            .crypto_provider(create_crypto_provider())
            .ca_tls_config(create_relay_trust(relays.clone()))
            .transport_config(configure_transport(options).build())
            .relay_mode(RelayMode::Custom(RelayMap::empty()))
            .clear_address_lookup()
            .portmapper_config(PortmapperConfig::Disabled)
            .net_report_config(probes)
            // The system's name servers are asked only for a relay URL that has a host name.
            .dns_resolver(
                DnsResolver::builder()
                    .with_system_defaults()
                    .disable_fallback()
                    .build(),
            )
            .clear_ip_transports()
            .bind_addr(options.listen_address)
            .map_err(|error| NetError::Setup(format!("{error:#}")))?;
        match builder.bind().await {
            Err(BindError::Sockets { source, .. })
                if source.kind() == std::io::ErrorKind::AddrInUse && Instant::now() < deadline =>
            {
                sleep(BIND_RETRY_INTERVAL).await;
            }
            result => return result.map_err(|error| NetError::Setup(format!("{error:#}"))),
        }
    }
}

/// The settings of a dial without a relay, which yields a direct connection or none. They disable
/// NAT traversal, whose probes would double the datagrams of such a connection: see
/// `journal/datagram-budget.md`.
pub(super) fn create_direct_dial_config(options: &IrohOptions) -> QuicTransportConfig {
    // SAFETY: in iroh 1.7.0, the builder's only field is a `TransportConfig`, and `transmute` checks
    // that the sizes are equal. The builder's own setters ignore values this low.
    unsafe {
        let mut config: TransportConfig = std::mem::transmute(configure_transport(options));
        config.max_remote_nat_traversal_addresses(0);
        config.max_concurrent_multipath_paths(MAX_DIRECT_PATHS);
        std::mem::transmute::<TransportConfig, QuicTransportConfigBuilder>(config).build()
    }
}

fn configure_transport(options: &IrohOptions) -> QuicTransportConfigBuilder {
    let limit = options.download_bytes_per_second.unwrap_or(u64::MAX);
    let stream_window = (limit / STREAM_WINDOWS_PER_SECOND)
        .min(BURST_WINDOW_BYTES.max(limit / BURST_WINDOWS_PER_SECOND))
        .clamp(MIN_STREAM_WINDOW_BYTES.into(), STREAM_WINDOW_BYTES.into())
        as u32;
    QuicTransportConfig::builder()
        // MTU discovery costs 11.6 kB per connection.
        .mtu_discovery_config(None)
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .initial_rtt(INITIAL_ROUND_TRIP_TIME)
        .congestion_controller_factory(Arc::new(AdaptiveControllerFactory))
        .max_concurrent_bidi_streams(MAX_STREAMS_PER_CONNECTION.into())
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .datagram_receive_buffer_size(None)
        .stream_receive_window(stream_window.into())
        .receive_window(UNAUTHENTICATED_WINDOW_BYTES.into())
        .send_window(SEND_WINDOW_BYTES)
}

/// The QUIC datagram bytes of `endpoint`, direct and relayed.
pub(super) fn read_traffic(endpoint: &Endpoint) -> Traffic {
    let socket = &endpoint.metrics().socket;
    Traffic {
        bytes_sent: socket.send_ipv4.get() + socket.send_ipv6.get() + socket.send_relay.get(),
        bytes_received: socket.recv_data_ipv4.get()
            + socket.recv_data_ipv6.get()
            + socket.recv_data_relay.get(),
    }
}
