//! Voter histories, which change only by merging.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, LazyLock};

use lumen_core::ranges::RangeSet;
use lumen_core::{Address, AddressRange, RingMap};
use serde::{Deserialize, Serialize};

use crate::encoding::EncodedHistoryMap;
use crate::{Configuration, Epoch, Lineage};

/// Identifies a [`VoterHistory`] in a message.
pub(crate) type HistoryDigest = [u8; 8];

/// The part of a history that belongs to one lineage.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Branch {
    /// `None` while the recovery that began the lineage is unfinished, or if only its origin is known.
    pub installed: Option<Arc<Configuration>>,
    /// Each is greater than `installed`.
    pub proposed: BTreeSet<Arc<Configuration>>,
    /// The lineages that the recovery at its start has declared lost. The ID of [`Lineage::FOUNDING`]
    /// stands for every lineage that replaces none.
    pub replaced_ids: BTreeSet<u64>,
}

impl Branch {
    /// The installed configuration, and then the proposed ones in ascending order.
    pub fn iter_configurations(&self) -> impl Iterator<Item = &Arc<Configuration>> {
        self.installed.iter().chain(&self.proposed)
    }

    /// Whether the branch is a recovery without a known install.
    pub fn is_unfinished(&self) -> bool {
        self.installed.is_none() && !self.proposed.is_empty()
    }

    /// Whether `configuration` is installed or proposed.
    pub fn contains(&self, configuration: &Arc<Configuration>) -> bool {
        self.installed.as_ref() == Some(configuration) || self.proposed.contains(configuration)
    }
}

/// What is known of the voters of an address. The default is the empty history.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VoterHistory {
    digest: HistoryDigest,
    branches: Arc<BTreeMap<Lineage, Branch>>,
}

static EMPTY_HISTORY: LazyLock<VoterHistory> = LazyLock::new(|| VoterHistory::from_iter([]));

impl Default for VoterHistory {
    fn default() -> Self {
        EMPTY_HISTORY.clone()
    }
}

/// For logs: each configuration as its epoch and peers, with `?` after the epoch of a proposal.
impl fmt::Display for VoterHistory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for branch in self.branches.values() {
            for configuration in branch.iter_configurations() {
                let mark = if branch.proposed.contains(configuration) {
                    "?"
                } else {
                    ""
                };
                let peer_ids = Vec::from_iter(configuration.voters().iter().map(|it| it.peer_id));
                write!(formatter, "{}{mark}{peer_ids:?}", configuration.epoch())?;
            }
            formatter.write_str(";")?;
        }
        Ok(())
    }
}

/// Merges the branches: per lineage, the greatest installed configuration and all greater proposals.
impl FromIterator<(Lineage, Branch)> for VoterHistory {
    fn from_iter<I: IntoIterator<Item = (Lineage, Branch)>>(parts: I) -> Self {
        let mut branches = BTreeMap::<Lineage, Branch>::new();
        for (lineage, part) in parts {
            let branch = branches.entry(lineage).or_default();
            branch.installed = branch.installed.take().max(part.installed);
            branch.proposed.extend(part.proposed);
            branch.replaced_ids.extend(part.replaced_ids);
            (branch.proposed).retain(|proposal| Some(proposal) > branch.installed.as_ref());
        }
        if branches.len() > 1 {
            branches.remove(&Lineage::FOUNDING);
        }
        let bytes = postcard::to_vec(&branches).expect("a history is serializable");
        let hash = blake3::hash(&bytes);
        Self {
            digest: std::array::from_fn(|index| hash.as_bytes()[index]),
            branches: Arc::new(branches),
        }
    }
}

impl VoterHistory {
    /// A history that consists of one installed configuration.
    pub fn from_installed(lineage: Lineage, configuration: Arc<Configuration>) -> Self {
        let branch = Branch {
            installed: Some(configuration),
            ..Branch::default()
        };
        Self::from_iter([(lineage, branch)])
    }

    pub(crate) fn digest(&self) -> HistoryDigest {
        self.digest
    }

    /// The branches, of which there is usually one.
    pub fn branches(&self) -> &BTreeMap<Lineage, Branch> {
        &self.branches
    }

    /// Whether nothing is known.
    pub fn is_empty(&self) -> bool {
        self.branches.is_empty()
    }

    /// Whether the founder is still the sole voter.
    pub fn is_founding(&self) -> bool {
        self.branches.contains_key(&Lineage::FOUNDING)
    }

    /// The installed and the proposed configurations of all lineages.
    pub fn iter_configurations(&self) -> impl Iterator<Item = &Arc<Configuration>> {
        self.branches.values().flat_map(Branch::iter_configurations)
    }

