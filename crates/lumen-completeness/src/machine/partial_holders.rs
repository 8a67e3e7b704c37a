//! Records the [`PartialHistory`](crate::PartialHistory) of the ranges that wait in an outage.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{iter_complete_ranges, subtract_ranges};
use lumen_core::{AddressRange, ChunkState, RingMap, Timestamp};

use super::{Action, Completeness, REFRESH_INTERVAL};
use crate::holders::RecentHolders;
use crate::quorum::has_quorum;
use crate::{HolderSet, Neighbor};

/// The period in which this peer acknowledges writes without a complete holder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PartialHolders {
    pub start_times: RingMap<Timestamp>,
    recent_holders: RecentHolders,
    recorded_set: Option<Arc<HolderSet>>,
}

impl Completeness {
    pub(super) fn record_partial_holders(&mut self, now: Duration, own: &Neighbor) {
        let mut ranges =
            (self.statuses).list_ranges(AddressRange::FULL, |it| it.state == ChunkState::Partial);
        if !ranges.is_empty() {
            let neighbors = self.view.neighbors.iter();
            ranges = subtract_ranges(
                ranges,
                neighbors.flat_map(|it| iter_complete_ranges(it.slice.chunks())),
            );
        }
        let mut state = std::mem::take(&mut self.partial_holders);
        if ranges.is_empty() {
            return;
        }
        let holders = (state.recent_holders).update_holders(now, own, &self.view, &[]);
        if state.recorded_set.is_none() {
            if !has_quorum(holders.iter().map(|holder| &*holder.machine_id)) {
                return;
            }
            self.resume_clock(now, &[]);
        }
        let time = self.get_time(now);
        for ended in subtract_ranges(vec![AddressRange::FULL], ranges.iter().copied()) {
            state.start_times.remove(ended);
        }
        let added = Vec::from_iter(
            ranges
                .iter()
                .flat_map(|it| state.start_times.iter_gaps(*it)),
        );
        let is_recorded = state.recorded_set.as_ref().is_some_and(|set| {
            set.holders == holders
                && time.saturating_duration_since(set.recorded_at) < REFRESH_INTERVAL
        });
        if !is_recorded || !added.is_empty() {
            added
                .into_iter()
                .for_each(|range| state.start_times.insert(range, time));
            let holder_set = state
                .recorded_set
                .insert(Arc::new(HolderSet::new(time, holders)));
            for (range, start) in state.start_times.iter_range(AddressRange::FULL) {
                for (part, mut claim) in Vec::from_iter(self.iter_stored_claims(range)) {
                    claim.partial_history.add_period(*start, holder_set);
                    self.claims.insert(part, claim);
                }
            }
            self.actions.insert(Action::PersistClaims);
        }
        self.partial_holders = state;
    }
}
