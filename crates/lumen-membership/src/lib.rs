//! Neighborhood, liveness, routing, contacts and network time. Independent of the store.
//!
//! A peer knows every peer in a range around its own position, and keeps that view current through
//! a few links. It reaches the rest of the ring by an iterative search. The protocol is described
//! in docs/protocol/membership.md.

mod client;
mod clock_probes;
mod contacts;
mod contacts_migration;
mod discovery;
mod duplicate_identity;
mod environment;
mod extent;
mod holder_cache;
mod holders;
mod holdover;
mod lifecycle;
mod links;
mod maintenance;
mod mass_loss;
mod message;
mod network_time;
mod pacing;
mod pause_detector;
mod persistence;
mod probe_scheduler;
mod probes;
mod public_contacts;
mod reachability;
mod record;
mod response_load;
mod response_time;
mod route_refresh;
mod routing;
mod search;
mod seeds;
mod server;
mod state;
#[cfg(test)]
mod tests;
mod tickets;
mod timing;
mod view;

use std::sync::Arc;

pub use environment::{Clock, Environment};
pub use extent::MAX_REQUIRED_PEERS;
pub use holders::Freshness;
use lumen_core::{AddressRange, PeerId, Problem, SecretKey, Slice, Timestamp};
use lumen_net::{NetError, Network, NetworkSecret, Service, Stream, Task, Ticket};
use parking_lot::Mutex;
pub use persistence::{remove_contacts, try_write_contacts};
pub use record::{MAX_MACHINE_ID_BYTES, MachineHash, PeerRecord, create_connected_address};
pub use routing::get_ring_distance;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout};

use self::holder_cache::HolderCache;
use self::message::{MAX_REQUEST_BYTES, MembershipReply, MembershipRequest, MembershipResponse};
use self::response_time::ResponseTimes;
use self::state::MembershipState;
use self::timing::{DETECTION_TIME, SUSPICION_TIMEOUT, TYPICAL_ROUND_TRIP};
pub use holder_cache::Holders;
pub use state::Neighborhood;

/// The settings of [`Membership`].
#[derive(Clone)]
pub struct MembershipConfig {
    /// Signs the own peer record.
    pub peer_key: SecretKey,
    /// The machine that this peer runs on.
    pub machine_id: Arc<str>,
    /// The secret that tickets carry.
    pub secret: NetworkSecret,
    /// The number of machines that cover each address.
    pub replication: u8,
    /// Whether this process created the network, so that no contacts are stored.
    pub is_founder: bool,
    /// Whether this peer may claim the whole ring although it reaches no other member. Only an
    /// operator can know that none is left.
    pub may_form_ring_without_member: bool,
    /// Whether the data directory records this peer as the only holder that there ever was, so that
    /// the lack of a contacts file is no sign of damage.
    pub is_sole_recorded_holder: bool,
    /// Tickets whose contacts and relays are added to the stored ones.
    pub tickets: Vec<Ticket>,
}

/// One peer's knowledge of the other peers.
pub struct Membership {
    config: MembershipConfig,
    environment: Arc<Environment>,
    network: Arc<Network>,
    state: Mutex<MembershipState>,
    neighborhood: watch::Sender<Arc<Neighborhood>>,
    cache: Mutex<HolderCache>,
    has_had_contact: bool,
    search_permits: Semaphore,
    response_times: Mutex<ResponseTimes>,
    /// Wakes the maintenance loop.
    maintenance_signal: Notify,
    /// Signals an incoming request, whose sender a failed discovery asks next.
    request_signal: Notify,
    /// Signals that the routing table is filled, so that its public peers are stored.
    refresh_signal: Notify,
    contacts_file_lock: Arc<tokio::sync::Mutex<()>>,
    /// Locked while clocks are probed.
    clocks_probed_at: tokio::sync::Mutex<Option<Instant>>,
    /// Locked while clocks are sampled before a refusal.
    clocks_resampled_at: tokio::sync::Mutex<Option<Instant>>,
    tasks: Mutex<Vec<Task<()>>>,
}

