//! What a peer stores about voters.

use std::collections::BTreeMap;

use lumen_core::ranges::{RangeSet, merge_ranges, split_at_boundaries, subtract_ranges};
use lumen_core::{AddressRange, IdPrefix, PeerId, RingMap, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Epoch, HistoryMap, Lineage, StoreId, VoterHistory};

/// A further loss counts as one of unknown records.
const MAX_LOST_RECORD_COUNT: usize = 4096;
/// A recovery makes a store forget the older ones.
const MAX_DORMANT_LINEAGE_COUNT: usize = 32;

/// An epoch for each address that only rises. The default is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct EpochMap(RingMap<Epoch>);

impl EpochMap {
    /// Divides all of `range` into parts with one epoch each.
    pub fn iter_parts(&self, range: AddressRange) -> impl Iterator<Item = (AddressRange, Epoch)> {
        let parts = self.0.iter_range(range).map(|(part, epoch)| (part, *epoch));
        parts.chain(self.0.iter_gaps(range).map(|gap| (gap, 0)))
    }

    pub fn get_max_epoch(&self, range: AddressRange) -> Epoch {
        self.iter_parts(range).map(|it| it.1).max().unwrap_or(0)
    }

    pub fn raise_epoch(&mut self, range: AddressRange, epoch: Epoch) {
        for (part, _) in Vec::from_iter(self.iter_parts(range).filter(|it| it.1 < epoch)) {
            self.0.insert(part, epoch);
        }
    }
}

/// The durable state of a voter. The store ID is stored with the rest, so that it ends with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    peer_id: PeerId,
    store_id: StoreId,
    pub(crate) histories: HistoryMap,
    /// The lineages that are left out of stamps, because a recovery has replaced them and they have no quorum.
    pub(crate) dormant_histories: HistoryMap,
    /// The origins of the lineages in the withdrawn ranges. They are never forgotten.
    pub(crate) former_origins: HistoryMap,
    /// The same for their latest recoveries, without configurations.
    pub(crate) former_recoveries: HistoryMap,
    pub(crate) unspread_ranges: Vec<AddressRange>,
    /// The store gives no vote in a configuration up to this epoch. It is never forgotten.
    pub(crate) vote_floors: EpochMap,
    /// The lost records whose IDs are known, each with the vote floor that holds at its address until it is back.
    pub(crate) lost_records: BTreeMap<IdPrefix, Epoch>,
    /// The greatest epoch that a proposer has announced.
    pub(crate) reserved_epochs: EpochMap,
    pub(crate) timestamp_bound: Timestamp,
}

impl Ledger {
    /// The ledger of a store that has never voted.
    pub fn new(peer_id: PeerId, store_id: StoreId) -> Self {
        Self {
            peer_id,
            store_id,
            histories: HistoryMap::default(),
            dormant_histories: HistoryMap::default(),
            former_origins: HistoryMap::default(),
            former_recoveries: HistoryMap::default(),
            unspread_ranges: Vec::new(),
            vote_floors: EpochMap::default(),
            lost_records: BTreeMap::new(),
            reserved_epochs: EpochMap::default(),
            timestamp_bound: Timestamp::MIN,
        }
    }

    /// The peer that the ledger belongs to.
    pub fn peer_id(&self) -> PeerId {
        self.peer_id
    }

    /// The ID of the store that the ledger describes.
    pub fn store_id(&self) -> StoreId {
        self.store_id
    }

    /// The histories without their dormant lineages.
    pub fn histories(&self) -> &HistoryMap {
        &self.histories
    }

    /// The dormant lineages.
    pub fn dormant_histories(&self) -> &HistoryMap {
        &self.dormant_histories
    }

    /// Where the store may have saved records that the present voters have never collected. It is
    /// not `complete` there until it has given its records to a quorum.
    pub fn unspread_ranges(&self) -> &[AddressRange] {
        &self.unspread_ranges
    }

    /// Adds `range` to [`Self::unspread_ranges`].
    pub fn require_spread(&mut self, range: AddressRange) {
        self.unspread_ranges = merge_ranges(self.unspread_ranges.iter().copied().chain([range]));
    }

    /// Requires a spread wherever a recovery may have abandoned records that the store has regained.
    pub fn require_spread_after_recoveries(&mut self) {
        for (range, history) in self.histories.clone().iter() {
            if history.branches().keys().any(|it| it.is_recovery()) {
                self.require_spread(range);
            }
        }
    }

    /// No own record with a later timestamp has had the store's vote.
    pub fn timestamp_bound(&self) -> Timestamp {
        self.timestamp_bound
    }

