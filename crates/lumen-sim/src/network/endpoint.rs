//! A socket of one process: its router, NAT, links and traffic counters.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::{
    Datagram, Link as Hop, NetError, NetworkSecret, NullCipher, Router, RouterOptions, Traffic,
};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::link::{LinkSide, SimulatedLink};
use super::nat::Nat;
use super::processor::Processor;
use super::shard::NetworkShard;
use super::tcp::TcpConnection;
use super::{LOOPBACK_LATENCY, MachineIndex, SimulatedNetwork};
use crate::executor::RunState;

pub(crate) struct Endpoint {
    pub(super) network: Arc<SimulatedNetwork>,
    pub(super) shard: Arc<NetworkShard>,
    pub(super) machine: MachineIndex,
    pub(super) peer_id: PeerId,
    pub(super) state: Mutex<EndpointState>,
    /// No other lock is taken while this one is held.
    pub(super) router: Mutex<Router>,
    pub(super) processor: Arc<Mutex<Processor>>,
    pub(super) accept_notify: Notify,
    pub(super) datagram_notify: Notify,
    pub(super) address_notify: Notify,
}

pub(super) struct EndpointState {
    pub nat: Nat,
    /// When the router's timer fires.
    pub timer: Option<Instant>,
    pub tcp_connections: HashMap<Hop, Arc<TcpConnection>>,
    /// Each running dial receives the address of the server that answers it.
    pub dials: BTreeMap<u64, oneshot::Sender<SocketAddr>>,
    /// Numbers the QUIC packets, because a forwarder drops equal ones as replays.
    pub quic_packet_count: u64,
    pub run_state: RunState,
    /// The router of a paused peer runs no timers, and neither sends nor receives.
    pub is_paused: bool,
    pub incoming_links: VecDeque<Arc<SimulatedLink>>,
    pub incoming_datagrams: VecDeque<Datagram>,
    /// The IDs and traffic classes of the latest exchanges, newest first.
    pub recent_exchanges: VecDeque<([u8; 8], usize)>,
    pub traffic: Traffic,
    pub upload_free_at: Instant,
    pub download_free_at: Instant,
    /// The links whose side at this endpoint is open, by link ID.
    links: BTreeMap<u64, (Weak<SimulatedLink>, LinkSide)>,
}

impl EndpointState {
    pub fn is_routing(&self) -> bool {
        self.run_state == RunState::Running && !self.is_paused
    }

    pub fn insert_link(&mut self, link: &Arc<SimulatedLink>, side: LinkSide) {
        self.links.insert(link.id, (Arc::downgrade(link), side));
    }

    pub fn remove_link(&mut self, link: &SimulatedLink) {
        self.links.remove(&link.id);
    }
}

impl Endpoint {
    pub fn bind(
        network: &Arc<SimulatedNetwork>,
        machine: MachineIndex,
        peer_id: PeerId,
        address: SocketAddr,
    ) -> Arc<Self> {
        let now = Instant::now();
        let (nat, shard) = (
            Nat::new(network.get_host_kind(machine), address),
            network.get_shard(machine),
        );
        let mut router = Router::new(
            now,
            RouterOptions {
                peer_id,
                cipher: Box::new(NullCipher),
                seed: shard.rng.lock().random(),
                local_addresses: vec![nat.get_local_address()],
                forwarding_limits: Default::default(),
                is_relay: false,
            },
        );
        // Tests of the transport alone set no secret.
        router.set_network_secret(NetworkSecret(Default::default()));
        let endpoint = Arc::new(Self {
            network: network.clone(),
            shard: shard.clone(),
            router: Mutex::new(router),
            address_notify: Notify::new(),
            machine,
            peer_id,
            state: Mutex::new(EndpointState {
                nat,
                timer: None,
                tcp_connections: HashMap::new(),
                dials: BTreeMap::new(),
                quic_packet_count: 0,
                run_state: RunState::Running,
                is_paused: false,
                incoming_links: VecDeque::new(),
                incoming_datagrams: VecDeque::new(),
                recent_exchanges: VecDeque::new(),
                traffic: Traffic::default(),
                upload_free_at: now,
                download_free_at: now,
                links: BTreeMap::new(),
            }),
            processor: network.get_processor(machine),
            accept_notify: Notify::new(),
            datagram_notify: Notify::new(),
        });
        network
            .write_state()
            .endpoints
            .insert(address.ip(), Arc::downgrade(&endpoint));
        endpoint
    }

    /// A suspended or killed endpoint sends nothing, not even a close frame.
    pub fn set_run_state(self: &Arc<Self>, run_state: RunState) {
        if self.state.lock().run_state == RunState::Killed {
            return;
        }
        self.state.lock().run_state = run_state;
        if run_state == RunState::Killed {
            for (link, side) in self.get_links() {
                link.close_silently(side);
            }
            self.state.lock().incoming_links.clear();
            self.accept_notify.notify_waiters();
            self.datagram_notify.notify_waiters();
        } else if run_state == RunState::Running {
            self.update_router(Router::handle_timeout);
        }
        self.refresh_links();
    }

    /// Moves the endpoint to the public `address`. Behind NAT, its local address stays the same.
    pub fn change_address(self: &Arc<Self>, address: SocketAddr) {
        let (old_address, local_address) = {
            let nat = &mut self.state.lock().nat;
            let old_nat = std::mem::replace(nat, Nat::new(nat.kind, address));
            (old_nat.address, nat.get_local_address())
        };
        {
            let endpoints = &mut self.network.write_state().endpoints;
            endpoints.remove(&old_address.ip());
            endpoints.insert(address.ip(), Arc::downgrade(self));
        }
        self.update_router(|router, now| router.set_local_addresses(now, vec![local_address]));
        self.refresh_links();
    }

    pub(super) fn refresh_links(&self) {
        for (link, _) in self.get_links() {
            link.refresh_reachability();
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.state.lock().run_state == RunState::Running
    }

    pub(super) fn find_link(&self, link_id: u64) -> Option<(Arc<SimulatedLink>, LinkSide)> {
        let (link, side) = self.state.lock().links.get(&link_id)?.clone();
        Some((link.upgrade()?, side))
    }

    pub(super) fn get_latency_to(&self, other: &Self) -> Duration {
        if self.machine == other.machine {
            return LOOPBACK_LATENCY;
        }
        [self, other]
            .iter()
            .map(|endpoint| self.network.get_link_profile(endpoint.machine).latency)
            .sum()
    }

    pub(super) fn get_links(&self) -> Vec<(Arc<SimulatedLink>, LinkSide)> {
        let state = self.state.lock();
        state
            .links
            .values()
            .filter_map(|(link, side)| Some((link.upgrade()?, *side)))
            .collect()
    }

    pub(super) fn get_backlog(&self) -> Duration {
        self.processor.lock().get_backlog(Instant::now())
    }

    pub(super) fn check_open(&self) -> Result<(), NetError> {
        match self.state.lock().run_state {
            RunState::Killed => Err(NetError::Closed),
            _ => Ok(()),
        }
    }
}
