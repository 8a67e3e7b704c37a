//! Counts the copies and the votes of each record of one attempt, and selects the peers to ask next.
//! No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::{AddressRange, IdPrefix, PeerId};
use lumen_quorum::{Ballot, BallotIndex, MAX_VOTER_COUNT, Tally};
use lumen_store::Replica;

use crate::membership::PeerRecord;
use crate::placement::REPLICA_COUNT;

/// Records, and the replicas of each of them.
pub(super) type Receipt = (Vec<IdPrefix>, Vec<Replica>);

pub(super) struct BatchTally {
    author_machine_id: Arc<str>,
    ids: Vec<IdPrefix>,
    pub votes: Tally,
    /// By `BallotIndex`: the signer, and the addresses that its slice covered during the work.
    signers: Vec<(Replica, Vec<AddressRange>)>,
    /// For each record, the ballots that acknowledge it, ascending.
    ballots_by_record: Vec<Vec<BallotIndex>>,
    saved_flags: Vec<bool>,
    /// The records that were saved since the last `take_receipts`.
    new_saved_indices: Vec<usize>,
}

impl BatchTally {
    /// `votes` has `Rule::Write`, covers the addresses of `ids`, and has no ballot.
    pub fn new(author_machine_id: Arc<str>, ids: Vec<IdPrefix>, votes: Tally) -> Self {
        Self {
            author_machine_id,
            votes,
            signers: Vec::new(),
            ballots_by_record: vec![Vec::new(); ids.len()],
            saved_flags: vec![false; ids.len()],
            new_saved_indices: Vec::new(),
            ids,
        }
    }

    /// Counts an acknowledgement of the records at `indices`. The ballot counts for no other record.
    pub fn add_acknowledgement(&mut self, replica: Replica, ballot: &Ballot, indices: &[usize]) {
        let ballot_index = self.votes.add_ballot(replica.peer_id, ballot);
        self.signers.push((replica, ballot.list_voted_ranges()));
        for &index in indices {
            self.ballots_by_record[index].push(ballot_index);
            if !self.saved_flags[index]
                && self.ballots_by_record[index].len() >= REPLICA_COUNT
                && self.has_quorum(index)
                && self.list_replicas(index, true).len() == REPLICA_COUNT
            {
                self.saved_flags[index] = true;
                self.new_saved_indices.push(index);
            }
        }
    }

    fn has_quorum(&self, index: usize) -> bool {
        let is_counted = |ballot| self.ballots_by_record[index].contains(&ballot);
        (self.votes).has_quorum_among(self.ids[index].address(), is_counted)
    }

    /// The ballots of the record's copies; with `needs_holder`, only of those inside a slice.
    fn iter_copies(&self, index: usize, needs_holder: bool) -> impl Iterator<Item = BallotIndex> {
        let address = self.ids[index].address();
        (self.ballots_by_record[index].iter().copied()).filter(move |&ballot| {
            !needs_holder || self.signers[ballot].1.iter().any(|it| it.contains(address))
        })
    }

    /// The first [`REPLICA_COUNT`] copies on distinct machines other than the author's.
    fn list_replicas(&self, index: usize, needs_holder: bool) -> Vec<BallotIndex> {
        let mut machine_ids = BTreeSet::from([&self.author_machine_id]);
        (self.iter_copies(index, needs_holder))
            .filter(|&ballot| machine_ids.insert(&self.signers[ballot].0.machine_id))
            .take(REPLICA_COUNT)
            .collect()
    }

    /// Whether the record has a quorum of voters, and holders on [`REPLICA_COUNT`] machines.
    pub fn is_saved(&self, index: usize) -> bool {
        self.saved_flags[index]
    }

    pub fn is_batch_saved(&self) -> bool {
        !self.saved_flags.contains(&false)
    }

    /// Whether the record is on [`REPLICA_COUNT`] machines besides the author's.
    pub fn is_replicated(&self, index: usize) -> bool {
        self.list_replicas(index, false).len() == REPLICA_COUNT
    }

