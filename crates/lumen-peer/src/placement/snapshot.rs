//! Applies the length rules to one view of the neighborhood.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, AddressRange, ChunkState, PeerId, RING_LENGTH, Slice};
use lumen_quorum::{MIN_VOTER_COUNT, RESILIENT_VOTER_COUNT};

use super::lengths::{STALLED_MAX_SLICE_LENGTH, URGENT_GRACE_PERIOD};
use super::{
    HANDOFF_MACHINE_COUNT, MIN_WRITABLE_MACHINE_COUNT, Sizer, SizingInput, Successor,
    compute_chunk_length, compute_grace_period, compute_repair_length, compute_repair_threshold,
    compute_required_length, measure_length_through, round_outward,
};
use crate::membership::{MAX_REQUIRED_PEERS, Neighborhood, PeerRecord};
use lumen_core::ranges::{
    iter_acknowledging_ranges, iter_complete_ranges, merge_ranges, split_at_boundaries,
    subtract_ranges,
};

/// How long a range without a quorum must have had too few holders before a slice grows over it.
const MIN_SHORTAGE_WITHOUT_QUORUM: Duration = Duration::from_mins(10);
/// The same for a range with a complete holder, which may not yet have noticed that the quorum is
/// lost. After a heal, the other holders appear meanwhile.
const MIN_SHORTAGE_WITH_QUORUM: Duration = Duration::from_secs(20);

/// With this many holders and a quorum, a range waits out the partition that a mass loss suggests.
const SUFFICIENT_COUNT_AFTER_MASS_LOSS: usize = 6;

/// No slice grows for this long after a mass loss or its end, while the neighbors' records do not yet show
/// which ranges have a quorum. It does not apply to a loss of fewer neighbors than [`MIN_UNSETTLING_LOSS_COUNT`].
const MASS_LOSS_SETTLING_DELAY: Duration = Duration::from_secs(45);
const MIN_UNSETTLING_LOSS_COUNT: usize = 8;

/// A slice that has never been complete is at most this multiple of the neighbors' median length.
const MAX_FIRST_LENGTH_FACTOR: u64 = 4;

/// A peer votes within this multiple of its required length.
const MAX_VOTING_LENGTH_FACTOR: u64 = 2;

/// A holder counts for the withdrawal of a farther peer within this multiple of its `max_slice_length`, where
/// it still has room for most records. If it is among the nearest holders, it cannot withdraw itself.
const MAX_HOLDER_LENGTH_FACTOR: u64 = 2;

static NO_PEERS: BTreeSet<PeerId> = BTreeSet::new();

/// A peer and its neighborhood at one instant.
#[derive(Clone, Copy)]
pub struct NeighborhoodSnapshot<'a> {
    /// The peer's position.
    pub position: Address,
    /// The peer's machine.
    pub machine_id: &'a str,
    /// The network's replication parameter.
    pub replication: u8,
    /// A neighborhood that is known.
    pub neighborhood: &'a Neighborhood,
    /// Whether the peer's link or processor is saturated.
    pub is_saturated: bool,
    /// Whether an operator has just run `lumen recover`, and so declared the missing holders lost.
    pub has_recent_recovery: bool,
    /// The present slice.
    pub slice: &'a Slice,
    /// The present length, before rounding.
    pub length: u64,
    /// The length through the last address of the slice at which the store has ever been complete.
    pub stored_length: u64,
    /// The result of [`compute_max_slice_length`](super::compute_max_slice_length).
    pub max_slice_length: u64,
}

/// The result of [`NeighborhoodSnapshot::compute_target`].
#[derive(Clone, Copy, Debug)]
pub struct SliceTarget {
    /// The length that the slice should have now.
    pub length: u64,
    /// The part of `length` in which the peer offers to vote. The rest is hysteresis, far from the other holders.
    pub voting_length: u64,
    /// The length within which it is one of the nearest machines, without which no other can withdraw.
    pub essential_length: u64,
    /// Whether it grows further once a short delay or the grace period has passed.
    pub is_growth_pending: bool,
    /// Whether the present length suffices, whatever the peers outside the slice do.
    pub is_sufficient: bool,
}

