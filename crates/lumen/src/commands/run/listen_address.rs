//! Keeps the listen address across restarts, so that tickets and other peers' contacts stay valid.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Context;
use lumen_net::{NetError, Transport};
use lumen_store::StateFiles;

const LISTEN_ADDRESS_FILE: &str = "listen-address";
const FORMAT_VERSION: u16 = 1;

/// Binds `requested`, or else the previous run's address. Port 0 means the previous run's port if
/// that is free.
pub(super) async fn bind_transport(
    requested: Option<SocketAddr>,
    files: &StateFiles,
    bind_address: impl AsyncFn(SocketAddr) -> Result<Arc<dyn Transport>, NetError>,
) -> anyhow::Result<Arc<dyn Transport>> {
    let previous: Option<SocketAddr> =
        (files.read_value(LISTEN_ADDRESS_FILE, FORMAT_VERSION)).unwrap_or_default();
    let preferred_ip =
        (requested.or(previous)).map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip());
    let address = requested.unwrap_or_else(|| (replace_unavailable_ip(preferred_ip), 0).into());
    let result = match previous.filter(|_| address.port() == 0) {
        Some(previous) => match bind_address((address.ip(), previous.port()).into()).await {
            Err(_) => bind_address(address).await,
            bound => bound,
        },
        None => bind_address(address).await,
    };
    let transport = result.with_context(|| format!("cannot bind --listen {address}"))?;
    let socket_addresses = transport.get_local_address().socket_addresses;
    let next = (socket_addresses.first()).map(|bound| SocketAddr::new(preferred_ip, bound.port()));
    if let Some(next) = next
        && previous != Some(next)
        && let Err(error) = files.write_value(LISTEN_ADDRESS_FILE, FORMAT_VERSION, &next)
    {
        tracing::warn!(%error, "cannot store the listen address");
    }
    Ok(transport)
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
