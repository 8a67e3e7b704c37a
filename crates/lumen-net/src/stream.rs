//! Streams as the peer's services see them.

use std::sync::Arc;

use lumen_core::PeerId;

use crate::rate_limit::{RateLimits, Throttle};
use crate::{Connection, FrameReceiver, FrameSender, Service, Traffic};

/// A framed stream to a holder of the network secret. The remote side sees it with its first frame.
/// Dropping it delivers the frames already sent.
pub struct Stream {
    /// The authenticated key of the remote side.
    pub remote_id: PeerId,
    /// The protocol that the opener chose.
    pub service: Service,
    /// The sending half.
    pub sender: FrameSender,
    /// The receiving half.
    pub receiver: FrameReceiver,
    /// The traffic of the stream's connection.
    pub meter: TrafficMeter,
}

impl Stream {
    /// Applies the priority and the rate limits of `service` to both halves.
    pub(crate) fn new(
        remote_id: PeerId,
        service: Service,
        (mut sender, mut receiver): (FrameSender, FrameReceiver),
        meter: TrafficMeter,
        rate_limits: &RateLimits,
    ) -> Self {
        if service == Service::Sync {
            sender.writer.lower_priority();
        }
        sender.throttle = Throttle::new(&rate_limits.upload, service);
        receiver.throttle = Throttle::new(&rate_limits.download, service);
        Self {
            remote_id,
            service,
            sender,
            receiver,
            meter,
        }
    }

    /// False for the request of an exchange.
    pub fn has_connection(&self) -> bool {
        self.meter.connection.is_some()
    }
}

/// Measures a connection's transport bytes since a stream was requested, any handshake included.
/// Concurrent streams on the same connection count too. An exchange has no connection and counts 0.
#[derive(Clone, Default)]
pub struct TrafficMeter {
    connection: Option<Arc<dyn Connection>>,
    baseline: Traffic,
}

impl TrafficMeter {
    pub(crate) fn new(connection: &Arc<dyn Connection>, includes_handshake: bool) -> Self {
        Self {
            connection: Some(connection.clone()),
            baseline: if includes_handshake {
                Traffic::default()
            } else {
                connection.get_traffic()
            },
        }
    }

    /// The traffic so far.
    pub fn get_traffic(&self) -> Traffic {
        let total = self
            .connection
            .as_deref()
            .map_or(self.baseline, Connection::get_traffic);
        Traffic {
            bytes_sent: total.bytes_sent.saturating_sub(self.baseline.bytes_sent),
            bytes_received: total
                .bytes_received
                .saturating_sub(self.baseline.bytes_received),
        }
    }
}
