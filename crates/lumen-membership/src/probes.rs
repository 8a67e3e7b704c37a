//! Sends the probes that the scheduler selects, and applies their results.

use std::sync::Arc;

use futures::future::join_all;
use lumen_core::{AddressRange, PeerId};
use lumen_net::{PeerAddress, Priority, Service};
use rand::RngExt;

use crate::Membership;
use crate::contacts::FIRST_TICKET_SEEDS;
use crate::message::{MembershipReply, MembershipRequest, PeerQuery, QueryScope};
use crate::probe_scheduler::{AbsentContact, LivenessProbe};
use crate::public_contacts::FIRST_PUBLIC_SEEDS;
use crate::record::create_connected_address;
use crate::search::Search;
use crate::state::{EntrySource, MembershipState};
use crate::timing::REQUEST_TIMEOUT;

const MAX_LOOKUP_QUERY_COUNT: usize = 6;
/// The share of the ticks that ping absent contacts under saturation. After a partition, all neighbors ping the same ones.
const SATURATED_PING_PROBABILITY: f64 = 0.25;

/// Starts the probes that are due.
pub(super) fn start_probes(membership: &Arc<Membership>) {
    let executor = &membership.environment.executor;
    for probe in membership.update_state(|state| select_probes(membership, state)) {
        let membership = membership.clone();
        match probe {
            LivenessProbe::Ping(address) => executor.spawn_detached(async move {
                let network = &membership.network;
                drop(
                    network
                        .send_probe(&address, Service::Membership, &MembershipRequest::Probe)
                        .await,
                )
            }),
            LivenessProbe::Lookup(address) => executor.spawn_detached(async move {
                let peer_id = address.peer_id;
                let is_in_own_ring = merge_view(&membership, address).await;
                membership.update_state(|state| {
                    (state.probes).finish_lookup(peer_id, is_in_own_ring, state.now);
                    state.has_pending_work = true;
                });
            }),
        }
    }
}

fn select_probes(membership: &Membership, state: &mut MembershipState) -> Vec<LivenessProbe> {
    // During a merge, the links already deliver the view that a look-up would fetch.
    if !state.is_discovered || state.is_merging() {
        return Vec::new();
    }
    let (now, known_range) = (state.now, state.view.known_range());
    // A few peers that are cut off from a large ring first form several small rings.
    let count_neighbors = |state: &MembershipState| state.view.iter_online().count();
    let is_in_small_group = state.mass_losses.is_recent(now)
        && known_range == AddressRange::FULL
        && count_neighbors(state) <= 2 * usize::from(state.replication);
    if !std::mem::replace(&mut state.was_in_small_group, is_in_small_group) && is_in_small_group {
        state.probes.request_burst();
    }
    let mut probes = (state.probes).poll_lookups(|peer_id| state.view.is_online(peer_id));
    if state.probes.start_tick(now) {
        let is_ping_due = state.view.queuing_delay.is_zero()
            || (membership.environment).with_rng(|rng| rng.random_bool(SATURATED_PING_PROBABILITY));
        if is_ping_due {
            let recent_ids = membership.network.get_recent_peers();
            membership.environment.with_rng(|rng| {
                let length = known_range.length();
                if recent_ids.iter().any(|id| state.is_unlisted(*id)) {
                    state.probes.invalidate_contacts();
                }
                if state.probes.needs_contacts(now) {
                    let contacts = list_absent_contacts(state, recent_ids);
                    let neighbor_count = count_neighbors(state);
                    (state.probes).set_contacts(contacts, length, neighbor_count, now, rng);
                }
                probes.extend(state.probes.poll_pings(length, now, rng));
            });
        }
    }
    probes
}

/// The stored contacts that are not online in the view, and the `recent_ids` that belong in it.
fn list_absent_contacts(state: &MembershipState, recent_ids: Vec<PeerId>) -> Vec<AbsentContact> {
    let max_public_count = match state.probes.is_burst_requested {
        true => usize::MAX,
        false => FIRST_PUBLIC_SEEDS,
    };
    let stored = (state.contacts).list_seeds(state.own.position, max_public_count);
    let unlisted_ids = recent_ids.iter().filter(|id| state.is_unlisted(**id));
    (stored.into_iter())
        .filter(|address| !state.view.is_online(address.peer_id))
        .chain(unlisted_ids.copied().map(create_connected_address))
        .map(|address| AbsentContact {
            is_unlisted: state.is_unlisted(address.peer_id),
            is_shared: !state.is_unlisted(address.peer_id)
                && state
                    .contacts
                    .find_ticket_contact(address.peer_id)
                    .is_some(),
            is_recent: recent_ids.binary_search(&address.peer_id).is_ok(),
            address,
        })
        .collect()
}

/// Looks up the own position through `address` alone, and merges the view that this finds. Returns
/// whether that peer is in the own ring.
pub(super) async fn merge_view(membership: &Membership, address: PeerAddress) -> bool {
    let _permit = (membership
        .network
        .load()
        .acquire_permit(Priority::Maintenance))
    .await;
    let query = PeerQuery {
        target: membership.get_own_record().position(),
        scope: QueryScope::View {
            excluded_range: AddressRange::EMPTY,
        },
    };
    let mut search = Search::new(membership, query, MAX_LOOKUP_QUERY_COUNT);
    search.stops_at_neighbor = true;
    let peer_id = address.peer_id;
    search.add_candidate(address);
    let answer = search.find_answer().await;
    membership.update_state(|state| {
        let has_responded = answer.is_some() || !search.referrers.is_empty();
        let is_in_own_ring = has_responded && !state.is_unlisted(peer_id);
        if is_in_own_ring {
            state.contacts.remove_lost(peer_id);
            state.probes.invalidate_contacts();
        }
        if let Some(answer) = answer {
            // Each ring may hold recent tombstones for the other. The link carries them to their
            // subjects as suspicions, and carries the refutations back.
            state.links.request_probe(answer.responder_id, state.now);
            (state.links).record_heartbeat(
                answer.responder_id,
                answer.range,
                AddressRange::EMPTY,
                state.now,
            );
            // Verified entries cannot fail.
            let _ = state.apply_entries(answer.entries, EntrySource::Peer(answer.responder_id));
        }
        is_in_own_ring
    })
}

/// Copies the lost contacts of `ticket_contacts` after the first join of a small ring. Otherwise
/// only the older peers could find a group that was absent at the join, and they may all go offline.
pub(super) async fn copy_lost_contacts(
    membership: Arc<Membership>,
    ticket_contacts: Vec<PeerAddress>,
) {
    let (membership, own_id) = (&membership, membership.get_own_record().peer_id());
    let requests = ticket_contacts.iter().map(|contact| async move {
        let request =
            membership.send_request(contact, &MembershipRequest::LostContacts, REQUEST_TIMEOUT);
        if let Ok(MembershipReply::LostContacts(mut addresses)) =
            request.await.map(|response| response.reply)
        {
            membership.update_state(|state| {
                addresses
                    .retain(|lost| lost.peer_id != own_id && !state.view.is_online(lost.peer_id));
                state.contacts.append_lost(addresses);
                state.probes.invalidate_contacts();
            });
        }
    });
    join_all(requests.take(FIRST_TICKET_SEEDS)).await;
}