    /// Whether this peer is the only voter of the whole ring.
    pub fn is_sole_voter(&self) -> bool {
        self.histories
            .iter_parts(AddressRange::FULL)
            .all(|(_, history)| {
                let mut voters = history.iter_configurations().flat_map(|it| it.voters());
                history.get_max_epoch() > 0 && voters.all(|voter| voter.peer_id == self.peer_id)
            })
    }

    /// The addresses at which the store can vote, and whose records it must therefore keep.
    pub fn list_named_ranges(&self) -> Vec<AddressRange> {
        let parts = self.histories.iter();
        let parts = parts.flat_map(|(range, history)| self.iter_named_parts(range, history));
        RangeSet::from_iter(parts).list_ranges()
    }

    pub(crate) fn iter_named_parts(
        &self,
        range: AddressRange,
        history: &VoterHistory,
    ) -> impl Iterator<Item = AddressRange> {
        (self.vote_floors.iter_parts(range)).filter_map(|(part, vote_floor)| {
            (history.iter_configurations())
                .any(|it| it.admits_store(self.peer_id, self.store_id, vote_floor))
                .then_some(part)
        })
    }

    /// The records that the store must get back before it votes at their addresses.
    pub fn iter_lost_ids(&self) -> impl Iterator<Item = IdPrefix> {
        self.lost_records.keys().copied()
    }

    /// The address of each lost record, with its vote floor.
    pub(crate) fn iter_lost_records(&self) -> impl Iterator<Item = (AddressRange, Epoch)> {
        (self.lost_records.iter()).map(|(id, epoch)| (AddressRange::new(id.address(), 1), *epoch))
    }

    /// The greatest vote floor in `range`, those of lost records included.
    pub(crate) fn get_max_vote_floor(&self, range: AddressRange) -> Epoch {
        let lost_records = self.iter_lost_records().filter(|it| it.0.overlaps(range));
        (lost_records.map(|it| it.1)).fold(self.vote_floors.get_max_epoch(range), Epoch::max)
    }

    /// Whether `history` names this store, but a loss has ended its vote somewhere in `range`.
    pub fn has_lost_vote(&self, range: AddressRange, history: &VoterHistory) -> bool {
        let vote_floor = self.get_max_vote_floor(range);
        history.iter_installed().any(|installed| {
            let admits_floor = |floor| installed.admits_store(self.peer_id, self.store_id, floor);
            admits_floor(0) && !admits_floor(vote_floor)
        })
    }

    /// Divides `range` into parts with one active and one dormant history each.
    pub fn list_parts(
        &self,
        range: AddressRange,
    ) -> Vec<(AddressRange, VoterHistory, VoterHistory)> {
        let maps = [&self.histories, &self.dormant_histories];
        let boundaries = maps.iter().flat_map(|map| map.iter_parts(range));
        let parts = split_at_boundaries(range, boundaries.map(|it| it.0));
        let add_histories = |part: AddressRange| {
            let [active, dormant] = maps.map(|map| map.get(part.start()).clone());
            (part, active, dormant)
        };
        parts.into_iter().map(add_histories).collect()
    }

    /// The greatest epoch of a history, a vote floor or a reservation in `range`.
    pub(crate) fn get_used_epoch(&self, range: AddressRange) -> Epoch {
        let maps = [&self.histories, &self.dormant_histories];
        let histories = maps.into_iter().flat_map(|map| map.iter_parts(range));
        (histories.map(|(_, history)| history.get_max_epoch()))
            .chain([self.vote_floors.get_max_epoch(range)])
            .fold(self.reserved_epochs.get_max_epoch(range), Epoch::max)
    }

