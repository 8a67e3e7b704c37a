//! The transport interface, implemented on real sockets and by the simulator.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use crate::{NetError, NetworkSecret, PeerAddress, Reachability, RetryBudget, Route};

/// A packet that has waited longer on this machine is dropped unread. It is the shortest timeout of a request.
pub const MAX_PACKET_AGE: Duration = Duration::from_secs(4);

/// Transport bytes (UDP payload), handshakes included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Bytes sent.
    pub bytes_sent: u64,
    /// Bytes received.
    pub bytes_received: u64,
}

impl Traffic {
    /// The bytes of both directions.
    pub fn get_total_bytes(self) -> u64 {
        self.bytes_sent + self.bytes_received
    }
}

impl std::ops::Sub for Traffic {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            bytes_sent: self.bytes_sent.saturating_sub(other.bytes_sent),
            bytes_received: self.bytes_received.saturating_sub(other.bytes_received),
        }
    }
}

impl std::ops::Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes_sent: self.bytes_sent + other.bytes_sent,
            bytes_received: self.bytes_received + other.bytes_received,
        }
    }
}

/// The two halves of a reliable, ordered, flow-controlled byte stream. Dropping the writer ends
/// the stream after the bytes already written; dropping the reader fails the remote writer.
pub type ByteStream = (Box<dyn StreamWriter>, Box<dyn AsyncRead + Send + Unpin>);

/// The sending half of a [`ByteStream`].
pub trait StreamWriter: AsyncWrite + Send + Unpin {
    /// Transmits this stream's bytes after those of the connection's other streams.
    fn lower_priority(&mut self) {}

    /// Whether this writes the response of an exchange, of which nothing is sent until it is whole.
    fn is_exchange(&self) -> bool {
        false
    }

    /// Makes the requester of an exchange repeat its request on a stream.
    fn require_stream(&mut self) {}

    /// Tells the requester of an exchange that this peer has no capacity for the response now.
    fn report_busy(&mut self) {}
}

impl StreamWriter for tokio::io::DuplexStream {}

/// An endpoint that makes encrypted connections between authenticated peer IDs.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// The current address of this endpoint.
    fn get_local_address(&self) -> PeerAddress;
    /// Waits until the address of this endpoint differs from `known_address`.
    async fn wait_for_address_change(&self, known_address: &PeerAddress) {
        if self.get_local_address() == *known_address {
            std::future::pending().await
        }
    }
    /// The measured reachability of this endpoint.
    fn get_reachability(&self) -> Reachability {
        Reachability::Unknown
    }
    /// Whether packets to `peer_id` now pass a forwarder.
    fn is_forwarded(&self, _peer_id: PeerId) -> bool {
        false
    }
    /// Offers the public peers among `candidates` as introducers, the best first. The transport
    /// also considers every public peer and every introducer that it is asked to contact.
    fn offer_introducers(&self, _candidates: &[PeerAddress]) {}
    /// Some holders of the network secret that have recently sent a packet of another wire version,
    /// each with that version.
    fn list_incompatible_members(&self) -> Vec<(PeerId, u8)> {
        Vec::new()
    }
    /// Dials a peer. The caller applies the timeout.
    async fn connect(&self, address: &PeerAddress) -> Result<Arc<dyn Connection>, NetError>;
    /// Waits for an established incoming connection; `None` after [`Transport::close`].
    async fn accept(&self) -> Option<Arc<dyn Connection>>;
    /// The endpoint's socket for datagrams outside connections.
    fn get_datagram_socket(&self) -> Arc<dyn DatagramSocket>;
    /// The traffic of all connections and datagrams since the endpoint was created.
    fn get_traffic(&self) -> Traffic;
    /// Offers relays learned from a ticket or from other peers.
    async fn add_relays(&self, relay_urls: &[String]);
    /// Renews routes and registrations, after a suspend or while no peer is reachable.
    async fn rebind(&self);
    /// While `is_paused`, avoids traffic of its own, such as answering handshakes.
    fn set_paused(&self, _is_paused: bool) {}
    /// Closes every connection and the endpoint.
    async fn close(&self);
}

/// A received message outside any connection.
#[derive(Clone, Debug)]
pub struct Datagram {
    /// The authenticated sender, which holds the network secret.
    pub remote_id: PeerId,
    /// The route of a reply: the one by which it arrived, or a direct one that its sender has offered.
    pub route: Route,
    /// At most [`MAX_DATAGRAM_BYTES`](crate::MAX_DATAGRAM_BYTES).
    pub payload: Vec<u8>,
    /// The UDP payload that its delivery has caused on all hops, hole punching included.
    pub wire_bytes: u64,
    /// When it reached this machine, before any wait in the socket or for the processor.
    pub received_at: Instant,
}

/// Sends encrypted datagrams between holders of the network secret, without a handshake and without
/// blocking. They may be lost, reordered, duplicated or replayed.
#[async_trait]
pub trait DatagramSocket: Send + Sync + 'static {
    /// A key that no other peer and no other process of this peer knows.
    fn generate_random_key(&self) -> [u8; 32];
    /// Admits the holders of `secret`. Until then no peer is.
    fn set_network_secret(&self, secret: NetworkSecret);
    /// See [`Router::get_retry_budget`](crate::Router::get_retry_budget).
    fn get_retry_budget(&self) -> Arc<RetryBudget>;
    /// See [`Router::send_request`](crate::Router::send_request).
    fn send_request(&self, address: &PeerAddress, attempt: u32, payload: &[u8]) -> u64;
    /// See [`Router::send_notification`](crate::Router::send_notification).
    fn send_notification(&self, address: &PeerAddress, payload: &[u8]);
    /// See [`Router::send_reply`](crate::Router::send_reply).
    fn send_reply(&self, remote_id: PeerId, route: Route, payload: &[u8]);
    /// Waits for a datagram; `None` after [`Transport::close`].
    async fn receive_datagram(&self) -> Option<Datagram>;
}

/// A connection that multiplexes streams.
#[async_trait]
pub trait Connection: Send + Sync + 'static {
    /// The authenticated key of the remote side.
    fn remote_id(&self) -> PeerId;
    /// Opens a stream without a round trip. The remote side sees it with its first bytes.
    async fn open_stream(&self) -> Result<ByteStream, NetError>;
    /// Waits for a stream from the remote side; fails once the connection is closed or timed out.
    async fn accept_stream(&self) -> Result<ByteStream, NetError>;
    /// Lifts the small bound on buffered bytes that applies while the remote side is unknown.
    /// A later call can raise it further, once other connections have closed.
    fn expand_receive_window(&self) {}
    /// The traffic of this connection on all hops, NAT traversal included.
    fn get_traffic(&self) -> Traffic;
    /// The current estimate of the round-trip time.
    fn get_round_trip_time(&self) -> Duration;
    /// Closes the connection at once, discarding unsent data.
    fn close(&self);
}
