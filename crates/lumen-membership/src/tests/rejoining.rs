//! A model of returns after long absences, over the real routing table and list of public contacts.
//!
//! Sessions follow a Lomax distribution whose two parameters are fixed by the requirements: 20% of
//! the online peers leave in an hour, and 20% of them are still online after a week. A peer that
//! leaves never returns. Only public peers can be contacted after a long absence, and most of them
//! also lose their address from time to time.

use std::collections::{BTreeMap, BTreeSet};

use lumen_core::{Address, AddressRange, PeerId, RING_LENGTH, Timestamp};
use lumen_net::PeerAddress;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::public_contacts::{FIRST_PUBLIC_SEEDS, PublicContact, PublicContacts};
use crate::routing::{RoutingEntry, RoutingTable, get_ring_distance};

const PEER_COUNT: usize = 40_000;
/// The number of returning peers, each in a network of its own.
const RETURN_COUNT: u32 = 4;
/// The fraction of the online peers that leave in an hour.
const HOURLY_CHURN: f64 = 0.2;
/// The share of online peers that stay online for `t` more hours is `(1 + t / SCALE_HOURS)^-TAIL_INDEX`.
const TAIL_INDEX: f64 = 0.35;
const SCALE_HOURS: f64 = TAIL_INDEX / HOURLY_CHURN;
const NETWORK_AGE_HOURS: f64 = 2.0 * 8760.0;
const PUBLIC_SHARE: f64 = 0.2;
/// The other public peers get a new address after an exponentially distributed time.
const STATIC_ADDRESS_SHARE: f64 = 0.1;
const MEAN_ADDRESS_HOURS: f64 = 720.0;
const NEIGHBOR_COUNT: usize = 64;
/// The oldest route that a routing table is offered.
const MAX_ROUTE_AGE_SECONDS: i64 = 1800;

/// An online peer in the steady state of the churn model.
#[derive(Clone, Copy)]
struct ModelPeer {
    peer_id: PeerId,
    position: Address,
    session_hours: f64,
    /// The part of the session at the current address; `None` unless that is public.
    uptime_hours: Option<f64>,
    has_static_address: bool,
}

impl ModelPeer {
    fn generate(rng: &mut Xoshiro256PlusPlus) -> Self {
        let peer_id = PeerId(rng.random());
        let session_hours = SCALE_HOURS * (rng.random::<f64>().powf(-1.0 / TAIL_INDEX) - 1.0);
        let session_hours = session_hours.min(NETWORK_AGE_HOURS);
        let has_static_address = rng.random_bool(STATIC_ADDRESS_SHARE);
        let address_hours = match has_static_address {
            true => f64::INFINITY,
            false => -MEAN_ADDRESS_HOURS * rng.random::<f64>().ln(),
        };
        Self {
            peer_id,
            position: peer_id.position(),
            session_hours,
            uptime_hours: (rng.random_bool(PUBLIC_SHARE)).then(|| session_hours.min(address_hours)),
            has_static_address,
        }
    }

    fn compute_online_probability(&self, hours: f64) -> f64 {
        (1.0 + hours / (SCALE_HOURS + self.session_hours)).powf(-1.0 - TAIL_INDEX)
    }

    /// The probability that the peer answers at its current address after `hours`.
    fn compute_answer_probability(&self, hours: f64) -> f64 {
        match (self.uptime_hours, self.has_static_address) {
            (None, _) => 0.0,
            (_, true) => self.compute_online_probability(hours),
            (_, false) => {
                self.compute_online_probability(hours) * (-hours / MEAN_ADDRESS_HOURS).exp()
            }
        }
    }

    fn get_uptime_seconds(&self) -> Option<u32> {
        self.uptime_hours.map(|hours| (hours * 3600.0) as u32)
    }
}

