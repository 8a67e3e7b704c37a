//! Keeps the listen address across restarts, so that tickets and other peers' contacts stay valid.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Context;
use lumen_net::{NetError, Transport};
use lumen_store::StateFiles;

const LISTEN_ADDRESS_FILE: &str = "listen-address";
/// The port of the latest run in which that of [`LISTEN_ADDRESS_FILE`] was in use.
const FALLBACK_PORT_FILE: &str = "fallback-port";
const FORMAT_VERSION: u16 = 1;

/// Binds `requested`, or else the previous run's address. Port 0 means the previous run's port if
/// that is free. A substitute for that port does not replace it, and then that port is returned too.
pub(super) async fn bind_transport(
    requested: Option<SocketAddr>,
    files: &StateFiles,
    bind_address: impl AsyncFn(SocketAddr) -> Result<Arc<dyn Transport>, NetError>,
) -> anyhow::Result<(Arc<dyn Transport>, Option<u16>)> {
    let previous: Option<SocketAddr> =
        (files.read_value(LISTEN_ADDRESS_FILE, FORMAT_VERSION)).unwrap_or_default();
    let preferred_ip =
        (requested.or(previous)).map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip());
    let address = requested.unwrap_or_else(|| (replace_unavailable_ip(preferred_ip), 0).into());
    let remembered_port =
        (previous.map(|previous| previous.port())).filter(|port| *port != 0 && address.port() == 0);
    let fallback_port: Option<u16> = remembered_port
        .and_then(|_| (files.read_value(FALLBACK_PORT_FILE, FORMAT_VERSION)).unwrap_or_default());
    let transport = 'binding: {
        for port in remembered_port.into_iter().chain(fallback_port) {
            if let Ok(transport) = bind_address((address.ip(), port).into()).await {
                break 'binding transport;
            }
        }
        (bind_address(address).await).with_context(|| format!("cannot bind --listen {address}"))?
    };
    let socket_addresses = transport.get_local_address().socket_addresses;
    let Some(port) = socket_addresses.first().map(SocketAddr::port) else {
        return Ok((transport, None));
    };
    let next = SocketAddr::new(preferred_ip, remembered_port.unwrap_or(port));
    if previous != Some(next)
        && let Err(error) = files.write_value(LISTEN_ADDRESS_FILE, FORMAT_VERSION, &next)
    {
        tracing::warn!(%error, "cannot store the listen address");
    }
    if port != next.port() {
        tracing::warn!(
            "port {} of the previous runs is not available, so this run listens on port {port}: earlier tickets and a forwarded port do not reach it",
            next.port()
        );
        if let Err(error) = files.write_value(FALLBACK_PORT_FILE, FORMAT_VERSION, &port) {
            tracing::warn!(%error, "cannot store the fallback port");
        }
    }
    Ok((transport, remembered_port.filter(|other| *other != port)))
}

/// Returns `ip` if this machine still has it, and otherwise a wildcard address.
fn replace_unavailable_ip(ip: IpAddr) -> IpAddr {
    let is_available = |ip: IpAddr| UdpSocket::bind((ip, 0)).is_ok();
    if is_available(ip) {
        return ip;
    }
    let wildcard = match Ipv6Addr::UNSPECIFIED.into() {
        wildcard if ip.is_ipv6() && is_available(wildcard) => wildcard,
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    tracing::warn!(
        "the address {ip} of an earlier --listen is not available, so this run listens on {wildcard}"
    );
    wildcard
}
