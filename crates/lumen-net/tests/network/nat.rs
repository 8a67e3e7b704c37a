//! Reachability, introducers, hole punching, forwarding and relays, in virtual time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_net::{
    ForwardingLimits, Introducer, Link, Network, NetworkSecret, PeerAddress, Reachability,
    RelayUrl, Route, Service, ShortId, Traffic, TrafficMeter, Transmit, WIRE_VERSION,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::exchanges::{request_bytes, serve_bytes};
use crate::memory_transport::Switch;
use crate::packet_network::{Host, HostKind, HostOptions, LATENCY};
use crate::support::{SECRET, TIMEOUT, start_network};

const HOME_KINDS: [HostKind; 4] = [
    HostKind::Public,
    HostKind::PortRestricted,
    HostKind::Symmetric,
    HostKind::TcpOnly,
];
/// The request and the response are as large as those of a round in agreement.
const ROUND_REQUEST: (usize, &[u8]) = (200, &[0; 120]);
const EXPECTED_ROUND_RESPONSE_BYTES: usize = 600;
/// Ends just after the keep-alives of a new peer, so that the next 4 s have none.
const SETTLING_TIME: Duration = Duration::from_millis(5600);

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
            .send_datagram_request(
                &address,
                Service::Sync,
                &ROUND_REQUEST,
                expected_bytes,
                TIMEOUT,
                &meter,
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
        let peer = self.start_peer(HostOptions {
            kind,
            ..Default::default()
        });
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

#[tokio::test(start_paused = true)]
async fn peer_measures_its_reachability_and_has_introducers_unless_it_is_public() {
    let mut fixture = Fixture::create(4, Default::default()).await;
    for (kind, expected) in [
        (HostKind::Public, Reachability::Public),
        (HostKind::PortRestricted, Reachability::BehindNat),
        (HostKind::Symmetric, Reachability::BehindNat),
        (HostKind::TcpOnly, Reachability::TcpOnly),
    ] {
        let peer = fixture.join_network(kind);
        assert_eq!(peer.get_reachability(), Reachability::Unknown);
        sleep(Duration::from_millis(450)).await;
        let address = peer.get_address();
        assert_eq!(peer.get_reachability(), expected);
        assert_eq!(address.is_public, kind == HostKind::Public);
        assert_eq!(
            address.introducers.len(),
            if address.is_public { 0 } else { 2 }
        );
        // Each change of the address is gossiped.
        sleep(Duration::from_secs(1500)).await;
        assert_eq!(peer.get_address(), address, "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn dial_back_of_a_third_peer_reveals_an_address_restricted_nat() {
    let mut fixture = Fixture::create(4, Default::default()).await;
    let peer = fixture.join_through(
        HostKind::AddressRestricted,
        &fixture.public_peers.clone()[..1],
    );
    sleep(SETTLING_TIME).await;
    assert_eq!(peer.get_reachability(), Reachability::BehindNat);
}

#[tokio::test(start_paused = true)]
async fn round_between_any_kinds_costs_under_2_kilobytes_and_reports_its_bytes() {
    for kinds in list_kind_pairs() {
        let (fixture, [client, server]) = create_pair(kinds).await;
        let (initial_bytes, started_at) = (fixture.switch.packets.count_bytes(), Instant::now());
        let traffic = client.run_round(&server).await;
        let duration = started_at.elapsed();
        sleep(Duration::from_secs(2)).await;
        let byte_count = (fixture.switch.packets.count_bytes() - initial_bytes) as u64;
        let reported_bytes = traffic.bytes_sent + traffic.bytes_received;
        println!("{kinds:?}: {byte_count} B, {reported_bytes} B reported, {duration:?}");
        assert!(byte_count < 2000, "{kinds:?}: {byte_count}");
        // The requester cannot see a lost ping, or one that follows the response.
        assert!((reported_bytes..reported_bytes + 300).contains(&byte_count));
        let hop_count = 2
            + 2 * u32::from(kinds[1] != HostKind::Public)
            + 2 * u32::from(kinds[0] == HostKind::TcpOnly);
        assert_eq!(duration, hop_count * LATENCY, "{kinds:?}");
        assert_eq!(fixture.switch.count_handshakes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn first_exchange_punches_a_hole_where_the_nats_permit_it() {
    use HostKind::{PortRestricted, Public, Symmetric, TcpOnly};
    for kinds in list_kind_pairs() {
        let (_fixture, [client, server]) = create_pair(kinds).await;
        client.run_round(&server).await;
        sleep(Duration::from_secs(1)).await;
        let is_direct = match kinds {
            [_, Public] | [Public, PortRestricted | Symmetric] => true,
            [_, TcpOnly] | [TcpOnly, _] => false,
            kinds => kinds == [PortRestricted; 2],
        };
        for (sender, receiver) in [(&client, &server), (&server, &client)] {
            let only_id = PeerAddress::new(receiver.host.peer_id, Vec::new());
            let expected = if is_direct { 2 * LATENCY } else { 4 * LATENCY };
            assert_eq!(sender.time_request(&only_id).await, expected, "{kinds:?}");
        }
    }
}

/// The bytes that a round adds to the keep-alives of its period, under the filters of `create_filter`.
/// A filter receives whether the packet is the requester's.
fn measure_impaired_round<Filter: FnMut(bool) -> Option<Duration> + Send + 'static>(
    kinds: [HostKind; 2],
    create_filter: impl Fn() -> Filter,
) -> usize {
    let [with_round, without_round] = [true, false].map(|has_round| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let (fixture, [client, server]) = create_pair(kinds).await;
            let (packets, client_id) = (&fixture.switch.packets, client.host.peer_id);
            let (initial_bytes, mut filter) = (packets.count_bytes(), create_filter());
            let end = sleep(Duration::from_secs(12));
            packets.set_filter(move |_, sent| filter(sent.sender_id == client_id));
            if has_round {
                client.run_round(&server).await;
            }
            end.await;
            packets.count_bytes() - initial_bytes
        })
    });
    with_round.saturating_sub(without_round)
}

#[test]
fn round_costs_under_16_kilobytes_with_15_percent_loss_or_a_stall_of_7_seconds() {
    for kinds in list_kind_pairs() {
        let loss_costs = Vec::from_iter((0..20).map(|seed| {
            measure_impaired_round(kinds, || {
                let mut rng = StdRng::seed_from_u64(seed);
                move |_| rng.random_bool(0.85).then_some(Duration::ZERO)
            })
        }));
        let stalls = [(true, true), (true, false), (false, true), (false, false)];
        let stall_costs = stalls.map(|(stalls_client, drops_packets)| {
            measure_impaired_round(kinds, || {
                let end = Instant::now() + Duration::from_secs(7);
                move |is_client| {
                    let delay = (end - Instant::now()) * u32::from(is_client == stalls_client);
                    (delay.is_zero() || !drops_packets).then_some(delay)
                }
            })
        });
        let max_costs = [&loss_costs[..], &stall_costs].map(|costs| *costs.iter().max().unwrap());
        println!("{kinds:?}: {max_costs:?} B with loss and in a stall");
        assert!(
            max_costs.iter().all(|cost| *cost < 16_000),
            "{kinds:?}: {max_costs:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn largest_messages_pass_between_any_kinds() {
    for kinds in list_kind_pairs() {
        let (fixture, [client, server]) = create_pair(kinds).await;
        let started_at = Instant::now();
        (request_bytes(&client.network, &server.get_address(), [8800, 0, 35_500]).await).unwrap();
        assert!(started_at.elapsed() <= 6 * LATENCY, "{kinds:?}");
        assert_eq!(fixture.switch.count_handshakes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn peer_replaces_dead_introducers_within_8_seconds() {
    for kind in &HOME_KINDS[1..] {
        let mut fixture = Fixture::create(8, Default::default()).await;
        let (peer, client) = (
            fixture.join_network(*kind),
            fixture.join_network(HostKind::Symmetric),
        );
        sleep(SETTLING_TIME).await;
        let previous = peer.get_address().introducers;
        let is_previous = |peer_id| previous.iter().any(|other| other.peer_id == peer_id);
        for public_peer in &fixture.public_peers {
            if is_previous(public_peer.host.peer_id) {
                public_peer.host.disconnect();
            }
        }
        sleep(Duration::from_secs(8)).await;
        let address = peer.get_address();
        assert_eq!(address.introducers.len(), 2);
        assert!(
            !address
                .introducers
                .iter()
                .any(|new| is_previous(new.peer_id))
        );
        assert_eq!(client.time_request(&address).await, 4 * LATENCY);
    }
}

#[tokio::test(start_paused = true)]
async fn request_passes_the_second_introducer_if_the_first_is_dead() {
    for index in [2, 3] {
        let (fixture, [client, server]) = create_pair([HostKind::Symmetric; 2]).await;
        fixture.public_peers[index].host.disconnect();
        assert!(client.time_request(&server.get_address()).await < Duration::from_millis(600));
    }
}

#[tokio::test(start_paused = true)]
async fn peer_on_another_network_sends_within_2_seconds_and_is_reached_at_its_old_address() {
    for new_kind in &HOME_KINDS[1..] {
        for is_notified in [true, false] {
            let (_fixture, [laptop, other]) = create_pair([HostKind::PortRestricted; 2]).await;
            let old_address = laptop.get_address();
            laptop.run_round(&other).await;
            sleep(Duration::from_secs(1)).await;
            laptop.host.change_gateway(*new_kind);
            if is_notified {
                laptop
                    .host
                    .with_router(|router, now| router.handle_network_change(now));
            }
            let duration = laptop.time_request(&other.get_address()).await;
            println!("{new_kind:?}, is_notified = {is_notified}: {duration:?}");
            // Without notice, only the silence of both introducers reveals that UDP is blocked.
            let is_slow = *new_kind == HostKind::TcpOnly && !is_notified;
            assert!(duration < Duration::from_secs(if is_slow { 2 } else { 1 }));
            sleep(Duration::from_secs(30)).await;
            assert!(other.time_request(&old_address).await <= 4 * LATENCY);
            let has_moved = laptop.get_address().socket_addresses != old_address.socket_addresses;
            assert!(has_moved || *new_kind == HostKind::TcpOnly);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_restarts_at_another_address_loses_no_packet() {
    for kind in [HostKind::Public, HostKind::Symmetric] {
        let (_fixture, [client, server]) = create_pair([HostKind::PortRestricted, kind]).await;
        client.run_round(&server).await;
        sleep(Duration::from_secs(1)).await;
        client.host.change_gateway(HostKind::PortRestricted);
        let address = server.get_address();
        assert!(
            client
                .host
                .with_router(|router, now| router.prepare_dial(now, &address))
        );
        client.host.send_quic(server.host.peer_id, &[0x40; 1200]);
        while server.host.quic_packets.lock().is_empty() {
            sleep(LATENCY / 10).await;
        }
        server.host.send_quic(client.host.peer_id, &[0x40; 1200]);
        sleep(3 * LATENCY).await;
        assert_eq!(client.host.quic_packets.lock().len(), 1, "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn public_peer_that_moves_behind_nat_finds_introducers_and_back() {
    let mut fixture = Fixture::create(4, Default::default()).await;
    let peer = fixture.join_network(HostKind::Public);
    sleep(SETTLING_TIME).await;
    for kind in [HostKind::PortRestricted, HostKind::Public] {
        peer.host.change_gateway(kind);
        for other in fixture.public_peers.iter().cycle().take(20) {
            peer.time_request(&other.get_address()).await;
            sleep(Duration::from_secs(1)).await;
        }
        let address = peer.get_address();
        assert_eq!(address.is_public, kind == HostKind::Public);
        fixture
            .join_network(HostKind::Symmetric)
            .time_request(&address)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn peer_without_udp_reaches_a_public_peer_without_tcp() {
    let (_fixture, [client, server]) = create_pair([HostKind::TcpOnly, HostKind::PublicUdp]).await;
    assert!(client.time_request(&server.get_address()).await < Duration::from_millis(700));
    assert_eq!(
        client.time_request(&server.get_address()).await,
        4 * LATENCY
    );
}

#[tokio::test(start_paused = true)]
async fn peer_without_udp_reaches_a_public_peer_at_an_address_with_dead_introducers() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let [server, dead] = [0, 1].map(|index| fixture.public_peers[index].clone());
    dead.host.disconnect();
    let introducer = Introducer {
        peer_id: dead.host.peer_id,
        socket_address: dead.get_address().socket_addresses[0],
    };
    let address = PeerAddress {
        introducers: vec![introducer],
        is_public: false,
        ..server.get_address()
    };
    let client = fixture.join_through(HostKind::TcpOnly, &[]);
    assert!(client.time_request(&address).await < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn slow_introducers_are_kept() {
    let mut fixture = Fixture::create(8, Default::default()).await;
    let peer = fixture.join_network(HostKind::PortRestricted);
    sleep(SETTLING_TIME).await;
    let address = peer.get_address();
    for delay_ms in [500, 1500, 3000] {
        let slow_ids = Vec::from_iter(address.introducers.iter().map(|other| other.peer_id));
        fixture.switch.packets.set_filter(move |_, sent| {
            Some(Duration::from_millis(delay_ms) * u32::from(slow_ids.contains(&sent.sender_id)))
        });
        sleep(Duration::from_secs(20)).await;
        assert_eq!(peer.get_address(), address, "delay_ms = {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn quic_packets_pass_between_any_kinds_and_survive_their_forwarder() {
    for kinds in list_kind_pairs() {
        let (fixture, [client, server]) = create_pair(kinds).await;
        let address = server.get_address();
        assert!(
            client
                .host
                .with_router(|router, now| router.prepare_dial(now, &address))
        );
        // Returns how many of 20 packets in each direction arrive.
        let count_arrivals = async || {
            for _ in 0..20 {
                client.host.send_quic(server.host.peer_id, &[0x40; 1200]);
                sleep(4 * LATENCY).await;
                server.host.send_quic(client.host.peer_id, &[0x40; 1200]);
            }
            sleep(4 * LATENCY).await;
            [&client, &server].map(|peer| peer.host.quic_packets.lock().drain(..).count())
        };
        assert!(
            count_arrivals().await.iter().all(|count| *count >= 19),
            "{kinds:?}"
        );
        if let Some(Route::Forwarded { forwarder_id, .. }) = client.get_route(&server) {
            let mut public_peers = fixture.public_peers.iter();
            (public_peers
                .find(|peer| peer.host.peer_id == forwarder_id)
                .unwrap()
                .host)
                .disconnect();
            assert!(
                count_arrivals().await.iter().all(|count| *count >= 12),
                "{kinds:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn clients_spread_over_the_public_peers_at_a_small_idle_cost() {
    let mut fixture = Fixture::create(20, Default::default()).await;
    let candidates = fixture.public_peers.clone();
    let clients = Vec::from_iter(
        (0..80).map(|_| fixture.join_through(HostKind::PortRestricted, &candidates[..2])),
    );
    sleep(SETTLING_TIME).await;
    assert!(
        clients
            .iter()
            .all(|client| client.get_address().introducers.len() == 2)
    );
    let addresses = Vec::from_iter(candidates.iter().map(Peer::get_address));
    for client in &clients {
        (client.host).with_router(|router, now| router.offer_introducers(now, &addresses));
    }
    sleep(Duration::from_secs(120)).await;
    let read_bytes = |peer: &Peer| peer.host.traffic.lock().bytes_sent;
    let initial_bytes = Vec::from_iter(candidates.iter().map(read_bytes));
    sleep(Duration::from_secs(100)).await;
    for (peer, initial_bytes) in candidates.iter().zip(initial_bytes) {
        let introducers = clients
            .iter()
            .flat_map(|client| client.get_address().introducers);
        assert!(
            introducers
                .filter(|other| other.peer_id == peer.host.peer_id)
                .count()
                <= 16
        );
        assert!(read_bytes(peer) - initial_bytes < 100 * 400);
    }
}

#[tokio::test(start_paused = true)]
async fn forwarder_stays_within_its_limit_and_prefers_exchanges() {
    const BYTES_PER_SECOND: u64 = 100_000;
    let limits = ForwardingLimits {
        total_bytes_per_second: Some(BYTES_PER_SECOND),
        peer_bytes_per_second: None,
    };
    let mut fixture = Fixture::create(
        2,
        HostOptions {
            limits,
            ..Default::default()
        },
    )
    .await;
    let [client, server] = [(); 2].map(|()| fixture.join_network(HostKind::Symmetric));
    sleep(SETTLING_TIME).await;
    client.run_round(&server).await;
    let flooding = async {
        for _ in 0..10_000 {
            client.host.send_quic(server.host.peer_id, &[0x40; 1000]);
            server.host.send_quic(client.host.peer_id, &[0x40; 50]);
            sleep(Duration::from_millis(1)).await;
        }
    };
    let requesting = async {
        sleep(Duration::from_secs(5)).await;
        assert_eq!(
            client.time_request(&server.get_address()).await,
            4 * LATENCY
        );
    };
    tokio::join!(flooding, requesting);
    let forwarded_bytes = 1000 * server.host.quic_packets.lock().len() as u64;
    assert!((4 * BYTES_PER_SECOND..11 * BYTES_PER_SECOND).contains(&forwarded_bytes));
}

#[tokio::test(start_paused = true)]
async fn host_without_the_secret_gets_no_packet_and_no_forwarding() {
    let (mut fixture, [_, server]) = create_pair([HostKind::Symmetric; 2]).await;
    let outsider = fixture.join_network(HostKind::Public);
    (outsider.host).with_router(|router, _| router.set_network_secret(NetworkSecret([8; 32])));
    let initial_bytes = server.host.traffic.lock().bytes_received;
    let address = server.get_address();
    outsider
        .host
        .with_router(|router, now| router.prepare_dial(now, &address));
    outsider.host.send_quic(address.peer_id, &[0x40; 1200]);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(outsider.host.traffic.lock().bytes_received, 0);
    assert_eq!(server.host.traffic.lock().bytes_received, initial_bytes);
}

#[tokio::test(start_paused = true)]
async fn replay_from_another_source_diverts_no_packet() {
    let (mut fixture, [client, server]) =
        create_pair([HostKind::PortRestricted, HostKind::Public]).await;
    client.run_round(&server).await;
    sleep(Duration::from_secs(1)).await;
    let (route, replayer) = (
        server.get_route(&client),
        fixture.start_peer(Default::default()),
    );
    for sent in fixture.switch.packets.list_packets() {
        if sent.sender_id == client.host.peer_id {
            let link = Link::TcpOutgoing(sent.transmit.link.remote_address());
            replayer.host.send_packet(sent.transmit.clone());
            replayer.host.send_packet(Transmit {
                link,
                ..sent.transmit
            });
        }
    }
    sleep(Duration::from_secs(1)).await;
    assert!(route.is_some() && server.get_route(&client) == route);
}

#[tokio::test(start_paused = true)]
async fn member_cannot_become_a_forwarder_with_quic_packets() {
    let (mut fixture, [client, server]) = create_pair([HostKind::TcpOnly; 2]).await;
    client.run_round(&server).await;
    let (route, member) = (
        server.get_route(&client),
        fixture.join_network(HostKind::Public),
    );
    sleep(SETTLING_TIME).await;
    server.run_round(&member).await;
    let Some(Route::Direct(link)) = member.get_route(&server) else {
        panic!("expected a direct route");
    };
    let packet = [&[0x21][..], &ShortId::from(client.host.peer_id).0, &[0x40]].concat();
    member.host.send_packet(Transmit { link, packet });
    sleep(4 * LATENCY).await;
    assert!(route.is_some() && server.get_route(&client) == route);
}

#[tokio::test(start_paused = true)]
async fn dials_spread_evenly_over_the_forwarders() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let [client, sources @ ..] = [(); 9].map(|()| fixture.join_network(HostKind::Symmetric));
    sleep(SETTLING_TIME).await;
    futures::future::join_all(sources.iter().map(|source| client.run_round(source))).await;
    for address in sources.iter().map(Peer::get_address) {
        client
            .host
            .with_router(|router, now| router.prepare_dial(now, &address));
    }
    sleep(5 * LATENCY).await;
    let first_id = fixture.public_peers[0].host.peer_id;
    let uses_first = |route| matches!(route, Some(Route::Forwarded { forwarder_id, .. }) if forwarder_id == first_id);
    assert_eq!(
        sources
            .iter()
            .filter(|source| uses_first(client.get_route(source)))
            .count(),
        4
    );
    assert_eq!(
        sources
            .iter()
            .filter(|source| uses_first(source.get_route(&client)))
            .count(),
        4
    );
}

#[tokio::test(start_paused = true)]
async fn eight_relays_all_get_clients_and_a_dead_one_delays_nobody() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let relays = Vec::from_iter((0..9).map(|_| fixture.start_relay()));
    relays[0].0.disconnect();
    let peers = Vec::from_iter((0..40).map(|_| fixture.join_network(HostKind::Symmetric)));
    for (peer, (_, url)) in peers
        .iter()
        .flat_map(|peer| relays.iter().map(move |relay| (peer, relay)))
    {
        (peer.host).with_router(|router, now| router.add_relay(now, url.clone(), false));
    }
    sleep(5 * LATENCY).await;
    assert!(
        peers
            .iter()
            .all(|peer| !peer.get_address().introducers.is_empty())
    );
    sleep(SETTLING_TIME).await;
    let urls = BTreeSet::from_iter(peers.iter().flat_map(|peer| peer.get_address().relay_urls));
    assert_eq!(urls.len(), 8);

    // A ticket of version 1 names only the URLs.
    let client = fixture.join_network(HostKind::TcpOnly);
    let address = PeerAddress {
        introducers: Vec::new(),
        ..peers[0].get_address()
    };
    assert!(client.time_request(&address).await < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn peer_leaves_a_relay_for_public_peers() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let (_relay, url) = fixture.start_relay();
    let peer = fixture.join_through(HostKind::PortRestricted, &[]);
    peer.host
        .with_router(|router, now| router.add_relay(now, url, false));
    sleep(SETTLING_TIME).await;
    assert_eq!(peer.get_address().relay_urls.len(), 1);
    for public_peer in &fixture.public_peers {
        peer.time_request(&public_peer.get_address()).await;
    }
    sleep(2 * SETTLING_TIME).await;
    let address = peer.get_address();
    assert_eq!(
        (address.introducers.len(), address.relay_urls.len()),
        (2, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn other_wire_version_is_reported_only_with_the_secret_and_a_fresh_token() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let (peer, mock) = (
        fixture.start_peer(Default::default()),
        fixture.start_peer(Default::default()),
    );
    let (peer_id, mock_id, version) = (peer.host.peer_id, mock.host.peer_id, WIRE_VERSION + 1);
    // Returns the reported version and the body of the answer.
    let send_packet = async |secret: NetworkSecret, echo: &[u8], body: &[u8]| {
        let nonce = [echo, &[0; 4]].concat();
        let message = [
            &b"lumen-packet-proof-v1"[..],
            &[version],
            &mock_id.0,
            &peer_id.0,
            &nonce,
        ];
        let proof = blake3::keyed_hash(&secret.0, &message.concat());
        let packet = [
            &[version][..],
            &mock_id.0,
            &nonce,
            &proof.as_bytes()[..8],
            body,
        ]
        .concat();
        let link = Link::Udp(peer.get_address().socket_addresses[0]);
        let answer_index = fixture.switch.packets.list_packets().len() + 1;
        mock.host.send_packet(Transmit { link, packet });
        sleep(2 * LATENCY).await;
        let answer = fixture
            .switch
            .packets
            .list_packets()
            .get(answer_index)
            .cloned();
        let report = (peer.host).with_router(|router, now| router.get_incompatible_version(now));
        (
            report,
            answer.map(|sent| sent.transmit.packet[53..].to_vec()),
        )
    };
    assert_eq!(
        send_packet(NetworkSecret([8; 32]), &[0; 8], &[0; 30]).await,
        (None, None)
    );
    let (None, Some(token)) = send_packet(SECRET, &[0; 8], &[0; 30]).await else {
        panic!("expected a token and no report");
    };
    assert_eq!(
        send_packet(SECRET, &token, &[1; 8]).await,
        (Some(version), Some(Vec::new()))
    );
    sleep(Duration::from_secs(600)).await;
    assert_eq!(send_packet(SECRET, &token, &[]).await, (None, None));
}