    /// Whether all records at `indices` are replicated, and some are not saved.
    pub fn lack_only_quorum(&self, indices: &[usize]) -> bool {
        indices.iter().any(|&index| !self.is_saved(index))
            && indices.iter().all(|&index| self.is_replicated(index))
    }

    fn is_voter(&self, index: usize, peer_id: PeerId) -> bool {
        let history = self.votes.get_expected_history(self.ids[index].address());
        let mut voters = history.iter_configurations().flat_map(|it| it.voters());
        voters.any(|voter| voter.peer_id == peer_id)
    }

    /// Whether a copy at the holder `peer_id` would bring the record closer to its save.
    pub fn needs_holder(&self, index: usize, peer_id: PeerId) -> bool {
        self.is_voter(index, peer_id) || self.list_replicas(index, true).len() < REPLICA_COUNT
    }

    /// Whether a peer on another machine than the author's has responded.
    pub fn has_acknowledgement(&self) -> bool {
        (self.signers.iter()).any(|(replica, _)| replica.machine_id != self.author_machine_id)
    }

    pub fn has_copy(&self, index: usize, peer_id: PeerId) -> bool {
        (self.iter_copies(index, false)).any(|ballot| self.signers[ballot].0.peer_id == peer_id)
    }

    /// The records that were saved since the last call.
    pub fn take_receipts(&mut self) -> Vec<Receipt> {
        let indices = std::mem::take(&mut self.new_saved_indices);
        self.group_by_replicas(indices, true)
    }

    /// The records that are not saved, with the replicas that they have.
    pub fn list_unsaved_records(&self) -> Vec<Receipt> {
        let indices = (0..self.ids.len()).filter(|&index| !self.is_saved(index));
        self.group_by_replicas(indices.collect(), false)
    }

    fn group_by_replicas(&self, indices: Vec<usize>, needs_holder: bool) -> Vec<Receipt> {
        let mut groups = BTreeMap::<Vec<BallotIndex>, Vec<IdPrefix>>::new();
        for index in indices {
            let ballots = self.list_replicas(index, needs_holder);
            groups.entry(ballots).or_default().push(self.ids[index]);
        }
        let get_replica = |ballot: BallotIndex| self.signers[ballot].0.clone();
        (groups.into_iter())
            .map(|(ballots, ids)| (ids, ballots.into_iter().map(get_replica).collect()))
            .collect()
    }

    /// Removes from `candidates` the first holders that the records at `indices` need to be saved, if
    /// all of `awaited` acknowledge. A voter that satisfies `is_spare` is selected in any case.
    ///
    /// Other spares are selected up to the most voters that an address has, because the history may be
    /// unknown or outdated.
    pub fn select_holders(
        &self,
        indices: &[usize],
        candidates: &mut Vec<Arc<PeerRecord>>,
        awaited: &[Arc<PeerRecord>],
        is_spare: impl Fn(&PeerRecord) -> bool,
    ) -> Vec<Arc<PeerRecord>> {
        let spare_ids = candidates.iter().filter(|peer| is_spare(peer));
        let spare_ids = BTreeSet::from_iter(spare_ids.map(|peer| peer.peer_id()));
        let mut asked = awaited.to_vec();
        for &index in indices.iter().filter(|&&index| !self.is_saved(index)) {
            let address = self.ids[index].address();
            let can_add_copy = |peer: &PeerRecord| {
                peer.slice.range().contains(address) && !self.has_copy(index, peer.peer_id())
            };
            let history = self.votes.get_expected_history(address);
            let is_voter = |peer_id| self.is_voter(index, peer_id);
            let expects_quorum = |asked: &[Arc<PeerRecord>]| {
                let mut voters = asked.iter().filter(|peer| is_voter(peer.peer_id()));
                if !voters.any(|peer| can_add_copy(peer)) {
                    return self.has_quorum(index);
                }
                history.iter_configurations().all(|configuration| {
                    configuration.has_quorum(|voter| {
                        let peer = asked.iter().find(|peer| peer.peer_id() == voter.peer_id);
                        let has_copy = self.has_copy(index, voter.peer_id);
                        (peer.map(|peer| peer.incarnation))
                            .or(has_copy.then_some(voter.incarnation))
                    })
                })
            };
            candidates.retain(|peer| {
                let is_selected = is_voter(peer.peer_id())
                    && can_add_copy(peer)
                    && (spare_ids.contains(&peer.peer_id()) || !expects_quorum(&asked));
                asked.extend(is_selected.then(|| peer.clone()));
                !is_selected
            });
            let covering = asked.iter().filter(|peer| can_add_copy(peer));
            let mut machine_ids = self.list_expected_machines(index, true, covering);
            asked.extend(candidates.extract_if(.., |peer| {
                let replica_count = match spare_ids.contains(&peer.peer_id()) {
                    true => MAX_VOTER_COUNT,
                    false => REPLICA_COUNT,
                };
                machine_ids.len() <= replica_count
                    && can_add_copy(peer)
                    && machine_ids.insert(peer.machine_id.clone())
            }));
        }
        asked.split_off(awaited.len())
    }