    /// Merges `history` into `range`. A dormant lineage stays dormant, and a new one that is already replaced
    /// starts so. Returns whether anything changed.
    pub(crate) fn merge_history(&mut self, range: AddressRange, history: &VoterHistory) -> bool {
        let mut has_changed = false;
        for (part, previous, dormant) in self.list_parts(range) {
            has_changed |= self.expose_own_image(&previous, history);
            let new = (history.select_absent_lineages(&previous)).select_absent_lineages(&dormant);
            let is_dormant = |lineage: &Lineage| {
                dormant.branches().contains_key(lineage)
                    || (new.branches().get(lineage))
                        .is_some_and(|it| previous.replaces_branch(lineage, it))
            };
            if !previous.is_empty()
                && (new.branches().keys()).any(|it| it.is_recovery() && !is_dormant(it))
            {
                self.require_spread(part);
            }
            let addition = history.select_lineages(is_dormant);
            has_changed |= self.dormant_histories.merge_history(part, &addition);
            let active = history.select_lineages(|lineage| !is_dormant(lineage));
            if self.histories.merge_history(part, &active) {
                self.coalesce_vote_floors(part);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Gives each part its greatest floor, those of lost records included, if that costs no vote.
    fn coalesce_vote_floors(&mut self, range: AddressRange) {
        for (part, active, dormant) in self.list_parts(range) {
            let configurations =
                (active.iter_configurations()).chain(dormant.iter_configurations());
            let min_epoch = configurations.map(|it| it.epoch()).min().unwrap_or(0);
            let is_obsolete = |id: &IdPrefix, epoch: &mut Epoch| {
                part.contains(id.address()) && *epoch < min_epoch
            };
            let max_floor = self.vote_floors.get_max_epoch(part);
            if max_floor < min_epoch {
                let obsolete = self.lost_records.extract_if(.., is_obsolete);
                let max_floor = obsolete.map(|it| it.1).fold(max_floor, Epoch::max);
                self.vote_floors.raise_epoch(part, max_floor);
            }
        }
    }

    /// Makes `lineage` dormant or active in `range`.
    pub(crate) fn set_dormant(&mut self, range: AddressRange, lineage: Lineage, is_dormant: bool) {
        for (part, active, dormant) in self.list_parts(range) {
            let (source, destination) = match is_dormant {
                true => (&mut self.histories, &mut self.dormant_histories),
                false => (&mut self.dormant_histories, &mut self.histories),
            };
            let history = if is_dormant { active } else { dormant };
            source.insert(part, history.select_lineages(|it| *it != lineage));
            destination.merge_history(part, &history.select_lineages(|it| *it == lineage));
        }
    }

    /// Ends the store's votes in `range` for every configuration that it knows.
    pub(crate) fn record_loss(&mut self, range: AddressRange) {
        for (part, active, dormant) in self.list_parts(range) {
            let epoch = active.get_max_epoch().max(dormant.get_max_epoch());
            self.vote_floors.raise_epoch(part, epoch);
        }
    }

    /// Like [`Self::record_loss`] for the address of `id`, but only until the record is back.
    pub(crate) fn record_lost_record(&mut self, id: IdPrefix) {
        if self.lost_records.len() >= MAX_LOST_RECORD_COUNT {
            return self.record_loss(AddressRange::FULL);
        }
        let maps = [&self.histories, &self.dormant_histories];
        let epoch = maps.map(|map| map.get(id.address()).get_max_epoch());
        let epoch = epoch.into_iter().chain(self.lost_records.get(&id).copied());
        if let Some(epoch @ 1..) = epoch.max() {
            self.lost_records.insert(id, epoch);
        }
    }

    /// Forgets the oldest dormant lineages in `range` beyond the limit, as [`Self::forget_range`] would. Only
    /// those whose epochs are below all active ones qualify, so that their floor ends no other active vote.
    pub(crate) fn forget_old_lineages(&mut self, range: AddressRange) {
        for (part, active, dormant) in self.list_parts(range) {
            let get_epoch =
                |lineage: &Lineage| dormant.select_lineages(|it| it == lineage).get_max_epoch();
            let mut epochs = Vec::from_iter(dormant.branches().keys().map(get_epoch));
            epochs.sort_unstable();
            let Some(&floor) = epochs.iter().rev().nth(MAX_DORMANT_LINEAGE_COUNT) else {
                continue;
            };
            if active.iter_configurations().all(|it| it.epoch() > floor) {
                let forgotten = dormant.select_lineages(|it| get_epoch(it) <= floor);
                (self.former_origins).merge_history(part, &forgotten.list_origins());
                self.vote_floors.raise_epoch(part, floor);
                (self.dormant_histories).insert(part, dormant.select_absent_lineages(&forgotten));
            }
        }
    }

    /// Forgets the histories in `range`, where none names the store, except for their origins and recoveries.
    /// The floor keeps it from voting under an earlier history that a stale requester sends.
    pub(crate) fn forget_range(&mut self, range: AddressRange) {
        for (part, active, dormant) in self.list_parts(range) {
            (self.former_origins).merge_history(part, &active.merge_with(&dormant).list_origins());
            for (part, former) in self.former_recoveries.clone().iter_parts(part) {
                (self.former_recoveries).insert(part, former.merge_with(&active).list_recoveries());
            }
            let epochs = active.iter_installed().map(|it| it.epoch());
            (self.vote_floors).raise_epoch(part, epochs.fold(dormant.get_max_epoch(), Epoch::max));
        }
        (self.lost_records).retain(|id, _| !range.contains(id.address()));
        self.histories.insert(range, VoterHistory::default());
        self.dormant_histories
            .insert(range, VoterHistory::default());
        self.reserved_epochs.0.remove(range);
        self.unspread_ranges = subtract_ranges(std::mem::take(&mut self.unspread_ranges), [range]);
    }
}
