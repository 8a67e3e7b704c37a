//! Treats a store as damaged if its [log extents](crate::log_extents) show that it was set back.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::ranges::subtract_ranges;
use lumen_core::{AddressRange, ChunkState, PeerId, Timestamp};

use super::{Action, Completeness, MAX_REPORTING_PEER_COUNT};
use crate::{LogExtent, LogPosition};

/// Bounds the extents of other peers in a check.
const MAX_FORWARDED_EXTENT_COUNT: usize = 64;
/// Bounds those of last holders among them, because every pair of holders has a check after an outage.
const MAX_LAST_HOLDER_EXTENT_COUNT: usize = 8;

impl Completeness {
    /// What a round reports of the own log, which now ends at `end`.
    pub fn get_log_extent(&self, now: Duration, end: LogPosition) -> Option<LogExtent> {
        Some(LogExtent {
            end,
            time: self.get_claim_time(now).unwrap_or(Timestamp::MIN),
            ..self.log_extents.get_current(self.own_id)?
        })
    }

    /// The extents that a check of `range` by `initiator_id` needs: those of that peer, and of the
    /// holders that count as replicas only if they have returned with their stores.
    pub fn list_forwarded_extents(
        &self,
        now: Duration,
        initiator_id: PeerId,
        range: AddressRange,
    ) -> Vec<(PeerId, LogExtent)> {
        let lost_ids = self
            .lost_holders
            .iter_holders(now, range)
            .map(|it| it.peer_id);
        let separated_ids = self
            .separated_holders
            .iter_holders(range)
            .map(|it| it.peer_id);
        let mut peer_ids = BTreeSet::from_iter(lost_ids.chain(separated_ids));
        peer_ids.extend(self.list_unverified_last_holders(initiator_id, range));
        peer_ids.remove(&initiator_id);
        let mut extents =
            (self.log_extents).list_extents([initiator_id].into_iter().chain(peer_ids));
        extents.truncate(MAX_FORWARDED_EXTENT_COUNT);
        extents
    }

    /// The last holders of the incomplete parts of `range` whose logs are known, and have not been seen
    /// intact since. Those that have been exposed come first.
    fn list_unverified_last_holders(
        &self,
        initiator_id: PeerId,
        range: AddressRange,
    ) -> Vec<PeerId> {
        let parts = (self.statuses).list_ranges(range, |it| it.state < ChunkState::Complete);
        let holders = (parts.into_iter().flat_map(|it| self.claims.iter_range(it))).flat_map(
            |(part, claim)| {
                claim
                    .last_holders
                    .holders
                    .iter()
                    .filter(move |it| it.range.overlaps(part))
            },
        );
        let peer_ids = (holders.map(|holder| holder.peer_id))
            .filter(|id| *id != initiator_id && self.log_extents.may_expose_peer(*id));
        let mut peer_ids = Vec::from_iter(BTreeSet::from_iter(peer_ids));
        peer_ids.sort_by_key(|id| self.log_extents.find_loss_time(*id).is_none());
        peer_ids.truncate(MAX_LAST_HOLDER_EXTENT_COUNT);
        peer_ids
    }

    /// The extents that must survive a restart with [`Self::claims`].
    pub fn list_stored_extents(&self) -> Vec<(PeerId, LogExtent)> {
        self.log_extents.list_extents(self.list_named_ids())
    }

    fn list_named_ids(&self) -> BTreeSet<PeerId> {
        let mut peer_ids = BTreeSet::from([self.own_id]);
        for (_, claim) in self.claims.iter_range(AddressRange::FULL) {
            peer_ids.extend(claim.iter_named_holders().map(|holder| holder.peer_id));
            peer_ids.extend(&*claim.departed_ids);
        }
        peer_ids
    }

    /// Drops the extents of the peers that nothing names, if there are too many.
    pub(super) fn prune_extents(&mut self, now: Duration) {
        if self.log_extents.count_peers() > 2 * MAX_REPORTING_PEER_COUNT {
            let mut peer_ids = self.list_named_ids();
            let lost_holders = self.lost_holders.iter_holders(now, self.statuses.range);
            peer_ids.extend(lost_holders.map(|holder| holder.peer_id));
            peer_ids.extend(self.view.neighbors.iter().map(|peer| peer.peer_id));
            self.log_extents.retain_peers(|it| peer_ids.contains(it));
        }
    }

    /// Returns whether `extents` expose a further loss.
    pub(super) fn inherit_extents(&mut self, extents: Vec<(PeerId, LogExtent)>) -> bool {
        let mut has_new_loss = false;
        for (peer_id, extent) in extents.into_iter().take(MAX_REPORTING_PEER_COUNT) {
            let known_loss_time = self.log_extents.find_loss_time(peer_id);
            self.log_extents.insert_extent(peer_id, extent);
            match self.log_extents.find_loss_time(peer_id) {
                loss_time if loss_time <= known_loss_time => continue,
                Some(time) if peer_id == self.own_id => self.mark_own_store_as_reverted(time),
                // The extent may be from a process after the checked one, so another check decides.
                _ => drop(self.evidence.reports.remove(&peer_id)),
            }
            has_new_loss = true;
        }
        has_new_loss
    }

    /// The mark outlasts this process, whose log can grow beyond the lost part.
    fn mark_own_store_as_reverted(&mut self, loss_time: Timestamp) {
        let complete_ranges =
            (self.statuses).list_ranges(AddressRange::FULL, |it| it.state == ChunkState::Complete);
        for range in subtract_ranges(vec![AddressRange::FULL], complete_ranges) {
            (self.claims).update_range(range, |claim| claim.mark_as_reverted(loss_time));
        }
        self.actions.insert(Action::PersistClaims);
    }
}
