//! Finds other rings by looking up the own position through peers that are not in the view.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{AddressRange, RING_LENGTH};
use lumen_net::PeerAddress;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::message::{Query, Reply, Request, Scope};
use super::record::create_connected_address;
use super::search::{QUERY_TIMEOUT, Search};
use super::state::{Source, State};
use super::{Membership, Neighborhood};

const ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// A lost contact and a permanent one are probed once in this many rounds.
const ROUNDS_PER_CONTACT_PROBE: usize = 4;
/// The own position is looked up through a distant peer once in this many rounds.
const ROUNDS_PER_DISTANT_PROBE: usize = 60;
/// A large network as a whole probes a permanent contact about every 5 s.
const PERMANENT_PROBE_FACTOR: f64 = 0.125;
/// A peer that knows this much of the ring may hold the only surviving address of another ring, so
/// it probes every stored contact. In a larger ring, many peers share each contact.
const MIN_KNOWN_LENGTH_FOR_SWEEP: u64 = RING_LENGTH / 4;
const ROUNDS_PER_SWEEP: usize = 12;
const ROUNDS_PER_SWEEP_IN_SMALL_GROUP: usize = 8;
/// A silent contact is dialed once in this many rounds, a multiple of both sweep periods.
const ROUNDS_PER_SWEEP_DIAL: usize = 24;
/// Allows one slow round trip. An offline peer is sent at most 3 handshake packets per address.
const SWEEP_DIAL_TIMEOUT: Duration = Duration::from_millis(950);
const MAX_QUERY_COUNT: usize = 6;
const MAX_UNLISTED_PROBES: usize = 4;

const FIRST_TICKET_PROBE_COUNT: usize = 4;

/// With `ticket_contacts`, those and the stored contacts are probed first: they can lead to
/// different rings, of which discovery has joined the one that answered first.
pub(super) async fn run_merge_loop(
    membership: Arc<Membership>,
    mut ticket_contacts: Vec<PeerAddress>,
) {
    ticket_contacts.truncate(FIRST_TICKET_PROBE_COUNT);
    let mut has_new_ticket = !ticket_contacts.is_empty();
    let mut addresses = ticket_contacts;
    let mut sweep_addresses = Vec::new();
    let mut was_in_small_group = false;
    let first_round: u16 = membership.environment.with_rng(|rng| rng.random());
    for round in usize::from(first_round).. {
        let neighborhood = membership.wait_until_known().await;
        // A few peers that are cut off from a large ring first form several small rings. Probing
        // every contact once joins those.
        let is_in_small_group = is_in_small_group(&neighborhood);
        drop(neighborhood);
        if std::mem::take(&mut has_new_ticket) || (is_in_small_group && !was_in_small_group) {
            membership.update_state(|state| {
                let mut seeds = state.contacts.list_seeds();
                seeds.retain(|seed| state.is_unlisted(seed.peer_id) && !addresses.contains(seed));
                addresses.extend(seeds);
            });
        }
        was_in_small_group = is_in_small_group;
        let probes = join_all(
            addresses
                .into_iter()
                .map(|address| probe_contact(&membership, address)),
        );
        let sweep_probes = join_all(
            sweep_addresses
                .into_iter()
                .map(|address| probe_sweep_contact(&membership, address, round)),
        );
        tokio::join!(probes, sweep_probes, sleep(ROUND_INTERVAL));
        addresses = select_contacts(&membership, round);
        sweep_addresses = select_sweep_contacts(&membership, round + 1);
    }
}

/// Copies the lost contacts of `ticket_contacts` after the first join of a small ring. Otherwise
/// only the older peers could find a group that was absent at the join, and they may all go offline.
pub(super) async fn copy_lost_contacts(
    membership: Arc<Membership>,
    ticket_contacts: Vec<PeerAddress>,
) {
    if membership.wait_until_known().await.known_range.length() < MIN_KNOWN_LENGTH_FOR_SWEEP {
        return;
    }
    let membership = &membership;
    let requests = ticket_contacts.iter().map(|contact| async move {
        let request = membership.send_request(contact, &Request::LostContacts, QUERY_TIMEOUT);
        if let Ok(Reply::LostContacts(mut addresses)) = request.await.map(|response| response.reply)
        {
            let own_id = membership.get_own_record().peer_id();
            membership.update_state(|state| {
                addresses
                    .retain(|lost| lost.peer_id != own_id && !state.view.is_online(lost.peer_id));
                state.contacts.append_lost(addresses);
            });
        }
    });
    join_all(requests.take(FIRST_TICKET_PROBE_COUNT)).await;
}

fn is_in_small_group(neighborhood: &Neighborhood) -> bool {
    neighborhood.is_partition_suspected && neighborhood.known_range == AddressRange::FULL
}