/// The result of [`NeighborhoodSnapshot::find_shortfall`].
#[derive(Default)]
struct Shortfall {
    /// The length to which the slice grows once `grace_period` has passed.
    repair_length: u64,
    grace_period: Duration,
    /// Whether a shortage with a quorum is too recent to be repaired.
    is_undecided: bool,
}

impl NeighborhoodSnapshot<'_> {
    /// Advances `sizer` by the online time `elapsed` since the previous call.
    pub fn compute_target(&self, sizer: &mut Sizer, elapsed: Duration) -> SliceTarget {
        let Self {
            neighborhood,
            length,
            max_slice_length,
            ..
        } = *self;
        let affordable_length = length.min(max_slice_length);
        let mut required_length = self.compute_length(self.replication, &NO_PEERS);
        let max_required_length = self.find_successor_distance(MAX_REQUIRED_PEERS);
        if required_length == self.get_known_length() && max_required_length.is_none() {
            // The true value lies beyond the known range, which is no reason to shrink.
            required_length = required_length.max(affordable_length);
        }
        // The nearest machines cover an address whoever else does, because withdrawals need them.
        // Writes that lack holders do not wait for suspicions to expire.
        let writable_length = self.compute_length(
            MIN_WRITABLE_MACHINE_COUNT as u8,
            self.get_credible_suspicions(),
        );
        required_length = required_length.max(writable_length);
        // A disk that has recovered may fail again, so it is no reason to shrink.
        let neighbors = &neighborhood.neighbors;
        let replaced_ids =
            sizer.retain_replaced_ids(|id| neighbors.iter().any(|peer| peer.peer_id() == id));
        if !replaced_ids.is_empty() {
            let replacement_length = self.compute_length(self.replication, &replaced_ids);
            required_length = required_length.max(replacement_length.min(affordable_length));
        }
        let threshold = compute_repair_threshold(self.replication);
        let shortfall = self.find_shortfall(sizer, elapsed, threshold, writable_length);
        let repair_length = shortfall.repair_length;
        let mut target_length = sizer.compute_target_length(SizingInput {
            elapsed,
            length,
            required_length,
            repair_length,
            max_slice_length,
            grace_period: shortfall.grace_period,
            is_syncing: self.slice.get_lowest_state(self.slice.range())
                == Some(ChunkState::Syncing),
        });
        // On one side of a partition, the nearest machines span a multiple of their usual length.
        if sizer.update_provisional_join(self.is_quorum_missing()) {
            let machine_count = self.replication.min(SUFFICIENT_COUNT_AFTER_MASS_LOSS as u8);
            let provisional_length = self.compute_length(machine_count, &NO_PEERS);
            let max_length = (provisional_length.max(writable_length)).max(length);
            target_length = target_length.min(max_length);
        }
        // The hysteresis saves fetching a range again, so it does not apply to one not yet fetched.
        if target_length > self.stored_length {
            let needed_length = match sizer.has_grown {
                true => {
                    (self.compute_growth_length(threshold).max(writable_length)).max(repair_length)
                }
                false => required_length,
            };
            target_length = target_length.min(needed_length.max(self.stored_length));
        }
        // A view that has a gap, as after slow look-ups, must not give a new peer much of the ring.
        if self.stored_length == 0
            && let Some(median_length) = self.find_median_slice_length()
        {
            target_length = target_length.min(MAX_FIRST_LENGTH_FACTOR * median_length);
        }
        // With its hysteresis and rounding, the slice must fit in a view of the maximum size.
        if let Some(max_length) = max_required_length {
            target_length = target_length.min(max_length + max_length / 4);
        }
        if target_length > length {
            let replaced_peers = (self.iter_other_peers()).filter(|peer| {
                peer.max_slice_length <= STALLED_MAX_SLICE_LENGTH && !peer.slice.range().is_empty()
            });
            sizer.record_replacements(replaced_peers.map(PeerRecord::peer_id));
        }
        SliceTarget {
            length: target_length,
            voting_length: target_length.min(MAX_VOTING_LENGTH_FACTOR * required_length),
            essential_length: writable_length,
            is_growth_pending: shortfall.is_undecided || repair_length > target_length,
            is_sufficient: required_length <= length && required_length < self.get_known_length(),
        }
    }

    /// Finds the addresses beyond the slice that it must repair: those on fewer than `threshold`
    /// machines, and all within `writable_length`.
    ///
    /// A range without a complete holder has no quorum. Growth cannot restore one, and would copy
    /// records that the other side of a partition still has, so it waits for a long shortage.
    fn find_shortfall(
        &self,
        sizer: &mut Sizer,
        elapsed: Duration,
        threshold: u8,
        writable_length: u64,
    ) -> Shortfall {
        let position = self.position;
        let length = (self
            .compute_length(threshold, &NO_PEERS)
            .max(writable_length))
        .min(self.compute_own_machine_length());
        let missing_ranges =
            Vec::from_iter(AddressRange::new(position, length).subtract(self.slice.range()));
        // A holder that is `syncing` finishes sooner than a new one would.
        let count_holders =
            |part| self.count_machines(part, |peer| clip_to_quota(peer, [peer.slice.range()]));
        // A complete holder counts beyond its quota too, because it keeps the range until it is replaced.
        let count_sources = |part| {
            self.count_machines(part, |peer| {
                clip_to_quota(peer, [peer.slice.range()])
                    .chain(iter_complete_ranges(peer.slice.chunks()))
            })
        };
        let source_counts = Vec::from_iter(missing_ranges.iter().copied().flat_map(count_sources));
        let list_ranges_below = |limit: usize| {
            Vec::from_iter(
                (source_counts.iter())
                    .filter_map(|(part, count)| (*count < limit).then_some(*part)),
            )
        };
        let scarce_ranges = list_ranges_below(MIN_WRITABLE_MACHINE_COUNT);
        let failed_ids = sizer.record_neighbors(elapsed, self.neighborhood);
        let is_mass_loss = self.has_lost_many_neighbors(&failed_ids);
        let is_unsettling = is_mass_loss && failed_ids.len() >= MIN_UNSETTLING_LOSS_COUNT;
        let is_settling = (sizer.record_mass_loss(elapsed, is_unsettling))
            .is_some_and(|duration| duration < MASS_LOSS_SETTLING_DELAY);
        let ranges_without_quorum = match missing_ranges.is_empty() {
            true => Vec::new(),
            false => self.list_ranges_without_quorum(),
        };
        let select_with_quorum =
            |ranges| subtract_ranges(ranges, ranges_without_quorum.iter().copied());
        sizer.shortages.set_ranges(elapsed, &scarce_ranges);
        // The timer starts one failure earlier, so that a further one does not suspend a repair.
        let marginal_ranges = list_ranges_below(MIN_WRITABLE_MACHINE_COUNT + 1);
        (sizer.shortages_with_quorum).set_ranges(elapsed, &select_with_quorum(marginal_ranges));
        let is_partition_possible = is_mass_loss || !ranges_without_quorum.is_empty();
        let min_shortage = match is_partition_possible {
            _ if self.has_recent_recovery => Duration::ZERO,
            true => MIN_SHORTAGE_WITH_QUORUM,
            false => URGENT_GRACE_PERIOD,
        };
        let undecided_ranges = subtract_ranges(
            select_with_quorum(scarce_ranges),
            (sizer.shortages_with_quorum).list_ranges(min_shortage..),
        );
        let mut shortfall = Shortfall {
            is_undecided: !undecided_ranges.is_empty(),
            ..Shortfall::default()
        };
        let writable_range = AddressRange::new(position, writable_length);
        let overdue_ranges = sizer.shortages.list_ranges(MIN_SHORTAGE_WITHOUT_QUORUM..);
        let overdue_ranges = overdue_ranges
            .iter()
            .flat_map(|it| it.intersect(writable_range));
        let ranges = merge_ranges(
            select_with_quorum(missing_ranges)
                .into_iter()
                .chain(overdue_ranges),
        );
        let ranges = subtract_ranges(ranges, undecided_ranges);
        if ranges.is_empty() {
            return shortfall;
        }
        let machine_counts = Vec::from_iter(ranges.iter().copied().flat_map(count_holders));
        let writable_ranges = ranges.iter().flat_map(|it| it.intersect(writable_range));
        let min_length =
            (writable_ranges.map(|it| measure_length_through(position, it))).fold(0, u64::max);
        let compute_length =
            |threshold| compute_repair_length(position, machine_counts.iter().copied(), threshold);
        // The other side of a partition has further copies, so only the worst shortfalls are urgent.
        let sufficient_count = match ranges_without_quorum.is_empty() {
            false => Some(MIN_WRITABLE_MACHINE_COUNT),
            true => is_mass_loss.then_some(SUFFICIENT_COUNT_AFTER_MASS_LOSS),
        };
        let urgent_length = sufficient_count.map_or(0, |count| {
            let count = threshold.min(count as u8);
            compute_length(count).min(self.compute_length(count, self.get_credible_suspicions()))
        });
        shortfall.repair_length = match urgent_length > self.length {
            true => urgent_length,
            false => compute_length(threshold).max(min_length),
        };
        let repaired_range = AddressRange::new(position, shortfall.repair_length);
        let min_machine_count = (machine_counts.iter())
            .filter_map(|(part, count)| part.overlaps(repaired_range).then_some(*count))
            .fold(usize::MAX, usize::min);
        let is_partition_likely = sufficient_count.is_some_and(|count| min_machine_count >= count);
        // A recovery names only the remaining holders, so one more failure could end the new quorum.
        let lacks_voters = self.has_recent_recovery && min_machine_count < MIN_VOTER_COUNT;
        shortfall.grace_period = match is_settling && !lacks_voters {
            true => Duration::MAX,
            false => compute_grace_period(position, min_machine_count, is_partition_likely),
        };
        if !is_partition_possible && min_machine_count < RESILIENT_VOTER_COUNT {
            shortfall.grace_period = shortfall.grace_period.min(URGENT_GRACE_PERIOD);
        }
        shortfall
    }

    /// Whether `failed_ids` were over a quarter of the peers in the known range.
    fn has_lost_many_neighbors(&self, failed_ids: &[PeerId]) -> bool {
        let known_range = self.neighborhood.known_range;
        let lost_ids = failed_ids
            .iter()
            .filter(|it| known_range.contains(it.position()));
        3 * lost_ids.count() > self.neighborhood.neighbors.len()
    }

    /// Whether a holder has missed the quorum of a known address, and no other is complete there.
    fn is_quorum_missing(&self) -> bool {
        let chunks = self.iter_other_peers().flat_map(|peer| peer.slice.chunks());
        let mut partial_chunks = chunks
            .filter(|it| it.state == ChunkState::Partial)
            .peekable();
        partial_chunks.peek().is_some() && {
            let ranges = self.list_ranges_without_quorum();
            partial_chunks.any(|chunk| ranges.iter().any(|it| it.overlaps(chunk.range)))
        }
    }

    /// The known addresses at which neither this peer nor an unsuspected neighbor is complete.
    fn list_ranges_without_quorum(&self) -> Vec<AddressRange> {
        let slices = self.iter_unsuspected_peers().map(|peer| &peer.slice);
        let complete_ranges =
            (slices.chain([self.slice])).flat_map(|it| iter_complete_ranges(it.chunks()));
        subtract_ranges(vec![self.neighborhood.known_range], complete_ranges)
    }

    /// Moves from the present length to `target_length`. A slice shrinks chunk by chunk, and stops
    /// at the first range that `can_withdraw` rejects.
    pub fn compute_next_length(
        &self,
        target_length: u64,
        can_withdraw: impl Fn(AddressRange) -> bool,
    ) -> u64 {
        // A view of the maximum size never extends to the holders beyond it, so waiting for them
        // would keep the slice forever. Handoff still deletes nothing before they have confirmed it.
        let observable_range = if self
            .find_successor_distance(2 * MAX_REQUIRED_PEERS)
            .is_some()
        {
            self.neighborhood.known_range
        } else {
            AddressRange::FULL
        };
        let mut length = self.length.max(target_length);
        while length > target_length {
            let shorter_length = target_length.max(length - compute_chunk_length(length));
            let mut released = round_outward(self.position, length)
                .subtract(round_outward(self.position, shorter_length))
                .flat_map(|range| range.intersect(observable_range));
            if !released.all(&can_withdraw) {
                break;
            }
            length = shorter_length;
        }
        length
    }

    /// The addresses of a slice of `length`. A shorter length has smaller chunks, and thus a later start.
    /// If only that start cannot be withdrawn, the end still shrinks to `max_slice_length`.
    pub fn compute_range(
        &self,
        length: u64,
        can_withdraw: impl Fn(AddressRange) -> bool,
    ) -> AddressRange {
        let range = round_outward(self.position, length);
        if range == AddressRange::FULL || !(1..length).contains(&self.max_slice_length) {
            return range;
        }
        let start_margin = self.position.wrapping_sub(range.start());
        let margin_range = AddressRange::new(range.start(), start_margin.into());
        let end_length = Self { length, ..*self }
            .compute_next_length(self.max_slice_length, |part| {
                margin_range.contains_range(part) || can_withdraw(part)
            });
        let end_range = round_outward(self.position, end_length);
        AddressRange::new(
            range.start(),
            measure_length_through(range.start(), end_range),
        )
    }

    /// Whether [`HANDOFF_MACHINE_COUNT`] other machines with a stronger obligation are complete at
    /// each address of `range`. Peers that shrink at the same time thus never count each other.
    pub fn is_held_by_others(&self, range: AddressRange) -> bool {
        let complete_ranges =
            (self.iter_other_peers()).flat_map(|peer| iter_complete_ranges(peer.slice.chunks()));
        (split_at_boundaries(range, complete_ranges).iter()).all(|part| {
            let address = part.start();
            self.has_preferred_holders(address, |peer| {
                peer.slice.get_state_at(address) == Some(ChunkState::Complete)
            })
        })
    }

    /// Whether an address of `range` is complete at fewer than [`HANDOFF_MACHINE_COUNT`] other machines.
    pub fn awaits_complete_holders(&self, range: AddressRange) -> bool {
        let has_holders = |address| {
            let holders = (self.iter_other_peers())
                .filter(|peer| peer.slice.get_state_at(address) == Some(ChunkState::Complete));
            BTreeSet::from_iter(holders.map(|peer| &peer.machine_id)).len() >= HANDOFF_MACHINE_COUNT
        };
        let chunks = self.iter_other_peers().flat_map(|peer| peer.slice.chunks());
        (split_at_boundaries(range, chunks.map(|chunk| chunk.range)).iter())
            .any(|part| !has_holders(part.start()))
    }

    /// Whether [`HANDOFF_MACHINE_COUNT`] machines satisfy `is_holder` and have a lower
    /// [`compute_holder_rank`] at `address`.
    fn has_preferred_holders(
        &self,
        address: Address,
        is_holder: impl Fn(&PeerRecord) -> bool,
    ) -> bool {
        let own_rank = compute_holder_rank(self.position, self.max_slice_length, address);
        // A peer that leaves relies only on holders within their quotas.
        let factor = match self.max_slice_length {
            0 => 1,
            _ => MAX_HOLDER_LENGTH_FACTOR,
        };
        let holders = self
            .iter_other_peers()
            .filter(|peer| is_holder(peer))
            .filter(|peer| {
                compute_holder_rank(peer.position(), peer.max_slice_length, address) < own_rank
                    && get_max_range(
                        peer.position(),
                        peer.max_slice_length.saturating_mul(factor),
                    )
                    .contains(address)
            });
        BTreeSet::from_iter(holders.map(|peer| &peer.machine_id)).len() >= HANDOFF_MACHINE_COUNT
    }

    /// The length that covers the end of each full, farther neighbor's slice that lacks holders to be
    /// withdrawn, or 0. It may exceed `max_slice_length`, but adds at most `room_length` addresses.
    pub fn compute_relief_length(&self, room_length: u64) -> u64 {
        let full_peers = self.iter_other_peers().filter(|peer| may_need_relief(peer));
        let lengths = full_peers.filter_map(|peer| {
            let address = peer.slice.range().end().wrapping_sub(1);
            let distance = address.wrapping_sub(self.position);
            let length = u64::from(distance) + 1;
            let is_relief = distance < address.wrapping_sub(peer.position())
                && !get_max_range(peer.position(), peer.max_slice_length).contains(address)
                && (self.max_slice_length..=compute_relief_limit(self.max_slice_length))
                    .contains(&length)
                && round_outward(self.position, length).length()
                    <= self.slice.range().length().saturating_add(room_length)
                && !self.has_preferred_holders(address, |it| it.slice.range().contains(address));
            is_relief.then_some(length)
        });
        lengths.max().unwrap_or(0)
    }

    /// `None` unless most neighbors have a slice that is far from the limit of their quota.
    fn find_median_slice_length(&self) -> Option<u64> {
        let neighbors = &self.neighborhood.neighbors;
        let mut lengths = Vec::from_iter(neighbors.iter().filter_map(|peer| {
            let length = peer.slice.range().length();
            (1..peer.max_slice_length / 2)
                .contains(&length)
                .then_some(length)
        }));
        let index = lengths.len() / 2;
        (2 * lengths.len() > neighbors.len()).then(|| *lengths.select_nth_unstable(index).1)
    }

    /// The neighbors on other machines.
    fn iter_other_peers(&self) -> impl Iterator<Item = &PeerRecord> {
        let neighbors = self.neighborhood.neighbors.iter().map(|peer| &**peer);
        neighbors.filter(|peer| *peer.machine_id != *self.machine_id)
    }

    fn get_known_length(&self) -> u64 {
        match self.neighborhood.known_range {
            AddressRange::FULL => RING_LENGTH,
            range => range.end().wrapping_sub(self.position).into(),
        }
    }

    /// The distance of the successor with `rank`, from 1; `None` if the known range has fewer.
    fn find_successor_distance(&self, rank: usize) -> Option<u64> {
        let neighbors = Some(&self.neighborhood.neighbors).filter(|peers| peers.len() >= rank)?;
        let distances = (neighbors.iter())
            .map(|peer| u64::from(peer.position().wrapping_sub(self.position)))
            .filter(|&distance| distance < self.get_known_length());
        let mut distances = Vec::from_iter(distances);
        (distances.len() >= rank).then(|| *distances.select_nth_unstable(rank - 1).1)
    }

    /// The required length for `machine_count` machines, without the peers of `excluded_ids`.
    fn compute_length(&self, machine_count: u8, excluded_ids: &BTreeSet<PeerId>) -> u64 {
        let peers =
            (self.iter_other_peers()).filter(|peer| !excluded_ids.contains(&peer.peer_id()));
        self.compute_length_among(peers, machine_count)
    }

    /// The length through the last address beyond the stored part that lacks holders without this peer.
    /// Of several peers that are growing over one address, the nearer ones go on.
    fn compute_growth_length(&self, threshold: u8) -> u64 {
        let range = AddressRange::new(self.position, self.compute_length(threshold, &NO_PEERS));
        let machine_counts = (range.subtract(AddressRange::new(self.position, self.stored_length)))
            .flat_map(|part| {
                self.count_machines(part, |peer| {
                    let distance = u64::from(self.position.wrapping_sub(peer.position()));
                    let nearer_range = AddressRange::new(peer.position(), distance);
                    let ranges = (peer.slice.range().intersect(nearer_range))
                        .chain(iter_acknowledging_ranges(peer.slice.chunks()));
                    clip_to_quota(peer, ranges)
                })
            });
        compute_repair_length(self.position, machine_counts, threshold)
    }

    /// The length beyond which nearer peers on this machine can cover every address. A machine
    /// counts as one replica, so growing further would add none.
    fn compute_own_machine_length(&self) -> u64 {
        let peers =
            (self.iter_unsuspected_peers()).filter(|peer| *peer.machine_id == *self.machine_id);
        self.compute_length_among(peers, 1)
    }

    fn compute_length_among<'a>(
        &self,
        peers: impl Iterator<Item = &'a PeerRecord>,
        machine_count: u8,
    ) -> u64 {
        let successors = peers.map(|peer| Successor {
            distance: peer.position().wrapping_sub(self.position),
            max_slice_length: peer.max_slice_length,
            machine: &*peer.machine_id,
        });
        let max_length = (self.find_successor_distance(MAX_REQUIRED_PEERS))
            .unwrap_or_else(|| self.get_known_length())
            .min(self.max_slice_length);
        compute_required_length(successors, machine_count, max_length)
    }

    /// The suspected neighbors, unless overload may be the cause.
    fn get_credible_suspicions(&self) -> &BTreeSet<PeerId> {
        match self.is_saturated {
            true => &NO_PEERS,
            false => &self.neighborhood.suspected_ids,
        }
    }

    fn iter_unsuspected_peers(&self) -> impl Iterator<Item = &PeerRecord> {
        let neighbors = self.neighborhood.neighbors.iter().map(|peer| &**peer);
        neighbors.filter(|peer| !self.get_credible_suspicions().contains(&peer.peer_id()))
    }

    /// Splits `range` into parts, each with the number of machines on which an unsuspected neighbor
    /// has one of its `list_ranges`.
    fn count_machines<'a, Ranges: IntoIterator<Item = AddressRange>>(
        &'a self,
        range: AddressRange,
        list_ranges: impl Fn(&'a PeerRecord) -> Ranges,
    ) -> Vec<(AddressRange, usize)> {
        let mut held_ranges = Vec::new();
        for peer in self.iter_unsuspected_peers() {
            let parts = (list_ranges(peer).into_iter()).filter(|held| held.overlaps(range));
            held_ranges.extend(parts.map(|held| (held, &peer.machine_id)));
        }
        let count_machines = |part: AddressRange| {
            let holders = held_ranges.iter().filter(|(held, _)| held.overlaps(part));
            let machine_ids = BTreeSet::from_iter(holders.map(|(_, machine_id)| machine_id));
            (part, machine_ids.len())
        };
        let parts = split_at_boundaries(range, held_ranges.iter().map(|(held, _)| *held));
        parts.into_iter().map(count_machines).collect()
    }
}

