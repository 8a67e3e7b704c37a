//! Counts the ballots of one operation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::ranges::{RangeSet, split_at_boundaries};
use lumen_core::{Address, AddressRange, PeerId, RingMap};

use crate::history::HistoryDigest;
use crate::lineage::RequiredLineages;
use crate::{
    Ballot, Configuration, Epoch, HistoryMap, Incarnation, KnownHistories, Ledger, Lineage,
    StoreId, Voter, VoterHistory,
};

/// What an operation needs of a vote's stamp. H is the merge of all stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    /// A quorum of each configuration in H, with stamps that contain it. A sole voter saves nothing.
    Write,
    /// A quorum of each configuration in H, with stamps that equal H: a miss, a step of a listing, a
    /// catch-up or a proposer's collect phase.
    Read,
    /// A quorum of the greatest proposal of the initial history, with stamps that contain it.
    Spread,
    /// A quorum of each configuration in H, with any stamps. It proves nothing about records.
    Probe,
}

/// The position of a ballot among those that a [`Tally`] has been given.
pub type BallotIndex = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ReceivedBallot {
    peer_id: PeerId,
    store_id: StoreId,
    incarnation: Incarnation,
    /// The stamp and the vote floor.
    votes: RingMap<(VoterHistory, Option<Epoch>)>,
}

/// The state of one operation. It must be given only ballots that were opened after it began.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally {
    rule: Rule,
    ranges: RangeSet,
    undecided: RangeSet,
    /// Whom to ask first. No result depends on these.
    hints: HistoryMap,
    required_lineages: RequiredLineages,
    /// What the voters must merge before their work.
    initial: HistoryMap,
    histories: HistoryMap,
    /// The history under which each address was decided.
    decided: HistoryMap,
    known: BTreeMap<HistoryDigest, VoterHistory>,
    ballots: Vec<ReceivedBallot>,
    /// The addresses at which a vote of `ballots` starts or ends.
    vote_boundaries: BTreeSet<Address>,
    is_founder_accepted: bool,
}

impl Tally {
    /// Starts an operation on `ranges`. `hints` may be outdated.
    pub fn new(rule: Rule, ranges: &[AddressRange], hints: HistoryMap) -> Self {
        let known = (hints.iter().map(|(_, it)| it.clone())).chain([VoterHistory::default()]);
        let ranges = RangeSet::from_iter(ranges.iter().copied());
        Self {
            rule,
            undecided: ranges.clone(),
            ranges,
            known: known.map(|history| (history.digest(), history)).collect(),
            hints,
            required_lineages: RequiredLineages::default(),
            initial: HistoryMap::default(),
            histories: HistoryMap::default(),
            decided: HistoryMap::default(),
            ballots: Vec::new(),
            vote_boundaries: BTreeSet::new(),
            is_founder_accepted: false,
        }
    }

    /// Starts an operation of the peer with `ledger`, which needs a quorum of every lineage that this
    /// peer knows, whatever the stamps show. `hints` count where the ledger has no history.
    pub fn from_ledger(
        rule: Rule,
        ranges: &[AddressRange],
        ledger: &Ledger,
        mut hints: HistoryMap,
    ) -> Self {
        let required_lineages = RequiredLineages::from_ledger(rule, ranges, ledger);
        for (range, history) in required_lineages.active.iter() {
            hints.insert(range, history.clone());
        }
        Self {
            required_lineages,
            ..Self::new(rule, ranges, hints)
        }
    }

    /// Starts an operation on the ranges of `initial`, which becomes a part of H.
    pub fn from_histories(rule: Rule, initial: HistoryMap) -> Self {
        Self {
            histories: initial.clone(),
            initial: initial.clone(),
            ..Self::new(rule, &initial.list_ranges(), initial)
        }
    }

    /// Makes the ledger of [`Self::from_ledger`] only a hint, for a probe that compares histories.
    pub fn ignore_own_lineages(&mut self) {
        self.required_lineages = RequiredLineages::default();
    }

    /// Merges `histories` into H, as a stamp would be.
    pub fn add_histories(&mut self, histories: &HistoryMap) {
        let ranges = self.ranges.list_ranges();
        self.histories.merge_map(&histories.clip_to_ranges(&ranges));
        let merged = self.histories.iter();
        (self.known).extend(merged.map(|(_, history)| (history.digest(), history.clone())));
    }

    /// H: the merge of all stamps.
    pub fn histories(&self) -> &HistoryMap {
        &self.histories
    }

    /// H at the time at which each address was decided.
    pub fn decided_histories(&self) -> &HistoryMap {
        &self.decided
    }

