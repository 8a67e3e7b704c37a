//! The driver of the transport's own [`Router`], and the routes that it gives to modelled frames.
//!
//! A connection's handshake, keep-alives and probes are real packets, so the router selects, punches
//! and repairs its route. Frames are too many for that. They follow the route that the routers have
//! selected, if a packet would pass it at that moment.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::{Datagram, Link as Hop, Received, Route, Router};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::PACKET_BYTES;
use super::endpoint::Endpoint;
use super::processor::TRANSPORT_CLASS;

/// The first byte of a QUIC packet.
const QUIC_FIXED_BIT: u8 = 0x40;
/// The length of a QUIC packet with one ping or one acknowledgement.
const SMALL_PACKET_BYTES: usize = 30;

/// The packets of a connection that pass through the routers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum QuicPacket {
    Initial {
        dial_id: u64,
    },
    Handshake {
        dial_id: u64,
        server_address: SocketAddr,
    },
    Ping {
        link_id: u64,
    },
    Ack {
        link_id: u64,
    },
}

/// The way of a connection's frames in one direction.
#[derive(Clone)]
pub(super) struct Path {
    pub forwarder: Option<Arc<Endpoint>>,
    pub latency: Duration,
}

impl Endpoint {
    /// Calls the router, then sends its packets and sets its timer. The first packet counts as `class`.
    pub(super) fn call_router<T>(
        self: &Arc<Self>,
        class: usize,
        call: impl FnOnce(&mut Router, Instant) -> T,
    ) -> T {
        let (result, transmits, timeout) = {
            let router = &mut *self.router.lock();
            let result = call(router, Instant::now());
            let transmits = Vec::from_iter(std::iter::from_fn(|| router.poll_transmit()));
            (result, transmits, router.poll_timeout())
        };
        {
            let mut state = self.state.lock();
            if !state.is_routing() {
                return result;
            }
            if let Some(due_at) = timeout.filter(|time| state.timer.is_none_or(|set| *time < set)) {
                state.timer = Some(due_at);
                let endpoint = Arc::downgrade(self);
                self.shard.schedule_event(due_at, move || {
                    if let Some(endpoint) = endpoint.upgrade() {
                        endpoint.handle_timer(due_at);
                    }
                });
            }
        }
        let classes = std::iter::once(class).chain(std::iter::repeat(TRANSPORT_CLASS));
        for (transmit, class) in transmits.into_iter().zip(classes) {
            self.send_packet(transmit, class);
        }
        result
    }

    /// Like [`Endpoint::call_router`], for a call that can change the advertised address.
    pub(super) fn update_router(self: &Arc<Self>, call: impl FnOnce(&mut Router, Instant)) {
        self.call_router(TRANSPORT_CLASS, call);
        self.address_notify.notify_waiters();
    }

    pub(super) fn handle_network_change(self: &Arc<Self>) {
        self.close_tcp_connections();
        self.update_router(Router::handle_network_change);
    }

    fn handle_timer(self: Arc<Self>, due_at: Instant) {
        let mut state = self.state.lock();
        if state.timer.take_if(|set| *set == due_at).is_some() && state.is_routing() {
            drop(state);
            self.update_router(Router::handle_timeout);
        }
    }

    pub(super) fn handle_packet(self: Arc<Self>, hop: Hop, packet: &[u8], received_at: Instant) {
        {
            let mut state = self.state.lock();
            if !state.is_routing() {
                return;
            }
            state.traffic.bytes_received += packet.len() as u64;
        }
        match self.call_router(TRANSPORT_CLASS, |router, now| {
            router.handle_packet(now, hop, packet)
        }) {
            Some(Received::Datagram(datagram)) => self.deliver_datagram(Datagram {
                received_at,
                ..datagram
            }),
            Some(Received::Quic { sender_id, packet }) => {
                let packet = postcard::from_bytes(&packet[1..]).expect("packets are not corrupted");
                self.handle_quic_packet(sender_id, packet);
            }
            Some(Received::Control) => self.address_notify.notify_waiters(),
            None => {}
        }
    }

    fn handle_quic_packet(self: &Arc<Self>, sender_id: PeerId, packet: QuicPacket) {
        match packet {
            QuicPacket::Initial { dial_id } => {
                let server_address = self.state.lock().nat.address;
                self.send_quic_packet(
                    sender_id,
                    QuicPacket::Handshake {
                        dial_id,
                        server_address,
                    },
                );
            }
            QuicPacket::Handshake {
                dial_id,
                server_address,
            } => {
                if let Some(dial) = self.state.lock().dials.remove(&dial_id) {
                    let _ = dial.send(server_address);
                }
            }
            QuicPacket::Ping { link_id } | QuicPacket::Ack { link_id } => {
                if let Some((link, side)) = self.find_link(link_id) {
                    link.handle_probe(side, matches!(packet, QuicPacket::Ping { .. }));
                }
            }
        }
    }

    pub(super) fn send_quic_packet(self: &Arc<Self>, receiver_id: PeerId, packet: QuicPacket) {
        let packet_number = {
            let mut state = self.state.lock();
            state.quic_packet_count += 1;
            state.quic_packet_count
        };
        let mut bytes =
            postcard::to_vec(&(QUIC_FIXED_BIT, packet, packet_number)).expect("it is serializable");
        let length = match packet {
            QuicPacket::Ping { .. } | QuicPacket::Ack { .. } => SMALL_PACKET_BYTES,
            _ => PACKET_BYTES as usize,
        };
        bytes.resize(length, 0);
        let direct_address = self.call_router(TRANSPORT_CLASS, |router, now| {
            router.send_quic(now, receiver_id, [&bytes[..]])
        });
        if let Some(address) = direct_address.filter(|_| self.state.lock().is_routing()) {
            let transmit = lumen_net::Transmit {
                link: Hop::Udp(address),
                packet: bytes,
            };
            self.send_packet(transmit, TRANSPORT_CLASS);
        }
    }

    /// The path on which a packet would reach `receiver` now.
    pub(super) fn find_path(&self, receiver: &Arc<Self>) -> Option<Path> {
        let now = Instant::now();
        let follow_route = |sender: &Self| {
            let route = sender.router.lock().get_route(now, receiver.peer_id)?;
            let next_hop = sender.find_next_hop(now, route.link())?;
            Some((matches!(route, Route::Direct(_)), next_hop))
        };
        let (is_direct, next_hop) = follow_route(self)?;
        let latency = self.get_latency_to(&next_hop);
        if is_direct {
            return Arc::ptr_eq(&next_hop, receiver).then_some(Path {
                forwarder: None,
                latency,
            });
        }
        let (is_direct, last_hop) = follow_route(&next_hop)?;
        (is_direct && Arc::ptr_eq(&last_hop, receiver)).then(|| Path {
            latency: latency + next_hop.get_latency_to(receiver),
            forwarder: Some(next_hop),
        })
    }

    /// Charges this forwarder for a frame that leaves its sender at `departed_at`. Returns when it
    /// leaves here, less the latency.
    pub(super) fn forward_frame(
        &self,
        departed_at: Instant,
        byte_count: u64,
        datagram_count: u64,
    ) -> Instant {
        let now = Instant::now();
        {
            let traffic = &mut self.state.lock().traffic;
            traffic.bytes_received += byte_count;
            traffic.bytes_sent += byte_count;
        }
        let queuing_delay = self
            .processor
            .lock()
            .enqueue_datagrams(now, 2 * datagram_count);
        let passed_at = self
            .reserve_downlink(now, byte_count)
            .max(self.reserve_uplink(now, byte_count));
        departed_at.max(passed_at) + queuing_delay
    }
}
