//! Stored addresses that are outdated, and relays that move.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{PeerAddress, RelayUrl, Service};
use tokio::time::sleep;

use crate::packet_network::{Host, HostKind};

use super::{Fixture, Peer, SETTLING_TIME};

const RELAY_AUTHORITY: &str = "relay.test:4711";

async fn create_relayed_pair() -> (Fixture, Arc<Host>, [Peer; 2]) {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let (relay, url) = fixture.start_relay();
    let peers = [HostKind::Symmetric; 2].map(|kind| fixture.join_network(kind));
    for peer in &peers {
        (peer.host).with_router(|router, now| router.add_relay(now, url.clone(), false));
    }
    sleep(SETTLING_TIME).await;
    (fixture, relay, peers)
}

fn create_url(relay: &Host, authority: &str) -> RelayUrl {
    RelayUrl::new(authority, relay.peer_id, &relay.peer_id.0).unwrap()
}

#[tokio::test(start_paused = true)]
async fn one_probe_reaches_a_peer_through_the_relay_whatever_its_stored_address_says() {
    let changes: [fn(&mut PeerAddress); 3] = [
        |address| address.introducers.clear(),
        |address| address.introducers[0].socket_address.set_port(9),
        |address| (address.is_public, address.introducers) = (true, Vec::new()),
    ];
    for change_address in changes {
        let (_fixture, _relay, [client, server]) = create_relayed_pair().await;
        let mut address = server.get_address();
        change_address(&mut address);
        let probe = (client.network).send_probe(&address, Service::Sync, &super::ROUND_REQUEST);
        probe.await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(
            server.network.is_recent_peer(&client.host.peer_id),
            "{address:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn request_reaches_a_peer_that_was_public_in_a_lan() {
    let (_fixture, _relay, [client, server]) = create_relayed_pair().await;
    let lan_addresses = vec!["192.168.1.2:4711".parse().unwrap()];
    let address = PeerAddress {
        is_public: true,
        ..PeerAddress::new(server.host.peer_id, lan_addresses)
    };
    assert!(client.time_request(&address).await < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn peer_advertises_the_new_url_of_a_moved_relay_despite_stale_addresses() {
    let (_fixture, relay, [peer, other]) = create_relayed_pair().await;
    let stale_address = other.get_address();
    let url = create_url(&relay, &relay.change_gateway(HostKind::Public).to_string());
    (peer.host).with_router(|router, now| router.add_relay(now, url.clone(), false));
    sleep(Duration::from_secs(1)).await;
    (peer.host).with_router(|router, now| router.offer_introducers(now, &[stale_address]));
    sleep(Duration::from_secs(45)).await;
    assert_eq!(peer.get_address().relay_urls, [url.to_string()]);
}

#[tokio::test(start_paused = true)]
async fn peer_finds_a_relay_in_a_stored_address_while_its_name_does_not_resolve() {
    let (mut fixture, relay, [_, server]) = create_relayed_pair().await;
    let address = PeerAddress {
        relay_urls: vec![create_url(&relay, RELAY_AUTHORITY).to_string()],
        ..server.get_address()
    };
    let client = fixture.join_network(HostKind::Symmetric);
    assert!(client.time_request(&address).await < Duration::from_secs(4));
    sleep(SETTLING_TIME).await;
    assert_eq!(client.get_address().relay_urls, address.relay_urls);
}

#[tokio::test(start_paused = true)]
async fn peer_follows_a_moved_introducer_but_not_back_to_its_stale_address() {
    let (fixture, [peer, _]) = super::create_pair([HostKind::Symmetric; 2]).await;
    let introducer = &fixture.public_peers[0];
    let stale_address = introducer.get_address();
    let socket_address = introducer.host.change_gateway(HostKind::Public);
    let new_address = PeerAddress {
        socket_addresses: vec![socket_address],
        ..stale_address.clone()
    };
    for address in [new_address, stale_address] {
        (peer.host).with_router(|router, now| router.offer_introducers(now, &[address]));
        sleep(Duration::from_millis(200)).await;
        let introducers = peer.get_address().introducers;
        assert!(
            introducers
                .iter()
                .any(|own| own.socket_address == socket_address)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn new_ip_address_is_learned_from_a_single_remaining_observer() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let observers = fixture.public_peers.clone();
    let server = fixture.join_through(HostKind::PortRestricted, &[]);
    let former_address = server.host.change_gateway(HostKind::Public);
    server.time_request(&observers[0].get_address()).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(server.get_address().socket_addresses[0], former_address);

    observers[0].host.disconnect();
    let expected_address = server.host.change_gateway(HostKind::Public);
    for _ in 0..30 {
        server.time_request(&observers[1].get_address()).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(server.get_address().socket_addresses[0], expected_address);
}

#[tokio::test(start_paused = true)]
async fn response_of_an_introducer_does_not_postpone_the_report_of_a_new_address() {
    let (fixture, [peer, _]) = super::create_pair([HostKind::PortRestricted; 2]).await;
    sleep(super::FULL_SETTLING_TIME).await;
    let expected_address = peer.host.change_gateway(HostKind::PortRestricted);
    for introducer in &fixture.public_peers[..2] {
        peer.time_request(&introducer.get_address()).await;
    }
    sleep(Duration::from_millis(500)).await;
    assert_eq!(peer.get_address().socket_addresses[0], expected_address);
}
