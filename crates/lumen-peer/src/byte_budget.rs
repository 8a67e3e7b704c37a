//! A bound on the memory that requests hold, per remote peer and in total.

use std::collections::BTreeMap;

use lumen_core::PeerId;
use parking_lot::Mutex;

/// Counts reserved bytes. The limit per peer keeps a stalled peer from exhausting the total.
#[derive(Default)]
pub(crate) struct ByteBudget<const MAX_PEER_BYTES: usize, const MAX_TOTAL_BYTES: usize> {
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    bytes_by_peer: BTreeMap<PeerId, usize>,
}

/// Reserved bytes, released on drop.
pub(crate) struct Reservation<'a> {
    usage: &'a Mutex<Usage>,
    peer_id: PeerId,
    byte_count: usize,
}

/// Added to every reservation, for the stream and its task.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

impl<const MAX_PEER_BYTES: usize, const MAX_TOTAL_BYTES: usize>
    ByteBudget<MAX_PEER_BYTES, MAX_TOTAL_BYTES>
{
    /// Reserves `byte_count` bytes for a request from or to `peer_id`; `None` if over a limit.
    pub fn try_reserve(&self, peer_id: PeerId, byte_count: usize) -> Option<Reservation<'_>> {
        let byte_count = byte_count.saturating_add(REQUEST_OVERHEAD_BYTES);
        let mut usage = self.usage.lock();
        let peer_bytes = usage.bytes_by_peer.get(&peer_id).copied().unwrap_or(0);
        if byte_count > (MAX_PEER_BYTES - peer_bytes).min(MAX_TOTAL_BYTES - usage.total_bytes) {
            return None;
        }
        usage.total_bytes += byte_count;
        usage.bytes_by_peer.insert(peer_id, peer_bytes + byte_count);
        Some(Reservation {
            usage: &self.usage,
            peer_id,
            byte_count,
        })
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total_bytes -= self.byte_count;
        let peer_bytes = usage.bytes_by_peer.remove(&self.peer_id).unwrap_or(0);
        if peer_bytes > self.byte_count {
            usage
                .bytes_by_peer
                .insert(self.peer_id, peer_bytes - self.byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_apply_per_peer_and_in_total_until_release() {
        let budget = ByteBudget::<{ 2 << 20 }, { 3 << 20 }>::default();
        let reserve = |peer_number| budget.try_reserve(PeerId([peer_number; 32]), 1 << 20);
        let first = reserve(1).expect("the budget is unused");
        assert!(reserve(1).is_none());
        let second = reserve(2).expect("peer 2 has its own limit");
        assert!(reserve(3).is_none());
        drop((first, second));
        assert!(reserve(1).is_some());
        assert!(budget.try_reserve(PeerId([1; 32]), usize::MAX).is_none());
        assert!(budget.usage.lock().bytes_by_peer.is_empty());
    }
}
