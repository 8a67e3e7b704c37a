//! A model of look-ups under churn, over the real routing table and the real choice of hops.
//!
//! Views are exact and every round trip takes 80 ms. Tables fill only by the sector refreshes of the
//! protocol, so they age as in a real network. Recursive routing is the rejected baseline of
//! journal/routing.md.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use lumen_core::{Address, AddressRange, RING_LENGTH};
use lumen_peer::membership::routing::{
    MAX_REFERRAL_CONTACTS, MAX_SAMPLE_CONTACTS, RoutingEntry, RoutingTable, get_ring_distance,
    rank_candidate, select_nearest, select_spread,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::{HOURLY_CHURN, print_distribution};

/// The rejected design with arc connections divides the ring into this many arcs.
const ARC_COUNT: u32 = 8;
const ROUND_TRIP_MS: u32 = 80;
const HANDSHAKE_MS: u32 = 88;
const HEDGE_DELAY_MS: u32 = 3 * ROUND_TRIP_MS;
/// The CPU time of both sides together.
const HANDSHAKE_CPU_MS: f64 = 4.0;
const REQUEST_CPU_MS: f64 = 0.06;
/// The peers on each side in a known range: midway between its required and its retained extent.
const KNOWN_RANK: isize = 28;
const LINK_RANKS: [isize; 6] = [-9, -3, -1, 1, 3, 9];
const STORED_CONTACT_COUNT: usize = 4;
/// An open connection leads to a dead peer for the transport's idle timeout of 15 s.
const DEAD_CONNECTION_PROBABILITY: f64 = HOURLY_CHURN * 15.0 / 3600.0;
const LOOKUP_COUNT: usize = 100_000;
/// Bounds the memory of the samples that are computed in parallel before they are inserted.
const REFRESH_BATCH_SIZE: usize = 4096;

#[derive(clap::Args)]
pub struct RoutingModelOptions {
    /// The number of online peers. Each takes about 20 kB of memory.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(500..))]
    peers: u32,
    /// The duration of the churn before the look-ups.
    #[arg(long, default_value_t = 60)]
    churn_minutes: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Default)]
struct LookupCost {
    latency_ms: u32,
    request_count: u32,
    handshake_count: u32,
}

/// A position identifies a peer.
struct Model {
    /// The online peers in ascending order.
    positions: Vec<Address>,
    tables: Vec<RoutingTable<()>>,
    now_seconds: i64,
    rng: Xoshiro256PlusPlus,
}

pub(super) fn run_experiment(options: &RoutingModelOptions) {
    let rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let mut model = Model {
        positions: Vec::new(),
        tables: Vec::new(),
        now_seconds: 0,
        rng,
    };
    for _ in 0..=options.churn_minutes {
        model.advance_minute(options.peers as usize);
    }
    print_distribution(
        "routes per table",
        model.tables.iter().map(|table| table.iter().count() as f64),
    );
    print_distribution(
        "percent of routes offline",
        model.tables.iter().step_by(100).map(|table| {
            let offline = table
                .iter()
                .filter(|route| model.positions.binary_search(&route.position).is_err());
            100.0 * offline.count() as f64 / table.iter().count() as f64
        }),
    );
    model.measure_design("iterative, datagram exchanges", |model, origin, target| {
        let mut cost = model.look_up_iteratively(origin, target, 0);
        cost.latency_ms -= std::mem::take(&mut cost.handshake_count) * HANDSHAKE_MS;
        cost
    });
    model.measure_design(
        "iterative, a connection per arc",
        |model, origin, target| model.look_up_iteratively(origin, target, ARC_COUNT),
    );
    model.measure_design("iterative, no arc connections", |model, origin, target| {
        model.look_up_iteratively(origin, target, 0)
    });
    for finger_count in [4, 8, 16] {
        let connections = model.connect_fingers(finger_count);
        let name = format!("recursive, {} finger connections", 2 * finger_count);
        model.measure_design(&name, |model, origin, target| {
            model.look_up_recursively(&connections, origin, target)
        });
    }
}

impl Model {
    fn get_known_length(&self) -> u64 {
        RING_LENGTH * 2 * KNOWN_RANK as u64 / self.positions.len() as u64
    }

    fn find_successor(&self, address: Address) -> usize {
        self.positions
            .partition_point(|position| *position < address)
            % self.positions.len()
    }

