//! Datagrams outside connections. Unlike frames, they are really lost, duplicated and reordered.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lumen_net::{Datagram, DatagramSocket};
use rand::RngExt;
use tokio::time::Instant;

use super::endpoint::{Endpoint, EndpointState, SimulatedTransport};
use super::link::reserve_capacity;
use super::processor::TRANSPORT_CLASS;
use super::{MachineIndex, SimulatedNetwork};
use crate::executor::RunState;

/// A machine with a longer queuing delay drops datagrams, like a full socket buffer.
const MAX_DATAGRAM_BACKLOG: Duration = Duration::from_secs(2);
const MAX_RECENT_EXCHANGE_COUNT: usize = 64;

#[async_trait]
impl DatagramSocket for SimulatedTransport {
    fn generate_random_key(&self) -> [u8; 32] {
        self.0.shard.rng.lock().random()
    }

    fn send_datagram(&self, datagram: Datagram) {
        let (sender, network, now) = (&self.0, &self.0.network, Instant::now());
        let wire_bytes = datagram.compute_wire_bytes();
        let mut departed_at = now;
        let (source, class) = {
            let mut state = sender.state.lock();
            if state.run_state != RunState::Running {
                return;
            }
            state.traffic.bytes_sent += wire_bytes;
            if let Some(rate) = (network.get_link_profile(sender.machine)).upload_bytes_per_second {
                departed_at = reserve_capacity(&mut state.upload_free_at, now, wire_bytes, rate);
            }
            (state.address, state.classify_datagram(&datagram.payload))
        };
        sender.shard.message_counts.lock()[class].datagram_count += 1;
        let Some(queuing_delay) = sender.enqueue_datagram(now) else {
            return;
        };
        let Some(receiver) = network.find_endpoint(&datagram.remote_address) else {
            return;
        };
        if network.are_datagrams_blocked(sender.machine, receiver.machine) {
            return;
        }
        if let Some(rate) = (network.get_link_profile(receiver.machine)).download_bytes_per_second {
            let free_at = &mut receiver.state.lock().download_free_at;
            departed_at = departed_at.max(reserve_capacity(free_at, now, wire_bytes, rate));
        }
        for delay in sender.draw_copy_delays() {
            let arrival = departed_at + queuing_delay + sender.get_latency_to(&receiver) + delay;
            let (sender, receiver, datagram) = (sender.clone(), receiver.clone(), datagram.clone());
            receiver.shard.clone().schedule_event(arrival, move || {
                if receiver.peer_id == datagram.remote_id
                    && receiver.is_listening_at(datagram.remote_address)
                    && sender
                        .network
                        .is_path_open(sender.machine, receiver.machine)
                {
                    let datagram = Datagram {
                        remote_id: sender.peer_id,
                        remote_address: source,
                        ..datagram
                    };
                    process_arrival(receiver, datagram, wire_bytes);
                }
            });
        }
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
        match payload.get(16..).and_then(<[u8]>::split_first_chunk) {
            Some((exchange_id, [0, code, ..])) => {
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
    /// Silently drops the datagrams between `machine` and all others. Connections still work.
    pub fn block_datagrams(&self, machine: MachineIndex) {
        self.write_state().firewalled_machines.insert(machine);
    }

    fn are_datagrams_blocked(&self, source: MachineIndex, destination: MachineIndex) -> bool {
        let machines = &self.read_state().firewalled_machines;
        source != destination && (machines.contains(&source) || machines.contains(&destination))
    }
}
