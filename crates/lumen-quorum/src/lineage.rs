//! The rules for histories with several lineages: which a recovery replaces, which are dormant, which an
//! operation needs, and which a peer sends to other holders.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::AddressRange;
use lumen_core::ranges::{RangeSet, split_at_boundaries};
use serde::{Deserialize, Serialize};

use crate::{Branch, Configuration, HistoryMap, Ledger, Rule, Tally, VoterHistory, VoterState};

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
}

impl Branch {
    /// Whether this branch's recovery has declared `lineage`, with `branch`, lost. The relation has no cycle:
    /// a recovery names only older lineages, or all that name none.
    fn names_branch(&self, lineage: &Lineage, branch: &Branch) -> bool {
        self.replaced_ids.contains(&lineage.id)
            || self.replaced_ids.contains(&Lineage::FOUNDING.id) && branch.replaced_ids.is_empty()
    }
}

impl VoterHistory {
    /// Whether an installed lineage of this history lets an operation omit `lineage`, with `branch`.
    pub fn replaces_branch(&self, lineage: &Lineage, branch: &Branch) -> bool {
        let mut installed = self.branches().iter().filter(|it| it.1.installed.is_some());
        installed.any(|(successor_lineage, successor)| {
            // An origin without configurations only stands for the lineages that have it.
            let is_own_origin =
                *branch == Branch::default() && successor_lineage.origin_id == lineage.id;
            // Two migrated ledgers can contradict each other.
            let is_mutual = branch.replaced_ids.contains(&successor_lineage.id);
            is_own_origin || successor.names_branch(lineage, branch) && !is_mutual
        })
    }

    /// The recoveries that no other one names, without their configurations.
    pub(crate) fn list_recoveries(&self) -> Self {
        let branches = self.branches().iter();
        let recoveries =
            branches.filter(|it| !it.1.replaced_ids.is_empty() && !it.1.is_unfinished());
        let is_latest = |(lineage, branch): &(&Lineage, &Branch)| {
            !recoveries
                .clone()
                .any(|it| it.1.names_branch(lineage, branch))
        };
        let remove_configurations = |(lineage, branch): (&Lineage, &Branch)| {
            let replaced_ids = branch.replaced_ids.clone();
            (
                *lineage,
                Branch {
                    replaced_ids,
                    ..Branch::default()
                },
            )
        };
        recoveries
            .clone()
            .filter(is_latest)
            .map(remove_configurations)
            .collect()
    }

    /// Those of `recoveries` that have replaced a lineage of this history, and that it neither has nor replaces.
    fn select_ignored_recoveries(&self, recoveries: &Self) -> Self {
        recoveries
            .select_absent_lineages(self)
            .select_lineages(|lineage| {
                let recovery = &recoveries.branches()[lineage];
                !self.replaces_branch(lineage, recovery)
                    && (self.branches().iter()).any(|it| recovery.names_branch(it.0, it.1))
            })
    }
}

impl HistoryMap {
    /// The histories without the lineages that another of their own has replaced.
    pub fn omit_replaced_lineages(&self) -> Self {
        let omit_replaced = |history: &VoterHistory| {
            history.select_lineages(|it| !history.replaces_branch(it, &history.branches()[it]))
        };
        self.iter()
            .map(|(range, it)| (range, omit_replaced(it)))
            .collect()
    }
}

/// What a requester knows of the lineages of its operation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RequiredLineages {
    pub active: HistoryMap,
    former_recoveries: HistoryMap,
    former_origins: HistoryMap,
}

impl RequiredLineages {
    pub fn from_ledger(rule: Rule, ranges: &[AddressRange], ledger: &Ledger) -> Self {
        let read_ranges = if rule == Rule::Read { ranges } else { &[] };
        Self {
            active: ledger.histories.clip_to_ranges(ranges),
            former_recoveries: ledger.former_recoveries.clip_to_ranges(ranges),
            former_origins: ledger.former_origins.clip_to_ranges(read_ranges),
        }
    }

    /// What H needs beside `stamp` in `range`. Only the requester's own probe lets it omit an active lineage.
    pub fn iter_missing<'a>(
        &'a self,
        range: AddressRange,
        stamp: &'a VoterHistory,
    ) -> impl Iterator<Item = (AddressRange, VoterHistory)> + 'a {
        let iter_known = move |map: &'a HistoryMap| {
            (map.iter_parts(range)).filter(|it| !it.1.is_empty() && !stamp.is_empty())
        };
        let active = iter_known(&self.active).map(|it| (it.0, it.1.select_absent_lineages(stamp)));
        let recoveries = iter_known(&self.former_recoveries);
        let origins = iter_known(&self.former_origins);
        active
            .chain(recoveries.map(|it| (it.0, stamp.select_ignored_recoveries(it.1))))
            .chain(origins.map(|it| (it.0, stamp.select_foreign_origins(it.1))))
            .filter(|it| !it.1.is_empty())
    }
}

