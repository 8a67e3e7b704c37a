//! Fragmentation on IPv4 links that drop large datagrams, and the probes that detect such links.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::{
    FORWARD_OVERHEAD_BYTES, FRAGMENT_KIND, MAX_FRAMES_BYTES, RouterFrame, RouterToken,
    are_tokens_equal,
};
use super::routes::AttemptBackoff;
use super::{
    Link, MAX_PACKET_BYTES, RESPONSE_TIMEOUT, Route, Router, ShortPeerId, Transmit, Trust,
};
use crate::RetryClass;

/// The UDP payload of an IPv4 packet of 576 bytes.
const MAX_FRAGMENT_BYTES: usize = 548;
const FRAGMENT_PAYLOAD_BYTES: usize = MAX_FRAGMENT_BYTES - 4;
const MAX_FRAGMENT_COUNT: usize = MAX_PACKET_BYTES.div_ceil(FRAGMENT_PAYLOAD_BYTES);
/// The bound on the fragments of incomplete packets, over all links.
const MAX_PENDING_FRAGMENTS: usize = 256;
/// A link is probed after this many packets of more than [`MAX_FRAGMENT_BYTES`].
const PACKETS_PER_PROBE: u8 = 8;
/// A link needs fragments once this many small pings were answered, each sent after a probe that was not.
const MIN_LOST_PROBES: u8 = 2;
/// The minimum time from an answered probe to the next one.
const PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// The same for a link on which packets seem to be lost.
const SUSPICION_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The links of a route are suspected after this many unanswered transmissions.
const SUSPICION_UNANSWERED_COUNT: u32 = 2;

/// What is known about the MTU of one link, in the sending direction.
#[derive(Default)]
pub(super) struct MtuState {
    /// The probes that a small ping has overtaken since one was answered.
    lost_probe_count: u8,
    /// The large packets since the latest answered probe.
    large_packet_count: u8,
    backoff: AttemptBackoff,
    /// When a probe was last answered.
    answered_at: Option<Instant>,
    /// Whether large packets seem to be lost, so that the first probe already counts as a repetition.
    is_suspected: bool,
    /// The token of all probes until one is answered, however late.
    probe_token: Option<RouterToken>,
    /// The token of the small ping after the latest probe.
    control_token: Option<RouterToken>,
    next_packet_id: u8,
}

impl MtuState {
    /// Lets the next large packets start a probe.
    pub fn expire_result(&mut self) {
        self.backoff = AttemptBackoff::default();
    }

    fn needs_fragments(&self) -> bool {
        self.lost_probe_count >= MIN_LOST_PROBES
    }
}

struct PacketFragment {
    /// The link, the packet's ID and its number of fragments.
    packet_key: (Link, u8, u8),
    index: u8,
    payload: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Fragmentation {
    is_enabled: bool,
    /// Oldest first.
    pending_fragments: VecDeque<PacketFragment>,
}

impl Router {
    /// Probes the MTU of IPv4 links, and fragments packets where it is too small. The driver must
    /// pass every packet to [`Self::reassemble_packet`].
    pub fn enable_fragmentation(&mut self) {
        self.fragmentation.is_enabled = true;
    }

    /// Returns the packet for [`Self::handle_packet`] if `bytes` is its last missing fragment.
    /// Only a link on which an authenticated packet has arrived can carry fragments.
    pub fn reassemble_packet(&mut self, link: Link, bytes: &[u8]) -> Option<Vec<u8>> {
        let (&[FRAGMENT_KIND, packet_id, index, count], payload) = bytes.split_first_chunk()?
        else {
            return None;
        };
        if index >= count
            || usize::from(count) > MAX_FRAGMENT_COUNT
            || payload.len() > FRAGMENT_PAYLOAD_BYTES
            || !self.links.has_received_packet(link)
        {
            return None;
        }
        let packet_key = (link, packet_id, count);
        let pending = &mut self.fragmentation.pending_fragments;
        if pending.len() >= MAX_PENDING_FRAGMENTS {
            pending.pop_front();
        }
        // IDs wrap around, so the remains of a lost packet must not join a later one.
        pending.retain(|fragment| {
            let (other_link, other_id, _) = fragment.packet_key;
            other_link != link
                || packet_id
                    .wrapping_sub(other_id)
                    .cast_signed()
                    .unsigned_abs()
                    < 64
        });
        pending.push_back(PacketFragment {
            packet_key,
            index,
            payload: payload.to_vec(),
        });
        let find_payload = |index| {
            let mut fragments = pending.iter();
            let fragment =
                fragments.rfind(|other| (other.packet_key, other.index) == (packet_key, index));
            Some(&fragment?.payload[..])
        };
        let packet = (0..count)
            .map(find_payload)
            .collect::<Option<Vec<_>>>()?
            .concat();
        pending.retain(|fragment| fragment.packet_key != packet_key);
        Some(packet)
    }

    /// Counts a packet of `byte_count` that is sent whole on `link`, or returns `false` if it needs fragments.
    pub(super) fn admit_whole_packet(&mut self, link: Link, byte_count: usize) -> bool {
        if self.fragmentation.is_enabled
            && byte_count > MAX_FRAGMENT_BYTES
            && matches!(link, Link::Udp(SocketAddr::V4(address)) if !address.ip().is_loopback())
            && let Some(state) = self.links.get_mtu_state(link)
        {
            state.large_packet_count = state.large_packet_count.saturating_add(1);
            return !state.needs_fragments();
        }
        true
    }

