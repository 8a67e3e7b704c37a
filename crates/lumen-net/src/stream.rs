//! Streams as the peer's services see them.

use lumen_core::PeerId;

use crate::rate_limit::{RateLimits, Throttle};
use crate::{FrameReceiver, FrameSender, Service, TrafficMeter, TransferProgress};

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
    /// The traffic of the stream.
    pub meter: TrafficMeter,
}

impl Stream {
    /// Reports the further bytes of both halves to `progress`.
    pub fn set_progress(&mut self, progress: &TransferProgress) {
        self.sender.set_progress(progress);
        self.receiver.set_progress(progress);
    }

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
}
