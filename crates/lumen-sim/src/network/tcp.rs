//! TCP connections to public peers, which carry a router's packets in order.
//!
//! Packet faults delay a packet. One that cannot be delivered at all is dropped, and ends the
//! connection unless a later one arrives in time.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lumen_net::Link as Hop;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::HostKind;
use super::endpoint::Endpoint;
use super::link::{CLIENT, LinkSide, SERVER};

/// A dial or an unacknowledged packet fails after this long.
const TCP_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct TcpConnection {
    /// The server is missing if it did not answer the dial.
    endpoints: [Weak<Endpoint>; 2],
    addresses: [SocketAddr; 2],
    established_at: Instant,
    state: Mutex<TcpState>,
}

#[derive(Default)]
struct TcpState {
    /// By receiving side.
    last_arrivals: [Option<Instant>; 2],
    failing_since: Option<Instant>,
    is_closed: bool,
}

impl TcpConnection {
    /// The name of the connection at `side`.
    fn get_hop(&self, side: LinkSide) -> Hop {
        match side {
            CLIENT => Hop::TcpOutgoing(self.addresses[SERVER]),
            _ => Hop::TcpIncoming(self.addresses[CLIENT]),
        }
    }

    /// The endpoint that a packet from `sender` reaches now.
    fn find_receiver(&self, sender: LinkSide) -> Option<Arc<Endpoint>> {
        let [source, destination] = [sender, 1 - sender].map(|side| {
            let endpoint = self.endpoints[side].upgrade();
            endpoint.filter(|endpoint| endpoint.get_ip() == self.addresses[side].ip())
        });
        let (source, destination) = (source?, destination?);
        (source.can_reach(&destination) && !self.state.lock().is_closed).then_some(destination)
    }

    fn handle_arrival(self: Arc<Self>, sender: LinkSide, packet: Vec<u8>) {
        let Some(receiver) = self.find_receiver(sender) else {
            return self.handle_failure(sender);
        };
        self.state.lock().failing_since = None;
        let hop = self.get_hop(1 - sender);
        (receiver.state.lock().tcp_connections.entry(hop)).or_insert(self);
        receiver.receive_packet(hop, packet);
    }

    fn handle_failure(self: Arc<Self>, sender: LinkSide) {
        let (Some(source), now) = (self.endpoints[sender].upgrade(), Instant::now()) else {
            return;
        };
        // A host that does not know the connection, or its new source address, resets it.
        let destination = source.network.find_endpoint(self.addresses[1 - sender]);
        if destination.is_some_and(|host| source.can_reach(&host) && host.can_reach(&source)) {
            return self.close_sides();
        }
        if self.state.lock().failing_since.get_or_insert(now) == &now {
            source.shard.schedule_event(now + TCP_TIMEOUT, move || {
                if self.state.lock().failing_since == Some(now) {
                    self.close_sides();
                }
            });
        }
    }

    fn close_sides(self: &Arc<Self>) {
        self.state.lock().is_closed = true;
        for side in [CLIENT, SERVER] {
            let (Some(endpoint), hop) = (self.endpoints[side].upgrade(), self.get_hop(side)) else {
                continue;
            };
            let mut state = endpoint.state.lock();
            if (state.tcp_connections.get(&hop)).is_some_and(|other| Arc::ptr_eq(self, other)) {
                state.tcp_connections.remove(&hop);
                drop(state);
                endpoint.router.lock().handle_link_closed(hop);
            }
        }
    }
}

fn get_side(hop: Hop) -> LinkSide {
    match hop {
        Hop::TcpOutgoing(_) => CLIENT,
        _ => SERVER,
    }
}

impl Endpoint {
    pub(super) fn send_tcp_packet(
        self: &Arc<Self>,
        hop: Hop,
        packet: Vec<u8>,
        departed_at: Instant,
    ) {
        let (sender, now) = (get_side(hop), Instant::now());
        let existing = self.state.lock().tcp_connections.get(&hop).cloned();
        let Some(connection) = existing.or_else(|| (sender == CLIENT).then(|| self.dial_tcp(hop)))
        else {
            return;
        };
        let Some(receiver) = connection.endpoints[1 - sender].upgrade() else {
            return connection.handle_failure(sender);
        };
        let (latency, byte_count) = (self.get_latency_to(&receiver), packet.len() as u64);
        let (fault_delay, _) = self.draw_fault_cost(byte_count, 2 * latency);
        let departed_at = departed_at.max(receiver.reserve_downlink(now, byte_count));
        let mut arrival = departed_at.max(connection.established_at) + latency + fault_delay;
        {
            let last_arrival = &mut connection.state.lock().last_arrivals[1 - sender];
            arrival = *last_arrival.insert(arrival.max(last_arrival.unwrap_or(now)));
        }
        (receiver.shard).schedule_event(arrival, move || connection.handle_arrival(sender, packet));
    }

    pub(super) fn find_tcp_receiver(&self, hop: Hop) -> Option<Arc<Self>> {
        let connection = self.state.lock().tcp_connections.get(&hop)?.clone();
        connection.find_receiver(get_side(hop))
    }

    /// Closes the own side of every connection. The remote side learns of it from its next packet.
    pub(super) fn close_tcp_connections(&self) {
        let connections = std::mem::take(&mut self.state.lock().tcp_connections);
        for (hop, connection) in connections {
            connection.state.lock().is_closed = true;
            self.router.lock().handle_link_closed(hop);
        }
    }

    fn dial_tcp(self: &Arc<Self>, hop: Hop) -> Arc<TcpConnection> {
        let destination = hop.remote_address();
        let server = self.network.find_endpoint(destination).filter(|server| {
            let is_public = server.state.lock().nat.kind == HostKind::Public;
            is_public && self.can_reach(server) && server.can_reach(self)
        });
        let latency = server.as_ref().map(|server| self.get_latency_to(server));
        let state = &mut *self.state.lock();
        let connection = Arc::new(TcpConnection {
            endpoints: [
                Arc::downgrade(self),
                server.as_ref().map_or_else(Weak::new, Arc::downgrade),
            ],
            addresses: [state.nat.allocate_source(), destination],
            established_at: Instant::now() + 2 * latency.unwrap_or_default(),
            state: Mutex::default(),
        });
        state.tcp_connections.insert(hop, connection.clone());
        connection
    }

    fn get_ip(&self) -> IpAddr {
        self.state.lock().nat.address.ip()
    }
}
