//! The iterative search for a peer whose known range contains an address.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FusedStream, FuturesUnordered};
use futures::{Stream, StreamExt};
use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::{Compressed, NetError, PeerAddress, Reachability, RetryClass};
use rand::RngExt;
use tokio::time::{Instant, sleep_until};

use super::message::{
    MembershipReply, MembershipRequest, MembershipResponse, PeerEntry, PeerQuery, QueryScope,
};
use super::record::{create_connected_address, is_address_bounded};
use super::routing::{MAX_REFERRAL_CONTACTS, get_ring_distance, rank_candidate};
use super::timing::REQUEST_TIMEOUT;
use super::view::MAX_MEMBERS;
use super::{Membership, PeerRecord};
use crate::message::MAX_NEAREST_CONTACTS;

const MAX_PARALLEL_QUERIES: usize = 12;
/// The routes nearest to the target with which a search starts.
const INITIAL_ROUTE_COUNT: usize = 16;
/// A hedge that saturation causes adds to the saturation.
const HEDGE_QUEUING_DELAYS: u32 = 3;
/// The seeds without a ring that are asked again when no other candidate is left.
const MAX_REPEATED_SEEDS: usize = 4;
/// If this many peers and no others have responded without a ring, the peers that they name have none either.
const MAX_RINGLESS_REFERRERS: usize = 16;
/// The lowest result of [`rank_candidate`].
const BEST_RANK: (bool, u32) = (false, 0);

/// The reply of a peer whose known range contains the target.
pub(super) struct Answer {
    pub responder_id: PeerId,
    pub range: AddressRange,
    /// The verified answer to [`QueryScope::View`].
    pub entries: Vec<PeerEntry>,
    /// The unsigned answer to [`QueryScope::Holders`].
    pub records: Vec<Arc<PeerRecord>>,
}

/// A peer that responded without knowing the target. Its record is not verified.
pub(super) struct Referrer {
    pub entry: PeerEntry,
    pub member_ids: Vec<PeerId>,
}

/// The valid addresses in a response to [`MembershipRequest::Nearest`].
pub(super) fn iter_nearest_peers(
    response: &MembershipResponse,
) -> impl Iterator<Item = &PeerAddress> {
    let contacts = match &response.reply {
        MembershipReply::Contacts(contacts) => &contacts[..],
        _ => &[],
    };
    (contacts.iter().take(MAX_NEAREST_CONTACTS))
        .map(|contact| &contact.address)
        .filter(|address| is_address_bounded(address))
}

/// Over TCP, a view needs no validation of the address, so it can be the first request to a named peer.
pub(super) fn is_tcp_only(membership: &Membership) -> bool {
    membership.network.transport().get_reachability() == Reachability::TcpOnly
}

pub(super) struct Search<'a> {
    membership: &'a Membership,
    query: PeerQuery,
    known_length: u64,
    /// The position of the ideal responder.
    pub preferred_position: Address,
    candidates: BTreeMap<((bool, u32), PeerId), PeerAddress>,
    seen_ids: BTreeSet<PeerId>,
    remaining_query_count: usize,
    /// The queries that may run at once. It grows while no response arrives.
    parallelism: usize,
    /// Ends the search once the best candidate is an online neighbor.
    pub stops_at_neighbor: bool,
    /// Also asks each peer that sends a request during the search.
    pub asks_requesters: bool,
    /// Hedges sooner, and doubles the queries each time. Referrals repeat the offline peers that seeds have named.
    pub is_return: bool,
    pub query_timeout: Duration,
    /// Whether a peer was too busy to answer, so that its known range is missing from `claimed_ranges`.
    pub has_busy_peer: bool,
    pub referrers: Vec<Referrer>,
    /// The known ranges of all responders, also of seeds whose query then failed.
    pub claimed_ranges: Vec<AddressRange>,
}

impl<'a> Search<'a> {
    /// A search without candidates that sends at most `max_query_count` queries.
    pub fn new(membership: &'a Membership, query: PeerQuery, max_query_count: usize) -> Self {
        let (own_id, known_length) = membership
            .update_state(|state| (state.own.peer_id(), state.view.known_range().length()));
        // Holders precede their addresses. If one answers, the caller reuses its key or connection.
        // The random offset spreads the look-ups of a hot key.
        let offset = match query.scope {
            QueryScope::Holders => membership
                .environment
                .with_rng(|rng| rng.random_range(0..=known_length / 6))
                as u32,
            QueryScope::View { .. } => 0,
        };
        Self {
            membership,
            query,
            known_length,
            preferred_position: query.target.wrapping_sub(offset),
            candidates: BTreeMap::new(),
            seen_ids: BTreeSet::from([own_id]),
            remaining_query_count: max_query_count,
            parallelism: 1,
            stops_at_neighbor: false,
            asks_requesters: false,
            is_return: false,
            query_timeout: REQUEST_TIMEOUT,
            has_busy_peer: false,
            referrers: Vec::new(),
            claimed_ranges: Vec::new(),
        }
    }

