//! Seals frames, and wraps packets for their route.

use std::net::IpAddr;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::forwarding::compute_forward_proof;
use super::links::is_local_address;
use super::packet::{
    FORWARDED_OVERHEAD_BYTES, HEADER_BYTES, MAX_FRAMES_BYTES, MAX_VALIDATION_BYTES, RouterFrame,
    SEALING_OVERHEAD_BYTES, SealedHeader, encode_forward,
};
use super::{CipherContext, Link, PacketNonce, Route, Router, Transmit, Trust, WIRE_VERSION};

impl Router {
    pub(super) fn encode_header(
        &self,
        peer_id: PeerId,
        nonce: PacketNonce,
    ) -> Option<[u8; HEADER_BYTES]> {
        let mut header = SealedHeader {
            version: WIRE_VERSION,
            sender_id: self.local_id,
            nonce,
            proof: Default::default(),
        };
        header.proof = header.compute_proof(&self.get_secret(peer_id)?, peer_id);
        let mut bytes = [0; HEADER_BYTES];
        postcard::to_slice(&header, &mut bytes).ok()?;
        Some(bytes)
    }

    pub(super) fn seal_frames(&mut self, peer_id: PeerId, mut frames: Vec<u8>) -> Option<Vec<u8>> {
        // Copies of a memory snapshot have the same count, so the nonce also depends on the plaintext.
        let mut hasher = blake3::Hasher::new_keyed(&self.nonce_key);
        self.sealed_packet_count += 1;
        hasher.update(&self.sealed_packet_count.to_le_bytes());
        let nonce: PacketNonce = hasher.update(&frames).finalize().as_bytes().as_chunks().0[0];
        let header = self.encode_header(peer_id, nonce)?;
        let context = CipherContext {
            remote_id: peer_id,
            secret: self.get_secret(peer_id)?,
            nonce,
            header: &header,
        };
        self.cipher.seal(&context, &mut frames)?;
        frames.splice(..0, header);
        Some(frames)
    }

    /// Sends `frames` in as few packets as hold them. A datagram's packet also validates its link.
    pub(super) fn send_frames(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
        trust: Trust,
        frames: &[RouterFrame],
    ) {
        let Some((first, mut rest)) = frames.split_first() else {
            return;
        };
        let mut bytes = first.encode();
        while let Some((next, others)) = rest.split_first()
            // An offer is of no use without its datagram.
            && (next.try_append_to(&mut bytes) || matches!(next, RouterFrame::OfferRoute(_)))
        {
            rest = others;
        }
        if let (RouterFrame::Datagram(_), Route::Direct(Link::Udp(address))) = (first, route)
            && bytes.len() + MAX_VALIDATION_BYTES <= MAX_FRAMES_BYTES
        {
            let required_bytes = (trust == Trust::Source)
                .then(|| SEALING_OVERHEAD_BYTES + bytes.len() + MAX_VALIDATION_BYTES);
            for frame in self
                .take_validation_frames(now, (peer_id, address), required_bytes)
                .iter()
                .flatten()
            {
                frame.try_append_to(&mut bytes);
            }
        }
        if let Some(packet) = self.seal_frames(peer_id, bytes) {
            self.send_on_route(now, peer_id, route, trust, packet);
        }
        self.send_frames(now, peer_id, route, trust, rest);
    }

    pub(super) fn send_on_route(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        route: Route,
        trust: Trust,
        packet: Vec<u8>,
    ) {
        match (self.wrap_packet(peer_id, route, packet), trust) {
            (Some(transmit), Trust::Advertised) => {
                // A forwarder's answers carry no ID of its own.
                if let Route::Forwarded { forwarder_id, link } = route {
                    let fallback_link = Link::TcpOutgoing(link.remote_address());
                    self.links.insert_link(now, link, forwarder_id, 0);
                    self.links.insert_link(now, fallback_link, forwarder_id, 0);
                }
                self.send_to_advertised(now, transmit, self.first_contact.is_exempt(peer_id));
            }
            (Some(transmit), Trust::Source) => self.send_to_source(now, transmit),
            (None, _) => {}
        }
    }

    /// Puts `packet` in the envelope that `route` needs.
    pub(super) fn wrap_packet(
        &mut self,
        peer_id: PeerId,
        route: Route,
        mut packet: Vec<u8>,
    ) -> Option<Transmit> {
        if let Route::Forwarded { forwarder_id, .. } = route {
            let (secret, target) = (self.get_secret(forwarder_id)?, peer_id.into());
            let proof =
                compute_forward_proof(&secret, [self.local_id, forwarder_id], target, &packet);
            self.caused_bytes += (FORWARDED_OVERHEAD_BYTES + packet.len()) as u64;
            encode_forward(target, proof, &mut packet);
        }
        let link = route.link();
        Some(Transmit { link, packet })
    }

    /// In a network on the internet, no member may direct packets to this machine's own services.
    fn is_forbidden_destination(&self, link: Link) -> bool {
        let is_host_address = match link.remote_address().ip().to_canonical() {
            IpAddr::V4(ip) if ip.is_link_local() => true,
            ip => ip.is_loopback() || ip.is_unspecified() || ip.is_multicast(),
        };
        is_host_address
            && (self.measurement.get_observed_address()).is_some_and(|own| !is_local_address(own))
            && !self.links.has_received_packet(link)
            && !self.relays.is_configured_address(link.remote_address())
    }

    pub(super) fn queue_transmit(&mut self, transmit: Transmit) {
        if self.is_forbidden_destination(transmit.link) {
            return;
        }
        if let Link::Udp(address) = transmit.link {
            self.contacted_ips.insert_ip(address.ip());
        }
        if !self.admit_whole_packet(transmit.link, transmit.packet.len()) {
            return self.queue_fragments(transmit.link, &transmit.packet);
        }
        self.caused_bytes += transmit.packet.len() as u64;
        self.transmits.push_back(transmit);
    }
}
