//! Keeps network time and the [claim clock](crate::clock).

use std::time::Duration;

use lumen_core::{AddressRange, ChunkState, Timestamp};

use super::Completeness;
use crate::claim::intersect_gaps;
use crate::clock::limit_remote_time;
use crate::quorum::has_quorum;
use crate::{Claim, Lineage, TIME_RESOLUTION};

impl Completeness {
    /// The time of the claim clock, which every round sends. `None` in a new store.
    pub fn get_claim_time(&self, now: Duration) -> Option<Timestamp> {
        self.clock.get_time(now)
    }

    pub(super) fn get_time(&self, now: Duration) -> Timestamp {
        (self.clock.get_time(now)).unwrap_or(self.get_network_time(now))
    }

    pub(super) fn get_network_time(&self, now: Duration) -> Timestamp {
        self.time_origin.saturating_add(now)
    }

    /// With few neighbors, one wrong clock can determine network time. A complete peer then counts
    /// on from its last good reading, by which the next outage is measured.
    pub(super) fn apply_time(&mut self, now: Duration, time: Timestamp) {
        let is_reliable = has_quorum(self.view.neighbors.iter().map(|peer| &*peer.machine_id));
        if is_reliable || self.list_complete_ranges().is_empty() {
            self.time_origin = time.saturating_sub(now);
        }
        if self.clock.get_time(now).is_none() {
            let claims = self.claims.iter_range(AddressRange::FULL);
            if let Some(time) = claims.filter_map(|(_, it)| it.find_min_clock_time()).max() {
                self.advance_clock(now, time);
            }
        }
    }

    /// Advances the claim clock to `time`. No range was complete in the period that it skips.
    pub(super) fn advance_clock(&mut self, now: Duration, time: Timestamp) {
        let time = limit_remote_time(time, self.get_network_time(now));
        let skipped = self.clock.advance_to(now, time);
        let Some(skipped) = skipped.filter(|it| it.duration() > TIME_RESOLUTION) else {
            return;
        };
        let complete_ranges = self.list_complete_ranges();
        for range in &complete_ranges {
            self.claims.update_range(*range, |claim| {
                let (end, gaps) = (skipped.start, claim.gaps.clone());
                claim.gaps = intersect_gaps(&[Lineage { end, gaps }], skipped.end);
            });
        }
        if !complete_ranges.is_empty() {
            self.record_holder_set(now);
        }
    }

    /// Prepares the claim clock for a range that becomes complete from `ancestors`. The clock has
    /// stopped for an outage, unless one of them or another own range is complete.
    pub(super) fn resume_clock(&mut self, now: Duration, ancestors: &[&Claim]) {
        let network_time = self.get_network_time(now);
        if !ancestors.iter().any(|it| it.is_current()) && self.list_complete_ranges().is_empty() {
            let own_claims = self.claims.iter_range(AddressRange::FULL).map(|(_, it)| it);
            let claims = own_claims.chain(ancestors.iter().copied());
            let dated_claims = claims.filter(|claim| claim.is_dated());
            if let Some(newest) = dated_claims.max_by_key(|it| it.last_holders.recorded_at) {
                self.clock.skip_outage(now, newest, network_time);
            }
        }
        self.clock.advance_to(now, self.get_time(now));
    }

    fn list_complete_ranges(&self) -> Vec<AddressRange> {
        (self.statuses).list_ranges(AddressRange::FULL, |it| it.state == ChunkState::Complete)
    }
}