/// A range with one history in a probe, and one set of lineages that have a quorum.
struct ProbedPart<'a> {
    range: AddressRange,
    history: &'a VoterHistory,
    live: VoterHistory,
}

impl ProbedPart<'_> {
    /// Whether `lineage` has a quorum and should be active. A replaced recovery need not be finished.
    fn is_active(&self, lineage: &Lineage) -> bool {
        (self.live.branches().get(lineage)).is_some_and(|branch| {
            !branch.is_unfinished() || !self.live.replaces_branch(lineage, branch)
        })
    }

    /// Whether the part has a quorum once its replaced lineages are dormant.
    fn is_served(&self) -> bool {
        let mut branches = self.history.branches().iter();
        !self.history.is_founding()
            && self.live.iter_installed().next().is_some()
            && branches.all(|it| self.is_active(it.0) || self.live.replaces_branch(it.0, it.1))
    }

    /// The first history of a recovery. It replaces the lineages without an installed quorum, and what they replace.
    fn create_recovery(
        &self,
        configuration: &Arc<Configuration>,
        lineage: Lineage,
    ) -> VoterHistory {
        let is_lost = |it: &Lineage| {
            self.live
                .branches()
                .get(it)
                .is_none_or(Branch::is_unfinished)
        };
        let (lost, kept) = (
            self.history.select_lineages(is_lost),
            self.history.select_lineages(|it| !is_lost(it)),
        );
        let mut replaced_ids = BTreeSet::from_iter(lost.branches().keys().map(|it| it.id));
        let mut origin_ids = BTreeSet::new();
        for (lineage, branch) in lost.branches().iter().filter(|it| !it.1.is_unfinished()) {
            replaced_ids.extend(&branch.replaced_ids);
            replaced_ids.extend((lineage.origin_id != 0).then_some(lineage.origin_id));
            origin_ids.insert(lineage.origin_id);
        }
        if origin_ids.is_empty() {
            origin_ids.extend(kept.branches().keys().map(|it| it.origin_id));
        }
        if origin_ids.is_empty() && lineage.origin_id == 0 {
            // The operator has declared the voters lost, although no holder knows them.
            replaced_ids.insert(Lineage::FOUNDING.id);
        }
        let origin_id = match Vec::from_iter(origin_ids)[..] {
            [] => lineage.origin_id,
            [origin_id] => origin_id,
            _ => 0,
        };
        VoterHistory::from_recovery(
            Lineage {
                origin_id,
                ..lineage
            },
            configuration,
            replaced_ids,
        )
    }
}

impl Tally {
    fn list_probed_parts(&self, range: AddressRange) -> Vec<ProbedPart<'_>> {
        let undecided_parts = self.list_undecided_parts();
        let mut parts = Vec::new();
        for (range, history) in self.histories().iter_parts(range) {
            for range in split_at_boundaries(range, undecided_parts.iter().copied()) {
                let live = history
                    .select_lineages(|it| self.has_lineage_quorum(range.start(), *it, |_| true));
                parts.push(ProbedPart {
                    range,
                    history,
                    live,
                });
            }
        }
        parts
    }

    /// The undecided ranges of a probe, except where dormancy will restore the quorum. A recovery
    /// there would compete with a lineage that nobody has declared lost.
    pub fn list_lost_ranges(&self) -> Vec<AddressRange> {
        let parts = self.list_probed_parts(AddressRange::FULL);
        let served_ranges = parts.iter().filter(|it| it.is_served()).map(|it| it.range);
        let mut ranges = RangeSet::from_iter(self.list_undecided_ranges());
        served_ranges.for_each(|range| ranges.remove(range));
        ranges.list_ranges()
    }

    /// The histories with which a recovery of `range` begins, after this probe. `lineage` keeps its
    /// origin only where the probe has found no other.
    pub fn create_recovery(
        &self,
        range: AddressRange,
        configuration: &Arc<Configuration>,
        lineage: Lineage,
    ) -> HistoryMap {
        let parts = self.list_probed_parts(range).into_iter();
        parts
            .map(|it| (it.range, it.create_recovery(configuration, lineage)))
            .collect()
    }
}

impl VoterState {
    /// Applies a probe of all lineages. One with a quorum becomes active. One without becomes dormant
    /// if it satisfies `is_gone`, and one with a quorum has replaced it.
    pub fn settle_lineages(&mut self, probe: &Tally, is_gone: impl Fn(&Branch) -> bool) {
        self.merge_histories(probe.histories());
        for part in probe.list_probed_parts(AddressRange::FULL) {
            for (lineage, branch) in part.history.branches() {
                if part.is_active(lineage) {
                    self.set_dormant(part.range, *lineage, false);
                } else if is_gone(branch) && part.live.replaces_branch(lineage, branch) {
                    self.set_dormant(part.range, *lineage, true);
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
