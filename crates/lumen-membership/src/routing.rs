//! The routing table and the choice of the next hop. No I/O and no clock: time is an argument, in
//! seconds from any origin.

use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, RING_LENGTH};

/// The table has 2^5 cells for each doubling of the distance from the own position.
const CELL_BITS: u32 = 5;
/// No cell is narrower than this fraction of the known range: any peer in such a cell can answer
/// for all of it.
const CELLS_PER_KNOWN_RANGE: u64 = 4;
/// A contact that nobody has seen online for this long is dropped.
const MAX_CONTACT_AGE_SECONDS: i64 = 3600;
/// A hop over an open connection saves a handshake, which is worth this factor in distance.
const CONNECTED_DISTANCE_DIVISOR: u32 = 64;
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
pub fn rank_candidate(distance: u32, is_connected: bool, known_length: u64) -> (bool, u32) {
    let needs_further_hop = u64::from(distance) > known_length * 2 / 5;
    let divisor = if is_connected {
        CONNECTED_DISTANCE_DIVISOR
    } else {
        1
    };
    (needs_further_hop, distance / divisor)
}

/// A peer in a [`RoutingTable`].
#[derive(Clone, Copy, Debug)]
pub struct Route<T> {
    /// The peer's position.
    pub position: Address,
    /// When the peer was last known to be online.
    pub seen_at_seconds: i64,
    /// How to reach the peer.
    pub address: T,
}

/// The most recently seen peer of each cell of the ring. Cells widen with their distance from the
/// own position, so the table grows with the logarithm of the network size.
pub struct RoutingTable<T> {
    own_position: Address,
    known_length: u64,
    routes: BTreeMap<Address, (i64, T)>,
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

    /// Stores `route` unless its cell has a more recently seen peer.
    pub fn insert_route(&mut self, route: Route<T>) {
        let distance = get_ring_distance(self.own_position, route.position);
        let min_width = (self.known_length / CELLS_PER_KNOWN_RANGE) as u32;
        let mask = (1 << (distance >> CELL_BITS).max(min_width).max(1).ilog2()) - 1;
        let cell = route.position & !mask..=route.position | mask;
        self.routes
            .extract_if(cell.clone(), |_, (seen_at, _)| {
                *seen_at <= route.seen_at_seconds
            })
            .for_each(drop);
        if self.routes.range(cell).next().is_none() {
            self.routes
                .insert(route.position, (route.seen_at_seconds, route.address));
        }
    }

    /// Removes the peer at `position`.
    pub fn remove_route(&mut self, position: Address) {
        self.routes.remove(&position);
    }

    /// Removes the peers that nobody has seen for an hour.
    pub fn expire_routes(&mut self, now_seconds: i64) {
        self.routes
            .retain(|_, (seen_at, _)| now_seconds - *seen_at <= MAX_CONTACT_AGE_SECONDS);
    }

    /// Every route, in the order of positions.
    pub fn iter(&self) -> impl Iterator<Item = Route<&T>> {
        self.routes
            .iter()
            .map(|(&position, (seen_at_seconds, address))| Route {
                position,
                seen_at_seconds: *seen_at_seconds,
                address,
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
    routes: impl Iterator<Item = Route<T>>,
    target: Address,
    count: usize,
) -> Vec<Route<T>> {
    let mut routes: Vec<_> = routes.collect();
    let get_distance = |route: &Route<T>| get_ring_distance(route.position, target);
    if routes.len() > count {
        routes.select_nth_unstable_by_key(count, get_distance);
        routes.truncate(count);
    }
    routes.sort_by_key(get_distance);
    routes
}

/// The most recently seen route in each of `count` equal parts of `range`.
pub fn select_spread<T>(
    routes: impl Iterator<Item = Route<T>>,
    range: AddressRange,
    count: usize,
) -> Vec<Route<T>> {
    let mut parts: Vec<Option<Route<T>>> = (0..count).map(|_| None).collect();
    for route in routes.filter(|route| range.contains(route.position)) {
        let offset = u64::from(route.position.wrapping_sub(range.start()));
        let part = &mut parts[(offset * count as u64 / range.length()) as usize];
        if part
            .as_ref()
            .is_none_or(|best| best.seen_at_seconds < route.seen_at_seconds)
        {
            *part = Some(route);
        }
    }
    parts.into_iter().flatten().collect()
}