    fn get_neighbor(&self, index: usize, rank: isize) -> Address {
        self.positions
            [(index + self.positions.len()).wrapping_add_signed(rank) % self.positions.len()]
    }

    fn get_known_range(&self, index: usize) -> AddressRange {
        let start = self.get_neighbor(index, -KNOWN_RANK);
        AddressRange::new(
            start,
            self.get_neighbor(index, KNOWN_RANK)
                .wrapping_sub(start)
                .into(),
        )
    }

    fn iter_routes(&self, index: usize) -> impl Iterator<Item = RoutingEntry<()>> {
        let known_range = self.get_known_range(index);
        let neighbors = (-KNOWN_RANK..=KNOWN_RANK)
            .map(move |rank| (self.get_neighbor(index, rank), self.now_seconds));
        let distant = self.tables[index]
            .iter()
            .filter(move |route| !known_range.contains(route.position));
        neighbors
            .chain(distant.map(|route| (route.position, route.seen_at_seconds)))
            .map(|(position, seen_at_seconds)| RoutingEntry {
                position,
                seen_at_seconds,
                public_uptime_seconds: None,
                address: (),
            })
    }

    /// Replaces a minute's departures by new peers, which refresh all sectors. Others refresh one.
    fn advance_minute(&mut self, peer_count: usize) {
        self.now_seconds += 60;
        let mut peers: Vec<_> = self
            .positions
            .drain(..)
            .zip(self.tables.drain(..))
            .collect();
        peers.retain(|_| !self.rng.random_bool(HOURLY_CHURN / 60.0));
        let new_positions: Vec<Address> = (peers.len()..peer_count)
            .map(|_| self.rng.random())
            .collect();
        peers.extend(
            new_positions
                .iter()
                .map(|&position| (position, RoutingTable::new(position))),
        );
        peers.sort_by_key(|(position, _)| *position);
        (self.positions, self.tables) = peers.into_iter().unzip();
        let known_length = self.get_known_length();
        let new_indexes: Vec<_> = new_positions
            .iter()
            .map(|position| self.find_successor(*position))
            .collect();
        for table in &mut self.tables {
            table.set_known_length(known_length);
        }
        for &index in &new_indexes {
            for _ in 0..STORED_CONTACT_COUNT {
                let position = self.positions[self.rng.random_range(0..peer_count)];
                self.tables[index].insert_route(RoutingEntry {
                    position,
                    seen_at_seconds: self.now_seconds,
                    public_uptime_seconds: None,
                    address: (),
                });
            }
        }
        for turn in 0..self.tables[0].list_sectors().len() {
            self.refresh_tables(&new_indexes, turn);
        }
        self.refresh_tables(
            &Vec::from_iter(0..peer_count),
            self.now_seconds as usize / 60,
        );
    }

    fn refresh_tables(&mut self, indexes: &[usize], turn: usize) {
        for batch in indexes.chunks(REFRESH_BATCH_SIZE) {
            let samples: Vec<_> = batch
                .par_iter()
                .map(|&index| self.fetch_sample(index, turn))
                .collect();
            for (&index, sample) in batch.iter().zip(samples) {
                sample
                    .into_iter()
                    .for_each(|route| self.tables[index].insert_route(route));
            }
        }
    }

    fn fetch_sample(&self, index: usize, turn: usize) -> Vec<RoutingEntry<()>> {
        let sectors = self.tables[index].list_sectors();
        let sector = sectors[(turn + self.positions[index] as usize) % sectors.len()];
        let middle = sector.start().wrapping_add((sector.length() / 2) as u32);
        let sources = select_nearest(self.iter_routes(index), middle, 2);
        let source = sources
            .iter()
            .find_map(|route| self.positions.binary_search(&route.position).ok());
        source.map_or_else(Vec::new, |source| {
            select_spread(self.iter_routes(source), sector, MAX_SAMPLE_CONTACTS)
        })
    }

    fn measure_design(
        &mut self,
        name: &str,
        look_up: impl Fn(&mut Self, usize, Address) -> LookupCost,
    ) {
        let run_lookup = |_| {
            let (origin, target) = (
                self.rng.random_range(0..self.positions.len()),
                self.rng.random(),
            );
            look_up(self, origin, target)
        };
        let costs: Vec<_> = (0..LOOKUP_COUNT).map(run_lookup).collect();
        print_distribution(
            &format!("{name}: ms"),
            costs.iter().map(|cost| cost.latency_ms.into()),
        );
        let compute_mean = |get_count: fn(&LookupCost) -> u32| {
            f64::from(costs.iter().map(get_count).sum::<u32>()) / LOOKUP_COUNT as f64
        };
        let (requests, handshakes) = (
            compute_mean(|cost| cost.request_count),
            compute_mean(|cost| cost.handshake_count),
        );
        let cpu_ms = requests * REQUEST_CPU_MS + handshakes * HANDSHAKE_CPU_MS;
        println!(
            "  {requests:.2} requests, {handshakes:.2} handshakes, {cpu_ms:.2} ms of transport CPU (calculated)"
        );
    }

