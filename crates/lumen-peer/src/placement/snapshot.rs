//! Applies the length rules to one view of the neighborhood.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, AddressRange, ChunkState, PeerId, RING_LENGTH, Slice};

use super::lengths::SUFFICIENT_MACHINE_COUNT_IN_PARTITION;
use super::{
    HANDOFF_MACHINE_COUNT, MIN_WRITABLE_MACHINE_COUNT, Sizer, SizingInput, Successor,
    compute_chunk_length, compute_grace_period, compute_repair_length, compute_repair_threshold,
    compute_required_length, measure_length_through, round_outward,
};
use crate::membership::{MAX_REQUIRED_PEERS, Neighborhood, PeerRecord};
use lumen_core::ranges::{iter_acknowledging_ranges, iter_complete_ranges, split_at_boundaries};

static NO_PEERS: BTreeSet<PeerId> = BTreeSet::new();

/// A peer and its neighborhood at one instant.
#[derive(Clone, Copy)]
pub struct Snapshot<'a> {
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
    /// The present slice.
    pub slice: &'a Slice,
    /// The present length, before rounding.
    pub length: u64,
    /// The length through the last address of the slice at which the store has ever been complete.
    pub stored_length: u64,
    /// The result of [`compute_max_slice_length`](super::compute_max_slice_length).
    pub max_slice_length: u64,
}

/// The result of [`Snapshot::compute_target`].
#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// The length that the slice should have now.
    pub length: u64,
    /// The length to which it grows once the grace period has passed.
    pub repair_length: u64,
}