/// The contacts that a peer at `own_position` stores from its view and one filling of its routing
/// table, and the sectors of that table.
fn collect_contacts(
    peers: &[ModelPeer],
    own_position: Address,
    rng: &mut Xoshiro256PlusPlus,
) -> (PublicContacts, Vec<AddressRange>) {
    let known_length = RING_LENGTH * NEIGHBOR_COUNT as u64 / peers.len() as u64;
    let (mut table, mut neighbors) = (RoutingTable::new(own_position), Vec::new());
    table.set_known_length(known_length);
    for peer in peers {
        if u64::from(get_ring_distance(own_position, peer.position)) < known_length / 2 {
            neighbors.push(peer);
            continue;
        }
        table.insert_route(RoutingEntry {
            position: peer.position,
            seen_at_seconds: -rng.random_range(0..MAX_ROUTE_AGE_SECONDS),
            public_uptime_seconds: peer.get_uptime_seconds(),
            address: peer,
        });
    }
    let known = (neighbors.into_iter()).chain(table.iter_from(0).map(|route| *route.address));
    let contacts = known.filter_map(|peer| {
        Some(PublicContact {
            address: PeerAddress::new(peer.peer_id, Vec::new()),
            uptime_seconds: peer.get_uptime_seconds()?,
            seen_at: Timestamp(0),
        })
    });
    let mut stored = PublicContacts::default();
    stored.insert_contacts(contacts, own_position, Timestamp(0));
    (stored, table.list_sectors())
}

/// The stored contacts of a peer that has just joined, and the first batch of its seeds. The peers that
/// it samples know only what their own tables hold, which underestimates a running network.
fn list_stored_contacts(rng: &mut Xoshiro256PlusPlus) -> [Vec<ModelPeer>; 2] {
    let own_position: Address = rng.random();
    let mut peers = Vec::from_iter((0..PEER_COUNT).map(|_| ModelPeer::generate(rng)));
    peers.sort_by_key(|peer| get_ring_distance(own_position, peer.position));
    let peers_by_id = BTreeMap::from_iter(peers.iter().map(|peer| (peer.peer_id, *peer)));
    let (mut stored, sectors) = collect_contacts(&peers, own_position, rng);
    for sector in sectors {
        let middle = sector.start().wrapping_add((sector.length() / 2) as u32);
        let (remote, _) = collect_contacts(&peers, middle, rng);
        stored.insert_contacts(
            remote.iter_shared(sector).cloned(),
            own_position,
            Timestamp(0),
        );
    }
    let find_peers = |addresses: &mut dyn Iterator<Item = &PeerAddress>, max_count| {
        let mut peer_ids = BTreeSet::new();
        let distinct = addresses.filter(|address| peer_ids.insert(address.peer_id));
        Vec::from_iter(
            distinct
                .take(max_count)
                .map(|address| peers_by_id[&address.peer_id]),
        )
    };
    [
        find_peers(&mut stored.iter(), usize::MAX),
        find_peers(&mut stored.iter_seeds(own_position), FIRST_PUBLIC_SEEDS),
    ]
}

#[test]
fn model_loses_four_fifths_of_the_online_peers_in_a_week() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let remaining_count: f64 = (0..20_000)
        .map(|_| ModelPeer::generate(&mut rng).compute_online_probability(168.0))
        .sum();
    assert!(
        (3800.0..4200.0).contains(&remaining_count),
        "{remaining_count}"
    );
}

#[test]
fn stored_contacts_outlast_a_year_and_the_first_batch_a_month() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let returns = Vec::from_iter((0..RETURN_COUNT).map(|_| list_stored_contacts(&mut rng)));
    for (index, hours) in [(0, 8760.0), (1, 720.0)] {
        let probabilities = returns.iter().map(|contacts| {
            (contacts[index].iter())
                .map(|peer| 1.0 - peer.compute_answer_probability(hours))
                .product::<f64>()
        });
        let failure_probability = probabilities.sum::<f64>() / f64::from(RETURN_COUNT);
        assert!(
            failure_probability < 1e-3,
            "{failure_probability} after {hours} hours"
        );
    }
}
