//! Peers that some others can contact directly, but not all.

use std::time::Duration;

use lumen_net::Reachability;
use tokio::time::sleep;

use crate::packet_network::{HostKind, HostOptions};

use super::{Fixture, Peer, SETTLING_TIME};

fn start_peer_with_second_ip(fixture: &mut Fixture, kind: HostKind, second_ip: &str) -> Peer {
    fixture.start_peer(HostOptions {
        kind,
        second_ip: Some(second_ip.parse().unwrap()),
        ..Default::default()
    })
}

/// Checks each direction with another peer of `kind`, because a request leaves a route behind.
async fn assert_mutual_contact(
    fixture: &mut Fixture,
    peer: &Peer,
    kind: HostKind,
    introducers: &[Peer],
) {
    let [client, server] = [kind; 2].map(|kind| fixture.join_through(kind, introducers));
    sleep(SETTLING_TIME).await;
    for (sender, receiver) in [(&client, peer), (peer, &server)] {
        let duration = sender.time_request(&receiver.get_address()).await;
        assert!(duration < Duration::from_secs(2), "{kind:?}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn peer_behind_an_address_restricted_nat_keeps_its_relay() {
    assert_relay_is_kept(HostKind::AddressRestricted).await;
}

#[tokio::test(start_paused = true)]
async fn peer_behind_an_address_restricted_firewall_keeps_its_relay() {
    assert_relay_is_kept(HostKind::AddressRestrictedFirewall).await;
}

#[tokio::test(start_paused = true)]
async fn peer_behind_an_address_restricted_firewall_is_not_public_without_a_relay() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let peer = fixture.join_network(HostKind::AddressRestrictedFirewall);
    sleep(SETTLING_TIME).await;
    for _ in 0..1400 {
        assert_eq!(peer.get_reachability(), Reachability::BehindNat);
        sleep(Duration::from_secs(1)).await;
    }
    let client = fixture.join_network(HostKind::Symmetric);
    client.time_request(&peer.get_address()).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(peer.get_reachability(), Reachability::BehindNat);
}

#[tokio::test(start_paused = true)]
async fn peer_with_a_closed_tcp_port_is_public_after_a_datagram_of_a_new_contact() {
    for has_relay in [false, true] {
        let mut fixture = Fixture::create(2, Default::default()).await;
        let server = fixture.join_network(HostKind::PublicUdp);
        if has_relay {
            let (_, url) = fixture.start_relay();
            (server.host).with_router(|router, now| router.add_relay(now, url, true));
        }
        // An earlier process may have opened a firewall for any address.
        for (wait_seconds, expected) in [(10, Reachability::BehindNat), (300, Reachability::Public)]
        {
            sleep(Duration::from_secs(wait_seconds)).await;
            let client = fixture.join_network(HostKind::PortRestricted);
            sleep(SETTLING_TIME).await;
            client.time_request(&server.get_address()).await;
            sleep(SETTLING_TIME).await;
            assert_eq!(
                server.get_reachability(),
                expected,
                "has_relay = {has_relay}"
            );
        }
        sleep(Duration::from_secs(1500)).await;
        assert_eq!(server.get_reachability(), Reachability::Public);
    }
}

async fn assert_relay_is_kept(kind: HostKind) {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let (_relay, url) = fixture.start_relay();
    let peer = fixture.join_network(kind);
    (peer.host).with_router(|router, now| router.add_relay(now, url, true));
    for _ in 0..700 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(peer.get_reachability(), Reachability::BehindNat);
    }
    let client = fixture.join_network(HostKind::PortRestricted);
    client.time_request(&peer.get_address()).await;
}

