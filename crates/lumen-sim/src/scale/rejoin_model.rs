//! A model of returns after long absences, over the real routing table and list of public contacts.
//!
//! Sessions follow a Lomax distribution whose two parameters are fixed by the requirements: 20% of
//! the online peers leave in an hour, and 20% of them are still online after a week. A peer that
//! leaves never returns. Only public peers can be contacted after a long absence, and most of them
//! also lose their address from time to time.

use std::collections::{BTreeMap, BTreeSet};

use lumen_core::{Address, AddressRange, PeerId, RING_LENGTH, Timestamp};
use lumen_net::PeerAddress;
use lumen_peer::membership::public_contacts::{FIRST_PUBLIC_SEEDS, PublicContact, PublicContacts};
use lumen_peer::membership::routing::{RoutingEntry, RoutingTable, get_ring_distance};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::HOURLY_CHURN;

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
/// A ticket's contacts are drawn from those with nearly the longest uptime, here from this many.
const TICKET_CANDIDATE_COUNT: usize = 16;
const ABSENCES: [(&str, f64); 3] = [("week", 168.0), ("month", 720.0), ("year", 8760.0)];

#[derive(clap::Args)]
pub struct RejoinModelOptions {
    /// The number of online peers.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(100..))]
    peers: u32,
    /// The number of returning peers, each in a network of its own.
    #[arg(long, default_value_t = 50)]
    returns: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// An online peer in the steady state of the churn model.
#[derive(Clone, Copy)]
struct RejoinModelPeer {
    peer_id: PeerId,
    position: Address,
    session_hours: f64,
    /// The part of the session at the current address; `None` unless that is public.
    uptime_hours: Option<f64>,
    has_static_address: bool,
}

impl RejoinModelPeer {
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
    peers: &[RejoinModelPeer],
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
    let known = (neighbors.into_iter()).chain(table.iter().map(|route| *route.address));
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

/// The contacts of each design, for a peer that has just joined `peer_count` others. The peers that
/// it samples know only what their own tables hold, which underestimates a running network.
fn list_contacts_by_design(
    peer_count: usize,
    rng: &mut Xoshiro256PlusPlus,
) -> Vec<(&'static str, Vec<RejoinModelPeer>)> {
    let own_position: Address = rng.random();
    let mut peers = Vec::from_iter((0..peer_count).map(|_| RejoinModelPeer::generate(rng)));
    peers.sort_by_key(|peer| get_ring_distance(own_position, peer.position));
    let peers_by_id = BTreeMap::from_iter(peers.iter().map(|peer| (peer.peer_id, *peer)));
    let (neighbors, distant) = peers.split_at(NEIGHBOR_COUNT);
    let (from_table, sectors) = collect_contacts(&peers, own_position, rng);
    let mut stored = from_table.clone();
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
    let public = Vec::from_iter(peers.iter().filter(|peer| peer.uptime_hours.is_some()));
    let ticket_candidates = find_peers(&mut from_table.iter(), TICKET_CANDIDATE_COUNT);
    let first_seeds = find_peers(&mut stored.iter_seeds(own_position), FIRST_PUBLIC_SEEDS);
    let version_1_file =
        (neighbors.iter().chain(distant.sample(rng, 24 + 8))).chain(public.sample(rng, 8).copied());
    vec![
        ("contacts file", find_peers(&mut stored.iter(), usize::MAX)),
        (
            "contacts file without shared contacts",
            find_peers(&mut from_table.iter(), usize::MAX),
        ),
        ("first batch of seeds", first_seeds),
        (
            "contacts file of version 1",
            version_1_file.copied().collect(),
        ),
        (
            "ticket",
            ticket_candidates.sample(rng, 4).copied().collect(),
        ),
        (
            "ticket with a relay that is gone",
            ticket_candidates.sample(rng, 2).copied().collect(),
        ),
        (
            "ticket of version 1",
            neighbors.sample(rng, 8).copied().collect(),
        ),
        ("every public peer", public.into_iter().copied().collect()),
    ]
}

#[derive(Default)]
struct RejoinOutcome {
    design: &'static str,
    contact_count: f64,
    /// For each of [`ABSENCES`], the probability that no contact answers.
    failure_probabilities: [f64; 3],
}

fn evaluate_designs(options: &RejoinModelOptions) -> Vec<RejoinOutcome> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let mut outcomes: Vec<RejoinOutcome> = Vec::new();
    let weight = 1.0 / f64::from(options.returns);
    for _ in 0..options.returns {
        let designs = list_contacts_by_design(options.peers as usize, &mut rng);
        outcomes.resize_with(designs.len(), RejoinOutcome::default);
        for (outcome, (design, contacts)) in outcomes.iter_mut().zip(designs) {
            outcome.design = design;
            outcome.contact_count += weight * contacts.len() as f64;
            for (sum, (_, hours)) in outcome.failure_probabilities.iter_mut().zip(ABSENCES) {
                let silences = contacts
                    .iter()
                    .map(|peer| 1.0 - peer.compute_answer_probability(hours));
                *sum += weight * silences.product::<f64>();
            }
        }
    }
    outcomes
}

pub(super) fn run_experiment(options: &RejoinModelOptions) {
    println!(
        "the probability that no contact answers after a {:?}",
        ABSENCES.map(|(name, _)| name)
    );
    for outcome in evaluate_designs(options) {
        let [week, month, year] = outcome.failure_probabilities;
        let (design, count) = (outcome.design, outcome.contact_count);
        println!("{design} ({count:.0} contacts): {week:.1e}, {month:.1e}, {year:.1e}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn model_loses_four_fifths_of_the_online_peers_in_a_week() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let remaining_count: f64 = (0..20_000)
            .map(|_| RejoinModelPeer::generate(&mut rng).compute_online_probability(168.0))
            .sum();
        assert!(
            (3800.0..4200.0).contains(&remaining_count),
            "{remaining_count}"
        );
    }

    #[test]
    fn stored_contacts_outlast_a_year_and_the_first_batch_a_month() {
        let options = RejoinModelOptions {
            peers: 40_000,
            returns: 4,
            seed: 1,
        };
        let outcomes = evaluate_designs(&options);
        assert!(
            outcomes[0].failure_probabilities[2] < 1e-3,
            "{:?}",
            outcomes[0].failure_probabilities
        );
        assert!(outcomes[2].failure_probabilities[1] < 1e-3);
    }
}
