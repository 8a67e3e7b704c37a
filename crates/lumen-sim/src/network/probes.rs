//! The pings of a link. They keep its route and NAT mappings in use, and show the routers a broken
//! route, as a real connection's packets and acknowledgements do.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::MAX_ACK_DELAY;
use super::link::{LinkEvent, LinkSide, SimulatedLink, SimulatedLinkState};
use super::routing::QuicPacket;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// While a side sends frames, one ping in this time stands for their packets.
const ACTIVE_PING_INTERVAL: Duration = Duration::from_secs(1);

impl SimulatedLink {
    pub fn schedule_keep_alive(self: &Arc<Self>, side: LinkSide, idle_since: Instant) {
        // The server's timer is later, so that the client's ping renews it.
        let due_at = idle_since + KEEP_ALIVE_INTERVAL + ACTIVE_PING_INTERVAL * side as u32;
        self.schedule_event(due_at, LinkEvent::KeepAlive { side });
    }

    pub fn handle_keep_alive(self: &Arc<Self>, state: &mut SimulatedLinkState, side: LinkSide) {
        if state.sides[side].closed_at.is_none() {
            self.refresh_side(state, side);
            self.send_ping_after(state, side, KEEP_ALIVE_INTERVAL);
            self.schedule_keep_alive(
                side,
                state.sides[side].pinged_at.unwrap_or_else(Instant::now),
            );
        }
    }

    /// Accompanies a frame from `sender`.
    pub fn send_active_ping(self: &Arc<Self>, state: &mut SimulatedLinkState, sender: LinkSide) {
        self.send_ping_after(state, sender, ACTIVE_PING_INTERVAL);
    }

    /// Starts pinging with exponential backoff, until the frames that `sender` lost are delivered.
    pub fn start_probes(self: &Arc<Self>, state: &mut SimulatedLinkState, sender: LinkSide) {
        if !std::mem::replace(&mut state.sides[sender].is_probing, true) {
            let interval = state.sides[sender].latency + MAX_ACK_DELAY;
            self.schedule_event(
                Instant::now() + interval,
                LinkEvent::Probe {
                    side: sender,
                    interval,
                },
            );
        }
    }

    pub fn handle_probe_timeout(
        self: &Arc<Self>,
        state: &mut SimulatedLinkState,
        side: LinkSide,
        interval: Duration,
    ) {
        self.refresh_side(state, 1 - side);
        let receiver = &state.sides[1 - side];
        let is_probing = receiver.is_blocked
            && receiver.closed_at.is_none()
            && state.sides[side].closed_at.is_none();
        state.sides[side].is_probing = is_probing;
        if is_probing {
            self.send_ping_after(state, side, Duration::ZERO);
            let interval = 2 * interval;
            self.schedule_event(
                Instant::now() + interval,
                LinkEvent::Probe { side, interval },
            );
        }
    }

    /// Handles a ping or an acknowledgement at `side`.
    pub fn handle_probe(self: &Arc<Self>, side: LinkSide, is_ping: bool) {
        let state = &mut *self.state.lock();
        self.refresh_side(state, side);
        self.refresh_side(state, 1 - side);
        if is_ping {
            self.send_probe(state, side, QuicPacket::Ack { link_id: self.id });
        }
    }

    /// Sends a ping unless `side` has sent a packet within `interval`.
    fn send_ping_after(&self, state: &mut SimulatedLinkState, side: LinkSide, interval: Duration) {
        if state.sides[side]
            .pinged_at
            .is_none_or(|time| time.elapsed() >= interval)
        {
            self.send_probe(state, side, QuicPacket::Ping { link_id: self.id });
        }
    }

    fn send_probe(&self, state: &mut SimulatedLinkState, side: LinkSide, packet: QuicPacket) {
        state.sides[side].pinged_at = Some(Instant::now());
        self.endpoints[side].send_quic_packet(self.endpoints[1 - side].peer_id, packet);
    }
}
