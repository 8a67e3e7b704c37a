//! A socket of one process: dialling, accepting, traffic counters and link rates.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{
    Connection, Datagram, DatagramSocket, NetError, NetworkSecret, PeerAddress, Traffic, Transport,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::connection::SimulatedConnection;
use super::link::{CLIENT, Link, SERVER, Side};
use super::processor::{Processor, TRANSPORT_CLASS};
use super::shard::Shard;
use super::{LOOPBACK_LATENCY, MachineIndex, PACKET_BYTES, SimulatedNetwork};
use crate::executor::RunState;

/// The bytes that each side sends in a handshake.
pub(super) const HANDSHAKE_BYTES_PER_SIDE: u64 = 5_500;
/// The keep-alive traffic of an open connection, in each direction.
const KEEP_ALIVE_BYTES_PER_SECOND: f64 = 25.0;
/// The datagrams of the client's first flight, and of the server's answer to it.
const FLIGHT_DATAGRAM_COUNT: u64 = 2;
/// The datagrams of both sides after those flights.
pub(super) const HANDSHAKE_COMPLETION_DATAGRAM_COUNT: u64 = 2;
/// A machine with a longer queuing delay drops first flights.
const MAX_HANDSHAKE_BACKLOG: Duration = Duration::from_secs(2);
/// The waits after each unanswered first flight.
const DIAL_RETRY_SECONDS: [u64; 4] = [1, 2, 4, 8];

pub(crate) struct Endpoint {
    pub(super) network: Arc<SimulatedNetwork>,
    pub(super) shard: Arc<Shard>,
    pub(super) machine: MachineIndex,
    pub(super) peer_id: PeerId,
    pub(super) state: Mutex<EndpointState>,
    pub(super) processor: Arc<Mutex<Processor>>,
    pub(super) accept_notify: Notify,
    pub(super) datagram_notify: Notify,
}

pub(super) struct EndpointState {
    pub address: SocketAddr,
    pub run_state: RunState,
    pub incoming_links: VecDeque<Arc<Link>>,
    pub incoming_datagrams: VecDeque<Datagram>,
    pub secret: Option<NetworkSecret>,
    /// The source of the latest datagram of each peer.
    pub sources: BTreeMap<PeerId, SocketAddr>,
    /// The IDs and traffic classes of the latest exchanges, newest first.
    pub recent_exchanges: VecDeque<([u8; 8], usize)>,
    pub traffic: Traffic,
    pub upload_free_at: Instant,
    pub download_free_at: Instant,
    /// The links whose side at this endpoint is open, by link ID.
    links: BTreeMap<u64, (Weak<Link>, Side)>,
    /// The integral of the number of open links over time, up to `link_count_changed_at`.
    link_seconds: f64,
    link_count_changed_at: Instant,
}

impl EndpointState {
    pub fn insert_link(&mut self, link: &Arc<Link>, side: Side) {
        self.update_link_seconds();
        self.links.insert(link.id, (Arc::downgrade(link), side));
    }

    pub fn remove_link(&mut self, link: &Link) {
        self.update_link_seconds();
        self.links.remove(&link.id);
    }

    fn update_link_seconds(&mut self) {
        let now = Instant::now();
        self.link_seconds +=
            (now - self.link_count_changed_at).as_secs_f64() * self.links.len() as f64;
        self.link_count_changed_at = now;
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
        let endpoint = Arc::new(Self {
            network: network.clone(),
            shard: network.get_shard(machine).clone(),
            machine,
            peer_id,
            state: Mutex::new(EndpointState {
                address,
                run_state: RunState::Running,
                incoming_links: VecDeque::new(),
                incoming_datagrams: VecDeque::new(),
                secret: None,
                sources: BTreeMap::new(),
                recent_exchanges: VecDeque::new(),
                traffic: Traffic::default(),
                upload_free_at: now,
                download_free_at: now,
                links: BTreeMap::new(),
                link_seconds: 0.0,
                link_count_changed_at: now,
            }),
            processor: network.get_processor(machine),
            accept_notify: Notify::new(),
            datagram_notify: Notify::new(),
        });
        network
            .write_state()
            .endpoints
            .insert(address, Arc::downgrade(&endpoint));
        endpoint
    }

