//! How a peer is reached.

use std::net::SocketAddr;

use lumen_core::PeerId;
use serde::{Deserialize, Serialize};

/// Everything needed to reach a peer. While it is in contact with this one, its ID suffices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerAddress {
    /// The key that the remote side must prove.
    pub peer_id: PeerId,
    /// The address that other peers observe, then the local ones.
    pub socket_addresses: Vec<SocketAddr>,
    /// The relays among `introducers`, then others that the peer is configured with.
    pub relay_urls: Vec<String>,
    /// Whether the peer has measured that its first socket address receives unsolicited datagrams.
    pub is_public: bool,
    /// At most [`Self::MAX_INTRODUCERS`]. A public peer has none.
    pub introducers: Vec<Introducer>,
}

impl PeerAddress {
    /// The number of introducers that a peer behind NAT maintains.
    pub const MAX_INTRODUCERS: usize = 2;

    /// An address of unknown reachability, at which the peer is contacted directly.
    pub fn new(peer_id: PeerId, socket_addresses: Vec<SocketAddr>) -> Self {
        Self {
            peer_id,
            socket_addresses,
            relay_urls: Vec::new(),
            is_public: false,
            introducers: Vec::new(),
        }
    }

    /// Whether the address names a socket, an introducer or a relay.
    pub fn has_route(&self) -> bool {
        !(self.socket_addresses.is_empty()
            && self.introducers.is_empty()
            && self.relay_urls.is_empty())
    }
}

/// A public peer or a relay that forwards packets to a peer behind NAT.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introducer {
    /// The introducer's key.
    pub peer_id: PeerId,
    /// Its address, for UDP and TCP.
    pub socket_address: SocketAddr,
}

/// Whether other peers can contact this one first, as measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reachability {
    /// No peer has answered a measurement since the start or the last change of network.
    Unknown,
    /// Unsolicited datagrams arrive. The peer serves as an introducer.
    Public,
    /// A NAT or a firewall drops unsolicited datagrams. The peer needs introducers.
    BehindNat,
    /// No datagram arrives. The peer reaches public peers over TCP, and needs introducers.
    TcpOnly,
}
