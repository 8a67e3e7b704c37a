//! Attributes transport bytes to streams and requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Traffic;
use crate::pooled_connection::{PooledConnection, StreamLease};

/// After this long, a connection has normally transmitted what its dropped streams had written.
const DRAIN_TIME: Duration = Duration::from_secs(1);

/// Measures the transport bytes of one stream of a connection, or of some requests and short
/// streams in datagrams. The default counts 0.
#[derive(Clone, Default)]
pub struct TrafficMeter(TrafficSubject);

#[derive(Clone, Default)]
enum TrafficSubject {
    #[default]
    Nothing,
    Connection(Arc<TrafficBaseline>),
    Datagrams(Arc<Mutex<DatagramUsage>>),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct DatagramUsage {
    pub traffic: Traffic,
    /// The bytes of the short streams' frames, each counted once.
    pub payload_bytes: u64,
    pub needs_connection: bool,
}

struct TrafficBaseline {
    connection: Arc<PooledConnection>,
    stream_payload: Arc<Mutex<Traffic>>,
    /// The connection's transport bytes and payload when the stream started.
    traffic: Traffic,
    payload: Traffic,
    /// The stream waited for the dial, or is the first of an accepted connection.
    includes_handshake: bool,
    /// No other stream was open or could still have bytes to transmit.
    was_idle: bool,
}

impl TrafficMeter {
    pub(crate) fn new(lease: &StreamLease, includes_handshake: bool) -> Self {
        let (connection, usage) = (lease.connection.clone(), lease.connection.get_usage());
        let payload = *connection.payload.lock();
        Self(TrafficSubject::Connection(Arc::new(TrafficBaseline {
            stream_payload: lease.payload.clone(),
            traffic: connection.transport.get_traffic(),
            payload,
            includes_handshake,
            was_idle: usage.lease_count == 1
                && (payload == Traffic::default() || usage.last_used_at.elapsed() >= DRAIN_TIME),
            connection,
        })))
    }

    /// A meter to pass to datagram requests and short streams.
    pub fn for_datagrams() -> Self {
        Self(TrafficSubject::Datagrams(Arc::default()))
    }

    /// Whether a short stream of this meter has failed because its frames did not fit.
    pub fn needs_connection(&self) -> bool {
        self.get_datagram_usage().needs_connection
    }

    pub(crate) fn get_datagram_usage(&self) -> DatagramUsage {
        match &self.0 {
            TrafficSubject::Datagrams(usage) => *usage.lock(),
            _ => DatagramUsage::default(),
        }
    }

    pub(crate) fn update_datagram_usage(&self, update: impl FnOnce(&mut DatagramUsage)) {
        if let TrafficSubject::Datagrams(usage) = &self.0 {
            update(&mut usage.lock());
        }
    }

    /// The traffic of all streams of the connection since this one started; without one, its own.
    pub fn get_connection_traffic(&self) -> Traffic {
        match &self.0 {
            TrafficSubject::Connection(baseline) => {
                baseline.connection.transport.get_traffic() - baseline.traffic
            }
            _ => self.get_datagram_usage().traffic,
        }
    }

    /// The traffic that this stream has caused, with the handshake that it waited for. That is exact
    /// while it has the connection to itself. Packets that several streams share cannot be told
    /// apart, so then its payload is scaled by the connection's transport bytes per payload byte.
    pub fn get_traffic(&self) -> Traffic {
        let TrafficSubject::Connection(baseline) = &self.0 else {
            return self.get_datagram_usage().traffic;
        };
        let connection = &baseline.connection;
        let (traffic, payload) = (
            connection.transport.get_traffic(),
            *connection.payload.lock(),
        );
        let (new_traffic, new_payload) = (traffic - baseline.traffic, payload - baseline.payload);
        let own_payload = *baseline.stream_payload.lock();
        let handshake = match baseline.includes_handshake {
            true => baseline.traffic,
            false => Traffic::default(),
        };
        if baseline.was_idle && new_payload == own_payload {
            return handshake + new_traffic;
        }
        // The recent ratio is too high after earlier writes, and the overall one after keep-alives.
        let ratio = f64::min(
            new_traffic.get_total_bytes() as f64 / new_payload.get_total_bytes() as f64,
            traffic.get_total_bytes() as f64 / payload.get_total_bytes() as f64,
        );
        let scale_bytes = |byte_count: u64| (byte_count as f64 * ratio.max(1.0)) as u64;
        handshake
            + Traffic {
                bytes_sent: scale_bytes(own_payload.bytes_sent),
                bytes_received: scale_bytes(own_payload.bytes_received),
            }
    }
}
