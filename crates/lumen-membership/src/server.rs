//! Answers membership requests.

use std::collections::BTreeSet;

use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::{Compressed, NetError, PeerAddress, encode_message};

use super::message::{
    Contact, MAX_PUSH_ENTRIES, MembershipReply, MembershipRequest, PeerQuery, QueryScope,
};
use super::record::Fingerprint;
use super::routing::{
    MAX_REFERRAL_CONTACTS, MAX_SAMPLE_CONTACTS, RoutingEntry, get_ring_distance, select_spread,
    take_ends,
};
use super::state::{EntrySource, MembershipState};
use super::view::Member;
use crate::message::MAX_NEAREST_CONTACTS;

/// The same for the holders that a peer near the target names, which are all dialed.
const MAX_NAMED_HOLDERS: usize = 6;
const REFERRAL_NEIGHBOR_COUNT: usize = 2;
const NEAREST_DELEGATE_COUNT: usize = 2;
const PUBLIC_DELEGATE_COUNT: usize = 3;
/// The range of a holders reply extends this fraction of the known range to each side of the
/// target. The reply then has about 35 records.
const HOLDERS_RADIUS_DIVISOR: u64 = 8;
/// The range is shortened if the reply then has at most this many records, which compress to at most 4 datagrams.
const MAX_PREFERRED_HOLDERS: usize = 38;
/// The range of a view is shortened if the reply then fits in an exchange, which saves a handshake.
const MAX_PREFERRED_VIEW_BYTES: usize = 34_000;
/// What an entry adds to its record: the signature, the other fields and their lengths.
const MAX_ENTRY_OVERHEAD_BYTES: usize = 92;

/// Applies `request` and returns its reply, if it has one.
pub(super) fn handle_request(
    state: &mut MembershipState,
    remote_id: PeerId,
    request: MembershipRequest,
) -> Result<Option<MembershipReply>, NetError> {
    Ok(Some(match request {
        MembershipRequest::Ping => MembershipReply::Pong,
        MembershipRequest::Heartbeat {
            known_range,
            covered_range,
            entry,
        } => {
            state
                .links
                .record_heartbeat(remote_id, known_range, covered_range, state.now);
            state.apply_entries(Vec::from_iter(entry), EntrySource::Peer(remote_id))?;
            MembershipReply::Digest(state.get_digest(known_range))
        }
        MembershipRequest::Compare {
            known_range,
            fingerprints,
            suspected_fingerprints,
        } => {
            state.apply_suspicions(&suspected_fingerprints, remote_id);
            state.links.record_comparison(remote_id, true, state.now);
            compute_difference(state, known_range, fingerprints)
        }
        MembershipRequest::Suspect(fingerprints) => {
            state.links.record_push(remote_id, state.now);
            state.apply_suspicions(&fingerprints, remote_id);
            return Ok(None);
        }
        MembershipRequest::Push(entries) if entries.len() > MAX_PUSH_ENTRIES => {
            let message = format!(
                "a push has {} entries, but the maximum is {MAX_PUSH_ENTRIES}",
                entries.len()
            );
            return Err(NetError::Protocol(message));
        }
        MembershipRequest::Push(entries) => {
            state.links.record_push(remote_id, state.now);
            state.apply_entries(entries, EntrySource::Peer(remote_id))?;
            return Ok(None);
        }
        MembershipRequest::Unsubscribe => {
            state.links.cancel_subscription(remote_id);
            return Ok(None);
        }
        MembershipRequest::LostContacts => {
            MembershipReply::LostContacts(state.contacts.list_lost())
        }
        MembershipRequest::Query(query) => answer_query(state, query),
        // The requester asks another source.
        MembershipRequest::Sample(_) if state.response_load.has_unsent_response() => {
            return Ok(None);
        }
        MembershipRequest::Sample(range) => {
            let routes = select_spread(state.iter_routes(), range, MAX_SAMPLE_CONTACTS);
            let mut contacts = convert_routes(state, routes);
            let time = state.time.get_time(state.now);
            contacts.extend(state.contacts.public.iter_shared(range).map(|contact| {
                let age = time.saturating_duration_since(contact.seen_at);
                Contact {
                    address: contact.address.clone(),
                    age_seconds: u32::try_from(age.as_secs()).unwrap_or(u32::MAX),
                    uptime_seconds: contact.uptime_seconds,
                }
            }));
            MembershipReply::Contacts(contacts)
        }
        MembershipRequest::Nearest(target) => {
            let holders = list_public_holders(state, target, remote_id);
            if !holders.is_empty() {
                return Ok(Some(MembershipReply::Contacts(holders)));
            }
            let routes = state.list_nearest_routes(target, MAX_NEAREST_CONTACTS, |route| {
                route.public_uptime_seconds.is_some() && route.address.peer_id != remote_id
            });
            match state.view.known_range() {
                // It saves the sender a query, with each of its contacts after a mass restart.
                AddressRange::EMPTY => create_referral(state, routes),
                _ => MembershipReply::Contacts(convert_routes(state, routes)),
            }
        }
        // The caller sends the reply.
        MembershipRequest::Probe => return Ok(None),
        MembershipRequest::ProbeReply => {
            state.probes.handle_reply(remote_id);
            state.has_pending_work = true;
            return Ok(None);
        }
    }))
}

