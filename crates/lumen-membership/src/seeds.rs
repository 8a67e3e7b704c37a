//! The first contacts of a join: asks many remembered peers at once, and follows their answers to a
//! peer near the own position.
//!
//! Most stored contacts and some named ones are offline, so only a peer that has responded is asked
//! for the view. If it was dialed too, it has validated this peer's address, and that takes one round trip.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::Stream;
use lumen_core::{Address, AddressRange, PeerId};
use lumen_net::{Delivery, PeerAddress, Service};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::Membership;
use super::contacts::SEED_BATCH_SIZE;
use super::message::{MembershipRequest, MembershipResponse};
use super::public_contacts::FIRST_PUBLIC_SEEDS;
use super::routing::get_ring_distance;
use super::search::{is_tcp_only, iter_nearest_peers};
use super::timing::{REQUEST_TIMEOUT, SLOW_ROUND_TRIP};

/// A named peer is contacted if fewer than this many contacted ones are nearer to the target.
const NAMED_PEER_COUNT: usize = 4;
/// Bounds the named peers that one join contacts.
const MAX_NAMED_PEER_COUNT: usize = 24;
/// The peers that a distant responder names have this many times its response time to respond. After
/// that, its other named peers get as long, and then it is asked for the view itself.
const NAMED_PEER_TIMEOUT_FACTOR: f64 = 1.5;

struct Seeds {
    membership: Arc<Membership>,
    target: Address,
    is_first_attempt: bool,
    responses: mpsc::UnboundedSender<(PeerAddress, MembershipResponse)>,
    state: Mutex<SeedState>,
}

#[derive(Default)]
struct SeedState {
    is_ring_found: bool,
    is_near_peer_found: bool,
    contacted_ids: BTreeSet<PeerId>,
    /// From the target, of the named peers that were contacted.
    named_distances: Vec<u32>,
    /// From the target, of the nearest peer that has responded.
    responder_distance: Option<u32>,
    /// The public peers that have responded without a ring.
    ringless_count: usize,
}

impl SeedState {
    /// Whether the whole network seems to be restarting. Only the former neighbors are then worth asking.
    fn is_mass_restart(&self) -> bool {
        !self.is_ring_found && self.ringless_count >= FIRST_PUBLIC_SEEDS / 2
    }
}

