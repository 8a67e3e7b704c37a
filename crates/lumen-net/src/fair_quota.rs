//! A bounded resource that remote peers share, and that none can exhaust by stalling.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use parking_lot::Mutex;

use crate::FrameReceiver;
use crate::stream_activity::StreamActivity;

/// A stream with this much lag can be preempted by any peer.
const MAX_LAG: Duration = Duration::from_secs(5);
/// Bounds the search for a stream to preempt.
const MAX_CANDIDATE_COUNT: usize = 64;

/// Counts reservations against a limit per peer and a total limit.
///
/// At the total limit, a new reservation preempts streams that are waiting for their remote side,
/// if their peer holds more than the requester would, or if they have stalled. Local work is never
/// preempted, so an overloaded peer refuses new requests instead of discarding its progress.
#[derive(Default)]
pub struct FairQuota<const MAX_PEER_AMOUNT: usize, const MAX_TOTAL_AMOUNT: usize> {
    usage: Arc<Mutex<QuotaUsage>>,
}

/// A peer and a sequence number.
type EntryKey = (PeerId, u64);

struct QuotaEntry {
    amount: usize,
    /// `None` if the reservation cannot be preempted.
    activity: Option<Arc<StreamActivity>>,
}

#[derive(Default)]
struct QuotaUsage {
    entries: BTreeMap<EntryKey, QuotaEntry>,
    next_sequence_number: u64,
    total_amount: usize,
    amounts_by_peer: BTreeMap<PeerId, usize>,
    peers_by_amount: BTreeSet<(usize, PeerId)>,
}

/// A reserved amount, released on drop or by the preemption of its stream.
pub struct Reservation {
    usage: Arc<Mutex<QuotaUsage>>,
    key: EntryKey,
}

impl<const MAX_PEER_AMOUNT: usize, const MAX_TOTAL_AMOUNT: usize>
    FairQuota<MAX_PEER_AMOUNT, MAX_TOTAL_AMOUNT>
{
    /// Reserves `amount` for `peer_id`; `None` if over a limit. If `receiver` belongs to an incoming
    /// stream, a later reservation can preempt that stream, whose reads and writes then fail.
    pub fn try_reserve(
        &self,
        peer_id: PeerId,
        amount: usize,
        receiver: Option<&FrameReceiver>,
    ) -> Option<Reservation> {
        self.reserve_for_activity(
            peer_id,
            amount,
            receiver.and_then(FrameReceiver::get_activity),
        )
    }

    pub(crate) fn reserve_for_activity(
        &self,
        peer_id: PeerId,
        amount: usize,
        activity: Option<&Arc<StreamActivity>>,
    ) -> Option<Reservation> {
        let mut usage = self.usage.lock();
        let peer_amount = usage.get_peer_amount(peer_id).saturating_add(amount);
        if peer_amount > MAX_PEER_AMOUNT {
            return None;
        }
        while usage.total_amount + amount > MAX_TOTAL_AMOUNT {
            let key = usage.select_preemption(peer_id, peer_amount)?;
            usage.remove_entry(key)?.activity?.preempt_stream();
        }
        let key = (peer_id, usage.next_sequence_number);
        usage.next_sequence_number += 1;
        let activity = activity.cloned();
        usage.entries.insert(key, QuotaEntry { amount, activity });
        usage.set_peer_amount(peer_id, peer_amount);
        let usage = self.usage.clone();
        Some(Reservation { usage, key })
    }
}

impl QuotaUsage {
    fn get_peer_amount(&self, peer_id: PeerId) -> usize {
        self.amounts_by_peer.get(&peer_id).copied().unwrap_or(0)
    }

    fn set_peer_amount(&mut self, peer_id: PeerId, amount: usize) {
        let old_amount = self.amounts_by_peer.remove(&peer_id).unwrap_or(0);
        self.peers_by_amount.remove(&(old_amount, peer_id));
        if amount > 0 {
            self.amounts_by_peer.insert(peer_id, amount);
            self.peers_by_amount.insert((amount, peer_id));
        }
        self.total_amount = self.total_amount - old_amount + amount;
    }

    fn remove_entry(&mut self, key: EntryKey) -> Option<QuotaEntry> {
        let entry = self.entries.remove(&key)?;
        self.set_peer_amount(key.0, self.get_peer_amount(key.0) - entry.amount);
        Some(entry)
    }

    /// The preemptible stream with the most lag, among the oldest of the peers that hold the most.
    fn select_preemption(&self, requester_id: PeerId, requester_amount: usize) -> Option<EntryKey> {
        let other_peers =
            (self.peers_by_amount.iter().rev()).filter(|(_, peer_id)| *peer_id != requester_id);
        let candidates = other_peers.flat_map(|&(peer_amount, peer_id)| {
            let entries = self.entries.range((peer_id, 0)..=(peer_id, u64::MAX));
            entries.map(move |(key, entry)| (peer_amount, *key, entry))
        });
        let preemptible =
            candidates
                .take(MAX_CANDIDATE_COUNT)
                .filter_map(|(peer_amount, key, entry)| {
                    let lag = entry.activity.as_ref()?.get_lag()?;
                    (peer_amount > requester_amount || lag >= MAX_LAG).then_some((lag, key))
                });
        preemptible.max().map(|(_, key)| key)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.usage.lock().remove_entry(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_apply_per_peer_and_in_total_until_release() {
        let quota = FairQuota::<3, 5>::default();
        let reserve = |peer_number| quota.try_reserve(PeerId([peer_number; 32]), 2, None);
        let first = reserve(1).expect("the quota is unused");
        assert!(reserve(1).is_none());
        let second = reserve(2).expect("peer 2 has its own limit");
        assert!(reserve(3).is_none());
        drop((first, second));
        assert!(reserve(1).is_some());
        assert!(
            quota
                .try_reserve(PeerId([1; 32]), usize::MAX, None)
                .is_none()
        );
        assert!(quota.usage.lock().peers_by_amount.is_empty());
    }
}
