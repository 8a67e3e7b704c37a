//! One process's votes: its ledger, the part of it that is durable, and the range that it holds.

use std::collections::BTreeSet;

use lumen_core::ranges::{RangeSet, subtract_ranges};
use lumen_core::{AddressRange, IdPrefix, RingMap, Timestamp};

use crate::ballot::Vote;
use crate::encoding::{HistoryList, MAX_EPOCH};
use crate::ledger::EpochMap;
use crate::{Ballot, Epoch, HistoryMap, Incarnation, KnownHistories, Ledger, Lineage, Tally};

/// Each failed recovery leaves a lineage, and a ledger with too many could not be decoded.
const MAX_LINEAGE_COUNT: usize = 100;

/// The state of a voter before a piece of work.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OpenBallot {
    ranges: Vec<AddressRange>,
    held_range: AddressRange,
    stamps: HistoryMap,
    loss_count: u64,
}

/// The voter's side of the protocol.
///
/// The driver stores [`Self::ledger`] after each change, and then calls [`Self::mark_as_stored`].
/// Stamps show only what is stored. It deletes no record inside [`Self::held_range`], and none outside
/// it before the ledger is stored.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VoterState {
    incarnation: Incarnation,
    ledger: Ledger,
    stored_ledger: Ledger,
    held_range: AddressRange,
    loss_count: u64,
    /// The `loss_count` after the latest loss or withdrawal at each address.
    latest_losses: EpochMap,
}

impl VoterState {
    /// Starts a process with the stored `ledger`. It holds nothing until [`Self::try_set_held_range`],
    /// whose first range must cover [`Ledger::list_named_ranges`]: an earlier process may have voted there.
    pub fn new(ledger: Ledger, incarnation: Incarnation) -> Self {
        Self {
            incarnation,
            stored_ledger: ledger.clone(),
            ledger,
            held_range: AddressRange::EMPTY,
            loss_count: 0,
            latest_losses: EpochMap::default(),
        }
    }

    /// The current ledger, which may not be stored yet.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Raises [`Ledger::timestamp_bound`] to `timestamp`.
    pub fn raise_timestamp_bound(&mut self, timestamp: Timestamp) {
        self.ledger.timestamp_bound = self.ledger.timestamp_bound.max(timestamp);
    }

    /// The incarnation of this process.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// The addresses at which this peer votes.
    pub fn held_range(&self) -> AddressRange {
        self.held_range
    }

    /// Whether the current ledger is durable.
    pub fn is_stored(&self) -> bool {
        self.ledger == self.stored_ledger
    }

    /// Declares `ledger`, an earlier value of [`Self::ledger`], durable. Calls are in the order of the values.
    pub fn mark_as_stored(&mut self, ledger: Ledger) {
        self.stored_ledger = ledger;
    }

    /// Merges `histories` inside the held range, and outside it where they name this store.
    /// Returns whether the ledger has changed.
    pub fn merge_histories(&mut self, histories: &HistoryMap) -> bool {
        let mut has_changed = false;
        for (range, history) in histories.iter() {
            let ledger = &self.ledger;
            let known = ledger.histories.iter_parts(range);
            let known = known.filter(|it| !it.1.is_empty()).map(|it| it.0);
            let kept = (range.intersect(self.held_range).chain(known))
                .chain(ledger.iter_named_parts(range, history));
            for part in RangeSet::from_iter(kept).iter() {
                has_changed |= self.ledger.merge_history(part, history);
            }
        }
        has_changed
    }

    /// Changes the held range, and forgets the histories outside it that do not name this store.
    /// Returns false, and changes nothing, if `range` omits a held address at which the store is named.
    pub fn try_set_held_range(&mut self, range: AddressRange) -> bool {
        let named_ranges = self.ledger.list_named_ranges();
        let withdrawn_ranges = Vec::from_iter(self.held_range.subtract(range));
        let is_named = |part: &AddressRange| named_ranges.iter().any(|it| it.overlaps(*part));
        if withdrawn_ranges.iter().any(is_named) {
            return false;
        }
        self.held_range = range;
        (withdrawn_ranges.into_iter()).for_each(|part| self.count_loss(part));
        for part in subtract_ranges(vec![range.complement()], named_ranges) {
            self.ledger.forget_range(part);
        }
        true
    }

    /// Reports that the store has lost records in `range`. Call it before closing any ballot whose
    /// work can have missed them. If the process ends before the ledger is stored, the next reports it again.
    pub fn record_loss(&mut self, range: AddressRange) {
        self.ledger.record_loss(range);
        self.count_loss(range);
    }

    /// Like [`Self::record_loss`], for one record. Its address has its vote back after [`Self::record_return`].
    pub fn record_lost_record(&mut self, id: IdPrefix) {
        self.ledger.record_lost_record(id);
        self.count_loss(AddressRange::new(id.address(), 1));
    }

    /// Reports that the store durably has a lost record again.
    pub fn record_return(&mut self, id: IdPrefix) {
        if self.ledger.lost_records.remove(&id).is_some() {
            // Work that began earlier may have missed the record.
            self.count_loss(AddressRange::new(id.address(), 1));
        }
    }

    fn count_loss(&mut self, range: AddressRange) {
        self.loss_count += 1;
        self.latest_losses.raise_epoch(range, self.loss_count);
    }

    pub(crate) fn loss_count(&self) -> u64 {
        self.loss_count
    }

    /// Whether `range` has had no loss or withdrawal since `loss_count` was read.
    pub(crate) fn is_intact_since(&self, range: AddressRange, loss_count: u64) -> bool {
        self.latest_losses.get_max_epoch(range) <= loss_count
    }