    /// What the next request says it knows.
    pub fn get_known_histories(&self) -> KnownHistories {
        self.get_known_histories_in(&self.ranges.list_ranges())
    }

    /// Like [`Self::get_known_histories`], for a request that covers only `ranges`.
    pub fn get_known_histories_in(&self, ranges: &[AddressRange]) -> KnownHistories {
        let parts = ranges.iter().flat_map(|it| self.iter_expected_parts(*it));
        let histories = parts.map(|(_, it)| it).filter(|it| !it.is_empty());
        KnownHistories(histories.map(VoterHistory::digest).collect())
    }

    /// Whether `ballot` needs no attached history.
    pub fn knows_stamps(&self, ballot: &Ballot) -> bool {
        (ballot.votes.iter()).all(|(_, vote)| self.known.contains_key(&vote.stamp))
    }

    /// Merges the stamps of `ballot` into H, and counts again.
    pub fn add_ballot(&mut self, peer_id: PeerId, ballot: &Ballot) -> BallotIndex {
        let attached = ballot.histories.0.iter();
        (self.known).extend(attached.map(|history| (history.digest(), history.clone())));
        let mut votes = RingMap::default();
        for (range, vote) in &ballot.votes {
            let Some(stamp) = self.known.get(&vote.stamp) else {
                continue;
            };
            for part in self.ranges.iter_overlaps(*range) {
                votes.insert(part, (stamp.clone(), vote.vote_floor));
                self.histories.merge_history(part, stamp);
                for (part, missing) in self.required_lineages.iter_missing(part, stamp) {
                    self.histories.merge_history(part, &missing);
                }
            }
        }
        for (range, dormant) in ballot.dormant_histories.iter().flat_map(|it| it.iter()) {
            for (part, history) in self.histories.clip_to_ranges(&[range]).iter() {
                let shared = dormant.select_lineages(|it| history.branches().contains_key(it));
                self.histories.merge_history(part, &shared);
            }
        }
        let merged = self.histories.iter();
        (self.known).extend(merged.map(|(_, history)| (history.digest(), history.clone())));
        let vote_ranges = votes.iter_range(AddressRange::FULL).map(|(range, _)| range);
        (self.vote_boundaries).extend(vote_ranges.flat_map(|it| [it.start(), it.end()]));
        self.ballots.push(ReceivedBallot {
            peer_id,
            store_id: ballot.store_id,
            incarnation: ballot.incarnation,
            votes,
        });
        self.count_votes();
        self.ballots.len() - 1
    }

    /// Gives `ballot`, which was added, the histories of its stamps that `known` lacks, as a peer must that
    /// relays ballots to a requester. It adds them to `known`, so the requester counts in this order.
    pub fn attach_histories(&self, ballot: &mut Ballot, known: &mut KnownHistories) {
        let stamps =
            (ballot.votes.iter()).filter_map(|(_, it)| self.known.get_key_value(&it.stamp));
        let unknown = stamps.filter(|(digest, _)| known.0.insert(**digest));
        ballot.histories.0 = unknown.map(|(_, history)| history.clone()).collect();
    }

    /// Lets the founder's sole vote count. Call it once every online holder has sent a ballot: a founder
    /// that runs on its first disk image is exposed only by their histories.
    pub fn accept_founder(&mut self) {
        self.is_founder_accepted = true;
        self.count_votes();
    }

    /// Whether every address has had a quorum.
    pub fn is_decided(&self) -> bool {
        self.undecided.is_empty()
    }

    /// The addresses that have had no quorum yet.
    pub fn list_undecided_ranges(&self) -> Vec<AddressRange> {
        self.undecided.list_ranges()
    }

    /// The addresses that have had a quorum. A later change of H does not undo that.
    pub fn list_decided_ranges(&self) -> Vec<AddressRange> {
        self.decided.list_ranges()
    }

    /// Whether the ballots that satisfy `is_counted` are a quorum at `address`.
    pub fn has_quorum_among(
        &self,
        address: Address,
        is_counted: impl Fn(BallotIndex) -> bool,
    ) -> bool {
        let history = self.histories.get(address);
        let is_eligible = match self.rule {
            Rule::Write => history
                .iter_configurations()
                .any(|it| it.voters().len() > 1),
            Rule::Spread => return self.has_spread_quorum(address, is_counted),
            Rule::Read | Rule::Probe => !history.is_founding() || self.is_founder_accepted,
        };
        is_eligible
            && history.iter_installed().next().is_some()
            && (history.branches().keys())
                .all(|lineage| self.has_lineage_quorum(address, *lineage, &is_counted))
    }

