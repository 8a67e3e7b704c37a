//! The measurement of reachability, changes of network, and peers without UDP.

use std::time::Duration;

use lumen_net::{Introducer, PeerAddress, Reachability, Route};
use tokio::time::sleep;

use crate::packet_network::{HostKind, LATENCY};

use super::{Fixture, HOME_KINDS, SETTLING_TIME, create_pair};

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
        // Each change of the address is advertised.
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
    let (_fixture, [client, server]) = create_pair([HostKind::TcpOnly, HostKind::Public]).await;
    server.host.close_tcp_port();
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
async fn expecting_blocked_udp_saves_the_fallback_delay_and_does_no_harm_if_it_is_wrong() {
    for (kind, hop_count, expected) in [
        (HostKind::TcpOnly, 4, Reachability::TcpOnly),
        (HostKind::PortRestricted, 2, Reachability::BehindNat),
    ] {
        let mut fixture = Fixture::create(4, Default::default()).await;
        let peer = fixture.join_network(kind);
        (peer.host).with_router(|router, _| router.expect_blocked_udp());
        let address = fixture.public_peers[0].get_address();
        assert_eq!(peer.time_request(&address).await, hop_count * LATENCY);
        sleep(SETTLING_TIME).await;
        assert_eq!(peer.get_reachability(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn request_to_an_outdated_address_delays_no_hole_punching_to_the_current_one() {
    let (_fixture, [client, server]) = create_pair([HostKind::PortRestricted; 2]).await;
    let mut outdated = server.get_address();
    outdated.socket_addresses[0].set_port(9);
    for introducer in &mut outdated.introducers {
        introducer.socket_address.set_port(9);
    }
    let send_outdated = |attempt| {
        (client.host).with_router(|router, now| router.send_request(now, &outdated, attempt, &[]))
    };
    send_outdated(0);
    sleep(2 * LATENCY).await;
    client.run_round(&server).await;
    assert!(matches!(client.get_route(&server), Some(Route::Direct(_))));

    // Without the route, only the current address leads to the server.
    send_outdated(1);
    (client.host).with_router(|router, now| router.handle_network_change(now));
    let only_id = PeerAddress::new(server.host.peer_id, Vec::new());
    assert_eq!(client.time_request(&only_id).await, 4 * LATENCY);
}

#[tokio::test(start_paused = true)]
async fn public_peer_becomes_an_introducer_although_all_delegates_are_unreachable() {
    let mut fixture = Fixture::create(4, Default::default()).await;
    let observer = fixture.join_network(HostKind::PortRestricted);
    sleep(SETTLING_TIME).await;
    (fixture.public_peers.iter()).for_each(|peer| peer.host.disconnect());
    let peer = fixture.join_through(HostKind::Public, &[]);
    observer.time_request(&peer.get_address()).await;
    sleep(SETTLING_TIME).await;
    observer.time_request(&peer.get_address()).await;
    sleep(SETTLING_TIME).await;
    let introducers = observer.get_address().introducers;
    assert!(introducers.iter().any(|it| it.peer_id == peer.host.peer_id));
}