/// The public peers, this one included, that hold most of a slice that starts at `target` and is as long
/// as the own. None outside the known range.
fn list_public_holders(
    state: &MembershipState,
    target: Address,
    remote_id: PeerId,
) -> Vec<Contact> {
    let slice = AddressRange::new(target, state.own.slice_range.length().max(1));
    let measure_overlap =
        |member: &Member| (slice.intersect(member.slice_range).map(|it| it.length())).sum::<u64>();
    let mut holders = Vec::from_iter(state.iter_online().filter(|member| {
        state.view.known_range().contains(target)
            && member.signed.record.address.is_public
            && member.peer_id() != remote_id
            && 4 * measure_overlap(member) >= slice.length()
    }));
    holders.sort_by_key(|member| get_ring_distance(member.position, target));
    let create_contact = |member: &Member| Contact {
        address: member.signed.record.address.clone(),
        age_seconds: 0,
        uptime_seconds: member.uptime.get_seconds(state.now),
    };
    Vec::from_iter((holders.into_iter().take(MAX_NAMED_HOLDERS)).map(create_contact))
}

fn compute_difference(
    state: &MembershipState,
    remote_range: AddressRange,
    mut fingerprints: BTreeSet<Fingerprint>,
) -> MembershipReply {
    let entries = state
        .iter_shared(remote_range)
        .filter(|member| !fingerprints.remove(&member.fingerprint()))
        .map(|member| member.to_entry(state.now))
        .collect();
    let mut suspected_fingerprints = state.list_suspicions(remote_range);
    suspected_fingerprints.retain(|fingerprint| fingerprints.remove(fingerprint));
    MembershipReply::Difference {
        entries,
        suspected_fingerprints,
        unknown_fingerprints: fingerprints,
    }
}

/// Counts the reply to `query` if it is a view, and returns whether nearer peers should send it instead.
fn should_delegate_query(state: &mut MembershipState, query: PeerQuery) -> bool {
    let is_view = matches!(query.scope, QueryScope::View { .. });
    if !is_view && !state.response_load.has_unsent_response() {
        return false;
    }
    let own_distance = get_ring_distance(state.own.position, query.target);
    let nearer_members = (state.view.iter_online())
        .filter(|member| get_ring_distance(member.position, query.target) < own_distance);
    let is_among_nearest =
        nearer_members.take(NEAREST_DELEGATE_COUNT).count() < NEAREST_DELEGATE_COUNT;
    match is_view {
        true => !(state.response_load).try_admit_view(is_among_nearest, state.now),
        false => !is_among_nearest,
    }
}

/// The routes nearest to `target`, and the nearest neighbors. After many departures, all those routes can
/// be offline. The neighbors are not, and their tables have other routes.
fn list_next_hops(state: &MembershipState, target: Address) -> Vec<RoutingEntry<&PeerAddress>> {
    let route_count = MAX_REFERRAL_CONTACTS - REFERRAL_NEIGHBOR_COUNT;
    let mut routes = state.list_nearest_routes(target, route_count, |_| true);
    let (members, _) = state.split_routes(target);
    let members = members.filter(|it| routes.iter().all(|route| route.position != it.position));
    let mut neighbors = take_ends(members, MAX_REFERRAL_CONTACTS);
    neighbors.sort_by_key(|it| {
        (
            it.public_uptime_seconds.is_none(),
            get_ring_distance(it.position, target),
        )
    });
    routes.extend(neighbors.into_iter().take(REFERRAL_NEIGHBOR_COUNT));
    routes
}

