//! Members that use another wire version. Each is reported for as long as it answers.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::{PacketNonce, RouterToken, SealedHeader};
use super::{Route, Router};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// How long a member is reported after its latest answer.
const REPORT_LIFETIME: Duration = Duration::from_secs(25);
/// Further ones are reported when they next send, once these are upgraded or stopped.
const MAX_MEMBER_COUNT: usize = 8;

struct VersionedPeer {
    version: u8,
    route: Route,
    answered_at: Instant,
}

#[derive(Default)]
pub(super) struct IncompatibleMembers {
    members: BTreeMap<PeerId, VersionedPeer>,
    pub next_check_at: Option<Instant>,
}

impl Router {
    /// See [`Transport::list_incompatible_members`](crate::Transport::list_incompatible_members).
    pub fn list_incompatible_members(&self) -> Vec<(PeerId, u8)> {
        let members = self.incompatible_members.members.iter();
        (members.map(|(peer_id, member)| (*peer_id, member.version))).collect()
    }

    /// Tells the own version. A version is reported only with an echo of a recent own token, so
    /// that a replay reports none. The body is a token to echo, empty, or a longer ciphertext.
    pub(super) fn handle_incompatible_packet(
        &mut self,
        now: Instant,
        route: Route,
        header: SealedHeader,
        body: &[u8],
    ) {
        let peer_id = header.sender_id;
        let is_fresh = self.is_recent_token(now, peer_id, route, header.nonce.as_chunks().0[0]);
        if is_fresh && self.is_member(peer_id) {
            let IncompatibleMembers {
                members,
                next_check_at,
            } = &mut self.incompatible_members;
            if members.len() < MAX_MEMBER_COUNT || members.contains_key(&peer_id) {
                members.insert(
                    peer_id,
                    VersionedPeer {
                        version: header.version,
                        route,
                        answered_at: now,
                    },
                );
                next_check_at.get_or_insert(now + CHECK_INTERVAL);
            }
        }
        let mut nonce = PacketNonce::default();
        if body.len() == size_of::<RouterToken>() {
            nonce[..body.len()].copy_from_slice(body);
        }
        if body.len() >= size_of::<RouterToken>() {
            let token = (!is_fresh).then(|| self.create_token(now, peer_id, route));
            self.send_version(peer_id, route, nonce, token);
        }
    }

    /// Forgets the silent members, and sends each other one a token to echo.
    pub(super) fn check_incompatible_members(&mut self, now: Instant) {
        let IncompatibleMembers {
            members,
            next_check_at,
        } = &mut self.incompatible_members;
        members.retain(|_, member| now < member.answered_at + REPORT_LIFETIME);
        *next_check_at = (!members.is_empty()).then_some(now + CHECK_INTERVAL);
        for (peer_id, route) in Vec::from_iter(members.iter().map(|(id, it)| (*id, it.route))) {
            let token = self.create_token(now, peer_id, route);
            self.send_version(peer_id, route, PacketNonce::default(), Some(token));
        }
    }

    fn send_version(
        &mut self,
        peer_id: PeerId,
        route: Route,
        nonce: PacketNonce,
        token: Option<RouterToken>,
    ) {
        if let Some(header) = self.encode_header(peer_id, nonce) {
            let mut packet = header.to_vec();
            packet.extend(token.iter().flatten());
            if let Some(transmit) = self.wrap_packet(peer_id, route, packet) {
                self.queue_transmit(transmit);
            }
        }
    }
}
