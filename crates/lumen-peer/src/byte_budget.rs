//! A bound on the memory that requests hold, per remote peer and in total.

use lumen_core::PeerId;
use lumen_net::{FairQuota, FrameReceiver, Reservation};

/// Added to every reservation, for the stream and its task.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

/// A [`FairQuota`] of bytes.
#[derive(Default)]
pub(crate) struct ByteBudget<const MAX_PEER_BYTES: usize, const MAX_TOTAL_BYTES: usize>(
    FairQuota<MAX_PEER_BYTES, MAX_TOTAL_BYTES>,
);

impl<const MAX_PEER_BYTES: usize, const MAX_TOTAL_BYTES: usize>
    ByteBudget<MAX_PEER_BYTES, MAX_TOTAL_BYTES>
{
    /// Reserves `byte_count` bytes for a request to `peer_id`; `None` if over a limit.
    pub fn try_reserve(&self, peer_id: PeerId, byte_count: usize) -> Option<Reservation> {
        self.0.try_reserve(
            peer_id,
            byte_count.saturating_add(REQUEST_OVERHEAD_BYTES),
            None,
        )
    }

    /// The same for a request from `peer_id`, whose stream another peer's request can preempt.
    pub fn try_reserve_for_stream(
        &self,
        peer_id: PeerId,
        byte_count: usize,
        receiver: &FrameReceiver,
    ) -> Option<Reservation> {
        self.0.try_reserve(
            peer_id,
            byte_count.saturating_add(REQUEST_OVERHEAD_BYTES),
            Some(receiver),
        )
    }
}