    /// Whether `lineage` by itself has a quorum at `address`. An unfinished recovery needs one of its
    /// proposals, because it may be installed elsewhere.
    pub fn has_lineage_quorum(
        &self,
        address: Address,
        lineage: Lineage,
        is_counted: impl Fn(BallotIndex) -> bool,
    ) -> bool {
        let branch = self.histories.get(address).branches().get(&lineage);
        branch.is_some_and(|branch| {
            branch.iter_configurations().next().is_some()
                && (branch.iter_configurations())
                    .all(|it| self.has_configuration_quorum(address, lineage, it, &is_counted))
        })
    }

    fn has_spread_quorum(
        &self,
        address: Address,
        is_counted: impl Fn(BallotIndex) -> bool,
    ) -> bool {
        let required = self.list_required_configurations(address);
        !required.is_empty()
            && (required.into_iter()).all(|(lineage, it)| {
                self.has_configuration_quorum(address, lineage, it, &is_counted)
            })
    }

    fn has_configuration_quorum(
        &self,
        address: Address,
        lineage: Lineage,
        configuration: &Arc<Configuration>,
        is_counted: &impl Fn(BallotIndex) -> bool,
    ) -> bool {
        configuration.has_quorum(|voter| {
            self.iter_votes(address, lineage, configuration, voter)
                .filter(|index| is_counted(*index))
                .map(|index| self.ballots[index].incarnation)
        })
    }

    /// The ballots of `voter` that count for `configuration` at `address`.
    fn iter_votes(
        &self,
        address: Address,
        lineage: Lineage,
        configuration: &Arc<Configuration>,
        voter: &Voter,
    ) -> impl Iterator<Item = BallotIndex> {
        let is_valid_stamp = move |stamp: &VoterHistory| match self.rule {
            Rule::Read => stamp == self.histories.get(address),
            Rule::Write | Rule::Spread => {
                (stamp.branches().get(&lineage)).is_some_and(|it| it.contains(configuration))
            }
            Rule::Probe => true,
        };
        let is_valid = move |ballot: &ReceivedBallot| match ballot.votes.get(address) {
            Some((stamp, Some(vote_floor))) => {
                configuration.admits_store(ballot.peer_id, ballot.store_id, *vote_floor)
                    && is_valid_stamp(stamp)
            }
            _ => false,
        };
        let ballots = self.ballots.iter().enumerate();
        ballots.filter_map(move |(index, ballot)| {
            (ballot.peer_id == voter.peer_id && is_valid(ballot)).then_some(index)
        })
    }

    /// The configurations that need a quorum at `address`; those of the hint while H is empty there.
    fn list_required_configurations(
        &self,
        address: Address,
    ) -> Vec<(Lineage, &Arc<Configuration>)> {
        let history = match (self.rule, self.histories.get(address)) {
            (Rule::Spread, _) => self.initial.get(address),
            (_, history) if history.is_empty() => self.hints.get(address),
            (_, history) => history,
        };
        let spread_target = history.find_greatest_proposal();
        (history.branches().iter())
            .flat_map(|(lineage, branch)| branch.iter_configurations().map(|it| (*lineage, it)))
            .filter(|(_, it)| self.rule != Rule::Spread || Some(*it) == spread_target)
            .collect()
    }

    /// H at `address`, or the hint where H is empty. It tells only whom to ask.
    pub fn get_expected_history(&self, address: Address) -> &VoterHistory {
        match self.histories.get(address) {
            history if history.is_empty() => self.hints.get(address),
            history => history,
        }
    }

    /// Divides `range` by H, or by the hints where H is empty.
    fn iter_expected_parts(
        &self,
        range: AddressRange,
    ) -> impl Iterator<Item = (AddressRange, &VoterHistory)> {
        (self.histories.iter_parts(range)).flat_map(|(part, history)| match history.is_empty() {
            true => Vec::from_iter(self.hints.iter_parts(part)),
            false => vec![(part, history)],
        })
    }

    /// Divides the undecided addresses so that each history and each ballot is uniform in a part.
    pub fn list_undecided_parts(&self) -> Vec<AddressRange> {
        let split_range = |range: AddressRange| {
            let last_address = range.end().wrapping_sub(1);
            let votes = (self.vote_boundaries.range(range.start()..=last_address))
                .map(|&start| AddressRange::new(start, u64::from(last_address - start) + 1));
            let histories = self.iter_expected_parts(range);
            let histories = histories.chain(self.initial.iter_parts(range));
            split_at_boundaries(range, votes.chain(histories.map(|it| it.0)))
        };
        self.undecided.iter().flat_map(split_range).collect()
    }

