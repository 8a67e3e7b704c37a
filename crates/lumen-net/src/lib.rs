//! Peer transport, connection pool, framing, rate limits and relay.
#![allow(unused_variables, missing_docs)]

mod executor;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use executor::{Executor, Job, Task};
use lumen_core::{PeerId, Record};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use transport::{ByteStream, Connection, PeerAddress, Traffic, Transport};

/// The largest frame.
pub const MAX_FRAME_BYTES: usize = 4 << 20;
/// The largest total size of the records in one batch, before compression.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, thiserror::Error)]
pub enum NetError {
    #[error("the peer is unreachable: {0}")]
    Unreachable(String),
    #[error("the stream or connection is closed")]
    Closed,
    #[error("the operation timed out")]
    Timeout,
    #[error("protocol violation: {0}")]
    Protocol(String),
    #[error("network traffic is paused")]
    Paused,
}

/// Encodes records of at most [`MAX_BATCH_BYTES`] in total as column-split zstd, keeping their order.
pub fn encode_batch<'a>(records: impl IntoIterator<Item = &'a Record>) -> Bytes {
    todo!()
}
/// Decodes a batch to unverified record bytes, in bounded memory.
pub fn decode_batch(batch: &[u8]) -> Result<Vec<Bytes>, NetError> {
    todo!()
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkSecret(pub [u8; 32]);

/// What a new peer needs to join. `Display` and `FromStr` give its versioned text form.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub secret: NetworkSecret,
    pub replication: u8,
    pub contacts: Vec<PeerAddress>,
    pub relay_urls: Vec<String>,
}

impl std::fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Ticket")
    }
}
impl std::fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}
#[derive(Clone, Debug, thiserror::Error)]
pub enum TicketError {
    #[error("malformed ticket")]
    Malformed,
}
impl std::str::FromStr for Ticket {
    type Err = TicketError;
    fn from_str(text: &str) -> Result<Self, TicketError> {
        todo!()
    }
}

/// The protocol that a stream carries. Each module of the peer defines its own messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    Membership,
    Sync,
    Slice,
    Write,
    Read,
}

#[derive(Clone, Debug, Default)]
pub struct NetworkOptions {
    pub upload_bytes_per_second: Option<u64>,
    pub download_bytes_per_second: Option<u64>,
}

pub struct FrameSender {}
impl FrameSender {
    /// Sends one length-prefixed frame under backpressure. Fails if the remote side stalls.
    pub async fn send_frame(&mut self, frame: &[u8]) -> Result<(), NetError> {
        todo!()
    }
    /// Sends `message` as one postcard frame.
    pub async fn send_message<T: Serialize + Sync>(&mut self, message: &T) -> Result<(), NetError> {
        todo!()
    }
}

pub struct FrameReceiver {}
impl FrameReceiver {
    /// Receives a frame of at most `max_bytes`. Cancel-safe. `Closed` at the end of the stream,
    /// `Timeout` after 60 s without a byte; callers apply shorter timeouts.
    pub async fn receive_frame(&mut self, max_bytes: usize) -> Result<Bytes, NetError> {
        todo!()
    }
    pub async fn receive_message<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<T, NetError> {
        todo!()
    }
}

/// Measures a connection's transport bytes since a stream was requested, any handshake included.
#[derive(Clone)]
pub struct TrafficMeter {}
impl TrafficMeter {
    pub fn get_traffic(&self) -> Traffic {
        todo!()
    }
}

/// A framed stream to a holder of the network secret. Dropping it delivers the frames already sent.
pub struct Stream {
    pub remote_id: PeerId,
    pub service: Service,
    pub sender: FrameSender,
    pub receiver: FrameReceiver,
    pub meter: TrafficMeter,
}

/// The connection pool over a [`Transport`]: proof of the network secret without an extra round
/// trip, one shared dial per peer, reuse in both directions, about 24 idle connections, bounds on
/// connections and streams, rate limits and pausing.
pub struct Network {}

impl Network {
    pub fn start(
        transport: Arc<dyn Transport>,
        executor: Arc<dyn Executor>,
        secret: NetworkSecret,
        options: NetworkOptions,
    ) -> Arc<Self> {
        todo!()
    }
    /// Opens a stream, dialling if needed (at most 10 s). An open connection needs only `peer_id`.
    pub async fn open_stream(
        &self,
        address: &PeerAddress,
        service: Service,
    ) -> Result<Stream, NetError> {
        todo!()
    }
    /// One message and its response on a new stream, all within `timeout`.
    pub async fn send_request<Request: Serialize + Sync, Response: DeserializeOwned>(
        &self,
        address: &PeerAddress,
        service: Service,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, NetError> {
        todo!()
    }
    /// The next authenticated incoming stream; `None` after `close`.
    pub async fn accept_stream(&self) -> Option<Stream> {
        todo!()
    }
    pub fn get_connected_peers(&self) -> Vec<PeerId> {
        todo!()
    }
    /// `None` without an open connection.
    pub fn get_round_trip_time(&self, peer_id: &PeerId) -> Option<Duration> {
        todo!()
    }
    /// Closes the connections to a peer that timed out or misbehaved, so that the next stream dials.
    pub fn disconnect_peer(&self, peer_id: &PeerId) {
        todo!()
    }
    /// While paused, connections are closed and refused, and `open_stream` fails with `Paused`.
    pub fn set_paused(&self, is_paused: bool) {
        todo!()
    }
    pub fn is_paused(&self) -> bool {
        todo!()
    }
    pub fn transport(&self) -> &Arc<dyn Transport> {
        todo!()
    }
    pub async fn close(&self) {
        todo!()
    }
}

#[cfg(feature = "iroh")]
#[derive(Clone, Debug)]
pub struct IrohOptions {
    pub peer_key: lumen_core::SecretKey,
    pub listen_address: std::net::SocketAddr,
    pub relay_urls: Vec<String>,
}

#[cfg(feature = "iroh")]
pub async fn bind_iroh_transport(options: IrohOptions) -> Result<Arc<dyn Transport>, NetError> {
    todo!()
}
