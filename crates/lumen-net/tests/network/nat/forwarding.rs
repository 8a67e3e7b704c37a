//! The routes of QUIC packets, and the limits of a forwarder.

use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::{ForwardingLimits, Introducer, PeerAddress, Route};
use tokio::time::sleep;

use crate::packet_network::{HostKind, HostOptions, LATENCY};

use super::{Fixture, Peer, SETTLING_TIME, create_pair, list_kind_pairs};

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
async fn active_connections_leave_a_forwarder_that_they_share() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let [client, sources @ ..] = [(); 5].map(|()| fixture.join_network(HostKind::Symmetric));
    sleep(SETTLING_TIME).await;
    for address in sources.iter().map(Peer::get_address) {
        (client.host).with_router(|router, now| router.prepare_dial(now, &address));
    }
    sleep(5 * LATENCY).await;
    let get_forwarder = |sender: &Peer, receiver: &Peer| match sender.get_route(receiver) {
        Some(Route::Forwarded { forwarder_id, .. }) => forwarder_id,
        route => panic!("expected a forwarded route, but got {route:?}"),
    };
    let shared_id = get_forwarder(&client, &sources[0]);
    let is_sharing = |source: &&Peer| get_forwarder(&client, source) == shared_id;
    let active_sources = Vec::from_iter(sources.iter().filter(is_sharing));
    assert_eq!(active_sources.len(), 2);
    for _ in 0..150 {
        for source in &active_sources {
            client.host.send_quic(source.host.peer_id, &[0x40; 50]);
            source.host.send_quic(client.host.peer_id, &[0x40; 1200]);
        }
        sleep(LATENCY / 2).await;
    }
    let [first_id, second_id] = [0, 1].map(|index| get_forwarder(active_sources[index], &client));
    assert_ne!(first_id, second_id);
    sleep(2 * LATENCY).await;
    assert_eq!(client.host.quic_packets.lock().len(), 300);
}

#[tokio::test(start_paused = true)]
async fn gateway_limits_the_introductions_of_each_client() {
    for has_introducer in [false, true] {
        let mut fixture = Fixture::create(2, Default::default()).await;
        let [client, other_client] = [HostKind::TcpOnly; 2].map(|kind| fixture.join_network(kind));
        sleep(SETTLING_TIME).await;
        // No host has this address.
        let socket_address = "198.18.0.250:9".parse().unwrap();
        let count_introductions = async |client: &Peer, indexes: std::ops::Range<u16>| {
            let initial_count = fixture.switch.packets.list_packets().len();
            for index in indexes {
                let mut address = PeerAddress::new(PeerId([0xff; 32]), vec![socket_address]);
                address.peer_id.0[..2].copy_from_slice(&index.to_be_bytes());
                address.socket_addresses[0].set_port(index);
                address
                    .introducers
                    .extend(has_introducer.then_some(Introducer {
                        peer_id: PeerId([0xfe; 32]),
                        socket_address,
                    }));
                (client.host).with_router(|router, now| router.send_request(now, &address, 1, &[]));
            }
            sleep(2 * LATENCY).await;
            let packets = fixture
                .switch
                .packets
                .list_packets()
                .split_off(initial_count);
            let introductions = packets.iter().filter(|sent| {
                sent.sender_id != client.host.peer_id
                    && sent.transmit.link.remote_address().ip() == socket_address.ip()
            });
            introductions.count()
        };
        assert_eq!(
            count_introductions(&client, 1..1000).await,
            128,
            "has_introducer = {has_introducer}"
        );
        assert_eq!(count_introductions(&other_client, 1000..1010).await, 10);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_introductions(&client, 2000..2010).await, 10);
    }
}

#[tokio::test(start_paused = true)]
async fn further_addresses_do_not_multiply_the_limit_of_a_sender() {
    let limits = ForwardingLimits {
        total_bytes_per_second: None,
        peer_bytes_per_second: Some(1000),
    };
    let options = HostOptions {
        limits,
        ..Default::default()
    };
    let mut fixture = Fixture::create(2, options).await;
    let [client, server] = [(); 2].map(|()| fixture.join_network(HostKind::Symmetric));
    sleep(SETTLING_TIME).await;
    let (address, initial_bytes) = (
        server.get_address(),
        server.host.traffic.lock().bytes_received,
    );
    for _ in 0..20 {
        client.host.change_gateway(HostKind::Symmetric);
        for _ in 0..10 {
            (client.host)
                .with_router(|router, now| router.send_notification(now, &address, &[0; 1000]));
        }
        sleep(2 * LATENCY).await;
    }
    // Validated links and all others each have a burst of 16 kB.
    let byte_count = server.host.traffic.lock().bytes_received - initial_bytes;
    assert!((16_000..40_000).contains(&byte_count), "{byte_count}");
}