    /// Never asks `peer_ids`.
    pub fn exclude_peers(&mut self, peer_ids: &[PeerId]) {
        self.seen_ids.extend(peer_ids);
    }

    pub fn add_candidate(&mut self, address: PeerAddress) {
        let peer_id = address.peer_id;
        if is_address_bounded(&address) && self.seen_ids.insert(peer_id) {
            let distance = get_ring_distance(peer_id.position(), self.preferred_position);
            let network = &self.membership.network;
            // A busy peer is at least as slow as an introducer.
            let is_fast =
                network.has_direct_path(&address) && !network.load().is_peer_busy(&peer_id);
            let rank = rank_candidate(distance, is_fast, self.known_length);
            self.candidates.insert((rank, peer_id), address);
        }
    }

    /// Adds the nearest routes and every recent peer.
    pub fn add_local_candidates(&mut self) {
        let addresses: Vec<_> = self.membership.update_state(|state| {
            let routes =
                state.list_nearest_routes(self.preferred_position, INITIAL_ROUTE_COUNT, |_| true);
            routes
                .into_iter()
                .map(|route| route.address.clone())
                .collect()
        });
        let recent_ids = self.membership.network.get_recent_peers();
        for address in addresses
            .into_iter()
            .chain(recent_ids.into_iter().map(create_connected_address))
        {
            self.add_candidate(address);
        }
    }

    /// Makes the unseen recent peers the next candidates, with a parallel query each. The sender of
    /// a probe has a ring, so it is asked even if it had none when it was asked before.
    fn add_requesters(&mut self) {
        if let Some(peer_id) = self.membership.update_state(|state| state.prober_id.take()) {
            self.seen_ids.remove(&peer_id);
        }
        for peer_id in self.membership.network.get_recent_peers() {
            if self.seen_ids.insert(peer_id) {
                (self.candidates).insert((BEST_RANK, peer_id), create_connected_address(peer_id));
                self.parallelism += 1;
            }
        }
    }

    fn take_candidate(&mut self) -> Option<PeerAddress> {
        let remaining_query_count = self.remaining_query_count.checked_sub(1)?;
        let (_, address) = self.candidates.pop_first()?;
        self.remaining_query_count = remaining_query_count;
        if self.stops_at_neighbor
            && self
                .membership
                .update_state(|state| state.view.is_online(address.peer_id))
        {
            self.remaining_query_count = 0;
            return None;
        }
        Some(address)
    }

    /// Asks the candidates, best first, until one knows the target or none is left.
    pub async fn find_answer(&mut self) -> Option<Answer> {
        self.find_answer_with_seeds(futures::stream::empty()).await
    }

