//! The proposer: probe, propose, collect, spread and install.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::ranges::subtract_ranges;
use lumen_core::{AddressRange, PeerId};
use serde::{Deserialize, Serialize};

use crate::configuration::FOUNDING_EPOCH;
use crate::encoding::MAX_CONFIGURATION_COUNT;
use crate::{
    Ballot, Branch, Configuration, Epoch, HistoryMap, Lineage, Rule, Tally, Voter, VoterHistory,
    VoterState,
};

/// The answer to a probe.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeReply {
    /// A ballot for no work.
    pub ballot: Ballot,
    /// The greatest epoch in the peer's histories, vote floors and earlier reservations.
    pub used_epoch: Epoch,
}

/// The step before a proposal. No answer depends on it: it keeps a proposal from blocking a range,
/// as one would whose voters are gone, or have floors at its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Probe {
    epoch: Epoch,
    replies: BTreeMap<PeerId, ProbeReply>,
}

impl Probe {
    /// Starts a probe whose requests reserve `epoch`, or the first one after the founder's.
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch: epoch.max(FOUNDING_EPOCH + 1),
            replies: BTreeMap::new(),
        }
    }

    /// The epoch that the requests reserve, and that the proposal gets.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether `peer_id` has replied.
    pub fn has_reply(&self, peer_id: PeerId) -> bool {
        self.replies.contains_key(&peer_id)
    }

    /// Keeps the first reply of each peer, because a repeated request finds its own reservation.
    pub fn add_reply(&mut self, peer_id: PeerId, reply: ProbeReply) {
        self.replies.entry(peer_id).or_insert(reply);
    }

    /// The epoch with which the probe must be repeated, if a peer has seen its own.
    pub fn find_retry_epoch(&self) -> Option<Epoch> {
        let used_epoch = self.replies.values().map(|it| it.used_epoch).max()?;
        (used_epoch >= self.epoch).then_some(used_epoch.saturating_add(1))
    }

    /// The store and the process of `peer_id`, if it has replied. The empty ballot of a failed disk has neither.
    pub fn identify_voter(&self, peer_id: PeerId, machine_id: &Arc<str>) -> Option<Voter> {
        let ballot = &self.replies.get(&peer_id)?.ballot;
        (*ballot != Ballot::default()).then(|| Voter {
            peer_id,
            machine_id: machine_id.clone(),
            store_id: ballot.store_id,
            incarnation: ballot.incarnation,
        })
    }

    /// The configuration of `voters`, if the epoch is unused and a quorum of them has replied.
    pub fn create_configuration(&self, voters: Vec<Voter>) -> Option<Arc<Configuration>> {
        let configuration = Configuration::new(self.epoch, voters);
        let has_quorum = configuration.has_quorum(|voter| {
            let ballot = self.replies.get(&voter.peer_id).map(|it| &it.ballot);
            (ballot.filter(|it| it.store_id == voter.store_id)).map(|it| it.incarnation)
        });
        (has_quorum && self.find_retry_epoch().is_none()).then_some(configuration)
    }
}

impl VoterHistory {
    /// Adds `configuration` to the proposals of every lineage, which joins them. The founder's lineage
    /// becomes one with `lineage_id`, so that the founder's first disk image cannot continue it.
    ///
    /// Adds nothing if the greatest proposal has the same voters, or if there are many. Failing attempts
    /// would otherwise extend the history until no peer can decode it, not even from its own disk.
    pub fn add_proposal(&self, configuration: &Arc<Configuration>, lineage_id: u64) -> Self {
        if self.find_greatest_proposal().is_some_and(|proposal| {
            proposal.voters() == configuration.voters()
                || self.iter_configurations().count() >= MAX_CONFIGURATION_COUNT / 4
        }) {
            return self.clone();
        }
        let add_to_branch = |(mut lineage, mut branch): (Lineage, Branch)| {
            if lineage == Lineage::FOUNDING {
                lineage = Lineage::from_founder(lineage_id);
            }
            branch.proposed.insert(configuration.clone());
            (lineage, branch)
        };
        self.clone_branches().map(add_to_branch).collect()
    }