/// Contacts `seeds` in batches and yields each response. Dropping the stream cancels the batches that
/// have not started.
///
/// With `is_first_attempt`, each responder names the public peers nearest to `target`, which are
/// contacted too. The likely sources of the catch-up are dialed, so that their handshakes overlap the
/// transfer of the view, unless the ring is busy.
pub(super) fn contact_seeds(
    membership: &Arc<Membership>,
    addresses: Vec<PeerAddress>,
    target: Address,
    is_first_attempt: bool,
) -> impl Stream<Item = (PeerAddress, MembershipResponse)> {
    let (responses, mut receiver) = mpsc::unbounded_channel();
    let seeds = Arc::new(Seeds {
        membership: membership.clone(),
        target,
        is_first_attempt,
        responses,
        state: Mutex::default(),
    });
    if !addresses.is_empty() {
        (membership.environment.executor).spawn_detached(seeds.contact_batches(addresses));
    }
    futures::stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Whether the view of `known_range` has most of the neighbors on both sides of `target`.
fn is_near_target(known_range: AddressRange, target: Address) -> bool {
    let radius = known_range.length() / 4;
    known_range.contains(target)
        && known_range.contains_range(AddressRange::new(
            target.wrapping_sub(radius as u32),
            2 * radius,
        ))
}

impl Seeds {
    async fn contact_batches(self: Arc<Self>, addresses: Vec<PeerAddress>) {
        for (index, batch) in addresses.chunks(SEED_BATCH_SIZE).enumerate() {
            // Once a seed with a ring has responded, further batches would only delay the search.
            let interval = SLOW_ROUND_TRIP + self.membership.network.get_queuing_delay();
            if index > 0
                && (timeout(interval, self.responses.closed()).await.is_ok()
                    || self.is_first_attempt && self.state.lock().is_ring_found)
            {
                return;
            }
            if self.state.lock().is_mass_restart() {
                let neighbors =
                    (self.membership).update_state(|state| state.contacts.neighbors.clone());
                return neighbors.iter().for_each(|it| self.start_contact(it));
            }
            // Each contact costs a key agreement, and the public ones respond soonest.
            let (public, others): (Vec<_>, Vec<_>) = batch.iter().partition(|it| it.is_public);
            (public.into_iter().chain(others)).for_each(|address| self.start_contact(address));
        }
    }

    fn start_contact(self: &Arc<Self>, address: &PeerAddress) {
        if self.state.lock().contacted_ids.insert(address.peer_id) {
            let contact = self.clone().contact_peer(address.clone());
            self.membership.environment.executor.spawn_detached(contact);
        }
    }

    fn dial_peer(&self, address: &PeerAddress) {
        if self.membership.network.load().is_ring_busy() {
            return;
        }
        let (network, address) = (self.membership.network.clone(), address.clone());
        (self.membership.environment.executor).spawn_detached(async move {
            drop(network.open_stream(&address, Service::Membership).await)
        });
    }

    async fn contact_peer(self: Arc<Self>, address: PeerAddress) {
        let membership = &self.membership;
        let is_likely_source = membership.update_state(|state| {
            !state.is_discovered && state.contacts.is_likely_source(address.peer_id)
        });
        // The stored address of a peer behind NAT is usually outdated, so it must respond first.
        if is_likely_source && address.is_public {
            self.dial_peer(&address);
        }
        // The catch-up waits until the own clock samples support the median of the view.
        let request = match self.is_first_attempt && !self.state.lock().is_near_peer_found {
            true => MembershipRequest::Nearest(self.target),
            false => MembershipRequest::Ping,
        };
        // After the search, a response still gives a clock sample, but is worth no retransmission.
        let cancellation = async {
            self.responses.closed().await;
            sleep(SLOW_ROUND_TRIP / 4).await
        };
        let delivery = match self.state.lock().is_mass_restart() {
            true => Delivery::Redundant,
            false => Delivery::DatagramsOrStream,
        };
        let sent_at = Instant::now();
        let response = tokio::select! {
            biased;
            Ok(response) = membership.exchange_messages(&address, &request, REQUEST_TIMEOUT, delivery) => response,
            _ = timeout(REQUEST_TIMEOUT, cancellation) => return,
        };
        self.state.lock().ringless_count +=
            usize::from(address.is_public && response.known_range.is_empty());
        if is_likely_source && !response.known_range.is_empty() {
            self.dial_peer(&address);
        }
        let delay = (SLOW_ROUND_TRIP / 2).min(sent_at.elapsed().mul_f64(NAMED_PEER_TIMEOUT_FACTOR));
        if !self.follow_response(address.peer_id, &response) {
            return drop(self.responses.send((address, response)));
        }
        let is_tcp_only = is_tcp_only(membership);
        if is_tcp_only {
            drop(self.responses.send((address.clone(), response.clone())));
        }
        sleep(delay).await;
        self.contact_named_peers(&response, |state, distance| {
            Some(distance) < state.responder_distance
        });
        if !is_tcp_only {
            sleep(delay).await;
            drop(self.responses.send((address, response)));
        }
    }

    /// Contacts the peers in `response` whose distance `is_needed`, unless a near peer has responded.
    fn contact_named_peers(
        self: &Arc<Self>,
        response: &MembershipResponse,
        is_needed: impl Fn(&SeedState, u32) -> bool,
    ) {
        let slice_length = (self.membership).update_state(|state| state.own.slice_range.length());
        for named in iter_nearest_peers(response) {
            let distance = get_ring_distance(named.peer_id.position(), self.target);
            let mut state = self.state.lock();
            if !state.is_near_peer_found
                && !state.contacted_ids.contains(&named.peer_id)
                && is_needed(&state, distance)
                && state.named_distances.len() < MAX_NAMED_PEER_COUNT
            {
                state.named_distances.push(distance);
                drop(state);
                self.start_contact(named);
                // It is a likely holder. Its handshake also validates this peer's address.
                if u64::from(distance) < slice_length {
                    self.dial_peer(named);
                }
            }
        }
    }

    /// Contacts the peers that `response` names. Returns whether those may have a better view.
    fn follow_response(
        self: &Arc<Self>,
        responder_id: PeerId,
        response: &MembershipResponse,
    ) -> bool {
        let knows_target = response.known_range.contains(self.target);
        let is_near = is_near_target(response.known_range, self.target);
        self.contact_named_peers(response, |state, distance| {
            let nearer = state.named_distances.iter().filter(|it| **it < distance);
            knows_target || nearer.count() < NAMED_PEER_COUNT
        });
        if knows_target {
            iter_nearest_peers(response).for_each(|named| self.dial_peer(named));
        }
        let distance = get_ring_distance(responder_id.position(), self.target);
        let mut state = self.state.lock();
        state.responder_distance = Some(
            state
                .responder_distance
                .map_or(distance, |it| it.min(distance)),
        );
        state.is_ring_found |= !response.known_range.is_empty();
        state.is_near_peer_found |= is_near;
        !state.named_distances.is_empty() && !is_near && !response.known_range.is_empty()
    }
}
