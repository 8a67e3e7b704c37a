//! The routing table and the choice of the next hop. No I/O and no clock: time is an argument, in
//! seconds from any origin.

use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, RING_LENGTH};

use crate::timing::ASSUMPTION_LIFETIME;

/// The table has 2^5 cells for each doubling of the distance from the own position.
const CELL_BITS: u32 = 5;
/// No cell is narrower than this fraction of the known range: any peer in such a cell can answer
/// for all of it.
const CELLS_PER_KNOWN_RANGE: u64 = 4;
/// A public peer counts as seen this much later, and with a long uptime up to twice as much. The
/// bonus is bounded, so that the load spreads over all such peers and a failed one is soon replaced.
const PUBLIC_BONUS_SECONDS: i64 = ASSUMPTION_LIFETIME.as_secs() as i64 / 4;
/// An uptime of a day gives the whole bonus.
const UPTIME_PER_BONUS_SECOND: u32 = 96;
/// A hop without an introducer saves a round trip, which is worth this factor in distance.
const DIRECT_DISTANCE_DIVISOR: u32 = 64;
/// The most contacts in a referral.
pub const MAX_REFERRAL_CONTACTS: usize = 8;
/// The most contacts in a sample of the routing table.
pub const MAX_SAMPLE_CONTACTS: usize = 64;

/// The distance between two addresses along the shorter direction.
pub fn get_ring_distance(first: Address, second: Address) -> u32 {
    first.wrapping_sub(second).min(second.wrapping_sub(first))
}

/// Ranks a candidate at `distance` from the target; the lowest rank is asked first. Candidates that
/// probably know the target precede all others, judging by the own `known_length`.
pub fn rank_candidate(distance: u32, is_direct: bool, known_length: u64) -> (bool, u32) {
    let needs_further_hop = u64::from(distance) > known_length * 2 / 5;
    let divisor = if is_direct {
        DIRECT_DISTANCE_DIVISOR
    } else {
        1
    };
    (needs_further_hop, distance / divisor)
}

/// A peer in a [`RoutingTable`].
#[derive(Clone, Copy, Debug)]
pub struct RoutingEntry<T> {
    /// The peer's position.
    pub position: Address,
    /// When the peer was last known to be online.
    pub seen_at_seconds: i64,
    /// How long it had then been online at its address; `None` unless that is public.
    pub public_uptime_seconds: Option<u32>,
    /// How to reach the peer.
    pub address: T,
}

impl<T> RoutingEntry<T> {
    /// Higher for a peer that is more likely to answer the first datagram.
    fn compute_score(&self) -> i64 {
        let compute_bonus = |uptime_seconds: u32| {
            let uptime_bonus = i64::from(uptime_seconds / UPTIME_PER_BONUS_SECOND);
            PUBLIC_BONUS_SECONDS + uptime_bonus.min(PUBLIC_BONUS_SECONDS)
        };
        self.seen_at_seconds + self.public_uptime_seconds.map_or(0, compute_bonus)
    }
}

/// The best peer of each cell of the ring: recently seen, public, and with a long uptime.
/// Cells widen with their distance from the
/// own position, so the table grows with the logarithm of the network size.
pub struct RoutingTable<T> {
    own_position: Address,
    known_length: u64,
    routes: BTreeMap<Address, RoutingEntry<T>>,
}

impl<T> RoutingTable<T> {
    /// An empty table.
    pub fn new(own_position: Address) -> Self {
        Self {
            own_position,
            known_length: 0,
            routes: BTreeMap::new(),
        }
    }

    /// Sets the length of the known range, which determines the narrowest cell.
    pub fn set_known_length(&mut self, known_length: u64) {
        self.known_length = known_length;
    }

    /// Stores `route` unless its cell has a better one.
    pub fn insert_route(&mut self, mut route: RoutingEntry<T>) {
        // A response renews a route, but does not state the uptime.
        if let Some(known) = self.routes.get(&route.position)
            && route.public_uptime_seconds == Some(0)
        {
            route.public_uptime_seconds = known.public_uptime_seconds.or(Some(0));
        }
        let distance = get_ring_distance(self.own_position, route.position);
        let min_width = (self.known_length / CELLS_PER_KNOWN_RANGE) as u32;
        let mask = (1 << (distance >> CELL_BITS).max(min_width).max(1).ilog2()) - 1;
        let cell = route.position & !mask..=route.position | mask;
        self.routes
            .extract_if(cell.clone(), |_, known| {
                if known.position == route.position {
                    known.seen_at_seconds <= route.seen_at_seconds
                } else {
                    known.compute_score() <= route.compute_score()
                }
            })
            .for_each(drop);
        if self.routes.range(cell).next().is_none() {
            self.routes.insert(route.position, route);
        }
    }

    /// Removes the peer at `position`.
    pub fn remove_route(&mut self, position: Address) {
        self.routes.remove(&position);
    }

    /// Removes the peers that nobody has seen for an hour.
    pub fn expire_routes(&mut self, now_seconds: i64) {
        self.routes.retain(|_, route| {
            now_seconds - route.seen_at_seconds <= ASSUMPTION_LIFETIME.as_secs() as i64
        });
    }

    /// Every route, in the order of positions.
    pub fn iter(&self) -> impl Iterator<Item = RoutingEntry<&T>> {
        self.routes.values().map(|route| RoutingEntry {
            position: route.position,
            seen_at_seconds: route.seen_at_seconds,
            public_uptime_seconds: route.public_uptime_seconds,
            address: &route.address,
        })
    }

    /// The ranges that are refreshed with one request each, farthest first. Each spans distances
    /// from d to 4d on one side, and together they cover the ring outside the known range.
    pub fn list_sectors(&self) -> Vec<AddressRange> {
        let mut sectors = Vec::new();
        let mut far = RING_LENGTH / 2;
        while far > (self.known_length / 2).max(1) {
            let near = far / 4;
            let starts = [
                self.own_position.wrapping_add(near as u32),
                self.own_position.wrapping_sub(far as u32),
            ];
            sectors.extend(starts.map(|start| AddressRange::new(start, far - near)));
            far = near;
        }
        sectors
    }
}

/// The `count` routes nearest to `target`, nearest first.
pub fn select_nearest<T>(
    routes: impl Iterator<Item = RoutingEntry<T>>,
    target: Address,
    count: usize,
) -> Vec<RoutingEntry<T>> {
    let mut routes: Vec<_> = routes.collect();
    let get_distance = |route: &RoutingEntry<T>| get_ring_distance(route.position, target);
    if routes.len() > count {
        routes.select_nth_unstable_by_key(count, get_distance);
        routes.truncate(count);
    }
    routes.sort_by_key(get_distance);
    routes
}

/// The best route in each of `count` equal parts of `range`.
pub fn select_spread<T>(
    routes: impl Iterator<Item = RoutingEntry<T>>,
    range: AddressRange,
    count: usize,
) -> Vec<RoutingEntry<T>> {
    let mut parts: Vec<Option<RoutingEntry<T>>> = (0..count).map(|_| None).collect();
    for route in routes.filter(|route| range.contains(route.position)) {
        let offset = u64::from(route.position.wrapping_sub(range.start()));
        let part = &mut parts[(offset * count as u64 / range.length()) as usize];
        if part
            .as_ref()
            .is_none_or(|best| best.compute_score() < route.compute_score())
        {
            *part = Some(route);
        }
    }
    parts.into_iter().flatten().collect()
}