    pub(super) fn queue_fragments(&mut self, link: Link, packet: &[u8]) {
        let Some(state) = self.links.get_mtu_state(link) else {
            return;
        };
        let packet_id = state.next_packet_id;
        state.next_packet_id = packet_id.wrapping_add(1);
        let payloads = packet.chunks(FRAGMENT_PAYLOAD_BYTES);
        let count = payloads.len() as u8;
        for (index, payload) in (0..).zip(payloads) {
            let packet = [&[FRAGMENT_KIND, packet_id, index, count], payload].concat();
            self.queue_transmit(Transmit { link, packet });
        }
    }

    /// Lets both ends of each link of the route to `peer_id` probe its MTU, which may have shrunk.
    /// Only the requester notices the loss of a large response or of a forwarded packet.
    pub(super) fn report_silence(&mut self, now: Instant, peer_id: PeerId, unanswered_count: u32) {
        if !self.fragmentation.is_enabled
            || unanswered_count != SUSPICION_UNANSWERED_COUNT
            || self.retry_budget.is_overloaded(now)
        {
            return;
        }
        let Some(route) = self.get_route(now, peer_id) else {
            return;
        };
        self.suspect_mtu(now, route.link());
        let frames = [RouterFrame::SuspectMtu { target: None }];
        self.send_frames(now, peer_id, route, Trust::Source, &frames);
        if let Route::Forwarded { forwarder_id, link } = route {
            let target = Some(peer_id.into());
            let frames = [RouterFrame::SuspectMtu { target }];
            self.send_frames(
                now,
                forwarder_id,
                Route::Direct(link),
                Trust::Source,
                &frames,
            );
        }
    }

    pub(super) fn handle_mtu_suspicion(
        &mut self,
        now: Instant,
        link: Link,
        target: Option<ShortPeerId>,
    ) {
        self.suspect_mtu(now, link);
        if let Some(Route::Direct(link)) = target.and_then(|target| self.get_route(now, target)) {
            self.suspect_mtu(now, link);
        }
    }

    /// Probes `link` at once if it has carried a large packet since its latest answered probe.
    fn suspect_mtu(&mut self, now: Instant, link: Link) {
        if let Some(state) = self.links.get_mtu_state(link)
            && state.large_packet_count > 0
            && state.probe_token.is_none()
            && (state.answered_at).is_none_or(|time| now - time >= SUSPICION_PROBE_INTERVAL)
            && !self.retry_budget.is_overloaded(now)
        {
            state.expire_result();
            (state.is_suspected, state.large_packet_count) = (true, PACKETS_PER_PROBE);
            self.probe_mtu(now, link);
        }
    }

    /// Sends a ping of [`MAX_PACKET_BYTES`] on `link` if one is due. A small ping follows each repetition,
    /// because a queue delays both alike. Only an arrival on `link` causes a repetition, so a dead link gets one probe at most.
    pub(super) fn probe_mtu(&mut self, now: Instant, link: Link) -> Option<()> {
        let state = self.links.get_mtu_state(link)?;
        let is_repetition = state.probe_token.is_some() || state.is_suspected;
        (state.large_packet_count >= PACKETS_PER_PROBE
            && state.backoff.is_due(now)
            && (is_repetition || !self.retry_budget.is_overloaded(now)))
        .then_some(())?;
        if !self.links.is_validated(link) {
            self.challenge_link(now, link);
            return None;
        }
        let peer_id = self.links.get_peer_id(link)?;
        let [new_token, control_token] = [(); 2].map(|()| self.generate_random());
        let state = self.links.get_mtu_state(link)?;
        let budget = (&*self.retry_budget, RetryClass::Foreground);
        (state
            .backoff
            .try_start_budgeted_attempt(now, RESPONSE_TIMEOUT, budget))
        .then_some(())?;
        let token = *state.probe_token.get_or_insert(new_token);
        state.control_token = (is_repetition && !state.needs_fragments()).then_some(control_token);
        let control_ping = state.control_token.map(|token| RouterFrame::Ping { token });
        let mut probe = RouterFrame::Ping { token }.encode();
        // Each zero is an empty frame, which the receiver skips.
        probe.resize(MAX_FRAMES_BYTES + FORWARD_OVERHEAD_BYTES, 0);
        for frames in std::iter::once(probe).chain(control_ping.map(|ping| ping.encode())) {
            let packet = self.seal_frames(peer_id, frames)?;
            self.caused_bytes += packet.len() as u64;
            self.transmits.push_back(Transmit { link, packet });
        }
        Some(())
    }

    /// Records the answer to a probe or to the small ping after it, if `token` is that of one.
    pub(super) fn handle_probe_answer(&mut self, now: Instant, link: Link, token: RouterToken) {
        let Some(state) = self.links.get_mtu_state(link) else {
            return;
        };
        let is_answered = |own: &mut RouterToken| are_tokens_equal(*own, token);
        if state.probe_token.take_if(is_answered).is_some() {
            *state = MtuState {
                next_packet_id: state.next_packet_id,
                answered_at: Some(now),
                ..MtuState::default()
            };
            state.backoff.next_attempt_at = Some(now + PROBE_INTERVAL);
        } else if state.control_token.take_if(is_answered).is_some() {
            state.lost_probe_count += 1;
            match state.needs_fragments() {
                // Packet loss may have hit the probes, so they continue at doubling intervals.
                true => state.large_packet_count = 0,
                false => state.backoff.next_attempt_at = None,
            }
        }
    }
}