    /// Like [`Self::find_answer`], with the responses of seeds that arrive during the search.
    pub async fn find_answer_with_seeds(
        &mut self,
        seeds: impl Stream<Item = (PeerAddress, MembershipResponse)>,
    ) -> Option<Answer> {
        let mut seeds = std::pin::pin!(seeds.fuse());
        let (membership, request) = (self.membership, &MembershipRequest::Query(self.query));
        let query_timeout = self.query_timeout;
        let mut queries = FuturesUnordered::new();
        let (mut has_informed_seed, mut hedged_at) = (false, Instant::now());
        // The peers whose queries are running, oldest first.
        let mut asked_ids = Vec::new();
        let is_lookup = matches!(self.query.scope, QueryScope::Holders);
        let mut is_direct_lookup = false;
        let mut ringless_seeds: Vec<PeerAddress> = Vec::new();
        loop {
            while queries.len() < self.parallelism
                && let Some(address) = self.take_candidate()
            {
                hedged_at = Instant::now();
                asked_ids.push(address.peer_id);
                is_direct_lookup = is_lookup && membership.network.has_direct_path(&address);
                queries.push(async move {
                    (
                        address.peer_id,
                        membership
                            .send_request(&address, request, query_timeout)
                            .await,
                    )
                });
            }
            if queries.is_empty() && seeds.is_terminated() {
                if ringless_seeds.is_empty() {
                    return None;
                }
                // They may have found or formed a ring while the silent seeds were awaited.
                for address in ringless_seeds.drain(..).take(MAX_REPEATED_SEEDS) {
                    self.seen_ids.remove(&address.peer_id);
                    self.add_candidate(address);
                }
                continue;
            }
            let increase = if self.is_return { self.parallelism } else { 1 };
            let hedge_delay = (membership.response_times.lock())
                .get_hedge_delay(self.is_return, is_direct_lookup)
                + HEDGE_QUEUING_DELAYS * membership.network.get_queuing_delay();
            let can_hedge = !queries.is_empty() && self.parallelism < MAX_PARALLEL_QUERIES;
            tokio::select! {
                biased;
                Some((peer_id, result)) = queries.next() => {
                    self.has_busy_peer |= matches!(result, Err(NetError::Overloaded(_) | NetError::Closed));
                    let answer = result.ok().and_then(|response| self.handle_response(peer_id, response));
                    if answer.is_some() {
                        // The peers that were asked earlier are probably offline, and their queries end here.
                        let overtaken_ids = asked_ids.iter().take_while(|id| **id != peer_id);
                        for id in overtaken_ids {
                            membership.update_state(|state| state.table.remove_route(id.position()));
                        }
                        return answer;
                    }
                    asked_ids.retain(|id| *id != peer_id);
                }
                seed = seeds.next(), if !seeds.is_terminated() => {
                    let Some((address, response)) = seed else { continue };
                    let knows_target = response.known_range.contains(self.query.target);
                    if matches!(response.reply, MembershipReply::Referral { .. }) {
                        self.seen_ids.insert(address.peer_id);
                        self.handle_response(address.peer_id, response);
                        ringless_seeds.push(address);
                    } else {
                        self.claimed_ranges.push(response.known_range);
                        // The other named peers become candidates when they respond as seeds.
                        if is_tcp_only(membership) && let Some(named) = iter_nearest_peers(&response).next() {
                            self.add_candidate(named.clone());
                        }
                        self.add_candidate(address.clone());
                        // Unlike a named peer, it is certainly online.
                        if knows_target && self.candidates.extract_if(.., |key, _| key.1 == address.peer_id).count() > 0 {
                            self.candidates.insert((BEST_RANK, address.peer_id), address);
                        }
                    }
                    // A running query to a distant seed would only yield a referral.
                    if knows_target && !std::mem::replace(&mut has_informed_seed, true) {
                        self.parallelism = self.parallelism.max(queries.len() + 1);
                    }
                }
                () = membership.request_signal.notified(), if self.asks_requesters => {
                    self.add_requesters();
                }
                () = sleep_until(hedged_at + hedge_delay), if can_hedge => {
                    hedged_at = Instant::now();
                    // A view is searched once per epoch, when silent seeds may have emptied the budget.
                    if !is_lookup || membership.network.load().try_retry(RetryClass::Foreground, increase) {
                        self.parallelism = MAX_PARALLEL_QUERIES.min(self.parallelism + increase);
                    }
                }
            }
        }
    }

    fn handle_response(
        &mut self,
        responder_id: PeerId,
        response: MembershipResponse,
    ) -> Option<Answer> {
        self.claimed_ranges.push(response.known_range);
        let expects_holders = matches!(self.query.scope, QueryScope::Holders);
        match response.reply {
            MembershipReply::Holders {
                range,
                records: Compressed(records),
            } if expects_holders => {
                let records = Vec::from_iter(records.iter().map(|content| content.record.clone()));
                let is_valid = range.contains(self.query.target)
                    && records.len() <= MAX_MEMBERS + 1
                    && records.iter().all(|record| record.is_bounded());
                return is_valid.then_some(Answer {
                    responder_id,
                    range,
                    entries: Vec::new(),
                    records,
                });
            }
            MembershipReply::Found {
                range,
                entries: Compressed(entries),
            } if !expects_holders => {
                let is_valid = range.contains(self.query.target)
                    && entries.len() <= MAX_MEMBERS + 1
                    && entries
                        .iter()
                        .all(|entry| entry.signed.verify_record().is_ok());
                return is_valid.then_some(Answer {
                    responder_id,
                    range,
                    entries,
                    records: Vec::new(),
                });
            }
            MembershipReply::Referral {
                responder,
                member_ids,
                mut contacts,
            } if responder.signed.record.peer_id() == responder_id => {
                self.referrers.push(Referrer {
                    entry: responder,
                    member_ids,
                });
                contacts.truncate(MAX_REFERRAL_CONTACTS);
                // With these routes, the next search does not depend on the same referrer.
                if !response.known_range.is_empty() && !self.stops_at_neighbor {
                    self.membership.update_state(|state| {
                        // Unlike a route, a stored contact outlasts a timeout. Offline ones would use up the queries.
                        if state.contacts.is_first_join_pending() {
                            let online = contacts.iter().filter(|it| it.age_seconds == 0);
                            state.store_public_contacts(online.cloned().collect());
                        }
                        contacts
                            .iter()
                            .for_each(|contact| state.add_contact(contact.clone()))
                    });
                }
                let has_ring = self.claimed_ranges.iter().any(|range| !range.is_empty());
                if has_ring || self.referrers.len() < MAX_RINGLESS_REFERRERS {
                    for contact in contacts {
                        self.add_candidate(contact.address);
                    }
                } else if self.referrers.len() == MAX_RINGLESS_REFERRERS {
                    for (_, peer_id) in std::mem::take(&mut self.candidates).into_keys() {
                        self.seen_ids.remove(&peer_id);
                    }
                }
            }
            _ => {}
        }
        None
    }
}