    /// A suspended or killed endpoint sends nothing, not even a close frame.
    pub fn set_run_state(&self, run_state: RunState) {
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
        }
        self.refresh_links();
    }

    /// Moves the endpoint to `address`. Its connections do not migrate, so they time out.
    pub fn change_address(self: &Arc<Self>, address: SocketAddr) {
        let old_address = std::mem::replace(&mut self.state.lock().address, address);
        {
            let endpoints = &mut self.network.write_state().endpoints;
            endpoints.remove(&old_address);
            endpoints.insert(address, Arc::downgrade(self));
        }
        self.refresh_links();
    }

    pub(super) fn refresh_links(&self) {
        for (link, _) in self.get_links() {
            link.refresh_reachability();
        }
    }

    pub(super) fn is_listening_at(&self, address: SocketAddr) -> bool {
        let state = self.state.lock();
        state.run_state == RunState::Running && state.address == address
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

    fn get_links(&self) -> Vec<(Arc<Link>, Side)> {
        let state = self.state.lock();
        state
            .links
            .values()
            .filter_map(|(link, side)| Some((link.upgrade()?, *side)))
            .collect()
    }

    /// The endpoint that would complete a handshake at `address` now.
    fn find_server(&self, address: &PeerAddress) -> Option<Arc<Self>> {
        address.socket_addresses.iter().find_map(|socket_address| {
            self.network.find_endpoint(socket_address).filter(|server| {
                server.peer_id == address.peer_id
                    && server.is_listening_at(*socket_address)
                    && self.network.is_path_open(self.machine, server.machine)
                    && self.network.is_path_open(server.machine, self.machine)
            })
        })
    }

    /// Waits until this machine has processed one flight of a handshake.
    async fn process_flight(&self) {
        let delay = self
            .processor
            .lock()
            .enqueue_datagrams(Instant::now(), FLIGHT_DATAGRAM_COUNT);
        if !delay.is_zero() {
            sleep(delay).await;
        }
    }

    async fn send_flight(&self) {
        self.shard.message_counts.lock()[TRANSPORT_CLASS].datagram_count += FLIGHT_DATAGRAM_COUNT;
        self.process_flight().await;
    }

    /// Charges this machine for a flight from `client` and its answer. Returns the queuing delay.
    fn answer_flight(&self, client: &Self) -> Duration {
        self.shard.message_counts.lock()[TRANSPORT_CLASS].datagram_count += FLIGHT_DATAGRAM_COUNT;
        let (processor, datagram_count) = (self.processor.clone(), 2 * FLIGHT_DATAGRAM_COUNT);
        let processing_time = processor.lock().time_per_datagram * datagram_count as u32;
        self.shard
            .schedule_event(Instant::now() + client.get_latency_to(self), move || {
                processor
                    .lock()
                    .enqueue_datagrams(Instant::now(), datagram_count);
            });
        self.get_backlog() + processing_time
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

pub(crate) struct SimulatedTransport(pub Arc<Endpoint>);

#[async_trait]
impl Transport for SimulatedTransport {
    fn get_local_address(&self) -> PeerAddress {
        PeerAddress::new(self.0.peer_id, vec![self.0.state.lock().address])
    }

    async fn connect(&self, address: &PeerAddress) -> Result<Arc<dyn Connection>, NetError> {
        let client = &self.0;
        if address.socket_addresses.is_empty() || address.peer_id == client.peer_id {
            return Err(NetError::Unreachable(
                "the address names no remote socket".into(),
            ));
        }
        for retry_seconds in DIAL_RETRY_SECONDS {
            client.check_open()?;
            client.send_flight().await;
            if let Some(server) = client.find_server(address)
                && server.get_backlog() <= MAX_HANDSHAKE_BACKLOG
            {
                let queuing_delay = server.answer_flight(client);
                let round_trip_time = 2 * client.get_latency_to(&server);
                let (fault_delay, _) =
                    client.draw_fault_cost(HANDSHAKE_BYTES_PER_SIDE, round_trip_time);
                sleep(round_trip_time + queuing_delay + fault_delay).await;
                client.process_flight().await;
                client.check_open()?;
                if let Some(server) = client.find_server(address) {
                    let link = Link::establish([client.clone(), server]);
                    return Ok(SimulatedConnection::create(link, CLIENT));
                }
            }
            client.state.lock().traffic.bytes_sent += 2 * PACKET_BYTES;
            sleep(Duration::from_secs(retry_seconds)).await;
        }
        Err(NetError::Unreachable("the handshake timed out".into()))
    }

    async fn accept(&self) -> Option<Arc<dyn Connection>> {
        loop {
            self.0.check_open().ok()?;
            if let Some(link) = self.0.state.lock().incoming_links.pop_front() {
                return Some(SimulatedConnection::create(link, SERVER));
            }
            self.0.accept_notify.notified().await;
        }
    }

    fn get_datagram_socket(&self) -> Arc<dyn DatagramSocket> {
        Arc::new(Self(self.0.clone()))
    }

    fn get_traffic(&self) -> Traffic {
        let mut state = self.0.state.lock();
        state.update_link_seconds();
        let keep_alive_bytes = (state.link_seconds * KEEP_ALIVE_BYTES_PER_SECOND) as u64;
        Traffic {
            bytes_sent: state.traffic.bytes_sent + keep_alive_bytes,
            bytes_received: state.traffic.bytes_received + keep_alive_bytes,
        }
    }

    async fn add_relays(&self, _relay_urls: &[String]) {}

    async fn rebind(&self) {}

    async fn close(&self) {
        for (link, side) in self.0.get_links() {
            link.close(side);
        }
        self.0.set_run_state(RunState::Killed);
    }
}