/// Orders the holders of `address` by their obligation to keep it: those whose quota covers it come
/// first, and among equal ones the nearer.
pub(crate) fn compute_holder_rank(
    position: Address,
    max_slice_length: u64,
    address: Address,
) -> (bool, u32) {
    let exceeds_quota = !get_max_range(position, max_slice_length).contains(address);
    (exceeds_quota, address.wrapping_sub(position))
}

/// Whether a slice of `slice_length` addresses is too long for its quota, by more than rounding adds.
pub(crate) fn exceeds_quota(slice_length: u64, max_slice_length: u64) -> bool {
    slice_length > compute_relief_limit(max_slice_length)
}

/// Whether `peer` has a slice and is full. It advertises no allowance while a few bytes remain, so its
/// slice length must tell too.
pub(crate) fn may_need_relief(peer: &PeerRecord) -> bool {
    let max_range = get_max_range(peer.position(), compute_relief_limit(peer.max_slice_length));
    !peer.slice.range().is_empty()
        && (peer.allowance_bytes.is_some()
            || peer.max_slice_length > 0 && !max_range.contains_range(peer.slice.range()))
}

/// The longest slice that the quota of a peer at `position` allows.
fn get_max_range(position: Address, max_slice_length: u64) -> AddressRange {
    round_outward(position, max_slice_length.min(RING_LENGTH))
}

