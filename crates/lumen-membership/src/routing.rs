//! The routing table and the choice of the next hop. No I/O and no clock: time is an argument, in
//! seconds from any origin.

use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, RING_LENGTH};

use crate::timing::ASSUMPTION_LIFETIME;

/// The table has 2^5 cells for each doubling of the distance from the own position.
const CELL_BITS: u32 = 5;
/// No cell is wider than this, which among 40,000 peers is 0.6 known ranges. Up to that size, the
/// nearest route usually knows the target, and a look-up takes one request.
const MAX_CELL_WIDTH: u32 = (RING_LENGTH / 1024) as u32;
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
    /// Keyed by the clockwise distance from `own_position`, so that sectors consist of whole cells.
    routes: BTreeMap<u32, RoutingEntry<T>>,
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

    fn get_key(&self, position: Address) -> u32 {
        position.wrapping_sub(self.own_position)
    }

    /// The width of the cell of `position`, a power of 2.
    fn get_cell_width(&self, position: Address) -> u32 {
        let distance = get_ring_distance(self.own_position, position);
        let min_width = (self.known_length / CELLS_PER_KNOWN_RANGE) as u32;
        1 << ((distance >> CELL_BITS).min(MAX_CELL_WIDTH))
            .max(min_width.max(1))
            .ilog2()
    }

    /// Stores `route` unless its cell has a better one.
    pub fn insert_route(&mut self, mut route: RoutingEntry<T>) {
        // A response renews a route, but does not state the uptime.
        let key = self.get_key(route.position);
        if let Some(known) = self.routes.get(&key)
            && route.public_uptime_seconds == Some(0)
        {
            route.public_uptime_seconds = known.public_uptime_seconds.or(Some(0));
        }
        let mask = self.get_cell_width(route.position) - 1;
        let cell = key & !mask..=key | mask;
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
            self.routes.insert(key, route);
        }
    }

    /// Removes the peer at `position`.
    pub fn remove_route(&mut self, position: Address) {
        self.routes.remove(&self.get_key(position));
    }

    /// Removes the peers that nobody has seen for an hour.
    pub fn expire_routes(&mut self, now_seconds: i64) {
        self.routes.retain(|_, route| {
            now_seconds - route.seen_at_seconds <= ASSUMPTION_LIFETIME.as_secs() as i64
        });
    }

    /// Every route, clockwise from `start`.
    pub fn iter_from(&self, start: Address) -> impl DoubleEndedIterator<Item = RoutingEntry<&T>> {
        let key = self.get_key(start);
        let routes = self.routes.range(key..).chain(self.routes.range(..key));
        routes.map(|(_, route)| RoutingEntry {
            position: route.position,
            seen_at_seconds: route.seen_at_seconds,
            public_uptime_seconds: route.public_uptime_seconds,
            address: &route.address,
        })
    }

    /// The ranges that are refreshed with one request each, nearest first. Together they cover the ring
    /// outside the known range. Each spans distances from d to 4d on one side, or a part of those if a
    /// sample would otherwise have under 2 contacts per known range.
    pub fn list_sectors(&self) -> Vec<AddressRange> {
        let max_length =
            MAX_SAMPLE_CONTACTS as u64 * (self.known_length / 2).max(MAX_CELL_WIDTH.into());
        let mut sectors = Vec::new();
        let mut far = RING_LENGTH / 2;
        while far > (self.known_length / 2).max(1) {
            let span = far - far / 4;
            let part_count = span.div_ceil(max_length);
            let length = span / part_count;
            for end in (0..part_count).map(|index| far - index * length) {
                let starts = [
                    self.own_position.wrapping_add((end - length) as u32),
                    self.own_position.wrapping_sub(end as u32),
                ];
                sectors.extend(starts.map(|start| AddressRange::new(start, length)));
            }
            far /= 4;
        }
        sectors.reverse();
        sectors
    }

    /// Whether `sector` has, outside `known_range`, under 3/4 of the routes that a sample can give it.
    pub fn is_sparse(&self, sector: AddressRange, known_range: AddressRange) -> bool {
        let [first_width, last_width] = [sector.start(), sector.end().wrapping_sub(1)]
            .map(|position| u64::from(self.get_cell_width(position)));
        let spacing =
            (first_width.max(last_width)).max(sector.length() / MAX_SAMPLE_CONTACTS as u64);
        let length: u64 = sector.subtract(known_range).map(|part| part.length()).sum();
        let routes =
            (self.iter_from(sector.start())).take_while(|route| sector.contains(route.position));
        (routes.count() as u64) < length / spacing * 3 / 4
    }
}

/// The first and the last `count` of `items`, each once.
pub fn take_ends<T>(mut items: impl DoubleEndedIterator<Item = T>, count: usize) -> Vec<T> {
    let mut ends = Vec::with_capacity(2 * count);
    ends.extend(items.by_ref().take(count));
    ends.extend(items.rev().take(count));
    ends
}

/// The `count` routes nearest to `target`, nearest first.
pub fn select_nearest<T>(
    mut routes: Vec<RoutingEntry<T>>,
    target: Address,
    count: usize,
) -> Vec<RoutingEntry<T>> {
    let get_distance = |route: &RoutingEntry<T>| get_ring_distance(route.position, target);
    routes.sort_unstable_by_key(get_distance);
    routes.truncate(count);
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const PEER_COUNT: u64 = 40_000;
    const KNOWN_LENGTH: u64 = RING_LENGTH * 64 / PEER_COUNT;

    fn create_table(
        own_position: Address,
        positions: impl IntoIterator<Item = Address>,
    ) -> RoutingTable<()> {
        let mut table = RoutingTable::new(own_position);
        table.set_known_length(KNOWN_LENGTH);
        for position in positions {
            table.insert_route(RoutingEntry {
                position,
                seen_at_seconds: 0,
                public_uptime_seconds: Some(1),
                address: (),
            });
        }
        table
    }

    #[test]
    fn one_sample_per_sector_gives_a_route_that_knows_most_targets_among_40000_peers() {
        let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(1);
        let public_positions = Vec::from_iter((0..PEER_COUNT / 5).map(|_| rng.random::<Address>()));
        let (own_position, known_range) = (
            0,
            AddressRange::new(0u32.wrapping_sub(KNOWN_LENGTH as u32 / 2), KNOWN_LENGTH),
        );
        let sectors = create_table(own_position, []).list_sectors();
        let sampled_positions = sectors.iter().flat_map(|sector| {
            let middle = sector.start().wrapping_add((sector.length() / 2) as u32);
            let source = create_table(middle, public_positions.iter().copied());
            let routes = select_spread(source.iter_from(0), *sector, MAX_SAMPLE_CONTACTS);
            Vec::from_iter(routes.iter().map(|route| route.position))
        });
        let table = create_table(own_position, sampled_positions);
        let answered_count = (0..1000).filter(|_| {
            let target = rng.random();
            let routes = select_nearest(take_ends(table.iter_from(target), 1), target, 1);
            u64::from(get_ring_distance(routes[0].position, target)) < KNOWN_LENGTH / 2
        });
        let answered_count = answered_count.count();
        assert!(answered_count > 950, "{answered_count}");
        assert!(sectors.len() <= 22 && table.routes.len() < 1200);
        assert!(
            !sectors
                .iter()
                .any(|sector| table.is_sparse(*sector, known_range))
        );
        assert!(create_table(own_position, []).is_sparse(sectors[5], known_range));
    }
}
