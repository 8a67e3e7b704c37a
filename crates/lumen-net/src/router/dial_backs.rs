//! The dial-backs that this endpoint performs or delegates for the checks of other peers.

use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::distance::Distance;
use super::links::is_local_address;
use super::packet::{RouterFrame, RouterToken};
use super::{Link, Route, Router, Transmit, Trust};

/// A dial-back is delegated to one of this many most recently active peers.
const MAX_DELEGATES: usize = 8;
/// Each dial-back opens a socket, so their rate is limited.
const DIAL_BACK_INTERVAL: Duration = Duration::from_millis(5);
const DIAL_BACK_BURST: Duration = Duration::from_secs(1);

/// Where a request among `frames`, which came from `source`, is dialed back.
pub(super) fn get_dial_back_address(source: SocketAddr, frames: &[RouterFrame]) -> SocketAddr {
    let mut address = source;
    for frame in frames {
        if let RouterFrame::DialBackPort { port } = frame {
            address.set_port(*port);
        }
    }
    address
}

impl Router {
    /// Prefers a third machine for the dial-back, because some NATs admit every port of an address
    /// that was contacted. One that is nearer to the requester could be inside its firewall.
    pub(super) fn handle_dial_back_request(
        &mut self,
        now: Instant,
        (peer_id, socket_address): (PeerId, SocketAddr),
        token: RouterToken,
        allows_delegation: bool,
    ) {
        let own_distance = (self.measurement.get_observed_address())
            .map_or(Distance::ZERO, |own| Distance::between(own, socket_address));
        let is_delegate = |(link, delegate_id): &(Link, PeerId)| {
            let address = link.remote_address();
            link.is_udp()
                && address.ip() != socket_address.ip()
                && Distance::between(address, socket_address) >= own_distance
                && address.is_ipv4() == socket_address.is_ipv4()
                && is_local_address(address) == is_local_address(socket_address)
                && !address.ip().is_loopback()
                && *delegate_id != peer_id
                && self.get_route(now, *delegate_id) == Some(Route::Direct(*link))
                && self.relays.get_secret(*delegate_id).is_none()
        };
        let delegates = self.links.iter_validated().filter(is_delegate);
        let delegates = Vec::from_iter(delegates.take(MAX_DELEGATES));
        // A relay's clients do not share its secret with each other.
        if delegates.is_empty() || self.is_relay || !allows_delegation {
            return self.send_dial_back(now, peer_id, Link::SecondaryUdp(socket_address), token);
        }
        let index = usize::from(self.generate_random::<1>()[0]) % delegates.len();
        let (link, delegate_id) = delegates[index];
        let frame = RouterFrame::DelegateDialBack {
            token,
            peer_id,
            socket_address,
        };
        self.send_frames(
            now,
            delegate_id,
            Route::Direct(link),
            Trust::Source,
            &[frame],
        );
    }

    pub(super) fn send_dial_back(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        link: Link,
        token: RouterToken,
    ) {
        let busy_until = self.dial_backs_until.max(now);
        if busy_until - now >= DIAL_BACK_BURST {
            return;
        }
        self.dial_backs_until = busy_until + DIAL_BACK_INTERVAL;
        let frame = RouterFrame::DialBack {
            token,
            socket_address: link.remote_address(),
        };
        if let Some(packet) = self.seal_frames(peer_id, frame.encode()) {
            self.queue_transmit(Transmit { link, packet });
        }
    }
}
