//! The claims outside the slice, which no holder asks for.

use std::time::Duration;

use lumen_core::{AddressRange, RingMap, Timestamp};

use super::{Action, Completeness};
use crate::{Claim, Holder, Lineage, Tally};

/// How long after a failed read its cause is reported.
const REPORT_LIFETIME: Duration = Duration::from_mins(10);

impl Completeness {
    /// The last holders of the claims outside the slice that have recently vetoed a read, if any has.
    pub fn find_vetoing_holders(&self, now: Duration) -> Option<Vec<Holder>> {
        let ranges = self.list_vetoed_ranges(now);
        let claims = ranges.iter().flat_map(|it| self.claims.iter_range(*it));
        let holders = claims.flat_map(|(_, claim)| &claim.last_holders.holders);
        let missing = holders.filter(|holder| {
            holder.peer_id != self.own_id && self.view.find_neighbor(holder.peer_id).is_none()
        });
        (!ranges.is_empty()).then(|| missing.cloned().collect())
    }

    /// The lineages outside the slice. A complete holder of each range must receive them as
    /// [`Event::OpenLineagesReceived`](crate::Event), because they can expose it as an old image.
    pub fn list_withdrawn_lineages(&self) -> Vec<(AddressRange, Lineage)> {
        (self.claims.iter_range(self.statuses.range.complement()))
            .flat_map(|(range, claim)| claim.iter_lineages().map(move |it| (range, it)))
            .filter(|(_, lineage)| lineage.end > Timestamp::MIN)
            .collect()
    }

    pub(super) fn note_failed_proof(&mut self, now: Duration, range: AddressRange, tally: &Tally) {
        let claims = self.iter_stored_claims(self.statuses.range.complement());
        let vetoing = claims.filter(|(part, claim)| {
            part.overlaps(range) && claim.iter_lineages().any(|it| tally.is_contradicted(&it))
        });
        for (part, _) in Vec::from_iter(vetoing) {
            self.vetoed_at.insert(part, now);
        }
    }

    pub(super) fn drop_vetoing_claims(&mut self, now: Duration) {
        for range in self.list_vetoed_ranges(now) {
            self.claims.insert(range, Claim::default());
            self.actions.insert(Action::PersistClaims);
        }
        self.vetoed_at = RingMap::default();
    }

    fn list_vetoed_ranges(&self, now: Duration) -> Vec<AddressRange> {
        let times = self.vetoed_at.iter_range(self.statuses.range.complement());
        let recent = times.filter(|(_, time)| now.saturating_sub(**time) <= REPORT_LIFETIME);
        recent.map(|(range, _)| range).collect()
    }
}