    fn look_up_iteratively(
        &mut self,
        origin: usize,
        target: Address,
        arc_count: u32,
    ) -> LookupCost {
        let mut connected = LINK_RANKS
            .map(|rank| self.get_neighbor(origin, rank))
            .to_vec();
        for arc_index in 0..arc_count {
            let arc_length = u32::MAX / arc_count;
            let address = arc_index * arc_length + self.rng.random_range(0..arc_length);
            connected.push(self.positions[self.find_successor(address)]);
        }
        let (mut cost, mut responder) = (LookupCost::default(), origin);
        let (mut candidates, mut seen) =
            (BinaryHeap::new(), BTreeSet::from([self.positions[origin]]));
        while !self.get_known_range(responder).contains(target) {
            let referral =
                select_nearest(self.iter_routes(responder), target, MAX_REFERRAL_CONTACTS);
            for position in referral
                .iter()
                .map(|route| route.position)
                .chain(connected.iter().copied())
            {
                if seen.insert(position) {
                    let distance = get_ring_distance(position, target);
                    candidates.push(Reverse((
                        rank_candidate(
                            distance,
                            connected.contains(&position),
                            self.get_known_length(),
                        ),
                        position,
                    )));
                }
            }
            let Reverse((_, position)) =
                candidates.pop().expect("a search has an online candidate");
            let is_connected = connected.contains(&position);
            let has_just_failed = is_connected && self.rng.random_bool(DEAD_CONNECTION_PROBABILITY);
            match self.positions.binary_search(&position) {
                Ok(index) if !has_just_failed => {
                    responder = index;
                    cost.request_count += 1;
                    cost.handshake_count += u32::from(!is_connected);
                    cost.latency_ms += ROUND_TRIP_MS + u32::from(!is_connected) * HANDSHAKE_MS;
                }
                _ => cost.latency_ms += HEDGE_DELAY_MS,
            }
        }
        cost
    }

    /// Each peer dials `finger_count` peers at distances spread evenly on a logarithmic scale. Both
    /// ends route over a connection. Returns the connected positions of every peer.
    fn connect_fingers(&mut self, finger_count: u32) -> Vec<Vec<Address>> {
        let list_links = |index| {
            LINK_RANKS
                .map(|rank| self.get_neighbor(index, rank))
                .to_vec()
        };
        let mut connections: Vec<_> = (0..self.positions.len()).map(list_links).collect();
        let min_distance = self.get_known_length() as f64 / 2.0;
        for index in 0..self.positions.len() {
            for finger in 0..finger_count {
                let exponent =
                    (f64::from(finger) + self.rng.random::<f64>()) / f64::from(finger_count);
                let distance = (min_distance
                    * (RING_LENGTH as f64 / 2.0 / min_distance).powf(exponent))
                    as u32;
                let offset = if self.rng.random() {
                    distance
                } else {
                    distance.wrapping_neg()
                };
                let remote = self.find_successor(self.positions[index].wrapping_add(offset));
                connections[index].push(self.positions[remote]);
                connections[remote].push(self.positions[index]);
            }
        }
        connections
    }

    /// Each hop forwards to its connected peer nearest to the target; the reply retraces the path.
    fn look_up_recursively(
        &mut self,
        connections: &[Vec<Address>],
        origin: usize,
        target: Address,
    ) -> LookupCost {
        let (mut cost, mut index) = (LookupCost::default(), origin);
        while !self.get_known_range(index).contains(target) {
            let nearest = connections[index]
                .iter()
                .min_by_key(|position| get_ring_distance(**position, target));
            index = self.find_successor(*nearest.expect("every peer has links"));
            cost.request_count += 1;
            cost.latency_ms += ROUND_TRIP_MS
                + u32::from(self.rng.random_bool(DEAD_CONNECTION_PROBABILITY)) * HEDGE_DELAY_MS;
        }
        cost
    }
}