    /// Makes `lineage` dormant or active in `range`.
    pub fn set_dormant(&mut self, range: AddressRange, lineage: Lineage, is_dormant: bool) {
        self.ledger.set_dormant(range, lineage, is_dormant);
    }

    /// See [`Ledger::require_spread_after_recoveries`].
    pub fn require_spread_after_recoveries(&mut self) {
        self.ledger.require_spread_after_recoveries();
    }

    /// Reports that the voters of `tally` have the store's records where it is decided. That counts for
    /// [`Ledger::unspread_ranges`] only where its histories had every active lineage.
    pub fn finish_spread(&mut self, tally: &Tally) {
        for (range, decided) in tally.decided_histories().iter() {
            let parts = self.ledger.histories.iter_parts(range);
            let covered = parts.filter(|(_, own)| own.select_absent_lineages(decided).is_empty());
            self.ledger.unspread_ranges =
                subtract_ranges(self.ledger.unspread_ranges.clone(), covered.map(|it| it.0));
        }
    }

    /// Call this before the work on `ranges`: a look-up, an index snapshot, or the storing of records.
    pub fn open_ballot(&self, ranges: &[AddressRange]) -> OpenBallot {
        OpenBallot {
            ranges: ranges.to_vec(),
            held_range: self.held_range,
            stamps: self.stored_ledger.histories.clip_to_ranges(ranges),
            loss_count: self.loss_count,
        }
    }

    /// Call this after the work is durable. The ballot has a vote where the history has not changed,
    /// and no record has been lost meanwhile.
    pub fn close_ballot(&self, open: &OpenBallot, known: &KnownHistories) -> Ballot {
        let (mut votes, mut stamps) = (RingMap::default(), BTreeSet::new());
        let histories = &self.stored_ledger.histories;
        for (range, stamp) in open.ranges.iter().flat_map(|it| histories.iter_parts(*it)) {
            let create_vote = |vote_floor| Vote {
                stamp: stamp.digest(),
                vote_floor,
            };
            if !stamp.is_empty() {
                votes.insert(range, create_vote(None));
                stamps.extend((!known.0.contains(&stamp.digest())).then_some(stamp));
            }
            let voted_parts = (open.stamps.iter_parts(range))
                .filter(|(_, earlier_stamp)| *earlier_stamp == stamp)
                .flat_map(|(part, _)| part.intersect(open.held_range))
                .flat_map(|part| self.ledger.vote_floors.iter_parts(part));
            for (part, vote_floor) in voted_parts {
                votes.insert(part, create_vote(Some(vote_floor)));
            }
        }
        for (range, epoch) in self.ledger.iter_lost_records() {
            votes.update_range(range, |it| {
                it.vote_floor = it.vote_floor.map(|floor| floor.max(epoch))
            });
        }
        if self.loss_count > open.loss_count {
            let losses = self.latest_losses.iter_parts(AddressRange::FULL);
            for (range, _) in losses.filter(|(_, loss_count)| *loss_count > open.loss_count) {
                votes.update_range(range, |vote| vote.vote_floor = None);
            }
        }
        let votes = votes.iter_range(AddressRange::FULL);
        Ballot {
            store_id: self.ledger.store_id(),
            incarnation: self.incarnation,
            votes: votes.map(|(range, vote)| (range, *vote)).collect(),
            histories: HistoryList(stamps.into_iter().cloned().collect()),
            dormant_histories: None,
            recovery_time: 0,
        }
    }

    /// Adds the dormant lineages in `ranges` to the `ballot` of a probe. Without them, a requester with an
    /// outdated configuration of such a lineage would take these votes for its quorum.
    pub fn attach_dormant_histories(&self, ballot: &mut Ballot, ranges: &[AddressRange]) {
        ballot.dormant_histories = Some(Box::new(
            self.ledger.dormant_histories.clip_to_ranges(ranges),
        ));
    }

    /// Reserves `epoch` in `ranges` for a probe, and returns [`ProbeReply::used_epoch`](crate::ProbeReply).
    /// Open the reply's ballot once the ledger is stored, so that it shows every earlier install.
    pub fn reserve_epoch(&mut self, ranges: &[AddressRange], epoch: Epoch) -> Epoch {
        let used_epochs = ranges.iter().map(|it| self.ledger.get_used_epoch(*it));
        let used_epoch = used_epochs.max().unwrap_or(0);
        for &range in ranges {
            (self.ledger.reserved_epochs).raise_epoch(range, epoch.min(MAX_EPOCH));
        }
        used_epoch
    }

    /// Merges the proposals of a recovery, unless a greater epoch shows that the voters may have moved
    /// to holders that the recovery does not ask. A withdrawal leaves that epoch only as a vote floor.
    /// A store that has lost its vote since an earlier try refuses too, so that the next one gets a new epoch.
    pub fn accept_recovery(&mut self, proposals: &HistoryMap) -> bool {
        (proposals.iter()).for_each(|(range, _)| self.ledger.forget_old_lineages(range));
        let is_accepted = proposals.iter().all(|(range, history)| {
            let mut parts = self.ledger.list_parts(range).into_iter();
            self.ledger.get_used_epoch(range) <= history.get_max_epoch()
                && self.ledger.get_max_vote_floor(range) < history.get_max_epoch()
                && parts.all(|(_, active, dormant)| {
                    active.branches().len() + dormant.branches().len() < MAX_LINEAGE_COUNT
                })
        });
        if is_accepted {
            // This recovery collects from the store, which thus need not spread its records.
            let unspread_ranges = self.ledger.unspread_ranges.clone();
            self.merge_histories(proposals);
            self.ledger.unspread_ranges = unspread_ranges;
        }
        is_accepted
    }
}