    /// The installed configuration of each lineage.
    pub fn iter_installed(&self) -> impl Iterator<Item = &Arc<Configuration>> {
        self.branches.values().flat_map(|branch| &branch.installed)
    }

    /// The proposal that any proposer finishes first.
    pub fn find_greatest_proposal(&self) -> Option<&Arc<Configuration>> {
        (self.branches.values().flat_map(|it| it.proposed.last())).max()
    }

    /// The greatest epoch; 0 if the history is empty.
    pub fn get_max_epoch(&self) -> Epoch {
        let epochs = self.iter_configurations().map(|it| it.epoch());
        epochs.max().unwrap_or(0)
    }

    /// The least history that both histories are part of.
    pub fn merge_with(&self, other: &Self) -> Self {
        if self == other || other.is_empty() {
            self.clone()
        } else if self.is_empty() {
            other.clone()
        } else {
            self.clone_branches()
                .chain(other.clone_branches())
                .collect()
        }
    }

    /// The history of the lineages that satisfy `is_selected`.
    pub fn select_lineages(&self, is_selected: impl Fn(&Lineage) -> bool) -> Self {
        if self.branches.keys().all(&is_selected) {
            return self.clone();
        }
        (self.clone_branches().filter(|it| is_selected(&it.0))).collect()
    }

    /// The history of the lineages that `other` lacks.
    pub(crate) fn select_absent_lineages(&self, other: &Self) -> Self {
        let is_absent = |lineage: &Lineage| !other.branches.contains_key(lineage);
        // The usual result needs no digest.
        match self.branches.keys().any(is_absent) {
            true => self.select_lineages(is_absent),
            false => Self::default(),
        }
    }

    pub(crate) fn clone_branches(&self) -> impl Iterator<Item = (Lineage, Branch)> {
        (self.branches.iter()).map(|(lineage, branch)| (*lineage, branch.clone()))
    }
}

/// A history for each address. Adjacent equal histories coalesce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "EncodedHistoryMap", try_from = "EncodedHistoryMap")]
pub struct HistoryMap(RingMap<VoterHistory>);

impl FromIterator<(AddressRange, VoterHistory)> for HistoryMap {
    fn from_iter<I: IntoIterator<Item = (AddressRange, VoterHistory)>>(entries: I) -> Self {
        let mut map = Self::default();
        for (range, history) in entries {
            map.insert(range, history);
        }
        map
    }
}

impl fmt::Display for HistoryMap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.iter()).try_for_each(|(range, history)| write!(formatter, " {range:?}: {history}"))
    }
}

impl HistoryMap {
    /// The history of `address`, which may be empty.
    pub fn get(&self, address: Address) -> &VoterHistory {
        self.0.get(address).unwrap_or(&EMPTY_HISTORY)
    }

    /// Replaces the histories in `range`.
    pub fn insert(&mut self, range: AddressRange, history: VoterHistory) {
        match history.is_empty() {
            true => self.0.remove(range),
            false => self.0.insert(range, history),
        }
    }

    /// Whether every history is empty.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// The histories that are not empty.
    pub fn iter(&self) -> impl Iterator<Item = (AddressRange, &VoterHistory)> {
        self.0.iter_range(AddressRange::FULL)
    }

    /// Divides all of `range` into parts with one history each, empty ones included.
    pub fn iter_parts(
        &self,
        range: AddressRange,
    ) -> impl Iterator<Item = (AddressRange, &VoterHistory)> {
        let gaps = self.0.iter_gaps(range).map(|gap| (gap, &*EMPTY_HISTORY));
        self.0.iter_range(range).chain(gaps)
    }

    /// The histories in `ranges`.
    pub fn clip_to_ranges(&self, ranges: &[AddressRange]) -> Self {
        let parts = ranges.iter().flat_map(|range| self.0.iter_range(*range));
        parts.map(|(part, it)| (part, it.clone())).collect()
    }

    /// The addresses that have a history, as the fewest ranges.
    pub fn list_ranges(&self) -> Vec<AddressRange> {
        RangeSet::from_iter(self.iter().map(|(range, _)| range)).list_ranges()
    }

    /// Merges `history` into `range`. Returns whether that changed anything.
    pub fn merge_history(&mut self, range: AddressRange, history: &VoterHistory) -> bool {
        let changes = Vec::from_iter(self.iter_parts(range).filter_map(|(part, current)| {
            let merged = current.merge_with(history);
            (merged != *current).then_some((part, merged))
        }));
        let has_changed = !changes.is_empty();
        for (part, merged) in changes {
            self.insert(part, merged);
        }
        has_changed
    }

    /// Merges each history of `other`.
    pub fn merge_map(&mut self, other: &Self) {
        for (range, history) in other.iter() {
            self.merge_history(range, history);
        }
    }
}
