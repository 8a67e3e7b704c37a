//! Datagrams outside connections. Unlike frames, they are really lost, duplicated and reordered.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{Datagram, DatagramSocket, Link, NetworkSecret, PeerAddress, Route};
use rand::RngExt;
use tokio::time::Instant;

use super::endpoint::{Endpoint, EndpointState, SimulatedTransport};
use super::link::reserve_capacity;
use super::processor::TRANSPORT_CLASS;
use super::{MachineIndex, SimulatedNetwork};
use crate::executor::RunState;

/// A machine with a longer queuing delay drops datagrams, like a full socket buffer.
const MAX_DATAGRAM_BACKLOG: Duration = Duration::from_secs(2);
/// The header, the frame prefix and the authentication tag of a sealed packet.
const SEALING_OVERHEAD_BYTES: u64 = 74;
const MAX_RECENT_EXCHANGE_COUNT: usize = 64;

#[async_trait]
impl DatagramSocket for SimulatedTransport {
    fn generate_random_key(&self) -> [u8; 32] {
        self.0.shard.rng.lock().random()
    }

    fn set_network_secret(&self, secret: NetworkSecret) {
        self.0.state.lock().secret = Some(secret);
    }

    fn send_request(&self, address: &PeerAddress, attempt: u32, payload: &[u8]) -> u64 {
        let source = self.0.state.lock().sources.get(&address.peer_id).copied();
        let mut destinations = address.socket_addresses.clone();
        match source {
            Some(source) if !destinations.contains(&source) => destinations.push(source),
            Some(source) if attempt == 0 => destinations = vec![source],
            _ => {}
        }
        for destination in &destinations {
            self.send_datagram(address.peer_id, *destination, payload);
        }
        destinations.len() as u64 * (payload.len() as u64 + SEALING_OVERHEAD_BYTES)
    }

    fn send_reply(&self, remote_id: PeerId, route: Route, payload: &[u8]) {
        self.send_datagram(remote_id, route.link().remote_address(), payload);
    }

    async fn receive_datagram(&self) -> Option<Datagram> {
        loop {
            self.0.check_open().ok()?;
            if let Some(datagram) = self.0.state.lock().incoming_datagrams.pop_front() {
                return Some(datagram);
            }
            self.0.datagram_notify.notified().await;
        }
    }
}

impl SimulatedTransport {
    fn send_datagram(&self, remote_id: PeerId, destination: SocketAddr, payload: &[u8]) {
        let (sender, network, now) = (&self.0, &self.0.network, Instant::now());
        let wire_bytes = payload.len() as u64 + SEALING_OVERHEAD_BYTES;
        let mut departed_at = now;
        let (source, secret, class) = {
            let mut state = sender.state.lock();
            if state.run_state != RunState::Running {
                return;
            }
            state.traffic.bytes_sent += wire_bytes;
            if let Some(rate) = (network.get_link_profile(sender.machine)).upload_bytes_per_second {
                departed_at = reserve_capacity(&mut state.upload_free_at, now, wire_bytes, rate);
            }
            (
                state.address,
                state.secret,
                state.classify_datagram(payload),
            )
        };
        sender.shard.message_counts.lock()[class].datagram_count += 1;
        let Some(queuing_delay) = sender.enqueue_datagram(now) else {
            return;
        };
        let Some(receiver) = network.find_endpoint(&destination) else {
            return;
        };
        if network.are_datagrams_blocked(sender.machine, receiver.machine) {
            departed_at += 2 * sender.get_latency_to(&receiver);
        }
        if let Some(rate) = (network.get_link_profile(receiver.machine)).download_bytes_per_second {
            let free_at = &mut receiver.state.lock().download_free_at;
            departed_at = departed_at.max(reserve_capacity(free_at, now, wire_bytes, rate));
        }
        for delay in sender.draw_copy_delays() {
            let arrival = departed_at + queuing_delay + sender.get_latency_to(&receiver) + delay;
            let (sender, receiver, payload) = (sender.clone(), receiver.clone(), payload.to_vec());
            receiver.shard.clone().schedule_event(arrival, move || {
                if receiver.peer_id == remote_id
                    && receiver.state.lock().secret == secret
                    && receiver.is_listening_at(destination)
                    && sender
                        .network
                        .is_path_open(sender.machine, receiver.machine)
                {
                    let datagram = Datagram {
                        remote_id: sender.peer_id,
                        route: Route::Direct(Link::Udp(source)),
                        payload,
                        wire_bytes,
                    };
                    process_arrival(receiver, datagram, wire_bytes);
                }
            });
        }
    }
}

fn process_arrival(receiver: Arc<Endpoint>, datagram: Datagram, wire_bytes: u64) {
    let now = Instant::now();
    match receiver.enqueue_datagram(now) {
        None => {}
        Some(Duration::ZERO) => deliver_datagram(&receiver, datagram, wire_bytes),
        Some(delay) => receiver.shard.clone().schedule_event(now + delay, move || {
            deliver_datagram(&receiver, datagram, wire_bytes)
        }),
    }
}

fn deliver_datagram(receiver: &Endpoint, datagram: Datagram, wire_bytes: u64) {
    let mut state = receiver.state.lock();
    state.classify_datagram(&datagram.payload);
    state.traffic.bytes_received += wire_bytes;
    (state.sources).insert(datagram.remote_id, datagram.route.link().remote_address());
    state.incoming_datagrams.push_back(datagram);
    receiver.datagram_notify.notify_waiters();
}

impl Endpoint {
    /// Draws the extra delay of each copy of a datagram that arrives.
    fn draw_copy_delays(&self) -> Vec<Duration> {
        let faults = self.network.read_state().faults;
        let mut rng = self.shard.rng.lock();
        let copy_count = usize::from(!rng.random_bool(faults.loss_probability))
            * (1 + usize::from(rng.random_bool(faults.duplication_probability)));
        (0..copy_count)
            .map(|_| faults.jitter.mul_f64(rng.random()))
            .collect()
    }

    /// Returns the queuing delay of one datagram, or `None` if the machine drops it.
    fn enqueue_datagram(&self, now: Instant) -> Option<Duration> {
        let mut processor = self.processor.lock();
        (processor.get_backlog(now) <= MAX_DATAGRAM_BACKLOG)
            .then(|| processor.enqueue_datagrams(now, 1))
    }
}

impl EndpointState {
    /// Returns the traffic class of `payload`. A request names it, and a reply names its request.
    fn classify_datagram(&mut self, payload: &[u8]) -> usize {
        match payload.split_first_chunk() {
            Some((exchange_id, [_, _, _, _, 0, code, ..])) => {
                let class = usize::from(*code).min(TRANSPORT_CLASS);
                self.recent_exchanges
                    .truncate(MAX_RECENT_EXCHANGE_COUNT - 1);
                self.recent_exchanges.push_front((*exchange_id, class));
                class
            }
            Some((exchange_id, _)) => self
                .recent_exchanges
                .iter()
                .find(|(id, _)| id == exchange_id)
                .map_or(TRANSPORT_CLASS, |(_, class)| *class),
            None => TRANSPORT_CLASS,
        }
    }
}

impl SimulatedNetwork {
    /// Blocks UDP between `machine` and all others, so that each datagram needs a TCP handshake.
    pub fn block_datagrams(&self, machine: MachineIndex) {
        self.write_state().firewalled_machines.insert(machine);
    }

    fn are_datagrams_blocked(&self, source: MachineIndex, destination: MachineIndex) -> bool {
        let machines = &self.read_state().firewalled_machines;
        source != destination && (machines.contains(&source) || machines.contains(&destination))
    }
}
