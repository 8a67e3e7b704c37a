//! Reachability, introducers, hole punching, forwarding and relays, in virtual time.

mod authentication;
mod direct_replies;
mod forwarding;
mod introducers;
mod limited_reachability;
mod overload;
mod port_forwards;
mod reachability;
mod round;
mod sites;
mod small_mtu;
mod stale_addresses;

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{
    Delivery, Network, PeerAddress, Reachability, RelayUrl, Route, Service, Traffic, TrafficMeter,
};
use tokio::time::{Instant, sleep};

use crate::exchanges::{request_bytes, serve_bytes};
use crate::memory_transport::Switch;
use crate::packet_network::{Host, HostKind, HostOptions, SentPacket};
use crate::support::{TIMEOUT, start_network};

const HOME_KINDS: [HostKind; 4] = [
    HostKind::Public,
    HostKind::PortRestricted,
    HostKind::Symmetric,
    HostKind::TcpOnly,
];
/// The request and the response are as large as those of a round in agreement.
const ROUND_REQUEST: (usize, &[u8]) = (200, &[0; 120]);
const EXPECTED_ROUND_RESPONSE_BYTES: usize = 600;
/// Ends just after a keep-alive of a new peer, so that the next [`QUIET_TIME`] has none.
const SETTLING_TIME: Duration = Duration::from_millis(5600);
/// No check of the reachability follows for minutes after this.
const FULL_SETTLING_TIME: Duration = Duration::from_secs(700);
const QUIET_TIME: Duration = Duration::from_millis(1900);

#[derive(Clone)]
struct Peer {
    host: Arc<Host>,
    network: Arc<Network>,
}

impl Peer {
    fn get_address(&self) -> PeerAddress {
        self.host.get_address()
    }

    fn get_reachability(&self) -> Reachability {
        self.host.with_router(|router, _| router.get_reachability())
    }

    fn get_route(&self, other: &Self) -> Option<Route> {
        (self.host).with_router(|router, now| router.get_route(now, other.host.peer_id))
    }

    /// Returns the duration of a small exchange.
    async fn time_request(&self, address: &PeerAddress) -> Duration {
        let started_at = Instant::now();
        request_bytes(&self.network, address, [10, 0, 10])
            .await
            .unwrap();
        started_at.elapsed()
    }

    /// Returns the traffic that the requester reports.
    async fn run_round(&self, other: &Self) -> Traffic {
        let (address, expected_bytes) = (other.get_address(), EXPECTED_ROUND_RESPONSE_BYTES);
        let meter = TrafficMeter::for_datagrams();
        let response: Result<Vec<u8>, _> = (self.network)
            .exchange_messages(
                &address,
                Service::Sync,
                &ROUND_REQUEST,
                expected_bytes,
                TIMEOUT,
                Delivery::DatagramsOnly(&meter),
            )
            .await;
        response.unwrap();
        meter.get_traffic()
    }
}

struct Fixture {
    switch: Arc<Switch>,
    public_peers: Vec<Peer>,
    peer_count: u16,
}

impl Fixture {
    async fn create(public_count: usize, options: HostOptions) -> Self {
        let mut fixture = Self {
            switch: Switch::new(),
            public_peers: Vec::new(),
            peer_count: 0,
        };
        let peers = Vec::from_iter((0..public_count).map(|_| fixture.start_peer(options)));
        for (peer, other) in peers.iter().zip(peers.iter().cycle().skip(1)) {
            peer.time_request(&other.get_address()).await;
        }
        sleep(Duration::from_secs(2)).await;
        fixture.public_peers = peers;
        fixture
    }

    fn start_peer(&mut self, options: HostOptions) -> Peer {
        self.peer_count += 1;
        let transport = self.switch.bind_host(self.peer_count, options);
        let network = start_network(transport.clone(), Default::default());
        serve_bytes(network.clone(), Duration::ZERO);
        let host = transport.host.clone();
        Peer { host, network }
    }

    /// Starts a peer that knows `candidates`.
    fn join_through(&mut self, kind: HostKind, candidates: &[Peer]) -> Peer {
        let options = HostOptions {
            kind,
            ..Default::default()
        };
        self.join_with_options(options, candidates)
    }

    fn join_with_options(&mut self, options: HostOptions, candidates: &[Peer]) -> Peer {
        let peer = self.start_peer(options);
        let candidates = Vec::from_iter(candidates.iter().map(Peer::get_address));
        (peer.host).with_router(|router, now| router.offer_introducers(now, &candidates));
        peer
    }

    fn join_network(&mut self, kind: HostKind) -> Peer {
        self.join_through(kind, &self.public_peers.clone())
    }

    fn start_relay(&mut self) -> (Arc<Host>, RelayUrl) {
        self.peer_count += 1;
        let options = HostOptions {
            is_relay: true,
            ..Default::default()
        };
        let host = self.switch.bind_host(self.peer_count, options).host.clone();
        let authority = host.get_address().socket_addresses[0].to_string();
        let url = RelayUrl::new(&authority, host.peer_id, &host.peer_id.0).unwrap();
        host.with_router(|router, _| router.set_network_secret(url.derive_secret()));
        (host, url)
    }
}

/// Two peers with different introducers, which have never been in contact.
async fn create_pair(kinds: [HostKind; 2]) -> (Fixture, [Peer; 2]) {
    let mut fixture = Fixture::create(4, Default::default()).await;
    let candidates = fixture.public_peers.clone();
    let pair =
        [0, 1].map(|index| fixture.join_through(kinds[index], &candidates[2 * index..][..2]));
    sleep(SETTLING_TIME).await;
    (fixture, pair)
}

fn list_kind_pairs() -> impl Iterator<Item = [HostKind; 2]> {
    (HOME_KINDS.into_iter()).flat_map(|first| HOME_KINDS.map(|second| [first, second]))
}

/// Whether the first frame after the header of 53 bytes has the length and the variant of a ping.
fn is_ping(sent: &SentPacket) -> bool {
    sent.transmit.packet.get(53..55) == Some(&[9, 1])
}
