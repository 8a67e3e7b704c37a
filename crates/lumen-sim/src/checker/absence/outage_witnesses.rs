//! The evidence of a witness: a store that was `partial` at the record's address when it stopped.
//!
//! The history does not show rounds, so each rule applies only if no peer that could have resolved
//! the evidence has been online since.

use lumen_completeness::Outage;
use lumen_core::{ChunkState, PeerId, Timestamp};

use super::{AbsenceClaim, SIMULTANEITY_MARGIN};
use crate::checker::lineage::trace_lineages;
use crate::checker::timeline::{Interval, PeerTimeline, RING_MERGE_TIME};

struct Witness<'a> {
    peer_id: &'a PeerId,
    peer: &'a PeerTimeline<'a>,
    /// The [`RING_MERGE_TIME`] before its stop.
    interval: Interval,
}

impl AbsenceClaim<'_> {
    /// See [`Miss::has_missing_partial_quorum`](lumen_completeness::Miss::has_missing_partial_quorum).
    pub(super) fn has_missing_partial_quorum(&self) -> bool {
        self.iter_witnesses().any(|witness| {
            let since = Interval::new(witness.interval.start, self.interval.end);
            let has_returned = !witness.peer.has_lost_data_during(since)
                && (self.iter_reachable_holders()).any(|(id, _)| id == witness.peer_id);
            has_returned && self.are_replicas_awaited_by(&witness)
        })
    }

    /// The outages that witnesses have reported to a reachable complete holder before their stop.
    pub(super) fn iter_reported_outages(&self) -> impl Iterator<Item = Outage> {
        (self.iter_witnesses())
            .filter(|witness| self.is_report_unresolved(witness))
            .filter_map(|witness| {
                trace_lineages(self.timeline, self.id.address(), witness.interval.end)
                    .get(witness.peer_id)?
                    .find_outage(self.timeline, witness.interval.start)
            })
    }

    /// The stops of `partial` holders after which no operator has accepted a loss.
    fn iter_witnesses(&self) -> impl Iterator<Item = Witness<'_>> {
        let past = Interval::new(Timestamp::MIN, self.interval.start);
        let stops = self.timeline.peers.iter().flat_map(move |(peer_id, peer)| {
            peer.iter_offline_times(past).map(move |time| Witness {
                peer_id,
                peer,
                interval: Interval::from_end(
                    time.saturating_sub(SIMULTANEITY_MARGIN),
                    RING_MERGE_TIME,
                ),
            })
        });
        stops.filter(|witness| {
            self.is_connected_holder(witness, witness.peer, ChunkState::Partial)
                && !self.is_loss_accepted(witness.interval.start)
        })
    }

    /// Whether `peer` had `state` and could have rounds with `witness` throughout its interval.
    fn is_connected_holder(
        &self,
        witness: &Witness,
        peer: &PeerTimeline,
        state: ChunkState,
    ) -> bool {
        (peer.get_states(self.id.address(), witness.interval)).all(|it| it == Some(state))
            && self.is_connected(witness, peer)
    }

    fn is_connected(&self, witness: &Witness, peer: &PeerTimeline) -> bool {
        let interval = witness.interval;
        peer.is_healthy_throughout(interval)
            && peer.slow_link.get_values(interval).all(|is_slow| !is_slow)
            && !self.timeline.is_partitioned_during(interval)
            && !witness.peer.is_disconnected_from(peer, interval)
            && self.timeline.has_introducer(peer, interval)
    }

    /// Whether the record's replicas are in the last holder set of `witness`, from a time without a
    /// complete holder, and every peer that has run beside them since has stopped with them for good.
    fn are_replicas_awaited_by(&self, witness: &Witness) -> bool {
        let iter_replicas = || (self.save.replica_ids.iter()).map(|id| self.timeline.get_peer(id));
        let since = Interval::new(witness.interval.end, self.interval.start);
        let stop_times = iter_replicas().flat_map(|peer| peer.iter_offline_times(since));
        let Some(end) = stop_times.max() else {
            return false;
        };
        let afterward = Interval::new(end.saturating_add(SIMULTANEITY_MARGIN), self.interval.end);
        let may_resolve_set = |peer: &PeerTimeline| {
            peer.is_online_during(Interval::new(witness.interval.start, end))
                && (peer.is_online_during(afterward)
                    || (peer.get_states(self.id.address(), witness.interval))
                        .any(|state| state == Some(ChunkState::Complete)))
        };
        let after_stop = (witness.interval.end).saturating_add(2 * SIMULTANEITY_MARGIN);
        iter_replicas().all(|peer| self.is_connected_holder(witness, peer, ChunkState::Partial))
            && !(witness.peer).is_online_during(Interval::new(after_stop, end.max(after_stop)))
            && (self.timeline.peers.iter())
                .all(|(id, peer)| id == witness.peer_id || !may_resolve_set(peer))
    }

    /// Whether a holder that was complete before `witness` started has run beside it and ever since,
    /// and no other peer from before the stop of `witness` has returned.
    fn is_report_unresolved(&self, witness: &Witness) -> bool {
        let address = self.id.address();
        let since = Interval::new(witness.interval.start, self.interval.end);
        let before = Interval::new(Timestamp::MIN, witness.interval.start);
        let has_report = |holder: &PeerTimeline| {
            let started_at = witness.peer.find_start_time(witness.interval.start);
            (holder.get_states(address, Interval::from_instant(started_at)))
                .all(|state| state == Some(ChunkState::Complete))
                && holder.is_holder_throughout(address, Interval::new(started_at, since.end))
                && !holder.has_lost_data_during(since)
                && self.is_connected(witness, holder)
        };
        let has_returned = |peer: &PeerTimeline| {
            peer.is_online_during(before)
                && peer.is_online_during(since)
                && !self.is_connected(witness, peer)
        };
        self.iter_reachable_holders().any(|(_, it)| has_report(it))
            && !self.timeline.peers.values().any(has_returned)
    }
}
