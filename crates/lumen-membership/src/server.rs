//! Answers membership requests.

use std::collections::BTreeSet;

use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::{NetError, PeerAddress, encode_message};

use super::message::{
    Contact, MAX_PUSH_ENTRIES, MembershipReply, MembershipRequest, PeerQuery, QueryScope,
};
use super::record::Fingerprint;
use super::routing::{
    MAX_REFERRAL_CONTACTS, MAX_SAMPLE_CONTACTS, RoutingEntry, get_ring_distance, select_nearest,
    select_spread,
};
use super::state::{EntrySource, MembershipState};
use super::timing::{SLOW_ROUND_TRIP, TYPICAL_ROUND_TRIP};
use super::view::Member;
use crate::message::MAX_NEAREST_CONTACTS;
use crate::state::compute_digest;

/// The same for the holders that a peer near the target names, which are all dialed.
const MAX_NAMED_HOLDERS: usize = 6;
/// The range of a holders reply extends this fraction of the known range to each side of the
/// target. The reply then has about 35 records.
const HOLDERS_RADIUS_DIVISOR: u64 = 8;
/// The range is shortened if the reply then has at most this many records, which compress to at most 4 datagrams.
const MAX_PREFERRED_HOLDERS: usize = 38;
/// The range of a view is shortened if the reply then fits in an exchange, which saves a handshake.
const MAX_PREFERRED_VIEW_BYTES: usize = 34_000;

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
            MembershipReply::Digest(compute_digest(state, known_range))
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
            let routes = state.iter_routes().filter(|route| {
                route.public_uptime_seconds.is_some() && route.address.peer_id != remote_id
            });
            let routes = select_nearest(routes, target, MAX_NEAREST_CONTACTS);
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

/// Counts the reply to `query` if it is a view, and returns whether nearer peers should send it
/// instead. In a small ring, a ticket's contact would otherwise send a view for every join.
fn should_delegate_query(state: &mut MembershipState, query: PeerQuery) -> bool {
    if !matches!(query.scope, QueryScope::View { .. }) {
        return false;
    }
    let own_distance = get_ring_distance(state.own.position, query.target);
    let nearer_members = (state.view.iter_online())
        .filter(|member| get_ring_distance(member.position, query.target) < own_distance);
    if state.views_settled_at > state.now + SLOW_ROUND_TRIP / 2 && nearer_members.count() > 1 {
        return true;
    }
    state.views_settled_at = (state.views_settled_at.max(state.now) + TYPICAL_ROUND_TRIP)
        .min(state.now + SLOW_ROUND_TRIP);
    false
}

fn answer_query(state: &mut MembershipState, query: PeerQuery) -> MembershipReply {
    let known_range = state.view.known_range();
    if !known_range.contains(query.target) || should_delegate_query(state, query) {
        let routes = select_nearest(state.iter_routes(), query.target, MAX_REFERRAL_CONTACTS);
        return create_referral(state, routes);
    }
    match query.scope {
        QueryScope::Holders => {
            let radius = known_range.length() / HOLDERS_RADIUS_DIVISOR;
            let list_holders = |radius| {
                let range = restrict_to_radius(known_range, query.target, radius);
                let members = state
                    .iter_online()
                    .filter(|member| member.is_relevant_to(range));
                (
                    range,
                    Vec::from_iter(members.map(|member| member.signed.record.clone())),
                )
            };
            let (range, records) = [radius, radius / 2, radius / 4]
                .into_iter()
                .map(list_holders)
                .find(|(_, records)| records.len() <= MAX_PREFERRED_HOLDERS)
                .unwrap_or_else(|| list_holders(radius));
            let records = lumen_net::Compressed(records);
            MembershipReply::Holders { range, records }
        }
        QueryScope::View { excluded_range } => {
            let create_reply = |range| MembershipReply::Found {
                range,
                entries: lumen_net::Compressed(
                    (state.iter_online())
                        .filter(|member| {
                            member.is_relevant_to(range) && !member.is_relevant_to(excluded_range)
                        })
                        .map(|member| member.to_entry(state.now))
                        .collect(),
                ),
            };
            let shorter_ranges = [3, 4, 6].map(|divisor| {
                restrict_to_radius(known_range, query.target, known_range.length() / divisor)
            });
            (std::iter::once(known_range).chain(shorter_ranges))
                .map(create_reply)
                .find(|reply| {
                    encode_message(reply).is_ok_and(|bytes| bytes.len() <= MAX_PREFERRED_VIEW_BYTES)
                })
                .unwrap_or_else(|| create_reply(known_range))
        }
    }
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
