//! The router of a peer's home: its NAT mappings and its filter.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;

/// A mapping ends after this long without a packet in either direction.
pub const MAPPING_TIMEOUT: Duration = Duration::from_secs(30);
/// Every home uses the same private address.
const PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(192, 168, 0, 2);
const FIRST_DYNAMIC_PORT: u16 = 32_768;

/// How a host can be reached.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum HostKind {
    /// No NAT or firewall
    #[default]
    Public,
    /// One public port per socket, open only to the addresses and ports that it has sent to
    PortRestricted,
    /// Another public port for each destination
    Symmetric,
    /// Outgoing TCP only
    NoUdp,
}

impl HostKind {
    /// Any run of consecutive values of `index` has nearly the shares of a home network: 20%, 65%,
    /// 10% and 5%. Index 0 is public.
    pub fn from_index(index: usize) -> Self {
        match (index as f64 * std::f64::consts::GOLDEN_RATIO).fract() {
            ..0.2 => Self::Public,
            ..0.85 => Self::PortRestricted,
            ..0.95 => Self::Symmetric,
            _ => Self::NoUdp,
        }
    }
}

pub(super) struct Nat {
    pub kind: HostKind,
    /// The public address, with the port of the peer's socket.
    pub address: SocketAddr,
    /// The public port and the time of the latest packet, by remote address.
    mappings: BTreeMap<SocketAddr, (u16, Instant)>,
    allocated_port_count: u16,
}

impl Nat {
    pub fn new(kind: HostKind, address: SocketAddr) -> Self {
        Self {
            kind,
            address,
            mappings: BTreeMap::new(),
            allocated_port_count: 0,
        }
    }

    /// The address that the peer sees on its socket.
    pub fn get_local_address(&self) -> SocketAddr {
        match self.kind {
            HostKind::Public => self.address,
            _ => (PRIVATE_IP, self.address.port()).into(),
        }
    }

    /// The public address with a port that was not recently used.
    pub fn allocate_source(&mut self) -> SocketAddr {
        self.allocated_port_count = self.allocated_port_count.wrapping_add(1);
        let port = FIRST_DYNAMIC_PORT | self.allocated_port_count;
        SocketAddr::new(self.address.ip(), port)
    }

    /// The source address of a datagram to `remote_address`, if that needs no new port.
    pub fn find_source(&self, now: Instant, remote_address: SocketAddr) -> Option<SocketAddr> {
        match self.kind {
            HostKind::Symmetric => self.find_mapping(now, remote_address),
            _ => Some(self.address),
        }
    }

    /// Creates or renews the mapping of an outgoing datagram, and returns its source address.
    pub fn translate_outgoing(&mut self, now: Instant, remote_address: SocketAddr) -> SocketAddr {
        let source = self.find_source(now, remote_address);
        let source = source.unwrap_or_else(|| self.allocate_source());
        if self.kind != HostKind::Public {
            let previous = self.mappings.insert(remote_address, (source.port(), now));
            if previous.is_none() {
                (self.mappings).retain(|_, (_, used_at)| now - *used_at < MAPPING_TIMEOUT);
            }
        }
        source
    }

    /// Whether a datagram from `source` to `destination` reaches the peer's socket.
    pub fn is_admitted(&self, now: Instant, source: SocketAddr, destination: SocketAddr) -> bool {
        match self.kind {
            HostKind::Public => destination == self.address,
            _ => self.find_mapping(now, source) == Some(destination),
        }
    }

    /// Like [`Nat::is_admitted`], and renews the mapping.
    pub fn admit_incoming(
        &mut self,
        now: Instant,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> bool {
        let is_admitted = self.is_admitted(now, source, destination);
        if let Some((_, used_at)) = self.mappings.get_mut(&source).filter(|_| is_admitted) {
            *used_at = now;
        }
        is_admitted
    }

    fn find_mapping(&self, now: Instant, remote_address: SocketAddr) -> Option<SocketAddr> {
        let (port, used_at) = self.mappings.get(&remote_address)?;
        (now - *used_at < MAPPING_TIMEOUT).then(|| SocketAddr::new(self.address.ip(), *port))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapping_admits_one_remote_socket_until_it_expires() {
        let [own, first, second] =
            ["11.0.0.1:1", "11.0.0.2:1", "11.0.0.2:2"].map(|text| text.parse().unwrap());
        for kind in [HostKind::PortRestricted, HostKind::Symmetric] {
            let (mut nat, now) = (Nat::new(kind, own), Instant::now());
            assert!(!nat.is_admitted(now, first, own));
            let source = nat.translate_outgoing(now, first);
            assert!(!nat.is_admitted(now, second, source));
            assert!(nat.admit_incoming(now + MAPPING_TIMEOUT / 2, first, source));
            assert!(nat.is_admitted(now + MAPPING_TIMEOUT, first, source));
            assert!(!nat.is_admitted(now + MAPPING_TIMEOUT * 3 / 2, first, source));
            let is_port_kept = nat.translate_outgoing(now, second) == source;
            assert_eq!(is_port_kept, kind == HostKind::PortRestricted);
        }
    }

    #[test]
    fn consecutive_hosts_have_the_shares_of_a_home_network() {
        let kinds = Vec::from_iter((0..100).map(HostKind::from_index));
        for (kind, expected) in [
            (HostKind::Public, 20),
            (HostKind::PortRestricted, 65),
            (HostKind::Symmetric, 10),
            (HostKind::NoUdp, 5),
        ] {
            let count = kinds.iter().filter(|other| **other == kind).count();
            assert!(count.abs_diff(expected) <= 1, "{count} hosts of {kind:?}");
        }
        assert_eq!(kinds[0], HostKind::Public);
    }
}