impl Membership {
    /// Locks the state, brings its clocks up to date, runs `update` and publishes any change.
    fn update_state<T>(&self, update: impl FnOnce(&mut MembershipState) -> T) -> T {
        let mut state = self.state.lock();
        state.advance_time(self.environment.clock.get_time(), Instant::now());
        let result = update(&mut state);
        if state.apply_changes() {
            self.neighborhood
                .send_replace(Arc::new(state.build_neighborhood()));
        }
        let has_pending_work = std::mem::take(&mut state.has_pending_work);
        if std::mem::take(&mut state.links.has_pending_work) || has_pending_work {
            self.maintenance_signal.notify_one();
        }
        result
    }

    /// Whether this peer has a relay URL from its options, a ticket or a neighbor.
    pub fn has_relay_url(&self) -> bool {
        !self.get_own_record().address.relay_urls.is_empty()
            || self.update_state(|state| !state.contacts.relay_urls.is_empty())
    }

    /// Serves one incoming stream of the membership service.
    pub async fn handle_stream(self: &Arc<Self>, mut stream: Stream) -> Result<(), NetError> {
        let request = timeout(SUSPICION_TIMEOUT, stream.receive_request(MAX_REQUEST_BYTES));
        let request = request.await.map_err(|_| NetError::Timeout)??;
        let is_probe = matches!(request, MembershipRequest::Probe);
        if is_probe {
            self.update_state(|state| state.prober_id = Some(stream.remote_id));
        }
        self.request_signal.notify_waiters();
        if is_probe {
            let address = create_connected_address(stream.remote_id);
            drop(stream);
            return (self.network)
                .send_notification(
                    &address,
                    Service::Membership,
                    &MembershipRequest::ProbeReply,
                )
                .await;
        }
        let receive_delay = self.network.load().get_receive_delay();
        let response = self.update_state(|state| {
            state.response_load.receive_delay = receive_delay;
            let reply = server::handle_request(state, stream.remote_id, request)?;
            state.last_message_at = state.now;
            Ok::<_, NetError>(reply.map(|reply| {
                let is_view = matches!(reply, MembershipReply::Found { .. });
                let response = MembershipResponse {
                    machine: state.own.machine,
                    clock: self.environment.clock.get_time(),
                    known_range: state.view.known_range(),
                    reply,
                };
                (response, state.response_load.add_response(is_view))
            }))
        })?;
        let Some((response, _guard)) = response else {
            return Ok(());
        };
        let max_wait = match response.reply {
            // However many peers join, they delay the heartbeats behind an upload limit by at most this.
            MembershipReply::Referral { .. } => timing::REQUEST_TIMEOUT / 2,
            // A requester that has stopped reading must not keep other views from being sent.
            _ => DETECTION_TIME,
        };
        timeout(max_wait, stream.sender.send_message(&response)).await?
    }

    /// The number of machines that cover each address.
    pub fn replication(&self) -> u8 {
        self.config.replication
    }

    /// The newest record of this peer.
    pub fn get_own_record(&self) -> Arc<PeerRecord> {
        self.state.lock().own.signed.record.clone()
    }

    /// False if the start found an intact or no contacts file, and neither a neighbor nor a ticket.
    pub fn has_had_contact(&self) -> bool {
        self.has_had_contact
    }

    /// Whether this peer has a ticket and has never had a neighbor.
    pub fn is_first_join_pending(&self) -> bool {
        self.state.lock().contacts.is_first_join_pending()
    }

    /// Cheap. Detects a suspend before returning, so a caller never sees a stale epoch after resume.
    pub fn get_neighborhood(&self) -> Arc<Neighborhood> {
        self.update_state(|_| {});
        self.neighborhood.borrow().clone()
    }

    /// Reports every change of the neighborhood. Calling a method of `Membership` while the value
    /// is borrowed, as in the predicate of `wait_for`, can deadlock.
    pub fn watch_neighborhood(&self) -> watch::Receiver<Arc<Neighborhood>> {
        self.neighborhood.subscribe()
    }

    async fn wait_until_known(&self) -> Arc<Neighborhood> {
        loop {
            let neighborhood = self.get_neighborhood();
            if neighborhood.is_known {
                return neighborhood;
            }
            let _ = self
                .watch_neighborhood()
                .wait_for(|current| current.is_known)
                .await;
        }
    }