    /// Removes from `candidates` the first peers that the records at `indices` need to be replicated,
    /// if all of `awaited` acknowledge. Their slices do not matter.
    pub fn select_temporary_holders(
        &self,
        indices: &[usize],
        candidates: &mut Vec<Arc<PeerRecord>>,
        awaited: &[Arc<PeerRecord>],
    ) -> Vec<Arc<PeerRecord>> {
        let mut asked = awaited.to_vec();
        for &index in indices {
            let mut machine_ids = self.list_expected_machines(index, false, asked.iter());
            asked.extend(candidates.extract_if(.., |peer| {
                machine_ids.len() <= REPLICA_COUNT && machine_ids.insert(peer.machine_id.clone())
            }));
        }
        asked.split_off(awaited.len())
    }

    /// The machines of the author, of the record's copies and of `asked`.
    fn list_expected_machines<'a>(
        &self,
        index: usize,
        needs_holder: bool,
        asked: impl Iterator<Item = &'a Arc<PeerRecord>>,
    ) -> BTreeSet<Arc<str>> {
        let copies = self.iter_copies(index, needs_holder);
        (copies.map(|ballot| self.signers[ballot].0.machine_id.clone()))
            .chain(asked.map(|peer| peer.machine_id.clone()))
            .chain([self.author_machine_id.clone()])
            .collect()
    }

    /// Retains those of `indices` whose records would have a quorum with `ballot` of `peer_id`.
    pub fn retain_decisive_indices(
        &self,
        peer_id: PeerId,
        ballot: &Ballot,
        indices: &mut Vec<usize>,
    ) {
        let mut votes = self.votes.clone();
        let ballot_index = votes.add_ballot(peer_id, ballot);
        indices.retain(|&index| {
            let is_counted = |it| it == ballot_index || self.ballots_by_record[index].contains(&it);
            votes.has_quorum_among(self.ids[index].address(), is_counted)
        });
    }

    /// The voters whose votes the records at `indices` lack, each with the records that it has
    /// acknowledged nevertheless: its stamp was behind, or its history changed during the work.
    pub fn list_missing_voters(&self, indices: &[usize]) -> BTreeMap<PeerId, Vec<usize>> {
        let add_indices = |(peer_id, ranges): (PeerId, Vec<AddressRange>)| {
            let mut indices = indices.to_vec();
            indices.retain(|&index| {
                let address = self.ids[index].address();
                !self.is_saved(index) && ranges.iter().any(|range| range.contains(address))
            });
            (!indices.is_empty()).then(|| {
                indices.retain(|&index| self.has_copy(index, peer_id));
                (peer_id, indices)
            })
        };
        let voters = self.votes.list_voters_to_ask().into_iter();
        voters.filter_map(add_indices).collect()
    }
}

#[cfg(test)]
pub(super) mod tests;