impl Snapshot<'_> {
    /// Advances `sizer` by the online time `elapsed` since the previous call.
    pub fn compute_target(&self, sizer: &mut Sizer, elapsed: Duration) -> Target {
        let Self {
            position,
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
        // Writes that lack a quorum do not wait for suspicions to expire.
        let quorum_length = self.compute_length(
            MIN_WRITABLE_MACHINE_COUNT as u8,
            self.get_credible_suspicions(),
        );
        required_length = required_length.max(quorum_length);
        // A disk that has recovered may fail again, so it is no reason to shrink.
        let neighbors = &neighborhood.neighbors;
        let replaced_ids =
            sizer.retain_replaced_ids(|id| neighbors.iter().any(|peer| peer.peer_id() == id));
        if !replaced_ids.is_empty() {
            let replacement_length = self.compute_length(self.replication, &replaced_ids);
            required_length = required_length.max(replacement_length.min(affordable_length));
        }
        let own_machine_length = self.compute_own_machine_length();
        let compute_repair_length = |threshold| {
            let range = AddressRange::new(position, self.compute_length(threshold, &NO_PEERS));
            compute_repair_length(
                position,
                self.count_machines_outside_slice(range),
                threshold,
            )
            .max(quorum_length)
            .min(own_machine_length)
        };
        let threshold = compute_repair_threshold(self.replication);
        let is_partition_suspected = neighborhood.is_partition_suspected;
        // The other side of a partition has further copies, so only the worst shortfalls are urgent.
        let urgent_length = compute_repair_length(match is_partition_suspected {
            true => threshold.min(SUFFICIENT_MACHINE_COUNT_IN_PARTITION as u8),
            false => threshold,
        });
        let repair_length = match is_partition_suspected && urgent_length <= length {
            true => compute_repair_length(threshold),
            false => urgent_length,
        };
        let min_machine_count = self
            .count_machines_outside_slice(round_outward(position, urgent_length))
            .map(|(_, machine_count)| machine_count)
            .min();
        let mut target_length = sizer.compute_target_length(SizingInput {
            elapsed,
            length,
            required_length,
            repair_length,
            max_slice_length,
            grace_period: compute_grace_period(
                position,
                min_machine_count.unwrap_or(usize::MAX),
                is_partition_suspected,
            ),
            is_syncing: self.slice.get_lowest_state(self.slice.range())
                == Some(ChunkState::Syncing),
        });
        // The hysteresis saves fetching a range again, so it does not apply to one not yet fetched.
        if target_length > self.stored_length {
            let needed_length = match sizer.has_grown {
                true => {
                    (self.compute_growth_length(threshold).max(quorum_length)).max(repair_length)
                }
                false => required_length,
            };
            target_length = target_length.min(needed_length.max(self.stored_length));
        }
        // With its hysteresis and rounding, the slice must fit in a view of the maximum size.
        if let Some(max_length) = max_required_length {
            target_length = target_length.min(max_length + max_length / 4);
        }
        // Holders that joined during a partition do not suspect it. Without this peer among them,
        // they would confirm the absence of the other side's records.
        if is_partition_suspected && neighborhood.merged_rings.is_empty() {
            target_length = target_length.max(affordable_length);
        }
        if target_length > length {
            let replaced_peers = (self.iter_other_peers())
                .filter(|peer| peer.max_slice_length == 0 && !peer.slice.range().is_empty());
            sizer.record_replacements(replaced_peers.map(PeerRecord::peer_id));
        }
        Target {
            length: target_length,
            repair_length,
        }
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
        self.is_held_by_peers(range, |_| true)
    }

    /// Like [`Self::is_held_by_others`], among the peers that satisfy `is_counted`.
    pub fn is_held_by_peers(
        &self,
        range: AddressRange,
        is_counted: impl Fn(&PeerRecord) -> bool,
    ) -> bool {
        let complete_ranges =
            (self.iter_other_peers()).flat_map(|peer| iter_complete_ranges(peer.slice.chunks()));
        (split_at_boundaries(range, complete_ranges).iter()).all(|part| {
            let address = part.start();
            self.has_preferred_holders(address, |peer| {
                is_counted(peer) && peer.slice.get_state_at(address) == Some(ChunkState::Complete)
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

    /// Whether [`HANDOFF_MACHINE_COUNT`] machines satisfy `is_holder` and have a stronger obligation for
    /// `address`. Peers whose quota covers it come first, and among equal ones the nearer.
    fn has_preferred_holders(
        &self,
        address: Address,
        is_holder: impl Fn(&PeerRecord) -> bool,
    ) -> bool {
        let compute_rank = |position: Address, max_slice_length: u64| {
            let exceeds_quota = !get_max_range(position, max_slice_length).contains(address);
            (exceeds_quota, address.wrapping_sub(position))
        };
        let own_rank = compute_rank(self.position, self.max_slice_length);
        let holders = self
            .iter_other_peers()
            .filter(|peer| is_holder(peer))
            .filter(|peer| {
                let rank @ (exceeds_quota, _) =
                    compute_rank(peer.position(), peer.max_slice_length);
                let may_exceed_quota = peer.allowance_bytes.is_none()
                    && self.max_slice_length > 0
                    && get_max_range(peer.position(), compute_relief_limit(peer.max_slice_length))
                        .contains(address);
                rank < own_rank && (!exceeds_quota || may_exceed_quota)
            });
        BTreeSet::from_iter(holders.map(|peer| &peer.machine_id)).len() >= HANDOFF_MACHINE_COUNT
    }

    /// The length that covers the end of each full, farther neighbor's slice that lacks holders to be
    /// withdrawn, or 0. It may exceed `max_slice_length`, but adds at most `room_length` addresses.
    pub fn compute_relief_length(&self, room_length: u64) -> u64 {
        let full_peers = (self.iter_other_peers())
            .filter(|peer| peer.allowance_bytes.is_some() && !peer.slice.range().is_empty());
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
                    (peer.slice.range().intersect(nearer_range))
                        .chain(iter_acknowledging_ranges(peer.slice.chunks()))
                })
            });
        compute_repair_length(self.position, machine_counts, threshold)
    }

    /// The length beyond which nearer peers on this machine can cover every address. A machine
    /// counts as one replica, so growing further would add none.
    fn compute_own_machine_length(&self) -> u64 {
        let peers = self.neighborhood.neighbors.iter().filter(|peer| {
            *peer.machine_id == *self.machine_id
                && !self.get_credible_suspicions().contains(&peer.peer_id())
        });
        self.compute_length_among(peers.map(|peer| &**peer), 1)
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

    /// The suspected neighbors, unless overload or another ring's tombstones may be the cause.
    fn get_credible_suspicions(&self) -> &BTreeSet<PeerId> {
        let neighborhood = self.neighborhood;
        let may_be_merging =
            neighborhood.is_partition_suspected || !neighborhood.merged_rings.is_empty();
        if may_be_merging || self.is_saturated {
            &NO_PEERS
        } else {
            &neighborhood.suspected_ids
        }
    }

    fn count_machines_outside_slice(
        &self,
        range: AddressRange,
    ) -> impl Iterator<Item = (AddressRange, usize)> {
        // A holder that is `syncing` finishes sooner than a new one would.
        (range.subtract(self.slice.range()))
            .flat_map(|part| self.count_machines(part, |peer| [peer.slice.range()]))
    }

    /// Splits `range` into parts, each with the number of machines on which an unsuspected neighbor
    /// has one of its `list_ranges` within its `max_slice_length`.
    fn count_machines<'a, Ranges: IntoIterator<Item = AddressRange>>(
        &'a self,
        range: AddressRange,
        list_ranges: impl Fn(&'a PeerRecord) -> Ranges,
    ) -> Vec<(AddressRange, usize)> {
        let mut held_ranges = Vec::new();
        for peer in &self.neighborhood.neighbors {
            if self.get_credible_suspicions().contains(&peer.peer_id()) {
                continue;
            }
            let max_range = get_max_range(peer.position(), peer.max_slice_length);
            let parts = (list_ranges(peer).into_iter())
                .flat_map(|held| held.intersect(max_range))
                .filter(|held| held.overlaps(range));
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

/// The longest slice that the quota of a peer at `position` allows.
fn get_max_range(position: Address, max_slice_length: u64) -> AddressRange {
    round_outward(position, max_slice_length.min(RING_LENGTH))
}

/// The length up to which a peer with room relieves a full one.
fn compute_relief_limit(max_slice_length: u64) -> u64 {
    max_slice_length.saturating_add(max_slice_length / 4)
}