/// The peers that send the view of `target` under any load, and a few that need no introducer. The
/// referral then has under 1 kB, which an upload limit admits at once.
fn list_delegates(state: &MembershipState, target: Address) -> Vec<RoutingEntry<&PeerAddress>> {
    let mut routes = state.list_nearest_routes(target, NEAREST_DELEGATE_COUNT, |_| true);
    routes.extend(
        state.list_nearest_routes(target, PUBLIC_DELEGATE_COUNT, |route| {
            route.public_uptime_seconds.is_some()
                && routes.iter().all(|other| other.position != route.position)
        }),
    );
    routes
}

fn answer_query(state: &mut MembershipState, query: PeerQuery) -> MembershipReply {
    let known_range = state.view.known_range();
    if !known_range.contains(query.target) {
        return create_referral(state, list_next_hops(state, query.target));
    }
    if should_delegate_query(state, query) {
        return create_referral(state, list_delegates(state, query.target));
    }
    match query.scope {
        QueryScope::Holders => {
            let radius = known_range.length() / HOLDERS_RADIUS_DIVISOR;
            let iter_members =
                |range| (state.iter_online()).filter(move |member| member.is_relevant_to(range));
            let ranges = [radius, radius / 2, radius / 4]
                .map(|radius| restrict_to_radius(known_range, query.target, radius));
            let range = (ranges.into_iter())
                .find(|range| iter_members(*range).count() <= MAX_PREFERRED_HOLDERS)
                .unwrap_or(ranges[0]);
            let records = iter_members(range).map(|member| member.signed.content.clone());
            let records = Compressed(records.collect());
            MembershipReply::Holders { range, records }
        }
        QueryScope::View { excluded_range } => create_view(state, query.target, excluded_range),
    }
}

/// Only a view whose uncompressed size exceeds [`MAX_PREFERRED_VIEW_BYTES`] is encoded to measure it.
fn create_view(
    state: &MembershipState,
    target: Address,
    excluded_range: AddressRange,
) -> MembershipReply {
    let known_range = state.view.known_range();
    let iter_members = |range| {
        (state.iter_online()).filter(move |member| {
            member.is_relevant_to(range) && !member.is_relevant_to(excluded_range)
        })
    };
    let create_reply = |range| MembershipReply::Found {
        range,
        entries: Compressed(Vec::from_iter(
            iter_members(range).map(|member| member.to_entry(state.now)),
        )),
    };
    let estimate_bytes = |range| {
        let lengths = iter_members(range).map(|member| member.signed.content.as_bytes().len());
        lengths
            .map(|length| length + MAX_ENTRY_OVERHEAD_BYTES)
            .sum::<usize>()
    };
    let (reply, raw_bytes) = (create_reply(known_range), estimate_bytes(known_range));
    let compressed_bytes = match raw_bytes {
        ..=MAX_PREFERRED_VIEW_BYTES => raw_bytes,
        _ => encode_message(&reply).map_or(0, |bytes| bytes.len()),
    };
    if compressed_bytes <= MAX_PREFERRED_VIEW_BYTES {
        return reply;
    }
    [3, 4, 6]
        .map(|divisor| restrict_to_radius(known_range, target, known_range.length() / divisor))
        .into_iter()
        .find(|range| {
            estimate_bytes(*range) * compressed_bytes / raw_bytes <= MAX_PREFERRED_VIEW_BYTES
        })
        .map_or(reply, create_reply)
}

/// The part of `range` within `radius` of `center`, which `range` contains.
pub(super) fn restrict_to_radius(
    range: AddressRange,
    center: Address,
    radius: u64,
) -> AddressRange {
    AddressRange::new(center.wrapping_sub(radius as u32), 2 * radius + 1)
        .intersect(range)
        .find(|part| part.contains(center))
        .unwrap_or(range)
}

fn create_referral(
    state: &MembershipState,
    routes: Vec<RoutingEntry<&PeerAddress>>,
) -> MembershipReply {
    MembershipReply::Referral {
        responder: state.own.to_entry(state.now),
        member_ids: state.list_joined_peers(),
        contacts: convert_routes(state, routes),
    }
}

fn convert_routes(
    state: &MembershipState,
    routes: Vec<RoutingEntry<&PeerAddress>>,
) -> Vec<Contact> {
    Vec::from_iter(routes.into_iter().map(|route| state.convert_route(route)))
}
