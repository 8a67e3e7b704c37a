//! Authenticates incoming packets and acts on their frames.

use lumen_core::PeerId;
use tokio::time::Instant;

use super::dial_backs::get_dial_back_address;
use super::packet::{HEADER_BYTES, RouterFrame, RouterPacket, are_tokens_equal, decode_frames};
use super::{CipherContext, Link, MAX_PACKET_BYTES, Received, Route, Router, Trust, WIRE_VERSION};
use crate::Datagram;

impl Router {
    /// Handles a packet from `link`. `None` if it is malformed, a replay, or its sender is not
    /// admitted, and then nothing is sent or stored.
    pub fn handle_packet<'a>(
        &mut self,
        now: Instant,
        link: Link,
        bytes: &'a [u8],
    ) -> Option<Received<'a>> {
        if bytes.len() > MAX_PACKET_BYTES {
            return None;
        }
        let was_udp_blocked = self.links.is_udp_blocked();
        let arrival = (Route::Direct(link), bytes.len());
        let received = match RouterPacket::decode(bytes)? {
            RouterPacket::Quic => {
                self.handle_quic(now, arrival, self.links.get_peer_id(link)?, bytes)
            }
            RouterPacket::Sealed { .. } => self.handle_sealed(now, arrival, bytes),
            RouterPacket::Forwarded { sender, inner } => {
                let forwarder_id = self.links.get_peer_id(link)?;
                let arrival = (Route::Forwarded { forwarder_id, link }, bytes.len());
                match RouterPacket::decode(inner)? {
                    RouterPacket::Quic => {
                        self.handle_quic(now, arrival, self.peers.get(&sender)?.peer_id(), inner)
                    }
                    _ => self.handle_sealed(now, arrival, inner),
                }
            }
            RouterPacket::Forward {
                target,
                proof,
                inner,
            } => (self.forward_packet(now, (link, bytes.len()), (target, proof), inner))
                .map(|()| Received::Control),
            RouterPacket::RelayQuery { proof, sender_id } => {
                (self.answer_relay_query(link, proof, sender_id)).map(|()| Received::Control)
            }
        };
        if received.is_some() {
            self.probe_mtu(now, link);
        }
        if self.links.is_udp_blocked() != was_udp_blocked {
            self.peers
                .values_mut()
                .for_each(|peer| peer.reset_route_if(|route| route.link() != link));
            self.restart_registrations(now);
        }
        received
    }

    pub(super) fn record_link_arrival(
        &mut self,
        now: Instant,
        link: Link,
        peer_id: PeerId,
        bytes: usize,
    ) {
        self.links.insert_link(now, link, peer_id, bytes);
        self.links.record_activity(now, link);
        self.first_contact.record_arrival(now);
        self.record_source(now, link);
    }

    fn record_source(&mut self, now: Instant, link: Link) {
        if let Link::Udp(source) = link
            && self.contacted_ips.insert_source(now, source.ip())
        {
            self.measurement.record_unsolicited_datagram(now, source);
        }
    }

    fn handle_quic<'a>(
        &mut self,
        now: Instant,
        (route, byte_count): (Route, usize),
        sender_id: PeerId,
        packet: &'a [u8],
    ) -> Option<Received<'a>> {
        self.is_member(sender_id).then_some(())?;
        self.record_link_arrival(now, route.link(), route.get_hop_id(sender_id), byte_count);
        // QUIC has yet to authenticate the packet, so it must not introduce a route.
        if self
            .get_peer(now, sender_id)
            .known_routes
            .contains(&Some(route))
        {
            self.record_arrival(now, sender_id, route);
        }
        let peer = self.get_peer(now, sender_id);
        let forwarding_bytes = route.count_wire_bytes(packet.len()) - packet.len() as u64;
        peer.quic_overhead.bytes_received +=
            forwarding_bytes + peer.traversal_bytes.take().unwrap_or(0);
        Some(Received::Quic { sender_id, packet })
    }

    fn handle_sealed(
        &mut self,
        now: Instant,
        (route, byte_count): (Route, usize),
        bytes: &[u8],
    ) -> Option<Received<'static>> {
        let RouterPacket::Sealed { header, ciphertext } = RouterPacket::decode(bytes)? else {
            return None;
        };
        let sender_id = Some(header.sender_id).filter(|id| *id != self.local_id)?;
        let secret = (self
            .secret
            .into_iter()
            .chain(self.relays.iter_pinned_secrets(sender_id)))
        .find(|secret| {
            are_tokens_equal(header.proof, header.compute_proof(secret, self.local_id))
        })?;
        if header.version != WIRE_VERSION {
            (Some(secret) == self.secret).then_some(())?;
            self.handle_incompatible_packet(now, route, header, ciphertext);
            return Some(Received::Control);
        }
        let context = CipherContext {
            remote_id: sender_id,
            secret,
            nonce: header.nonce,
            header: &bytes[..HEADER_BYTES],
        };
        let mut plaintext = ciphertext.to_vec();
        self.cipher.open(&context, &mut plaintext)?;
        self.admit_copy(now, sender_id, route.link(), header.proof)?;
        if let (Route::Direct(link), true) = (route, Some(secret) != self.secret) {
            self.confirm_relay(now, link, sender_id, secret);
        }
        (self.get_secret(sender_id) == Some(secret)).then_some(())?;
        let frames = decode_frames(&plaintext);
        if let [
            RouterFrame::DialBack {
                token,
                socket_address,
            },
            ..,
        ] = frames[..]
        {
            // Its source only sends, so it is no route.
            if let Route::Direct(link) = route {
                self.record_source(now, link);
                self.handle_dial_back(now, link, token, socket_address);
            }
            return Some(Received::Control);
        }
        self.record_link_arrival(now, route.link(), route.get_hop_id(sender_id), byte_count);
        let initial_bytes = self.caused_bytes;
        let payload = self.handle_frames(now, sender_id, route, &frames);
        let reply_route = (payload.is_some() && matches!(route, Route::Forwarded { .. }))
            .then(|| self.select_direct_reply_route(now, sender_id, &frames, byte_count))
            .flatten();
        if payload.is_some() || matches!(route, Route::Forwarded { .. }) {
            (self.introducers).record_traffic(now, route.get_hop_id(sender_id), route.link());
        }
        let wire_bytes = route.count_wire_bytes(bytes.len()) + self.caused_bytes - initial_bytes;
        let traversal_bytes = &mut self.get_peer(now, sender_id).traversal_bytes;
        let Some(payload) = payload else {
            *traversal_bytes = traversal_bytes.map(|total| total + wire_bytes);
            return Some(Received::Control);
        };
        Some(Received::Datagram(Datagram {
            remote_id: sender_id,
            route: reply_route.unwrap_or(route),
            payload: payload.to_vec(),
            wire_bytes: wire_bytes + traversal_bytes.take().unwrap_or(0),
            received_at: now,
        }))
    }

    /// Acts on the frames of one packet, and returns its datagram.
    fn handle_frames<'a>(
        &mut self,
        now: Instant,
        sender_id: PeerId,
        route: Route,
        frames: &[RouterFrame<'a>],
    ) -> Option<&'a [u8]> {
        let is_member = self.is_member(sender_id);
        let udp_source = match route {
            Route::Direct(Link::Udp(source)) => Some(source),
            _ => None,
        };
        let (mut payload, mut answers) = (None, Vec::new());
        let (mut has_pong, mut is_fresh) = (false, false);
        for frame in frames {
            match (frame, route) {
                (RouterFrame::Datagram(bytes), _) if is_member => payload = Some(*bytes),
                (&RouterFrame::Ping { token }, Route::Direct(link)) if payload.is_some() => {
                    self.links.postpone_pong(link, token);
                    // An introducer has validated the former address, so it sees a new one.
                    if self.introducers.is_registered_at(sender_id) {
                        self.measurement.expire_report();
                    }
                }
                (&RouterFrame::Ping { token }, _) => answers.push(RouterFrame::Pong {
                    token,
                    observed_address: match route {
                        Route::Direct(Link::TcpIncoming(source)) => Some(source),
                        _ => udp_source,
                    },
                }),
                (
                    &RouterFrame::Pong {
                        token,
                        observed_address,
                    },
                    Route::Direct(link),
                ) => {
                    has_pong = true;
                    self.handle_probe_answer(now, link, token);
                    is_fresh = self.validate_link(now, sender_id, link, token);
                    match (link, observed_address.filter(|_| is_fresh)) {
                        (Link::Udp(source), Some(report)) => {
                            self.confirm_punched_hole(sender_id);
                            self.handle_address_report(now, (sender_id, source), report);
                        }
                        (Link::TcpOutgoing(_), Some(report)) => {
                            answers.extend(self.handle_tcp_report(now, sender_id, report.ip()));
                        }
                        _ => {}
                    }
                }
                (RouterFrame::Punch { socket_addresses }, _)
                    if is_member
                        && !self.links.is_udp_blocked()
                        && self.start_requested_punch(now, sender_id) =>
                {
                    self.suspend_direct_replies(sender_id);
                    self.punch_holes(now, sender_id, socket_addresses);
                }
                (&RouterFrame::RequestTcpPing { socket_address }, _)
                    if is_member
                        && self.links.is_udp_blocked()
                        && self.start_requested_punch(now, sender_id) =>
                {
                    self.send_direct_ping(now, sender_id, Link::TcpOutgoing(socket_address));
                }
                (RouterFrame::Register, Route::Direct(_)) => {
                    let result = self.register_client(now, sender_id);
                    answers.extend(result.map(|is_crowded| RouterFrame::Registered { is_crowded }));
                }
                (&RouterFrame::Registered { is_crowded }, _) if is_fresh => {
                    self.handle_acceptance(
                        now,
                        (sender_id, route.link().remote_address()),
                        is_crowded,
                    );
                }
                (
                    &RouterFrame::RequestDialBack {
                        token,
                        allows_delegation,
                    },
                    Route::Direct(link @ Link::Udp(source)),
                ) => {
                    // A dial-back over TCP needs a validated link. Other senders are challenged below.
                    if self.first_contact.is_exempt(sender_id) {
                        self.challenge_link(now, link);
                    }
                    self.handle_dial_back_request(
                        now,
                        (sender_id, get_dial_back_address(source, frames)),
                        token,
                        allows_delegation,
                    );
                }
                (
                    &RouterFrame::RequestTcpDialBack { token },
                    Route::Direct(link @ Link::Udp(source)),
                ) if self.links.is_validated(link) => {
                    let address = get_dial_back_address(source, frames);
                    self.send_dial_back(now, sender_id, Link::TcpOutgoing(address), token);
                }
                (
                    RouterFrame::IntroduceClient {
                        peer_id,
                        introducers,
                    },
                    _,
                ) if is_member => {
                    self.handle_client_introduction(now, sender_id, *peer_id, introducers);
                }
                (
                    &RouterFrame::DelegateDialBack {
                        token,
                        peer_id,
                        socket_address,
                    },
                    _,
                ) if is_member => {
                    self.send_dial_back(now, peer_id, Link::SecondaryUdp(socket_address), token);
                }
                (
                    &RouterFrame::Introduce {
                        peer_id,
                        socket_address,
                    },
                    _,
                ) if is_member => {
                    self.handle_introduction(now, sender_id, peer_id, socket_address);
                }
                (&RouterFrame::SuspectMtu { target }, _) => {
                    self.handle_mtu_suspicion(now, route.link(), target);
                }
                // A forwarder that has yet to answer a ping may be an outsider with a replay.
                (RouterFrame::SelectForwarder, Route::Forwarded { link, .. })
                    if self.links.is_validated(link) || self.is_advertised(sender_id, link) =>
                {
                    self.get_peer(now, sender_id).forget_forwarder();
                    // The dialer may have received a packet through another forwarder meanwhile.
                    answers.extend((!answers.is_empty()).then_some(RouterFrame::SelectForwarder));
                }
                _ => {}
            }
        }
        if let Some(source) = udp_source
            && !self.first_contact.is_exempt(sender_id)
            && ((!answers.is_empty() && self.start_challenge(now, route.link()))
                || ((is_fresh || !has_pong) && self.request_address_report(now, source)))
        {
            answers.push(self.create_ping(now, sender_id, route));
        }
        self.record_arrival(now, sender_id, route);
        self.send_frames(now, sender_id, route, Trust::Source, &answers);
        payload
    }
}
