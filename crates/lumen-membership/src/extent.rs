//! How far the known range extends to each side of the own position.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{Address, AddressRange, RING_LENGTH};
use tokio::time::Instant;

use super::view::{Liveness, Member, View};

/// The machines that must be known beyond each end of the own slice.
const MACHINES_BEYOND_SLICE: usize = 4;
/// The machines kept beyond the required ones, so that ordinary churn rarely needs a look-up.
const SPARE_MACHINES: usize = 8;
/// A failed member counts toward the size of the known range for 1 to 2 times this long. Views that
/// doubled at the start of a partition would carry twice the changes during it, and again at the heal.
const MIN_RETURN_PERIOD: Duration = Duration::from_secs(60);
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

/// Whether `member` has gone offline without an announcement so recently that it may be beyond a partition.
/// The period differs between peers, so that they do not all extend their views at once.
pub(super) fn may_return(member: &Member, own: &Member, now: Instant) -> bool {
    let period = MIN_RETURN_PERIOD + MIN_RETURN_PERIOD * (own.position % 256) / 256;
    member.liveness == Liveness::Offline
        && !member.signed.has_departed
        && now < member.changed_at + period
}

/// The distance at which `side` has the required machines and `spare_count` more; `None` if the
/// known range ends first. Beyond `replication` online machines, the offline members count that `is_counted` accepts.
fn find_sufficient_extent(
    view: &View,
    own: &Member,
    replication: u8,
    side: Side,
    spare_count: usize,
    is_counted: impl Fn(&Member) -> bool,
) -> Option<u32> {
    let (slice_extent, replication) = (
        side.get_extent(own.position, own.slice_range),
        usize::from(replication),
    );
    let (mut machines, mut online_machines) = (BTreeSet::new(), BTreeSet::new());
    let mut machines_beyond_slice = BTreeSet::new();
    let (mut replication_rank, mut online_count) = (None, 0);
    let mut members = side.list_members(own.position, view);
    members.retain(|member| member.is_online() || is_counted(member));
    for (rank, member) in (1..).zip(members) {
        let distance = side.get_distance(own.position, member.position);
        online_count += usize::from(member.is_online());
        if member.machine != own.machine {
            machines.insert(member.machine);
            if member.is_online() && online_machines.len() < replication {
                online_machines.insert(member.machine);
            }
            if member.is_online() && distance > slice_extent {
                machines_beyond_slice.insert(member.machine);
            }
        }
        if machines.len() >= replication {
            replication_rank.get_or_insert(rank);
        }
        let has_enough_peers = replication_rank
            .is_some_and(|min_rank| rank >= REPLICATION_RANK_FACTOR * (min_rank + spare_count));
        let has_enough_machines = (has_enough_peers
            || machines.len() >= 2 * replication + spare_count)
            && online_machines.len() >= replication
            && machines_beyond_slice.len() >= MACHINES_BEYOND_SLICE + spare_count;
        let max_peer_count = MAX_REQUIRED_PEERS * if distance > slice_extent { 1 } else { 2 };
        if has_enough_machines || online_count >= max_peer_count + spare_count {
            return Some(distance);
        }
    }
    None
}

/// The next address to look up, or `None` if the known range is sufficient on both sides.
pub(super) fn find_missing_address(
    view: &View,
    own: &Member,
    replication: u8,
    now: Instant,
) -> Option<Address> {
    let is_counted = |member: &Member| may_return(member, own, now);
    let is_short =
        |side| find_sufficient_extent(view, own, replication, side, 0, is_counted).is_none();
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
        find_sufficient_extent(view, own, replication, side, SPARE_MACHINES, |_| false)
            .unwrap_or_else(|| side.get_extent(own.position, view.known_range()))
    });
    join_extents(own.position, before, after)
}
