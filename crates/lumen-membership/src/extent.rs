//! How far the known range extends to each side of the own position.

use std::collections::BTreeSet;

use lumen_core::{Address, AddressRange, RING_LENGTH};

use super::view::{Member, View};

/// The machines that must be known beyond each end of the own slice.
const MACHINES_BEYOND_SLICE: usize = 4;
/// The machines kept beyond the required ones, so that ordinary churn rarely needs a look-up.
const SPARE_MACHINES: usize = 8;
/// A side needs no further machines once it has this multiple of the peers up to its `replication`-th machine.
/// That is beyond all voters. A ring with barely 2 x `replication` machines, or fewer, would need hundreds of peers.
const REPLICATION_RANK_FACTOR: usize = 3;
/// A side with this many peers is sufficient, however few machines they run on, if it spans the own
/// slice. Twice as many always are.
pub const MAX_REQUIRED_PEERS: usize = 256;

/// A direction from the own position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Clockwise,
    Counterclockwise,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Clockwise, Self::Counterclockwise];

    /// The direction of the shorter way from `origin` to `address`.
    pub fn find_nearer(origin: Address, address: Address) -> Self {
        match address.wrapping_sub(origin).cast_signed() {
            0.. => Self::Clockwise,
            _ => Self::Counterclockwise,
        }
    }

    /// The distance from `origin` to `address` in this direction.
    pub fn get_distance(self, origin: Address, address: Address) -> u32 {
        match self {
            Self::Clockwise => address.wrapping_sub(origin),
            Self::Counterclockwise => origin.wrapping_sub(address),
        }
    }

    /// The distance from `origin` to the last address of `range` in this direction; 0 if `range`
    /// does not contain `origin`.
    pub fn get_extent(self, origin: Address, range: AddressRange) -> u32 {
        match self {
            _ if range == AddressRange::FULL => u32::MAX,
            _ if !range.contains(origin) => 0,
            Self::Clockwise => self.get_distance(origin, range.end().wrapping_sub(1)),
            Self::Counterclockwise => self.get_distance(origin, range.start()),
        }
    }

    /// The members positioned in the known range in this direction, nearest first.
    pub fn list_members(self, origin: Address, view: &View) -> Vec<&Member> {
        let extent = self.get_extent(origin, view.known_range());
        let is_known = |member: &&Member| self.get_distance(origin, member.position) <= extent;
        match self {
            Self::Clockwise => view.iter_from(origin).take_while(is_known).collect(),
            Self::Counterclockwise => (view.iter_from(origin.wrapping_add(1)).rev())
                .take_while(is_known)
                .collect(),
        }
    }
}

/// The distance at which `side` has the required machines and `spare_count` more; `None` if the
/// known range ends first.
fn find_sufficient_extent(
    view: &View,
    own: &Member,
    replication: u8,
    side: Side,
    spare_count: usize,
) -> Option<u32> {
    let slice_extent = side.get_extent(own.position, own.slice_range);
    let mut machines = BTreeSet::new();
    let mut machines_beyond_slice = BTreeSet::new();
    let mut replication_rank = None;
    let members = side.list_members(own.position, view);
    for (index, member) in members
        .iter()
        .filter(|member| member.is_online())
        .enumerate()
    {
        let distance = side.get_distance(own.position, member.position);
        if member.machine != own.machine {
            machines.insert(member.machine);
            if distance > slice_extent {
                machines_beyond_slice.insert(member.machine);
            }
        }
        if machines.len() >= usize::from(replication) {
            replication_rank.get_or_insert(index + 1);
        }
        let has_enough_peers = replication_rank
            .is_some_and(|rank| index + 1 >= REPLICATION_RANK_FACTOR * (rank + spare_count));
        let has_enough_machines = (has_enough_peers
            || machines.len() >= 2 * usize::from(replication) + spare_count)
            && machines_beyond_slice.len() >= MACHINES_BEYOND_SLICE + spare_count;
        let max_peer_count = MAX_REQUIRED_PEERS * if distance > slice_extent { 1 } else { 2 };
        if has_enough_machines || index + 1 >= max_peer_count + spare_count {
            return Some(distance);
        }
    }
    None
}

/// The next address to look up, or `None` if the known range is sufficient on both sides.
pub(super) fn find_missing_address(view: &View, own: &Member, replication: u8) -> Option<Address> {
    let is_short = |side| find_sufficient_extent(view, own, replication, side, 0).is_none();
    match view.known_range() {
        AddressRange::FULL => None,
        AddressRange::EMPTY => Some(own.position),
        range if is_short(Side::Clockwise) => Some(range.end()),
        range if is_short(Side::Counterclockwise) => Some(range.start().wrapping_sub(1)),
        _ => None,
    }
}

/// The range that extends `before` and `after` the address `position`.
pub(super) fn join_extents(position: Address, before: u32, after: u32) -> AddressRange {
    let length = (u64::from(before) + u64::from(after) + 1).min(RING_LENGTH);
    AddressRange::new(position.wrapping_sub(before), length)
}

/// The part of the known range that has the required and the spare machines.
pub(super) fn compute_retained_range(view: &View, own: &Member, replication: u8) -> AddressRange {
    let [after, before] = Side::BOTH.map(|side| {
        find_sufficient_extent(view, own, replication, side, SPARE_MACHINES)
            .unwrap_or_else(|| side.get_extent(own.position, view.known_range()))
    });
    join_extents(own.position, before, after)
}
