//! The delivery of a router's packets. Unlike frames, UDP packets are really lost, duplicated and
//! reordered.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lumen_net::{Link as Hop, Transmit};
use rand::RngExt;
use tokio::time::Instant;

use super::endpoint::Endpoint;
use super::link::reserve_capacity;

impl Endpoint {
    pub(super) fn send_packet(self: &Arc<Self>, Transmit { link, packet }: Transmit, class: usize) {
        let now = Instant::now();
        self.state.lock().traffic.bytes_sent += packet.len() as u64;
        self.shard.message_counts.lock()[class].datagram_count += 1;
        if let Some(kinds) = self.network.packet_kinds.get() {
            kinds.lock().add_packet(&packet);
        }
        let Some(queuing_delay) = self.processor.lock().send_packet(now) else {
            return;
        };
        let departed_at = self.reserve_uplink(now, packet.len() as u64) + queuing_delay;
        let (source, destination) = match link {
            Hop::Udp(address) => (
                self.state.lock().nat.translate_outgoing(now, address),
                address,
            ),
            Hop::SecondaryUdp(address) => (self.state.lock().nat.allocate_source(), address),
            Hop::TcpOutgoing(_) | Hop::TcpIncoming(_) => {
                return self.send_tcp_packet(link, packet, departed_at);
            }
        };
        let Some(receiver) = self.find_udp_receiver(destination) else {
            return;
        };
        let arrival = departed_at.max(receiver.reserve_downlink(now, packet.len() as u64))
            + self.get_latency_to(&receiver);
        for delay in self.draw_copy_delays() {
            let (sender, receiver, packet) = (self.clone(), receiver.clone(), packet.clone());
            (receiver.shard.clone()).schedule_event(arrival + delay, move || {
                if sender.can_reach(&receiver)
                    && (receiver.state.lock().nat).admit_incoming(
                        Instant::now(),
                        source,
                        destination,
                    )
                {
                    receiver.receive_packet(Hop::Udp(source), packet);
                }
            });
        }
    }

    /// The endpoint that a packet on `hop` would reach now, without packet faults.
    pub(super) fn find_next_hop(&self, now: Instant, hop: Hop) -> Option<Arc<Self>> {
        let Hop::Udp(destination) = hop else {
            return self.find_tcp_receiver(hop);
        };
        let source = self.state.lock().nat.find_source(now, destination)?;
        self.find_udp_receiver(destination).filter(|receiver| {
            self.can_reach(receiver)
                && receiver
                    .state
                    .lock()
                    .nat
                    .is_admitted(now, source, destination)
        })
    }

    /// Whether `receiver` is routing and no partition blocks the packets to it.
    pub(super) fn can_reach(&self, receiver: &Self) -> bool {
        receiver.state.lock().is_routing()
            && self.network.is_path_open(self.machine, receiver.machine)
    }

    fn find_udp_receiver(&self, destination: SocketAddr) -> Option<Arc<Self>> {
        (self.network.find_endpoint(destination))
            .filter(|receiver| !self.network.is_udp_blocked(self.machine, receiver.machine))
    }

    /// Passes an arrived packet through the machine's queue to the router.
    pub(super) fn receive_packet(self: Arc<Self>, hop: Hop, packet: Vec<u8>) {
        let now = Instant::now();
        let queuing_delay = self.processor.lock().receive_packet(now, self.machine);
        match queuing_delay {
            None => {}
            Some(Duration::ZERO) => self.handle_packet(hop, &packet, now),
            Some(delay) => (self.shard.clone())
                .schedule_event(now + delay, move || self.handle_packet(hop, &packet, now)),
        }
    }

    /// Returns when `byte_count` bytes that are ready at `now` have passed the uplink.
    pub(super) fn reserve_uplink(&self, now: Instant, byte_count: u64) -> Instant {
        let rate = self
            .network
            .get_link_profile(self.machine)
            .upload_bytes_per_second;
        reserve_capacity(&mut self.state.lock().upload_free_at, now, byte_count, rate)
    }

    pub(super) fn reserve_downlink(&self, now: Instant, byte_count: u64) -> Instant {
        let rate = self
            .network
            .get_link_profile(self.machine)
            .download_bytes_per_second;
        reserve_capacity(
            &mut self.state.lock().download_free_at,
            now,
            byte_count,
            rate,
        )
    }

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
}