#[tokio::test(start_paused = true)]
async fn dial_back_of_a_contacted_peer_does_not_hide_an_address_restricted_nat() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let peer = fixture.join_network(HostKind::AddressRestricted);
    sleep(SETTLING_TIME).await;
    assert_eq!(peer.get_reachability(), Reachability::BehindNat);
    assert_eq!(peer.get_address().introducers.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn only_server_is_public_with_a_port_that_is_forwarded_only_for_udp() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let server = fixture.join_network(HostKind::PortRestricted);
    let mut address = server.get_address();
    address.socket_addresses = vec![server.host.change_gateway(HostKind::PublicUdp)];
    let peer = fixture.join_network(HostKind::Symmetric);
    peer.time_request(&address).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(server.get_reachability(), Reachability::Public);
    peer.time_request(&server.get_address()).await;
    assert_mutual_contact(&mut fixture, &peer, HostKind::Symmetric, &[server]).await;
}

#[tokio::test(start_paused = true)]
async fn peer_in_the_lan_of_the_only_public_peer_needs_no_hairpinning() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let server = start_peer_with_second_ip(&mut fixture, HostKind::Public, "10.0.0.1");
    let laptop = start_peer_with_second_ip(&mut fixture, HostKind::PortRestricted, "10.0.0.2");
    let hairpin = (
        laptop.host.peer_id,
        server.get_address().socket_addresses[0],
    );
    fixture.switch.packets.set_filter(move |_, sent| {
        ((sent.sender_id, sent.transmit.link.remote_address()) != hairpin).then_some(Duration::ZERO)
    });
    for peer in [&fixture.join_network(HostKind::Symmetric), &laptop] {
        peer.time_request(&server.get_address()).await;
        sleep(SETTLING_TIME).await;
    }
    assert_eq!(laptop.get_reachability(), Reachability::BehindNat);
    for kind in [
        HostKind::Symmetric,
        HostKind::PortRestricted,
        HostKind::Symmetric,
    ] {
        sleep(Duration::from_secs(700)).await;
        assert_mutual_contact(&mut fixture, &laptop, kind, std::slice::from_ref(&server)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn peer_with_only_ipv6_is_in_contact_with_peers_with_only_ipv4() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let ipv4_peers = fixture.public_peers.clone();
    let gateway = start_peer_with_second_ip(&mut fixture, HostKind::Public, "2001:db8::1");
    let peer = start_peer_with_second_ip(&mut fixture, HostKind::WithoutGateway, "2001:db8::2");
    for (sender, receiver) in [(&gateway, &ipv4_peers[0]), (&peer, &gateway)] {
        sender.time_request(&receiver.get_address()).await;
        sleep(SETTLING_TIME).await;
    }
    for kind in super::HOME_KINDS {
        assert_mutual_contact(&mut fixture, &peer, kind, &ipv4_peers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn peer_without_udp_reaches_a_peer_whose_introducers_lack_tcp() {
    let mut fixture = Fixture::create(2, Default::default()).await;
    let introducers = [HostKind::Public; 2].map(|kind| fixture.join_network(kind));
    sleep(SETTLING_TIME).await;
    introducers
        .iter()
        .for_each(|peer| peer.host.close_tcp_port());
    let peer = fixture.join_network(HostKind::TcpOnly);
    sleep(SETTLING_TIME).await;
    for kind in [HostKind::PortRestricted, HostKind::Symmetric] {
        assert_mutual_contact(&mut fixture, &peer, kind, &introducers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn forwarded_port_without_a_tcp_dial_back_replaces_a_stopped_relay() {
    let mut fixture = Fixture::create(0, Default::default()).await;
    let (relay, url) = fixture.start_relay();
    let [server, first, second] = [HostKind::Symmetric; 3].map(|kind| fixture.join_network(kind));
    server.host.change_gateway(HostKind::PublicUdp);
    for peer in [&server, &first, &second] {
        (peer.host).with_router(|router, now| router.add_relay(now, url.clone(), true));
    }
    sleep(SETTLING_TIME).await;
    relay.disconnect();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(server.get_reachability(), Reachability::Public);
    for peer in [&first, &second] {
        peer.time_request(&server.get_address()).await;
    }
    sleep(SETTLING_TIME).await;
    first.time_request(&second.get_address()).await;
}
