//! Exposes the second origin that a founder's old disk image starts.
//!
//! An origin travels as a lineage without configurations. Merged into a history of another origin, it
//! ends the quorum until its voters are found.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, PeerId};

use crate::configuration::FOUNDING_EPOCH;
use crate::{Branch, HistoryMap, Ledger, Lineage, VoterHistory};

impl Branch {
    /// The founder, if it is still the sole voter of the first configuration.
    fn find_founder(&self, lineage: &Lineage) -> Option<PeerId> {
        let installed = self.installed.as_ref()?;
        let is_first = !lineage.is_recovery() && installed.epoch() == FOUNDING_EPOCH;
        (is_first && installed.voters().len() == 1).then(|| installed.voters()[0].peer_id)
    }
}

impl VoterHistory {
    /// The origin of each lineage that may have saved a record.
    pub(crate) fn list_origins(&self) -> Self {
        // A founder that crashes can forget its first proposal, whose lineage then has no voter.
        let branches = (self.branches().iter()).filter(|(lineage, branch)| {
            !branch.is_unfinished() && branch.find_founder(lineage).is_none()
        });
        let origin_ids = branches.map(|it| it.0.origin_id);
        (origin_ids.filter(|id| *id != 0))
            .map(|id| (Lineage::from_founder(id), Branch::default()))
            .collect()
    }

    /// Whether `peer_id` is the founder, and has installed no other voters.
    pub fn is_founded_by(&self, peer_id: PeerId) -> bool {
        let mut branches = self.branches().iter();
        !self.is_empty() && branches.all(|it| it.1.find_founder(it.0) == Some(peer_id))
    }

    /// Those of `origins` that no lineage of this history can have.
    pub(crate) fn select_foreign_origins(&self, origins: &Self) -> Self {
        origins.select_lineages(|origin| {
            !(self.branches().keys()).any(|lineage| lineage.may_share_origin(origin))
        })
    }
}

impl Ledger {
    /// The origins of all lineages that the store has ever had.
    pub fn list_origins(&self) -> HistoryMap {
        let mut origins = self.former_origins.clone();
        for (range, history) in self.histories.iter().chain(self.dormant_histories.iter()) {
            origins.merge_history(range, &history.list_origins());
        }
        origins
    }

    /// The sets of several origins that have met at one address.
    pub fn list_rival_origins(&self) -> BTreeSet<VoterHistory> {
        let origins = self.list_origins();
        let sets = origins.iter().map(|(_, set)| set);
        sets.filter(|it| it.branches().len() > 1).cloned().collect()
    }

    /// Whether an active history has an origin whose voters are unknown.
    pub fn has_origin_without_voters(&self) -> bool {
        let mut branches = self.histories.iter().flat_map(|it| it.1.branches());
        branches.any(|(_, branch)| *branch == Branch::default())
    }

    /// The origins that a holder with `stamps` lacks: those that this store has had at the same address,
    /// and anywhere the rivals of its own, because each founder's origin has had the whole ring.
    pub fn list_missing_origins(&self, stamps: &HistoryMap) -> HistoryMap {
        let (origins, rival_sets) = (self.list_origins(), self.list_rival_origins());
        let mut missing = HistoryMap::default();
        for (range, stamp) in stamps.iter() {
            let has_member = |set: &&VoterHistory| {
                let mut origin_ids = stamp.branches().keys().map(|it| it.origin_id);
                origin_ids.any(|id| set.branches().contains_key(&Lineage::from_founder(id)))
            };
            let rivals = rival_sets.iter().filter(has_member).map(|set| (range, set));
            for (part, set) in origins.iter_parts(range).chain(rivals) {
                missing.merge_history(part, &stamp.select_foreign_origins(set));
            }
        }
        missing
    }

    /// Call this before `history` is merged into `active`. A founder stores each lineage before its first install,
    /// so one that it lacks shows that its disk is an old image. That ends its quorum in the whole ring.
    pub(crate) fn expose_own_image(
        &mut self,
        active: &VoterHistory,
        history: &VoterHistory,
    ) -> bool {
        active.is_founded_by(self.peer_id()) && {
            let origins = active.select_foreign_origins(&history.list_origins());
            self.histories.merge_history(AddressRange::FULL, &origins)
        }
    }
}
