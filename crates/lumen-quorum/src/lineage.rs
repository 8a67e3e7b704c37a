//! The rules for histories with several lineages: which are dormant, which a recovery abandons, and
//! which a peer sends to other holders.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::ranges::{RangeSet, split_at_boundaries};
use lumen_core::{Address, AddressRange};
use serde::{Deserialize, Serialize};

use crate::{Branch, Configuration, HistoryMap, Ledger, Tally, VoterHistory, VoterState};

/// One line of configurations. Configurations of different lineages never replace each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// Random.
    pub id: u64,
    /// Drawn by a founder or an upgrade, and inherited by recoveries. 0 if an operator's recovery has
    /// replaced none or several. A founder's old disk image starts another origin.
    pub origin_id: u64,
}

impl Lineage {
    /// That of a founder that is the sole voter. It yields to any other lineage.
    pub const FOUNDING: Self = Self::from_founder(0);

    /// The lineage that begins with a founder's first proposal.
    pub const fn from_founder(id: u64) -> Self {
        Self { id, origin_id: id }
    }

    /// Whether the lineage began with a recovery.
    pub fn is_recovery(&self) -> bool {
        self.id != self.origin_id
    }

    pub(crate) fn may_share_origin(&self, other: &Self) -> bool {
        let is_unknown = |it: &Self| it.is_recovery() && it.origin_id == 0;
        self.origin_id == other.origin_id || is_unknown(self) || is_unknown(other)
    }

    /// Whether an operator can have declared one of the two lost, so that one may serve without the other.
    fn may_supersede(&self, other: &Self) -> bool {
        (self.is_recovery() || other.is_recovery()) && self.may_share_origin(other)
    }
}

impl Tally {
    /// Divides H into parts with one history and one set of lineages that have a quorum.
    fn list_live_lineages(&self) -> Vec<(AddressRange, &VoterHistory, VoterHistory)> {
        let undecided_parts = self.list_undecided_parts();
        let mut parts = Vec::new();
        for (range, history) in self.histories().iter() {
            for part in split_at_boundaries(range, undecided_parts.iter().copied()) {
                let has_quorum =
                    |it: &Lineage| self.has_lineage_quorum(part.start(), *it, |_| true);
                parts.push((part, history, history.select_lineages(has_quorum)));
            }
        }
        parts
    }

    /// The undecided ranges of a probe, except where dormancy will restore the quorum. A recovery
    /// there would compete with a lineage that nobody has declared lost.
    pub fn list_lost_ranges(&self) -> Vec<AddressRange> {
        let mut ranges = RangeSet::from_iter(self.list_undecided_ranges());
        for (part, history, live) in self.list_live_lineages() {
            let is_served = |(lineage, branch)| {
                live.branches().contains_key(lineage) || is_superseded(lineage, branch, &live)
            };
            if !history.is_founding() && history.branches().iter().all(is_served) {
                ranges.remove(part);
            }
        }
        ranges.list_ranges()
    }

    /// The histories with which a recovery of `range` begins, after this probe. `lineage` keeps its
    /// origin only where it replaces no other.
    pub fn create_recovery(
        &self,
        range: AddressRange,
        configuration: &Arc<Configuration>,
        lineage: Lineage,
    ) -> HistoryMap {
        let find_origin_id = |address: Address| {
            let lost = (self.histories().get(address).branches().iter()).filter(|it| {
                !it.1.is_unfinished() && !self.has_lineage_quorum(address, *it.0, |_| true)
            });
            match Vec::from_iter(BTreeSet::from_iter(lost.map(|it| it.0.origin_id)))[..] {
                [] => lineage.origin_id,
                [origin_id] => origin_id,
                _ => 0,
            }
        };
        let parts = split_at_boundaries(range, self.list_undecided_parts());
        let create_history = |part: AddressRange| {
            let origin_id = find_origin_id(part.start());
            (
                part,
                VoterHistory::from_recovery(
                    Lineage {
                        origin_id,
                        ..lineage
                    },
                    configuration,
                ),
            )
        };
        parts.into_iter().map(create_history).collect()
    }
}

fn is_superseded(lineage: &Lineage, branch: &Branch, live: &VoterHistory) -> bool {
    (live.branches().keys()).any(|it| branch.is_unfinished() || it.may_supersede(lineage))
}

impl VoterState {
    /// Applies a probe of all lineages. One with a quorum becomes active. One without becomes dormant
    /// if it satisfies `is_gone`, and one with a quorum may supersede it.
    pub fn settle_lineages(&mut self, probe: &Tally, is_gone: impl Fn(&Branch) -> bool) {
        for (part, history, live) in probe.list_live_lineages() {
            for (lineage, branch) in history.branches() {
                if live.branches().contains_key(lineage) {
                    self.set_dormant(part, *lineage, false);
                } else if is_gone(branch) && is_superseded(lineage, branch, &live) {
                    self.set_dormant(part, *lineage, true);
                }
            }
        }
    }
}

impl Ledger {
    /// What a holder with `stamps` in `ranges` should merge.
    pub fn list_updates(&self, ranges: &[AddressRange], stamps: &HistoryMap) -> HistoryMap {
        let mut updates = self.list_missing_origins(stamps);
        for (range, active, dormant) in ranges.iter().flat_map(|it| self.list_parts(*it)) {
            for (part, stamp) in stamps.iter_parts(range) {
                // Only this peer may know the proposal that has ended the quorum of a dormant lineage.
                let mut update = dormant.select_lineages(|it| stamp.branches().contains_key(it));
                // Another lineage blocks its receiver until it has probed both, so only a proposer sends one.
                if active.branches().len() == 1 {
                    update = update.merge_with(&active);
                }
                if stamp.merge_with(&update) != *stamp {
                    updates.merge_history(part, &update);
                }
            }
        }
        updates
    }
}