    /// Publishes a new own record if anything changed. Cheap; rapid changes are coalesced.
    pub fn advertise_slice(&self, slice: Slice, max_slice_length: u64) {
        self.update_state(|state| {
            let current = &state.own.signed.record;
            if current.slice != slice || current.max_slice_length != max_slice_length {
                state.update_own_record(|record| {
                    (record.slice, record.max_slice_length) = (slice, max_slice_length)
                });
            }
        });
    }

    /// Publishes a new own record if `target_range` changed.
    pub fn advertise_target_range(&self, target_range: AddressRange) {
        self.update_state(|state| {
            if state.own.signed.record.target_range != target_range {
                state.update_own_record(|record| record.target_range = target_range);
            }
        });
    }

    /// Publishes a new own record if `allowance_bytes` changed.
    pub fn set_allowance(&self, allowance_bytes: Option<u64>) {
        self.update_state(|state| {
            if state.own.signed.record.allowance_bytes != allowance_bytes {
                state.update_own_record(|record| record.allowance_bytes = allowance_bytes);
            }
        });
    }

    /// Reports a late or failed request: the peer leaves cached look-ups. It is not probed, because all
    /// users of a slow peer would do so, and one of them would suspect it.
    pub fn report_slow_peer(&self, peer_id: PeerId) {
        self.cache.lock().remove_peer(peer_id);
        self.update_state(|state| state.table.remove_route(peer_id.position()));
    }

    /// Like [`Self::report_slow_peer`], for a caller that waits until the peer is offline. A neighbor is probed.
    pub fn report_unreachable(&self, peer_id: PeerId) {
        self.report_slow_peer(peer_id);
        self.update_state(|state| {
            if state.view.is_online(peer_id) {
                state.links.request_probe(peer_id, state.now);
            }
        });
    }

    /// Returns whether `peer` answers a ping within the timeout of a heartbeat.
    pub async fn ping_peer(&self, peer: &PeerRecord) -> bool {
        let ping = self.send_request(
            &peer.address,
            &MembershipRequest::Ping,
            timing::REQUEST_TIMEOUT,
        );
        ping.await.is_ok()
    }

    /// The median of the clocks of this machine and the other machines in the view.
    pub fn get_network_time(&self) -> Timestamp {
        self.update_state(|state| state.time.get_time(state.now))
    }

    /// Waits, for at most 10 s after a jump of the own clock, until network time accounts for it,
    /// and for one round of pings until the own samples support the median of the view.
    pub async fn wait_for_network_time(&self) {
        let deadline = Instant::now() + SUSPICION_TIMEOUT + TYPICAL_ROUND_TRIP;
        while self.update_state(|state| state.now < deadline && state.time.is_uncertain(state.now))
        {
            tokio::time::sleep(TYPICAL_ROUND_TRIP).await;
        }
        self.confirm_network_time().await;
    }

    /// The timestamp limit at the time of the call, from samples that are taken after it. Only those
    /// reveal a pause in which both own clocks stopped, so call this before a final refusal.
    pub async fn verify_timestamp_limit(&self) -> Timestamp {
        let start = Instant::now();
        self.resample_clocks().await;
        self.wait_for_network_time().await;
        self.get_timestamp_limit().saturating_sub(start.elapsed())
    }

    /// The latest admissible timestamp.
    pub fn get_timestamp_limit(&self) -> Timestamp {
        self.get_network_time()
            .saturating_add(lumen_core::MAX_FUTURE_OFFSET)
    }

    /// Starts a new epoch and learns the neighborhood again, as after a restart.
    pub fn restart_discovery(&self) {
        self.update_state(MembershipState::restart_discovery);
    }
}

impl Membership {
    /// The problem `duplicate_peer`, while another process runs with this peer's key.
    pub fn find_duplicate_problem(&self) -> Option<Problem> {
        let record = self
            .state
            .lock()
            .duplicates
            .find_duplicate(Instant::now())?;
        let message = format!(
            "Another running peer, with machine ID {:?} and addresses {:?}, has this peer's ID, because \
            its data directory is a copy of this one. Other peers reach only one of the two at a time. \
            Stop one once it has no pending writes, and start it with `--join` in an empty data directory.",
            record.machine_id, record.address.socket_addresses
        );
        Some(Problem::new("duplicate_peer", message))
    }
}