    /// The history with which a recovery begins.
    pub fn from_recovery(
        lineage: Lineage,
        configuration: &Arc<Configuration>,
        replaced_ids: BTreeSet<u64>,
    ) -> Self {
        let branch = Branch {
            installed: None,
            proposed: BTreeSet::from([configuration.clone()]),
            replaced_ids,
        };
        Self::from_iter([(lineage, branch)])
    }

    /// Installs the greatest proposal in the lineages that have it.
    fn install_greatest_proposal(&self) -> Self {
        let proposal = self.find_greatest_proposal();
        let install_in_branch = |(lineage, mut branch): (Lineage, Branch)| {
            if proposal.is_some_and(|it| branch.proposed.contains(it)) {
                branch.installed = proposal.cloned();
            }
            (lineage, branch)
        };
        self.clone_branches().map(install_in_branch).collect()
    }
}

/// One try to install the greatest proposals. It lives in memory only.
///
/// In the collect phase, a vote means that the proposer has all of the voter's records. In the spread
/// phase, it means that the voter has all records that the proposer had when that phase began.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    loss_count: u64,
    collected: HistoryMap,
    /// The tally of the current phase.
    pub tally: Tally,
}

impl Attempt {
    /// Starts to collect under the histories that `state` has in `ranges`.
    pub fn start_collect(state: &VoterState, ranges: &[AddressRange]) -> Self {
        let histories = state.ledger().histories().clip_to_ranges(ranges);
        Self::from_histories(state, histories)
    }

    /// Starts a recovery, whose collect phase asks every online holder and not the `tally`.
    pub fn from_histories(state: &VoterState, histories: HistoryMap) -> Self {
        let held_histories = histories.clip_to_ranges(&[state.held_range()]);
        Self {
            loss_count: state.loss_count(),
            collected: HistoryMap::default(),
            tally: Tally::from_histories(Rule::Read, held_histories),
        }
    }

    /// Starts to spread where the collect phase has had a quorum under a history with a proposal.
    pub fn start_spread(&mut self) {
        self.start_spread_under(self.tally.decided_histories().clone());
    }

    /// Starts to spread for a recovery, whose `collected` ranges have the records of every online holder.
    pub fn start_spread_under(&mut self, collected: HistoryMap) {
        let collected = collected.clip_to_ranges(&self.tally.histories().list_ranges());
        let parts = collected.iter();
        let parts = parts.filter(|(_, history)| history.find_greatest_proposal().is_some());
        self.collected = parts.map(|(range, it)| (range, it.clone())).collect();
        self.tally = Tally::from_histories(Rule::Spread, self.collected.clone());
    }

    /// Installs nothing in `ranges`.
    pub fn exclude_ranges(&mut self, ranges: impl IntoIterator<Item = AddressRange>) {
        let remaining_ranges = subtract_ranges(self.collected.list_ranges(), ranges);
        self.collected = self.collected.clip_to_ranges(&remaining_ranges);
    }

    /// Installs the proposals where the spread phase has had a quorum, and `state` has lost no record
    /// since the start. Returns the histories to send to the holders.
    ///
    /// A recovery installs nothing where `state` has reserved a greater epoch. The probe of a concurrent
    /// recovery thus either ends this one, or finds it installed.
    pub fn install_proposals(self, state: &mut VoterState) -> HistoryMap {
        let spread = (self.collected).clip_to_ranges(&self.tally.list_decided_ranges());
        let installed: HistoryMap = (spread.iter())
            .filter(|(range, _)| state.is_intact_since(*range, self.loss_count))
            .filter(|(range, history)| {
                history.iter_installed().next().is_some()
                    || state.ledger().get_used_epoch(*range) <= history.get_max_epoch()
            })
            .map(|(range, history)| (range, history.install_greatest_proposal()))
            .collect();
        state.merge_histories(&installed);
        installed
    }
}