fn select_contacts(membership: &Membership, round: usize) -> Vec<PeerAddress> {
    let neighborhood = membership.get_neighborhood();
    // The links already deliver the view that a probe would fetch.
    if neighborhood.is_merging {
        return Vec::new();
    }
    let is_partition_suspected = neighborhood.is_partition_suspected;
    let environment = &membership.environment;
    let recent_ids = membership.network.get_recent_peers();
    membership.update_state(|state| {
        // A recent peer that belongs in the view but is absent from it may be in another ring.
        let unlisted_ids = recent_ids
            .into_iter()
            .filter(|peer_id| state.is_unlisted(*peer_id));
        let unlisted_ids =
            environment.with_rng(|rng| unlisted_ids.sample(rng, MAX_UNLISTED_PROBES));
        let mut addresses: Vec<_> = unlisted_ids
            .into_iter()
            .map(create_connected_address)
            .collect();
        let contacts = &state.contacts;
        let (cycle, phase) = (
            round / ROUNDS_PER_CONTACT_PROBE,
            round % ROUNDS_PER_CONTACT_PROBE,
        );
        if is_partition_suspected {
            addresses.extend(select_in_rotation(
                state,
                contacts.partitioned.iter(),
                round,
            ));
        }
        if phase == 0 {
            // The newest loss is the most likely one to be a partition, so it has every other turn.
            let count = if cycle % 2 == 0 { 1 } else { usize::MAX };
            let lost = contacts
                .lost
                .iter()
                .take(count)
                .chain(&contacts.partitioned);
            addresses.extend(select_in_rotation(state, lost, cycle / 2));
        }
        // Many peers share the permanent contacts. Scaling by the known fraction of the ring keeps
        // the load on each of those independent of the network size.
        let probability = match state.view.known_range() {
            AddressRange::FULL => 1.0,
            range => PERMANENT_PROBE_FACTOR * range.length() as f64 / RING_LENGTH as f64,
        };
        if phase == ROUNDS_PER_CONTACT_PROBE / 2
            && environment.with_rng(|rng| rng.random_bool(probability))
        {
            let permanent = contacts.from_tickets.iter().chain(&contacts.public);
            addresses.extend(select_in_rotation(state, permanent, cycle));
        }
        if round.is_multiple_of(ROUNDS_PER_DISTANT_PROBE) {
            let route = environment.with_rng(|rng| state.table.iter().choose(rng));
            addresses.extend(route.map(|route| route.address.clone()));
        }
        addresses
    })
}

/// Whether `address` is due in `round`, which holds once in `period` rounds.
fn is_probe_due(address: &PeerAddress, round: usize, period: usize) -> bool {
    usize::from(address.peer_id.0[0]) % period == round % period
}

/// Selects the stored and evicted contacts that are due in `round` and are not online neighbors.
fn select_sweep_contacts(membership: &Membership, round: usize) -> Vec<PeerAddress> {
    let neighborhood = membership.get_neighborhood();
    if neighborhood.is_merging || neighborhood.known_range.length() < MIN_KNOWN_LENGTH_FOR_SWEEP {
        return Vec::new();
    }
    let period = if is_in_small_group(&neighborhood) {
        ROUNDS_PER_SWEEP_IN_SMALL_GROUP
    } else {
        ROUNDS_PER_SWEEP
    };
    membership.update_state(|state| {
        let stored = (state.contacts.list_seeds().into_iter())
            .filter(|address| is_probe_due(address, round, period));
        let evicted = (state.contacts.evicted.iter())
            .filter(|address| is_probe_due(address, round, ROUNDS_PER_SWEEP));
        (stored.chain(evicted.cloned()))
            .filter(|address| !state.view.is_online(address.peer_id))
            .collect()
    })
}

/// Probes a contact of a sweep. Most are offline, so it must first answer a ping, which is smaller
/// than a padded query, or accept a dial.
async fn probe_sweep_contact(membership: &Membership, address: PeerAddress, round: usize) {
    let network = &membership.network;
    let ping = membership.send_request(&address, &Request::Ping, QUERY_TIMEOUT);
    // Offline contacts exhaust the ping's fallback dials, so a contact whose firewall blocks
    // datagrams needs its own dial. Without a datagram path, the ping has already dialed.
    let is_reachable = ping.await.is_ok()
        || (is_probe_due(&address, round, ROUNDS_PER_SWEEP_DIAL)
            && network.has_datagram_path(&address)
            && network.get_queuing_delay().is_zero()
            && network
                .try_connect(&address, SWEEP_DIAL_TIMEOUT)
                .await
                .is_ok());
    if is_reachable {
        probe_contact(membership, address).await;
    }
}

/// Selects among the `addresses` that are not online neighbors; consecutive turns visit them all.
fn select_in_rotation<'a>(
    state: &State,
    addresses: impl Iterator<Item = &'a PeerAddress>,
    turn: usize,
) -> Option<PeerAddress> {
    let absent: Vec<_> = addresses
        .filter(|address| !state.view.is_online(address.peer_id))
        .collect();
    Some(absent[turn.checked_rem(absent.len())?].clone())
}

/// Looks up the own position through `address` alone, and merges the view that this finds.
async fn probe_contact(membership: &Membership, address: PeerAddress) {
    let query = Query {
        target: membership.get_own_record().position(),
        scope: Scope::View {
            excluded_range: AddressRange::EMPTY,
        },
    };
    let mut search = Search::new(membership, query, MAX_QUERY_COUNT);
    search.stops_at_neighbor = true;
    let peer_id = address.peer_id;
    search.add_candidate(address);
    let answer = search.find_answer().await;
    membership.update_state(|state| {
        let has_responded = answer.is_some() || !search.referrers.is_empty();
        if has_responded && !state.is_unlisted(peer_id) {
            state.contacts.remove_lost(peer_id);
        }
        if let Some(answer) = answer {
            // Each ring may hold recent tombstones for the other. The link carries them to their
            // subjects as suspicions, and carries the refutations back.
            state.links.request_probe(answer.responder_id, state.now);
            state
                .links
                .record_heartbeat(answer.responder_id, answer.range, state.now);
            // Verified entries cannot fail.
            let _ = state.apply_entries(answer.entries, Source::Peer(answer.responder_id));
        }
    });
}