    fn count_votes(&mut self) {
        for part in self.list_undecided_parts() {
            if self.has_quorum_among(part.start(), |_| true) {
                let history = self.histories.get(part.start());
                self.decided.insert(part, history.clone());
                self.undecided.remove(part);
            }
        }
    }

    /// Every voter with its ranges: by H, or by the hints where H is empty.
    pub fn list_voters(&self) -> BTreeMap<PeerId, Vec<AddressRange>> {
        let parts = (self.ranges.iter()).flat_map(|range| self.iter_expected_parts(range));
        group_by_peer(parts.flat_map(|(part, history)| {
            let voters = history.iter_configurations().flat_map(|it| it.voters());
            voters.map(move |voter| (voter.peer_id, part))
        }))
    }

    /// The voters that have no vote in an undecided part, with that part.
    pub fn list_missing_votes(&self) -> Vec<(&Voter, AddressRange)> {
        let mut missing = Vec::new();
        for part in self.list_undecided_parts() {
            for (lineage, configuration) in self.list_required_configurations(part.start()) {
                let lacks_vote = |voter: &&Voter| {
                    let mut votes = self.iter_votes(part.start(), lineage, configuration, voter);
                    votes.next().is_none()
                };
                let voters = configuration.voters().iter().filter(lacks_vote);
                missing.extend(voters.map(|voter| (voter, part)));
            }
        }
        missing
    }

    /// Whether the ballot of `voter` shows that its store has lost its vote at `address`.
    pub fn has_lost_vote(&self, voter: &Voter, address: Address) -> bool {
        self.find_latest_ballot(voter.peer_id)
            .is_some_and(|ballot| {
                let vote_floor = ballot.votes.get(address).and_then(|vote| vote.1);
                let vote_floor = vote_floor.unwrap_or(0);
                (self.list_required_configurations(address).iter())
                    .all(|(_, it)| !it.admits_store(ballot.peer_id, ballot.store_id, vote_floor))
            })
    }

    /// [`Self::list_missing_votes`] by peer, without the stores that are known to have lost their votes.
    pub fn list_voters_to_ask(&self) -> BTreeMap<PeerId, Vec<AddressRange>> {
        let missing = self.list_missing_votes().into_iter();
        let missing = missing.filter(|(voter, part)| !self.has_lost_vote(voter, part.start()));
        group_by_peer(missing.map(|(voter, part)| (voter.peer_id, part)))
    }

    /// Whether some undecided address has neither a history nor a hint, or only the founder's.
    pub fn lacks_voters(&self) -> bool {
        let mut parts = (self.undecided.iter()).flat_map(|it| self.iter_expected_parts(it));
        parts.any(|(_, history)| history.get_max_epoch() == 0 || history.is_founding())
    }

    /// Whether `peer_id` has sent a ballot.
    pub fn has_ballot(&self, peer_id: PeerId) -> bool {
        self.find_latest_ballot(peer_id).is_some()
    }

    fn find_latest_ballot(&self, peer_id: PeerId) -> Option<&ReceivedBallot> {
        self.ballots.iter().rfind(|it| it.peer_id == peer_id)
    }

    /// Whether `peer_id` must merge H before it is asked again: as a voter, it lacks a part of H, or
    /// has sent no ballot while there is an initial history, unless the collect before a spread has sent that.
    pub fn is_stamp_behind(&self, peer_id: PeerId) -> bool {
        let Some(ballot) = self.find_latest_ballot(peer_id) else {
            return !self.initial.is_empty() && self.rule != Rule::Spread;
        };
        self.histories.iter().any(|(range, history)| {
            let mut voters = history.iter_configurations().flat_map(|it| it.voters());
            voters.any(|voter| voter.peer_id == peer_id)
                && (ballot.votes.iter_range(range).any(|it| it.1.0 != *history)
                    || ballot.votes.iter_gaps(range).next().is_some())
        })
    }
}

fn group_by_peer(
    parts: impl Iterator<Item = (PeerId, AddressRange)>,
) -> BTreeMap<PeerId, Vec<AddressRange>> {
    let mut groups = BTreeMap::<PeerId, RangeSet>::new();
    for (peer_id, part) in parts {
        groups.entry(peer_id).or_default().insert(part);
    }
    let groups = groups.into_iter();
    groups.map(|(id, set)| (id, set.list_ranges())).collect()
}
