//! Stores what a witness reports at once, because it may depart before this peer has checked it.

use lumen_core::{AddressRange, ChunkState};

use super::{Action, Completeness};
use crate::{Claim, Lineage, OpenClaim, PartialHistory};

impl Completeness {
    /// Stores `lineage` as an open claim without holders, where this store is complete and does not
    /// continue it. A check with any store that has the whole claim replaces it.
    pub(super) fn store_open_lineage(&mut self, range: AddressRange, lineage: &Lineage) {
        if !lineage.is_within_limits() {
            return;
        }
        for (part, mut claim) in self.list_complete_claims(range) {
            let mut open_claims = Vec::from_iter(claim.iter_open_claims());
            if claim.lacks_lineage(lineage)
                && open_claims.iter().all(|it| it.to_lineage() != *lineage)
            {
                open_claims.push(Claim::without_holders(lineage.end, lineage.gaps.clone()));
                claim.open_claims = OpenClaim::from_claims(&Vec::from_iter(&open_claims));
                self.claims.insert(part, claim);
                self.actions.insert(Action::PersistClaims);
            }
        }
        self.compare_lineage(range, lineage);
    }

    /// Adds the holder sets of `history` where this store is complete.
    pub(super) fn store_missing_holders(&mut self, range: AddressRange, history: &PartialHistory) {
        for (part, mut claim) in self.list_complete_claims(range) {
            claim.partial_history.add_holder_sets(history);
            if claim.partial_history.iter_holder_sets().next().is_none() {
                continue;
            }
            self.claims.insert(part, claim);
            self.actions.insert(Action::PersistClaims);
            self.mark_open_claim(part);
        }
    }

    fn list_complete_claims(&self, range: AddressRange) -> Vec<(AddressRange, Claim)> {
        let parts = (self.statuses).list_ranges(range, |it| it.state == ChunkState::Complete);
        Vec::from_iter(parts.into_iter().flat_map(|it| self.iter_stored_claims(it)))
    }
}