/// The parts of `ranges` that the quota of `peer` lets it cover.
fn clip_to_quota(
    peer: &PeerRecord,
    ranges: impl IntoIterator<Item = AddressRange>,
) -> impl Iterator<Item = AddressRange> {
    let max_range = get_max_range(peer.position(), peer.max_slice_length);
    (ranges.into_iter()).flat_map(move |range| range.intersect(max_range))
}

/// The length up to which a peer with room relieves a full one.
fn compute_relief_limit(max_slice_length: u64) -> u64 {
    max_slice_length.saturating_add(max_slice_length / 4)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lumen_core::Timestamp;
    use lumen_net::PeerAddress;

    use super::*;

    const NEIGHBOR_LENGTH: u64 = RING_LENGTH / 256;

    fn create_neighbor(number: u8) -> Arc<PeerRecord> {
        let peer_id = PeerId([number; 32]);
        let range = AddressRange::new(peer_id.position(), NEIGHBOR_LENGTH);
        Arc::new(PeerRecord {
            address: PeerAddress::new(peer_id, Vec::new()),
            machine_id: number.to_string().into(),
            version: 1,
            max_slice_length: RING_LENGTH,
            wire_revision: 0,
            allowance_bytes: None,
            target_range: range,
            incarnation: 0,
            started_at: Timestamp(0),
            slice: Slice::with_state(range, ChunkState::Complete),
        })
    }

    fn create_neighborhood(neighbors: impl Iterator<Item = Arc<PeerRecord>>) -> Neighborhood {
        Neighborhood {
            epoch: 0,
            is_known: true,
            known_range: AddressRange::FULL,
            neighbors: neighbors.collect(),
            suspected_ids: BTreeSet::new(),
            departed_ids: BTreeSet::new(),
        }
    }

    #[test]
    fn nearer_full_holder_counts_for_a_withdrawal_unless_it_is_far_beyond_its_quota() {
        let mut neighbors = Vec::from_iter((0..4).map(create_neighbor));
        neighbors.sort_by_key(|peer| peer.position());
        let (first_position, address) = (neighbors[0].position(), neighbors[3].position());
        let distance = u64::from(address - first_position);
        let is_held = |own_max_length, holder_max_length| {
            let neighbors = neighbors.iter().map(|peer| {
                let mut peer = (**peer).clone();
                peer.slice = Slice::with_state(AddressRange::FULL, ChunkState::Complete);
                if peer.position() == first_position {
                    (peer.max_slice_length, peer.allowance_bytes) = (holder_max_length, Some(0));
                }
                Arc::new(peer)
            });
            let snapshot = NeighborhoodSnapshot {
                position: first_position.wrapping_sub(1),
                machine_id: "own",
                replication: 12,
                neighborhood: &create_neighborhood(neighbors),
                is_saturated: false,
                has_recent_recovery: false,
                slice: &Slice::with_state(AddressRange::FULL, ChunkState::Complete),
                length: RING_LENGTH,
                stored_length: RING_LENGTH,
                max_slice_length: own_max_length,
            };
            snapshot.is_held_by_others(AddressRange::new(address, 1))
        };
        assert!(is_held(1, distance * 2 / 3));
        assert!(!is_held(1, distance / 3));
        assert!(!is_held(1, 0));
        // This peer has the quota for `address`, or it leaves.
        assert!(!is_held(RING_LENGTH, distance * 2 / 3));
        assert!(!is_held(0, distance * 2 / 3));
    }

    #[test]
    fn first_slice_is_bounded_by_the_neighbors_slices_in_a_view_with_gaps() {
        let snapshot = NeighborhoodSnapshot {
            position: 0,
            machine_id: "own",
            replication: 12,
            neighborhood: &create_neighborhood((0..20).map(create_neighbor)),
            is_saturated: false,
            has_recent_recovery: false,
            slice: &Slice::default(),
            length: 0,
            stored_length: 0,
            max_slice_length: RING_LENGTH,
        };
        let target = snapshot.compute_target(&mut Sizer::default(), Duration::ZERO);
        assert_eq!(target.length, MAX_FIRST_LENGTH_FACTOR * NEIGHBOR_LENGTH);
    }

    /// The remaining neighbors still advertise `complete`, as before they notice a lost quorum.
    #[test]
    fn slice_grows_only_once_a_mass_loss_has_settled() {
        let mut sizer = Sizer::default();
        let slice = Slice::with_state(round_outward(0, 1 << 20), ChunkState::Complete);
        let mut compute_length = |neighbor_count: u8, elapsed_seconds| {
            let neighbors = (0..neighbor_count).map(|number| {
                let slice = Slice::with_state(AddressRange::FULL, ChunkState::Complete);
                Arc::new(PeerRecord {
                    slice,
                    ..(*create_neighbor(number)).clone()
                })
            });
            let snapshot = NeighborhoodSnapshot {
                position: 0,
                machine_id: "own",
                replication: 12,
                neighborhood: &create_neighborhood(neighbors),
                is_saturated: false,
                has_recent_recovery: false,
                slice: &slice,
                length: 1 << 20,
                stored_length: 1 << 20,
                max_slice_length: RING_LENGTH,
            };
            (snapshot.compute_target(&mut sizer, Duration::from_secs(elapsed_seconds))).length
        };
        let steps = [(20, 0), (20, 60), (5, 1), (5, 44), (5, 1)];
        let has_grown = steps.map(|(count, seconds)| compute_length(count, seconds) > 1 << 20);
        assert_eq!(has_grown, [false, false, false, false, true]);
    }
}
